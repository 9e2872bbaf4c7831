//! Proves that the rows of a snapshot equal those with the same row ids in a section file.
//!
//! Row ids alone do not: a fragment that continues from a backup or from a lagging copy gives used
//! ids to other rows. A part that the file was built from is recognized by its content hash. The
//! rows of any other part, such as the output of a compaction, are compared with the file's, once.
//! Those rows may be in all sections, so the file has a digest for each range of row ids.

use std::collections::{BTreeMap, BTreeSet};

use cutwise_runtime::{check_cancellation, yield_if_preempted};
use cutwise_segment::{Part, SnapshotVersion, TableSnapshot};
use cutwise_types::{Result, combine_hashes, hash_text, mix_bits};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::layout::SectionFile;
use crate::runs::{ModelFragment, Run, decode_runs};

const RANGE_ID_COUNT: u64 = 1024;

/// For each range of row ids that has rows, its first id and the sum of their hashes.
#[derive(Default, Serialize, Deserialize)]
pub struct RangeDigests(Vec<(u64, u64)>);

impl RangeDigests {
    /// Takes runs in ascending order.
    #[inline]
    pub fn add_run(&mut self, run: &Run<'_>) {
        for (row_id, hash) in hash_rows(run) {
            let first_id = row_id - row_id % RANGE_ID_COUNT;
            match self.0.last_mut() {
                Some(last) if last.0 == first_id => last.1 = last.1.wrapping_add(hash),
                _ => self.0.push((first_id, hash)),
            }
        }
    }

    fn find_digest(&self, first_id: u64) -> u64 {
        self.0.binary_search_by_key(&first_id, |range| range.0).map_or(0, |index| self.0[index].1)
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
        let (snapshot, mut digests) =
            (&fragment.snapshot.select_row_ids(row_ids), RangeDigests::default());
        ModelFragment { snapshot, ..fragment }.visit_runs(|run| {
            digests.add_run(run);
            Ok(())
        })?;
        // The ranges' other rows, which have been deleted or are in other parts, make up the difference.
        let (mut difference, mut other_ids) = (0u64, RoaringTreemap::new());
        for (first_id, digest) in digests.0 {
            let file_digest = self.footer.range_digests.find_digest(first_id);
            difference = difference.wrapping_add(file_digest).wrapping_sub(digest);
            other_ids.insert_range(first_id..first_id + RANGE_ID_COUNT);
        }
        let other_ids = (other_ids & &self.footer.row_ids) - row_ids;
        let mut row_sections = self.footer.row_sections.open_reader(&self.content);
        let mut ids_by_section = BTreeMap::<u32, BTreeSet<u64>>::new();
        for row_id in other_ids {
            ids_by_section
                .entry(row_sections.find_range(row_id as i64)?)
                .or_default()
                .insert(row_id);
        }
        for (section, ids) in ids_by_section {
            yield_if_preempted();
            check_cancellation()?;
            decode_runs(&self.get_section(section).read_runs(&self.content)?.concat(), |run| {
                if ids.range(run.list_row_ids()).next().is_some() {
                    let rows = hash_rows(run).filter(|(row_id, _)| ids.contains(row_id));
                    difference = rows.fold(difference, |sum, (_, hash)| sum.wrapping_sub(hash));
                }
                Ok(())
            })?;
        }
        Ok(difference == 0)
    }
}

/// Returns the id of each row of `run`, and a hash of its id and its values.
#[inline]
fn hash_rows(run: &Run<'_>) -> impl Iterator<Item = (u64, u64)> {
    let scope_hash = run
        .names
        .iter()
        .map(|name| hash_text(name))
        .fold(mix_bits(run.factor_id as u64), combine_hashes);
    run.weights.iter().enumerate().zip(run.first_row_id..).map(move |((index, weight), row_id)| {
        let states = &run.states[index * run.names.len()..][..run.names.len()];
        let hash = states
            .iter()
            .map(|&state| state as u64)
            .fold(combine_hashes(scope_hash, row_id), combine_hashes);
        (row_id, combine_hashes(hash, weight.to_bits()))
    })
}
