//! Tells a name that only PostgreSQL has (SQLSTATE 0A000) from one that is a mistake.

use cutwise_expression::list_function_names;
use cutwise_types::{Error, SqlState};

/// The names in `pg_proc` of PostgreSQL 15, except those that only the server can call.
const POSTGRESQL_FUNCTIONS: &str = include_str!("postgresql_functions.txt");
const SYSTEM_COLUMNS: [&str; 6] = ["tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"];

/// `error` is the failure to resolve a call of `name` with `argument_count` arguments.
pub fn classify_function_error(error: Error, name: &str, argument_count: usize) -> Error {
    let exists_in_postgresql = || match (name, argument_count) {
        ("row" | "~<~" | "~<=~" | "~>=~" | "~>~" | "@@", _)
        | (
            "regoper" | "regoperator" | "regproc" | "regprocedure" | "regtype" | "regcollation",
            1,
        )
        | ("regexp_count", 3..=4)
        | ("regexp_replace", 4..=6)
        | ("regexp_substr", 3..=6)
        | ("timestamptz" | "width_bucket", 2) => true,
        _ if name.starts_with("xml") || name.strip_suffix("in").is_some_and(is_postgresql_type) => {
            true
        }
        _ => is_postgresql_function(name) && !list_function_names().contains(name),
    };
    // The error may also be that of an argument.
    let subject = error.message.replacen(" does not exist", "", 1);
    let is_own_error = subject.split([' ', '(']).take(4).any(|word| word == name);
    if error.state == SqlState::UNDEFINED_FUNCTION && is_own_error && exists_in_postgresql() {
        return Error::unsupported(subject.replacen(':', "", 1));
    }
    error
}

pub fn is_postgresql_function(name: &str) -> bool {
    POSTGRESQL_FUNCTIONS.split_ascii_whitespace().any(|other| other == name)
}

/// A base type has a function for its binary output.
pub fn is_postgresql_type(name: &str) -> bool {
    ["send", "_send"].iter().any(|suffix| is_postgresql_function(&format!("{name}{suffix}")))
}

pub fn create_column_error(names: &[String], is_relation: bool) -> Error {
    let name = names.join(".");
    if is_relation {
        Error::unsupported(format_args!("the whole row of \"{name}\" as a value"))
    } else if names.last().is_some_and(|name| SYSTEM_COLUMNS.contains(&name.as_str())) {
        Error::unsupported(format_args!("the system column \"{name}\""))
    } else {
        Error::new(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist"))
    }
}
