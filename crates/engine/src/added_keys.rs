//! Validates a primary key that is added to a table with rows.
//!
//! Other nodes write without the key until they have the new catalog, so the rows are checked
//! twice: by the statement, and after its commit has reached every node.

use std::sync::Arc;

use cutwise_catalog::CatalogChange;
use cutwise_sql::Statement;
use cutwise_types::{Error, Result, SqlState, TableSchema, Value, quote_identifier};

use crate::Session;
use crate::bind_context::SessionContext;
use crate::command::parse_request;

impl Session {
    pub(crate) async fn validate_primary_key(
        &mut self,
        table: &TableSchema,
        key: &[usize],
    ) -> Result<()> {
        let names =
            Vec::from_iter(key.iter().map(|&index| quote_identifier(&table.columns[index].name)));
        let (list, has_null) = (names.join(", "), names.join(" IS NULL OR ") + " IS NULL");
        let text = format!(
            "SELECT cutwise_node, {has_null} FROM public.{} GROUP BY cutwise_node, {list} \
             HAVING count(*) > 1 OR {has_null} LIMIT 1",
            quote_identifier(&table.name)
        );
        let commands = parse_request(text, &self.node.resources.memory).await?;
        let binding = self.run_binder(&commands[0], None, |statement, context| {
            // The default scope has every fragment.
            cutwise_sql::bind(
                statement,
                &SessionContext { settings: Default::default(), ..context.clone() },
                &[],
            )
        });
        let Statement::Query(query) = binding.await? else { unreachable!("the text is a query") };
        let rows = self.evaluate_plan(query.plan).await?.to_rows();
        let Some(row) = rows.first() else { return Ok(()) };
        let (state, problem) = match row[1] {
            Value::Boolean(true) => (SqlState::NOT_NULL_VIOLATION, "a NULL"),
            _ => (SqlState::UNIQUE_VIOLATION, "duplicate values"),
        };
        let (name, home) = (&table.name, row[0].as_text().unwrap_or_default());
        Err(Error::new(
            state,
            format!("cannot add a primary key to \"{name}\": node {home} has {problem} in {list}"),
        ))
    }

    /// Validates the committed primary keys of `table_names`, and removes each one that fails.
    pub(crate) async fn confirm_primary_keys(&mut self, table_names: Vec<String>) -> Result<()> {
        let (catalog, mut outcome) = (self.node.catalog.get_snapshot(), Ok(()));
        for table in table_names.iter().filter_map(|name| catalog.get_table(name)) {
            if !table.primary_key.is_empty()
                && let Err(error) = self.validate_primary_key(table, &table.primary_key).await
            {
                let new =
                    Arc::new(TableSchema { primary_key: Vec::new(), ..TableSchema::clone(table) });
                let removal = self
                    .node
                    .catalog
                    .propose(CatalogChange::ReplaceTable { old: table.clone(), new })
                    .await;
                let key_state = if removal.is_ok() { "was removed again" } else { "may not hold" };
                let message =
                    format!("the transaction committed, but its primary key {key_state}: {error}");
                outcome = Err(Error::new(SqlState::OUTCOME_UNKNOWN, message));
            }
        }
        self.transaction = Default::default();
        outcome
    }
}
