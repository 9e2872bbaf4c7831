//! The format of a run's file, and the rows of a table version.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use cutwise_algebra::TableStatistics;
use cutwise_catalog::TableVersion;
use cutwise_encoding::{decode_batch, decode_integer_set, encode_batch, encode_integer_set};
use cutwise_operators::summarize_fragment;
use cutwise_runtime::{decode_message, encode_message, run_compute};
use cutwise_segment::{Part, PartRows, TableSnapshot};
use cutwise_types::{Batch, Error, NodeId, Result, TableId};
use futures::future::try_join_all;
use roaring::RoaringTreemap;

use crate::ReplicatedStore;
use crate::files::{FileEntry, Source};

const FORMAT_VERSION: u8 = 1;

pub(crate) struct RunContent {
    pub rows: Batch,
    /// Rows of earlier runs.
    pub deleted_ids: RoaringTreemap,
}

impl RunContent {
    pub fn encode_file(&self) -> Bytes {
        let deleted_ids = Vec::from_iter(self.deleted_ids.iter().map(|id| id as i64));
        encode_message(&(
            FORMAT_VERSION,
            encode_integer_set(&deleted_ids),
            encode_batch(&self.rows),
        ))
    }

    fn decode_file(bytes: &[u8]) -> Result<Self> {
        let Some((&FORMAT_VERSION, body)) = bytes.split_first() else {
            let message =
                format!("a replicated table's file lacks format version {FORMAT_VERSION}");
            return Err(Error::corrupted(message));
        };
        let (deleted_ids, rows): (Vec<u8>, Vec<u8>) = decode_message(body)?;
        let deleted_ids = decode_integer_set(&deleted_ids)?.into_iter().map(|id| id as u64);
        Ok(Self { rows: decode_batch(&rows)?, deleted_ids: deleted_ids.collect() })
    }
}

/// The rows of one version of a table. Its files stay on this node while it exists.
pub struct TableContent {
    pub version: Arc<TableVersion>,
    pub snapshot: Arc<TableSnapshot>,
    /// One for each run of `version`.
    pub(crate) runs: Vec<(Arc<FileEntry>, Arc<RunContent>)>,
    statistics: OnceLock<Arc<TableStatistics>>,
}

impl TableContent {
    fn assemble(version: Arc<TableVersion>, entries: Vec<Arc<FileEntry>>) -> Result<Self> {
        let (mut runs, mut deleted_ids) = (Vec::new(), RoaringTreemap::new());
        for entry in entries {
            let shared_content = entry.content.lock().upgrade();
            let content = match shared_content {
                Some(content) => content,
                None => Arc::new(RunContent::decode_file(&entry.copy_bytes())?),
            };
            *entry.content.lock() = Arc::downgrade(&content);
            deleted_ids |= &content.deleted_ids;
            runs.push((entry, content));
        }
        let mut snapshot = TableSnapshot::default();
        for (&(first_row_id, _), (_, content)) in version.runs.iter().zip(&runs) {
            let rows = PartRows::Memory(content.rows.clone());
            let mut part = Part { first_row_id, rows, deleted: None };
            let deleted_rows = part.find_rows_by_id(&deleted_ids);
            part.deleted = (!deleted_rows.is_empty()).then(|| Arc::new(deleted_rows));
            snapshot.parts.extend((part.count_live_rows() > 0).then_some(part));
        }
        Ok(Self { version, snapshot: Arc::new(snapshot), runs, statistics: OnceLock::new() })
    }
}

impl ReplicatedStore {
    /// `holder` is a node that has `version`, for the case that no neighbour has it any more.
    pub async fn load_content(
        &self,
        table: TableId,
        version: &Arc<TableVersion>,
        holder: Option<NodeId>,
    ) -> Result<Arc<TableContent>> {
        let cached = self.contents.lock().get(&table).cloned();
        if let Some(content) = cached.as_ref().filter(|content| content.version == *version) {
            return Ok(content.clone());
        }
        let entries = Vec::from_iter(version.iterate_files().map(|file| self.open_entry(file)));
        let source = holder.map_or(Source::Neighbours, Source::Holder);
        let downloads = try_join_all(entries.iter().map(|entry| self.obtain_file(entry, source)));
        downloads.await.map_err(|error| error.add_context(self.describe_read(&[table])))?;
        let version = version.clone();
        let content =
            Arc::new(run_compute(move || TableContent::assemble(version, entries)).await?);
        let catalog = self.catalog.get_snapshot();
        if catalog
            .replicated
            .tables
            .get(&table)
            .is_some_and(|table| table.version == content.version)
        {
            self.contents.lock().insert(table, content.clone());
        }
        Ok(content)
    }

    /// Describes the latest loaded version of `table` as a fragment of this node. The first call
    /// for a version reads all its rows.
    pub fn get_statistics(&self, table: TableId) -> Option<Arc<TableStatistics>> {
        let content = self.contents.lock().get(&table)?.clone();
        let column_count = self.catalog.get_snapshot().get_table_by_id(table)?.columns.len();
        let summarize_rows = || {
            Arc::new(
                summarize_fragment(self.mesh.get_node(), column_count, &content.snapshot).finish(),
            )
        };
        Some(content.statistics.get_or_init(summarize_rows).clone())
    }
}
