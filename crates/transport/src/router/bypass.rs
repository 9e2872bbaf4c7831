//! Carries reliable frames around a link that is down or delivers nothing.
//!
//! Such a link *holds* its unacknowledged and its later frames. They move to other links only as fast
//! as those send them, so a link that returns gets the rest of its backlog back. A frame without any
//! path is *parked* until one appears. See journal/design/reliable-channels.md.

use std::time::Duration;

use cutwise_types::{NodeId, NodeSet};
use tokio::time::Instant;

use super::Router;
use super::detours::{EXTRA_TIME_WEIGHT, MIN_DETOUR_BACKLOG_BYTES};
use crate::Class;
use crate::frame::{Frame, RouteHeader};
use crate::link::Condition;
use crate::source_route::{Detour, SourceRoute, list_detours};

/// No other node knows of a stall, so two stalled links may each be on the other's bypass. A frame
/// that has taken this many hops therefore waits for its link, or follows the link state.
const MAX_BYPASS_HOP_COUNT: u16 = 48;
/// Longer than a job waits for an unreachable node.
const PARKING_TIMEOUT: Duration = Duration::from_secs(5);

/// The paths to the other end of a link that avoid the link, best first.
#[derive(Default)]
pub(crate) struct BypassCache {
    /// That of the link state.
    version: Option<u64>,
    paths: Vec<Detour>,
}

pub(super) struct ParkedFrame {
    frame: Frame,
    route: RouteHeader,
    expiry_time: Instant,
}

enum NextStep {
    Forward(NodeId, SourceRoute),
    /// Every path has a backlog of the frame's flow.
    Wait,
    NoPath,
}

impl Router {
    /// Updates which links are bypassed, and moves their frames. Returns whether any has moved.
    pub fn bypass_blocked_links(&mut self, now: Instant) -> bool {
        let state = self.database.get_state();
        let changes = self.links.iter().filter_map(|(&neighbour, link)| {
            let condition = link.assess_condition(state.is_link_silent(self.node, neighbour));
            (condition != link.condition || link.has_held_frames())
                .then_some((neighbour, condition))
        });
        let mut has_moved = false;
        for (neighbour, condition) in Vec::from_iter(changes) {
            if condition != self.links[&neighbour].condition {
                // Without another path, a second copy would only wait behind the first.
                let is_avoidable = condition > Condition::Working
                    && (self.database.get_state().get_suspected_nodes().contains(neighbour)
                        || self.refresh_bypasses(neighbour));
                tracing::debug!(?neighbour, ?condition, is_avoidable, "a link has changed");
                has_moved |= self.get_link(neighbour).set_condition(condition, is_avoidable, now);
            }
            while self.move_held_frame(neighbour, now) {
                has_moved = true;
            }
        }
        has_moved
    }

    /// Returns whether the link to `neighbour` has a bypass.
    fn refresh_bypasses(&mut self, neighbour: NodeId) -> bool {
        let state = self.database.get_state();
        let cache = &mut self.links.get_mut(&neighbour).expect("a link leads there").bypasses;
        if cache.version.replace(state.get_version()) != Some(state.get_version()) {
            cache.paths = list_detours(state, [self.node, neighbour, neighbour]);
        }
        !cache.paths.is_empty()
    }

    fn move_held_frame(&mut self, neighbour: NodeId, now: Instant) -> bool {
        let Some(frame) = self.links[&neighbour].held_frames.peek_reliable_frame() else {
            return false;
        };
        let (class, route) = (frame.class, frame.route.unwrap_or(self.create_route(neighbour)));
        self.refresh_bypasses(neighbour);
        let step = self.choose_next_step(neighbour, class, route);
        if matches!(step, NextStep::Wait) {
            return false;
        }
        let link = self.get_link(neighbour);
        let Some(mut frame) = link.pop_held_frame(now) else { return false };
        match step {
            NextStep::Forward(hop, detour) => {
                frame.route = Some(RouteHeader { detour, ..route });
                self.get_link(hop).requeue_frame(frame, now);
            }
            _ if link.is_up() => link.enqueue_without_bypass(frame, now),
            _ => self.park_frame(frame, route, now),
        }
        true
    }

    fn choose_next_step(&self, neighbour: NodeId, class: Class, route: RouteHeader) -> NextStep {
        let forward_if_idle = |hop: NodeId, detour| {
            let has_capacity = self.links[&hop].get_backlog(class) < MIN_DETOUR_BACKLOG_BYTES;
            has_capacity.then_some(NextStep::Forward(hop, detour))
        };
        let link = &self.links[&neighbour];
        let usual_hop = self.choose_next_hop(route.destination, class, false).ok();
        let usual_hop = usual_hop.filter(|&hop| hop != neighbour);
        let hop_count = self.create_route(neighbour).hop_limit.saturating_sub(route.hop_limit);
        let is_bypass_allowed = hop_count < MAX_BYPASS_HOP_COUNT
            && (route.destination == neighbour || usual_hop.is_none() && link.is_up());
        let mut paths = link.bypasses.paths.iter().filter(|path| {
            is_bypass_allowed
                && self.links.get(&path.first_hop).is_some_and(|link| link.is_usable())
        });
        let Some(best) = paths.next() else {
            return usual_hop.map_or(NextStep::NoPath, |hop| {
                forward_if_idle(hop, SourceRoute::default()).unwrap_or(NextStep::Wait)
            });
        };
        let backlog_seconds = link.get_backlog(class) as f64 / link.parameters.bytes_per_second;
        let is_faster_than_waiting = |path: &&Detour| {
            let extra_time = path.extra_time.saturating_sub(best.extra_time);
            EXTRA_TIME_WEIGHT * extra_time.as_secs_f64() < backlog_seconds
        };
        let mut paths = [best].into_iter().chain(paths.filter(is_faster_than_waiting));
        paths.find_map(|path| forward_if_idle(path.first_hop, path.route)).unwrap_or(NextStep::Wait)
    }

    pub(super) fn park_frame(&mut self, frame: Frame, route: RouteHeader, now: Instant) {
        self.parked_memory.grow_unconditionally(frame.payload.len());
        self.parked_frames.push(ParkedFrame { frame, route, expiry_time: now + PARKING_TIMEOUT });
    }

    /// Parks the frames of a link that is being removed.
    pub(super) fn park_held_frames(&mut self, neighbour: NodeId, now: Instant) {
        while let Some(frame) = self.get_link(neighbour).pop_held_frame(now) {
            let route = frame.route.unwrap_or(self.create_route(neighbour));
            self.park_frame(frame, route, now);
        }
    }

    /// Queues the parked frames that have a path now, and drops the cancelled and the expired ones.
    pub(super) fn retry_parked_frames(&mut self, now: Instant) {
        for parked in std::mem::take(&mut self.parked_frames) {
            let (class, route) = (parked.frame.class, parked.route);
            let next_hop = self.choose_next_hop(route.destination, class, false).ok();
            let is_cancelled = self.is_cancelled(class);
            if next_hop.is_none() && !is_cancelled && now < parked.expiry_time {
                self.parked_frames.push(parked);
                continue;
            }
            self.parked_memory.shrink(parked.frame.payload.len());
            let route = Some(RouteHeader { detour: SourceRoute::default(), ..route });
            match next_hop {
                _ if is_cancelled => {}
                Some(hop) => self.get_link(hop).requeue_frame(Frame { route, ..parked.frame }, now),
                None => self.delivery.report_loss(class),
            }
        }
    }

    /// Reports the flows that passed through a neighbour which has restarted or become unreachable.
    pub(super) fn report_lost_relays(&mut self) {
        let (state, mut lost_relays) = (self.database.get_state(), NodeSet::new());
        for (&neighbour, link) in &mut self.links {
            let process_id = state.get_process_id(neighbour);
            let has_restarted = std::mem::replace(&mut link.process_id, process_id) != process_id;
            if link.sent_frames.has_transit_flows()
                && (has_restarted
                    || !link.is_up() && !state.get_reachable_nodes().contains(neighbour))
            {
                lost_relays.insert(neighbour);
            }
        }
        for neighbour in lost_relays.iter() {
            for flow in self.get_link(neighbour).sent_frames.take_transit_flows() {
                self.delivery.report_loss(Class::Reliable { flow, is_control: false });
            }
        }
    }
}
