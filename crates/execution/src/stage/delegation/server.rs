//! Runs the pipelines that the other copies of this node's fragments delegate to it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_encoding::encode_batch;
use cutwise_job::{JobId, JobNode};
use cutwise_operators::{LocalContext, stream_local};
use cutwise_runtime::{encode_message, measure_cpu_time, run_compute};
use cutwise_types::{Batch, Result};
use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::COMPRESSION_RATIO;
use super::protocol::{DelegatedPipeline, DelegationRequest, Offer, Outcome};
use crate::stage::computation::CancellationGuard;
use crate::stage::{Backlog, BacklogEntry, Pipeline, Work};

struct Server {
    node: Arc<JobNode>,
    backlog: Backlog,
    running: Mutex<BTreeMap<JobId, CancellationToken>>,
}

pub(crate) fn serve_delegations(node: &Arc<JobNode>, backlog: Backlog) {
    let server = Arc::new(Server { node: node.clone(), backlog, running: Mutex::default() });
    node.mesh.serve_requests(&node.shutdown, move |request| server.clone().handle_request(request));
}

impl Server {
    async fn handle_request(self: Arc<Self>, request: DelegationRequest) -> Bytes {
        match request {
            DelegationRequest::Probe { version, work, cpu_seconds } => {
                let has_version = self.node.open_version(&version).await.is_ok();
                let cpu_seconds = self.backlog.estimate_cpu_seconds(work, cpu_seconds);
                let wait_seconds = self.backlog.estimate_wait_seconds(cpu_seconds);
                encode_message(&has_version.then_some(Offer { cpu_seconds, wait_seconds }))
            }
            DelegationRequest::Run(id, request) => {
                let token = self.running.lock().entry(id).or_default().clone();
                let run = timeout(request.timeout, self.run_pipeline(request));
                let run = id.get_priority().create_compute_owner().enclose_future(run);
                let result = token.run_until_cancelled(run).await;
                self.running.lock().remove(&id);
                if let Some(Ok(Err(error))) = &result {
                    tracing::debug!(?id, %error, "a delegated pipeline has failed");
                }
                encode_message(
                    &result.and_then(|result| result.ok()?.ok()).unwrap_or(Outcome::Failed),
                )
            }
            DelegationRequest::Cancel(id) => {
                self.running.lock().get(&id).into_iter().for_each(CancellationToken::cancel);
                Bytes::new()
            }
        }
    }

    async fn run_pipeline(&self, request: DelegatedPipeline) -> Result<Outcome> {
        let mut context = self.node.open_version(&request.version).await?;
        context.max_join_time = request.max_join_time;
        let _guard = CancellationGuard::attach(&mut context);
        let max_bytes = request.max_output_bytes;
        let decode = move || Ok((request.decode_pipeline(&context)?, context));
        let (pipeline, context) = run_compute(decode).await?;
        let work = Work::from_pipeline(&pipeline, &context);
        let entry = work.map(|work| self.backlog.admit_work(work, false)).transpose()?;
        run_compute(move || {
            let context = LocalContext {
                progress_listener: entry.as_ref().map(BacklogEntry::create_listener),
                ..context
            };
            let (bytes, cpu_time) =
                measure_cpu_time(|| encode_output(&pipeline, &context, max_bytes));
            let Some(bytes) = bytes? else { return Ok(Outcome::TooLarge) };
            entry.into_iter().for_each(|entry| entry.record_cpu_time(cpu_time));
            Ok(Outcome::Rows { bytes, cpu_time })
        })
        .await
    }
}

/// Returns `None` if the output takes over `max_bytes`.
fn encode_output(
    pipeline: &Pipeline,
    context: &LocalContext,
    max_bytes: usize,
) -> Result<Option<Bytes>> {
    let (mut chunks, mut reservation) = (Vec::new(), context.reserve_memory(0)?);
    let flow = stream_local(&pipeline.plan, &pipeline.create_context(context), &mut |chunk| {
        reservation.grow(chunk.estimate_bytes().max(chunk.row_count))?;
        chunks.push(chunk);
        Ok(match reservation.get_byte_count() > 2 * COMPRESSION_RATIO * max_bytes {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        })
    })?;
    let encode_rows =
        || encode_batch(&Batch::concatenate(pipeline.plan.get_fields().len(), &chunks));
    Ok(flow
        .is_continue()
        .then(encode_rows)
        .filter(|bytes| bytes.len() <= max_bytes)
        .map(Bytes::from))
}
