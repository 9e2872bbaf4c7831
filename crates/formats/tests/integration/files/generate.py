"""Writes the Parquet files in the current directory. Needs pandas, pyarrow, polars and duckdb."""

from datetime import timedelta

import duckdb
import pandas
import polars

durations = [timedelta(minutes=15), None]
pandas.DataFrame(
    {
        "duration": pandas.to_timedelta(durations),
        "year": pandas.period_range("2025", periods=2, freq="Y"),
        "half": pandas.Series([1.5, -0.25], dtype="float16"),
    }
).to_parquet("pandas.parquet", compression="brotli")
for name, index in [
    ("unnamed", pandas.Index([0, 1, 7])),
    ("range", pandas.RangeIndex(10, 15, 2, name="meter_id")),
]:
    frame = pandas.DataFrame({"kwh": [5, 6, 7]}, index=index)
    frame.to_parquet(f"pandas_{name}_index.parquet")
frame.assign(day=[1, 2, 1]).to_parquet(
    "pandas_partitioned", partition_cols=["day"], basename_template="{i}.parquet"
)
columns = {"duration": durations, "durations": [durations[:1], None]}
polars.DataFrame(columns).write_parquet("polars.parquet")
duckdb.sql("""
    FROM (VALUES (INTERVAL '14 months 3 days 15 minutes', UUID '00112233-4455-6677-8899-aabbccddeeff'),
        (NULL, NULL)) source(duration, id)""").write_parquet("duckdb.parquet")
