//! Percentiles without sorting: each group's values are kept as integers, and selected by rank.
//!
//! One pass appends each value to the last page of its group. At the end a group's pages are copied
//! together, which fits the cache. journal/design/percentile-selection.md has the measurements.

use std::sync::Arc;

use cutwise_encoding::IntegerMapping;
use cutwise_types::simd::{fold_slice, map_checked_pairs, map_slice, test_any};
use cutwise_types::{Batch, Column, ColumnData, Result, Value, is_negative_zero};

use super::distribution::PercentileFold;
use crate::stream::CHUNK_ROW_COUNT;
use crate::{LocalContext, Reservation};

const PAGE_BYTES: usize = 256;

/// An integer that orders as the value that it stands for.
pub(super) trait Key: Copy + Default + Ord + Into<i64> {
    const PAGE_LENGTH: usize = PAGE_BYTES / size_of::<Self>();

    /// Returns the mapping and the base for values like those of `column`.
    fn choose_encoding(column: &Column) -> Option<(IntegerMapping, i64)>;

    /// Returns `None` unless each of `integers` less `base` fits.
    fn narrow_integers(integers: Vec<i64>, base: i64) -> Option<Vec<Self>>;
}

impl Key for i32 {
    fn choose_encoding(column: &Column) -> Option<(IntegerMapping, i64)> {
        let (mapping, integers) = IntegerMapping::map_column(column)?;
        Some((mapping, *integers.first()?))
    }

    fn narrow_integers(integers: Vec<i64>, base: i64) -> Option<Vec<Self>> {
        let (min, max) =
            (base.saturating_add(Self::MIN.into()), base.saturating_add(Self::MAX.into()));
        map_checked_pairs(&integers, &integers, move |integer, _| {
            (integer.wrapping_sub(base) as Self, (integer < min) | (integer > max))
        })
    }
}

impl Key for i64 {
    fn choose_encoding(column: &Column) -> Option<(IntegerMapping, i64)> {
        match column.data {
            ColumnData::Float(_) => Some((IntegerMapping::DoubleBits, 0)),
            _ => Some((IntegerMapping::map_column(column)?.0, 0)),
        }
    }

    fn narrow_integers(integers: Vec<i64>, _: i64) -> Option<Vec<Self>> {
        Some(integers)
    }
}

pub(super) struct ValueBuffer<'a, T> {
    context: &'a LocalContext,
    /// A key plus the base is the value's integer in the mapping. `None` while there are no values.
    encoding: Option<(IntegerMapping, i64)>,
    /// Is given if the values are intervals, whose lengths `encoding` applies to.
    has_days: Option<bool>,
    keys: Vec<T>,
    page_groups: Vec<u32>,
    /// For each group, the index after its last key, or zero.
    ends: Vec<u32>,
    reservation: Reservation,
}

impl<'a, T: Key> ValueBuffer<'a, T> {
    pub fn new(context: &'a LocalContext) -> Self {
        let reservation = context.resources.memory.create_reservation();
        Self {
            context,
            encoding: None,
            has_days: None,
            keys: Vec::new(),
            page_groups: Vec::new(),
            ends: Vec::new(),
            reservation,
        }
    }

    /// `values` has no NULL. Returns false, and adds nothing, if they do not fit `T` or the memory.
    pub fn try_add(&mut self, groups: &[u32], group_count: usize, values: &Column) -> bool {
        let (has_days, values) = match &values.data {
            ColumnData::Interval { has_days, lengths } => {
                (Some(*has_days), &ColumnData::Integer(lengths.clone()).into())
            }
            _ => (None, values),
        };
        if self.encoding.is_some() && has_days != self.has_days {
            return false;
        }
        self.has_days = has_days;
        self.encoding = self.encoding.or_else(|| T::choose_encoding(values));
        let keys = self
            .encoding
            .and_then(|(mapping, base)| T::narrow_integers(encode_values(mapping, values)?, base));
        let max_page_count = groups.len().min(group_count + groups.len() / T::PAGE_LENGTH);
        let Some(keys) = keys.filter(|_| self.try_reserve(max_page_count * PAGE_BYTES)) else {
            return false;
        };
        self.ends.resize(group_count, 0);
        if let [end] = &mut self.ends[..] {
            self.keys.truncate(*end as usize);
            self.keys.extend(keys);
            *end = self.keys.len() as u32;
            self.page_groups.resize(self.keys.len().div_ceil(T::PAGE_LENGTH), 0);
            self.keys.resize(self.page_groups.len() * T::PAGE_LENGTH, T::default());
            return true;
        }
        // The stores miss the cache. In a loop of their own, they overlap.
        let (ends, mut indexes) = (self.ends.as_mut_slice(), vec![0; groups.len()]);
        for (&group, index) in groups.iter().zip(&mut indexes) {
            let end = &mut ends[group as usize];
            if (*end as usize).is_multiple_of(T::PAGE_LENGTH) {
                *end = (self.page_groups.len() * T::PAGE_LENGTH) as u32;
                self.page_groups.push(group);
            }
            *index = *end;
            *end += 1;
        }
        self.keys.resize(self.page_groups.len() * T::PAGE_LENGTH, T::default());
        let pages = self.keys.as_mut_slice();
        indexes.into_iter().zip(keys).for_each(|(index, key)| pages[index as usize] = key);
        true
    }

    /// Passes the values to `consume` with their groups.
    pub fn drain_values(self, consume: &mut dyn FnMut(&[u32], Batch) -> Result<()>) -> Result<()> {
        let (mut groups, mut keys) = (Vec::new(), Vec::new());
        for (page, &group) in self.page_groups.iter().enumerate() {
            keys.extend_from_slice(self.get_page(page));
            groups.resize(keys.len(), group);
            if keys.len() + T::PAGE_LENGTH > CHUNK_ROW_COUNT || page + 1 == self.page_groups.len() {
                self.context.check_cancellation()?;
                consume(&groups, Batch::new(vec![Arc::new(self.decode_keys(&keys))], keys.len()))?;
                (groups, keys) = (Vec::new(), Vec::new());
            }
        }
        Ok(())
    }

    /// Returns each fold's results for the groups, or `None` if the largest group exceeds the memory.
    pub fn select_percentiles(
        &mut self,
        folds: &mut [PercentileFold],
        is_descending: bool,
        group_count: usize,
    ) -> Result<Option<Vec<Column>>> {
        let mut page_starts = vec![0; group_count + 1];
        self.page_groups.iter().for_each(|&group| page_starts[group as usize] += 1);
        let max_page_count = page_starts.iter().copied().max().unwrap_or(0);
        if group_count > 1 && !self.try_reserve(max_page_count * PAGE_BYTES) {
            return Ok(None);
        }
        (1..=group_count).for_each(|group| page_starts[group] += page_starts[group - 1]);
        let mut pages = vec![0u32; if group_count > 1 { self.page_groups.len() } else { 0 }];
        for (page, &group) in self.page_groups[..pages.len()].iter().enumerate().rev() {
            page_starts[group as usize] -= 1;
            pages[page_starts[group as usize]] = page as u32;
        }
        let mut results = vec![vec![Value::Null; group_count]; folds.len()];
        let mut keys = Vec::new();
        for (group, &end) in self.ends.iter().enumerate().filter(|(_, end)| **end > 0) {
            self.context.check_cancellation()?;
            keys.clear();
            if group_count == 1 {
                keys = std::mem::take(&mut self.keys);
            } else {
                for &page in &pages[page_starts[group]..page_starts[group + 1]] {
                    keys.extend_from_slice(
                        &self.keys[page as usize * T::PAGE_LENGTH..][..T::PAGE_LENGTH],
                    );
                }
            }
            keys.truncate(
                keys.len() - ((end as usize).next_multiple_of(T::PAGE_LENGTH) - end as usize),
            );
            let ranks = list_ranks(folds, is_descending, keys.len())?;
            let values = self.select_values(&mut keys, &ranks);
            let results = results.iter_mut().map(|results| &mut results[group]);
            finish_folds(folds, is_descending, keys.len(), (&ranks, &values), results)?;
        }
        Ok(Some(results.into_iter().map(Column::from_values).collect()))
    }

    /// Returns the values with the ascending `ranks` among `keys`, which it reorders.
    fn select_values(&self, keys: &mut [T], ranks: &[usize]) -> Column {
        let mut selected = Vec::with_capacity(ranks.len());
        select_keys(keys, 0, ranks, &mut selected);
        let mut values = self.decode_keys(&selected);
        // As in a sort, 0 represents -0 if the group has both.
        if let ColumnData::Float(floats) = &mut values.data
            && floats.iter().any(|&value| is_negative_zero(value))
            && keys.chunks(CHUNK_ROW_COUNT).any(|keys| {
                matches!(self.decode_keys(keys).data, ColumnData::Float(floats) if test_any(&floats, |value| value.to_bits() == 0))
            })
        {
            floats.iter_mut().for_each(|value| *value += 0.0);
        }
        values
    }

    fn get_page(&self, page: usize) -> &[T] {
        let (start, end) =
            (page * T::PAGE_LENGTH, self.ends[self.page_groups[page] as usize] as usize);
        &self.keys[start..end.min(start + T::PAGE_LENGTH)]
    }

    fn decode_keys(&self, keys: &[T]) -> Column {
        let (mapping, base) = self.encoding.expect("the buffer has values");
        let integers = map_slice(keys, move |key| match mapping {
            IntegerMapping::DoubleBits => flip_negative_bits(base + key.into()),
            _ => base + key.into(),
        });
        match self.has_days {
            Some(has_days) => ColumnData::Interval { has_days, lengths: integers }.into(),
            None => mapping.restore_values(integers).into(),
        }
    }

    /// Returns false unless the stored keys and `byte_count` further bytes fit the memory.
    fn try_reserve(&mut self, byte_count: usize) -> bool {
        let limits = &self.context.resources.limits;
        let max_bytes = limits
            .resident_bytes
            .clamp(limits.batch_row_count.min(1 << 16) * PAGE_BYTES, u32::MAX as usize);
        let byte_count = byte_count + self.page_groups.len() * (PAGE_BYTES + 2 * size_of::<u32>());
        byte_count <= self.reservation.get_byte_count()
            || byte_count <= max_bytes
                && self.context.try_resize_reservation(
                    &mut self.reservation,
                    byte_count + byte_count / 16,
                    limits.table_bytes,
                )
    }
}

/// Starts a group of `value_count` values, and returns the ascending ranks that `folds` need.
pub(super) fn list_ranks(
    folds: &mut [PercentileFold],
    is_descending: bool,
    value_count: usize,
) -> Result<Vec<usize>> {
    let mut ranks = Vec::new();
    for fold in folds {
        let positions = fold.list_positions(value_count as u64)?;
        ranks.extend(positions.map(|position| get_rank(position, is_descending, value_count)));
    }
    ranks.sort_unstable();
    ranks.dedup();
    Ok(ranks)
}

/// Sets each fold's entry of `results`, given the `values` at the `ranks` of [`list_ranks`].
pub(super) fn finish_folds<'r>(
    folds: &mut [PercentileFold],
    is_descending: bool,
    value_count: usize,
    (ranks, values): (&[usize], &Column),
    results: impl Iterator<Item = &'r mut Value>,
) -> Result<()> {
    for (fold, result) in folds.iter_mut().zip(results) {
        *result = fold.finish_with_values(|position| {
            values.get_value(
                ranks
                    .partition_point(|&rank| rank < get_rank(position, is_descending, value_count)),
            )
        })?;
    }
    Ok(())
}

fn get_rank(position: u64, is_descending: bool, value_count: usize) -> usize {
    if is_descending { value_count - 1 - position as usize } else { position as usize }
}

/// Returns integers in the order of `values`, or `None` unless `mapping` represents them all.
fn encode_values(mapping: IntegerMapping, values: &Column) -> Option<Vec<i64>> {
    match (mapping, &values.data) {
        (IntegerMapping::DoubleBits, ColumnData::Float(values)) => {
            Some(map_slice(values, |value| {
                flip_negative_bits(if value.is_nan() { f64::NAN } else { value }.to_bits() as i64)
            }))
        }
        (IntegerMapping::RealBits, _) => None,
        _ => mapping.try_map_values(&values.data),
    }
}

/// Converts the bits of a double to an integer with the same order, and back.
#[inline(always)]
fn flip_negative_bits(bits: i64) -> i64 {
    bits ^ ((bits >> 63) as u64 >> 1) as i64
}

/// Appends the keys with the ascending `ranks` to `output`. The least key has `first_rank`.
pub(super) fn select_keys<T: Key>(
    keys: &mut [T],
    first_rank: usize,
    ranks: &[usize],
    output: &mut Vec<T>,
) {
    let middle = ranks.len().saturating_sub(1) / 2;
    match *ranks {
        [] => {}
        [rank] if rank == first_rank => output.push(fold_slice(keys, keys[0], T::min)),
        _ => {
            let (lower, key, higher) = keys.select_nth_unstable(ranks[middle] - first_rank);
            select_keys(lower, first_rank, &ranks[..middle], output);
            output.push(*key);
            select_keys(higher, ranks[middle] + 1, &ranks[middle + 1..], output);
        }
    }
}
