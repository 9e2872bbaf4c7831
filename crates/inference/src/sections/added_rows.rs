//! Assigns the rows that a section file lacks to its sections.
//!
//! They grow until the file is built again, so the result is kept for each block of row ids, and a
//! query decodes only the blocks that changed since the last one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cutwise_holders::{KeyCode, compute_text_code};
use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_segment::{BLOCK_ROW_COUNT, Part, PartRows, SnapshotVersion, TableSnapshot};
use cutwise_types::Result;
use roaring::RoaringBitmap;

use super::build::SectionFile;
use crate::runs::ModelFragment;

/// The blocks are kept while they take at most the memory limit divided by this.
const MEMORY_DIVISOR: usize = 32;
const RUN_OVERHEAD_BYTES: usize = 48;

/// By the version of the block's live rows.
pub type AddedBlocks = BTreeMap<SnapshotVersion, Arc<AddedRows>>;

pub struct AddedRows {
    /// Encoded runs. Each joins the section of its `factor_id`, so a factor is never in two sections.
    pub runs: Vec<(u32, Vec<u8>)>,
    /// Each variable of `runs` with the run's section, and with its section in the file. That is
    /// `None` for a new variable and for one on a boundary.
    pub variable_sections: Vec<(KeyCode, Option<u32>)>,
    reservation: Reservation,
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
        let [mut factor_map, mut variable_map] =
            [&self.footer.factor_sections, &self.footer.variable_sections]
                .map(|map| map.open_reader(&self.content));
        let (mut runs, mut variable_sections) = (Vec::new(), Vec::new());
        fragment.visit_runs(|run| {
            let (section, mut bytes) = (factor_map.find_range(run.factor_id)?, Vec::new());
            run.encode_into(&mut bytes);
            runs.push((section, bytes));
            variable_sections
                .extend(run.names.iter().map(|name| (compute_text_code(name), Some(section))));
            Ok(())
        })?;
        variable_sections.sort_unstable();
        variable_sections.dedup();
        for (code, section) in variable_sections.clone() {
            let file_section = variable_map.find_exact(code)?;
            variable_sections.extend((file_section != section).then_some((code, file_section)));
        }
        let run_bytes: usize =
            runs.iter().map(|(_, bytes)| RUN_OVERHEAD_BYTES + bytes.capacity()).sum();
        let reservation = memory.reserve(run_bytes + size_of_val(&variable_sections[..]))?;
        Ok(AddedRows { runs, variable_sections, reservation })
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
