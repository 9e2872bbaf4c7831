//! Carries the sizes that exceed their estimates to the coordinator, which sums the delays that they cause.
//!
//! Relays merge the reports of their subtrees, so that many senders do not flood the coordinator's links.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_algebra::{RouteIndex, SizeLimit};
use cutwise_collective::Communicator;
use cutwise_job::JobResult;
use cutwise_topology::{Route, Topology};
use cutwise_types::NodeId;
use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::RankSizes;
use super::link_loads::LinkLoads;
use crate::stage::StageId;

/// A rank merges the reports that arrive this long after it has sent one.
const MERGE_INTERVAL: Duration = Duration::from_millis(10);

/// A rank relays only while its program runs, so each path has ranks that wait for the sender's rows.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum ReportPath {
    Direct,
    ControlTree,
    /// The first tree of this route.
    Reduce(RouteIndex),
}

#[derive(Serialize, Deserialize)]
struct Report {
    limit: SizeLimit,
    path: ReportPath,
    /// The further bytes of each sender. Only a `Reduce` needs them apart, so other paths sum them.
    byte_counts: Vec<(NodeId, u64)>,
}

#[derive(Default)]
struct StageDelay {
    byte_count: u64,
    links: LinkLoads,
    ratio: f64,
}

pub(crate) struct SizeReports {
    channel: Communicator,
    /// By the index of the stage.
    pending: Mutex<BTreeMap<usize, Report>>,
    has_pending: Notify,
}

impl SizeReports {
    pub fn new(channel: Communicator) -> Self {
        Self { channel, pending: Mutex::default(), has_pending: Notify::new() }
    }

    pub fn add_report(&self, stage: StageId, limit: SizeLimit, path: ReportPath, byte_count: u64) {
        let byte_counts = vec![(self.channel.rank(), byte_count)];
        self.merge_report((stage.0, Report { limit, path, byte_counts }));
        self.has_pending.notify_one();
    }

    fn merge_report(&self, (stage_index, report): (usize, Report)) {
        let mut pending = self.pending.lock();
        let Some(merged) = pending.get_mut(&stage_index) else {
            pending.insert(stage_index, report);
            return;
        };
        match (report.path, merged.byte_counts.first_mut()) {
            (ReportPath::Reduce(_), _) | (_, None) => merged.byte_counts.extend(report.byte_counts),
            (_, Some(total)) => {
                total.1 += report.byte_counts.iter().map(|entry| entry.1).sum::<u64>()
            }
        }
    }

    /// The first of `routes` is the control route.
    pub fn send_pending_reports(&self, routes: &[Route]) {
        let (rank, coordinator) = (self.channel.rank(), routes[0].trees[0].0.root);
        let find_parent = |index: usize| routes.get(index)?.trees.first()?.0.get_parent(rank);
        for (stage_index, report) in std::mem::take(&mut *self.pending.lock()) {
            let parent = match report.path {
                ReportPath::Direct => None,
                ReportPath::ControlTree => find_parent(0),
                ReportPath::Reduce(index) => find_parent(index),
            };
            self.channel.send(parent.unwrap_or(coordinator), &(stage_index, report));
        }
    }

    /// Passes reports on or, on the coordinator, keeps `sizes.delay_ratio` current. Returns only an error.
    pub async fn relay_reports<T>(
        &self,
        sizes: &RankSizes,
        topology: &Topology,
        routes: &[Route],
    ) -> JobResult<T> {
        let mut stages: BTreeMap<usize, StageDelay> = BTreeMap::new();
        loop {
            tokio::select! {
                biased;
                () = self.has_pending.notified() => {}
                message = self.channel.receive_any() => self.merge_report(message?.1),
            }
            while let Some(message) = self.channel.receive_any().now_or_never() {
                self.merge_report(message?.1);
            }
            if self.channel.rank() != routes[0].trees[0].0.root {
                self.send_pending_reports(routes);
                let receive_reports = async {
                    loop {
                        match self.channel.receive_any().await {
                            Ok((_, report)) => self.merge_report(report),
                            Err(error) => return error,
                        }
                    }
                };
                if let Ok(error) = timeout(MERGE_INTERVAL, receive_reports).await {
                    return Err(error.into());
                }
                if !self.pending.lock().is_empty() {
                    self.has_pending.notify_one();
                }
                continue;
            }
            for (stage_index, report) in std::mem::take(&mut *self.pending.lock()) {
                stages.entry(stage_index).or_default().add_report(report, topology, routes);
            }
            sizes.delay_ratio.send_replace(stages.values().map(|stage| stage.ratio).sum());
        }
    }
}

impl StageDelay {
    fn add_report(&mut self, report: Report, topology: &Topology, routes: &[Route]) {
        let Report { limit, path, byte_counts } = report;
        self.byte_count += byte_counts.iter().map(|entry| entry.1).sum::<u64>();
        self.ratio = self.byte_count.saturating_sub(limit.expected_bytes) as f64
            / limit.tolerated_bytes as f64;
        // Even the expected bytes take longer if they cross fewer links than the plan assumes.
        if let ReportPath::Reduce(index) = path
            && let Some(route) = routes.get(index)
        {
            for (sender, byte_count) in byte_counts {
                self.links.add_sender(topology, route, sender, byte_count, limit.merged_bytes);
            }
            let delay = 1e3 * self.links.max_seconds - limit.expected_milliseconds as f64;
            self.ratio = self.ratio.max(delay / limit.tolerated_milliseconds as f64);
        }
    }
}
