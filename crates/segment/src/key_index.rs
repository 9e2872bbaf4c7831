//! A map from the hashes of a segment's keys to the blocks that hold them.
//!
//! The high bits of a hash select a page. A page is a sorted list of 32-bit entries, each the next
//! 24 bits of a hash and a block index. journal/design/key-indexes.md has the measurements.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_disk::FileReader;
use cutwise_types::{Column, Error, Result, hash_rows};

use crate::Segment;

const HEADER: &[u8; 5] = b"CWKI\x01";
/// The header is followed by the logarithm of the page count.
const DIRECTORY_OFFSET: usize = HEADER.len() + 1;
/// For each page: the number of entries up to its end, and its checksum.
const DIRECTORY_ENTRY_BYTES: usize = 8;
const ENTRY_BYTES: usize = 4;
const BLOCK_BITS: u32 = 8;
pub(crate) const MAX_INDEXED_BLOCK_COUNT: usize = 1 << BLOCK_BITS;
/// An absent key matches an entry with a probability of at most `ENTRIES_PER_PAGE` in 2^24.
const ENTRIES_PER_PAGE: usize = 128;
const MAX_PAGE_BITS: u32 = 20;

/// The distinct [`hash_rows`] of some keys, in ascending order.
pub struct KeyHashes(Vec<u64>);

impl KeyHashes {
    pub fn new(mut hashes: Vec<u64>) -> Self {
        hashes.sort_unstable();
        hashes.dedup();
        Self(hashes)
    }

    pub(crate) fn contains(&self, hash: u64) -> bool {
        self.0.binary_search(&hash).is_ok()
    }
}

/// Cloning is cheap.
#[derive(Clone)]
pub struct KeyIndex {
    file: Arc<dyn FileReader>,
    page_bits: u32,
    /// Makes the checksums fail for another segment, other columns or another page count.
    checksum_seed: u32,
}

impl KeyIndex {
    /// Indexes `columns` of `segment`, deleted rows included. Calls `check_progress` for each block.
    pub fn encode(
        segment: &Segment,
        columns: &[usize],
        check_progress: impl Fn() -> Result<()>,
    ) -> Result<Bytes> {
        if !segment.can_index(columns) {
            return Err(Error::internal(format!(
                "cannot index columns {columns:?} of {segment:?}"
            )));
        }
        let readers = columns.iter().filter_map(|&column| segment.open_column(column).transpose());
        let readers = readers.collect::<Result<Vec<_>>>()?;
        let page_bits = segment.row_count().div_ceil(ENTRIES_PER_PAGE).next_power_of_two().ilog2();
        let mut pages = vec![Vec::new(); 1 << page_bits];
        for block_index in 0..segment.block_count() {
            check_progress()?;
            let keys = readers.iter().map(|reader| reader.read_block(block_index));
            let keys = keys.collect::<Result<Vec<Column>>>()?;
            for hash in hash_rows(&keys, keys[0].len()) {
                let (page_index, fingerprint) = split_hash(hash, page_bits);
                pages[page_index].push(fingerprint << BLOCK_BITS | block_index as u32);
            }
        }

        let checksum_seed = compute_checksum_seed(segment, columns, page_bits);
        let mut output = [HEADER.as_slice(), &[page_bits as u8]].concat();
        let mut entries = Vec::with_capacity(segment.row_count() * ENTRY_BYTES);
        for (page_index, mut page) in pages.into_iter().enumerate() {
            check_progress()?;
            page.sort_unstable();
            page.dedup();
            let start = entries.len();
            entries.extend(page.into_iter().flat_map(u32::to_le_bytes));
            let checksum = compute_checksum(checksum_seed, page_index, &entries[start..]);
            output.extend(((entries.len() / ENTRY_BYTES) as u32).to_le_bytes());
            output.extend(checksum.to_le_bytes());
        }
        output.extend(entries);
        Ok(output.into())
    }

    /// Reads only the header. Each page is verified whenever it is read.
    pub fn open(bytes: Bytes, segment: &Segment, columns: &[usize]) -> Result<Self> {
        Self::open_file(Arc::new(bytes), segment, columns)
    }

    /// As [`Self::open`].
    pub fn open_file(
        file: Arc<dyn FileReader>,
        segment: &Segment,
        columns: &[usize],
    ) -> Result<Self> {
        let header = file.read_range(0..file.get_length().min(DIRECTORY_OFFSET))?;
        let page_bits = header.strip_prefix(HEADER).and_then(<[u8]>::first).copied().map(u32::from);
        let page_bits = page_bits.filter(|&bits| bits <= MAX_PAGE_BITS).ok_or_else(|| {
            Error::corrupted(format!("a key index of segment {} has no header", segment.id()))
        })?;
        let checksum_seed = compute_checksum_seed(segment, columns, page_bits);
        Ok(Self { file, page_bits, checksum_seed })
    }

    /// Checks every page against its checksum.
    pub fn verify(&self) -> Result<()> {
        (0..1 << self.page_bits).try_for_each(|page_index| self.read_page(page_index).map(drop))
    }

    /// Returns, in ascending order, a superset of the blocks that hold one of the keys.
    pub(crate) fn find_blocks(&self, hashes: &KeyHashes) -> Result<Vec<usize>> {
        let split = |hash: &u64| split_hash(*hash, self.page_bits);
        let get_fingerprint = |entry: &[u8; ENTRY_BYTES]| u32::from_le_bytes(*entry) >> BLOCK_BITS;
        let mut has_match = [false; MAX_INDEXED_BLOCK_COUNT];
        for page_hashes in hashes.0.chunk_by(|left, right| split(left).0 == split(right).0) {
            let page = self.read_page(split(&page_hashes[0]).0)?;
            let page = page.as_chunks().0;
            for (_, fingerprint) in page_hashes.iter().map(split) {
                let start = page.partition_point(|entry| get_fingerprint(entry) < fingerprint);
                page[start..]
                    .iter()
                    .take_while(|entry| get_fingerprint(entry) == fingerprint)
                    .for_each(|entry| has_match[usize::from(entry[0])] = true);
            }
        }
        Ok((0..has_match.len()).filter(|&block_index| has_match[block_index]).collect())
    }

    fn read_page(&self, page_index: usize) -> Result<Bytes> {
        let get_offset = |page_index: usize| DIRECTORY_OFFSET + page_index * DIRECTORY_ENTRY_BYTES;
        let first_offset = get_offset(page_index.saturating_sub(1));
        let directory = self.file.read_range(first_offset..get_offset(page_index + 1))?;
        let words = directory.as_chunks().0;
        let read_word = |index: usize| u32::from_le_bytes(words[index]);
        let get_end = |word_index| {
            get_offset(1 << self.page_bits) + read_word(word_index) as usize * ENTRY_BYTES
        };
        let start = if page_index == 0 { get_offset(1 << self.page_bits) } else { get_end(0) };
        let page = self.file.read_range(start..get_end(words.len() - 2))?;
        if compute_checksum(self.checksum_seed, page_index, &page) != read_word(words.len() - 1) {
            let message = format!("checksum mismatch in page {page_index} of a key index");
            return Err(Error::corrupted(message));
        }
        Ok(page)
    }
}

/// Returns the page index and the fingerprint.
fn split_hash(hash: u64, page_bits: u32) -> (usize, u32) {
    let prefix = hash >> (u32::BITS - page_bits);
    ((prefix >> u32::BITS) as usize, prefix as u32 >> BLOCK_BITS)
}

fn compute_checksum_seed(segment: &Segment, columns: &[usize], page_bits: u32) -> u32 {
    crc32fast::hash(format!("{} {columns:?} {page_bits}", segment.id()).as_bytes())
}

fn compute_checksum(seed: u32, page_index: usize, page: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(seed ^ page_index as u32);
    hasher.update(page);
    // A zeroed directory must not describe valid empty pages.
    hasher.finalize().max(1)
}
