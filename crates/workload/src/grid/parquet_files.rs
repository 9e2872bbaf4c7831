//! Writes a node's fragments as Parquet files. Readings are streamed, in time order.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow_array::builder::{ListBuilder, StringBuilder};
use arrow_array::types::Int32Type;
use arrow_array::{
    Array, ArrayRef, BooleanArray, Date32Array, Decimal128Array, Float64Array, Int16Array,
    Int32Array, Int64Array, ListArray, RecordBatch, StringArray, TimestampMicrosecondArray,
};
use cutwise_types::NodeId;
use itertools::Itertools;
use parquet::arrow::ArrowWriter;
use parquet::basic::Encoding;
use parquet::file::properties::{EnabledStatistics, WriterProperties};

use super::calendar::{Day, Time, convert_to_unix_day, convert_to_unix_microseconds};
use super::extra_rows::stream_archived_faults;
use super::{ComponentChain, Factor, Fault, Layout, Series, Tables};

const BATCH_ROW_COUNT: usize = 16_384;
const BATCH_FACTOR_COUNT: usize = 64;

type NamedColumns = Vec<(&'static str, ArrayRef)>;

/// Writes each nonempty fragment of `node` into `directory`, and returns the total row count.
pub fn write_fragments(layout: &Layout, node: NodeId, directory: &Path) -> Result<u64> {
    std::fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let tables = Tables::generate(layout, &[node]);
    let write_table = |name: &str, batches: &mut dyn Iterator<Item = NamedColumns>| {
        let path = directory.join(format!("{name}.parquet"));
        write_file(&path, batches).with_context(|| format!("cannot write {}", path.display()))
    };
    let mut row_count =
        write_table("readings", &mut stream_readings(layout, &tables.reading_series))?;
    for (name, columns) in convert_fragments(&tables).into_iter().chain(convert_pinned(&tables)) {
        row_count += write_table(name, &mut std::iter::once(columns))?;
    }
    let faults = stream_archived_faults(layout, node).chain(tables.faults);
    row_count +=
        write_table("faults", &mut stream_batches(faults, BATCH_ROW_COUNT, convert_faults))?;
    let chains = ComponentChain::list_chains(layout, node);
    let factors = tables
        .failure_model
        .into_iter()
        .chain(chains.iter().flat_map(ComponentChain::stream_factors));
    let mut batches = stream_batches((1..).zip(factors), BATCH_FACTOR_COUNT, convert_factors);
    Ok(row_count + write_table("failure_model", &mut batches)?)
}

fn stream_batches<T>(
    items: impl Iterator<Item = T>,
    batch_length: usize,
    convert_items: fn(&[T]) -> NamedColumns,
) -> impl Iterator<Item = NamedColumns> {
    items.batching(move |items| {
        let batch = items.take(batch_length).collect_vec();
        (!batch.is_empty()).then(|| convert_items(&batch))
    })
}

fn write_file(path: &Path, batches: impl Iterator<Item = NamedColumns>) -> Result<u64> {
    let (mut writer, mut row_count) = (None, 0);
    for columns in batches.filter(|columns| !columns[0].1.is_empty()) {
        let nullable_columns = columns.into_iter().map(|(name, array)| (name, array, true));
        let batch = RecordBatch::try_from_iter_with_nullable(nullable_columns)?;
        let writer = match &mut writer {
            Some(writer) => writer,
            None => {
                let properties = Some(create_properties());
                writer.insert(ArrowWriter::try_new(
                    File::create(path)?,
                    batch.schema(),
                    properties,
                )?)
            }
        };
        writer.write(&batch)?;
        row_count += batch.num_rows() as u64;
    }
    writer.map(ArrowWriter::close).transpose()?;
    Ok(row_count)
}

fn create_properties() -> WriterProperties {
    let mut builder = WriterProperties::builder().set_statistics_enabled(EnabledStatistics::None);
    for name in ["read_at", "energy_kwh"] {
        builder = builder
            .set_column_dictionary_enabled(name.into(), false)
            .set_column_encoding(name.into(), Encoding::DELTA_BINARY_PACKED);
    }
    builder.build()
}

fn stream_readings(layout: &Layout, all_series: &[Series]) -> impl Iterator<Item = NamedColumns> {
    let mut rows = Vec::new();
    (0..layout.interval_count).batching(move |intervals| {
        rows.clear();
        for interval in intervals {
            for series in all_series {
                series.visit_rows(interval, |reading| rows.push((series.meter_id, reading)));
            }
            if rows.len() >= BATCH_ROW_COUNT {
                break;
            }
        }
        let builder = ColumnBuilder::new(&rows)
            .add::<Int64Array, _>("meter_id", |(meter_id, _)| *meter_id)
            .add_time("read_at", |(_, reading)| reading.read_at)
            .add_decimal("energy_kwh", 3, |(_, reading)| reading.energy_wh)
            .add::<Float64Array, _>("voltage", |(_, reading)| reading.get_voltage())
            .add::<Int16Array, _>("quality", |(_, reading)| reading.quality);
        (!rows.is_empty()).then_some(builder.columns)
    })
}

fn convert_fragments(tables: &Tables) -> [(&'static str, NamedColumns); 5] {
    [
        ColumnBuilder::new(&tables.feeders)
            .add::<Int32Array, _>("feeder_id", |row| row.feeder_id)
            .add::<Int32Array, _>("substation_id", |row| row.substation_id)
            .add::<Int32Array, _>("capacity_kw", |row| row.capacity_kw)
            .build_table("feeders"),
        ColumnBuilder::new(&tables.meters)
            .add::<Int64Array, _>("meter_id", |row| row.meter_id)
            .add::<Int32Array, _>("feeder_id", |row| row.feeder_id)
            .add::<StringArray, _>("tariff_code", |row| row.tariff_code)
            .build_table("meters"),
        ColumnBuilder::new(&tables.line_sections)
            .add::<Int64Array, _>("section_id", |row| row.section_id)
            .add::<Int32Array, _>("feeder_id", |row| row.feeder_id)
            .add::<Int32Array, _>("length_m", |row| row.length_m)
            .build_table("line_sections"),
        ColumnBuilder::new(&tables.section_links)
            .add::<Int64Array, _>("from_section", |row| row.from_section)
            .add::<Int64Array, _>("to_section", |row| row.to_section)
            .build_table("section_links"),
        ColumnBuilder::new(&tables.switch_states)
            .add::<StringArray, _>("switch_name", |row| row.switch_name.as_str())
            .add::<Int64Array, _>("section_id", |row| row.section_id)
            .add_time("changed_at", |row| row.changed_at)
            .add::<BooleanArray, _>("is_closed", |row| row.is_closed)
            .build_table("switch_states"),
    ]
}

fn convert_pinned(tables: &Tables) -> [(&'static str, NamedColumns); 6] {
    [
        ColumnBuilder::new(&tables.regions)
            .add::<Int32Array, _>("region_id", |row| row.region_id)
            .add::<StringArray, _>("name", |row| row.name)
            .build_table("regions"),
        ColumnBuilder::new(&tables.substations)
            .add::<Int32Array, _>("substation_id", |row| row.substation_id)
            .add::<StringArray, _>("name", |row| row.name.as_str())
            .add::<Int32Array, _>("district_id", |row| row.district_id)
            .add::<Int32Array, _>("region_id", |row| row.region_id)
            .build_table("substations"),
        ColumnBuilder::new(&tables.tariffs)
            .add::<StringArray, _>("tariff_code", |row| row.tariff_code)
            .add::<StringArray, _>("customer_class", |row| row.customer_class)
            .add_decimal("price_per_kwh", 4, |row| Some(row.price))
            .build_table("tariffs"),
        ColumnBuilder::new(&tables.meter_registry)
            .add::<Int64Array, _>("meter_id", |row| row.meter_id)
            .add::<Int64Array, _>("customer_id", |row| row.customer_id)
            .add::<StringArray, _>("model", |row| row.model)
            .add::<Int32Array, _>("postcode", |row| row.postcode)
            .build_table("meter_registry"),
        ColumnBuilder::new(&tables.invoices)
            .add::<Int64Array, _>("customer_id", |row| row.customer_id)
            .add_day("billed_on", |row| row.billed_on)
            .add_decimal("amount", 2, |row| Some(row.amount_cents))
            .add::<BooleanArray, _>("is_paid", |row| row.is_paid)
            .build_table("invoices"),
        ColumnBuilder::new(&tables.work_orders)
            .add::<Int64Array, _>("section_id", |row| row.section_id)
            .add::<Int64Array, _>("customer_id", |row| row.customer_id)
            .add_day("opened_on", |row| row.opened_on)
            .add::<StringArray, _>("trade", |row| row.trade)
            .add_decimal("cost", 2, |row| Some(row.cost_cents))
            .build_table("work_orders"),
    ]
}

fn convert_faults(faults: &[Fault]) -> NamedColumns {
    ColumnBuilder::new(faults)
        .add::<Int64Array, _>("fault_id", |row| row.fault_id)
        .add::<Int64Array, _>("section_id", |row| row.section_id)
        .add::<Int32Array, _>("substation_id", |row| row.substation_id)
        .add_time("occurred_at", |row| row.occurred_at)
        .add::<Int16Array, _>("severity", |row| row.severity)
        .add::<StringArray, _>("cause", |row| row.cause)
        .add::<Int32Array, _>("repair_minutes", |row| row.repair_minutes)
        .columns
}

fn convert_factors(factors: &[(i64, Factor)]) -> NamedColumns {
    let mut variables = ListBuilder::new(StringBuilder::new());
    let (mut factor_ids, mut states, mut weights) = (Vec::new(), Vec::new(), Vec::new());
    for (factor_id, factor) in factors {
        let ranges =
            factor.variables.iter().map(|variable| (0..variable.state_count as i32).map(Some));
        for (assignment, &weight) in ranges.multi_cartesian_product().zip(&factor.weights) {
            if weight > 0.0 {
                variables
                    .append_value(factor.variables.iter().map(|variable| Some(&variable.name)));
                factor_ids.push(*factor_id);
                states.push(Some(assignment));
                weights.push(weight);
            }
        }
    }
    vec![
        ("factor_id", Arc::new(Int64Array::from_iter_values(factor_ids))),
        ("variables", Arc::new(variables.finish())),
        ("states", Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(states))),
        ("weight", Arc::new(Float64Array::from(weights))),
    ]
}

/// Converts rows to Arrow columns, one field at a time.
struct ColumnBuilder<'a, R> {
    rows: &'a [R],
    columns: NamedColumns,
}

impl<'a, R> ColumnBuilder<'a, R> {
    fn new(rows: &'a [R]) -> Self {
        Self { rows, columns: Vec::new() }
    }

    fn add<A, V>(mut self, name: &'static str, get_value: impl Fn(&'a R) -> V) -> Self
    where
        A: Array + From<Vec<V>> + 'static,
    {
        let array = A::from(self.rows.iter().map(get_value).collect());
        self.columns.push((name, Arc::new(array)));
        self
    }

    fn add_time(self, name: &'static str, get_time: impl Fn(&R) -> Time) -> Self {
        self.add::<TimestampMicrosecondArray, _>(name, |row| {
            convert_to_unix_microseconds(get_time(row))
        })
    }

    fn add_day(self, name: &'static str, get_day: impl Fn(&R) -> Day) -> Self {
        self.add::<Date32Array, _>(name, |row| convert_to_unix_day(get_day(row)))
    }

    fn add_decimal(
        mut self,
        name: &'static str,
        scale: i8,
        get_units: impl Fn(&R) -> Option<i32>,
    ) -> Self {
        let array: Decimal128Array =
            self.rows.iter().map(|row| get_units(row).map(i128::from)).collect();
        let array = array.with_precision_and_scale(9, scale).expect("the scale is at most 9");
        self.columns.push((name, Arc::new(array)));
        self
    }

    fn build_table(self, table_name: &'static str) -> (&'static str, NamedColumns) {
        (table_name, self.columns)
    }
}
