//! A sorted map from integers to sections, in pages of a file.

use bytes::Bytes;
use cutwise_runtime::{MemoryBudget, reserve_huge_pages};
use cutwise_types::Result;
use serde::{Deserialize, Serialize};

use super::file::{Extent, FileContent, FileWriter};

const ENTRY_BYTES: usize = 12;
const PAGE_BYTES: usize = 256 * ENTRY_BYTES;

/// The first key and the location of each page.
#[derive(Default, Serialize, Deserialize)]
pub struct KeyMap(Vec<(i64, Extent)>);

/// Up to 256 consecutive keys of one section.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Entry {
    first_key: i64,
    /// The section, above a byte with the number of further keys.
    value: u32,
}

impl Entry {
    fn new(first_key: i64, section: u32) -> Self {
        assert!(section < 1 << 24, "a fragment has fewer than 2^24 sections");
        Self { first_key, value: section << 8 }
    }

    fn decode(&[key @ .., a, b, c, d]: &[u8; ENTRY_BYTES]) -> Self {
        Self { first_key: i64::from_le_bytes(key), value: u32::from_le_bytes([a, b, c, d]) }
    }

    fn get_section(self) -> u32 {
        self.value >> 8
    }

    fn get_last_key(self) -> i64 {
        self.first_key.wrapping_add((self.value as u8).into())
    }
}

impl KeyMap {
    /// Writes the section of each distinct key. Without `is_exact`, only [`KeyMapReader::find_range`] works.
    pub fn write_unordered(
        file: &mut FileWriter<'_>,
        pairs: impl Iterator<Item = (i64, u32)>,
        is_exact: bool,
        memory: &MemoryBudget,
    ) -> Result<Self> {
        let max_count = pairs.size_hint().1.unwrap_or(0);
        // The sort takes half as much again.
        let _reservation = memory.reserve(max_count * ENTRY_BYTES * 3 / 2)?;
        let mut entries = Vec::<Entry>::new();
        reserve_huge_pages(&mut entries, max_count);
        for (key, section) in pairs {
            match entries.last_mut() {
                Some(last)
                    if (last.get_section(), last.get_last_key().checked_add(1))
                        == (section, Some(key))
                        && last.value as u8 != u8::MAX =>
                {
                    last.value += 1;
                }
                _ => entries.push(Entry::new(key, section)),
            }
        }
        // This sort merges ascending runs, and serial keys form a few.
        entries.sort_by_key(|entry| entry.first_key);
        let mut writer = KeyMapWriter::default();
        for entry in entries {
            if is_exact || entry.get_section() != writer.last_section {
                writer.add_entry(file, entry)?;
            }
        }
        writer.finish_map(file)
    }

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
        Ok(self
            .find_entry(key)?
            .filter(|entry| key <= entry.get_last_key())
            .map(Entry::get_section))
    }

    /// Returns the section of the greatest key up to `key`, or 0 if there is none.
    pub fn find_range(&mut self, key: i64) -> Result<u32> {
        Ok(self.find_entry(key)?.map_or(0, Entry::get_section))
    }

    fn find_entry(&mut self, key: i64) -> Result<Option<Entry>> {
        let page_count = self.pages.partition_point(|page| page.0 <= key);
        let Some((page_key, extent)) = self.pages[..page_count].last() else { return Ok(None) };
        if self.page_key != Some(*page_key) {
            (self.page, self.page_key) = (extent.read_bytes(self.file)?, Some(*page_key));
        }
        let entries = self.page.as_chunks().0;
        let count = entries.partition_point(|entry| Entry::decode(entry).first_key <= key);
        Ok(entries[..count].last().map(Entry::decode))
    }
}

/// Takes keys in ascending order.
#[derive(Default)]
pub struct KeyMapWriter {
    map: KeyMap,
    page: Vec<u8>,
    last_section: u32,
}

impl KeyMapWriter {
    #[inline]
    fn add_entry(&mut self, file: &mut FileWriter<'_>, entry: Entry) -> Result<()> {
        self.page.extend(entry.first_key.to_le_bytes());
        self.page.extend(entry.value.to_le_bytes());
        self.last_section = entry.get_section();
        if self.page.len() == PAGE_BYTES { self.write_page(file) } else { Ok(()) }
    }

    /// For [`KeyMapReader::find_range`]. Consecutive keys of one section share an entry.
    #[inline]
    pub fn add_range(&mut self, file: &mut FileWriter<'_>, key: i64, section: u32) -> Result<()> {
        if section == self.last_section {
            return Ok(());
        }
        self.add_entry(file, Entry::new(key, section))
    }

    pub fn finish_map(mut self, file: &mut FileWriter<'_>) -> Result<KeyMap> {
        self.write_page(file)?;
        Ok(self.map)
    }

    fn write_page(&mut self, file: &mut FileWriter<'_>) -> Result<()> {
        if let Some(first_entry) = self.page.first_chunk() {
            self.map
                .0
                .push((Entry::decode(first_entry).first_key, file.append_extent(&self.page)?));
            self.page.clear();
        }
        Ok(())
    }
}
