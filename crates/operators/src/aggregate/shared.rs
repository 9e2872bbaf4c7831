//! Evaluates arithmetic once that several aggregate calls share, as the six sums of `corr` do.

use cutwise_algebra::AggregateCall;
use cutwise_expression::{ColumnId, Expr, Function, evaluate};
use cutwise_types::Batch;
use hashbrown::HashMap;

/// The ids of the shared values count down from here. No plan has this many columns.
const FIRST_COLUMN_ID: u32 = u32::MAX - 1;

pub(super) struct SharedExpressions {
    /// Each may read the values of earlier ones.
    exprs: Vec<Expr>,
    /// The input columns, followed by one for each of `exprs`.
    pub columns: Vec<ColumnId>,
    /// The calls, rewritten to read those.
    pub calls: Vec<AggregateCall>,
}

impl SharedExpressions {
    /// Returns `None` if `calls` share nothing.
    pub fn find(calls: &[AggregateCall], columns: &[ColumnId]) -> Option<Self> {
        let mut use_counts: HashMap<&Expr, usize> = HashMap::new();
        let mut pending: Vec<&Expr> =
            calls.iter().flat_map(AggregateCall::list_expressions).collect();
        while let Some(expr) = pending.pop() {
            let use_count = use_counts.entry(expr).or_default();
            *use_count += 1;
            if *use_count == 1 || !is_arithmetic(expr) {
                pending.extend(expr.get_arguments());
            }
        }
        let is_shared =
            |expr: &Expr| expr.as_call().is_some() && use_counts[expr] > 1 && is_arithmetic(expr);
        let mut shared = Self { exprs: Vec::new(), columns: columns.to_vec(), calls: Vec::new() };
        let mut rewritten = calls.to_vec();
        for expr in rewritten.iter_mut().flat_map(AggregateCall::list_expressions_mut) {
            shared.replace_shared(expr, &is_shared);
        }
        shared.calls = rewritten;
        (!shared.exprs.is_empty()).then_some(shared)
    }

    fn replace_shared(&mut self, expr: &mut Expr, is_shared: &impl Fn(&Expr) -> bool) {
        let is_replaced = is_shared(expr);
        if let Expr::Call { arguments, .. } = expr {
            arguments.iter_mut().for_each(|argument| self.replace_shared(argument, is_shared));
        }
        if is_replaced {
            let index =
                self.exprs.iter().position(|other| other == expr).unwrap_or(self.exprs.len());
            let id = ColumnId(FIRST_COLUMN_ID - index as u32);
            if index == self.exprs.len() {
                self.exprs.push(expr.clone());
                self.columns.push(id);
            }
            *expr = Expr::column(id, expr.get_type().clone());
        }
    }

    /// Returns `None` on an error, which may come from a row that a filter or a `CASE` excludes.
    pub fn append_values(&self, inputs: &Batch) -> Option<Batch> {
        let mut rows = inputs.clone();
        for expr in &self.exprs {
            let values = evaluate(expr, &self.columns[..rows.columns.len()], &rows).ok()?;
            rows.columns.push(values);
        }
        Some(rows)
    }
}

/// Whether `expr` is cheap enough to evaluate also for rows that no call needs.
fn is_arithmetic(expr: &Expr) -> bool {
    use Function::{Add, Cast, Divide, Multiply, Negate, Subtract};
    expr.get_type().is_number()
        && expr.as_call().is_none_or(|(function, arguments)| {
            matches!(function, Add | Subtract | Multiply | Divide | Negate | Cast)
                && arguments.iter().all(is_arithmetic)
        })
}
