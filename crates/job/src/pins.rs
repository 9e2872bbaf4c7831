//! Confirms that every rank has pinned, and decides when a rank may drop its fence.
//!
//! A report tells the parent that a subtree has pinned. A *release* tells a child that all other ranks
//! have. It does not wait for the child's own report, so the branch that pins last is released from its
//! centre, wherever the coordinator is. See journal/design/open-windows.md.

use std::sync::Arc;
use std::time::Duration;

use cutwise_collective::Communicator;
use cutwise_runtime::{PlantedFault, is_fault_planted};
use cutwise_storage::Fence;
use cutwise_topology::Tree;
use cutwise_types::{NodeId, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::pin_schedule::PinSchedule;
use crate::rank::RootEvent;
use crate::reports::report_disconnection;
use crate::{JobId, JobNode, JobResult, Rank, RowSummaries};

const RELEASE_CHANNEL: usize = 0;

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

/// What a rank that has pinned knows of the pins behind each of its links in the control tree.
struct Releases {
    channel: Communicator,
    /// `None` once all ranks outside this subtree have pinned.
    pending_parent: Option<NodeId>,
    /// The children that have not reported.
    pending_children: Vec<NodeId>,
    /// The children that have not been released.
    fenced_children: Vec<NodeId>,
}

impl Releases {
    async fn wait_for_parent(&mut self) {
        if let Some(parent) = self.pending_parent {
            self.channel.receive_bytes(parent).await;
            self.pending_parent = None;
        }
    }

    fn release_children(&mut self) {
        let Self { channel, pending_parent, pending_children, fenced_children } = self;
        let is_released = |child: &mut NodeId| {
            pending_parent.is_none()
                && (pending_children.iter().all(|pending| pending == child)
                    || is_fault_planted(PlantedFault::EarlyRelease))
        };
        fenced_children.extract_if(.., is_released).for_each(|child| channel.send(child, &()));
    }
}

#[derive(Default)]
pub(crate) struct PinConfirmation {
    /// Present from the report until the release, unless that came first.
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
        let parent = rank.control_tree.get_parent(rank.id());
        let mut releases = Releases {
            channel: channel.detach_clock().open_channel(RELEASE_CHANNEL),
            pending_parent: parent,
            pending_children,
            fenced_children: rank.control_tree.list_children(rank.id()),
        };
        while !releases.pending_children.is_empty() {
            releases.release_children();
            tokio::select! {
                biased;
                message = channel.receive_any() => {
                    let (child, other) = message?;
                    releases.pending_children.retain(|&pending| pending != child);
                    report.merge(other);
                }
                () = releases.wait_for_parent(), if releases.pending_parent.is_some() => {}
            }
        }
        *self.reported_pin.lock() = Some(ReportedPin { fence });
        match parent {
            Some(parent) => channel.send(parent, &report),
            None => {
                report.replica_reads.sort();
                report.incomplete_homes.sort();
                rank.emit_event(RootEvent::Pinned {
                    report,
                    logical_time: channel.get_logical_time(),
                })
            }
        }
        releases.wait_for_parent().await;
        releases.release_children();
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
