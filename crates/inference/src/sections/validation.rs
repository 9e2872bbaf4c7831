//! Proves that the rows of a snapshot equal those with the same row ids in a section file.
//!
//! Row ids alone do not: a fragment that continues from a backup or from a lagging copy gives used
//! ids to other rows. A part that the file was built from is recognized by its content hash. The
//! rows of any other part, such as the output of a compaction, are compared with the file's, once.

use std::collections::{BTreeMap, BTreeSet};

use cutwise_runtime::{check_cancellation, encode_message, yield_if_preempted};
use cutwise_segment::{Part, SnapshotVersion, TableSnapshot};
use cutwise_types::Result;
use roaring::RoaringTreemap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::build::SectionFile;
use crate::runs::{ModelFragment, Run, decode_runs};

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
        let snapshot = &fragment.snapshot.select_row_ids(row_ids);
        ModelFragment { snapshot, ..fragment }.visit_runs(|run| {
            sections.insert(row_sections.find_range(run.first_row_id as i64)?);
            add_row_hashes(&mut snapshot_digest, run, row_ids);
            Ok(())
        })?;
        for section in sections {
            yield_if_preempted();
            check_cancellation()?;
            let runs = self.footer.sections[section as usize].runs.read_bytes(&self.content)?;
            decode_runs(&runs, |run| {
                add_row_hashes(&mut file_digest, run, row_ids);
                Ok(())
            })?;
        }
        Ok(snapshot_digest == file_digest)
    }
}

/// Adds a hash of the id and the values of each row of `run` that is in `row_ids`.
fn add_row_hashes(digest: &mut u128, run: &Run<'_>, row_ids: &RoaringTreemap) {
    let mut scope_hash = None;
    for ((index, weight), row_id) in run.weights.iter().enumerate().zip(run.first_row_id..) {
        if row_ids.contains(row_id) {
            let seed = *scope_hash
                .get_or_insert_with(|| xxh3_64(&encode_message(&(run.factor_id, &run.names[..]))));
            let states = &run.states[index * run.names.len()..][..run.names.len()];
            let row = encode_message(&(row_id, states, weight));
            *digest = digest.wrapping_add(xxh3_128_with_seed(&row, seed));
        }
    }
}
