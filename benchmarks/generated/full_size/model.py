"""The failure model, a Bayesian network, and its exact marginals.

Weather drives each region's storm. A substation's supply depends on the storm and on the supply of
the node that feeds it. Lines of poles depend on the supply, and every hundredth pole on the storm too.
Weights are multiples of 2 ** -20, and each conditional distribution sums to exactly 1, so a marginal
depends only on the ancestors of its variable and its evidence.

A monitored model also has the likelihoods of some sensors on every node. They are not normalized, so
every marginal depends on every node. Its inspections are leaves that one query each updates and observes.
"""

import functools
import itertools
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from mesh import Integers
from numpy.typing import NDArray

from full_size.columns import format_hexadecimal
from full_size.grid import Grid, extract_bits, mix_bits

STATE_COUNT = 4
DENOMINATOR = 1 << 20
POLES_PER_LINE = 250
POLES_PER_EXPOSED_POLE = 100
INCIDENT_COUNT, OBSERVATIONS_PER_INCIDENT = 200, 5
SENSORS_PER_NODE, MAX_SENSOR_DEPTH = 2, 8
INSPECTION_COUNT = 30
KINDS = ("weather", "storm", "supply", "pole", "inspection")
WEATHER, STORM, SUPPLY, POLE, INSPECTION = range(len(KINDS))
# Sorted variables, and an array of Python integers with one axis for each.
Factor = tuple[list[int], NDArray[Any]]


def encode_variable(kind: int, site: int, number: Any = 0) -> Any:
    """`site` is a region for a storm, and otherwise a node. `number` may be an array."""
    return kind << 48 | site << 32 | number


def get_site(variable: Any) -> Any:
    return variable >> 32 & 0xFFFF


def format_variables(grid: Grid, variables: Integers) -> pa.Array:
    if grid.options.variable_names == "uuid":
        words = [
            mix_bits(variables, 2 * grid.options.seed + salt).view(np.int64)
            for salt in (0, 1)
        ]
        return format_hexadecimal("xxxxxxxx-xxxx-4xxx-8xxx-xxxxxxxxxxxx", words)
    sites, numbers = (
        pa.array(values).cast(pa.string())
        for values in (get_site(variables), variables & 0xFFFFFFFF)
    )
    return pc.binary_join_element_wise(
        pa.array(KINDS).take(variables >> 48), sites, numbers, "_"
    )


def get_pole_count(grid: Grid) -> int:
    return max(1, grid.options.model_row_count // STATE_COUNT**2)


def is_monitored(grid: Grid) -> bool:
    return grid.options.model_kind == "monitored"


@functools.cache
def list_sensor_poles(grid: Grid, node: int) -> list[int]:
    """The likelihood of the pole at index i has the factor_id -1 - i."""
    random, pole_count = grid.create_random(13, node), get_pole_count(grid)
    starts = random.choice(range(0, pole_count, POLES_PER_LINE), SENSORS_PER_NODE)
    numbers = starts + random.integers(MAX_SENSOR_DEPTH, size=SENSORS_PER_NODE)
    poles = encode_variable(POLE, node, np.minimum(numbers, pole_count - 1))
    return sorted(set(poles.tolist())) * is_monitored(grid)


def draw_likelihoods(grid: Grid, pole: int) -> Integers:
    """Returns numerators by state. They are within a factor of two, so no node's sensors decide a storm."""
    hashes = mix_bits(
        mix_bits(np.array([pole]), grid.options.seed + 1)
        + np.arange(STATE_COUNT, dtype=np.uint64)
    )
    return DENOMINATOR // 2 + extract_bits(hashes, 0, 19)


def get_inspection(grid: Grid, number: int) -> int:
    """Its factor_id is -1 - SENSORS_PER_NODE - `number`."""
    node = int(grid.create_random(14, number).integers(len(grid.names)))
    return int(encode_variable(INSPECTION, node, number))


def list_parents(grid: Grid, variable: int) -> list[int]:
    kind, site, number = variable >> 48, get_site(variable), variable & 0xFFFFFFFF
    if kind <= STORM:
        return [encode_variable(WEATHER, 0)] * kind
    if kind == INSPECTION:
        return draw_poles(grid, grid.create_random(15, number), [site])
    storm = encode_variable(STORM, int(grid.regions[site]))
    if kind == SUPPLY:
        supplier = grid.suppliers[site]
        return [storm] + [encode_variable(SUPPLY, supplier)] * (supplier >= 0)
    previous = (
        variable - 1 if number % POLES_PER_LINE else encode_variable(SUPPLY, site)
    )
    return [storm] * (number % POLES_PER_EXPOSED_POLE == 1) + [previous]


def draw_numerators(grid: Grid, variables: Integers, parent_count: int) -> Integers:
    """Returns an array by variable, its parents' states and its state. It mostly keeps its last parent's state."""
    shape = (len(variables), STATE_COUNT**parent_count, STATE_COUNT)
    entries = np.arange(shape[1] * shape[2], dtype=np.uint64)
    hashes = mix_bits(mix_bits(variables, grid.options.seed)[:, None] + entries)
    is_pole = (variables >> 48 == POLE)[:, None, None]
    numerators: Integers = 1 + (
        extract_bits(hashes, 0, 18).reshape(shape) >> 7 * is_pole
    )
    rows = np.arange(shape[1])
    numerators[:, rows, rows % STATE_COUNT] += DENOMINATOR - numerators.sum(axis=2)
    return numerators


def build_factor_rows(grid: Grid, scopes: Integers, first_factor_id: int) -> pa.Table:
    """Each row of `scopes` has the parents and then the variable of one factor."""
    factor_count, arity = scopes.shape
    entry_count = STATE_COUNT**arity
    offsets = np.arange(factor_count * entry_count + 1, dtype=np.int32) * arity
    name_indexes = (
        np.arange(scopes.size).reshape(scopes.shape).repeat(entry_count, axis=0)
    )
    names = format_variables(grid, scopes.ravel()).take(name_indexes.ravel())
    states = np.array(
        list(itertools.product(range(STATE_COUNT), repeat=arity)), np.int32
    )
    return pa.table(
        {
            "factor_id": (first_factor_id + np.arange(factor_count)).repeat(
                entry_count
            ),
            "variables": pa.ListArray.from_arrays(offsets, names),
            "states": pa.ListArray.from_arrays(
                offsets, np.tile(states.ravel(), factor_count)
            ),
            "weight": draw_numerators(grid, scopes[:, -1], arity - 1).ravel()
            / DENOMINATOR,
        }
    )


def generate_model(grid: Grid, node: int) -> Iterator[pa.Table]:
    variables = [encode_variable(WEATHER, 0)] * (node == 0)
    variables += [encode_variable(STORM, int(grid.regions[node]))] * (
        grid.suppliers[node] < 0
    )
    variables += [encode_variable(SUPPLY, node)]
    variables += encode_variable(POLE, node, np.arange(get_pole_count(grid))).tolist()
    scopes = [[*list_parents(grid, variable), variable] for variable in variables]
    factor_id = 0
    for start in range(0, len(scopes), 10 * POLES_PER_LINE):
        batch = sorted(scopes[start : start + 10 * POLES_PER_LINE], key=len)
        for _, group in itertools.groupby(batch, len):
            group_scopes = np.array(list(group))
            yield build_factor_rows(grid, group_scopes, factor_id)
            factor_id += len(group_scopes)
    if is_monitored(grid):
        yield from generate_monitoring_factors(grid, node)


def generate_monitoring_factors(grid: Grid, node: int) -> Iterator[pa.Table]:
    """An inspection is stored as uniform. The oracle has the distribution that its query sets."""

    def build_factor(
        scope: list[int], factor_id: int, weights: NDArray[Any]
    ) -> pa.Table:
        rows = build_factor_rows(grid, np.array([scope]), factor_id)
        return rows.drop_columns("weight").append_column("weight", [weights])

    for index, pole in enumerate(list_sensor_poles(grid, node)):
        yield build_factor(
            [pole], -1 - index, draw_likelihoods(grid, pole) / DENOMINATOR
        )
    for number in range(INSPECTION_COUNT):
        if get_site(variable := get_inspection(grid, number)) == node:
            yield build_factor(
                [*list_parents(grid, variable), variable],
                -1 - SENSORS_PER_NODE - number,
                np.full(STATE_COUNT**2, 1 / STATE_COUNT),
            )


def format_update(
    grid: Grid, scope: list[int], factor_id: int, numerators: Integers
) -> str:
    """Sets the weights of a factor of the last variable's node. `numerators` are in the order of its rows."""
    index = " + ".join(
        f"{STATE_COUNT**power} * states[{len(scope) - power}]"
        for power in range(len(scope))
    )
    return (
        f"UPDATE failure_model SET weight = (ARRAY{numerators.ravel().tolist()})[1 + {index}]::DOUBLE PRECISION / {DENOMINATOR} "
        f"WHERE cutwise_node = '{grid.names[get_site(scope[-1])]}' AND factor_id = {factor_id}"
    )


def format_inspection_update(grid: Grid, number: int) -> str:
    variable = get_inspection(grid, number)
    return format_update(
        grid,
        [*list_parents(grid, variable), variable],
        -1 - SENSORS_PER_NODE - number,
        draw_numerators(grid, np.array([variable]), 1),
    )


def draw_poles(
    grid: Grid, random: np.random.Generator, nodes: Iterable[int]
) -> list[int]:
    """Returns distinct poles, at most one for each of `nodes`."""
    numbers = (int(random.integers(get_pole_count(grid))) for _ in itertools.count())
    return sorted({encode_variable(POLE, int(node), next(numbers)) for node in nodes})


def draw_incident(grid: Grid, incident_id: int) -> dict[int, int]:
    """Returns the observed states of some poles in one region."""
    random = grid.create_random(9, incident_id)
    nodes = np.flatnonzero(grid.regions == incident_id % grid.region_count)
    poles = draw_poles(grid, random, random.choice(nodes, OBSERVATIONS_PER_INCIDENT))
    return {pole: int(random.integers(STATE_COUNT)) for pole in poles}


def generate_observations(grid: Grid) -> pa.Table:
    incident_ids, variables, states = np.array(
        [
            (incident_id, *observation)
            for incident_id in range(INCIDENT_COUNT)
            for observation in draw_incident(grid, incident_id).items()
        ]
    ).T
    return pa.table(
        {
            "incident_id": incident_ids.astype(np.int32),
            "variable": format_variables(grid, variables),
            "state": states.astype(np.int32),
        }
    )


def multiply_factors(factors: list[Factor]) -> Factor:
    scope = sorted({variable for variables, _ in factors for variable in variables})
    arrays = (
        array.reshape(
            [STATE_COUNT if variable in variables else 1 for variable in scope]
        )
        for variables, array in factors
    )
    return scope, functools.reduce(np.multiply, arrays)


@functools.lru_cache(1 << 14)
def build_conditional(grid: Grid, variable: int) -> Factor:
    scope = [*list_parents(grid, variable), variable]
    numerators = draw_numerators(grid, np.array([variable]), len(scope) - 1)
    array = numerators.reshape([STATE_COUNT] * len(scope)).transpose(np.argsort(scope))
    return sorted(scope), array.astype(object)


def compute_marginal(grid: Grid, target: int, evidence: dict[int, int]) -> list[float]:
    """Eliminates the ancestors and the sensors' ancestors in integers, children first, and rounds once."""
    factors: dict[int, list[Factor]] = {}

    def add_ancestors(variable: int) -> None:
        """Leaves `factors` in topological order."""
        stack = [variable]
        while stack:
            parents = list_parents(grid, stack[-1])
            if missing := [parent for parent in parents if parent not in factors]:
                stack.append(missing[0])
                continue
            child = stack.pop()
            factors[child] = [build_conditional(grid, child)]

    nodes = range(len(grid.names))
    sensor_poles = [pole for node in nodes for pole in list_sensor_poles(grid, node)]
    for variable in (target, *evidence, *sensor_poles):
        add_ancestors(variable)
    for pole in sensor_poles:
        factors[pole].append(([pole], draw_likelihoods(grid, pole).astype(object)))
    for variable, state in evidence.items():
        factors[variable].append(([variable], np.eye(STATE_COUNT, dtype=object)[state]))
    ranks = {variable: rank for rank, variable in enumerate(factors)}
    remaining: list[Factor] = []
    for variable in reversed(factors):
        scope, array = multiply_factors(factors[variable])
        if variable != target:
            array = np.asarray(array.sum(axis=scope.index(variable)), object)
            scope.remove(variable)
        others = [other for other in scope if other != target]
        bucket = factors[max(others, key=ranks.__getitem__)] if others else remaining
        bucket.append((scope, array))
    weights = multiply_factors(remaining)[1].tolist()
    total = sum(weights)
    return [weight / total for weight in weights]
