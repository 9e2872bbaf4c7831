//! Allocates the ids of one statement, and copies its plans. It bounds their growth, and refuses to
//! copy a plan whose evaluations may differ.

use std::collections::BTreeMap;

use cutwise_algebra::{
    Agreement, ColumnAllocator, Plan, RelationId, SortKey, Window, WindowCall, WindowFunction,
    may_vary, pass_fields,
};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_runtime::check_cancellation;
use cutwise_types::{DataType, Error, Result};

use crate::binder::LowerBounds;
use crate::parser::create_limit_error;
use crate::predicate::apply_filters;
use crate::properties::measure_size;
use crate::row_order::{OrderDemand, declare_order};

/// Views, CTEs and some expressions are copied where they are used, which nesting compounds.
const MAX_COPIED_NODES: usize = 1_000_000;
/// Bounds the sum of the substitutions into predicates, which are optional.
const MAX_PREDICATE_GROWTH_NODES: usize = 200_000;

#[derive(Default)]
pub struct PlanFactory {
    pub columns: ColumnAllocator,
    pub relation_count: u32,
    /// A copy of a column has the entry of its original.
    pub lower_bounds: LowerBounds,
    copied_node_count: usize,
    predicate_growth_node_count: usize,
}

impl PlanFactory {
    pub fn allocate_relation(&mut self) -> RelationId {
        self.relation_count += 1;
        RelationId(self.relation_count - 1)
    }

    /// Returns new fields with the types of `fields`.
    pub fn copy_fields(&mut self, fields: &[Field]) -> Vec<Field> {
        fields.iter().map(|field| self.columns.allocate_field(field.data_type.clone())).collect()
    }

    pub fn assign_ids(&mut self, exprs: impl IntoIterator<Item = Expr>) -> Vec<(ColumnId, Expr)> {
        exprs.into_iter().map(|expr| (self.columns.allocate_id(), expr)).collect()
    }

    pub fn record_copy(&mut self, node_count: usize) -> Result<()> {
        check_cancellation()?;
        self.copied_node_count += node_count;
        if self.copied_node_count > MAX_COPIED_NODES {
            return Err(create_limit_error("expanded plan nodes", MAX_COPIED_NODES));
        }
        Ok(())
    }

    /// Returns whether the statement's predicates may grow by `node_count` more.
    pub fn try_record_growth(&mut self, node_count: usize) -> bool {
        self.predicate_growth_node_count += node_count;
        self.predicate_growth_node_count <= MAX_PREDICATE_GROWTH_NODES
    }

    /// Copies `plan` with new ids for the columns and relations that it defines.
    pub fn copy_plan(&mut self, plan: &Plan) -> Result<Plan> {
        Ok(self.copy_plan_with_ids(plan)?.0)
    }

    /// As [`Self::copy_plan`], and also returns the new id of each column.
    pub fn copy_plan_with_ids(
        &mut self,
        plan: &Plan,
    ) -> Result<(Plan, BTreeMap<ColumnId, ColumnId>)> {
        check_copyable(plan)?;
        self.renew_ids(plan)
    }

    /// Returns `build(input)` with new ids. Fails if the rows of `input` may vary, in which case the
    /// caller must first apply [`Self::share_if_varying`].
    pub fn build_over_copy(
        &mut self,
        input: &Plan,
        build: impl FnOnce(&mut Self, Plan) -> Plan,
    ) -> Result<Plan> {
        check_copyable(input)?;
        let plan = build(self, input.clone());
        Ok(self.renew_ids(&plan)?.0)
    }

    /// Applies [`Self::extract_unordered_relation`] if copies of `plan` may violate `agreement`.
    pub fn share_if_varying(
        &mut self,
        plan: &mut Plan,
        agreement: Agreement,
    ) -> Result<Option<(RelationId, Plan)>> {
        if !may_vary(plan, agreement) {
            return Ok(None);
        }
        self.extract_unordered_relation(plan).map(Some)
    }

    /// As [`Self::extract_relation`], but the reference has no order.
    pub fn extract_unordered_relation(&mut self, plan: &mut Plan) -> Result<(RelationId, Plan)> {
        let (id, fields) = (self.allocate_relation(), plan.get_fields());
        let mut value = std::mem::replace(plan, Plan::Reference { id, fields: fields.clone() });
        // Decorrelation adds columns to a join, but those of a relation correspond by position.
        if !matches!(value, Plan::Project { .. } | Plan::Aggregate(_)) {
            value = value.project(pass_fields(fields));
        }
        Ok((id, self.renew_ids(&value)?.0))
    }

    pub fn renew_ids(&mut self, plan: &Plan) -> Result<(Plan, BTreeMap<ColumnId, ColumnId>)> {
        self.record_copy(measure_size(plan))?;
        let (copy, new_ids) = self.columns.copy_plan(plan);
        for (id, new_id) in &new_ids {
            if let Some(&bound) = self.lower_bounds.get(id) {
                self.lower_bounds.insert(*new_id, bound);
            }
        }
        let copy = copy.rewrite_bottom_up(&mut |mut operator| {
            let id = match &mut operator {
                Plan::Let { id, .. } => id,
                Plan::Recursive(recursive) => &mut recursive.id,
                _ => return operator,
            };
            let new_id = self.allocate_relation();
            let old_id = std::mem::replace(id, new_id);
            operator.rewrite_bottom_up(&mut |descendant| match descendant {
                Plan::Reference { id, fields } if id == old_id => {
                    Plan::Reference { id: new_id, fields }
                }
                _ => descendant,
            })
        });
        Ok((copy, new_ids))
    }

    /// Replaces `plan` with a reference that has its columns and its order. Returns the relation and
    /// its value, which the caller must bind with a `Let`.
    pub fn extract_relation(&mut self, plan: &mut Plan) -> Result<(RelationId, Plan)> {
        let fields = plan.get_fields();
        let keys = self.expose_order(plan, OrderDemand::Partial);
        let relation = self.extract_unordered_relation(plan)?;
        *plan = declare_order(std::mem::take(plan), keys).select_fields(fields);
        Ok(relation)
    }

    pub fn build_union(&mut self, inputs: Vec<Plan>) -> Plan {
        Plan::UnionAll { fields: self.copy_fields(&inputs[0].get_fields()), inputs }
    }

    /// Keeps the rows whose `ranking` within their partition is in `(offset, offset + limit]`.
    pub fn limit_partitions(
        &mut self,
        input: Plan,
        ranking: Ranking,
        offset: u64,
        limit: Option<u64>,
    ) -> Plan {
        let Ranking { function, partition_by, order_by } = ranking;
        let rank = self.columns.allocate_field(DataType::BigInt);
        let compare_rank = |comparison, bound: u64| {
            let bound = Expr::bigint(i64::try_from(bound).unwrap_or(i64::MAX));
            Expr::predicate(comparison, vec![rank.to_expr(), bound])
        };
        let bounds = [
            (offset > 0).then(|| compare_rank(Function::Greater, offset)),
            limit.map(|limit| compare_rank(Function::LessOrEqual, offset.saturating_add(limit))),
        ];
        let calls = vec![(rank.id, WindowCall::rank_rows(function))];
        let window = Window { input, partition_by, order_by, tie_breakers: Vec::new(), calls };
        apply_filters(Plan::Window(Box::new(window)), bounds.into_iter().flatten().collect())
    }
}

fn check_copyable(plan: &Plan) -> Result<()> {
    if may_vary(plan, Agreement::EqualRows) {
        return Err(Error::internal("cannot copy a subplan whose evaluations may differ"));
    }
    Ok(())
}

/// Returns `body` in the scope of `relation`, if there is one.
pub fn bind_relation(relation: Option<(RelationId, Plan)>, body: Plan) -> Plan {
    match relation {
        Some((id, value)) => Plan::Let { id, value: Box::new(value), body: Box::new(body) },
        None => body,
    }
}

pub struct Ranking {
    pub function: WindowFunction,
    pub partition_by: Vec<Expr>,
    pub order_by: Vec<SortKey>,
}

impl Ranking {
    pub fn number_rows(partition_by: Vec<Expr>, order_by: Vec<SortKey>) -> Self {
        Self { function: WindowFunction::RowNumber, partition_by, order_by }
    }
}
