//! Moves large sets of row ids between copies at background priority, ahead of the transfer that
//! names them.
//!
//! An entry names the rows that it deletes. A manifest names a recent version of a table's live rows,
//! and lists the few changes since, so that a download finishes while writes continue. The receiver
//! downloads only the chunks that differ from its own live rows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::{run_compute, yield_if_preempted};
use cutwise_transport::Class;
use cutwise_types::{Error, NodeId, Result, TableId};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::LocalCopy;
use super::state::Transfer;
use crate::context::{CALL_TIMEOUT, Context, create_refusal};
use crate::fragment::packed_ids::{PackedIds, SetHash, SetReference};
use crate::fragment::row_ids::RowIdSet;
use crate::protocol::Request;
use crate::replica::handlers::STAGE_REPLY_INTERVAL;

/// The sets are kept for this long after the last use of any of them.
const RETENTION: Duration = Duration::from_secs(60);
/// The most changes that a manifest lists beside its base. They take about as many bytes as the
/// entries that a copy keeps for a lagging one.
const MAX_CHANGED_RANGE_COUNT: usize = 32_768;
/// A chunk takes about this size at most.
const MAX_CHUNK_BYTES: usize = 10 << 10;
const CHUNKS_PER_REQUEST: usize = 8;
const REQUEST_WINDOW: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SetKey {
    pub hash: SetHash,
    /// The table whose live rows the set lists. `None` for the rows that an entry deletes.
    pub table: Option<TableId>,
}

/// The live rows of `table` in a manifest: `base` without `removed`, and those that the image lists.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LiveRows {
    table: TableId,
    base: SetReference,
    removed: RowIdSet,
}

/// The sets that a copy has recently offered or downloaded.
#[derive(Default)]
pub(crate) struct IdSets {
    cache: Mutex<Cache>,
    /// Held during a download, and keeps its error until that is reported.
    download_error: Arc<tokio::sync::Mutex<Option<Error>>>,
}

#[derive(Default)]
struct Cache {
    sets: BTreeMap<SetHash, Arc<PackedIds>>,
    /// The set that the last manifest named for each table.
    bases: BTreeMap<TableId, SetReference>,
    expiry: Option<Instant>,
}

impl IdSets {
    fn find_set(&self, hash: SetHash) -> Result<Arc<PackedIds>> {
        let mut cache = self.cache.lock();
        cache.expiry = Some(Instant::now() + RETENTION);
        cache.sets.get(&hash).cloned().ok_or_else(|| create_refusal("a set of row ids has expired"))
    }

    pub fn list_chunk_hashes(&self, hash: SetHash) -> Result<Vec<u128>> {
        Ok(self.find_set(hash)?.list_chunk_hashes())
    }

    pub fn read_chunks(&self, hash: SetHash, indexes: &[usize]) -> Result<Vec<Bytes>> {
        let set = self.find_set(hash)?;
        Ok(indexes.iter().filter_map(|&index| set.chunks.get(index).cloned()).collect())
    }

    /// Lets other copies download `set`.
    pub fn offer_set(&self, set: &SetReference) -> Result<()> {
        let mut cache = self.cache.lock();
        cache.expiry = Some(Instant::now() + RETENTION);
        cache.sets.insert(set.hash, set.get_content()?.clone());
        Ok(())
    }
}

pub(crate) async fn expire_id_sets(copy: Arc<LocalCopy>) {
    loop {
        sleep(RETENTION).await;
        let mut cache = copy.id_sets.cache.lock();
        if cache.expiry.is_some_and(|expiry| expiry <= Instant::now()) {
            *cache = Cache::default();
        }
    }
}

impl Transfer {
    fn list_sets(&self) -> impl Iterator<Item = (Option<TableId>, &SetReference)> {
        let deletions = self.entries.iter().flat_map(|entry| entry.list_set_references());
        let intents = self.manifest.iter().flat_map(|manifest| &manifest.intents);
        let deletions = intents.flat_map(|intent| intent.list_set_references()).chain(deletions);
        let bases = self.live_rows.iter().map(|rows| (Some(rows.table), &rows.base));
        bases.chain(deletions.map(|set| (None, set)))
    }

    pub fn list_set_keys(&self) -> Vec<SetKey> {
        self.list_sets().map(|(table, set)| SetKey { hash: set.hash, table }).collect()
    }

    /// Replaces the large sets of the manifest with references, and offers all sets that it names.
    pub async fn pack_sets(mut self, id_sets: &IdSets) -> Result<Self> {
        let images =
            self.manifest.iter_mut().flat_map(|manifest| manifest.image.list_missing_rows());
        for (table, row_ids) in Vec::from_iter(images.filter(|(_, row_ids)| row_ids.is_large())) {
            let previous = id_sets.cache.lock().bases.get(&table).cloned();
            let live = std::mem::take(row_ids);
            let (rows, added) =
                run_compute(move || describe_live_rows(table, live, previous)).await?;
            id_sets.cache.lock().bases.insert(table, rows.base.clone());
            *row_ids = added;
            self.live_rows.push(rows);
        }
        self.list_sets().try_for_each(|(_, set)| id_sets.offer_set(set))?;
        Ok(self)
    }

    /// Reverses [`Self::pack_sets`] on a copy that has downloaded the sets.
    pub async fn unpack_sets(mut self, id_sets: &IdSets) -> Result<Self> {
        for (_, set) in self.list_sets() {
            set.attach_content(id_sets.find_set(set.hash)?);
        }
        if self.live_rows.is_empty() {
            return Ok(self);
        }
        run_compute(move || {
            for (table, added) in
                self.manifest.iter_mut().flat_map(|manifest| manifest.image.list_missing_rows())
            {
                let Some(rows) = self.live_rows.iter().find(|rows| rows.table == table) else {
                    continue;
                };
                let mut live = rows.base.get_content()?.unpack_ids()?;
                live.remove_set(&rows.removed);
                live.insert_set(std::mem::take(added));
                *added = live;
                yield_if_preempted();
            }
            Ok(self)
        })
        .await
    }
}

/// Returns a description of `live`, and the rows that it lacks. Reuses `previous` if that is similar.
fn describe_live_rows(
    table: TableId,
    live: RowIdSet,
    previous: Option<SetReference>,
) -> Result<(LiveRows, RowIdSet)> {
    if let Some(base) = previous {
        let (mut removed, mut added) = (base.get_content()?.unpack_ids()?, live.clone());
        yield_if_preempted();
        added.remove_set(&removed);
        removed.remove_set(&live);
        if added.count_ranges() + removed.count_ranges() <= MAX_CHANGED_RANGE_COUNT {
            return Ok((LiveRows { table, base, removed }, added));
        }
    }
    let base = SetReference::new(Arc::new(PackedIds::from_set(&live)));
    Ok((LiveRows { table, base, removed: RowIdSet::default() }, RowIdSet::default()))
}

/// Asks `candidate` to download a set that this home has offered. Returns whether it has finished.
pub(crate) async fn request_set_download(
    context: &Context,
    candidate: NodeId,
    key: SetKey,
) -> Result<bool> {
    let timeout = STAGE_REPLY_INTERVAL + CALL_TIMEOUT;
    context
        .call_peer(candidate, context.node, Request::StageIdSet(key), Class::Write, timeout)
        .await
}

/// Downloads a set from `source`, and returns false if that continues after a short wait.
pub(crate) async fn poll_set_download(
    context: &Arc<Context>,
    copy: &Arc<LocalCopy>,
    source: NodeId,
    key: SetKey,
) -> Result<bool> {
    let download = async {
        while copy.id_sets.find_set(key.hash).is_err() {
            let mut error = copy.id_sets.download_error.clone().lock_owned().await;
            error.take().map_or(Ok(()), Err)?;
            let (task_context, copy) = (context.clone(), copy.clone());
            context.spawn_task(async move {
                *error = download_set(&task_context, &copy, source, key).await.err();
            });
        }
        Ok(true)
    };
    timeout(STAGE_REPLY_INTERVAL, download).await.unwrap_or(Ok(false))
}

/// Copies a set from `source`, unless this copy has it.
pub(crate) async fn download_set(
    context: &Context,
    copy: &LocalCopy,
    source: NodeId,
    SetKey { hash, table }: SetKey,
) -> Result<()> {
    if copy.id_sets.find_set(hash).is_ok() {
        return Ok(());
    }
    let own_table =
        table.map(|table| copy.read_state().fragment.get_table(table)).unwrap_or_default();
    let own = run_compute(move || Ok(PackedIds::from_set(&own_table.strip_rows().missing))).await?;
    let mut chunks = BTreeMap::from_iter(own.list_chunk_hashes().into_iter().zip(own.chunks));

    let timeout =
        context.get_download_timeout(source, MAX_CHUNK_BYTES * CHUNKS_PER_REQUEST * REQUEST_WINDOW);
    let request = Request::ListIdChunks(hash);
    let chunk_hashes: Vec<u128> =
        context.call_peer(source, copy.home, request, Class::Background, timeout).await?;
    let absent_indexes = Vec::from_iter(
        (0..chunk_hashes.len()).filter(|&index| !chunks.contains_key(&chunk_hashes[index])),
    );
    let read_chunks = |indexes| {
        let request = Request::ReadIdChunks { hash, indexes };
        context.call_peer::<Vec<Bytes>>(source, copy.home, request, Class::Write, timeout)
    };
    let mut replies = stream::iter(absent_indexes)
        .chunks(CHUNKS_PER_REQUEST)
        .map(read_chunks)
        .buffered(REQUEST_WINDOW);
    while let Some(reply) = replies.try_next().await? {
        let reply = PackedIds { chunks: reply };
        chunks.extend(reply.list_chunk_hashes().into_iter().zip(reply.chunks));
    }
    let chunks = chunk_hashes.iter().filter_map(|chunk_hash| chunks.remove(chunk_hash)).collect();
    let set = SetReference::new(Arc::new(PackedIds { chunks }));
    if set.hash != hash {
        return Err(Error::corrupted("a downloaded set of row ids does not match its hash"));
    }
    copy.id_sets.offer_set(&set)
}
