//! Finds the aggregates and windows that a plan computes more than once, as it does for each use of
//! a CTE or a view.
//!
//! Evaluating one of them once saves work, but no key filter can then enter it. So the search plans
//! both forms.

use std::collections::{BTreeMap, HashMap};

use cutwise_algebra::{
    AggregateCall, JoinKind, Plan, RelationId, ScanColumn, WindowCall, rename_columns,
};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::DataType;

use crate::names::Names;

/// Returns a plan that binds each repeated subplan of `plan` by a `Let`, if there is one.
pub fn share_common_subplans(plan: &Plan, names: &Names) -> Option<Plan> {
    let (mut body, mut values) = (plan.clone(), Vec::new());
    while let Some(value) = extract_common_subplan(&mut body, names) {
        values.push(value);
    }
    let bind_value =
        |body, (id, value)| Plan::Let { id, value: Box::new(value), body: Box::new(body) };
    (!values.is_empty()).then(|| values.into_iter().fold(body, bind_value))
}

fn is_shareable(plan: &Plan) -> bool {
    matches!(plan, Plan::Aggregate(_) | Plan::Window(_)) && !plan.list_scans().is_empty()
}

/// Replaces all copies of the first repeated subplan with references, and returns their relation.
fn extract_common_subplan(plan: &mut Plan, names: &Names) -> Option<(RelationId, Plan)> {
    /// The search compares all pairs.
    const MAX_SUBPLAN_COUNT: usize = 64;
    let mut subplans = Vec::new();
    plan.visit_operators(&mut |operator| {
        subplans.extend(Some(operator).filter(|plan| is_shareable(plan)))
    });
    if !(2..=MAX_SUBPLAN_COUNT).contains(&subplans.len()) {
        return None;
    }
    let mut renamer = Renamer {
        names,
        canonical_ids: HashMap::new(),
        operator_index: 0,
        new_ids: BTreeMap::new(),
    };
    let copies: Vec<Plan> =
        subplans.into_iter().filter_map(|subplan| renamer.rename_plan(subplan)).collect();
    let value = (0..copies.len()).find_map(|index| {
        let merge_copy = |merged: Option<Plan>, copy| {
            merge_plans(merged.as_ref().unwrap_or(&copies[index]), copy).or(merged)
        };
        copies[index + 1..].iter().fold(None, merge_copy)
    })?;
    let id = RelationId(names.allocate_index());
    replace_copies(plan, id, &value, &mut renamer);
    Some((id, value))
}

fn replace_copies(plan: &mut Plan, id: RelationId, value: &Plan, renamer: &mut Renamer) {
    let copy = is_shareable(plan).then(|| renamer.rename_plan(plan)).flatten();
    if copy.and_then(|copy| merge_plans(value, &copy)).as_ref() != Some(value) {
        plan.list_children_mut()
            .into_iter()
            .for_each(|child| replace_copies(child, id, value, renamer));
        return;
    }
    let copy_field = |field: Field| renamer.names.allocate_field(field.data_type);
    let fields: Vec<Field> = value.get_fields().into_iter().map(copy_field).collect();
    let sources: BTreeMap<_, _> = value.get_column_ids().into_iter().zip(&fields).collect();
    let columns =
        plan.get_column_ids().into_iter().map(|id| (id, sources[&renamer.new_ids[&id]].to_expr()));
    let columns = columns.collect();
    *plan = Plan::Reference { id, fields }.project(columns);
}

/// What identifies a column among those that one operator defines.
#[derive(PartialEq, Eq, Hash)]
enum Definition {
    Stored(ScanColumn),
    Computed(Expr),
    Aggregate(AggregateCall),
    Window(WindowCall),
    Position(usize),
}

/// Gives the same id to the corresponding columns of all plans that it renames.
struct Renamer<'a> {
    names: &'a Names,
    /// By the index of the operator in postorder.
    canonical_ids: HashMap<(usize, Definition), ColumnId>,
    operator_index: usize,
    /// The new id of each column of the latest plan.
    new_ids: BTreeMap<ColumnId, ColumnId>,
}

impl Renamer<'_> {
    /// Returns `None` for a plan that cannot move to the root, or that defines a column twice.
    fn rename_plan(&mut self, plan: &Plan) -> Option<Plan> {
        (self.operator_index, self.new_ids) = (0, BTreeMap::new());
        let mut copy = plan.clone();
        self.rename_operator(&mut copy).map(|()| copy)
    }

    fn rename_operator(&mut self, plan: &mut Plan) -> Option<()> {
        plan.list_children_mut().into_iter().try_for_each(|child| self.rename_operator(child))?;
        self.operator_index += 1;
        plan.list_expressions_mut()
            .into_iter()
            .for_each(|expr| rename_columns(expr, &self.new_ids));
        match plan {
            Plan::Scan(scan) => {
                for (column, field) in &mut scan.columns {
                    self.rename_column(&mut field.id, Definition::Stored(*column));
                }
            }
            Plan::Project { columns, .. } => self.rename_all(columns, Definition::Computed),
            Plan::Aggregate(aggregate) => {
                self.rename_all(&mut aggregate.group_by, Definition::Computed);
                self.rename_all(&mut aggregate.calls, Definition::Aggregate);
            }
            Plan::Window(window) => self.rename_all(&mut window.calls, Definition::Window),
            Plan::Unnest { arrays, ordinality, .. } => {
                self.rename_all(arrays, Definition::Computed);
                ordinality
                    .iter_mut()
                    .for_each(|id| self.rename_column(id, Definition::Position(0)));
            }
            Plan::Values { fields, .. } | Plan::UnionAll { fields, .. } => {
                for (index, field) in fields.iter_mut().enumerate() {
                    self.rename_column(&mut field.id, Definition::Position(index));
                }
            }
            Plan::Join(join) => {
                if let JoinKind::Mark(id) = &mut join.kind {
                    self.rename_column(id, Definition::Position(0));
                }
            }
            Plan::Filter { .. } | Plan::Sort { .. } => {}
            _ => return None,
        }
        itertools::Itertools::all_unique(&mut plan.get_column_ids().iter()).then_some(())
    }

    fn rename_all<T: Clone>(&mut self, columns: &mut [(ColumnId, T)], define: fn(T) -> Definition) {
        columns.iter_mut().for_each(|(id, value)| self.rename_column(id, define(value.clone())));
    }

    fn rename_column(&mut self, id: &mut ColumnId, definition: Definition) {
        let entry = self.canonical_ids.entry((self.operator_index, definition));
        let new_id = *entry.or_insert_with(|| self.names.allocate_field(DataType::Boolean).id);
        self.new_ids.insert(std::mem::replace(id, new_id), new_id);
    }
}

/// If two renamed plans have the same rows, returns a plan with the columns of both.
fn merge_plans(first: &Plan, second: &Plan) -> Option<Plan> {
    let (mut first, mut second) = (first.clone(), second.clone());
    unite_columns(&mut first, &mut second);
    (first == second).then_some(first)
}

/// Gives each pair of corresponding operators the columns of both.
fn unite_columns(first: &mut Plan, second: &mut Plan) {
    fn unite_lists<T: Clone + PartialEq>(first: &mut Vec<T>, second: &mut Vec<T>) {
        second.retain(|item| !first.contains(item));
        first.append(second);
        second.clone_from(first);
    }
    let is_union = matches!(first, Plan::UnionAll { .. });
    for (first, second) in first.list_children_mut().into_iter().zip(second.list_children_mut()) {
        // The columns of a union's inputs correspond by position, so none may be added or moved.
        if !is_union || first.get_fields() == second.get_fields() {
            unite_columns(first, second);
        }
    }
    match (first, second) {
        (Plan::Scan(first), Plan::Scan(second)) => {
            unite_lists(&mut first.columns, &mut second.columns)
        }
        (Plan::Project { columns: first, .. }, Plan::Project { columns: second, .. }) => {
            unite_lists(first, second)
        }
        (Plan::Aggregate(first), Plan::Aggregate(second)) => {
            unite_lists(&mut first.calls, &mut second.calls)
        }
        (Plan::Window(first), Plan::Window(second)) => {
            unite_lists(&mut first.calls, &mut second.calls)
        }
        _ => {}
    }
}
