//! The oracle: a PostgreSQL server in which `cutwise_node` is an ordinary last column.

use std::collections::HashMap;

use cutwise_types::{Error, NodeId, Result, SqlState};
use tokio::runtime::Runtime;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use crate::database::{Answer, Database, format_node_name};

/// Follows `ANY` or `ALL`. PostgreSQL 15.18 assumes that `NULL = ANY ('{}')` is NULL when it
/// simplifies an outer join, and so loses rows. A true conjunct that it cannot fold keeps the value
/// and prevents that rewrite. To the cluster, the marker is a comment.
const OPAQUE_MARKER: &str = "/* opaque */";
/// Enclose an ordered query. PostgreSQL would otherwise drop an unused window with its sort, or merge
/// the query's joins with those around it and reorder them. `OFFSET 0` and a test of the whole row
/// prevent both.
const ISOLATION_MARKERS: [&str; 2] = ["/* isolate */", "/* end */"];

pub struct Postgres {
    runtime: Runtime,
    client: Client,
    type_names: HashMap<u32, String>,
}

impl Postgres {
    /// The server must use the C collation.
    pub fn connect(dsn: &str) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let mut config: tokio_postgres::Config = dsn.parse()?;
        // Tables and views are temporary, so concurrent connections do not see each other's.
        config.options("-c search_path=pg_temp -c timezone=UTC -c jit=off -c statement_timeout=5s");
        let (client, connection) = runtime.block_on(config.connect(NoTls))?;
        runtime.spawn(connection);
        let types = runtime
            .block_on(client.query("SELECT oid, format_type(oid, NULL) FROM pg_type", &[]))?;
        let type_names = types.iter().map(|row| (row.get(0), row.get(1))).collect();
        Ok(Self { runtime, client, type_names })
    }

    pub fn drop_tables(&mut self) {
        self.run_statement(NodeId(0), "DISCARD TEMP").expect("DISCARD TEMP cannot fail");
    }

    async fn execute_statement(
        &self,
        node: NodeId,
        sql: &str,
    ) -> Result<Answer, tokio_postgres::Error> {
        let node_name = format!("'{}'::text", format_node_name(node));
        let mut sql = sql
            .replace("current_node()", &node_name)
            .replace(OPAQUE_MARKER, "AND now() IS NOT NULL")
            .replace(ISOLATION_MARKERS[0], "SELECT * FROM (SELECT * FROM (")
            .replace(
                ISOLATION_MARKERS[1],
                ") ordered OFFSET 0) isolated WHERE isolated::text <> '' OFFSET 0",
            );
        let mut answer = Answer::default();
        if let Some((table, _)) =
            sql.strip_prefix("CREATE TABLE ").and_then(|rest| rest.split_once(' '))
        {
            sql = format!(
                "{}; ALTER TABLE {table} ADD cutwise_node text DEFAULT current_setting('cutwise.node', true)",
                sql.split(" WITH (").next().unwrap_or_default()
            );
        } else if sql.starts_with("INSERT") {
            self.client
                .batch_execute(&format!("SELECT set_config('cutwise.node', {node_name}, false)"))
                .await?;
        }
        let (statement, messages) =
            tokio::join!(self.client.prepare(&sql), self.client.simple_query(&sql));
        for column in statement.iter().flat_map(|statement| statement.columns()) {
            answer
                .columns
                .push((column.name().into(), self.type_names[&column.type_().oid()].clone()));
        }
        for message in messages? {
            match message {
                SimpleQueryMessage::Row(row) => {
                    answer.rows.push(
                        (0..row.len()).map(|index| row.get(index).map(String::from)).collect(),
                    );
                }
                SimpleQueryMessage::CommandComplete(row_count) => answer.row_count = row_count,
                _ => {}
            }
        }
        Ok(answer)
    }
}

impl Database for Postgres {
    fn run_statement(&mut self, node: NodeId, sql: &str) -> Result<Answer> {
        self.runtime.block_on(self.execute_statement(node, sql)).map_err(|error| {
            let error =
                error.as_db_error().unwrap_or_else(|| panic!("PostgreSQL is unreachable: {error}"));
            let code =
                error.code().code().as_bytes().try_into().expect("a SQLSTATE has five characters");
            Error::new(SqlState(code), error.message())
        })
    }
}
