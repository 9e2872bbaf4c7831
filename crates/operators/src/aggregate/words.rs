//! The counts and sums of all groups, as one table of 64-bit words with a row for each group.
//!
//! One pass over a chunk updates all words of a group, which share cache lines. No addition is
//! checked: the table bounds each word's growth, and moves large words aside before they can
//! overflow. journal/design/exact-sums.md has the measurements.

use std::mem::MaybeUninit;
use std::ops::{Deref, DerefMut, Range};

use cutwise_types::simd::{fold_slice, map_indexed, prefetch_value, run_vectorized};

use super::limbs::Factors;
use crate::relation::find_long_runs;
use crate::stream::CHUNK_ROW_COUNT;

/// The addends of this many rows stay in the L1 cache. A power of two would map them to few sets.
pub(super) const BLOCK_LENGTH: usize = 288;
/// The largest magnitude of an addend. Those of a chunk sum to less than [`CARRY_THRESHOLD`].
pub(super) const MAX_ADDEND: u64 = 1 << 47;
const CARRY_THRESHOLD: u64 = 1 << 61;
/// The most words that one loop updates. The compiler transposes more addends slowly.
const MAX_PASS_WIDTH: usize = 4;
/// With few groups, each addition would wait for an earlier one's store. So each group then has
/// this many copies of its words, which the rows use in turn.
const LANE_COUNT: usize = 4;
const MIN_ROWS_PER_LANE: usize = 16;
/// The rows of a larger table are requested before their update.
const MAX_CACHED_BYTES: usize = 128 << 10;

/// The addends of one word for consecutive rows.
pub(super) type Block = [i64; BLOCK_LENGTH];
type WriteAddends = dyn Fn(Range<usize>, &mut [Block]);

/// Starts at a cache line, so that no vector load or store spans two.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Aligned<T>(T);

const WORDS_PER_LINE: usize = 8;

/// Whole cache lines of words.
#[derive(Default)]
pub(crate) struct AlignedWords(Vec<Aligned<[i64; WORDS_PER_LINE]>>);

impl AlignedWords {
    pub fn create_zeros(word_count: usize) -> Self {
        let mut words = Self::default();
        words.resize(word_count);
        words
    }

    /// Rounds `word_count` up to whole lines. New words are zero.
    pub fn resize(&mut self, word_count: usize) {
        self.0.resize(word_count.div_ceil(WORDS_PER_LINE), Aligned([0; WORDS_PER_LINE]));
    }
}

impl Deref for AlignedWords {
    type Target = [i64];

    fn deref(&self) -> &[i64] {
        // SAFETY: a line is as large as its alignment, so the lines have no padding.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), self.0.len() * WORDS_PER_LINE) }
    }
}

impl DerefMut for AlignedWords {
    fn deref_mut(&mut self) -> &mut [i64] {
        let word_count = self.len();
        // SAFETY: as in `deref`.
        unsafe { std::slice::from_raw_parts_mut(self.0.as_mut_ptr().cast(), word_count) }
    }
}

#[derive(Default)]
pub(super) struct WordTable {
    /// Row-major, with `stride` words for each of `group_count` groups.
    values: AlignedWords,
    group_count: usize,
    stride: usize,
    /// Includes the words that `values` does not have yet.
    words: Vec<Word>,
}

#[derive(Default)]
struct Word {
    /// No group's value has a greater magnitude.
    bound: u64,
    /// What was moved out of each group's value. It is empty for most queries.
    carries: Vec<i128>,
}

impl WordTable {
    /// Returns the index of a new word, which is zero in each group.
    pub fn allocate_word(&mut self) -> usize {
        self.words.push(Word::default());
        self.words.len() - 1
    }

    pub fn estimate_bytes(&self) -> usize {
        let carry_bytes = self.words.iter().map(|word| size_of_val(word.carries.as_slice()));
        size_of_val(&*self.values) + carry_bytes.sum::<usize>()
    }

    /// Call this before reading the totals of `group_count` groups.
    pub fn resize_groups(&mut self, group_count: usize) {
        let word_count = self.words.len();
        // Padding aligns each pass. It would enlarge a narrow row by too much.
        let alignment = if word_count < WORDS_PER_LINE - 1 { 1 } else { MAX_PASS_WIDTH };
        let stride = word_count.next_multiple_of(alignment);
        if stride > self.stride && !self.values.is_empty() {
            let mut values = AlignedWords::create_zeros(self.group_count * stride);
            for (row, old_row) in values.chunks_exact_mut(stride).zip(self.iterate_rows()) {
                row[..self.stride].copy_from_slice(old_row);
            }
            self.values = values;
        }
        (self.group_count, self.stride) = (group_count, stride);
        self.values.resize(group_count * stride);
    }

    fn iterate_rows(&self) -> impl Iterator<Item = &[i64]> {
        self.values[..self.group_count * self.stride].chunks_exact(self.stride)
    }

    #[inline]
    pub fn get_total(&self, group: usize, word: usize) -> i128 {
        i128::from(self.values[group * self.stride + word])
            + self.words[word].carries.get(group).unwrap_or(&0)
    }

    /// Returns the total of each group, or `None` if one may exceed 64 bits.
    pub fn list_totals(&self, word: usize) -> Option<Vec<i64>> {
        let rows = self.iterate_rows();
        self.words[word].carries.is_empty().then(|| rows.map(|row| row[word]).collect())
    }

    /// Makes each word safe for additions whose magnitudes sum to its entry of `growths`.
    fn reserve_growths(&mut self, growths: &[u64]) {
        let may_overflow = |(word, growth): (&Word, &u64)| word.bound + growth > i64::MAX as u64;
        if self.words.iter().zip(growths).any(may_overflow) {
            self.move_carries();
        }
        self.words.iter_mut().zip(growths).for_each(|(word, growth)| word.bound += growth);
    }

    /// One pass serves all words, because a large table is not in the cache.
    fn move_carries(&mut self) {
        self.words.iter_mut().for_each(|word| word.bound = 0);
        let rows = self.values[..self.group_count * self.stride].chunks_exact_mut(self.stride);
        for (group, row) in rows.enumerate() {
            for (value, word) in row.iter_mut().zip(&mut self.words) {
                if value.unsigned_abs() > CARRY_THRESHOLD {
                    word.carries.resize(self.group_count, 0);
                    word.carries[group] += i128::from(std::mem::take(value));
                }
                word.bound = word.bound.max(value.unsigned_abs());
            }
        }
    }
}

/// What the rows of a chunk add to some words.
struct Term {
    words: Vec<usize>,
    max_addend: u64,
    write_addends: Box<WriteAddends>,
}

/// Collects the terms of rows with the same groups, and adds them together in [`Self::finish`].
pub(super) struct Adder<'a> {
    pub table: &'a mut WordTable,
    pub groups: &'a [u32],
    pub group_count: usize,
    pub factors: Factors,
    terms: Vec<Term>,
}

impl<'a> Adder<'a> {
    pub fn new(table: &'a mut WordTable, groups: &'a [u32], group_count: usize) -> Self {
        Self { table, groups, group_count, factors: Factors::default(), terms: Vec::new() }
    }

    /// Returns an adder for other rows, whose groups are `groups`.
    pub fn select_rows<'b>(&'b mut self, groups: &'b [u32]) -> Adder<'b> {
        Adder::new(self.table, groups, self.group_count)
    }

    /// `write_addends(rows, blocks)` writes the addends of `rows` to the start of one block for each
    /// of `words`. Their magnitudes are at most `max_addend`, and that at most [`MAX_ADDEND`].
    pub fn add_term(
        &mut self,
        words: Vec<usize>,
        max_addend: u64,
        write_addends: impl Fn(Range<usize>, &mut [Block]) + 'static,
    ) {
        assert!(max_addend <= MAX_ADDEND, "max_addend {max_addend} can overflow a word");
        self.terms.push(Term { words, max_addend, write_addends: Box::new(write_addends) });
    }

    /// Adds one of `addends` for each row to `word`.
    pub fn add_integers(&mut self, word: usize, max_addend: u64, addends: Vec<i64>) {
        self.add_term(vec![word], max_addend, move |rows, blocks| {
            blocks[0][..rows.len()].copy_from_slice(&addends[rows]);
        });
    }

    /// Adds one to `word` for each row, unless it `is_skipped`.
    pub fn count_rows(&mut self, word: usize, is_skipped: Option<&[bool]>) {
        let is_skipped = is_skipped.map(<[bool]>::to_vec);
        self.add_term(vec![word], 1, move |rows, blocks| match &is_skipped {
            Some(flags) => {
                let flags = &flags[rows];
                write_pairs(&mut blocks[0], flags, flags, |is_skipped, _| (!is_skipped).into());
            }
            // Only this term writes to its block.
            None if rows.start == 0 => blocks[0].fill(1),
            None => {}
        });
    }

    pub fn has_term(&self, word: usize) -> bool {
        self.terms.iter().any(|term| term.words.contains(&word))
    }

    pub fn finish(mut self) {
        if self.terms.is_empty() {
            return;
        }
        self.table.resize_groups(self.group_count);
        self.terms.sort_by_key(|term| term.words[0]);
        let words = Vec::from_iter(self.terms.iter().flat_map(|term| term.words.iter().copied()));
        let mut addends = AlignedWords::create_zeros(BLOCK_LENGTH * words.len());
        let (blocks, _) = addends.as_chunks_mut::<BLOCK_LENGTH>();
        for start in (0..self.groups.len()).step_by(CHUNK_ROW_COUNT) {
            let groups = &self.groups[start..self.groups.len().min(start + CHUNK_ROW_COUNT)];
            let mut growths = vec![0; self.table.words.len()];
            for term in &self.terms {
                let growth = term.max_addend * groups.len() as u64;
                term.words.iter().for_each(|&word| growths[word] += growth);
            }
            self.table.reserve_growths(&growths);
            let mut writer = ChunkWriter::new(groups, &words, self.table);
            for offset in (0..groups.len()).step_by(BLOCK_LENGTH) {
                let rows = offset..groups.len().min(offset + BLOCK_LENGTH);
                let mut later_blocks = &mut *blocks;
                for term in &self.terms {
                    let term_blocks;
                    (term_blocks, later_blocks) = later_blocks.split_at_mut(term.words.len());
                    (term.write_addends)(start + rows.start..start + rows.end, term_blocks);
                }
                writer.add_blocks(rows, blocks);
            }
            writer.finish();
        }
    }
}

/// Writes `combine(left[row], right[row])` to the start of `block`.
#[inline]
pub(super) fn write_pairs<L: Copy, R: Copy>(
    block: &mut Block,
    left: &[L],
    right: &[R],
    combine: impl Fn(L, R) -> i64,
) {
    run_vectorized(
        #[inline(always)]
        move || {
            for ((addend, &left), &right) in block.iter_mut().zip(left).zip(right) {
                *addend = combine(left, right);
            }
        },
    );
}

/// Adds the blocks of one chunk by the method that suits its groups.
struct ChunkWriter<'a> {
    groups: &'a [u32],
    words: &'a [usize],
    table: &'a mut WordTable,
    method: Method,
}

enum Method {
    Scatter,
    /// The end of each run of one group, from the current run on, in descending order.
    Runs(Vec<u32>),
    /// `lanes` has each row's index into `values`, a table whose first group is `first_group`.
    Lanes {
        first_group: u32,
        lanes: Vec<u32>,
        values: Vec<i64>,
    },
}

impl<'a> ChunkWriter<'a> {
    fn new(groups: &'a [u32], words: &'a [usize], table: &'a mut WordTable) -> Self {
        let widen_range = |(min, max): (u32, u32), group: u32| (min.min(group), max.max(group));
        let (first_group, last_group) = fold_slice(groups, (u32::MAX, 0), widen_range);
        let lane_count = LANE_COUNT * ((last_group - first_group) as usize + 1);
        let method = if first_group == last_group {
            Method::Runs(vec![groups.len() as u32])
        } else if let Some(mut ends) = find_long_runs(groups) {
            ends.reverse();
            Method::Runs(ends)
        } else if MIN_ROWS_PER_LANE * lane_count <= groups.len() {
            let select_lane = |(row, &group): (u32, _)| {
                (group - first_group) * LANE_COUNT as u32 + row % LANE_COUNT as u32
            };
            let lanes = (0..groups.len() as u32).zip(groups).map(select_lane).collect();
            Method::Lanes { first_group, lanes, values: vec![0; lane_count * words.len()] }
        } else {
            Method::Scatter
        };
        Self { groups, words, table, method }
    }

    fn add_blocks(&mut self, rows: Range<usize>, mut blocks: &[Block]) {
        let WordTable { values, stride, .. } = self.table;
        match &mut self.method {
            Method::Scatter => {
                for words in self.words.chunk_by(|left, right| left + 1 == *right) {
                    let word_blocks;
                    (word_blocks, blocks) = blocks.split_at(words.len());
                    let groups = &self.groups[rows.clone()];
                    scatter_blocks(&mut values[words[0]..], *stride, groups, word_blocks);
                }
            }
            Method::Lanes { lanes, values, .. } => {
                scatter_blocks(values, blocks.len(), &lanes[rows], blocks);
            }
            Method::Runs(ends) => {
                let mut start = rows.start;
                while start < rows.end {
                    let end = ends
                        .pop_if(|end| *end as usize <= rows.end)
                        .map_or(rows.end, |end| end as usize);
                    let totals = &mut values[self.groups[start] as usize * *stride..];
                    for (&word, block) in self.words.iter().zip(blocks) {
                        let addends = &block[start - rows.start..end - rows.start];
                        totals[word] += fold_slice(addends, 0, i64::wrapping_add);
                    }
                    start = end;
                }
            }
        }
    }

    fn finish(self) {
        let Method::Lanes { first_group, values, .. } = self.method else { return };
        for (lane, addends) in values.chunks(self.words.len()).enumerate() {
            let start = (first_group as usize + lane / LANE_COUNT) * self.table.stride;
            for (word, addend) in self.words.iter().zip(addends) {
                self.table.values[start + word] += addend;
            }
        }
    }
}

/// Adds `blocks[word][row]` to `values[groups[row] * stride + word]`.
fn scatter_blocks(values: &mut [i64], stride: usize, groups: &[u32], blocks: &[Block]) {
    for (index, blocks) in blocks.chunks(MAX_PASS_WIDTH).enumerate() {
        let scatter = match blocks.len() {
            1 => scatter_words::<1>,
            2 => scatter_words::<2>,
            3 => scatter_words::<3>,
            _ => scatter_words::<MAX_PASS_WIDTH>,
        };
        scatter(&mut values[index * MAX_PASS_WIDTH..], stride, groups, blocks);
    }
}

fn scatter_words<const WIDTH: usize>(
    values: &mut [i64],
    stride: usize,
    groups: &[u32],
    blocks: &[Block],
) {
    let blocks: &[Block; WIDTH] = blocks.try_into().expect("each word has a block");
    run_vectorized(
        #[inline(always)]
        move || {
            let last_group = groups.iter().fold(0, |last, &group| group.max(last)) as usize;
            assert!(last_group * stride + WIDTH <= values.len(), "group {last_group} has no words");
            if size_of_val(values) > MAX_CACHED_BYTES {
                // The transposition hides these loads.
                groups.iter().for_each(|&group| prefetch_value(values, group as usize * stride));
            }
            // With a row's addends side by side, one vector instruction adds them.
            let rows = &mut Aligned([MaybeUninit::<[i64; WIDTH]>::uninit(); BLOCK_LENGTH]).0;
            for (row, addends) in rows.iter_mut().enumerate() {
                addends.write(std::array::from_fn(|word| blocks[word][row]));
            }
            map_indexed(
                &groups[..groups.len().min(BLOCK_LENGTH)],
                #[inline(always)]
                |row, group| {
                    let start = group * stride;
                    // SAFETY: the first loop wrote all rows, and the assertion covers every group.
                    let (addends, totals) = unsafe {
                        (
                            rows.get_unchecked(row).assume_init(),
                            values.get_unchecked_mut(start..start + WIDTH),
                        )
                    };
                    let sums: [i64; WIDTH] =
                        std::array::from_fn(|word| totals[word].wrapping_add(addends[word]));
                    totals.copy_from_slice(&sums);
                },
            );
        },
    );
}
