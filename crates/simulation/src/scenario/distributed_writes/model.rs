//! Writes to several homes, whose effects name them, and the check of their history.
//!
//! Each home has [`ACCOUNT_COUNT`] accounts. A write appends its number to the *marks* of some, or
//! copies one account of each home. So an answer shows each write on each of its homes.

use std::collections::{BTreeMap, BTreeSet};

use cutwise_engine::StatementResult;
use cutwise_topology::Topology;
use cutwise_types::{NodeId, NodeSet, Result, SqlState};

use crate::clients::Time;

pub const ACCOUNT_COUNT: i64 = 3;
/// Accounts from this id on have expired. Writes change them, and answers leave them out.
pub const FIRST_EXPIRED_ID: i64 = 100;
pub const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS accounts (id BIGINT PRIMARY KEY, marks TEXT DEFAULT '', closed_at TIMESTAMP)
        WITH (retention = '1000 days', retention_column = 'closed_at');
    CREATE TABLE IF NOT EXISTS copies (number BIGINT, source TEXT, id BIGINT, marks TEXT)";
pub const QUERY: &str =
    "SELECT -1::bigint, cutwise_node, cutwise_node, id, marks FROM accounts WHERE id < 100
    UNION ALL SELECT number, cutwise_node, source, id, marks FROM copies";

#[derive(Clone, Debug)]
pub enum Change {
    /// One statement for all homes.
    MarkAll { id: i64, has_subquery: bool },
    /// One statement for each home, in a transaction block.
    MarkEach { id: i64, homes: NodeSet },
    /// Each copy goes to `target`, or stays on its home.
    Copy { id: i64, target: Option<NodeId> },
    /// Deletes the rows of an acknowledged `Copy`, and marks account 0 of `home`.
    Erase { copy_number: usize, home: NodeId },
    /// As `Copy`, into a table of its own.
    CreateTable { id: i64 },
}

#[derive(Debug)]
pub struct Write {
    pub change: Change,
    pub start_time: Time,
    /// `None` if the node crashed first.
    pub reply: Option<(Time, Result<()>)>,
}

pub struct Row {
    /// That of the write which copied the row. `None` for an account.
    number: Option<usize>,
    home: NodeId,
    source: NodeId,
    id: i64,
    marks: Vec<usize>,
}

pub struct Answer {
    pub start_time: Time,
    pub end_time: Time,
    /// Those that the query read.
    pub homes: NodeSet,
    pub rows: Vec<Row>,
}

#[derive(Default)]
pub struct History {
    /// Indexed by the number of the write.
    pub writes: Vec<Write>,
    /// In the order of their ends.
    pub answers: Vec<Answer>,
}

impl Change {
    pub fn list_statements(&self, number: usize, topology: &Topology) -> Vec<String> {
        let mark = format!("UPDATE accounts SET marks = marks || ' {number}' WHERE");
        let mark_home =
            |home, id| format!("{mark} cutwise_node = '{}' AND id = {id}", topology.get_name(home));
        let select = |home: &str, id| {
            format!(
                "SELECT {number}::bigint AS number, {home} AS cutwise_node, cutwise_node AS source, \
                 id, marks FROM accounts WHERE id = {id}"
            )
        };
        match *self {
            Self::MarkAll { id, has_subquery: false } => {
                vec![format!("{mark} id = {id} OR id >= {FIRST_EXPIRED_ID}")]
            }
            Self::MarkAll { id, has_subquery: true } => {
                vec![format!("{mark} id IN (SELECT max(id) FROM accounts WHERE id <= {id})")]
            }
            Self::MarkEach { id, ref homes } => {
                let updates = homes.iter().map(|home| mark_home(home, id));
                ["BEGIN".into()].into_iter().chain(updates).chain(["COMMIT".into()]).collect()
            }
            Self::Copy { id, target } => {
                let home = target.map(|home| format!("'{}'", topology.get_name(home)));
                let source = select(home.as_deref().unwrap_or("cutwise_node"), id);
                vec![format!(
                    "INSERT INTO copies (number, cutwise_node, source, id, marks) {source}"
                )]
            }
            Self::Erase { copy_number, home } => {
                vec![format!(
                    "DELETE FROM copies WHERE number = {copy_number}; {}",
                    mark_home(home, 0)
                )]
            }
            Self::CreateTable { id } => {
                vec![format!("CREATE TABLE copy_{number} AS {}", select("cutwise_node", id))]
            }
        }
    }

    fn marks_row(&self, row: &Row) -> bool {
        match *self {
            Self::MarkAll { id, .. } => row.id == id,
            Self::MarkEach { id, ref homes } => row.id == id && homes.contains(row.source),
            Self::Erase { home, .. } => row.id == 0 && row.source == home,
            Self::Copy { .. } | Self::CreateTable { .. } => false,
        }
    }
}

impl Write {
    pub fn get_acknowledgement_time(&self) -> Option<Time> {
        self.reply.as_ref().and_then(|(time, result)| result.is_ok().then_some(*time))
    }

    pub fn is_refused(&self) -> bool {
        matches!(&self.reply, Some((_, Err(error))) if error.state != SqlState::OUTCOME_UNKNOWN)
    }
}

/// `result` has the columns of [`QUERY`].
pub fn parse_rows(result: &StatementResult, topology: &Topology) -> Vec<Row> {
    let parse_row = |text: &String| {
        let fields = Vec::from_iter(text.split('|'));
        let [home, source] = [1, 2].map(|index| topology.find_node(fields[index]).expect("a node"));
        let marks =
            fields[4].split_whitespace().map(|mark| mark.parse().expect("a mark")).collect();
        Row {
            number: fields[0].parse().ok(),
            home,
            source,
            id: fields[3].parse().expect("an id"),
            marks,
        }
    };
    result.format_rows().iter().map(parse_row).collect()
}

impl History {
    /// `nodes` are all homes.
    pub fn check_answers(&self, nodes: &NodeSet) -> Result<(), String> {
        let mut read_times = BTreeMap::new();
        for answer in &self.answers {
            let snapshot = self.check_answer(answer, nodes, &read_times).map_err(|cause| {
                format!("the query from {:?} to {:?} {cause}", answer.start_time, answer.end_time)
            })?;
            snapshot
                .into_iter()
                .for_each(|number| _ = read_times.entry(number).or_insert(answer.end_time));
        }
        Ok(())
    }

    /// Returns the writes of the answer's snapshot.
    fn check_answer(
        &self,
        answer: &Answer,
        nodes: &NodeSet,
        read_times: &BTreeMap<usize, Time>,
    ) -> Result<BTreeSet<usize>, String> {
        let mut groups = BTreeMap::<Option<usize>, Vec<&Row>>::new();
        answer.rows.iter().for_each(|row| groups.entry(row.number).or_default().push(row));
        let accounts = groups.remove(&None).unwrap_or_default();
        let keys = BTreeSet::from_iter(accounts.iter().map(|row| (row.home, row.id)));
        if keys.len() != accounts.len() || keys.len() != answer.homes.len() * ACCOUNT_COUNT as usize
        {
            return Err(format!("has {} accounts, with the keys {keys:?}", accounts.len()));
        }
        let mut snapshot = self.check_marks(&accounts)?;
        let erased_numbers = BTreeSet::from_iter(snapshot.iter().filter_map(|&number| {
            let Change::Erase { copy_number, .. } = self.writes[number].change else { return None };
            Some(copy_number)
        }));
        let is_whole = answer.homes == *nodes;
        for (number, rows) in groups.into_iter().filter_map(|(number, rows)| Some((number?, rows)))
        {
            if erased_numbers.contains(&number) {
                return Err(format!("has half of a write: the erased copy {number} remains"));
            }
            if is_whole {
                self.check_copy(number, &rows, nodes)?;
            }
            snapshot.insert(number);
        }
        snapshot.extend(erased_numbers);
        let last_start_time = snapshot.last().map(|&number| self.writes[number].start_time);
        for (number, write) in self.writes.iter().enumerate() {
            let is_visible = accounts.iter().any(|row| write.change.marks_row(row))
                || is_whole && matches!(write.change, Change::Copy { .. });
            let violation = match write.get_acknowledgement_time() {
                _ if snapshot.contains(&number) && write.is_refused() => "holds refused write",
                _ if snapshot.contains(&number) || !is_visible => continue,
                Some(time) if time < answer.start_time => "lacks acknowledged write",
                Some(time) if Some(time) < last_start_time => "is not one snapshot: it lacks write",
                _ if read_times.get(&number).is_some_and(|&time| time < answer.start_time) => {
                    "lacks previously read write"
                }
                _ => continue,
            };
            return Err(format!("{violation} {number}: {write:?}"));
        }
        Ok(snapshot)
    }

    /// Checks `rows`, those of the copy `number`. They are a snapshot from the time of that write.
    pub fn check_copy(&self, number: usize, rows: &[&Row], nodes: &NodeSet) -> Result<(), String> {
        let write = &self.writes[number];
        let target = if let Change::Copy { target, .. } = write.change { target } else { None };
        if rows.len() != nodes.len()
            || NodeSet::from_iter(rows.iter().map(|row| row.source)) != *nodes
            || rows.iter().any(|row| row.home != target.unwrap_or(row.source))
        {
            return Err(format!("has half of a write: {} rows of {number}: {write:?}", rows.len()));
        }
        let snapshot =
            self.check_marks(rows).map_err(|cause| format!("has copy {number}, which {cause}"))?;
        let is_missing = |&(other_number, other): &(usize, &Write)| {
            other.get_acknowledgement_time().is_some_and(|time| time < write.start_time)
                && rows.iter().any(|row| other.change.marks_row(row))
                && !snapshot.contains(&other_number)
        };
        match self.writes.iter().enumerate().find(is_missing) {
            Some((other, _)) => {
                Err(format!("has copy {number}, which lacks acknowledged write {other}"))
            }
            None => Ok(()),
        }
    }

    /// Returns the writes that have marked `rows`. Each must have marked all of its own once, and any two
    /// in the same order.
    fn check_marks(&self, rows: &[&Row]) -> Result<BTreeSet<usize>, String> {
        let snapshot = BTreeSet::from_iter(rows.iter().flat_map(|row| row.marks.iter().copied()));
        for row in rows {
            let mut marks = row.marks.clone();
            marks.sort();
            let numbers = snapshot.iter().copied();
            let expected =
                Vec::from_iter(numbers.filter(|&each| self.writes[each].change.marks_row(row)));
            if marks != expected {
                let (id, home) = (row.id, row.source);
                return Err(format!(
                    "has half of a write: account {id} of {home:?} has {marks:?}, expected {expected:?}"
                ));
            }
            let list_common = |first: &Row, second: &Row| {
                Vec::from_iter(
                    first.marks.iter().copied().filter(|mark| second.marks.contains(mark)),
                )
            };
            if rows.iter().any(|other| list_common(row, other) != list_common(other, row)) {
                return Err(format!("has writes in two orders: {:?}", row.marks));
            }
        }
        Ok(snapshot)
    }
}
