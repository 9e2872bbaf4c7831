//! Assigns rows to partitions by a hash of their keys.

use std::sync::Arc;

use cutwise_types::simd::{map_pairs, map_slice};
use cutwise_types::{
    Batch, Column, ColumnData, Result, Text, Value, combine_hashes, hash_column, hash_text,
    hash_value, mix_bits,
};

use super::{RowStore, RowWriter};
use crate::LocalContext;
use crate::collector::Collector;
use crate::relation::take_indexes;

/// Computes [`cutwise_types::hash_rows`], and hashes a dictionary that chunks share only once.
#[derive(Default)]
pub(crate) struct KeyHasher(Vec<DictionaryHashes>);

#[derive(Default)]
struct DictionaryHashes {
    dictionary: Arc<Vec<Text>>,
    /// The rows that have used `dictionary`.
    row_count: usize,
    hashes: Vec<u64>,
}

impl KeyHasher {
    pub fn hash_keys(&mut self, keys: &Batch) -> Vec<u64> {
        self.0.resize_with(keys.columns.len(), DictionaryHashes::default);
        let hashes =
            self.0.iter_mut().zip(&keys.columns).map(|(state, key)| state.hash_values(key));
        hashes
            .reduce(|left, right| map_pairs(&left, &right, combine_hashes))
            .unwrap_or_else(|| vec![0; keys.row_count])
    }
}

impl DictionaryHashes {
    fn hash_values(&mut self, column: &Column) -> Vec<u64> {
        let ColumnData::Text { dictionary, codes } = &column.data else {
            return hash_column(column);
        };
        if !Arc::ptr_eq(dictionary, &self.dictionary) {
            *self = Self { dictionary: dictionary.clone(), ..Self::default() };
        }
        self.row_count += codes.len();
        if 4 * self.row_count < dictionary.len() {
            return hash_column(column);
        }
        if self.hashes.is_empty() {
            self.hashes = dictionary.iter().map(|text| hash_text(text)).collect();
        }
        let hashes = take_indexes(&self.hashes, codes);
        let Some(nulls) = &column.nulls else { return hashes };
        let null_hash = hash_value(&Value::Null);
        map_pairs(&hashes, nulls, move |hash, is_null| if is_null { null_hash } else { hash })
    }
}

/// Returns the partition of each hash. Each `depth` divides the keys independently, also of how an
/// exchange has divided them between nodes.
pub(crate) fn select_partitions(hashes: &[u64], depth: u32, context: &LocalContext) -> Vec<u16> {
    let multiplier = mix_bits(depth.into()) | 1;
    let shift = 64 - context.resources.limits.partition_count.ilog2();
    map_slice(hashes, move |hash| (hash.wrapping_mul(multiplier) >> shift) as u16)
}

/// Collects rows as they are until its owner calls [`Self::start_partitioning`].
pub(crate) struct PartitionBuffer<'a> {
    context: &'a LocalContext,
    depth: u32,
    evaluate_keys: Box<KeyFunction<'a>>,
    hasher: KeyHasher,
    pub collector: Collector<'a>,
    writer: Option<RowWriter<'a>>,
}

type KeyFunction<'a> = dyn Fn(&Batch) -> Result<Batch> + 'a;

pub(crate) enum BufferedRows<'a> {
    Collected(Collector<'a>),
    Partitioned(RowStore<'a>),
}

impl<'a> PartitionBuffer<'a> {
    pub fn new(
        column_count: usize,
        depth: u32,
        context: &'a LocalContext,
        evaluate_keys: impl Fn(&Batch) -> Result<Batch> + 'a,
    ) -> Self {
        Self {
            context,
            depth,
            evaluate_keys: Box::new(evaluate_keys),
            hasher: KeyHasher::default(),
            collector: Collector::new(column_count, context),
            writer: None,
        }
    }

    pub fn add_rows(&mut self, rows: Batch) -> Result<()> {
        let Some(writer) = &mut self.writer else { return self.collector.add_rows(rows) };
        let hashes = self.hasher.hash_keys(&(self.evaluate_keys)(&rows)?);
        writer.add_rows(&rows, &select_partitions(&hashes, self.depth, self.context))
    }

    /// May be called once. It empties `collector`.
    pub fn start_partitioning(&mut self) -> Result<()> {
        let partition_count = self.context.resources.limits.partition_count;
        self.writer =
            Some(RowWriter::new(self.collector.column_count(), partition_count, self.context));
        let (chunks, _reservation) = self.collector.take_chunks();
        chunks.into_iter().try_for_each(|chunk| self.add_rows(chunk))
    }

    pub fn finish(self) -> Result<BufferedRows<'a>> {
        Ok(match self.writer {
            Some(writer) => BufferedRows::Partitioned(writer.finish()?),
            None => BufferedRows::Collected(self.collector),
        })
    }
}
