//! The task that applies the catalog and the leases to the retained versions of a copy, and stores them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::{align_interval, run_compute};
use cutwise_types::{Error, Result, SqlState, TableId};
use tokio::time::{Instant, timeout};

use super::files::{remove_version, write_version_files};
use super::{Lifetime, RetainedVersion, adopt_parts, get_segment, restrict_to_current_parts};
use crate::context::Context;
use crate::fragment::Fragment;
use crate::fragment::table::StoredPart;
use crate::local::LocalCopy;
use crate::local::state::CopyState;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// How often the versions move to the segments that compaction has written.
const SHARING_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) async fn maintain_versions(context: Arc<Context>, copy: Arc<LocalCopy>) {
    let (mut sharing_time, mut shared_ids) = (Instant::now() + SHARING_INTERVAL, Vec::new());
    loop {
        copy.wait_until(|state| (!state.retained_versions.is_empty()).into()).await;
        let configuration = context.get_configuration();
        update_versions(&context, &copy).await;
        if sharing_time <= Instant::now() {
            let ids = Vec::from_iter(copy.read_state().fragment.list_segment_ids());
            if std::mem::replace(&mut shared_ids, ids) != shared_ids {
                share_current_segments(&copy).await;
            }
            sharing_time = Instant::now() + SHARING_INTERVAL;
        }
        if let Err(error) = write_version_files(&context, &copy).await {
            tracing::debug!(%error, "cannot store a restore point");
        }
        let version_count = copy.read_state().retained_versions.len();
        let is_outdated = |state: &CopyState| {
            let has_new_version = state.retained_versions.len() > version_count;
            (context.get_configuration().version != configuration.version
                || has_new_version && !configuration.restore_points.is_empty())
            .into()
        };
        timeout(align_interval(POLL_INTERVAL), copy.wait_until::<()>(is_outdated)).await.ok();
    }
}

/// Removes the versions that have ended, and the dropped tables and corrupted segments of the others.
async fn update_versions(context: &Context, copy: &LocalCopy) {
    let (configuration, now) = (context.get_configuration(), Instant::now());
    let is_removed_home =
        configuration.is_synchronized && !context.mesh.get_topology().contains(copy.home);
    let mut ended_ids = Vec::new();
    copy.update_state(|state| {
        for (&id, version) in &mut state.retained_versions {
            let restore_point = configuration.restore_points.get(&id);
            match (version.lifetime, restore_point) {
                (Lifetime::Lease { .. }, Some(restore_point)) => {
                    let creation_version = restore_point.creation_version;
                    version.lifetime = Lifetime::RestorePoint { creation_version };
                }
                (Lifetime::Lease { expiry_time }, None) if expiry_time <= now => ended_ids.push(id),
                (Lifetime::RestorePoint { creation_version }, _)
                    if creation_version <= configuration.version
                        && configuration.is_synchronized
                        && (restore_point.is_none() || is_removed_home) =>
                {
                    ended_ids.push(id)
                }
                _ => {}
            }
            version.discard_corrupted_segments(copy);
            for (id, table) in version.fragment.tables.clone() {
                if !table.is_dropped && configuration.is_table_dropped(copy.home, id) {
                    version.replace_table(id, Arc::new(table.create_tombstone()));
                }
            }
        }
    });
    for id in ended_ids {
        remove_version(context, copy, id).await;
    }
}

/// Applies `change` to a clone of each version that `is_selected` accepts, on another thread. It also gets
/// the current rows, and returns whether it has changed the clone.
pub(super) async fn change_versions(
    copy: &LocalCopy,
    is_selected: impl Fn(&RetainedVersion) -> bool,
    change: impl Fn(&mut Fragment, &Fragment) -> bool + Clone + Send + 'static,
) {
    let mut ids = Vec::from_iter(copy.read_state().retained_versions.keys().copied());
    while let Some(&id) = ids.last() {
        let inputs = {
            let state = copy.read_state();
            let version = state.retained_versions.get(&id).filter(|version| is_selected(version));
            version
                .map(|version| (version.revision, version.fragment.clone(), state.fragment.clone()))
        };
        let Some((revision, mut fragment, current)) = inputs else {
            ids.pop();
            continue;
        };
        let change = change.clone();
        let changed = run_compute(move || Ok(change(&mut fragment, &current).then_some(fragment)));
        let changed = changed.await.ok().flatten();
        copy.update_state(|state| match state.retained_versions.get_mut(&id).zip(changed) {
            Some((version, _)) if version.revision != revision => {}
            Some((version, fragment)) => {
                (version.fragment, version.revision) = (fragment, revision + 1);
                ids.pop();
            }
            None => _ = ids.pop(),
        });
    }
}

/// Replaces the parts that compaction has merged with its output, if that still has their rows. So a
/// version keeps only the segments from which rows have been deleted.
pub(super) async fn share_current_segments(copy: &LocalCopy) {
    let share_segments = |version: &mut Fragment, current: &Fragment| {
        let own_ids: BTreeSet<_> = version.list_segment_ids().collect();
        let is_new = |stored: &StoredPart| {
            get_segment(stored).is_some_and(|segment| !own_ids.contains(&segment.id()))
        };
        let ids = current.tables.keys();
        ids.filter(|&&id| adopt_parts(version, current, id, is_new)).count() > 0
    };
    change_versions(copy, |_| true, share_segments).await;
}

/// Makes the versions give up each part of `tables` that the current rows do not have. A transaction's
/// version may lose rows by that. Fails with 2BP01 if a restore point's would.
pub(crate) async fn erase_retained_rows(
    context: &Context,
    copy: &LocalCopy,
    tables: &[TableId],
) -> Result<()> {
    update_versions(context, copy).await;
    let is_leased = |version: &RetainedVersion| matches!(version.lifetime, Lifetime::Lease { .. });
    for may_lose_rows in [false, true] {
        let tables = tables.to_vec();
        let restrict_tables = move |version: &mut Fragment, current: &Fragment| {
            for &id in &tables {
                if !version.tables.contains_key(&id) {
                    continue;
                }
                let table = restrict_to_current_parts(version, current, id);
                if may_lose_rows || table.missing.is_empty() {
                    version.tables.insert(id, table);
                }
            }
            true
        };
        change_versions(copy, |version| is_leased(version) == may_lose_rows, restrict_tables).await;
    }
    write_version_files(context, copy).await?;
    let (current, versions) = {
        let state = copy.read_state();
        let versions = state.retained_versions.iter().filter(|(_, version)| !is_leased(version));
        let versions =
            Vec::from_iter(versions.map(|(&id, version)| (id, version.fragment.clone())));
        (state.fragment.clone(), versions)
    };
    let tables = tables.to_vec();
    let blocking_ids = run_compute(move || {
        let has_deleted_rows = |version: &Fragment| {
            let mut tables =
                tables.iter().map(|&id| restrict_to_current_parts(version, &current, id));
            tables.any(|table| !table.missing.is_empty())
        };
        let versions = versions.iter().filter(|(_, version)| has_deleted_rows(version));
        Ok(Vec::from_iter(versions.map(|(id, _)| *id)))
    })
    .await?;
    if blocking_ids.is_empty() {
        return Ok(());
    }
    let configuration = context.get_configuration();
    let restore_points = blocking_ids.iter().filter_map(|id| configuration.restore_points.get(id));
    let names = Vec::from_iter(restore_points.map(|point| format!("\"{}\"", point.name)));
    let message = format!(
        "rows of {} that have been deleted are in the restore points {}; drop those with pg_drop_restore_point",
        context.format_names([copy.home]),
        names.join(", ")
    );
    Err(Error::new(SqlState::DEPENDENT_OBJECTS, message))
}
