//! Dataset directories as Spark, PyArrow, Polars and DuckDB write them: several files, below
//! directories named `column=value`.

use std::path::{Component, Path, PathBuf};

use cutwise_types::{ColumnSchema, DataType, Error, Result, SqlState, Value};
use percent_encoding::percent_decode_str;

use crate::column_match::{create_extra_column_error, find_column};
use crate::copy_decoder::check_value;
use crate::file::create_read_error;
use crate::options::FileOptions;
use crate::text_value::TextParser;

const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

/// Recognizes the formats that keep obsolete data files beside the current ones.
fn find_table_format(directory: &Path) -> Option<&'static str> {
    let mut metadata_files = directory.join("metadata").read_dir().into_iter().flatten().flatten();
    if metadata_files.any(|file| file.file_name().to_string_lossy().contains(".metadata.json")) {
        return Some("Iceberg");
    }
    let formats = [("_delta_log", "Delta Lake"), (".hoodie", "Hudi")];
    formats.into_iter().find_map(|(name, format)| directory.join(name).is_dir().then_some(format))
}

fn check_table_format(directory: &Path) -> Result<()> {
    let Some(format) = find_table_format(directory) else { return Ok(()) };
    Err(create_read_error(format_args!(
        "the {format} table {} also holds obsolete files; export its current rows to Parquet",
        directory.display()
    )))
}

/// Fails if the Parquet file at `path` is part of a table that keeps obsolete files.
pub fn check_enclosing_directories(path: &Path) -> Result<()> {
    path.canonicalize().map_err(create_read_error)?.ancestors().try_for_each(check_table_format)
}

/// Returns an absolute path without `..`. Symbolic links after the last `..` keep their names.
fn resolve_path(path: &Path) -> std::io::Result<PathBuf> {
    let mut resolved = PathBuf::new();
    for component in std::path::absolute(path)?.components() {
        resolved.push(component);
        if component == Component::ParentDir {
            resolved = resolved.canonicalize()?;
        }
    }
    Ok(resolved)
}

/// Lists the data files at or below `path` in name order, without markers such as `_SUCCESS`.
pub fn list_data_files(path: &Path) -> Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    check_table_format(path)?;
    let mut files = Vec::new();
    for entry in path.read_dir().map_err(create_read_error)? {
        let entry = entry.map_err(create_read_error)?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if !(name.starts_with('.') || name.starts_with('_') && !name.contains('=')) {
            files.extend(list_data_files(&entry.path())?);
        }
    }
    files.sort();
    Ok(files)
}

/// Returns the column index and value of each `column=value` directory around the file at `path`.
/// Below `root`, a column that the table lacks is an error. So is a column that only a directory
/// beyond a plain ancestor of `root` supplies, since that directory may be unrelated.
pub fn parse_partition_values(
    root: &Path,
    path: &Path,
    columns: &[ColumnSchema],
    stored_indexes: &[usize],
    options: FileOptions,
) -> Result<Vec<(usize, Value)>> {
    let [root, path] = [root, path].map(|path| resolve_path(path).map_err(create_read_error));
    let (root, path) = (root?, path?);
    let mut values: Vec<(usize, Value)> = Vec::new();
    let mut may_be_unrelated = false;
    for (child, directory) in path.ancestors().zip(path.ancestors().skip(1)) {
        let is_below_root = directory != root && directory.starts_with(&root);
        let Some((name, text)) =
            directory.file_name().and_then(|name| name.to_str()?.split_once('='))
        else {
            may_be_unrelated |= !is_below_root;
            continue;
        };
        let [name, text] = [name, text]
            .map(|part| percent_decode_str(part).decode_utf8().map_err(create_read_error));
        let (name, text) = match (name, text) {
            (Err(_), _) | (_, Err(_)) if may_be_unrelated => continue,
            (name, text) => (name?, text?),
        };
        let Some(index) = find_column(&name, columns) else {
            if is_below_root && !options.ignores_extra_columns {
                return Err(create_extra_column_error(&name, columns));
            }
            continue;
        };
        let is_repeated = values.iter().any(|(other_index, _)| *other_index == index);
        if stored_indexes.contains(&index) || is_repeated && may_be_unrelated {
            continue;
        }
        if may_be_unrelated {
            let message = format!(
                "the directory {} may supply column \"{name}\"; load that directory, or move the file out of it",
                directory.display()
            );
            return Err(Error::new(SqlState::BAD_COPY_FORMAT, message));
        }
        if is_repeated {
            let message = format!("column \"{name}\" appears more than once in the path");
            return Err(Error::new(SqlState::DUPLICATE_COLUMN, message));
        }
        let column = &columns[index];
        if is_below_root
            && child != path
            && child.file_name().is_some_and(|name| !name.as_encoded_bytes().contains(&b'='))
            && matches!(column.data_type, DataType::Text | DataType::Varchar(_))
            && options.named_column != Some(&column.name)
            && text != NULL_PARTITION
        {
            let message = format!(
                "the value of column \"{name}\" may continue in the directory below {}; write the slash as %2F, or load that directory by itself",
                directory.display()
            );
            return Err(Error::new(SqlState::BAD_COPY_FORMAT, message));
        }
        let value = match &*text {
            NULL_PARTITION => Ok(Value::Null),
            text => TextParser::new(options).parse_text(text, &column.name, &column.data_type),
        };
        values.push((index, check_value(value, column)?));
    }
    Ok(values)
}
