//! Prints the nanoseconds per row of common expressions, as the least of many runs.

use std::hint::black_box;
use std::time::{Duration, Instant};

use cutwise_expression::{ColumnId, Expr, Operand, Resolver, evaluate};
use cutwise_types::{Batch, DataType, Numeric, Result, Value, mix_bits};

const ROW_COUNT: usize = 4096;
const RUN_COUNT: usize = 300;

fn build_row(index: usize) -> [Value; 5] {
    let random = (mix_bits(index as u64) % 1_000_000) as i64;
    [
        Value::Integer(random),
        if random % 50 == 0 { Value::Null } else { Value::Numeric(Numeric::new(random, 3)) },
        Value::Float(random as f64 / 7.0),
        Value::Integer(1_700_000_000_000_000 + random * 9_000_000),
        format!("feeder_{}", random % 40).into(),
    ]
}

fn main() -> Result<()> {
    let batch = Batch::from_rows(5, &(0..ROW_COUNT).map(build_row).collect::<Vec<_>>());
    let names = ["count", "energy", "voltage", "measured_at", "feeder"];
    let types = [
        DataType::BigInt,
        DataType::Numeric(Some((12, 3))),
        DataType::Double,
        DataType::Timestamp,
        DataType::Text,
    ];
    let ids = [0, 1, 2, 3, 4].map(ColumnId);
    let [count, energy, voltage, measured_at, feeder] =
        &ids.map(|id| Operand::from(Expr::column(id, types[id.0 as usize].clone())));
    let quote = |text: &str| Operand::Unknown(Some(text.into()));
    let calls = [
        ("<", count, &quote("500000")),
        ("*", energy, count),
        ("*", voltage, voltage),
        ("date_trunc", &quote("hour"), measured_at),
        ("date_trunc", &quote("month"), measured_at),
        ("extract", &quote("dow"), measured_at),
        ("like", feeder, &quote("%_1%")),
        ("coalesce", energy, &quote("0.000")),
        ("coalesce", energy, &quote("0")),
        ("round", energy, &quote("1")),
        ("greatest", count, &quote("500000")),
        ("/", energy, &quote("1000")),
    ];
    for (name, left, right) in calls {
        let expr = Resolver::default().resolve_call(name, vec![left.clone(), right.clone()])?;
        let mut least_time = Duration::MAX;
        for _ in 0..RUN_COUNT {
            let start_time = Instant::now();
            black_box(evaluate(&expr, &ids, &batch)?);
            least_time = least_time.min(start_time.elapsed());
        }
        let text = expr.format_with_names(&|id| names[id.0 as usize].into());
        println!("{:7.1} ns  {text}", least_time.as_nanos() as f64 / ROW_COUNT as f64);
    }
    Ok(())
}
