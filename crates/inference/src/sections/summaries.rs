//! Keeps the summaries of changed sections, so that neither a write nor a restart repeats them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_disk::Disk;
use cutwise_types::Result;
use parking_lot::Mutex;

use super::file::{FileWriter, open_content, read_footer};
use crate::wire::Version;

/// Compiling this many sections again after a restart costs less than saving them.
const MAX_UNSAVED_COUNT: usize = 8;

/// By the version of the section.
pub type ChangedSummaries = BTreeMap<Version, Bytes>;

pub struct SummaryFile {
    name: String,
    pub summaries: Arc<ChangedSummaries>,
    unsaved_count: usize,
}

impl SummaryFile {
    /// A missing or damaged file is empty.
    pub fn open(disk: &dyn Disk, name: String) -> Self {
        let footer = open_content(disk, &name).and_then(|content| read_footer(&content));
        Self { name, summaries: Arc::new(footer.unwrap_or_default().0), unsaved_count: 0 }
    }

    pub fn replace_summaries(&mut self, summaries: ChangedSummaries) {
        self.unsaved_count +=
            summaries.keys().filter(|version| !self.summaries.contains_key(version)).count();
        self.summaries = Arc::new(summaries);
    }

    /// Writes without the lock, because creating a file waits for the disk.
    pub fn save_summaries(file: &Mutex<Self>, disk: &dyn Disk) -> Result<()> {
        let mut file = file.lock();
        if file.unsaved_count <= MAX_UNSAVED_COUNT {
            return Ok(());
        }
        file.unsaved_count = 0;
        let (name, summaries) = (file.name.clone(), file.summaries.clone());
        drop(file);
        let mut writer = FileWriter::create(disk, &name)?;
        writer.append_footer(&summaries)?;
        writer.finish_file().map(drop)
    }
}
