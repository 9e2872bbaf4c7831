//! Reads of a fragment on its home.

use std::sync::Arc;
use std::time::Duration;

use cutwise_types::{Result, TableId};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::context::{CALL_TIMEOUT, Context, create_refusal};
use crate::fragment::Fragment;
use crate::local::fetcher::wait_for_urgent_rows;
use crate::local::state::CopyState;
use crate::local::{LocalCopy, Readiness};
use crate::pin::REPLICA_READ_DELAY;
use crate::{Fence, Pin, Position};

/// After this long without any candidate, the home stops waiting for in-doubt entries and pins its
/// confirmed ones, so that an isolated substation can read its own rows. An in-doubt write may
/// then be visible on the other side of the partition only; journal/monotonic-reads.md shows that
/// the alternative is to refuse.
const ISOLATION_DELAY: Duration = Duration::from_millis(1500);

pub(crate) async fn pin_own_fragment(
    context: &Arc<Context>,
    copy: &Arc<LocalCopy>,
    tables: &[TableId],
    lease: Option<Duration>,
) -> Result<Pin> {
    let refuse = |cause: &str| {
        create_refusal(format!("node {} {cause}", context.format_names([context.node])))
    };
    let in_doubt_position = find_in_doubt_position(&copy.lock_state(), tables);
    if let Some(position) = in_doubt_position {
        timeout(CALL_TIMEOUT, copy.wait_until(|state| check_in_doubt_entry(state, position)))
            .await
            .map_err(|_| refuse("has a write that no replica has confirmed"))?;
    }
    wait_for_urgent_rows(copy, tables).await;

    let mut fence = Fence::new(context, copy);
    let fragment = {
        let mut state = copy.lock_state();
        if !state.is_reconciled {
            return Err(refuse("has not reconciled with all of its replica candidates"));
        }
        let position = state.fragment.position;
        let id = lease.map(|lease| state.fences.add_fence(None, Some(tables), position, lease));
        fence.add_holder(context.node, id);
        state.fragment.clone()
    };
    Pin::from_fragment(&fragment, tables, fence)
}

/// Returns the last unconfirmed entry that a query may have read on a candidate.
fn find_in_doubt_position(state: &CopyState, tables: &[TableId]) -> Option<Position> {
    // The margin covers different clock rates.
    let max_age = REPLICA_READ_DELAY * 9 / 10;
    let in_doubt = state.pending.iter().rfind(|pending| {
        pending.sync_time.is_some_and(|time| time.elapsed() >= max_age)
            && pending.entry.changes_any_table(tables)
    });
    in_doubt.filter(|_| state.is_reconciled).map(|pending| pending.position)
}

fn check_in_doubt_entry(state: &CopyState, position: Position) -> Readiness<()> {
    if state.fragment.position >= position || !state.is_reconciled {
        return Readiness::Ready(());
    }
    let disconnect_times: Option<Vec<_>> =
        state.home.peers.iter().map(|peer| peer.disconnect_time).collect();
    match disconnect_times.and_then(|times| times.into_iter().max()) {
        Some(time) if time + ISOLATION_DELAY <= Instant::now() => Readiness::Ready(()),
        Some(time) => Readiness::PendingUntil(time + ISOLATION_DELAY),
        None => Readiness::Pending,
    }
}

/// Returns the fragment with its unconfirmed entries, for a write that reads `tables`.
pub(crate) async fn read_latest_fragment(copy: &LocalCopy, tables: &[TableId]) -> Result<Fragment> {
    wait_for_urgent_rows(copy, tables).await;
    copy.lock_state().get_latest_fragment()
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
        let has_changed = |state: &mut CopyState| {
            ((state.is_reconciled && state.fragment.count_missing_rows() == 0) == published).into()
        };
        copy.wait_until::<()>(has_changed).await;
    }
}
