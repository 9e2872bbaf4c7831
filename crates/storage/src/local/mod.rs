//! One copy of a fragment on this node, whether the node is its home or a candidate.

pub(crate) mod compactor;
pub(crate) mod derived_files;
pub(crate) mod fences;
pub(crate) mod fetcher;
pub(crate) mod id_sets;
pub(crate) mod indexer;
pub(crate) mod loader;
pub(crate) mod log_format;
pub(crate) mod log_writer;
mod rewrites;
pub(crate) mod scrubber;
pub(crate) mod segment_files;
pub(crate) mod snapshots;
pub(crate) mod sources;
pub(crate) mod state;
pub(crate) mod summarizer;
pub(crate) mod versions;

use std::ops::Deref;

use cutwise_types::{NodeId, Result};

use crate::monitor::{Monitor, Readiness};
use fences::Fences;
use id_sets::IdSets;
use segment_files::SegmentFiles;
use state::CopyState;

pub(crate) struct LocalCopy {
    pub home: NodeId,
    pub segments: SegmentFiles,
    pub id_sets: IdSets,
    /// Separate from `state`, so that a query wakes only the writes that wait for it. A fence is
    /// added while the state is locked, so that no entry falls between the pin and the fence.
    pub fences: Monitor<Fences>,
    /// Held while the home reports a write to its witnesses, so that concurrent writes share the next report.
    pub report_lock: tokio::sync::Mutex<()>,
    /// Held from the choice of the inputs of a merge until its output has replaced them.
    pub merge_lock: tokio::sync::Mutex<()>,
    /// Orders the writes and the removals of the files of retained versions.
    pub version_file_lock: tokio::sync::Mutex<()>,
    state: Monitor<CopyState>,
}

impl LocalCopy {
    pub fn new(home: NodeId, state: CopyState, fences: Fences) -> Self {
        let segments = state.segments.clone();
        Self {
            home,
            segments,
            id_sets: IdSets::default(),
            fences: Monitor::new(fences),
            report_lock: Default::default(),
            merge_lock: Default::default(),
            version_file_lock: Default::default(),
            state: Monitor::new(state),
        }
    }

    pub fn read_state(&self) -> impl Deref<Target = CopyState> {
        self.state.read_value()
    }

    pub fn update_state<T>(&self, update: impl FnOnce(&mut CopyState) -> T) -> T {
        self.state.update_value(update)
    }

    pub fn notify_waiters(&self) {
        self.state.notify_waiters();
    }

    pub async fn wait_until<T>(&self, check: impl FnMut(&CopyState) -> Readiness<T>) -> T {
        self.state.wait_until(check).await
    }

    /// Waits until everything that the copy has now is durable, or the disk fails.
    pub async fn wait_for_sync(&self) -> Result<()> {
        let generation = self.read_state().log.generation;
        self.wait_until(|state| state.log.poll_sync(generation).into()).await
    }
}
