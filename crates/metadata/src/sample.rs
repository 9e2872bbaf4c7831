//! A uniform sample of a table's rows, to which each home contributes in proportion to its size.

use std::sync::Arc;

use cutwise_algebra::{ColumnSample, TableStatistics};
use cutwise_encoding::{decode_batch, encode_batch};
use cutwise_segment::{BLOCK_ROW_COUNT, Part, PartRows, TableSnapshot};
use cutwise_types::{Batch, Column, DataType, Error, NodeId, Result, Value, mix_bits};
use serde::{Deserialize, Serialize};

const MAX_SAMPLE_ROW_COUNT: u64 = 1024;
/// Every link of a spanning tree carries the sample once, in 0.1 s at 2 Mbit/s.
const MAX_SAMPLE_BYTES: f32 = 24_000.0;
/// A longer text is truncated, and a column that is wider on average is left out.
const MAX_TEXT_BYTES: usize = 128;
/// Reading one text decodes its segment's whole dictionary. This bounds that work on one node.
const MAX_DICTIONARY_ENTRY_COUNT: u64 = 1 << 20;

/// Sampled rows, which cross a link encoded.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "Vec<u8>", try_from = "Vec<u8>")]
pub(crate) struct SampledRows(Batch);

impl From<SampledRows> for Vec<u8> {
    fn from(rows: SampledRows) -> Self {
        encode_batch(&rows.0)
    }
}

impl TryFrom<Vec<u8>> for SampledRows {
    type Error = Error;

    fn try_from(bytes: Vec<u8>) -> Result<Self> {
        decode_batch(&bytes).map(Self)
    }
}

impl SampledRows {
    pub fn merge(&mut self, other: Self) {
        self.0 = Batch::concatenate(self.0.columns.len(), &[&self.0, &other.0]);
    }
}

/// What to sample. Every rank derives the same design from the table's other statistics.
#[derive(Clone)]
pub(crate) struct SampleDesign {
    column_indexes: Vec<usize>,
    /// The rows that this rank contributes.
    own_row_count: u64,
    seed: u64,
}

impl SampleDesign {
    /// Returns `None` if there is nothing to sample.
    pub fn new(statistics: &TableStatistics, types: &[DataType], home: NodeId) -> Option<Self> {
        let largest_row_count = statistics.fragment_row_counts.first()?.1;
        let columns = statistics.columns.iter().zip(types).enumerate();
        let (column_indexes, widths): (Vec<usize>, Vec<f32>) = columns
            .filter(|(_, (column, data_type))| match data_type {
                DataType::Array(_) => false,
                _ if data_type.is_text() => {
                    column.encoded_bytes <= MAX_TEXT_BYTES as f32
                        && column.distinct_count.min(largest_row_count)
                            <= MAX_DICTIONARY_ENTRY_COUNT
                }
                _ => true,
            })
            .map(|(index, (column, _))| {
                (index, column.encoded_bytes.max((column.distinct_count as f32).log2() / 8.0))
            })
            .unzip();
        let affordable_count = (MAX_SAMPLE_BYTES / widths.iter().sum::<f32>()) as u64;
        let sample_size = MAX_SAMPLE_ROW_COUNT.min(affordable_count).min(statistics.row_count);
        // Rounding the cumulative shares makes the homes' counts add up to `sample_size`.
        let count_below = |end: usize| {
            let homes =
                statistics.fragment_row_counts.iter().filter(|(node, _)| node.index() < end);
            homes.map(|(_, row_count)| row_count).sum::<u64>() * sample_size / statistics.row_count
        };
        let own_row_count = count_below(home.index() + 1) - count_below(home.index());
        let seed = (home.index() as u64) << 32;
        (!column_indexes.is_empty()).then_some(Self { column_indexes, own_row_count, seed })
    }

    /// Takes one random live row from each of `own_row_count` equal ranges of the fragment. An
    /// unreadable part is left out; a scan will report it.
    pub fn sample_fragment(&self, snapshot: &TableSnapshot) -> SampledRows {
        let live_count = snapshot.count_live_rows();
        let count = self.own_row_count.min(live_count);
        let positions = (0..count).map(|index| {
            let (start, end) = (index * live_count / count, (index + 1) * live_count / count);
            (start + mix_bits(self.seed + index + 1) % (end - start)) as usize
        });
        let (mut positions, mut end, mut batches) = (positions.peekable(), 0, Vec::new());
        for part in &snapshot.parts {
            let start = end;
            end += part.count_live_rows();
            let mut rows: Vec<usize> =
                std::iter::from_fn(|| positions.next_if(|&position| position < end))
                    .map(|position| position - start)
                    .collect();
            if rows.is_empty() {
                continue;
            }
            if let Some(live_rows) = part.find_live_rows(0..part.row_count()) {
                rows.iter_mut().for_each(|row| *row = live_rows[*row] as usize);
            }
            let columns = self
                .column_indexes
                .iter()
                .map(|&index| read_rows(part, index, &rows).map(Arc::new));
            batches.extend(
                columns.collect::<Result<_>>().map(|columns| Batch::new(columns, rows.len())),
            );
        }
        SampledRows(Batch::concatenate(self.column_indexes.len(), &batches))
    }

    pub fn attach_sample(&self, rows: SampledRows, statistics: &mut TableStatistics) {
        for (&index, values) in self.column_indexes.iter().zip(rows.0.columns) {
            statistics.columns[index].sample = Some(Arc::new(ColumnSample::new(values)));
        }
    }
}

/// `rows` are ascending.
fn read_rows(part: &Part, column_index: usize, rows: &[usize]) -> Result<Column> {
    let reader = match &part.rows {
        PartRows::Segment(segment) => segment.open_column(column_index)?,
        PartRows::Memory(_) => None,
    };
    let mut values = Vec::new();
    for block_rows in rows.chunk_by(|left, right| left / BLOCK_ROW_COUNT == right / BLOCK_ROW_COUNT)
    {
        let block_index = block_rows[0] / BLOCK_ROW_COUNT;
        let start = block_index * BLOCK_ROW_COUNT;
        let block = match &reader {
            Some(reader) => Arc::new(reader.read_block(block_index)?),
            None => {
                let end = part.row_count().min(start + BLOCK_ROW_COUNT);
                part.read(&[column_index], start..end)?.columns.swap_remove(0)
            }
        };
        values.extend(block_rows.iter().map(|row| match block.get_value(row - start) {
            Value::Text(text) => {
                Value::Text(text[..text.floor_char_boundary(MAX_TEXT_BYTES)].into())
            }
            value => value,
        }));
    }
    Ok(values.into_iter().collect())
}

#[cfg(test)]
mod tests {
    use cutwise_operators::{FragmentSummary, summarize_fragment};
    use cutwise_segment::Segment;

    use super::*;

    /// Home `n` has the values from `n * 1_000_000`, and its odd rows are deleted.
    fn sample_table(stored_row_counts: &[u32]) -> Vec<i64> {
        let create_fragment = |(home, &row_count): (u16, &u32)| {
            let values = (0..row_count)
                .map(|row| [Value::Integer(i64::from(home) * 1_000_000 + i64::from(row))]);
            let segment =
                Segment::open(Segment::encode(&Batch::from_rows(1, &Vec::from_iter(values))))
                    .unwrap();
            let deleted = Some(Arc::new((1..row_count).step_by(2).collect()));
            (
                NodeId(home),
                TableSnapshot {
                    parts: vec![Part {
                        first_row_id: 0,
                        rows: PartRows::Segment(segment),
                        deleted,
                    }],
                },
            )
        };
        let fragments: Vec<_> = (0..).zip(stored_row_counts).map(create_fragment).collect();
        let mut summary = FragmentSummary::default();
        fragments
            .iter()
            .for_each(|(home, rows)| summary.merge(&summarize_fragment(*home, 1, rows)));
        let mut sample = SampledRows(Batch::empty(1));
        for (home, snapshot) in &fragments {
            let design = SampleDesign::new(&summary.finish(), &[DataType::BigInt], *home).unwrap();
            sample.merge(Vec::from(design.sample_fragment(snapshot)).try_into().unwrap());
        }
        sample.0.columns[0].iter().map(|value| value.as_integer().unwrap()).collect()
    }

    #[test]
    fn homes_contribute_live_rows_in_proportion_to_their_size() {
        let values = sample_table(&[30_000, 0, 10_000]);
        assert!(values.iter().all(|value| value % 2 == 0));
        let counts = [15_000, 1_000_000, i64::MAX]
            .map(|end| values.iter().filter(|&&value| value < end).count());
        assert_eq!(counts, [384, 768, 1024]);
    }

    #[test]
    fn small_table_is_sampled_completely() {
        assert_eq!(sample_table(&[5, 2]), [0, 2, 4, 1_000_000]);
    }
}
