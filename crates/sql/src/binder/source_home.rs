//! Traces a value of a view to the home of the stored row that it is computed from.

use std::collections::BTreeSet;

use cutwise_algebra::{Plan, RelationId, ScanColumn, SortKey, WindowFunction};
use cutwise_expression::{ColumnId, Expr, Function, TextFunction};
use cutwise_types::{DataType, Result};
use itertools::Itertools;

use crate::plan_factory::PlanFactory;
use crate::predicate::count_nodes;
use crate::properties::get_column_set;

/// Makes `plan` output the home of `value`, and returns it. It is empty text if no single stored row
/// supplies `value`, and a list if `value` combines several.
pub fn expose_source_home(
    factory: &mut PlanFactory,
    plan: &mut Plan,
    value: &Expr,
) -> Result<Expr> {
    HomeTracer { factory, extended_relations: BTreeSet::new(), outer_homes: Vec::new() }
        .expose_value_home(plan, value)
}

struct HomeTracer<'a> {
    factory: &'a mut PlanFactory,
    /// The `Let` relations whose columns are followed by the home of each.
    extended_relations: BTreeSet<RelationId>,
    /// Columns of an enclosing query, each with the id that its join must give to its home.
    outer_homes: Vec<(ColumnId, ColumnId)>,
}

impl HomeTracer<'_> {
    fn expose_value_home(&mut self, plan: &mut Plan, value: &Expr) -> Result<Expr> {
        self.factory.record_copy(count_nodes(value))?;
        let columns = value.get_columns();
        if let (2.., Some((Function::Coalesce, arguments))) = (columns.len(), value.as_call())
            && !arguments.iter().any(Expr::is_constant)
        {
            let mut branches = Vec::new();
            for argument in arguments {
                branches.push(Expr::predicate(Function::IsNotNull, vec![argument.clone()]));
                branches.push(self.expose_value_home(plan, argument)?);
            }
            branches.push(Expr::text(""));
            return Ok(Expr::call(Function::Case, branches, DataType::Text));
        }
        let homes = columns.into_iter().map(|id| self.expose_column_home(plan, id));
        let mut homes: Vec<Expr> = homes.process_results(|homes| homes.unique().collect())?;
        if homes.len() <= 1 {
            return Ok(homes.pop().unwrap_or(Expr::text("")));
        }
        homes.insert(0, Expr::text(", "));
        Ok(Expr::call(Function::Text(TextFunction::ConcatWithSeparator), homes, DataType::Text))
    }

    fn expose_column_home(&mut self, plan: &mut Plan, id: ColumnId) -> Result<Expr> {
        let home = self.factory.columns.allocate_field(DataType::Text);
        let Some(index) = plan.get_column_ids().iter().position(|&other| other == id) else {
            self.outer_homes.push((id, home.id));
            return Ok(home.to_expr());
        };
        match plan {
            Plan::Scan(scan) => {
                let column = scan.columns.iter().find(|column| column.0 == ScanColumn::HomeName);
                return Ok(column.map_or(Expr::text(""), |(_, field)| field.to_expr()));
            }
            Plan::Project { input, columns } => {
                columns.push((home.id, self.expose_value_home(input, &columns[index].1)?));
            }
            Plan::UnionAll { inputs, fields } => {
                inputs.iter_mut().try_for_each(|input| self.append_homes(input, [index]))?;
                fields.push(home.clone());
            }
            Plan::Let { id: relation, value, body } => {
                self.extend_relation(*relation, value, body)?;
                return self.expose_column_home(body, id);
            }
            Plan::Reference { id, fields } if self.extended_relations.contains(id) => {
                return Ok(fields[fields.len() / 2 + index].to_expr());
            }
            Plan::Join(join) if get_column_set(&join.right).contains(&id) => {
                let home = self.expose_column_home(&mut join.right, id)?;
                self.define_outer_homes(&mut join.left)?;
                return Ok(home);
            }
            Plan::Unnest { input, arrays, .. }
                if let Some(index) = arrays.iter().position(|array| array.0 == id) =>
            {
                return self.expose_value_home(input, &arrays[index].1);
            }
            // Equal rows of several homes are numbered in the same order for every entry of a factor.
            Plan::Window(window)
                if window.order_by.is_empty()
                    && window.tie_breakers.is_empty()
                    && window
                        .calls
                        .iter()
                        .all(|(_, call)| call.function == WindowFunction::RowNumber)
                    && get_column_set(&window.input).contains(&id) =>
            {
                let home = self.expose_column_home(&mut window.input, id)?;
                window.order_by.push(SortKey::ascending(home.clone()));
                return Ok(home);
            }
            Plan::Aggregate(_) | Plan::Recursive(_) | Plan::Marginals(_) => {
                return Ok(Expr::text(""));
            }
            _ => {
                let mut inputs = plan.list_children_mut().into_iter();
                let input = inputs.find(|input| get_column_set(input).contains(&id));
                return input
                    .map_or(Ok(Expr::text("")), |input| self.expose_column_home(input, id));
            }
        }
        Ok(home.to_expr())
    }

    /// Makes `plan` output its columns, followed by the homes of those with `indexes`.
    fn append_homes(
        &mut self,
        plan: &mut Plan,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Result<()> {
        let mut exprs = plan.get_fields().into_iter().map(Expr::Column).collect_vec();
        for index in indexes {
            exprs.push(self.expose_value_home(plan, &exprs[index])?);
        }
        *plan = std::mem::take(plan).project(self.factory.assign_ids(exprs));
        Ok(())
    }

    fn extend_relation(
        &mut self,
        relation: RelationId,
        value: &mut Plan,
        body: &mut Plan,
    ) -> Result<()> {
        if !self.extended_relations.insert(relation) {
            return Ok(());
        }
        let column_count = value.get_fields().len();
        self.append_homes(value, 0..column_count)?;
        let homes = value.get_fields().split_off(column_count);
        *body = std::mem::take(body).rewrite_bottom_up(&mut |mut operator| {
            if let Plan::Reference { id, fields } = &mut operator
                && *id == relation
            {
                fields.extend(self.factory.copy_fields(&homes));
            }
            operator
        });
        Ok(())
    }

    /// Adds the `outer_homes` of the columns of `plan` to its output.
    fn define_outer_homes(&mut self, plan: &mut Plan) -> Result<()> {
        let columns = get_column_set(plan);
        let requests =
            self.outer_homes.extract_if(.., |(id, _)| columns.contains(id)).collect_vec();
        for (id, home_id) in requests {
            let home = self.expose_column_home(plan, id)?;
            *plan = std::mem::take(plan).append_columns(vec![(home_id, home)]);
        }
        Ok(())
    }
}
