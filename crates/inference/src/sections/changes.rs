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
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::added_rows::AddedRows;
use super::layout::SectionFile;
use crate::runs::ModelFragment;

/// Ascending ids of deleted rows, each with its section.
pub struct DeletedRows {
    sections: Vec<(u64, u32)>,
    _reservation: Reservation,
}

pub struct Changes {
    /// For each section, a hash of its changes and of those of its descendants, or 0 without any.
    digests: Vec<u128>,
    deleted_rows: Arc<DeletedRows>,
    added_blocks: Vec<Arc<AddedRows>>,
    /// By section, the variables that join its boundary, because another section or node may have them.
    opened_codes: HashMap<u32, BTreeSet<KeyCode>>,
    _reservation: Reservation,
}

/// Separates the kinds of terms of a digest.
enum Term {
    DeletedRow,
    OpenedCode,
    Child,
}

fn hash_term(term: Term, value: u128) -> u128 {
    xxh3_128_with_seed(&value.to_le_bytes(), term as u64)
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
        let reservation = memory.reserve(size_of::<u128>() * file.footer.sections.len())?;
        let mut digests = vec![0u128; file.footer.sections.len()];
        let mut add_term = |section: u32, hash| {
            digests[section as usize] = digests[section as usize].wrapping_add(hash);
        };
        let deleted_rows = file.locate_deleted_rows(&(&file.footer.row_ids - row_ids), memory)?;
        for &(row_id, section) in &deleted_rows.sections {
            add_term(section, hash_term(Term::DeletedRow, row_id.into()));
        }
        let snapshot = &fragment.snapshot.select_row_ids(&(row_ids - &file.footer.row_ids));
        let added_blocks =
            file.assign_added_rows(ModelFragment { snapshot, ..fragment }, memory)?;
        let (mut locator, mut openings) = (file.open_variable_locator(), Vec::new());
        for &code in shared_codes {
            openings.extend(locator.find_section(code)?.map(|section| (section, code)));
        }
        for block in &added_blocks {
            block.sections.iter().for_each(|runs| add_term(runs.section, runs.digest));
            openings.extend(&block.opened_codes);
        }
        let mut opened_codes = HashMap::<u32, BTreeSet<KeyCode>>::default();
        for (section, code) in openings {
            for ancestor in successors(Some(section), |&section| file.get_section(section).parent) {
                if opened_codes.entry(ancestor).or_default().insert(code) {
                    add_term(ancestor, hash_term(Term::OpenedCode, code as u128));
                }
            }
        }
        // A parent has a greater index than its children.
        for (section, layout) in file.footer.sections.iter().enumerate() {
            if let (Some(parent), digest @ 1..) = (layout.parent, digests[section]) {
                let hash = hash_term(Term::Child, digest.wrapping_add(section as u128));
                digests[parent as usize] = digests[parent as usize].wrapping_add(hash);
            }
        }
        Ok(Self { digests, deleted_rows, added_blocks, opened_codes, _reservation: reservation })
    }

    pub fn get_digest(&self, section: u32) -> u128 {
        self.digests[section as usize]
    }

    /// In ascending order.
    pub fn list_deleted_row_ids(&self, section: u32) -> Vec<u64> {
        let rows = self.deleted_rows.sections.iter().filter(|row| row.1 == section);
        if self.get_digest(section) == 0 { Vec::new() } else { rows.map(|row| row.0).collect() }
    }

    pub fn get_opened_codes(&self, section: u32) -> &BTreeSet<KeyCode> {
        self.opened_codes.get(&section).unwrap_or(const { &BTreeSet::new() })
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
