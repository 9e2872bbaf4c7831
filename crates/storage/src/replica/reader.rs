//! Reads of a fragment on a candidate.
//!
//! A write needs any one candidate, so a read needs all of them, and each must have reconciled
//! with the home since it started. A sealed fragment needs only a copy that matches the seal.

use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::{PlantedFault, is_fault_planted};
use cutwise_transport::Class;
use cutwise_types::{Error, NodeId, Result, TableId};
use futures::future::join_all;
use tokio::time::{sleep_until, timeout};

use super::handlers::inspect_copy;
use super::pull_entries;
use crate::context::{Backoff, CALL_TIMEOUT, Context, create_refusal};
use crate::fragment::Fragment;
use crate::local::LocalCopy;
use crate::local::fetcher::prepare_tables;
use crate::pin::REPLICA_READ_DELAY;
use crate::protocol::{CandidateReport, Request};
use crate::read_lease::has_read_lease;
use crate::{Fence, Pin, Position, StoreConfiguration};

/// The other candidate usually stores a new seal a few milliseconds after this one.
const SEAL_RETRY_COUNT: usize = 4;

/// What shows that a candidate still has every entry that it has confirmed.
#[derive(Clone, Copy)]
enum Requirement {
    /// It has reconciled since it started. It grants a fence if there is a lease.
    Reconciled { lease: Option<Duration> },
    /// It was reconciled when it stored the seal of this version, possibly in an earlier process.
    Sealed { version: u64 },
}

pub(crate) async fn pin_replica(
    context: &Arc<Context>,
    copy: &Arc<LocalCopy>,
    tables: &[TableId],
    lease: Option<Duration>,
) -> Result<Pin> {
    let configuration = context.get_configuration();
    check_read_lease(&configuration, copy)
        .map_err(|cause| describe_refusal(context, copy, cause))?;
    let mut fence = Fence::new(context, copy);
    let (sealed_position, mut reports) =
        (find_matching_seal(context, &configuration, copy), Vec::new());
    if let Some(position) = sealed_position {
        let id = lease.map(|lease| {
            copy.fences.update_value(|fences| fences.add_fence(None, None, position, lease))
        });
        fence.add_holder(context.node, id);
    } else if !is_fault_planted(PlantedFault::StaleReplicaRead) {
        reports =
            merge_candidates(context, copy, Requirement::Reconciled { lease }, &mut fence).await?;
    }
    prepare_tables(copy, tables).await;

    let (fragment, transfer_time) = {
        let state = copy.read_state();
        (state.fragment.clone(), state.transfer_time)
    };
    let pin = Pin::from_fragment(&fragment, tables, fence)?;
    if sealed_position.is_none() {
        make_entries_durable(context, copy, &reports, fragment.position)
            .await
            .map_err(|error| describe_refusal(context, copy, &error.message))?;
    } else if sealed_position != Some(fragment.position) {
        return Err(describe_refusal(context, copy, "the seal was lifted during the read"));
    }
    if let Some(time) = transfer_time.filter(|time| time.elapsed() < REPLICA_READ_DELAY) {
        sleep_until(time + REPLICA_READ_DELAY).await;
    }
    copy.update_state(|state| state.handle_read(pin.position));
    Ok(pin)
}

pub(crate) async fn find_final_position(
    context: &Arc<Context>,
    copy: &Arc<LocalCopy>,
    seal_version: u64,
) -> Result<Position> {
    let (requirement, mut fence) =
        (Requirement::Sealed { version: seal_version }, Fence::new(context, copy));
    let mut backoff = Backoff::new(Duration::MAX);
    let mut retry_count = 0;
    let reports = loop {
        match merge_candidates(context, copy, requirement, &mut fence).await {
            Err(_) if retry_count < SEAL_RETRY_COUNT => backoff.wait_for_retry().await,
            result => break result?,
        }
        retry_count += 1;
    };
    let position = copy.read_state().fragment.position;
    make_entries_durable(context, copy, &reports, position).await?;
    Ok(position)
}

/// Puts the entries up to `position`, which this copy has, on two disks. What a query reads or a
/// seal names must survive the loss of one, and the home may have crashed before its own sync.
async fn make_entries_durable(
    context: &Context,
    copy: &LocalCopy,
    reports: &[(NodeId, CandidateReport)],
    position: Position,
) -> Result<()> {
    let has_entries = |report: &CandidateReport| report.is_synced && report.position >= position;
    if !reports.iter().any(|(_, report)| report.home_synced_position >= position) {
        for &(node, _) in reports.iter().filter(|(_, report)| !has_entries(report)) {
            let request = Request::CatchUp(position);
            context.call_peer::<()>(node, copy.home, request, Class::Write, CALL_TIMEOUT).await?;
        }
    } else if !reports.iter().any(|(_, report)| has_entries(report)) {
        copy.wait_for_sync().await?;
    }
    Ok(())
}

fn check_read_lease(
    configuration: &StoreConfiguration,
    copy: &LocalCopy,
) -> Result<(), &'static str> {
    if configuration.seals.get(&copy.home).is_some_and(|seal| seal.are_reads_revoked) {
        Err("the home is replacing them")
    } else if !has_read_lease(configuration, &copy.read_state()) {
        Err("neither the home nor the catalog voters have renewed the read lease")
    } else {
        Ok(())
    }
}

/// The returning home polls the confirming candidates before it writes, so only they are certain
/// to learn that the seal was lifted.
fn find_matching_seal(
    context: &Context,
    configuration: &StoreConfiguration,
    copy: &LocalCopy,
) -> Option<Position> {
    let sealed_position = configuration.get_sealed_position(copy.home)?;
    let fragment = &copy.read_state().fragment;
    // A home's only candidate may lose the seal with its disk, and then confirm further writes.
    let may_be_stale = matches!(fragment.candidates[..], [only] if only != context.node)
        && !configuration.lost_nodes.contains(copy.home);
    let is_listed =
        configuration.get_confirming_candidates(copy.home, fragment).contains(&context.node)
            && configuration.get_candidates(copy.home).contains(&context.node);
    (sealed_position == fragment.position && is_listed && !may_be_stale).then_some(sealed_position)
}

/// Fences every candidate and brings this copy up to the most advanced one.
async fn merge_candidates(
    context: &Context,
    copy: &LocalCopy,
    requirement: Requirement,
    fence: &mut Fence,
) -> Result<Vec<(NodeId, CandidateReport)>> {
    let merge = async {
        loop {
            let Fragment { position, candidates, .. } = copy.read_state().fragment.clone();
            if context.get_configuration().is_list_superseded(copy.home, context.node, position) {
                return Err(create_refusal("the home has not logged their new list"));
            }
            let reports =
                inspect_candidates(context, copy, &candidates, requirement, fence).await?;
            for (source, report) in &reports {
                pull_entries(context, copy, *source, report.position).await?;
            }
            // Entries after a change of the list may be on nodes that were not inspected.
            if copy.read_state().fragment.candidates == candidates {
                return Ok(reports);
            }
        }
    };
    timeout(context.get_max_lease(), merge)
        .await
        .unwrap_or_else(|_| Err(create_refusal("the other candidate did not reply")))
        .map_err(|error: Error| describe_refusal(context, copy, &error.message))
}

async fn inspect_candidates(
    context: &Context,
    copy: &LocalCopy,
    candidates: &[NodeId],
    requirement: Requirement,
    fence: &mut Fence,
) -> Result<Vec<(NodeId, CandidateReport)>> {
    let lease = match requirement {
        Requirement::Reconciled { lease } => lease,
        Requirement::Sealed { .. } => None,
    };
    let mut accept_report = |node: NodeId, report: CandidateReport| {
        fence.add_holder(node, report.fence);
        let cause = match requirement {
            Requirement::Reconciled { .. } if !report.is_reconciled => {
                "has not reconciled with the home since it started"
            }
            Requirement::Reconciled { .. } if report.is_requester_revoked => {
                "knows that the home is replacing its candidates"
            }
            Requirement::Sealed { version } if report.seal_version != Some(version) => {
                "has not stored the seal while reconciled"
            }
            _ if !candidates.contains(&node) => "is not a replica candidate",
            _ if report.fence.is_some() != lease.is_some() => "refused the lease",
            _ => return Ok((node, report)),
        };
        Err(create_refusal(format!("node {} {cause}", context.format_names([node]))))
    };
    let own_report = inspect_copy(context, copy, context.node, lease.map(|lease| (0, lease)));
    let mut reports = vec![Ok(accept_report(context.node, own_report)?)];

    let request_report = |&node: &NodeId| async move {
        let request = Request::Inspect { fence: own_report.fence.map(|id| id.number).zip(lease) };
        let timeout = context.get_max_lease();
        (node, context.call_peer(node, copy.home, request, Class::Control, timeout).await)
    };
    let others = candidates.iter().filter(|&&node| node != context.node);
    for (node, result) in join_all(others.map(request_report)).await {
        reports.push(result.and_then(|report| accept_report(node, report)));
    }
    reports.into_iter().collect()
}

pub(crate) fn get_time_since_contact(context: &Context, copy: &LocalCopy) -> Option<Duration> {
    let since_append =
        copy.read_state().get_replica().get_contact_time().map(|time| time.elapsed());
    context.get_link_silence(copy.home).into_iter().chain(since_append).min()
}

fn describe_refusal(context: &Context, copy: &LocalCopy, cause: &str) -> Error {
    let home = context.format_names([copy.home]);
    create_refusal(format!("the replicas of node {home} are not readable: {cause}"))
}
