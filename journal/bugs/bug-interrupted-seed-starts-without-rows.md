# A node starts without its rows after an interrupted `cutwise seed`

Suspected by an independent operations tester, a model, and reproduced by the test below.

- **Symptom:** `cutwise seed` is killed, or the machine loses power. The node then starts on that directory without a message, and lacks the fragments that were not finished.
- **Cause:** the seed record is written first, each fragment is committed alone, and nothing marks the end. `cutwise cluster up` has such a mark.
- **Fix:** the file `incomplete-seed` exists during the command, and `cutwise node` refuses a directory that has it. A complete directory has the same files as before.
- **Test:** `directory_of_an_interrupted_seed_is_refused`.
- **Cost:** three more syncs for each seeded node.
