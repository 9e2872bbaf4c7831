//! The prepared parts of writes to several homes. This module performs no I/O.
//!
//! A prepared write has inserted its rows and has deleted none, so its tables hold the old and the new
//! rows. Its outcome decides which of them are deleted.

use std::sync::Arc;

use cutwise_types::{Result, TableId};
use serde::{Deserialize, Serialize};

use super::Fragment;
use super::packed_ids::SetReference;
use super::row_ids::RowIdSet;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Intent {
    /// The number that the catalog gave the write.
    pub number: u64,
    pub tables: Vec<TableIntent>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TableIntent {
    pub table: TableId,
    /// An abort deletes these rows.
    pub inserted: RowIdSet,
    /// A commit deletes these rows, and those of `staged_deletion`.
    pub deleted: RowIdSet,
    pub staged_deletion: Option<SetReference>,
}

impl Intent {
    pub fn changes_any_table(&self, tables: &[TableId]) -> bool {
        self.tables.iter().any(|change| tables.contains(&change.table))
    }

    pub fn list_set_references(&self) -> impl Iterator<Item = &SetReference> {
        self.tables.iter().flat_map(|change| &change.staged_deletion)
    }

    pub fn count_encoded_bytes(&self) -> usize {
        let inline_bytes = self.tables.iter().map(|change| change.deleted.count_encoded_bytes());
        inline_bytes.chain(self.list_set_references().map(SetReference::count_bytes)).sum()
    }
}

impl TableIntent {
    fn list_losing_rows(&self, is_committed: bool) -> Result<RowIdSet> {
        match &self.staged_deletion {
            _ if !is_committed => Ok(self.inserted.clone()),
            Some(set) => set.get_content()?.unpack_ids(),
            None => Ok(self.deleted.clone()),
        }
    }
}

impl Fragment {
    pub fn has_intent(&self, tables: &[TableId]) -> bool {
        self.intents.iter().any(|intent| intent.changes_any_table(tables))
    }

    /// Removes the intents for which `get_outcome` returns whether they are committed, and deletes the
    /// rows that lose.
    pub fn resolve_intents(&mut self, get_outcome: impl Fn(&Intent) -> Option<bool>) -> Result<()> {
        for intent in std::mem::take(&mut self.intents) {
            match get_outcome(&intent) {
                Some(is_committed) => self.delete_losing_rows(&intent, is_committed)?,
                None => self.intents.push(intent),
            }
        }
        Ok(())
    }

    /// Returns the fragment with only those rows of `tables` that are live after any outcome.
    pub fn omit_undecided_rows(&self, tables: &[TableId]) -> Result<Self> {
        let mut fragment = self.clone();
        for intent in self.intents.iter().filter(|intent| intent.changes_any_table(tables)) {
            fragment.delete_losing_rows(intent, false)?;
            fragment.delete_losing_rows(intent, true)?;
        }
        Ok(fragment)
    }

    /// Returns the first id that an intent has inserted into `table`.
    pub fn find_first_prepared_id(&self, table: TableId) -> Option<u64> {
        let changes = self.intents.iter().flat_map(|intent| &intent.tables);
        let changes = changes.filter(|change| change.table == table);
        changes.filter_map(|change| change.inserted.get_first_id()).min()
    }

    pub(super) fn add_intent(&mut self, number: u64, tables: Vec<TableIntent>) {
        self.intents.push(Arc::new(Intent { number, tables }));
    }

    fn delete_losing_rows(&mut self, intent: &Intent, is_committed: bool) -> Result<()> {
        for change in &intent.tables {
            self.get_table_mut(change.table).delete_rows(&change.list_losing_rows(is_committed)?);
        }
        Ok(())
    }
}
