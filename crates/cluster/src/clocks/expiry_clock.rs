//! The time by which rows expire: one that every known clock has reached.
//!
//! Several nodes can share a wrong time server, so a majority proves nothing. A single earlier clock
//! therefore postpones expiry, and continues to while its node is unreachable.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_catalog::CatalogSnapshot;
use cutwise_runtime::run_blocking;
use cutwise_storage::Disk;
use cutwise_types::{Error, NodeSet, Result, SqlState};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Member;
use crate::membership::read_wall_clock;

pub const MICROSECONDS_PER_MINUTE: i64 = 60_000_000;
/// The start of 2020. A clock before it was reset, and is ignored.
pub const MIN_PLAUSIBLE_TIME: i64 = 1_577_836_800_000_000;
const FILE_NAME: &str = "earlier-clocks.json";

/// The latest reading of a clock that was over a minute behind this node's.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct ClockReading {
    peer_time: i64,
    own_time: i64,
}

impl ClockReading {
    fn extrapolate_time(&self, own_time: i64) -> i64 {
        self.peer_time.saturating_add(own_time.saturating_sub(self.own_time).max(0))
    }
}

/// The key is a node's name.
type EarlierClocks = BTreeMap<String, ClockReading>;

pub struct ExpiryClock {
    disk: Arc<dyn Disk>,
    /// `None` until the file is read.
    earlier_clocks: Mutex<Option<EarlierClocks>>,
}

impl ExpiryClock {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, earlier_clocks: Mutex::default() }
    }

    /// Returns the earliest time of this node, its neighbours and the voters. Fails unless a majority
    /// of the voters replies.
    pub async fn read_agreed_time(&self, node: &Member, catalog: &CatalogSnapshot) -> Result<i64> {
        let previous_clocks = self.load_earlier_clocks().await?;
        let own_time = (node.wall_clock)();
        let peers = list_clock_peers(node, catalog);
        let replies = join_all(peers.iter().map(|peer| read_wall_clock(node, peer))).await;
        let (mut agreed_time, majority) =
            (own_time, check_voter_majority(catalog, &peers, &replies));
        let mut earlier_clocks = EarlierClocks::new();
        for (peer, reply) in peers.iter().zip(replies) {
            let name = catalog.topology.get_name(peer);
            let reading = reply.ok().filter(|&time| time >= MIN_PLAUSIBLE_TIME);
            let reading = reading.map(|peer_time| ClockReading { peer_time, own_time });
            let Some(reading) = reading.or(previous_clocks.get(name).copied()) else { continue };
            agreed_time = agreed_time.min(reading.extrapolate_time(own_time));
            if reading.own_time.saturating_sub(reading.peer_time) > MICROSECONDS_PER_MINUTE {
                earlier_clocks.insert(name.to_owned(), reading);
            }
        }
        if !earlier_clocks.is_empty() {
            let offset_minutes = own_time.saturating_sub(agreed_time) / MICROSECONDS_PER_MINUTE;
            let nodes = earlier_clocks.keys();
            tracing::warn!(
                offset_minutes,
                ?nodes,
                "rows expire by other nodes' clocks, which are earlier"
            );
        }
        *self.earlier_clocks.lock() = Some(earlier_clocks.clone());
        if earlier_clocks != previous_clocks {
            self.save_earlier_clocks(&earlier_clocks).await;
        }
        majority.map(|()| agreed_time)
    }

    async fn load_earlier_clocks(&self) -> Result<EarlierClocks> {
        if let Some(clocks) = self.earlier_clocks.lock().clone() {
            return Ok(clocks);
        }
        let disk = self.disk.clone();
        let content = run_blocking(move || disk.read_file(FILE_NAME)).await?;
        let clocks = content.map(|content| serde_json::from_slice(&content)).transpose();
        clocks.map(Option::unwrap_or_default).map_err(|error| {
            let message =
                format!("{FILE_NAME} is corrupt ({error}); check the clocks and remove it");
            Error::new(SqlState::DATA_CORRUPTED, message)
        })
    }

    /// An error does not stop expiry, which may be what frees a full disk.
    async fn save_earlier_clocks(&self, clocks: &EarlierClocks) {
        let disk = self.disk.clone();
        let content = serde_json::to_vec(clocks).expect("the map has string keys");
        if let Err(error) = run_blocking(move || disk.replace_file(FILE_NAME, &content)).await {
            tracing::warn!(%error, "cannot save the readings of earlier clocks");
        }
    }
}

/// Lists `node`, its neighbours and the voters.
pub fn list_clock_peers(node: &Member, catalog: &CatalogSnapshot) -> NodeSet {
    let mut peers = catalog.voters.clone();
    peers.extend(catalog.topology.get_neighbours(node.get_id()).iter().copied());
    peers.insert(node.get_id());
    peers
}

/// Fails unless the `replies` of `peers` have the times of a majority of the voters.
pub fn check_voter_majority<T>(
    catalog: &CatalogSnapshot,
    peers: &NodeSet,
    replies: &[Result<T>],
) -> Result<()> {
    let replies = peers.iter().zip(replies);
    let voter_count =
        replies.filter(|(peer, reply)| reply.is_ok() && catalog.voters.contains(*peer)).count();
    if 2 * voter_count > catalog.voters.len() {
        return Ok(());
    }
    let message =
        format!("{voter_count} of {} catalog voters reported their time", catalog.voters.len());
    Err(Error::new(SqlState::UNAVAILABLE, message))
}
