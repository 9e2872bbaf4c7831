//! Temporary tables and `CREATE TABLE AS`.
//!
//! A temporary table is a write set that never reaches the store. A transaction changes a copy of
//! it, which replaces the session's at the commit.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_algebra::Plan;
use cutwise_sql::Statement;
use cutwise_types::{Error, Result, SqlState, TableId, TableSchema};
use futures::{StreamExt, stream};

use crate::activity::SharedReservation;
use crate::routing::ChangeKind;
use crate::schema::ddl::FIRST_PROVISIONAL_TABLE_ID;
use crate::writes::write_set::TableWrites;
use crate::{Session, StatementResult};

/// Follows the provisional ids, so that queries treat a temporary table as an uncommitted one.
pub const FIRST_TEMPORARY_TABLE_ID: TableId = TableId(3 << 30);

#[derive(Default)]
pub struct TemporaryTables {
    pub tables: BTreeMap<TableId, Arc<TableWrites>>,
    created_count: u32,
    _reservation: Option<SharedReservation>,
}

impl Session {
    /// Returns the temporary tables with the transaction's own changes.
    pub(crate) fn list_temporary_tables(&self) -> BTreeMap<TableId, Arc<TableWrites>> {
        let writes = &self.transaction.writes;
        let tables = self
            .temporary_tables
            .tables
            .iter()
            .chain(writes.tables.range(FIRST_TEMPORARY_TABLE_ID..));
        let remaining = tables.filter(|(id, _)| !writes.dropped_temporary_tables.contains(id));
        remaining.map(|(&id, table)| (id, table.clone())).collect()
    }

    pub(crate) async fn create_filled_table(
        &mut self,
        schema: TableSchema,
        if_not_exists: bool,
        is_temporary: bool,
        source: Option<Plan>,
        has_home_column: bool,
    ) -> Result<StatementResult> {
        if source.is_some() && self.has_relation(&schema.name, is_temporary).await? {
            return match if_not_exists {
                true => Ok(StatementResult::from_tag("CREATE TABLE")),
                false => Err(create_duplicate_error(&schema.name)),
            };
        }
        // The query runs first, because it may start the statement again.
        let mut placed_rows = None;
        let batches = match source {
            Some(plan) if has_home_column => {
                placed_rows = Some(Box::pin(self.place_source(plan)).await?);
                None
            }
            Some(plan) => Some(match self.stream_source(&plan).await? {
                Some(batches) => batches,
                None => stream::iter([Ok(self.evaluate_source(plan).await?)]).boxed(),
            }),
            None => None,
        };
        let name = schema.name.clone();
        let creation = match is_temporary {
            true => self.create_temporary_table(schema),
            false => {
                (self.execute_ddl(Statement::CreateTable { schema, if_not_exists: false }).await)
                    .map(|_| self.get_catalog().tables[&name].clone())
            }
        };
        match (creation, batches) {
            (Ok(table), _) if let Some(rows) = placed_rows => {
                let result =
                    Box::pin(self.distribute_rows(&[table], ChangeKind::Insert(None), rows, None))
                        .await?;
                Ok(StatementResult::from_tag(result.tag.replace("INSERT 0", "SELECT")))
            }
            (Ok(table), Some(batches)) => {
                let row_count = self.insert_batches(&table, batches).await?;
                Ok(StatementResult::from_tag(format!("SELECT {row_count}")))
            }
            (Err(error), _) if !if_not_exists || error.state != SqlState::DUPLICATE_TABLE => {
                Err(error)
            }
            _ => Ok(StatementResult::from_tag("CREATE TABLE")),
        }
    }

    /// Whether a new table cannot have `name`, in the newest catalog with the transaction's changes.
    async fn has_relation(&mut self, name: &str, is_temporary: bool) -> Result<bool> {
        if is_temporary {
            return Ok(self.has_temporary_table(name));
        }
        if !self.get_catalog().has_relation(name) {
            return Ok(false);
        }
        // The node may not have applied a `DROP` yet.
        let base = self.node.catalog.refresh().await?;
        let catalog =
            base.preview_transaction(&self.transaction.writes.ddl, FIRST_PROVISIONAL_TABLE_ID)?;
        Ok(catalog.has_relation(name))
    }

    fn has_temporary_table(&self, name: &str) -> bool {
        self.list_temporary_tables().values().any(|table| table.schema.name == name)
    }

    fn create_temporary_table(&mut self, schema: TableSchema) -> Result<Arc<TableSchema>> {
        if self.has_temporary_table(&schema.name) {
            return Err(create_duplicate_error(&schema.name));
        }
        let id = TableId(FIRST_TEMPORARY_TABLE_ID.0 + self.temporary_tables.created_count);
        self.temporary_tables.created_count += 1;
        let schema = Arc::new(TableSchema { id, ..schema });
        self.transaction.writes.tables.insert(id, Arc::new(TableWrites::new(schema.clone())));
        Ok(schema)
    }

    pub(crate) fn drop_temporary_tables(
        &mut self,
        tables: impl IntoIterator<Item = TableId>,
    ) -> StatementResult {
        self.transaction.writes.dropped_temporary_tables.extend(tables);
        StatementResult::from_tag("DROP TABLE")
    }

    /// Removes the changes of temporary tables from the transaction. If there are any, returns the
    /// session's tables for after the commit.
    pub(crate) async fn detach_temporary_tables(&mut self) -> Result<Option<TemporaryTables>> {
        let changed = self.transaction.writes.tables.range(FIRST_TEMPORARY_TABLE_ID..);
        let fragmented = changed.filter(|(_, table)| table.needs_compaction());
        for schema in Vec::from_iter(fragmented.map(|(_, table)| table.schema.clone())) {
            self.modify_writes(&schema, |table| {
                table.take_inserted_rows().map(|rows| table.insert_rows(rows))
            })
            .await?;
        }
        let (tables, writes) = (self.list_temporary_tables(), &mut self.transaction.writes);
        let has_writes = !writes.tables.split_off(&FIRST_TEMPORARY_TABLE_ID).is_empty();
        if std::mem::take(&mut writes.dropped_temporary_tables).is_empty() && !has_writes {
            return Ok(None);
        }
        // The transaction's reservation already covers the new rows.
        let mut reservation = self.node.resources.memory.create_reservation();
        reservation.grow_unconditionally(tables.values().map(|table| table.estimate_bytes()).sum());
        let _reservation = Some(self.entry.track_reservation(reservation));
        Ok(Some(TemporaryTables {
            tables,
            created_count: self.temporary_tables.created_count,
            _reservation,
        }))
    }
}

fn create_duplicate_error(name: &str) -> Error {
    Error::new(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists"))
}
