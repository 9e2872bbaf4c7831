//! The writes since a section file was built, by section.
//!
//! The rows that the file and a snapshot both have are validated as equal, so two sets of row ids
//! determine those writes. Each query after a write repeats this, so it reads and decodes only what
//! has changed since the last one.

use std::collections::BTreeSet;
use std::iter::successors;
use std::sync::Arc;

use cutwise_holders::KeyCode;
use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_types::Result;
use foldhash::HashMap;
use roaring::RoaringTreemap;
use serde::Serialize;

use super::added_rows::AddedRows;
use super::layout::SectionFile;
use crate::runs::ModelFragment;
use crate::wire::Version;

/// Ascending ids of deleted rows, each with its section.
pub struct DeletedRows {
    sections: Vec<(u64, u32)>,
    _reservation: Reservation,
}

#[derive(Default, Serialize)]
pub struct SectionChange {
    /// In ascending order.
    pub deleted_row_ids: Vec<u64>,
    /// The sum of the hashes of the added runs.
    added_digest: u128,
    /// The variables that join the boundary, because another section or node may have them.
    pub opened_codes: BTreeSet<KeyCode>,
    /// Those of the changes of its children.
    child_versions: Vec<(u32, Version)>,
}

pub struct Changes {
    /// Has every ancestor of a changed section.
    pub sections: HashMap<u32, SectionChange>,
    added_blocks: Vec<Arc<AddedRows>>,
    _reservation: Reservation,
}

impl Changes {
    /// `row_ids` are those of `fragment`.
    pub fn find(
        file: &SectionFile,
        fragment: ModelFragment<'_>,
        row_ids: &RoaringTreemap,
        shared_codes: &[KeyCode],
        memory: &MemoryBudget,
    ) -> Result<Self> {
        let mut sections = HashMap::<u32, SectionChange>::default();
        let deleted_rows = file.locate_deleted_rows(&(&file.footer.row_ids - row_ids), memory)?;
        let reservation = memory.reserve(size_of_val(&deleted_rows.sections[..]))?;
        for rows in deleted_rows.sections.chunk_by(|left, right| left.1 == right.1) {
            let change = sections.entry(rows[0].1).or_default();
            change.deleted_row_ids.extend(rows.iter().map(|row| row.0));
        }
        let snapshot = &fragment.snapshot.select_row_ids(&(row_ids - &file.footer.row_ids));
        let added_blocks =
            file.assign_added_rows(ModelFragment { snapshot, ..fragment }, memory)?;
        let (mut locator, mut opened_codes) = (file.open_variable_locator(), Vec::new());
        for &code in shared_codes {
            opened_codes.extend(locator.find_section(code)?.map(|section| (section, code)));
        }
        for block in &added_blocks {
            for runs in &block.sections {
                let digest = &mut sections.entry(runs.section).or_default().added_digest;
                *digest = digest.wrapping_add(runs.digest);
            }
            opened_codes.extend(&block.opened_codes);
        }
        let get_parent = |&section: &u32| file.get_section(section).parent;
        for (section, code) in opened_codes {
            for ancestor in successors(Some(section), get_parent) {
                sections.entry(ancestor).or_default().opened_codes.insert(code);
            }
        }
        // A parent has a greater index than its children.
        let mut pending = BTreeSet::from_iter(sections.keys().copied());
        while let Some(section) = pending.pop_first() {
            if let Some(parent) = get_parent(&section) {
                let version = Version::from_content(&sections[&section]);
                sections.entry(parent).or_default().child_versions.push((section, version));
                pending.insert(parent);
            }
        }
        Ok(Self { sections, added_blocks, _reservation: reservation })
    }

    pub fn iterate_added_runs(&self, section: u32) -> impl Iterator<Item = &[u8]> {
        self.added_blocks.iter().filter_map(move |block| block.find_runs(section))
    }
}

impl SectionFile {
    fn locate_deleted_rows(
        &self,
        row_ids: &RoaringTreemap,
        memory: &MemoryBudget,
    ) -> Result<Arc<DeletedRows>> {
        let reservation = memory.reserve(size_of::<(u64, u32)>() * row_ids.len() as usize)?;
        let known = self.deleted_rows.lock().clone();
        let mut known = known.as_ref().map_or(&[][..], |rows| &rows.sections).iter().peekable();
        let mut row_map = self.footer.row_sections.open_reader(&self.content);
        let mut sections = Vec::with_capacity(row_ids.len() as usize);
        for row_id in row_ids {
            while known.next_if(|row| row.0 < row_id).is_some() {}
            sections.push(match known.next_if(|row| row.0 == row_id) {
                Some(&row) => row,
                None => (row_id, row_map.find_range(row_id as i64)?),
            });
        }
        let rows = Arc::new(DeletedRows { sections, _reservation: reservation });
        *self.deleted_rows.lock() = Some(rows.clone());
        Ok(rows)
    }
}
