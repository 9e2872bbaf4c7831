"""The join trees of a cyclic query: any edge of the cycle may be the one that closes it."""

import re
from collections.abc import Iterator
from dataclasses import replace

import networkx
from query import Column, Comparison, Join, Query
from shapes import list_key_columns


def list_join_trees(query: Query) -> Iterator[Query]:
    """Yields equivalent queries, starting with `query` itself."""
    yield query
    keys = {
        column: key
        for atom, table in enumerate(query.tables)
        for key in table.keys
        for column in list_key_columns(atom, key)
    }
    closing = [item for item in query.comparisons if item.left in keys]
    if not closing:
        return
    left, right = closing[0].left, closing[0].right
    for removed in query.joins:
        if (
            len(
                query.collect_subtree(removed.child, removed.parent)
                & {left.atom, right.atom}
            )
            == 1
        ):
            joins = [join for join in query.joins if join != removed]
            joins.append(Join(left.atom, keys[left], right.atom, keys[right]))
            pairs = zip(
                list_key_columns(removed.parent, removed.parent_key),
                list_key_columns(removed.child, removed.child_key),
                strict=True,
            )
            comparisons = [item for item in query.comparisons if item not in closing]
            comparisons += [Comparison(first, "=", second) for first, second in pairs]
            yield renumber_atoms(replace(query, joins=joins, comparisons=comparisons))


def renumber_atoms(query: Query) -> Query:
    """Restores the invariant that each atom joins an earlier one."""
    graph = networkx.Graph(
        (join.parent, join.child, {"join": join}) for join in query.joins
    )
    numbers, joins = {0: 0}, []
    for parent, child in networkx.bfs_edges(graph, 0):
        numbers[child] = len(numbers)
        join = graph.edges[parent, child]["join"]
        keys = {join.parent: join.parent_key, join.child: join.child_key}
        joins.append(
            Join(numbers[parent], keys[parent], numbers[child], keys[child], join.kind)
        )

    def rename_column(column: Column) -> Column:
        return Column(numbers[column.atom], column.name)

    output = replace(
        query.output,
        groups=list(map(rename_column, query.output.groups)),
        values=list(map(rename_column, query.output.values)),
        aggregates=[
            replace(aggregate, factors=tuple(map(rename_column, aggregate.factors)))
            for aggregate in query.output.aggregates
        ],
    )
    comparisons = [
        replace(item, left=rename_column(item.left), right=rename_column(item.right))
        for item in query.comparisons
    ]
    filters = {
        numbers[atom]: re.sub(rf"\bt{atom}\.", f"t{numbers[atom]}.", text)
        for atom, text in query.filters.items()
    }
    return Query(
        query.shape,
        [query.tables[atom] for atom in numbers],
        joins,
        comparisons,
        output,
        filters,
    )
