//! A catalog of three nodes for a session on `s1`.

use std::sync::Arc;

use cutwise_sql::{BindContext, CatalogRelation, Statement, bind, parse};
use cutwise_types::{NodeId, NodeSet, Result, TableId, TableSchema};

const SCHEMA: &str = "
    CREATE TABLE meters (id integer PRIMARY KEY, feeder integer, factor float8);
    CREATE TABLE readings (meter integer NOT NULL REFERENCES meters, day date, load float8);
    CREATE TABLE feeders (id integer, region text) WITH (nodes = 's2');
    CREATE TABLE notes (id integer, body text) WITH (nodes = 's1');
    CREATE TABLE model (factor_id bigint, variables text[], states integer[], weight float8);
    CREATE TABLE faults (meter integer, time timestamptz);
    CREATE TABLE alarms (id integer, level integer DEFAULT -1, time timestamptz DEFAULT now());
    CREATE TABLE products (id integer, value numeric DEFAULT factorial(30000))";

#[derive(Default)]
pub struct Catalog {
    tables: Vec<Arc<TableSchema>>,
    pub is_local_scope: bool,
}

impl Catalog {
    pub fn new() -> Self {
        let mut catalog = Self::default();
        for (id, statement) in (0..).map(TableId).zip(parse(SCHEMA).unwrap()) {
            let Ok(Statement::CreateTable { schema, .. }) = bind(&statement, &catalog, &[]) else {
                panic!("SCHEMA has a statement that creates no table");
            };
            catalog.tables.push(Arc::new(TableSchema { id, ..schema }));
        }
        catalog
    }

    pub fn bind_text(&self, text: &str) -> Result<Statement> {
        bind(&parse(text)?[0], self, &[])
    }
}

impl BindContext for Catalog {
    fn get_relation(&self, _schema: Option<&str>, name: &str) -> Result<Option<CatalogRelation>> {
        if name == "cyclic_view" {
            return Ok(Some(CatalogRelation::View("SELECT * FROM cyclic_view".into(), None)));
        }
        Ok(self.tables.iter().find(|table| table.name == name).cloned().map(CatalogRelation::Table))
    }

    fn get_nodes(&self) -> NodeSet {
        (0..3).map(NodeId).collect()
    }

    fn get_node_name(&self, node: NodeId) -> &str {
        ["s0", "s1", "s2"][node.index()]
    }

    fn get_current_node(&self) -> NodeId {
        NodeId(1)
    }

    fn get_current_user(&self) -> &str {
        "operator"
    }

    fn is_local_scope(&self) -> bool {
        self.is_local_scope
    }

    fn get_transaction_time(&self) -> i64 {
        0
    }
}
