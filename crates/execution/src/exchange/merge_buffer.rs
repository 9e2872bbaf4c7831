//! Holds the sorted runs of a relay's inputs until their keys are complete.

use std::collections::{BTreeMap, VecDeque};

use cutwise_types::{Batch, NodeId, Value, compare_rows};

/// Each input delivers distinct keys in ascending order. A key is complete once every unfinished
/// input has delivered it or a greater one.
pub(super) struct MergeBuffer {
    key_count: usize,
    /// The last key of each unfinished input; `None` before its first row.
    last_keys: BTreeMap<NodeId, Option<Vec<Value>>>,
    /// The runs of each input, with the number of rows already taken from each.
    runs: BTreeMap<NodeId, VecDeque<(Batch, usize)>>,
    /// The memory of `runs`.
    pub byte_count: usize,
}

impl MergeBuffer {
    pub fn new(key_count: usize, inputs: impl Iterator<Item = NodeId>) -> Self {
        Self {
            key_count,
            last_keys: inputs.map(|input| (input, None)).collect(),
            runs: BTreeMap::new(),
            byte_count: 0,
        }
    }

    pub fn push_run(&mut self, input: NodeId, run: Batch, is_last: bool) {
        if is_last {
            self.last_keys.remove(&input);
        } else if !run.is_empty() {
            self.last_keys.insert(input, Some(read_key(&run, run.row_count - 1, self.key_count)));
        }
        if !run.is_empty() {
            self.byte_count += run.estimate_bytes();
            self.runs.entry(input).or_default().push_back((run, 0));
        }
    }

    /// Removes and returns the rows whose keys are complete.
    pub fn take_complete_rows(&mut self) -> Vec<Batch> {
        let last_keys: Option<Vec<&Vec<Value>>> =
            self.last_keys.values().map(Option::as_ref).collect();
        let Some(last_keys) = last_keys else { return Vec::new() };
        let frontier = last_keys.into_iter().min_by(|left, right| compare_rows(left, right));
        let mut complete_rows = Vec::new();
        for runs in self.runs.values_mut() {
            while let Some((run, taken_count)) = runs.front_mut() {
                let end =
                    frontier.map_or(run.row_count, |frontier| count_rows_up_to(run, frontier));
                complete_rows.extend((end > *taken_count).then(|| run.slice(*taken_count..end)));
                *taken_count = end;
                if end < run.row_count {
                    break;
                }
                self.byte_count -= run.estimate_bytes();
                runs.pop_front();
            }
        }
        complete_rows
    }
}

fn read_key(run: &Batch, row: usize, key_count: usize) -> Vec<Value> {
    run.columns.iter().take(key_count).map(|column| column.get_value(row)).collect()
}

/// Counts the rows of the sorted `run` whose key is at most `key`.
fn count_rows_up_to(run: &Batch, key: &[Value]) -> usize {
    let (mut low, mut high) = (0, run.row_count);
    while low < high {
        let middle = low.midpoint(high);
        if compare_rows(&read_key(run, middle, key.len()), key).is_le() {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    low
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_keys(buffer: &mut MergeBuffer, input: u16, keys: &[i64], is_last: bool) -> Vec<i64> {
        let rows: Vec<_> = keys.iter().map(|&key| [Value::Integer(key)]).collect();
        buffer.push_run(NodeId(input), Batch::from_rows(1, &rows), is_last);
        let complete_rows = Batch::concatenate(1, &buffer.take_complete_rows());
        let mut keys: Vec<i64> =
            complete_rows.columns[0].iter().filter_map(|key| key.as_integer()).collect();
        keys.sort_unstable();
        keys
    }

    #[test]
    fn key_is_released_only_after_every_input_has_passed_it() {
        let mut buffer = MergeBuffer::new(1, [NodeId(1), NodeId(2)].into_iter());
        assert_eq!(push_keys(&mut buffer, 1, &[1, 3, 5], false), [0; 0]);
        assert_eq!(push_keys(&mut buffer, 2, &[2, 3], false), [1, 2, 3, 3]);
        assert_eq!(push_keys(&mut buffer, 2, &[5, 9], true), [5, 5]);
        assert_eq!(push_keys(&mut buffer, 1, &[], true), [9]);
    }
}
