# loading-12: Malformed UTF-16 was loaded as U+FFFD

- **Found by:** the independent loading tester, a model.
- **Symptom:** A truncated file gave a replacement character.
- **Cause:** `encoding_rs_io` always replaces malformed input.
- **Fix:** The strict decoder of `encoding_rs` replaces that crate. Refusing U+FFFD instead would refuse valid files.
- **Cost:** One more copy of each input chunk. Not timed.
- **Test:** `malformed_utf16_is_an_error`, which failed before the fix.
