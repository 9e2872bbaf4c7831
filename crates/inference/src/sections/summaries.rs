//! Keeps the summaries of changed sections, so that neither a write nor a restart repeats them.

use std::collections::BTreeMap;

use bytes::Bytes;
use cutwise_disk::Disk;
use cutwise_types::Result;
use foldhash::HashSet;
use parking_lot::Mutex;

use super::file::{FileWriter, open_content, read_footer};
use crate::wire::Version;

/// Compiling this many sections again after a restart costs less than saving them.
const MAX_UNSAVED_COUNT: usize = 8;

/// Concurrent queries and the background work share each summary as soon as one has compiled it.
#[derive(Default)]
pub struct ChangedSummaries(Mutex<State>);

#[derive(Default)]
struct State {
    /// By the version of the section.
    summaries: BTreeMap<Version, Bytes>,
    unsaved_count: usize,
}

impl ChangedSummaries {
    pub fn new(summaries: BTreeMap<Version, Bytes>) -> Self {
        Self(Mutex::new(State { summaries, unsaved_count: 0 }))
    }

    /// A missing or damaged file is empty.
    pub fn read_file(disk: &dyn Disk, name: &str) -> Self {
        Self::new(
            open_content(disk, name).and_then(|file| read_footer(&file)).unwrap_or_default().0,
        )
    }

    pub fn list_versions(&self) -> HashSet<Version> {
        self.0.lock().summaries.keys().copied().collect()
    }

    pub fn remove_versions(&self, versions: &HashSet<Version>) {
        self.0.lock().summaries.retain(|version, _| !versions.contains(version));
    }

    pub fn get_or_compute(
        &self,
        version: Version,
        compute_summary: impl FnOnce() -> Result<Bytes>,
    ) -> Result<Bytes> {
        if let Some(summary) = self.0.lock().summaries.get(&version) {
            return Ok(summary.clone());
        }
        let (summary, mut state) = (compute_summary()?, self.0.lock());
        state.summaries.insert(version, summary.clone());
        state.unsaved_count += 1;
        Ok(summary)
    }

    /// Writes without the lock, because creating a file waits for the disk.
    pub fn write_file(&self, disk: &dyn Disk, name: &str) -> Result<()> {
        let mut state = self.0.lock();
        if state.unsaved_count <= MAX_UNSAVED_COUNT {
            return Ok(());
        }
        state.unsaved_count = 0;
        let summaries = state.summaries.clone();
        drop(state);
        let mut writer = FileWriter::create(disk, name)?;
        writer.append_footer(&summaries)?;
        writer.open_content().map(drop)
    }
}
