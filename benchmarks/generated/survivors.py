"""Which keys of an atom survive the messages that it has received, and what they cost to send."""

import functools
import math
from typing import NamedTuple

import numpy as np
from mesh import Booleans, Integers, Mesh
from oracle import Oracle
from query import Query
from schema import Entity

# Ignoring a message that keeps more than this fraction of an atom's rows bounds the search.
MAX_REDUCING_FRACTION = 0.9
FRACTION_SAMPLE_SIZE = 20_000
NODE_BITS = 10


class State(NamedTuple):
    """An atom after its own filter and a semijoin with each of `inputs`."""

    atom: int
    inputs: frozenset["State"] = frozenset()


class Holders(NamedTuple):
    """Distinct pairs of a key's ordinal and a node that has it, in that order."""

    keys: Integers
    nodes: Integers


class Transfer(NamedTuple):
    # The surviving (key, node) pairs, whether or not they move.
    pair_count: int
    key_bits: float
    # The time on the busiest cut, if each key that crosses it takes one byte.
    seconds_per_byte: float


def compute_key_bits(entity: Entity, key_count: int) -> float:
    """The entropy per key of a set of integers. A text key costs the digits that vary."""
    if entity.encoding == "text":
        return math.log2(entity.key_count)
    density = max(key_count, 1) / entity.get_value_space()
    return min(math.log2(math.e / density), 1 / density)


def list_holders(keys: Integers, nodes: Integers, null_ordinal: int) -> Holders:
    pairs = keys.astype(np.int64)
    pairs <<= NODE_BITS
    pairs |= nodes
    pairs.sort()
    pairs = pairs[: np.searchsorted(pairs, null_ordinal << NODE_BITS)]
    pairs = np.append(pairs[:1], pairs[1:][pairs[1:] != pairs[:-1]])
    return Holders(
        (pairs >> NODE_BITS).astype(np.int32),
        pairs.astype(np.int16) & ((1 << NODE_BITS) - 1),
    )


def build_bitmap(keys: Integers, entity: Entity) -> Booleans:
    """The last element stands for NULL, which matches nothing."""
    bitmap = np.zeros(entity.key_count + 1, np.bool_)
    bitmap[keys] = True
    bitmap[-1] = False
    return bitmap


class Survivors:
    def __init__(self, query: Query, mesh: Mesh, oracle: Oracle) -> None:
        self.query, self.mesh, self.oracle = query, mesh, oracle
        self.columns = [self.fetch_columns(atom) for atom in range(len(query.tables))]
        self.get_rows = functools.lru_cache(8)(self.compute_rows)
        self.get_keys = functools.lru_cache(64)(self.compute_keys)
        self.get_fraction = functools.cache(self.compute_fraction)
        self.get_stored_holders = functools.lru_cache(8)(self.fetch_stored_holders)
        self.get_latency = functools.cache(self.compute_latency)
        self.get_transfer = functools.cache(self.compute_transfer)

    def release_arrays(self) -> None:
        self.get_rows.cache_clear()
        self.get_keys.cache_clear()
        self.get_stored_holders.cache_clear()

    def fetch_columns(self, atom: int) -> dict[str, Integers]:
        query = self.query
        names = {
            query.get_key(atom, other).get_ordinal_column()
            for other in query.list_children(atom, None)
        }
        return self.fetch_arrays(
            f"SELECT node, {', '.join(names)} FROM {query.tables[atom].name} t{atom} WHERE {query.filters.get(atom, 'true')}"
        )

    def fetch_arrays(self, sql: str) -> dict[str, Integers]:
        arrays = self.oracle.connection.execute(sql).fetchnumpy()
        return {name: np.asarray(array) for name, array in arrays.items()}

    def fetch_stored_holders(self, atom: int, neighbour: int) -> Holders:
        key, columns = self.query.get_key(atom, neighbour), self.columns[atom]
        name = key.get_ordinal_column()
        if atom in self.query.filters:
            columns = self.fetch_arrays(
                f"SELECT node, {name} FROM {self.query.tables[atom].name}"
            )
        return list_holders(columns[name], columns["node"], key.entity.key_count)

    def get_ordinals(self, atom: int, neighbour: int) -> Integers:
        return self.columns[atom][
            self.query.get_key(atom, neighbour).get_ordinal_column()
        ]

    def compute_keys(self, state: State, receiver: int) -> Booleans:
        ordinals = self.get_ordinals(state.atom, receiver)[self.get_rows(state)]
        return build_bitmap(ordinals, self.query.get_key(state.atom, receiver).entity)

    def match_keys(self, sender: State, receiver: int, ordinals: Integers) -> Booleans:
        """Returns which of the receiver's `ordinals` survive the sender's message."""
        join = self.query.get_join(sender.atom, receiver)
        matches = self.get_keys(sender, receiver)[ordinals]
        if receiver == join.child or join.kind in ("inner", "semi"):
            return matches
        subtree = self.query.collect_subtree(sender.atom, receiver)
        is_compared = any(
            comparison.get_atoms() & subtree for comparison in self.query.comparisons
        )
        return np.ones_like(matches) if join.kind == "left" or is_compared else ~matches

    def compute_fraction(self, sender: State, receiver: int) -> float:
        ordinals = self.get_ordinals(receiver, sender.atom)
        sample = ordinals[:: 1 + len(ordinals) // FRACTION_SAMPLE_SIZE]
        return (
            float(self.match_keys(sender, receiver, sample).mean())
            if len(sample)
            else 1.0
        )

    def receive_message(self, state: State, sender: State) -> State:
        if self.get_fraction(sender, state.atom) > MAX_REDUCING_FRACTION:
            return state
        return State(state.atom, state.inputs | {sender})

    def reduce_subtree(self, atom: int, parent: int | None) -> State:
        children = (
            self.reduce_subtree(child, atom)
            for child in self.query.list_children(atom, parent)
        )
        return functools.reduce(self.receive_message, children, State(atom))

    def compute_rows(self, state: State) -> Integers | slice:
        if not state.inputs:
            return slice(None)
        last = max(
            state.inputs, key=lambda sender: self.get_fraction(sender, state.atom)
        )
        rows = self.get_rows(State(state.atom, state.inputs - {last}))
        matches = self.match_keys(
            last, state.atom, self.get_ordinals(state.atom, last.atom)[rows]
        )
        return (
            np.flatnonzero(matches).astype(np.int32)
            if isinstance(rows, slice)
            else rows[matches]
        )

    def compute_latency(self, sender: int, receiver: int) -> float:
        """The latency from a node with a key to the first and last receiver of that key."""
        sent, needed = (
            self.get_stored_holders(sender, receiver),
            self.get_stored_holders(receiver, sender),
        )
        key_count = self.query.get_key(sender, receiver).entity.key_count
        node_count, latency = self.mesh.node_count, 0.0
        # The last index stands for a key that no receiver has.
        latencies = np.pad(self.mesh.latencies.astype(np.float32), (0, 1))
        for step in (1, -1):
            holder = np.full(key_count, node_count, np.int16)
            holder[needed.keys[::step]] = np.ascontiguousarray(needed.nodes[::step])
            latency = max(
                latency, float(latencies[sent.nodes, holder[sent.keys]].max(initial=0))
            )
        return latency

    def list_surviving_holders(self, state: State, neighbour: int) -> Holders:
        homes = self.query.tables[state.atom].list_homes()
        if len(homes) == 1:
            keys = np.flatnonzero(self.get_keys(state, neighbour))
            return Holders(keys, np.full(len(keys), homes[0]))
        rows = self.get_rows(state)
        null_ordinal = self.query.get_key(state.atom, neighbour).entity.key_count
        return list_holders(
            self.get_ordinals(state.atom, neighbour)[rows],
            self.columns[state.atom]["node"][rows],
            null_ordinal,
        )

    def compute_transfer(
        self, state: State, receiver: int, request: State | None
    ) -> Transfer:
        """A key crosses a cut once, if a node on the other side stores it or sent it in `request`."""
        mesh, entity = self.mesh, self.query.get_key(state.atom, receiver).entity
        sent = self.list_surviving_holders(state, receiver)
        needed = (
            self.list_surviving_holders(request, state.atom)
            if request
            else self.get_stored_holders(receiver, state.atom)
        )
        is_sent = self.get_keys(state, receiver)[needed.keys]
        needed = Holders(needed.keys[is_sent], needed.nodes[is_sent])
        outgoing, incoming = (
            np.bincount(
                list_remote_matches(own, other, entity), minlength=mesh.node_count
            )
            for own, other in ((sent, needed), (needed, sent))
        )
        loads = list(
            zip(np.maximum(outgoing, incoming), mesh.node_capacities, strict=True)
        )
        source, target = int(outgoing.argmax()), int(incoming.argmax())
        cuts = mesh.balanced_cuts + (
            [mesh.find_minimum_cut(source, target)] if source != target else []
        )
        for side, capacity in cuts if outgoing.any() else []:
            for senders in (side, ~side):
                crossing = build_bitmap(sent.keys[senders[sent.nodes]], entity)
                crossing &= build_bitmap(needed.keys[~senders[needed.nodes]], entity)
                loads.append((np.count_nonzero(crossing), capacity))
        key_count, capacity = max(loads, key=lambda load: load[0] / load[1])
        return Transfer(
            len(sent.keys),
            compute_key_bits(entity, key_count),
            float(key_count / capacity),
        )

    def count_join_rows(self, atom: int = 0, parent: int | None = None) -> Integers:
        """Counts the rows of the tree's inner joins for each key of `parent`, or in all."""
        weights = np.ones(len(self.columns[atom]["node"]))
        for child in self.query.list_children(atom, parent):
            counts = self.count_join_rows(child, atom)[self.get_ordinals(atom, child)]
            weights *= (
                counts
                if self.query.get_join(atom, child).kind == "inner"
                else np.maximum(counts, 1)
            )
        if parent is None:
            return np.asarray(weights.sum())
        null_ordinal = self.query.get_key(atom, parent).entity.key_count
        totals = np.bincount(self.get_ordinals(atom, parent), weights, null_ordinal + 1)
        totals[null_ordinal] = 0
        return totals


def list_remote_matches(own: Holders, other: Holders, entity: Entity) -> Integers:
    """Returns the node of each pair of `own` whose key `other` has on a different node."""
    absent, several = -1, -2
    holder = np.full(entity.key_count, absent, np.int16)
    holder[other.keys] = other.nodes
    holder[other.keys[1:][np.diff(other.keys) == 0]] = several
    holders = holder[own.keys]
    return np.asarray(own.nodes[(holders != absent) & (holders != own.nodes)])
