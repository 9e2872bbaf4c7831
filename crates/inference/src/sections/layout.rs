//! The content of a section file, and what a process remembers about it.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_holders::KeyCode;
use cutwise_runtime::decode_message;
use cutwise_segment::SnapshotVersion;
use cutwise_types::Result;
use parking_lot::Mutex;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::added_rows::AddedBlocks;
use super::changes::DeletedRows;
use super::file::{Extent, FileContent, read_footer};
use super::key_map::{KeyMap, KeyMapReader};
use super::summaries::ChangedSummaries;
use super::validation::{ComparedRows, RangeDigests};
use crate::wire::Version;

#[derive(Serialize, Deserialize)]
pub struct Footer {
    pub column_indexes: [usize; 4],
    pub row_ids: RoaringTreemap,
    /// The parts that the rows were read from.
    pub source_parts: BTreeSet<SnapshotVersion>,
    pub range_digests: RangeDigests,
    /// By level, so a parent follows its children.
    pub sections: Vec<SectionLayout>,
    /// The sections without a parent.
    pub roots: Vec<u32>,
    /// For each level, by the code of each variable that only one of its sections has, and several
    /// of each lower level.
    pub variable_sections: Vec<KeyMap>,
    pub factor_sections: KeyMap,
    pub row_sections: KeyMap,
}

/// A section has either rows or children.
#[derive(Serialize, Deserialize)]
pub struct SectionLayout {
    pub runs: Vec<Extent>,
    pub children: Vec<u32>,
    pub parent: Option<u32>,
    /// The codes of the boundary variables, in ascending order.
    pub boundary: Extent,
    /// `None` if the section or a descendant is invalid. A query then compiles it, and reports the error.
    pub summary: Option<Extent>,
}

impl SectionLayout {
    pub fn read_runs(&self, content: &FileContent) -> Result<Vec<Bytes>> {
        self.runs.iter().map(|extent| extent.read_bytes(content)).collect()
    }

    pub fn read_boundary(&self, content: &FileContent) -> Result<Vec<KeyCode>> {
        decode_message(&self.boundary.read_bytes(content)?)
    }
}

pub struct SectionFile {
    pub content: FileContent,
    pub footer: Footer,
    /// Covers the checksums of all extents.
    pub version: Version,
    pub compared_rows: Mutex<ComparedRows>,
    /// Those of the last snapshot.
    pub deleted_rows: Mutex<Option<Arc<DeletedRows>>>,
    pub added_blocks: Mutex<AddedBlocks>,
    /// Of [`Attempt::FIRST`](crate::query::Attempt::FIRST).
    pub changed_summaries: Arc<ChangedSummaries>,
}

impl SectionFile {
    pub fn open(content: FileContent) -> Result<Self> {
        let (footer, footer_bytes) = read_footer(&content)?;
        Ok(Self {
            content,
            footer,
            version: Version::from_content(&footer_bytes),
            compared_rows: Mutex::default(),
            deleted_rows: Mutex::default(),
            added_blocks: Mutex::default(),
            changed_summaries: Arc::default(),
        })
    }

    pub fn get_section(&self, section: u32) -> &SectionLayout {
        &self.footer.sections[section as usize]
    }

    pub fn open_variable_locator(&self) -> VariableLocator<'_> {
        let maps = self.footer.variable_sections.iter();
        VariableLocator(maps.map(|map| map.open_reader(&self.content)).collect())
    }
}

pub struct VariableLocator<'a>(Vec<KeyMapReader<'a>>);

impl VariableLocator<'_> {
    /// Returns the lowest section that has all factors of the file with the variable `code`.
    pub fn find_section(&mut self, code: KeyCode) -> Result<Option<u32>> {
        self.0.iter_mut().find_map(|map| map.find_exact(code).transpose()).transpose()
    }
}
