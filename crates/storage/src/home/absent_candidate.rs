//! Proves that a restarted home has every acknowledged write, although one candidate is unreachable.
//!
//! The home has synced each such write, so an original log has them all. What a query has read on the
//! candidates is on the home or on both of them. Only the rollback of a device leaves a log original
//! and old. The other candidate or a witness reveals that, unless they missed all later entries.

use cutwise_types::{NodeId, NodeSet, Position, Result};

use super::witness::list_witnesses;
use crate::context::{Context, create_refusal};
use crate::local::LocalCopy;
use crate::replica::pull_entries;
use crate::survey::{CopyReport, describe_copies, list_unverified_nodes};

/// Shows that the home has every entry that was acknowledged or read.
pub struct HandoverProof {
    /// The last entry of the home. It is final once the absent candidate answers no query.
    pub position: Position,
    /// Whether that is so already, whatever its read lease: it can only be read together with the
    /// other candidate, which knows of the revocation.
    pub have_reads_ended: bool,
}

pub(crate) async fn prove_handover_position(
    context: &Context,
    copy: &LocalCopy,
) -> Result<HandoverProof> {
    let refuse =
        |cause: &str| Err(create_refusal(format!("the home needs all candidates: {cause}")));
    loop {
        let (configuration, own_report) =
            (context.get_configuration(), CopyReport::new(context, copy.home, Some(copy)));
        let fragment = copy.read_state().fragment.clone();
        if !own_report.is_conclusive()
            || configuration.find_open_loss(copy.home, fragment.position).is_some()
        {
            return refuse("its log is damaged, copied or unwitnessed");
        }
        let confirming = configuration.get_confirming_candidates(copy.home, &fragment);
        let lists = [confirming, configuration.get_candidates(copy.home)];
        let candidates = NodeSet::from_iter(lists.concat());
        let mut nodes = candidates.clone();
        for list in lists {
            nodes.extend(
                list_witnesses(context, copy.home, list)
                    .iter()
                    .filter(|&node| !context.is_lost(node)),
            );
        }
        let absent_nodes = Vec::from_iter(nodes.iter().filter(|&node| !context.is_reachable(node)));
        match absent_nodes[..] {
            [node] if candidates.contains(node) && !context.is_lost(node) => nodes.remove(node),
            _ => return refuse("a second candidate or a witness is unreachable"),
        };
        let reports = describe_copies(context, copy.home, &nodes).await;
        let replicas =
            Vec::from_iter(confirming.iter().filter_map(|node| reports.get_key_value(node)));
        if reports.len() < nodes.len()
            || !replicas.iter().all(|(_, report)| report.is_conclusive())
            || !list_unverified_nodes(&reports, &replicas.iter().map(|(node, _)| **node).collect())
                .is_empty()
        {
            return refuse("a node did not reply, or a replica is damaged, copied or unwitnessed");
        }
        let position = copy.read_state().get_last_position();
        if copy.read_state().fragment.position != fragment.position {
            continue;
        }
        // A candidate may be ahead by the entries that the home had not synced, but by no others.
        let own_position = copy.read_state().log.vicinity.unpulled_position.unwrap_or(position);
        let get_synced_position =
            |(node, report): (&NodeId, &CopyReport)| match confirming.contains(node) {
                true => report.home_position,
                false => report.watermark,
            };
        if reports.iter().map(get_synced_position).any(|synced| synced > own_position) {
            return refuse("another node knows of an entry that its disk has lost");
        }
        if let Some(&(&source, report)) =
            replicas.iter().find(|(_, report)| report.position > position)
        {
            // The entries may name other candidates.
            pull_entries(context, copy, source, report.position).await?;
            continue;
        }
        if reports.values().chain([&own_report]).any(|report| report.watermark > position) {
            return refuse("another node has recorded a later entry");
        }
        copy.wait_for_sync().await?;
        // A candidate that has missed the lift of a finished seal answers by itself.
        let have_reads_ended = match replicas[..] {
            [(_, replica)] if confirming.len() == 2 && candidates.len() == 2 => {
                configuration.seals.get(&copy.home).is_some_and(|seal| seal.are_reads_revoked)
                    && replica.catalog_version >= configuration.version
                    && !replica.has_ended_incarnation
                    && !own_report.has_ended_incarnation
            }
            _ => false,
        };
        return Ok(HandoverProof { position, have_reads_ended });
    }
}
