//! A wall clock that does not jump ahead, as a limit for the time by which rows expire.
//!
//! One wrong time server can move every clock that a node can read. This clock follows the node's
//! wall clock, but after a jump it advances with the boot-time clock until an operator removes its file.

use std::time::Duration;

use cutwise_runtime::{Stopwatch, run_blocking};
use cutwise_types::{MICROSECONDS_PER_DAY, Result};
use futures::future::join_all;

use crate::Node;
use crate::expiry_clock::{MICROSECONDS_PER_MINUTE, MIN_PLAUSIBLE_TIME};
use crate::membership::read_wall_clock;

/// Holds a recent time of this clock, in decimal microseconds.
const FILE_NAME: &str = "expiry-time";
const SAVE_INTERVAL: i64 = 60 * MICROSECONDS_PER_MINUTE;
/// A larger step of the wall clock between two readings is a jump.
const MAX_STEP: i64 = 5 * MICROSECONDS_PER_MINUTE;
/// No clock measures how long a node was off, so this step is accepted after a restart.
const MAX_OUTAGE: i64 = 7 * MICROSECONDS_PER_DAY;
/// How long after a restart the wall clock may take to be set.
const SETTING_PERIOD: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct SteadyClock {
    /// The last accepted time, and the time since then.
    anchor: Option<(i64, Stopwatch)>,
    saved_time: Option<i64>,
    /// The latest time that the outage before a restart explains, and the time since the restart.
    restart_limit: Option<(i64, Stopwatch)>,
}

fn extrapolate_time((time, stopwatch): (i64, Stopwatch)) -> i64 {
    time.saturating_add(stopwatch.get_elapsed_time().as_micros() as i64)
}

impl SteadyClock {
    pub async fn read_time(&mut self, node: &Node) -> Result<i64> {
        let anchor = match (self.anchor, load_time(node).await?) {
            (Some(anchor), stored) if stored.is_some() || self.saved_time.is_none() => anchor,
            (_, Some(stored)) => {
                self.saved_time = Some(stored);
                self.restart_limit = Some((stored.saturating_add(MAX_OUTAGE), Stopwatch::start()));
                (stored, Stopwatch::start())
            }
            (_, None) => {
                *self = Self::default();
                (read_latest_time(node).await, Stopwatch::start())
            }
        };
        let (mut time, wall_time) = (extrapolate_time(anchor), (node.config.wall_clock)());
        if time < MIN_PLAUSIBLE_TIME {
            return Ok(time);
        }
        let restart_limit = self
            .restart_limit
            .filter(|(_, stopwatch)| stopwatch.get_elapsed_time() < SETTING_PERIOD);
        if wall_time <= restart_limit.map_or(time, extrapolate_time).saturating_add(MAX_STEP) {
            // A clock that is not behind has been set, so a later step is a jump.
            if wall_time >= time - MAX_STEP {
                self.restart_limit = None;
            }
            time = time.max(wall_time);
        } else {
            tracing::warn!(
                offset_minutes = (wall_time - time) / MICROSECONDS_PER_MINUTE,
                "the clock has jumped ahead, and rows expire as if it had not; if it is right, \
                 remove the file {FILE_NAME} from the data directory"
            );
        }
        self.anchor = Some((time, Stopwatch::start()));
        if self.saved_time.is_none_or(|saved| time - saved >= SAVE_INTERVAL) {
            self.save_time(node, time).await;
        }
        Ok(time)
    }

    /// An error does not stop expiry, which may be what frees a full disk.
    async fn save_time(&mut self, node: &Node, time: i64) {
        let disk = node.store.get_disk();
        match run_blocking(move || disk.replace_file(FILE_NAME, time.to_string().as_bytes())).await
        {
            Ok(()) => self.saved_time = Some(time),
            Err(error) => tracing::warn!(%error, "cannot save the time by which rows expire"),
        }
    }
}

/// A damaged file counts as absent, so that it does not stop expiry.
async fn load_time(node: &Node) -> Result<Option<i64>> {
    let disk = node.store.get_disk();
    let content = run_blocking(move || disk.read_recoverable_file(FILE_NAME)).await?;
    let time = content.and_then(|content| str::from_utf8(&content).ok()?.parse().ok());
    Ok(time.filter(|&time| time >= MIN_PLAUSIBLE_TIME))
}

/// Includes the neighbours, so that the correction of a clock that was behind is not a jump.
async fn read_latest_time(node: &Node) -> i64 {
    let topology = node.mesh.get_topology();
    let neighbours =
        topology.contains(node.get_id()).then(|| topology.get_neighbours(node.get_id()));
    let requests: Vec<_> =
        neighbours.unwrap_or_default().iter().map(|&peer| read_wall_clock(node, peer)).collect();
    join_all(requests).await.into_iter().flatten().fold((node.config.wall_clock)(), i64::max)
}
