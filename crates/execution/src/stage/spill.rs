//! Keeps the rows of a stage in temporary files, if they exceed its share of the memory.

use std::ops::ControlFlow;
use std::sync::Arc;

use cutwise_algebra::{Plan, RelationId};
use cutwise_encoding::{decode_batch, encode_batch};
use cutwise_expression::Field;
use cutwise_operators::{LocalContext, Relation, RowSource, SpillFile, convert_io_error};
use cutwise_runtime::{Digest, compute_digest};
use cutwise_types::{Batch, Error, Result};

use super::{OutputSize, Pipeline};

/// A decoded block has about this share of the memory limit, and at most `MAX_BLOCK_BYTES`.
const BLOCK_MEMORY_DIVISOR: usize = 64;
const MAX_BLOCK_BYTES: usize = 4 << 20;

/// Cloning shares the files.
#[derive(Clone, Default)]
pub(crate) struct SpilledRows {
    pub blocks: Vec<SpilledBlock>,
    /// Is set only for the input of an exchange.
    pub size: OutputSize,
}

#[derive(Clone)]
pub(crate) struct SpilledBlock {
    file: Arc<dyn SpillFile>,
    pub header: BlockHeader,
}

#[derive(Clone)]
pub(crate) struct BlockHeader {
    offset: u64,
    pub byte_count: usize,
    pub row_count: usize,
    pub digest: Digest,
}

#[derive(Default)]
pub(crate) struct SpillWriter {
    file: Option<Box<dyn SpillFile>>,
    headers: Vec<BlockHeader>,
}

pub(crate) fn compute_block_bytes(context: &LocalContext) -> usize {
    MAX_BLOCK_BYTES.min(context.resources.memory.get_limit_bytes() / BLOCK_MEMORY_DIVISOR)
}

impl SpillWriter {
    pub fn is_empty(&self) -> bool {
        self.headers.is_empty()
    }

    pub fn count_blocks(&self) -> usize {
        self.headers.len()
    }

    /// Appends the rows of `batches` in their order. Blocking.
    pub fn write_batches(&mut self, batches: Vec<Batch>, context: &LocalContext) -> Result<()> {
        let (mut pending, mut pending_bytes) = (Vec::new(), 0);
        let mut batches = batches.into_iter().filter(|batch| !batch.is_empty()).peekable();
        while let Some(batch) = batches.next() {
            let column_count = batch.columns.len();
            pending_bytes += batch.estimate_bytes().max(batch.row_count);
            pending.push(batch);
            if pending_bytes >= compute_block_bytes(context) || batches.peek().is_none() {
                let rows = Batch::concatenate(column_count, &std::mem::take(&mut pending));
                self.write_block(&rows, context)?;
                pending_bytes = 0;
            }
        }
        Ok(())
    }

    fn write_block(&mut self, rows: &Batch, context: &LocalContext) -> Result<()> {
        context.check_cancellation()?;
        let row_count = rows.row_count;
        if row_count > 1 && rows.count_referenced_bytes() > 2 * compute_block_bytes(context) {
            self.write_block(&rows.slice(0..row_count / 2), context)?;
            return self.write_block(&rows.slice(row_count / 2..row_count), context);
        }
        self.append_block(&encode_batch(rows), row_count, context)
    }

    /// Appends the encoding of `row_count` rows. Blocking.
    pub fn append_block(
        &mut self,
        bytes: &[u8],
        row_count: usize,
        context: &LocalContext,
    ) -> Result<()> {
        let convert_io_error =
            |error| convert_io_error(error).add_context(format_args!("node {}", context.rank_name));
        let storage = &context.resources.spill_storage;
        let file = match &mut self.file {
            Some(file) => file,
            file => file.insert(storage.create_file().map_err(convert_io_error)?),
        };
        let offset = self.headers.last().map_or(0, |last| last.offset + last.byte_count as u64);
        file.write_bytes(offset, bytes).map_err(convert_io_error)?;
        let (byte_count, digest) = (bytes.len(), compute_digest(bytes));
        self.headers.push(BlockHeader { offset, byte_count, row_count, digest });
        Ok(())
    }

    pub fn finish(self) -> Vec<SpilledBlock> {
        let Some(file) = self.file.map(Arc::<dyn SpillFile>::from) else { return Vec::new() };
        self.headers.into_iter().map(|header| SpilledBlock { file: file.clone(), header }).collect()
    }
}

impl SpilledBlock {
    /// Blocking.
    pub fn read_rows(&self) -> Result<Batch> {
        decode_batch(&self.read_bytes()?)
    }

    /// Blocking.
    pub fn read_bytes(&self) -> Result<Vec<u8>> {
        let BlockHeader { offset, byte_count, digest, .. } = self.header;
        let mut bytes = vec![0; byte_count];
        self.file.read_bytes(offset, &mut bytes).map_err(convert_io_error)?;
        if compute_digest(&bytes) != digest {
            return Err(Error::corrupted(format!(
                "checksum mismatch in {byte_count} bytes at offset {offset} of a spill file"
            )));
        }
        Ok(bytes)
    }
}

impl SpilledRows {
    /// Returns the pipeline that reads the rows as the relation `id`.
    pub fn into_pipeline(self, id: RelationId, fields: Vec<Field>) -> Pipeline {
        let relation = Relation { source: Some(Arc::new(self)), ..Relation::empty(fields.clone()) };
        Pipeline { plan: Plan::Reference { id, fields }, relations: [(id, relation)].into() }
    }
}

impl std::fmt::Debug for SpilledRows {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} spilled rows", self.count_rows())
    }
}

impl RowSource for SpilledRows {
    fn count_rows(&self) -> usize {
        self.blocks.iter().map(|block| block.header.row_count).sum()
    }

    fn stream_rows(
        &self,
        context: &LocalContext,
        sink: &mut dyn FnMut(Batch) -> Result<ControlFlow<()>>,
    ) -> Result<ControlFlow<()>> {
        for block in &self.blocks {
            context.check_cancellation()?;
            let rows = block.read_rows()?;
            let _reservation = context.reserve_memory(rows.estimate_bytes())?;
            if sink(rows)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}
