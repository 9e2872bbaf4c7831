# Loading and exporting

**Invariant:** A file is read as its author meant it, or refused with the cause, and an export is read back unchanged.

## K12: a CSV round trip lost a row of NULLs

- **Found by:** an earlier review by a model.
- **Symptom:** `load` skipped the row with a warning, and `seed` without one.
- **Cause:** An export and a spreadsheet's padding have the same bytes. `COPY` must keep PostgreSQL's format, so the export cannot mark the row.
- **Fix:** Such a row is an error that names both options, if an export can have written it. Rows with CRLF or spaces, or below a title, are still skipped. Skipped
  lines above the header now get a warning. An exact first line is no longer skipped for a value that names more columns under another delimiter.
- **Cost:** A spreadsheet with LF and padding rows, or a single nullable column with a blank line, needs `--skip-empty-rows`.
- **Tests:** `row_of_nulls_in_an_export_is_not_skipped`, `exported_value_that_names_more_columns_is_not_taken_for_the_header`.

## The loader misreads compact intervals, ranges and zones

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** `1h30` loaded as 01:00:30, `0800-0815` as 16:15, and `CET1` as west of UTC.
- **Cause:** the checks for those ambiguities needed a space, a colon or a sign.
- **Fix:** they also refuse the compact spellings.
- **Test:** `compact_spellings_of_ambiguous_times_are_errors`.
- **Cost:** such files are refused.

## copy-1: A CSV `COPY` dropped a last value `\.`

- **Found by:** the independent client tester, a model.
- **Symptom:** Without a final line break, PostgreSQL 15 stores that row.
- **Cause:** The end marker did not need its line break.
- **Fix:** In CSV it does.
- **Cost:** None.
- **Test:** `csv_end_marker_without_a_line_break_is_a_value`, which failed before the fix.

## A delimiter becomes part of the only column

Found by the independent clients tester, a model.

- **Symptom:** `meter;;` followed by `m1;;` stored `m1;;`, with exit status 0.
- **Cause:** names match without their punctuation, so the comma tied with the real delimiter, and came first.
- **Fix:** a tie goes to an exact header, and then to the delimiter with the most fields. A name that still may contain the delimiter needs `--delimiter`.
- **Test:** `delimiter_is_not_taken_for_punctuation_of_a_name`.
- **Cost:** a file with the single unquoted name `Energy, kWh` needs that option.

## A final backslash in `COPY` hides a NULL

Found by the independent clients tester, a model.

- **Symptom:** with `NULL ''`, a last field of one backslash stored the empty string.
- **Cause:** the backslash was dropped from the value, but not from the text that is compared with the marker.
- **Fix:** it is dropped from both, as in PostgreSQL.
- **Test:** `final_backslash_is_not_part_of_the_null_marker`.
- **Cost:** none.

## loading-1: `cutwise sql` committed a request whose export it discarded

- **Found by:** the independent loading tester, a model.
- **Symptom:** `COPY ... TO STDOUT; DELETE ...` printed nothing, exited with 1 and deleted the rows.
- **Cause:** The client library fails on a `COPY` response to a simple query, after the request was sent.
- **Fix:** The command parses the text with the node's parser, and refuses `COPY` before it connects. Supporting it
  would need a request for each statement, which changes the transaction.
- **Cost:** The text is parsed once more, in the client.
- **Test:** `sql_refuses_copy_before_it_sends_any_statement`, which failed before the fix.

## loading-10: A last row labelled `Total` was loaded

- **Found by:** the independent loading tester, a model.
- **Symptom:** Sums doubled.
- **Cause:** Only the first nonblank field could be the label, and a blank field made a quoted header count as unquoted.
- **Fix:** Any field can be the label. One that follows other text and that an earlier row had too is a category, such
  as a phase.
- **Cost:** More files need their last row quoted or moved.
- **Test:** `total_label_is_found_in_any_field`, which failed before the fix.

## loading-11: A named `RangeIndex` that the table lacks was dropped

- **Found by:** the independent loading tester, a model.
- **Symptom:** The load succeeded without the ids.
- **Cause:** The index bypassed `match_columns`.
- **Fix:** It is matched as a stored column is.
- **Cost:** Such a file needs `--ignore-extra-columns`.
- **Test:** `range_index_that_the_table_lacks_is_an_extra_column`, which failed before the fix.

## loading-12: Malformed UTF-16 was loaded as U+FFFD

- **Found by:** the independent loading tester, a model.
- **Symptom:** A truncated file gave a replacement character.
- **Cause:** `encoding_rs_io` always replaces malformed input.
- **Fix:** The strict decoder of `encoding_rs` replaces that crate. Refusing U+FFFD instead would refuse valid files.
- **Cost:** One more copy of each input chunk. Not timed.
- **Test:** `malformed_utf16_is_an_error`, which failed before the fix.

## loading-13: A nanosecond `-infinity` became 1677-09-21

- **Found by:** the independent loading tester, a model.
- **Symptom:** So did `NaT` from pandas.
- **Cause:** Sentinels were recognized only in microseconds.
- **Fix:** Every unit has the infinities. `NaT` in a nanosecond timestamp or in a duration is an error.
- **Cost:** None.
- **Test:** `sentinel_of_a_timestamp_is_never_a_finite_time`, which failed before the fix.

## loading-14: A file that was loaded alone lost a partition column

- **Found by:** the independent loading tester, a model.
- **Symptom:** `year=2025/batch1/part-0.csv` gave a NULL year.
- **Cause:** The search ended at the first ancestor without `=`, or at `..`.
- **Fix:** `..` is resolved first. A `column=value` directory beyond a plain one may be unrelated, so it gives an error
  if it names a missing column.
- **Cost:** Such a file loads only through that directory.
- **Test:** `partition_column_above_the_argument_is_never_omitted`, which failed before the fix.

## loading-15: Array elements skipped the checks for ambiguous values

- **Found by:** the independent loading tester, a model.
- **Symptom:** `{5}` became five seconds, and `{05:00+02}` lost its offset.
- **Cause:** Only arrays of dates and timestamps were split.
- **Fix:** Arrays of times and intervals are split too. `1 day 5` and `5 ago` also lack a unit.
- **Cost:** None.
- **Test:** `array_elements_get_the_checks_of_scalars`, which failed before the fix.

## loading-16: An integer column refused `1e3`

- **Found by:** the independent loading tester, a model.
- **Symptom:** R's spelling of 100000 was a syntax error.
- **Cause:** Only a fraction of zeros was removed.
- **Fix:** The text is parsed as an exact decimal, which must be whole. `7.07058E+17` stays an error, because
  spreadsheets abbreviate long identifiers that way.
- **Cost:** None.
- **Test:** `integer_may_have_an_exponent`, which failed before the fix.

## loading-17: A CSV file that starts with `PAR1` was refused

- **Found by:** the independent loading tester, a model.
- **Symptom:** The error was a corrupt Parquet footer.
- **Cause:** Only the first four bytes were checked.
- **Fix:** Both signatures and the footer's length are checked.
- **Cost:** A truncated Parquet file without its extension gets a CSV error.
- **Test:** `csv_may_start_and_end_with_the_parquet_signature`, which failed before the fix.

## loading-2: A home that committed was printed as failed

- **Found by:** the independent loading tester, a model.
- **Symptom:** After a lost connection, the advised `--only-nodes` loaded the rows twice.
- **Cause:** Every error of a `COPY` counted as a failure.
- **Fix:** A load ends with an explicit `COMMIT`, so an earlier error is a certain failure. `classify_commit_error`
  marks `40003`, a fatal error and a lost connection as unknown, for `load`, `restore` and `sql`. The advice lists only
  failed homes.
- **Cost:** Three more short requests for each home. Not timed.
- **Test:** `lost_acknowledgement_is_an_unknown_outcome`, which failed before the fix.

## loading-3: A whole Parquet float became another integer

- **Found by:** the independent loading tester, a model.
- **Symptom:** The `FLOAT` 1073741824 was stored as 1073741800.
- **Cause:** The conversion used the float's shortest text, padded with zeros.
- **Fix:** `format_float` writes every digit of a whole number. A `FLOAT` list element is widened as a scalar is.
- **Cost:** None.
- **Test:** `whole_float_keeps_its_value`, which failed before the fix.

## loading-4: `GMT+02:00` before the year counted westwards

- **Found by:** the independent loading tester, a model.
- **Symptom:** Java's date format was shifted by four hours.
- **Cause:** `remove_offset_prefix` examined only the end of the text.
- **Fix:** It examines every sign that a digit follows.
- **Cost:** `CET+1` is refused at every position.
- **Test:** `prefixed_offset_counts_east_at_any_position`, which failed before the fix.

## loading-5: A partition of a Delta Lake, Hudi or Iceberg table loaded obsolete files

- **Found by:** the independent loading tester, a model.
- **Symptom:** Each updated row was loaded in both versions.
- **Cause:** Only the argument and its descendants were searched for the table's marker.
- **Fix:** The ancestors of each Parquet file's canonical path are searched too.
- **Cost:** A single file of such a table must be copied out of it.
- **Test:** `part_of_a_table_with_obsolete_files_is_refused`, which failed before the fix.

## loading-6: `--ignore-extra-columns` accepted a short row

- **Found by:** the independent loading tester, a model.
- **Symptom:** A truncated number, or the next column's value, was stored.
- **Cause:** Only loaded fields were counted.
- **Fix:** A row needs every named field of the header, and each unnamed one that an earlier row had.
- **Cost:** Ragged files are refused.
- **Test:** `short_row_is_an_error_even_if_its_last_columns_are_not_loaded`, which failed before the fix.

## loading-7: A title or a row was taken for the header

- **Found by:** the independent loading tester, a model.
- **Symptom:** Below `Station:,all,Status:,all`, the header was loaded as data, from the wrong fields.
- **Cause:** The earlier line won a tie, one column counted repeatedly, and an empty name matched `#`.
- **Fix:** `find_header` counts distinct columns, ranks a line of labels and values last, and refuses a tie unless line
  1 has only exact column names. Preferring the exact spelling on any line was rejected: the row `value,5` would beat
  the header `Kind,Value`.
- **Cost:** A file with two equally likely headers is refused.
- **Test:** `title_or_row_that_names_columns_is_not_the_header`, which failed before the fix.

## loading-8: An interrupted split load printed no outcome

- **Found by:** the independent loading tester, a model.
- **Symptom:** After Ctrl-C the load looked as if it had changed nothing.
- **Cause:** Outcomes were printed after the last home ended.
- **Fix:** Each home prints a line before its `COMMIT` and its outcome at once. Unlike a signal handler, that also
  covers SIGKILL.
- **Cost:** Lines are in the order of completion.
- **Test:** `split_load_prints_each_outcome_before_the_last_home_ends`, which failed before the fix.

## loading-9: `1.5E7` with `--decimal-comma` became 150,000,000

- **Found by:** the independent loading tester, a model.
- **Symptom:** The value was ten times too large. Likewise `1 234,567` became 1234567.
- **Cause:** Any three bytes after any separator were a thousands group.
- **Fix:** A group has three digits, and a number has one kind of group separator.
- **Cost:** None.
- **Test:** `thousands_groups_have_three_digits_and_one_separator`, which failed before the fix.

## Leads of the independent loading tester, a model

| Lead | Cause and fix | Test |
| --- | --- | --- |
| `NaT` in seconds to microseconds loaded as `-infinity` | The least integer counted as an infinity. It is ambiguous, and now an error | `missing_timestamp_of_pandas_is_an_error_in_every_unit` |
| An infinite date was refused for a timestamp, and the reverse | It was scaled as a finite value | `infinities_convert_between_dates_and_timestamps` |
| `--format json` repeated a key, so parsers lost a value | Repetitions are numbered | `json_keeps_the_values_of_columns_with_equal_names` |
| `--format spreadsheet` left an untyped `-inf` unescaped | It parsed as a number | `untyped_infinity_is_a_formula` |
| K28: a partitioned frame with a named `RangeIndex` loaded NULL ids | It was already refused for the files of pandas 3.1 | `partitioned_frame_that_does_not_store_its_named_index_is_an_error` |

The manual now states that `INT96` is truncated, and that a duplicate key fails only its home. The other spellings of the report stay explicit refusals.

**Cost.** A file with `NaT` is refused.

## `cutwise load` changes text with `\"`, and takes a row for the header

Found by the independent client tester, a model.

- **Showed:** `"pipe \"B\" leaks"` was stored as `pipe \B\" leaks"`, and a missing closing quote merged two rows. With
  `--ignore-extra-columns`, a row that named two other columns became the header. A daily phase `Total` was refused.
- **Cause:** the record splitter appended bytes after a closing quote, as `COPY` must. The header search refused only a tie.
- **Fix:** a file's row with such bytes is an error. So is an earlier line of equal width that names a column that the chosen header lacks.
  A repeated `Total` after a date is a category. After only numbers it is still refused, because subtotals look the same.
- **Test:** the last three tests of crates/formats/tests/integration/csv.rs.
- **Cost:** files with backslash escapes must be exported again.

## An interval of 2^31 hours is exported, but not read back

Found by the independent clients tester, a model.

- **Symptom:** `COPY FROM` refused `2147483648:00:00` with `22015`.
- **Cause:** hours were parsed as a signed 32-bit integer.
- **Fix:** they are parsed up to the range of an interval.
- **Test:** `longest_exported_interval_is_loaded`.
- **Cost:** none.

## A partition value is cut at a slash

Found by the independent clients tester, a model.

- **Symptom:** fastparquet writes `132/22kV` as `level=132/22kV/part.0.parquet`. The load stored `132`.
- **Cause:** plain directories below the root were skipped, because Hive writes such directories too.
- **Fix:** the two layouts are equal, so a plain directory directly below a text value is refused. Naming the `column=value` directory confirms the short value.
- **Test:** `text_partition_value_is_not_cut_at_an_unescaped_slash`.
- **Cost:** such a dataset is loaded one partition at a time.

## A range of times in a file was read as a time with an offset

- **Found by:** The independent tester of the operator's tools, a model.
- **Symptom:** `1 Mar 2025 00:00-00:15`, as meter exports write it, loaded as 00:15. Other quarters of the hour were shifted by hours.
- **Cause:** The end of the range has the syntax of an offset from UTC.
- **Fix:** `cutwise load` refuses it unless a zone has that offset. A file with a full day of ranges is therefore refused. A lone
  `04:00-05:00` is valid ISO 8601, and still loads.
- **First attempt:** It missed ranges with seconds, as the independent tester of the fixes, a model, found. Offsets had seconds only before 1976.
- **Cost:** None measured.
- **Test:** `offset_that_cannot_be_applied_is_an_error` in the formats, which failed before the fix.

## `load --no-header` stores the rows of `cutwise_node=s001` on the connected node

Found on 7d8482e by the independent operations tester, a model.

- **Kind:** wrong answer, minor. **Takes:** plain use. **Promises:** L8, L3.
- **Trigger:** `cutwise load --no-header dataset/cutwise_node=s001`, or one file of that directory, through s000.
- **Expected:** the rows on s001, as with a header, or an error. **Actual:** status 0, no warning, and `cutwise_node` is s000. 2 of 2 runs; the control passes.
- **Cause:** `run` (crates/cutwise/src/commands/load.rs) omits the home column if `is_headerless`, and `parse_partition_values` (crates/formats/src/dataset.rs) skips an unknown column at or above the root.
- **Same mistake:** loading `dataset` fails with the advice `--ignore-extra-columns`, which, from reading, stores every home's rows on the connected node.
- **Fix:** the home column is always known to the reader, and `FileOptions::named_column` leaves it out of a headerless row. No cost.
- **Test:** `headerless_load_takes_the_home_from_the_directory`.

## `cutwise load` stores other numbers if a column gets another type during the command

Found on 7d8482e by the independent operations tester, a model.

- **Kind:** wrong answer; the stored value is wrong. **Takes:** plain use, with a concurrent migration. **Promises:** L1, L4, B3.
- **Trigger:** `cutwise load a.csv b.csv`. After a.csv, `kwh BIGINT` becomes `DOUBLE PRECISION` by `ADD COLUMN`, `UPDATE`, `DROP COLUMN` and `RENAME COLUMN`. No `COPY` overlaps the DDL.
- **Expected:** 2500 from b.csv, or an error. **Actual:** status 0, and 1.235e-320. 2 of 2 runs; the control passes.
- **Cause:** `run` (crates/cutwise/src/commands/load.rs) calls `fetch_columns` once. Each later binary `COPY` is bound anew by column names, and its bytes carry no type.
- **Same mistake (from reading):** a split load of one file, which reads the whole file before its first `COPY`; `restore_backup`, between `describe_fragment` and its `COPY`;
  a table that is dropped and created again; any two types of one width, such as `INT`, `REAL` and `DATE`.
- **Fix:** `load` reads the columns for each file. `CopyColumns::check_types` compares them again after every binary `COPY` of `load`, `backup` and
  `restore`, before the commit. It costs two more requests for each `COPY`.
- **Test:** `load_stores_nothing_if_a_column_changes_its_type_while_the_file_is_read`.

## The advised `--only-nodes` skips the other homes of every later file

Found on 7d8482e by the independent operations tester, a model. `--only-nodes` now refuses several files.

- **Kind:** lost data: input rows are skipped, with exit status 0. **Takes:** an ordinary fault, and the printed advice. **Promises:** L1, L3.
- **Trigger:** `cutwise load a.csv b.csv c.csv` with `cutwise_node`, while s002 is down. It stops after a.csv with "to load the others, pass --only-nodes s002".
  Start s002, and add that option to the command.
- **Expected:** all 6 rows once, or a refusal. **Actual:** status 0, and the rows of b.csv and c.csv for s001 are missing. Neither command says so. 2 of 2 runs; the control passes.
- **Cause:** `print_outcomes` (crates/cutwise/src/split_load.rs) advises for one file, but `run` (commands/load.rs) applies the option to all, and does not list the files that it did not reach.
- **Same mistake (from reading):** if the failure is in b.csv, the same advice also loads the rows of a.csv for s002 twice.
- **Test:** `only_nodes_refuses_several_files`.
- **Cost:** Such a retry takes one command for each file.
