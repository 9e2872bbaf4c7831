//! Recognizes the rows that a client inserts again after it has failed over from another home.
//!
//! A key is unique only within a home, and two substations may record equal rows. So a row counts as
//! a repetition only if this node has lost its link to a home whose replica it holds, and the same
//! client wrote an identical row there shortly before. A home announces its writers for that.
//! Announcements are in memory and may be lost; a repetition is then stored as a new row.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::{check_cancellation, decode_message, encode_message, run_compute};
use cutwise_segment::TableSnapshot;
use cutwise_sql::{HOME_COLUMN_NAME, InsertHome};
use cutwise_storage::{create_duplicate_key_error, find_rows_by_key};
use cutwise_transport::{Class, LinkState, MeshEvent, Service};
use cutwise_types::{Batch, NodeId, Result, TableId, TableSchema, Value};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::schema::ddl::FIRST_PROVISIONAL_TABLE_ID;
use crate::session::settings::{SCOPE, UNAVAILABLE_TIMEOUT};
use crate::writes::write_set::read_row;
use crate::{Node, Session};

/// A home announces a writer of a table at most this often.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(5);
/// After this long with a reachable home, a client has the outcome of an announced write.
const RETENTION: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Writer {
    table: TableId,
    role: Arc<str>,
    /// `None` for a client on the node's own machine.
    address: Option<IpAddr>,
}

impl Writer {
    /// Whether `self`, a writer on this node, may be the client that another home saw as `earlier`.
    fn may_continue(&self, earlier: &Self, is_same_machine: bool) -> bool {
        let is_same_address = match earlier.address {
            Some(_) => self.address == earlier.address,
            // A client on that home's machine reaches this node from an address that is unknown here.
            None => self.address.is_some() || is_same_machine,
        };
        is_same_address && (self.table, &self.role) == (earlier.table, &earlier.role)
    }
}

struct Announcement {
    /// The rows whose outcome the client may lack have at least this id.
    min_row_id: u64,
    /// The `min_row_id` that follows from the latest message alone.
    latest_row_id: u64,
    /// `None` while the home is unreachable. A reachable one stores the rows of other clients, too.
    expiry_time: Option<Instant>,
    has_lost_link: bool,
    /// Whether the replica was asked for the entries that only the other candidate has.
    is_merged: bool,
}

#[derive(Default)]
pub struct RecentWriters {
    /// When this home last announced each of its writers.
    sent: Mutex<BTreeMap<Writer, Instant>>,
    received: Mutex<BTreeMap<(NodeId, Writer), Announcement>>,
}

impl RecentWriters {
    fn remove_expired(&self) {
        let now = Instant::now();
        self.received.lock().retain(|_, entry| entry.expiry_time.is_none_or(|time| time > now));
    }

    fn record_writer(&self, home: NodeId, writer: Writer, row_id: u64, is_link_up: bool) {
        self.remove_expired();
        let mut received = self.received.lock();
        // A write that preceded this message may still be in progress.
        let earlier = received.get(&(home, writer.clone()));
        let announcement = Announcement {
            min_row_id: earlier.map_or(row_id, |earlier| earlier.latest_row_id.min(row_id)),
            latest_row_id: row_id,
            expiry_time: Some(Instant::now() + RETENTION),
            has_lost_link: !is_link_up,
            is_merged: false,
        };
        received.insert((home, writer), announcement);
    }

    fn record_link_state(&self, home: NodeId, is_up: bool) {
        self.remove_expired();
        if is_up {
            // The neighbour may have restarted.
            self.sent.lock().clear();
        }
        for (_, entry) in self.received.lock().iter_mut().filter(|((node, _), _)| *node == home) {
            entry.has_lost_link |= !is_up;
        }
    }

    fn record_reachability(&self, link_state: &LinkState) {
        self.remove_expired();
        for ((home, _), entry) in self.received.lock().iter_mut() {
            let expiry_time = entry.expiry_time.unwrap_or_else(|| Instant::now() + RETENTION);
            entry.expiry_time = link_state.is_reachable(*home).then_some(expiry_time);
        }
    }
}

pub async fn record_recent_writers(node: Node) {
    let mut messages = node.mesh.subscribe(Service::RECENT_WRITERS);
    let (mut events, writers) = (node.mesh.subscribe_events(), &node.recent_writers);
    let mut link_states = node.mesh.watch_link_state();
    loop {
        tokio::select! {
                    biased;
                    Some(message) = messages.recv() => {
                        if let Ok((writer, row_id)) = decode_message(&message.payload) {
                            let is_link_up = node.mesh.is_neighbour_up(message.source);
        writers.record_writer(message.source, writer, row_id, is_link_up);
                        }
                    }
                    Some(event) = events.recv() => match event {
                        MeshEvent::LinkUp { neighbour } => writers.record_link_state(neighbour, true),
                        MeshEvent::LinkDown { neighbour } => writers.record_link_state(neighbour, false),
                        _ => {}
                    },
                    Ok(()) = link_states.changed() => writers.record_reachability(&node.mesh.get_link_state()),
                    else => return,
                }
    }
}

/// The rows of another home whose outcome the session's client may not know.
pub struct EarlierRows {
    table: Arc<TableSchema>,
    home: NodeId,
    min_row_id: u64,
    /// By column, the value that the statement gives a date or time that it leaves out.
    default_times: Vec<Value>,
}

impl EarlierRows {
    /// Returns, for each of `rows`, whether `snapshot` has it among these.
    async fn find_rows(&self, snapshot: TableSnapshot, rows: &Batch) -> Result<Vec<bool>> {
        let (table, rows) = (self.table.clone(), rows.clone());
        let snapshot = snapshot.select_rows_from(self.min_row_id);
        let default_times = self.default_times.clone();
        run_compute(move || {
            let keys = rows.select_columns(&table.primary_key);
            let compared_columns = Vec::from_iter(
                (0..table.columns.len()).filter(|&index| !table.columns[index].is_dropped()),
            );
            // A default such as `now()` is later in a repetition.
            let is_repeated_value = |((&index, stored), value): ((&usize, Value), Value)| {
                let is_default_time = table.columns[index].data_type.is_datetime()
                    && !value.is_null()
                    && default_times.get(index) == Some(&value);
                stored.compare(&value).is_eq() || is_default_time && stored.compare(&value).is_lt()
            };
            let values = rows.select_columns(&compared_columns);
            let is_identical = |(row, id): (usize, Option<u64>)| {
                check_cancellation()?;
                let stored = id.map(|id| read_row(&snapshot, id, &compared_columns)).transpose()?;
                Ok(stored.is_some_and(|stored| {
                    compared_columns
                        .iter()
                        .zip(stored)
                        .zip(values.get_row(row))
                        .all(is_repeated_value)
                }))
            };
            let ids = find_rows_by_key(&snapshot, &table.primary_key, &keys)?;
            ids.into_iter().enumerate().map(is_identical).collect()
        })
        .await
    }
}

impl Session {
    fn describe_writer(&self, table: TableId) -> Writer {
        let address = self.get_client_address().map(|address| address.to_canonical());
        let address = address.filter(|address| !address.is_loopback());
        Writer { table, role: self.get_user(), address }
    }

    /// Tells this home's candidates who inserts. Precedes the transaction's log entry.
    pub(crate) fn announce_inserts(&self) {
        let (node, mut sent) = (&self.node, self.node.recent_writers.sent.lock());
        for &table in &self.transaction.repeatable_tables {
            let writer = self.describe_writer(table);
            if sent.get(&writer).is_some_and(|time| time.elapsed() < ANNOUNCEMENT_INTERVAL) {
                continue;
            }
            let snapshot = node.store.get_local_snapshot(node.get_id(), table);
            let payload = encode_message(&(&writer, snapshot.map_or(0, |rows| rows.next_row_id())));
            for &candidate in node.catalog.get_snapshot().get_candidates(node.get_id()) {
                let service = Service::RECENT_WRITERS;
                let _ = node.mesh.send(candidate, service, Class::Control, payload.clone());
            }
            sent.retain(|_, time| time.elapsed() < ANNOUNCEMENT_INTERVAL);
            sent.insert(writer, Instant::now());
        }
    }

    /// Returns the rows that an insertion into `table` may repeat, and notes it for the announcement.
    pub(crate) async fn find_earlier_rows(
        &mut self,
        table: &Arc<TableSchema>,
        target: InsertHome,
        default_times: &[Value],
    ) -> Vec<EarlierRows> {
        if target != InsertHome::Connected
            || table.primary_key.is_empty()
            || table.pinned_nodes.as_ref().is_some_and(|homes| homes.len() <= 1)
            || table.id >= FIRST_PROVISIONAL_TABLE_ID
            || self.login.is_none()
            || self.get_settings().has_value(SCOPE, "local")
        {
            return Vec::new();
        }
        self.transaction.repeatable_tables.insert(table.id);
        let (node, writer) = (&self.node, self.describe_writer(table.id));
        let topology = node.mesh.get_topology();
        let get_host = |node| Some(topology.get_address(node)?.rsplit_once(':')?.0);
        let (mut earlier_rows, mut unmerged_keys) = (Vec::new(), Vec::new());
        node.recent_writers.remove_expired();
        for (key, entry) in node.recent_writers.received.lock().iter() {
            let (home, is_same_machine) = (key.0, get_host(key.0) == get_host(node.get_id()));
            if entry.has_lost_link && writer.may_continue(&key.1, is_same_machine) {
                let min_row_id = entry.min_row_id;
                earlier_rows.push(EarlierRows {
                    table: table.clone(),
                    home,
                    min_row_id,
                    default_times: default_times.to_vec(),
                });
                unmerged_keys.extend((!entry.is_merged).then(|| key.clone()));
            }
        }
        for key in unmerged_keys {
            // This is tried once, so that a cut-off node keeps its rate of inserts.
            drop(node.store.pin(key.0, &[table.id], None).await);
            if let Some(entry) = node.recent_writers.received.lock().get_mut(&key) {
                entry.is_merged = true;
            }
        }
        earlier_rows
    }

    /// Returns `rows` without those among `earlier_rows`. Unless `skips_conflicts`, such a row is an error.
    pub(crate) async fn remove_repeated_rows(
        &mut self,
        earlier_rows: &[EarlierRows],
        mut rows: Batch,
        skips_conflicts: bool,
    ) -> Result<Batch> {
        for earlier in earlier_rows {
            let (table, store) = (&earlier.table, &self.node.store);
            let Some(snapshot) = store.get_local_snapshot(earlier.home, table.id) else { continue };
            if !earlier.find_rows(snapshot, &rows).await?.contains(&true) {
                continue;
            }
            let home_name = self.node.mesh.get_topology().get_name(earlier.home).to_owned();
            let description = format!(
                "this client wrote the same rows to node {home_name} just before it lost contact; \
                 to store them here too, name this node in the column {HOME_COLUMN_NAME}"
            );
            // Only a pin makes the rows as durable as an acknowledged write.
            let snapshot = self.pin_replica(earlier).await;
            let snapshot = snapshot.map_err(|error| error.add_context(&description))?;
            let is_repeated = earlier.find_rows(snapshot, &rows).await?;
            let Some(row) = is_repeated.iter().position(|&is_repeated| is_repeated) else {
                continue;
            };
            if !skips_conflicts {
                let keys = rows.select_columns(&table.primary_key);
                return Err(create_duplicate_key_error(table, &keys, row).add_context(description));
            }
            let row_count = rows.row_count;
            rows = rows.filter(&Vec::from_iter(is_repeated.iter().map(|is_repeated| !is_repeated)));
            self.notices
                .push(format!("skipping {} rows: {description}", row_count - rows.row_count));
        }
        Ok(rows)
    }

    async fn pin_replica(&self, earlier: &EarlierRows) -> Result<TableSnapshot> {
        let deadline = Instant::now() + self.get_settings().get_duration(UNAVAILABLE_TIMEOUT);
        loop {
            match self.node.store.pin(earlier.home, &[earlier.table.id], None).await {
                Ok(mut pin) => {
                    return Ok(pin.snapshots.remove(&earlier.table.id).unwrap_or_default());
                }
                Err(error) if Instant::now() >= deadline => return Err(error),
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
    }
}
