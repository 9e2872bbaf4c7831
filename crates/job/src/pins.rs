//! Confirms that every rank has pinned, and decides when a rank may drop its fence.

use std::sync::Arc;
use std::time::Duration;

use cutwise_collective::Communicator;
use cutwise_storage::Fence;
use cutwise_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::dispatch::deliver_report;
use crate::rank::RootEvent;
use crate::{Failure, JobId, JobNode, JobResult, Rank, RowSummaries};

/// The pins of a subtree.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PinReport {
    pub pin_count: usize,
    pub catalog_version: u64,
    /// The live rows of each table of the header.
    pub row_counts: Vec<u64>,
    /// Each home that was read from a replica, with the time since the replica's last contact.
    pub replica_reads: Vec<(NodeId, Option<Duration>)>,
    pub row_summaries: RowSummaries,
}

impl PinReport {
    fn merge(&mut self, other: Self) {
        self.pin_count += other.pin_count;
        self.catalog_version = self.catalog_version.max(other.catalog_version);
        self.row_counts.iter_mut().zip(other.row_counts).for_each(|(total, count)| *total += count);
        self.replica_reads.extend(other.replica_reads);
        self.row_summaries.extend(other.row_summaries);
    }
}

/// A fence, and a clone of `JobNode::fence_token`.
pub(crate) type CountedFence = (Fence, Arc<()>);

/// The fence of a rank whose report is on its way to the coordinator. A relay has none.
struct ReportedPin {
    fence: Option<CountedFence>,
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
        channel: Communicator,
        report: PinReport,
        fence: Option<CountedFence>,
    ) -> JobResult<()> {
        let total = channel.reduce(&rank.control_tree, report, PinReport::merge).await?;
        *self.reported_pin.lock() = Some(ReportedPin { fence });
        let release = total.map(|report| {
            rank.emit_event(RootEvent::Pinned { report, logical_time: channel.get_logical_time() });
        });
        channel.broadcast(&rank.control_tree, release).await?;
        *self.reported_pin.lock() = None;
        Ok(())
    }

    /// Whether the coordinator could count this rank's pin while other ranks are still pinning.
    pub fn is_awaiting_release(&self) -> bool {
        self.reported_pin.lock().is_some()
    }

    /// Keeps the fence of an aborted rank until the coordinator knows of the abort, or `lease` ends.
    /// Until then the coordinator may accept the rows that the rank has already sent.
    pub fn retain_fence(&self, node: &Arc<JobNode>, job: JobId, lease: Duration) {
        let Some(fence) = self.reported_pin.lock().take().and_then(|pin| pin.fence) else { return };
        let (reporter, expiry) = (node.clone(), tokio::time::sleep(lease));
        node.spawn_task(async move {
            if !deliver_report(&reporter, job.get_coordinator(), vec![job], Failure::DISCONNECTED)
                .await
            {
                expiry.await;
            }
            drop(fence);
        });
    }
}
