//! Evaluates an expression of one column once for each distinct value of a whole computation.
//!
//! Values are identified by their bits or their dictionary codes, so values that are equal but
//! distinguishable stay apart. Only values that occur are evaluated, so no new error can arise.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, Weak};

use cutwise_runtime::{Reservation, create_scratch_reservation, get_computation_state};
use cutwise_types::simd::{find_min_max, map_pairs, map_slice, test_any};
use cutwise_types::{Column, ColumnData, DataType, Result, Text, find_set_indexes};
use foldhash::HashMap;

use crate::scalar::pattern::PatternCache;
use crate::{DatetimeFunction, Expr, Function, MathFunction};

pub const MIN_ROW_COUNT: usize = 64;
/// The approximate nanoseconds per row of expanding runs, and of a lookup. Compare [`estimate_cost`].
pub const RUN_COST: usize = 3;
const LOOKUP_COST: usize = 8;
const MAX_MEMO_COUNT: usize = 64;
const MAX_MEMO_ENTRY_COUNT: usize = 1 << 17;
const MAX_HASHED_ENTRY_COUNT: usize = 50_000;
const MAX_MEMO_BYTES: usize = 32 << 20;
const MISSING: u32 = u32::MAX;

/// What the evaluations of one computation share.
#[derive(Default)]
pub struct EvaluationState {
    pub patterns: PatternCache,
    memos: RefCell<Vec<MemoEntry>>,
}

struct MemoEntry {
    expr: Expr,
    /// Whether the input is an argument of `expr`, and not its column.
    is_of_argument: bool,
    /// `None` after it has grown too large.
    memo: Option<Memo>,
}

pub fn get_evaluation_state() -> Rc<EvaluationState> {
    get_computation_state()
}

/// Returns the approximate nanoseconds per row of the outermost call, up to those of a lookup.
pub fn estimate_cost(expr: &Expr) -> usize {
    use DatetimeFunction::{DateBin, DatePart, DateTrunc, Extract};
    use Function::*;
    use MathFunction::{Abs, BitAnd, BitOr, BitXor, Ceil, Floor, Round, Sqrt, Trunc};
    let Expr::Call { function, arguments, data_type } = expr else { return 0 };
    let is_numeric = matches!(data_type, DataType::Numeric(_));
    let is_primitive = |data_type: &DataType| data_type.is_number() || data_type.is_datetime();
    match function {
        And | Or | Not | IsNull | IsNotNull => 0,
        _ if function.is_comparison() => 0,
        HashBucket | RowHash => 2,
        InList => arguments.len() / 4,
        Case | Coalesce | Greatest | Least if !is_numeric => 2,
        _ if !is_primitive(data_type) => LOOKUP_COST,
        Add | Subtract | Multiply | Negate | Modulo => 1,
        Divide | Math(Sqrt) if !is_numeric => 1,
        Math(Abs | Ceil | Floor | Round | Trunc | BitAnd | BitOr | BitXor) => 1,
        Cast if is_numeric && arguments[0].get_type().is_float() => LOOKUP_COST,
        Cast if is_primitive(arguments[0].get_type()) => 1,
        Datetime(DateBin | DatePart | DateTrunc | Extract) => RUN_COST,
        _ => LOOKUP_COST,
    }
}

/// Returns the values of `expr` for `input`, or `None` if evaluating each row is cheaper. `compute`
/// evaluates `expr` for a subset of `input` at `cost` per row, without calling this function.
pub fn evaluate_distinct(
    expr: &Expr,
    is_of_argument: bool,
    cost: usize,
    input: &Column,
    compute: impl FnOnce(Column) -> Result<Arc<Column>>,
) -> Result<Option<Column>> {
    if cost >= RUN_COST
        && let Some(starts) = find_long_runs(input)
    {
        let mut indexes = Vec::with_capacity(input.len());
        for (&end, index) in starts[1..].iter().chain([&(input.len() as u32)]).zip(0..) {
            indexes.resize(end as usize, index);
        }
        return Ok(Some(compute(input.take(&starts))?.take(&indexes)));
    }
    match input.data {
        ColumnData::Text { .. } => {}
        ColumnData::Boolean(_)
        | ColumnData::Generic(_)
        | ColumnData::Interval { .. }
        | ColumnData::Array { .. }
        | ColumnData::FloatTerms(_) => {
            return Ok(None);
        }
        _ if cost < LOOKUP_COST => return Ok(None),
        _ => {}
    }
    let state = get_evaluation_state();
    let mut entries = state.memos.borrow_mut();
    let index = entries
        .iter()
        .position(|entry| entry.is_of_argument == is_of_argument && entry.expr == *expr);
    let index = index.unwrap_or(entries.len());
    if index == MAX_MEMO_COUNT {
        return Ok(None);
    }
    if index == entries.len() {
        entries.push(MemoEntry {
            expr: expr.clone(),
            is_of_argument,
            memo: Some(Memo::new(Keys::Unknown)),
        });
    }
    // After an error, the keys would refer to results that were never added.
    let Some(mut memo) = entries[index].memo.take() else { return Ok(None) };
    let output = memo.evaluate(input, compute)?;
    entries[index].memo = memo.reserve_memory().then_some(memo);
    Ok(output)
}

/// Returns the first row of each run of equal values, if there are few.
fn find_long_runs(column: &Column) -> Option<Vec<u32>> {
    let (ColumnData::Integer(values), None) = (&column.data, &column.nulls) else { return None };
    if values[0] != values[1] && values[2] != values[3] {
        return None;
    }
    let ends = find_set_indexes(&map_pairs(values, &values[1..], |value, next| value != next));
    (ends.len() < values.len() / 32)
        .then(|| [0].into_iter().chain(ends.iter().map(|end| end + 1)).collect())
}

/// The representation of the inputs that a memo has seen.
enum Keys {
    Unknown,
    /// The weak reference keeps the address from identifying another dictionary.
    Codes(Weak<Vec<Text>>),
    Integers,
    Floats,
    Decimals(u16),
}

struct Memo {
    keys: Keys,
    row_count: usize,
    /// The index into `results` for each key from `first_key` on, while the keys have a narrow range.
    direct_indexes: Vec<u32>,
    first_key: i64,
    /// Replaces `direct_indexes` otherwise.
    hashed_indexes: HashMap<i64, u32>,
    null_index: u32,
    results: Column,
    /// The codes of text results.
    codes: HashMap<Text, u32>,
    result_bytes: usize,
    reservation: Reservation,
}

impl Memo {
    fn new(keys: Keys) -> Self {
        Self {
            keys,
            row_count: 0,
            direct_indexes: Vec::new(),
            first_key: 0,
            hashed_indexes: HashMap::default(),
            null_index: MISSING,
            results: Column::nulls(0),
            codes: HashMap::default(),
            result_bytes: 0,
            reservation: create_scratch_reservation(),
        }
    }

    /// Returns false if the memo must be dropped.
    fn reserve_memory(&mut self) -> bool {
        let byte_count = self.result_bytes
            + 4 * self.direct_indexes.len()
            + 32 * (self.hashed_indexes.capacity() + self.codes.capacity());
        self.results.len() <= MAX_MEMO_ENTRY_COUNT + 1
            && self.hashed_indexes.len() <= MAX_HASHED_ENTRY_COUNT
            && byte_count <= MAX_MEMO_BYTES
            && self.reservation.resize(byte_count).is_ok()
    }

    fn evaluate(
        &mut self,
        input: &Column,
        compute: impl FnOnce(Column) -> Result<Arc<Column>>,
    ) -> Result<Option<Column>> {
        let Some(keys) = self.read_keys(input) else { return Ok(None) };
        let is_direct = self.hashed_indexes.is_empty() && self.cover_keys(&keys);
        let mut indexes: Vec<u32> = match is_direct {
            true => keys
                .iter()
                .map(|key| self.direct_indexes[(key - self.first_key) as usize])
                .collect(),
            false => {
                keys.iter().map(|key| *self.hashed_indexes.get(key).unwrap_or(&MISSING)).collect()
            }
        };
        if let (Some(nulls), null_index) = (&input.nulls, self.null_index) {
            indexes = map_pairs(
                &indexes,
                nulls,
                |index, is_null| if is_null { null_index } else { index },
            );
        }
        if test_any(&indexes, |index| index == MISSING) {
            let (mut new_rows, result_count) = (Vec::new(), self.results.len());
            for row in find_set_indexes(&map_slice(&indexes, |index| index == MISSING)) {
                let index = match keys[row as usize] {
                    _ if input.is_null(row as usize) => &mut self.null_index,
                    key if is_direct => &mut self.direct_indexes[(key - self.first_key) as usize],
                    key => self.hashed_indexes.entry(key).or_insert(MISSING),
                };
                if *index == MISSING {
                    *index = (result_count + new_rows.len()) as u32;
                    new_rows.push(row);
                }
                indexes[row as usize] = *index;
            }
            self.append_results(Arc::unwrap_or_clone(compute(input.take(&new_rows))?));
        }
        Ok(Some(self.results.take(&indexes)))
    }

    /// Empties the memo if the representation has changed. Returns `None` while a dictionary may
    /// have an entry for each row.
    fn read_keys<'a>(&mut self, input: &'a Column) -> Option<std::borrow::Cow<'a, [i64]>> {
        let keys = match &input.data {
            ColumnData::Text { dictionary, .. } => Keys::Codes(Arc::downgrade(dictionary)),
            ColumnData::Decimal { scale, .. } => Keys::Decimals(*scale),
            ColumnData::Float(_) => Keys::Floats,
            _ => Keys::Integers,
        };
        match (&self.keys, &keys) {
            (Keys::Codes(old), Keys::Codes(new)) if old.ptr_eq(new) => {}
            (Keys::Decimals(old), Keys::Decimals(new)) if old == new => {}
            (Keys::Integers, Keys::Integers) | (Keys::Floats, Keys::Floats) => {}
            _ => *self = Self::new(keys),
        }
        self.row_count += input.len();
        Some(match &input.data {
            ColumnData::Text { dictionary, codes } if 2 * self.row_count > 3 * dictionary.len() => {
                map_slice(codes, i64::from).into()
            }
            ColumnData::Integer(values) | ColumnData::Decimal { mantissas: values, .. } => {
                values.into()
            }
            ColumnData::Float(values) => map_slice(values, |value| value.to_bits() as i64).into(),
            _ => return None,
        })
    }

    /// Extends `direct_indexes` to all `keys`, or moves it to `hashed_indexes` and returns false.
    fn cover_keys(&mut self, keys: &[i64]) -> bool {
        let (mut min, mut max) = find_min_max(keys).expect("the input has rows");
        if let Some(last_offset) = self.direct_indexes.len().checked_sub(1) {
            (min, max) = (min.min(self.first_key), max.max(self.first_key + last_offset as i64));
        } else {
            self.first_key = min;
        }
        if max.abs_diff(min) >= MAX_MEMO_ENTRY_COUNT as u64 {
            let entries = (0..)
                .zip(std::mem::take(&mut self.direct_indexes))
                .filter(|&(_, index)| index != MISSING);
            self.hashed_indexes
                .extend(entries.map(|(offset, index)| (self.first_key + offset, index)));
            return false;
        }
        self.direct_indexes
            .splice(..0, std::iter::repeat_n(MISSING, (self.first_key - min) as usize));
        self.direct_indexes.resize((max - min) as usize + 1, MISSING);
        self.first_key = min;
        true
    }

    fn append_results(&mut self, added: Column) {
        use ColumnData::{Boolean, Decimal, Float, Generic, Integer, Interval, Text};
        self.result_bytes += added.estimate_bytes();
        let (old_count, added_count) = (self.results.len(), added.len());
        if old_count == 0 {
            self.results.data = match added.data {
                Text { .. } => Text { dictionary: Arc::default(), codes: Vec::new() },
                _ => added.slice(0..0).data,
            };
        }
        match (&mut self.results.data, &added.data) {
            (Boolean(old), Boolean(new)) => old.extend(new),
            (Integer(old), Integer(new)) => old.extend(new),
            (Float(old), Float(new)) => old.extend(new),
            (Decimal { scale, mantissas }, Decimal { scale: new_scale, mantissas: new })
                if scale == new_scale =>
            {
                mantissas.extend(new)
            }
            (Interval { has_days, lengths }, Interval { has_days: new_has_days, lengths: new })
                if has_days == new_has_days =>
            {
                lengths.extend(new)
            }
            (Text { dictionary, codes }, Text { dictionary: texts, codes: new }) => {
                let dictionary = Arc::make_mut(dictionary);
                codes.extend(new.iter().map(|&code| {
                    *self.codes.entry(texts[code as usize].clone()).or_insert_with_key(|text| {
                        dictionary.push(text.clone());
                        dictionary.len() as u32 - 1
                    })
                }));
            }
            (Generic(old), _) if old.iter().any(|value| !value.is_null()) => {
                old.extend(added.iter())
            }
            _ => {
                self.results = self.results.iter().chain(added.iter()).collect();
                self.codes.clear();
                return;
            }
        }
        if self.results.nulls.is_some() || added.nulls.is_some() {
            let nulls = self.results.nulls.get_or_insert_with(|| vec![false; old_count]);
            nulls.extend(added.nulls.unwrap_or_else(|| vec![false; added_count]));
        }
    }
}
