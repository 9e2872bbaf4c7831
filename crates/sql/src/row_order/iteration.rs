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
    /// `recursive`. Returns no keys for `UNION`, where the columns would make duplicate rows distinct.
    pub(super) fn expose_iteration_order(&mut self, recursive: &mut Recursive) -> Vec<SortKey> {
        if recursive.is_distinct {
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
        let previous = pass_last_column(&mut step, recursive.id)
            .unwrap_or_else(|| self.join_previous_index(&mut step, recursive));
        let operands = vec![previous.to_expr(), Expr::bigint(1)];
        let next = Expr::call(Function::Add, operands, DataType::BigInt);
        step_columns.extend(self.assign_ids(base_keys.iter().map(create_padding).chain([next])));
        recursive.step = step.project(step_columns);

        let index_key = SortKey::ascending(added_fields[base_keys.len()].to_expr());
        let base_keys = base_keys.into_iter().zip(&added_fields);
        let base_keys = base_keys.map(|(key, field)| SortKey { expr: field.to_expr(), ..key });
        [index_key].into_iter().chain(base_keys).collect()
    }

    /// Joins `step` with the index of the previous iteration, which is the same in all of its rows.
    fn join_previous_index(&mut self, step: &mut Plan, recursive: &Recursive) -> Field {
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

/// Makes `plan` output the last column of a reference to `relation`, and returns that column.
fn pass_last_column(plan: &mut Plan, relation: RelationId) -> Option<Field> {
    let (input, columns) = match plan {
        Plan::Reference { id, fields } if *id == relation => return fields.last().cloned(),
        Plan::Join(join) if join.kind == JoinKind::Inner => {
            return pass_last_column(&mut join.left, relation)
                .or_else(|| pass_last_column(&mut join.right, relation));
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
    let field = pass_last_column(input, relation)?;
    if let Some(columns) = columns {
        columns.push((field.id, field.to_expr()));
    }
    Some(field)
}
