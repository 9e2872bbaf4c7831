//! The order of a recursive CTE: the rows of each iteration follow those of the previous one.

use cutwise_algebra::{JoinKind, Plan, Recursive, RelationId, pass_fields};
use cutwise_expression::{Expr, Field, Function};
use cutwise_types::DataType;

use crate::plan_factory::PlanFactory;

impl PlanFactory {
    /// Appends the index of each row's iteration to the columns of `recursive`, and returns it.
    /// Returns `None` for `UNION`, where the column would make duplicate rows distinct.
    pub(super) fn add_iteration_column(&mut self, recursive: &mut Recursive) -> Option<Expr> {
        if recursive.is_distinct {
            return None;
        }
        let mut step_columns = pass_fields(recursive.step.get_fields());
        let mut step = recursive.step.clone().rewrite_bottom_up(&mut |mut operator| {
            if let Plan::Reference { id, fields } = &mut operator
                && *id == recursive.id
            {
                fields.push(self.columns.allocate_field(DataType::BigInt));
            }
            operator
        });
        let previous = pass_last_column(&mut step, recursive.id)?.to_expr();
        let next = Expr::call(Function::Add, vec![previous, Expr::bigint(1)], DataType::BigInt);
        step_columns.extend(self.assign_ids([next]));
        recursive.step = step.project(step_columns);
        recursive.base =
            std::mem::take(&mut recursive.base).append_columns(self.assign_ids([Expr::bigint(0)]));
        recursive.fields.push(self.columns.allocate_field(DataType::BigInt));
        recursive.fields.last().map(Field::to_expr)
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
