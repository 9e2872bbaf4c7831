"""The network time of the best walk of a query's join tree, from the data alone.

A walk has any inner atom as its root. Each other atom sends one message to its parent, either
unprompted or in reply to the parent's surviving keys. The search counts keys exactly. Where a message
also carries other columns, DuckDB counts its rows once the message is part of the best walk, and the
search repeats until the best walk has no uncounted message.
"""

import functools
import itertools
import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from query import Column
from sql_text import format_subtree, get_column_alias, list_message_columns
from survivors import State, Survivors

COUNT_BITS = 8
RESULT_VALUE_BYTES = 4


class Message(NamedTuple):
    """Partials for `receiver`. At the root it is None, and the nodes merge their groups."""

    sender: State
    receiver: int | None


class Walk(NamedTuple):
    seconds: float
    # Children precede their parents.
    messages: tuple[Message, ...] = ()
    steps: tuple[str, ...] = ()

    def add_step(self, seconds: float, text: str, *messages: Message) -> "Walk":
        return Walk(
            self.seconds + seconds,
            self.messages + messages,
            (*self.steps, f"{text}, {seconds:.3f} s"),
        )


def merge_walks(walks: list[Walk]) -> Walk:
    """Combines walks that run concurrently."""
    return Walk(
        max(walk.seconds for walk in walks),
        tuple(dict.fromkeys(message for walk in walks for message in walk.messages)),
        tuple(dict.fromkeys(step for walk in walks for step in walk.steps)),
    )


def select_fastest(walks: Iterable[Walk]) -> Walk:
    return min(walks, key=lambda walk: walk.seconds)


class WalkSearch:
    def __init__(self, survivors: Survivors, client: int) -> None:
        self.survivors, self.client = survivors, client
        self.query, self.mesh = survivors.query, survivors.mesh
        self.client_latencies = [
            float(self.mesh.latencies[client, table.list_homes()].max())
            for table in self.query.tables
        ]
        # Rows per surviving key; for the root, the seconds per byte of merging groups.
        self.measurements: dict[Message, float] = {}
        # The latest measurement of each edge, which stands in for its uncounted messages.
        self.edge_estimates: dict[tuple[int, int | None], float] = {}
        self.get_subtree_state = functools.cache(survivors.reduce_subtree)
        self.get_payload_bits = functools.cache(self.compute_payload_bits)
        self.get_unprompted_walk = functools.cache(self.find_unprompted_walk)

    def find_best_walk(self) -> Walk:
        """The walk ends when the first byte of the result reaches the client."""
        while True:
            self.get_unprompted_walk.cache_clear()
            walk = select_fastest(
                map(self.find_rooted_walk, self.query.list_atoms(("inner",)))
            )
            message = next(
                (
                    message
                    for message in walk.messages
                    if message not in self.measurements
                ),
                None,
            )
            if message is None or math.isinf(walk.seconds):
                return walk
            measurement = (
                self.measure_merge(message, walk)
                if message.receiver is None
                else self.measure_fanout(message.sender, message.receiver, walk)
            )
            self.measurements[message] = self.edge_estimates[
                message.sender.atom, message.receiver
            ] = measurement

    def get_measurement(self, message: Message, default: float) -> float:
        return self.measurements.get(
            message,
            self.edge_estimates.get((message.sender.atom, message.receiver), default),
        )

    def find_rooted_walk(self, root: int) -> Walk:
        walk = self.gather_children(State(root), None, Walk(0))
        message = Message(self.get_subtree_state(root, None), None)
        seconds = (
            self.get_measurement(message, 0)
            * max(self.get_payload_bits(root, None), 1)
            / 8
        )
        return walk.add_step(
            seconds + self.client_latencies[root], f"t{root} -> client", message
        )

    def gather_children(self, state: State, parent: int | None, start: Walk) -> Walk:
        """Finds the fastest way to all children's messages, by dynamic programming on subsets."""
        atom = state.atom
        children = frozenset(self.query.list_children(atom, parent))
        best = {
            frozenset[int](): merge_walks([start, Walk(self.client_latencies[atom])])
        }
        for size in range(len(children)):
            for received in map(frozenset, itertools.combinations(children, size)):
                walk = best[received]
                inputs = (self.get_subtree_state(child, atom) for child in received)
                reduced = functools.reduce(
                    self.survivors.receive_message, inputs, state
                )
                options = {
                    received | {child}: self.fetch_child(reduced, child, walk)
                    for child in children - received
                }
                options[children] = merge_walks(list(options.values()))
                for subset, option in options.items():
                    best[subset] = select_fastest([best.get(subset, option), option])
        return best[children]

    def find_unprompted_walk(self, atom: int, parent: int) -> Walk:
        walk = self.gather_children(State(atom), parent, Walk(0))
        return self.send_partials(
            self.get_subtree_state(atom, parent), parent, None, walk
        )

    def fetch_child(self, state: State, child: int, start: Walk) -> Walk:
        survivors, atom = self.survivors, state.atom
        unprompted = merge_walks([start, self.get_unprompted_walk(child, atom)])
        latency = survivors.get_latency(atom, child)
        if unprompted.seconds < start.seconds + 2 * latency:
            return unprompted
        transfer = survivors.get_transfer(state, child, None)
        seconds = latency + transfer.seconds_per_byte * transfer.key_bits / 8
        walk = start.add_step(
            seconds, f"t{atom} -> t{child}: {transfer.pair_count} keys"
        )
        if unprompted.seconds < walk.seconds:
            return unprompted
        walk = self.gather_children(
            survivors.receive_message(State(child), state), atom, walk
        )
        reply = survivors.receive_message(self.get_subtree_state(child, atom), state)
        return select_fastest(
            [self.send_partials(reply, atom, state, walk), unprompted]
        )

    def send_partials(
        self, state: State, receiver: int, request: State | None, walk: Walk
    ) -> Walk:
        message = Message(state, receiver)
        transfer = self.survivors.get_transfer(state, receiver, request)
        fanout = self.get_measurement(message, 1)
        bits = min(fanout, 1) * transfer.key_bits + fanout * self.get_payload_bits(
            state.atom, receiver
        )
        seconds = (
            math.inf
            if math.isinf(fanout)
            else self.survivors.get_latency(state.atom, receiver)
            + transfer.seconds_per_byte * bits / 8
        )
        return walk.add_step(
            seconds,
            f"t{state.atom} -> t{receiver}: {transfer.pair_count * fanout:.0f} rows",
            message,
        )

    def count_column_bits(self, columns: Iterable[Column]) -> float:
        return sum(
            math.log2(self.query.tables[column.atom].cardinalities[column.name])
            for column in columns
        )

    def is_unique(self, atom: int, parent: int) -> bool:
        """Whether the subtree has at most one row for each key, and so needs no counts."""
        return self.query.get_join(atom, parent).kind in ("semi", "anti") or (
            self.query.get_key(atom, parent).distribution == "primary"
            and all(
                self.is_unique(child, atom)
                for child in self.query.list_children(atom, parent)
            )
        )

    def compute_payload_bits(self, atom: int, parent: int | None) -> float:
        atoms = self.query.collect_subtree(atom, parent)
        key_length = (
            0
            if parent is None
            else len(self.query.get_key(atom, parent).list_columns())
        )
        count_bits = (
            0 if parent is not None and self.is_unique(atom, parent) else COUNT_BITS
        )
        return self.count_column_bits(
            list_message_columns(self.query, atom, parent)[key_length:]
        ) + sum(
            count_bits + self.count_column_bits(partial.factors)
            for partial in self.query.list_partials(atoms)
        )

    def format_message_rows(self, atom: int, parent: int | None, walk: Walk) -> str:
        """Returns the SQL for each node's distinct rows of a message of `walk`."""
        restrictions = {}
        for sender, receiver in walk.messages:
            if receiver is not None and sender.inputs:
                keys = pa.table(
                    {
                        "ordinal": np.flatnonzero(
                            self.survivors.get_keys(sender, receiver)
                        ).astype(np.int32)
                    }
                )
                self.survivors.oracle.connection.register(f"keys{sender.atom}", keys)
                column = self.query.get_key(sender.atom, receiver).get_ordinal_column()
                restrictions[sender.atom] = (
                    f"t{sender.atom}.{column} IN (FROM keys{sender.atom})"
                )
        columns = [
            "node",
            *map(get_column_alias, list_message_columns(self.query, atom, parent)),
        ]
        return f"SELECT DISTINCT {', '.join(columns)} FROM ({format_subtree(self.query, atom, parent, restrictions)})"

    def measure_fanout(self, sender: State, receiver: int, walk: Walk) -> float:
        atoms = self.query.collect_subtree(sender.atom, receiver)
        has_comparison = any(
            comparison.get_atoms() <= atoms for comparison in self.query.comparisons
        )
        if not has_comparison and (
            self.is_unique(sender.atom, receiver)
            or not self.query.list_carried_columns(atoms)
        ):
            return 1
        result = self.survivors.oracle.run_query(
            f"SELECT count(*) FROM ({self.format_message_rows(sender.atom, receiver, walk)})"
        )
        pair_count = len(self.survivors.list_surviving_holders(sender, receiver).keys)
        return (
            max(int(result.rows[0][0]), 1) / max(pair_count, 1) if result else math.inf
        )

    def measure_merge(self, message: Message, walk: Walk) -> float:
        """Returns the seconds per byte of a row to bring each group's rows together.

        Across a cut, the side with fewer rows of a group sends them, and both directions share the
        load. A plain aggregate merges on its way to the client, at the cost of the result alone.
        """
        root, output, mesh = message.sender.atom, self.query.output, self.mesh
        if len(self.query.tables[root].list_homes()) == 1 or output.kind in (
            "exists",
            "aggregate",
            "top_rows",
        ):
            return 0
        groups = output.groups + output.values * (output.kind == "distinct_count")
        group = f"hash({', '.join(map(get_column_alias, groups)) or 0})"
        # Rows that differ only in their node merge before they cross a cut.
        merged_limit = (
            1
            if output.kind == "distinct_count"
            else round(2 ** self.count_column_bits(output.values))
        )
        side, capacity = mesh.balanced_cuts[0]
        result = self.survivors.oracle.run_query(f"""
            WITH parts AS MATERIALIZED (
                SELECT node, {group} AS group_hash, count(*) AS size, sum(count(*)) OVER (PARTITION BY group_hash) AS total
                FROM ({self.format_message_rows(root, None, walk)}) GROUP BY 1, 2),
            sides AS (
                SELECT node, size, total FROM parts UNION ALL
                SELECT NULL, sum(size), max(total) FROM parts WHERE node IN {np.flatnonzero(side).tolist()} GROUP BY group_hash)
            SELECT node, sum(least(size, total - size, {merged_limit})) FROM sides GROUP BY node""")
        if result is None:
            return math.inf
        loads = (
            row_count / 2 / (capacity if node is None else mesh.node_capacities[node])
            for node, row_count in result.rows
        )
        return float(max(loads, default=0))

    def compute_network_seconds(self, walk: Walk, result_value_count: int) -> float:
        """Adds the result's bytes to `walk`, and applies the floor of one round trip."""
        homes = self.query.tables[walk.messages[-1].sender.atom].list_homes()
        capacity = float(self.mesh.node_capacities[self.client])
        if len(homes) == 1:
            capacity = (
                math.inf
                if homes == [self.client]
                else self.mesh.find_minimum_cut(homes[0], self.client)[1]
            )
        seconds = walk.seconds + result_value_count * RESULT_VALUE_BYTES / capacity
        return float(max(seconds, 2 * max(self.client_latencies)))
