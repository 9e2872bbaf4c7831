//! Groups rows in time order of which nearly all differ in one key or in the time, as in a `DISTINCT`
//! of whole readings. Only the other rows are hashed by their remaining keys.

use cutwise_algebra::Aggregate;
use cutwise_types::Batch;
use cutwise_types::simd::map_slice;

use super::{Attempt, Cursor, EncodedKey, RepeatFinder, TimeGroups, get_times, remove_rows};
use crate::LocalContext;
use crate::aggregate::GroupStates;
use crate::keys::KeyTable;
use crate::relation::evaluate_all;

pub(super) struct NearlyUniqueGroups<'a> {
    pub aggregate: &'a Aggregate,
    pub time_index: usize,
    /// The group key that has ids, with its index in the output.
    pub encoded_key: EncodedKey,
    /// Has whole time buckets.
    pub input: TimeGroups<'a>,
    pub finder: RepeatFinder,
    pub context: &'a LocalContext,
}

impl Cursor for NearlyUniqueGroups<'_> {
    fn read_rows(&mut self) -> Attempt<Option<Batch>> {
        let Some(rows) = self.input.read_rows()? else { return Ok(None) };
        let (Aggregate { input, group_by, calls, .. }, key) = (self.aggregate, &self.encoded_key);
        let columns = input.get_column_ids();
        let keys = evaluate_all(group_by.iter().map(|(_, key)| key), &columns, &rows)?;
        let ids = key.ids.list_ids(&keys.select_columns(&[key.index]));
        let times = get_times(&keys.columns[self.time_index])?;
        let candidates = self.finder.find_rows(&ids, key.ids.count_ids(), times);
        let (mut table, candidate_keys) = (KeyTable::new(group_by.len()), keys.take(&candidates));
        let _reservation = self.context.reserve_memory(4 * candidate_keys.estimate_bytes())?;
        let candidate_groups = table.insert_keys(&candidate_keys);
        let mut first_rows = vec![u32::MAX; table.key_count()];
        let mut is_duplicate = vec![false; rows.row_count];
        for (&row, &group) in candidates.iter().zip(&candidate_groups) {
            let first_row = &mut first_rows[group as usize];
            *first_row = row.min(*first_row);
            is_duplicate[row as usize] = *first_row < row;
        }
        let mut output = key.restore_keys(remove_rows(&keys, &is_duplicate));
        if !calls.is_empty() {
            let mut group_count = 0;
            let mut groups = map_slice(&is_duplicate, move |is_duplicate| {
                group_count += u32::from(!is_duplicate);
                group_count - 1
            });
            for (&row, &group) in candidates.iter().zip(&candidate_groups) {
                groups[row as usize] = groups[first_rows[group as usize] as usize];
            }
            let mut states =
                GroupStates::new(calls.iter().map(|(_, call)| call), true, self.context);
            states.add_chunk(&groups, output.row_count, &columns, &rows)?;
            output.columns.extend(states.finish(output.row_count)?);
        }
        Ok(Some(output))
    }
}
