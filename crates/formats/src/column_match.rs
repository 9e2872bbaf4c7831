//! Matches the column names of a file with those of a table.

use cutwise_types::{ColumnSchema, Error, Result, SqlState};

/// Finds the column with exactly `name`, or the only one that differs from it in letter case,
/// spaces and punctuation.
pub fn find_column(name: &str, columns: &[ColumnSchema]) -> Option<usize> {
    let normalize = |name: &str| {
        name.to_lowercase().replace(|character: char| !character.is_alphanumeric(), "")
    };
    columns.iter().position(|column| column.name == name).or_else(|| {
        let name = Some(normalize(name)).filter(|name| !name.is_empty())?;
        let mut matches =
            (0..columns.len()).filter(|&index| normalize(&columns[index].name) == name);
        matches.next().filter(|_| matches.next().is_none())
    })
}

/// Returns the column index for each of `names`.
pub fn match_columns<'a>(
    names: impl IntoIterator<Item = &'a str>,
    columns: &[ColumnSchema],
) -> Result<Vec<usize>> {
    let mut indexes = Vec::new();
    for name in names {
        let index =
            find_column(name, columns).ok_or_else(|| create_extra_column_error(name, columns))?;
        if indexes.contains(&index) {
            let message = format!("column \"{name}\" appears more than once");
            return Err(Error::new(SqlState::DUPLICATE_COLUMN, message));
        }
        indexes.push(index);
    }
    Ok(indexes)
}

pub fn create_extra_column_error(name: &str, columns: &[ColumnSchema]) -> Error {
    let message = format!(
        "column \"{name}\" is not in the table, which has {}; rename it, or pass --ignore-extra-columns",
        join_names(columns)
    );
    Error::new(SqlState::UNDEFINED_COLUMN, message)
}

pub fn join_names(columns: &[ColumnSchema]) -> String {
    columns.iter().map(|column| column.name.as_str()).collect::<Vec<_>>().join(", ")
}
