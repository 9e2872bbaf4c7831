//! Cursors. `DECLARE` runs the query and keeps its rows, so a cursor holds nothing on other nodes.

use std::collections::BTreeMap;
use std::ops::Range;

use cutwise_sql::{FetchDirection, OutputColumn, Query};
use cutwise_types::{Error, Result, SqlState};

use crate::{ResultSet, Session, StatementResult};

const MAX_CURSOR_COUNT: usize = 64;

#[derive(Clone)]
pub struct Cursor {
    pub rows: ResultSet,
    /// The number of the current row. Zero is before the first one.
    position: i64,
    /// Whether the cursor outlives a commit.
    is_holdable: bool,
    /// The id of the latest savepoint at the declaration, or `None` once that is committed.
    savepoint_id: Option<u64>,
}

impl Cursor {
    /// Returns the indexes of the rows that `direction` selects.
    fn move_position(&mut self, direction: FetchDirection) -> Range<usize> {
        let (start, end) = (self.position, self.rows.count_rows() as i64 + 1);
        let target = match direction {
            FetchDirection::Forward(count) | FetchDirection::Relative(count) => {
                start.saturating_add(count)
            }
            FetchDirection::Absolute(number @ 0..) => number,
            FetchDirection::Absolute(number) => end + number,
        };
        self.position = target.clamp(0, end);
        let (first, last) = match direction {
            FetchDirection::Forward(1..) => (start + 1, self.position),
            FetchDirection::Forward(..=-1) => (self.position, start - 1),
            _ => (self.position, self.position),
        };
        let range_end = last.clamp(0, end - 1) as usize;
        range_end.min(first.max(1) as usize - 1)..range_end
    }
}

impl Session {
    pub(crate) async fn declare_cursor(
        &mut self,
        name: String,
        query: Query,
        is_holdable: bool,
    ) -> Result<StatementResult> {
        if self.cursors.contains_key(&name) {
            return Err(Error::new(
                SqlState::DUPLICATE_PORTAL,
                format!("cursor \"{name}\" already exists"),
            ));
        }
        if self.cursors.len() == MAX_CURSOR_COUNT {
            let message = format!("a connection may have at most {MAX_CURSOR_COUNT} cursors");
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
        }
        let rows = self.run_client_query(query).await?;
        let savepoint_id = Some(self.latest_savepoint_id);
        self.cursors.insert(name, Cursor { rows, position: 0, is_holdable, savepoint_id });
        Ok(StatementResult::from_tag("DECLARE CURSOR"))
    }

    pub(crate) async fn fetch_rows(
        &mut self,
        name: &str,
        direction: FetchDirection,
        returns_rows: bool,
    ) -> Result<StatementResult> {
        let cursor = self.cursors.get_mut(name).ok_or_else(|| create_missing_cursor_error(name))?;
        let indexes = cursor.move_position(direction);
        if !returns_rows {
            return Ok(StatementResult::from_tag(format!("MOVE {}", indexes.len())));
        }
        let (mut rows, is_reversed) =
            (cursor.rows.clone(), matches!(direction, FetchDirection::Forward(..=-1)));
        if let Some(view) = &mut rows.spool {
            *view = view.select_rows(indexes.clone(), is_reversed);
            self.check_spooled_times(&rows).await?;
        } else {
            let mut indexes = Vec::from_iter(indexes.clone().map(|index| index as u32));
            if is_reversed {
                indexes.reverse();
            }
            rows = self.hold_rows(rows.columns, rows.batch.take(&indexes))?;
        }
        rows.cursor_name = Some(name.to_owned());
        Ok(StatementResult { tag: format!("FETCH {}", indexes.len()), rows: Some(rows) })
    }

    /// Closes the cursor `name`, or all cursors if it is `None`.
    pub(crate) fn close_cursors(&mut self, name: Option<&str>) -> Result<StatementResult> {
        let Some(name) = name else {
            self.cursors.clear();
            return Ok(StatementResult::from_tag("CLOSE CURSOR ALL"));
        };
        self.cursors.remove(name).ok_or_else(|| create_missing_cursor_error(name))?;
        Ok(StatementResult::from_tag("CLOSE CURSOR"))
    }

    pub fn get_cursor_columns(&self, name: &str) -> Option<&[OutputColumn]> {
        Some(&self.cursors.get(name)?.rows.columns)
    }

    /// Moves each open cursor back to its position in `earlier_cursors`, so that a failed `FETCH`
    /// skips no rows.
    pub(crate) fn restore_cursor_positions(&mut self, earlier_cursors: &BTreeMap<String, Cursor>) {
        for (name, cursor) in &mut self.cursors {
            if let Some(earlier) = earlier_cursors.get(name) {
                cursor.position = earlier.position;
            }
        }
    }

    pub(crate) fn has_uncommitted_holdable_cursor(&self) -> bool {
        self.cursors.values().any(|cursor| cursor.is_holdable && cursor.savepoint_id.is_some())
    }

    pub(crate) fn commit_cursors(&mut self) {
        self.cursors.retain(|_, cursor| cursor.is_holdable);
        self.cursors.values_mut().for_each(|cursor| cursor.savepoint_id = None);
    }

    /// Closes the uncommitted cursors that were declared after the savepoint `savepoint_id`.
    pub(crate) fn roll_back_cursors(&mut self, savepoint_id: u64) {
        self.cursors.retain(|_, cursor| cursor.savepoint_id < Some(savepoint_id));
    }
}

pub fn create_missing_cursor_error(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_PORTAL, format!("cursor \"{name}\" does not exist"))
}
