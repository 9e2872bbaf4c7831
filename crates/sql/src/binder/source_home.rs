//! Traces a value of a view to the home of the stored row that it is computed from.

use std::collections::{BTreeMap, BTreeSet};

use cutwise_algebra::{Plan, RelationId, ScanColumn, SortKey, WindowFunction};
use cutwise_expression::{ColumnId, Expr, Function, TextFunction};
use cutwise_types::{DataType, Result, TableId};
use itertools::Itertools;

use crate::plan_factory::PlanFactory;
use crate::predicate::count_nodes;
use crate::properties::get_column_set;

/// Makes `plan` output the home of `factor_id`, and returns it. It is empty text if no single stored
/// row supplies `factor_id`, and a list if that combines several homes. An id without a home takes that
/// of a column which it must equal, if that column's row also supplies `states`.
pub fn expose_factor_home(
    factory: &mut PlanFactory,
    replicated_tables: &BTreeSet<TableId>,
    plan: &mut Plan,
    factor_id: &Expr,
    states: &Expr,
) -> Result<Expr> {
    let mut tracer = HomeTracer {
        factory,
        replicated_tables,
        extended_relations: BTreeMap::new(),
        outer_homes: Vec::new(),
        follows_equalities: false,
        sources: BTreeSet::new(),
    };
    let own_home = tracer.expose_value_home(plan, factor_id)?;
    if has_home(&own_home) {
        return Ok(own_home);
    }
    let mut traced_plan = plan.clone();
    tracer.expose_value_home(&mut traced_plan, states)?;
    let state_sources = std::mem::take(&mut tracer.sources);
    tracer.follows_equalities = true;
    let home = tracer.expose_value_home(&mut traced_plan, factor_id)?;
    if !has_home(&home) || tracer.sources != state_sources {
        return Ok(own_home);
    }
    *plan = traced_plan;
    Ok(home)
}

struct HomeTracer<'a> {
    factory: &'a mut PlanFactory,
    /// Their scans output the name of the connected node, on which no answer may depend.
    replicated_tables: &'a BTreeSet<TableId>,
    /// The `Let` relations whose columns are followed by the home of each, and which of those have one.
    extended_relations: BTreeMap<RelationId, Vec<bool>>,
    /// Columns of an enclosing query, each with the id that its join must give to its home.
    outer_homes: Vec<(ColumnId, ColumnId)>,
    follows_equalities: bool,
    /// A column of each scan or reference that has supplied a home.
    sources: BTreeSet<ColumnId>,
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
        let mut homes: Vec<Expr> =
            homes.process_results(|homes| homes.filter(has_home).unique().collect())?;
        if homes.len() <= 1 {
            return Ok(homes.pop().unwrap_or(Expr::text("")));
        }
        let first_home = homes[0].clone();
        let tests = homes[1..]
            .iter()
            .map(|home| Expr::predicate(Function::Equal, vec![first_home.clone(), home.clone()]));
        let are_equal = Expr::join_conjuncts(tests.collect_vec());
        homes.insert(0, Expr::text(", "));
        let list =
            Expr::call(Function::Text(TextFunction::ConcatWithSeparator), homes, DataType::Text);
        Ok(Expr::call(Function::Case, vec![are_equal, first_home, list], DataType::Text))
    }

    fn expose_column_home(&mut self, plan: &mut Plan, id: ColumnId) -> Result<Expr> {
        let mut home = self.expose_own_home(plan, id)?;
        for other_id in list_equal_columns(plan, id) {
            if self.follows_equalities && !has_home(&home) {
                home = self.expose_own_home(plan, other_id)?;
            }
        }
        Ok(home)
    }

    fn expose_own_home(&mut self, plan: &mut Plan, id: ColumnId) -> Result<Expr> {
        let home = self.factory.columns.allocate_field(DataType::Text);
        let Some(index) = plan.get_column_ids().iter().position(|&other| other == id) else {
            self.outer_homes.push((id, home.id));
            return Ok(home.to_expr());
        };
        match plan {
            Plan::Scan(scan) if !self.replicated_tables.contains(&scan.table) => {
                let column = scan.columns.iter().find(|column| column.0 == ScanColumn::HomeName);
                self.sources.extend(column.map(|(_, field)| field.id));
                return Ok(column.map_or(Expr::text(""), |(_, field)| field.to_expr()));
            }
            Plan::Project { input, columns } => {
                let input_home = self.expose_value_home(input, &columns[index].1)?;
                if !has_home(&input_home) {
                    return Ok(input_home);
                }
                columns.push((home.id, input_home));
            }
            Plan::UnionAll { inputs, fields } => {
                let flags: Vec<_> = inputs
                    .iter_mut()
                    .map(|input| self.append_homes(input, [index]))
                    .try_collect()?;
                fields.push(home.clone());
                if !flags.concat().contains(&true) {
                    return Ok(Expr::text(""));
                }
            }
            Plan::Let { id: relation, value, body } => {
                self.extend_relation(*relation, value, body)?;
                return self.expose_column_home(body, id);
            }
            Plan::Reference { id, fields }
                if self.extended_relations.get(id).is_some_and(|flags| flags[index]) =>
            {
                self.sources.insert(fields[0].id);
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

    /// Makes `plan` output its columns, followed by the homes of those with `indexes`. Returns
    /// whether each of those may have one.
    fn append_homes(
        &mut self,
        plan: &mut Plan,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Result<Vec<bool>> {
        let mut exprs = plan.get_fields().into_iter().map(Expr::Column).collect_vec();
        let column_count = exprs.len();
        for index in indexes {
            exprs.push(self.expose_value_home(plan, &exprs[index])?);
        }
        let flags = exprs[column_count..].iter().map(has_home).collect();
        *plan = std::mem::take(plan).project(self.factory.assign_ids(exprs));
        Ok(flags)
    }

    fn extend_relation(
        &mut self,
        relation: RelationId,
        value: &mut Plan,
        body: &mut Plan,
    ) -> Result<()> {
        if self.extended_relations.contains_key(&relation) {
            return Ok(());
        }
        let column_count = value.get_fields().len();
        let sources = std::mem::take(&mut self.sources);
        let flags = self.append_homes(value, 0..column_count)?;
        self.sources = sources;
        self.extended_relations.insert(relation, flags);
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

fn has_home(home: &Expr) -> bool {
    *home != Expr::text("")
}

/// Returns the output columns that the filter or join `plan` compares with `id` for equality.
fn list_equal_columns(plan: &Plan, id: ColumnId) -> Vec<ColumnId> {
    fn find_column(expr: &Expr) -> Option<ColumnId> {
        match expr.as_call() {
            Some((Function::Cast, [operand])) => find_column(operand),
            _ => expr.as_column(),
        }
    }
    let (keys, predicate) = match plan {
        Plan::Filter { predicate, .. } => (&[][..], Some(predicate)),
        Plan::Join(join) => (&join.keys[..], join.residual.as_ref()),
        _ => return Vec::new(),
    };
    let conjuncts = predicate.cloned().map_or(Vec::new(), Expr::split_conjuncts);
    let equalities = conjuncts.iter().filter_map(|conjunct| match conjunct.as_call()? {
        (Function::Equal, [left, right]) => Some((left, right)),
        _ => None,
    });
    let output_ids = get_column_set(plan);
    (keys.iter().map(|key| (&key.left, &key.right)).chain(equalities))
        .flat_map(|(left, right)| [(left, right), (right, left)])
        .filter(|(operand, _)| find_column(operand) == Some(id))
        .filter_map(|(_, other)| find_column(other).filter(|other| output_ids.contains(other)))
        .collect()
}
