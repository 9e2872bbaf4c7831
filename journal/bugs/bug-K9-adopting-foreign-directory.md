# `--adopt-data-dir` accepted a directory of another installation

- **Found by:** Earlier reviews by models; it was a documented exception.
- **Symptom:** Its catalog and rows replaced those of the cluster.
- **Cause:** The option skipped the check of the id as well as that of the authority.
- **Fix:** It refuses a directory whose stored id was drawn by other voters.
- **Cost and limits:** An id that was derived from a release without ids proves nothing, so such a directory can still be adopted.
- **Test:** `disk_with_another_cluster_id_cannot_be_adopted`.
