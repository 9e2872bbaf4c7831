//! Derives the order of each operator's output, and adds the columns that hold it.

use cutwise_algebra::{
    JoinKind, Plan, Scan, ScanColumn, SortKey, Window, WindowCall, WindowFunction,
};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::{DataType, Value};

use super::{OrderDemand, concatenate_keys};
use crate::plan_factory::PlanFactory;

fn create_key(id: ColumnId, data_type: &DataType) -> SortKey {
    SortKey::ascending(Expr::column(id, data_type.clone()))
}

impl PlanFactory {
    /// Returns the order of `plan` as keys over its output, to which it may add columns anywhere.
    ///
    /// Scans, joins and aggregates have no order, because PostgreSQL's depends on its plan. The
    /// binder declares the order of the joins that it makes from subqueries and `LATERAL` items.
    pub fn expose_order(&mut self, plan: &mut Plan, demand: OrderDemand) -> Vec<SortKey> {
        let is_total = demand == OrderDemand::Total;
        match plan {
            Plan::Filter { input, .. } | Plan::Let { body: input, .. } => {
                self.expose_order(input, demand)
            }
            Plan::Sort { limit: Some(0 | 1), .. } => Vec::new(),
            Plan::Sort { input, keys, .. } if is_total => {
                concatenate_keys(keys.clone(), self.expose_order(input, demand))
            }
            Plan::Sort { keys, .. } => keys.clone(),
            Plan::Project { input, columns } => {
                let keys = self.expose_order(input, demand).into_iter();
                keys.map(|key| SortKey { expr: self.project_key(columns, key.expr), ..key })
                    .collect()
            }
            Plan::Values { rows, .. } if rows.len() <= 1 => Vec::new(),
            Plan::Values { fields, rows } => {
                let index = self.columns.allocate_field(DataType::BigInt);
                rows.iter_mut().zip(0..).for_each(|(row, index)| row.push(Value::Integer(index)));
                fields.push(index.clone());
                vec![SortKey::ascending(index.to_expr())]
            }
            Plan::Unnest { input, ordinality, .. } => {
                // The elements of two input rows must not interleave.
                let mut keys = self.expose_order(input, OrderDemand::Total);
                let id = *ordinality.get_or_insert_with(|| self.columns.allocate_id());
                keys.push(create_key(id, &DataType::BigInt));
                keys
            }
            Plan::UnionAll { inputs, fields } => self.expose_union_order(inputs, fields, demand),
            Plan::Window(window) => self.expose_window_order(window, demand),
            Plan::Recursive(recursive) if !is_total => self.expose_iteration_order(recursive),
            _ if !is_total => Vec::new(),
            Plan::Scan(scan) => self.expose_row_ids(scan),
            Plan::Aggregate(aggregate) => {
                aggregate.group_by.iter().map(|(id, key)| create_key(*id, key.get_type())).collect()
            }
            Plan::Join(join) => {
                let mut keys = self.expose_order(&mut join.left, demand);
                if matches!(join.kind, JoinKind::Inner | JoinKind::Left | JoinKind::Full) {
                    keys.extend(self.expose_order(&mut join.right, demand));
                }
                keys
            }
            _ => {
                let mut keys = self.expose_order(plan, OrderDemand::Partial);
                let window = Window { input: std::mem::take(plan), ..Window::default() };
                *plan = Plan::Window(Box::new(window));
                let Plan::Window(window) = plan else { unreachable!("the plan was just assigned") };
                keys.push(self.expose_row_number(window));
                keys
            }
        }
    }

    /// Returns the one of `columns` that computes `key`, and adds it if there is none.
    fn project_key(&mut self, columns: &mut Vec<(ColumnId, Expr)>, key: Expr) -> Expr {
        let data_type = key.get_type().clone();
        let index = columns.iter().position(|(_, expr)| *expr == key).unwrap_or_else(|| {
            columns.push((self.columns.allocate_id(), key));
            columns.len() - 1
        });
        Expr::column(columns[index].0, data_type)
    }

    fn expose_row_ids(&mut self, scan: &mut Scan) -> Vec<SortKey> {
        let home = (scan.homes.len() > 1).then_some((ScanColumn::HomeName, DataType::Text));
        let expose_column = |(column, data_type)| {
            let index = scan.columns.iter().position(|entry| entry.0 == column);
            let index = index.unwrap_or_else(|| {
                scan.columns.push((column, self.columns.allocate_field(data_type)));
                scan.columns.len() - 1
            });
            SortKey::ascending(scan.columns[index].1.to_expr())
        };
        home.into_iter().chain([(ScanColumn::RowId, DataType::BigInt)]).map(expose_column).collect()
    }

    /// Orders by the index of the input, and then by that input's keys. Keys of different inputs
    /// share a column where their types and directions agree.
    fn expose_union_order(
        &mut self,
        inputs: &mut [Plan],
        fields: &mut Vec<Field>,
        demand: OrderDemand,
    ) -> Vec<SortKey> {
        let mut keys = vec![create_key(self.columns.allocate_id(), &DataType::BigInt)];
        let mut outputs = Vec::new();
        for (input, input_index) in inputs.iter_mut().zip(0..) {
            let mut exprs: Vec<Expr> = input.get_fields().into_iter().map(Expr::Column).collect();
            exprs.push(Expr::bigint(input_index));
            for key in self.expose_order(input, demand) {
                let is_compatible = |shared: &&SortKey| {
                    (shared.expr.get_type(), shared.is_descending, shared.nulls_first)
                        == (key.expr.get_type(), key.is_descending, key.nulls_first)
                };
                let unused_keys = keys[exprs.len() - fields.len()..].iter();
                let skipped_keys = unused_keys.take_while(|shared| !is_compatible(shared));
                exprs.extend(skipped_keys.map(create_padding));
                if exprs.len() == fields.len() + keys.len() {
                    let field = self.columns.allocate_field(key.expr.get_type().clone());
                    keys.push(SortKey { expr: field.to_expr(), ..key });
                }
                exprs.push(key.expr);
            }
            outputs.push(exprs);
        }
        for (input, mut exprs) in inputs.iter_mut().zip(outputs) {
            exprs.extend(keys[exprs.len() - fields.len()..].iter().map(create_padding));
            *input = std::mem::take(input).project(self.assign_ids(exprs));
        }
        fields.extend(keys.iter().filter_map(|key| {
            Some(Field::new(key.expr.as_column()?, key.expr.get_type().clone()))
        }));
        keys
    }

    /// A window outputs its rows in the order in which it reads them.
    fn expose_window_order(&mut self, window: &mut Window, demand: OrderDemand) -> Vec<SortKey> {
        let mut keys = Vec::from_iter(window.partition_by.iter().cloned().map(SortKey::ascending));
        let has_row_number =
            window.calls.iter().any(|(_, call)| call.function == WindowFunction::RowNumber);
        if has_row_number || demand != OrderDemand::TieBreakers && window.observes_peer_order() {
            keys.push(self.expose_row_number(window));
            return keys;
        }
        keys.extend(window.order_by.clone());
        concatenate_keys(keys, self.expose_order(&mut window.input, demand))
    }

    fn expose_row_number(&mut self, window: &mut Window) -> SortKey {
        let mut functions = window.calls.iter().map(|(_, call)| &call.function);
        let index = functions.position(|function| *function == WindowFunction::RowNumber);
        let index = index.unwrap_or_else(|| {
            let call = WindowCall::rank_rows(WindowFunction::RowNumber);
            window.calls.push((self.columns.allocate_id(), call));
            window.calls.len() - 1
        });
        create_key(window.calls[index].0, &DataType::BigInt)
    }
}

pub(super) fn create_padding(key: &SortKey) -> Expr {
    Expr::null(key.expr.get_type().clone())
}
