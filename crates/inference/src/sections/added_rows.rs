//! Assigns the rows that a section file lacks to its sections.
//!
//! They grow until the file is built again, so the result is kept for each block of row ids, and a
//! query decodes only the blocks that changed since the last one.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use cutwise_holders::{KeyCode, compute_text_code};
use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_segment::{BLOCK_ROW_COUNT, Part, PartRows, SnapshotVersion, TableSnapshot};
use cutwise_types::Result;
use itertools::Itertools;
use roaring::RoaringBitmap;
use xxhash_rust::xxh3::xxh3_128;

use super::layout::SectionFile;
use crate::runs::ModelFragment;

/// The blocks are kept while they take at most the memory limit divided by this.
const MEMORY_DIVISOR: usize = 32;

/// By the version of the block's live rows.
pub type AddedBlocks = BTreeMap<SnapshotVersion, Arc<AddedRows>>;

pub struct AddedRows {
    /// Encoded runs. Each joins the section of its `factor_id`, so a factor is never in two sections.
    runs: Vec<u8>,
    /// In ascending order of sections.
    pub sections: Vec<SectionRuns>,
    /// The variables that `runs` bring to another section than the file has them in, with both sections.
    pub opened_codes: Vec<(u32, KeyCode)>,
    reservation: Reservation,
}

pub struct SectionRuns {
    pub section: u32,
    /// The sum of the hashes of the runs.
    pub digest: u128,
    range: Range<usize>,
}

impl AddedRows {
    pub fn find_runs(&self, section: u32) -> Option<&[u8]> {
        let index = self.sections.binary_search_by_key(&section, |runs| runs.section).ok()?;
        Some(&self.runs[self.sections[index].range.clone()])
    }
}

impl SectionFile {
    /// `fragment` must have only rows that this file lacks.
    pub fn assign_added_rows(
        &self,
        fragment: ModelFragment<'_>,
        memory: &MemoryBudget,
    ) -> Result<Vec<Arc<AddedRows>>> {
        let (known, mut blocks) = (self.added_blocks.lock().clone(), Vec::new());
        for part in &fragment.snapshot.parts {
            for start in (0..part.row_count()).step_by(BLOCK_ROW_COUNT) {
                let rows = start..part.row_count().min(start + BLOCK_ROW_COUNT);
                let Some(block) = select_block(part, rows) else { continue };
                let (version, snapshot) =
                    (block.compute_version(), &TableSnapshot { parts: vec![block] });
                let rows = match known.get(&version) {
                    Some(rows) => rows.clone(),
                    None => {
                        Arc::new(self.assign_block(ModelFragment { snapshot, ..fragment }, memory)?)
                    }
                };
                blocks.push((version, rows));
            }
        }
        let byte_count: usize =
            blocks.iter().map(|(_, rows)| rows.reservation.get_byte_count()).sum();
        let is_kept = byte_count <= memory.get_limit_bytes() / MEMORY_DIVISOR;
        *self.added_blocks.lock() = blocks.iter().filter(|_| is_kept).cloned().collect();
        Ok(blocks.into_iter().map(|(_, rows)| rows).collect())
    }

    fn assign_block(
        &self,
        fragment: ModelFragment<'_>,
        memory: &MemoryBudget,
    ) -> Result<AddedRows> {
        let mut factor_map = self.footer.factor_sections.open_reader(&self.content);
        let (mut runs_by_section, mut occurrences) = (BTreeMap::new(), Vec::new());
        fragment.visit_runs(|run| {
            let section = factor_map.find_range(run.factor_id)?;
            let (bytes, digest) = runs_by_section.entry(section).or_insert((Vec::new(), 0u128));
            let length = run.encode_into(bytes);
            *digest = digest.wrapping_add(xxh3_128(&bytes[bytes.len() - length..]));
            occurrences.extend(run.names.iter().map(|name| (compute_text_code(name), section)));
            Ok(())
        })?;
        let (mut runs, mut sections, mut opened_codes) = (Vec::new(), Vec::new(), Vec::new());
        for (section, (bytes, digest)) in runs_by_section {
            sections.push(SectionRuns {
                section,
                digest,
                range: runs.len()..runs.len() + bytes.len(),
            });
            runs.extend(bytes);
        }
        let (mut locator, mut boundaries) = (self.open_variable_locator(), BTreeMap::new());
        for (code, section) in occurrences.into_iter().sorted_unstable().dedup() {
            let file_section = locator.find_section(code)?;
            if file_section == Some(section) {
                continue;
            }
            let boundary = match boundaries.entry(section) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    entry.insert(self.get_section(section).read_boundary(&self.content)?)
                }
            };
            if boundary.binary_search(&code).is_err() {
                opened_codes.extend(file_section.into_iter().chain([section]).zip([code; 2]));
            }
        }
        let byte_count = runs.len() + size_of_val(&sections[..]) + size_of_val(&opened_codes[..]);
        Ok(AddedRows { runs, sections, opened_codes, reservation: memory.reserve(byte_count)? })
    }
}

/// Returns `None` if none of `rows` is live. A batch is sliced, because its version covers all its rows.
fn select_block(part: &Part, rows: Range<usize>) -> Option<Part> {
    let PartRows::Memory(batch) = &part.rows else {
        let mut indexes = RoaringBitmap::new();
        indexes.insert_range(rows.start as u32..rows.end as u32);
        return part.select_live_rows(&indexes);
    };
    let block = Part {
        first_row_id: part.get_row_id(rows.start),
        rows: PartRows::Memory(batch.slice(rows.clone())),
        deleted: None,
    };
    match part.find_live_rows(rows) {
        Some(live_rows) => block.select_live_rows(&live_rows.into_iter().collect()),
        None => Some(block),
    }
}
