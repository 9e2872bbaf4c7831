//! Derives the [`Profile`] of a scan from its table's statistics.

use std::rc::Rc;
use std::sync::Arc;

use cutwise_algebra::{ColumnStatistics, Scan, ScanColumn, TableStatistics, convert_to_float};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::DataType;

use crate::alternative::compute_hash;
use crate::estimation::profile::{ColumnEstimate, Origin, Profile, UNIQUE_RATIO};
use crate::estimation::tuple_count::{Determinant, TupleCount};

/// The assumed size of a fragment of a table without statistics.
const DEFAULT_FRAGMENT_ROW_COUNT: f64 = 100.0;

pub fn profile_scan(
    scan: &Scan,
    statistics: Option<&Arc<TableStatistics>>,
    scan_index: u32,
) -> Profile {
    let home_count = scan.homes.len() as f64;
    let mut profile = Profile::guess(&scan.get_fields(), home_count * DEFAULT_FRAGMENT_ROW_COUNT);
    profile.redistribute(home_count);
    if let Some(statistics) = statistics {
        size_scan(&mut profile, scan, statistics);
    }
    for (column, (scan_column, field)) in profile.columns.iter_mut().zip(&scan.columns) {
        column.estimate = ColumnEstimate::guess(&field.data_type, profile.row_count);
        let count =
            TupleCount { total: profile.row_count, local: profile.row_count / profile.node_count };
        column.determinants.row = Some(Determinant { id: scan_index.into(), count });
        column.determinants.scanned_row_count = profile.row_count;
        column.determinants.equal_scans = 1 << (scan_index % u64::BITS);
        column.determinants.largest_row_count = profile.row_count;
        column.signature = compute_hash(field.id);
        match *scan_column {
            ScanColumn::Stored(index) => {
                column.determinants.source = Some((scan.table, index as u32));
                let key = Rc::new(Expr::column(ColumnId(index as u32), field.data_type.clone()));
                column.origin =
                    Origin::Stored { scan_index, table: scan.table, key, is_code_only: false };
                if let Some((table, stored)) =
                    statistics.and_then(|table| Some((table, table.columns.get(index)?)))
                {
                    column.estimate =
                        estimate_stored_column(table, stored, field, profile.row_count);
                    column.sketch = stored.sketch.clone();
                    if column.estimate.is_nearly_unique {
                        column.determinants.determined_scans = column.determinants.equal_scans;
                    }
                }
            }
            ScanColumn::HomeName => {
                column.origin = Origin::NodeName;
                column.estimate = ColumnEstimate {
                    local_distinct_count: 1.0,
                    value_bytes: 3.0,
                    ..ColumnEstimate::guess(&field.data_type, profile.node_count)
                };
            }
            ScanColumn::RowId => column.estimate.is_nearly_unique = true,
        }
    }
    profile.limit_distinct_counts();
    Profile { scanned_table: statistics.cloned(), ..profile }
}

fn size_scan(profile: &mut Profile, scan: &Scan, statistics: &TableStatistics) {
    let fragments =
        statistics.fragment_row_counts.iter().filter(|(home, _)| scan.homes.contains(*home));
    let row_count: u64 = fragments.clone().map(|(_, row_count)| row_count).sum();
    profile.known_row_count = row_count as f64;
    profile.row_count = profile.known_row_count.max(1.0);
    profile.node_shares =
        fragments.map(|&(home, row_count)| (home, row_count as f64 / profile.row_count)).collect();
    profile.is_at_source = true;
    profile.node_count = profile.node_shares.len().max(1) as f64;
    profile.largest_share = profile.node_shares.first().map_or(1.0, |&(_, share)| share);
}

fn estimate_stored_column(
    table: &TableStatistics,
    column: &ColumnStatistics,
    field: &Field,
    scanned_row_count: f64,
) -> ColumnEstimate {
    let table_row_count = table.row_count.max(1) as f64;
    let domain_size = column.distinct_count.max(1) as f64;
    let distinct_sum = (column.fragment_distinct_sum as f64).max(domain_size);
    let range = column.range.as_ref();
    let numeric_range =
        range.and_then(|(low, high)| convert_to_float(low).zip(convert_to_float(high)));
    // Stored values compress by their order and repetition, which a message may lack, and the size
    // of a small segment is mostly headers.
    let stored_bytes = f64::from(column.encoded_bytes);
    let range_bytes =
        |(low, high): (f64, f64), scale: i32| ((high - low) * 10f64.powi(scale) + 1.0).log2() / 8.0;
    let value_bytes =
        match (column.histogram.get_trimmed_range().or(numeric_range), &field.data_type) {
            (Some(range), data_type) if data_type.is_integer() => range_bytes(range, 0),
            (Some(range), DataType::Date) => stored_bytes.min(range_bytes(range, 0)),
            (Some(range), &DataType::Numeric(Some((_, scale)))) => {
                stored_bytes.min(range_bytes(range, scale.into()))
            }
            _ => stored_bytes,
        };
    ColumnEstimate {
        distinct_count: domain_size.min(distinct_sum * scanned_row_count / table_row_count),
        local_distinct_count: distinct_sum / table.fragment_row_counts.len().max(1) as f64,
        domain_size,
        null_fraction: (column.null_count as f64 / table_row_count).min(0.999),
        value_bytes: value_bytes.max(domain_size.max(2.0).log2() / 8.0),
        range: numeric_range,
        skew: (f64::from(column.collision_probability) - 1.0 / domain_size).max(0.0),
        is_nearly_unique: domain_size >= UNIQUE_RATIO * table_row_count && table.row_count > 1,
        is_clustered: column.is_clustered,
        match_factor: 1.0,
        remote_share: estimate_remote_share(table, domain_size, distinct_sum),
        holder_count: match table.fragment_row_counts.len() {
            0 | 1 => f32::INFINITY,
            _ => (distinct_sum / domain_size) as f32,
        },
    }
}

/// Rows that are not on their value's main node are assumed to be on random nodes, in proportion to
/// those nodes' rows. A value that a small fragment lacks is therefore no evidence of locality.
fn estimate_remote_share(
    table: &TableStatistics,
    distinct_count: f64,
    distinct_sum: f64,
) -> Option<f32> {
    const GROUP_COUNT: usize = 16;
    /// Near the holders of a random placement, the error of a distinct count would seem to be locality.
    const HOLDER_MARGIN: f64 = 1.1;
    let [(_, largest_row_count), others @ ..] = &table.fragment_row_counts[..] else { return None };
    let other_row_count = table.row_count.saturating_sub(*largest_row_count).max(1) as f64;
    // Each group has a number of fragments of similar size, and their mean share of the other rows.
    let groups =
        Vec::from_iter(others.chunks(others.len().div_ceil(GROUP_COUNT).max(1)).map(|group| {
            let row_count: u64 = group.iter().map(|(_, row_count)| row_count).sum();
            (group.len() as f64, row_count as f64 / other_row_count / group.len() as f64)
        }));
    let holder_count = HOLDER_MARGIN * (distinct_sum / distinct_count - 1.0);
    // Newton's method finds the remote rows of a value that reach so many further holders.
    let (mut row_count, max_row_count) = (0.0, other_row_count / distinct_count);
    for _ in 0..8 {
        let (mut shortfall, mut slope) = (holder_count, f64::MIN_POSITIVE);
        for &(count, share) in &groups {
            let miss_probability = f64::exp(-share * row_count);
            shortfall -= count * (1.0 - miss_probability);
            slope += count * share * miss_probability;
        }
        row_count = max_row_count.min(row_count + shortfall.max(0.0) / slope);
        if shortfall < 0.01 || row_count == max_row_count {
            break;
        }
    }
    let share = row_count * distinct_count / table.row_count.max(1) as f64;
    (!others.is_empty()).then_some(share as f32)
}
