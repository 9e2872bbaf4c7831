//! The minimum or maximum of `ARRAY[key, value]` with an integer key, which `first` and `last` become.
//! It builds one array for each group, instead of one for each row.

use std::cmp::Ordering;

use cutwise_types::{Column, Value};

use super::extremum::is_further;

#[derive(Default)]
pub(super) struct PairExtrema {
    /// Inverted for a minimum, so that the greatest is the best.
    keys: Vec<i64>,
    /// `None` until the group has a row with its key.
    values: Vec<Option<Value>>,
    /// Beyond the size of `values` itself.
    value_bytes: usize,
}

fn count_heap_bytes(value: &Value) -> usize {
    value.estimate_bytes().saturating_sub(size_of::<Value>())
}

impl PairExtrema {
    pub fn estimate_bytes(&self) -> usize {
        self.keys.len() * size_of::<(i64, Option<Value>)>() + self.value_bytes
    }

    pub fn add_rows(
        &mut self,
        direction: Ordering,
        (groups, group_count): (&[u32], usize),
        keys: &[i64],
        values: &Column,
    ) {
        let inversion = -i64::from(direction.is_lt());
        self.keys.resize(group_count, i64::MIN);
        self.values.resize(group_count, None);
        // Rows in time order would each replace the value of the one before.
        let is_ascending =
            keys.first().map(|key| key ^ inversion) < keys.last().map(|key| key ^ inversion);
        let mut add_row = |row: usize| {
            let (group, key) = (groups[row] as usize, keys[row] ^ inversion);
            if key < self.keys[group] {
                return;
            }
            let (best, value) = (&mut self.values[group], values.get_value(row));
            if key > self.keys[group]
                || best.as_ref().is_none_or(|best| is_further(&value, best, direction))
            {
                self.value_bytes += count_heap_bytes(&value);
                self.value_bytes -= best.replace(value).as_ref().map_or(0, count_heap_bytes);
                self.keys[group] = key;
            }
        };
        match is_ascending {
            true => (0..keys.len()).rev().for_each(&mut add_row),
            false => (0..keys.len()).for_each(&mut add_row),
        }
    }

    /// Returns the groups that have a row, and their arrays.
    pub fn finish(self, direction: Ordering) -> (Vec<u32>, Vec<Value>) {
        let inversion = -i64::from(direction.is_lt());
        let build_pair = |(group, (key, value)): (u32, (i64, Option<Value>))| {
            Some((group, Value::Array([Value::Integer(key ^ inversion), value?].into())))
        };
        (0..).zip(self.keys.into_iter().zip(self.values)).filter_map(build_pair).unzip()
    }
}
