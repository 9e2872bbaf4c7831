"""A generated query: a join tree, further predicates, and an output."""

from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import date
from typing import NamedTuple

from schema import Key, Table


class Column(NamedTuple):
    atom: int
    name: str

    def __str__(self) -> str:
        return f"t{self.atom}.{self.name}"


@dataclass(frozen=True)
class Join:
    """Joins atom `child` to an earlier atom."""

    parent: int
    parent_key: Key
    child: int
    child_key: Key
    kind: str = "inner"  # inner, left, semi or anti


@dataclass(frozen=True)
class Comparison:
    left: Column
    operator: str
    right: Column
    # Added to the right side.
    offset: int = 0

    def format_sql(self, format_column: Callable[[Column], str] = str) -> str:
        text = f"{format_column(self.left)} {self.operator} {format_column(self.right)}"
        return f"{text} + {self.offset}" if self.offset else text

    def get_atoms(self) -> set[int]:
        return {self.left.atom, self.right.atom}


@dataclass(frozen=True)
class Aggregate:
    function: str  # count, sum, avg, min or max
    # The argument is their product. Each is from another atom.
    factors: tuple[Column, ...] = ()


COUNT_ROWS = Aggregate("count")


@dataclass(frozen=True)
class Output:
    kind: str
    groups: list[Column] = field(default_factory=list)
    # Columns whose individual values the output needs.
    values: list[Column] = field(default_factory=list)
    aggregates: list[Aggregate] = field(default_factory=list)
    # A row limit, a gap in days, or a percentage.
    parameter: int = 0

    def list_partials(self) -> list[Aggregate]:
        """Returns the mergeable aggregates from which the output follows."""
        partials = (
            [COUNT_ROWS]
            if self.kind in ("top_rows", "percentile", "percentile_per_key")
            else []
        )
        for aggregate in self.aggregates:
            functions = (
                ["sum", "count"]
                if aggregate.function == "avg"
                else [aggregate.function]
            )
            partials += [
                Aggregate(function, aggregate.factors) for function in functions
            ]
        return list(dict.fromkeys(partials))


@dataclass(frozen=True)
class Query:
    shape: str
    tables: list[Table]
    # joins[i] has the child i + 1.
    joins: list[Join]
    comparisons: list[Comparison]
    output: Output
    # The SQL predicate of each filtered atom.
    filters: dict[int, str]
    # The first and last day of the calendar that the query joins, if any.
    calendar: tuple[date, date] | None = None

    def get_join(self, atom: int, neighbour: int) -> Join:
        return self.joins[max(atom, neighbour) - 1]

    def get_key(self, atom: int, neighbour: int) -> Key:
        join = self.get_join(atom, neighbour)
        return join.child_key if atom == join.child else join.parent_key

    def list_children(self, atom: int, parent: int | None) -> list[int]:
        """Returns the neighbours of `atom` other than `parent`, for any choice of root."""
        pairs = [(join.parent, join.child) for join in self.joins]
        return [
            sum(pair) - atom for pair in pairs if atom in pair and parent not in pair
        ]

    def collect_subtree(self, atom: int, parent: int | None) -> set[int]:
        children = self.list_children(atom, parent)
        return {atom}.union(*(self.collect_subtree(child, atom) for child in children))

    def list_atoms(self, kinds: tuple[str, ...], start: int = 0) -> list[int]:
        """Returns `start` and its descendants through joins of the given kinds."""
        atoms = [start]
        for join in self.joins:
            if join.parent in atoms and join.kind in kinds:
                atoms.append(join.child)
        return atoms

    def list_carried_columns(self, atoms: set[int]) -> list[Column]:
        """Returns the columns of `atoms` that the output or a later comparison reads."""
        columns = self.output.groups + self.output.values
        for comparison in self.comparisons:
            if not comparison.get_atoms() <= atoms:
                columns += [comparison.left, comparison.right]
        return [column for column in dict.fromkeys(columns) if column.atom in atoms]

    def list_partials(self, atoms: set[int]) -> list[Aggregate]:
        """Returns the partial aggregates that the join of `atoms` contributes."""
        if atoms.isdisjoint(self.list_atoms(("inner", "left"))):
            return []
        partials = (
            restrict_aggregate(partial, atoms)
            for partial in self.output.list_partials()
        )
        return [partial for partial in dict.fromkeys(partials) if partial]


def restrict_aggregate(aggregate: Aggregate, atoms: set[int]) -> Aggregate | None:
    factors = tuple(factor for factor in aggregate.factors if factor.atom in atoms)
    if factors:
        return Aggregate(aggregate.function, factors)
    return None if aggregate.function in ("min", "max") else COUNT_ROWS
