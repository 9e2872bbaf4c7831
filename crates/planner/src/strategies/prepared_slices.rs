//! Lookup slices that are filled before any query needs them.
//!
//! No query says which columns it will read, so *prepared* slices have all columns of their table, and the
//! rows for all keys of a fragment. A lookup whose keys they cover reads them in place of its own slices.

use std::rc::Rc;

use cutwise_algebra::{
    ColumnAllocator, KeySource, Lookup, Plan, Scan, ScanColumn, SizeLimit, pass_fields,
};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::{DataType, Error, NodeSet, Result, SqlState, TableSchema};
use itertools::Itertools;

use crate::alternative::{PlanAlternative, compute_hash};
use crate::estimation::profile::{ColumnProfile, Profile};
use crate::planner::Planner;
use crate::strategies::lookup::{SliceState, create_lookup};

/// A node's slice takes at most this share of its query memory, which is a quarter of its cache.
const MAX_MEMORY_SHARE: f64 = 1.0 / 32.0;
/// Longer composite keys are not prepared.
const MAX_KEY_LENGTH: usize = 3;

/// Returns a scan of all columns of `schema`. `get_field` takes a column's index and type.
fn build_wide_scan(
    schema: &TableSchema,
    homes: NodeSet,
    mut get_field: impl FnMut(usize, &DataType) -> Field,
) -> Scan {
    let columns = (schema.columns.iter().enumerate().filter(|(_, column)| !column.is_dropped()))
        .map(|(index, column)| (ScanColumn::Stored(index), get_field(index, &column.data_type)));
    Scan { table: schema.id, columns: columns.collect(), homes }
}

fn find_stored_index(scan: &Scan, key: &Expr) -> Option<usize> {
    match scan.columns.iter().find(|(_, field)| Some(field.id) == key.as_column())? {
        &(ScanColumn::Stored(index), _) => Some(index),
        _ => None,
    }
}

/// Identifies the prepared slices of `lookup`, whose requests have `profile`.
fn compute_name(lookup: &Lookup, profile: &Profile) -> Option<u64> {
    let indexes = lookup.scan_keys.iter().map(|key| find_stored_index(&lookup.scan, key));
    Some(compute_hash((
        (lookup.scan.table, lookup.scan.list_stored_columns(), &lookup.scan.homes),
        indexes.collect::<Option<Vec<_>>>()?,
        profile.find_key_source(lookup.keys.iter())?,
    )))
}

/// Returns the logical plan that fills the prepared slices of `target` for the keys of `source`. Each
/// side has plain columns, the schema of its table and its homes.
pub fn build_slice_fill(sides: [(&KeySource, &TableSchema, NodeSet); 2]) -> Option<Plan> {
    let mut columns = ColumnAllocator::start_at(ColumnId(0));
    let [source, target] = sides.map(|(source, schema, homes)| {
        let scan = build_wide_scan(schema, homes, |_, data_type| {
            columns.allocate_field(data_type.clone())
        });
        let find_field = |key: &Expr| {
            let column = ScanColumn::Stored(key.as_column()?.0 as usize);
            scan.columns.iter().find(|(other, _)| *other == column).map(|(_, field)| field.clone())
        };
        Some((source.keys.iter().map(find_field).collect::<Option<Vec<_>>>()?, scan))
    });
    let ((keys, mut input), (scan_keys, scan)) = (source?, target?);
    input.columns.retain(|(_, field)| keys.contains(field));
    Some(Plan::Lookup(Box::new(Lookup {
        requesters: input.homes.clone(),
        input: Plan::Scan(input),
        keys: keys.iter().map(Field::to_expr).collect(),
        scan,
        scan_keys: scan_keys.iter().map(Field::to_expr).collect(),
        route: 0,
        limit: SizeLimit::default(),
    })))
}

/// Plans the result of [`build_slice_fill`]. It has no rows.
pub fn plan_slice_fill(planner: &Planner, lookup: &Lookup) -> Result<Rc<PlanAlternative>> {
    let input = planner.distribute_plan(&lookup.input)?.swap_remove(0);
    let keys =
        planner.aggregate_partially(&input, pass_fields(lookup.input.get_fields()), Vec::new());
    let table = planner.create_scan(&lookup.scan);
    let create_slices = || {
        let name = compute_name(lookup, &keys.profile)?;
        let limit = SizeLimit { fingerprint: name as u32, ..lookup.limit };
        let lookup = Lookup { input: Plan::default(), limit, ..lookup.clone() };
        let state = SliceState::Preparing { name };
        create_lookup(planner, lookup, &keys, &table, table.get_only_node()?, state, None)
    };
    let fits_memory = |slices: &Rc<PlanAlternative>| {
        let columns = slices.profile.columns.iter();
        let row_bytes: f64 = columns.map(|column| 8.0 + column.estimate.value_bytes).sum();
        slices.profile.get_largest_row_count() * row_bytes
            <= MAX_MEMORY_SHARE * planner.context.memory_bytes as f64
    };
    let slices = create_slices().filter(fits_memory).ok_or_else(|| {
        Error::new(SqlState::LIMIT_EXCEEDED, "the slices exceed the limit of time or of memory")
    })?;
    // A rank records the fill when it finishes, so each must wait for the slices of all others.
    let no_rows = planner.apply_filter(&slices, Expr::boolean(false));
    let gathered = planner.gather_rows(&no_rows, planner.context.coordinator);
    let nodes = Rc::new(planner.context.graph.get_nodes().clone());
    Ok(planner.broadcast_rows(&gathered, &nodes).swap_remove(0))
}

/// Returns a lookup on some of the keys of `lookup` whose slices are prepared for the rows of `left`.
pub fn find_prepared_lookup(
    planner: &Planner,
    lookup: &Lookup,
    left: &PlanAlternative,
) -> Option<Lookup> {
    let scan = &lookup.scan;
    let schema = (planner.context.get_schema)(scan.table).filter(|_| left.nodes.len() > 1)?;
    let mut reused_count = 0;
    let wide_scan = build_wide_scan(&schema, scan.homes.clone(), |index, data_type| {
        let column = scan.columns.iter().find(|(column, _)| *column == ScanColumn::Stored(index));
        reused_count += usize::from(column.is_some());
        column.map_or_else(|| planner.allocate_field(data_type.clone()), |(_, field)| field.clone())
    });
    if reused_count < scan.columns.len() {
        return None;
    }
    let pairs = (lookup.keys.iter().cloned().zip(lookup.scan_keys.iter().cloned()))
        .sorted_by_key(|(_, key)| find_stored_index(scan, key));
    let mut candidate = Lookup { scan: wide_scan, ..lookup.clone() };
    for subset in (1..=MAX_KEY_LENGTH).flat_map(|length| pairs.clone().combinations(length)) {
        (candidate.keys, candidate.scan_keys) = subset.into_iter().unzip();
        let name = compute_name(&candidate, &left.profile);
        if name.is_some_and(|name| planner.context.statistics.get_filled_share(name) >= 1.0) {
            return Some(candidate);
        }
    }
    None
}

/// Drops the columns that the operator of `slices` has beyond its profile.
pub fn drop_unread_columns(
    planner: &Planner,
    mut slices: Rc<PlanAlternative>,
) -> Rc<PlanAlternative> {
    let (read_fields, fields) = (slices.profile.list_fields(), slices.operator.get_fields());
    let profile = &mut Rc::make_mut(&mut slices).profile;
    let find_column = |field: Field| {
        profile.find_column(field.id).cloned().unwrap_or_else(|| ColumnProfile::guess(field, 1.0))
    };
    profile.columns = fields.into_iter().map(find_column).collect();
    planner.select_fields(&slices, read_fields)
}
