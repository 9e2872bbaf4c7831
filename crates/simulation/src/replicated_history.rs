//! The statements on a replicated table, and their check against the promises.
//!
//! Each write inserts its number into the replicated `ledger`, the fragmented `marks`, or both. So
//! an answer names its snapshot.

use std::collections::BTreeSet;

use cutwise_types::{Error, NodeId, Result, SqlState};

use crate::clients::Time;

pub const SCHEMA: &str = "
    CREATE TABLE ledger (number BIGINT PRIMARY KEY, total BIGINT, padding TEXT) WITH (distribution = 'replicated');
    INSERT INTO ledger VALUES (-1, 0, '');
    CREATE TABLE marks (number BIGINT)";
pub const LEDGER_QUERY: &str = "SELECT 0 AS tag, number, total FROM ledger";
/// Every node joins its marks with its own copy of the ledger.
pub const GRID_QUERY: &str = "SELECT 0, number, total FROM ledger
    UNION ALL SELECT 1, number, 0 FROM marks
    UNION ALL SELECT 2, marks.number, count(*) FROM marks, ledger GROUP BY marks.number";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WriteKind {
    Ledger,
    /// Its file is too large for the request that announces it.
    LargeLedger,
    /// Also adds 1 to the total of row -1.
    Increment,
    Marks,
    Both,
    /// Adds a column in the transaction of the row.
    AddColumn,
    /// Copies the ledger into a new table of its name.
    Rebuild,
}

impl WriteKind {
    pub fn list_statements(self, number: usize) -> Vec<String> {
        let insert_padded = |padding| {
            format!("INSERT INTO ledger (number, total, padding) VALUES ({number}, 0, {padding})")
        };
        let (ledger, marks) = (insert_padded("''"), format!("INSERT INTO marks VALUES ({number})"));
        match self {
            Self::Ledger => vec![ledger],
            Self::LargeLedger => vec![insert_padded(
                "(SELECT string_agg((i * i * i % 99991)::text, '') FROM generate_series(1::bigint, 9000) AS i)",
            )],
            Self::Increment => vec!["UPDATE ledger SET total = total + 1 WHERE number = -1".into(), ledger],
            Self::Marks => vec![marks],
            Self::Both => vec![marks, ledger],
            Self::AddColumn => vec![format!("ALTER TABLE ledger ADD COLUMN extra_{number} TEXT"), ledger],
            Self::Rebuild => vec![
                "ALTER TABLE ledger RENAME TO old_ledger".into(),
                "CREATE TABLE ledger WITH (distribution = 'replicated') AS SELECT number, total, padding FROM old_ledger".into(),
                "ALTER TABLE ledger ADD PRIMARY KEY (number)".into(),
                "DROP TABLE old_ledger".into(),
                ledger,
            ],
        }
    }
}

#[derive(Debug)]
pub struct WriteRecord {
    pub node: NodeId,
    pub kind: WriteKind,
    pub start_time: Time,
    /// `None` if the node crashed first.
    pub reply: Option<(Time, Result<()>)>,
}

#[derive(Debug)]
pub struct QueryRecord {
    pub node: NodeId,
    pub reads_marks: bool,
    pub start_time: Time,
    pub end_time: Time,
    pub result: Result<Vec<[i64; 3]>>,
}

#[derive(Debug, Default)]
pub struct ReplicatedHistory {
    /// Indexed by the number of the write.
    pub writes: Vec<WriteRecord>,
    /// In the order of their ends.
    pub queries: Vec<QueryRecord>,
}

impl WriteRecord {
    fn get_acknowledgement_time(&self) -> Option<Time> {
        self.reply.as_ref().and_then(|(time, result)| result.is_ok().then_some(*time))
    }

    fn get_error(&self) -> Option<&Error> {
        self.reply.as_ref()?.1.as_ref().err()
    }
}

impl ReplicatedHistory {
    pub fn check_promises(&self) -> Result<(), String> {
        let mut read_times: Vec<Option<Time>> = vec![None; self.writes.len()];
        for query in &self.queries {
            let QueryRecord { node, start_time, end_time, .. } = query;
            let snapshot = match &query.result {
                Ok(rows) => self.check_rows(query, rows).and_then(|snapshot| {
                    self.check_snapshot(query, &snapshot, &read_times).map(|()| snapshot)
                }),
                Err(error) if error.state == SqlState::UNAVAILABLE => continue,
                // A transaction's snapshot precedes a rebuild, or was taken without a quorum.
                Err(error) if error.state == SqlState::SNAPSHOT_TOO_OLD => continue,
                Err(error) => Err(format!("failed with {:?}: {error}", error.state)),
            };
            let describe_failure = |cause| {
                format!("the ledger query on {node:?} from {start_time:?} to {end_time:?} {cause}")
            };
            for number in snapshot.map_err(describe_failure)? {
                read_times[number].get_or_insert(*end_time);
            }
        }
        let expected_states = [
            SqlState::UNAVAILABLE,
            SqlState::OUTCOME_UNKNOWN,
            SqlState::SERIALIZATION_FAILURE,
            SqlState::DISK_FULL,
            SqlState::IO_ERROR,
        ];
        let is_unexpected = |write: &&WriteRecord| {
            write.get_error().is_some_and(|error| !expected_states.contains(&error.state))
        };
        let write = self.writes.iter().find(is_unexpected);
        write.map_or(Ok(()), |write| Err(format!("unexpected error: {write:?}")))
    }

    /// Checks that `rows` equal the answer over the writes that they name, and returns those.
    fn check_rows(
        &self,
        query: &QueryRecord,
        rows: &[[i64; 3]],
    ) -> Result<BTreeSet<usize>, String> {
        let snapshot =
            BTreeSet::from_iter(rows.iter().filter_map(|row| usize::try_from(row[1]).ok()));
        let mut kinds = Vec::new();
        for &number in &snapshot {
            let is_possible = |write: &&WriteRecord| {
                write.start_time < query.end_time
                    && write
                        .get_error()
                        .is_none_or(|error| error.state == SqlState::OUTCOME_UNKNOWN)
            };
            let write = self.writes.get(number).filter(is_possible);
            let write =
                write.ok_or_else(|| format!("holds write {number}, which it cannot have read"))?;
            kinds.push((number as i64, write.kind));
        }
        let total = kinds.iter().filter(|(_, kind)| *kind == WriteKind::Increment).count();
        let ledger = kinds.iter().filter(|(_, kind)| *kind != WriteKind::Marks);
        let mut expected = Vec::from_iter(ledger.map(|&(number, _)| [0, number, 0]));
        expected.push([0, -1, total as i64]);
        let ledger_row_count = expected.len() as i64;
        for &(number, kind) in kinds.iter().filter(|_| query.reads_marks) {
            if matches!(kind, WriteKind::Marks | WriteKind::Both) {
                expected.extend([[1, number, 0], [2, number, ledger_row_count]]);
            }
        }
        let mut answer = rows.to_vec();
        answer.sort();
        expected.sort();
        match answer == expected {
            true => Ok(snapshot),
            false => Err(format!("has a wrong answer: {answer:?}, expected {expected:?}")),
        }
    }

    /// Checks that nothing obliged the query to read a write that it left out.
    fn check_snapshot(
        &self,
        query: &QueryRecord,
        snapshot: &BTreeSet<usize>,
        read_times: &[Option<Time>],
    ) -> Result<(), String> {
        let last_start_time = snapshot.last().map(|&number| self.writes[number].start_time);
        for (number, write) in self.writes.iter().enumerate() {
            let violation = match write.get_acknowledgement_time() {
                _ if snapshot.contains(&number) => continue,
                _ if write.kind == WriteKind::Marks && !query.reads_marks => continue,
                Some(time) if time < query.start_time => "lacks acknowledged write",
                Some(time) if Some(time) < last_start_time => {
                    "is not one snapshot: it holds a write that began after the acknowledgement of absent write"
                }
                _ if read_times[number].is_some_and(|time| time < query.start_time) => {
                    "lacks previously read write"
                }
                _ => continue,
            };
            return Err(format!("{violation} {number} on {:?}: {write:?}", write.node));
        }
        Ok(())
    }
}
