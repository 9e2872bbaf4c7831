//! Finds the key domains: sets of columns that hold one kind of identifier, mostly on the same nodes.
//!
//! Statistics select the columns whose values have few holders. A few homes then measure how those
//! columns overlap in their own fragments, so no value crosses a link. A wrong result costs time only.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cutwise_algebra::{ColumnStatistics, KeySource, TableStatistics};
use cutwise_catalog::CatalogSnapshot;
use cutwise_expression::{ColumnId, Expr};
use cutwise_holders::{KeyCode, MAX_SIDE_COUNT, NULL_CODE};
use cutwise_runtime::run_compute;
use cutwise_types::{DataType, Result, TableId, TableSchema, mix_bits};
use futures::future::try_join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::Metadata;
use crate::key_reader::read_codes;
use crate::requests::MetadataRequest;

/// A column whose values have more holders on average gains little from an index.
const MAX_HOLDER_COUNT: f64 = 4.0;
/// The most holdings of a column beyond the first of each value, or their share of the values if that is
/// more. Resolving further ones would take over a minute, and longer than the rest of the build.
const MAX_SHARED_COUNT: u64 = 2_000_000;
const SHARED_DIVISOR: u64 = 32;
/// A column without a partner serves only groups and self-joins, which justify no larger index.
const MAX_SINGLE_KEY_COUNT: u64 = 10_000_000;
const MEASURED_HOME_COUNT: usize = 3;
const SAMPLE_SIZE: usize = 64;
/// Two columns are joined if one has this share of the other's values, beyond chance.
const MIN_OVERLAP_SHARE: f64 = 0.4;
/// With equal names or a `REFERENCES` clause, this multiple of the overlap by chance suffices.
const MIN_HINTED_OVERLAP_RATIO: f64 = 3.0;
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(120);

/// A column that may be a key.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KeyColumn {
    source: KeySource,
    column_index: usize,
    distinct_count: u64,
    is_grouping_key: bool,
}

/// How many sampled values of one column another column has on the same node.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Overlap {
    sample_count: u32,
    match_count: u32,
    /// The matches if the other column's values were placed at random.
    chance_count: f32,
}

/// Indexed by the sampled column, then the searched one.
type Overlaps = Vec<Vec<Overlap>>;

/// Returns the columns of each domain, for the tables that have statistics.
pub(crate) async fn find_domains(
    metadata: &Metadata,
    catalog: &CatalogSnapshot,
) -> Result<Vec<Vec<KeySource>>> {
    let (mut columns, mut homes) = (Vec::new(), BTreeSet::new());
    let link_state = metadata.node.mesh.get_link_state();
    for schema in catalog.tables.values() {
        let Some(statistics) = metadata.get_table(schema.id) else { continue };
        let keys = list_key_columns(schema, &statistics);
        // The same order for every table, so that the same homes measure all of them.
        let table_homes = (statistics.fragment_row_counts.iter().map(|(home, _)| *home))
            .filter(|&home| !keys.is_empty() && link_state.get_reachable_nodes().contains(home))
            .k_smallest_by_key(MEASURED_HOME_COUNT, |home| mix_bits(home.0.into()));
        homes.extend(table_homes);
        columns.extend(keys);
    }
    let request = &MetadataRequest::MeasureOverlaps(columns.clone());
    let measure_home = |home| async move {
        metadata
            .node
            .mesh
            .send_request::<Result<Overlaps>, _>(home, request, MEASUREMENT_TIMEOUT)
            .await?
    };
    let measurements = try_join_all(Vec::from_iter(homes.into_iter().map(measure_home))).await?;
    let is_contained = |sampled: usize, searched: usize| {
        let overlaps = measurements.iter().map(|overlaps| overlaps[sampled][searched]);
        exceeds_chance(overlaps, has_hint(catalog, [&columns[sampled], &columns[searched]]))
    };
    let mut labels = Vec::from_iter(0..columns.len());
    for [first, second] in (0..columns.len()).array_combinations() {
        let (kept, replaced) = (labels[first], labels[second]);
        if kept != replaced && (is_contained(first, second) || is_contained(second, first)) {
            labels.iter_mut().filter(|label| **label == replaced).for_each(|label| *label = kept);
        }
    }
    let mut domains: BTreeMap<usize, Vec<KeyColumn>> = BTreeMap::new();
    labels
        .into_iter()
        .zip(columns)
        .for_each(|(label, key)| domains.entry(label).or_default().push(key));
    Ok((domains.values().flat_map(|columns| columns.chunks(MAX_SIDE_COUNT)))
        .filter(|columns| columns.len() > 1 || columns[0].is_grouping_key)
        .sorted_by_key(|columns| {
            (columns.len() == 1, columns.iter().map(|column| column.distinct_count).max())
        })
        .map(|columns| columns.iter().map(|column| column.source.clone()).collect())
        .collect())
}

/// Returns a value that changes only when the table has changed enough to search its domains again.
pub(crate) fn describe_table(
    schema: &TableSchema,
    table: &TableStatistics,
) -> impl Clone + Eq + use<> {
    let columns = list_key_columns(schema, table).into_iter().map(|column| column.column_index);
    let sizes = [table.row_count, table.fragment_row_counts.len() as u64].map(u64::checked_ilog2);
    (schema.id, sizes, columns.collect_vec())
}

fn list_key_columns(schema: &TableSchema, table: &TableStatistics) -> Vec<KeyColumn> {
    let columns = schema.columns.iter().zip(&table.columns).enumerate();
    columns
        .filter(|(_, (column, statistics))| {
            (column.data_type.is_integer()
                || column.data_type.is_text()
                || column.data_type == DataType::Uuid)
                && !column.is_dropped()
                && has_few_holders(table, statistics)
        })
        .map(|(column_index, (column, statistics))| {
            let key = Expr::column(ColumnId(column_index as u32), column.data_type.clone());
            let key_count = statistics.fragment_distinct_sum;
            KeyColumn {
                source: KeySource { table: schema.id, keys: vec![key] },
                column_index,
                distinct_count: statistics.distinct_count,
                is_grouping_key: key_count <= MAX_SINGLE_KEY_COUNT.min(table.row_count / 2),
            }
        })
        .collect()
}

/// A table with one home is no member of a domain, because it would make every key shared.
fn has_few_holders(table: &TableStatistics, column: &ColumnStatistics) -> bool {
    let (key_count, distinct_count) = (column.fragment_distinct_sum, column.distinct_count);
    table.fragment_row_counts.len() > 1
        && distinct_count > 0
        && key_count as f64 <= MAX_HOLDER_COUNT * distinct_count as f64
        && key_count <= distinct_count + MAX_SHARED_COUNT.max(distinct_count / SHARED_DIVISOR)
        && !table.is_scattered(column)
}

fn has_hint(catalog: &CatalogSnapshot, columns: [&KeyColumn; 2]) -> bool {
    let [Some(first), Some(second)] = columns.map(|column| {
        Some((catalog.get_table_by_id(column.source.table)?.as_ref(), column.column_index))
    }) else {
        return false;
    };
    let references = |(schema, index): (&TableSchema, usize), target: (&TableSchema, usize)| {
        let keys = schema.foreign_keys.iter().filter(|key| key.referenced_table == target.0.name);
        keys.flat_map(|key| key.columns.iter().zip(&key.referenced_columns))
            .contains(&(&index, &target.1))
    };
    first.0.columns[first.1].name == second.0.columns[second.1].name
        || references(first, second)
        || references(second, first)
}

fn exceeds_chance(overlaps: impl Iterator<Item = Overlap>, has_hint: bool) -> bool {
    let (mut sample_count, mut match_count, mut chance_count) = (0.0, 0.0, 0.0);
    for overlap in overlaps {
        sample_count += f64::from(overlap.sample_count);
        match_count += f64::from(overlap.match_count);
        chance_count += f64::from(overlap.chance_count);
    }
    match_count - chance_count > MIN_OVERLAP_SHARE * (sample_count - chance_count)
        || (has_hint && match_count > MIN_HINTED_OVERLAP_RATIO * chance_count)
}

/// Compares `columns` in this node's fragments. Reads each twice, and holds one at a time.
pub(crate) async fn measure_overlaps(
    metadata: &Metadata,
    columns: Vec<KeyColumn>,
) -> Result<Overlaps> {
    let tables: Vec<TableId> = columns.iter().map(|column| column.source.table).dedup().collect();
    let context = metadata.open_local_copy(metadata.node.id, &tables);
    run_compute(move || {
        let read_column = |column: &KeyColumn| -> Result<Vec<KeyCode>> {
            let rows = context.tables.get(&column.source.table).cloned().unwrap_or_default();
            let mut codes = read_codes(&context, &column.source, false, &rows, usize::MAX)?;
            codes.retain(|&code| code != NULL_CODE);
            Ok(codes)
        };
        let mut samples: Vec<Vec<KeyCode>> = Vec::new();
        for column in &columns {
            let codes = read_column(column)?.into_iter();
            samples.push(
                codes.k_smallest_by_key(SAMPLE_SIZE, |&code| mix_bits(code as u64)).collect(),
            );
        }
        let mut overlaps = vec![vec![Overlap::default(); columns.len()]; columns.len()];
        for (index, column) in
            columns.iter().enumerate().filter(|(index, _)| !samples[*index].is_empty())
        {
            let codes = read_column(column)?;
            let local_share = (codes.len() as f32 / column.distinct_count as f32).min(1.0);
            for (sample, overlaps) in samples.iter().zip(&mut overlaps) {
                let matches = sample.iter().filter(|code| codes.binary_search(code).is_ok());
                overlaps[index] = Overlap {
                    sample_count: sample.len() as u32,
                    match_count: matches.count() as u32,
                    chance_count: sample.len() as f32 * local_share,
                };
            }
        }
        Ok(overlaps)
    })
    .await
}
