//! Interleaves DDL with open transactions, bulk loads, concurrent writers and crashes. After each
//! round, every column of every table must agree with some serial order of the round's requests.

use std::collections::BTreeSet;
use std::time::Duration;

use cutwise_engine::{Session, TestCluster};
use cutwise_types::{Error, NodeId, Result, SqlState, combine_hashes};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::concurrent_ddl::copy_wide_rows;
use crate::ddl_model::{Action, BULK_ROW_COUNT, Contents, Database, Effect, Name, Operation};
use crate::harness::build_ring;

const CLIENT_NODES: [NodeId; 4] = [NodeId(0), NodeId(0), NodeId(1), NodeId(2)];
const TABLE_NAMES: [Name; 2] = ["a", "b"];
const COLUMN_NAMES: [Name; 3] = ["x", "y", "z"];
const ROUND_COUNT: usize = 60;

#[derive(Clone, Debug)]
struct Request {
    client: usize,
    operations: Vec<Operation>,
    is_commit: bool,
}

/// A state that agrees with the history so far.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    database: Database,
    uncommitted_effects: [Vec<Effect>; CLIENT_NODES.len()],
}

impl State {
    /// Returns the state after `request` succeeds, if it may, and whether the transaction is valid.
    fn apply_request(&self, request: &Request) -> Option<(Self, bool)> {
        let mut next = self.clone();
        let effects = &mut next.uncommitted_effects[request.client];
        for &operation in &request.operations {
            effects.extend(self.database.apply_effects(effects).0.resolve_names(operation)?);
        }
        let (database, is_valid) = self.database.apply_effects(effects);
        if request.is_commit {
            effects.clear();
            next.database = database;
        }
        (is_valid || !request.is_commit).then_some((next, is_valid))
    }

    /// Adds the states after each order of `outcomes` that explains them.
    fn collect_successors(&self, outcomes: &[Outcome], successors: &mut BTreeSet<Self>) {
        successors.extend(outcomes.is_empty().then(|| self.clone()));
        for (index, outcome) in outcomes.iter().enumerate() {
            let applied = self.apply_request(&outcome.request);
            let is_valid = applied.as_ref().is_some_and(|&(_, is_valid)| is_valid);
            let mut aborted = self.clone();
            aborted.uncommitted_effects[outcome.request.client].clear();
            let applied = applied.map(|(state, _)| state);
            let states = match &outcome.result {
                Ok(()) => [applied, None],
                Err(error) if error.state == SqlState::OUTCOME_UNKNOWN => {
                    [applied.filter(|_| outcome.request.is_commit), Some(aborted)]
                }
                Err(_) => [None, (outcome.may_conflict || !is_valid).then_some(aborted)],
            };
            let remaining = [&outcomes[..index], &outcomes[index + 1..]].concat();
            for state in states.into_iter().flatten() {
                state.collect_successors(&remaining, successors);
            }
        }
    }
}

#[derive(Clone, Debug)]
struct Outcome {
    request: Request,
    result: Result<()>,
    /// Whether the request may fail although the model accepts it.
    may_conflict: bool,
}

struct Client {
    session: Session,
    is_in_block: bool,
    must_commit: bool,
    /// Set once another client commits during the block, or a load makes a table unreadable in it.
    may_conflict: bool,
}

impl Client {
    fn connect(cluster: &TestCluster, index: usize) -> Self {
        let session = cluster.open_session(CLIENT_NODES[index]);
        Self { session, is_in_block: false, must_commit: false, may_conflict: false }
    }

    async fn run_request(&mut self, request: &Request) -> Result<()> {
        if !self.is_in_block && !request.is_commit {
            self.session.run_sql("BEGIN").await?;
        }
        self.is_in_block = !request.is_commit;
        match request.operations[..] {
            [] => self.session.run_sql("COMMIT").await.map(drop),
            [load @ Operation { action: Action::Load, id, .. }] => {
                self.may_conflict = true;
                let ids = Vec::from_iter(id..id + BULK_ROW_COUNT);
                let is_copied = copy_wide_rows(&mut self.session, &load.format_sql(), &ids).await;
                is_copied.then_some(()).ok_or_else(|| Error::unsupported("this COPY"))
            }
            _ => self.session.run_sql(&format_request(request)).await.map(drop),
        }
    }
}

fn format_request(request: &Request) -> String {
    Vec::from_iter(request.operations.iter().map(Operation::format_sql)).join("; ")
}

struct Generator {
    seed: u64,
    draw_count: u64,
    has_loaded: bool,
}

impl Generator {
    fn draw_below(&mut self, limit: usize) -> usize {
        self.draw_count += 1;
        (combine_hashes(self.seed, self.draw_count) >> 32) as usize % limit
    }

    fn choose_item<T: Copy>(&mut self, items: &[T]) -> Option<T> {
        items.get(self.draw_below(items.len().max(1))).copied()
    }

    /// A request of several statements runs alone, because others could commit between them.
    fn generate_request(
        &mut self,
        state: &State,
        index: usize,
        client: &mut Client,
        is_alone: bool,
    ) -> Request {
        use Action::*;
        let mut request = Request { client: index, operations: Vec::new(), is_commit: true };
        if client.is_in_block && (client.must_commit || self.draw_below(4) == 0) {
            return request;
        }
        request.is_commit = !client.is_in_block && self.draw_below(5) < 3;
        let database = state.database.apply_effects(&state.uncommitted_effects[index]).0;
        let table_index = usize::from(self.draw_below(4) == 0);
        let (name, other_name) = (TABLE_NAMES[table_index], TABLE_NAMES[1 - table_index]);
        let home = CLIENT_NODES[index];
        let id = self.draw_count as i64 * 1000;
        let mut operation = Operation { id, action: CreateTable, table: name, column: "x", home };
        let Some((_, table)) = database.find_table(name) else {
            return Request { operations: vec![operation], ..request };
        };
        let columns = Vec::from_iter(table.columns.iter().map(|column| column.1));
        let unused_names = COLUMN_NAMES.into_iter().filter(|name| !columns.contains(name));
        let unused_name = self.choose_item(&Vec::from_iter(unused_names)).unwrap_or("x");
        let column = self.choose_item(&columns).max(self.choose_item(&columns)).unwrap_or("x");
        let rows = table.rows.iter().filter(|(_, row)| request.is_commit || row.home == home);
        let rows = Vec::from_iter(rows.map(|(&id, row)| (id, row.home)).take(3));
        let (row_id, row_home) = self.choose_item(&rows).unwrap_or((0, home));
        let slot = self.draw_below(12) as i64;
        operation.column = column;
        let build =
            |offset: i64, action, table| Operation { id: id + offset, action, table, ..operation };
        request.operations = match self.draw_below(if is_alone { 27 } else { 22 }) {
            0..=1 => vec![Operation { column: unused_name, ..build(0, AddColumn, name) }],
            2 if columns.len() > 1 => vec![build(0, DropColumn, name)],
            3 => vec![build(0, RenameColumn(unused_name), name)],
            4 => vec![build(0, RenameTable(other_name), name)],
            5 => vec![build(0, AddKey, name)],
            6 => vec![build(0, DropTableIfExists, other_name)],
            7..=11 => vec![Operation { home: row_home, ..build(0, Update { row_id }, name) }],
            12 => vec![Operation { home: row_home, ..build(0, Delete { row_id }, name) }],
            13..=15 if table.has_key => vec![build(0, Upsert { slot }, name)],
            13 | 16 => vec![build(0, BulkInsert, name)],
            22 => vec![
                build(0, DropTableIfExists, name),
                build(1, CreateTable, name),
                build(2, Insert { slot }, name),
            ],
            23..=24 => vec![
                build(0, RenameTable("former"), name),
                build(1, CreateTable, name),
                build(2, CopyFrom("former"), name),
                build(3, DropTableIfExists, "former"),
            ],
            25..=26 => {
                vec![build(0, CopyFrom(other_name), name), build(1, DropTableIfExists, other_name)]
            }
            _ => vec![build(0, Insert { slot }, name)],
        };
        client.must_commit = request.operations.len() > 1;
        // A load is slow, so every fourth seed has one. It is followed by the rows of a new column.
        let is_loading = state.uncommitted_effects[index].iter().any(Effect::is_load);
        if is_loading && is_alone && !columns.contains(&unused_name) {
            let operations = [build(0, AddColumn, name), build(1, BulkInsert, name)];
            request.operations = operations.map(|o| Operation { column: unused_name, ..o }).into();
        } else if !self.has_loaded && !client.is_in_block && !request.is_commit && !table.has_key {
            (self.has_loaded, client.must_commit) = (true, false);
            request.operations = vec![build(0, Load, name)];
        }
        request
    }
}

async fn read_contents(cluster: &TestCluster) -> Contents {
    let (mut session, mut contents) = (cluster.open_session(NodeId(3)), Contents::new());
    for table in TABLE_NAMES {
        let rows = match session.run_sql(&format!("SELECT * FROM {table} LIMIT 0")).await {
            Err(error) if error.state == SqlState::UNDEFINED_TABLE => continue,
            result => result.unwrap().rows.unwrap(),
        };
        let names = Vec::from_iter(rows.columns.iter().map(|column| column.name.to_string()));
        let list = names.join(", ").replace("body", "length(body)");
        let query = format!("SELECT cutwise_node, {list} FROM {table}");
        let mut rows = session.run_sql(&query).await.unwrap().format_rows();
        rows.sort();
        contents.insert(table, (names, rows));
    }
    contents
}

/// Runs the `requests` of the `clients`, each after its delay. `crash` stops a node after a delay.
async fn run_round(
    cluster: &TestCluster,
    clients: &mut [Client],
    requests: &[(Request, Duration)],
    crash: Option<(NodeId, Duration)>,
) -> Vec<Outcome> {
    let runs = clients.iter_mut().enumerate().filter_map(|(index, client)| {
        let (request, delay) = requests.iter().find(|(request, _)| request.client == index)?;
        let own_crash = crash.filter(|&(node, _)| node == CLIENT_NODES[index]);
        Some(async move {
            let run = async {
                sleep(*delay).await;
                client.run_request(request).await
            };
            let result = match own_crash {
                Some((_, delay)) => timeout(delay, run).await.unwrap_or_else(|_| {
                    Err(Error::new(SqlState::OUTCOME_UNKNOWN, "the node crashed"))
                }),
                None => timeout(Duration::from_secs(120), run).await.expect("a request hangs"),
            };
            let may_conflict = client.may_conflict || requests.len() > 1 || crash.is_some();
            Outcome { request: request.clone(), result, may_conflict }
        })
    });
    let restart = async {
        if let Some((node, delay)) = crash {
            sleep(delay + Duration::from_millis(1)).await;
            cluster.start_node(node).await.unwrap();
            cluster.wait_until_ready().await;
            sleep(Duration::from_secs(10)).await;
        }
    };
    tokio::join!(join_all(runs), restart).0
}

/// Returns the number of committed transactions.
async fn check_history(seed: u64) -> usize {
    let cluster = TestCluster::start(build_ring(), "", seed).await.unwrap();
    let mut generator = Generator { seed, draw_count: 0, has_loaded: !seed.is_multiple_of(4) };
    let mut clients = Vec::from_iter((0..CLIENT_NODES.len()).map(|i| Client::connect(&cluster, i)));
    let (mut states, mut log) = (BTreeSet::from([State::default()]), String::new());
    let mut commit_count = 0;
    for round in 0..ROUND_COUNT {
        let draw_count = [1, 1, 2, 3][generator.draw_below(4)];
        let indexes = BTreeSet::from_iter((0..draw_count).map(|_| generator.draw_below(4)));
        let mut requests = Vec::new();
        for &index in &indexes {
            let (state, is_alone) = (states.first().unwrap(), indexes.len() == 1);
            let request = generator.generate_request(state, index, &mut clients[index], is_alone);
            let delay = generator.draw_below(if is_alone { 1 } else { 100 });
            requests.push((request, Duration::from_millis(delay as u64)));
        }
        let crash = (seed % 2 == 1 && generator.draw_below(12) == 0).then(|| {
            let delay = Duration::from_millis(generator.draw_below(150) as u64);
            (CLIENT_NODES[requests[0].0.client], delay)
        });
        let outcomes = run_round(&cluster, &mut clients, &requests, crash).await;
        let mut successors = BTreeSet::new();
        states.iter().for_each(|state| state.collect_successors(&outcomes, &mut successors));
        for Outcome { request, result, .. } in &outcomes {
            let (client, is_commit, sql) =
                (request.client, request.is_commit, format_request(request));
            log += &format!("{round}: client {client}, commit {is_commit}: {sql} => {result:?}\n");
            let is_unknown = result.as_ref().is_err_and(|e| e.state == SqlState::OUTCOME_UNKNOWN);
            assert!(!is_unknown || crash.is_some(), "seed {seed} has an unknown outcome\n{log}");
            if is_commit || result.is_err() {
                clients[client] = Client::connect(&cluster, client);
            }
            commit_count += usize::from(is_commit && result.is_ok());
        }
        let has_commit = outcomes.iter().any(|outcome| outcome.request.is_commit);
        for (index, client) in clients.iter_mut().enumerate() {
            client.may_conflict |= client.is_in_block && (has_commit || crash.is_some());
            if crash.is_some_and(|(node, _)| node == CLIENT_NODES[index]) {
                *client = Client::connect(&cluster, index);
                successors = BTreeSet::from_iter(successors.into_iter().map(|mut state| {
                    state.uncommitted_effects[index].clear();
                    state
                }));
            }
        }
        let actual = read_contents(&cluster).await;
        let expected = successors.first().map(|state| state.database.format_contents());
        successors.retain(|state| state.database.format_contents() == actual);
        assert!(
            !successors.is_empty(),
            "seed {seed} agrees with no serial order\n{log}actual: {actual:?}\nexpected: {expected:?}"
        );
        states = successors;
    }
    commit_count
}

/// `CUTWISE_DDL_SEEDS=FIRST..END` selects other seeds.
#[test]
fn tables_agree_with_a_model_of_interleaved_ddl_and_writes() {
    let seeds = std::env::var("CUTWISE_DDL_SEEDS").unwrap_or("0..40".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        let commit_count = runtime.block_on(check_history(seed));
        assert!(commit_count >= ROUND_COUNT / 5, "seed {seed} had only {commit_count} commits");
    }
}
