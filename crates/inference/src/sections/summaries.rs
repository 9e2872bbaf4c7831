//! Keeps the summaries of changed sections, so that neither a write nor a restart repeats them.

use std::collections::BTreeMap;

use bytes::Bytes;
use cutwise_disk::Disk;
use cutwise_types::Result;
use parking_lot::Mutex;

use super::file::{FileWriter, open_content, read_footer};
use crate::wire::Version;

/// Compiling this many sections again after a restart costs less than saving them.
const MAX_UNSAVED_COUNT: usize = 64;
/// A view, or a query with an earlier snapshot, needs another version of a section.
const MAX_VERSION_COUNT: usize = 2;

/// Concurrent queries and the background work share each summary as soon as one has compiled it.
#[derive(Default)]
pub struct ChangedSummaries(Mutex<State>);

#[derive(Default)]
struct State {
    /// By section, with the version of the section. The last one was used last.
    summaries: BTreeMap<u32, Vec<(Version, Bytes)>>,
    unsaved_count: usize,
}

impl ChangedSummaries {
    /// A missing or damaged file is empty.
    pub fn read_file(disk: &dyn Disk, name: &str) -> Self {
        let footer = open_content(disk, name).and_then(|content| read_footer(&content));
        Self(Mutex::new(State { summaries: footer.unwrap_or_default().0, unsaved_count: 0 }))
    }

    pub fn count_bytes(&self) -> usize {
        self.0.lock().summaries.values().flatten().map(|(_, summary)| summary.len()).sum()
    }

    pub fn get_or_compute(
        &self,
        section: u32,
        version: Version,
        compute_summary: impl FnOnce() -> Result<Bytes>,
    ) -> Result<Bytes> {
        let find_summary = |state: &mut State| {
            let versions = state.summaries.get_mut(&section)?;
            let index = versions.iter().position(|entry| entry.0 == version)?;
            versions[index..].rotate_left(1);
            Some(versions.last()?.1.clone())
        };
        if let Some(summary) = find_summary(&mut self.0.lock()) {
            return Ok(summary);
        }
        let (summary, mut state) = (compute_summary()?, self.0.lock());
        let versions = state.summaries.entry(section).or_default();
        versions.retain(|entry| entry.0 != version);
        versions.drain(..versions.len().saturating_sub(MAX_VERSION_COUNT - 1));
        versions.push((version, summary.clone()));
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
