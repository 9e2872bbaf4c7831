//! Checks a statement's binding against the current catalog.
//!
//! An error with [`RetryCause::OutdatedBinding`] restarts the statement, so a repetition of its
//! earlier effects must be harmless. [`are_definitions_current`] decides for a read of fixed
//! fragments, and [`is_binding_valid`] for a plan that also depends on the set of nodes.

use cutwise_query::{are_definitions_current, is_binding_valid};
use cutwise_types::{Error, Result, RetryCause, SqlState, TableId};

use crate::Session;

/// Returns the error 40001 that restarts the statement.
pub(crate) fn create_outdated_error(message: &str) -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_retry_cause(RetryCause::OutdatedBinding)
}

pub(crate) fn is_binding_outdated(error: &Error) -> bool {
    error.retry_cause == Some(RetryCause::OutdatedBinding)
}

impl Session {
    /// Restarts the statement if its views or `tables` have changed.
    pub(crate) fn check_bound_definitions(&self, tables: &[TableId]) -> Result<()> {
        let (bound, current) = (self.get_base_catalog(), self.node.catalog.get_snapshot());
        if !are_definitions_current(&bound, &current, tables, &self.binding.list_view_names()) {
            return Err(create_outdated_error("a table or a view changed during the statement"));
        }
        Ok(())
    }

    /// Restarts the statement if a role or a privilege has changed.
    pub(crate) fn check_bound_privileges(&self) -> Result<()> {
        let (bound, current) = (&self.binding.catalog, self.node.catalog.get_snapshot());
        if current.version != bound.version
            && (current.roles != bound.roles || current.access != bound.access)
        {
            return Err(create_outdated_error("the privileges changed during the statement"));
        }
        Ok(())
    }

    /// Makes the `error` of a mesh query over `tables` restart the statement if it is a conflict
    /// that a change of the catalog may have caused.
    pub(crate) fn classify_query_error(&self, error: Error, tables: &[TableId]) -> Error {
        let (bound, current) = (self.get_base_catalog(), self.node.catalog.get_snapshot());
        if error.state == SqlState::SERIALIZATION_FAILURE
            && !is_binding_valid(&bound, &current, tables, &self.binding.list_view_names())
        {
            return error.with_retry_cause(RetryCause::OutdatedBinding);
        }
        error
    }
}
