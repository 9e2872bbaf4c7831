"""Draws the rows of a schema, and writes them to a bundle and to DuckDB."""

import collections
import itertools
from collections.abc import Iterator
from datetime import date
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from mesh import Integers, Mesh
from numpy.typing import NDArray
from schema import (
    DAY_COUNT,
    FIRST_DATE,
    MEASURE_LIMIT,
    SPARSE_KEY_SPACE,
    STATUSES,
    Key,
    Schema,
    Table,
)

CHUNK_ROW_COUNT = 1 << 20
# Odd, so multiplication permutes the sparse key space.
SPARSE_MULTIPLIER = 0x9E3779B97F
COMPOSITE_GROUP_SIZE = 16
FIRST_DAY = (FIRST_DATE - date(1970, 1, 1)).days
MAX_VALIDITY_DAYS = 60
RECENT_ROW_FRACTION = 0.004
LABEL_WORDS = ["arc", "earth", "relay", "storm", "cable", "fuse", "surge"]


def split_range(count: int, weights: list[float]) -> Integers:
    """Returns the bounds of each node's part of range(count), nonempty if count allows."""
    minimum = int(count >= len(weights))
    shares = np.concatenate([[0], np.cumsum(weights)])
    bounds = np.rint(shares * (count - minimum * len(weights))).astype(np.int64)
    return np.asarray(bounds + minimum * np.arange(len(bounds)))


class TableGenerator:
    def __init__(self, seed: int, schema: Schema, table: Table) -> None:
        self.random = np.random.default_rng([seed, schema.tables.index(table)])
        self.table = table
        self.weights = schema.node_weights
        self.labels = pa.array(
            f"{LABEL_WORDS[index % 7]} {LABEL_WORDS[index // 7 % 7]} {index}"
            for index in range(table.cardinalities["label"])
        )

    def generate_chunks(self) -> Iterator[tuple[int, pa.Table]]:
        """Yields a node and some of its rows, in node order."""
        table, random = self.table, self.random
        bounds = split_range(table.row_count, self.weights)
        if table.placement == "scattered":
            permutation = random.permutation(table.row_count)
        for node in table.list_homes():
            origins = np.flatnonzero(np.array(table.storage_nodes) == node)
            rows = np.concatenate(
                [np.arange(bounds[origin], bounds[origin + 1]) for origin in origins]
            )
            if table.placement == "scattered":
                rows = np.sort(permutation[rows])
            if table.is_dimension():
                rows = rows[random.random(len(rows)) >= table.missing_fraction]
            elif len(origins) > 1:
                random.shuffle(rows)
            for start in range(0, len(rows), CHUNK_ROW_COUNT):
                chunk = rows[start : start + CHUNK_ROW_COUNT]
                times = (start + np.arange(len(chunk))) / len(rows)
                chunk_origins = np.searchsorted(bounds, chunk, side="right") - 1
                yield node, self.draw_rows(chunk, chunk_origins, times)

    def draw_ordinals(
        self, key: Key, origins: Integers, times: NDArray[np.float64]
    ) -> Integers:
        random, count, key_count = self.random, len(origins), key.entity.key_count
        exponent = 4 if key.distribution == "skewed" else 1
        fractions = (
            times if key.distribution == "ordered" else random.random(count) ** exponent
        )
        if key.locality:
            bounds = split_range(key_count, self.weights)
            offsets = (random.random(count) >= key.locality) * random.integers(
                1, 4, count
            )
            origins = (origins + offsets) % len(self.weights)
            ordinals = bounds[origins] + (fractions * np.diff(bounds)[origins]).astype(
                np.int64
            )
        else:
            ordinals = (fractions * key_count).astype(np.int64)
        return np.where(random.random(count) < key.null_fraction, key_count, ordinals)

    def draw_rows(
        self, rows: Integers, origins: Integers, times: NDArray[np.float64]
    ) -> pa.Table:
        table, random, count = self.table, self.random, len(rows)
        columns = {}
        for key in table.keys:
            ordinals = (
                rows
                if key.distribution == "primary"
                else self.draw_ordinals(key, origins, times)
            )
            columns[key.get_ordinal_column()] = pa.array(ordinals, pa.int32())
            columns.update(
                zip(key.list_columns(), encode_key(key, ordinals), strict=True)
            )
        fractions = random.random(count)
        if table.is_category_correlated_with_key:
            fractions = ordinals / (table.keys[-1].entity.key_count + 1)
        categories = (fractions**table.skew * table.cardinalities["category"]).astype(
            np.int32
        )
        grades = (
            np.where(
                random.random(count) < 0.9, categories, random.integers(0, 8, count)
            )
            % 8
        )
        labels = random.random(count) ** table.skew * table.cardinalities["label"]
        days = (times if table.is_time_ordered else random.random(count)) * DAY_COUNT
        event_days = FIRST_DAY + days.astype(np.int32)
        end_days = event_days + random.integers(1, MAX_VALIDITY_DAYS, count, np.int32)
        statuses = random.integers(0, len(STATUSES), count) * (
            times > 1 - RECENT_ROW_FRACTION
        )
        # The low and high words of 128-bit decimals.
        prices = np.zeros((count, 2), np.int64)
        prices[:, 0] = random.random(count) ** 3 * MEASURE_LIMIT
        attributes = {
            "category": categories,
            "grade": pa.array(grades, pa.int32(), mask=random.random(count) < 0.01),
            "label": self.labels.take(labels.astype(np.int32)),
            "code": random.integers(0, table.cardinalities["code"], count),
            "event_date": pa.array(event_days, pa.date32()),
            "end_date": pa.array(end_days, pa.date32()),
            "status": pa.array(STATUSES).take(statuses),
            "amount": random.integers(0, MEASURE_LIMIT, count),
            "price": pa.Array.from_buffers(
                pa.decimal128(9, 2), count, [None, pa.py_buffer(prices)]
            ),
            "ratio": random.integers(0, MEASURE_LIMIT, count) / 1000,
        }
        return pa.table(columns | attributes)


def encode_key(key: Key, ordinals: Integers) -> list[pa.Array]:
    parts = [ordinals]
    if key.entity.encoding == "composite":
        parts = list(np.divmod(ordinals, COMPOSITE_GROUP_SIZE))
    elif key.entity.encoding == "sparse":
        parts = [ordinals * SPARSE_MULTIPLIER % SPARSE_KEY_SPACE]
    arrays = [pa.array(part, mask=ordinals == key.entity.key_count) for part in parts]
    if key.entity.encoding == "text":
        digits = pc.utf8_lpad(arrays[0].cast(pa.string()), 8, "0")
        return [pc.binary_join_element_wise(key.entity.name.upper(), digits, "-")]
    return arrays


def write_table(
    seed: int,
    schema: Schema,
    table: Table,
    mesh: Mesh,
    bundle: Path,
    database: duckdb.DuckDBPyConnection | None,
) -> None:
    """DuckDB's copy also has each row's node and key ordinals."""
    chunks = write_fragments(TableGenerator(seed, schema, table), mesh, bundle)
    if database is None:
        collections.deque(chunks, maxlen=0)
        return
    with database.cursor() as cursor:
        cursor.begin()
        for index, (node, chunk) in enumerate(chunks):
            cursor.register("chunk", chunk)
            target = (
                f"INSERT INTO {table.name}"
                if index
                else f"CREATE TABLE {table.name} AS"
            )
            cursor.execute(f"{target} SELECT *, {node}::SMALLINT AS node FROM chunk")
        cursor.commit()


def write_fragments(
    generator: TableGenerator, mesh: Mesh, bundle: Path
) -> Iterator[tuple[int, pa.Table]]:
    """Yields each chunk after writing it. A fragment is a directory with copy_count links to one file."""
    table = generator.table
    ordinal_columns = [key.get_ordinal_column() for key in table.keys]
    for node, chunks in itertools.groupby(
        generator.generate_chunks(), lambda pair: pair[0]
    ):
        path = bundle / "data" / mesh.names[node] / table.name / "0.parquet"
        path.parent.mkdir(parents=True)
        writer = None
        for _, chunk in chunks:
            stored = chunk.drop_columns(ordinal_columns)
            writer = writer or pq.ParquetWriter(
                path,
                stored.schema,
                compression="zstd",
                use_dictionary=[
                    "category",
                    "grade",
                    "label",
                    "event_date",
                    "end_date",
                    "status",
                ],
            )
            writer.write_table(stored)
            yield node, chunk
        if writer:
            writer.close()
        for index in range(1, table.copy_count):
            path.with_stem(str(index)).hardlink_to(path)
