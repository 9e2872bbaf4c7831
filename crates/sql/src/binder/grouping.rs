//! `GROUP BY` and grouping sets.

use std::collections::{BTreeSet, HashMap, HashSet};

use cutwise_algebra::{Aggregate, AggregateCall, AggregateFunction, Agreement, Plan, pass_fields};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_types::{DataType, Error, Result, SqlState};
use itertools::Itertools;
use sqlparser::ast;

use super::comparison::{list_row_elements, match_keyword_call};
use super::expression::strip_parentheses;
use super::key_rewrites::rewrite_for_matching;
use super::literal::build_integer;
use super::scope::{Clause, Level};
use super::select::{OutputItem, find_output_item};
use super::spelling::{
    add_marker, are_equal_without_markers, is_written_constant, remove_markers, remove_root_markers,
};
use super::{Binder, reject_features};
use crate::parser::{create_limit_error, fold_identifier};
use crate::plan_factory::bind_relation;
use crate::predicate::{ColumnSet, build_coalesce, build_is_null, references_any};
use crate::properties::{get_column_set, operator_references};

/// PostgreSQL's limit.
const MAX_GROUPING_SETS: usize = 4096;

/// Indexes into [`Grouping::keys`].
type GroupingSet = BTreeSet<usize>;

pub struct Grouping {
    keys: Vec<Expr>,
    /// For each key, the index of the select item that it names or else first equals.
    item_indexes: Vec<Option<usize>>,
    sets: Vec<GroupingSet>,
}

impl Default for Grouping {
    fn default() -> Self {
        Self { keys: Vec::new(), item_indexes: Vec::new(), sets: vec![GroupingSet::new()] }
    }
}

impl Grouping {
    fn add_key(&mut self, key: Expr, item_index: Option<usize>) -> usize {
        let mut keys = self.keys.iter().zip(&self.item_indexes);
        keys.position(|other| other == (&key, &item_index)).unwrap_or_else(|| {
            self.keys.push(key);
            self.item_indexes.push(item_index);
            self.keys.len() - 1
        })
    }

    /// Returns the marked key of each constant that no earlier select item has. Precedes
    /// [`Self::separate_equal_items`], which marks the keys that are select items.
    fn mark_constant_keys(&mut self, items: &[OutputItem]) -> HashMap<Expr, Expr> {
        let mut marked_keys = HashMap::new();
        for (key, &index) in self.keys.iter_mut().zip(&self.item_indexes) {
            if is_written_constant(key) && items.iter().position(|item| item.expr == *key) == index
            {
                let marked_key = add_marker(key.clone(), &index.unwrap_or(items.len()).to_string());
                marked_keys.insert(key.clone(), marked_key.clone());
                if index.is_none() {
                    *key = marked_key;
                }
            }
        }
        marked_keys
    }

    /// Two select items with one expression are separate keys, of which a set may have only one.
    /// A constant is a key only in the item that `GROUP BY` names. Markers keep such items apart.
    fn separate_equal_items(&mut self, items: &mut [OutputItem]) {
        let mut earlier_keys = HashSet::new();
        let keys = self.keys.iter_mut().zip(&self.item_indexes);
        let keys = keys.filter_map(|(key, &index)| Some((key, index?)));
        for (key, index) in keys.sorted_by_key(|(_, index)| *index) {
            if is_written_constant(key) || !earlier_keys.insert(key.clone()) {
                *key = add_marker(key.clone(), &index.to_string());
                items[index].expr = key.clone();
            }
        }
    }

    fn is_always_grouped(&self, column: ColumnId) -> bool {
        let index = self.keys.iter().position(|key| key.as_column() == Some(column));
        index.is_some_and(|index| self.sets.iter().all(|set| set.contains(&index)))
    }
}

pub fn has_grouping_sets(syntax: &ast::GroupByExpr) -> bool {
    use ast::Expr::{Cube, GroupingSets, Rollup};
    matches!(syntax, ast::GroupByExpr::Expressions(elements, _)
        if elements.iter().any(|element| matches!(element, Cube(_) | GroupingSets(_) | Rollup(_))))
}

/// A query that groups by a table's primary key may select its other columns.
pub struct KeyDependency {
    pub key: Vec<ColumnId>,
    pub columns: Vec<Field>,
}

impl Binder<'_> {
    pub(super) fn bind_group_by(
        &mut self,
        syntax: &ast::GroupByExpr,
        items: &mut [OutputItem],
    ) -> Result<Option<Grouping>> {
        let ast::GroupByExpr::Expressions(elements, modifiers) = syntax else {
            return Err(Error::unsupported("GROUP BY ALL"));
        };
        reject_features(&[(!modifiers.is_empty(), "GROUP BY ... WITH")])?;
        let mut grouping = Grouping::default();
        for element in elements {
            let sets = self.enter_clause(Clause::Scalar("GROUP BY"), |binder| {
                binder.bind_grouping_element(element, items, &mut grouping)
            })?;
            check_set_count(grouping.sets.len() * sets.len())?;
            let pairs = grouping.sets.iter().cartesian_product(&sets);
            grouping.sets = pairs.map(|(first, second)| first | second).collect();
        }
        let constant_keys = grouping.mark_constant_keys(items);
        grouping.separate_equal_items(items);
        for key in self.get_level().list_window_keys_mut() {
            if let Some(group_key) = constant_keys.get(key) {
                key.clone_from(group_key);
            }
        }
        self.get_level().constant_keys = constant_keys;
        Ok((!elements.is_empty()).then_some(grouping))
    }

    fn bind_grouping_element(
        &mut self,
        element: &ast::Expr,
        items: &[OutputItem],
        grouping: &mut Grouping,
    ) -> Result<Vec<GroupingSet>> {
        if let ast::Expr::GroupingSets(lists) = element {
            let mut sets = Vec::new();
            for list in lists {
                sets.extend(match &list[..] {
                    [nested] => self.bind_grouping_element(nested, items, grouping)?,
                    _ => {
                        vec![self.bind_grouping_set(&list.iter().collect_vec(), items, grouping)?]
                    }
                });
                check_set_count(sets.len())?;
            }
            return Ok(sets);
        }
        // Inside `GROUPING SETS`, sqlparser reads `CUBE` and `ROLLUP` as calls.
        let lists: Vec<Vec<&ast::Expr>> =
            match (element, match_keyword_call(element, &["cube", "rollup"])) {
                (ast::Expr::Cube(lists) | ast::Expr::Rollup(lists), _) => {
                    lists.iter().map(|list| list.iter().collect()).collect()
                }
                (_, Some(arguments)) => arguments.into_iter().map(list_row_elements).collect(),
                (ast::Expr::Tuple(keys), _) if keys.is_empty() => Vec::new(),
                _ => {
                    return Ok(vec![self.bind_grouping_set(
                        &list_row_elements(element),
                        items,
                        grouping,
                    )?]);
                }
            };
        check_set_count(lists.len())?;
        let sets: Vec<GroupingSet> =
            lists.iter().map(|keys| self.bind_grouping_set(keys, items, grouping)).try_collect()?;
        let unite = |sets: Vec<&GroupingSet>| sets.into_iter().flatten().copied().collect();
        if matches!(element, ast::Expr::Cube(_)) || match_keyword_call(element, &["cube"]).is_some()
        {
            return Ok(sets.iter().powerset().take(MAX_GROUPING_SETS + 1).map(unite).collect());
        }
        Ok((0..=sets.len()).rev().map(|count| unite(sets[..count].iter().collect())).collect())
    }

    fn bind_grouping_set(
        &mut self,
        keys: &[&ast::Expr],
        items: &[OutputItem],
        grouping: &mut Grouping,
    ) -> Result<GroupingSet> {
        let keys = keys.iter().map(|key| self.bind_group_key(key, items));
        keys.map_ok(|(key, item_index)| grouping.add_key(key, item_index)).collect()
    }

    /// Unlike in `ORDER BY`, an input column takes precedence over an output column's name.
    /// Also returns the index of the key's select item.
    fn bind_group_key(
        &mut self,
        syntax: &ast::Expr,
        items: &[OutputItem],
    ) -> Result<(Expr, Option<usize>)> {
        let find_equal_item = |key: &Expr| items.iter().position(|item| item.expr == *key);
        if let ast::Expr::Identifier(name) = strip_parentheses(syntax)
            && let Some(column) =
                self.get_level().scope.find_column(None, &fold_identifier(name))?
        {
            return Ok((column.clone(), find_equal_item(column)));
        }
        let key = self.bind_output_reference(syntax, items, "GROUP BY")?;
        let item_index = find_output_item(syntax, items, "GROUP BY")?.or(find_equal_item(&key));
        let columns = self.list_input_columns([&key]);
        let level = self.get_level();
        let later_columns = (level.aggregates.iter().map(|(id, _)| *id))
            .chain(level.grouping_calls.iter().map(|(field, _)| field.id))
            .chain(level.windows.iter().flat_map(Plan::get_column_ids));
        if !columns.is_disjoint(&later_columns.collect()) {
            let message = "aggregate and window functions are not allowed in GROUP BY";
            return Err(Error::new(SqlState::GROUPING_ERROR, message));
        }
        let is_set = references_any(&key, &level.arrays.iter().map(|(id, _)| *id).collect());
        reject_features(&[(
            is_set && level.arrays.len() > 1,
            "GROUP BY over several set-returning functions",
        )])?;
        Ok((key, item_index))
    }

    pub(super) fn bind_grouping_call(&mut self, arguments: &[&ast::Expr]) -> Result<Expr> {
        if arguments.len() > 31 {
            return Err(create_limit_error("GROUPING arguments", 31));
        }
        let checkpoint = self.create_level_checkpoint();
        let keys: Vec<Expr> = self.enter_clause(Clause::Scalar("GROUPING"), |binder| {
            arguments.iter().map(|argument| binder.bind_key(argument)).collect()
        })?;
        let bind = |binder: &mut Self| binder.bind_grouping_call(arguments);
        if let Some(result) = self.bind_in_owning_level(&keys, checkpoint, bind)? {
            return Ok(result);
        }
        if let Clause::Scalar(name) = self.get_level().clause {
            let message = format!("grouping operations are not allowed in {name}");
            return Err(Error::new(SqlState::GROUPING_ERROR, message));
        }
        let field = self.factory.columns.allocate_field(DataType::Integer);
        self.get_level().grouping_calls.push((field.clone(), keys));
        Ok(Expr::Column(field))
    }

    /// Adds the aggregation, and rewrites `outputs` and the level's pending operators over it.
    pub(super) fn apply_grouping(
        &mut self,
        mut input: Plan,
        grouping: Grouping,
        mut outputs: Vec<&mut Expr>,
    ) -> Result<Plan> {
        let mut ungrouped_columns = get_column_set(&input);
        let dependent_columns: ColumnSet =
            self.list_dependent_fields(&grouping).map(|field| field.id).collect();
        ungrouped_columns.retain(|id| {
            !dependent_columns.contains(id)
                && grouping.keys.iter().all(|key| key.as_column() != Some(*id))
        });
        self.match_nested_subquery_keys(&grouping.keys, &ungrouped_columns, &mut outputs)?;
        let mut calls = std::mem::take(&mut self.get_level().aggregates);
        calls.iter_mut().flat_map(|(_, call)| call.list_expressions_mut()).for_each(remove_markers);
        let key_columns: ColumnSet = grouping.keys.iter().flat_map(Expr::get_columns).collect();
        let arrays: Vec<_> =
            self.get_level().arrays.extract_if(.., |(id, _)| key_columns.contains(id)).collect();
        let arguments = calls.iter().flat_map(|(_, call)| call.list_expressions());
        let exprs = arguments.chain(&grouping.keys).chain(arrays.iter().map(|(_, array)| array));
        input = self.attach_subqueries(input, exprs)?;
        if !arrays.is_empty() {
            input = Plan::Unnest { input: Box::new(input), arrays, ordinality: None };
            let has_aggregate =
                operator_references(&input, &calls.iter().map(|(id, _)| *id).collect());
            reject_features(&[(has_aggregate, "GROUP BY over the elements of an aggregate")])?;
        }
        self.factory.order_aggregate_calls(&mut input, &mut calls);
        let mut group_by = self.factory.assign_ids(grouping.keys.clone());
        let input_columns = get_column_set(&input);
        let unavailable_columns = &input_columns - &dependent_columns;
        let rewritten_keys = (grouping.sets.len() > 1).then(|| {
            let keys = group_by.iter().zip(&grouping.item_indexes);
            let keys = keys.sorted_by_key(|(_, item_index)| item_index.unwrap_or(usize::MAX));
            keys.map(|((id, key), _)| (*id, rewrite_for_matching(key))).collect_vec()
        });
        let keys = GroupKeys {
            keys: &group_by,
            unavailable_columns: &unavailable_columns,
            rewritten_keys: rewritten_keys.as_deref(),
        };
        let ungrouped_columns =
            &replace_keys(keys, &mut outputs, self.get_level()) & &input_columns;
        let dependents =
            ungrouped_columns.iter().map(|&id| self.find_dependent_column(id, &grouping));
        let dependents = dependents.collect::<Result<Vec<_>>>()?;
        let mut dependents = self.factory.assign_ids(dependents);
        if !dependents.is_empty() {
            replace_keys(
                GroupKeys { keys: &dependents, rewritten_keys: None, ..keys },
                &mut outputs,
                self.get_level(),
            );
        }
        group_by.iter_mut().for_each(|(_, key)| remove_markers(key));
        for (_, column) in &mut dependents {
            *column = self.aggregate_dependent_column(column, &mut calls);
        }
        let groups = self.build_grouping_sets(
            Aggregate { input, group_by, calls, is_optional: false },
            &grouping,
        )?;
        Ok(groups.append_columns(dependents))
    }

    /// Returns a group's value of `column`. A primary key is unique only within a fragment, so the
    /// expression checks that the group has only one.
    fn aggregate_dependent_column(
        &mut self,
        column: &Expr,
        calls: &mut Vec<(ColumnId, AggregateCall)>,
    ) -> Expr {
        use AggregateFunction::{Max, Min};
        let mut arguments = Vec::new();
        for (function, argument) in
            [(Min, column.clone()), (Max, column.clone()), (Max, build_is_null(column.clone()))]
        {
            let field = self.factory.columns.allocate_field(argument.get_type().clone());
            arguments.push(field.to_expr());
            calls.push((field.id, AggregateCall::new(function, vec![argument], field.data_type)));
        }
        let name = column.as_column().map(|id| self.get_level().scope.describe_column(id));
        arguments.push(Expr::text(&name.unwrap_or_default()));
        Expr::call(Function::CheckSingleValue, arguments, column.get_type().clone())
    }

    fn list_dependent_fields(&self, grouping: &Grouping) -> impl Iterator<Item = &Field> {
        (self.key_dependencies.iter())
            .filter(|dependency| dependency.key.iter().all(|&key| grouping.is_always_grouped(key)))
            .flat_map(|dependency| &dependency.columns)
    }

    fn find_dependent_column(&mut self, id: ColumnId, grouping: &Grouping) -> Result<Expr> {
        let field = self.list_dependent_fields(grouping).find(|field| field.id == id);
        field.map(Field::to_expr).ok_or_else(|| {
            let message = format!(
                "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
                self.get_level().scope.describe_column(id)
            );
            Error::new(SqlState::GROUPING_ERROR, message)
        })
    }

    /// Outputs the columns of `aggregate`, followed by those of the level's `GROUPING` calls.
    fn build_grouping_sets(
        &mut self,
        mut aggregate: Aggregate,
        grouping: &Grouping,
    ) -> Result<Plan> {
        let grouping_calls = std::mem::take(&mut self.get_level().grouping_calls);
        let compute_masks = |set: &GroupingSet| -> Result<Vec<(ColumnId, Expr)>> {
            let calls = grouping_calls.iter();
            calls.map(|(field, keys)| Ok((field.id, compute_mask(keys, grouping, set)?))).collect()
        };
        if let [set] = &grouping.sets[..] {
            return Ok(Plan::Aggregate(Box::new(aggregate)).append_columns(compute_masks(set)?));
        }
        let is_count: Vec<bool> = aggregate
            .calls
            .iter()
            .map(|(_, call)| call.function == AggregateFunction::Count)
            .collect();
        self.track_vectors(&Plan::Aggregate(Box::new(aggregate.clone())));
        let shared = self.share_input(&mut aggregate)?;
        let mut fields = Plan::Aggregate(Box::new(aggregate.clone())).get_fields();
        let mut inputs = Vec::new();
        for set in &grouping.sets {
            let mut columns = pass_fields(fields.clone());
            for (index, (_, expr)) in columns.iter_mut().enumerate() {
                match index.checked_sub(grouping.keys.len()) {
                    None if !set.contains(&index) => *expr = Expr::null(expr.get_type().clone()),
                    Some(call) if is_count[call] => {
                        *expr = build_coalesce(expr.clone(), Expr::bigint(0))
                    }
                    _ => {}
                }
            }
            let exprs = columns.into_iter().chain(compute_masks(set)?).map(|(_, expr)| expr);
            let group_by = set.iter().map(|&index| aggregate.group_by[index].clone()).collect();
            inputs.push(self.factory.build_over_copy(&aggregate.input, |factory, input| {
                input
                    .aggregate(group_by, aggregate.calls.clone())
                    .project(factory.assign_ids(exprs))
            })?);
        }
        fields.extend(grouping_calls.into_iter().map(|(field, _)| field));
        Ok(bind_relation(shared, Plan::UnionAll { inputs, fields }))
    }

    /// If its calls can be merged, makes `aggregate` merge the groups of the returned relation,
    /// which groups by all keys, so that the input is read once for all sets. Otherwise the relation
    /// is the input itself, if its copies could have different rows.
    fn share_input(
        &mut self,
        aggregate: &mut Aggregate,
    ) -> Result<Option<(cutwise_algebra::RelationId, Plan)>> {
        if !aggregate.calls.iter().all(|(_, call)| call.is_mergeable()) {
            return self.factory.share_if_varying(&mut aggregate.input, Agreement::IdenticalRows);
        }
        let mut groups = Plan::Aggregate(Box::new(aggregate.clone()));
        let relation = self.factory.extract_unordered_relation(&mut groups)?;
        aggregate.input = self.factory.copy_plan(&groups)?;
        let mut columns = aggregate.input.get_fields().into_iter().map(Expr::Column);
        for ((_, key), column) in aggregate.group_by.iter_mut().zip(&mut columns) {
            *key = column;
        }
        for ((_, call), column) in aggregate.calls.iter_mut().zip(columns) {
            let function = call.function.get_merge_function();
            *call = AggregateCall::new(function, vec![column], call.data_type.clone());
        }
        Ok(Some(relation))
    }
}

fn check_set_count(count: usize) -> Result<()> {
    if count > MAX_GROUPING_SETS {
        return Err(create_limit_error("grouping sets", MAX_GROUPING_SETS));
    }
    Ok(())
}

/// Returns the value of `GROUPING(arguments)` in the rows of `set`.
fn compute_mask(arguments: &[Expr], grouping: &Grouping, set: &GroupingSet) -> Result<Expr> {
    let mut mask = 0;
    for argument in arguments {
        let index = grouping.keys.iter().position(|key| key == argument).or_else(|| {
            grouping.keys.iter().position(|key| are_equal_without_markers(key, argument))
        });
        let index = index.ok_or_else(|| {
            Error::new(
                SqlState::GROUPING_ERROR,
                "arguments to GROUPING must be grouping expressions",
            )
        })?;
        mask = mask << 1 | i64::from(!set.contains(&index));
    }
    Ok(build_integer(mask))
}

#[derive(Clone, Copy)]
struct GroupKeys<'a> {
    keys: &'a [(ColumnId, Expr)],
    /// The input columns that no expression may read after grouping.
    unavailable_columns: &'a ColumnSet,
    /// With several sets, the keys in the form and the order in which PostgreSQL looks for them.
    rewritten_keys: Option<&'a [(ColumnId, Expr)]>,
}

impl GroupKeys<'_> {
    fn find_column(self, is_match: impl Fn(&Expr) -> bool) -> Option<Expr> {
        let (id, key) = self.keys.iter().find(|(_, key)| is_match(key))?;
        Some(Expr::column(*id, key.get_type().clone()))
    }

    /// As [`Self::replace_in`], after PostgreSQL's rewrites unless they hide a key that `expr` needs.
    fn replace_after_rewrites(self, expr: &mut Expr, is_in_subquery: bool) {
        let Some(keys) = self.rewritten_keys.filter(|_| !is_in_subquery) else {
            return self.replace_in(expr, is_in_subquery);
        };
        let mut rewritten = rewrite_for_matching(expr);
        self.replace_in(expr, false);
        // An ungrouped column is an error even if a rewrite removes it.
        if (&expr.get_columns() & self.unavailable_columns).is_subset(&rewritten.get_columns()) {
            Self { keys, ..self }.replace_in(&mut rewritten, false);
            if !references_any(&rewritten, self.unavailable_columns) {
                *expr = rewritten;
            }
        }
    }

    /// Replaces the keys in `expr` with their columns, and removes its markers.
    ///
    /// As in PostgreSQL, a key in a subquery or in another spelling is computed from its operands,
    /// which a grouping set may lack. It is the key only if those are not grouped at all.
    fn replace_in(self, expr: &mut Expr, is_in_subquery: bool) {
        let can_be_key = match expr {
            Expr::Column(_) => true,
            _ => !is_in_subquery && !is_written_constant(expr),
        };
        if can_be_key && let Some(column) = self.find_column(|key| key == expr) {
            *expr = column;
            return;
        }
        let equivalent_column = self.find_column(|key| are_equal_without_markers(key, expr));
        remove_root_markers(expr);
        if let Expr::Call { arguments, .. } = expr {
            arguments.iter_mut().for_each(|argument| self.replace_in(argument, is_in_subquery));
        }
        if let Some(column) = equivalent_column
            && references_any(expr, self.unavailable_columns)
        {
            *expr = column;
        }
    }
}

/// Replaces group keys with their columns in everything that is evaluated after grouping. Returns
/// the columns that are referenced afterwards.
fn replace_keys(keys: GroupKeys, outputs: &mut [&mut Expr], level: &mut Level) -> ColumnSet {
    let mut columns = ColumnSet::new();
    let mut rewrite = |expr: &mut Expr, is_in_subquery: bool| {
        keys.replace_after_rewrites(expr, is_in_subquery);
        columns.extend(expr.get_columns());
    };
    // A whole output or window key is its group key, even if that simplifies to a literal.
    let replace_whole = |expr: &mut Expr| {
        if let Some(column) = keys.find_column(|key| key == expr && !key.is_constant()) {
            *expr = column;
        }
    };
    for output in outputs {
        replace_whole(output);
        rewrite(output, false);
    }
    level.list_window_keys_mut().for_each(replace_whole);
    level.arrays.iter_mut().for_each(|(_, array)| rewrite(array, false));
    let mut plans = Vec::from_iter(level.windows.iter_mut().map(|window| (window, false)));
    for subquery in &mut level.subqueries {
        subquery.conditions.iter_mut().for_each(|condition| rewrite(condition, false));
        plans.push((&mut subquery.plan, !subquery.has_test_at_root));
    }
    while let Some((plan, is_in_subquery)) = plans.pop() {
        plan.list_expressions_mut().into_iter().for_each(|expr| rewrite(expr, is_in_subquery));
        plans.extend(plan.list_children_mut().into_iter().map(|child| (child, true)));
    }
    columns
}
