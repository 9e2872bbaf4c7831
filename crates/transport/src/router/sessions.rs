//! Sessions, heartbeats and the flooding of link state.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_topology::Topology;
use cutwise_types::{NodeId, NodeSet, Result};
use tokio::time::Instant;

use super::{OutgoingMessage, Router};
use crate::delay_estimator::Heartbeat;
use crate::flooding::{Advertisement, Urgency};
use crate::frame::Envelope;
use crate::link::Link;
use crate::link_state::{NodeStatus, list_neighbours};
use crate::rate_estimator::FULL_RATE_PERCENT;
use crate::{Class, MeshEvent};

/// The encoded size of a typical advertisement with loads.
const LOAD_REPORT_BYTES: usize = 20;
const TICKS_PER_EXPIRY: u64 = 20;
/// After fewer silent ticks, a neighbour may not have been due to send a heartbeat.
const MIN_REPORTED_TICKS: u32 = 2;

impl Router {
    /// Starts a session, and returns false if `neighbour` is no longer a neighbour.
    /// `observed_sequence` numbers the last advertisement of this node that the neighbour has.
    pub fn open_session(
        &mut self,
        neighbour: NodeId,
        observed_sequence: u64,
        is_proxied: bool,
        now: Instant,
    ) -> bool {
        self.close_session(neighbour, "the neighbour reconnected", now);
        let Some(link) = self.links.get_mut(&neighbour) else { return false };
        link.open_session(is_proxied, now);
        let urgency = self.database.advertise_status(self.get_own_status(), observed_sequence);
        self.mark_unsent(self.node, None);
        // This node's advertisement goes ahead of the database, so that the link is usable sooner.
        self.send_advertisements(neighbour, now);
        let known_nodes = self.database.get_state().get_known_nodes().clone();
        self.get_link(neighbour).unsent_advertisements = known_nodes;
        self.send_advertisements(neighbour, now);
        self.finish_update(urgency, now);
        tracing::debug!(neighbour = self.get_node_name(neighbour), "link is up");
        self.delivery.emit_event(MeshEvent::LinkUp { neighbour });
        true
    }

    /// Ends the session with `neighbour`, if there is one.
    pub fn close_session(&mut self, neighbour: NodeId, cause: &str, now: Instant) {
        let Some(link) = self.links.get_mut(&neighbour).filter(|link| link.is_up()) else { return };
        link.close_session(now);
        link.unsent_advertisements = NodeSet::new();
        tracing::info!(neighbour = self.get_node_name(neighbour), cause, "link is down");
        self.advertise_own_status(now);
        self.delivery.calls.retain(|_, call| call.first_hop != neighbour);
        self.delivery.emit_event(MeshEvent::LinkDown { neighbour });
        self.reassembler.drop_direct_messages(neighbour);
    }

    pub fn set_topology(&mut self, topology: Arc<Topology>, now: Instant) {
        let neighbours: NodeSet =
            list_neighbours(&topology, self.node).map(|(node, _)| node).collect();
        for neighbour in self.list_live_neighbours().difference(&neighbours).iter() {
            self.close_session(neighbour, "the link was removed from the topology", now);
        }
        for neighbour in
            NodeSet::from_iter(self.links.keys().copied()).difference(&neighbours).iter()
        {
            self.park_held_frames(neighbour, now);
            self.links.remove(&neighbour);
        }
        for (neighbour, parameters) in list_neighbours(&topology, self.node) {
            let link = self.links.entry(neighbour);
            link.or_insert_with(|| {
                Link::new(self.node, neighbour, parameters, &self.memory, now)
            })
            .parameters = parameters;
        }
        self.set_shaping(self.is_shaped);
        self.database.set_topology(topology);
        self.advertise_own_status(now);
        self.finish_update(Urgency::Immediate, now);
    }

    pub fn set_unreadable(&mut self, is_unreadable: bool, now: Instant) {
        self.is_unreadable = is_unreadable;
        self.advertise_own_status(now);
    }

    /// Detects silent neighbours, and sends heartbeats and load reports.
    pub fn handle_tick(&mut self, now: Instant) {
        for neighbour in self.list_live_neighbours().iter() {
            self.get_link(neighbour).update_load_level(now);
            self.update_link_rate(neighbour, now);
            self.count_silence(neighbour, now);
        }
        self.links.values_mut().for_each(|link| link.delay.handle_tick());
        self.detector.decay_lateness();
        self.advertise_own_status(now);
        for neighbour in self.list_live_neighbours().iter() {
            let max_count = self.links[&neighbour].get_load_report_budget() / LOAD_REPORT_BYTES;
            let payload = self.take_advertisements(neighbour, max_count.max(1));
            let heartbeat = self.get_link(neighbour).delay.create_heartbeat(now);
            self.send_link_state(neighbour, Some(heartbeat), payload, now);
        }
        self.retry_parked_frames(now);
        self.tick_count += 1;
        if self.tick_count.is_multiple_of(TICKS_PER_EXPIRY) {
            self.links.values_mut().for_each(|link| link.expire_flows(now));
            self.expire_cancelled_flows(now);
            for class in self.reassembler.drop_expired_messages(now) {
                self.delivery.report_loss(class);
            }
        }
    }

    pub(super) fn handle_advertisements(
        &mut self,
        neighbour: NodeId,
        payload: &[u8],
        now: Instant,
    ) -> Result<()> {
        if payload.is_empty() {
            return Ok(());
        }
        let (mut max_urgency, mut lost_nodes) = (None, NodeSet::new());
        for advertisement in decode_message::<Vec<Advertisement>>(payload)? {
            let earlier_status = self.database.get_advertisement(advertisement.node).status;
            let urgency = self.database.merge_advertisement(&advertisement);
            if urgency.is_some() {
                lost_nodes.extend(
                    advertisement
                        .status
                        .down_neighbours
                        .difference(&earlier_status.down_neighbours)
                        .iter(),
                );
                let is_relayed = advertisement.node != self.node;
                self.mark_unsent(advertisement.node, is_relayed.then_some(neighbour));
            } else if advertisement == self.database.get_advertisement(advertisement.node) {
                self.get_link(neighbour).unsent_advertisements.remove(advertisement.node);
            }
            max_urgency = max_urgency.max(urgency);
        }
        if let Some(urgency) = max_urgency {
            self.finish_update(urgency, now);
        }
        // Another node's loss of a silent neighbour counts as a tick. So all links of a dead node go
        // down together, and a query restarts once and not for each of them.
        for node in lost_nodes.iter() {
            if self
                .links
                .get(&node)
                .is_some_and(|link| link.is_up() && link.silent_tick_count >= MIN_REPORTED_TICKS)
            {
                self.count_silence(node, now);
                // An overloaded machine postpones this node's verdict, but queries need not wait for it.
                self.get_link(node).is_silence_reported = Some(true);
                self.advertise_own_status(now);
            }
        }
        Ok(())
    }

    fn update_link_rate(&mut self, neighbour: NodeId, now: Instant) {
        let link = self.get_link(neighbour);
        let was_slow = link.rate.get_percent() < FULL_RATE_PERCENT;
        link.update_rate(now);
        let rate_percent = link.rate.get_percent();
        if rate_percent < FULL_RATE_PERCENT && !was_slow {
            let neighbour = self.get_node_name(neighbour);
            tracing::warn!(neighbour, rate_percent, "the link is slower than its bandwidth_bps");
        }
    }

    /// Advertises the neighbours whose heartbeat is overdue. It has no timer of its own, because the
    /// node wakes for each heartbeat and query on its other links.
    pub fn report_silent_neighbours(&mut self, now: Instant) {
        let mut has_changed = false;
        for link in self.links.values_mut() {
            let was_reported = link.is_silence_reported == Some(true);
            let is_overdue = link.silent_tick_count > 0
                && link.get_silence(now).is_some_and(|silence| {
                    self.detector.is_heartbeat_overdue(silence, link.parameters.get_hop_time())
                });
            let is_still_silent =
                was_reported && link.is_up() && link.silent_tick_count >= MIN_REPORTED_TICKS;
            link.is_silence_reported = (is_overdue || is_still_silent).then(|| {
                link.is_silence_reported.unwrap_or_else(|| !self.detector.is_machine_overloaded())
            });
            has_changed |= was_reported != (link.is_silence_reported == Some(true));
        }
        if has_changed {
            self.advertise_own_status(now);
        }
    }

    fn count_silence(&mut self, neighbour: NodeId, now: Instant) {
        let link = self.get_link(neighbour);
        // The run queue is sampled again after each tick.
        link.is_silence_reported.take_if(|is_reported| !*is_reported);
        let (tick_count, hop_time) = (link.count_silent_tick(), link.parameters.get_hop_time());
        if self.detector.is_link_down(tick_count, hop_time) {
            self.close_session(neighbour, "the neighbour is silent", now);
        }
    }

    fn list_live_neighbours(&self) -> NodeSet {
        self.links.iter().filter(|(_, link)| link.is_up()).map(|(&node, _)| node).collect()
    }

    fn get_own_status(&self) -> NodeStatus {
        let down_links = self.links.iter().filter(|(_, link)| !link.is_up());
        let busy_links = self.links.iter().filter(|(_, link)| link.load_level > 0);
        let rates =
            self.links.iter().map(|(&neighbour, link)| (neighbour, link.rate.get_percent()));
        let silent_links = self
            .links
            .iter()
            .filter(|(_, link)| link.is_up() && link.is_silence_reported == Some(true));
        NodeStatus {
            silent_neighbours: silent_links.map(|(&neighbour, _)| neighbour).collect(),
            process_id: self.process_id,
            is_unreadable: self.is_unreadable,
            down_neighbours: down_links.map(|(&neighbour, _)| neighbour).collect(),
            load_levels: busy_links
                .map(|(&neighbour, link)| (neighbour, link.load_level))
                .collect(),
            delays: (self.links.iter().filter(|(_, link)| link.is_up()))
                .filter_map(|(&neighbour, link)| Some((neighbour, link.delay.get_delay()?)))
                .collect(),
            rate_percents: rates.filter(|&(_, percent)| percent < FULL_RATE_PERCENT).collect(),
        }
    }

    fn advertise_own_status(&mut self, now: Instant) {
        let (status, stored) = (self.get_own_status(), self.database.get_advertisement(self.node));
        if stored.sequence == 0 || stored.status != status {
            let urgency = self.database.advertise_status(status, 0);
            self.mark_unsent(self.node, None);
            self.finish_update(urgency, now);
        }
    }

    /// Records that every neighbour except `sender` lacks the new advertisement of `node`.
    fn mark_unsent(&mut self, node: NodeId, sender: Option<NodeId>) {
        for (&neighbour, link) in self.links.iter_mut().filter(|(_, link)| link.is_up()) {
            match sender == Some(neighbour) {
                true => link.unsent_advertisements.remove(node),
                false => link.unsent_advertisements.insert(node),
            };
        }
    }

    /// Publishes a changed database and schedules its flood.
    fn finish_update(&mut self, urgency: Urgency, now: Instant) {
        self.database.publish_state();
        match urgency {
            Urgency::NextTick => return,
            Urgency::RateLimited => {
                for link in
                    self.links.values_mut().filter(|link| !link.unsent_advertisements.is_empty())
                {
                    link.flood_limiter.request_flood(now);
                }
            }
            Urgency::Immediate => {
                let state = self.database.get_state();
                self.delivery.calls.retain(|_, call| {
                    call.routing_state
                        .as_ref()
                        .is_none_or(|earlier| state.keeps_paths(earlier, call.destination))
                });
                // Queued now, it precedes on every link the control messages that react to it.
                self.flood_advertisements(true, now);
            }
        }
        self.report_lost_relays();
        self.retry_parked_frames(now);
    }

    /// Sends the unsent advertisements on each link whose flood is due, or on all if `is_urgent`.
    pub fn flood_advertisements(&mut self, is_urgent: bool, now: Instant) {
        let mut neighbours = NodeSet::new();
        for (&neighbour, link) in &mut self.links {
            if link.flood_limiter.poll_flood(now) || is_urgent {
                neighbours.insert(neighbour);
            }
        }
        for neighbour in neighbours.iter() {
            self.send_advertisements(neighbour, now);
        }
    }

    pub fn get_flood_deadline(&self) -> Option<Instant> {
        self.links.values().filter_map(|link| link.flood_limiter.get_deadline()).min()
    }

    fn send_advertisements(&mut self, neighbour: NodeId, now: Instant) {
        let payload = self.take_advertisements(neighbour, usize::MAX);
        if !payload.is_empty() {
            self.send_link_state(neighbour, None, payload, now);
        }
    }

    /// Encodes up to `max_count` advertisements that `neighbour` lacks, or returns no bytes.
    fn take_advertisements(&mut self, neighbour: NodeId, max_count: usize) -> Bytes {
        let tick_count = self.tick_count as usize;
        let unsent = &mut self.get_link(neighbour).unsent_advertisements;
        if unsent.is_empty() {
            return Bytes::new();
        }
        // The first node rotates, so that a tight budget starves none.
        let first_index = tick_count.wrapping_mul(max_count) % unsent.len();
        let count = max_count.min(unsent.len());
        let nodes: NodeSet = unsent.iter().cycle().skip(first_index).take(count).collect();
        *unsent = unsent.difference(&nodes);
        let advertisements: Vec<Advertisement> =
            nodes.iter().map(|node| self.database.get_advertisement(node)).collect();
        encode_message(&advertisements)
    }

    pub(super) fn send_link_state(
        &mut self,
        destination: NodeId,
        heartbeat: Option<Heartbeat>,
        payload: Bytes,
        now: Instant,
    ) {
        let (envelope, class) = (Envelope::LinkState(heartbeat), Class::Control);
        let message =
            OutgoingMessage { destination, envelope, class, payload, is_multipath: false };
        if let Err(error) = self.send_message(message, now) {
            // Only a new session repairs a lost advertisement.
            self.close_session(destination, &error.message, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use cutwise_runtime::MemoryBudget;

    use super::*;
    use crate::failure_detector::{FailureDetector, TICK_INTERVAL};
    use crate::{MemoryNetwork, MeshConfig};

    const SILENT_NODE: NodeId = NodeId(1);

    /// Returns node 0 of a triangle on an overloaded machine, three ticks after the last input.
    fn create_overloaded_router() -> (Router, Instant) {
        let config = MeshConfig {
            identity: Default::default(),
            node: NodeId(0),
            topology: Arc::new(Topology::from_pairs(3, &[(0, 1), (0, 2), (1, 2)]).unwrap()),
            connector: MemoryNetwork::new().create_connector(NodeId(0)),
            emulates_latency: false,
            is_unreadable: false,
            seed: 1,
            memory: MemoryBudget::unlimited(),
        };
        let mut now = Instant::now();
        let mut router = Router::new(&config, now);
        router.detector = FailureDetector::new(|| true);
        router.open_session(SILENT_NODE, 0, false, now);
        for _ in 0..3 {
            now += TICK_INTERVAL;
            router.handle_tick(now);
            router.report_silent_neighbours(now);
        }
        assert!(router.get_own_status().silent_neighbours.is_empty());
        (router, now)
    }

    #[test]
    fn silence_is_reported_once_the_run_queue_is_short() {
        let (mut router, now) = create_overloaded_router();
        router.detector = FailureDetector::new(|| false);
        router.detector.record_lateness(TICK_INTERVAL / 4);
        router.handle_tick(now + TICK_INTERVAL);
        router.report_silent_neighbours(now + TICK_INTERVAL);
        assert_eq!(router.get_own_status().silent_neighbours, NodeSet::single(SILENT_NODE));
    }

    #[test]
    fn silence_is_reported_under_overload_once_another_neighbour_has_lost_its_link() {
        let (mut router, now) = create_overloaded_router();
        router.detector.record_lateness(4 * TICK_INTERVAL);
        let status =
            NodeStatus { down_neighbours: NodeSet::single(SILENT_NODE), ..NodeStatus::default() };
        let payload = encode_message(&vec![Advertisement { node: NodeId(2), sequence: 1, status }]);
        router.handle_advertisements(NodeId(2), &payload, now).unwrap();
        router.report_silent_neighbours(now);
        assert_eq!(router.get_own_status().silent_neighbours, NodeSet::single(SILENT_NODE));
    }
}
