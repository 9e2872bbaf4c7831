//! The versions of a copy that transactions and restore points retain.
//!
//! A snapshot id belongs to one job, which pins each home once. Any copy that has a version under that
//! id therefore has the pinned rows, and one such copy can be read by itself. A transaction's version is
//! in memory, under a lease. A restore point's version is also in a file, for as long as the catalog
//! names it, and a copy that lacks it fetches it. See docs/snapshots.md.

pub(crate) mod eviction;
pub(crate) mod files;
pub(crate) mod maintenance;
pub(crate) mod repair;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cutwise_segment::{PartRows, Segment, SegmentId};
use cutwise_types::{NodeId, NodeSet, Position, Result, SnapshotId, TableId};
use tokio::time::Instant;

use super::LocalCopy;
use super::segment_files::HeldSegment;
use crate::context::{Context, create_refusal};
use crate::fragment::Fragment;
use crate::fragment::table::{StoredPart, Table};
use crate::{Fence, Pin, Store};

/// A copy keeps a transaction's snapshot for this long after its last renewal.
pub const SNAPSHOT_LEASE: Duration = Duration::from_secs(90);

pub(crate) type RetainedVersions = BTreeMap<SnapshotId, RetainedVersion>;

pub(crate) struct RetainedVersion {
    /// Has only the tables of the snapshot. Its live rows never change, but its parts do.
    pub fragment: Fragment,
    /// Increases with each change of `fragment`.
    revision: u64,
    lifetime: Lifetime,
    file: Option<VersionFile>,
    /// Keeps the files of the segments that `file` names.
    held_segments: Vec<HeldSegment>,
    /// What this copy has discarded for lack of space, and not fetched again.
    evicted_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lifetime {
    /// Ends with the first catalog after `creation_version` that lacks the restore point.
    RestorePoint {
        creation_version: u64,
    },
    Lease {
        expiry_time: Instant,
    },
}

#[derive(Clone, Copy)]
struct VersionFile {
    revision: u64,
    byte_count: u64,
    has_all_rows: bool,
}

/// What one node stores of a restore point.
#[derive(Default)]
pub struct RestorePointUsage {
    /// The homes of which this node is a current copy, with every row of the version on its disk.
    pub stored_homes: NodeSet,
    /// The size of the files that the current rows do not need.
    pub byte_count: u64,
}

fn get_segment(stored: &StoredPart) -> Option<&Segment> {
    match &stored.part.rows {
        PartRows::Segment(segment) => Some(segment),
        PartRows::Memory(_) => None,
    }
}

/// Whether this node is `home` or one of its candidates.
fn is_current_copy(context: &Context, home: NodeId) -> bool {
    home == context.node || context.get_configuration().get_candidates(home).contains(&context.node)
}

/// Makes those parts of `donor` that `is_eligible` accepts supply the values of the rows of the table
/// `id` of `version`, where they can. Returns whether one did.
fn adopt_parts(
    version: &mut Fragment,
    donor: &Fragment,
    id: TableId,
    is_eligible: impl Fn(&StoredPart) -> bool,
) -> bool {
    let (mut table, donor_table) = (Table::clone(&version.get_table(id)), donor.get_table(id));
    if version.seed_checksum != donor.seed_checksum || table.count_live_rows() == 0 {
        return false;
    }
    // A merged part may also have later rows, which are not live in the version.
    table.next_row_id = table.next_row_id.max(donor_table.next_row_id);
    let mut is_changed = false;
    for stored in donor_table.parts.iter().rev().filter(|stored| is_eligible(stored)) {
        let row_id = stored.part.first_row_id;
        if !version.lineage.has_conflict(row_id, donor.lineage.find_incarnation_id(row_id)) {
            is_changed |= table.install_part(stored.clone());
        }
    }
    if is_changed {
        version.tables.insert(id, Arc::new(table));
    }
    is_changed
}

/// Returns the table `id` of `version` with only the values that `current` has too.
fn restrict_to_current_parts(version: &Fragment, current: &Fragment, id: TableId) -> Arc<Table> {
    let mut version = version.clone();
    version.tables.insert(id, Arc::new(version.get_table(id).strip_rows()));
    adopt_parts(&mut version, current, id, |_| true);
    version.get_table(id)
}

/// Returns the tables of `pin`, with only the rows that it shows.
fn select_pinned_rows(pin: &Pin) -> Fragment {
    let tables = pin.snapshots.iter().map(|(&id, snapshot)| {
        let table = pin.fragment.get_table(id);
        let parts = snapshot.parts.iter().filter(|part| part.count_live_rows() > 0).map(|part| {
            let stored = table.parts[table.find_part_index(part.first_row_id)].clone();
            StoredPart { part: part.clone(), ..stored }
        });
        let (parts, next_row_id) = (parts.collect(), table.next_row_id);
        (id, Arc::new(Table { parts, next_row_id, ..Table::default() }))
    });
    Fragment {
        position: pin.position,
        seed_checksum: pin.fragment.seed_checksum,
        lineage: pin.fragment.lineage.clone(),
        tables: tables.collect(),
        ..Fragment::default()
    }
}

impl RetainedVersion {
    fn new(fragment: Fragment, lifetime: Lifetime) -> Self {
        let held_segments = Vec::new();
        Self { fragment, revision: 0, lifetime, file: None, held_segments, evicted_bytes: 0 }
    }

    fn replace_table(&mut self, id: TableId, table: Arc<Table>) {
        self.fragment.tables.insert(id, table);
        self.revision += 1;
    }

    fn is_stored(&self) -> bool {
        self.file.is_some_and(|file| file.has_all_rows) && self.fragment.count_missing_rows() == 0
    }

    /// Returns the size of the segments of `table` that are not among `current_ids`.
    fn count_own_bytes(table: &Table, current_ids: &BTreeSet<SegmentId>) -> u64 {
        let segments = table.list_segments().filter(|segment| !current_ids.contains(&segment.id()));
        segments.map(|segment| segment.count_bytes() as u64).sum()
    }

    /// Turns the rows of the corrupted segments into missing rows.
    fn discard_corrupted_segments(&mut self, copy: &LocalCopy) {
        for (id, table) in self.fragment.tables.clone() {
            for segment in table.list_segments().filter(|segment| segment.is_corrupted()) {
                self.fragment.get_table_mut(id).discard_segment(segment.id());
                copy.segments.unregister_corrupted_segment(segment.id());
                self.revision += 1;
            }
        }
    }
}

impl Store {
    /// Keeps the version of `home` that `pin` has, as part of the snapshot `id`, for [`SNAPSHOT_LEASE`].
    pub fn retain_snapshot(&self, id: SnapshotId, home: NodeId, pin: &Pin) -> Result<()> {
        let lifetime = Lifetime::Lease { expiry_time: Instant::now() + SNAPSHOT_LEASE };
        self.find_copy(home)?.update_state(|state| {
            let create_version = || RetainedVersion::new(select_pinned_rows(pin), lifetime);
            state.retained_versions.entry(id).or_insert_with(create_version);
        });
        Ok(())
    }

    /// As [`Self::retain_snapshot`], for the `position` at which another copy has pinned `home`.
    pub async fn retain_snapshot_at(
        &self,
        id: SnapshotId,
        home: NodeId,
        position: Position,
        tables: &[TableId],
    ) -> Result<()> {
        self.retain_snapshot(id, home, &self.pin_at(home, position, tables).await?)
    }

    /// Starts the lease of each version of the snapshot `id` on this node again.
    pub fn renew_snapshot(&self, id: SnapshotId) {
        for copy in self.list_local_copies() {
            copy.update_state(|state| {
                let lifetime = state.retained_versions.get_mut(&id).map(|item| &mut item.lifetime);
                if let Some(Lifetime::Lease { expiry_time }) = lifetime {
                    *expiry_time = Instant::now() + SNAPSHOT_LEASE;
                }
            });
        }
    }

    /// Pins `tables` of `home` as they are in the snapshot `id`. Needs neither a fence nor another copy.
    ///
    /// Fails with SQLSTATE 57P03 if this copy lacks the version, or a row of `tables` in it.
    pub fn pin_snapshot(&self, id: SnapshotId, home: NodeId, tables: &[TableId]) -> Result<Pin> {
        let (context, copy) = (self.get_context(), self.find_copy(home)?);
        let fragment = find_fragment(&copy, id).ok().filter(|version| has_tables(version, tables));
        let fragment = fragment.ok_or_else(|| {
            let [node, home] = [context.node, home].map(|node| context.format_names([node]));
            create_refusal(format!("node {node} lacks the snapshot's version of {home}"))
        })?;
        Pin::from_fragment(&fragment, tables, Fence::new(context, &copy))
    }

    pub fn measure_restore_points(&self) -> BTreeMap<SnapshotId, RestorePointUsage> {
        let mut usages = BTreeMap::<_, RestorePointUsage>::new();
        for copy in self.list_local_copies() {
            let (is_current, state) =
                (is_current_copy(self.get_context(), copy.home), copy.read_state());
            let current_ids = state.fragment.list_segment_ids().collect();
            for (&id, version) in &state.retained_versions {
                let Some(file) = version.file else { continue };
                let usage = usages.entry(id).or_default();
                usage.stored_homes.extend((is_current && version.is_stored()).then_some(copy.home));
                let tables = version.fragment.tables.values();
                let sizes =
                    tables.map(|table| RetainedVersion::count_own_bytes(table, &current_ids));
                usage.byte_count += file.byte_count + sizes.sum::<u64>();
            }
        }
        usages
    }
}

/// Whether the retained `version` has each of `tables`, without a corrupted segment.
pub(crate) fn has_tables(version: &Fragment, tables: &[TableId]) -> bool {
    let is_intact = |table: &Arc<Table>| !table.list_segments().any(Segment::is_corrupted);
    tables.iter().all(|id| version.tables.get(id).is_some_and(is_intact))
}

pub(crate) fn find_fragment(copy: &LocalCopy, id: SnapshotId) -> Result<Fragment> {
    let fragment = copy.read_state().retained_versions.get(&id).map(|item| item.fragment.clone());
    fragment.ok_or_else(|| create_refusal(format!("this copy lacks the snapshot {id:?}")))
}
