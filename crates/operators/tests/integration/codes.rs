//! Aggregates on codes match the reference for each kind of digit, pass, time key and dimension.

use cutwise_algebra::{AggregateCall, AggregateFunction, JoinKey, JoinKind, Plan, SortKey};
use cutwise_expression::{ColumnId, DatetimeFunction, Expr, Field, Function};
use cutwise_operators::LocalContext;
use cutwise_types::{DataType, MICROSECONDS_PER_DAY, Numeric, TableId, Value, mix_bits};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::create_context;
use crate::differential::check_plan;
use crate::generator::Generator;
use crate::reference::Row;

const NUMERIC: DataType = DataType::Numeric(None);

/// Returns rows in time order, apart from a few late ones. Later rows have further keys and texts.
fn generate_readings(generator: &mut Generator, row_count: usize, seed: u64) -> Vec<Row> {
    let mut rows = generator.generate_rows(row_count);
    let rng = &mut generator.rng;
    for (index, row) in (0..).zip(&mut rows) {
        let delay = if rng.random_bool(0.0005) { rng.random_range(0..2000) } else { 0 };
        let run_length = [1, 60, 3000][seed as usize % 3];
        let time = (index - delay) / run_length * run_length * (MICROSECONDS_PER_DAY / 5000);
        let key = rng.random_range(0..20 + index as u64 / 500);
        let values = [
            Value::Integer(time),
            Value::Integer(if seed % 4 < 2 { mix_bits(key) as i64 >> 20 } else { key as i64 - 5 }),
            format!("key{}", rng.random_range(0..3 + index / 4000)).into(),
            Value::Float(f64::from(rng.random_range(-30..300)) / 10.0),
            Value::Numeric(Numeric::new(rng.random_range(-9..9i64) << (seed % 2 * 59), 1)),
            Value::Numeric(Numeric::new(rng.random_range(-50..400), 2)),
        ];
        for (old, new) in row.iter_mut().zip(values).filter(|(old, _)| !old.is_null()) {
            *old = new;
        }
    }
    rows
}

/// The other tables have a row for many keys of the first, and a repeated key for some seeds.
fn create_contexts(generator: &mut Generator, row_count: usize, seed: u64) -> [LocalContext; 2] {
    let mut rows = generate_readings(generator, row_count, seed);
    let mut dimension = Vec::from_iter(rows.iter().take(40).cloned());
    dimension.sort_by(|left, right| left[1].compare(&right[1]));
    dimension.dedup_by(|left, right| left[1] == right[1]);
    dimension.extend(dimension.first().filter(|_| seed % 7 == 6).cloned());
    [(); 2].map(|()| {
        let mut context = create_context();
        context.tables.insert(TableId(0), generator.generate_snapshot(&rows));
        context.tables.insert(TableId(1), generator.generate_snapshot(&dimension));
        context
            .tables
            .insert(TableId(2), generator.generate_snapshot(&dimension[dimension.len() / 3..]));
        rows.shuffle(&mut generator.rng);
        context
    })
}

fn list_keys(fields: &[Field]) -> Vec<Expr> {
    use DatetimeFunction::{DateTrunc, Extract};
    let time = fields[0].to_expr();
    let apply = |function, unit, data_type| {
        Expr::call(Function::Datetime(function), vec![Expr::text(unit), time.clone()], data_type)
    };
    let mut keys = Vec::from_iter(fields.iter().map(Field::to_expr));
    keys.extend([
        apply(DateTrunc, "day", DataType::Timestamp),
        apply(DateTrunc, "hour", DataType::Timestamp),
        apply(Extract, "isodow", NUMERIC),
        fields[3].to_expr().cast_to(DataType::Integer),
    ]);
    keys
}

fn list_calls(fields: &[Field]) -> Vec<AggregateCall> {
    use AggregateFunction::{Count, Max, Min, Sum};
    let columns = Vec::from_iter(fields.iter().map(Field::to_expr));
    let [key, float, decimal] = [1, 3, 5].map(|index| columns[index].clone());
    let multiply = |left: &Expr, right: &Expr, data_type| {
        Expr::call(Function::Multiply, vec![left.clone(), right.clone()], data_type)
    };
    let converted = decimal.clone().cast_to(DataType::Double);
    let select = |condition: usize, value: &Expr, default: Value| {
        let default = Expr::literal(default, value.get_type().clone());
        let condition = Expr::predicate(
            Function::Less,
            vec![
                columns[condition].clone(),
                Expr::literal(
                    Value::Integer(9 << (30 - 30 * condition)),
                    columns[condition].get_type().clone(),
                ),
            ],
        );
        Expr::call(
            Function::Case,
            vec![condition, value.clone(), default],
            value.get_type().clone(),
        )
    };
    let summands = [
        (select(1, &decimal, Value::Numeric(0.into())), NUMERIC),
        (select(0, &key, Value::Integer(-3)), DataType::BigInt),
        (select(1, &float, Value::Null), DataType::ExactFloat),
        (key, DataType::BigInt),
        (multiply(&float, &float, DataType::ExactFloat), DataType::ExactFloat),
        (multiply(&float, &converted, DataType::ExactFloat), DataType::ExactFloat),
        (multiply(&decimal, &columns[fields.len() - 2], NUMERIC), NUMERIC),
        (float, DataType::ExactFloat),
        (converted, DataType::ExactFloat),
        (columns[4].clone(), NUMERIC),
        (decimal, NUMERIC),
    ];
    let mut calls = vec![AggregateCall::count_rows(); 4];
    calls
        .extend(summands.map(|(value, data_type)| AggregateCall::new(Sum, vec![value], data_type)));
    for column in &columns {
        calls.push(AggregateCall::new(Count, vec![column.clone()], DataType::BigInt));
        calls.extend([Min, Max].map(|function| {
            AggregateCall::new(function, vec![column.clone()], column.get_type().clone())
        }));
    }
    calls
}

fn generate_plan(generator: &mut Generator) -> Plan {
    let mut input = generator.generate_scan(TableId(0));
    if generator.rng.random() {
        input = generator.add_filters(input);
    }
    for table in [1, 2].map(TableId) {
        use JoinKind::{Anti, Inner, Left, Semi};
        if generator.rng.random_bool(0.35) {
            let dimension = generator.generate_scan(table);
            // The left key may belong to the previous dimension.
            let left = input.get_fields().into_iter().skip(1).step_by(7).collect::<Vec<_>>();
            let left = left.choose(&mut generator.rng).unwrap().to_expr();
            let (right, nulls_equal) =
                (dimension.get_fields()[1].to_expr(), generator.rng.random_bool(0.2));
            let kind = *[Inner, Inner, Inner, Left, Semi, Anti].choose(&mut generator.rng).unwrap();
            input = input.join(kind, dimension, vec![JoinKey { left, right, nulls_equal }], None);
        }
    }
    let fields = input.get_fields();
    let (key_count, call_count) =
        (generator.rng.random_range(0..3), generator.rng.random_range(1..8));
    let keys = Vec::from_iter(list_keys(&fields).sample(&mut generator.rng, key_count).cloned());
    let mut calls =
        Vec::from_iter(list_calls(&fields).sample(&mut generator.rng, call_count).cloned());
    for call in &mut calls {
        let weekday = list_keys(&fields).swap_remove(fields.len() + 2);
        let is_friday = Expr::predicate(
            Function::Equal,
            vec![weekday, Expr::literal(Value::Numeric(5.into()), NUMERIC)],
        );
        let conjuncts = [(0.3, generator.generate_predicate(&fields)), (0.15, is_friday)];
        let conjuncts =
            conjuncts.into_iter().filter(|(share, _)| generator.rng.random_bool(*share));
        call.filter = Some(Expr::join_conjuncts(conjuncts.map(|(_, conjunct)| conjunct)))
            .filter(|filter| !filter.is_true());
    }
    let (keys, calls) = ((100..).map(ColumnId).zip(keys), (200..).map(ColumnId).zip(calls));
    input.aggregate(keys.collect(), calls.collect())
}

/// Percentiles of one column or of its cast, beside any other calls.
fn generate_percentiles(generator: &mut Generator) -> Plan {
    use AggregateFunction::{PercentileCont, PercentileDisc};
    let mut input = generator.generate_scan(TableId(0));
    if generator.rng.random() {
        input = generator.add_filters(input);
    }
    let (fields, rng) = (input.get_fields(), &mut generator.rng);
    let mut value = fields[*[1, 3, 4, 5, 5].choose(rng).unwrap()].to_expr();
    if rng.random() {
        value = value.cast_to(DataType::Double);
    }
    let order_by =
        vec![SortKey { is_descending: rng.random(), ..SortKey::ascending(value.clone()) }];
    let (key_count, other_count) = (rng.random_range(0..3), rng.random_range(0..2));
    let keys = Vec::from_iter(list_keys(&fields).sample(rng, key_count).cloned());
    let mut calls = Vec::from_iter(list_calls(&fields).sample(rng, other_count).cloned());
    for _ in 0..rng.random_range(1..4) {
        let function = if *value.get_type() == DataType::Double && rng.random() {
            PercentileCont
        } else {
            PercentileDisc
        };
        let fraction = Value::Float(*[0.0, 0.03, 0.5, 0.51, 0.9, 1.0].choose(rng).unwrap());
        let call = AggregateCall::new(
            function,
            vec![Expr::literal(fraction, DataType::Double)],
            value.get_type().clone(),
        );
        calls.push(AggregateCall { order_by: order_by.clone(), ..call });
    }
    calls.shuffle(rng);
    input.aggregate(
        (100..).map(ColumnId).zip(keys).collect(),
        (200..).map(ColumnId).zip(calls).collect(),
    )
}

#[test]
fn percentiles_of_readings_match_the_reference() {
    for seed in 0..40 {
        let mut generator = Generator::new(seed / 3);
        let contexts =
            create_contexts(&mut generator, if seed % 10 == 2 { 9000 } else { 400 }, seed);
        for _ in 0..5 {
            check_plan(&generate_percentiles(&mut generator), &contexts, seed);
        }
        assert_eq!(contexts[0].resources.memory.get_used_bytes(), 0);
    }
}

#[test]
fn aggregates_of_readings_match_the_reference() {
    let mut nonempty_count = 0;
    for seed in 0..48 {
        let mut generator = Generator::new(seed / 3);
        let contexts =
            create_contexts(&mut generator, if seed % 8 == 1 { 9000 } else { 400 }, seed);
        for _ in 0..8 {
            nonempty_count +=
                usize::from(check_plan(&generate_plan(&mut generator), &contexts, seed) > 0);
        }
        assert_eq!(contexts[0].resources.memory.get_used_bytes(), 0);
    }
    assert!(nonempty_count > 250, "only {nonempty_count} plans returned rows");
}
