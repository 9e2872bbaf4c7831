//! Validates a primary key that is added to a table with rows.
//!
//! The rows are checked twice: by the statement, and by the commit while the table is locked.

use cutwise_cluster::may_regain_writes;
use cutwise_sql::Statement;
use cutwise_types::{Error, Result, SqlState, TableSchema, Value, quote_identifier};

use crate::Session;
use crate::binding::bind_context::SessionContext;
use crate::session::command::parse_request;

impl Session {
    pub(crate) async fn validate_primary_key(
        &mut self,
        table: &TableSchema,
        key: &[usize],
    ) -> Result<()> {
        self.check_no_rows_can_return(table)?;
        let names =
            Vec::from_iter(key.iter().map(|&index| quote_identifier(&table.columns[index].name)));
        let (list, has_null) = (names.join(", "), names.join(" IS NULL OR ") + " IS NULL");
        let home = if table.is_replicated() { "current_node()" } else { "cutwise_node" };
        let text = format!(
            "SELECT {home}, {has_null} FROM public.{} GROUP BY 1, {list} \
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
        // The transaction copies none of these rows, and its commit checks them again.
        let read_fragments = self.transaction.read_fragments.clone();
        let rows = self.evaluate_plan(query.plan).await?.to_rows();
        self.transaction.read_fragments = read_fragments;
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

    /// Fails while a forced recovery may have left out rows of `table` that a disk can bring back.
    /// A home that runs has either regained or discarded them.
    fn check_no_rows_can_return(&self, table: &TableSchema) -> Result<()> {
        let catalog = self.node.catalog.get_snapshot();
        let Some(table) = catalog.get_table_by_id(table.id) else { return Ok(()) };
        for home in catalog.list_homes(table).intersection(&catalog.recovery.lost_nodes).iter() {
            if may_regain_writes(&catalog, home) {
                let message = format!(
                    "cannot add a primary key to \"{}\": the lost node {} may regain rows; start, \
                     replace or remove it first",
                    table.name,
                    catalog.topology.get_name(home)
                );
                return Err(Error::new(SqlState::UNAVAILABLE, message));
            }
        }
        Ok(())
    }
}
