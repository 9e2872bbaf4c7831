//! The rows of all tables of one home at one log position. This module performs no I/O.
//!
//! The logical state is the set of live row ids of each table. A row id contains the incarnation
//! that created it, so it identifies the same values on every node, even across divergent logs.
//! Copies therefore agree on the logical state, and each chooses its own physical layout.

pub(crate) mod compaction;
pub(crate) mod entry;
pub(crate) mod image;
pub(crate) mod intents;
pub(crate) mod keys;
pub(crate) mod lineage;
pub(crate) mod packed_ids;
pub(crate) mod row_ids;
pub(crate) mod table;

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_segment::SegmentId;
use cutwise_types::{NodeId, Position, Result, TableId};

use entry::{Change, Entry, FindSegment};
use intents::{Intent, TableIntent};
use lineage::Lineage;
use row_ids::RowIdSet;
use table::Table;

/// Cloning is cheap.
#[derive(Clone, Debug, Default)]
pub(crate) struct Fragment {
    pub position: Position,
    /// Identifies the seeded rows, which precede the log.
    pub seed_checksum: u64,
    /// The extent of its last incarnation is outdated; see [`Self::describe_lineage`].
    pub lineage: Arc<Lineage>,
    /// The nodes that may confirm later entries. Empty before the first entry.
    pub candidates: Vec<NodeId>,
    /// Has both the old and the new rows of `intents`.
    pub tables: BTreeMap<TableId, Arc<Table>>,
    pub intents: Vec<Arc<Intent>>,
}

impl Fragment {
    pub fn get_table(&self, table: TableId) -> Arc<Table> {
        self.tables.get(&table).cloned().unwrap_or_default()
    }

    pub fn get_table_mut(&mut self, table: TableId) -> &mut Table {
        Arc::make_mut(self.tables.entry(table).or_default())
    }

    /// Returns the fragment after `entry`. The rows of an absent segment become missing rows.
    pub fn apply_entry(&self, entry: &Entry, find_segment: FindSegment) -> Result<Self> {
        let mut next = Self { position: entry.compute_position(self.position), ..self.clone() };
        match &entry.change {
            Change::Configure { candidates, .. } | Change::Start { candidates, .. } => {
                next.candidates.clone_from(candidates);
                if next.position.incarnation != self.position.incarnation {
                    next.lineage = Arc::new(self.extend_lineage(next.position));
                }
            }
            Change::Write(changes) | Change::BulkWrite { changes, .. } => {
                for (table, set) in entry.get_staged_deletions() {
                    next.get_table_mut(*table).delete_rows(&set.get_content()?.unpack_ids()?);
                }
                let incarnation = next.position.incarnation;
                for change in changes {
                    let table = next.get_table_mut(change.table);
                    table.delete_rows(&change.deleted);
                    for rows in &change.inserted {
                        table.append_rows(incarnation, rows.resolve(find_segment)?);
                    }
                }
            }
            Change::Prepare { number, deletions, changes } => {
                let (incarnation, mut tables) = (next.position.incarnation, Vec::new());
                for change in changes {
                    let table = next.get_table_mut(change.table);
                    let first_row_id = table.get_next_row_id(incarnation);
                    for rows in &change.inserted {
                        table.append_rows(incarnation, rows.resolve(find_segment)?);
                    }
                    let staged = deletions.iter().find(|(id, _)| *id == change.table);
                    tables.push(TableIntent {
                        table: change.table,
                        inserted: RowIdSet::from_span(
                            first_row_id..table.get_next_row_id(incarnation),
                            None,
                        ),
                        deleted: change.deleted.clone(),
                        staged_deletion: staged.map(|(_, set)| set.clone()),
                    });
                }
                next.add_intent(*number, tables);
            }
            Change::Resolve { number, is_committed } => {
                next.resolve_intents(|intent| (intent.number == *number).then_some(*is_committed))?
            }
        }
        Ok(next)
    }

    pub fn count_missing_rows(&self) -> u64 {
        self.tables.values().map(|table| table.missing.count_ids()).sum()
    }

    pub fn list_segment_ids(&self) -> impl Iterator<Item = SegmentId> {
        self.list_table_segments().map(|(_, id)| id)
    }

    pub fn list_table_segments(&self) -> impl Iterator<Item = (TableId, SegmentId)> {
        let tables = self.tables.iter();
        tables.flat_map(|(&id, table)| table.list_segments().map(move |segment| (id, segment.id())))
    }

    /// Returns the same logical state with every row missing.
    pub fn strip_rows(&self) -> Self {
        let tables = self.tables.iter().map(|(&id, table)| (id, Arc::new(table.strip_rows())));
        Self { tables: tables.collect(), ..self.clone() }
    }

    /// Fills in missing rows from an earlier or divergent copy.
    pub fn reuse_rows(&mut self, donor: &Self) {
        if self.seed_checksum != donor.seed_checksum {
            return;
        }
        for (id, table) in &mut self.tables {
            // Missing rows are cheapest to remove from the end.
            for part in donor.get_table(*id).parts.iter().rev() {
                let row_id = part.part.first_row_id;
                if !self.lineage.has_conflict(row_id, donor.lineage.find_incarnation_id(row_id)) {
                    Arc::make_mut(table).install_part(part.clone());
                }
            }
        }
    }
}
