//! Chooses a rollup for a part, and divides the part's rows into those that it covers and the others.

use std::sync::Arc;

use cutwise_expression::{ColumnId, Expr};
use cutwise_segment::{Part, PartRows, Period, ROWS_PER_GROUP_COST, Rollup, Segment, Summary};
use cutwise_types::{Column, Result};
use roaring::RoaringBitmap;

use super::time_tests::TimeTests;
use super::translator::Translator;
use crate::aggregate::Aggregation;
use crate::runtime_filter::RuntimeFilter;
use crate::scan::part_scanner::{PartScan, get_segment};

/// A deleted row excludes its key instead of its period, if there are this many keys for each such row.
const MIN_KEYS_PER_DELETED_ROW: u64 = 4;
/// Finding the rows of the excluded keys costs about one in this many rows of a scan.
const KEY_SEARCH_RATIO: usize = 8;

/// All expressions refer to the columns of the rollup's groups.
pub(super) struct RollupScan {
    pub segment: Segment,
    pub summary: Arc<Summary>,
    rollup_index: usize,
    period_indexes: Vec<usize>,
    /// Whether one of those periods has a deleted row.
    excludes_keys: bool,
    pub conjuncts: Vec<Expr>,
    pub filters: Vec<RuntimeFilter>,
    pub keys: Vec<Expr>,
    /// For each call, the terms whose merge is its partial result.
    pub terms: Vec<Vec<Expr>>,
}

/// Together these stand for the live rows of a part, each once.
pub(super) struct Coverage {
    pub groups: Part,
    pub remainder: Option<Part>,
    pub other_rows: Part,
}

impl RollupScan {
    /// Chooses the rollup that saves the most work.
    pub fn plan(scan: &PartScan<'_>, aggregation: &Aggregation, part: &Part) -> Option<Self> {
        let segment = get_segment(part)?;
        let summary = segment.get_summary()?;
        let conjuncts = scan.simplify_conjuncts(&|id| segment.get_zone(id.0 as usize))?;
        let scan = PartScan { conjuncts: &conjuncts, ..*scan };
        let (mut best, mut best_saving) = (None, 0);
        for (index, rollup) in summary.rollups.iter().enumerate() {
            // The later rollups have more entries.
            let entry_cost = ROWS_PER_GROUP_COST * rollup.groups.row_count();
            if best.is_some() && part.row_count().saturating_sub(entry_cost) <= best_saving {
                continue;
            }
            if let Some((plan, saving)) =
                Self::plan_rollup(&scan, aggregation, part, &summary, index)
                && saving > best_saving
            {
                (best, best_saving) = (Some(plan), saving);
            }
        }
        best
    }

    /// Also returns the saving, in scanned rows.
    fn plan_rollup(
        scan: &PartScan<'_>,
        aggregation: &Aggregation,
        part: &Part,
        summary: &Arc<Summary>,
        rollup_index: usize,
    ) -> Option<(Self, usize)> {
        let (segment, layout) = (get_segment(part)?, &summary.rollups[rollup_index].layout);
        let (time_column, Aggregation { keys, calls }) = (summary.time_column, aggregation);
        let time_tests = TimeTests::new(ColumnId(time_column as u32));
        let mut translator = Translator { segment, layout, time_column, time_tests };
        let keys =
            keys.iter().map(|key| translator.translate_constant(key)).collect::<Option<_>>()?;
        let conjuncts = translator.translate_conjuncts(scan.conjuncts, !calls.is_empty())?;
        let terms =
            calls.iter().map(|call| translator.translate_call(call)).collect::<Option<_>>()?;
        // A filter is on a key of the aggregation, which is constant in a group.
        let translate_filter = |filter: &RuntimeFilter| {
            Some(filter.move_to_column(translator.find_constant_column(filter.column)?))
        };
        let filters = scan.filters.iter().filter_map(translate_filter).collect();

        let get_range = |period: &Period| period.times.filter(|(min, max)| min < max);
        let ranges = Vec::from_iter(layout.periods.iter().filter_map(get_range));
        let mut results = translator.time_tests.test_ranges(&ranges)?.into_iter();
        // The saving and the periods, without and with those that have a deleted row.
        let mut options = [(0, Vec::new()), (0, Vec::new())];
        for (index, period) in layout.periods.iter().enumerate() {
            if get_range(period).is_none() || results.next()? {
                let rows = period.rows.start as usize..period.rows.end as usize;
                let cost = ROWS_PER_GROUP_COST * period.groups.len() + period.remainder_rows.len();
                for option in &mut options[usize::from(part.count_deleted_rows(rows.clone()) > 0)..]
                {
                    option.0 += rows.len().saturating_sub(cost);
                    option.1.push(index);
                }
            }
        }
        let sketch = layout.key_columns.first().and_then(|&column| segment.get_sketch(column));
        let deleted_count = (part.row_count() - part.count_live_rows()) as u64;
        options[1].0 = options[1].0.saturating_sub(part.row_count() / KEY_SEARCH_RATIO);
        let excludes_keys = options[1].0 > options[0].0
            && MIN_KEYS_PER_DELETED_ROW * deleted_count
                <= sketch.map_or(0, |sketch| sketch.estimate_count());
        let (saving, period_indexes) = std::mem::take(&mut options[usize::from(excludes_keys)]);
        let (segment, summary) = (segment.clone(), summary.clone());
        let plan = Self {
            segment,
            summary,
            rollup_index,
            period_indexes,
            excludes_keys,
            conjuncts,
            filters,
            keys,
            terms,
        };
        Some((plan, saving))
    }

    /// The groups and the rows of the remainder that it reads.
    pub fn count_entries(&self) -> usize {
        let periods = &self.summary.rollups[self.rollup_index].layout.periods;
        self.period_indexes
            .iter()
            .map(|&index| periods[index].groups.len() + periods[index].remainder_rows.len())
            .sum()
    }

    /// `part` is that of [`Self::plan`].
    pub fn divide_rows(&self, part: &Part) -> Result<Coverage> {
        let Rollup { layout, groups, remainder } = &self.summary.rollups[self.rollup_index];
        let [mut covered_rows, mut used_groups, mut used_remainder] =
            <[RoaringBitmap; 3]>::default();
        for period in self.period_indexes.iter().map(|&index| layout.periods[index].clone()) {
            covered_rows.insert_range(period.rows);
            used_groups.insert_range(period.groups);
            used_remainder.insert_range(period.remainder_rows);
        }
        if let Some(deleted) = part.deleted.as_deref().filter(|_| self.excludes_keys) {
            let column = layout.key_columns[0];
            let keys = Arc::new(self.segment.take_column(column, &Vec::from_iter(deleted))?);
            let filter = RuntimeFilter::from_keys(ColumnId(0), keys.clone());
            let select_values = |values: Arc<Column>| {
                let mut rows = filter.select_rows(&values).ok()??;
                let null_rows =
                    (0..values.len() as u32).filter(|&row| values.is_null(row as usize));
                rows.extend(null_rows.filter(|_| keys.nulls.is_some()));
                Some(rows)
            };
            covered_rows -= self.segment.find_rows(column, select_values)?;
            used_groups -= groups.find_rows(0, select_values)?;
            if let Some(remainder) = remainder {
                used_remainder -= remainder.find_rows(column, select_values)?;
            }
        }
        let select_rows = |segment: &Segment, rows: RoaringBitmap| {
            let mut deleted = RoaringBitmap::new();
            deleted.insert_range(0..segment.row_count() as u32);
            let deleted = Some(deleted - rows).filter(|rows| !rows.is_empty()).map(Arc::new);
            Part { first_row_id: 0, rows: PartRows::Segment(segment.clone()), deleted }
        };
        let mut other_rows = part.clone();
        *Arc::make_mut(other_rows.deleted.get_or_insert_default()) |= covered_rows;
        Ok(Coverage {
            groups: select_rows(groups, used_groups),
            remainder: remainder.as_ref().map(|remainder| select_rows(remainder, used_remainder)),
            other_rows,
        })
    }
}
