# writes-3: A bulk load discarded the values of an added column

- **Found by:** The independent writes tester, a model.
- **Symptom:** Rows that followed a large COPY and an ADD COLUMN committed with NULL in that column.
- **Cause:** The load kept a segment builder with the old column count.
- **Fix:** `BulkLoad::replace_schema` finishes the builder and starts a wider one. Each spill calls it.
- **Cost:** One shorter segment.
- **Test:** `concurrent_ddl::bulk_load_keeps_the_values_of_an_added_column` in the engine, which failed before the fix.
