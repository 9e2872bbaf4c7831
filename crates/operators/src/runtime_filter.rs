//! Conditions that an operator learns while it runs, and that a scan below it can use.
//!
//! A runtime filter is a hint. Its owner drops the failing rows itself, so a producer may apply it
//! to all, some or none of its rows. An `Aggregate` may therefore output wrong values for a group
//! that fails a filter on its key, and must apply that filter exactly before anything reads them.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use cutwise_algebra::SortKey;
use cutwise_expression::{ColumnId, Expr, Function, evaluate_predicate};
use cutwise_segment::Zone;
use cutwise_types::simd::map_slice;
use cutwise_types::{Batch, Column, Result, Value, find_set_indexes};

use crate::keys::ValueSet;
use crate::scan::{PruningResult, decide_predicate};
use crate::sort::{SortColumn, sort_rows};

#[derive(Clone)]
pub(crate) struct RuntimeFilter {
    pub column: ColumnId,
    condition: Condition,
}

#[derive(Clone)]
enum Condition {
    Keys(Rc<KeySet>),
    ExcludedKeys(Rc<KeySet>),
    Threshold(Threshold),
    Test(ValueTest),
}

/// Tells which values of a column pass. It may pass NULL.
pub type ValueTest = Rc<dyn Fn(&Arc<Column>) -> Vec<bool>>;

/// The values of a column that a caller of [`stream_selection`](crate::stream_selection) needs.
pub enum KeySelection {
    /// Has no NULL. Unlike a test, a list lets a scan use zone maps and key indexes.
    List(Arc<Column>),
    Test(ValueTest),
}

/// The values of one key of a join's build side. Its indexes are built on first use.
struct KeySet {
    values: Arc<Column>,
    members: OnceCell<RefCell<ValueSet>>,
    sorted_rows: OnceCell<Vec<u32>>,
}

impl RuntimeFilter {
    /// Passes the rows whose `column` is one of `values` and is not NULL.
    pub fn from_keys(column: ColumnId, values: Arc<Column>) -> Self {
        Self { column, condition: Condition::Keys(KeySet::new(values)) }
    }

    /// Passes the rows that [`Self::from_keys`] does not.
    pub fn from_excluded_keys(column: ColumnId, values: Arc<Column>) -> Self {
        Self { column, condition: Condition::ExcludedKeys(KeySet::new(values)) }
    }

    pub fn from_selection(column: ColumnId, selection: KeySelection) -> Self {
        match selection {
            KeySelection::List(values) => Self::from_keys(column, values),
            KeySelection::Test(test) => Self { column, condition: Condition::Test(test) },
        }
    }

    pub fn from_threshold(column: ColumnId, threshold: Threshold) -> Self {
        Self { column, condition: Condition::Threshold(threshold) }
    }

    pub fn move_to_column(&self, column: ColumnId) -> Self {
        Self { column, ..self.clone() }
    }

    /// Returns the values that pass, if the filter has a list of them.
    pub fn get_keys(&self) -> Option<&Arc<Column>> {
        if let Condition::Keys(keys) = &self.condition { Some(&keys.values) } else { None }
    }

    /// Whether the filter has no list of the values that pass, and NULL may be one.
    pub fn may_pass_null(&self) -> bool {
        matches!(self.condition, Condition::ExcludedKeys(_) | Condition::Test(_))
    }

    /// Whether both filters are copies of one that is no threshold.
    pub fn has_same_keys(&self, other: &Self) -> bool {
        use Condition::{ExcludedKeys, Keys, Test};
        match (&self.condition, &other.condition) {
            (Keys(left), Keys(right)) | (ExcludedKeys(left), ExcludedKeys(right)) => {
                Rc::ptr_eq(left, right)
            }
            (Test(left), Test(right)) => Rc::ptr_eq(left, right),
            _ => false,
        }
    }

    /// Whether a row of the zone can pass.
    pub fn may_pass_zone(&self, zone: &Zone) -> bool {
        match &self.condition {
            Condition::Threshold(threshold) => {
                threshold.predicate.borrow().as_ref().is_none_or(|predicate| {
                    decide_predicate(predicate, &|_| Some(zone)) != PruningResult::NoRow
                })
            }
            Condition::ExcludedKeys(_) | Condition::Test(_) => true,
            Condition::Keys(keys) => match &zone.range {
                Some((min, max)) => keys.has_value_between(min, max),
                None => !zone.is_all_null(),
            },
        }
    }

    /// Returns the indexes of the `values` that pass, or `None` if there is no condition yet.
    pub fn select_rows(&self, values: &Arc<Column>) -> Result<Option<Vec<u32>>> {
        match &self.condition {
            Condition::Threshold(threshold) => threshold.select_rows(values),
            Condition::Keys(keys) => Ok(Some(keys.select_members(values, true))),
            Condition::Test(test) => Ok(Some(find_set_indexes(&test(values)))),
            Condition::ExcludedKeys(keys) => {
                let is_member = keys.get_members().borrow_mut().test_values(values, true);
                Ok(Some(find_set_indexes(&map_slice(&is_member, |is_member| !is_member))))
            }
        }
    }

    /// As [`Self::select_rows`], but faster, and may include a few rows that fail.
    pub fn select_candidates(&self, values: &Arc<Column>) -> Result<Option<Vec<u32>>> {
        match &self.condition {
            Condition::Keys(keys) => Ok(Some(keys.select_members(values, false))),
            _ => self.select_rows(values),
        }
    }

    /// As [`Self::select_candidates`], for the texts that have `hashes`.
    pub fn select_text_hashes(&self, hashes: &[u64]) -> Option<Vec<u32>> {
        let Condition::Keys(keys) = &self.condition else { return None };
        Some(find_set_indexes(&keys.get_members().borrow().test_text_hashes(hashes)?))
    }

    pub fn is_threshold(&self) -> bool {
        matches!(self.condition, Condition::Threshold(_))
    }
}

/// Applies each of `filters` that drops at least half of `rows`, whose columns are `columns`.
pub(crate) fn apply_selective_filters(
    filters: &[RuntimeFilter],
    columns: &[ColumnId],
    mut rows: Batch,
) -> Result<Batch> {
    for filter in filters {
        if let Some(index) = columns.iter().position(|&id| id == filter.column && !rows.is_empty())
            && let Some(selection) = filter.select_candidates(&rows.columns[index])?
            && 2 * selection.len() <= rows.row_count
        {
            rows = rows.take(&selection);
        }
    }
    Ok(rows)
}

/// Translates `filters` to the input of an operator that computes `columns`, and drops those on
/// columns that it does not pass through.
pub(crate) fn translate_filters(
    filters: &[RuntimeFilter],
    columns: &[(ColumnId, Expr)],
) -> Vec<RuntimeFilter> {
    let translate = |filter: &RuntimeFilter| {
        let (_, expr) = columns.iter().find(|(id, _)| *id == filter.column)?;
        Some(filter.move_to_column(find_source_column(expr)?))
    };
    filters.iter().filter_map(translate).collect()
}

/// Returns the column that has the same physical values as `expr`.
pub(crate) fn find_source_column(expr: &Expr) -> Option<ColumnId> {
    match expr.as_call() {
        Some((Function::Cast, [source]))
            if cutwise_expression::is_identity_cast(source.get_type(), expr.get_type()) =>
        {
            find_source_column(source)
        }
        _ => expr.as_column(),
    }
}

impl KeySet {
    fn new(values: Arc<Column>) -> Rc<Self> {
        Rc::new(Self { values, members: OnceCell::new(), sorted_rows: OnceCell::new() })
    }

    fn has_value_between(&self, min: &Value, max: &Value) -> bool {
        // Zones of unordered keys mostly contain one of a few samples, which saves the sort.
        const SAMPLE_COUNT: usize = 8;
        let is_between = |value: Value| value.compare(min).is_ge() && value.compare(max).is_le();
        let mut samples = (0..self.values.len()).step_by(self.values.len() / SAMPLE_COUNT + 1);
        if self.sorted_rows.get().is_none()
            && samples.any(|row| is_between(self.values.get_value(row)))
        {
            return true;
        }
        let rows = self.sorted_rows.get_or_init(|| {
            sort_rows(&[SortColumn::ascending(self.values.clone())], &[], self.values.len())
        });
        let get_value = |row: &u32| self.values.get_value(*row as usize);
        let index = rows.partition_point(|row| get_value(row).compare(min).is_lt());
        rows.get(index).is_some_and(|row| get_value(row).compare(max).is_le())
    }

    fn select_members(&self, values: &Column, is_exact: bool) -> Vec<u32> {
        find_set_indexes(&self.get_members().borrow_mut().test_values(values, is_exact))
    }

    fn get_members(&self) -> &RefCell<ValueSet> {
        self.members.get_or_init(|| ValueSet::new(self.values.clone()).into())
    }
}

/// Passes the values that sort no later than the last row of a top-k so far. Clones share it.
#[derive(Clone)]
pub(crate) struct Threshold {
    key: Rc<SortKey>,
    /// Refers to the tested value as `TESTED_COLUMN`.
    predicate: Rc<RefCell<Option<Expr>>>,
}

const TESTED_COLUMN: ColumnId = ColumnId(0);

impl Threshold {
    pub fn new(key: &SortKey) -> Self {
        Self { key: Rc::new(key.clone()), predicate: Rc::default() }
    }

    pub fn set_value(&self, value: Value) {
        let data_type = self.key.expr.get_type();
        let column = Expr::column(TESTED_COLUMN, data_type.clone());
        let is_null = Expr::predicate(Function::IsNull, vec![column.clone()]);
        let null_test = self.key.nulls_first.then_some(is_null);
        let function =
            if self.key.is_descending { Function::GreaterOrEqual } else { Function::LessOrEqual };
        *self.predicate.borrow_mut() = if value.is_null() {
            null_test
        } else {
            let bound =
                Expr::predicate(function, vec![column, Expr::literal(value, data_type.clone())]);
            Some(Expr::join_disjuncts(null_test.into_iter().chain([bound])))
        };
    }

    /// Returns the indexes of the `values` that pass, or `None` if no value is set.
    pub fn select_rows(&self, values: &Arc<Column>) -> Result<Option<Vec<u32>>> {
        let select =
            |predicate| evaluate_predicate(predicate, &[TESTED_COLUMN], &wrap_column(values));
        self.predicate.borrow().as_ref().map(select).transpose()
    }
}

/// Whether a scan should start at its end. Fragments are in time order, so the greatest values of
/// a time or a sequence number are there.
pub(crate) fn prefers_reverse_scan(filters: &[RuntimeFilter]) -> bool {
    filters.iter().any(|filter| {
        matches!(&filter.condition, Condition::Threshold(threshold) if threshold.key.is_descending)
    })
}

fn wrap_column(column: &Arc<Column>) -> Batch {
    Batch::new(vec![column.clone()], column.len())
}
