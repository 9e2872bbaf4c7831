//! The *domain* of a column: the values that it may have in some segments, each with one code.
//!
//! Code zero is NULL. An expression of one column is evaluated once for each code.

use std::sync::Arc;

use cutwise_algebra::JoinKind;
use cutwise_encoding::IntegerMapping;
use cutwise_expression::{ColumnId, Expr, evaluate, evaluate_predicate};
use cutwise_segment::{CodeReader, Segment};
use cutwise_types::simd::{map_slice, take_indexes};
use cutwise_types::{Batch, Column, ColumnData, NULL_INDEX, Result};
use hashbrown::HashMap;

use super::Dimension;
use crate::keys::{Access, ValueMap};

/// The tables of a larger domain would not stay in the cache.
const MAX_VALUE_COUNT: usize = 1 << 17;

pub(super) struct Domain {
    pub column: ColumnId,
    /// `None` for texts.
    pub mapping: Option<IntegerMapping>,
    coding: Coding,
    pub max_code: u32,
    pub has_nulls: bool,
    /// The column, and those of a dimension that it is joined with.
    ids: Vec<ColumnId>,
    /// A row for each code, once an expression has needed them. Without `has_nulls`, row zero repeats
    /// row one.
    rows: Option<Batch>,
    /// The most codes for which `rows` may be built.
    max_value_count: usize,
}

enum Coding {
    /// A code is the stored integer minus `origin`.
    Range { origin: i64 },
    /// For the hash of each dictionary, zero and the code of each entry. It is `None` if those ascend
    /// by one.
    Dictionaries { entries: Column, translations: HashMap<u128, Option<Arc<[u32]>>> },
}

/// Reads the codes of a domain from one segment.
pub(super) struct DomainReader<'a> {
    pub stored: CodeReader<'a>,
    origin: i64,
    max_code: u32,
    translation: Option<Arc<[u32]>>,
    /// The block that `codes` belongs to.
    block_index: Option<usize>,
    codes: Vec<u32>,
}

impl Domain {
    /// Covers those `segments` that store `column` as the largest one does. Decoding and evaluating a
    /// value must be repaid by many rows, so their number is limited to about `max_value_count`.
    pub fn new(
        column: ColumnId,
        segments: &[&Segment],
        max_value_count: usize,
    ) -> Result<Option<Self>> {
        let (index, max_value_count) = (column.0 as usize, max_value_count.min(MAX_VALUE_COUNT));
        let largest = segments.iter().rev().max_by_key(|segment| segment.row_count());
        let Some(first) = largest.and_then(|segment| segment.open_codes(index)) else {
            return Ok(None);
        };
        let (mapping, has_dictionary) = (first.mapping, first.has_dictionary());
        let readers = segments.iter().filter_map(|segment| segment.open_codes(index));
        let readers = readers
            .filter(|other| (other.mapping, other.has_dictionary()) == (mapping, has_dictionary));
        let coding = if has_dictionary {
            let is_small = |segment: &&Segment| {
                let sketch = segment.get_sketch(index);
                sketch.is_none_or(|sketch| sketch.estimate_count() as usize <= max_value_count)
            };
            match segments.iter().all(is_small) {
                true => unite_dictionaries([first].into_iter().chain(readers), max_value_count)?,
                false => None,
            }
        } else {
            unite_ranges(readers)
        };
        let has_nulls =
            |segment: &&Segment| segment.get_zone(index).is_some_and(|zone| zone.null_count > 0);
        Ok(coding.map(|(coding, max_code)| Self {
            column,
            mapping,
            coding,
            max_code,
            has_nulls: segments.iter().any(has_nulls),
            ids: vec![column],
            rows: None,
            max_value_count,
        }))
    }

    pub fn count_codes(&self) -> usize {
        self.max_code as usize + 1
    }

    /// Returns the stored integer that code zero would have, unless the column has dictionaries.
    pub fn get_origin(&self) -> Option<i64> {
        if let Coding::Range { origin } = self.coding { Some(origin) } else { None }
    }

    /// Adds the columns of `dimension`, and returns those `codes` that the join keeps. Returns `None` if
    /// the key cannot be evaluated, or would repeat a row.
    pub fn join_dimension(&mut self, dimension: &Dimension, codes: &[u32]) -> Option<Vec<u32>> {
        let (values, mut keys) =
            (self.evaluate_codes(&dimension.scan_key, codes)?, ValueMap::default());
        let ids = keys.map_values(&dimension.keys, Access::Insert);
        let mut key_rows = vec![NULL_INDEX; keys.len() + 1];
        let can_match =
            |&(row, _): &(u32, u32)| dimension.nulls_equal || !dimension.keys.is_null(row as usize);
        for (row, id) in (0..).zip(ids).filter(can_match) {
            let is_first = std::mem::replace(&mut key_rows[id as usize], row) == NULL_INDEX;
            (is_first || !dimension.kind.outputs_right_columns()).then_some(())?;
        }
        let mut rows = vec![NULL_INDEX; self.count_codes()];
        for (&code, id) in codes.iter().zip(keys.map_values(&values, Access::Find)) {
            rows[code as usize] = key_rows[(id as usize).min(keys.len())];
        }
        self.rows.as_mut()?.columns.extend(dimension.rows.take_or_null(&rows).columns);
        self.ids.extend(&dimension.ids);
        let is_kept = |&code: &u32| {
            dimension.kind == JoinKind::Left
                || (rows[code as usize] == NULL_INDEX) == (dimension.kind == JoinKind::Anti)
        };
        Some(codes.iter().copied().filter(is_kept).collect())
    }

    /// Returns `None` if the domain is too large.
    pub fn build_rows(&mut self) -> Option<&Batch> {
        if self.rows.is_none() && self.max_code as usize <= self.max_value_count {
            let offsets = Vec::from_iter([0].into_iter().chain(0..self.max_code));
            let data = match &self.coding {
                &Coding::Range { origin } => ColumnData::Integer(map_slice(&offsets, |offset| {
                    origin + 1 + i64::from(offset)
                })),
                Coding::Dictionaries { entries, .. } => entries.data.take(&offsets),
            };
            let data = match (self.mapping, data) {
                (Some(mapping), ColumnData::Integer(integers)) => mapping.restore_values(integers),
                (_, texts) => texts,
            };
            let nulls = (0..offsets.len()).map(|code| code == 0 && self.has_nulls).collect();
            self.rows =
                Some(Batch::new(vec![Arc::new(Column::new(data, Some(nulls)))], offsets.len()));
        }
        self.rows.as_ref()
    }

    /// Returns the value of `expr` for each of `codes`, or `None` after an error, which may come from a
    /// value that no selected row has.
    pub fn evaluate_codes(&mut self, expr: &Expr, codes: &[u32]) -> Option<Arc<Column>> {
        let rows = self.build_rows()?.take(codes);
        evaluate(expr, &self.ids, &rows).ok()
    }

    /// Returns those `codes` that satisfy `predicate`, or `None` as [`Self::evaluate_codes`] does.
    pub fn select_codes(&mut self, predicate: &Expr, codes: &[u32]) -> Option<Vec<u32>> {
        let rows = self.build_rows()?.take(codes);
        Some(take_indexes(codes, &evaluate_predicate(predicate, &self.ids, &rows).ok()?))
    }

    /// Returns the codes that a row may have, or `None` if the domain is too large.
    pub fn list_codes(&mut self) -> Option<Vec<u32>> {
        self.build_rows()?;
        Some((u32::from(!self.has_nulls)..=self.max_code).collect())
    }

    pub fn estimate_bytes(&self) -> usize {
        let translation_bytes = match &self.coding {
            Coding::Range { .. } => 0,
            Coding::Dictionaries { translations, .. } => {
                translations.values().flatten().map(|codes| size_of_val(&**codes)).sum()
            }
        };
        translation_bytes + self.rows.as_ref().map_or(0, |rows| 2 * rows.estimate_bytes())
    }

    /// Returns `None` if the domain does not cover `segment`.
    pub fn open_segment<'a>(&self, segment: &'a Segment) -> Result<Option<DomainReader<'a>>> {
        let index = self.column.0 as usize;
        let has_nulls = segment.get_zone(index).is_some_and(|zone| zone.null_count > 0);
        let stored = segment.open_codes(index).filter(|stored| stored.mapping == self.mapping);
        let Some(stored) = stored.filter(|_| self.has_nulls || !has_nulls) else { return Ok(None) };
        let (origin, translation) = match (&self.coding, stored.read_dictionary()?) {
            (&Coding::Range { origin }, None)
                if stored.find_range().is_some_and(|range| {
                    *range.start() > origin && range.end() - origin <= self.max_code.into()
                }) =>
            {
                (origin, None)
            }
            (Coding::Dictionaries { translations, .. }, Some(dictionary))
                if let Some(translation) = translations.get(&dictionary.get_hash()) =>
            {
                (-1, translation.clone())
            }
            _ => return Ok(None),
        };
        let max_code = translation.as_ref().map_or(self.max_code, |codes| codes.len() as u32 - 1);
        let (block_index, codes) = (None, Vec::new());
        Ok(Some(DomainReader { stored, origin, max_code, translation, block_index, codes }))
    }
}

impl DomainReader<'_> {
    /// No code exceeds the domain's `max_code`.
    pub fn read_codes(&mut self, block_index: usize) -> Result<&[u32]> {
        if self.block_index.take() != Some(block_index) {
            self.stored.read_codes(block_index, self.origin, self.max_code, &mut self.codes)?;
            if let Some(translation) = &self.translation {
                for code in &mut self.codes {
                    // SAFETY: `max_code` is the last index. This loop is faster than vector gathers.
                    *code = unsafe { *translation.get_unchecked(*code as usize) };
                }
            }
        }
        self.block_index = Some(block_index);
        Ok(&self.codes)
    }
}

/// Also returns the greatest code.
fn unite_ranges<'a>(readers: impl Iterator<Item = CodeReader<'a>>) -> Option<(Coding, u32)> {
    let ranges = readers.filter_map(|reader| Some(reader.find_range()?.into_inner()));
    let (min, max) = ranges.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))?;
    let max_code = u32::try_from(max - min + 1).ok().filter(|&code| code > 0 && code < u32::MAX)?;
    Some((Coding::Range { origin: min - 1 }, max_code))
}

/// Also returns the greatest code.
fn unite_dictionaries<'a>(
    readers: impl Iterator<Item = CodeReader<'a>>,
    max_value_count: usize,
) -> Result<Option<(Coding, u32)>> {
    let (mut values, mut translations) = (ValueMap::default(), HashMap::new());
    for reader in readers {
        let Some(dictionary) = reader.read_dictionary()? else { continue };
        if translations.contains_key(&dictionary.get_hash()) {
            continue;
        }
        let ids = values.map_values(&dictionary.decode_entries()?.into(), Access::Insert);
        if values.len() > max_value_count {
            return Ok(None);
        }
        let is_identity = ids.iter().zip(0..).all(|(&id, index)| id == index);
        let codes = [0].into_iter().chain(ids.iter().map(|id| id + 1));
        translations.insert(dictionary.get_hash(), (!is_identity).then(|| codes.collect()));
    }
    let max_code = values.len() as u32;
    let entries = values.take_values(&Vec::from_iter(0..max_code));
    Ok((max_code > 0).then_some((Coding::Dictionaries { entries, translations }, max_code)))
}
