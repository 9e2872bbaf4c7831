//! The columns that names can refer to, and the state of one query level.

use std::cell::Cell;
use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;

use cutwise_algebra::{AggregateCall, Plan, WindowFunction};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::{DataType, Error, Result, SqlState};
use sqlparser::ast;

use super::Binder;
use super::naming::{check_database_name, is_schema_name};
use super::subquery::Subquery;
use super::subquery_keys::SubqueryKey;
use super::unsupported::create_column_error;
use crate::parser::fold_identifier;
use crate::predicate::{ColumnSet, references_any};
use crate::properties::measure_size;

/// No identifier contains this character.
const ROW_MARKER_NAME: &str = "\0";

#[derive(Clone)]
pub struct ScopeColumn {
    /// `None` for the merged column of a `USING` clause.
    pub relation: Option<Rc<str>>,
    pub name: Rc<str>,
    pub expr: Expr,
    /// Whether `*` leaves the column out.
    pub is_hidden: bool,
    /// Whether a merged column replaces this one for unqualified references.
    pub requires_qualifier: bool,
}

#[derive(Clone, Default)]
pub struct Scope {
    pub columns: Vec<ScopeColumn>,
}

impl Scope {
    pub fn new<N: AsRef<str>>(
        relation: Option<&str>,
        columns: impl IntoIterator<Item = (N, Expr)>,
    ) -> Self {
        let relation: Option<Rc<str>> = relation.map(Into::into);
        let columns = columns.into_iter().map(|(name, expr)| ScopeColumn {
            relation: relation.clone(),
            name: name.as_ref().into(),
            expr,
            is_hidden: false,
            requires_qualifier: false,
        });
        Self { columns: columns.collect() }
    }

    pub fn has_relation(&self, name: &str) -> bool {
        self.columns.iter().any(|column| column.relation.as_deref() == Some(name))
    }

    /// Lists the columns of `relation`, or those that need no qualifier.
    fn list_columns(&self, relation: Option<&str>) -> impl Iterator<Item = &ScopeColumn> {
        self.columns.iter().filter(move |column| match relation {
            Some(_) => column.relation.as_deref() == relation,
            None => !column.requires_qualifier,
        })
    }

    /// Expands `relation.*` or `*`.
    pub fn expand_wildcard(&self, relation: Option<&str>) -> Vec<ScopeColumn> {
        self.list_columns(relation).filter(|column| !column.is_hidden).cloned().collect()
    }

    pub fn find_column(&self, relation: Option<&str>, name: &str) -> Result<Option<&Expr>> {
        let mut matches = self.list_columns(relation).filter(|column| &*column.name == name);
        match (matches.next(), matches.next()) {
            (column, None) => Ok(column.map(|column| &column.expr)),
            _ => Err(Error::new(
                SqlState::AMBIGUOUS_COLUMN,
                format!("column reference \"{name}\" is ambiguous"),
            )),
        }
    }

    /// Returns `None` if no outer join NULL-extends `relation`.
    pub fn find_row_marker(&self, relation: &str) -> Option<Expr> {
        let mut columns = self.list_columns(Some(relation));
        columns.find(|column| &*column.name == ROW_MARKER_NAME).map(|column| column.expr.clone())
    }

    /// Returns the qualified name of a column, for error messages.
    pub fn describe_column(&self, id: ColumnId) -> String {
        let column = self.columns.iter().rfind(|column| column.expr.get_columns().contains(&id));
        match column.map(|column| (&column.relation, &column.name)) {
            Some((Some(relation), name)) => format!("{relation}.{name}"),
            Some((None, name)) => name.to_string(),
            None => "?column?".into(),
        }
    }

    pub fn append(&mut self, other: Self) -> Result<()> {
        let mut relations = other.columns.iter().filter_map(|column| column.relation.as_deref());
        if let Some(name) = relations.find(|name| self.has_relation(name)) {
            let message = format!("table name \"{name}\" specified more than once");
            return Err(Error::new(SqlState::DUPLICATE_ALIAS, message));
        }
        self.columns.extend(other.columns);
        Ok(())
    }

    pub fn apply_alias(&mut self, alias: &ast::TableAlias) -> Result<()> {
        let relation: Rc<str> = fold_identifier(&alias.name).into();
        self.columns.retain(|column| !column.requires_qualifier);
        self.columns.iter_mut().for_each(|column| column.relation = Some(relation.clone()));
        let columns: Vec<_> = self.columns.iter_mut().filter(|column| !column.is_hidden).collect();
        if alias.columns.len() > columns.len() {
            let message = format!(
                "table \"{relation}\" has {} columns available but {} columns specified",
                columns.len(),
                alias.columns.len()
            );
            return Err(Error::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        for (column, definition) in columns.into_iter().zip(&alias.columns) {
            column.name = fold_identifier(&definition.name).into();
        }
        Ok(())
    }
}

/// A plan with names for its columns.
pub struct Relation {
    pub plan: Plan,
    pub scope: Scope,
}

impl Relation {
    pub fn new(
        plan: Plan,
        name: Option<&str>,
        column_names: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Self {
        let exprs = plan.get_fields().into_iter().map(Expr::Column);
        Self { scope: Scope::new(name, column_names.into_iter().zip(exprs)), plan }
    }

    /// Adds the column `id`, which is NULL only in the rows that an outer join adds. It becomes the
    /// row marker of each relation that has none.
    pub fn add_row_marker(&mut self, id: ColumnId) {
        self.plan = std::mem::take(&mut self.plan).append_columns(vec![(id, Expr::boolean(true))]);
        let names = self.scope.columns.iter().filter_map(|column| column.relation.clone());
        for name in names.collect::<BTreeSet<_>>() {
            if self.scope.find_row_marker(&name).is_none() {
                self.scope.columns.push(ScopeColumn {
                    relation: Some(name),
                    name: ROW_MARKER_NAME.into(),
                    expr: Expr::column(id, DataType::Boolean),
                    is_hidden: true,
                    requires_qualifier: true,
                });
            }
        }
    }
}

/// The part of a query that is being bound, which decides the kinds of functions allowed.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Clause {
    /// The select list, `ORDER BY` or `DISTINCT ON`: every kind.
    #[default]
    Output,
    /// Aggregates and scalar functions.
    Grouped(&'static str),
    /// Only scalar functions.
    Scalar(&'static str),
}

/// A bound expression refers to subqueries and to non-scalar functions by column. They are pending
/// here until the operators that compute those columns are added to the plan.
#[derive(Default)]
pub struct Level {
    pub scope: Scope,
    pub clause: Clause,
    pub subqueries: Vec<Subquery>,
    pub aggregates: Vec<(ColumnId, AggregateCall)>,
    /// The calls of `GROUPING`, with their arguments.
    pub grouping_calls: Vec<(Field, Vec<Expr>)>,
    /// `Window` operators without inputs.
    pub windows: Vec<Plan>,
    pub named_windows: Vec<ast::NamedWindowDefinition>,
    /// The set-returning functions, each as the array of its rows.
    pub arrays: Vec<(ColumnId, Expr)>,
    /// Also counts the calls that share an entry of `arrays`.
    pub set_call_count: usize,
    /// With several grouping sets: the bound operands of the expressions that are being bound.
    pub written_operands: Option<Vec<Expr>>,
    /// With `GROUP BY`: the select items and keys that contain a subquery.
    pub subquery_keys: Option<Vec<SubqueryKey>>,
    /// The group key that a constant stands for if it is a whole key of a later clause or a window.
    pub constant_keys: HashMap<Expr, Expr>,
    /// How many names were resolved in `scope`.
    reference_count: Cell<usize>,
}

impl Level {
    fn record_reference(&self) {
        self.reference_count.update(|count| count + 1);
    }

    /// Returns `None` unless `id` is the column of a pending call.
    pub fn find_call_arguments(&self, id: ColumnId) -> Option<Vec<&Expr>> {
        let aggregates = self.aggregates.iter().filter(|(other, _)| *other == id);
        let aggregates = aggregates.map(|(_, call)| call.list_expressions().collect());
        let window_calls = self.windows.iter().flat_map(|operator| match operator {
            Plan::Window(window) => &window.calls[..],
            _ => &[],
        });
        let window_calls = window_calls.filter(|(other, _)| *other == id);
        let window_calls = window_calls.map(|(_, call)| match &call.function {
            WindowFunction::Aggregate(aggregate) => aggregate.list_expressions().collect(),
            _ => call.arguments.iter().collect(),
        });
        let grouping_calls = self.grouping_calls.iter().filter(|(field, _)| field.id == id);
        let arrays = self.arrays.iter().filter(|(other, _)| *other == id);
        (aggregates.chain(window_calls))
            .chain(grouping_calls.map(|(_, keys)| keys.iter().collect()))
            .chain(arrays.map(|(_, array)| vec![array]))
            .next()
    }

    pub fn list_window_keys_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let windows = self.windows.iter_mut().filter_map(|operator| match operator {
            Plan::Window(window) => Some(&mut **window),
            _ => None,
        });
        windows.flat_map(|window| {
            let sort_keys = window.order_by.iter_mut().chain(&mut window.tie_breakers);
            window.partition_by.iter_mut().chain(sort_keys.map(|key| &mut key.expr))
        })
    }

    pub fn defines_any(&self, columns: &ColumnSet) -> bool {
        self.scope.columns.iter().any(|column| references_any(&column.expr, columns))
            || self.aggregates.iter().any(|(id, _)| columns.contains(id))
            || self.grouping_calls.iter().any(|(field, _)| columns.contains(&field.id))
            || self.windows.iter().flat_map(Plan::get_column_ids).any(|id| columns.contains(&id))
    }
}

/// The state of the levels before the arguments of a call are bound.
pub struct LevelCheckpoint {
    subquery_count: usize,
    reference_counts: Vec<usize>,
}

impl Binder<'_> {
    pub(super) fn get_level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("expressions are bound inside a level")
    }

    pub(super) fn enter_level<T>(
        &mut self,
        scope: Scope,
        clause: Clause,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.levels.push(Level { scope, clause, ..Level::default() });
        let result = bind(self);
        self.levels.pop();
        result
    }

    pub(super) fn enter_clause<T>(
        &mut self,
        clause: Clause,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let previous = std::mem::replace(&mut self.get_level().clause, clause);
        let result = bind(self);
        self.get_level().clause = previous;
        result
    }

    /// Enters a level whose expressions are evaluated outside any plan, so without subqueries.
    pub(super) fn enter_row_level<T>(
        &mut self,
        scope: Scope,
        clause_name: &'static str,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.enter_level(scope, Clause::Scalar(clause_name), |binder| {
            let result = bind(binder)?;
            if !binder.get_level().subqueries.is_empty() {
                return Err(Error::unsupported(format_args!("a subquery in {clause_name}")));
            }
            Ok(result)
        })
    }

    pub(super) fn create_level_checkpoint(&mut self) -> LevelCheckpoint {
        LevelCheckpoint {
            subquery_count: self.get_level().subqueries.len(),
            reference_counts: self.levels.iter().map(|level| level.reference_count.get()).collect(),
        }
    }

    /// An aggregate or a `GROUPING` call belongs to the innermost query whose columns it has named
    /// since `checkpoint`, even if its bound `arguments` no longer read them. If that is an enclosing
    /// query, binds the call there with `bind`.
    pub(super) fn bind_in_owning_level<'e>(
        &mut self,
        arguments: impl IntoIterator<Item = &'e Expr>,
        checkpoint: LevelCheckpoint,
        bind: impl FnOnce(&mut Self) -> Result<Expr>,
    ) -> Result<Option<Expr>> {
        let columns = self.list_input_columns(arguments);
        let index =
            self.levels.iter().zip(checkpoint.reference_counts).rposition(|(level, count)| {
                level.reference_count.get() > count || level.defines_any(&columns)
            });
        let Some(index) = index.filter(|index| index + 1 < self.levels.len()) else {
            return Ok(None);
        };
        for subquery in self.get_level().subqueries.split_off(checkpoint.subquery_count) {
            if subquery.plan.contains_operator(&|plan| matches!(plan, Plan::Reference { .. })) {
                return Err(Error::unsupported(
                    "a shared CTE in an aggregate of an enclosing query",
                ));
            }
            self.factory.record_copy(measure_size(&subquery.plan))?;
        }
        let inner_levels = self.levels.split_off(index + 1);
        let result = bind(self);
        self.levels.extend(inner_levels);
        result.map(Some)
    }

    /// Returns the innermost scope that has `relation`.
    pub(super) fn find_relation_scope(&self, relation: &str) -> Result<&Scope> {
        let level = self.levels.iter().rfind(|level| level.scope.has_relation(relation));
        let level = level.ok_or_else(|| {
            let message = format!("missing FROM-clause entry for table \"{relation}\"");
            Error::new(SqlState::UNDEFINED_TABLE, message)
        })?;
        level.record_reference();
        Ok(&level.scope)
    }

    pub(super) fn resolve_column(&self, identifiers: &[ast::Ident]) -> Result<Expr> {
        let names: Vec<String> = identifiers.iter().map(fold_identifier).collect();
        if let [database @ .., schema, relation, _] = &names[..] {
            check_database_name(database)?;
            if !is_schema_name(schema) {
                let message =
                    format!("missing FROM-clause entry for table \"{schema}.{relation}\"");
                return Err(Error::new(SqlState::UNDEFINED_TABLE, message));
            }
        }
        let column = match &names[..] {
            [.., relation, name] => {
                self.find_relation_scope(relation)?.find_column(Some(relation), name)?
            }
            _ => (self.levels.iter().rev())
                .find_map(|level| {
                    let column = level.scope.find_column(None, &names[0]).transpose();
                    column.inspect(|_| level.record_reference())
                })
                .transpose()?,
        };
        column.cloned().ok_or_else(|| {
            create_column_error(
                &names,
                names.len() == 1 && self.find_relation_scope(&names[0]).is_ok(),
            )
        })
    }
}
