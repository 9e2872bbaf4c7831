//! Applies a conjunct or a join's keys to the codes of a column, without decoding its values.
//!
//! The condition is evaluated on the dictionary once it has been evaluated on as many rows, and the
//! result serves each later segment with the same dictionary.

use std::rc::Rc;
use std::sync::Arc;

use cutwise_expression::{Expr, evaluate_predicate};
use cutwise_segment::{CodeFilter, CodedColumn, Segment};
use cutwise_types::{Batch, Column, Result};

use super::list_columns;
use crate::runtime_filter::RuntimeFilter;

#[derive(Clone, Copy)]
pub(super) enum Condition<'a> {
    Conjunct(&'a Expr),
    /// Has or excludes a list of keys.
    Keys(&'a RuntimeFilter),
}

/// The last filter that a scan has built for each condition.
#[derive(Default)]
pub(super) struct ScanFilters {
    conjuncts: Vec<(Expr, Rc<CodeFilter>)>,
    keys: Vec<(RuntimeFilter, Rc<CodeFilter>)>,
}

/// The conditions on one segment. Each must outlive this, because its address identifies it.
#[derive(Default)]
pub(super) struct SegmentFilters<'a>(Vec<(usize, Option<ColumnFilter<'a>>)>);

struct ColumnFilter<'a> {
    column: CodedColumn<'a>,
    filter: Option<Rc<CodeFilter>>,
    /// The rows that were tested without `filter`.
    tested_row_count: usize,
}

impl Condition<'_> {
    fn get_address(self) -> usize {
        match self {
            Self::Conjunct(conjunct) => std::ptr::from_ref(conjunct).addr(),
            Self::Keys(filter) => std::ptr::from_ref(filter).addr(),
        }
    }

    fn find_column(self) -> Option<usize> {
        match self {
            Self::Conjunct(conjunct) => {
                Some(<[_; 1]>::try_from(list_columns([conjunct])).ok()?[0].0 as usize)
            }
            Self::Keys(filter) => Some(filter.column.0 as usize),
        }
    }

    /// Returns `None` after an error, which may come from a value that no selected row has.
    fn select_values(self, values: Arc<Column>) -> Option<Vec<u32>> {
        match self {
            Self::Conjunct(conjunct) => {
                let batch = Batch { row_count: values.len(), columns: vec![values] };
                evaluate_predicate(conjunct, &list_columns([conjunct]), &batch).ok()
            }
            Self::Keys(filter) => filter.select_rows(&values).ok()?,
        }
    }
}

impl ScanFilters {
    fn find_filter(&self, condition: Condition<'_>) -> Option<&Rc<CodeFilter>> {
        match condition {
            Condition::Conjunct(conjunct) => {
                Some(&self.conjuncts.iter().find(|entry| entry.0 == *conjunct)?.1)
            }
            Condition::Keys(filter) => {
                Some(&self.keys.iter().find(|entry| entry.0.has_same_keys(filter))?.1)
            }
        }
    }

    fn store_filter(&mut self, condition: Condition<'_>, code_filter: Rc<CodeFilter>) {
        match condition {
            Condition::Conjunct(conjunct) => {
                self.conjuncts.retain(|entry| entry.0 != *conjunct);
                self.conjuncts.push((conjunct.clone(), code_filter));
            }
            Condition::Keys(filter) => {
                self.keys.retain(|entry| !entry.0.has_same_keys(filter));
                self.keys.push((filter.clone(), code_filter));
            }
        }
    }
}

impl<'a> SegmentFilters<'a> {
    /// Returns the offsets of the rows of a block that satisfy `condition`, or `None` if the caller
    /// must test its `row_count` selected rows itself.
    pub fn find_rows(
        &mut self,
        segment: &'a Segment,
        block_index: usize,
        condition: Condition<'_>,
        row_count: usize,
        scan_filters: &mut ScanFilters,
    ) -> Result<Option<Vec<u32>>> {
        let address = condition.get_address();
        let index = self.0.iter().position(|entry| entry.0 == address).unwrap_or(self.0.len());
        if index == self.0.len() {
            self.0.push((address, ColumnFilter::open(segment, condition, scan_filters)?));
        }
        let slot = &mut self.0[index].1;
        let Some(state) = slot else { return Ok(None) };
        if state.filter.is_none() {
            state.tested_row_count += row_count;
            if state.tested_row_count < state.column.entry_count {
                return Ok(None);
            }
            let Some(filter) =
                state.column.create_filter(|values| condition.select_values(values))?.map(Rc::new)
            else {
                *slot = None;
                return Ok(None);
            };
            scan_filters.store_filter(condition, filter.clone());
            state.filter = Some(filter);
        }
        state.filter.as_ref().map(|filter| state.column.find_rows(block_index, filter)).transpose()
    }
}

impl<'a> ColumnFilter<'a> {
    fn open(
        segment: &'a Segment,
        condition: Condition<'_>,
        scan_filters: &ScanFilters,
    ) -> Result<Option<Self>> {
        let Some(index) = condition.find_column() else { return Ok(None) };
        // NULL has no code.
        if matches!(condition, Condition::Keys(filter) if filter.may_pass_null())
            && segment.get_zone(index).is_none_or(|zone| zone.null_count > 0)
        {
            return Ok(None);
        }
        Ok(segment.open_coded_column(index)?.map(|column| {
            let filter =
                scan_filters.find_filter(condition).filter(|filter| column.can_apply(filter));
            Self { column, filter: filter.cloned(), tested_row_count: 0 }
        }))
    }
}
