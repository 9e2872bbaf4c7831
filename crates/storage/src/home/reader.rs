//! Reads of a fragment on its home.

use std::sync::Arc;
use std::time::Duration;

use cutwise_types::{NodeSet, Result, TableId};
use tokio::sync::watch;
use tokio::time::timeout;

use super::inspect_candidates;
use crate::context::{CALL_TIMEOUT, Context, create_refusal};
use crate::fragment::Fragment;
use crate::local::LocalCopy;
use crate::local::fetcher::prepare_tables;
use crate::local::state::CopyState;
use crate::pin::REPLICA_READ_DELAY;
use crate::{Fence, Pin, Position};

pub(crate) async fn pin_own_fragment(
    context: &Arc<Context>,
    copy: &Arc<LocalCopy>,
    tables: &[TableId],
    lease: Option<Duration>,
) -> Result<Pin> {
    let (fragment, fence) = read_own_fragment(context, copy, tables, lease).await?;
    Pin::from_fragment(&fragment, tables, fence)
}

/// Returns the confirmed entries, once they include each change of `tables` that a query has read.
pub(crate) async fn read_own_fragment(
    context: &Arc<Context>,
    copy: &Arc<LocalCopy>,
    tables: &[TableId],
    lease: Option<Duration>,
) -> Result<(Fragment, Fence)> {
    let refuse = |cause: &str| {
        create_refusal(format!("node {} {cause}", context.format_names([context.node])))
    };
    let in_doubt_positions = list_in_doubt_positions(&copy.read_state(), tables);
    if !in_doubt_positions.is_empty()
        && timeout(CALL_TIMEOUT, resolve_entries(context, copy, &in_doubt_positions)).await
            != Ok(true)
    {
        return Err(refuse(
            "has an unconfirmed write that a query may have read on an unreachable replica",
        ));
    }
    prepare_tables(copy, tables).await;

    let mut fence = Fence::new(context, copy);
    let fragment = {
        let state = copy.read_state();
        if !state.is_reconciled() {
            let recovery_error = state.get_home().recovery_error.clone();
            return Err(recovery_error.unwrap_or_else(|| {
                refuse("has not reconciled with all of its replica candidates")
            }));
        }
        let position = state.fragment.position;
        let id = lease.map(|lease| {
            copy.fences.update_value(|fences| fences.add_fence(None, Some(tables), position, lease))
        });
        fence.add_holder(context.node, id);
        state.fragment.clone()
    };
    Ok((fragment, fence))
}

/// Lists the unconfirmed changes of `tables` that a query may have read on a candidate.
fn list_in_doubt_positions(state: &CopyState, tables: &[TableId]) -> Vec<Position> {
    // The margin covers different clock rates.
    let max_age = REPLICA_READ_DELAY * 9 / 10;
    let in_doubt = state.pending.iter().filter(|pending| {
        state.is_reconciled()
            && pending.entry.changes_any_table(tables)
            && pending
                .send_stopwatch
                .is_some_and(|stopwatch| stopwatch.get_max_elapsed_time() >= max_age)
    });
    in_doubt.map(|pending| pending.position).collect()
}

/// Returns true once each entry at `positions` is confirmed or known to be unread, and false if no
/// candidate is left to establish that.
async fn resolve_entries(context: &Context, copy: &LocalCopy, positions: &[Position]) -> bool {
    let find_unconfirmed = |state: &CopyState| {
        positions.iter().copied().find(|&position| position > state.fragment.position)
    };
    let confirmation = copy.wait_until(|state| {
        let is_confirmed = find_unconfirmed(state).is_none();
        let has_session = state.get_home().peers.iter().any(|peer| peer.is_connected);
        (is_confirmed || !has_session).then_some(is_confirmed).into()
    });
    // A candidate with a fence or a full disk does not confirm, but it answers.
    let are_unread = async {
        let fragment = copy.read_state().fragment.clone();
        let known_candidates = context.list_known_candidates(copy.home, &fragment);
        let nodes: NodeSet = known_candidates.into_iter().chain(fragment.candidates).collect();
        let reports = inspect_candidates(context, nodes.iter().collect()).await;
        find_unconfirmed(&copy.read_state()).is_none_or(|first| {
            reports.is_ok_and(|reports| {
                reports.iter().all(|report| {
                    // Any node may have served the entries of a seal.
                    report.is_reconciled && report.max_read_position.max(report.watermark) < first
                })
            })
        })
    };
    tokio::select! {
        biased;
        true = confirmation => true,
        true = are_unread => true,
        else => false,
    }
}

/// Returns the fragment with its unconfirmed entries, for a write that reads `tables`.
pub(crate) async fn read_latest_fragment(copy: &LocalCopy, tables: &[TableId]) -> Result<Fragment> {
    prepare_tables(copy, tables).await;
    copy.read_state().get_latest_fragment()
}

/// Tells the mesh and `is_readable` whether queries should read this fragment on its home.
pub(crate) async fn publish_readability(
    context: Arc<Context>,
    copy: Arc<LocalCopy>,
    is_readable: watch::Sender<bool>,
) {
    let mut published = false;
    loop {
        context.mesh.set_unreadable(!published);
        is_readable.send_replace(published);
        published = !published;
        let has_changed = |state: &CopyState| {
            // The catalog records a readable home, which must then have its first entry on two disks.
            let is_logged = state.log.synced_sequence > 0 || state.log.error.is_some();
            let is_complete = state.is_reconciled() && state.fragment.count_missing_rows() == 0;
            ((is_logged && is_complete) == published).into()
        };
        copy.wait_until::<()>(has_changed).await;
    }
}
