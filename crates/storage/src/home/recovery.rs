//! Reconciliation of a starting home, whose disk may be old, empty or damaged.
//!
//! Any acknowledged entry is on the home's disk and on one candidate, so the greatest position
//! among the home and all candidates includes it, even if one of those disks has lost it.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_transport::Class;
use cutwise_types::{NodeId, Result};
use futures::future::try_join_all;
use tokio::time::{Instant, timeout};

use super::witness::check_for_lost_writes;
use crate::Position;
use crate::context::{Backoff, CALL_TIMEOUT, Context, create_refusal};
use crate::local::LocalCopy;
use crate::protocol::{CandidateReport, Request};
use crate::replica::pull_entries;

const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Returns the current candidate list, once this copy has every entry that they have.
pub(super) async fn reconcile_with_candidates(context: &Context, copy: &LocalCopy) -> Vec<NodeId> {
    let mut backoff = Backoff::new(MAX_RETRY_DELAY);
    loop {
        match attempt_reconciliation(context, copy).await {
            Ok(Ok(candidates)) => match check_for_lost_writes(context, copy, &candidates).await {
                Ok(()) => return candidates,
                Err(_) => backoff.wait_for_retry().await,
            },
            Ok(Err(unreachable_node)) => {
                let _ =
                    timeout(MAX_RETRY_DELAY * 2, context.wait_until_reachable(unreachable_node))
                        .await;
            }
            Err(error) => {
                tracing::debug!(%error, "cannot reconcile with the replica candidates");
                backoff.wait_for_retry().await;
            }
        }
    }
}

/// Returns the candidate list, or an unreachable node that has to be polled.
///
/// A reachable candidate may have a later list that no longer names an unreachable one, so the
/// reachable ones are polled in any case.
async fn attempt_reconciliation(
    context: &Context,
    copy: &LocalCopy,
) -> Result<Result<Vec<NodeId>, NodeId>> {
    let mut positions = BTreeMap::new();
    loop {
        let fragment = copy.lock_state().fragment.clone();
        let candidates = context.list_known_candidates(copy.home, &fragment);
        let (reachable, unreachable): (Vec<NodeId>, Vec<NodeId>) = candidates
            .iter()
            .filter(|candidate| !positions.contains_key(*candidate))
            .partition(|&&candidate| context.is_reachable(candidate));
        if reachable.is_empty() {
            let mut logged = fragment.candidates;
            logged.retain(|candidate| candidates.contains(candidate));
            return match unreachable.first() {
                Some(&node) => Ok(Err(node)),
                None if candidates.is_empty() => Err(create_refusal("the node has no candidates")),
                None => Ok(Ok(if logged.is_empty() { candidates } else { logged })),
            };
        }
        let polls = reachable.iter().map(|&candidate| poll_candidate(context, copy, candidate));
        let reported = try_join_all(polls).await?;
        positions.extend(reachable.into_iter().zip(reported));
        // If the machines were seeded from different files, the home's own rows prevail.
        let is_seeded = fragment.position > Position::default();
        if let Some((&source, &position)) = positions.iter().max_by_key(|(_, position)| **position)
            && (position.incarnation > 0 || !is_seeded)
        {
            pull_entries(context, copy, source, position).await?;
        }
    }
}

/// Requires equal catalog versions: a candidate with an older one may still serve a lifted seal,
/// and a newer one may name candidates that this node does not know.
async fn poll_candidate(
    context: &Context,
    copy: &LocalCopy,
    candidate: NodeId,
) -> Result<Position> {
    let report: CandidateReport = context
        .call_peer(candidate, context.node, Request::CloseSession, Class::Write, CALL_TIMEOUT)
        .await?;
    let own_version = context.get_configuration().version;
    if report.catalog_version != own_version {
        return Err(create_refusal(format!(
            "node {} has catalog version {}, expected {own_version}",
            context.format_names([candidate]),
            report.catalog_version
        )));
    }
    copy.update_state(|state| state.log.raise_watermark(report.watermark));
    // A pin of a sealed fragment fences only one candidate, so the home takes over the fences.
    let fences = &mut copy.lock_state().fences;
    fences.forgotten_expiry = fences.forgotten_expiry.max(Instant::now() + report.remaining_lease);
    Ok(report.position)
}
