//! Keeps the summaries of changed sections, so that neither a write nor a restart repeats them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cutwise_disk::Disk;
use cutwise_types::Result;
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
    /// A missing or damaged file is empty.
    pub fn read_file(disk: &dyn Disk, name: &str) -> Self {
        let footer = open_content(disk, name).and_then(|content| read_footer(&content));
        Self(Mutex::new(State { summaries: footer.unwrap_or_default().0, unsaved_count: 0 }))
    }

    /// Returns the summary of each of `sections`, and calls `compile` for the missing ones. Removes
    /// the others, unless they were added meanwhile.
    pub fn replace_summaries(
        &self,
        sections: impl Iterator<Item = (u32, Version)>,
        compile: impl Fn(u32) -> Result<Bytes>,
    ) -> Result<BTreeMap<u32, Bytes>> {
        let mut unused = BTreeSet::from_iter(self.0.lock().summaries.keys().copied());
        let load_summary = |(section, version)| {
            unused.remove(&version);
            if let Some(summary) = self.0.lock().summaries.get(&version) {
                return Ok((section, summary.clone()));
            }
            let summary = compile(section)?;
            let mut state = self.0.lock();
            state.summaries.insert(version, summary.clone());
            state.unsaved_count += 1;
            Ok((section, summary))
        };
        let summaries = sections.map(load_summary).collect::<Result<_>>()?;
        self.0.lock().summaries.retain(|version, _| !unused.contains(version));
        Ok(summaries)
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
        writer.finish_file().map(drop)
    }
}
