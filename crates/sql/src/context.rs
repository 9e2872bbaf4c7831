//! What the binder needs to know about the catalog and the session.

use std::sync::Arc;

use cutwise_algebra::Plan;
use cutwise_expression::Expr;
use cutwise_types::{
    Batch, DataType, Error, NodeId, NodeSet, Result, RetryCause, SqlState, TableId, TableSchema,
    TimeZone, Value, ViewEnvironment,
};

use crate::{CatalogFunction, OutputColumn, ParsedStatement, Privilege, Statement};

pub trait BindContext {
    /// Looks up `schema.name`. Both are already case-folded, and `schema` is `None` for an
    /// unqualified name.
    fn get_relation(&self, schema: Option<&str>, name: &str) -> Result<Option<CatalogRelation>>;

    fn get_temporary_table(&self, _name: &str) -> Option<Arc<TableSchema>> {
        None
    }

    /// Fails if `relation` is a user's table or view on which the current role lacks `privilege`.
    fn check_privilege(&self, _relation: &str, _privilege: Privilege) -> Result<()> {
        Ok(())
    }

    /// Returns every node of the topology, reachable or not.
    fn get_nodes(&self) -> NodeSet;

    /// The added nodes that [`Self::get_nodes`] lacks, because they have served no table yet.
    fn list_unstarted_nodes(&self) -> NodeSet {
        NodeSet::new()
    }

    fn get_node_name(&self, node: NodeId) -> &str;

    /// Fails unless it is certain that the catalog has every node. `description` names a missing one.
    fn confirm_node_is_absent(&self, _description: &str) -> Result<()> {
        Ok(())
    }

    /// Whether no node can have joined without the knowledge of the current node.
    fn knows_all_nodes(&self) -> bool {
        true
    }

    /// Reports `homes`, whose fragments of `table` a predicate on `cutwise_node` excludes.
    fn record_pruned_homes(&self, _table: TableId, _homes: &NodeSet) {}

    /// Reports that a scan of `table` reads no fragment, because it selects only `nodes`, which are
    /// not homes of that table.
    fn record_empty_scan(&self, _table: TableId, _nodes: &NodeSet) {}

    /// Returns the rows of `plan`, which reads no fragment.
    fn evaluate_constant_plan(&self, _plan: &Plan) -> Result<Batch> {
        Err(Error::unsupported("evaluating a plan without a session"))
    }

    fn get_current_node(&self) -> NodeId;

    /// The node that `cutwise.home` names, which stores the inserted rows that name none.
    fn find_fixed_home(&self) -> Result<Option<NodeId>> {
        Ok(None)
    }

    fn get_current_user(&self) -> &str;

    /// Whether `cutwise.scope` is `local`.
    fn is_local_scope(&self) -> bool;

    /// The value of `now()`, in microseconds since 1970-01-01 UTC.
    fn get_transaction_time(&self) -> i64;

    fn get_time_zone(&self) -> TimeZone {
        TimeZone::UTC
    }

    fn get_prepared_statement(&self, _name: &str) -> Result<(&ParsedStatement, &Description)> {
        Err(Error::unsupported("EXECUTE without a session"))
    }

    fn get_cursor_columns(&self, _name: &str) -> Result<Vec<OutputColumn>> {
        Err(Error::unsupported("FETCH without a session"))
    }

    /// Whether to materialize a CTE or a set operand, so that no fallible expression reads a row that
    /// it omits. That changes only errors, so a session may first try the statement without it.
    fn confirm_barrier(&self, _is_in_view: bool) -> bool {
        true
    }

    /// The value of `current_setting(name)`.
    fn get_setting(&self, _name: &str) -> Option<String> {
        None
    }

    /// Returns the functions of PostgreSQL's catalog, such as `format_type`.
    fn list_catalog_functions(&self) -> &[CatalogFunction] {
        &[]
    }

    /// Returns the body of a catalog function that is declared as `LANGUAGE internal`.
    fn build_internal_call(&self, name: &str, _arguments: &[Expr]) -> Result<Expr> {
        Err(Error::unsupported(format_args!("function {name} without a session")))
    }

    fn is_system_function(&self, _name: &str) -> bool {
        false
    }

    /// Returns the [`CatalogRelation::Virtual`] of a table function of the schema `cutwise`. Each
    /// of `arguments` is a `BIGINT`, and a NULL asks only for the columns.
    fn call_system_function(&self, name: &str, _arguments: &[Value]) -> Result<CatalogRelation> {
        Err(Error::unsupported(format_args!("function {name} without a session")))
    }

    /// Returns the objects that a cast such as `::regclass` can name. The binder knows the types.
    fn list_objects(&self, _kind: ObjectKind) -> Vec<CatalogObject> {
        Vec::new()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectKind {
    Relation,
    Type,
    Schema,
    Role,
    Function,
}

pub struct CatalogObject {
    pub oid: i64,
    /// `None` for a schema or a role.
    pub schema: Option<&'static str>,
    pub name: String,
}

impl CatalogObject {
    /// Whether the object's name needs no schema.
    pub(crate) fn is_visible(&self) -> bool {
        matches!(self.schema, None | Some("public" | "pg_catalog"))
    }
}

#[derive(Clone, Debug)]
pub enum CatalogRelation {
    Table(Arc<TableSchema>),
    /// The text of a query. A system view has no environment.
    View(String, Option<ViewEnvironment>),
    /// A system table with its current rows.
    Virtual {
        columns: Vec<OutputColumn>,
        rows: Vec<Vec<Value>>,
    },
}

/// The value of `$n`, with the type that [`describe`](crate::describe) reported.
#[derive(Clone, Debug, PartialEq)]
pub struct Parameter {
    pub value: Value,
    pub data_type: DataType,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Description {
    pub parameter_types: Vec<DataType>,
    /// `None` if the statement returns no rows.
    pub columns: Option<Vec<OutputColumn>>,
    /// Whether the statement is a query without any side effect.
    pub is_pure_query: bool,
    /// Set for a `FETCH` whose cursor does not exist yet, and whose `columns` are therefore unknown.
    pub undeclared_cursor_name: Option<String>,
}

impl Description {
    /// Fails if a table was changed so that `statement` no longer has the described result columns.
    pub fn check_result_types(&self, statement: &Statement) -> Result<()> {
        // A parameter whose type was inferred has no modifier, and removes that of its expression.
        let is_unchanged = |(described, current): (&OutputColumn, &OutputColumn)| {
            let (old_type, new_type) = (&described.data_type, &current.data_type);
            described.name == current.name
                && old_type.get_oid() == new_type.get_oid()
                && (old_type.get_modifier() == new_type.get_modifier()
                    || !self.parameter_types.is_empty() && *new_type == new_type.strip_modifiers())
        };
        let described = self.columns.as_deref().unwrap_or_default();
        let current = statement.get_columns().unwrap_or_default();
        if described.len() == current.len() && described.iter().zip(&current).all(is_unchanged) {
            return Ok(());
        }
        Err(Error::new(SqlState::UNSUPPORTED, "cached plan must not change result type")
            .with_retry_cause(RetryCause::ChangedResultType))
    }
}
