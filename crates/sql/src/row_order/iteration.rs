//! The order of a recursive CTE: the rows of each iteration follow those of the previous one.

use cutwise_algebra::{
    AggregateCall, AggregateFunction, JoinKind, Plan, Recursive, RelationId, SortKey, pass_fields,
};
use cutwise_expression::{Expr, Field, Function};
use cutwise_types::DataType;

use super::OrderDemand;
use super::expose::create_padding;
use crate::plan_factory::PlanFactory;

impl PlanFactory {
    /// Appends the order of the first operand and the index of each row's iteration to the columns of
    /// `recursive`. Returns no keys for `UNION`, where the columns would make duplicate rows distinct,
    /// or if the rows have ranks.
    pub(super) fn expose_iteration_order(&mut self, recursive: &mut Recursive) -> Vec<SortKey> {
        if recursive.is_distinct || super::needs_ranked_rows(recursive) {
            return Vec::new();
        }
        let mut base_columns = pass_fields(recursive.base.get_fields());
        let base_keys = self.expose_order(&mut recursive.base, OrderDemand::Partial);
        let first_values = base_keys.iter().map(|key| key.expr.clone()).chain([Expr::bigint(0)]);
        base_columns.extend(self.assign_ids(first_values));
        recursive.base = std::mem::take(&mut recursive.base).project(base_columns);
        let added_fields = self.copy_fields(&recursive.base.get_fields()[recursive.fields.len()..]);
        recursive.fields.extend(added_fields.clone());

        let mut step_columns = pass_fields(recursive.step.get_fields());
        let mut step =
            std::mem::take(&mut recursive.step).rewrite_bottom_up(&mut |mut operator| {
                if let Plan::Reference { id, fields } = &mut operator
                    && *id == recursive.id
                {
                    fields.extend(self.copy_fields(&added_fields));
                }
                operator
            });
        // A row inherits the keys of the row that it derives from, unless the step merges rows.
        let reorders_rows = |operator: &Plan| {
            matches!(operator, Plan::Aggregate(_)) && reads_working_table(operator, recursive)
        };
        let count = if step.contains_operator(&reorders_rows) { 1 } else { added_fields.len() };
        let mut inherited = pass_last_columns(&mut step, recursive.id, count)
            .unwrap_or_else(|| vec![self.join_previous_index(&mut step, recursive)]);
        let previous = inherited.pop().expect("the index is the last column");
        let key_values = base_keys.iter().enumerate().map(|(index, key)| {
            inherited.get(index).map_or_else(|| create_padding(key), Field::to_expr)
        });
        let operands = vec![previous.to_expr(), Expr::bigint(1)];
        let next = Expr::call(Function::Add, operands, DataType::BigInt);
        step_columns.extend(self.assign_ids(key_values.chain([next])));
        recursive.step = step.project(step_columns);

        let index_key = SortKey::ascending(added_fields[base_keys.len()].to_expr());
        let base_keys = base_keys.into_iter().zip(&added_fields);
        let base_keys = base_keys.map(|(key, field)| SortKey { expr: field.to_expr(), ..key });
        [index_key].into_iter().chain(base_keys).collect()
    }

    /// Joins `step` with the maximum of the last column in the previous iteration.
    pub(super) fn join_previous_index(&mut self, step: &mut Plan, recursive: &Recursive) -> Field {
        let fields = self.copy_fields(&recursive.fields);
        let arguments = Vec::from_iter(fields.last().map(Field::to_expr));
        let index = self.columns.allocate_field(DataType::BigInt);
        let call = AggregateCall::new(AggregateFunction::Max, arguments, DataType::BigInt);
        let previous_rows = Plan::Reference { id: recursive.id, fields };
        let maximum = previous_rows.aggregate(Vec::new(), vec![(index.id, call)]);
        *step = std::mem::take(step).join(JoinKind::Inner, maximum, Vec::new(), None);
        index
    }
}

pub(super) fn reads_working_table(plan: &Plan, recursive: &Recursive) -> bool {
    plan.contains_operator(
        &|source| matches!(source, Plan::Reference { id, .. } if *id == recursive.id),
    )
}

/// Makes `plan` output the last `count` columns of a reference to `relation`, and returns them.
fn pass_last_columns(plan: &mut Plan, relation: RelationId, count: usize) -> Option<Vec<Field>> {
    let (input, columns) = match plan {
        Plan::Reference { id, fields } if *id == relation => {
            return Some(fields[fields.len() - count..].to_vec());
        }
        Plan::Join(join) if join.kind == JoinKind::Inner => {
            return pass_last_columns(&mut join.left, relation, count)
                .or_else(|| pass_last_columns(&mut join.right, relation, count));
        }
        Plan::Join(join) if join.kind != JoinKind::Full => (&mut join.left, None),
        Plan::Filter { input, .. }
        | Plan::Sort { input, .. }
        | Plan::Unnest { input, .. }
        | Plan::Let { body: input, .. } => (&mut **input, None),
        Plan::Window(window) => (&mut window.input, None),
        Plan::Project { input, columns } => (&mut **input, Some(columns)),
        Plan::Aggregate(aggregate) if !aggregate.group_by.is_empty() => {
            (&mut aggregate.input, Some(&mut aggregate.group_by))
        }
        _ => return None,
    };
    let fields = pass_last_columns(input, relation, count)?;
    if let Some(columns) = columns {
        columns.extend(pass_fields(fields.clone()));
    }
    Some(fields)
}
