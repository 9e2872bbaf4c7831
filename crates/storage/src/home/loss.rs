//! Decides whether a starting home may lack acknowledged writes, and whether it continues anyway.
//!
//! A write is on the home and on one candidate. So a home that has lost entries needs the intact log
//! of every candidate that may have confirmed one. Without that, or if a witness knows of later
//! entries, it refuses reads and writes until an operator accepts the loss.

use std::collections::BTreeMap;

use cutwise_types::{NodeId, NodeSet, Position, PossibleLoss, Result};

use super::acceptance::{ACCEPTANCE_FILE, take_acceptance_file};
use crate::context::{Context, create_refusal};
use crate::divergence::request_lineage;
use crate::local::LocalCopy;
use crate::local::log_format::Integrity;
use crate::local::state::CopyState;
use crate::replica::pull_entries;
use crate::survey::{CopyReport, list_unverified_nodes};

pub(super) enum LossDecision {
    /// The home may start an incarnation of at least this number.
    Start { min_incarnation: u64 },
    /// The home has pulled entries, which may name other candidates.
    Repeat,
}

#[derive(Default)]
pub(super) struct LossCheck {
    /// Whether an operator has accepted the loss with [`ACCEPTANCE_FILE`].
    is_accepted: bool,
}

impl LossCheck {
    /// `reports` are from the witnesses and from `candidates`, whose entries the copy has.
    pub async fn assess_copy(
        &mut self,
        context: &Context,
        copy: &LocalCopy,
        candidates: &[NodeId],
        reports: &BTreeMap<NodeId, CopyReport>,
    ) -> Result<LossDecision> {
        let (result, position) = {
            let state = copy.read_state();
            let result =
                check_absent_candidates(context, &state, |node| !candidates.contains(&node))
                    .and_then(|()| check_watermark(context, &state))
                    .and_then(|()| check_damaged_candidates(context, &state))
                    .and_then(|()| check_first_start(context, &state));
            (result, state.get_last_position())
        };
        // The file is removed in any case, so that it cannot accept a later loss.
        if take_acceptance_file(context).await == Ok(true) {
            self.is_accepted |= result.is_err();
            // A checkpoint syncs the directory, so the removal is durable before any later entry.
            copy.update_state(|state| state.log.request_checkpoint());
        }
        let configuration = context.get_configuration();
        let loss = configuration.find_open_loss(context.node, position);
        if loss.is_none() && !self.is_accepted {
            return result.map(|()| LossDecision::Start { min_incarnation: 0 });
        }
        if adopt_later_copy(context, copy, reports).await? {
            return Ok(LossDecision::Repeat);
        }
        let state = copy.read_state();
        let has_all_writes = |loss: &PossibleLoss| {
            let nodes = loss.candidates.union(&state.fragment.candidates.iter().copied().collect());
            state.log.is_original() && state.get_home().loaded_position == position
                || list_unverified_nodes(reports, &nodes).is_empty()
        };
        if result.is_ok() && loss.is_some_and(has_all_writes) {
            return Ok(LossDecision::Start { min_incarnation: 0 });
        }
        tracing::warn!(
            last_entry = position.sequence,
            "continuing without any later acknowledged writes, as an operator has requested"
        );
        let last_incarnation = position.max(state.log.get_bounds().watermark).incarnation;
        let min_incarnation = (last_incarnation + PossibleLoss::INCARNATION_MARGIN)
            .max(loss.map_or(0, |loss| loss.fork_incarnation));
        Ok(LossDecision::Start { min_incarnation })
    }
}

/// Lists the candidates that may have the only copy of an entry that this home has lost. A log that
/// is a copy of a file may have lost entries although nothing contradicts it. A seeded one has no
/// stamp yet, and the witnesses tell whether its home has run.
pub(crate) fn list_required_candidates(context: &Context, state: &CopyState) -> NodeSet {
    let lifted_position = state.get_home().lifted_position;
    if state.log.is_original()
        || state.log.condition.integrity == Integrity::Intact
            && state.get_last_position().incarnation == 0
        || lifted_position.is_some_and(|position| position <= state.get_last_position())
    {
        return NodeSet::new();
    }
    let (configuration, topology) = (context.get_configuration(), context.mesh.get_topology());
    let candidates = match configuration.get_confirming_candidates(context.node, &state.fragment) {
        [] => configuration.get_candidates(context.node),
        confirming => confirming,
    };
    candidates.iter().copied().filter(|&node| topology.contains(node)).collect()
}

/// Fails if the home needs a candidate that is declared lost, and no operator has overridden that.
pub(super) fn check_lost_candidates(context: &Context, state: &CopyState) -> Result<()> {
    match context.get_configuration().find_open_loss(context.node, state.get_last_position()) {
        Some(_) => Ok(()),
        None => check_absent_candidates(context, state, |node| context.is_lost(node)),
    }
}

fn check_absent_candidates(
    context: &Context,
    state: &CopyState,
    is_absent: impl Fn(NodeId) -> bool,
) -> Result<()> {
    let required = list_required_candidates(context, state);
    let names = context.format_names(required.iter().filter(|&node| is_absent(node)));
    if names.is_empty() {
        return Ok(());
    }
    let cause = match state.log.condition.integrity {
        Integrity::Intact => "may be an older copy",
        _ => "has lost data",
    };
    Err(create_refusal(format!(
        "the disk of node {} {cause}, so acknowledged writes may be only on its lost replicas \
         ({names}); start or reconnect those with their data directories. They may only be cut off \
         and still take writes, so only if they are switched off, continue without the writes with \
         `cutwise recover --lost {} --force`",
        context.format_names([context.node]),
        names.replace(", ", ","),
    )))
}

fn check_damaged_candidates(context: &Context, state: &CopyState) -> Result<()> {
    if state.log.condition.integrity == Integrity::Intact {
        return Ok(());
    }
    let damaged =
        list_required_candidates(context, state).intersection(&state.get_home().damaged_candidates);
    // All disks of a new cluster are empty. Only a home that has run drops a candidate, which then
    // is its witness and may still be unreachable. An added node gets no retired neighbour as a
    // candidate, and takes no write before it has joined.
    let configuration = context.get_configuration();
    let is_new_node = configuration.joining_nodes.contains(context.node)
        && configuration.was_readable == Some(false);
    let has_dropped_candidate = configuration.get_candidates(context.node).len() == 1
        && context.list_neighbours(context.node).len() > 1;
    let last_position = state.get_last_position().max(state.log.get_bounds().watermark);
    // An added node may have crashed after it sent the configuration that begins an incarnation.
    let has_no_write = match is_new_node {
        true => {
            last_position.incarnation == 0 || last_position.sequence <= last_position.incarnation
        }
        false => last_position.incarnation == 0 && !has_dropped_candidate,
    };
    if damaged.is_empty() || has_no_write {
        return Ok(());
    }
    Err(create_refusal(format!(
        "node {} may have lost acknowledged writes: its disk and that of its replica on {} have \
         both lost data; restore the data directory of either, or create the file \
         {ACCEPTANCE_FILE} in its data directory",
        context.format_names([context.node]),
        context.format_names(damaged.iter()),
    )))
}

/// A new fragment and one that has lost every copy look alike. Only the catalog tells them apart.
fn check_first_start(context: &Context, state: &CopyState) -> Result<()> {
    if state.get_last_position() != Position::default() {
        return Ok(());
    }
    let name = context.format_names([context.node]);
    match context.get_configuration().was_readable {
        Some(false) => Ok(()),
        Some(true) => Err(create_refusal(format!(
            "node {name} may have lost acknowledged writes: it has run before, but its disk and \
             those of its replicas have none of its log; restore the data directory of one, or \
             create the file {ACCEPTANCE_FILE} in its data directory"
        ))),
        None => Err(create_refusal(format!(
            "node {name} has no rows on any disk, and waits for a majority of the catalog voters \
             to confirm that it is new"
        ))),
    }
}

/// Pulls the most advanced complete copy that continues this one, and returns whether there was one.
async fn adopt_later_copy(
    context: &Context,
    copy: &LocalCopy,
    reports: &BTreeMap<NodeId, CopyReport>,
) -> Result<bool> {
    let fragment = copy.read_state().get_latest_fragment()?;
    let later_copies: BTreeMap<Position, NodeId> = (reports.iter())
        .filter(|(_, report)| report.is_complete && report.position > fragment.position)
        .map(|(&node, report)| (report.position, node))
        .collect();
    for (&position, &source) in later_copies.iter().rev() {
        let lineage = request_lineage(context, source, copy.home, position).await?;
        if lineage.descends_from(&fragment.describe_lineage()) {
            pull_entries(context, copy, source, position).await?;
            return Ok(true);
        }
    }
    Ok(false)
}

fn check_watermark(context: &Context, state: &CopyState) -> Result<()> {
    let (position, watermark) = (state.get_last_position(), state.log.get_bounds().watermark);
    // A configuration reaches a candidate before the home's disk, so one lost disk can lose it.
    // Each incarnation begins with one, and a change of the candidate list is another.
    // A handover changes the list too, but after its position, so it explains no entry up to there.
    let (logged, configuration) = (&state.fragment.candidates, context.get_configuration());
    let handover = configuration.handovers.get(&context.node);
    let has_new_list = !logged.is_empty()
        && logged != configuration.get_candidates(context.node)
        && handover.is_none_or(|handover| position >= handover.position);
    let configuration_count =
        watermark.incarnation.saturating_sub(position.incarnation) + u64::from(has_new_list);
    if watermark <= position || watermark.sequence <= position.sequence + configuration_count {
        return Ok(());
    }
    Err(create_refusal(format!(
        "node {} has lost acknowledged writes: its log once reached entry {}, but every copy ends \
         at entry {} or earlier; restore a newer data directory, or create the file \
         {ACCEPTANCE_FILE} in its data directory",
        context.format_names([context.node]),
        watermark.sequence,
        position.sequence
    )))
}
