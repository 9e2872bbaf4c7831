//! `UPDATE`, `DELETE` and `TRUNCATE`.

use cutwise_algebra::{Plan, Scan, ScanColumn, rename_columns};
use cutwise_expression::{ColumnId, Expr, fold_constants};
use cutwise_types::{DataType, Error, NodeId, Result, SqlState, TableSchema};
use itertools::Itertools;
use sqlparser::ast;

use super::expression::strip_parentheses;
use super::naming::get_target_column_name;
use super::scope::{Clause, Relation, ScopeColumn};
use super::table::find_column_indexes;
use super::{Binder, create_syntax_error, reject_features};
use crate::normalize::filter_homes;
use crate::parser::fold_identifier;
use crate::plan_factory::Ranking;
use crate::predicate::{ColumnSet, derive_implied_predicate, references_any, references_only};
use crate::properties::plan_references;
use crate::{Modification, ModifiedHomes, OutputColumn, Privilege, Returning};

/// The clauses that the three statements share.
struct Clauses<'a> {
    command: Privilege,
    name: &'a ast::ObjectName,
    alias: Option<&'a ast::TableAlias>,
    other_tables: &'a [ast::TableWithJoins],
    selection: Option<&'a ast::Expr>,
    assignments: &'a [ast::Assignment],
    returning: Option<&'a [ast::SelectItem]>,
}

impl<'a> Clauses<'a> {
    fn new(command: Privilege, name: &'a ast::ObjectName) -> Self {
        Self {
            command,
            name,
            alias: None,
            other_tables: &[],
            selection: None,
            assignments: &[],
            returning: None,
        }
    }

    fn from_target(command: Privilege, targets: &'a [ast::TableWithJoins]) -> Result<Self> {
        match targets {
            [
                ast::TableWithJoins {
                    relation: ast::TableFactor::Table { name, alias, args: None, sample: None, .. },
                    joins,
                },
            ] if joins.is_empty() => Ok(Self { alias: alias.as_ref(), ..Self::new(command, name) }),
            _ => Err(create_syntax_error(format!(
                "the target of {} must be one table",
                command.get_name()
            ))),
        }
    }
}

impl Binder<'_> {
    pub(super) fn bind_update(&mut self, update: &ast::Update) -> Result<Modification> {
        use ast::UpdateTableFromKind::{AfterSet, BeforeSet};
        reject_features(&[
            (update.limit.is_some() || !update.order_by.is_empty(), "ORDER BY or LIMIT in UPDATE"),
            (update.or.is_some() || update.output.is_some(), "UPDATE OR or OUTPUT"),
        ])?;
        self.bind_modification(Clauses {
            other_tables: update
                .from
                .as_ref()
                .map_or(&[], |(AfterSet(tables) | BeforeSet(tables))| tables),
            selection: update.selection.as_ref(),
            assignments: &update.assignments,
            returning: update.returning.as_deref(),
            ..Clauses::from_target(Privilege::Update, std::slice::from_ref(&update.table))?
        })
    }

    pub(super) fn bind_delete(&mut self, delete: &ast::Delete) -> Result<Modification> {
        reject_features(&[
            (delete.limit.is_some() || !delete.order_by.is_empty(), "ORDER BY or LIMIT in DELETE"),
            (!delete.tables.is_empty() || delete.output.is_some(), "multi-table DELETE or OUTPUT"),
        ])?;
        let (ast::FromTable::WithFromKeyword(targets) | ast::FromTable::WithoutKeyword(targets)) =
            &delete.from;
        self.bind_modification(Clauses {
            other_tables: delete.using.as_deref().unwrap_or_default(),
            selection: delete.selection.as_ref(),
            returning: delete.returning.as_deref(),
            ..Clauses::from_target(Privilege::Delete, targets)?
        })
    }

    pub(super) fn bind_truncate(&mut self, truncate: &ast::Truncate) -> Result<Vec<Modification>> {
        reject_features(&[
            (truncate.partitions.is_some(), "TRUNCATE PARTITION"),
            (truncate.cascade == Some(ast::CascadeOption::Cascade), "TRUNCATE CASCADE"),
        ])?;
        let targets = truncate.table_names.iter();
        let deletions: Vec<Modification> = targets
            .map(|target| self.bind_modification(Clauses::new(Privilege::Truncate, &target.name)))
            .try_collect()?;
        Ok(deletions.into_iter().unique_by(|deletion| deletion.table.id).collect())
    }

    fn bind_modification(&mut self, clauses: Clauses) -> Result<Modification> {
        let table = self.find_table(clauses.name)?;
        self.check_table_privilege(&table, clauses.command)?;
        let (mut scan, mut scope) = self.build_scan(&table);
        // Queries omit the seeded rows of these nodes until they join, but a change must not skip them.
        let includes_unstarted_nodes =
            table.pinned_nodes.is_none() && !self.context.is_local_scope();
        if includes_unstarted_nodes {
            scan.homes = scan.homes.union(&self.context.list_unstarted_nodes());
        }
        let old_row = Vec::from_iter(scan.get_fields().into_iter().take(table.columns.len()));
        let home = scan.columns[table.columns.len()].1.clone();
        let row_id = self.factory.columns.allocate_field(DataType::BigInt);
        scan.columns.push((ScanColumn::RowId, row_id.clone()));
        if let Some(alias) = clauses.alias {
            scope.apply_alias(alias)?;
        }
        let name = clauses.alias.map_or(table.name.clone(), |alias| fold_identifier(&alias.name));
        let target_width = scope.columns.len();
        let target = Relation { plan: Plan::Scan(scan), scope };
        let Relation { plan, scope } = self.bind_from(Some(target), clauses.other_tables)?;
        let mut joined_columns = scope.columns[target_width..].to_vec();
        if self.is_describing() && clauses.returning.is_some() {
            // `WHERE` sets the type of a parameter before `RETURNING` does.
            self.enter_level(scope.clone(), Clause::Scalar("WHERE"), |binder| {
                binder.bind_where(plan.clone(), clauses.selection)
            })?;
        }
        let returning =
            self.bind_returning(&table, &name, clauses.returning, &mut joined_columns)?;
        let mut has_home_predicate = false;
        let plan =
            self.enter_level(scope, Clause::Scalar(clauses.command.get_name()), |binder| {
                let mut plan = binder.bind_where(plan, clauses.selection)?;
                has_home_predicate = plan_references(&plan, &ColumnSet::from([home.id]));
                if !clauses.other_tables.is_empty() {
                    // A row with several join partners is changed once, with an arbitrary partner.
                    let ranking =
                        Ranking::number_rows(vec![home.to_expr(), row_id.to_expr()], Vec::new());
                    plan = binder.factory.limit_partitions(plan, ranking, 0, Some(1));
                }
                let mut exprs = vec![row_id.to_expr()];
                if !clauses.assignments.is_empty() || returning.is_some() {
                    exprs.extend(binder.bind_assignments(&table, clauses.assignments)?);
                }
                let plan = binder.attach_subqueries(plan, &exprs)?;
                let stored_columns: ColumnSet = old_row.iter().map(|field| field.id).collect();
                let values = exprs[1..].iter().zip(&old_row);
                let mut assigned =
                    values.filter(|(new, old)| **new != old.to_expr()).map(|(new, _)| new);
                if plan_references(&plan, &stored_columns)
                    || assigned.any(|value| references_any(value, &stored_columns))
                {
                    binder.check_table_privilege(&table, Privilege::Select)?;
                }
                exprs.extend(joined_columns.into_iter().map(|column| column.expr));
                exprs.push(home.to_expr());
                Ok(plan.project(binder.factory.assign_ids(exprs)))
            })?;
        let named_home = self.find_selected_unstarted_node(&plan);
        let mut plan = self.finish_plan(plan)?;
        let homes = match list_modified_homes(&plan)[..] {
            // Other scans of an unstarted node are empty, which can remove the scan of the target.
            [] => match named_home {
                Some(home)
                    if has_home_predicate && includes_unstarted_nodes && !self.is_describing() =>
                {
                    let message = format!(
                        "node {} has not started, and may have seeded rows",
                        self.context.get_node_name(home)
                    );
                    return Err(Error::new(SqlState::UNAVAILABLE, message));
                }
                _ => ModifiedHomes::None,
            },
            [home] => ModifiedHomes::One(home),
            _ => ModifiedHomes::Several,
        };
        if homes != ModifiedHomes::Several {
            plan = remove_last_column(plan);
        }
        Ok(Modification { table, homes, plan, returning })
    }

    /// Returns an unstarted node that satisfies all conditions on some `cutwise_node` column of `plan`.
    fn find_selected_unstarted_node(&self, plan: &Plan) -> Option<NodeId> {
        let unstarted_nodes = self.context.list_unstarted_nodes();
        unstarted_nodes.first()?;
        let mut predicates = Vec::new();
        plan.visit_operators(&mut |operator| {
            if let Plan::Filter { .. } | Plan::Join(_) = operator {
                let exprs = operator.list_expressions().into_iter();
                predicates.extend(
                    exprs
                        .filter(|expr| *expr.get_type() == DataType::Boolean)
                        .flat_map(|expr| expr.clone().split_conjuncts()),
                );
            }
        });
        let columns = plan.list_scans().into_iter().flat_map(|scan| &scan.columns);
        columns.filter(|column| column.0 == ScanColumn::HomeName).find_map(|(_, field)| {
            let home_column = ColumnSet::from([field.id]);
            let tests = predicates
                .iter()
                .filter(|predicate| references_any(predicate, &home_column))
                .filter_map(|predicate| {
                    let exact = references_only(predicate, &home_column).then(|| predicate.clone());
                    exact.or_else(|| derive_implied_predicate(predicate, &home_column))
                });
            let matches = tests
                .filter_map(|test| filter_homes(&unstarted_nodes, &test, field, self.context).ok());
            matches.reduce(|left, right| left.intersection(&right))?.first()
        })
    }

    pub(super) fn create_confinement_error(
        &self,
        command: &str,
        table: &TableSchema,
        remedy: &str,
    ) -> Error {
        let homes = table
            .pinned_nodes
            .as_ref()
            .map_or("every node".into(), |homes| self.format_node_names(homes));
        let message = format!(
            "{command} must be confined to the fragment of the connected node {} or of a named \
             one, but table \"{}\" has fragments on {homes}: {remedy}, or SET cutwise.scope = 'local'",
            self.context.get_node_name(self.context.get_current_node()),
            table.name
        );
        Error::new(SqlState::UNSUPPORTED, message)
    }

    /// Returns the new row. The level's scope starts with the columns of the old row.
    pub(super) fn bind_assignments(
        &mut self,
        table: &TableSchema,
        assignments: &[ast::Assignment],
    ) -> Result<Vec<Expr>> {
        let old_row = &self.get_level().scope.columns[..table.columns.len()];
        let mut row: Vec<Expr> = old_row.iter().map(|column| column.expr.clone()).collect();
        let names: Vec<String> =
            assignments.iter().flat_map(list_targets).map(get_target_column_name).try_collect()?;
        let mut indexes = find_column_indexes(table, &names)?.into_iter();
        for assignment in assignments {
            let targets = indexes.by_ref().take(list_targets(assignment).len()).collect_vec();
            let columns = targets.iter().map(|&index| &table.columns[index]).cycle();
            let values: Vec<Expr> = match strip_parentheses(&assignment.value) {
                ast::Expr::Subquery(query) => {
                    let values = self.bind_row_subquery(query)?.into_iter();
                    values
                        .zip(columns)
                        .map(|(value, column)| self.coerce_to_column(value, column))
                        .try_collect()?
                }
                ast::Expr::Tuple(values) => values
                    .iter()
                    .zip(columns)
                    .map(|(value, column)| self.bind_column_value(value, column))
                    .try_collect()?,
                value => vec![self.bind_column_value(value, &table.columns[targets[0]])?],
            };
            if values.len() != targets.len() {
                return Err(create_syntax_error(
                    "number of columns does not match number of values",
                ));
            }
            targets.into_iter().zip(values).for_each(|(index, value)| row[index] = value);
        }
        self.infer_assigned_parameter_types();
        Ok(row)
    }

    /// Keeps only the `joined_columns` that `list` reads. Their ids follow those of the written row.
    pub(super) fn bind_returning(
        &mut self,
        table: &TableSchema,
        name: &str,
        list: Option<&[ast::SelectItem]>,
        joined_columns: &mut Vec<ScopeColumn>,
    ) -> Result<Option<Returning>> {
        let Some(list) = list else {
            joined_columns.clear();
            return Ok(None);
        };
        let first_joined_id = table.columns.len() as u32;
        let list_joined_ids = || (first_joined_id..).map(ColumnId);
        let mut scope = self.build_row_scope(table, name, 0);
        scope.columns.extend(joined_columns.iter().zip(list_joined_ids()).map(|(column, id)| {
            ScopeColumn { expr: Expr::column(id, column.expr.get_type().clone()), ..column.clone() }
        }));
        let sources = list_joined_ids().zip(joined_columns.iter().map(|column| &column.expr));
        let items = self.enter_row_bounds(sources, |binder| {
            binder.enter_row_level(scope, "RETURNING", |binder| binder.bind_select_list(list))
        })?;
        let read_ids: ColumnSet = items.iter().flat_map(|item| item.expr.get_columns()).collect();
        let columns = list_joined_ids().zip(std::mem::take(joined_columns));
        let (old_ids, columns): (Vec<_>, _) =
            columns.filter(|(id, _)| read_ids.contains(id)).unzip();
        *joined_columns = columns;
        let new_ids = old_ids.into_iter().zip(list_joined_ids()).collect();
        let mut returning = Returning { exprs: Vec::new(), columns: Vec::new() };
        for mut item in items {
            rename_columns(&mut item.expr, &new_ids);
            if item.expr.get_columns().iter().any(|id| id.0 < first_joined_id) {
                self.check_table_privilege(table, Privilege::Select)?;
            }
            returning
                .columns
                .push(OutputColumn { name: item.name, data_type: item.expr.get_type().clone() });
            returning.exprs.push(fold_constants(item.expr)?);
        }
        Ok(Some(returning))
    }
}

fn remove_last_column(mut plan: Plan) -> Plan {
    if let Plan::Project { columns, .. } = &mut plan {
        columns.pop();
        return plan;
    }
    let mut fields = plan.get_fields();
    fields.pop();
    plan.select_fields(fields)
}

/// Returns the homes that pruning left in the scan that yields row ids.
fn list_modified_homes(plan: &Plan) -> Vec<NodeId> {
    let scans = list_source_scans(plan, plan, plan.get_column_ids()[0]).into_iter();
    scans.flat_map(|scan| scan.homes.iter()).unique().collect()
}

fn list_targets(assignment: &ast::Assignment) -> &[ast::ObjectName] {
    match &assignment.target {
        ast::AssignmentTarget::ColumnName(name) => std::slice::from_ref(name),
        ast::AssignmentTarget::Tuple(names) => names,
    }
}

/// Lists the scans that produce the column `id` of `plan`, which is a part of `root`.
fn list_source_scans<'a>(root: &'a Plan, plan: &'a Plan, id: ColumnId) -> Vec<&'a Scan> {
    let Some(index) = plan.get_column_ids().iter().position(|&own_id| own_id == id) else {
        return Vec::new();
    };
    let mut inputs = plan.list_children();
    match plan {
        Plan::Scan(scan) => return vec![scan],
        Plan::Reference { id: relation, .. } => root.visit_operators(&mut |operator| {
            if let Plan::Let { id, value, .. } = operator
                && id == relation
            {
                inputs.push(value);
            }
        }),
        _ => {}
    }
    let find_source = |input: &'a Plan| match plan {
        Plan::Project { columns, .. } => Some((input, columns[index].1.as_column()?)),
        Plan::UnionAll { .. } | Plan::Reference { .. } => {
            Some((input, input.get_column_ids()[index]))
        }
        _ => Some((input, id)),
    };
    let sources = inputs.into_iter().filter_map(find_source);
    sources.flat_map(|(input, id)| list_source_scans(root, input, id)).collect()
}
