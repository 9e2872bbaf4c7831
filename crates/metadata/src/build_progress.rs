//! How far the build of a large holder index has come.
//!
//! Each slice is a job that publishes a *partial epoch*, whose known keys and entries are those of all
//! slices so far. Nodes save it like any other epoch, so a fault costs the running slice only.

use std::time::Duration;

use cutwise_holders::HashRange;
use cutwise_types::{Error, SqlState, TableId};
use serde::{Deserialize, Serialize};

use crate::{Content, IndexDefinition, Metadata, MetadataKey, Version};

/// After a blackout, nodes have saved different partial epochs. A build can go back by one less than this.
const CHECKPOINT_COUNT: usize = 3;
/// A slice is made narrower than memory allows if it would take longer.
const MAX_SLICE_DURATION: Duration = Duration::from_secs(30);

/// `ANALYZE` does not wait for a build with a longer remaining time, and queries take priority over it.
pub(crate) const MAX_AWAITED_BUILD_TIME: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    pub(crate) version: Version,
    /// The hashes that the partial epoch `version` lacks.
    pub(crate) remainder: HashRange,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BuildProgress {
    /// The latest partial epochs, newest first. Each extends the next one, and changes none of its entries.
    pub(crate) checkpoints: Vec<Checkpoint>,
    pub(crate) max_slice_width: u64,
    /// At the rate of the latest slice.
    total_duration: Duration,
}

impl BuildProgress {
    /// The newest of `checkpoints` has added `range` in `duration`. `max_width` is what fits memory.
    pub(crate) fn new(
        mut checkpoints: Vec<Checkpoint>,
        range: HashRange,
        max_width: u64,
        duration: Duration,
    ) -> Self {
        checkpoints.truncate(CHECKPOINT_COUNT);
        let seconds_per_hash = duration.as_secs_f64() / range.get_width() as f64;
        let timely_width = (MAX_SLICE_DURATION.as_secs_f64() / seconds_per_hash) as u64;
        Self {
            checkpoints,
            max_slice_width: max_width.min(timely_width),
            total_duration: Duration::from_secs_f64(seconds_per_hash * HashRange::FULL.end as f64),
        }
    }

    /// Returns the checkpoints that extend `checkpoint`.
    pub(crate) fn list_successors(&self, checkpoint: Checkpoint) -> &[Checkpoint] {
        let index = self.checkpoints.iter().position(|other| other.version == checkpoint.version);
        &self.checkpoints[..index.unwrap_or(0)]
    }

    fn get_built_share(&self) -> f64 {
        self.checkpoints[0].remainder.start as f64 / HashRange::FULL.end as f64
    }

    pub(crate) fn estimate_spent_time(&self) -> Duration {
        self.total_duration.mul_f64(self.get_built_share())
    }

    pub(crate) fn estimate_remaining_time(&self) -> Duration {
        self.total_duration.saturating_sub(self.estimate_spent_time())
    }

    fn create_refusal(&self) -> Error {
        let message = format!(
            "the holder index is {:.0}% built, and needs about {:.0} s more; run the query again then",
            (100.0 * self.get_built_share()).floor(),
            self.estimate_remaining_time().as_secs_f64().ceil()
        );
        Error::new(SqlState::LIMIT_EXCEEDED, message)
    }
}

impl Content {
    pub(crate) fn get_progress(&self) -> Option<&BuildProgress> {
        if let Self::PartialIndex(progress) = self { Some(progress) } else { None }
    }
}

impl Metadata {
    /// Whether this node has a publication for `metadata_key`, other than a partial index.
    pub fn is_published(&self, metadata_key: &MetadataKey) -> bool {
        self.get_publication(metadata_key).is_some_and(|own| own.content.get_progress().is_none())
    }

    /// Returns why the index was not built, if that was tried in the last minutes.
    pub fn find_refusal(&self, metadata_key: &MetadataKey) -> Option<Error> {
        let Content::RefusedIndex(error) = self.get_publication(metadata_key)?.content else {
            return None;
        };
        Some(error)
    }

    pub(crate) fn list_partial_indexes(&self) -> Vec<IndexDefinition> {
        let entries = self.entries.lock();
        let builds =
            entries.values().filter(|entry| entry.publication.content.get_progress().is_some());
        builds.filter_map(|entry| entry.get_definition().cloned()).collect()
    }

    /// Returns the refusal for the selected build with the longest remaining time, if that exceeds `max_wait`.
    fn find_long_build(
        &self,
        is_selected: impl Fn(&MetadataKey) -> bool,
        max_wait: Duration,
    ) -> Option<Error> {
        let entries = self.entries.lock();
        let selected = entries.values().filter(|entry| is_selected(&entry.metadata_key));
        let builds = selected.filter_map(|entry| entry.publication.content.get_progress());
        let longest = builds.max_by_key(|progress| progress.estimate_remaining_time())?;
        (longest.estimate_remaining_time() > max_wait).then(|| longest.create_refusal())
    }

    /// Returns the remaining time of a build that reads one of `tables`, as an error.
    pub fn describe_build(&self, tables: &[TableId]) -> Option<Error> {
        let is_selected =
            |key: &MetadataKey| key.list_tables().iter().any(|table| tables.contains(table));
        self.find_long_build(is_selected, Duration::ZERO)
    }

    /// Returns an error with the remaining time, as soon as the build of a selected index is expected to
    /// take longer than `get_max_wait` returns.
    pub async fn wait_for_long_build(
        &self,
        is_selected: impl Fn(&MetadataKey) -> bool,
        get_max_wait: impl Fn() -> Duration,
    ) -> Error {
        let mut publications = self.publications.subscribe();
        loop {
            let max_wait = get_max_wait();
            if let Some(error) = self.find_long_build(&is_selected, max_wait) {
                return error;
            }
            // A slice can take longer than estimated, and publishes nothing meanwhile.
            tokio::select! {
                biased;
                change = publications.changed() => change.expect("`self` has the sender"),
                () = tokio::time::sleep(max_wait), if !max_wait.is_zero() => {}
            }
        }
    }
}
