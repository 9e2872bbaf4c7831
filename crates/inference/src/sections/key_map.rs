//! A sorted map from integers to sections, in pages of a file.

use bytes::Bytes;
use cutwise_types::Result;
use serde::{Deserialize, Serialize};

use super::file::{Extent, FileContent, FileWriter};

const ENTRY_BYTES: usize = 12;
const PAGE_BYTES: usize = 256 * ENTRY_BYTES;

/// The first key and the location of each page.
#[derive(Default, Serialize, Deserialize)]
pub struct KeyMap(Vec<(i64, Extent)>);

impl KeyMap {
    pub fn open_reader<'a>(&'a self, file: &'a FileContent) -> KeyMapReader<'a> {
        KeyMapReader { pages: &self.0, file, page_key: None, page: Bytes::new() }
    }
}

/// Keeps the last page, so ascending keys read each page once.
pub struct KeyMapReader<'a> {
    pages: &'a [(i64, Extent)],
    file: &'a FileContent,
    /// The first key of `page`.
    page_key: Option<i64>,
    page: Bytes,
}

impl KeyMapReader<'_> {
    pub fn find_exact(&mut self, key: i64) -> Result<Option<u32>> {
        Ok(self.find_entry(key)?.filter(|entry| entry.0 == key).map(|entry| entry.1))
    }

    /// Returns the section of the greatest key up to `key`, or 0 if there is none.
    pub fn find_range(&mut self, key: i64) -> Result<u32> {
        Ok(self.find_entry(key)?.map_or(0, |entry| entry.1))
    }

    fn find_entry(&mut self, key: i64) -> Result<Option<(i64, u32)>> {
        let page_count = self.pages.partition_point(|page| page.0 <= key);
        let Some((page_key, extent)) = self.pages[..page_count].last() else { return Ok(None) };
        if self.page_key != Some(*page_key) {
            (self.page, self.page_key) = (extent.read_bytes(self.file)?, Some(*page_key));
        }
        let entries = self.page.as_chunks().0;
        let count = entries.partition_point(|entry| decode_entry(entry).0 <= key);
        Ok(entries[..count].last().map(decode_entry))
    }
}

fn decode_entry(&[key @ .., a, b, c, d]: &[u8; ENTRY_BYTES]) -> (i64, u32) {
    (i64::from_le_bytes(key), u32::from_le_bytes([a, b, c, d]))
}

/// Takes keys in ascending order.
#[derive(Default)]
pub struct KeyMapWriter {
    map: KeyMap,
    page: Vec<u8>,
    last_section: u32,
}

impl KeyMapWriter {
    /// For [`KeyMap::find_exact`].
    pub fn add_exact(&mut self, file: &mut FileWriter<'_>, key: i64, section: u32) -> Result<()> {
        self.page.extend(key.to_le_bytes());
        self.page.extend(section.to_le_bytes());
        self.last_section = section;
        if self.page.len() == PAGE_BYTES { self.write_page(file) } else { Ok(()) }
    }

    /// For [`KeyMap::find_range`]. Consecutive keys of one section share an entry.
    pub fn add_range(&mut self, file: &mut FileWriter<'_>, key: i64, section: u32) -> Result<()> {
        if section == self.last_section { Ok(()) } else { self.add_exact(file, key, section) }
    }

    pub fn finish_map(mut self, file: &mut FileWriter<'_>) -> Result<KeyMap> {
        self.write_page(file)?;
        Ok(self.map)
    }

    fn write_page(&mut self, file: &mut FileWriter<'_>) -> Result<()> {
        if let Some(first_entry) = self.page.first_chunk() {
            self.map.0.push((decode_entry(first_entry).0, file.append_extent(&self.page)?));
            self.page.clear();
        }
        Ok(())
    }
}
