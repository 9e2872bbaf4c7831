//! Checks a history against the promises.

use std::collections::BTreeSet;

use cutwise_types::{NodeSet, SqlState};

use crate::clients::{History, QueryRecord, Time, WriteRecord};
use crate::model::{Database, QueryShape, Row, WRITE_ROW_TAG};

pub fn check_history(history: &History) -> Result<(), String> {
    // When a finished query first held each write. The queries are in the order of their ends.
    let mut read_times: Vec<Option<Time>> = vec![None; history.writes.len()];
    for query in &history.queries {
        let QueryRecord { node, shape, start_time, end_time, .. } = query;
        let check_answer = |rows: &[Row]| {
            let snapshot = check_rows(history, query, rows)?;
            check_snapshot(history, query, &snapshot, &read_times).map(|()| snapshot)
        };
        let snapshot = match &query.result {
            Ok(rows) => check_answer(rows),
            Err(error) if error.state == SqlState::UNAVAILABLE => continue,
            Err(error) => Err(format!("failed with {:?}: {error}", error.state)),
        }
        .map_err(|cause| {
            format!("{shape:?} on {node:?} from {start_time:?} to {end_time:?} {cause}")
        })?;
        for number in snapshot {
            read_times[number].get_or_insert(*end_time);
        }
    }
    history.writes.iter().try_for_each(|write| match &write.reply {
        Some((_, Err(error)))
            if error.state == SqlState::SERIALIZATION_FAILURE
                && history.has_added_node
                && error.message.contains("a node was added") =>
        {
            Ok(())
        }
        Some((_, Err(error))) if !is_expected_write_error(error.state) => {
            Err(format!("unexpected error: {write:?}"))
        }
        _ => Ok(()),
    })
}

fn is_expected_write_error(state: SqlState) -> bool {
    [SqlState::UNAVAILABLE, SqlState::OUTCOME_UNKNOWN, SqlState::DISK_FULL, SqlState::IO_ERROR]
        .contains(&state)
}

/// Checks that `rows` equal the model's answer over the writes that they name, and returns those.
fn check_rows(
    history: &History,
    query: &QueryRecord,
    rows: &[Row],
) -> Result<BTreeSet<usize>, String> {
    let (write_rows, mut answer): (Vec<Row>, Vec<Row>) =
        rows.iter().partition(|row| row[0] == WRITE_ROW_TAG);
    let snapshot: BTreeSet<usize> = write_rows.iter().map(|row| row[1] as usize).collect();
    if snapshot.len() != write_rows.len() {
        return Err("has a wrong answer: it holds a write twice".to_owned());
    }
    let mut database = Database::default();
    for &number in &snapshot {
        let is_possible = |write: &&WriteRecord| {
            !write.is_refused()
                && write.start_time < query.end_time
                && is_in_scope(query, number, write)
        };
        let write = history.writes.get(number).filter(is_possible);
        let write =
            write.ok_or_else(|| format!("holds write {number}, which it cannot have read"))?;
        database.apply_change(write.writer, write.change);
    }
    answer.sort();
    let expected = database.evaluate_query(query.shape);
    if answer != expected {
        return Err(format!("has a wrong answer: {answer:?}, expected {expected:?}"));
    }
    Ok(snapshot)
}

/// Checks that nothing obliged the query to read a write that it left out.
fn check_snapshot(
    history: &History,
    query: &QueryRecord,
    snapshot: &BTreeSet<usize>,
    read_times: &[Option<Time>],
) -> Result<(), String> {
    let lost_disks = history.list_disks_lost_by_force(query.end_time);
    let removed_nodes = history.forcibly_removed_nodes.iter();
    let removed_nodes =
        removed_nodes.filter(|&home| history.may_be_discarded(home, query.end_time));
    if !query.warned_homes.is_subset(&lost_disks.union(&removed_nodes.collect())) {
        return Err(format!("warns of {:?} without their forced recovery", query.warned_homes));
    }
    let last_start_time = snapshot.last().map(|&number| history.writes[number].start_time);
    for (number, write) in history.writes.iter().enumerate() {
        if snapshot.contains(&number)
            || !is_in_scope(query, number, write)
            || query.warned_homes.contains(write.node)
                && history.restoration_time.is_none_or(|time| query.start_time < time)
                && !has_surviving_copy(history, write, &lost_disks)
            || history.may_be_discarded(write.node, query.end_time)
            || history
                .rollbacks
                .iter()
                .any(|rollback| rollback.hides_write(number, write.node, query.end_time))
        {
            continue;
        }
        let violation = match write.get_acknowledgement_time() {
            Some(time) if time < query.start_time => "lacks acknowledged write",
            Some(time) if Some(time) < last_start_time => {
                "is not one snapshot: it holds a write that began after the acknowledgement of absent write"
            }
            _ if read_times[number].is_some_and(|time| time < query.start_time) => {
                "lacks previously read write"
            }
            _ => continue,
        };
        let warned_homes = &query.warned_homes;
        return Err(format!("{violation} {number}: {write:?}; it warns of {warned_homes:?}"));
    }
    Ok(())
}

/// Whether `write` is known to have reached a disk other than `lost_disks`.
fn has_surviving_copy(history: &History, write: &WriteRecord, lost_disks: &NodeSet) -> bool {
    history.complete_copies.get(&write.node).is_some_and(|(completion_time, nodes)| {
        write.get_acknowledgement_time().is_some_and(|time| time < *completion_time)
            && !nodes.is_subset(lost_disks)
    })
}

fn is_in_scope(query: &QueryRecord, number: usize, write: &WriteRecord) -> bool {
    match query.shape {
        QueryShape::OneHome(home) => write.node == home,
        QueryShape::Windows { windows, .. } => {
            windows.iter().any(|&(start, end)| (start..end).contains(&number))
        }
        _ => !query.is_local || write.node == query.node,
    }
}
