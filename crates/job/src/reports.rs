//! Tells coordinators that their jobs cannot finish.
//!
//! A lost node ends a rank of every running job, on each node below it. Their reports are sent together.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_types::NodeId;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

use crate::requests::JobRequest;
use crate::{Failure, JobId, JobNode};

/// The aborts of one fault arrive within about this time of each other.
const BATCH_DELAY: Duration = Duration::from_millis(15);
/// A report is repeated, because routes are changing when most failures happen. The timeouts grow,
/// so that a slow path gets few copies.
const TIMEOUT_MILLISECONDS: [u64; 5] = [500, 750, 1000, 1500, 2250];
/// For this long, a report that could not reach its coordinator waits for the coordinator's return.
const RETURN_TIMEOUT: Duration = Duration::from_secs(900);
const RETURN_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Yields whether the coordinator has confirmed a report.
type Confirmation = Shared<BoxFuture<'static, bool>>;

/// By coordinator, the disconnected jobs whose report has not been sent.
#[derive(Default)]
pub(crate) struct UnsentReports(Mutex<BTreeMap<NodeId, (Vec<JobId>, Confirmation)>>);

pub(crate) fn report_failure(node: &Arc<JobNode>, job: JobId, failure: Failure) {
    tracing::debug!(?job, reporter = ?node.id, ?failure, "reporting a failure");
    if job.get_coordinator() == node.id {
        return node.registry.fail_coordinated_jobs(&[job], &failure);
    }
    // A job can lose thousands of frames, and as many reports would delay the links' heartbeats.
    if !node.registry.begin_report(job) {
        return;
    }
    let reporter = node.clone();
    node.spawn_task(async move {
        let coordinator = job.get_coordinator();
        let process_id = reporter.mesh.get_link_state().get_process_id(coordinator);
        let is_confirmed = match failure == Failure::DISCONNECTED {
            true => report_disconnection(&reporter, job).await,
            false => send_report(&reporter, coordinator, vec![job], failure).await,
        };
        if is_confirmed {
            return;
        }
        reporter.registry.cancel_report(job);
        // A coordinator that was paused has seen no host become unreachable, and would wait for the
        // messages that were discarded meanwhile.
        if wait_for_return(&reporter, coordinator).await
            && reporter.mesh.get_link_state().get_process_id(coordinator) == process_id
        {
            report_disconnection(&reporter, job).await;
        }
    });
}

/// Returns whether `other` is unreachable now, and becomes reachable within [`RETURN_TIMEOUT`].
async fn wait_for_return(node: &JobNode, other: NodeId) -> bool {
    let recovery = async {
        while !node.mesh.is_reachable(other) {
            sleep(RETURN_POLL_INTERVAL).await;
        }
    };
    !node.mesh.is_reachable(other) && tokio::time::timeout(RETURN_TIMEOUT, recovery).await.is_ok()
}

pub(crate) fn report_disconnection(node: &Arc<JobNode>, job: JobId) -> Confirmation {
    let (coordinator, mut batches) = (job.get_coordinator(), node.unsent_reports.0.lock());
    let (jobs, confirmation) = batches.entry(coordinator).or_insert_with(|| {
        let (reporter, (sender, receiver)) = (node.clone(), oneshot::channel());
        node.spawn_task(async move {
            sleep(BATCH_DELAY).await;
            let batch = reporter.unsent_reports.0.lock().remove(&coordinator);
            let jobs = batch.map(|(jobs, _)| jobs).unwrap_or_default();
            sender
                .send(send_report(&reporter, coordinator, jobs, Failure::DISCONNECTED).await)
                .ok();
        });
        (Vec::new(), receiver.map(|result| result == Ok(true)).boxed().shared())
    });
    if !jobs.contains(&job) {
        jobs.push(job);
    }
    confirmation.clone()
}

async fn send_report(
    node: &JobNode,
    coordinator: NodeId,
    jobs: Vec<JobId>,
    failure: Failure,
) -> bool {
    let request = JobRequest::ReportFailure { jobs, failure };
    for timeout in TIMEOUT_MILLISECONDS.map(Duration::from_millis) {
        let retry_time = Instant::now() + timeout;
        if node.mesh.send_request::<(), _>(coordinator, &request, timeout).await.is_ok() {
            return true;
        }
        sleep_until(retry_time).await;
    }
    false
}
