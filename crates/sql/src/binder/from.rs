//! `FROM` lists and joins.

use cutwise_algebra::{JoinKind, Plan, has_distinguishable_equal_values};
use cutwise_expression::{Expr, Operand, Resolver};
use cutwise_types::{Error, Result, SqlState};
use sqlparser::ast::{self, JoinConstraint, JoinOperator, TableFactor};

use super::function::list_arguments;
use super::naming::{get_function_name, get_unqualified_name};
use super::recursion::reject_recursion;
use super::scope::{Clause, Relation, Scope};
use super::table_function::TableCall;
use super::unsupported::classify_function_error;
use super::{Binder, create_syntax_error, reject_features};
use crate::predicate::{build_coalesce, simplify_predicate};
use crate::properties::{get_column_set, has_exactly_one_row, plan_references};
use crate::row_order::{OrderDemand, concatenate_keys, join_in_order};

#[derive(Clone, Copy)]
struct JoinForm {
    kind: JoinKind,
    /// Whether the right side has the keyword `LATERAL`, with or without an outer reference.
    is_lateral: bool,
}

fn is_lateral(factor: &TableFactor) -> bool {
    matches!(
        factor,
        TableFactor::Derived { lateral: true, .. } | TableFactor::Function { lateral: true, .. }
    )
}

impl Binder<'_> {
    /// Returns the cross product of `first` and `items`.
    pub(super) fn bind_from(
        &mut self,
        first: Option<Relation>,
        items: &[ast::TableWithJoins],
    ) -> Result<Relation> {
        let mut product = first;
        for item in items {
            let right =
                self.bind_join_tree(item, &Vec::from_iter(product.iter().map(|left| &left.scope)))?;
            product = Some(match product {
                None => right,
                Some(Relation { plan, mut scope }) => {
                    scope.append(right.scope)?;
                    let form =
                        JoinForm { kind: JoinKind::Inner, is_lateral: is_lateral(&item.relation) };
                    Relation { plan: self.join_plans(form, plan, right.plan, Vec::new())?, scope }
                }
            });
        }
        Ok(product.unwrap_or(Relation { plan: Plan::unit(), scope: Scope::default() }))
    }

    /// A `LATERAL` join, or an inner join with one row, has the order of a nested loop.
    fn join_plans(
        &mut self,
        JoinForm { kind, is_lateral }: JoinForm,
        mut left: Plan,
        mut right: Plan,
        conditions: Vec<Expr>,
    ) -> Result<Plan> {
        let mut keys = Vec::new();
        if is_lateral
            || plan_references(&right, &get_column_set(&left))
            || kind == JoinKind::Inner && [&left, &right].into_iter().any(has_exactly_one_row)
        {
            let right_keys = self.factory.expose_order(&mut right, OrderDemand::Partial);
            let demand =
                if right_keys.is_empty() { OrderDemand::Partial } else { OrderDemand::Total };
            keys = concatenate_keys(self.factory.expose_order(&mut left, demand), right_keys);
        }
        join_in_order(kind, [left, right], conditions, keys)
    }

    /// `preceding` are the items that `LATERAL` makes visible.
    fn bind_join_tree(
        &mut self,
        tree: &ast::TableWithJoins,
        preceding: &[&Scope],
    ) -> Result<Relation> {
        use JoinOperator::{FullOuter, Left, LeftOuter, Right, RightOuter};
        let (mut left, mut left_table) =
            self.track_recursion(|binder| binder.bind_table_factor(&tree.relation, preceding))?;
        for join in &tree.joins {
            let (right, right_table) = self.track_recursion(|binder| {
                binder.bind_table_factor(&join.relation, &[preceding, &[&left.scope]].concat())
            })?;
            if let Left(_) | LeftOuter(_) | FullOuter(_) = join.join_operator {
                reject_recursion(&right_table, "within an outer join")?;
            }
            if let Right(_) | RightOuter(_) | FullOuter(_) = join.join_operator {
                reject_recursion(&left_table, "within an outer join")?;
            }
            left_table = left_table.or(right_table);
            left = self.bind_join(left, right, join)?;
        }
        Ok(left)
    }

    fn bind_table_factor(
        &mut self,
        factor: &TableFactor,
        preceding: &[&Scope],
    ) -> Result<Relation> {
        let build_lateral_scope = || Scope {
            columns: preceding.iter().flat_map(|scope| scope.columns.clone()).collect(),
        };
        let (mut relation, alias) = match factor {
            TableFactor::Table { name, alias, args: None, sample: None, with_hints, .. }
                if with_hints.is_empty() =>
            {
                self.record_reference(name, alias.is_some())?;
                (self.bind_guarded_relation(name)?, alias)
            }
            TableFactor::Derived { lateral, subquery, alias, sample: None } => {
                let scope = if *lateral { build_lateral_scope() } else { Scope::default() };
                let clause = Clause::Scalar("the FROM clause of their own query level");
                let query =
                    self.enter_level(scope, clause, |binder| binder.bind_query(subquery))?;
                (Relation::new(query.plan, None, query.names), alias)
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                (self.descend(|binder| binder.bind_join_tree(table_with_joins, preceding))?, alias)
            }
            _ => {
                let call = parse_table_call(factor)?;
                let clause = Clause::Scalar("functions in FROM");
                let relation = self.enter_level(build_lateral_scope(), clause, |binder| {
                    binder.bind_table_function(&call)
                });
                let classify =
                    |error| classify_function_error(error, &call.name, call.arguments.len());
                (relation.map_err(classify)?, call.alias)
            }
        };
        if let Some(alias) = alias {
            relation.scope.apply_alias(alias)?;
        }
        Ok(relation)
    }

    fn bind_join(
        &mut self,
        mut left: Relation,
        mut right: Relation,
        join: &ast::Join,
    ) -> Result<Relation> {
        use JoinOperator::*;
        let operator = &join.join_operator;
        let (kind, constraint) = match operator {
            Join(constraint) | Inner(constraint) | CrossJoin(constraint) => {
                (JoinKind::Inner, constraint)
            }
            Left(constraint)
            | LeftOuter(constraint)
            | Right(constraint)
            | RightOuter(constraint) => (JoinKind::Left, constraint),
            FullOuter(constraint) => (JoinKind::Full, constraint),
            _ => {
                return Err(Error::unsupported(
                    "a join other than INNER, LEFT, RIGHT, FULL or CROSS",
                ));
            }
        };
        let is_swapped = matches!(operator, Right(_) | RightOuter(_));
        for (side, is_nullable) in [(&mut left, is_swapped), (&mut right, !is_swapped)] {
            if kind == JoinKind::Full || kind == JoinKind::Left && is_nullable {
                side.add_row_marker(self.factory.columns.allocate_id());
            }
        }
        let (first, second) =
            if is_swapped { (right.plan, left.plan) } else { (left.plan, right.plan) };
        let is_correlated = is_swapped && plan_references(&first, &get_column_set(&second));
        reject_features(&[(is_correlated, "a LATERAL reference across a RIGHT JOIN")])?;
        let is_nested_loop = !is_swapped && kind != JoinKind::Full;
        let form = JoinForm { kind, is_lateral: is_nested_loop && is_lateral(&join.relation) };
        let names = match constraint {
            JoinConstraint::Using(names) => {
                names.iter().map(get_unqualified_name).collect::<Result<_>>()?
            }
            JoinConstraint::Natural => list_common_names(&left.scope, &right.scope),
            JoinConstraint::UsingAlias(..) => return Err(Error::unsupported("an alias for USING")),
            JoinConstraint::None if !matches!(operator, CrossJoin(_)) => {
                return Err(create_syntax_error("JOIN requires an ON or USING clause"));
            }
            _ => Vec::new(),
        };
        let merge_values = |left, right: Expr, only_left_is_converted| match kind {
            JoinKind::Full => build_coalesce(left, right),
            // Other equal values are identical, and a model view takes the home of the left one.
            JoinKind::Inner
                if only_left_is_converted && has_distinguishable_equal_values(right.get_type()) =>
            {
                right
            }
            _ if is_swapped => right,
            _ => left,
        };
        let (scope, equalities) =
            merge_scopes(&self.resolver, left.scope, right.scope, &names, merge_values)?;
        let plan = match constraint {
            JoinConstraint::On(condition) => {
                self.enter_level(scope.clone(), Clause::Scalar("JOIN conditions"), |binder| {
                    let condition = binder.bind_boolean(condition)?;
                    binder.join_on_condition(form, first, second, simplify_predicate(condition))
                })?
            }
            _ => self.join_plans(form, first, second, equalities)?,
        };
        Ok(Relation { plan, scope })
    }

    fn join_on_condition(
        &mut self,
        form: JoinForm,
        mut left: Plan,
        mut right: Plan,
        condition: Expr,
    ) -> Result<Plan> {
        if form.kind == JoinKind::Inner {
            let product = self.join_plans(form, left, right, Vec::new())?;
            return self.apply_predicate(product, condition);
        }
        let left_subqueries = self.list_independent_subqueries(get_column_set(&right));
        left = self.attach_subqueries(left, &left_subqueries)?;
        right = self.attach_subqueries(right, [&condition])?;
        self.join_plans(form, left, right, condition.split_conjuncts())
    }
}

fn parse_table_call(factor: &TableFactor) -> Result<TableCall<'_>> {
    let (name, arguments, has_ordinality, alias) = match factor {
        TableFactor::Table {
            name,
            args: Some(ast::TableFunctionArgs { args, .. }),
            with_ordinality,
            alias,
            sample: None,
            ..
        }
        | TableFactor::Function { name, args, with_ordinality, alias, .. } => {
            (get_function_name(name)?, list_arguments(args)?, *with_ordinality, alias)
        }
        TableFactor::UNNEST { array_exprs, with_offset: false, with_ordinality, alias, .. } => {
            ("unnest".into(), array_exprs.iter().collect(), *with_ordinality, alias)
        }
        _ => return Err(Error::unsupported(format_args!("the FROM item {factor}"))),
    };
    Ok(TableCall { name, arguments, has_ordinality, alias })
}

fn list_common_names(left: &Scope, right: &Scope) -> Vec<String> {
    let right_columns = right.expand_wildcard(None);
    let names = left.expand_wildcard(None).into_iter().map(|column| column.name);
    let common = names.filter(|name| right_columns.iter().any(|column| column.name == *name));
    common.map(|name| name.to_string()).collect()
}

/// Returns the scope of a join `USING (names)`, and the equalities that are its condition.
fn merge_scopes(
    resolver: &Resolver,
    mut left: Scope,
    mut right: Scope,
    names: &[String],
    merge_values: impl Fn(Expr, Expr, bool) -> Expr,
) -> Result<(Scope, Vec<Expr>)> {
    let (mut merged_columns, mut equalities) = (Vec::new(), Vec::new());
    for name in names {
        let operands: Vec<Operand> = vec![
            take_column(&mut left, name, "left")?.into(),
            take_column(&mut right, name, "right")?.into(),
        ];
        let (mut values, data_type) =
            resolver.coerce_to_common_type("JOIN/USING", operands.clone())?;
        let is_converted = |index: usize| operands[index].get_type() != Some(&data_type);
        let value =
            merge_values(values.remove(0), values.remove(0), is_converted(0) && !is_converted(1));
        merged_columns.push((name, value));
        equalities.push(resolver.resolve_call("=", operands)?);
    }
    let mut scope = Scope::new(None, merged_columns);
    scope.columns.extend(left.columns);
    scope.append(right)?;
    Ok((scope, equalities))
}

/// Returns the column `name`, and hides it from unqualified references.
fn take_column(scope: &mut Scope, name: &str, side: &str) -> Result<Expr> {
    let expr = scope.find_column(None, name)?.cloned().ok_or_else(|| {
        let message =
            format!("column \"{name}\" specified in USING clause does not exist in {side} table");
        Error::new(SqlState::UNDEFINED_COLUMN, message)
    })?;
    scope.columns.iter_mut().for_each(|column| column.requires_qualifier |= &*column.name == name);
    Ok(expr)
}
