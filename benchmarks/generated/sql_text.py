"""Writes the output clauses of a query, and its factorized rewrite, which enumerates no join."""

from collections.abc import Callable, Iterable, Mapping

from query import COUNT_ROWS, Aggregate, Column, Query, restrict_aggregate


def format_clause(keyword: str, items: Iterable[str], separator: str = ", ") -> str:
    text = separator.join(items)
    return f" {keyword} {text}" if text else ""


def format_output(
    query: Query,
    source: str,
    format_column: Callable[[Column], str],
    format_aggregate: Callable[[Aggregate], str],
    weight: str | None = None,
) -> str:
    """`weight` is the column of `source` that holds each row's multiplicity, if it has one."""
    output, parameter = query.output, query.output.parameter
    groups = [format_column(column) for column in output.groups]
    values = [format_column(column) for column in output.values]
    aggregates = [format_aggregate(aggregate) for aggregate in output.aggregates]
    partition = format_clause("PARTITION BY", groups).strip()

    def select_groups(items: list[str], rows: str = source) -> str:
        named_groups = [f"{group} AS g{index}" for index, group in enumerate(groups)]
        return f"SELECT {', '.join(named_groups + items)} {rows}{format_clause('GROUP BY', groups)}"

    match output.kind:
        case "exists":
            return f"SELECT EXISTS (SELECT 1 {source})"
        case "aggregate":
            return select_groups(aggregates)
        case "distinct_count":
            return select_groups([f"count(DISTINCT {values[0]})"])
        case "top_groups":
            totals = select_groups([f"{aggregates[0]} AS total"])
            return f"{totals} ORDER BY total DESC NULLS LAST, {', '.join(groups)} LIMIT {parameter}"
        case "ranked_groups":
            rank = f"rank() OVER (PARTITION BY {groups[0]} ORDER BY {aggregates[0]} DESC NULLS LAST)"
            ranked = select_groups(
                [f"{aggregates[0]} AS total", f"{rank} AS total_rank"]
            )
            return f"SELECT * FROM ({ranked}) ranked WHERE total_rank <= {parameter}"
        case "top_rows":
            order = (
                f"ORDER BY {values[0]} DESC, {', '.join(values[1:])} LIMIT {parameter}"
            )
            if weight:
                source = f"FROM (SELECT *, unnest(range(least({weight}, {parameter})::BIGINT)) FROM (SELECT * {source} {order}))"
            return f"SELECT {', '.join(values)} {source} {order}"
        case "latest_row":
            number = f"row_number() OVER ({partition} ORDER BY {values[0]} DESC, {values[1]})"
            numbered = f"SELECT {values[1]} AS amount, {number} AS recency {source}"
            return f"SELECT count(*), sum(amount) FROM ({numbered}) numbered WHERE recency = 1"
        case "gaps":
            gap = f"{values[0]} - lag({values[0]}) OVER ({partition} ORDER BY {values[0]})"
            return f"SELECT count(*) FROM (SELECT {gap} AS gap {source}) gaps WHERE gap > {parameter}"
    percentile = (
        f"percentile_disc({parameter / 100}) WITHIN GROUP (ORDER BY {values[0]})"
    )
    if weight:
        total = f"sum(CASE WHEN {values[0]} IS NOT NULL THEN {weight} END)"
        is_reached = f"100 * {total} OVER ({partition} ORDER BY {values[0]}) >= {parameter} * {total} OVER ({partition})"
        source = f"FROM (SELECT *, {is_reached} AS is_reached {source})"
        percentile = f"min({values[0]}) FILTER (is_reached)"
    text = select_groups([f"{percentile} AS percentile"], source)
    return (
        text
        if output.kind == "percentile"
        else f"SELECT count(*), sum(percentile) FROM ({text}) percentiles"
    )


def get_column_alias(column: Column) -> str:
    return f"t{column.atom}_{column.name}"


def get_partial_alias(partial: Aggregate) -> str:
    return "_".join(
        ["partial", partial.function, *map(get_column_alias, partial.factors)]
    )


def format_factorized_query(query: Query, root: int) -> str:
    def merge_partials(aggregate: Aggregate) -> str:
        alias = get_partial_alias(aggregate)
        price_count = sum(factor.name == "price" for factor in aggregate.factors)
        match aggregate.function:
            case "avg":
                total, count = (
                    merge_partials(Aggregate(name, aggregate.factors))
                    for name in ("sum", "count")
                )
                return f"({total})::DOUBLE / {count}"
            case "count":
                return f"coalesce(sum({alias}), 0)::BIGINT"
            case "sum" if price_count:
                return f"sum({alias})::DECIMAL(38, 0)" + " * 0.01" * price_count
        return f"{aggregate.function}({alias})"

    source = f"FROM ({format_subtree(query, root, None, {})})"
    return format_output(
        query, source, get_column_alias, merge_partials, get_partial_alias(COUNT_ROWS)
    )


def format_factor(function: str, column: Column) -> str:
    """Sums of prices are in cents, because DuckDB multiplies wide integers exactly."""
    if function == "count":
        return f"({column} IS NOT NULL)::BIGINT"
    return (
        f"({column} * 100)::BIGINT"
        if (function, column.name) == ("sum", "price")
        else str(column)
    )


def list_message_columns(query: Query, atom: int, parent: int | None) -> list[Column]:
    keys = [] if parent is None else query.get_key(atom, parent).list_columns()
    carried = query.list_carried_columns(query.collect_subtree(atom, parent))
    return list(dict.fromkeys([Column(atom, name) for name in keys] + carried))


def format_subtree(
    query: Query, atom: int, parent: int | None, restrictions: Mapping[int, str]
) -> str:
    """Joins the rows of `atom` with its children's aggregated messages.

    The result has the row's node, the message's columns and the partials. `restrictions` has an
    additional predicate for some atoms.
    """
    atoms = query.collect_subtree(atom, parent)
    subtrees = {
        child: query.collect_subtree(child, atom)
        for child in query.list_children(atom, parent)
    }

    def find_input(member: int) -> int:
        return next(
            (child for child, subtree in subtrees.items() if member in subtree), atom
        )

    def format_column(column: Column) -> str:
        return (
            str(column)
            if column.atom == atom
            else f"m{find_input(column.atom)}.{get_column_alias(column)}"
        )

    source, joined_atoms = f"FROM {query.tables[atom].name} t{atom}", {atom}
    for child, subtree in subtrees.items():
        pairs = zip(
            query.get_key(atom, child).list_columns(),
            query.get_key(child, atom).list_columns(),
            strict=True,
        )
        conditions = [
            f"t{atom}.{own} = {format_column(Column(child, other))}"
            for own, other in pairs
        ]
        conditions += [
            comparison.format_sql(format_column)
            for comparison in query.comparisons
            if comparison.get_atoms() & subtree
            and comparison.get_atoms() & joined_atoms
        ]
        joined_atoms |= subtree
        groups = [
            get_column_alias(column)
            for column in list_message_columns(query, child, atom)
        ]
        merges = [
            f"{partial.function.replace('count', 'sum')}({get_partial_alias(partial)}) AS {get_partial_alias(partial)}"
            for partial in query.list_partials(subtree)
        ]
        rows = format_subtree(query, child, atom, restrictions)
        message = f"SELECT {', '.join(groups + merges)} FROM ({rows}) GROUP BY {', '.join(groups)}"
        source += f" {query.get_join(atom, child).kind} JOIN ({message}) m{child} ON {' AND '.join(conditions)}"
    items = [f"t{atom}.node"]
    items += [
        f"{format_column(column)} AS {get_column_alias(column)}"
        for column in list_message_columns(query, atom, parent)
    ]
    for partial in query.list_partials(atoms):
        factors = [
            format_factor(partial.function, factor)
            for factor in partial.factors
            if factor.atom == atom
        ]
        copy_count = query.tables[atom].copy_count
        if copy_count > 1 and partial.function in ("count", "sum"):
            factors.insert(0, f"{copy_count}::BIGINT")
        for child, subtree in subtrees.items():
            part = restrict_aggregate(partial, subtree)
            if part and part in query.list_partials(subtree):
                factor = f"m{child}.{get_partial_alias(part)}"
                factors.append(
                    f"coalesce({factor}, 1)" if part == COUNT_ROWS else factor
                )
        items.append(f"{' * '.join(factors) or 1} AS {get_partial_alias(partial)}")
    predicates = [
        texts[atom] for texts in (query.filters, restrictions) if atom in texts
    ]
    return f"SELECT {', '.join(items)} {source}{format_clause('WHERE', predicates, ' AND ')}"
