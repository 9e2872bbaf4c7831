//! `cutwise.stored_rows`: a table's rows with their ids, under column names that no DDL changes.

use cutwise_algebra::{Plan, ScanColumn};
use cutwise_types::{DataType, TableSchema};

use super::Binder;
use super::scope::Relation;
use super::table::HOME_COLUMN_NAME;

/// Its result is the [`CatalogRelation::Table`](crate::CatalogRelation::Table) whose rows it returns.
pub const STORED_ROWS_FUNCTION: &str = "stored_rows";

impl Binder<'_> {
    pub(super) fn bind_stored_rows(&mut self, table: &TableSchema) -> Relation {
        let (mut scan, _) = self.build_scan(table);
        scan.columns.retain(|(column, _)| {
            !matches!(column, ScanColumn::Stored(index) if table.columns[*index].is_dropped())
        });
        scan.columns
            .push((ScanColumn::RowId, self.factory.columns.allocate_field(DataType::BigInt)));
        let names = Vec::from_iter(scan.columns.iter().map(|(column, _)| match column {
            ScanColumn::Stored(index) => format!("column_{index}"),
            ScanColumn::HomeName => HOME_COLUMN_NAME.to_owned(),
            ScanColumn::RowId => "row_id".to_owned(),
        }));
        self.relation_names.insert(table.name.clone());
        Relation::new(Plan::Scan(scan), Some(STORED_ROWS_FUNCTION), names)
    }
}
