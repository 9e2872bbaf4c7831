//! Proves that the rows of a snapshot equal those with the same row ids in a section file.
//!
//! Row ids alone do not: a fragment that continues from a backup or from a lagging copy gives used
//! ids to other rows. A part that the file was built from is recognized by its content hash. The
//! rows of any other part, such as the output of a compaction, are compared with the file's, once.

use std::collections::{BTreeMap, BTreeSet};

use cutwise_runtime::{
    MemoryBudget, Reservation, check_cancellation, encode_message, yield_if_preempted,
};
use cutwise_segment::{Part, SnapshotVersion, TableSnapshot};
use cutwise_types::Result;
use roaring::RoaringTreemap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::layout::SectionFile;
use crate::runs::{ModelFragment, Run, decode_runs};

/// At most this many rows are recent, and one in [`ROWS_PER_RECENT_ROW`].
const MAX_RECENT_ROW_COUNT: u64 = 1 << 17;
const ROWS_PER_RECENT_ROW: u64 = 32;

/// The hashes of a file's last rows. Compactions soon merge them, and if updates wrote them, comparing
/// them with the file would read every section.
pub struct RecentRows {
    first_row_id: u64,
    /// By ascending row id.
    hashes: Vec<(u64, u128)>,
    _reservation: Reservation,
}

impl RecentRows {
    pub fn new(row_ids: &RoaringTreemap, memory: &MemoryBudget) -> Result<Self> {
        let count = MAX_RECENT_ROW_COUNT.min(row_ids.len() / ROWS_PER_RECENT_ROW);
        Ok(Self {
            first_row_id: row_ids.select(row_ids.len() - count).unwrap_or(u64::MAX),
            hashes: Vec::with_capacity(count as usize),
            _reservation: memory.reserve(size_of::<(u64, u128)>() * count as usize)?,
        })
    }

    /// Takes runs in ascending order.
    pub fn add_run(&mut self, run: &Run<'_>) {
        if run.first_row_id >= self.first_row_id {
            self.hashes.extend(hash_rows(run, |_| true));
        }
    }

    fn contains_row(&self, row: &(u64, u128)) -> bool {
        self.hashes.binary_search(row).is_ok()
    }
}

/// By [`identify_part`], the ids of the part's rows that have been compared with the file's.
pub type ComparedRows = BTreeMap<SnapshotVersion, RoaringTreemap>;

/// Identifies the ids and values of all rows of `part`, whichever of them are deleted.
pub fn identify_part(part: &Part) -> SnapshotVersion {
    Part { deleted: None, ..part.clone() }.compute_version()
}

impl SectionFile {
    /// Whether each live row of `fragment` whose id is in this file has the same values there.
    pub fn matches_rows(&self, fragment: ModelFragment<'_>) -> Result<bool> {
        let mut earlier = self.compared_rows.lock().clone();
        let (mut compared, mut pending_ids) = (ComparedRows::new(), RoaringTreemap::new());
        let parts = fragment.snapshot.parts.iter();
        for part in parts.take_while(|part| Some(part.first_row_id) <= self.footer.row_ids.max()) {
            let version = identify_part(part);
            if !self.footer.source_parts.contains(&version) {
                let live_ids = TableSnapshot { parts: vec![part.clone()] }.list_live_row_ids();
                let earlier_ids = earlier.remove(&version).unwrap_or_default();
                let new_ids = (live_ids & &self.footer.row_ids) - &earlier_ids;
                pending_ids |= &new_ids;
                compared.insert(version, earlier_ids | new_ids);
            }
        }
        let is_equal = self.compare_rows(fragment, &pending_ids)?;
        if is_equal {
            *self.compared_rows.lock() = compared;
        }
        Ok(is_equal)
    }

    fn compare_rows(&self, fragment: ModelFragment<'_>, row_ids: &RoaringTreemap) -> Result<bool> {
        let (mut snapshot_digest, mut file_digest, mut sections) = (0, 0, BTreeSet::new());
        let mut row_sections = self.footer.row_sections.open_reader(&self.content);
        let (snapshot, mut older_ids) =
            (&fragment.snapshot.select_row_ids(row_ids), RoaringTreemap::new());
        ModelFragment { snapshot, ..fragment }.visit_runs(|run| {
            for row @ (row_id, hash) in hash_rows(run, |_| true) {
                if !self.recent_rows.as_ref().is_some_and(|recent| recent.contains_row(&row)) {
                    sections.insert(row_sections.find_range(row_id as i64)?);
                    older_ids.insert(row_id);
                    snapshot_digest = hash.wrapping_add(snapshot_digest);
                }
            }
            Ok(())
        })?;
        for section in sections {
            yield_if_preempted();
            check_cancellation()?;
            let runs = self.get_section(section).read_runs(&self.content)?.concat();
            decode_runs(&runs, |run| {
                for (_, hash) in hash_rows(run, |row_id| older_ids.contains(row_id)) {
                    file_digest = hash.wrapping_add(file_digest);
                }
                Ok(())
            })?;
        }
        Ok(snapshot_digest == file_digest)
    }
}

/// Returns the id of each selected row of `run`, and a hash of its id and its values.
fn hash_rows(
    run: &Run<'_>,
    is_selected: impl Fn(u64) -> bool,
) -> impl Iterator<Item = (u64, u128)> {
    let mut scope_hash = None;
    let rows = run.weights.iter().enumerate().zip(run.first_row_id..);
    rows.filter(move |&(_, row_id)| is_selected(row_id)).map(move |((index, weight), row_id)| {
        let seed = *scope_hash
            .get_or_insert_with(|| xxh3_64(&encode_message(&(run.factor_id, &run.names[..]))));
        let states = &run.states[index * run.names.len()..][..run.names.len()];
        (row_id, xxh3_128_with_seed(&encode_message(&(row_id, states, weight)), seed))
    })
}
