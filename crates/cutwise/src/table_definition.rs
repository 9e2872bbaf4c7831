//! What the commands that copy rows need to know of a table.

use anyhow::{Context, Result, ensure};
use cutwise_types::{ColumnSchema, DataType, quote_identifier};
use tokio_postgres::{Client, Row};

pub async fn fetch_columns(client: &Client, table: &str) -> Result<Vec<ColumnSchema>> {
    // Fails for an unknown table, and makes the node fetch one that was just created elsewhere.
    client.prepare(&format!("SELECT 1 FROM {}", quote_identifier(table))).await?;
    let query = "SELECT attname, atttypid::bigint, atttypmod, attnotnull FROM pg_catalog.pg_attribute \
        JOIN pg_catalog.pg_class ON attrelid = oid WHERE relname = $1 AND relkind = 'r' \
        AND NOT attisdropped ORDER BY attnum";
    let rows = client.query(query, &[&table]).await?;
    ensure!(!rows.is_empty(), "\"{table}\" is not a table");
    let convert_row = |row: &Row| {
        let data_type = DataType::from_oid(row.try_get::<_, i64>(1)?.try_into()?)
            .context("unknown column type")?;
        Ok(ColumnSchema {
            name: row.try_get(0)?,
            data_type: data_type.apply_modifier(row.try_get::<_, i64>(2)?.try_into()?),
            is_nullable: !row.try_get::<_, bool>(3)?,
            default_sql: None,
        })
    };
    rows.iter().map(convert_row).collect()
}

pub async fn fetch_homes(client: &Client, table: &str) -> Result<Vec<String>> {
    let query = "SELECT node FROM cutwise.nodes, cutwise.tables WHERE table_name = $1 \
        AND coalesce(node = ANY (string_to_array(tables.nodes, ',')), true)";
    client.query(query, &[&table]).await?.iter().map(|row| Ok(row.try_get(0)?)).collect()
}

/// The columns of a binary `COPY`, whose data does not state its types.
pub struct CopyColumns<'a> {
    pub table: &'a str,
    /// The name and type of each column.
    pub columns: &'a [(String, String)],
}

pub fn describe_column(column: &ColumnSchema) -> (String, String) {
    (column.name.clone(), column.data_type.to_string())
}

impl CopyColumns<'_> {
    pub fn format_column_list(&self) -> String {
        self.columns.iter().map(|(name, _)| quote_identifier(name)).collect::<Vec<_>>().join(", ")
    }

    pub fn format_copy_statement(&self) -> String {
        let (table, column_list) = (quote_identifier(self.table), self.format_column_list());
        format!("COPY {table} ({column_list}) FROM STDIN (FORMAT binary)")
    }

    /// Fails unless the table has these types now. Call it after the `COPY`, and before its commit.
    pub async fn check_types(&self, client: &Client) -> Result<()> {
        let mut current = fetch_columns(client, self.table).await?;
        current.push(cutwise_sql::create_home_column());
        let current: Vec<_> = current.iter().map(describe_column).collect();
        for column @ (name, data_type) in self.columns {
            ensure!(
                current.contains(column),
                "table \"{}\" has no column \"{name}\" of type {data_type}",
                self.table
            );
        }
        Ok(())
    }
}
