//! The blocks that the coordinator of an export has received in all its attempts.
//!
//! A block is named by the digest of its bytes, and counts only if a sender of the current job lists
//! it. So it is valid on any snapshot, host and plan.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use cutwise_operators::LocalContext;
use cutwise_runtime::Digest;
use cutwise_types::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::stage::{SpillWriter, SpilledBlock, StageId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExportProgress {
    pub received_row_count: u64,
    /// `None` until every sender has counted its rows.
    pub expected_row_count: Option<u64>,
    /// Those that all attempts have transferred.
    pub received_bytes: u64,
}

/// The stores of the exports that this node coordinates.
#[derive(Default)]
pub struct ExportStores(Mutex<(u32, BTreeMap<u32, Weak<ExportStore>>)>);

pub struct ExportStore {
    pub id: u32,
    files: Mutex<Files>,
    /// The latest attempt that has reported, and the rows of its stages.
    row_counts: Mutex<(u32, BTreeMap<StageId, RowCounts>)>,
    progress: watch::Sender<Option<ExportProgress>>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct RowCounts {
    pub received: u64,
    pub listed: u64,
}

#[derive(Default)]
struct Files {
    writer: SpillWriter,
    readable_blocks: Arc<BTreeMap<Digest, SpilledBlock>>,
}

impl ExportStores {
    /// The store frees its files when it is dropped, apart from those of the answer.
    pub fn create_store(
        &self,
        progress: watch::Sender<Option<ExportProgress>>,
    ) -> Arc<ExportStore> {
        let (latest_id, stores) = &mut *self.0.lock();
        *latest_id = latest_id.wrapping_add(1);
        progress.send_replace(Some(ExportProgress::default()));
        let (files, row_counts) = Default::default();
        let store = Arc::new(ExportStore { id: *latest_id, files, row_counts, progress });
        stores.retain(|_, store| store.strong_count() > 0);
        stores.insert(store.id, Arc::downgrade(&store));
        store
    }

    pub(super) fn find_store(&self, id: u32) -> Option<Arc<ExportStore>> {
        self.0.lock().1.get(&id)?.upgrade()
    }
}

impl ExportStore {
    /// Blocking.
    pub(super) fn add_block(
        &self,
        bytes: &[u8],
        row_count: usize,
        context: &LocalContext,
    ) -> Result<()> {
        self.files.lock().writer.append_block(bytes, row_count, context)?;
        self.progress.send_modify(|progress| {
            progress.get_or_insert_default().received_bytes += bytes.len() as u64
        });
        Ok(())
    }

    /// Returns every block that was added. Blocking.
    pub(super) fn list_blocks(&self) -> Arc<BTreeMap<Digest, SpilledBlock>> {
        let Files { writer, readable_blocks } = &mut *self.files.lock();
        let blocks = std::mem::take(writer).finish().into_iter();
        Arc::make_mut(readable_blocks).extend(blocks.map(|block| (block.header.digest, block)));
        readable_blocks.clone()
    }

    pub(super) fn report_rows(&self, attempt_id: u32, stage: StageId, row_counts: RowCounts) {
        let (latest_id, stages) = &mut *self.row_counts.lock();
        if std::mem::replace(latest_id, attempt_id) != attempt_id {
            stages.clear();
        }
        stages.insert(stage, row_counts);
        self.progress.send_modify(|progress| {
            let progress = progress.get_or_insert_default();
            progress.received_row_count = stages.values().map(|counts| counts.received).sum();
            progress.expected_row_count = Some(stages.values().map(|counts| counts.listed).sum());
        });
    }
}
