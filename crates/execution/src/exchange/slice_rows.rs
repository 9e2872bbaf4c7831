//! Encodes the rows of a lookup's response by the position of their key in the request, so that a
//! key crosses the mesh in one direction only.

use bytes::Bytes;
use cutwise_algebra::Lookup;
use cutwise_encoding::encode_batch;
use cutwise_expression::{Expr, Field};
use cutwise_types::{Batch, Column, DataType, Error, Result, Value};
use serde::{Deserialize, Serialize};

use super::chunks::decode_rows;

#[derive(Serialize, Deserialize)]
pub(super) struct SliceRows {
    /// The number of rows for each requested key, in the request's order.
    match_counts: Bytes,
    /// Those rows in that order, without the columns that repeat a key.
    values: Bytes,
}

/// For each column of a lookup's scan, the index of the requested key that it repeats.
#[derive(Clone)]
pub(super) struct SliceLayout(Vec<Option<usize>>);

impl SliceLayout {
    pub fn new(lookup: &Lookup) -> Self {
        let find_key = |field: &Field| {
            let is_repeated = |(key, scan_key): (&Expr, &Expr)| {
                // Equal values of other types can differ, as 1.0 and 1.00 do.
                let has_identical_values = [DataType::is_integer, DataType::is_text]
                    .iter()
                    .any(|has_kind| has_kind(key.get_type()) && has_kind(&field.data_type));
                has_identical_values && scan_key.as_column() == Some(field.id)
            };
            lookup.keys.iter().zip(&lookup.scan_keys).position(is_repeated)
        };
        Self(lookup.scan.columns.iter().map(|(_, field)| find_key(field)).collect())
    }

    /// `rows` starts with the `match_counts[0]` rows of the first requested key, and so on.
    pub fn encode_rows(&self, rows: &Batch, match_counts: &[u32]) -> SliceRows {
        let counts: Column =
            match_counts.iter().map(|&count| Value::Integer(count.into())).collect();
        let value_indexes =
            Vec::from_iter((0..self.0.len()).filter(|&index| self.0[index].is_none()));
        SliceRows {
            match_counts: encode_batch(&Batch::new(vec![counts.into()], match_counts.len())).into(),
            values: encode_batch(&rows.select_columns(&value_indexes)).into(),
        }
    }

    /// `keys` are those of the request, in its order.
    pub fn decode_rows(&self, rows: &SliceRows, keys: &Batch) -> Result<Batch> {
        let values = decode_rows(&rows.values, self.0.iter().filter(|key| key.is_none()).count())?;
        let counts = decode_rows(&rows.match_counts, 1)?;
        let mut key_indexes = Vec::new();
        for (index, count) in (0..).zip(counts.columns[0].iter()) {
            let end = key_indexes.len().saturating_add(count.as_integer().unwrap_or(-1) as usize);
            key_indexes.resize(end.min(values.row_count + 1), index);
        }
        if (counts.row_count, key_indexes.len()) != (keys.row_count, values.row_count) {
            return Err(Error::corrupted(format!(
                "the match counts of a lookup do not describe {} keys and {} rows",
                keys.row_count, values.row_count
            )));
        }
        let (keys, mut value_columns) = (keys.take(&key_indexes), values.columns.into_iter());
        let take_column = |key: &Option<usize>| match key {
            Some(index) => Some(keys.columns[*index].clone()),
            None => value_columns.next(),
        };
        Ok(Batch::new(self.0.iter().filter_map(take_column).collect(), keys.row_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_restored_only_from_consistent_counts() {
        let layout = SliceLayout(vec![None, Some(0)]);
        let keys = Batch::from_rows(1, &[7, 8, 9].map(|key| [Value::Integer(key)]));
        let rows =
            Batch::from_rows(2, &[[1, 7], [2, 7], [3, 9]].map(|row| row.map(Value::Integer)));
        let restore =
            |counts: &[u32]| layout.decode_rows(&layout.encode_rows(&rows, counts), &keys);
        assert_eq!(restore(&[2, 0, 1]).unwrap().to_rows(), rows.to_rows());
        for counts in [&[2, 1][..], &[2, 0, 0], &[2, 0, u32::MAX], &[0, 0, 0, 3]] {
            assert!(restore(counts).is_err(), "{counts:?}");
        }
    }
}
