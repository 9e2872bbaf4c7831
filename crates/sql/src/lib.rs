//! SQL parsing, binding and normalization. The crate performs no I/O.
//!
//! [`parse`] builds syntax trees. [`bind`] resolves their names and types, turns subqueries into
//! joins, and normalizes the result into the form that the planner consumes.

mod access;
mod as_of;
mod binder;
mod context;
mod decorrelate;
mod normalize;
mod parser;
mod plan_factory;
mod predicate;
mod properties;
mod row_order;
mod statement;
mod substitution;

pub use access::{AccessStatement, GrantSubject, Privilege, RoleChange, RoleOptions};
pub use binder::{
    HOME_COLUMN_NAME, STORED_ROWS_FUNCTION, bind, build_lookup, create_home_column, describe,
    get_json_type, rename_read_relation,
};
pub use context::{
    BindContext, CatalogObject, CatalogRelation, Description, ObjectKind, Parameter,
};
pub use cutwise_types::format_identifier;
pub use parser::{
    CatalogFunction, MAX_STATEMENT_BYTES, ParsedStatement, REDACTION_MARKER, parse,
    parse_catalog_functions, summarize_invalid_text, truncate_name,
};
pub use statement::{
    CopyFormat, CopyIn, CopyOptions, FetchDirection, Insert, InsertHome, IsolationLevel,
    Modification, ModifiedHomes, OnConflict, OutputColumn, Query, RestorePointAction, Returning,
    Signal, Statement, TransactionModes,
};

/// The name of a cluster's only database.
pub const DATABASE_NAME: &str = "cutwise";
