//! Evaluates predicates on `cutwise_node` for each home, so that excluded fragments are not read.

use std::sync::Arc;

use cutwise_algebra::{Plan, ScanColumn};
use cutwise_expression::{Expr, Field, evaluate_predicate};
use cutwise_types::{Batch, NodeSet, Result, Value};

use crate::BindContext;
use crate::predicate::{ColumnSet, apply_filters, derive_implied_predicate, references_only};

pub fn prune_homes(plan: Plan, context: &dyn BindContext) -> Plan {
    let Plan::Filter { input, predicate } = &plan else { return plan };
    let Plan::Scan(scan) = &**input else { return plan };
    let Some((_, field)) = scan.columns.iter().find(|column| column.0 == ScanColumn::HomeName)
    else {
        return plan;
    };
    let home_column = ColumnSet::from([field.id]);
    let mut scan = scan.clone();
    let mut conjuncts = predicate.clone().split_conjuncts();
    conjuncts.retain(|conjunct| {
        let is_exact = references_only(conjunct, &home_column);
        let implied = derive_implied_predicate(conjunct, &home_column);
        let test = if is_exact { Some(conjunct) } else { implied.as_ref() };
        // A predicate that fails for some home is left to execution: that home may have no rows.
        let Some(Ok(homes)) = test.map(|test| filter_homes(&scan.homes, test, field, context))
        else {
            return true;
        };
        scan.homes = homes;
        !is_exact
    });
    apply_filters(Plan::Scan(scan), conjuncts)
}

fn filter_homes(
    homes: &NodeSet,
    predicate: &Expr,
    field: &Field,
    context: &dyn BindContext,
) -> Result<NodeSet> {
    let names = homes.iter().map(|home| Value::from(context.get_node_name(home))).collect();
    let batch = Batch::new(vec![Arc::new(names)], homes.len());
    let indexes = evaluate_predicate(predicate, &[field.id], &batch)?;
    let homes: Vec<_> = homes.iter().collect();
    Ok(indexes.into_iter().map(|index| homes[index as usize]).collect())
}
