//! Times one message pass over stored segments, in CPU nanoseconds per row: look up a weight by one
//! key, multiply, and aggregate by another key. Every run opens the segments anew, and is checked.
//!
//! Run `cargo run --release -p cutwise-operators --example message_pass [ROWS [KEYS [CASE [separate]]]]`.
//! The segments are those of one bulk load. With `separate`, each is encoded alone, as by compaction.
//! docs/performance-operators.md has the results.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_algebra::{
    AggregateCall, AggregateFunction, JoinKey, JoinKind, Plan, RelationId, Scan, ScanColumn,
};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_operators::{LocalContext, NodeResources, Relation, execute_local};
use cutwise_segment::{Part, PartRows, SEGMENT_ROW_COUNT, Segment, SegmentBuilder, TableSnapshot};
use cutwise_types::{
    Batch, Column, ColumnData, DataType, NodeId, NodeSet, TableId, Value, mix_bits,
};

const REPEAT_COUNT: usize = 3;
const SEMIRINGS: [&str; 4] = ["count", "sum of products", "maximum", "existence"];

/// Maps the index of a key to its values.
type CreateKey = fn(u64) -> Vec<Value>;

const KEY_KINDS: [(&str, CreateKey); 5] = [
    ("dense integer", |index| vec![Value::Integer(index as i64)]),
    ("sparse integer", |index| vec![Value::Integer(mix_bits(index) as i64)]),
    ("composite", |index| [index / 500, index % 500].map(|id| Value::Integer(id as i64)).into()),
    ("numbered text", |index| vec![Value::Text(format!("meter_{index}").into())]),
    ("random text", |index| vec![Value::Text(format!("{:016x}", mix_bits(index)).into())]),
];

/// Returns the result of `work` and its least CPU time.
fn time_work<T>(run_count: usize, work: impl Fn() -> T) -> (T, Duration) {
    let read_cpu_time = || {
        Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime))
            .expect("CPU time is not negative")
    };
    let runs = (0..run_count).map(|_| {
        let start = read_cpu_time();
        (work(), read_cpu_time() - start)
    });
    runs.min_by_key(|run| run.1).expect("run_count is positive")
}

fn build_integers(values: &[u32]) -> Arc<Column> {
    Arc::new(ColumnData::Integer(values.iter().map(|&value| value.into()).collect()).into())
}

/// The table has a source key, a target key and a factor. The message has a key and a weight.
fn plan_pass(semiring: &str, table: &[Field], message: &[Field]) -> Plan {
    let key_width = message.len() - 1;
    let columns = (0..).map(ScanColumn::Stored).zip(table.iter().cloned());
    let columns = columns.take(2 * key_width + usize::from(semiring == "sum of products"));
    let homes = NodeSet::single(NodeId(0));
    let keys = table.iter().zip(&message[..key_width]).map(|(left, right)| JoinKey {
        left: left.to_expr(),
        right: right.to_expr(),
        nulls_equal: false,
    });
    let (factor, weight) = (table[2 * key_width].to_expr(), message[key_width].to_expr());
    let call = match semiring {
        "count" => Some((AggregateFunction::Sum, weight)),
        "sum of products" => Some((
            AggregateFunction::Sum,
            Expr::call(Function::Multiply, vec![factor, weight], DataType::BigInt),
        )),
        "maximum" => Some((AggregateFunction::Max, weight)),
        _ => None,
    };
    let kind = if call.is_some() { JoinKind::Inner } else { JoinKind::Semi };
    let calls = call.map(|(function, argument)| {
        (ColumnId(99), AggregateCall::new(function, vec![argument], DataType::BigInt))
    });
    let groups = table[key_width..2 * key_width].iter().map(|field| (field.id, field.to_expr()));
    let message = Plan::Reference { id: RelationId(0), fields: message.to_vec() };
    Plan::Scan(Scan { table: TableId(0), columns: columns.collect(), homes })
        .join(kind, message, keys.collect(), None)
        .aggregate(groups.collect(), calls.into_iter().collect())
}

fn list_fields(batch: &Batch, first_id: u32) -> Vec<Field> {
    let create_field = |(column, id): (&Arc<Column>, _)| match column.data {
        ColumnData::Text { .. } => Field::new(ColumnId(id), DataType::Text),
        _ => Field::new(ColumnId(id), DataType::BigInt),
    };
    batch.columns.iter().zip(first_id..).map(create_field).collect()
}

fn load_segments(batches: impl Iterator<Item = Batch>, fields: &[Field]) -> Vec<Bytes> {
    let mut builder = SegmentBuilder::new(fields.len(), None);
    let mut segments =
        Vec::from_iter(batches.flat_map(|batch| builder.push(batch).expect("valid rows")));
    segments.extend(builder.finish().expect("valid rows"));
    segments
}

fn main() {
    let parse_count = |index, default: u32| {
        std::env::args().nth(index).map_or(default, |count| count.parse().expect("an integer"))
    };
    let (row_count, key_count) = (parse_count(1, 35_000_000) as usize, parse_count(2, 200_000));
    let case_filter = std::env::args().nth(3).unwrap_or_default();
    let are_separate = std::env::args().nth(4).is_some_and(|word| word == "separate");
    let report_time = |name: &str, time: Duration| {
        println!("{:7.2} ns/row  {name}", time.as_nanos() as f64 / row_count as f64);
    };
    let draw_values = |seed: u64, count: usize, bound: u32| {
        Vec::from_iter((0..count as u64).map(|row| mix_bits(row << 8 | seed) as u32 % bound))
    };
    let [sources, targets] = [1, 2].map(|seed| draw_values(seed, row_count, key_count));
    let factors = draw_values(3, row_count, 1000);
    let weights = draw_values(4, key_count as usize, 1_000_000);
    // Returns the sum of the results of all groups.
    let run_loop = |semiring: &str| {
        let mut results = vec![0i64; key_count as usize];
        let rows =
            sources.iter().zip(&targets).zip(&factors).map(|((&source, &target), &factor)| {
                (target as usize, i64::from(weights[source as usize]), i64::from(factor))
            });
        match semiring {
            "count" => rows.for_each(|(group, weight, _)| results[group] += weight),
            "sum of products" => {
                rows.for_each(|(group, weight, factor)| results[group] += weight * factor)
            }
            "maximum" => {
                rows.for_each(|(group, weight, _)| results[group] = weight.max(results[group]))
            }
            _ => rows.for_each(|(group, ..)| results[group] = 1),
        }
        results.iter().sum::<i64>()
    };
    let expected_totals = SEMIRINGS.map(|semiring| {
        let (total, time) = time_work(REPEAT_COUNT, || run_loop(semiring));
        report_time(&format!("roofline, {semiring}"), time);
        total
    });

    for (kind, create_key) in KEY_KINDS {
        let names = SEMIRINGS.map(|semiring| format!("{kind}, {semiring}"));
        if !names.iter().any(|name| name.contains(&case_filter)) {
            continue;
        }
        let keys = Vec::from_iter((0..key_count.into()).map(create_key));
        let keys = Batch::from_rows(keys[0].len(), &keys);
        let build_rows = |rows: std::ops::Range<usize>| {
            let [source, target] = [&sources, &targets].map(|ids| keys.take(&ids[rows.clone()]));
            let factor = build_integers(&factors[rows.clone()]);
            Batch::new([source.columns, target.columns, vec![factor]].concat(), rows.len())
        };
        let starts = (0..row_count).step_by(SEGMENT_ROW_COUNT);
        let batches =
            starts.clone().map(|start| build_rows(start..row_count.min(start + SEGMENT_ROW_COUNT)));
        let (segments, time) = time_work(1, || match are_separate {
            true => batches.clone().map(|batch| Segment::encode(&batch)).collect(),
            false => load_segments(batches.clone(), &list_fields(&build_rows(0..1), 0)),
        });
        report_time(&format!("{kind}, encoding"), time);
        let segments = Vec::from_iter(starts.zip(segments));
        let byte_count: usize = segments.iter().map(|(_, bytes)| bytes.len()).sum();
        println!("{:7.2} bytes/row  {kind}", byte_count as f64 / row_count as f64);
        let mut message = keys.clone();
        message.columns.push(build_integers(&weights));
        let message = Relation::new(list_fields(&message, 10), message);
        for ((semiring, name), expected) in SEMIRINGS.iter().zip(names).zip(expected_totals) {
            if !name.contains(&case_filter) {
                continue;
            }
            let plan = plan_pass(semiring, &list_fields(&build_rows(0..1), 0), &message.fields);
            let (groups, time) = time_work(REPEAT_COUNT, || {
                let parts = segments.iter().map(|(start, bytes)| Part {
                    first_row_id: *start as u64,
                    rows: PartRows::Segment(Segment::open(bytes.clone()).expect("a valid segment")),
                    deleted: None,
                });
                let mut context = LocalContext::new(NodeId(0), "s000", NodeResources::default());
                context.tables.insert(TableId(0), TableSnapshot { parts: parts.collect() }.into());
                context.relations.insert(RelationId(0), message.clone());
                execute_local(&plan, &context).expect("the plan is valid").batch
            });
            let total = groups
                .columns
                .get(keys.columns.len())
                .map(|results| results.iter().filter_map(|result| result.as_integer()).sum());
            assert_eq!(total.unwrap_or(groups.row_count as i64), expected, "{name}");
            report_time(&name, time);
        }
    }
}
