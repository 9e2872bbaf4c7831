//! Generic Join (Ngo, Ré and Rudra, 2013) on sorted arrays of ids.

use std::ops::Range;

use cutwise_types::simd::take_indexes;
use cutwise_types::{Result, mix_bits};

use crate::LocalContext;
use crate::stream::{Flow, try_continue};

const STEPS_BETWEEN_CHECKS: u64 = 1 << 16;
/// A search for an id takes about as long as testing this many ids.
const SEARCH_COST: usize = 8;

/// The rows of an atom in the order of their ids of its variables.
pub(super) struct Trie {
    variables: Vec<usize>,
    /// For each variable, the id of each row.
    levels: Vec<Vec<u32>>,
    /// The rows whose first id is `i` are at `offsets[i]..offsets[i + 1]`.
    offsets: Vec<u32>,
    /// The index of each row in the atom.
    rows: Vec<u32>,
}

/// The ids of a variable that are common to the tries which lack the previous variable. They stay valid
/// while only that variable changes.
#[derive(Default)]
struct Intersection {
    /// The index of each such trie, and the variable's level there. Empty unless there are several.
    members: Vec<(usize, usize)>,
    /// The rows of each member for which the other fields hold.
    ranges: Vec<Range<usize>>,
    /// The steps that were spent on these rows without `ids`. `None` once `ids` is filled.
    spent_step_count: Option<usize>,
    ids: Vec<u32>,
    /// For each of `ids`, its rows in each member.
    rows: Vec<Range<usize>>,
    /// For each id, one more than its index in `ids`, or 0.
    positions: Vec<u32>,
}

/// Receives, for each atom, its row in each of some tuples.
type TupleSink<'a> = dyn FnMut(&[Vec<u32>]) -> Result<Flow> + 'a;

pub(super) struct Search<'a> {
    tries: &'a [Trie],
    /// For each variable, the index of each trie that has it, and its level there.
    members: Vec<Vec<(usize, usize)>>,
    /// For each variable.
    intersections: Vec<Intersection>,
    /// For each trie, the rows that match its first 0, 1, ... variables.
    ranges: Vec<Vec<Range<usize>>>,
    /// For each trie, its row in each tuple that was not output yet.
    tuples: Vec<Vec<u32>>,
    chunk_row_count: usize,
    /// Only one in this many bindings of the first two variables is continued.
    sampling_ratio: u64,
    step_count: u64,
    next_check_step: u64,
    max_step_count: u64,
    context: &'a LocalContext,
}

impl Trie {
    /// `ids` has a column for each of `variables`. The trie gets only `rows`.
    pub fn new(variables: &[usize], ids: &[Vec<u32>], mut rows: Vec<u32>) -> Self {
        let mut offsets = Vec::new();
        // A counting sort by each column, from the last to the first.
        for ids in ids.iter().rev() {
            offsets = vec![0; ids.iter().max().map_or(0, |&id| id as usize) + 2];
            rows.iter().for_each(|&row| offsets[ids[row as usize] as usize] += 1);
            (1..offsets.len()).for_each(|id| offsets[id] += offsets[id - 1]);
            for row in rows.clone().into_iter().rev() {
                let offset = &mut offsets[ids[row as usize] as usize];
                *offset -= 1;
                rows[*offset as usize] = row;
            }
        }
        let levels = ids.iter().map(|ids| take_indexes(ids, &rows)).collect();
        Self { variables: variables.to_vec(), levels, offsets, rows }
    }

    /// Returns the rows of `range` that have `id` at `level`. If there are none, the result starts at the
    /// first greater id.
    #[inline]
    fn find_rows(&self, level: usize, range: Range<usize>, id: u32) -> Range<usize> {
        if level == 0 {
            let get_offset = |id: usize| self.offsets[id.min(self.offsets.len() - 1)] as usize;
            return get_offset(id as usize)..get_offset(id as usize + 1);
        }
        let ids = &self.levels[level][..range.end];
        let start = range.start + count_leading(&ids[range.start..], |other| other < id);
        start..start + count_leading(&ids[start..], |other| other == id)
    }
}

/// As `partition_point`, in time logarithmic in the result.
#[inline]
fn count_leading(ids: &[u32], predicate: impl Fn(u32) -> bool) -> usize {
    let mut end = 1;
    while ids.get(end - 1).is_some_and(|&id| predicate(id)) {
        end *= 2;
    }
    end / 2 + ids[end / 2..ids.len().min(end - 1)].partition_point(|&id| predicate(id))
}

impl<'a> Search<'a> {
    pub fn new(tries: &'a [Trie], variable_count: usize, context: &'a LocalContext) -> Self {
        let list_members = |variable: usize| -> Vec<_> {
            let levels =
                tries.iter().map(|trie| trie.variables.iter().position(|&other| other == variable));
            levels.enumerate().filter_map(|(index, level)| Some((index, level?))).collect()
        };
        let create_intersection = |variable: usize| {
            let mut members = list_members(variable);
            members.retain(|&(trie, _)| {
                variable > 2 && !tries[trie].variables.contains(&(variable - 1))
            });
            let is_useful = members.len() > 1 && members.len() < list_members(variable).len();
            Intersection {
                members: if is_useful { members } else { Vec::new() },
                ..Intersection::default()
            }
        };
        Self {
            tries,
            intersections: (0..variable_count).map(create_intersection).collect(),
            members: (0..variable_count).map(list_members).collect(),
            ranges: tries
                .iter()
                .map(|trie| vec![0..trie.rows.len(); trie.levels.len() + 1])
                .collect(),
            tuples: vec![Vec::new(); tries.len()],
            chunk_row_count: 0,
            sampling_ratio: 1,
            step_count: 0,
            next_check_step: 0,
            max_step_count: u64::MAX,
            context,
        }
    }

    /// Returns whether a sample of one in `sampling_ratio` prefixes takes at most `max_step_count` steps.
    pub fn try_sample(&mut self, sampling_ratio: u64, max_step_count: u64) -> Result<bool> {
        (self.sampling_ratio, self.max_step_count) = (sampling_ratio, max_step_count);
        let flow = self.bind_variable(0, &mut |_| Ok(Flow::Continue(())))?;
        Ok(flow.is_continue() && self.step_count <= max_step_count)
    }

    pub fn stream_tuples(
        &mut self,
        chunk_row_count: usize,
        sink: &mut TupleSink<'_>,
    ) -> Result<Flow> {
        self.chunk_row_count = chunk_row_count;
        try_continue!(self.bind_variable(0, sink));
        if self.tuples[0].is_empty() { Ok(Flow::Continue(())) } else { sink(&self.tuples) }
    }

    fn bind_variable(&mut self, variable: usize, sink: &mut TupleSink<'_>) -> Result<Flow> {
        if self.step_count >= self.next_check_step {
            self.next_check_step = self.step_count + STEPS_BETWEEN_CHECKS;
            self.context.check_cancellation()?;
            if self.step_count > self.max_step_count {
                return Ok(Flow::Break(()));
            }
        }
        if variable == self.members.len() {
            return self.add_tuples(sink);
        }
        let mut members = std::mem::take(&mut self.members[variable]);
        members.sort_unstable_by_key(|&(trie, level)| self.ranges[trie][level].len());
        let (first_trie, first_level) = members[0];
        if self.prepare_intersection(variable, self.ranges[first_trie][first_level].len()) {
            let flow = self.bind_from_intersection(variable, &mut members, sink);
            self.members[variable] = members;
            return flow;
        }
        self.rewind_members(&members);
        while let Some(id) = self.find_next_id(members[0]) {
            let is_common = self.seek_members(&members, id);
            self.step_count += u64::from(variable > 1) * members.len() as u64;
            let is_sampled = || {
                let row = self.ranges[first_trie][first_level + 1].start as u64;
                mix_bits(row ^ self.step_count << 32).is_multiple_of(self.sampling_ratio)
            };
            if is_common && (variable != 1 || is_sampled()) {
                try_continue!(self.bind_variable(variable + 1, sink));
            }
        }
        self.members[variable] = members;
        Ok(Flow::Continue(()))
    }

    fn rewind_members(&mut self, members: &[(usize, usize)]) {
        for &(trie, level) in members {
            let start = self.ranges[trie][level].start;
            self.ranges[trie][level + 1] = start..start;
        }
    }

    #[inline]
    fn find_next_id(&self, (trie, level): (usize, usize)) -> Option<u32> {
        let ranges = &self.ranges[trie];
        self.tries[trie].levels[level][..ranges[level].end].get(ranges[level + 1].end).copied()
    }

    /// Returns whether all `members` have `id`. Ids ascend, so each search starts where the last one ended.
    #[inline]
    fn seek_members(&mut self, members: &[(usize, usize)], id: u32) -> bool {
        members.iter().all(|&(trie, level)| {
            let ranges = &mut self.ranges[trie];
            ranges[level + 1] =
                self.tries[trie].find_rows(level, ranges[level + 1].end..ranges[level].end, id);
            !ranges[level + 1].is_empty()
        })
    }

    /// Returns whether the intersection of `variable` is filled. It is filled once the searches without it,
    /// of which this one takes `step_count` steps, cost as much, so the bound on all steps still holds.
    fn prepare_intersection(&mut self, variable: usize, step_count: usize) -> bool {
        let Intersection { members, ranges, spent_step_count, .. } =
            &mut self.intersections[variable];
        let current_ranges = members.iter().map(|&(trie, level)| &self.ranges[trie][level]);
        let Some(fill_step_count) = current_ranges.clone().map(Range::len).min() else {
            return false;
        };
        if !current_ranges.clone().eq(&*ranges) {
            ranges.clear();
            ranges.extend(current_ranges.cloned());
            *spent_step_count = Some(0);
        }
        let Some(spent_step_count) = spent_step_count else { return true };
        *spent_step_count += step_count;
        if *spent_step_count < fill_step_count {
            return false;
        }
        let mut intersection = std::mem::take(&mut self.intersections[variable]);
        let Intersection { members, ids, rows, positions, .. } = &mut intersection;
        ids.drain(..).for_each(|id| positions[id as usize] = 0);
        rows.clear();
        // `ranges` has the order of `members`, so only a copy is sorted.
        let mut sorted_members = members.clone();
        sorted_members.sort_unstable_by_key(|&(trie, level)| self.ranges[trie][level].len());
        self.rewind_members(members);
        while let Some(id) = self.find_next_id(sorted_members[0]) {
            if self.seek_members(&sorted_members, id) {
                ids.push(id);
                rows.extend(
                    members.iter().map(|&(trie, level)| self.ranges[trie][level + 1].clone()),
                );
                positions.resize(positions.len().max(id as usize + 1), 0);
                positions[id as usize] = ids.len() as u32;
            }
        }
        self.step_count += (fill_step_count * members.len()) as u64;
        self.intersections[variable] = Intersection { spent_step_count: None, ..intersection };
        true
    }

    /// Binds `variable` to each id of its intersection that the other `members` have too.
    fn bind_from_intersection(
        &mut self,
        variable: usize,
        members: &mut [(usize, usize)],
        sink: &mut TupleSink<'_>,
    ) -> Result<Flow> {
        let intersection = std::mem::take(&mut self.intersections[variable]);
        let Intersection { members: fixed_members, ids, rows, positions, .. } = &intersection;
        members.sort_by_key(|member| fixed_members.contains(member));
        let members = &members[..members.len() - fixed_members.len()];
        self.rewind_members(members);
        let (first_trie, first_level) = members[0];
        let first_ids = &self.tries[first_trie].levels[first_level];
        let first_ids = &first_ids[self.ranges[first_trie][first_level].clone()];
        let candidates = if first_ids.len() < SEARCH_COST * ids.len() { first_ids } else { ids };
        self.step_count += candidates.len() as u64;
        let (mut flow, mut previous_id) = (Flow::Continue(()), None);
        for &id in candidates {
            let position = positions.get(id as usize).map_or(0, |&position| position as usize);
            if position == 0
                || previous_id.replace(id) == Some(id)
                || !self.seek_members(members, id)
            {
                continue;
            }
            for (&(trie, level), rows) in
                fixed_members.iter().zip(&rows[(position - 1) * fixed_members.len()..])
            {
                self.ranges[trie][level + 1] = rows.clone();
            }
            flow = self.bind_variable(variable + 1, sink)?;
            if flow.is_break() {
                break;
            }
        }
        self.intersections[variable] = intersection;
        Ok(flow)
    }

    /// Adds each combination of the rows that match all variables.
    fn add_tuples(&mut self, sink: &mut TupleSink<'_>) -> Result<Flow> {
        let get_rows = |ranges: &Vec<Range<usize>>| ranges[ranges.len() - 1].clone();
        let count = self
            .ranges
            .iter()
            .map(|ranges| get_rows(ranges).len() as u128)
            .fold(1, u128::saturating_mul);
        let step_count =
            u64::try_from(count).unwrap_or(u64::MAX).saturating_mul(self.tries.len() as u64);
        self.step_count = self.step_count.saturating_add(step_count).min(u64::MAX / 2);
        for mut index in (0..count).take_while(|_| self.sampling_ratio == 1) {
            for ((tuples, ranges), trie) in self.tuples.iter_mut().zip(&self.ranges).zip(self.tries)
            {
                let mut rows = get_rows(ranges);
                if rows.len() > 1 {
                    let length = rows.len() as u128;
                    (rows.start, index) = (rows.start + (index % length) as usize, index / length);
                }
                tuples.push(trie.rows[rows.start]);
            }
            if self.tuples[0].len() >= self.chunk_row_count {
                self.context.check_cancellation()?;
                try_continue!(sink(&self.tuples));
                self.tuples.iter_mut().for_each(Vec::clear);
            }
        }
        Ok(Flow::Continue(()))
    }
}
