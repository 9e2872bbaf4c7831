//! Operators that move rows between nodes.
//!
//! Every rank of a job evaluates the same plan. An operator is *active* on a set of ranks, and has
//! no rows on the others. The root is active on the coordinator; `At` and the `senders` of an
//! exchange set the active ranks of their input; every other operator passes its own down.
//! Exchanges run on every rank, active or not, because any rank may be a relay.

use cutwise_expression::{ColumnId, Expr};
use cutwise_topology::{GraphChanges, Partitions, Route};
use cutwise_types::{NodeSet, TableId};
use serde::{Deserialize, Serialize};

use crate::{AggregateFunction, Plan, Scan, SortKey};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DistributedPlan {
    pub root: Plan,
    /// `routes[0]` is the control route: one shallow tree, rooted at the coordinator, that spans
    /// every scanned home and every member of the other routes.
    pub routes: Vec<Route>,
}

/// An index into [`DistributedPlan::routes`].
pub type RouteIndex = usize;

/// Outputs the columns of `input`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Exchange {
    pub input: Plan,
    pub senders: NodeSet,
    pub kind: ExchangeKind,
    pub limit: SizeLimit,
}

/// The sizes of an exchange or a lookup at which its query is planned again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SizeLimit {
    /// The estimate for the sum over the senders.
    pub expected_bytes: u64,
    /// This many further bytes delay the plan so much that the coordinator looks for a faster one.
    pub tolerated_bytes: u64,
    /// The predicted time of the busiest link, and the tolerated delay. Only a `Reduce` checks them.
    pub expected_milliseconds: u64,
    pub tolerated_milliseconds: u64,
    /// The estimate for the bytes of all senders after merging.
    pub merged_bytes: u64,
    /// A rank that would send more aborts the attempt.
    pub sender_bytes: u64,
    /// Whether all senders of a `Merge` sketch their keys, because it is expected to exceed the limit.
    pub counts_keys: bool,
    /// Identifies the rows across plans of one query, for reporting their true size.
    pub fingerprint: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ExchangeKind {
    /// Moves all rows to the root of `route`, combining them at every hop. With one sender, this is
    /// a transfer over the paths of a cut.
    Reduce {
        route: RouteIndex,
        combine: Combine,
        /// Whether a relay forwards the rows of a `Merge` without waiting for other rows with their key.
        is_streamed: bool,
    },
    /// Copies the rows of the only sender, the root of `route`, to every member of the route.
    Broadcast {
        route: RouteIndex,
        /// If the input is a `Reduce`, whether its root forwards rows before it has all. Every member
        /// then combines them again, so only sums may have equal values that are distinguishable.
        is_streamed: bool,
    },
    /// Copies each row to every node of `receivers` on which `target` has the row's `keys`. A
    /// sender that is a receiver also keeps all its rows. NULL keys match nothing.
    ///
    /// Precondition: `source` has the row's `keys` on the node that the row is on.
    ///
    /// With `sender_offset`, a sender keeps no row, and evaluates `input` only for the keys that
    /// another node holds. NULL is then a key like any other if `source` equals `target`. The output
    /// ends with that `BIGINT` column: the index of the row's sender minus that of its receiver.
    ToHolders {
        keys: Vec<Expr>,
        source: KeySource,
        target: KeySource,
        receivers: NodeSet,
        sender_offset: Option<ColumnId>,
    },
    /// Moves each row to one sender, the same for all rows with equal `keys`, NULLs included. That
    /// sender holds in `source` a key with the same index code, which all keys with a NULL share.
    /// The precondition of `ToHolders` applies.
    ToOwner { keys: Vec<Expr>, source: KeySource, combine: Combine },
    /// Moves each row to the receiver of its key's partition.
    Shuffle(Shuffle),
    /// Moves each row to the node whose index is `receiver`, a member of the control route.
    ToNode { receiver: Expr },
}

/// Moves each row to the receiver of the partition that its `keys` select. That depends only on `keys`,
/// `ranges.width` and `partitions`, so two shuffles that agree in those bring equal keys together.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shuffle {
    /// Not empty. Messages are shortest if the first is an integer column with many values.
    pub keys: Vec<Expr>,
    pub ranges: KeyRanges,
    pub partitions: Partitions,
    /// What the relays may do with the rows that they send together. The output is not fully combined.
    pub combine: Combine,
    /// The graph on which every rank computes the trees.
    pub changes: GraphChanges,
    /// The rows of a partition travel in this many parts, one in each step.
    pub wave_count: u16,
    /// Whether each sender takes another wave for a key. Then frequent keys do not make the steps unequal,
    /// but rows that could merge do not meet, and the keys of a message are sparser.
    pub spreads_keys: bool,
    /// The expected duration of a step.
    pub step_milliseconds: u16,
}

/// Divides the first key of a [`Shuffle`] into ranges, each of which belongs to one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyRanges {
    /// Above 1, the key is an integer, a date or a timestamp.
    pub width: i64,
    /// A row goes once to each receiver of the keys between its own plus either offset. They are
    /// ascending, differ by less than `width`, and are at most [`Self::MAX_OFFSET`] from 0.
    pub offsets: [i64; 2],
}

impl KeyRanges {
    pub const SINGLE_KEYS: Self = Self { width: 1, offsets: [0, 0] };
    pub const MAX_OFFSET: i64 = 1 << 56;
}

impl ExchangeKind {
    /// Returns the column that a `ToHolders` appends if it outputs only the rows of other nodes.
    pub fn get_sender_offset(&self) -> Option<ColumnId> {
        if let Self::ToHolders { sender_offset, .. } = self { *sender_offset } else { None }
    }

    /// Whether the exchange looks up the holders of NULL.
    pub fn routes_null_key(&self) -> bool {
        match self {
            Self::ToHolders { source, target, sender_offset, .. } => {
                sender_offset.is_some() && source == target
            }
            kind => matches!(kind, Self::ToOwner { .. }),
        }
    }
}

/// How rows that meet on a node are reduced. The exchange's output is fully combined.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Combine {
    Concatenate,
    /// Groups by the first `key_count` columns, and merges each other column with its function:
    /// `Sum`, `Min` or `Max`. No input rows give no output rows, even with no keys.
    Merge {
        key_count: usize,
        functions: Vec<AggregateFunction>,
    },
    /// Keeps the first `limit` rows in the order of `keys`. The output is unordered.
    Top {
        keys: Vec<SortKey>,
        limit: u64,
    },
}

/// The values that a tuple of expressions takes over all rows of a table's fragment.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeySource {
    pub table: TableId,
    /// `ColumnId(i)` is stored column `i` of the table.
    pub keys: Vec<Expr>,
}

/// Gives each of `requesters` the rows of a table with one home that it may join with.
///
/// The output has the columns of `scan`. On a requester it holds, once each, every row whose
/// `scan_keys` equal the `keys` of some local row of `input`, and possibly other rows of the table.
/// A requester keeps its slice between queries, so only new keys and changed rows cross links.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lookup {
    /// Active on `requesters`.
    pub input: Plan,
    pub requesters: NodeSet,
    pub keys: Vec<Expr>,
    pub scan: Scan,
    pub scan_keys: Vec<Expr>,
    /// Rooted at the home of `scan`.
    pub route: RouteIndex,
    pub limit: SizeLimit,
}

impl Lookup {
    /// A requester divides its keys into requests of at least this many.
    pub const MIN_REQUEST_KEY_COUNT: usize = 2048;
}
