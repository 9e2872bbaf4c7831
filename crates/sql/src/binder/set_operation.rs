//! `UNION`, `INTERSECT` and `EXCEPT`.

use cutwise_algebra::{
    AggregateCall, JoinKind, Plan, Window, WindowCall, WindowFunction, pass_fields,
};
use cutwise_expression::{Expr, find_common_type};
use cutwise_types::{DataType, Error, Result};
use sqlparser::ast::{self, SetOperator};

use super::query::{BoundQuery, Ordering};
use super::recursion::reject_recursion;
use super::{Binder, check_depth, create_syntax_error};
use crate::predicate::{build_coalesce, build_null_safe_keys};

pub fn is_distinct(quantifier: &ast::SetQuantifier) -> Result<bool> {
    match quantifier {
        ast::SetQuantifier::All => Ok(false),
        ast::SetQuantifier::Distinct | ast::SetQuantifier::None => Ok(true),
        _ => Err(Error::unsupported("a set operation BY NAME")),
    }
}

pub fn find_common_types(
    construct: &str,
    left: &BoundQuery,
    right: &BoundQuery,
) -> Result<Vec<DataType>> {
    if left.names.len() != right.names.len() {
        let message = format!("each {construct} query must have the same number of columns");
        return Err(create_syntax_error(message));
    }
    let sides = [left, right].map(|query| (query.plan.get_fields(), &query.is_untyped));
    let find_column_type = |index: usize| {
        let types = sides
            .iter()
            .map(|(fields, is_untyped)| (!is_untyped[index]).then_some(&fields[index].data_type));
        find_common_type(construct, types)
    };
    (0..left.names.len()).map(find_column_type).collect()
}

impl Binder<'_> {
    /// Binds a left-deep chain of set operations without recursion.
    pub(super) fn bind_set_operations(&mut self, mut body: &ast::SetExpr) -> Result<BoundQuery> {
        let mut operations = Vec::new();
        while let ast::SetExpr::SetOperation { left, op, set_quantifier, right } = body {
            operations.push((op, is_distinct(set_quantifier)?, right));
            body = left;
        }
        let bind_operand = |binder: &mut Self, body| {
            binder.track_recursion(|binder| binder.bind_query_body(body, Ordering::default()))
        };
        let (mut query, mut left_table) = bind_operand(self, body)?;
        for (operator, is_distinct, right) in operations.into_iter().rev() {
            let (right, right_table) = bind_operand(self, right)?;
            left_table = left_table.or(right_table.clone());
            match (operator, is_distinct) {
                (SetOperator::Union, _) | (SetOperator::Intersect, true) => {}
                (_, true) => reject_recursion(&right_table, "within EXCEPT")?,
                (_, false) => reject_recursion(&left_table, &format!("within {operator} ALL"))?,
            }
            query = self.combine_queries(query, operator, is_distinct, right)?;
        }
        Ok(query)
    }

    pub(super) fn combine_queries(
        &mut self,
        left: BoundQuery,
        operator: &SetOperator,
        is_distinct: bool,
        right: BoundQuery,
    ) -> Result<BoundQuery> {
        let right = self.convert_names_to_oids(right, &left)?;
        let types = find_common_types(&operator.to_string(), &left, &right)?;
        let names = left.names.clone();
        let (mut left, mut right) =
            (self.coerce_query(left, &types)?, self.coerce_query(right, &types)?);
        if *operator != SetOperator::Union && !self.is_in_factor_model {
            self.track_vectors(&left);
            let confirm_barrier = || self.context.confirm_barrier(self.is_in_view);
            left = self.factory.add_set_operand_barrier(left, &confirm_barrier)?;
            right = self.factory.add_set_operand_barrier(right, &confirm_barrier)?;
        }
        let is_intersection = *operator == SetOperator::Intersect;
        let plan = match operator {
            SetOperator::Union => {
                let mut inputs = list_union_inputs(left, is_distinct);
                inputs.extend(list_union_inputs(right, is_distinct));
                let union = self.factory.build_union(inputs);
                if is_distinct { union.deduplicate() } else { union }
            }
            _ if is_distinct => {
                let keys = build_null_safe_keys(&left.get_fields(), &right.get_fields());
                let kind = if is_intersection { JoinKind::Semi } else { JoinKind::Anti };
                left.join(kind, right, keys, None).deduplicate()
            }
            _ if self.is_in_factor_model => self.select_copies(left, is_intersection, right),
            _ => self.combine_multiplicities(left, is_intersection, right)?,
        };
        Ok(BoundQuery::new(check_depth(plan)?, names))
    }

    /// Pairs the copies of each row by their numbers. Unlike a count, that keeps each row's home.
    fn select_copies(&mut self, left: Plan, is_intersection: bool, right: Plan) -> Plan {
        let fields = left.get_fields();
        let [left, right] = [left, right].map(|input| {
            let partition_by = input.get_fields().into_iter().map(Expr::Column).collect();
            let calls = vec![(
                self.factory.columns.allocate_id(),
                WindowCall::rank_rows(WindowFunction::RowNumber),
            )];
            Plan::Window(Box::new(Window {
                input,
                partition_by,
                order_by: Vec::new(),
                tie_breakers: Vec::new(),
                calls,
            }))
        });
        let keys = build_null_safe_keys(&left.get_fields(), &right.get_fields());
        let kind = if is_intersection { JoinKind::Semi } else { JoinKind::Anti };
        left.join(kind, right, keys, None).select_fields(fields)
    }

    /// Counts the copies of each row on both sides, and repeats it by the combined count.
    fn combine_multiplicities(
        &mut self,
        left: Plan,
        is_intersection: bool,
        right: Plan,
    ) -> Result<Plan> {
        let fields = left.get_fields();
        let keys = build_null_safe_keys(&fields, &right.get_fields());
        let [(left, left_count), (right, right_count)] = [left, right].map(|side| {
            let count = self.factory.columns.allocate_field(DataType::BigInt);
            let group_by = pass_fields(side.get_fields());
            (
                side.aggregate(group_by, vec![(count.id, AggregateCall::count_rows())]),
                count.to_expr(),
            )
        });
        let (kind, operator) =
            if is_intersection { (JoinKind::Inner, "least") } else { (JoinKind::Left, "-") };
        let count = self.resolver.resolve_call(
            operator,
            vec![left_count, build_coalesce(right_count, Expr::bigint(0))],
        )?;
        let arrays = self.factory.assign_ids([self
            .resolver
            .resolve_call("generate_series", vec![Expr::bigint(1), count])?]);
        let input = Box::new(left.join(kind, right, keys, None));
        Ok(Plan::Unnest { input, arrays, ordinality: None }.select_fields(fields))
    }
}

/// Flattens a union that is an input of another.
fn list_union_inputs(plan: Plan, is_distinct: bool) -> Vec<Plan> {
    match plan {
        Plan::UnionAll { inputs, .. } => inputs,
        Plan::Aggregate(aggregate)
            if is_distinct
                && aggregate.calls.is_empty()
                && aggregate.group_by == pass_fields(aggregate.input.get_fields()) =>
        {
            list_union_inputs(aggregate.input, is_distinct)
        }
        _ => vec![plan],
    }
}
