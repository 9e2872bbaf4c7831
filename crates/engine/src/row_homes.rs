//! The values of the column `cutwise_node` in an `INSERT`.

use cutwise_sql::HOME_COLUMN_NAME;
use cutwise_types::{Column, Error, Result, SqlState};

use crate::Session;

impl Session {
    /// Fails unless each of `homes` is the name of the connected node.
    pub(crate) fn check_row_homes(&self, homes: &Column) -> Result<()> {
        let node_name = self.node.get_name();
        let Some(home) = homes.iter().find(|home| home.as_text() != Some(&*node_name)) else {
            return Ok(());
        };
        Err(match home.as_text() {
            None => Error::new(
                SqlState::NOT_NULL_VIOLATION,
                format!("null value in column \"{HOME_COLUMN_NAME}\" violates not-null constraint"),
            ),
            Some(home) => Error::new(
                SqlState::UNSUPPORTED,
                format!(
                    "node {node_name} cannot insert a row whose {HOME_COLUMN_NAME} is \"{home}\"; \
                     connect to the row's home"
                ),
            ),
        })
    }
}
