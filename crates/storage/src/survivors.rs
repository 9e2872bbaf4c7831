//! Determines what remains of a fragment without the disks of some nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_transport::Class;
use cutwise_types::{NodeId, NodeSet, Position, Result};
use tokio::time::{Instant, sleep};

use crate::StoreConfiguration;
use crate::context::{CALL_TIMEOUT, Context, create_refusal};
use crate::divergence::request_lineage;
use crate::home::witness::list_witnesses;
use crate::local::LocalCopy;
use crate::protocol::Request;
use crate::replica::pull_entries;
use crate::survey::{CopyReport, describe_copies, list_unverified_nodes};

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
const FETCH_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What remains of the fragment of a lost home.
#[derive(Debug)]
pub struct SurvivingCopies {
    /// The last entry of the most advanced copy.
    pub position: Position,
    /// A node with that copy, or `None` if no copy survives.
    pub holder: Option<NodeId>,
    /// `None` if that copy has every acknowledged write.
    pub risk: Option<LossRisk>,
    /// The seal that all surviving candidates have stored, which makes `position` final.
    pub seal_version: Option<u64>,
    /// If the logs and all witnesses prove without an operator that there is no risk, the candidates
    /// that may have confirmed the last entry, each with its position.
    proof: Option<BTreeMap<NodeId, Position>>,
}

/// Why the surviving copies of a fragment may lack acknowledged writes.
#[derive(Debug)]
pub struct LossRisk {
    /// The candidates that may have confirmed later entries, and are lost or have lost entries.
    pub candidates: NodeSet,
    /// The last surviving entry.
    pub position: Position,
    /// The last entry that is known to have existed.
    pub watermark: Position,
    /// Whether each surviving copy lacks the values of some live rows.
    pub lacks_rows: bool,
}

pub(crate) async fn assess_running_home(
    context: &Context,
    home: NodeId,
    lost_nodes: &NodeSet,
) -> Result<Option<LossRisk>> {
    let mut nodes = NodeSet::from_iter(context.list_neighbours(home)).difference(lost_nodes);
    nodes.insert(home);
    let reports = describe_copies_after_fetches(context, home, &nodes).await;
    let Some(report) = reports.get(&home) else {
        return Err(create_refusal(format!(
            "node {} does not reply",
            context.format_names([home])
        )));
    };
    let risk = LossRisk {
        candidates: report.required_candidates.intersection(lost_nodes),
        position: report.position,
        watermark: report.watermark,
        lacks_rows: lacks_rows(&reports, report.position),
    };
    Ok((!risk.candidates.is_empty() || risk.lacks_rows).then_some(risk))
}

/// Gives copies that each lack rows time to fetch them from each other.
async fn describe_copies_after_fetches(
    context: &Context,
    home: NodeId,
    nodes: &NodeSet,
) -> BTreeMap<NodeId, CopyReport> {
    let deadline = Instant::now() + FETCH_TIMEOUT;
    loop {
        let reports = describe_copies(context, home, nodes).await;
        let position = reports.values().map(|report| report.position).max().unwrap_or_default();
        if !lacks_rows(&reports, position) || Instant::now() >= deadline {
            return reports;
        }
        sleep(FETCH_POLL_INTERVAL).await;
    }
}

/// Whether each copy that has reached `position` lacks rows.
fn lacks_rows(reports: &BTreeMap<NodeId, CopyReport>, position: Position) -> bool {
    let current_copies = reports.values().filter(|report| report.position >= position);
    current_copies.map(|report| report.missing_row_count).min() > Some(0)
}

/// Fails unless every candidate of `home` replies or is among `lost_nodes`.
pub(crate) async fn find_surviving_copies(
    context: &Context,
    home: NodeId,
    lost_nodes: &NodeSet,
) -> Result<SurvivingCopies> {
    let configuration = context.get_configuration();
    let seal = configuration.seals.get(&home).copied().unwrap_or_default();
    let survivors = context.mesh.get_topology().list_nodes().difference(lost_nodes);
    let listed = configuration.get_candidates(home);
    let mut witnesses = list_witnesses(context, home, listed);
    let mut candidates: NodeSet = listed.iter().copied().collect();
    loop {
        let nodes = candidates.union(&witnesses).intersection(&survivors);
        let reports = describe_copies_after_fetches(context, home, &nodes).await;
        let required = candidates.intersection(&survivors);
        if let Some(silent) = required.iter().find(|node| !reports.contains_key(node)) {
            return Err(create_refusal(format!(
                "node {} has a replica of node {} and does not reply; start it, or declare it lost too",
                context.format_names([silent]),
                context.format_names([home])
            )));
        }
        let copies = reports.iter().filter(|&(&node, report)| {
            report.position != Position::default()
                && (report.is_complete || required.contains(node))
        });
        let best = copies.max_by_key(|(_, report)| (report.position, report.is_complete));
        let position = best.map(|(_, report)| report.position).unwrap_or_default();
        let logged = best.map(|(_, report)| &report.candidates[..]);
        let logged = logged.filter(|logged| !logged.is_empty()).unwrap_or(listed);
        // Later entries may be on the nodes of a list that the catalog no longer has.
        let confirming = list_confirming_nodes(&configuration, home, position, logged);
        if !confirming.is_subset(&candidates) {
            candidates = candidates.union(&confirming);
            witnesses.extend(list_witnesses(context, home, logged).iter());
            continue;
        }
        let holder = best.map(|(&node, _)| node);
        let watermarks = reports.values().map(|report| report.watermark).chain(seal.position);
        let risk = LossRisk {
            candidates: list_unverified_nodes(&reports, &confirming),
            position,
            watermark: watermarks.max().unwrap_or_default(),
            lacks_rows: lacks_rows(&reports, position),
        };
        let is_corroborated = seal.position == Some(position)
            || is_corroborated(&reports, &confirming, &witnesses, lost_nodes);
        let has_all_writes = match holder {
            Some(holder)
                if is_corroborated
                    && risk.candidates.is_empty()
                    && risk.watermark <= position
                    && !risk.lacks_rows =>
            {
                has_single_history(context, home, &reports, listed, holder).await?
            }
            _ => false,
        };
        let seal_versions = required.iter().map(|node| reports[&node].seal_version);
        let is_proven = has_all_writes
            && reports.len() == nodes.len()
            && configuration.find_open_loss(home, position).is_none()
            && confirming.iter().all(|node| reports[&node].is_conclusive());
        let list_positions =
            || confirming.iter().map(|node| (node, reports[&node].position)).collect();
        return Ok(SurvivingCopies {
            proof: is_proven.then(list_positions),
            position,
            holder,
            risk: (!has_all_writes).then_some(risk),
            seal_version: seal_versions.min().unwrap_or(seal.version),
        });
    }
}

/// Returns the last entry that the unreachable `home` can have confirmed, although its candidates
/// have restarted. With a `seal_version`, that entry is final, and all candidates have synced it.
pub(crate) async fn prove_final_position(
    context: &Context,
    copy: &LocalCopy,
    seal_version: Option<u64>,
) -> Result<Position> {
    let lost_nodes = &context.get_configuration().lost_nodes;
    let absent_nodes =
        lost_nodes.iter().filter(|&node| context.is_lost(node)).chain([copy.home]).collect();
    let SurvivingCopies { position, seal_version: stored_version, proof, .. } =
        find_surviving_copies(context, copy.home, &absent_nodes).await?;
    let positions = proof.filter(|_| stored_version == seal_version).unwrap_or_default();
    let Some((&holder, _)) = positions.iter().find(|(_, other)| **other == position) else {
        let home = context.format_names([copy.home]);
        return Err(create_refusal(format!(
            "the copies of node {home} do not prove its last entry"
        )));
    };
    if seal_version.is_some() {
        // The home may have crashed before its own sync.
        pull_entries(context, copy, holder, position).await?;
        copy.wait_for_sync().await?;
        for (&node, _) in
            positions.iter().filter(|&(&node, &other)| other < position && node != context.node)
        {
            let request = Request::CatchUp(position);
            context.call_peer::<()>(node, copy.home, request, Class::Write, CALL_TIMEOUT).await?;
        }
    }
    Ok(position)
}

/// Whether a second disk would show that one of the `confirming` candidates runs on an older copy.
/// Any one of the `witnesses` may be the only one that has recorded the last write. If all of them
/// are among `lost_nodes`, the stamp of the candidate's log is the only evidence that can exist.
fn is_corroborated(
    reports: &BTreeMap<NodeId, CopyReport>,
    confirming: &NodeSet,
    witnesses: &NodeSet,
    lost_nodes: &NodeSet,
) -> bool {
    let are_witnesses_lost = !witnesses.is_empty() && witnesses.is_subset(lost_nodes);
    let witnesses = witnesses.difference(lost_nodes);
    let mut candidate_reports = confirming.iter().filter_map(|node| reports.get(&node));
    confirming.len() > 1
        || candidate_reports
            .all(|report| report.is_current || are_witnesses_lost && report.is_conclusive())
        || witnesses.iter().all(|node| reports.contains_key(&node))
            && witnesses.iter().any(|node| reports[&node].watermark.incarnation > 0)
}

/// Returns the nodes that may have confirmed an entry after `position`, where the log names the
/// candidates `logged`.
fn list_confirming_nodes(
    configuration: &StoreConfiguration,
    home: NodeId,
    position: Position,
    logged: &[NodeId],
) -> NodeSet {
    let logged: NodeSet = logged.iter().copied().collect();
    if let Some(loss) = configuration.find_open_loss(home, position) {
        return loss.candidates.union(&logged);
    }
    if configuration.seals.get(&home).is_some_and(|seal| seal.position == Some(position)) {
        // A home's only candidate may lose the seal with its disk, and then confirm further writes.
        return if logged.len() == 1 { logged } else { NodeSet::new() };
    }
    let handover = configuration.find_handover(home, position);
    handover.map_or(logged, |handover| handover.candidates.iter().copied().collect())
}

/// Whether the copy on `holder` has every entry of the most advanced of the `listed` candidates.
async fn has_single_history(
    context: &Context,
    home: NodeId,
    reports: &BTreeMap<NodeId, CopyReport>,
    listed: &[NodeId],
    holder: NodeId,
) -> Result<bool> {
    let positions = listed.iter().filter_map(|&node| Some((reports.get(&node)?.position, node)));
    match positions.max() {
        Some((position, candidate)) if position != reports[&holder].position => {
            let ancestor = request_lineage(context, candidate, home, position).await?;
            Ok(request_lineage(context, holder, home, position).await?.descends_from(&ancestor))
        }
        _ => Ok(true),
    }
}
