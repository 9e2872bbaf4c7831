//! Reconciliation of a starting home, whose disk may be old, empty or damaged.
//!
//! Any acknowledged entry is on the home's disk and on one candidate, so the greatest position
//! among the home and all candidates includes it, even if one of those disks has lost it.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_transport::Class;
use cutwise_types::{Error, NodeId, NodeSet, Result};
use futures::future::try_join_all;
use tokio::time::{sleep, timeout, timeout_at};

use super::loss::{LossCheck, LossDecision, check_lost_candidates};
use super::unconfirmed::discard_unreplicated_entries;
use super::witness::{check_for_unknown_handover, poll_witnesses};
use crate::Position;
use crate::context::{Backoff, CALL_TIMEOUT, Context, create_refusal};
use crate::fragment::Fragment;
use crate::local::LocalCopy;
use crate::local::sources::SourceSearch;
use crate::protocol::{CandidateReport, Request};
use crate::read_lease::compute_revocation_delay;
use crate::replica::{pull_entries, pull_from_any_copy};

const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A new home waits this long for the voters before it names them as the cause of its refusals.
const FIRST_START_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the current candidate list and the least number of the next incarnation, once this copy
/// has every entry that they have.
pub(super) async fn reconcile_with_candidates(
    context: &Context,
    copy: &LocalCopy,
) -> (Vec<NodeId>, u64) {
    let (mut backoff, mut search) = (Backoff::new(MAX_RETRY_DELAY), SourceSearch::default());
    let (mut expired_nodes, mut loss_check) = (NodeSet::new(), LossCheck::default());
    loop {
        // The new candidates of a handover may have no entry yet.
        if let Some(handover) = context.get_configuration().handovers.get(&copy.home) {
            copy.update_state(|state| state.log.raise_watermark(handover.position));
            pull_from_any_copy(context, copy, &mut search, handover.position).await;
        }
        let mut reports = BTreeMap::new();
        let result = attempt_reconciliation(context, copy, &mut reports).await;
        let unpolled_nodes = list_unpolled_candidates(context, copy);
        match result {
            // They may serve their copies until their leases expire.
            Ok(Ok(_)) if !unpolled_nodes.is_subset(&expired_nodes) => {
                sleep(compute_revocation_delay(context)).await;
                expired_nodes = unpolled_nodes;
            }
            Ok(Ok(candidates)) => {
                match check_copy(context, copy, &candidates, &mut loss_check).await {
                    Ok(LossDecision::Start { min_incarnation }) => {
                        if min_incarnation == 0 {
                            discard_unreplicated_entries(copy, &reports);
                        }
                        return (candidates, min_incarnation);
                    }
                    Ok(LossDecision::Repeat) => {}
                    Err(error) => {
                        publish_error(copy, error);
                        backoff.wait_for_retry().await;
                    }
                }
            }
            Ok(Err(unreachable_node)) => {
                let _ =
                    timeout(MAX_RETRY_DELAY * 2, context.wait_until_reachable(unreachable_node))
                        .await;
            }
            Err(error) => {
                tracing::debug!(%error, "cannot reconcile with the replica candidates");
                let result = check_lost_candidates(context, &copy.read_state());
                result.unwrap_or_else(|error| publish_error(copy, error));
                backoff.wait_for_retry().await;
            }
        }
    }
}

async fn check_copy(
    context: &Context,
    copy: &LocalCopy,
    candidates: &[NodeId],
    loss_check: &mut LossCheck,
) -> Result<LossDecision> {
    let confirmation = copy.wait_until(|state| {
        let is_known = context.get_configuration().was_readable.is_some();
        (is_known || state.get_last_position() != Position::default()).into()
    });
    let _ = timeout_at(context.start_time + FIRST_START_TIMEOUT, confirmation).await;
    let reports = poll_witnesses(context, copy, candidates).await;
    check_for_unknown_handover(context, copy, &reports)?;
    loss_check.assess_copy(context, copy, candidates, &reports).await
}

/// Makes `error` the cause that refused reads and writes name, and logs it once.
fn publish_error(copy: &LocalCopy, error: Error) {
    let previous = copy.update_state(|state| state.handle_recovery_error(error.clone()));
    if previous.as_ref() != Some(&error) {
        tracing::warn!("{error}");
    }
}

/// Lists the logged candidates that are not polled, and for whose leases no handover has waited:
/// removed nodes, and nodes that had left the catalog's list but not the log's before a handover.
fn list_unpolled_candidates(context: &Context, copy: &LocalCopy) -> NodeSet {
    let (configuration, topology) = (context.get_configuration(), context.mesh.get_topology());
    let fragment = copy.read_state().fragment.clone();
    let confirming = configuration.get_confirming_candidates(copy.home, &fragment);
    let handover = configuration.handovers.get(&copy.home);
    let overlooked = fragment.candidates.iter().filter(|&node| {
        !confirming.contains(node)
            && handover.is_some_and(|handover| !handover.dropped_nodes.contains(*node))
    });
    confirming.iter().filter(|&&node| !topology.contains(node)).chain(overlooked).copied().collect()
}

/// Returns the candidate list, or an unreachable node that has to be polled.
///
/// A reachable candidate may have a later list that no longer names an unreachable one, so the
/// reachable ones are polled in any case.
async fn attempt_reconciliation(
    context: &Context,
    copy: &LocalCopy,
    reports: &mut BTreeMap<NodeId, CandidateReport>,
) -> Result<Result<Vec<NodeId>, NodeId>> {
    loop {
        let fragment = copy.read_state().fragment.clone();
        let candidates = context.list_known_candidates(copy.home, &fragment);
        let (reachable, unreachable): (Vec<NodeId>, Vec<NodeId>) = candidates
            .iter()
            .filter(|candidate| !reports.contains_key(*candidate))
            .partition(|&&candidate| context.is_reachable(candidate));
        if reachable.is_empty() {
            return match unreachable.first() {
                Some(&node) => Ok(Err(node)),
                None => choose_first_candidates(context, &fragment, candidates).map(Ok),
            };
        }
        let polls = reachable.iter().map(|&candidate| poll_candidate(context, copy, candidate));
        let reported = try_join_all(polls).await?;
        reports.extend(reachable.into_iter().zip(reported));
        // If the machines were seeded from different files, the home's own rows prevail.
        let is_seeded = fragment.position > Position::default();
        let positions = reports.iter().map(|(&node, report)| (node, report.position));
        if let Some((source, position)) = positions.max_by_key(|&(_, position)| position)
            && (position.incarnation > 0 || !is_seeded)
        {
            pull_entries(context, copy, source, position).await?;
        }
    }
}

/// Returns the candidates of a new incarnation: those of `known` that may confirm its first entry.
fn choose_first_candidates(
    context: &Context,
    fragment: &Fragment,
    mut known: Vec<NodeId>,
) -> Result<Vec<NodeId>> {
    let configuration = context.get_configuration();
    let confirming = configuration.get_confirming_candidates(context.node, fragment);
    known.retain(|node| confirming.is_empty() || confirming.contains(node));
    if known.is_empty() {
        return Err(create_refusal("all replica candidates of the node are lost"));
    }
    Ok(known)
}

/// Requires equal catalog versions: a candidate with an older one may still serve a lifted seal,
/// and a newer one may name candidates that this node does not know.
async fn poll_candidate(
    context: &Context,
    copy: &LocalCopy,
    candidate: NodeId,
) -> Result<CandidateReport> {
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
    copy.update_state(|state| {
        state.log.raise_watermark(report.watermark);
        state.handle_candidate_condition(candidate, report.condition);
    });
    // A pin of a sealed fragment fences only one candidate, so the home takes over the fences.
    copy.fences.update_value(|fences| fences.add_untracked_fences(report.remaining_lease));
    Ok(report)
}
