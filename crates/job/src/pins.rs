//! Confirms that every rank has pinned, and decides when a rank may drop its fence.

use std::sync::Arc;
use std::time::Duration;

use cutwise_collective::Communicator;
use cutwise_storage::Fence;
use cutwise_topology::Tree;
use cutwise_types::{NodeId, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::pin_schedule::PinSchedule;
use crate::rank::RootEvent;
use crate::reports::report_disconnection;
use crate::{JobId, JobNode, JobResult, Rank, RowSummaries};

/// The pins of a subtree.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PinReport {
    pub pin_count: usize,
    pub catalog_version: u64,
    /// The live rows of each table of the header.
    pub row_counts: Vec<u64>,
    /// Each home that was read from a replica, with the time since the replica's last contact.
    pub replica_reads: Vec<(NodeId, Option<Duration>)>,
    /// The homes that may lack acknowledged writes, by the catalog of the node that pinned them.
    pub incomplete_homes: Vec<NodeId>,
    pub row_summaries: RowSummaries,
}

impl PinReport {
    fn merge(&mut self, other: Self) {
        self.pin_count += other.pin_count;
        self.catalog_version = self.catalog_version.max(other.catalog_version);
        self.row_counts.iter_mut().zip(other.row_counts).for_each(|(total, count)| *total += count);
        self.replica_reads.extend(other.replica_reads);
        self.incomplete_homes.extend(other.incomplete_homes);
        self.row_summaries.extend(other.row_summaries);
    }
}

pub(crate) struct CountedFence {
    pub _fence: Fence,
    /// A clone of `JobNode::fence_token`.
    pub _token: Arc<()>,
    pub lease: Option<Duration>,
}

/// The fence of a rank whose report is on its way to the coordinator. A relay has none.
struct ReportedPin {
    fence: Option<CountedFence>,
}

/// One rank's part in the pins of a job.
pub(crate) struct PinRound {
    channel: Communicator,
    /// The reports that the rank has received so far.
    reports: Vec<PinReport>,
    /// The children that have not reported.
    pending_children: Vec<NodeId>,
}

impl PinRound {
    pub fn new(channel: Communicator, tree: &Tree) -> Self {
        Self { pending_children: tree.list_children(channel.rank()), reports: Vec::new(), channel }
    }

    pub fn get_logical_time(&self) -> u32 {
        self.channel.get_logical_time()
    }

    /// Runs on each rank that is not early. Returns once all early ranks have pinned. The reports of
    /// those stay here, so the coordinator can accept no pin before this rank has reported.
    /// `announce_start` is called before any descendant may pin.
    pub async fn wait_for_early_pins(
        &mut self,
        schedule: &PinSchedule,
        tree: &Tree,
        announce_start: impl FnOnce(),
    ) -> Result<()> {
        let (channel, rank) = (&self.channel, self.channel.rank());
        for child in std::mem::take(&mut self.pending_children) {
            if schedule.early_roots.contains(child) {
                self.reports.push(channel.receive(child).await?);
                continue;
            }
            if schedule.has_early_descendants(tree, child) {
                channel.receive::<()>(child).await?;
            }
            self.pending_children.push(child);
        }
        if let Some(parent) = tree.get_parent(rank) {
            if schedule.has_early_descendants(tree, rank) {
                channel.send(parent, &());
            }
            channel.receive::<()>(parent).await?;
        }
        announce_start();
        self.pending_children.iter().for_each(|&child| channel.send(child, &()));
        Ok(())
    }
}

#[derive(Default)]
pub(crate) struct PinConfirmation {
    /// Present from the report until the release.
    reported_pin: Mutex<Option<ReportedPin>>,
}

impl PinConfirmation {
    /// Holds `fence` until every rank has pinned.
    pub async fn confirm_pins(
        &self,
        rank: &Rank,
        round: PinRound,
        mut report: PinReport,
        fence: Option<CountedFence>,
    ) -> JobResult<()> {
        let PinRound { channel, reports, pending_children } = round;
        reports.into_iter().for_each(|other| report.merge(other));
        for child in pending_children {
            report.merge(channel.receive(child).await?);
        }
        *self.reported_pin.lock() = Some(ReportedPin { fence });
        let parent = rank.control_tree.get_parent(rank.id());
        match parent {
            Some(parent) => channel.send(parent, &report),
            None => rank
                .emit_event(RootEvent::Pinned { report, logical_time: channel.get_logical_time() }),
        }
        channel.broadcast(&rank.control_tree, parent.is_none().then_some(())).await?;
        *self.reported_pin.lock() = None;
        Ok(())
    }

    /// Whether the coordinator could count this rank's pin while other ranks are still pinning.
    pub fn is_awaiting_release(&self) -> bool {
        self.reported_pin.lock().is_some()
    }

    /// Keeps the fence of an aborted rank until the coordinator knows of the abort, or its lease ends.
    /// Until then the coordinator may accept the rows that the rank has already sent.
    pub fn retain_fence(&self, node: &Arc<JobNode>, job: JobId) {
        let Some(fence) = self.reported_pin.lock().take().and_then(|pin| pin.fence) else { return };
        let Some(lease) = fence.lease else { return };
        let (reporter, expiry) = (node.clone(), tokio::time::sleep(lease));
        node.spawn_task(async move {
            if !report_disconnection(&reporter, job).await {
                expiry.await;
            }
            drop(fence);
        });
    }
}
