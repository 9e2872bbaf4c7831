//! The options that resolve what a file leaves ambiguous.

#[derive(Clone, Copy, Debug, Default)]
pub struct FileOptions {
    /// The CSV delimiter. Detected from the header if `None`.
    pub delimiter: Option<u8>,
    /// Whether the CSV fields are the table's columns in order, with no header.
    pub is_headerless: bool,
    /// A column that a headerless file lacks, so that only a directory's name can supply it.
    pub named_column: Option<&'static str>,
    /// Whether a file may have columns that the table lacks.
    pub ignores_extra_columns: bool,
    /// Whether a CSV row of empty fields is a row of NULLs. Spreadsheets write such rows as padding. If
    /// `None`, it is skipped, or an error if the file has the form of an export.
    pub keeps_empty_rows: Option<bool>,
    pub decimal_separator: Option<DecimalSeparator>,
    pub date_order: Option<DateOrder>,
    /// Whether `""` in a CSV text column is NULL. If `None`, it is the empty string, or an error if
    /// the writer quotes every field.
    pub is_quoted_empty_null: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalSeparator {
    /// `1,234.5`
    Point,
    /// `1.234,5`
    Comma,
}

/// The meaning of a date that ends with its year.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateOrder {
    DayFirst,
    MonthFirst,
}
