//! Infers from the schema and the statistics which columns refer to the key of a table. No row is read,
//! and a wrong result costs background work only.

use std::sync::Arc;

use cutwise_algebra::{ColumnStatistics, KeySource, TableStatistics};
use cutwise_catalog::CatalogSnapshot;
use cutwise_types::{DataType, TableSchema, Value};
use itertools::Itertools;

use crate::Metadata;

/// Columns form a key if their distinct counts have a product within these multiples of the row count.
/// The rows of a larger product are unique by chance.
const KEY_COUNT_RATIOS: std::ops::Range<f64> = 0.8..1.5;
/// Disjoint sets seem this similar with a probability of under 0.01%.
const MIN_SIMILARITY: f64 = 0.3;

/// The keys of both sides correspond by position, in the order of the target's columns.
#[derive(Clone, Debug, PartialEq)]
pub struct Reference {
    pub source: KeySource,
    pub target: KeySource,
    /// Whether a `REFERENCES` clause or the names of the columns show it, and not only their values.
    pub is_hinted: bool,
}

struct Table<'a> {
    schema: &'a TableSchema,
    statistics: Arc<TableStatistics>,
}

pub(crate) fn is_key_type(data_type: &DataType) -> bool {
    data_type.is_integer() || data_type.is_text() || *data_type == DataType::Uuid
}

/// Unrelated integers that count from zero are similar too, but their greatest values differ.
fn has_range_end(column: &ColumnStatistics, key: &ColumnStatistics) -> bool {
    const MAX_DISTANCE_SHARE: f64 = 0.02;
    match (&column.range, &key.range) {
        (Some((_, Value::Integer(end))), Some((Value::Integer(low), Value::Integer(high)))) => {
            let is_sparse = high.abs_diff(*low) / 16 > key.distinct_count;
            is_sparse
                || end.abs_diff(*high) as f64 <= MAX_DISTANCE_SHARE * high.abs_diff(*low) as f64
        }
        _ => true,
    }
}

impl Metadata {
    /// Lists the references from tables with several homes.
    pub fn infer_references(&self, catalog: &CatalogSnapshot) -> Vec<Reference> {
        let tables =
            Vec::from_iter(catalog.tables.values().filter_map(|schema| {
                Some(Table { schema, statistics: self.get_table(schema.id)? })
            }));
        let sources = tables.iter().filter(|table| table.statistics.fragment_row_counts.len() > 1);
        let mut references = Vec::new();
        for target in &tables {
            let keys = target.list_keys();
            for source in sources.clone() {
                let declared = source.list_declared_references(target).collect_vec();
                let inferred = (keys.iter().filter_map(|key| source.match_key(target, key)))
                    .filter(|reference| {
                        declared.iter().all(|other| other.source != reference.source)
                    });
                references.extend(inferred);
                references.extend(declared);
            }
        }
        references
    }
}

impl Table<'_> {
    fn iterate_key_columns(&self) -> impl Iterator<Item = (usize, &ColumnStatistics)> + Clone {
        self.statistics.columns.iter().enumerate().filter(|&(index, statistics)| {
            let column = self.schema.columns.get(index);
            column.is_some_and(|column| is_key_type(&column.data_type) && !column.is_dropped())
                && statistics.distinct_count > 1
        })
    }

    /// Returns the primary key, or else the columns and the pairs of other columns that seem to be keys.
    fn list_keys(&self) -> Vec<Vec<usize>> {
        if !self.schema.primary_key.is_empty() {
            return vec![self.schema.primary_key.iter().copied().sorted().collect()];
        }
        let is_key = |columns: &[(usize, &ColumnStatistics)]| {
            let count: f64 = columns.iter().map(|column| column.1.distinct_count as f64).product();
            KEY_COUNT_RATIOS.contains(&(count / self.statistics.row_count as f64))
        };
        let (unique, others): (Vec<_>, Vec<_>) =
            self.iterate_key_columns().partition(|&column| is_key(&[column]));
        let pairs = others.into_iter().combinations(2).filter(|pair| is_key(pair));
        (unique.into_iter().map(|column| vec![column]).chain(pairs))
            .map(|columns| columns.into_iter().map(|column| column.0).collect())
            .collect()
    }

    fn list_declared_references(&self, target: &Self) -> impl Iterator<Item = Reference> {
        let keys = self.schema.foreign_keys.iter();
        keys.filter(|key| key.referenced_table == target.schema.name).filter_map(|key| {
            let pairs = key.referenced_columns.iter().copied().zip(key.columns.iter().copied());
            let (target_columns, columns): (Vec<_>, Vec<_>) = pairs.sorted().unzip();
            self.create_reference(&columns, target, &target_columns, true)
        })
    }

    /// Pairs each column of the `key` of `target` with the one of its name, or else the most similar one.
    fn match_key(&self, target: &Self, key: &[usize]) -> Option<Reference> {
        let (mut columns, mut is_hinted) = (Vec::new(), true);
        for &key_index in key {
            let key_column = target.schema.columns.get(key_index)?;
            let key_statistics = target.statistics.columns.get(key_index)?;
            let score_column = |(index, statistics): (usize, &ColumnStatistics)| {
                let column = &self.schema.columns[index];
                let is_candidate = !columns.contains(&index)
                    && (self.schema.id != target.schema.id || !key.contains(&index))
                    && [DataType::is_integer, DataType::is_text].iter().all(|has_kind| {
                        has_kind(&column.data_type) == has_kind(&key_column.data_type)
                    })
                    && is_key_type(&key_column.data_type);
                let similarity = statistics.sketch.estimate_similarity(&key_statistics.sketch);
                let is_similar = similarity.map(|similarity| similarity >= MIN_SIMILARITY);
                let has_name = column.name == key_column.name;
                let is_match = match has_name {
                    true => is_similar != Some(false) || !target.schema.primary_key.is_empty(),
                    false => is_similar == Some(true) && has_range_end(statistics, key_statistics),
                };
                (is_candidate && is_match).then_some((has_name, similarity.unwrap_or(0.0), index))
            };
            let (has_name, _, index) = (self.iterate_key_columns().filter_map(score_column))
                .max_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)))?;
            columns.push(index);
            is_hinted &= has_name;
        }
        self.create_reference(&columns, target, key, is_hinted)
    }

    fn create_reference(
        &self,
        columns: &[usize],
        target: &Self,
        target_columns: &[usize],
        is_hinted: bool,
    ) -> Option<Reference> {
        Some(Reference {
            source: KeySource::from_columns(self.schema, columns)?,
            target: KeySource::from_columns(target.schema, target_columns)?,
            is_hinted,
        })
    }
}
