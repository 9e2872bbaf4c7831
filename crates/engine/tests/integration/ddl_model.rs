//! The model of `ddl_histories`. A statement resolves its names when it runs, and takes effect on
//! the same tables and columns when its transaction commits.

use std::collections::{BTreeMap, BTreeSet};

use cutwise_types::NodeId;

/// Every table has these columns first. No statement alters them.
const FIXED_COLUMNS: [&str; 3] = ["id", "slot", "body"];
pub const BULK_ROW_COUNT: i64 = 64;
/// The bulk rows of an `INSERT` exceed the size of a log entry.
const BULK_BODY_LENGTH: i64 = 1200;

pub type Name = &'static str;
/// Each table's column names, and its rows in sorted order with `body` as its length.
pub type Contents = BTreeMap<Name, (Vec<String>, Vec<String>)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Action {
    CreateTable,
    DropTableIfExists,
    RenameTable(Name),
    AddColumn,
    DropColumn,
    RenameColumn(Name),
    AddKey,
    Insert {
        slot: i64,
    },
    Upsert {
        slot: i64,
    },
    BulkInsert,
    Load,
    Update {
        row_id: i64,
    },
    Delete {
        row_id: i64,
    },
    /// The transaction drops the source too, so it must copy the rows that exist at its commit.
    CopyFrom(Name),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Operation {
    /// Identifies the table, the column or the first row that the operation creates.
    pub id: i64,
    pub action: Action,
    pub table: Name,
    pub column: Name,
    pub home: NodeId,
}

impl Operation {
    pub fn format_sql(&self) -> String {
        let Self { id, action, table, column, home } = *self;
        let home = format!("'s00{}'", home.0);
        let insert = format!("INSERT INTO {table} (id, slot, body, {column}, cutwise_node)");
        let increment = format!("SET {column} = coalesce({table}.{column}, 0) + 1");
        match action {
            Action::CreateTable => {
                format!("CREATE TABLE {table} (id BIGINT, slot BIGINT, body TEXT, {column} BIGINT)")
            }
            Action::DropTableIfExists => format!("DROP TABLE IF EXISTS {table}"),
            Action::RenameTable(name) => format!("ALTER TABLE {table} RENAME TO {name}"),
            Action::AddColumn => format!("ALTER TABLE {table} ADD COLUMN {column} BIGINT"),
            Action::DropColumn => format!("ALTER TABLE {table} DROP COLUMN {column}"),
            Action::RenameColumn(name) => format!("ALTER TABLE {table} RENAME {column} TO {name}"),
            Action::AddKey => format!("ALTER TABLE {table} ADD PRIMARY KEY (slot)"),
            Action::Insert { slot } => format!("{insert} VALUES ({id}, {slot}, '', {id}, {home})"),
            Action::Upsert { slot } => format!(
                "{insert} VALUES ({id}, {slot}, '', {id}, {home}) ON CONFLICT (slot) DO UPDATE {increment}"
            ),
            Action::BulkInsert => format!(
                "{insert} SELECT n, n, repeat('x', {BULK_BODY_LENGTH}), n, {home} FROM generate_series({id}, {}) AS n",
                id + BULK_ROW_COUNT - 1
            ),
            Action::Load => format!("COPY {table} (id, body) FROM STDIN"),
            Action::Update { row_id } => {
                format!("UPDATE {table} {increment} WHERE id = {row_id} AND cutwise_node = {home}")
            }
            Action::Delete { row_id } => {
                format!("DELETE FROM {table} WHERE id = {row_id} AND cutwise_node = {home}")
            }
            Action::CopyFrom(source) => {
                format!(
                    "INSERT INTO {table} (id, slot, {column}) SELECT id, slot, id FROM {source}"
                )
            }
        }
    }
}

/// An operation with the ids that its names had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Effect {
    operation: Operation,
    table_id: i64,
    column_id: i64,
    source_id: i64,
}

impl Effect {
    pub fn is_load(&self) -> bool {
        self.operation.action == Action::Load
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    pub home: NodeId,
    slot: Option<i64>,
    body_length: Option<i64>,
    /// By column id.
    values: BTreeMap<i64, i64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Table {
    pub name: Name,
    /// The id and the name of each column after the fixed ones.
    pub columns: Vec<(i64, Name)>,
    pub has_key: bool,
    /// By `id`.
    pub rows: BTreeMap<i64, Row>,
}

impl Table {
    fn is_valid(&self) -> bool {
        let names = BTreeSet::from_iter(self.columns.iter().map(|column| column.1));
        let keys = self.rows.values().filter_map(|row| Some((row.home, row.slot?)));
        names.len() == self.columns.len()
            && (!self.has_key || BTreeSet::from_iter(keys).len() == self.rows.len())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Database {
    tables: BTreeMap<i64, Table>,
}

impl Database {
    pub fn find_table(&self, name: Name) -> Option<(i64, &Table)> {
        self.tables.iter().find(|(_, table)| table.name == name).map(|(&id, table)| (id, table))
    }

    /// Returns `None` if `operation` must fail, and no effect if it matches nothing.
    pub fn resolve_names(&self, mut operation: Operation) -> Option<Option<Effect>> {
        use Action::*;
        let Operation { id, action, home, .. } = operation;
        let (table_id, table) = match (self.find_table(operation.table), action) {
            (None, CreateTable) => {
                return Some(Some(Effect { operation, table_id: id, column_id: id, source_id: 0 }));
            }
            (None, DropTableIfExists) => return Some(None),
            (None, _) | (_, CreateTable) => return None,
            (Some(table), _) => table,
        };
        let column_id = match action {
            DropTableIfExists | RenameTable(_) | AddColumn | AddKey | Load | Delete { .. } => id,
            _ => table.columns.iter().find(|column| column.1 == operation.column)?.0,
        };
        let mut source_id = 0;
        match action {
            CopyFrom(source) => source_id = self.find_table(source)?.0,
            AddKey if table.has_key => return None,
            Upsert { slot } => {
                table.has_key.then_some(())?;
                let mut rows = table.rows.iter();
                let row = rows.find(|(_, row)| (row.home, row.slot) == (home, Some(slot)));
                operation.action = row.map_or(Insert { slot }, |(&row_id, _)| Update { row_id });
            }
            Update { row_id } | Delete { row_id }
                if table.rows.get(&row_id).is_none_or(|row| row.home != home) =>
            {
                return Some(None);
            }
            _ => {}
        }
        Some(Some(Effect { operation, table_id, column_id, source_id }))
    }

    /// Returns the database after those of `effects` that apply, and whether they may commit.
    pub fn apply_effects(&self, effects: &[Effect]) -> (Self, bool) {
        let (mut result, mut is_valid) = (self.clone(), true);
        for effect in effects {
            is_valid &= result.apply_effect(effect).is_some();
        }
        let names = BTreeSet::from_iter(result.tables.values().map(|table| table.name));
        is_valid &= names.len() == result.tables.len();
        is_valid &= result.tables.values().all(Table::is_valid);
        (result, is_valid)
    }

    fn apply_effect(&mut self, effect: &Effect) -> Option<()> {
        let Effect { operation, table_id, column_id, source_id } = *effect;
        let Operation { id, action, column, home, .. } = operation;
        if action == Action::CreateTable {
            self.tables.insert(id, Table { name: operation.table, ..Table::default() });
        }
        let source = self.tables.get(&source_id).cloned();
        let table = self.tables.get_mut(&table_id)?;
        let column_index = table.columns.iter().position(|column| column.0 == column_id);
        let mut insert_row = |id, slot, body_length| {
            let values = BTreeMap::from([(column_id, id)]);
            table.rows.insert(id, Row { home, slot, body_length, values });
        };
        let bulk_ids = id..id + BULK_ROW_COUNT;
        match action {
            Action::CreateTable | Action::AddColumn => table.columns.push((id, column)),
            Action::DropTableIfExists => drop(self.tables.remove(&table_id)),
            Action::RenameTable(name) => table.name = name,
            Action::DropColumn => drop(table.columns.remove(column_index?)),
            Action::RenameColumn(name) => table.columns[column_index?].1 = name,
            Action::AddKey => table.has_key = true,
            Action::Insert { slot } | Action::Upsert { slot } => {
                insert_row(id, Some(slot), Some(0))
            }
            Action::BulkInsert => {
                bulk_ids.for_each(|id| insert_row(id, Some(id), Some(BULK_BODY_LENGTH)))
            }
            Action::Load => bulk_ids.for_each(|id| {
                let body = crate::concurrent_ddl::build_wide_text(id, BULK_ROW_COUNT as usize);
                insert_row(id, None, Some(body.len() as i64))
            }),
            Action::Update { row_id } => {
                *table.rows.get_mut(&row_id)?.values.entry(column_id).or_default() += 1
            }
            Action::Delete { row_id } => drop(table.rows.remove(&row_id)?),
            Action::CopyFrom(_) => {
                source?.rows.into_iter().for_each(|(id, row)| insert_row(id, row.slot, None))
            }
        }
        Some(())
    }

    pub fn format_contents(&self) -> Contents {
        let format_table = |table: &Table| {
            let format_row = |(&id, row): (&i64, &Row)| {
                let values = table.columns.iter().map(|column| row.values.get(&column.0).copied());
                let values = [Some(id), row.slot, row.body_length].into_iter().chain(values);
                let texts = values.map(|value| value.map_or("NULL".into(), |n| n.to_string()));
                format!("s00{}|{}", row.home.0, Vec::from_iter(texts).join("|"))
            };
            let names =
                FIXED_COLUMNS.into_iter().chain(table.columns.iter().map(|column| column.1));
            let mut rows = Vec::from_iter(table.rows.iter().map(format_row));
            rows.sort();
            (table.name, (names.map(str::to_owned).collect(), rows))
        };
        self.tables.values().map(format_table).collect()
    }
}
