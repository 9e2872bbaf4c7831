"""Generate meter readings and a fault log, and age a table of readings by small writes."""

import datetime
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from engines import Connection

METER_COUNT = 10_000
FIRST_DAY = datetime.datetime(2025, 1, 1)
FIRST_SECOND = int(FIRST_DAY.replace(tzinfo=datetime.UTC).timestamp())
DAY_S, INTERVAL_S = 86_400, 900
LATE_SHARE, MAX_DELAY_DAYS = 0.01, 7
INSERT_INTERVAL_S = 180
METER_IDS = 7_000_000_000 + np.sort(
    np.random.default_rng(1).choice(10**9, METER_COUNT, replace=False)
)


def choose_changed_meters(day: int) -> tuple[Any, Any]:
    """Return the meters whose readings of `day` are later corrected, and those whose readings are deleted."""
    meter_ids = np.random.default_rng(day).choice(METER_IDS, 25, replace=False)
    return meter_ids[:20], meter_ids[20:]


def build_decimals(mantissas: Any, precision: int) -> pa.Array:
    words = np.stack([mantissas, np.zeros_like(mantissas)], 1)
    return pa.Array.from_buffers(
        pa.decimal128(precision, 3), len(mantissas), [None, pa.py_buffer(words)]
    )


def write_readings(
    path: Path, day_count: int, seed: int, has_arrival_times: bool
) -> None:
    """Write the rows as they arrive if `has_arrival_times`, and otherwise after their corrections and deletions."""
    random = np.random.default_rng([seed, 2])
    base_loads, base_voltages = (
        random.lognormal(5, 0.7, METER_COUNT),
        random.normal(231, 3, METER_COUNT),
    )
    registers, writer = random.integers(10**6, 10**8, METER_COUNT), None
    profile = 1 + 0.6 * np.sin(np.arange(96) / 96 * 4 * np.pi - 2)
    for day in range(day_count):
        loads = (
            profile[:, None] * base_loads * random.lognormal(0, 0.5, (96, METER_COUNT))
        ).astype(np.int64)
        totals = registers + loads.cumsum(0)
        registers = totals[-1]
        meters = random.permuted(
            np.tile(np.arange(METER_COUNT), (96, 1)), axis=1
        ).ravel()
        intervals, count = np.arange(96).repeat(METER_COUNT), 96 * METER_COUNT
        seconds = FIRST_SECOND + day * DAY_S + intervals * INTERVAL_S
        delays = np.minimum(
            random.exponential(DAY_S, count), MAX_DELAY_DAYS * DAY_S
        ) * (random.random(count) < LATE_SHARE)
        arrivals = (
            seconds
            + np.arange(count) % METER_COUNT * INTERVAL_S // METER_COUNT
            + delays.astype(np.int64)
        )
        is_corrected, is_deleted = (
            np.isin(METER_IDS[meters], ids) & (not has_arrival_times)
            for ids in choose_changed_meters(day)
        )
        qualities = np.where(is_corrected, 2, random.random(count) < 0.02)
        table = pa.table(
            {
                "arrived_at": (arrivals * 10**6).astype("datetime64[us]"),
                "meter_id": METER_IDS[meters],
                "read_at": (seconds * 10**6).astype("datetime64[us]"),
                "kwh": build_decimals(loads[intervals, meters] + is_corrected, 9),
                "register_kwh": build_decimals(totals[intervals, meters], 12),
                "voltage": (base_voltages[meters] + random.normal(0, 2.5, count)).round(
                    1
                ),
                "power_factor": 1 - random.exponential(0.03, count),
                "quality": pa.array(["measured", "estimated", "corrected"]).take(
                    qualities
                ),
            }
        ).filter(~is_deleted & (random.random(count) > 0.002))
        table = table if has_arrival_times else table.drop_columns("arrived_at")
        writer = writer or pq.ParquetWriter(
            path, table.schema, compression="zstd", store_decimal_as_integer=True
        )
        writer.write_table(table, 120_000)
    if writer:
        writer.close()


def write_meters(path: Path) -> None:
    indexes = np.random.default_rng(3).permutation(METER_COUNT).astype(np.int32)
    pq.write_table(
        pa.table(
            {
                "meter_id": METER_IDS,
                "feeder": indexes // 50,
                "region": indexes % 20,
                "ct_ratio": 1 + indexes % 7,
            }
        ),
        path,
    )


def age_readings(connection: Connection, day_count: int) -> None:
    """Insert every 3 minutes' arrivals, and correct or delete a day's readings once all of them have arrived."""
    columns = "meter_id, read_at, kwh, register_kwh, voltage, power_factor, quality"
    for day in range(day_count + MAX_DELAY_DAYS + 1):
        step_s = INSERT_INTERVAL_S if day < day_count else DAY_S
        for second in range(0, DAY_S, step_s):
            start, end = (
                FIRST_DAY + datetime.timedelta(day, second + offset)
                for offset in (0, step_s)
            )
            connection.execute(
                f"INSERT INTO readings SELECT {columns} FROM arrivals WHERE arrived_at >= '{start}' AND arrived_at < '{end}'"
            )
        if (changed_day := day - MAX_DELAY_DAYS - 1) >= 0:
            corrected, deleted = (
                ", ".join(map(str, ids)) for ids in choose_changed_meters(changed_day)
            )
            period = filter_period(changed_day * 24, 24)
            connection.execute(
                f"UPDATE readings SET kwh = kwh + 0.001, quality = 'corrected' WHERE meter_id IN ({corrected}) AND {period}"
            )
            connection.execute(
                f"DELETE FROM readings WHERE meter_id IN ({deleted}) AND {period}"
            )
    connection.execute("DROP TABLE arrivals")
    connection.execute("ANALYZE")


def filter_period(first_hour: int, hour_count: int) -> str:
    start, end = (
        FIRST_DAY + datetime.timedelta(hours=first_hour + offset)
        for offset in (0, hour_count)
    )
    return f"read_at >= TIMESTAMP '{start}' AND read_at < TIMESTAMP '{end}'"


def write_events(path: Path, row_count: int, seed: int) -> None:
    """Write a fault log in time order. A message has about 90 bytes, and recurs four times in a million rows."""
    random, count, writer = np.random.default_rng([seed, 4]), 1_000_000, None
    words = pa.array(
        [
            "".join(random.choice(list("aeioubcdfgklmnprst"), random.integers(3, 10)))
            for _ in range(3000)
        ]
    )
    words = pa.concat_arrays([words, pa.array(["overcurrent"])])
    for first_row in range(0, row_count, count):
        columns = [
            words.take((len(words) * random.random(count // 3) ** 3).astype(int))
            for _ in range(11)
        ]
        relays = pa.array(random.integers(0, 2000, count // 3)).cast(pa.string())
        messages = pc.binary_join_element_wise(
            "relay", relays, "reports", *columns, " "
        )
        table = pa.table(
            {
                "logged_at": (
                    FIRST_SECOND * 10**6 + (first_row + np.arange(count)) // 2 * 10**6
                ).astype("datetime64[us]"),
                "meter_id": METER_IDS[random.integers(0, METER_COUNT, count)],
                "incident_id": random.integers(0, 2**62, count // 4)[
                    random.integers(0, count // 4, count)
                ],
                "severity": random.integers(0, 5, count, np.int32),
                "message": messages.take(
                    (len(messages) * random.random(count) ** 2).astype(int)
                ),
            }
        )
        writer = writer or pq.ParquetWriter(path, table.schema, compression="zstd")
        writer.write_table(table, 125_000)
    if writer:
        writer.close()


def write_clustered_readings(source_path: Path, path: Path) -> None:
    """A load is sorted stably by its first timestamp, so a constant one for each segment keeps the file's order."""
    writer = None
    for batch in pq.ParquetFile(source_path).iter_batches(1 << 20):
        table = pa.Table.from_batches([batch]).sort_by(
            [("meter_id", "ascending"), ("read_at", "ascending")]
        )
        table = table.add_column(
            0, "segment_start", pa.repeat(pc.min(table["read_at"]), len(table))
        )
        writer = writer or pq.ParquetWriter(
            path, table.schema, compression="zstd", store_decimal_as_integer=True
        )
        writer.write_table(table)
    if writer:
        writer.close()
