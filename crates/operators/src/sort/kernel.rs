//! Sorts a batch in memory.
//!
//! The keys of a row form one bit string, in which each column takes only the bits that its range
//! needs. A round sorts 64-bit entries made of the next bits of that string and the row's position.
//! Only the rows that are still tied take part in the next round, and only then are later columns
//! converted.

use std::ops::Range;
use std::sync::Arc;

use cutwise_algebra::SortKey;
use cutwise_encoding::find_frame;
use cutwise_types::simd::{map_pairs, map_slice};
use cutwise_types::{Column, ColumnData, find_set_indexes};

use super::ranks::rank_values;
use crate::keys::compare_representations;

const MIN_RADIX_SORT_LENGTH: usize = 1024;
const DIGIT_BITS: u32 = 11;
/// These tell the rows of a partition apart, also if its group keys use one value in 512.
const MAX_DIGIT_COUNT: u32 = 3;

#[derive(Clone)]
pub(crate) struct SortColumn {
    pub column: Arc<Column>,
    pub is_descending: bool,
    pub nulls_first: bool,
}

/// The `bit_count` next bits of the keys of the tied rows.
struct KeyBits {
    values: Vec<u64>,
    bit_count: u32,
}

impl SortColumn {
    pub fn new(column: Arc<Column>, key: &SortKey) -> Self {
        Self { column, is_descending: key.is_descending, nulls_first: key.nulls_first }
    }

    pub fn ascending(column: Arc<Column>) -> Self {
        Self { column, is_descending: false, nulls_first: false }
    }

    /// Returns the bits for `column`, which has some of this key's rows. The first come last.
    fn convert_to_bits(&self, column: &Column) -> Vec<KeyBits> {
        let mut ranks = rank_values(column);
        if let Some(nulls) = &column.nulls {
            let filler = ranks[nulls.iter().position(|is_null| !is_null).unwrap_or(0)];
            ranks =
                map_pairs(&ranks, nulls, move |rank, is_null| if is_null { filler } else { rank })
                    .into();
        }
        let frame = find_frame(&ranks);
        let (get_offset, bit_count) =
            (frame.create_offset_function(), count_bits(frame.max_offset));
        let inversion = if self.is_descending { create_mask(bit_count) } else { 0 };
        let values = map_slice(&ranks, move |rank| get_offset(rank) ^ inversion);
        let nulls_first = self.nulls_first;
        let null_bits = column.nulls.as_ref().map(|nulls| KeyBits {
            values: map_slice(nulls, move |is_null| u64::from(is_null != nulls_first)),
            bit_count: 1,
        });
        std::iter::once(KeyBits { values, bit_count }).chain(null_bits).collect()
    }
}

fn count_bits(max_value: u64) -> u32 {
    u64::BITS - max_value.leading_zeros()
}

fn create_mask(bit_count: u32) -> u64 {
    u64::MAX.unbounded_shr(u64::BITS - bit_count)
}

/// Returns the row indexes in the order of `keys`, then of the values of `tie_breakers`, and then
/// of their representations.
pub(crate) fn sort_rows(
    keys: &[SortColumn],
    tie_breakers: &[Arc<Column>],
    row_count: usize,
) -> Vec<u32> {
    sort_first_rows(keys, tie_breakers, row_count, row_count)
}

/// Returns the first `limit` results of [`sort_rows`].
pub(super) fn sort_first_rows(
    keys: &[SortColumn],
    tie_breakers: &[Arc<Column>],
    row_count: usize,
    limit: usize,
) -> Vec<u32> {
    let mut rows: Vec<u32> = (0..row_count as u32).collect();
    let mut ties: Vec<Range<usize>> = (row_count > 1).then_some(0..row_count).into_iter().collect();
    let is_key = |column| keys.iter().any(|key| Arc::ptr_eq(&key.column, column));
    let other_columns = tie_breakers.iter().filter(|&column| !is_key(column));
    let other_keys: Vec<SortColumn> = other_columns.cloned().map(SortColumn::ascending).collect();
    let mut remaining = RemainingKeys {
        keys: keys.iter().chain(&other_keys).rev().collect(),
        bits: Vec::new(),
        is_first_round: true,
    };
    while !(ties.is_empty() || remaining.keys.is_empty() && remaining.bits.is_empty()) {
        ties = sort_tied_ranges(&mut remaining, &mut rows, &ties, limit);
    }
    let has_representations = |column: &&Arc<Column>| {
        matches!(column.data, ColumnData::Float(_) | ColumnData::Generic(_))
    };
    for column in tie_breakers.iter().rev().filter(has_representations) {
        let get_value = |row: &u32| column.get_value(*row as usize);
        for range in &ties {
            rows[range.clone()].sort_by(|left, right| {
                compare_representations(&get_value(left), &get_value(right))
            });
        }
    }
    rows.truncate(limit);
    rows
}

/// Two stacks: `bits` precede the unconverted `keys`.
struct RemainingKeys<'a> {
    keys: Vec<&'a SortColumn>,
    bits: Vec<KeyBits>,
    is_first_round: bool,
}

impl RemainingKeys<'_> {
    /// Moves bits into the positions `free_bits` of `entries`, from the top. Also returns the
    /// lowest position that was filled.
    fn fill_entries(
        &mut self,
        mut entries: Vec<u64>,
        mut free_bits: Range<u32>,
        tied_rows: &[u32],
    ) -> (Vec<u64>, u32) {
        while !free_bits.is_empty() {
            let Some(bits) = self.bits.pop() else {
                let Some(key) = self.keys.pop() else { break };
                self.bits = match self.is_first_round {
                    true => key.convert_to_bits(&key.column),
                    false => key.convert_to_bits(&key.column.take(tied_rows)),
                };
                continue;
            };
            let taken_count = bits.bit_count.min(free_bits.len() as u32);
            let (left_count, mask) = (bits.bit_count - taken_count, create_mask(taken_count));
            if taken_count > 0 {
                free_bits.end -= taken_count;
                let shift = free_bits.end;
                entries = map_pairs(&entries, &bits.values, move |entry, value| {
                    entry | (value >> left_count & mask) << shift
                });
            }
            if left_count > 0 {
                self.bits.push(KeyBits { bit_count: left_count, ..bits });
            }
        }
        self.is_first_round = false;
        (entries, free_bits.end)
    }
}

/// Sorts each of the `ties` of `rows` by the next bits. Returns the ranges that are still tied and
/// start before `limit`.
fn sort_tied_ranges(
    remaining: &mut RemainingKeys<'_>,
    rows: &mut [u32],
    ties: &[Range<usize>],
    limit: usize,
) -> Vec<Range<usize>> {
    // From the top, an entry has the index of its range, key bits, and its index in `tied_rows`.
    let range_shift = u64::BITS - count_bits(ties.len() as u64 - 1);
    let (mut tied_rows, mut positions, mut entries) = (Vec::new(), Vec::new(), Vec::new());
    for (index, range) in (0u64..).zip(ties) {
        let first_entry = index.unbounded_shl(range_shift) | tied_rows.len() as u64;
        entries.extend((0..range.len() as u64).map(|offset| first_entry + offset));
        positions.extend(range.start as u32..range.end as u32);
        tied_rows.extend_from_slice(&rows[range.clone()]);
    }
    let index_bits = count_bits(tied_rows.len() as u64 - 1);
    let (entries, key_shift) = remaining.fill_entries(entries, index_bits..range_shift, &tied_rows);
    let entries = sort_entries(entries, key_shift);
    let index_mask = create_mask(index_bits);
    let get_index = |entry: &u64| (entry & index_mask) as usize;
    for (&position, entry) in positions.iter().zip(&entries) {
        rows[position as usize] = tied_rows[get_index(entry)];
    }

    let equals_next =
        map_pairs(&entries, &entries[1..], move |left, right| (left ^ right) <= index_mask);
    let mut runs: Vec<Range<usize>> = Vec::new();
    for index in find_set_indexes(&equals_next).into_iter().map(|index| index as usize) {
        match runs.last_mut() {
            Some(run) if run.end == index + 1 => run.end += 1,
            _ if positions[index] as usize >= limit => break,
            _ => runs.push(index..index + 2),
        }
    }
    for bits in &mut remaining.bits {
        let tied_entries = runs.iter().flat_map(|run| &entries[run.clone()]);
        bits.values = tied_entries.map(|entry| bits.values[get_index(entry)]).collect();
    }
    for run in &mut runs {
        let start = positions[run.start] as usize;
        *run = start..start + run.len();
    }
    runs
}

/// Sorts by the top digits with a radix sort, and by comparison only where those leave disorder.
/// `entries` are in the order of their bits below `key_shift`.
fn sort_entries(mut entries: Vec<u64>, key_shift: u32) -> Vec<u64> {
    if entries.len() < MIN_RADIX_SORT_LENGTH || entries.is_sorted() {
        entries.sort_unstable();
        return entries;
    }
    let digit_count = (u64::BITS - key_shift).div_ceil(DIGIT_BITS).min(MAX_DIGIT_COUNT);
    let low_shift = u64::BITS - digit_count * DIGIT_BITS;
    let mut buffer = vec![0; entries.len()];
    for shift in (low_shift..u64::BITS).step_by(DIGIT_BITS as usize) {
        let get_digit = |entry: u64| (entry >> shift) as usize % (1 << DIGIT_BITS);
        let mut cursors = [0u32; 1 << DIGIT_BITS];
        entries.iter().for_each(|&entry| cursors[get_digit(entry)] += 1);
        let mut total = 0;
        for cursor in &mut cursors {
            total += std::mem::replace(cursor, total);
        }
        let output = buffer.as_mut_slice();
        for &entry in &entries {
            let position = cursors[get_digit(entry)];
            cursors[get_digit(entry)] = position + 1;
            output[position as usize] = entry;
        }
        std::mem::swap(&mut entries, &mut buffer);
    }
    let mut end = 0;
    for index in find_set_indexes(&map_pairs(&entries, &entries[1..], |left, right| left > right)) {
        let index = index as usize;
        if index >= end {
            let is_in_run = |entry: &&u64| (**entry ^ entries[index]) >> low_shift == 0;
            let start = index - entries[..index].iter().rev().take_while(is_in_run).count();
            end = index + entries[index..].iter().take_while(is_in_run).count();
            entries[start..end].sort_unstable();
        }
    }
    entries
}
