//! The incarnations that led to a copy. This module performs no I/O.
//!
//! A home that continues after a loss forks its log. A later position therefore does not prove that
//! a copy has seen the rows of an earlier one, but its lineage does.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cutwise_transport::IncarnationId;
use cutwise_types::{Position, TableId};
use serde::{Deserialize, Serialize};

use super::Fragment;
use super::row_ids::RowIdSet;
use super::table::{ROW_COUNTER_BITS, Table};

/// Bounds the size of checkpoints and manifests. Earlier incarnations count as shared by all copies.
const MAX_INCARNATION_COUNT: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// In ascending order. A log of format version 1 did not record those before its checkpoint.
    incarnations: Vec<Incarnation>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Incarnation {
    number: u64,
    /// Differs between two histories that used the same number. `None` if it was not recorded.
    id: Option<u64>,
    last_sequence: u64,
    /// The number of row ids that the incarnation assigned in each table.
    row_counts: BTreeMap<TableId, u64>,
}

impl Lineage {
    /// Returns the id of the incarnation that assigned `row_id`.
    pub fn find_incarnation_id(&self, row_id: u64) -> Option<u64> {
        self.find_incarnation(row_id >> ROW_COUNTER_BITS)?.id
    }

    /// Whether `row_id` names other values here than in the incarnation `incarnation_id`.
    pub fn has_conflict(&self, row_id: u64, incarnation_id: Option<u64>) -> bool {
        self.find_incarnation_id(row_id)
            .zip(incarnation_id)
            .is_some_and(|(own, other)| own != other)
    }

    /// Whether this history has every entry of `ancestor`.
    pub fn descends_from(&self, ancestor: &Self) -> bool {
        let Some(last) = ancestor.incarnations.last().filter(|last| last.number > 0) else {
            return true;
        };
        self.find_incarnation(last.number).is_some_and(|own| {
            own.last_sequence >= last.last_sequence
                && !self.has_conflict(last.number << ROW_COUNTER_BITS, last.id)
        })
    }

    /// Whether this history has the incarnation of `position`, and that ends before it.
    pub fn ends_before(&self, position: Position) -> bool {
        let incarnation = self.find_incarnation(position.incarnation);
        incarnation.is_some_and(|incarnation| incarnation.last_sequence < position.sequence)
    }

    /// Returns this history as if it had assigned no row id in `tables`.
    pub fn omit_tables(&self, tables: &BTreeSet<TableId>) -> Self {
        let mut lineage = self.clone();
        for incarnation in &mut lineage.incarnations {
            incarnation.row_counts.retain(|id, _| !tables.contains(id));
        }
        lineage
    }

    pub fn get_last_incarnation(&self) -> Option<IncarnationId> {
        let last = self.incarnations.last()?;
        Some(IncarnationId { number: last.number, checksum: last.id? })
    }

    /// Whether this history has `incarnation`, and another one after it.
    pub fn has_successor(&self, incarnation: IncarnationId) -> bool {
        let mut earlier = self.incarnations.iter().rev().skip(1);
        earlier.any(|own| (own.number, own.id) == (incarnation.number, Some(incarnation.checksum)))
    }

    fn find_incarnation(&self, number: u64) -> Option<&Incarnation> {
        self.incarnations.iter().rfind(|incarnation| incarnation.number == number)
    }

    /// Lists the row ids of `table` that this history assigned, except those that `other` assigned
    /// to different rows.
    fn list_shared_ids(&self, other: &Self, table: TableId) -> RowIdSet {
        let first_number = self.incarnations.first().map_or(0, |first| first.number);
        let ranges = self.incarnations.iter().filter_map(|incarnation| {
            let start = incarnation.number << ROW_COUNTER_BITS;
            let end = start.saturating_add(*incarnation.row_counts.get(&table)?);
            (!other.has_conflict(start, incarnation.id)).then_some(start..end)
        });
        let earlier_ids = 0..first_number << ROW_COUNTER_BITS;
        RowIdSet::from_ranges(ranges.chain(std::iter::once(earlier_ids)).collect())
    }
}

impl Fragment {
    /// Returns the lineage with the current extent of its last incarnation.
    pub fn describe_lineage(&self) -> Lineage {
        let (mut incarnations, number) =
            (self.lineage.incarnations.clone(), self.position.incarnation);
        let id = match incarnations.pop_if(|last| last.number == number) {
            Some(last) => last.id,
            None => (number == 0).then_some(self.seed_checksum),
        };
        let row_counts = self.tables.iter().filter_map(|(&id, table)| {
            let row_count = table.next_row_id.saturating_sub(number << ROW_COUNTER_BITS);
            (row_count > 0).then_some((id, row_count))
        });
        let (last_sequence, row_counts) = (self.position.sequence, row_counts.collect());
        incarnations.push(Incarnation { number, id, last_sequence, row_counts });
        Lineage { incarnations }
    }

    /// Returns the lineage after the next entry, which starts an incarnation at `position`.
    pub(super) fn extend_lineage(&self, position: Position) -> Lineage {
        let Lineage { mut incarnations } = self.describe_lineage();
        let (number, id) = (position.incarnation, Some(position.checksum));
        incarnations.push(Incarnation { number, id, ..Incarnation::default() });
        incarnations.drain(..incarnations.len().saturating_sub(MAX_INCARNATION_COUNT));
        Lineage { incarnations }
    }

    /// Returns the stored live rows that the history `successor` never had, and so did not delete.
    pub fn select_diverged_rows(&self, successor: &Lineage) -> Self {
        // If the machines were seeded from different files, the home's own rows prevail.
        let tables = self.tables.iter().filter(|_| self.position.incarnation > 0);
        let tables = tables.filter_map(|(&id, table)| {
            let mut table = Table { missing: RowIdSet::default(), ..Table::clone(table) };
            table.delete_rows(&successor.list_shared_ids(&self.lineage, id));
            (!table.parts.is_empty()).then(|| (id, Arc::new(table)))
        });
        Self { position: self.position, tables: tables.collect(), ..Self::default() }
    }

    /// Returns the live rows that the history of `other` has deleted, all of them missing.
    pub fn select_rows_deleted_in(&self, other: &Self) -> Self {
        let (lineage, other_lineage) = (self.describe_lineage(), other.describe_lineage());
        let tables = self.tables.iter().filter_map(|(&id, table)| {
            let other_table = other.tables.get(&id).filter(|table| !table.is_dropped)?;
            let mut missing = table.strip_rows().missing;
            let mut unshared_ids = missing.clone();
            unshared_ids.remove_set(&other_lineage.list_shared_ids(&lineage, id));
            missing.remove_set(&unshared_ids);
            missing.remove_set(&other_table.strip_rows().missing);
            let next_row_id = missing.get_last_id()? + 1;
            Some((id, Arc::new(Table { missing, next_row_id, ..Table::default() })))
        });
        Self { tables: tables.collect(), ..self.clone() }
    }
}

#[cfg(test)]
mod tests {
    use cutwise_segment::PartRows;
    use cutwise_types::{Batch, Value};

    use super::*;
    use crate::fragment::entry::{Change, Entry, RowsReference, TableChange};

    const TABLE: TableId = TableId(1);

    fn apply_change(fragment: &Fragment, change: Change) -> Fragment {
        fragment.apply_entry(&Entry::from(change), &|_| None).unwrap()
    }

    fn start_incarnation(fragment: &Fragment, incarnation: u64, nonce: u64) -> Fragment {
        apply_change(fragment, Change::Start { incarnation, nonce, candidates: Vec::new() })
    }

    fn insert_row(fragment: &Fragment, deleted: RowIdSet) -> Fragment {
        let rows = PartRows::Memory(Batch::from_rows(1, &[[Value::Integer(7)]]));
        let inserted = vec![RowsReference::from_rows(&rows)];
        apply_change(fragment, Change::Write(vec![TableChange { table: TABLE, deleted, inserted }]))
    }

    fn insert_rows(fragment: &Fragment, row_count: usize) -> Fragment {
        (0..row_count).fold(fragment.clone(), |last, _| insert_row(&last, RowIdSet::default()))
    }

    /// Returns the diverged row count of `copy`, and whether `successor` descends from it.
    fn compare_copies(copy: &Fragment, successor: &Fragment) -> (u64, bool) {
        let lineage = successor.describe_lineage();
        (
            copy.select_diverged_rows(&lineage).get_table(TABLE).count_live_rows(),
            lineage.descends_from(&copy.describe_lineage()),
        )
    }

    #[test]
    fn only_the_rows_after_a_fork_diverge() {
        let common = insert_rows(&start_incarnation(&Fragment::default(), 1, 0), 2);
        let all_ids = RowIdSet::from_span(0..u64::MAX, None);
        let successor = insert_row(&start_incarnation(&common, 9, 0), all_ids);
        assert_eq!(compare_copies(&common, &successor), (0, true));
        let longer = insert_rows(&common, 3);
        assert_eq!(compare_copies(&longer, &successor), (3, false));
        let restarted = insert_rows(&start_incarnation(&longer, 2, 0), 1);
        assert_eq!(compare_copies(&restarted, &successor), (4, false));
    }

    #[test]
    fn only_the_deletions_of_shared_live_rows_are_lost() {
        let common = insert_rows(&start_incarnation(&Fragment::default(), 1, 0), 3);
        let all_ids = RowIdSet::from_span(0..u64::MAX, None);
        let abandoned = insert_row(&insert_rows(&start_incarnation(&common, 2, 1), 3), all_ids);
        let first_id = RowIdSet::from_span(0..(1 << ROW_COUNTER_BITS) + 1, None);
        let successor = insert_row(&start_incarnation(&insert_rows(&common, 1), 2, 2), first_id);
        assert_eq!(successor.select_rows_deleted_in(&abandoned).count_missing_rows(), 2);
        assert!(successor.select_rows_deleted_in(&common).tables.is_empty());
    }

    #[test]
    fn reused_incarnation_neither_covers_nor_reuses_the_rows_of_its_namesake() {
        let common = insert_rows(&start_incarnation(&Fragment::default(), 1, 0), 2);
        let abandoned = insert_rows(&start_incarnation(&common, 2, 1), 3);
        let successor = insert_rows(&start_incarnation(&common, 2, 2), 5);
        assert_eq!(compare_copies(&abandoned, &successor), (3, false));
        let mut manifest = successor.strip_rows();
        manifest.reuse_rows(&abandoned);
        assert_eq!(manifest.count_missing_rows(), 5);
    }

    #[test]
    fn copies_without_a_recorded_lineage_share_their_earlier_rows() {
        let remove_lineage = |fragment| Fragment { lineage: Arc::default(), ..fragment };
        let older = remove_lineage(insert_rows(&start_incarnation(&Fragment::default(), 1, 0), 2));
        let common = remove_lineage(insert_rows(&start_incarnation(&older, 2, 0), 2));
        let successor = start_incarnation(&common, 3, 0);
        assert_eq!(compare_copies(&older, &successor).0, 0);
        assert_eq!(compare_copies(&insert_rows(&common, 1), &successor), (1, false));
    }
}
