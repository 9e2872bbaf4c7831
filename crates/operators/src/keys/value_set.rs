//! Tests values against those of a column: in a filter first, and in a table where that is not exact.

use std::sync::Arc;

use cutwise_types::simd::{map_pairs, map_slice};
use cutwise_types::{Column, ColumnData, Text, find_set_indexes};

use super::filter::IntegerFilter;
use super::text_hashes::{EAGER_ENTRIES_PER_ROW, hash_texts, list_texts};
use super::{ABSENT, Access, ValueMap};
use crate::relation::{find_non_null_rows, take_indexes};

/// The non-NULL values of a column.
pub(crate) struct ValueSet {
    values: Arc<Column>,
    /// Has the integers, or the `hash_key_text` of the texts.
    filter: Option<IntegerFilter>,
    /// Built when `filter` first leaves a row undecided.
    map: Option<ValueMap>,
    /// The stem that all texts share.
    stem: Option<u128>,
    last_dictionary: TestedDictionary,
}

#[derive(Default)]
struct TestedDictionary {
    entries: Arc<Vec<Text>>,
    is_exact: bool,
    /// The rows that were tested with `entries`.
    row_count: usize,
    /// Empty, or the result for each entry.
    is_member: Vec<bool>,
}

impl ValueSet {
    pub fn new(mut values: Arc<Column>) -> Self {
        if let Some(rows) = find_non_null_rows(&[&*values]) {
            values = Arc::new(values.take(&rows));
        }
        let (filter, stem) = match &values.data {
            ColumnData::Integer(keys) => (Some(IntegerFilter::new(keys)), None),
            ColumnData::Text { dictionary, codes } => {
                let keys = hash_texts(&list_texts(dictionary, codes));
                (Some(IntegerFilter::new(&keys.hashes)), keys.stem)
            }
            _ => (None, None),
        };
        Self { values, filter, map: None, stem, last_dictionary: TestedDictionary::default() }
    }

    /// Returns for each `hash_key_text` whether the set may have its text, or `None` if unknown.
    pub fn test_text_hashes(&self, hashes: &[u64]) -> Option<Vec<bool>> {
        let ColumnData::Text { .. } = self.values.data else { return None };
        Some(self.filter.as_ref()?.test_keys(hashes, |hash| hash))
    }

    /// Returns for each row whether its value is in the set. Unless the test `is_exact`, it may also
    /// pass a few other rows.
    pub fn test_values(&mut self, column: &Column, is_exact: bool) -> Vec<bool> {
        let is_member = match &column.data {
            ColumnData::Text { dictionary, codes }
                if self.prepare_dictionary(dictionary, codes.len(), is_exact) =>
            {
                take_indexes(&self.last_dictionary.is_member, codes)
            }
            _ => self.test_rows(column, is_exact),
        };
        let Some(nulls) = &column.nulls else { return is_member };
        map_pairs(&is_member, nulls, |is_member, is_null| is_member & !is_null)
    }

    /// Counts `row_count` more rows of `entries`. Returns whether all entries have been tested.
    fn prepare_dictionary(
        &mut self,
        entries: &Arc<Vec<Text>>,
        row_count: usize,
        is_exact: bool,
    ) -> bool {
        let last = &mut self.last_dictionary;
        if !Arc::ptr_eq(&last.entries, entries) || last.is_exact != is_exact {
            *last = TestedDictionary {
                entries: entries.clone(),
                is_exact,
                row_count,
                is_member: Vec::new(),
            };
            return false;
        }
        last.row_count += row_count;
        if last.is_member.is_empty() && EAGER_ENTRIES_PER_ROW * last.row_count >= entries.len() {
            let codes = (0..entries.len() as u32).collect();
            let entries = ColumnData::Text { dictionary: entries.clone(), codes };
            self.last_dictionary.is_member = self.test_rows(&entries.into(), is_exact);
        }
        !self.last_dictionary.is_member.is_empty()
    }

    /// The result for a NULL row is arbitrary.
    fn test_rows(&mut self, column: &Column, is_exact: bool) -> Vec<bool> {
        let (mut is_member, are_keys_exact) = match (&self.filter, &self.values.data, &column.data)
        {
            (Some(filter), ColumnData::Integer(_), ColumnData::Integer(keys)) => {
                (filter.test_keys(keys, |key| key as u64), true)
            }
            (Some(filter), ColumnData::Text { .. }, ColumnData::Text { dictionary, codes }) => {
                let keys = hash_texts(&list_texts(dictionary, codes));
                let has_same_stem = keys.stem.is_some() && keys.stem == self.stem;
                (filter.test_keys(&keys.hashes, |hash| hash as u64), has_same_stem)
            }
            _ => return map_slice(&self.find_ids(column), |id| id != ABSENT),
        };
        if is_exact && !(are_keys_exact && matches!(self.filter, Some(IntegerFilter::Exact { .. })))
        {
            let candidates = find_set_indexes(&is_member);
            for (&row, id) in candidates.iter().zip(self.find_ids(&column.take(&candidates))) {
                is_member[row as usize] = id != ABSENT;
            }
        }
        is_member
    }

    fn find_ids(&mut self, column: &Column) -> Vec<u32> {
        let map = self.map.get_or_insert_with(|| {
            let mut map = ValueMap::default();
            map.map_values(&self.values, Access::Insert);
            map
        });
        map.map_values(column, Access::Find)
    }
}

#[cfg(test)]
mod tests {
    use cutwise_types::{Value, mix_bits};
    use hashbrown::HashSet;

    use super::*;

    const FORMATS: [fn(u64) -> String; 6] = [
        |key| format!("m{key}"),
        |key| format!("m{key:04}"),
        |key| format!("m\0{key}"),
        |key| format!("m{}", key * 1_000_003),
        |key| format!("{}{key}", ["m", "the_meter_of_substation_"][key as usize % 2]),
        |key| format!("{:x}", mix_bits(key)),
    ];

    fn create_column(format_key: fn(u64) -> String, keys: impl Iterator<Item = u64>) -> Column {
        keys.map(|key| if key == 6 { Value::Null } else { format_key(key).into() }).collect()
    }

    #[test]
    fn sets_and_maps_of_texts_agree_with_a_hash_set_for_any_two_formats() {
        for (stored_format, probed_format) in
            FORMATS.into_iter().flat_map(|left| FORMATS.map(|right| (left, right)))
        {
            let stored = Arc::new(create_column(stored_format, (0..2000).step_by(3)));
            let expected: HashSet<Value> = stored.iter().collect();
            let (mut set, mut map) = (ValueSet::new(stored.clone()), ValueMap::default());
            let mut growing_map = ValueMap::default();
            map.map_values(&stored, Access::Insert);
            growing_map.map_values(&stored, Access::Insert);
            let (entries, mut inserted) = (create_column(probed_format, 0..2000), expected.clone());
            for row_count in [1, 50, 60, 3000, 100] {
                let rows = (0..row_count).map(|row| mix_bits(row_count << 32 | row) as u32 % 2000);
                let column = entries.take(&Vec::from_iter(rows));
                let (is_member, ids) =
                    (set.test_values(&column, true), map.map_values(&column, Access::Find));
                for (row, value) in column.iter().enumerate() {
                    assert_eq!(ids[row] != ABSENT, expected.contains(&value), "{value:?}");
                    assert_eq!(is_member[row], ids[row] != ABSENT && !value.is_null(), "{value:?}");
                }
                let ids = growing_map.map_values(&column, Access::Insert);
                inserted.extend(column.iter());
                assert_eq!(growing_map.take_values(&ids).to_values(), column.to_values());
                assert_eq!(growing_map.len(), inserted.len());
            }
        }
    }
}
