//! Finds the key domains: sets of columns that hold one kind of identifier, mostly on the same nodes.
//!
//! Statistics select the columns whose values have few holders, and the composite keys. A few homes then measure how those
//! columns overlap in their own fragments, so no value crosses a link. A wrong result costs time only.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cutwise_algebra::{ColumnStatistics, KeySource, TableStatistics};
use cutwise_catalog::CatalogSnapshot;
use cutwise_expression::{ColumnId, Expr};
use cutwise_holders::{KeyCode, MAX_SIDE_COUNT, NULL_CODE};
use cutwise_runtime::run_compute;
use cutwise_types::{Result, TableId, TableSchema, mix_bits};
use futures::future::try_join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::key_reader::read_codes;
use crate::references::is_key_type;
use crate::requests::MetadataRequest;
use crate::{Metadata, Reference};

/// A column whose values have more holders on average gains little from an index.
const MAX_HOLDER_COUNT: f64 = 4.0;
/// The most holdings of a column beyond the first of each value, or their share of the values if that is
/// more. Resolving further ones would take over a minute, and longer than the rest of the build.
const MAX_SHARED_COUNT: u64 = 2_000_000;
const SHARED_DIVISOR: u64 = 32;
/// A column without a partner serves only groups and self-joins, which justify no larger index.
const MAX_SINGLE_KEY_COUNT: u64 = 10_000_000;
/// The statistics do not tell how many of a composite key's values are shared, so it is assumed that all are.
const MAX_COMPOSITE_KEY_COUNT: u64 = MAX_SHARED_COUNT;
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
    kind: KeyKind,
    distinct_count: u64,
    is_grouping_key: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum KeyKind {
    Column {
        index: usize,
    },
    /// It is compared only with the other sides of the references to `target`. No statistic tells its
    /// holders, but a fragment with over `max_key_share` keys for each row shows that they are too many.
    Composite {
        target: KeySource,
        max_key_share: f64,
    },
}

impl KeyColumn {
    fn get_column_index(&self) -> Option<usize> {
        if let KeyKind::Column { index } = self.kind { Some(index) } else { None }
    }

    fn get_target(&self) -> Option<&KeySource> {
        if let KeyKind::Composite { target, .. } = &self.kind { Some(target) } else { None }
    }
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
    let composite_keys = list_composite_keys(metadata, catalog);
    for schema in catalog.tables.values() {
        let Some(statistics) = metadata.get_table(schema.id) else { continue };
        let mut keys = list_key_columns(schema, &statistics);
        keys.extend(composite_keys.iter().filter(|key| key.source.table == schema.id).cloned());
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
        columns[sampled].get_target() == columns[searched].get_target()
            && exceeds_chance(overlaps, has_hint(catalog, [&columns[sampled], &columns[searched]]))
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
    let columns =
        list_key_columns(schema, table).into_iter().map(|column| column.get_column_index());
    let sizes = [table.row_count, table.fragment_row_counts.len() as u64].map(u64::checked_ilog2);
    (schema.id, sizes, columns.collect_vec())
}

fn list_key_columns(schema: &TableSchema, table: &TableStatistics) -> Vec<KeyColumn> {
    let columns = schema.columns.iter().zip(&table.columns).enumerate();
    columns
        .filter(|(_, (column, statistics))| {
            is_key_type(&column.data_type)
                && !column.is_dropped()
                && has_few_holders(table, statistics)
        })
        .map(|(column_index, (column, statistics))| {
            let key = Expr::column(ColumnId(column_index as u32), column.data_type.clone());
            let key_count = statistics.fragment_distinct_sum;
            KeyColumn {
                source: KeySource { table: schema.id, keys: vec![key] },
                kind: KeyKind::Column { index: column_index },
                distinct_count: statistics.distinct_count,
                is_grouping_key: key_count <= MAX_SINGLE_KEY_COUNT.min(table.row_count / 2),
            }
        })
        .collect()
}

/// Lists the sides of the references to composite keys. One with a local column has that column's index.
fn list_composite_keys(metadata: &Metadata, catalog: &CatalogSnapshot) -> Vec<KeyColumn> {
    let mut keys: Vec<KeyColumn> = Vec::new();
    for Reference { source, target, .. } in metadata.infer_references(catalog) {
        let distinct_count = metadata.get_table(target.table).map_or(0, |table| table.row_count);
        for source in [source, target.clone()].into_iter().filter(|source| source.keys.len() > 1) {
            let Some(table) = metadata.get_table(source.table) else { continue };
            let mut columns = (source.keys.iter())
                .filter_map(|key| table.columns.get(key.as_column()?.0 as usize));
            let is_candidate = table.fragment_row_counts.len() > 1
                && !columns.any(|column| has_few_holders(&table, column))
                && keys.iter().all(|key| key.source != source);
            if is_candidate && (1..=MAX_COMPOSITE_KEY_COUNT).contains(&distinct_count) {
                let max_key_share =
                    MAX_HOLDER_COUNT * distinct_count as f64 / table.row_count as f64;
                let kind = KeyKind::Composite { target: target.clone(), max_key_share };
                keys.push(KeyColumn { source, kind, distinct_count, is_grouping_key: false });
            }
        }
    }
    keys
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
        Some((catalog.get_table_by_id(column.source.table)?.as_ref(), column.get_column_index()?))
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
            let max_count = match column.kind {
                KeyKind::Column { .. } => usize::MAX,
                KeyKind::Composite { max_key_share, .. } => {
                    (max_key_share * rows.count_live_rows() as f64).ceil() as usize
                }
            };
            let mut codes = read_codes(&context, &column.source, false, &rows, max_count)?;
            let has_few_holders = codes.len() <= max_count;
            codes.retain(|&code| has_few_holders && code != NULL_CODE);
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
