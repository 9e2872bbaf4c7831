//! A wall clock that does not jump ahead, as a limit for the time by which rows expire.
//!
//! One wrong time server can move every clock that a node can read. This clock follows the node's
//! wall clock, but after a jump it advances with the boot-time clock, until an operator removes its
//! file. The steady clocks of other nodes reveal a jump that occurred while this one was off.

use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::CatalogSnapshot;
use cutwise_runtime::{Stopwatch, run_blocking};
use cutwise_types::{MICROSECONDS_PER_DAY, Result, SqlState};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::Node;
use crate::expiry_clock::{
    MICROSECONDS_PER_MINUTE, MIN_PLAUSIBLE_TIME, check_voter_majority, list_clock_peers,
};
use crate::membership::read_steady_clock;

/// Holds a recent time of this clock, in decimal microseconds.
const FILE_NAME: &str = "expiry-time";
/// Follows the time in the file while the wall clock is ahead. A restart then accepts no step.
const JUMP_SUFFIX: &str = " jumped";
const SAVE_INTERVAL: i64 = 60 * MICROSECONDS_PER_MINUTE;
/// A larger step of the wall clock between two readings is a jump.
const MAX_STEP: i64 = 5 * MICROSECONDS_PER_MINUTE;
/// No clock measures how long a node was off, so this step is accepted after a restart.
const MAX_OUTAGE: i64 = 7 * MICROSECONDS_PER_DAY;
/// How long after a restart the wall clock may take to be set.
const SETTING_PERIOD: Duration = Duration::from_secs(3600);

/// The last accepted time of a node's [`SteadyClock`], and the time since then.
#[derive(Clone, Default)]
pub struct SteadyTime(Arc<Mutex<Option<(i64, Stopwatch)>>>);

impl SteadyTime {
    /// Returns an implausible time before the first reading.
    pub fn get_time(&self) -> i64 {
        self.0.lock().map_or(0, extrapolate_time)
    }
}

#[derive(Clone, Copy)]
struct SavedTime {
    time: i64,
    has_jumped: bool,
}

/// The steady clocks of a node's neighbours and of the other voters.
#[derive(Clone, Copy)]
pub struct PeerTime {
    /// The lower median of those that replied.
    median: i64,
    /// The latest time that a majority has reached, with the node itself and the silent ones against.
    majority_time: Option<i64>,
}

#[derive(Default)]
pub struct SteadyClock {
    /// Whether the clock began without a file, and has not been compared with others yet.
    is_new: bool,
    saved: Option<SavedTime>,
    /// The latest time that the outage before a restart explains, and the time since the restart.
    restart_limit: Option<(i64, Stopwatch)>,
    /// Whether an operator has removed the file, which overrides the steady clocks of other nodes.
    is_confirmed: bool,
}

fn extrapolate_time((time, stopwatch): (i64, Stopwatch)) -> i64 {
    time.saturating_add(stopwatch.get_elapsed_time().as_micros() as i64)
}

impl SteadyClock {
    /// `peer_time` is the result of [`read_peer_time`].
    pub async fn read_time(&mut self, node: &Node, peer_time: Option<PeerTime>) -> Result<i64> {
        let (mut time, wall_time) = (self.resume_time(node).await?, (node.config.wall_clock)());
        if time < MIN_PLAUSIBLE_TIME {
            return Ok(time);
        }
        let restart_limit = self
            .restart_limit
            .filter(|(_, stopwatch)| stopwatch.get_elapsed_time() < SETTING_PERIOD);
        let median = peer_time.map(|peers| peers.median);
        let majority_time = peer_time.and_then(|peers| peers.majority_time);
        let is_wall_time = |other: i64| (wall_time - other).abs() <= MAX_STEP;
        // The correction of a clock that was behind at the first start is not a jump.
        if peer_time.is_some() && std::mem::take(&mut self.is_new) {
            time = majority_time.filter(|&other| other > wall_time + MAX_STEP).unwrap_or(time);
        }
        // Other nodes may explain an outage, but never a jump that this node has measured.
        if wall_time < time && median.is_some_and(is_wall_time)
            || restart_limit.is_some() && majority_time.is_some_and(is_wall_time)
        {
            (time, self.restart_limit) = (wall_time, None);
        } else if wall_time <= restart_limit.map_or(time, extrapolate_time).saturating_add(MAX_STEP)
        {
            // A clock that is not behind has been set, so a later step is a jump.
            if wall_time >= time - MAX_STEP {
                self.restart_limit = None;
            }
            time = time.max(wall_time);
        }
        *node.steady_time.0.lock() = Some((time, Stopwatch::start()));
        let has_jumped = wall_time > time;
        let is_outdated = |saved: SavedTime| {
            (time - saved.time).abs() >= SAVE_INTERVAL || saved.has_jumped != has_jumped
        };
        if self.saved.is_none_or(is_outdated) {
            self.save_time(node, SavedTime { time, has_jumped }).await;
        }
        let limit = time.min(median.filter(|_| !self.is_confirmed).unwrap_or(time));
        if wall_time - limit > MAX_STEP {
            tracing::warn!(
                offset_minutes = (wall_time - limit) / MICROSECONDS_PER_MINUTE,
                "the clock has jumped ahead, and rows expire as if it had not; if it is right, \
                 remove the file {FILE_NAME} from the data directory while the node runs"
            );
        }
        Ok(limit)
    }

    /// Returns the time that the last reading or the file gives, or else that of the wall clock.
    async fn resume_time(&mut self, node: &Node) -> Result<i64> {
        let stored = load_time(node).await?;
        let anchor = *node.steady_time.0.lock();
        Ok(match (anchor, stored) {
            (Some(anchor), _) if stored.is_some() || self.saved.is_none() => {
                extrapolate_time(anchor)
            }
            (_, Some(Some(stored))) => {
                self.saved = Some(stored);
                let limit = (stored.time.saturating_add(MAX_OUTAGE), Stopwatch::start());
                self.restart_limit = (!stored.has_jumped).then_some(limit);
                stored.time
            }
            _ => {
                *self = Self {
                    is_new: anchor.is_none(),
                    is_confirmed: anchor.is_some(),
                    ..Self::default()
                };
                (node.config.wall_clock)()
            }
        })
    }

    /// An error does not stop expiry, which may be what frees a full disk.
    async fn save_time(&mut self, node: &Node, saved: SavedTime) {
        let disk = node.store.get_disk();
        let content = saved.time.to_string() + if saved.has_jumped { JUMP_SUFFIX } else { "" };
        match run_blocking(move || disk.replace_file(FILE_NAME, content.as_bytes())).await {
            Ok(()) => self.saved = Some(saved),
            Err(error) => tracing::warn!(%error, "cannot save the time by which rows expire"),
        }
    }
}

/// Returns `Some(None)` for a damaged file, which neither stops expiry nor confirms a jump.
async fn load_time(node: &Node) -> Result<Option<Option<SavedTime>>> {
    let disk = node.store.get_disk();
    match run_blocking(move || disk.read_file(FILE_NAME)).await {
        Err(error) if error.state == SqlState::DATA_CORRUPTED => Ok(Some(None)),
        content => Ok(content?.map(|content| parse_time(&content))),
    }
}

fn parse_time(content: &[u8]) -> Option<SavedTime> {
    let text = str::from_utf8(content).ok()?;
    let time = text.trim_end_matches(JUMP_SUFFIX).parse().ok()?;
    (time >= MIN_PLAUSIBLE_TIME)
        .then_some(SavedTime { time, has_jumped: text.ends_with(JUMP_SUFFIX) })
}

/// Returns `None` if no other steady clock has been set. Fails unless a majority of the voters replies.
pub async fn read_peer_time(node: &Node, catalog: &CatalogSnapshot) -> Result<Option<PeerTime>> {
    let peers = list_clock_peers(node, catalog);
    let replies = join_all(peers.iter().map(|peer| read_steady_clock(node, peer))).await;
    check_voter_majority(catalog, &peers, &replies)?;
    let other_replies = peers.iter().zip(replies).filter(|(peer, _)| *peer != node.get_id());
    let mut times = Vec::from_iter(other_replies.filter_map(|(_, reply)| reply.ok()));
    times.retain(|&time| time >= MIN_PLAUSIBLE_TIME);
    times.sort();
    let majority_time = times.iter().rev().nth(peers.len() / 2).copied();
    Ok(times
        .get(times.len().saturating_sub(1) / 2)
        .map(|&median| PeerTime { median, majority_time }))
}
