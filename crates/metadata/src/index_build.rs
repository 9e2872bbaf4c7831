//! One rank's part in building a slice of a holder index.

use std::sync::Arc;
use std::time::Duration;

use cutwise_holders::{HashRange, IndexBuilder, IndexSlice, Sides, compute_keys};
use cutwise_job::JobResult;
use cutwise_types::{Error, Result, SqlState};
use tokio::time::{Instant, sleep};

use crate::Content;
use crate::build_progress::{BuildProgress, Checkpoint};
use crate::epoch::{Epoch, LoadedKeys};
use crate::monitor::{MIN_REFRESH_INTERVAL, suggest_refresh};
use crate::rank_keys::holds_fragment;
use crate::refresh::IndexRefresh;

/// A build goes on without the ranks that lack its checkpoint, if they have at most one in this many
/// rows. They lack the final epoch too, so the next one adds their keys.
const LACKING_ROW_DIVISOR: u64 = 32;

impl IndexRefresh<'_> {
    /// Adds a slice of at most `max_width` to the newest of `checkpoints` that enough ranks have. Without
    /// checkpoints, starts a build.
    pub async fn build_slice(
        &self,
        builder: &IndexBuilder,
        max_width: u64,
        checkpoints: &[Checkpoint],
    ) -> JobResult<Content> {
        let Self { metadata, rank, communicator, definition, version } = *self;
        let (tree, memory) = (&rank.control_tree, metadata.epochs.memory.clone());
        let Some(checkpoints) = self.choose_checkpoints(checkpoints).await? else {
            return self.reject_method().await;
        };
        let remainder = checkpoints.first().map_or(HashRange::FULL, |base| base.remainder);
        let range = remainder.select_first_part(max_width);
        let has_fragment = holds_fragment(rank, definition, Sides::ALL);
        let base = if has_fragment { self.scan_base(checkpoints.first()).await? } else { None };
        let is_installed = base.is_some();

        let start_time = Instant::now();
        let base = base.unwrap_or_default();
        let key_count = base.count_pending_keys(Sides::ALL) + base.known.count_entries();
        let (own_base, own_memory) = (base.clone(), memory.clone());
        let keys =
            compute_keys(key_count, move || own_base.select_pending(range, &own_memory)).await?;
        let Some(slice) = builder.build_slice(communicator, range, &keys).await? else {
            let message = "over 6 million keys, and over a sixteenth of all, are on several nodes, \
                so they get no holder index";
            return Ok(Content::RefusedIndex(Error::new(SqlState::LIMIT_EXCEEDED, message)));
        };
        let IndexSlice { range: built_range, holders, max_width } = slice;
        let (own_definition, context) = (definition.clone(), rank.local.clone());
        let loaded = compute_keys(key_count, move || {
            let keys = match built_range == range {
                true => keys,
                false => built_range.select_keys(&keys).charge_memory(&memory)?,
            };
            let loaded = base.add_slice(keys, &holders, &memory)?;
            match built_range.get_remainder() {
                Some(_) => Ok(loaded),
                None => loaded.finish_build(&own_definition, &context, &memory),
            }
        })
        .await?;

        let (metadata_id, store) = (definition.compute_id(), &metadata.epochs);
        let content = match built_range.get_remainder() {
            None => self.publish_epoch(loaded, is_installed, None, |_| {}).await?,
            Some(remainder) => {
                // No copy goes to a replica, because that would send more bits than the build.
                if is_installed {
                    store.insert_epoch(metadata_id, rank.id(), Epoch::new(version, loaded.into()));
                }
                let keep_longest =
                    |longest: &mut Duration, other: Duration| *longest = other.max(*longest);
                let duration =
                    communicator.all_reduce(tree, start_time.elapsed(), keep_longest).await?;
                let checkpoints = [&[Checkpoint { version, remainder }], checkpoints].concat();
                Content::PartialIndex(BuildProgress::new(
                    checkpoints,
                    built_range,
                    max_width,
                    duration,
                ))
            }
        };
        // The new epoch can stand in for them.
        let is_extended = |other| checkpoints.iter().any(|checkpoint| checkpoint.version == other);
        store.remove_epochs(metadata_id, rank.id(), is_extended);
        if has_fragment && !is_installed && matches!(content, Content::Index(_)) {
            let metadata = metadata.clone();
            rank.node.spawn_task(async move {
                sleep(2 * MIN_REFRESH_INTERVAL).await;
                suggest_refresh(&metadata, metadata_id);
            });
        }
        Ok(content)
    }

    /// Returns `checkpoints` from the newest one that enough ranks have, or `None` if they have none.
    /// Equal on all ranks.
    async fn choose_checkpoints<'a>(
        &self,
        checkpoints: &'a [Checkpoint],
    ) -> Result<Option<&'a [Checkpoint]>> {
        if checkpoints.is_empty() {
            return Ok(Some(checkpoints));
        }
        self.metadata.persistence.wait_until_restored().await;
        let row_count: u64 =
            self.rank.local.tables.values().map(|rows| rows.count_live_rows()).sum();
        let count_lacking =
            |&checkpoint| if self.find_epoch(checkpoint).is_some() { 0 } else { row_count };
        let counts = (row_count, Vec::from_iter(checkpoints.iter().map(count_lacking)));
        let add_counts = |total: &mut (u64, Vec<u64>), other: (u64, Vec<u64>)| {
            total.0 += other.0;
            total.1.iter_mut().zip(other.1).for_each(|(total, count)| *total += count);
        };
        let (row_count, lacking_counts) =
            self.communicator.all_reduce(&self.rank.control_tree, counts, add_counts).await?;
        let index =
            lacking_counts.iter().position(|&count| count <= row_count / LACKING_ROW_DIVISOR);
        Ok(index.map(|index| &checkpoints[index..]))
    }

    /// Returns the rank's part of `checkpoint`, or of a partial epoch that extends it.
    fn find_epoch(&self, checkpoint: Checkpoint) -> Option<Arc<Epoch>> {
        let (metadata, metadata_id) = (self.metadata, self.definition.compute_id());
        let publication = metadata.find_publication(metadata_id);
        let progress = publication.as_ref().and_then(|own| own.content.get_progress());
        let successors = progress.map_or(&[][..], |progress| progress.list_successors(checkpoint));
        let mut versions = [&checkpoint].into_iter().chain(successors).map(|other| other.version);
        versions
            .find_map(|version| metadata.epochs.find_epoch(metadata_id, self.rank.id(), version))
    }

    /// Returns the rank's part of `checkpoint`, with every other key of its snapshot pending, or `None`
    /// if this node has neither that epoch nor one that extends it.
    async fn scan_base(&self, checkpoint: Option<&Checkpoint>) -> Result<Option<Arc<LoadedKeys>>> {
        let Self { metadata, rank, definition, .. } = *self;
        let epoch = match checkpoint {
            Some(checkpoint) => self.restore_checkpoint(*checkpoint).await?,
            None => Some(Epoch::new(self.version, LoadedKeys::default().into())),
        };
        let Some(epoch) = epoch else { return Ok(None) };
        epoch.scan_keys(metadata, definition, Sides::ALL, &rank.local, true).await
    }

    async fn restore_checkpoint(&self, checkpoint: Checkpoint) -> Result<Option<Arc<Epoch>>> {
        let metadata = self.metadata;
        let successor = match self.find_epoch(checkpoint) {
            Some(epoch) if epoch.version != checkpoint.version => epoch,
            epoch => return Ok(epoch),
        };
        let Some(loaded) = successor.load_keys(metadata).await? else { return Ok(None) };
        let (range, memory) = (
            HashRange { start: 0, end: checkpoint.remainder.start },
            metadata.epochs.memory.clone(),
        );
        let loaded =
            compute_keys(loaded.known.count_entries(), move || loaded.select_range(range, &memory));
        Ok(Some(Epoch::new(checkpoint.version, loaded.await?.into())))
    }
}
