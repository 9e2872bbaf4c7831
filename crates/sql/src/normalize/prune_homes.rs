//! Evaluates predicates on `cutwise_node` for each home, so that excluded fragments are not read.

use std::collections::BTreeSet;
use std::sync::Arc;

use cutwise_algebra::{Plan, ScanColumn};
use cutwise_expression::{Expr, Field, Function, evaluate_predicate};
use cutwise_types::{Batch, NodeSet, Result, Value};

use crate::BindContext;
use crate::predicate::{ColumnSet, apply_filters, derive_implied_predicate, references_only};

pub fn prune_homes(plan: Plan, context: &dyn BindContext) -> Result<Plan> {
    let plan = plan.try_map_children(|child| prune_homes(child, context))?;
    let Plan::Filter { input, predicate } = &plan else { return Ok(plan) };
    let Plan::Scan(scan) = &**input else { return Ok(plan) };
    let Some((_, field)) = scan.columns.iter().find(|column| column.0 == ScanColumn::HomeName)
    else {
        return Ok(plan);
    };
    let may_have_unknown_homes = context.get_nodes().is_subset(&scan.homes);
    if may_have_unknown_homes {
        check_node_names(predicate, field, context)?;
    }
    let home_column = ColumnSet::from([field.id]);
    let mut scan = scan.clone();
    let mut conjuncts = predicate.clone().split_conjuncts();
    let (home_count, mut has_name_list) = (scan.homes.len(), false);
    conjuncts.retain(|conjunct| {
        let is_exact = references_only(conjunct, &home_column);
        let implied = derive_implied_predicate(conjunct, &home_column);
        let test = if is_exact { Some(conjunct) } else { implied.as_ref() };
        // A predicate that fails for some home is left to execution: that home may have no rows.
        let Some(Ok(homes)) = test.map(|test| filter_homes(&scan.homes, test, field, context))
        else {
            return true;
        };
        context.record_pruned_homes(scan.table, &scan.homes.difference(&homes));
        scan.homes = homes;
        has_name_list |= test.is_some_and(|test| is_name_list(test, field));
        !is_exact
    });
    // Any readable fragment reports a catalog version that has every node with rows. A scan
    // without homes gets no such report.
    if may_have_unknown_homes && scan.homes.is_empty() {
        context.confirm_node_is_absent("a node that matches the condition on cutwise_node")?;
    }
    // The remaining homes and their replicas may all have been lost while a node joined.
    if may_have_unknown_homes
        && scan.homes.len() < home_count
        && !has_name_list
        && !context.knows_all_nodes()
    {
        context.confirm_node_is_absent(
            "since this node's start, the list of nodes that match the condition on cutwise_node",
        )?;
    }
    if home_count > 0
        && scan.homes.is_empty()
        && !may_have_unknown_homes
        && !context.is_local_scope()
    {
        let mut nodes = context.get_nodes();
        for conjunct in predicate.clone().split_conjuncts() {
            let implied = derive_implied_predicate(&conjunct, &home_column);
            if let Some(test) =
                references_only(&conjunct, &home_column).then_some(conjunct).or(implied)
            {
                nodes = filter_homes(&nodes, &test, field, context).unwrap_or(nodes);
            }
        }
        context.record_empty_scan(scan.table, &nodes);
    }
    Ok(apply_filters(Plan::Scan(scan), conjuncts))
}

/// Whether `predicate` holds only for values of `field` that it has as literals.
fn is_name_list(predicate: &Expr, field: &Field) -> bool {
    let is_literal = |operand: &Expr| operand.as_literal().is_some();
    match predicate.as_call() {
        Some((Function::And, operands)) => operands.iter().any(|term| is_name_list(term, field)),
        Some((Function::Or, operands)) => operands.iter().all(|term| is_name_list(term, field)),
        Some((Function::Equal, [name, column])) if is_literal(name) => *column == field.to_expr(),
        Some((Function::Equal | Function::InList, [column, names @ ..])) => {
            *column == field.to_expr() && names.iter().all(is_literal)
        }
        _ => false,
    }
}

/// A name that `predicate` selects and that the catalog lacks may be that of a new node.
fn check_node_names(predicate: &Expr, field: &Field, context: &dyn BindContext) -> Result<()> {
    match predicate.as_call() {
        Some((Function::And | Function::Or, operands)) => {
            operands.iter().try_for_each(|operand| check_node_names(operand, field, context))
        }
        Some((Function::Equal | Function::InList, operands))
            if operands.contains(&field.to_expr()) =>
        {
            let known_names: BTreeSet<&str> =
                context.get_nodes().iter().map(|node| context.get_node_name(node)).collect();
            let names = operands.iter().filter_map(|operand| operand.as_literal()?.as_text());
            names
                .filter(|name| !known_names.contains(name))
                .try_for_each(|name| context.confirm_node_is_absent(&format!("node \"{name}\"")))
        }
        _ => Ok(()),
    }
}

pub(crate) fn filter_homes(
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
