//! Finds the header and the delimiter of a CSV file from the table's column names.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use cutwise_types::{ColumnSchema, Error, Result, SqlState};

use crate::column_match::{find_column, join_names, match_columns};
use crate::options::FileOptions;
use crate::record::{CsvDialect, Record};

const DELIMITERS: [u8; 4] = *b",;\t|";
const MAX_HEADER_LINE_NUMBER: usize = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FieldUse {
    Loaded,
    Ignored,
    /// Spreadsheets add such fields. They must stay empty.
    Unnamed,
}

pub struct CsvLayout {
    pub dialect: CsvDialect,
    /// The table's column index for each loaded field.
    pub column_indexes: Vec<usize>,
    pub field_uses: Vec<FieldUse>,
    /// Whether a space follows each delimiter of the header, and so is not part of a value.
    pub has_padding: bool,
    pub is_header_quoted: bool,
    /// The number of skipped lines above the header.
    pub title_line_count: usize,
    pub data_offset: usize,
    pub data_line_number: usize,
}

#[derive(Clone)]
struct HeaderCandidate {
    dialect: CsvDialect,
    names: Vec<String>,
    is_quoted: bool,
    end_offset: usize,
    line_number: usize,
    previous_line_count: usize,
}

impl HeaderCandidate {
    /// Orders lines by the number of distinct columns that they name, but a title of labels and
    /// values, such as `Station:,Oslo`, before all others. Returns `None` if it names no column.
    fn compute_rank(&self, columns: &[ColumnSchema]) -> Option<(bool, usize)> {
        let (mut column_indexes, mut has_only_labels, mut has_value) =
            (BTreeSet::new(), true, false);
        for name in self.names.iter().map(|name| name.trim()).filter(|name| !name.is_empty()) {
            let column_index = find_column(name, columns);
            column_indexes.extend(column_index);
            has_only_labels &= column_index.is_none() || name.ends_with(':');
            has_value |= !name.ends_with(':');
        }
        let is_title = has_only_labels && has_value;
        (!column_indexes.is_empty()).then_some((!is_title, column_indexes.len()))
    }

    /// Whether this is the first line and has nothing but exact column names, as in an export.
    fn is_exact(&self, columns: &[ColumnSchema]) -> bool {
        self.line_number == 1
            && self.names.iter().all(|name| columns.iter().any(|column| column.name == *name))
    }

    /// Finds a name that matches only without a delimiter at its end, or inside the only name.
    fn find_delimited_name(&self, columns: &[ColumnSchema]) -> Option<&str> {
        let delimiters = DELIMITERS.map(char::from);
        self.names.iter().map(|name| name.trim()).find(|name| {
            !self.is_quoted
                && find_column(name, columns).is_some_and(|index| columns[index].name != *name)
                && (name.trim_matches(delimiters) != *name
                    || self.names.len() == 1 && name.contains(delimiters))
        })
    }

    /// Whether this line may be the header, and `row` one of its rows: it is no title, fills as many
    /// fields, and names a column that `row` does not.
    fn may_precede_row(&self, row: &Self, columns: &[ColumnSchema]) -> bool {
        let list_columns = |line: &Self| -> BTreeSet<usize> {
            line.names.iter().filter_map(|name| find_column(name.trim(), columns)).collect()
        };
        self.line_number < row.line_number
            && self.dialect.delimiter == row.dialect.delimiter
            && self.names.len() == row.names.len()
            && self.names.iter().skip(1).all(|name| !name.trim().is_empty())
            && self.compute_rank(columns).is_some_and(|(is_header, _)| is_header)
            && !list_columns(self).is_subset(&list_columns(row))
    }
}

/// Takes the line and delimiter of the highest rank. Earlier lines are titles. A tie between lines
/// is an error, unless the file starts with nothing but exact column names, as an export does.
fn find_header(
    prefix: &[u8],
    columns: &[ColumnSchema],
    options: FileOptions,
) -> Result<HeaderCandidate> {
    let mut lines = list_candidates(prefix, options);
    // Names match without their punctuation, which includes the other delimiters.
    lines
        .sort_by_key(|line| (line.line_number, !line.is_exact(columns), Reverse(line.names.len())));
    let best_rank = lines.iter().filter_map(|line| line.compute_rank(columns)).max();
    let mut candidates =
        lines.iter().filter(|line| best_rank.is_some() && line.compute_rank(columns) == best_rank);
    let Some(header) = candidates.next() else {
        let message = format!(
            "none of the first {MAX_HEADER_LINE_NUMBER} lines is a header with the columns {}; add one, or pass --no-header",
            join_names(columns)
        );
        return Err(Error::new(SqlState::BAD_COPY_FORMAT, message));
    };
    let tie =
        candidates.find(|line| !header.is_exact(columns) && line.line_number != header.line_number);
    let is_earlier_header = |line: &&HeaderCandidate| {
        line.may_precede_row(header, columns)
            || line.is_exact(columns)
                && line.dialect.delimiter == b','
                && header.dialect.delimiter != b','
                && header.line_number > 1
    };
    if let Some(other) = tie.or_else(|| lines.iter().find(is_earlier_header)) {
        let message = format!(
            "lines {} and {} could both be the header; remove the title or repeated header, or move the row below line {MAX_HEADER_LINE_NUMBER}",
            header.line_number.min(other.line_number),
            header.line_number.max(other.line_number)
        );
        return Err(Error::new(SqlState::BAD_COPY_FORMAT, message));
    }
    if options.delimiter.is_none()
        && let Some(name) = header.find_delimited_name(columns)
    {
        let message = format!(
            "line {}: the name {name:?} may contain the delimiter; pass --delimiter",
            header.line_number
        );
        return Err(Error::new(SqlState::BAD_COPY_FORMAT, message));
    }
    Ok(header.clone())
}

pub fn detect_layout(
    prefix: &[u8],
    columns: &[ColumnSchema],
    options: FileOptions,
) -> Result<CsvLayout> {
    if options.is_headerless {
        let is_stored = |&index: &usize| options.named_column != Some(&columns[index].name);
        let column_indexes: Vec<usize> = (0..columns.len()).filter(is_stored).collect();
        return Ok(CsvLayout {
            dialect: CsvDialect::for_file(options.delimiter.unwrap_or(b',')),
            field_uses: vec![FieldUse::Loaded; column_indexes.len()],
            column_indexes,
            has_padding: false,
            is_header_quoted: false,
            title_line_count: 0,
            data_offset: 0,
            data_line_number: 1,
        });
    }
    if prefix.trim_ascii().is_empty() {
        return Err(Error::new(SqlState::BAD_COPY_FORMAT, "the file is empty"));
    }
    let header = find_header(prefix, columns, options)?;
    let names = header.names.iter().map(|name| name.trim());
    let classify_field = |(index, name): (usize, &str)| match find_column(name, columns) {
        // pandas and R write row labels first, without a name.
        _ if name.is_empty() && index == 0 && options.ignores_extra_columns => FieldUse::Ignored,
        _ if name.is_empty() => FieldUse::Unnamed,
        None if options.ignores_extra_columns => FieldUse::Ignored,
        _ => FieldUse::Loaded,
    };
    let field_uses: Vec<_> = names.clone().enumerate().map(classify_field).collect();
    let loaded_names = names
        .zip(&field_uses)
        .filter(|(_, field_use)| **field_use == FieldUse::Loaded)
        .map(|(name, _)| name);
    Ok(CsvLayout {
        dialect: header.dialect,
        column_indexes: match_columns(loaded_names, columns)
            .map_err(|error| error.add_context(format_args!("line {}", header.line_number)))?,
        field_uses,
        has_padding: header.names.len() > 1
            && header.names[1..].iter().all(|name| name.starts_with(' ')),
        is_header_quoted: header.is_quoted,
        title_line_count: header.previous_line_count,
        data_offset: header.end_offset,
        data_line_number: header.line_number + 1,
    })
}

fn list_candidates(prefix: &[u8], options: FileOptions) -> Vec<HeaderCandidate> {
    let delimiters = options.delimiter.map_or(DELIMITERS.to_vec(), |delimiter| vec![delimiter]);
    let mut candidates = Vec::new();
    let mut record = Record::default();
    for dialect in delimiters.into_iter().map(CsvDialect::for_file) {
        let (mut end_offset, mut line_number) = (0, 0);
        while line_number < MAX_HEADER_LINE_NUMBER
            && let Ok(Some(length)) = record.split_csv(&prefix[end_offset..], dialect, true)
        {
            end_offset += length;
            line_number += record.count_lines();
            let names = record
                .iter_fields()
                .map(|field| String::from_utf8_lossy(field.bytes).into())
                .collect();
            candidates.push(HeaderCandidate {
                dialect,
                names,
                is_quoted: record.iter_fields().all(|field| field.is_literal || field.is_blank()),
                end_offset,
                line_number,
                previous_line_count: line_number - record.count_lines(),
            });
        }
    }
    candidates
}
