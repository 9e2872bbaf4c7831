//! Compiles a scan and its aggregate into digits and passes.

use std::collections::BTreeMap;

use cutwise_algebra::{AggregateCall, JoinKind};
use cutwise_expression::{ColumnId, Expr};
use cutwise_segment::{BLOCK_ROW_COUNT, Part, Segment};
use cutwise_types::simd::{map_slice, take_indexes, test_any};
use cutwise_types::{Batch, Column, ColumnData, Result, is_negative_zero};

use super::Dimension;
use super::branches::split_branches;
use super::calls::{Output, PassBuilder, RowLane};
use super::digit::{Digit, DigitSource};
use super::domain::Domain;
use super::general_calls::GeneralCalls;
use super::pass::Pass;
use super::time_digit::{TimeDigit, reads_time};
use crate::Reservation;
use crate::aggregate::Aggregation;
use crate::keys::KeyTable;
use crate::runtime_filter::RuntimeFilter;
use crate::scan::part_scanner::{PartScan, get_segment};
use crate::scan::{ROW_ID_COLUMN, list_columns};

/// Evaluating an expression for one value of a domain costs about as much as scanning this many rows.
const ROWS_PER_VALUE: usize = 32;
/// The cells of the keys other than the time must get this many rows each, if all rows are selected.
const MIN_ROWS_PER_CELL: usize = 8;
/// If fewer than one row in this many is selected, the general scan skips more work.
const MAX_SELECTIVITY_RATIO: f64 = 16.0;

pub(in crate::scan) struct CodedPlan {
    pub(super) domains: Vec<Domain>,
    /// The filters on a time come first.
    pub(super) digits: Vec<DigitSource>,
    pub(super) time_filters: Vec<TimeDigit>,
    /// In ascending order of significance.
    pub(super) key_digits: Vec<KeyDigit>,
    /// The product of their radixes. The time keys are the most significant digit.
    pub(super) time_stride: usize,
    /// With the index of each among all keys.
    pub(super) time_keys: Option<(Vec<usize>, TimeDigit)>,
    /// All conjuncts, each with whether a digit applies it.
    pub(super) conjuncts: Vec<(Expr, bool)>,
    pub(super) calls: Vec<(AggregateCall, Output)>,
    /// See [`split_branches`].
    pub(super) outputs: Vec<Expr>,
    pub(super) passes: Vec<Pass>,
    /// Has the calls with [`Output::General`].
    pub(super) general: GeneralCalls,
    pub(super) row_lane: RowLane,
    pub(super) key_count: usize,
    _reservation: Reservation,
}

/// The keys that read one domain.
pub(super) struct KeyDigit {
    /// The index of each among all keys.
    pub indexes: Vec<usize>,
    /// A row for each value of the digit.
    pub values: Batch,
}

/// The domains and the filters on a time that a plan has needed so far.
pub(super) struct Domains<'a> {
    pub list: Vec<Domain>,
    time_filters: Vec<TimeDigit>,
    segments: &'a [&'a Segment],
    dimensions: &'a [Dimension],
    max_value_count: usize,
}

/// What the filters and the keys require of one domain.
#[derive(Default)]
struct DigitDraft {
    /// The codes that pass, or `None` for all.
    codes: Option<Vec<u32>>,
    keys: Vec<usize>,
}

impl Domains<'_> {
    /// Returns the index of the domain that has all columns of `expr`, if there can be one. A time has
    /// none, because its zone maps and runs save more.
    pub fn find_domain(&mut self, expr: &Expr) -> Result<Option<usize>> {
        let (mut columns, mut has_time) = (Vec::new(), false);
        expr.visit(&mut |node| match (
            node.as_column(),
            node.as_column().and_then(|id| self.find_dimension(id)),
        ) {
            (_, Some(dimension)) => columns.push(dimension.column),
            (id, _) => {
                has_time |= id.is_some() && node.get_type().is_datetime();
                columns.extend(id);
            }
        });
        columns.dedup();
        match columns[..] {
            [column] if !has_time => self.open_domain(column),
            _ => Ok(None),
        }
    }

    /// Returns `None` unless `conjunct` reads only one stored time.
    pub fn add_time_filter(&mut self, conjunct: &Expr) -> Option<DigitSource> {
        let index = self.time_filters.iter().position(|filter| filter.exprs[0] == *conjunct);
        index
            .or_else(|| {
                let filter = TimeDigit::new(vec![conjunct.clone()])
                    .filter(|filter| !self.is_joined(filter.column))?;
                self.time_filters.push(filter);
                Some(self.time_filters.len() - 1)
            })
            .map(DigitSource::Time)
    }

    /// Whether `id` is a column of a dimension.
    pub fn is_joined(&self, id: ColumnId) -> bool {
        self.find_dimension(id).is_some()
    }

    fn find_dimension(&self, id: ColumnId) -> Option<&Dimension> {
        self.dimensions.iter().find(|dimension| dimension.ids.contains(&id))
    }

    fn open_domain(&mut self, column: ColumnId) -> Result<Option<usize>> {
        if let Some(index) = self.list.iter().position(|domain| domain.column == column) {
            return Ok(Some(index));
        }
        Ok(Domain::new(column, self.segments, self.max_value_count)?.map(|domain| {
            self.list.push(domain);
            self.list.len() - 1
        }))
    }

    /// Restricts `draft` to the codes that `select` returns. Returns `None`, and changes nothing, if it
    /// does or the domain is too large.
    fn restrict_codes(
        &mut self,
        (index, drafts): (usize, &mut BTreeMap<usize, DigitDraft>),
        select: impl FnOnce(&mut Domain, &[u32]) -> Option<Vec<u32>>,
    ) -> Option<()> {
        let domain = &mut self.list[index];
        let codes = drafts.get(&index).and_then(|draft| draft.codes.clone());
        let codes = codes.or_else(|| domain.list_codes())?;
        let codes = select(domain, &codes)?;
        drafts.entry(index).or_default().codes = Some(codes);
        Some(())
    }
}

impl CodedPlan {
    /// Returns `None` unless codes are probably faster than values for `parts`. The calls of
    /// `aggregation` are partial ones.
    pub fn new(
        scan: &PartScan<'_>,
        aggregation: &Aggregation,
        parts: &[&Part],
        dimensions: &[Dimension],
    ) -> Result<Option<Self>> {
        let (context, limits) = (scan.context, &scan.context.resources.limits);
        let is_forced = limits.min_coded_row_count == 0;
        let (mut segments, mut row_count, mut sampled_blocks) = (Vec::new(), 0, Vec::new());
        for (part, segment) in parts.iter().filter_map(|part| Some((*part, get_segment(part)?))) {
            let blocks = list_scanned_blocks(scan, part, segment);
            row_count += segment.row_count().min(BLOCK_ROW_COUNT * blocks.len());
            segments.extend((!blocks.is_empty()).then_some(segment));
            sampled_blocks.extend(blocks.get(blocks.len() / 2).map(|&block| (part, block)));
        }
        let exprs = aggregation.list_expressions().chain(scan.conjuncts.iter().copied());
        if !(limits.min_coded_row_count.max(1)..1 << 31).contains(&row_count)
            || list_columns(exprs).contains(&ROW_ID_COLUMN)
            || !is_forced
                && measure_selectivity(scan, &sampled_blocks) < 1.0 / MAX_SELECTIVITY_RATIO
        {
            return Ok(None);
        }
        if !is_forced && has_short_key_list(scan.filters, dimensions, &segments) {
            return Ok(None);
        }
        let max_value_count = if is_forced { usize::MAX } else { row_count / ROWS_PER_VALUE };
        let mut domains = Domains {
            list: Vec::new(),
            time_filters: Vec::new(),
            segments: &segments,
            dimensions,
            max_value_count,
        };
        let mut drafts = BTreeMap::new();
        let Some(key_share) = restrict_keys(scan.filters, &mut domains, &mut drafts)? else {
            return Ok(None);
        };
        if !is_forced && key_share < 1.0 / MAX_SELECTIVITY_RATIO {
            return Ok(None);
        }
        let mut time_keys = Vec::new();
        for (index, key) in aggregation.keys.iter().enumerate() {
            match domains.find_domain(key)? {
                Some(domain) => drafts.entry(domain).or_default().keys.push(index),
                None => time_keys.push((index, key.clone())),
            }
        }
        let (indexes, time_keys): (Vec<usize>, _) = time_keys.into_iter().unzip();
        let time_keys = match TimeDigit::new(time_keys) {
            None if !indexes.is_empty() => return Ok(None),
            keys => keys.map(|keys| (indexes, keys)),
        };
        let mut digits = Vec::new();
        let mut conjuncts = Vec::new();
        for &conjunct in scan.conjuncts {
            let outcome = domains.find_domain(conjunct)?.and_then(|index| {
                let select =
                    |domain: &mut Domain, codes: &[u32]| domain.select_codes(conjunct, codes);
                domains.restrict_codes((index, &mut drafts), select)
            });
            let outcome = outcome
                .or_else(|| domains.add_time_filter(conjunct).map(|filter| digits.push(filter)));
            conjuncts.push((conjunct.clone(), outcome.is_some()));
        }
        let max_stride = if is_forced { usize::MAX } else { row_count / MIN_ROWS_PER_CELL };
        let max_stride = max_stride.min(limits.coded_cell_count);
        let Some(key_digits) =
            build_digits(drafts, &aggregation.keys, &mut domains.list, max_stride, &mut digits)
        else {
            return Ok(None);
        };
        let mut builder = PassBuilder::new(&mut domains, row_count);
        let (calls, outputs) = split_branches(&aggregation.calls);
        let calls = builder.add_calls(&calls)?;
        let (passes, row_lane) = builder.finish();
        let general = calls.iter().filter(|(_, output)| matches!(output, Output::General));
        let general =
            GeneralCalls::new(general.map(|(call, _)| call.clone()).collect(), &mut domains)?;
        // The general scan evaluates functions of long texts without building those.
        let other_conjuncts =
            conjuncts.iter().filter(|(_, is_coded)| !is_coded).map(|(conjunct, _)| conjunct);
        let reads_long_texts =
            |id: &ColumnId| segments.iter().any(|segment| segment.has_long_texts(id.0 as usize));
        if !is_forced
            && list_columns(other_conjuncts).iter().chain(&general.columns).any(reads_long_texts)
        {
            return Ok(None);
        }
        let table_bytes = passes
            .iter()
            .map(|pass| pass.addends.estimate_bytes())
            .chain([general.estimate_bytes()]);
        let byte_count = domains.list.iter().map(Domain::estimate_bytes).chain(table_bytes).sum();
        let mut reservation = context.resources.memory.create_reservation();
        Ok(context.try_resize_table(&mut reservation, byte_count).then(|| Self {
            domains: domains.list,
            digits,
            time_filters: domains.time_filters,
            outputs,
            time_stride: key_digits.iter().map(KeyDigit::get_radix).product(),
            key_digits,
            time_keys,
            conjuncts,
            calls,
            passes,
            general,
            row_lane,
            key_count: aggregation.keys.len(),
            _reservation: reservation,
        }))
    }
}

impl KeyDigit {
    pub fn get_radix(&self) -> usize {
        self.values.row_count.max(1)
    }
}

/// Returns the blocks of `segment` that have a live row, and that the zone maps do not exclude.
pub(super) fn list_scanned_blocks(
    scan: &PartScan<'_>,
    part: &Part,
    segment: &Segment,
) -> Vec<usize> {
    let Some(conjuncts) = scan.simplify_conjuncts(&|id| segment.get_zone(id.0 as usize)) else {
        return Vec::new();
    };
    // Block zones seldom decide anything but a time, and are tested again when a block is read.
    let conjuncts = &Vec::from_iter(conjuncts.into_iter().filter(|conjunct| reads_time(conjunct)));
    let scan = PartScan { conjuncts, filters: &[], ..*scan };
    Vec::from_iter((0..segment.block_count()).filter(|&index| {
        let rows = segment.get_block_rows(index);
        part.count_deleted_rows(rows.clone()) < rows.len()
            && (conjuncts.is_empty()
                || scan.simplify_block_conjuncts(Some(segment), index).is_some())
    }))
}

/// Returns the share of the rows of a few of `blocks` that satisfy the conjuncts of `scan`.
fn measure_selectivity(scan: &PartScan<'_>, blocks: &[(&Part, usize)]) -> f64 {
    const SAMPLE_COUNT: usize = 4;
    let conjuncts = scan.conjuncts.iter().copied().filter(|conjunct| !reads_time(conjunct));
    let scan = PartScan { conjuncts: &conjuncts.collect::<Vec<_>>(), filters: &[], ..*scan };
    let samples = blocks.iter().step_by(blocks.len().div_ceil(SAMPLE_COUNT));
    let shares = samples.clone().map(|&(part, block)| scan.measure_selectivity(part, block));
    shares.map(|share| share.unwrap_or(0.0)).sum::<f64>() / samples.len() as f64
}

/// Whether a join keeps too few of a column's values. This decodes no dictionary.
fn has_short_key_list(
    filters: &[RuntimeFilter],
    dimensions: &[Dimension],
    segments: &[&Segment],
) -> bool {
    let joins = dimensions.iter().filter(|dimension| {
        matches!(dimension.kind, JoinKind::Inner | JoinKind::Semi)
            && dimension.scan_key.as_column() == Some(dimension.column)
    });
    let lists = filters.iter().filter_map(|filter| Some((filter.column, filter.get_keys()?)));
    lists.chain(joins.map(|join| (join.column, &join.keys))).any(|(column, keys)| {
        let sketch = segments[segments.len() / 2].get_sketch(column.0 as usize);
        sketch.is_some_and(|sketch| {
            sketch.estimate_count() as f64 > MAX_SELECTIVITY_RATIO * keys.len() as f64
        })
    })
}

/// Applies the joins with the dimensions, and those `filters` that codes can answer. Returns the share of
/// the codes that pass, or `None` if a join cannot use codes.
fn restrict_keys(
    filters: &[RuntimeFilter],
    domains: &mut Domains<'_>,
    drafts: &mut BTreeMap<usize, DigitDraft>,
) -> Result<Option<f64>> {
    for dimension in domains.dimensions {
        let outcome = domains.open_domain(dimension.column)?.and_then(|index| {
            domains.restrict_codes((index, drafts), |domain, codes| {
                domain.join_dimension(dimension, codes)
            })
        });
        if outcome.is_none() {
            return Ok(None);
        }
    }
    for filter in filters.iter().filter(|filter| !filter.is_threshold()) {
        let outcome = domains.open_domain(filter.column)?.and_then(|index| {
            domains.restrict_codes((index, drafts), |domain, codes| {
                let values = domain.build_rows()?.take(codes);
                Some(take_indexes(codes, &filter.select_rows(&values.columns[0]).ok()??))
            })
        });
        // The general scan may look these keys up in an index.
        if outcome.is_none() && filter.get_keys().is_some() {
            return Ok(None);
        }
    }
    let shares = drafts.iter().map(|(&index, draft)| {
        draft.codes.as_ref().map_or(0, Vec::len) as f64 / domains.list[index].max_code as f64
    });
    Ok(Some(shares.product()))
}

/// Appends to `digits`. Returns `None` if the keys cannot be evaluated on codes, or have over `max_stride` combinations.
fn build_digits(
    drafts: BTreeMap<usize, DigitDraft>,
    keys: &[Expr],
    domains: &mut [Domain],
    max_stride: usize,
    digits: &mut Vec<DigitSource>,
) -> Option<Vec<KeyDigit>> {
    let mut entries = Vec::new();
    for (index, draft) in drafts {
        let domain = &mut domains[index];
        let codes = draft.codes.or_else(|| domain.list_codes())?;
        let columns = draft.keys.iter().map(|&key| {
            let values = domain.evaluate_codes(&keys[key], &codes)?;
            (values.count_nulls() == values.len() || get_representation(&values).is_some())
                .then_some(values)
        });
        let mut table = KeyTable::new(draft.keys.len());
        let ids = table.insert_keys(&Batch::new(columns.collect::<Option<_>>()?, codes.len()));
        entries.push((
            index,
            codes,
            ids,
            KeyDigit { indexes: draft.keys, values: table.build_keys() },
        ));
    }
    // A small digit often has one frequent value, whose cells are then adjacent.
    entries.sort_by_key(|entry| std::cmp::Reverse(entry.3.get_radix()));
    let (mut key_digits, mut stride) = (Vec::new(), 1);
    for (index, codes, ids, key_digit) in entries {
        let addends = map_slice(&ids, |id| id.wrapping_mul(stride as u32));
        stride = Some(stride * key_digit.get_radix()).filter(|&stride| stride <= max_stride)?;
        let digit = Digit::new(&codes, &addends, domains[index].count_codes());
        digits.push(DigitSource::Codes { domain: index, digit });
        key_digits.push(key_digit);
    }
    Some(key_digits)
}

/// The scale of decimals, and otherwise zero.
pub(super) type KeyRepresentation = u16;

/// Returns `None` unless equal `values` are identical. A key table would otherwise represent a group
/// by a value that none of its rows has.
pub(super) fn get_representation(values: &Column) -> Option<KeyRepresentation> {
    match &values.data {
        ColumnData::Boolean(_) | ColumnData::Integer(_) | ColumnData::Text { .. } => Some(0),
        ColumnData::Float(values) => (!test_any(values, is_negative_zero)).then_some(0),
        ColumnData::Decimal { scale, .. } => Some(*scale),
        _ => None,
    }
}
