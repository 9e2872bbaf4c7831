//! Lets another copy of a fragment read the rows that a rank has pinned.

use std::sync::Arc;

use cutwise_operators::LocalContext;
use cutwise_types::{Error, NodeId, Position, Result, SqlState, TableId};
use serde::{Deserialize, Serialize};

use crate::retained::{RetainedPin, list_other_copies};
use crate::{JobId, JobNode, Rank};

/// Some tables of one fragment, at one position of its log.
#[derive(Clone, Serialize, Deserialize)]
pub struct FragmentVersion {
    home: NodeId,
    position: Position,
    /// The job under which the copies may have retained this version.
    snapshot: Option<JobId>,
    /// The live rows of each table.
    row_counts: Vec<(TableId, u64)>,
}

impl Rank {
    /// Returns `None` unless the rank reads each of `tables` as it was pinned. Other copies have
    /// neither a transaction's own writes nor the rank's version of a replicated table.
    pub fn find_version(&self, tables: impl Iterator<Item = TableId>) -> Option<FragmentVersion> {
        let pin = self.pin.as_ref()?;
        let count_rows = |table| {
            let rows = pin.tables.get(&table)?;
            Arc::ptr_eq(rows, self.local.tables.get(&table)?)
                .then(|| (table, rows.count_live_rows()))
        };
        Some(FragmentVersion {
            home: self.id(),
            position: pin.position,
            snapshot: self.retained.as_ref().map(|retained| retained.get_snapshot_id()),
            row_counts: tables.map(count_rows).collect::<Option<_>>()?,
        })
    }
}

impl JobNode {
    /// Lists the reachable nodes, other than this one, that may have `version`.
    pub fn list_copies(&self, version: &FragmentVersion) -> Vec<NodeId> {
        list_other_copies(self, version.home)
    }

    /// Returns a context with the tables of `version`. Fails with SQLSTATE 57P03 if this node lacks it.
    pub async fn open_version(&self, version: &FragmentVersion) -> Result<LocalContext> {
        let FragmentVersion { home, position, snapshot, ref row_counts } = *version;
        let tables = Vec::from_iter(row_counts.iter().map(|(table, _)| *table));
        let retained_pin = snapshot
            .and_then(|snapshot| self.retained_ranks.find_rank(snapshot, home)?.get_pin())
            .filter(|pin| pin.position == position);
        let pin = match retained_pin {
            Some(pin) => pin,
            None => {
                let pin = self.store.pin_at(home, position, &tables).await?;
                RetainedPin::new(pin.position, pin.snapshots)
            }
        };
        let count_rows = |table| pin.tables.get(table).map(|rows| rows.count_live_rows());
        if row_counts.iter().any(|(table, row_count)| count_rows(table) != Some(*row_count)) {
            let message = format!("this copy of {home:?} has other row counts at {position:?}");
            return Err(Error::new(SqlState::UNAVAILABLE, message));
        }
        let topology = self.catalog.get_snapshot().topology.clone();
        let context = LocalContext::new(home, topology.get_name(home), self.resources.clone());
        Ok(LocalContext { tables: pin.tables, ..context })
    }
}
