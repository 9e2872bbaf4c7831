//! General decorrelation.
//!
//! The *domain* is the set of distinct values of the outer columns that a subquery references. It
//! is joined to the subquery's leaves, and every operator above them carries the domain columns
//! and treats each domain row separately. The result joins the outer rows on those columns.
//!
//! The subquery can distinguish values that compare equal, such as `'1 month'` and `'30 days'`, so
//! the domain also has the representation key of each column with such values.

use cutwise_algebra::{
    Aggregate, Agreement, Join, JoinKey, JoinKind, Plan, RelationId, build_representation_key,
    pass_fields, rename_columns,
};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::{Error, Result};

use super::replace_counts;
use crate::plan_factory::{PlanFactory, Ranking, bind_relation};
use crate::predicate::{
    ColumnSet, apply_filters, build_coalesce, build_conjunction, build_null_safe_keys,
    references_only,
};
use crate::properties::{get_column_set, list_referenced_columns, operator_references};

pub fn join_rows(
    factory: &mut PlanFactory,
    kind: JoinKind,
    left: Plan,
    right: Plan,
    conditions: Vec<Expr>,
    filters: &[Expr],
) -> Result<Plan> {
    join_on_domain(factory, kind, left, right, conditions, filters, |domain, right| {
        domain.push(right)
    })
}

/// Left-joins the ungrouped aggregate `right`, which has no row for an empty input afterwards.
pub fn join_groups(
    factory: &mut PlanFactory,
    left: Plan,
    right: Plan,
    filters: &[Expr],
) -> Result<Plan> {
    join_on_domain(factory, JoinKind::Left, left, right, Vec::new(), filters, |domain, right| {
        domain.push_into_input(right)
    })
}

/// The result may be wrong for the rows of `left` that fail one of `filters`.
fn join_on_domain(
    factory: &mut PlanFactory,
    kind: JoinKind,
    mut left: Plan,
    right: Plan,
    conditions: Vec<Expr>,
    filters: &[Expr],
    push: impl FnOnce(&mut Domain, Plan) -> Result<Pushed>,
) -> Result<Plan> {
    let outer_columns = &list_referenced_columns(&right) & &get_column_set(&left);
    let source = find_domain_source(&mut left, &outer_columns);
    let mut outer_fields = source.get_fields();
    outer_fields.retain(|field| outer_columns.contains(&field.id));
    let mut group_by = pass_fields(outer_fields);
    let representation_keys =
        factory.assign_ids(group_by.iter().filter_map(|(_, key)| build_representation_key(key)));
    let source_columns = get_column_set(source);
    let filters = filters.iter().filter(|filter| references_only(filter, &source_columns));
    let filters: Vec<Expr> = filters.cloned().collect();
    // A second evaluation of the source must not miss a value of the first.
    let readers = representation_keys.iter().map(|(_, key)| key).chain(&filters);
    let shared_source = factory.share_if_varying(source, Agreement::from_readers(readers))?;
    group_by.extend(representation_keys);
    let mut domain = Domain {
        factory,
        source: source.clone(),
        filters,
        group_by: group_by.clone(),
        outer_columns,
        extended_relations: Vec::new(),
    };
    let (right, domain_fields) = push(&mut domain, right)?;
    let keys = group_by.into_iter().zip(&domain_fields);
    let keys =
        keys.map(|((_, left), field)| JoinKey { left, right: field.to_expr(), nulls_equal: true });
    let join = left.join(kind, right, keys.collect(), build_conjunction(conditions));
    Ok(bind_relation(shared_source, join))
}

/// Skips joins that add no values to `columns`, such as those of earlier subqueries.
fn find_domain_source<'a>(plan: &'a mut Plan, columns: &ColumnSet) -> &'a mut Plan {
    let is_skipped = matches!(plan, Plan::Join(join)
        if matches!(join.kind, JoinKind::Left | JoinKind::Single | JoinKind::Mark(_))
            && columns.is_subset(&get_column_set(&join.left)));
    if is_skipped {
        find_domain_source(plan.list_children_mut().swap_remove(0), columns)
    } else {
        plan
    }
}

/// A plan without outer references, and its columns that hold the domain.
type Pushed = (Plan, Vec<Field>);

struct Domain<'a> {
    factory: &'a mut PlanFactory,
    /// The outer rows, of which only those that pass `filters` contribute values.
    source: Plan,
    filters: Vec<Expr>,
    /// `outer_columns` and their representation keys.
    group_by: Vec<(ColumnId, Expr)>,
    outer_columns: ColumnSet,
    /// The `Let` and `Recursive` relations whose rows end with the domain columns.
    extended_relations: Vec<RelationId>,
}

impl Domain<'_> {
    fn is_dependent(&self, plan: &Plan) -> bool {
        plan.contains_operator(&|operator| match operator {
            Plan::Reference { id, .. } => self.extended_relations.contains(id),
            _ => operator_references(operator, &self.outer_columns),
        })
    }

    fn allocate_fields(&mut self) -> Vec<Field> {
        let types = self.group_by.iter().map(|(_, key)| key.get_type().clone());
        types.map(|data_type| self.factory.columns.allocate_field(data_type)).collect()
    }

    /// Returns a new plan that outputs the domain.
    fn build_plan(&mut self) -> Result<Plan> {
        self.factory.build_over_copy(&self.source, |_, source| {
            apply_filters(source, self.filters.clone()).aggregate(self.group_by.clone(), Vec::new())
        })
    }

    /// Appends new domain columns to `fields`, and returns them.
    fn extend_fields(&mut self, fields: &mut Vec<Field>) -> Vec<Field> {
        let domain_fields = self.allocate_fields();
        fields.extend(domain_fields.clone());
        domain_fields
    }

    fn rename_outer_columns(&self, mut plan: Plan, fields: &[Field]) -> Plan {
        let new_ids = fields.iter().map(|field| field.id);
        let new_ids = self.group_by.iter().map(|(id, _)| *id).zip(new_ids).collect();
        plan.list_expressions_mut().into_iter().for_each(|expr| rename_columns(expr, &new_ids));
        plan
    }

    fn push(&mut self, mut plan: Plan) -> Result<Pushed> {
        if !self.is_dependent(&plan) {
            let domain = self.build_plan()?;
            let fields = domain.get_fields();
            return Ok((domain.join(JoinKind::Inner, plan, Vec::new(), None), fields));
        }
        let domain_fields = match plan {
            Plan::Join(join) => return self.push_into_join(*join),
            Plan::Aggregate(aggregate) if aggregate.group_by.is_empty() => {
                return self.push_into_ungrouped(aggregate);
            }
            Plan::Let { id, mut value, body } => {
                if self.is_dependent(&value) {
                    *value = self.push_positionally(*value)?;
                    self.extended_relations.push(id);
                }
                let (body, fields) = self.push(*body)?;
                return Ok((Plan::Let { id, value, body: Box::new(body) }, fields));
            }
            Plan::UnionAll { ref mut fields, .. } | Plan::Reference { ref mut fields, .. } => {
                self.extend_fields(fields)
            }
            Plan::Recursive(ref mut recursive) => {
                self.extended_relations.push(recursive.id);
                self.extend_fields(&mut recursive.fields)
            }
            _ => return self.push_into_input(plan),
        };
        Ok((plan.try_map_children(|child| self.push_positionally(child))?, domain_fields))
    }

    /// Outputs the columns of `plan`, followed by the domain columns.
    fn push_positionally(&mut self, plan: Plan) -> Result<Plan> {
        let fields = plan.get_fields();
        let (plan, domain_fields) = self.push(plan)?;
        Ok(plan.select_fields([fields, domain_fields].concat()))
    }

    /// Handles the operators with one input.
    fn push_into_input(&mut self, plan: Plan) -> Result<Pushed> {
        let mut fields = Vec::new();
        let plan = plan.try_map_children(|mut input| {
            (input, fields) = self.push(input)?;
            Ok::<_, Error>(input)
        })?;
        let mut plan = self.rename_outer_columns(plan, &fields);
        let partition_by = fields.iter().map(Field::to_expr);
        match plan {
            Plan::Project { ref mut columns, .. } => columns.extend(pass_fields(fields.clone())),
            Plan::Aggregate(ref mut aggregate) => {
                aggregate.group_by.extend(pass_fields(fields.clone()));
            }
            Plan::Window(ref mut window) => window.partition_by.extend(partition_by),
            Plan::Sort { input, keys, offset, limit } => {
                let ranking = Ranking::number_rows(partition_by.collect(), keys);
                plan = self.factory.limit_partitions(*input, ranking, offset, limit);
            }
            _ => {}
        }
        Ok((plan, fields))
    }

    fn push_into_ungrouped(&mut self, mut aggregate: Box<Aggregate>) -> Result<Pushed> {
        let counts = replace_counts(self.factory, &mut aggregate);
        let (groups, group_fields) = self.push_into_input(Plan::Aggregate(aggregate))?;
        let domain = self.build_plan()?;
        let fields = domain.get_fields();
        let join =
            domain.join(JoinKind::Left, groups, build_null_safe_keys(&fields, &group_fields), None);
        Ok((join.append_columns(counts), fields))
    }

    fn push_into_join(&mut self, mut join: Join) -> Result<Pushed> {
        let is_full = join.kind == JoinKind::Full;
        let is_right_dependent = is_full || self.is_dependent(&join.right);
        let (mut fields, mut right_fields) = (Vec::new(), Vec::new());
        if is_right_dependent {
            (join.right, right_fields) = self.push(join.right)?;
            fields.clone_from(&right_fields);
        }
        if !is_right_dependent || join.kind != JoinKind::Inner || self.is_dependent(&join.left) {
            (join.left, fields) = self.push(join.left)?;
            join.keys.extend(build_null_safe_keys(&fields, &right_fields));
        }
        let plan = self.rename_outer_columns(Plan::Join(Box::new(join)), &fields);
        if !is_full {
            return Ok((plan, fields));
        }
        let merged_fields = self.allocate_fields();
        let columns = merged_fields.iter().zip(build_null_safe_keys(&fields, &right_fields));
        let columns = columns.map(|(merged, key)| (merged.id, build_coalesce(key.left, key.right)));
        Ok((plan.append_columns(columns.collect()), merged_fields))
    }
}
