//! Replaces the columns of predicates with their definitions, within bounds on the growth.

use std::collections::BTreeMap;

use cutwise_expression::{ColumnId, Expr, fold_constants};

use crate::plan_factory::PlanFactory;
use crate::predicate::{count_nodes, simplify_predicate};
use crate::properties::MAX_EXPRESSION_DEPTH;

/// A predicate that would grow by more than this stays above the definitions of its columns.
const MAX_ADDED_NODES: usize = 1_000;
/// So does one that would get deeper than this, which leaves room for the other rewrites.
const MAX_PUSHED_DEPTH: usize = MAX_EXPRESSION_DEPTH / 4;

#[derive(Clone, Copy)]
pub struct Extent {
    pub node_count: usize,
    pub depth: usize,
}

/// Measures `expr` as if each column with a `get_definition` were replaced by it.
pub fn measure_extent(expr: &Expr, get_definition: &impl Fn(ColumnId) -> Option<Extent>) -> Extent {
    let root = expr.as_column().and_then(get_definition);
    let arguments = expr.get_arguments().iter();
    arguments.fold(root.unwrap_or(Extent { node_count: 1, depth: 1 }), |total, argument| {
        let Extent { node_count, depth } = measure_extent(argument, get_definition);
        Extent { node_count: total.node_count + node_count, depth: total.depth.max(depth + 1) }
    })
}

pub struct Definitions<'a>(BTreeMap<ColumnId, (&'a Expr, Extent)>);

impl<'a> Definitions<'a> {
    pub fn new(columns: &'a [(ColumnId, Expr)]) -> Self {
        Self(
            columns
                .iter()
                .map(|(id, expr)| (*id, (expr, measure_extent(expr, &|_| None))))
                .collect(),
        )
    }

    /// Measures the result of [`Self::substitute_columns`] without building it.
    pub fn measure_result(&self, expr: &Expr) -> Extent {
        measure_extent(expr, &|id| Some(self.0.get(&id)?.1))
    }

    pub fn substitute_columns(&self, expr: Expr) -> Expr {
        expr.substitute_columns(&|id| Some(self.0.get(&id)?.0.clone()))
    }
}

/// Removes the predicates over `columns`, and returns them over the columns' definitions.
pub fn extract_substituted(
    factory: &mut PlanFactory,
    predicates: &mut Vec<Expr>,
    columns: &[(ColumnId, Expr)],
) -> Vec<Expr> {
    let (definitions, mut extracted) = (Definitions::new(columns), Vec::new());
    predicates.retain(|predicate| {
        if !predicate.references_only(&|id| definitions.0.contains_key(&id)) {
            return true;
        }
        let Extent { node_count, depth } = definitions.measure_result(predicate);
        let added_count = node_count - count_nodes(predicate);
        if added_count > 0
            && (added_count > MAX_ADDED_NODES
                || depth > MAX_PUSHED_DEPTH
                || !factory.try_record_growth(added_count))
        {
            return true;
        }
        let Ok(expr) = fold_constants(definitions.substitute_columns(predicate.clone())) else {
            return true;
        };
        extracted.extend(simplify_predicate(expr).split_conjuncts());
        false
    });
    extracted
}
