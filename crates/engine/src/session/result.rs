//! What a statement returns.

use cutwise_sql::{CopyIn, OutputColumn};
use cutwise_types::{Batch, DataType, Error, Result, TimeZone, Value, format_value_in_zone};

use crate::CopyOut;
use crate::activity::SharedReservation;

/// The result of a statement, or the transfer that the client protocol must run before it calls
/// [`Session::finish_copy`](crate::Session::finish_copy).
pub enum Outcome {
    Complete(StatementResult),
    /// The rows follow through [`Session::copy_rows`](crate::Session::copy_rows).
    CopyIn(CopyIn),
    CopyOut(CopyOut),
}

#[derive(Clone, Debug)]
pub struct StatementResult {
    /// PostgreSQL's command tag, such as `INSERT 0 3`.
    pub tag: String,
    pub rows: Option<ResultSet>,
}

#[derive(Clone, Debug)]
pub struct ResultSet {
    pub columns: Vec<OutputColumn>,
    /// Is empty if the rows are spooled, which those of [`Session::run_sql`](crate::Session::run_sql)
    /// never are. [`Self::read_rows`] returns either kind.
    pub batch: Batch,
    pub(crate) spool: Option<crate::query::spool::SpoolView>,
    /// That of the session when the statement ran, which a commit may have reset since.
    pub time_zone: TimeZone,
    /// Whether a change was committed with the statement, which therefore must not fail any more.
    pub(crate) has_committed_changes: bool,
    /// The cursor that the rows were fetched from.
    pub(crate) cursor_name: Option<String>,
    /// Counts the rows against the memory limit while a slow client reads them.
    _reservation: Option<SharedReservation>,
}

impl Outcome {
    pub fn into_result(self) -> Result<StatementResult> {
        match self {
            Self::Complete(result) => Ok(result),
            _ => Err(Error::unsupported("COPY without a client connection")),
        }
    }
}

impl StatementResult {
    pub fn from_tag(tag: impl Into<String>) -> Self {
        Self { tag: tag.into(), rows: None }
    }

    pub(crate) fn from_selected_rows(rows: ResultSet) -> Self {
        Self { tag: format!("SELECT {}", rows.count_rows()), rows: Some(rows) }
    }

    /// Whether the statement closed every cursor, which includes the portals of the client protocol.
    pub fn closes_all_portals(&self) -> bool {
        matches!(&*self.tag, "CLOSE CURSOR ALL" | "DISCARD ALL")
    }

    /// Returns the rows as `psql --no-align` prints them, with `NULL` for a null value.
    pub fn format_rows(&self) -> Vec<String> {
        let format_row = |row: Vec<Option<String>>| {
            row.iter().map(|text| text.as_deref().unwrap_or("NULL")).collect::<Vec<_>>().join("|")
        };
        self.rows.iter().flat_map(ResultSet::to_text_rows).map(format_row).collect()
    }
}

impl ResultSet {
    pub(crate) fn new(
        columns: Vec<OutputColumn>,
        batch: Batch,
        reservation: SharedReservation,
    ) -> Self {
        Self {
            columns,
            batch,
            spool: None,
            time_zone: TimeZone::UTC,
            has_committed_changes: false,
            cursor_name: None,
            _reservation: Some(reservation),
        }
    }

    pub(crate) fn from_text_rows<const N: usize>(
        names: [&str; N],
        rows: impl IntoIterator<Item = [String; N]>,
    ) -> Self {
        let rows: Vec<_> = rows.into_iter().map(|row| row.map(Value::from)).collect();
        Self {
            columns: names
                .map(|name| OutputColumn { name: name.into(), data_type: DataType::Text })
                .into(),
            batch: Batch::from_rows(N, &rows),
            spool: None,
            time_zone: TimeZone::UTC,
            has_committed_changes: false,
            cursor_name: None,
            _reservation: None,
        }
    }

    pub fn discard_rows(&mut self) {
        (self.batch, self.spool, self._reservation) =
            (Batch::empty(self.columns.len()), None, None);
    }

    /// Returns each value in PostgreSQL's text format.
    pub fn to_text_rows(&self) -> Vec<Vec<Option<String>>> {
        let format_field = |(value, column): (&Value, &OutputColumn)| {
            (!value.is_null())
                .then(|| format_value_in_zone(value, &column.data_type, &self.time_zone))
        };
        let rows = self.batch.to_rows();
        rows.iter().map(|row| row.iter().zip(&self.columns).map(format_field).collect()).collect()
    }
}

/// Applies [`TimeZone::check_output`] to every value of `batch`.
pub(crate) fn check_local_times(
    batch: &Batch,
    columns: &[OutputColumn],
    zone: &TimeZone,
) -> Result<()> {
    if zone.has_full_history() {
        return Ok(());
    }
    for (values, OutputColumn { data_type, .. }) in batch.columns.iter().zip(columns) {
        if *data_type.get_element_type().unwrap_or(data_type) == DataType::TimestampTz {
            values.iter().try_for_each(|value| zone.check_output(&value, data_type))?;
        }
    }
    Ok(())
}
