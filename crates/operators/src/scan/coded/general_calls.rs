//! Prepares the calls that no pass computes for the general accumulators.
//!
//! Their subexpressions of one domain become tables, and a filter that they share becomes digits.

use cutwise_algebra::AggregateCall;
use cutwise_expression::{ColumnId, Expr};
use cutwise_types::{Column, ColumnData, Result};

use super::digit::{Digit, DigitSource};
use super::plan::Domains;
use crate::aggregate::is_cheap_and_total;
use crate::scan::list_columns;

/// Table `i` is the column with this id plus `i`.
const FIRST_TABLE_COLUMN: u32 = 1 << 29;

#[derive(Default)]
pub(super) struct GeneralCalls {
    pub calls: Vec<AggregateCall>,
    pub filters: Vec<DigitSource>,
    tables: Vec<Table>,
    /// The stored columns and the tables that `calls` read.
    pub columns: Vec<ColumnId>,
    /// Whether `calls` may be evaluated for dropped rows.
    pub is_total: bool,
}

struct Table {
    expr: Expr,
    domain: usize,
    /// One for each code. That of a code which fails a filter is arbitrary.
    values: Column,
}

struct Rewriter<'a, 'd> {
    domains: &'a mut Domains<'d>,
    /// The index of each domain that a filter restricts, with the codes that pass.
    selections: Vec<(usize, Vec<u32>)>,
    tables: Vec<Table>,
}

impl GeneralCalls {
    pub fn new(mut calls: Vec<AggregateCall>, domains: &mut Domains<'_>) -> Result<Self> {
        let mut rewriter = Rewriter { domains, selections: Vec::new(), tables: Vec::new() };
        let filter = calls.first().and_then(|call| call.filter.clone());
        if let Some(filter) =
            filter.filter(|_| calls.iter().all(|call| call.filter == calls[0].filter))
        {
            let mut other_conjuncts = Vec::new();
            for conjunct in filter.split_conjuncts() {
                other_conjuncts
                    .extend(rewriter.apply_conjunct(&conjunct)?.is_none().then_some(conjunct));
            }
            let filter =
                (!other_conjuncts.is_empty()).then(|| Expr::join_conjuncts(other_conjuncts));
            calls.iter_mut().for_each(|call| call.filter.clone_from(&filter));
        }
        for expr in calls.iter_mut().flat_map(AggregateCall::list_expressions_mut) {
            rewriter.extract_tables(expr)?;
        }
        let Rewriter { domains, selections, tables } = rewriter;
        let filters = selections.into_iter().map(|(domain, codes)| DigitSource::Codes {
            domain,
            digit: Digit::from_selection(&codes, domains.list[domain].count_codes()),
        });
        let is_total = |call: &AggregateCall| {
            call.arguments.iter().all(is_cheap_and_total)
                && call.filter.as_ref().is_none_or(|filter| !filter.can_fail())
        };
        Ok(Self {
            filters: filters.collect(),
            tables,
            columns: list_columns(calls.iter().flat_map(AggregateCall::list_expressions)),
            is_total: calls.iter().all(is_total),
            calls,
        })
    }

    /// Returns the index of the domain, and a value for each of its codes, unless `id` is stored.
    pub fn get_table(&self, id: ColumnId) -> Option<(usize, &Column)> {
        let table = self.tables.get(id.0.checked_sub(FIRST_TABLE_COLUMN)? as usize)?;
        Some((table.domain, &table.values))
    }

    pub fn estimate_bytes(&self) -> usize {
        self.tables.iter().map(|table| table.values.estimate_bytes()).sum()
    }
}

impl Rewriter<'_, '_> {
    fn list_codes(&mut self, domain: usize) -> Option<Vec<u32>> {
        let selection = self.selections.iter().rfind(|(other, _)| *other == domain);
        selection.map(|(_, codes)| codes.clone()).or_else(|| self.domains.list[domain].list_codes())
    }

    /// Returns `None` if `conjunct` cannot be evaluated on codes.
    fn apply_conjunct(&mut self, conjunct: &Expr) -> Result<Option<()>> {
        Ok(self.domains.find_domain(conjunct)?.and_then(|domain| {
            let codes = self.list_codes(domain)?;
            let codes = self.domains.list[domain].select_codes(conjunct, &codes)?;
            self.selections.retain(|(other, _)| *other != domain);
            self.selections.push((domain, codes));
            Some(())
        }))
    }

    fn extract_tables(&mut self, expr: &mut Expr) -> Result<()> {
        let is_joined = expr.as_column().is_some_and(|id| self.domains.is_joined(id));
        // Decoding any other column is faster than a lookup.
        let is_eligible = is_joined || expr.as_call().is_some() || expr.get_type().is_float();
        let mut index = self.tables.iter().position(|table| table.expr == *expr);
        if index.is_none()
            && is_eligible
            && let Some(domain) = self.domains.find_domain(expr)?
            && let Some(values) = self.build_table(expr, domain)
            && (is_joined || !matches!(values.data, ColumnData::Generic(_)))
        {
            index = Some(self.tables.len());
            self.tables.push(Table { expr: expr.clone(), domain, values });
        }
        match (index, &mut *expr) {
            (Some(index), _) => {
                *expr = Expr::column(
                    ColumnId(FIRST_TABLE_COLUMN + index as u32),
                    expr.get_type().clone(),
                )
            }
            (None, Expr::Call { arguments, .. }) => {
                arguments.iter_mut().try_for_each(|argument| self.extract_tables(argument))?
            }
            _ => {}
        }
        Ok(())
    }

    fn build_table(&mut self, expr: &Expr, domain: usize) -> Option<Column> {
        let (codes, domain) = (self.list_codes(domain)?, &mut self.domains.list[domain]);
        if codes.is_empty() {
            return Some(Column::nulls(domain.count_codes()));
        }
        let mut rows = vec![0; domain.count_codes()];
        (0..).zip(&codes).for_each(|(row, &code)| rows[code as usize] = row);
        Some(domain.evaluate_codes(expr, &codes)?.take(&rows))
    }
}
