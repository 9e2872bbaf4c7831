//! Holds the sorted runs of a relay's inputs until their keys are complete.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};

use cutwise_algebra::SortKey;
use cutwise_expression::{Field, evaluate};
use cutwise_types::{Batch, Result, Value};

/// Each input delivers its rows in the order of `keys`. A key is complete once every unfinished input
/// has delivered it or a later one.
pub(super) struct MergeBuffer<'a, Input> {
    keys: &'a [SortKey],
    fields: &'a [Field],
    /// The last key of each unfinished input; `None` before its first row.
    last_keys: BTreeMap<Input, Option<Vec<Value>>>,
    runs: BTreeMap<Input, VecDeque<Run>>,
    /// The memory of `runs`.
    pub byte_count: usize,
}

struct Run {
    rows: Batch,
    keys: Batch,
    taken_count: usize,
}

impl<'a, Input: Copy + Ord> MergeBuffer<'a, Input> {
    pub fn new(
        keys: &'a [SortKey],
        fields: &'a [Field],
        inputs: impl Iterator<Item = Input>,
    ) -> Self {
        Self {
            keys,
            fields,
            last_keys: inputs.map(|input| (input, None)).collect(),
            runs: BTreeMap::new(),
            byte_count: 0,
        }
    }

    pub fn push_run(&mut self, input: Input, rows: Batch, is_last: bool) -> Result<()> {
        if !rows.is_empty() {
            let keys = self.keys.iter().map(|key| evaluate(&key.expr, self.fields, &rows));
            let keys = Batch::new(keys.collect::<Result<_>>()?, rows.row_count);
            self.last_keys.insert(input, Some(read_key(&keys, rows.row_count - 1)));
            self.byte_count += rows.estimate_bytes();
            self.runs.entry(input).or_default().push_back(Run { rows, keys, taken_count: 0 });
        }
        if is_last {
            self.last_keys.remove(&input);
        }
        Ok(())
    }

    pub fn count_unfinished_inputs(&self) -> usize {
        self.last_keys.len()
    }

    /// Returns the unfinished input without whose next rows no further key is complete.
    pub fn find_lagging_input(&self) -> Option<Input> {
        let lagging_input =
            self.last_keys.iter().min_by(|(_, left), (_, right)| match (left, right) {
                (Some(left), Some(right)) => compare_keys(self.keys, left, right),
                _ => left.is_some().cmp(&right.is_some()),
            });
        lagging_input.map(|(&input, _)| input)
    }

    /// Removes and returns the rows whose keys are complete.
    pub fn take_complete_rows(&mut self) -> Vec<Batch> {
        let last_keys: Option<Vec<&Vec<Value>>> =
            self.last_keys.values().map(Option::as_ref).collect();
        let Some(last_keys) = last_keys else { return Vec::new() };
        let frontier =
            last_keys.into_iter().min_by(|left, right| compare_keys(self.keys, left, right));
        let mut complete_rows = Vec::new();
        for runs in self.runs.values_mut() {
            while let Some(run) = runs.front_mut() {
                let start = run.taken_count;
                let end =
                    frontier.map_or(run.rows.row_count, |key| run.count_rows_up_to(self.keys, key));
                complete_rows.extend((end > start).then(|| run.rows.slice(start..end)));
                run.taken_count = end;
                if end < run.rows.row_count {
                    break;
                }
                self.byte_count -= run.rows.estimate_bytes();
                runs.pop_front();
            }
        }
        complete_rows
    }
}

impl Run {
    /// Counts the rows that were taken, or that do not follow `key`.
    fn count_rows_up_to(&self, order: &[SortKey], key: &[Value]) -> usize {
        let (mut low, mut high) = (self.taken_count, self.rows.row_count);
        while low < high {
            let middle = low.midpoint(high);
            if compare_keys(order, &read_key(&self.keys, middle), key).is_le() {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        low
    }
}

fn read_key(keys: &Batch, row: usize) -> Vec<Value> {
    keys.columns.iter().map(|column| column.get_value(row)).collect()
}

fn compare_keys(order: &[SortKey], left: &[Value], right: &[Value]) -> Ordering {
    let compare = |(key, (left, right)): (&SortKey, (&Value, &Value))| {
        let is_reversed =
            if left.is_null() || right.is_null() { key.nulls_first } else { key.is_descending };
        if is_reversed { right.compare(left) } else { left.compare(right) }
    };
    let mut orderings = order.iter().zip(left.iter().zip(right)).map(compare);
    orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}

#[cfg(test)]
mod tests {
    use cutwise_expression::ColumnId;
    use cutwise_types::DataType;

    use cutwise_types::NodeId;

    use super::*;

    fn create_order(is_descending: bool) -> ([SortKey; 1], [Field; 1]) {
        let field = Field::new(ColumnId(0), DataType::BigInt);
        ([SortKey { expr: field.to_expr(), is_descending, nulls_first: false }], [field])
    }

    fn push_keys(
        buffer: &mut MergeBuffer<NodeId>,
        input: u16,
        keys: &[i64],
        is_last: bool,
    ) -> Vec<i64> {
        let rows: Vec<_> = keys.iter().map(|&key| [Value::Integer(key)]).collect();
        buffer.push_run(NodeId(input), Batch::from_rows(1, &rows), is_last).unwrap();
        let complete_rows = Batch::concatenate(1, &buffer.take_complete_rows());
        let mut keys: Vec<i64> =
            complete_rows.columns[0].iter().filter_map(|key| key.as_integer()).collect();
        keys.sort_unstable();
        keys
    }

    #[test]
    fn key_is_released_only_after_every_input_has_passed_it() {
        let (keys, fields) = create_order(false);
        let mut buffer = MergeBuffer::new(&keys, &fields, [NodeId(1), NodeId(2)].into_iter());
        assert_eq!(push_keys(&mut buffer, 1, &[1, 3, 5], false), [0; 0]);
        assert_eq!(push_keys(&mut buffer, 2, &[2, 3], false), [1, 2, 3, 3]);
        assert_eq!(push_keys(&mut buffer, 2, &[5, 9], true), [5, 5]);
        assert_eq!(push_keys(&mut buffer, 1, &[], true), [9]);
    }

    #[test]
    fn a_last_null_follows_every_descending_key() {
        let (keys, fields) = create_order(true);
        let mut buffer = MergeBuffer::new(&keys, &fields, [NodeId(1), NodeId(2)].into_iter());
        assert_eq!(push_keys(&mut buffer, 1, &[9, 6, 2], false), [0; 0]);
        assert_eq!(push_keys(&mut buffer, 2, &[8, 7], false), [7, 8, 9]);
        buffer.push_run(NodeId(2), Batch::from_rows(1, &[[Value::Null]]), false).unwrap();
        assert_eq!(Batch::concatenate(1, &buffer.take_complete_rows()).row_count, 2);
    }
}
