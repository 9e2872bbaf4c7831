//! Sends a query's frames around a link on which that query has a backlog.
//!
//! The node with the backlog chooses the detour from its own queues alone, and writes it into the
//! frame. No later node changes it unless a link is down. See journal/design/detours.md.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use cutwise_types::{NodeId, Result};
use tokio::time::Instant;

use super::Router;
use crate::Class;
use crate::frame::{Frame, MAX_FRAME_PAYLOAD_BYTES, RouteHeader};
use crate::source_route::{Detour, SourceRoute, list_detours};

/// No detour is searched for a shorter backlog.
pub const MIN_DETOUR_BACKLOG_BYTES: usize = 4 * MAX_FRAME_PAYLOAD_BYTES;
/// The extra hops of a detour delay its frame, and also the other frames on their links.
pub(super) const EXTRA_TIME_WEIGHT: f64 = 2.0;
/// A search runs on the network thread, and takes up to a millisecond on a large mesh.
const SEARCH_INTERVAL: Duration = Duration::from_millis(50);
const MAX_SEARCH_BURST: u32 = 16;

/// The detours of one version of the link state, by usual next hop and destination.
#[derive(Default)]
pub(super) struct DetourCache {
    version: u64,
    detours: BTreeMap<(NodeId, NodeId), Vec<Detour>>,
    /// Each search moves this one [`SEARCH_INTERVAL`] further into the future.
    refill_time: Option<Instant>,
}

impl DetourCache {
    /// Returns `None` if `key` is not cached and searches are at their rate limit.
    fn get_or_search(
        &mut self,
        version: u64,
        key: (NodeId, NodeId),
        now: Instant,
        search: impl FnOnce() -> Vec<Detour>,
    ) -> Option<&[Detour]> {
        if std::mem::replace(&mut self.version, version) != version {
            self.detours.clear();
        }
        let entry = match self.detours.entry(key) {
            Entry::Occupied(entry) => return Some(entry.into_mut()),
            Entry::Vacant(entry) => entry,
        };
        let refill_time = self.refill_time.map_or(now, |time| time.max(now)) + SEARCH_INTERVAL;
        if refill_time > now + MAX_SEARCH_BURST * SEARCH_INTERVAL {
            return None;
        }
        self.refill_time = Some(refill_time);
        Some(entry.insert(search()))
    }
}

/// This many frames of a message take the same path. A chunk of rows then waits for one path only, and
/// an aborted job leaves few incomplete chunks, which its next attempt must send again.
const PATH_FRAME_COUNT: usize = 6;

impl Router {
    /// Queues each frame of `message` for `usual_hop`, or on a detour to the destination of `route`.
    pub(super) fn enqueue_with_detours(
        &mut self,
        mut message: Frame,
        route: RouteHeader,
        usual_hop: NodeId,
        now: Instant,
    ) -> Result<()> {
        let mut frames: Vec<_> = std::iter::from_fn(|| message.split_front()).collect();
        frames.push(message);
        let mut choice = None;
        frames.into_iter().enumerate().try_for_each(|(index, mut frame)| {
            if index % PATH_FRAME_COUNT == 0 {
                choice = self.choose_detour(frame.class, usual_hop, route.destination, now);
            }
            let mut next_hop = usual_hop;
            if let Some((hop, detour)) = choice {
                (next_hop, frame.route) = (hop, Some(RouteHeader { detour, ..route }));
            }
            self.get_link(next_hop).enqueue_frame(frame, now)
        })
    }

    /// Returns the next hop of a forwarded frame, and the rest of its detour.
    pub(super) fn continue_route(
        &mut self,
        class: Class,
        route: RouteHeader,
        now: Instant,
    ) -> Option<(NodeId, SourceRoute)> {
        let neighbours = self.get_topology().get_neighbours(self.node);
        if let Some((hop, rest)) = route.detour.split_first_hop(neighbours)
            && self.links.get(&hop).is_some_and(|link| link.is_up())
        {
            return Some((hop, rest));
        }
        let usual_hop = self.choose_next_hop(route.destination, class, false).ok()?;
        let detour = self.choose_detour(class, usual_hop, route.destination, now);
        Some(detour.unwrap_or((usual_hop, SourceRoute::default())))
    }

    /// Only the flow's own backlog is a reason for a detour, because short flows overtake long ones.
    fn choose_detour(
        &mut self,
        class: Class,
        usual_hop: NodeId,
        destination: NodeId,
        now: Instant,
    ) -> Option<(NodeId, SourceRoute)> {
        let flow = class.get_scheduled_flow()?;
        let usual_link = &self.links[&usual_hop];
        let backlog_bytes = usual_link.scheduler.get_flow_backlog(flow);
        if backlog_bytes < MIN_DETOUR_BACKLOG_BYTES {
            return None;
        }
        let state = self.database.get_state();
        let state = state.get_bypass().map_or(state, |bypass| bypass);
        let search = || list_detours(state, [self.node, usual_hop, destination]);
        let key = (usual_hop, destination);
        let detours = self.detour_cache.get_or_search(state.get_version(), key, now, search)?;
        let mut best = (backlog_bytes as f64 / usual_link.parameters.bytes_per_second, None);
        for detour in detours {
            let Some(link) = self.links.get(&detour.first_hop).filter(|link| link.is_usable())
            else {
                continue;
            };
            let seconds = link.scheduler.get_foreground_backlog() as f64
                / link.parameters.bytes_per_second
                + EXTRA_TIME_WEIGHT * detour.extra_time.as_secs_f64();
            if seconds < best.0 {
                best = (seconds, Some((detour.first_hop, detour.route)));
            }
        }
        best.1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn searches_are_rate_limited_across_destinations_and_versions() {
        let (mut cache, start) = (DetourCache::default(), Instant::now());
        let mut count_destinations = |version, now| {
            let keys = (0..640).map(|index| (NodeId(0), NodeId(index)));
            keys.filter(|&key| cache.get_or_search(version, key, now, Vec::new).is_some()).count()
        };
        assert_eq!(count_destinations(1, start), 16);
        assert_eq!(count_destinations(1, start + SEARCH_INTERVAL), 17);
        assert_eq!(count_destinations(2, start + SEARCH_INTERVAL), 0);
        assert_eq!(count_destinations(2, start + 1000 * SEARCH_INTERVAL), 16);
    }
}
