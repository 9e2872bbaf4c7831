//! A wall clock that does not jump ahead, as a limit for the time by which rows expire.
//!
//! One wrong time server can move every clock that a node can read.
//!
//! Invariant: beyond [`MAX_STEP`], this clock advances only by time that a boot-time clock has measured,
//! on this node or on its peers, or that an operator has confirmed by removing [`FILE_NAME`]. No clock
//! measures a blackout, so its duration does not count. [`ClockState::advance_time`] enforces this.

use std::sync::Arc;

use cutwise_catalog::CatalogSnapshot;
use cutwise_runtime::{Stopwatch, run_blocking};
use cutwise_types::{Result, SqlState};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Member;
use crate::clocks::expiry_clock::{
    MICROSECONDS_PER_MINUTE, MIN_PLAUSIBLE_TIME, check_voter_majority, list_clock_peers,
};
use crate::membership::read_steady_clock;

/// Holds a recent time of this clock in decimal microseconds, and the suffix of its [`Phase`].
const FILE_NAME: &str = "expiry-time";
const SAVE_INTERVAL: i64 = MICROSECONDS_PER_MINUTE / 2;
/// A larger step of the wall clock between two readings is a jump.
const MAX_STEP: i64 = 5 * MICROSECONDS_PER_MINUTE;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Phase {
    /// The clock began at the wall clock's time, and has not been compared with others. It raises none.
    New,
    Compared,
    /// The wall clock has been ahead since a jump that this node measured. No peer raises the clock.
    Jumped,
}

impl Phase {
    fn get_suffix(self) -> &'static str {
        match self {
            Self::New => " new",
            Self::Compared => "",
            Self::Jumped => " jumped",
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ClockState {
    time: i64,
    phase: Phase,
}

/// The steady clocks of those of a node's neighbours and of the other voters that replied.
#[derive(Clone, Copy, Default)]
pub struct PeerTime {
    /// The lower median.
    median: Option<i64>,
    /// The lower median of those that are not [`Phase::New`].
    compared_median: Option<i64>,
    /// The latest time that a majority has reached, with the node itself and the silent ones against.
    majority_time: Option<i64>,
}

impl ClockState {
    /// `followed_wall_clock` is whether the previous reading of this process was the wall clock's time.
    fn advance_time(&mut self, wall_time: i64, peers: Option<PeerTime>, followed_wall_clock: bool) {
        let PeerTime { median, compared_median, majority_time } = peers.unwrap_or_default();
        if peers.is_some() && self.phase == Phase::New {
            // The wall clock may have been wrong in either direction at the first start.
            let earlier_time = median.filter(|&other| other < self.time - MAX_STEP);
            let later_time = majority_time.filter(|&other| other > wall_time + MAX_STEP);
            self.time = earlier_time.or(later_time).unwrap_or(self.time);
            self.phase = Phase::Compared;
        }
        if followed_wall_clock && wall_time - self.time > MAX_STEP && self.phase != Phase::New {
            self.phase = Phase::Jumped;
        }
        if let Some(other) = compared_median.filter(|_| self.phase != Phase::Jumped) {
            self.time = self.time.max(other.min(wall_time));
        }
        let is_near = |time: i64| (wall_time - time).abs() <= MAX_STEP;
        if is_near(self.time) || wall_time < self.time && median.is_some_and(is_near) {
            self.time = wall_time;
        }
        if wall_time <= self.time && self.phase == Phase::Jumped {
            self.phase = Phase::Compared;
        }
    }
}

/// The last reading of a node's [`SteadyClock`], and the time since then.
#[derive(Clone, Default)]
pub struct SteadyTime(Arc<Mutex<Option<(ClockState, Stopwatch)>>>);

impl SteadyTime {
    /// Returns `None` before the first reading.
    pub fn get_state(&self) -> Option<ClockState> {
        let (state, stopwatch) = (*self.0.lock())?;
        let elapsed_time = stopwatch.get_elapsed_time().as_micros() as i64;
        Some(ClockState { time: state.time.saturating_add(elapsed_time), ..state })
    }
}

#[derive(Default)]
pub struct SteadyClock {
    saved: Option<ClockState>,
    /// Whether the last reading was the wall clock's time.
    follows_wall_clock: bool,
    /// Whether an operator has removed the file, which overrides the steady clocks of other nodes.
    is_confirmed: bool,
}

impl SteadyClock {
    /// Whether the clock must be compared with others although no table has a retention.
    pub fn needs_comparison(&self, node: &Member) -> bool {
        !self.follows_wall_clock
            || node.steady_time.get_state().is_some_and(|state| state.phase == Phase::New)
    }

    /// `peer_time` is the result of [`read_peer_time`].
    pub async fn read_time(&mut self, node: &Member, peer_time: Option<PeerTime>) -> Result<i64> {
        let (mut state, wall_time) = (self.resume_time(node).await?, (node.wall_clock)());
        if state.time < MIN_PLAUSIBLE_TIME {
            return Ok(state.time);
        }
        state.advance_time(wall_time, peer_time, self.follows_wall_clock);
        self.follows_wall_clock = state.time == wall_time;
        *node.steady_time.0.lock() = Some((state, Stopwatch::start()));
        let is_outdated = |saved: ClockState| {
            (state.time - saved.time).abs() >= SAVE_INTERVAL || saved.phase != state.phase
        };
        if self.saved.is_none_or(is_outdated) {
            self.save_time(node, state).await;
        }
        let median = peer_time.and_then(|peers| peers.median).filter(|_| !self.is_confirmed);
        Ok(state.time.min(median.unwrap_or(state.time)))
    }

    /// Returns the state that the last reading or the file gives, or else the wall clock's time.
    async fn resume_time(&mut self, node: &Member) -> Result<ClockState> {
        let stored = load_time(node).await?;
        Ok(match (node.steady_time.get_state(), stored) {
            (Some(state), _) if stored.is_some() || self.saved.is_none() => state,
            (_, Some(Some(stored))) => *self.saved.insert(stored),
            (state, _) => {
                *self = Self { is_confirmed: state.is_some(), ..Self::default() };
                let phase = if self.is_confirmed { Phase::Compared } else { Phase::New };
                ClockState { time: (node.wall_clock)(), phase }
            }
        })
    }

    /// An error does not stop expiry, which may be what frees a full disk.
    async fn save_time(&mut self, node: &Member, state: ClockState) {
        let disk = node.store.get_disk();
        let content = state.time.to_string() + state.phase.get_suffix();
        match run_blocking(move || disk.replace_file(FILE_NAME, content.as_bytes())).await {
            Ok(()) => self.saved = Some(state),
            Err(error) => tracing::warn!(%error, "cannot save the time by which rows expire"),
        }
    }
}

/// `max_time` is the result of [`SteadyClock::read_time`].
pub fn warn_of_late_expiry(node: &Member, max_time: i64) {
    let offset = (node.wall_clock)() - max_time;
    if offset > MAX_STEP {
        tracing::warn!(
            offset_minutes = offset / MICROSECONDS_PER_MINUTE,
            "the clock has jumped ahead or all nodes were off, and rows expire later by that time; \
             if the clock is right, remove the file {FILE_NAME} from the data directory while the \
             node runs"
        );
    }
}

/// Returns `Some(None)` for a damaged file, which neither stops expiry nor confirms a jump.
async fn load_time(node: &Member) -> Result<Option<Option<ClockState>>> {
    let disk = node.store.get_disk();
    match run_blocking(move || disk.read_file(FILE_NAME)).await {
        Err(error) if error.state == SqlState::DATA_CORRUPTED => Ok(Some(None)),
        content => Ok(content?.map(|content| parse_time(&content))),
    }
}

fn parse_time(content: &[u8]) -> Option<ClockState> {
    let text = str::from_utf8(content).ok()?;
    [Phase::New, Phase::Compared, Phase::Jumped].into_iter().find_map(|phase| {
        let time = text.strip_suffix(phase.get_suffix())?.parse().ok()?;
        (time >= MIN_PLAUSIBLE_TIME).then_some(ClockState { time, phase })
    })
}

/// Fails unless a majority of the voters replies.
pub async fn read_peer_time(node: &Member, catalog: &CatalogSnapshot) -> Result<PeerTime> {
    let peers = list_clock_peers(node, catalog);
    let replies = join_all(peers.iter().map(|peer| read_steady_clock(node, peer))).await;
    check_voter_majority(catalog, &peers, &replies)?;
    let other_replies = peers.iter().zip(replies).filter(|(peer, _)| *peer != node.get_id());
    let mut states = Vec::from_iter(other_replies.filter_map(|(_, reply)| reply.ok()?));
    states.sort_by_key(|state| state.time);
    let find_median =
        |states: &[ClockState]| Some(states.get(states.len().saturating_sub(1) / 2)?.time);
    let majority_time = states.iter().rev().nth(peers.len() / 2).map(|state| state.time);
    let median = find_median(&states);
    states.retain(|state| state.phase != Phase::New);
    Ok(PeerTime { median, compared_median: find_median(&states), majority_time })
}
