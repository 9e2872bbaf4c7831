//! A row-at-a-time interpreter that follows the definition of each operator, for comparison.

use std::cmp::Ordering;

use cutwise_algebra::{
    AggregateCall, AggregateFunction, FrameBound, FrameUnit, Join, JoinKind, Plan, Scan,
    ScanColumn, SortKey, Window, WindowCall, WindowFunction,
};
use cutwise_expression::{Expr, Field, evaluate_constant};
use cutwise_operators::LocalContext;
use cutwise_types::{DataType, ExactFloat, Numeric, Result, SqlState, Value, compare_rows};

pub type Row = Vec<Value>;

fn evaluate_row(expr: &Expr, fields: &[Field], row: &[Value]) -> Value {
    let find_index = |id| fields.iter().position(|field| field.id == id).unwrap();
    if let Some(id) = expr.as_column() {
        return row[find_index(id)].clone();
    }
    let to_literal = |id| {
        Some(Expr::literal(row[find_index(id)].clone(), fields[find_index(id)].data_type.clone()))
    };
    evaluate_constant(&expr.clone().substitute_columns(&to_literal)).unwrap()
}

fn is_satisfied(predicate: Option<&Expr>, fields: &[Field], row: &[Value]) -> bool {
    predicate.is_none_or(|predicate| evaluate_row(predicate, fields, row) == Value::Boolean(true))
}

fn compare_values(key: &SortKey, left: &Value, right: &Value) -> Ordering {
    let is_reversed =
        if left.is_null() || right.is_null() { key.nulls_first } else { key.is_descending };
    if is_reversed { right.compare(left) } else { left.compare(right) }
}

fn compare_by_keys(keys: &[SortKey], fields: &[Field], left: &Row, right: &Row) -> Ordering {
    let compare = |key: &SortKey| {
        compare_values(
            key,
            &evaluate_row(&key.expr, fields, left),
            &evaluate_row(&key.expr, fields, right),
        )
    };
    keys.iter().map(compare).fold(Ordering::Equal, Ordering::then)
}

fn sort_by_keys(rows: &mut [Row], keys: &[SortKey], fields: &[Field]) {
    rows.sort_by(|left, right| {
        compare_by_keys(keys, fields, left, right).then_with(|| compare_rows(left, right))
    });
}

fn group_rows(rows: Vec<Row>, keys: &[&Expr], fields: &[Field]) -> Vec<(Row, Vec<Row>)> {
    let get_key =
        |row: &Row| keys.iter().map(|key| evaluate_row(key, fields, row)).collect::<Row>();
    let mut keyed: Vec<(Row, Row)> = rows.into_iter().map(|row| (get_key(&row), row)).collect();
    keyed.sort_by(|left, right| compare_rows(&left.0, &right.0));
    let groups = keyed.chunk_by(|left, right| compare_rows(&left.0, &right.0).is_eq());
    groups
        .map(|group| (group[0].0.clone(), group.iter().map(|entry| entry.1.clone()).collect()))
        .collect()
}

pub fn interpret_plan(plan: &Plan, context: &LocalContext) -> Result<Vec<Row>, SqlState> {
    let children = plan.list_children();
    let mut inputs = children.iter().map(|child| interpret_plan(child, context));
    let mut rows = inputs.next().transpose()?.unwrap_or_default();
    let fields = children.first().map(|child| child.get_fields()).unwrap_or_default();
    Ok(match plan {
        Plan::Scan(scan) => scan_rows(scan, context),
        Plan::Filter { predicate, .. } => {
            rows.into_iter().filter(|row| is_satisfied(Some(predicate), &fields, row)).collect()
        }
        Plan::Project { columns, .. } => (rows.iter())
            .map(|row| columns.iter().map(|(_, expr)| evaluate_row(expr, &fields, row)).collect())
            .collect(),
        Plan::Join(join) => join_rows(join, &rows, &inputs.next().unwrap()?)?,
        Plan::Aggregate(aggregate) => {
            let keys: Vec<&Expr> = aggregate.group_by.iter().map(|(_, key)| key).collect();
            let groups = if keys.is_empty() {
                vec![(Vec::new(), rows)]
            } else {
                group_rows(rows, &keys, &fields)
            };
            let finish_group = |(key, rows): (Row, Vec<Row>)| {
                let results = aggregate
                    .calls
                    .iter()
                    .map(|(_, call)| aggregate_rows(call, &fields, rows.clone()));
                key.into_iter().chain(results).collect()
            };
            groups.into_iter().map(finish_group).collect()
        }
        Plan::Window(window) => {
            group_rows(rows, &window.partition_by.iter().collect::<Vec<_>>(), &fields)
                .into_iter()
                .flat_map(|(_, rows)| extend_partition(window, &fields, rows))
                .collect()
        }
        Plan::Sort { keys, offset, limit, .. } => {
            sort_by_keys(&mut rows, keys, &fields);
            rows.into_iter()
                .skip(*offset as usize)
                .take(limit.unwrap_or(u64::MAX) as usize)
                .collect()
        }
        _ => panic!("the reference lacks {}", plan.describe_operator()),
    })
}

fn scan_rows(scan: &Scan, context: &LocalContext) -> Vec<Row> {
    let get_index = |(column, _): &(ScanColumn, Field)| match column {
        ScanColumn::Stored(index) => *index,
        _ => panic!("the reference reads only stored columns"),
    };
    let columns: Vec<usize> = scan.columns.iter().map(get_index).collect();
    let parts = context.tables[&scan.table].parts.iter();
    parts
        .flat_map(|part| part.read_live(&columns, 0..part.row_count()).unwrap().to_rows())
        .collect()
}

fn join_rows(join: &Join, left_rows: &[Row], right_rows: &[Row]) -> Result<Vec<Row>, SqlState> {
    let (left_fields, right_fields) = (join.left.get_fields(), join.right.get_fields());
    let fields = [left_fields.as_slice(), &right_fields].concat();
    let is_match = |left: &Row, right: &Row| {
        join.keys.iter().all(|key| {
            let value = evaluate_row(&key.left, &left_fields, left);
            (key.nulls_equal || !value.is_null())
                && value.compare(&evaluate_row(&key.right, &right_fields, right)).is_eq()
        }) && is_satisfied(join.residual.as_ref(), &fields, &[left.as_slice(), right].concat())
    };
    let mut output = Vec::new();
    for left in left_rows {
        let matches: Vec<&Row> = right_rows.iter().filter(|right| is_match(left, right)).collect();
        let mut emit = |suffix: &[Value]| output.push([left, suffix].concat());
        match (join.kind, matches.len()) {
            (JoinKind::Single, 2..) => return Err(SqlState::CARDINALITY_VIOLATION),
            (JoinKind::Semi, 1..) | (JoinKind::Anti, 0) => emit(&[]),
            (JoinKind::Semi | JoinKind::Anti, _) => {}
            (JoinKind::Mark(_), count) => emit(&[Value::Boolean(count > 0)]),
            (JoinKind::Left | JoinKind::Full | JoinKind::Single, 0) => {
                emit(&vec![Value::Null; right_fields.len()])
            }
            _ => matches.into_iter().for_each(|right| emit(right)),
        }
    }
    if join.kind == JoinKind::Full {
        let unmatched =
            right_rows.iter().filter(|right| !left_rows.iter().any(|left| is_match(left, right)));
        output.extend(
            unmatched.map(|right| [vec![Value::Null; left_fields.len()], right.clone()].concat()),
        );
    }
    Ok(output)
}

fn aggregate_rows(call: &AggregateCall, fields: &[Field], mut rows: Vec<Row>) -> Value {
    rows.retain(|row| is_satisfied(call.filter.as_ref(), fields, row));
    let argument = call.order_by.first().map(|key| &key.expr).or(call.arguments.first());
    let get_value = |row: &Row| {
        argument.map_or(Value::Integer(1), |argument| evaluate_row(argument, fields, row))
    };
    let mut values: Vec<Value> = rows.iter().map(get_value).collect();
    values.retain(|value| !value.is_null() || call.function == AggregateFunction::ArrayAgg);
    values.sort_by(|left, right| {
        call.order_by.first().map_or(left.compare(right), |key| compare_values(key, left, right))
    });
    if call.is_distinct {
        values.dedup_by(|left, right| left.compare(right).is_eq());
    }
    match call.function {
        AggregateFunction::Count => Value::Integer(values.len() as i64),
        _ if values.is_empty() => Value::Null,
        AggregateFunction::Sum if call.data_type == DataType::ExactFloat => {
            Value::ExactFloat(values.iter().fold(ExactFloat::NEGATIVE_ZERO, |sum, value| {
                &sum + &value
                    .as_exact_float()
                    .cloned()
                    .unwrap_or_else(|| value.as_float().unwrap().into())
            }))
        }
        AggregateFunction::Sum if call.data_type == DataType::Interval => {
            let terms = values.into_iter().map(|value| Expr::literal(value, DataType::Interval));
            let add = |sum, term| {
                let call = Expr::call(
                    cutwise_expression::Function::Add,
                    vec![sum, term],
                    DataType::Interval,
                );
                Expr::literal(evaluate_constant(&call).unwrap(), DataType::Interval)
            };
            evaluate_constant(&terms.reduce(add).unwrap()).unwrap()
        }
        AggregateFunction::Sum if call.data_type == DataType::BigInt => {
            Value::Integer(values.iter().filter_map(Value::as_integer).sum())
        }
        AggregateFunction::Sum => {
            Value::Numeric(values.iter().fold(Numeric::from(0), |sum, value| {
                &sum + &value
                    .as_numeric()
                    .cloned()
                    .unwrap_or_else(|| value.as_integer().unwrap().into())
            }))
        }
        AggregateFunction::Min => values[0].clone(),
        AggregateFunction::Max => values[values.len() - 1].clone(),
        AggregateFunction::ArrayAgg => Value::Array(values.into()),
        AggregateFunction::PercentileDisc => {
            let fraction = evaluate_constant(&call.arguments[0]).unwrap().as_float().unwrap();
            values[((fraction * values.len() as f64).ceil() as usize).max(1) - 1].clone()
        }
        AggregateFunction::PercentileCont => {
            let fraction = evaluate_constant(&call.arguments[0]).unwrap().as_float().unwrap();
            let position = fraction * (values.len() - 1) as f64;
            let [lower, upper] = [position, position.ceil()]
                .map(|position| values[position as usize].as_float().unwrap());
            Value::Float(if position.fract() == 0.0 {
                lower
            } else {
                lower + position.fract() * (upper - lower)
            })
        }
        AggregateFunction::Mode => {
            let runs = values.chunk_by(|left, right| left.compare(right).is_eq());
            runs.rev().max_by_key(|run| run.len()).unwrap()[0].clone()
        }
        function => panic!("the reference lacks {function:?}"),
    }
}

fn extend_partition(window: &Window, fields: &[Field], mut rows: Vec<Row>) -> Vec<Row> {
    sort_by_keys(&mut rows, &window.order_by, fields);
    let peer_groups =
        rows.chunk_by(|left, right| compare_by_keys(&window.order_by, fields, left, right).is_eq());
    let groups: Vec<i64> =
        (0..).zip(peer_groups).flat_map(|(index, peers)| vec![index; peers.len()]).collect();
    let compute_call = |call: &WindowCall, current: usize| {
        let compare_to_bound = |other: usize, bound: &FrameBound| {
            let get_position = |row: usize| {
                if call.frame.unit == FrameUnit::Rows { row as i64 } else { groups[row] }
            };
            let distance = get_position(other) - get_position(current);
            match bound {
                FrameBound::Unbounded => Ordering::Equal,
                FrameBound::CurrentRow => distance.cmp(&0),
                FrameBound::Offset(offset) => distance.cmp(offset),
                FrameBound::KeyValue(expr) => {
                    let key = &window.order_by[0];
                    compare_values(
                        key,
                        &evaluate_row(&key.expr, fields, &rows[other]),
                        &evaluate_row(expr, fields, &rows[current]),
                    )
                }
            }
        };
        let frame = (0..rows.len()).filter(|&row| {
            compare_to_bound(row, &call.frame.start).is_ge()
                && compare_to_bound(row, &call.frame.end).is_le()
        });
        let get_argument = |row: Option<usize>| {
            row.map_or(Value::Null, |row| evaluate_row(&call.arguments[0], fields, &rows[row]))
        };
        match &call.function {
            WindowFunction::Aggregate(call) => {
                aggregate_rows(call, fields, frame.map(|row| rows[row].clone()).collect())
            }
            WindowFunction::RowNumber => Value::Integer(current as i64 + 1),
            WindowFunction::Rank => {
                Value::Integer(groups.partition_point(|&group| group < groups[current]) as i64 + 1)
            }
            WindowFunction::DenseRank => Value::Integer(groups[current] + 1),
            WindowFunction::Lag => get_argument(current.checked_sub(1)),
            WindowFunction::FirstValue => get_argument(frame.min()),
            WindowFunction::LastValue => get_argument(frame.max()),
            function => panic!("the reference lacks {function:?}"),
        }
    };
    let extend_row = |(index, row): (usize, &Row)| {
        row.iter()
            .cloned()
            .chain(window.calls.iter().map(|(_, call)| compute_call(call, index)))
            .collect()
    };
    rows.iter().enumerate().map(extend_row).collect()
}
