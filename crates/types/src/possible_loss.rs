//! The record of a forced recovery.

use serde::{Deserialize, Serialize};

use crate::{NodeSet, Position};

/// Says that a fragment may lack acknowledged writes, and lets its home continue without them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PossibleLoss {
    /// The replica candidates whose disks may have those writes, besides the home's.
    pub candidates: NodeSet,
    /// A home that continues without the writes starts at least this incarnation. A home that
    /// starts an earlier one has them.
    pub fork_incarnation: u64,
    /// Whether the home has continued without the writes of an earlier forced recovery.
    pub follows_fork: bool,
    /// Whether an operator has ended the warnings.
    pub is_acknowledged: bool,
}

impl PossibleLoss {
    /// A fork skips this many incarnations, so that its positions exceed those on the lost disks.
    pub const INCARNATION_MARGIN: u64 = 1024;

    /// Whether the writes can still return to a log that ends at `position`.
    pub fn is_open_at(&self, position: Position) -> bool {
        position.incarnation < self.fork_incarnation
    }
}
