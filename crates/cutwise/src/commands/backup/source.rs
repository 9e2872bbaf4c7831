//! What a backup or a restore reads from the cluster: the definitions, and digests of the rows.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use cutwise_types::quote_literal;
use tokio_postgres::Client;

use super::directory::{Definition, DefinitionKind, RowSummary, StoredColumn};

/// The rows of a fragment are compared and transferred in aligned ranges of this many row ids.
pub const CHUNK_ID_COUNT: i64 = 1 << 18;
/// Stands for the home of a replicated table's rows.
pub const NO_HOME: &str = "";

pub struct SourceTable {
    pub id: i64,
    pub is_replicated: bool,
    pub homes: Vec<String>,
    /// Each with its index among the stored columns, which no rename changes.
    pub columns: Vec<(i64, StoredColumn)>,
}

/// A home, and the first row id of a chunk divided by [`CHUNK_ID_COUNT`].
pub type ChunkKey = (String, i64);

pub struct Schema {
    /// In an order in which they can run.
    pub definitions: Vec<Definition>,
    pub tables: BTreeMap<String, SourceTable>,
}

/// Reads all of it in one statement, and so from one catalog version.
pub async fn fetch_schema(client: &Client) -> Result<Schema> {
    let query = "SELECT position, kind, name, role_name, dependencies, statement, table_id, nodes, \
        ordinal_position, column_name, data_type, type_oid::bigint, type_modifier \
        FROM cutwise.definitions LEFT JOIN cutwise.columns ON kind = 'table' AND name = table_name \
        ORDER BY position, ordinal_position";
    let (mut definitions, mut tables) = (BTreeMap::new(), BTreeMap::new());
    for row in client.query(query, &[]).await? {
        let definition = Definition {
            kind: serde_json::from_value(row.try_get::<_, String>("kind")?.into())?,
            name: row.try_get("name")?,
            role_name: row.try_get("role_name")?,
            dependencies: row.try_get("dependencies")?,
            statement: row.try_get("statement")?,
        };
        if definition.kind == DefinitionKind::Table {
            let (id, homes): (_, Vec<String>) = (row.try_get("table_id")?, row.try_get("nodes")?);
            let is_replicated = homes.is_empty();
            let homes = if is_replicated { vec![NO_HOME.to_owned()] } else { homes };
            let create_table = || SourceTable { id, is_replicated, homes, columns: Vec::new() };
            let column = StoredColumn {
                name: row.try_get("column_name")?,
                data_type: row.try_get("data_type")?,
                type_oid: row.try_get::<_, i64>("type_oid")?.try_into()?,
                type_modifier: row.try_get::<_, i64>("type_modifier")?.try_into()?,
            };
            let table = tables.entry(definition.name.clone()).or_insert_with(create_table);
            table.columns.push((row.try_get::<_, i64>("ordinal_position")? - 1, column));
        }
        definitions.insert(row.try_get::<_, i64>("position")?, definition);
    }
    Ok(Schema { definitions: definitions.into_values().collect(), tables })
}

impl SourceTable {
    pub fn format_column_list(&self) -> String {
        Vec::from_iter(self.columns.iter().map(|(index, _)| format!("column_{index}"))).join(", ")
    }

    /// Returns a `FROM` clause with the columns `home`, `row_id` and those of [`Self::format_column_list`].
    pub fn format_source(&self, homes: Option<&[&str]>) -> String {
        let home = if self.is_replicated { quote_literal(NO_HOME) } else { "cutwise_node".into() };
        let filter = homes.filter(|_| !self.is_replicated).map(|homes| {
            let names = Vec::from_iter(homes.iter().map(|home| quote_literal(home)));
            format!(" WHERE cutwise_node IN ({})", names.join(", "))
        });
        let (id, filter) = (self.id, filter.unwrap_or_default());
        format!(
            "FROM (SELECT {home}::text AS home, * FROM cutwise.stored_rows({id}){filter}) AS stored"
        )
    }

    /// Returns the summary and the last row id of each chunk that has rows. No row crosses a link.
    pub async fn summarize_chunks(
        &self,
        client: &Client,
        homes: Option<&[&str]>,
    ) -> Result<BTreeMap<ChunkKey, (RowSummary, i64)>> {
        let query = format!(
            "SELECT home, row_id / {CHUNK_ID_COUNT}, count(*), sum(cutwise_row_hash({}))::text, max(row_id) \
             {} GROUP BY 1, 2",
            self.format_column_list(),
            self.format_source(homes)
        );
        let parse_row = |row: &tokio_postgres::Row| {
            let digest =
                row.try_get::<_, &str>(3)?.parse::<i128>().context("invalid digest")? as u64;
            let summary = RowSummary { row_count: row.try_get::<_, i64>(2)?.try_into()?, digest };
            Ok(((row.try_get(0)?, row.try_get(1)?), (summary, row.try_get(4)?)))
        };
        client.query(&query, &[]).await?.iter().map(parse_row).collect()
    }
}
