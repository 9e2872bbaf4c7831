//! What the binder sees of a session.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use cutwise_algebra::Plan;
use cutwise_catalog::{CatalogSnapshot, SnapshotContents};
use cutwise_expression::Expr;
use cutwise_operators::{LocalContext, execute_local};
use cutwise_sql::{
    BindContext, CatalogFunction, CatalogObject, CatalogRelation, Description, ObjectKind,
    OutputColumn, ParsedStatement, Privilege, STORED_ROWS_FUNCTION,
};
use cutwise_types::{
    Batch, Error, NodeId, NodeSet, Result, SqlState, TableId, TableSchema, TimeZone,
};

use super::Dependencies;
use crate::Node;
use crate::activity::ActivityReport;
use crate::query::readable_nodes::NodeSelection;
use crate::routing::find_home_node;
use crate::schema::ddl::FIRST_PROVISIONAL_TABLE_ID;
use crate::session::cursors::create_missing_cursor_error;
use crate::session::prepared::PreparedStatements;
use crate::session::settings::{HOME, SCOPE, Settings};
use crate::system_tables::{
    CATALOG_FUNCTIONS, build_internal_call, call_trace_function, find_stored_table,
    find_trace_function, list_objects, read_system_table,
};

/// Owns its data, so that binding can run on another thread.
#[derive(Clone)]
pub struct SessionContext {
    /// `None` while the initial schema is bound, before any node runs.
    pub node: Option<Node>,
    pub catalog: Arc<CatalogSnapshot>,
    /// Whether the catalog's voters confirmed `catalog` during this statement.
    pub is_catalog_current: bool,
    /// Whether no node can have joined without this node's knowledge.
    pub knows_all_nodes: bool,
    pub dependencies: Arc<Dependencies>,
    pub node_selection: Arc<NodeSelection>,
    pub omits_optional_barriers: bool,
    /// What an earlier run of the binder has requested.
    pub activity: Option<Arc<ActivityReport>>,
    /// That of a `REPEATABLE READ` transaction, once it has one.
    pub snapshot: Option<Arc<SnapshotContents>>,
    pub process_id: i32,
    pub temporary_tables: Vec<Arc<TableSchema>>,
    pub user: Arc<str>,
    pub is_administrator: bool,
    pub settings: Settings,
    pub transaction_time: i64,
    pub is_describing_view: bool,
    pub prepared_statements: PreparedStatements,
    pub cursor_columns: BTreeMap<String, Vec<OutputColumn>>,
}

impl SessionContext {
    pub fn without_session(catalog: Arc<CatalogSnapshot>) -> Self {
        Self {
            node: None,
            catalog,
            is_catalog_current: true,
            knows_all_nodes: true,
            dependencies: Arc::default(),
            node_selection: Arc::default(),
            omits_optional_barriers: false,
            activity: None,
            snapshot: None,
            process_id: 0,
            temporary_tables: Vec::new(),
            user: "".into(),
            is_administrator: true,
            settings: Settings::default(),
            transaction_time: 0,
            is_describing_view: false,
            prepared_statements: PreparedStatements::default(),
            cursor_columns: BTreeMap::new(),
        }
    }

    fn get_user_relation(&self, name: &str) -> Option<CatalogRelation> {
        if !self.is_describing_view {
            self.dependencies.resolved_names.lock().insert(name.to_owned());
        }
        let table = self.catalog.get_table(name).cloned().map(CatalogRelation::Table);
        table.or_else(|| {
            let view = self.catalog.views.get(name)?;
            self.dependencies.view_names.lock().insert(name.to_owned());
            Some(CatalogRelation::View(view.query_sql.clone(), view.environment.clone()))
        })
    }
}

impl BindContext for SessionContext {
    fn confirm_barrier(&self, is_in_view: bool) -> bool {
        // The query log would show the error of a row that the view omits.
        if is_in_view && !self.is_administrator {
            return true;
        }
        self.dependencies.has_optional_barrier.store(true, Ordering::Relaxed);
        !self.omits_optional_barriers
    }

    fn get_relation(&self, schema: Option<&str>, name: &str) -> Result<Option<CatalogRelation>> {
        if let Some(node) = &self.node
            && self.catalog.tables.contains_key(name)
        {
            node.check_membership()?;
            node.check_started(&self.catalog)?;
            if !self.is_catalog_current {
                node.check_not_leaving(&self.catalog)?;
            }
        }
        Ok(match schema {
            None => {
                self.get_user_relation(name).or_else(|| read_system_table(self, "pg_catalog", name))
            }
            Some("public") => self.get_user_relation(name),
            Some(schema) => read_system_table(self, schema, name),
        })
    }

    fn check_privilege(&self, relation: &str, privilege: Privilege) -> Result<()> {
        let (catalog, user, privilege) = (&self.catalog, &self.user, privilege.get_name());
        let kind = match relation {
            _ if self.is_administrator || catalog.has_privilege(user, relation, privilege) => {
                return Ok(());
            }
            name if catalog.tables.contains_key(name) => "table",
            name if catalog.views.contains_key(name) => "view",
            _ => return Ok(()),
        };
        let message =
            format!("permission denied for {kind} {relation}: role \"{user}\" lacks {privilege}");
        Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }

    fn get_temporary_table(&self, name: &str) -> Option<Arc<TableSchema>> {
        self.temporary_tables.iter().find(|table| table.name == name).cloned()
    }

    fn get_nodes(&self) -> NodeSet {
        if let Some(snapshot) = &self.snapshot {
            return snapshot.nodes.clone();
        }
        // A node with an old disk may not know that it has started.
        let mut nodes = self.catalog.list_started_nodes();
        nodes.extend(
            self.node
                .iter()
                .map(|node| node.get_id())
                .filter(|&id| self.catalog.topology.contains(id)),
        );
        if let Some(node) = &self.node {
            nodes.extend(node.list_unverified_nodes(&self.catalog).iter());
        }
        nodes
    }

    fn list_unstarted_nodes(&self) -> NodeSet {
        self.catalog.unstarted_nodes.clone()
    }

    fn get_node_name(&self, node: NodeId) -> &str {
        self.catalog.topology.get_name(node)
    }

    fn confirm_node_is_absent(&self, description: &str) -> Result<()> {
        if self.is_catalog_current {
            return Ok(());
        }
        let message = format!("{description} is unknown, and the catalog's voters are unreachable");
        Err(Error::new(SqlState::UNAVAILABLE, message))
    }

    fn knows_all_nodes(&self) -> bool {
        self.knows_all_nodes
    }

    fn record_pruned_homes(&self, table: TableId, homes: &NodeSet) {
        self.node_selection.record_pruned_homes(table, homes);
    }

    fn record_empty_scan(&self, table: TableId, nodes: &NodeSet) {
        if table < FIRST_PROVISIONAL_TABLE_ID {
            self.dependencies.empty_scans.lock().entry(table).or_default().extend(nodes.iter());
        }
    }

    fn evaluate_constant_plan(&self, plan: &Plan) -> Result<Batch> {
        let node =
            self.node.as_ref().ok_or_else(|| Error::unsupported("a query without a node"))?;
        let mut context = LocalContext::new(node.get_id(), node.get_name(), node.resources.clone());
        context.is_cancelled = cutwise_runtime::get_cancellation_flag();
        Ok(execute_local(plan, &context)?.batch)
    }

    fn is_system_function(&self, name: &str) -> bool {
        name == STORED_ROWS_FUNCTION || find_trace_function(name).is_some()
    }

    fn call_system_function(
        &self,
        name: &str,
        arguments: &[cutwise_types::Value],
    ) -> Result<CatalogRelation> {
        match name {
            STORED_ROWS_FUNCTION => find_stored_table(self, arguments),
            _ => call_trace_function(self, name, arguments),
        }
    }

    fn get_current_node(&self) -> NodeId {
        self.node.as_ref().map_or(NodeId(0), |node| node.get_id())
    }

    fn get_current_user(&self) -> &str {
        &self.user
    }

    fn find_fixed_home(&self) -> Result<Option<NodeId>> {
        find_home_node(&self.catalog, self.settings.get_value(HOME)?)
    }

    fn is_local_scope(&self) -> bool {
        self.settings.has_value(SCOPE, "local")
    }

    fn get_transaction_time(&self) -> i64 {
        self.transaction_time
    }

    fn get_time_zone(&self) -> TimeZone {
        self.settings.get_time_zone()
    }

    fn get_prepared_statement(&self, name: &str) -> Result<(&ParsedStatement, &Description)> {
        let prepared = self.prepared_statements.get_statement(name)?;
        let command = prepared
            .command
            .as_ref()
            .ok_or_else(|| Error::unsupported("EXECUTE of an empty statement"))?;
        Ok((command.get_statement(), &prepared.description))
    }

    fn get_cursor_columns(&self, name: &str) -> Result<Vec<OutputColumn>> {
        self.cursor_columns.get(name).cloned().ok_or_else(|| create_missing_cursor_error(name))
    }

    fn list_catalog_functions(&self) -> &[CatalogFunction] {
        &CATALOG_FUNCTIONS
    }

    fn build_internal_call(&self, name: &str, arguments: &[Expr]) -> Result<Expr> {
        build_internal_call(self, name, arguments)
    }

    fn list_objects(&self, kind: ObjectKind) -> Vec<CatalogObject> {
        list_objects(&self.catalog, kind)
    }

    fn get_setting(&self, name: &str) -> Option<String> {
        self.settings.get_value(name).ok().map(str::to_owned)
    }
}
