//! Assigns the calls of an aggregate to lanes of passes, and builds their results from those.

use std::sync::Arc;

use cutwise_algebra::{AggregateCall, AggregateFunction};
use cutwise_encoding::IntegerMapping;
use cutwise_expression::{Expr, Function};
use cutwise_types::simd::{map_pairs, map_slice};
use cutwise_types::{Column, ColumnData, ExactFloat, LIMB_BIT_COUNT, Numeric, Result, Value};
use dashu_base::BitTest;
use dashu_int::IBig;

use super::digit::{Digit, DigitSource};
use super::domain::Domain;
use super::pass::{
    Addends, COUNT_LANE, Lane, LaneTable, MAX_LANE, MAX_LANE_COUNT, MIN_LANE, Pass, SUM_LANE,
};
use super::plan::Domains;
use super::time_digit::reads_time;
use crate::aggregate::{build_counts, extract_limb};
use crate::keys::compare_representations;
use crate::scan::summaries::find_exact_source;

/// Tells how the result of a call follows from lanes.
pub(super) enum Output {
    RowCount,
    /// The rows less those of a pass over NULLs.
    ValueCount {
        pass: usize,
    },
    /// From a pass over codes, which are integers or mantissas minus `origin`.
    Codes {
        pass: usize,
        mapping: IntegerMapping,
        origin: i64,
    },
    Count {
        pass: usize,
        lane: usize,
    },
    /// `lanes` has the number of values, and then the limbs in ascending order.
    Sum {
        pass: usize,
        lanes: Vec<usize>,
        unit: Unit,
        limb_bit_count: i32,
    },
    /// The lane has an index into `values`, whose first is NULL.
    Extremum {
        pass: usize,
        lane: usize,
        values: Column,
    },
    /// The call reads several columns or too many values, so it uses the general accumulators.
    General,
}

/// The value of one in the first limb of a sum.
#[derive(Clone, Copy)]
pub(super) enum Unit {
    Decimal { scale: u16 },
    Binary { exponent: i32 },
}

/// The lane that has the number of rows in its low half.
pub(super) type RowLane = (usize, usize);

struct PassDraft {
    conjuncts: Vec<Expr>,
    pass: Pass,
    /// The pass gets a table of these, unless there are none.
    lanes: Vec<Lane>,
}

pub(super) struct PassBuilder<'a, 'd> {
    domains: &'a mut Domains<'d>,
    drafts: Vec<PassDraft>,
    limb_bit_count: i32,
}

impl<'a, 'd> PassBuilder<'a, 'd> {
    /// No lane overflows while the passes get at most `row_count` rows, which is under 2^31.
    pub fn new(domains: &'a mut Domains<'d>, row_count: usize) -> Self {
        let limb_bit_count = LIMB_BIT_COUNT.min(62 - row_count.max(1).ilog2() as i32);
        Self { domains, drafts: Vec::new(), limb_bit_count }
    }

    /// Counts come last, because the passes of other calls may answer them.
    pub fn add_calls(&mut self, calls: &[AggregateCall]) -> Result<Vec<(AggregateCall, Output)>> {
        let mut outputs = Vec::from_iter(calls.iter().map(|call| (call.clone(), Output::General)));
        let mut entries = Vec::from_iter(&mut outputs);
        entries.sort_by_key(|(call, _)| call.function == AggregateFunction::Count);
        for (call, output) in entries {
            *output = self.add_call(call)?;
        }
        Ok(outputs)
    }

    fn add_call(&mut self, call: &AggregateCall) -> Result<Output> {
        let mut conjuncts = call.filter.clone().map_or_else(Vec::new, Expr::split_conjuncts);
        let mut argument = call.arguments.first().cloned();
        if call.function == AggregateFunction::Count {
            let build_test = |value| Expr::predicate(Function::IsNotNull, vec![value]);
            conjuncts.extend(argument.take().map(build_test));
        }
        let source = argument.as_ref().filter(|argument| !argument.is_constant());
        let source = source.or_else(|| conjuncts.iter().rfind(|conjunct| !reads_time(conjunct)));
        let domain = source.map(|source| self.domains.find_domain(source)).transpose()?;
        if argument.is_none() && conjuncts.is_empty() {
            return Ok(Output::RowCount);
        }
        // A count with only filters on a time reads no domain.
        let Some(domain) = domain.unwrap_or(argument.is_none().then_some(usize::MAX)) else {
            return Ok(Output::General);
        };
        let has_source = source.is_some();
        let (mut own_conjuncts, mut other_conjuncts, mut filters) =
            (Vec::new(), Vec::new(), Vec::new());
        for conjunct in conjuncts {
            match self.domains.find_domain(&conjunct)? {
                Some(index) if index == domain => own_conjuncts.push(conjunct),
                Some(index)
                    if let Some(filter) =
                        build_filter(&mut self.domains.list[index], &conjunct) =>
                {
                    filters.push(DigitSource::Codes { domain: index, digit: filter });
                    other_conjuncts.push(conjunct);
                }
                None if let Some(filter) = self.domains.add_time_filter(&conjunct) => {
                    filters.push(filter);
                    other_conjuncts.push(conjunct);
                }
                _ => return Ok(Output::General),
            }
        }
        let pass = Pass { domain, filters, addends: Addends::Rows };
        let draft = PassDraft { conjuncts: other_conjuncts, pass, lanes: Vec::new() };
        if !has_source {
            return Ok(Output::Count { pass: self.add_pass(draft, Addends::Rows), lane: 0 });
        }
        let column = self.domains.list[domain].column;
        let is_null_test = |conjunct: &Expr| matches!(conjunct.as_call(), Some((Function::IsNotNull, [operand])) if operand.as_column() == Some(column));
        let is_plain = own_conjuncts.iter().all(is_null_test);
        let counts_nulls = |other: &PassDraft| {
            other.pass.domain == domain
                && other.conjuncts.is_empty()
                && matches!(other.pass.addends, Addends::Codes { .. })
        };
        if is_plain
            && argument.is_none()
            && draft.conjuncts.is_empty()
            && !self.drafts.iter().any(counts_nulls)
        {
            return Ok(Output::ValueCount { pass: self.add_pass(draft, Addends::Nulls) });
        }
        let reads_codes = argument.as_ref().is_none_or(|argument| match call.function {
            AggregateFunction::Sum => find_exact_source(argument) == Some(column.0 as usize),
            _ => argument.as_column() == Some(column),
        });
        let domain = &mut self.domains.list[domain];
        if let (Some(mapping), Some(origin)) = (domain.mapping, domain.get_origin())
            && matches!(mapping, IntegerMapping::Integer | IntegerMapping::Decimal { .. })
            && is_plain
            && reads_codes
        {
            let has_extrema = call.function.is_idempotent();
            let pass = self.add_pass(draft, Addends::Codes { has_extrema });
            return Ok(Output::Codes { pass, mapping, origin });
        }
        let output = self.add_lanes(call, argument.as_ref(), &own_conjuncts, draft);
        Ok(output.unwrap_or(Output::General))
    }

    pub fn finish(mut self) -> (Vec<Pass>, RowLane) {
        let counts_rows = |draft: &PassDraft| {
            draft.conjuncts.is_empty() && matches!(draft.pass.addends, Addends::Codes { .. })
        };
        let code_pass = self.drafts.iter().position(counts_rows).map(|pass| (pass, COUNT_LANE));
        let row_lane = code_pass.or_else(|| {
            let drafts = self.drafts.iter_mut().enumerate();
            drafts.filter(|(_, draft)| draft.conjuncts.is_empty()).find_map(|(pass, draft)| {
                let addends = vec![1; draft.lanes.first()?.addends.len()];
                let mut ones = vec![Lane { is_maximum: false, addends }];
                Some((pass, insert_lanes(&mut draft.lanes, &mut ones)?[0]))
            })
        });
        let mut passes =
            Vec::from_iter(self.drafts.into_iter().map(|draft| match &draft.lanes[..] {
                [] => draft.pass,
                lanes => Pass { addends: Addends::Table(LaneTable::new(lanes)), ..draft.pass },
            }));
        let row_lane = row_lane.unwrap_or_else(|| {
            passes.push(Pass { domain: usize::MAX, filters: Vec::new(), addends: Addends::Rows });
            (passes.len() - 1, 0)
        });
        (passes, row_lane)
    }

    /// Returns the index of a pass like `draft` that has `addends`, which are not a table.
    fn add_pass(&mut self, mut draft: PassDraft, addends: Addends) -> usize {
        for (index, other) in self.drafts.iter_mut().enumerate() {
            match (&mut other.pass.addends, &addends) {
                _ if (other.pass.domain, &other.conjuncts)
                    != (draft.pass.domain, &draft.conjuncts) =>
                {
                    continue;
                }
                (Addends::Nulls, Addends::Nulls) => {}
                (Addends::Codes { has_extrema }, Addends::Codes { has_extrema: needs_extrema }) => {
                    *has_extrema |= needs_extrema
                }
                _ => continue,
            }
            return index;
        }
        draft.pass.addends = addends;
        self.drafts.push(draft);
        self.drafts.len() - 1
    }

    /// `argument` and `conjuncts` read the domain of `draft`.
    fn add_lanes(
        &mut self,
        call: &AggregateCall,
        argument: Option<&Expr>,
        conjuncts: &[Expr],
        mut draft: PassDraft,
    ) -> Option<Output> {
        let domain = &mut self.domains.list[draft.pass.domain];
        let mut codes = domain.list_codes()?;
        for conjunct in conjuncts {
            codes = domain.select_codes(conjunct, &codes)?;
        }
        let mut values = Vec::new();
        if let Some(argument) = argument {
            let column = domain.evaluate_codes(argument, &codes)?;
            let pairs = codes.into_iter().zip(column.iter());
            (codes, values) = pairs.filter(|(_, value)| !value.is_null()).unzip();
        }
        let (code_count, has_nulls) = (domain.count_codes(), domain.has_nulls);
        let create_lane = |is_maximum, addends: Vec<i64>| {
            let mut lane = Lane { is_maximum, addends: vec![0; code_count] };
            codes
                .iter()
                .zip(addends)
                .for_each(|(&code, addend)| lane.addends[code as usize] = addend);
            // A lane that counts every row then equals the one of `finish`.
            lane.addends[0] = lane.addends[usize::from(!has_nulls)];
            lane
        };
        let mut lanes = vec![create_lane(false, vec![1; codes.len()])];
        let (mut unit, mut ranked_values) = (None, None);
        if call.function == AggregateFunction::Sum {
            let limbs;
            (limbs, unit) = split_into_limbs(values, self.limb_bit_count)
                .map(|(limbs, unit)| (limbs, Some(unit)))?;
            lanes.extend(limbs.into_iter().map(|limb| create_lane(false, limb)));
        } else if call.function.is_idempotent() {
            let ranks;
            (ranks, ranked_values) = rank_values(values, call.function == AggregateFunction::Min);
            lanes = vec![create_lane(true, ranks)];
        }
        let is_similar = |other: &PassDraft| {
            (other.pass.domain, &other.conjuncts) == (draft.pass.domain, &draft.conjuncts)
                && !other.lanes.is_empty()
        };
        let mut similar = self.drafts.iter_mut().enumerate().filter(|(_, other)| is_similar(other));
        let found = similar
            .find_map(|(pass, other)| Some((pass, insert_lanes(&mut other.lanes, &mut lanes)?)));
        let (pass, lanes) = found.or_else(|| {
            let indexes = insert_lanes(&mut draft.lanes, &mut lanes)?;
            self.drafts.push(draft);
            Some((self.drafts.len() - 1, indexes))
        })?;
        Some(match (unit, ranked_values) {
            (Some(unit), _) => {
                Output::Sum { pass, lanes, unit, limb_bit_count: self.limb_bit_count }
            }
            (_, Some(values)) => Output::Extremum { pass, lane: lanes[0], values },
            _ => Output::Count { pass, lane: lanes[0] },
        })
    }
}

fn build_filter(domain: &mut Domain, conjunct: &Expr) -> Option<Digit> {
    let codes = domain.list_codes()?;
    let codes = domain.select_codes(conjunct, &codes)?;
    Some(Digit::from_selection(&codes, domain.count_codes()))
}

/// Moves those `new_lanes` to `lanes` that it lacks, and returns the index of each. Returns `None`, and
/// moves none, if they do not fit.
fn insert_lanes(lanes: &mut Vec<Lane>, new_lanes: &mut Vec<Lane>) -> Option<Vec<usize>> {
    let missing_count = new_lanes.iter().filter(|lane| !lanes.contains(lane)).count();
    (lanes.len() + missing_count <= MAX_LANE_COUNT).then_some(())?;
    let insert_lane = |lane| {
        lanes.iter().position(|other| *other == lane).unwrap_or_else(|| {
            lanes.push(lane);
            lanes.len() - 1
        })
    };
    Some(new_lanes.drain(..).map(insert_lane).collect())
}

/// Returns `None` unless `values` are finite floats without -0, or integers or decimals of one scale.
fn split_into_limbs(values: Vec<Value>, limb_bit_count: i32) -> Option<(Vec<Vec<i64>>, Unit)> {
    let get_scale = |value: &Value| match value {
        Value::Numeric(value) => Some(value.scale),
        value => value.as_integer().map(|_| 0),
    };
    let scale = get_scale(values.first()?);
    let convert_value = |value: Value| {
        (get_scale(&value) == scale).then_some(())?;
        let value = match value {
            Value::Integer(value) => ExactFloat::from_small(value.into(), 0),
            Value::Numeric(value) => {
                ExactFloat::from_small(i64::try_from(value.to_small()?.mantissa).ok()?.into(), 0)
            }
            Value::Float(value) => value.into(),
            Value::ExactFloat(value) => value,
            _ => return None,
        };
        (value.is_finite() && !value.is_negative_zero()).then_some(value)
    };
    let values: Vec<ExactFloat> = values.into_iter().map(convert_value).collect::<Option<_>>()?;
    let parts = values.iter().filter_map(ExactFloat::get_parts).filter(|parts| !parts.0.is_zero());
    let top = parts.clone().map(|(mantissa, exponent)| exponent + mantissa.bit_len() as i32).max();
    let bottom = parts.map(|parts| parts.1).min().filter(|_| scale.is_none()).unwrap_or(0);
    // The length of a negative power of two may be one too low.
    let exponents = (bottom..top.map_or(bottom, |top| top + 1)).step_by(limb_bit_count as usize);
    (exponents.len() < MAX_LANE_COUNT).then_some(())?;
    let extract_limbs = |exponent| {
        values.iter().map(|value| extract_limb(value, exponent) % (1 << limb_bit_count)).collect()
    };
    let unit = scale.map_or(Unit::Binary { exponent: bottom }, |scale| Unit::Decimal { scale });
    Some((exponents.map(extract_limbs).collect(), unit))
}

/// Returns a positive rank for each of `values`, which is greater for a better extremum, and NULL
/// followed by the value of each rank.
fn rank_values(values: Vec<Value>, is_minimum: bool) -> (Vec<i64>, Option<Column>) {
    let mut order = Vec::from_iter(0..values.len());
    order.sort_by(|&left, &right| {
        let ordering = values[left].compare(&values[right]);
        let ordering = if is_minimum { ordering.reverse() } else { ordering };
        ordering.then_with(|| compare_representations(&values[right], &values[left]))
    });
    let mut ranks = vec![0; values.len()];
    order.iter().zip(1..).for_each(|(&index, rank)| ranks[index] = rank);
    let sorted_values = order.iter().map(|&index| values[index].clone());
    (ranks, Some([Value::Null].into_iter().chain(sorted_values).collect()))
}

impl Output {
    /// `read_lane(pass, lane)` returns a total for each group, and `row_counts` has their rows.
    pub fn build_column(
        &self,
        call: &AggregateCall,
        row_counts: &[i64],
        read_lane: impl Fn(usize, usize) -> Vec<i64>,
    ) -> Option<Arc<Column>> {
        let list_nulls = |counts: &[i64]| Some(map_slice(counts, |count| count == 0));
        Some(Arc::new(match *self {
            Self::General => return None,
            Self::RowCount => build_counts(row_counts.to_vec(), &call.data_type),
            Self::ValueCount { pass } => {
                let counts = map_pairs(row_counts, &read_lane(pass, 0), |rows, nulls| rows - nulls);
                build_counts(counts, &call.data_type)
            }
            Self::Count { pass, lane } => build_counts(read_lane(pass, lane), &call.data_type),
            Self::Extremum { pass, lane, ref values } => {
                values.take(&map_slice(&read_lane(pass, lane), |rank| rank as u32))
            }
            Self::Codes { pass, mapping, origin } => {
                let counts = map_slice(&read_lane(pass, COUNT_LANE), |counts| {
                    i64::from(counts as u32) - (counts >> u32::BITS)
                });
                let restore_codes = |lane, get_code: fn(u32) -> u32| {
                    let get_integer =
                        move |total| origin + i64::from(get_code(total as u32).max(1));
                    let integers = map_slice(&read_lane(pass, lane), get_integer);
                    Column::new(mapping.restore_values(integers), list_nulls(&counts))
                };
                match call.function {
                    AggregateFunction::Count => build_counts(counts, &call.data_type),
                    AggregateFunction::Max => restore_codes(MAX_LANE, |code| code),
                    AggregateFunction::Min => restore_codes(MIN_LANE, u32::wrapping_neg),
                    _ => {
                        let sums = map_pairs(&read_lane(pass, SUM_LANE), &counts, |sum, count| {
                            i128::from(sum) + i128::from(count) * i128::from(origin)
                        });
                        let scale =
                            if let IntegerMapping::Decimal { scale } = mapping { scale } else { 0 };
                        build_decimals(&sums, scale, list_nulls(&counts))
                    }
                }
            }
            Self::Sum { pass, ref lanes, unit, limb_bit_count } => {
                let (counts, shift) = (read_lane(pass, lanes[0]), limb_bit_count as usize);
                let limbs = Vec::from_iter(lanes[1..].iter().map(|&lane| read_lane(pass, lane)));
                match unit {
                    Unit::Decimal { scale } => {
                        let join_limbs = |group: usize| {
                            limbs
                                .iter()
                                .rfold(0, |sum, limb| (sum << shift) + i128::from(limb[group]))
                        };
                        let sums = Vec::from_iter((0..counts.len()).map(join_limbs));
                        build_decimals(&sums, scale, list_nulls(&counts))
                    }
                    Unit::Binary { exponent } => {
                        let join_limbs = |group: usize| {
                            let sum = (limbs.iter())
                                .rfold(IBig::ZERO, |sum, limb| (sum << shift) + limb[group]);
                            match counts[group] {
                                0 => Value::Null,
                                _ => Value::ExactFloat(ExactFloat::new(sum, exponent)),
                            }
                        };
                        (0..counts.len()).map(join_limbs).collect()
                    }
                }
            }
        }))
    }
}

fn build_decimals(mantissas: &[i128], scale: u16, nulls: Option<Vec<bool>>) -> Column {
    if mantissas.iter().all(|&mantissa| i64::try_from(mantissa).is_ok()) {
        let mantissas = map_slice(mantissas, |mantissa| mantissa as i64);
        return Column::new(ColumnData::Decimal { scale, mantissas }, nulls);
    }
    let values = mantissas.iter().map(|&mantissa| Value::Numeric(Numeric::new(mantissa, scale)));
    Column::new(ColumnData::Generic(values.collect()), nulls)
}
