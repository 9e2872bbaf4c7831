//! SQL parsing, binding and normalization. The crate performs no I/O.

mod context;
mod statement;

use cutwise_types::{DataType, Result};

pub use context::{BindContext, CatalogRelation, Description, Parameter};
pub use statement::{
    CopyFormat, CopyIn, CopyOptions, Insert, IsolationLevel, Modification, OnConflict,
    OutputColumn, Query, Returning, RoleOptions, Statement, TransactionModes,
};

#[derive(Clone, Debug)]
pub struct ParsedStatement {}

impl ParsedStatement {
    /// Whether this is `COMMIT` or `ROLLBACK`, which a failed transaction still accepts.
    pub fn ends_transaction(&self) -> bool {
        todo!()
    }
}

/// Splits `text` at semicolons and parses each statement.
pub fn parse(_text: &str) -> Result<Vec<ParsedStatement>> {
    todo!()
}

/// Resolves names and types, substitutes `parameters` and normalizes the statement's plans.
pub fn bind(
    _statement: &ParsedStatement,
    _context: &dyn BindContext,
    _parameters: &[Parameter],
) -> Result<Statement> {
    todo!()
}

/// Infers the result columns, and the types of the parameters that have no `declared_types`.
pub fn describe(
    _statement: &ParsedStatement,
    _context: &dyn BindContext,
    _declared_types: &[Option<DataType>],
) -> Result<Description> {
    todo!()
}
