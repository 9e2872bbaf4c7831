//! The task that gives each current copy the versions of all restore points, and frees a former copy's.

use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::run_compute;
use cutwise_segment::{PartRows, Segment};
use cutwise_transport::Class;
use cutwise_types::{NodeId, Position, Result, SnapshotId, TableId};
use tokio::time::sleep;

use super::files::remove_version;
use super::maintenance::change_versions;
use super::{Lifetime, RetainedVersion, adopt_parts, find_fragment, is_current_copy};
use crate::context::{Backoff, CALL_TIMEOUT, Context, create_refusal};
use crate::fragment::Fragment;
use crate::local::LocalCopy;
use crate::local::fetcher::{create_row_request, download_part};
use crate::local::sources::SourceSearch;
use crate::local::state::{CopyState, Transfer};
use crate::protocol::Request;
use crate::replica::download_transfer;
use crate::survey::MIN_COMPLETE_COPY_COUNT;

const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
const RELEASE_INTERVAL: Duration = Duration::from_secs(30);
/// A fetched slice of this many rows becomes a segment, because nothing compacts a version.
const MIN_SEGMENT_ROW_COUNT: usize = 1024;

pub(crate) async fn repair_versions(context: Arc<Context>, copy: Arc<LocalCopy>) {
    tokio::join!(biased; fetch_versions(&context, &copy), release_former_versions(&context, &copy));
}

/// Lists the restore points that cover the home of `copy`, and of which it lacks rows.
fn list_incomplete_ids(context: &Context, home: NodeId, state: &CopyState) -> Vec<SnapshotId> {
    let configuration = context.get_configuration();
    let restore_points = configuration.restore_points.iter().filter(|(id, restore_point)| {
        let version = state.retained_versions.get(id);
        restore_point.homes.contains(home)
            && version.is_none_or(|version| version.fragment.count_missing_rows() > 0)
            && is_current_copy(context, home)
    });
    restore_points.map(|(&id, _)| id).collect()
}

async fn fetch_versions(context: &Context, copy: &LocalCopy) {
    let (mut backoff, mut search) = (Backoff::new(MAX_RETRY_DELAY), SourceSearch::default());
    let mut catalog_version = 0;
    loop {
        // Evaluating the list at each write would cost more than this poll.
        let is_due = |state: &CopyState| {
            let configuration = context.get_configuration();
            (!configuration.restore_points.is_empty()
                && state.fragment.position != Position::default())
            .into()
        };
        copy.wait_until::<()>(is_due).await;
        let version = context.get_configuration().version;
        if std::mem::replace(&mut catalog_version, version) != version {
            backoff.reset_delay();
        }
        let ids = list_incomplete_ids(context, copy.home, &copy.read_state());
        for id in ids {
            let candidates = context.list_known_candidates(copy.home, &copy.read_state().fragment);
            let sources = search.list_sources(context, copy.home, &candidates);
            // The current rows may supply all missing ones.
            for source in sources.into_iter().map(Some).chain([None]) {
                match fetch_version(context, copy, id, source).await {
                    Ok(()) => {
                        source.inspect(|&source| search.record_success(source));
                        break;
                    }
                    Err(error) => tracing::debug!(%error, ?source, "cannot fetch a restore point"),
                }
            }
        }
        let has_changed = |_: &CopyState| (context.get_configuration().version != version).into();
        tokio::select! {
            biased;
            () = copy.wait_until(has_changed) => {}
            () = backoff.wait_for_retry() => {}
        }
    }
}

/// Makes the version `id` complete, with the current rows and those of `source`.
async fn fetch_version(
    context: &Context,
    copy: &LocalCopy,
    id: SnapshotId,
    source: Option<NodeId>,
) -> Result<()> {
    let get_source = || source.ok_or_else(|| create_refusal("no further node was asked"));
    if find_fragment(copy, id).is_err() {
        let transfer = download_transfer(context, copy, get_source()?, Request::ReadVersion(id));
        let manifest = transfer.await?.into_manifest()?;
        let configuration = context.get_configuration();
        let Some(restore_point) = configuration.restore_points.get(&id) else { return Ok(()) };
        let lifetime = Lifetime::RestorePoint { creation_version: restore_point.creation_version };
        copy.update_state(|state| {
            let create_version = || RetainedVersion::new(manifest, lifetime);
            state.retained_versions.entry(id).or_insert_with(create_version);
        });
    }
    let check_space = || {
        let evicted_bytes =
            copy.read_state().retained_versions.get(&id).map(|item| item.evicted_bytes);
        match context.space.admits_retained_bytes(evicted_bytes.unwrap_or(0)) {
            true => Ok(()),
            false => Err(create_refusal("the disk has too little free space")),
        }
    };
    check_space()?;
    let position = find_fragment(copy, id)?.position;
    let fill_rows = |version: &mut Fragment, current: &Fragment| {
        let mut ids = Vec::from_iter(version.tables.keys().copied());
        ids.retain(|id| !version.tables[id].missing.is_empty());
        let missing_count = version.count_missing_rows();
        ids.into_iter().for_each(|id| _ = adopt_parts(version, current, id, |_| true));
        version.count_missing_rows() < missing_count
    };
    change_versions(copy, |version| version.fragment.position == position, fill_rows).await;
    let mut result = Ok(());
    for table in Vec::from_iter(find_fragment(copy, id)?.tables.keys().copied()) {
        let fetch_table = async {
            while !find_fragment(copy, id)?.get_table(table).missing.is_empty() {
                // Most of the rows are current ones, which the copy fetches anyway.
                if !copy.read_state().fragment.get_table(table).missing.is_empty() {
                    return Err(create_refusal("the current rows are fetched first"));
                }
                check_space()?;
                fetch_part(context, copy, id, table, get_source()?).await?;
            }
            Ok(())
        };
        result = result.and(fetch_table.await);
    }
    result?;
    copy.update_state(|state| {
        state.retained_versions.entry(id).and_modify(|version| version.evicted_bytes = 0);
    });
    Ok(())
}

async fn fetch_part(
    context: &Context,
    copy: &LocalCopy,
    id: SnapshotId,
    table: TableId,
    source: NodeId,
) -> Result<()> {
    let Some(mut request) = create_row_request(&find_fragment(copy, id)?, table) else {
        return Ok(());
    };
    request.snapshot = Some(id);
    let (mut stored, mut held_segment) =
        download_part(context, copy, source, &request, Class::Background).await?;
    if let PartRows::Memory(batch) = stored.part.rows.clone()
        && batch.row_count >= MIN_SEGMENT_ROW_COUNT
    {
        let bytes = run_compute(move || Ok(Segment::encode(&batch))).await?;
        let segment = held_segment.insert(copy.segments.store_segment(bytes).await?);
        stored.part.rows = PartRows::Segment(Segment::clone(segment));
    }
    copy.update_state(|state| {
        let Some(version) = state.retained_versions.get_mut(&id) else { return Ok(()) };
        let table = version.fragment.get_table_mut(table);
        let missing_count = table.missing.count_ids();
        version.revision += 1;
        if !table.install_part(stored) || table.missing.count_ids() == missing_count {
            return Err(create_refusal("the fetched rows do not fit this version"));
        }
        version.held_segments.extend(held_segment);
        Ok(())
    })
}

/// Returns the live row ids of the version `id`, without their values.
pub(crate) async fn describe_version(copy: &LocalCopy, id: SnapshotId) -> Result<Transfer> {
    let fragment = find_fragment(copy, id)?;
    run_compute(move || Ok(Transfer::from_live_rows(&fragment)))
        .await?
        .pack_sets(&copy.id_sets)
        .await
}

pub(crate) fn list_stored_versions(copy: &LocalCopy) -> Vec<SnapshotId> {
    let versions = &copy.read_state().retained_versions;
    versions.iter().filter(|(_, version)| version.is_stored()).map(|(&id, _)| id).collect()
}

/// A former candidate keeps a version until two current copies have stored it.
async fn release_former_versions(context: &Context, copy: &LocalCopy) {
    loop {
        let is_former = |state: &CopyState| {
            (!state.retained_versions.is_empty() && !is_current_copy(context, copy.home)).into()
        };
        copy.wait_until::<()>(is_former).await;
        sleep(RELEASE_INTERVAL).await;
        let hosts = [&[copy.home], context.get_configuration().get_candidates(copy.home)].concat();
        let mut stored_ids = Vec::new();
        for host in hosts {
            let request = Request::ListVersions;
            let reply = context.call_peer(host, copy.home, request, Class::Write, CALL_TIMEOUT);
            stored_ids.extend::<Vec<SnapshotId>>(reply.await.unwrap_or_default());
        }
        for &id in &stored_ids {
            let copy_count = stored_ids.iter().filter(|&&other| other == id).count();
            if copy_count >= MIN_COMPLETE_COPY_COUNT && !is_current_copy(context, copy.home) {
                remove_version(context, copy, id).await;
            }
        }
    }
}
