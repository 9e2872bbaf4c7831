//! The distinct arrays of a column, as offsets into one column of elements.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::{Column, ColumnData, Value};

/// A selection of fewer rows than the arrays divided by this copies its arrays, and frees the others.
const MAX_ARRAYS_PER_ROW: usize = 16;

#[derive(Debug, Serialize, Deserialize)]
pub struct ArrayDictionary {
    /// Array `i` is the elements from `offsets[i]` to `offsets[i + 1]`.
    offsets: Vec<usize>,
    pub elements: Column,
    /// Built for the first row that is read as a value, so that rows with one code share one array.
    #[serde(skip)]
    values: OnceLock<Vec<Value>>,
}

impl ArrayDictionary {
    /// The sum of `lengths` must be the length of `elements`.
    pub fn new(lengths: impl Iterator<Item = usize>, elements: Column) -> Self {
        let mut end = 0;
        let offsets = std::iter::once(0).chain(lengths.map(|length| {
            end += length;
            end
        }));
        Self { offsets: offsets.collect(), elements, values: OnceLock::new() }
    }

    pub fn count_arrays(&self) -> usize {
        self.offsets.len() - 1
    }

    /// Returns the indexes into `elements` of the array `code`.
    #[inline]
    pub fn get_range(&self, code: u32) -> Range<usize> {
        self.offsets[code as usize]..self.offsets[code as usize + 1]
    }

    fn build_value(&self, code: u32) -> Value {
        Value::Array(self.get_range(code).map(|index| self.elements.get_value(index)).collect())
    }

    pub fn get_values(&self) -> &[Value] {
        let codes = 0..self.count_arrays() as u32;
        self.values.get_or_init(|| codes.map(|code| self.build_value(code)).collect())
    }

    /// Returns a column with the arrays `codes`.
    pub fn select_arrays(self: &Arc<Self>, codes: Vec<u32>) -> ColumnData {
        if !self.has_unique_representations() {
            let values = self.get_values();
            return ColumnData::Generic(
                codes.iter().map(|&code| values[code as usize].clone()).collect(),
            );
        }
        if codes.len() * MAX_ARRAYS_PER_ROW >= self.count_arrays() {
            return ColumnData::Array { dictionary: self.clone(), codes };
        }
        let mut values = foldhash::HashMap::default();
        let get_value = |&code: &u32| match self.values.get() {
            Some(values) => values[code as usize].clone(),
            None => values.entry(code).or_insert_with(|| self.build_value(code)).clone(),
        };
        ColumnData::Generic(codes.iter().map(get_value).collect())
    }

    /// Whether elements that are equal in SQL are identical.
    fn has_unique_representations(&self) -> bool {
        matches!(self.elements.data, ColumnData::Integer(_) | ColumnData::Text { .. })
    }

    /// Includes the values, which any operator may build.
    pub(crate) fn estimate_bytes(&self) -> usize {
        let value_count = 2 * self.offsets.len() + self.elements.len();
        self.elements.estimate_bytes() + size_of::<Value>() * value_count
    }

    pub(crate) fn is_valid(&self, codes: &[u32]) -> bool {
        self.offsets.is_sorted()
            && self.offsets.last() == Some(&self.elements.len())
            && self.has_unique_representations()
            && codes.iter().all(|&code| (code as usize) < self.count_arrays())
    }
}

impl Column {
    /// Returns the arrays of a column of any representation, and the code of each row. The array of a
    /// NULL row is arbitrary.
    pub fn flatten_arrays(&self) -> (Arc<ArrayDictionary>, Cow<'_, [u32]>) {
        if let ColumnData::Array { dictionary, codes } = &self.data {
            return (dictionary.clone(), codes.into());
        }
        let mut arrays: Vec<Value> = Vec::new();
        let intern_array = |value: Value| {
            if arrays.last() != Some(&value) {
                arrays.push(value);
            }
            arrays.len() as u32 - 1
        };
        let codes = self.iter().map(intern_array).collect();
        let slices = arrays.iter().map(|value| value.as_array().unwrap_or_default());
        let elements = slices.clone().flatten().cloned().collect();
        (Arc::new(ArrayDictionary::new(slices.map(<[Value]>::len), elements)), codes)
    }
}
