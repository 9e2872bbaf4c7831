"""Draws tables, keys and placement.

An entity is a key domain with one dimension table. Each of its keys originates at one node, and so
does each row of a fact table. A table's placement maps a row's origin to the node that stores it.
Locality is defined on origins, so it also passes through a pinned dimension table.
"""

import math
from dataclasses import dataclass, replace
from datetime import date, timedelta
from random import Random

from mesh import Mesh

SPARSE_KEY_SPACE = 1 << 40
DAY_COUNT = 1000
FIRST_DATE = date(2024, 1, 1)
# The event_date of the background writes, which is after that of every initial row.
WRITE_DATE = FIRST_DATE + timedelta(DAY_COUNT)
# All but the first are rare, and occur only in a fragment's latest rows.
STATUSES = ["closed", "open", "assigned", "deferred", "escalated", "disputed"]
MEASURE_LIMIT = 100_000
ATTRIBUTE_TYPES = {
    "category": "INTEGER",
    "grade": "INTEGER",
    "label": "TEXT",
    "code": "BIGINT",
    "event_date": "DATE",
    "end_date": "DATE",
    "status": "TEXT",
    "amount": "BIGINT",
    "price": "DECIMAL(9,2)",
    "ratio": "DOUBLE PRECISION",
}


@dataclass(frozen=True)
class Entity:
    name: str
    key_count: int
    encoding: str  # dense, sparse, text or composite

    def get_value_space(self) -> int:
        return SPARSE_KEY_SPACE if self.encoding == "sparse" else self.key_count

    def has_keys_on_every_node(self, node_count: int) -> bool:
        return self.key_count >= 2 * node_count


@dataclass(frozen=True)
class Key:
    name: str
    entity: Entity
    distribution: str  # primary, uniform, skewed or ordered
    # The fraction of rows whose key has the row's origin.
    locality: float = 0.0
    null_fraction: float = 0.0
    is_declared: bool = False

    def list_columns(self) -> list[str]:
        suffixes = ["group", "item"] if self.entity.encoding == "composite" else ["id"]
        return [f"{self.name}_{suffix}" for suffix in suffixes]

    def get_ordinal_column(self) -> str:
        """Only DuckDB's copy has this column: the key's index, or key_count for NULL."""
        return f"{self.name}_ordinal"


@dataclass(frozen=True, eq=False)
class Table:
    name: str
    row_count: int
    keys: list[Key]
    placement: str  # pinned, regional, fragmented or scattered
    # The storing node for each origin. A scattered table draws the node for each row.
    storage_nodes: list[int]
    cardinalities: dict[str, int]
    # The exponent that skews category and label; 1 is uniform.
    skew: float
    # The fraction of keys without a dimension row, which leaves references dangling.
    missing_fraction: float
    is_time_ordered: bool
    is_category_correlated_with_key: bool
    # How often the cluster stores each row. DuckDB stores it once, and multiplies by this.
    copy_count: int = 1

    def list_growing_keys(self) -> list[Key]:
        """Returns the keys to which the background writes add values."""
        node_count = len(self.storage_nodes)
        return [
            key for key in self.keys if key.entity.has_keys_on_every_node(node_count)
        ]

    def is_dimension(self) -> bool:
        return self.keys[0].distribution == "primary"

    def list_homes(self) -> list[int]:
        return sorted(set(self.storage_nodes))


@dataclass(frozen=True)
class Schema:
    tables: list[Table]
    # Each node's share of the origins.
    node_weights: list[float]
    control_centres: list[int]


def draw_log_uniform(random: Random, low: float, high: float) -> float:
    return math.exp(random.uniform(math.log(low), math.log(max(low, high))))


class SchemaGenerator:
    def __init__(
        self, seed: int, mesh: Mesh, max_rows: int, fragmented_rows: int
    ) -> None:
        self.random = Random(f"schema {seed}")
        self.mesh = mesh
        self.pins_every_table = seed % 4 == 0
        self.declares_references = seed % 3 != 1
        self.has_many_tables = seed % 3 == 2
        self.max_rows = max_rows
        weights = [min(self.random.paretovariate(1.0), 30) for _ in mesh.names]
        self.node_weights = [weight / sum(weights) for weight in weights]
        self.fragmented_rows = fragmented_rows

    def draw_count(self, low: float, high: float) -> int:
        return round(draw_log_uniform(self.random, low, high))

    def draw_schema(self) -> Schema:
        random, rows = self.random, self.max_rows
        key_counts = [self.draw_count(5, 50), self.draw_count(rows / 4, rows)]
        key_counts += [self.draw_count(50, rows / 100) for _ in range(2)]
        key_counts += [self.draw_count(rows / 200, rows / 4) for _ in range(3)]
        encodings = ["dense"] * 3 + ["sparse"] * 2 + ["text", "composite"]
        if self.has_many_tables:
            key_counts += [self.draw_count(50, rows / 10) for _ in range(5)]
            encodings += random.choices(encodings, k=5)
        random.shuffle(encodings)
        entities = [
            Entity(f"e{index}", key_count, encodings[index])
            for index, key_count in enumerate(sorted(key_counts))
        ]
        tables = [
            self.draw_dimension(entity, entities[:index])
            for index, entity in enumerate(entities)
        ]
        placements = ["pinned", "fragmented", "pinned", "fragmented", "regional"]
        placements += random.choices(placements, k=15 if self.has_many_tables else 1)
        for index, placement in enumerate(placements):
            limit = rows if placement == "pinned" else self.fragmented_rows
            limit //= 1 if index < 6 else 4
            row_count = limit if index < 2 else self.draw_count(limit / 30, limit)
            # Equal column names reveal only some of the joins.
            keys = [
                self.draw_reference(
                    entity.name if random.random() < 0.7 else f"f{index}_key{number}",
                    entity,
                )
                for number, entity in enumerate(
                    random.sample(entities, random.randint(2, 4))
                )
            ]
            tables.append(self.draw_table(f"f{index}", row_count, keys, placement))
        centres = random.choices(range(self.mesh.node_count), k=3)
        return Schema(tables, self.node_weights, centres)

    def draw_dimension(self, entity: Entity, smaller: list[Entity]) -> Table:
        random = self.random
        parents = random.sample(smaller, min(len(smaller), random.randint(1, 2)))
        keys = [Key(entity.name, entity, "primary", is_declared=random.random() < 0.7)]
        keys += [self.draw_reference(parent.name, parent) for parent in parents]
        if random.random() < 0.4:
            keys.append(self.draw_reference("next", entity))
        placements = ["pinned"] * 4
        if entity.has_keys_on_every_node(self.mesh.node_count):
            placements += ["fragmented"] * 4 + ["regional", "scattered"]
        return self.draw_table(
            entity.name, entity.key_count, keys, random.choice(placements)
        )

    def draw_reference(self, name: str, entity: Entity) -> Key:
        random = self.random
        return Key(
            name,
            entity,
            distribution=random.choice(["uniform", "uniform", "skewed", "ordered"]),
            locality=random.choice([1.0, 0.97, 0.0])
            * entity.has_keys_on_every_node(self.mesh.node_count),
            null_fraction=random.choice([0, 0, 0, 0.02]),
            is_declared=random.random() < 0.7 and self.declares_references,
        )

    def draw_table(
        self, name: str, row_count: int, keys: list[Key], placement: str
    ) -> Table:
        random, nodes = self.random, range(self.mesh.node_count)
        placement = "pinned" if self.pins_every_table else placement
        home_count = {"pinned": 1, "regional": random.randint(2, 8)}.get(
            placement, len(nodes)
        )
        homes = random.sample(nodes, min(home_count, len(nodes)))
        storage_nodes = [
            homes[index] for index in self.mesh.latencies[homes].argmin(axis=0)
        ]
        shares = dict.fromkeys(homes, 0.0)
        for home, weight in zip(storage_nodes, self.node_weights, strict=True):
            shares[home] += weight
        cardinalities = {
            "category": self.draw_count(5, 50),
            "grade": 8,
            "label": self.draw_count(5, 5000),
            "code": self.draw_count(100, row_count),
            "event_date": DAY_COUNT,
            "end_date": DAY_COUNT,
        } | dict.fromkeys(["amount", "price", "ratio"], MEASURE_LIMIT)
        for key in keys:
            columns = key.list_columns()
            cardinalities |= dict.fromkeys(
                columns, math.ceil(key.entity.get_value_space() ** (1 / len(columns)))
            )
        return Table(
            name,
            min(row_count, round(self.max_rows / max(shares.values()))),
            keys,
            placement,
            storage_nodes,
            cardinalities,
            skew=random.choice([1, 2, 5]),
            missing_fraction=random.choice([0, 0, 0.02, 0.3]) * (row_count > 50),
            is_time_ordered=random.random() < 0.5,
            is_category_correlated_with_key=random.random() < 0.3,
        )


def repeat_fact_rows(schema: Schema, rows_per_node: int) -> Schema:
    """Sets the copy_count of the fragmented fact tables, so that the mean node has `rows_per_node` of their rows."""
    facts = [
        table
        for table in schema.tables
        if table.placement == "fragmented" and not table.is_dimension()
    ]
    row_count = sum(table.row_count for table in facts)
    copy_count = max(
        1, math.ceil(rows_per_node * len(schema.node_weights) / max(row_count, 1))
    )
    tables = [
        replace(table, copy_count=copy_count) if table in facts else table
        for table in schema.tables
    ]
    return replace(schema, tables=tables)


def format_schema(schema: Schema, mesh: Mesh) -> str:
    statements = []
    for table in schema.tables:
        items = [
            f"{column} {'TEXT' if key.entity.encoding == 'text' else 'BIGINT'}"
            for key in table.keys
            for column in key.list_columns()
        ]
        items += [f"{name} {sql_type}" for name, sql_type in ATTRIBUTE_TYPES.items()]
        statements.append(
            f"-- {table.placement}, about {table.row_count * table.copy_count} rows"
        )
        for key in table.keys:
            entity, columns = key.entity, ", ".join(key.list_columns())
            statements.append(
                f"--   {key.name}: {entity.key_count} {entity.encoding} keys,"
                f" {key.distribution}, locality {key.locality}"
            )
            if key.is_declared and key.distribution == "primary":
                items.append(f"PRIMARY KEY ({columns})")
            elif key.is_declared:
                target = columns.replace(key.name, entity.name)
                items.append(
                    f"FOREIGN KEY ({columns}) REFERENCES {entity.name} ({target})"
                )
        homes = ",".join(mesh.names[node] for node in table.list_homes())
        options = (
            f" WITH (nodes = '{homes}')"
            if table.placement in ("pinned", "regional")
            else ""
        )
        statements.append(f"CREATE TABLE {table.name} ({', '.join(items)}){options};")
    return "\n".join(statements) + "\n"
