# Leads of the independent loading tester, a model

| Lead | Cause and fix | Test |
| --- | --- | --- |
| `NaT` in seconds to microseconds loaded as `-infinity` | The least integer counted as an infinity. It is ambiguous, and now an error | `missing_timestamp_of_pandas_is_an_error_in_every_unit` |
| An infinite date was refused for a timestamp, and the reverse | It was scaled as a finite value | `infinities_convert_between_dates_and_timestamps` |
| `--format json` repeated a key, so parsers lost a value | Repetitions are numbered | `json_keeps_the_values_of_columns_with_equal_names` |
| `--format spreadsheet` left an untyped `-inf` unescaped | It parsed as a number | `untyped_infinity_is_a_formula` |
| K28: a partitioned frame with a named `RangeIndex` loaded NULL ids | It was already refused for the files of pandas 3.1 | `partitioned_frame_that_does_not_store_its_named_index_is_an_error` |

The manual now states that `INT96` is truncated, and that a duplicate key fails only its home. The other spellings of the report stay explicit refusals.

**Cost.** A file with `NaT` is refused.
