//! Matches the probe rows of a join with its build rows, and builds the output.

use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;

use cutwise_algebra::{Join, JoinKind, Ranking};
use cutwise_expression::ColumnId;
use cutwise_runtime::Reservation;
use cutwise_types::simd::map_slice;
use cutwise_types::{Batch, ColumnData, Error, NULL_INDEX, Result, SqlState, find_set_indexes};

use super::payload::Payload;
use super::range_index::{Cursor, RANGE_INDEX_BYTES_PER_ROW, RangeIndex, SEARCH_BATCH_LENGTH};
use super::residual::{Residual, ResidualInputs};
use super::{JoinTable, Side};
use crate::LocalContext;
use crate::keys::ABSENT;
use crate::ordered::remove_rows;
use crate::relation::take_indexes;
use crate::stream::{CHUNK_ROW_COUNT, Flow, Sink, emit_batch, emit_chunks, try_continue};

/// A longer list of candidates repays the calls that copy it at once.
const MAX_PUSHED_CANDIDATE_COUNT: usize = 8;

pub(super) struct Prober<'a> {
    join: &'a Join,
    build_side: Side,
    build_rows: Batch,
    /// The columns of the left and of the right input.
    columns: [Vec<ColumnId>; 2],
    residual: Option<Residual>,
    build_outputs: Vec<BuildOutput>,
    is_build_matched: Vec<bool>,
    /// For the rows of the current chunk.
    is_probe_matched: Vec<bool>,
    /// The same as counts, if a range index has a limit for them.
    match_counts: Vec<u32>,
    pub tested_pair_count: u64,
    context: &'a LocalContext,
}

/// The source of a build column in the output.
enum BuildOutput {
    /// The index of a probe column that has identical values in matching rows.
    ProbeColumn(usize),
    Payload(Payload),
}

/// Pairs of row indexes.
#[derive(Default)]
pub(super) struct Pairs {
    pub probe_rows: Vec<u32>,
    pub build_rows: Vec<u32>,
}

impl<'a> Prober<'a> {
    pub fn new(
        join: &'a Join,
        build_side: Side,
        build_rows: &Batch,
        columns: &[Vec<ColumnId>; 2],
        context: &'a LocalContext,
    ) -> Self {
        let build_columns = &columns[build_side as usize];
        let probe_columns = &columns[build_side.get_opposite() as usize];
        let inputs = ResidualInputs { build_columns, build_rows, probe_columns };
        let find_equal_column = |id: &ColumnId| {
            let mut keys = build_side
                .list_keys(&join.keys)
                .zip(build_side.get_opposite().list_keys(&join.keys));
            let (key, probe_key) = keys.find(|(key, _)| key.as_column() == Some(*id))?;
            let types = [key.get_type(), probe_key.get_type()];
            // A build column of text has one dictionary for all chunks, which later operators prefer.
            let is_identical =
                types.iter().all(|data_type| data_type.is_integer() || data_type.is_datetime());
            probe_columns.iter().position(|&id| is_identical && probe_key.as_column() == Some(id))
        };
        let outputs = build_columns.iter().zip(&build_rows.columns);
        let outputs = outputs.filter(|_| join.kind.outputs_right_columns()).map(|(id, column)| {
            match find_equal_column(id) {
                Some(index) => BuildOutput::ProbeColumn(index),
                None => BuildOutput::Payload(Payload::new(column.clone())),
            }
        });
        Self {
            join,
            build_outputs: outputs.collect(),
            build_side,
            build_rows: build_rows.clone(),
            columns: columns.clone(),
            residual: join.residual.as_ref().map(|residual| Residual::new(residual, &inputs)),
            is_build_matched: vec![false; build_rows.row_count],
            is_probe_matched: Vec::new(),
            match_counts: Vec::new(),
            tested_pair_count: 0,
            context,
        }
    }

    /// Returns an independent prober that tests the same pairs for a probe row.
    pub fn fork(&self) -> Self {
        let mut copy =
            Self::new(self.join, self.build_side, &self.build_rows, &self.columns, self.context);
        if !self.join.kind.outputs_right_columns() {
            copy.is_build_matched.clone_from(&self.is_build_matched);
        }
        copy
    }

    /// Returns `None` if the join has no inequality to search, or no memory for the index. With a
    /// `ranking` of the build rows, the index may skip the matches that it ignores.
    pub fn build_range_index(
        &self,
        table: &JoinTable,
        ranking: Option<&Ranking>,
    ) -> Option<(RangeIndex<'a>, Reservation)> {
        let (build_columns, residual) =
            (&self.columns[self.build_side as usize], self.join.residual.as_ref()?);
        let (offsets, rows) = table.get_repeated_keys()?;
        let inputs =
            ResidualInputs { build_columns, build_rows: &self.build_rows, probe_columns: &[] };
        let nearest = ranking
            .and_then(|ranking| RangeIndex::choose_ranked_conditions(residual, ranking, &inputs));
        let conditions =
            nearest.or_else(|| RangeIndex::choose_conditions(residual, build_columns))?;
        let reservation =
            self.context.reserve_memory(RANGE_INDEX_BYTES_PER_ROW * rows.len()).ok()?;
        let mut index = RangeIndex::new(conditions, &inputs, offsets, rows)?;
        index.match_limit = nearest.and(ranking).map(|ranking| ranking.row_count as usize);
        Some((index, reservation))
    }

    pub fn probe_chunk(
        &mut self,
        table: &JoinTable,
        ranges: Option<&mut RangeIndex<'_>>,
        chunk: &Batch,
        key_ids: &[u32],
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        let has_key: Vec<bool> = map_slice(key_ids, |id| id != ABSENT);
        let probe_rows = find_set_indexes(&has_key);
        let get_candidates = |row: u32| table.get_rows(key_ids[row as usize]);
        self.is_probe_matched = vec![false; chunk.row_count];
        let list_matched_ids = || match probe_rows.len() == key_ids.len() {
            true => key_ids.to_vec(),
            false => take_indexes(key_ids, &probe_rows),
        };
        if let Some(build_rows) = table.find_unique_rows(list_matched_ids) {
            try_continue!(self.match_pairs(chunk, Pairs { probe_rows, build_rows }, sink));
        } else if let Some(ranges) = ranges {
            try_continue!(self.match_ranges(ranges, chunk, &probe_rows, key_ids, sink));
        } else if self.join.kind.outputs_right_columns()
            && let Some([mut probe_rows, mut build_rows]) =
                table.pair_nearly_unique_rows(&probe_rows, list_matched_ids)
        {
            let length = probe_rows.len().min(CHUNK_ROW_COUNT);
            let rest = Pairs {
                probe_rows: probe_rows.split_off(length),
                build_rows: build_rows.split_off(length),
            };
            try_continue!(self.match_pairs(chunk, Pairs { probe_rows, build_rows }, sink));
            try_continue!(self.match_pairs(chunk, rest, sink));
        } else if self.join.kind.outputs_right_columns() {
            try_continue!(self.match_candidates(chunk, &probe_rows, &get_candidates, sink));
        } else if self.join.residual.is_none() {
            self.is_probe_matched = has_key;
            if self.build_side == Side::Left {
                probe_rows.iter().for_each(|&row| self.mark_equal_build_rows(get_candidates(row)));
            }
        } else {
            try_continue!(self.find_first_matches(chunk, probe_rows, &get_candidates, sink));
        }
        self.emit_unpaired_rows(self.build_side.get_opposite(), chunk, &self.is_probe_matched, sink)
    }

    /// As [`Self::probe_chunk`], given all the pairs of `chunk` that have equal keys.
    pub fn probe_pairs(
        &mut self,
        chunk: &Batch,
        pairs: Pairs,
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        self.is_probe_matched = vec![false; chunk.row_count];
        if pairs.probe_rows.len() <= 2 * CHUNK_ROW_COUNT {
            try_continue!(self.match_pairs(chunk, pairs, sink));
        } else {
            let slices = pairs
                .probe_rows
                .chunks(CHUNK_ROW_COUNT)
                .zip(pairs.build_rows.chunks(CHUNK_ROW_COUNT));
            for (probe_rows, build_rows) in slices {
                let pairs =
                    Pairs { probe_rows: probe_rows.to_vec(), build_rows: build_rows.to_vec() };
                try_continue!(self.match_pairs(chunk, pairs, sink));
            }
        }
        self.emit_unpaired_rows(self.build_side.get_opposite(), chunk, &self.is_probe_matched, sink)
    }

    pub fn count_unmatched_build_rows(&self) -> usize {
        self.is_build_matched.iter().filter(|&&is_matched| !is_matched).count()
    }

    pub fn finish(self, sink: &mut Sink<'_>) -> Result<Flow> {
        self.emit_unpaired_rows(self.build_side, &self.build_rows, &self.is_build_matched, sink)
    }

    /// Marks all `rows` of one key, unless they are marked already.
    fn mark_equal_build_rows(&mut self, rows: &[u32]) {
        if !self.is_build_matched[rows[0] as usize] {
            rows.iter().for_each(|&row| self.is_build_matched[row as usize] = true);
        }
    }

    /// Tests candidates until each left row has a match. A left probe row tries ranges of doubling
    /// length, so it costs at most twice the position of its first match.
    fn find_first_matches<'t>(
        &mut self,
        chunk: &Batch,
        mut probe_rows: Vec<u32>,
        get_candidates: &impl Fn(u32) -> &'t [u32],
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        if self.build_side == Side::Left {
            return self.match_candidates(chunk, &probe_rows, get_candidates, sink);
        }
        let mut range: Range<usize> = 0..1;
        while !probe_rows.is_empty() {
            let get_range = |row: u32| {
                let candidates = get_candidates(row);
                &candidates[range.start..range.end.min(candidates.len())]
            };
            try_continue!(self.match_candidates(chunk, &probe_rows, &get_range, sink));
            probe_rows.retain(|&row| {
                !self.is_probe_matched[row as usize] && get_candidates(row).len() > range.end
            });
            range = range.end..2 * range.end + 1;
        }
        Ok(Flow::Continue(()))
    }

    /// Pairs each of `probe_rows` with the candidates in its range. A probe row that needs only
    /// its first matches takes them in rounds of doubling length.
    fn match_ranges(
        &mut self,
        ranges: &mut RangeIndex<'_>,
        chunk: &Batch,
        probe_rows: &[u32],
        key_ids: &[u32],
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        let (is_existential, is_build_left) =
            (!self.join.kind.outputs_right_columns(), self.build_side == Side::Left);
        let bounds =
            ranges.encode_bounds(&self.columns[self.build_side.get_opposite() as usize], chunk);
        let match_limit = ranges.match_limit.or((is_existential && !is_build_left).then_some(1));
        let mut quota = match_limit.unwrap_or(usize::MAX);
        self.match_counts = vec![0; match_limit.map_or(0, |_| chunk.row_count)];
        let (mut pairs, mut unfinished) = (Pairs::default(), Vec::new());
        for rows in
            ranges.skip_empty_ranges(probe_rows, key_ids, &bounds).chunks(SEARCH_BATCH_LENGTH)
        {
            for mut cursor in ranges.open_cursors(rows, key_ids, &bounds) {
                let row = cursor.probe_row;
                if is_existential && is_build_left {
                    ranges.skip_matched_rows(
                        &mut cursor,
                        key_ids[row as usize],
                        &self.is_build_matched,
                    );
                }
                let candidates = ranges.take_candidates(&mut cursor, &bounds, quota);
                try_continue!(self.add_pairs(chunk, row, candidates, &mut pairs, sink));
                unfinished.extend(Some(cursor).filter(Cursor::has_entries));
            }
        }
        loop {
            try_continue!(self.match_pairs(chunk, std::mem::take(&mut pairs), sink));
            unfinished.retain(|cursor| {
                cursor.has_entries()
                    && match_limit.is_some_and(|limit| {
                        (self.match_counts[cursor.probe_row as usize] as usize) < limit
                    })
            });
            if unfinished.is_empty() {
                return Ok(Flow::Continue(()));
            }
            quota = quota.saturating_mul(2);
            for cursor in &mut unfinished {
                let row = cursor.probe_row;
                let candidates = ranges.take_candidates(cursor, &bounds, quota);
                try_continue!(self.add_pairs(chunk, row, candidates, &mut pairs, sink));
            }
        }
    }

    /// Matches and empties `pairs` whenever they fill a chunk.
    #[inline(always)]
    fn add_pairs(
        &mut self,
        chunk: &Batch,
        probe_row: u32,
        build_rows: impl Iterator<Item = u32>,
        pairs: &mut Pairs,
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        for build_row in build_rows {
            if pairs.build_rows.len() == CHUNK_ROW_COUNT {
                try_continue!(self.match_pairs(chunk, std::mem::take(pairs), sink));
            }
            pairs.probe_rows.push(probe_row);
            pairs.build_rows.push(build_row);
        }
        Ok(Flow::Continue(()))
    }

    /// Pairs each of `probe_rows` with its candidates, one chunk of pairs at a time.
    fn match_candidates<'t>(
        &mut self,
        chunk: &Batch,
        probe_rows: &[u32],
        get_candidates: &impl Fn(u32) -> &'t [u32],
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        let skips_matched =
            self.build_side == Side::Left && !self.join.kind.outputs_right_columns();
        let mut pairs = Pairs::default();
        // These two loops are short enough for their cache misses to overlap.
        let lists = Vec::from_iter(probe_rows.iter().map(|&row| get_candidates(row)));
        black_box(lists.iter().fold(0, |bits, list| bits | list.first().unwrap_or(&0)));
        for (&probe_row, list) in probe_rows.iter().zip(lists) {
            if list.len() <= MAX_PUSHED_CANDIDATE_COUNT && !skips_matched {
                let build_rows = list.iter().copied();
                try_continue!(self.add_pairs(chunk, probe_row, build_rows, &mut pairs, sink));
                continue;
            }
            for candidates in list.chunks(CHUNK_ROW_COUNT) {
                if pairs.build_rows.len() + candidates.len() > CHUNK_ROW_COUNT {
                    try_continue!(self.match_pairs(chunk, std::mem::take(&mut pairs), sink));
                }
                if skips_matched {
                    self.context.check_cancellation()?;
                    let is_unmatched = |row: &&u32| !self.is_build_matched[**row as usize];
                    pairs.build_rows.extend(candidates.iter().filter(is_unmatched));
                } else {
                    pairs.build_rows.extend_from_slice(candidates);
                }
                pairs.probe_rows.resize(pairs.build_rows.len(), probe_row);
            }
        }
        self.match_pairs(chunk, pairs, sink)
    }

    /// Applies the residual to `pairs`, records the matches and outputs them.
    fn match_pairs(&mut self, chunk: &Batch, pairs: Pairs, sink: &mut Sink<'_>) -> Result<Flow> {
        self.context.check_cancellation()?;
        self.tested_pair_count += pairs.probe_rows.len() as u64;
        let pairs = self.apply_residual(chunk, pairs)?;
        if !self.match_counts.is_empty() {
            pairs.probe_rows.iter().for_each(|&row| self.match_counts[row as usize] += 1);
        }
        if self.join.kind != JoinKind::Inner {
            let is_single = self.join.kind == JoinKind::Single;
            let is_build_left = self.build_side == Side::Left;
            mark_rows(&mut self.is_build_matched, &pairs.build_rows, is_single && is_build_left)?;
            mark_rows(&mut self.is_probe_matched, &pairs.probe_rows, is_single && !is_build_left)?;
        }
        if pairs.probe_rows.is_empty() || !self.join.kind.outputs_right_columns() {
            return Ok(Flow::Continue(()));
        }
        let has_each_row_once = pairs.probe_rows.len() == chunk.row_count
            && (0..).zip(&pairs.probe_rows).fold(0, |bits, (index, row)| bits | index ^ row) == 0;
        let probe_rows =
            if has_each_row_once { chunk.clone() } else { chunk.take(&pairs.probe_rows) };
        let build_columns = self.build_outputs.iter().map(|output| match output {
            BuildOutput::ProbeColumn(index) => probe_rows.columns[*index].clone(),
            BuildOutput::Payload(payload) => payload.take_rows(&pairs.build_rows),
        });
        let build_rows = Batch::new(build_columns.collect(), probe_rows.row_count);
        sink(concatenate_sides(self.build_side, build_rows, probe_rows))
    }

    fn apply_residual(&self, chunk: &Batch, pairs: Pairs) -> Result<Pairs> {
        let Some(residual) = self.residual.as_ref().filter(|_| !pairs.probe_rows.is_empty()) else {
            return Ok(pairs);
        };
        let matches = residual.select_pairs(chunk, &pairs.probe_rows, &pairs.build_rows)?;
        Ok(Pairs {
            probe_rows: take_indexes(&pairs.probe_rows, &matches),
            build_rows: take_indexes(&pairs.build_rows, &matches),
        })
    }

    /// Outputs what the join kind derives from whether each of the `rows` of `side` has a match.
    pub fn emit_unpaired_rows(
        &self,
        side: Side,
        rows: &Batch,
        is_matched: &[bool],
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        let select_unmatched = || remove_rows(rows, is_matched);
        match (self.join.kind, side) {
            (JoinKind::Semi, Side::Left) => {
                emit_chunks(&rows.filter(is_matched), self.context, sink)
            }
            (JoinKind::Anti, Side::Left) => emit_batch(select_unmatched(), sink),
            (JoinKind::Mark(_), Side::Left) => {
                let mut output = rows.clone();
                output.columns.push(Arc::new(ColumnData::Boolean(is_matched.to_vec()).into()));
                emit_chunks(&output, self.context, sink)
            }
            (kind, _) if side.is_preserved(kind) => {
                // NULLs that are taken from real rows keep the fast representation of those rows.
                let other_rows = if side == self.build_side {
                    &Batch::empty(self.columns[side.get_opposite() as usize].len())
                } else {
                    &self.build_rows
                };
                emit_chunks(&select_unmatched(), self.context, &mut |chunk| {
                    let nulls = other_rows.take_or_null(&vec![NULL_INDEX; chunk.row_count]);
                    sink(concatenate_sides(side, chunk, nulls))
                })
            }
            _ => Ok(Flow::Continue(())),
        }
    }
}

fn mark_rows(is_matched: &mut [bool], rows: &[u32], allows_one_match: bool) -> Result<()> {
    for &row in rows {
        if std::mem::replace(&mut is_matched[row as usize], true) && allows_one_match {
            let message = "more than one row returned by a subquery used as an expression";
            return Err(Error::new(SqlState::CARDINALITY_VIOLATION, message));
        }
    }
    Ok(())
}

/// Returns the left columns followed by the right columns. `rows` are those of `side`.
fn concatenate_sides(side: Side, rows: Batch, other_rows: Batch) -> Batch {
    let (mut left, right) =
        if side == Side::Left { (rows, other_rows) } else { (other_rows, rows) };
    left.columns.extend(right.columns);
    left
}
