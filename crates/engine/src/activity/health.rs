//! The release, disk space, replica lag and clock offset of each node.

use std::time::Duration;

use cutwise_runtime::{decode_message, encode_message, run_blocking};
use cutwise_transport::{Class, PROTOCOL_VERSION, Service};
use cutwise_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::{ActivityFilter, Request};
use crate::Node;

/// Bounds the delay that a failing disk or a slow link causes.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub struct NodeHealth {
    pub node: NodeId,
    pub release: String,
    pub uptime_seconds: u64,
    pub catalog_version: u64,
    /// `None` if the disk did not answer.
    pub available_disk_bytes: Option<u64>,
    /// Of the node's fragments and of the replicas that it holds.
    pub stored_bytes: u64,
    pub replica_count: u64,
    pub connected_replica_count: u64,
    /// This and the next are the maximum over the node's replicas.
    pub replica_lag_entry_count: u64,
    pub replica_missing_row_count: u64,
    /// Relative to the node that has merged this report, or after [`subtract_median_offset`] to the
    /// median. `None` if a link on the way did not answer in time.
    pub clock_offset: Option<ClockOffset>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ClockOffset {
    /// Positive for a wall clock that is ahead.
    pub microseconds: i64,
    /// Half of the round trips on the way, which is the error if a link's whole delay is in one direction.
    pub max_error_microseconds: i64,
}

type CountReader = fn(&NodeHealth) -> Option<u64>;

impl NodeHealth {
    /// The name and the description of each integer column and metric.
    pub const COUNTS: [(&str, &str, CountReader); 8] = [
        ("uptime_seconds", "Time since the process started", |health| Some(health.uptime_seconds)),
        ("catalog_version", "Version of the catalog", |health| Some(health.catalog_version)),
        ("available_disk_bytes", "Free space outside the reserve", |health| {
            health.available_disk_bytes
        }),
        ("stored_bytes", "Size of the fragments and held replicas", |health| {
            Some(health.stored_bytes)
        }),
        ("replica_count", "Replica candidates of the node", |health| Some(health.replica_count)),
        ("connected_replica_count", "Connected replica candidates", |health| {
            Some(health.connected_replica_count)
        }),
        ("replica_lag_entry_count", "Most log entries that a replica lacks", |health| {
            Some(health.replica_lag_entry_count)
        }),
        ("replica_missing_row_count", "Most rows that a replica lacks", |health| {
            Some(health.replica_missing_row_count)
        }),
    ];

    pub(super) async fn describe_node(node: &Node) -> Self {
        let disk = node.disk.clone();
        let available_bytes =
            timeout(MEASUREMENT_TIMEOUT, run_blocking(move || disk.get_available_bytes()));
        let available_disk_bytes = available_bytes.await.ok().and_then(Result::ok);
        let copies = node.store.list_copies();
        let replicas = Vec::from_iter(copies.iter().flat_map(|copy| &copy.replicas));
        Self {
            node: node.get_id(),
            release: format!("{}+link{PROTOCOL_VERSION}", env!("CARGO_PKG_VERSION")),
            uptime_seconds: node.start_time.elapsed().as_secs(),
            catalog_version: node.catalog.get_snapshot().version,
            available_disk_bytes,
            stored_bytes: copies
                .iter()
                .flat_map(|copy| &copy.tables)
                .map(|table| table.stored_bytes)
                .sum(),
            replica_count: replicas.len() as u64,
            connected_replica_count: replicas.iter().filter(|replica| replica.is_connected).count()
                as u64,
            replica_lag_entry_count: replicas
                .iter()
                .map(|replica| replica.lag_entry_count)
                .max()
                .unwrap_or(0),
            replica_missing_row_count: replicas
                .iter()
                .map(|replica| replica.missing_row_count)
                .max()
                .unwrap_or(0),
            clock_offset: Some(ClockOffset::default()),
        }
    }

    /// `offset` is that of the node that this report is relative to.
    pub(super) fn add_clock_offset(&mut self, offset: Option<ClockOffset>) {
        self.clock_offset = self.clock_offset.zip(offset).map(|(own, other)| ClockOffset {
            microseconds: own.microseconds.saturating_add(other.microseconds),
            max_error_microseconds: own.max_error_microseconds + other.max_error_microseconds,
        });
    }
}

/// Makes the offsets independent of the node that asks, whose own clock may be the wrong one.
pub(super) fn subtract_median_offset(reports: &mut [NodeHealth]) {
    let mut offsets =
        Vec::from_iter(reports.iter_mut().flat_map(|report| &mut report.clock_offset));
    offsets.sort_by_key(|offset| offset.microseconds);
    let Some(median) = offsets.get(offsets.len() / 2).map(|offset| **offset) else { return };
    for offset in offsets {
        offset.microseconds = offset.microseconds.saturating_sub(median.microseconds);
        offset.max_error_microseconds += median.max_error_microseconds;
    }
}

impl Node {
    /// Returns the health of each node that answers, in the order of the nodes.
    pub async fn gather_health(&self) -> Vec<NodeHealth> {
        let filter = ActivityFilter { includes_health: true, ..ActivityFilter::default() };
        self.gather_activity(self.mesh.get_topology().list_nodes(), filter, "").await.health
    }

    /// The probe has its own small messages, which overtake the reports.
    pub(super) async fn measure_clock_offset(&self, neighbour: NodeId) -> Option<ClockOffset> {
        let (start_time, start_timestamp) = (Instant::now(), (self.config.wall_clock)());
        let payload = encode_message(&Request::ReadClock);
        let call = self.mesh.call(
            neighbour,
            Service::ACTIVITY,
            Class::Control,
            payload,
            MEASUREMENT_TIMEOUT,
        );
        let timestamp: i64 = decode_message(&call.await.ok()?).ok()?;
        let max_error_microseconds = start_time.elapsed().as_micros() as i64 / 2;
        let microseconds = timestamp.saturating_sub(start_timestamp + max_error_microseconds);
        Some(ClockOffset { microseconds, max_error_microseconds })
    }
}
