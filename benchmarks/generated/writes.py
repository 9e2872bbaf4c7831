"""Draws the background writes, which add join values and change no expected answer.

A written row has only new or NULL keys, so it joins only with other written rows. Its event_date is
WRITE_DATE, which every query excludes on one of its tables.
"""

import itertools
import math
from collections import defaultdict
from random import Random

import numpy as np
from filters import format_literal
from mesh import Mesh
from rows import encode_key
from schema import ATTRIBUTE_TYPES, WRITE_DATE, Entity, Key, Schema, Table

STATEMENT_ROW_COUNT = 30
ROWS_PER_SECOND = 1000
# The share of a fact table's statements that add join values.
NEW_VALUE_SHARE = 0.1


def get_default_write_rate(node_count: int) -> int:
    """Returns the statements a second over all nodes."""
    return min(node_count, ROWS_PER_SECOND // STATEMENT_ROW_COUNT)


class WriteGenerator:
    def __init__(self, seed: int, schema: Schema, mesh: Mesh) -> None:
        self.random = Random(f"writes {seed}")
        self.mesh, self.node_weights = mesh, schema.node_weights
        self.tables = [table for table in schema.tables if table.list_growing_keys()]
        # Every row of a dimension has a new key, so dimensions are written less often.
        self.table_weights = [
            math.sqrt(len(table.list_homes()))
            * (NEW_VALUE_SHARE if table.is_dimension() else 1)
            for table in self.tables
        ]
        self.counter = itertools.count(1)
        # The new ordinals of each entity that originate at each node.
        self.ordinals: defaultdict[tuple[Entity, int], list[int]] = defaultdict(list)

    def add_ordinal(self, entity: Entity, origin: int) -> int:
        ordinal = entity.key_count + next(self.counter)
        self.ordinals[entity, origin].append(ordinal)
        return ordinal

    def draw_ordinals(
        self, entity: Entity, origin: int, adds_values: bool
    ) -> list[int]:
        """Returns the origin's latest ordinals, or two new ones and one of a neighbour."""
        if self.ordinals[entity, origin] and not adds_values:
            return self.ordinals[entity, origin][-STATEMENT_ROW_COUNT:]
        neighbour = self.random.choice(list(self.mesh.graph[origin]))
        shared = self.ordinals[entity, neighbour][-1:] or [
            self.add_ordinal(entity, neighbour)
        ]
        return [self.add_ordinal(entity, origin) for _ in range(2)] + shared

    def draw_key_columns(
        self, table: Table, key: Key, origin: int, adds_values: bool
    ) -> list[list[str]]:
        if key not in table.list_growing_keys():
            return [["NULL"] for _ in key.list_columns()]
        ordinals = np.array(self.draw_ordinals(key.entity, origin, adds_values))
        return [
            list(map(format_literal, array.to_pylist()))
            for array in encode_key(key, ordinals)
        ]

    def draw_attribute(self, table: Table, name: str) -> str:
        match ATTRIBUTE_TYPES[name]:
            case "DATE":
                return f"'{WRITE_DATE}'"
            case "TEXT":
                return "'new'"
        return str(self.random.randrange(table.cardinalities[name]))

    def draw_write(self) -> dict[str, str]:
        """Returns a line of writes.jsonl."""
        random = self.random
        [table] = random.choices(self.tables, self.table_weights)
        [origin] = random.choices(range(self.mesh.node_count), self.node_weights)
        adds_values = table.is_dimension() or random.random() < NEW_VALUE_SHARE
        columns = [
            column
            for key in table.keys
            for column in self.draw_key_columns(table, key, origin, adds_values)
        ]
        rows = (
            [column[index % len(column)] for column in columns]
            + [self.draw_attribute(table, name) for name in ATTRIBUTE_TYPES]
            for index in range(
                len(columns[0]) if table.is_dimension() else STATEMENT_ROW_COUNT
            )
        )
        values = ", ".join(f"({', '.join(row)})" for row in rows)
        has_primary_key = table.is_dimension() and table.keys[0].is_declared
        return {
            "node": self.mesh.names[table.storage_nodes[origin]],
            "sql": f"INSERT INTO {table.name} VALUES {values}"
            + " ON CONFLICT DO NOTHING" * has_primary_key,
        }
