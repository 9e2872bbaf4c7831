# Fixed timeouts kept a large catalog and its statistics from a node

- **Found by:** The model that fixed history-1, from reading.
- **Symptom:** A leaf behind a dead node never learned of its new link if the catalog took over 30 s to send, which is 7 MB at 2
  Mbit/s. A node whose missing statistics took over 10 s discarded each reply and asked again, which kept the link full.
- **Fix:** A probe's timeout applies to each 16 KiB. Statistics and indexes come in replies of about 64 KiB, one at a time, each
  within 600 s.
- **Cost:** One round trip for each reply, and a last empty one.
- **Test:** `large_catalogs` in the engine, on a link of 10 kB/s. Both tests failed without their fix.
