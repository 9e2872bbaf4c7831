//! Tables whose rows may expire or be dropped, and the check that no other row of them is lost.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_types::{NodeId, Result, SqlState};

use crate::clients::{Clients, History, Time};

pub const AUDITED_SCHEMA: &str = "
    CREATE TABLE events (number BIGINT, seen_at TIMESTAMPTZ)
        WITH (retention = '1 day', retention_column = 'seen_at');
    CREATE TABLE alarms (number BIGINT);
    CREATE TABLE samples (number BIGINT, value BIGINT);";
pub const INITIAL_RETENTION: Duration = Duration::from_secs(86_400);
/// These rows do not compress, so that a new replica stays incomplete for seconds on a slow link.
const SAMPLE_ROW_COUNT: i64 = 50_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    InsertEvent,
    InsertAlarm,
    LoadSamples,
    SetRetention(Option<Duration>),
    RecreateAlarms,
}

#[derive(Debug)]
pub struct ActionRecord {
    node: NodeId,
    action: Action,
    start_time: Time,
    acknowledgement_time: Option<Time>,
    is_refused: bool,
}

impl Clients {
    pub async fn run_action(&self, node: NodeId, action: Action) {
        if self.find_serving_node(node).is_none() {
            return;
        }
        let start_time = self.record_time();
        let record = ActionRecord {
            node,
            action,
            start_time,
            acknowledgement_time: None,
            is_refused: false,
        };
        let number = self.history.lock().actions.len();
        self.history.lock().actions.push(record);
        let text = match action {
            Action::InsertEvent => format!(
                "INSERT INTO events VALUES ({number}, \
                 TIMESTAMPTZ '1970-01-01 00:00:00+00' + INTERVAL '{} seconds')",
                (self.start_wall_time + start_time.elapsed).as_secs() + 1
            ),
            Action::InsertAlarm => format!("INSERT INTO alarms VALUES ({number})"),
            Action::LoadSamples => format!(
                "INSERT INTO samples \
                 SELECT {number}, i::bigint * i * 104729 % 1000000007 * 7919 * i % 999999999989 \
                 FROM generate_series(1, {SAMPLE_ROW_COUNT}) AS series (i)"
            ),
            Action::SetRetention(Some(period)) => format!(
                "ALTER TABLE events SET (retention = '{} seconds', retention_column = 'seen_at')",
                period.as_secs()
            ),
            Action::SetRetention(None) => "ALTER TABLE events RESET (retention)".to_owned(),
            Action::RecreateAlarms => {
                "DROP TABLE alarms; CREATE TABLE alarms (number BIGINT)".to_owned()
            }
        };
        let result = self.run_sql(node, &text).await.map(|result| result.map(drop));
        tracing::info!("action {number}: {action:?} on {node:?} from {start_time:?}: {result:?}");
        let end_time = self.record_time();
        let record = &mut self.history.lock().actions[number];
        match result {
            Some(Ok(())) => record.acknowledgement_time = Some(end_time),
            Some(Err(error)) => record.is_refused = error.state != SqlState::OUTCOME_UNKNOWN,
            None => {}
        }
    }

    /// Returns the row count of each insertion. It includes the rows that a `DROP` has kept.
    pub async fn count_audited_rows(&self, node: NodeId) -> Result<BTreeMap<usize, i64>> {
        let listing = "SELECT table_name FROM cutwise.tables \
                       WHERE table_name IN ('events', 'samples') OR table_name LIKE 'alarms%'";
        let names = self.cluster.run_sql(node, listing).await?.format_rows();
        let mut row_counts = BTreeMap::new();
        for name in names {
            let query = format!("SELECT number, count(*) FROM {name} GROUP BY 1");
            let rows = self.cluster.run_sql(node, &query).await?.rows;
            for row in rows.expect("a query returns rows").batch.to_rows() {
                let [number, count] = [0, 1].map(|index| row[index].as_integer().unwrap_or(-1));
                *row_counts.entry(number as usize).or_default() += count;
            }
        }
        Ok(row_counts)
    }
}

/// Checks `row_counts`, which were read before `end_time` and after every action had ended.
pub fn check_audited_rows(
    history: &History,
    row_counts: &BTreeMap<usize, i64>,
    end_time: Time,
) -> Result<(), String> {
    for (number, record) in history.actions.iter().enumerate() {
        let (expected_count, may_be_deleted) = match record.action {
            Action::InsertEvent => (1, may_have_expired(history, record, end_time)),
            Action::InsertAlarm => (1, may_be_dropped(history, record)),
            Action::LoadSamples => (SAMPLE_ROW_COUNT, false),
            Action::SetRetention(_) | Action::RecreateAlarms => continue,
        };
        let is_required = record.acknowledgement_time.is_some()
            && !may_be_deleted
            && !history.may_be_discarded(record.node, end_time);
        let is_valid = match row_counts.get(&number) {
            Some(&count) => count == expected_count && !record.is_refused,
            None => !is_required,
        };
        if !is_valid {
            let count = row_counts.get(&number).unwrap_or(&0);
            return Err(format!("the audit found {count} rows of action {number}: {record:?}"));
        }
    }
    Ok(())
}

fn may_be_dropped(history: &History, insertion: &ActionRecord) -> bool {
    history.actions.iter().any(|record| {
        record.action == Action::RecreateAlarms
            && !record.is_refused
            && record.acknowledgement_time.is_none_or(|time| time > insertion.start_time)
    })
}

/// Whether the row was older than some retention while that applied, by the clocks of two nodes.
fn may_have_expired(history: &History, insertion: &ActionRecord, end_time: Time) -> bool {
    let mut offsets: Vec<i64> = history.clock_offsets.values().map(|offset| offset.max).collect();
    offsets.sort_unstable();
    let skew = Duration::from_micros(offsets.iter().rev().nth(1).map_or(0, |&max| max as u64));
    let changes = history.actions.iter().filter_map(|record| match record.action {
        Action::SetRetention(period) if !record.is_refused => Some((period, record)),
        _ => None,
    });
    let retentions = changes.clone().filter_map(|(period, record)| {
        Some((period?, record.acknowledgement_time.unwrap_or(end_time).elapsed))
    });
    retentions.chain([(INITIAL_RETENTION, Duration::ZERO)]).any(|(period, commit_time)| {
        let successors = changes.clone().filter(|(_, next)| next.start_time.elapsed > commit_time);
        let replacement_time = successors.filter_map(|(_, next)| next.acknowledgement_time).min();
        replacement_time.unwrap_or(end_time).elapsed + skew > insertion.start_time.elapsed + period
    })
}
