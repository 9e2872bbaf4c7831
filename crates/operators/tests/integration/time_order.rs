//! Operators that use the time order give the rows of the general ones, on every layout, and also
//! when they are abandoned halfway.

use std::sync::Arc;

use cutwise_algebra::{
    AggregateCall, AggregateFunction, ColumnAllocator, FrameBound, FrameUnit, JoinKey, JoinKind,
    Plan, RelationId, Scan, ScanColumn, SortKey, Window, WindowCall, WindowFrame, WindowFunction,
};
use cutwise_expression::{ColumnId, DatetimeFunction, Expr, Field, Function};
use cutwise_operators::{LocalContext, OperatorKey, OperatorProfiler, execute_local};
use cutwise_segment::{Part, PartRows, Segment, TableSnapshot};
use cutwise_types::{
    Batch, DataType, Interval, NodeId, NodeSet, Numeric, SqlState, TableId, Value,
};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::create_context;
use crate::reference::Row;
use crate::spilling::MemoryStorage;

const MINUTE: i64 = 60_000_000;
/// The time, two keys and three measures.
const COLUMN_TYPES: [DataType; 6] = {
    use DataType::*;
    [Timestamp, BigInt, Text, Numeric(Some((12, 2))), Double, Numeric(None)]
};

struct Generator {
    rng: ChaCha8Rng,
    allocator: ColumnAllocator,
}

fn create_minutes(count: i64) -> Expr {
    Expr::literal(Value::Interval(Interval::from_length(count * MINUTE, false)), DataType::Interval)
}

fn shift_time(time: Expr, minutes: i64) -> Expr {
    match minutes {
        0 => time,
        _ => Expr::call(Function::Add, vec![time, create_minutes(minutes)], DataType::Timestamp),
    }
}

fn list_columns(plan: &Plan) -> Vec<Expr> {
    plan.get_fields().iter().map(Field::to_expr).collect()
}

impl Generator {
    fn new(seed: u64) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            allocator: ColumnAllocator::start_at(ColumnId(0)),
        }
    }

    fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.rng).unwrap().clone()
    }

    /// Returns rows in the order of their arrival.
    fn generate_rows(&mut self, row_count: i64) -> Vec<Row> {
        let (key_count, rows_per_time) =
            (self.choose_item(&[1, 4, 30]), self.choose_item(&[1, 3, 40]));
        let [late_share, null_share, unusual_share] =
            [(); 3].map(|()| self.choose_item(&[0.0, 0.0, 0.005, 0.1]));
        let rng = &mut self.rng;
        let generate_row = |index: i64| {
            let delay = if rng.random_bool(late_share) { rng.random_range(0..60) } else { 0 };
            let [key, amount] =
                [rng.random_range(0..key_count + index / 100), rng.random_range(-9..9)];
            let mut row = vec![
                Value::Integer((index / rows_per_time - delay) * MINUTE),
                Value::Integer(key * 1_000_003),
                format!("state{}", key % 3 + index / 150).into(),
                Value::Numeric(Numeric::new(amount * 25, 2)),
                Value::Float(amount as f64 / 10.0),
                Value::Numeric(Numeric::new(amount, 1)),
            ];
            if rng.random_bool(unusual_share) {
                row[4] = Value::Float(
                    *[-0.0, 1e300, 1e-200, f64::NAN, f64::INFINITY].choose(rng).unwrap(),
                );
                row[5] = Value::Numeric(
                    [Numeric::new(amount * 10, 2), Numeric::new(i64::MAX, 1)]
                        .choose(rng)
                        .unwrap()
                        .clone(),
                );
            }
            if rng.random_bool(unusual_share / 5.0) {
                // A delay marks NULL with this word.
                row[1] = Value::Integer(i64::MIN + 0x5d3a_91c7);
            }
            if rng.random_bool(unusual_share / 20.0) {
                row[0] = Value::Integer(if rng.random() { i64::MIN } else { i64::MAX });
            }
            row.iter_mut()
                .filter(|_| rng.random_bool(null_share))
                .for_each(|value| *value = Value::Null);
            row
        };
        (0..row_count).map(generate_row).collect()
    }

    /// Some parts are sorted, and some rows are deleted. An update also appends its row to the table.
    fn generate_snapshot(&mut self, row_count: i64, part_length: usize) -> Arc<TableSnapshot> {
        let (mut rows, mut snapshot) = (self.generate_rows(row_count), TableSnapshot::default());
        if self.rng.random_bool(0.05) {
            rows.shuffle(&mut self.rng);
        }
        let mut updated_rows = Vec::new();
        for rows in rows.chunks_mut(part_length) {
            if self.rng.random() {
                rows.sort_by(|left, right| left[0].compare(&right[0]));
            }
            let deleted_share = self.choose_item(&[0.0, 0.0, 0.0, 0.05, 1.0]);
            let deleted = Vec::from_iter(
                (0..rows.len() as u32).filter(|_| self.rng.random_bool(deleted_share)),
            );
            updated_rows.extend(deleted.first().map(|&row| rows[row as usize].clone()));
            let batch = Batch::from_rows(COLUMN_TYPES.len(), rows);
            let rows = match self.rng.random_bool(0.8) {
                true => PartRows::Segment(Segment::open(Segment::encode(&batch)).unwrap()),
                false => PartRows::Memory(batch),
            };
            let deleted = (!deleted.is_empty()).then(|| Arc::new(deleted.into_iter().collect()));
            snapshot.parts.push(Part { first_row_id: snapshot.next_row_id(), rows, deleted });
        }
        if !updated_rows.is_empty() {
            let rows = PartRows::Memory(Batch::from_rows(COLUMN_TYPES.len(), &updated_rows));
            snapshot.parts.push(Part { first_row_id: snapshot.next_row_id(), rows, deleted: None });
        }
        Arc::new(snapshot)
    }

    fn generate_scan(&mut self, table: u32) -> Plan {
        let fields = COLUMN_TYPES.map(|data_type| self.allocator.allocate_field(data_type));
        let columns = (0..).map(ScanColumn::Stored).zip(fields).collect();
        Plan::Scan(Scan { table: TableId(table), columns, homes: NodeSet::single(NodeId(0)) })
    }

    fn generate_condition(&mut self, columns: &[Expr]) -> Expr {
        let (column, value) = match self.rng.random() {
            true => (&columns[0], Value::Integer(self.rng.random_range(0..100) * MINUTE)),
            false => {
                (&columns[3], Value::Numeric(Numeric::new(self.rng.random_range(-200..200), 2)))
            }
        };
        let comparison = self.choose_item(&[Function::Less, Function::GreaterOrEqual]);
        Expr::predicate(
            comparison,
            vec![column.clone(), Expr::literal(value, column.get_type().clone())],
        )
    }

    /// The first columns of the result have the types of a scan.
    fn generate_input(&mut self, depth: u32) -> Plan {
        if depth == 0 {
            let table = self.rng.random_range(0..2);
            return self.generate_scan(table);
        }
        let input = self.generate_input(depth - 1);
        let (columns, fields) = (list_columns(&input), input.get_fields());
        match self.rng.random_range(0..7) {
            0 => input.filter(self.generate_condition(&columns)),
            1 => {
                let mut outputs = Vec::from_iter(
                    columns.into_iter().map(|column| (self.allocator.allocate_id(), column)),
                );
                outputs[0].1 = self.generate_bucket(outputs[0].1.clone());
                if self.rng.random_bool(0.3) {
                    // The first hour is on January 30, and the others on January 31.
                    let time = shift_time(outputs[0].1.clone(), 30 * 1440 - 60);
                    let shift = Value::Interval(Interval { months: 1, days: -59, microseconds: 0 });
                    let operands = vec![time, Expr::literal(shift, DataType::Interval)];
                    outputs[0].1 = Expr::call(Function::Add, operands, DataType::Timestamp);
                }
                input.project(outputs)
            }
            2 => {
                let mut other = self.generate_input(0);
                if self.rng.random() {
                    let key = SortKey {
                        expr: list_columns(&other).remove(3),
                        is_descending: false,
                        nulls_first: false,
                    };
                    other = other.sort(vec![key], 0, Some(20));
                }
                let input = input.select_fields(fields[..COLUMN_TYPES.len()].to_vec());
                let fields =
                    COLUMN_TYPES.map(|data_type| self.allocator.allocate_field(data_type)).to_vec();
                Plan::UnionAll { inputs: vec![input, other], fields }
            }
            3 => {
                let field = self.allocator.allocate_field(DataType::BigInt);
                let keys = self.choose_item(&[&[][..], &[0, 2_000_006], &[0, 0]]);
                let rows = keys.iter().map(|&key| vec![Value::Integer(key)]).collect();
                let key = JoinKey {
                    left: columns[1].clone(),
                    right: field.to_expr(),
                    nulls_equal: self.rng.random(),
                };
                let kind = self.choose_item(&[
                    JoinKind::Inner,
                    JoinKind::Left,
                    JoinKind::Semi,
                    JoinKind::Anti,
                ]);
                input.join(kind, Plan::Values { fields: vec![field], rows }, vec![key], None)
            }
            4 => {
                let keys = [
                    self.generate_bucket(columns[0].clone()),
                    columns[1].clone(),
                    columns[2].clone(),
                ];
                let calls = columns[3..6].iter().map(|column| {
                    AggregateCall::new(
                        AggregateFunction::Max,
                        vec![column.clone()],
                        column.get_type().clone(),
                    )
                });
                let calls = calls.map(|call| (self.allocator.allocate_id(), call)).collect();
                input.aggregate(keys.map(|key| (self.allocator.allocate_id(), key)).to_vec(), calls)
            }
            5 => self.add_window(input),
            _ => input,
        }
    }

    fn generate_bucket(&mut self, time: Expr) -> Expr {
        let origin = Expr::literal(Value::Integer(0), DataType::Timestamp);
        match self.rng.random_range(0..4) {
            0 => {
                let arguments = vec![create_minutes(self.choose_item(&[2, 7])), time, origin];
                Expr::call(
                    Function::Datetime(DatetimeFunction::DateBin),
                    arguments,
                    DataType::Timestamp,
                )
            }
            1 => shift_time(time, -3),
            _ => time,
        }
    }

    fn generate_aggregate_call(&mut self, columns: &[Expr]) -> AggregateCall {
        use AggregateFunction::{Count, Max, Min, Sum};
        let argument = self.choose_item(&columns[..COLUMN_TYPES.len()]);
        let call = match (
            self.choose_item(&[Count, Sum, Sum, Sum, Min, Max]),
            argument.get_type().clone(),
        ) {
            (Sum, DataType::Double) if self.rng.random() => {
                let factors = vec![argument.clone(), argument];
                let square = Expr::call(Function::Multiply, factors, DataType::ExactFloat);
                AggregateCall::new(Sum, vec![square], DataType::ExactFloat)
            }
            (Sum, DataType::Double) => {
                AggregateCall::new(Sum, vec![argument], DataType::ExactFloat)
            }
            (Sum, DataType::BigInt | DataType::Numeric(_)) => {
                AggregateCall::new(Sum, vec![argument], DataType::Numeric(None))
            }
            (Sum, _) => AggregateCall::count_rows(),
            (Count, _) => AggregateCall::new(Count, vec![argument], DataType::BigInt),
            (function, data_type) => AggregateCall::new(function, vec![argument], data_type),
        };
        AggregateCall {
            filter: self.rng.random_bool(0.2).then(|| self.generate_condition(columns)),
            ..call
        }
    }

    fn generate_keys(&mut self, columns: &[Expr]) -> Vec<Expr> {
        let indexes = self.choose_item(&[&[][..], &[1], &[1], &[2], &[1, 2]]);
        indexes.iter().map(|&index| columns[index].clone()).collect()
    }

    fn generate_frame(&mut self, key: &SortKey, has_one_key: bool) -> WindowFrame {
        let (first, length) =
            (self.rng.random_range(-9..3), self.choose_item(&[0, 1, 2, 3, 6, 7, 8, 20, 2100]));
        let (unit, mut bounds) = match self.rng.random_range(0..6) {
            0 => (FrameUnit::Range, [FrameBound::Unbounded, FrameBound::CurrentRow]),
            1 => (FrameUnit::Rows, [FrameBound::Unbounded, FrameBound::Offset(first)]),
            2 | 3 if has_one_key => (
                FrameUnit::Range,
                [
                    FrameBound::KeyValue(shift_time(key.expr.clone(), -3 * length)),
                    match self.rng.random() {
                        true => FrameBound::CurrentRow,
                        false => FrameBound::KeyValue(shift_time(key.expr.clone(), first / 2)),
                    },
                ],
            ),
            _ => {
                return WindowFrame {
                    unit: FrameUnit::Rows,
                    start: FrameBound::Offset(first - (length - 8).max(0)),
                    end: FrameBound::Offset(first + length.min(8)),
                };
            }
        };
        if key.is_descending {
            bounds.reverse();
        }
        let [start, end] = bounds;
        WindowFrame { unit, start, end }
    }

    fn add_window(&mut self, input: Plan) -> Plan {
        use WindowFunction::{Aggregate, DenseRank, Lag, Lead, Rank, RowNumber};
        let (columns, is_descending) = (list_columns(&input), self.rng.random_bool(0.25));
        let nulls_first = is_descending != self.rng.random_bool(0.1);
        let mut order_by = vec![SortKey { expr: columns[0].clone(), is_descending, nulls_first }];
        let second_key = SortKey {
            expr: columns[3].clone(),
            is_descending: self.rng.random(),
            nulls_first: self.rng.random(),
        };
        let mut tie_breakers = Vec::new();
        match self.rng.random_range(0..5) {
            0 => order_by.push(second_key),
            1 => tie_breakers.push(second_key),
            _ => {}
        }
        let mut calls = Vec::new();
        for _ in 0..self.rng.random_range(1..3) {
            let call = match self.rng.random_range(0..5) {
                0 => WindowCall::rank_rows(self.choose_item(&[RowNumber, Rank, DenseRank])),
                1 | 2 => {
                    let value = self.choose_item(&columns);
                    let data_type = value.get_type().clone();
                    let default = if self.rng.random() {
                        value.clone()
                    } else {
                        Expr::null(data_type.clone())
                    };
                    let arguments =
                        vec![value, Expr::bigint(self.choose_item(&[-2, 0, 1, 1, 3])), default];
                    WindowCall {
                        arguments,
                        data_type,
                        ..WindowCall::rank_rows(self.choose_item(&[Lag, Lag, Lead]))
                    }
                }
                _ => {
                    let (call, frame) = (
                        self.generate_aggregate_call(&columns),
                        self.generate_frame(&order_by[0], order_by.len() == 1),
                    );
                    WindowCall {
                        data_type: call.data_type.clone(),
                        function: Aggregate(Box::new(call)),
                        arguments: Vec::new(),
                        frame,
                    }
                }
            };
            // An average also counts the values of its sum.
            if let Aggregate(sum) = &call.function
                && sum.function == AggregateFunction::Sum
                && self.rng.random()
            {
                let (function, data_type) = (AggregateFunction::Count, DataType::BigInt);
                let count =
                    AggregateCall { function, data_type: data_type.clone(), ..*sum.clone() };
                let count =
                    WindowCall { function: Aggregate(Box::new(count)), data_type, ..call.clone() };
                calls.push((self.allocator.allocate_id(), count));
            }
            calls.push((self.allocator.allocate_id(), call));
        }
        let partition_by = self.generate_keys(&columns);
        Plan::Window(Box::new(Window { input, partition_by, order_by, tie_breakers, calls }))
    }

    /// Adds a window whose partitions are within time buckets.
    fn add_bucket_window(&mut self, input: Plan) -> Plan {
        use WindowFunction::{Aggregate, DenseRank, Rank, RowNumber};
        let columns = list_columns(&input);
        let Plan::Window(mut window) = self.add_window(input) else { unreachable!() };
        let index = self.rng.random_range(0..=window.partition_by.len());
        window.partition_by.insert(index, self.generate_bucket(columns[0].clone()));
        let id = self.allocator.allocate_id();
        match self.rng.random_range(0..4) {
            0 => return Plan::Window(window),
            1 => {
                let call = match self.rng.random() {
                    true => AggregateCall::count_rows(),
                    false => self.generate_aggregate_call(&columns),
                };
                let (start, end) = (FrameBound::Unbounded, FrameBound::Unbounded);
                let frame = WindowFrame { unit: FrameUnit::Rows, start, end };
                let (data_type, function) = (call.data_type.clone(), Aggregate(Box::new(call)));
                window.calls =
                    vec![(id, WindowCall { function, arguments: Vec::new(), frame, data_type })];
                return Plan::Window(window);
            }
            _ => {}
        }
        window.order_by = vec![SortKey::ascending(self.choose_item(&columns[..4]))];
        window.calls =
            vec![(id, WindowCall::rank_rows(self.choose_item(&[RowNumber, Rank, DenseRank])))];
        let operands = vec![Expr::column(id, DataType::BigInt), Expr::bigint(1)];
        let comparison = self.choose_item(&[Function::LessOrEqual, Function::Greater]);
        Plan::Window(window).filter(Expr::predicate(comparison, operands))
    }

    fn select_first_rows(&mut self, input: Plan) -> Plan {
        use WindowFunction::{DenseRank, Rank, RowNumber};
        let (columns, id) = (list_columns(&input), self.allocator.allocate_id());
        let key = SortKey {
            expr: columns[0].clone(),
            is_descending: self.rng.random(),
            nulls_first: self.rng.random(),
        };
        let calls =
            vec![(id, WindowCall::rank_rows(self.choose_item(&[RowNumber, Rank, DenseRank])))];
        let (partition_by, limit) = (self.generate_keys(&columns), self.rng.random_range(1..4));
        let window =
            Window { input, partition_by, order_by: vec![key], tie_breakers: Vec::new(), calls };
        let operands = vec![Expr::column(id, DataType::BigInt), Expr::bigint(limit)];
        Plan::Window(Box::new(window)).filter(Expr::predicate(Function::LessOrEqual, operands))
    }

    fn add_aggregate(&mut self, input: Plan) -> Plan {
        let columns = list_columns(&input);
        let mut keys = self.generate_keys(&columns);
        keys.insert(
            self.rng.random_range(0..=keys.len()),
            self.generate_bucket(columns[0].clone()),
        );
        let mut calls = Vec::from_iter(
            (0..self.rng.random_range(0..3)).map(|_| self.generate_aggregate_call(&columns)),
        );
        for call in calls.iter_mut().filter(|call| !call.arguments.is_empty()) {
            call.is_distinct = self.rng.random_bool(0.1);
        }
        let keys = keys.into_iter().map(|key| (self.allocator.allocate_id(), key)).collect();
        input.aggregate(
            keys,
            calls.into_iter().map(|call| (self.allocator.allocate_id(), call)).collect(),
        )
    }

    /// Filters `window` on its input and on its last result, and may aggregate some of its columns.
    fn add_selection(&mut self, window: Plan) -> Plan {
        let (columns, mut fields, mut plan) = (list_columns(&window), window.get_fields(), window);
        for _ in 0..self.rng.random_range(1..4) {
            let tested =
                self.choose_item(&[&columns[1], &columns[2], &columns[columns.len() - 1]]).clone();
            plan = plan.filter(match self.rng.random() {
                true => self.generate_condition(&columns),
                false => Expr::predicate(Function::IsNotNull, vec![tested]),
            });
        }
        if self.rng.random() {
            // SQL rounds an exact sum before anything groups by it.
            let result = columns.last().cloned().map(|result| match result.get_type() {
                DataType::ExactFloat => result.cast_to(DataType::Double),
                _ => result,
            });
            let keys = self.generate_keys(&columns).into_iter().chain(result);
            let keys = keys.map(|key| (self.allocator.allocate_id(), key)).collect();
            return plan.aggregate(
                keys,
                vec![(self.allocator.allocate_id(), self.generate_aggregate_call(&columns))],
            );
        }
        fields.retain(|_| self.rng.random_bool(0.7));
        plan.select_fields(fields)
    }

    fn select_duplicates(&mut self, input: Plan) -> Plan {
        let (Plan::Aggregate(mut aggregate), id) =
            (self.add_aggregate(input), self.allocator.allocate_id())
        else {
            unreachable!()
        };
        aggregate.calls.push((id, AggregateCall::count_rows()));
        let comparison = self.choose_item(&[Function::Greater, Function::Greater, Function::Equal]);
        let operands =
            vec![Expr::column(id, DataType::BigInt), Expr::bigint(self.rng.random_range(0..3))];
        Plan::Aggregate(aggregate).filter(Expr::predicate(comparison, operands))
    }

    /// Joins `probes` with the periods from each row of `history` to its neighbour.
    fn add_period_join(&mut self, probes: Plan, history: Plan) -> Plan {
        use Function::{Greater, GreaterOrEqual, IsNull, Less, LessOrEqual};
        use JoinKind::{Anti, Inner, Left, Semi};
        let (probe_columns, columns) = (list_columns(&probes), list_columns(&history));
        let (key_index, time) = (self.rng.random_range(1..3), columns[0].clone());
        let order = SortKey {
            expr: time.clone(),
            is_descending: self.rng.random(),
            nulls_first: self.rng.random(),
        };
        let function = self.choose_item(&[WindowFunction::Lag, WindowFunction::Lead]);
        let mut comparisons =
            [[Less, LessOrEqual], [Greater, GreaterOrEqual]].map(|pair| self.choose_item(&pair));
        if (function == WindowFunction::Lag) != order.is_descending {
            comparisons.reverse();
        }
        let neighbour = self.allocator.allocate_field(DataType::Timestamp);
        let call = WindowCall {
            arguments: vec![time.clone()],
            data_type: DataType::Timestamp,
            ..WindowCall::rank_rows(function)
        };
        let mut periods = Plan::Window(Box::new(Window {
            input: history,
            partition_by: vec![columns[key_index].clone()],
            order_by: vec![order],
            tie_breakers: Vec::new(),
            calls: vec![(neighbour.id, call)],
        }));
        if self.rng.random() {
            periods = periods.filter(self.generate_condition(&columns));
        }
        let bound = shift_time(probe_columns[0].clone(), self.rng.random_range(-1..2));
        let mut end_tests =
            vec![Expr::predicate(comparisons[1], vec![neighbour.to_expr(), bound.clone()])];
        end_tests.extend(
            self.rng.random_bool(0.9).then(|| Expr::predicate(IsNull, vec![neighbour.to_expr()])),
        );
        let residual = Expr::join_conjuncts([
            Expr::predicate(comparisons[0], vec![time, bound]),
            Expr::join_disjuncts(end_tests),
        ]);
        let mut sides = [(probes, &probe_columns[key_index]), (periods, &columns[key_index])];
        sides.rotate_left(usize::from(self.rng.random_bool(0.3)));
        let [(left, left_key), (right, right_key)] = sides;
        let key = JoinKey {
            left: left_key.clone(),
            right: right_key.clone(),
            nulls_equal: self.rng.random_bool(0.1),
        };
        let join = left.join(
            self.choose_item(&[Inner, Inner, Left, Semi, Anti]),
            right,
            vec![key],
            Some(residual),
        );
        let mut fields = join.get_fields();
        fields.retain(|field| field.id != neighbour.id || self.rng.random_bool(0.1));
        join.project(cutwise_algebra::pass_fields(fields))
    }

    fn add_join(&mut self, left: Plan, right: Plan) -> Plan {
        use Function::{Greater, GreaterOrEqual, Less, LessOrEqual};
        use JoinKind::{Anti, Inner, Left, Mark, Semi, Single};
        let mut columns = [list_columns(&left), list_columns(&right)];
        let mut keys = Vec::from_iter(
            self.choose_item(&[&[1][..], &[1], &[1, 2], &[]]).iter().map(|&index| JoinKey {
                left: columns[0][index].clone(),
                right: columns[1][index].clone(),
                nulls_equal: self.rng.random_bool(0.3),
            }),
        );
        let (mut conjuncts, first) = (Vec::new(), self.rng.random_range(-5..5));
        if self.rng.random() {
            let [left, right] = [
                shift_time(columns[0][0].clone(), first),
                self.generate_bucket(columns[1][0].clone()),
            ];
            keys.push(JoinKey { left, right, nulls_equal: self.rng.random_bool(0.1) });
        } else {
            columns.shuffle(&mut self.rng);
            let last = first + self.rng.random_range(-1..4);
            for (comparisons, shift) in
                [([Greater, GreaterOrEqual], first), ([Less, LessOrEqual], last)]
            {
                let operands =
                    vec![columns[0][0].clone(), shift_time(columns[1][0].clone(), shift)];
                conjuncts.push(Expr::predicate(self.choose_item(&comparisons), operands));
            }
        }
        if self.rng.random_bool(0.4) {
            conjuncts
                .push(Expr::predicate(Less, vec![columns[0][3].clone(), columns[1][3].clone()]));
        }
        let kinds =
            [Inner, Inner, Inner, Left, Semi, Anti, Single, Mark(self.allocator.allocate_id())];
        let residual = (!conjuncts.is_empty()).then(|| Expr::join_conjuncts(conjuncts));
        left.join(self.choose_item(&kinds), right, keys, residual)
    }

    /// Returns the nearest matches of each row of `left`, with and without a barrier above the join.
    fn add_as_of_join(&mut self, left: Plan, right: Plan) -> [Plan; 2] {
        use Function::{Greater, GreaterOrEqual, Less, LessOrEqual};
        let (columns, matches) = (list_columns(&left), list_columns(&right));
        let bounds = (0..self.rng.random_range(1..4)).map(|index| {
            let column = if index == 0 { 0 } else { self.choose_item(&[0, 3, 5]) };
            let bound = if column == 0 {
                shift_time(columns[0].clone(), -9 * index)
            } else {
                columns[column].clone()
            };
            Expr::predicate(
                self.choose_item(&[Greater, GreaterOrEqual, Less, LessOrEqual]),
                vec![matches[column].clone(), bound],
            )
        });
        let residual = Some(Expr::join_conjuncts(bounds.collect::<Vec<_>>()));
        let key = JoinKey {
            left: columns[1].clone(),
            right: matches[1].clone(),
            nulls_equal: self.rng.random(),
        };
        let join = match self.rng.random_range(0..3) {
            0 => right.join(JoinKind::Inner, left, Vec::new(), residual),
            choice => {
                left.join([JoinKind::Inner, JoinKind::Left][choice - 1], right, vec![key], residual)
            }
        };
        let partition_by = vec![
            columns[0].clone(),
            self.choose_item(&[&columns[1], &matches[1], &matches[2]]).clone(),
        ];
        let key = SortKey {
            expr: self.choose_item(&[&matches[0], &matches[0], &matches[3]]).clone(),
            is_descending: self.rng.random(),
            nulls_first: self.rng.random(),
        };
        let (ids, limit) =
            ([(); 3].map(|()| self.allocator.allocate_id()), self.rng.random_range(0..4));
        let function = self.choose_item(&[
            WindowFunction::RowNumber,
            WindowFunction::Rank,
            WindowFunction::DenseRank,
        ]);
        [join.clone(), join.filter(Expr::boolean(true))].map(|input| {
            if limit == 0 {
                let function =
                    if key.is_descending { AggregateFunction::Max } else { AggregateFunction::Min };
                let call = AggregateCall::new(
                    function,
                    vec![key.expr.clone()],
                    key.expr.get_type().clone(),
                );
                return input.aggregate(
                    ids.into_iter().zip(partition_by.clone()).collect(),
                    vec![(ids[2], call)],
                );
            }
            let (partition_by, calls) =
                (partition_by.clone(), vec![(ids[2], WindowCall::rank_rows(function.clone()))]);
            let window = Window {
                input,
                partition_by,
                order_by: vec![key.clone()],
                tie_breakers: Vec::new(),
                calls,
            };
            let operands = vec![Expr::column(ids[2], DataType::BigInt), Expr::bigint(limit)];
            Plan::Window(Box::new(window)).filter(Expr::predicate(LessOrEqual, operands))
        })
    }

    fn generate_plan(&mut self, allows_joins: bool) -> Plan {
        let depth = self.rng.random_range(0..3);
        let input = self.generate_input(depth);
        match self.rng.random_range(0..4 + u32::from(allows_joins) * 2) {
            0 if self.rng.random_bool(0.4) => self.add_bucket_window(input),
            0 => self.add_window(input),
            1 => {
                let window = match self.rng.random_bool(0.2) {
                    true => self.add_bucket_window(input),
                    false => self.add_window(input),
                };
                self.add_selection(window)
            }
            2 if self.rng.random() => self.select_duplicates(input),
            2 => self.add_aggregate(input),
            3 => self.select_first_rows(input),
            _ => {
                let right = self.generate_input(depth.min(1));
                self.add_join(input, right)
            }
        }
    }
}

/// Returns the rows in an order that also tells representations apart.
fn run_plan(plan: &Plan, context: &LocalContext) -> Result<Vec<Vec<u8>>, SqlState> {
    let rows = execute_local(plan, context).map_err(|error| error.state)?.batch.to_rows();
    let mut rows = Vec::from_iter(rows.iter().map(|row| postcard::to_io(row, Vec::new()).unwrap()));
    rows.sort_unstable();
    Ok(rows)
}

/// Returns whether the plan needs a spill file if and only if it does not use the time order.
fn check_plan(plan: &Plan, general: &LocalContext, rng: &mut ChaCha8Rng, seed: u64) -> bool {
    let expected = run_plan(plan, general);
    let limits = general.resources.limits;
    let row_count = general.tables[&TableId(0)].count_live_rows() as usize;
    let spilling = limits.force_spilling(rng.random_range(3..9) + row_count / 100);
    let mut context = general.clone();
    for limits in [
        limits.force_time_order(usize::MAX),
        spilling.force_time_order(rng.random_range(0..=row_count / 3)),
    ] {
        context.resources.limits = limits;
        context.resources.spill_storage = MemoryStorage::create(usize::MAX);
        assert!(
            run_plan(plan, &context) == expected,
            "seed {seed}: differs with {limits:?}:\n{plan}"
        );
    }
    context.resources.spill_storage = MemoryStorage::create(0);
    [spilling, spilling.force_time_order(usize::MAX)].map(|limits| {
        context.resources.limits = limits;
        let actual = run_plan(plan, &context);
        assert!(
            actual == expected || actual == Err(SqlState::DISK_FULL),
            "seed {seed}: differs:\n{plan}"
        );
        actual.is_ok()
    }) == [false, true]
}

/// Returns the plans for which [`check_plan`] returned true.
fn check_seed(seed: u64, row_count: i64, part_length: usize, plan_count: usize) -> Vec<Plan> {
    let (mut generator, mut context) = (Generator::new(seed), create_context());
    for table in 0..2 {
        context.tables.insert(TableId(table), generator.generate_snapshot(row_count, part_length));
    }
    let mut plans =
        Vec::from_iter((0..plan_count).map(|_| generator.generate_plan(row_count < 1000)));
    plans.retain(|plan| check_plan(plan, &context, &mut generator.rng, seed));
    assert_eq!(context.resources.memory.get_used_bytes(), 0);
    plans
}

#[test]
fn plans_over_many_small_parts_match_the_general_operators() {
    let seed_count =
        std::env::var("CUTWISE_SEED_COUNT").map_or(140, |count| count.parse().unwrap());
    let plans = Vec::from_iter(
        (0..seed_count).flat_map(|seed| check_seed(seed, 240, 5 + seed as usize % 40, 8)),
    );
    for operator in ["Window", "Aggregate", "Join"] {
        let count =
            plans.iter().filter(|plan| plan.describe_operator().starts_with(operator)).count();
        assert!(
            count > 50,
            "the time order spared only {count} plans of a {operator} from spilling"
        );
    }
}

#[test]
fn plans_over_parts_of_several_blocks_match_the_general_operators() {
    let count: usize = (0..3).map(|seed| check_seed(seed, 14_000, 9000, 5).len()).sum();
    assert!(count > 3, "the time order spared only {count} plans from spilling");
}

#[test]
fn a_join_with_periods_needs_only_the_nearest_rows() {
    let mut reduced_count = 0;
    for seed in 0..200 {
        let (mut generator, mut context) = (Generator::new(seed), create_context());
        let (row_count, part_length) =
            if seed % 40 == 0 { (14_000, 9000) } else { (240, 5 + seed as usize % 40) };
        for table in 0..2 {
            context
                .tables
                .insert(TableId(table), generator.generate_snapshot(row_count, part_length));
        }
        let probes = generator.generate_scan(1);
        let order = list_columns(&probes).into_iter().cycle().skip(3).take(COLUMN_TYPES.len());
        let probes =
            probes.sort(order.map(SortKey::ascending).collect(), seed, Some(1 + seed % 12));
        let history = generator.generate_input((seed % 3) as u32);
        let plan = generator.add_period_join(probes, history);
        check_plan(&plan, &context, &mut generator.rng, seed);
        let profiler = Arc::new(OperatorProfiler::default());
        context.profiler = Some(profiler.clone());
        context.resources.limits = context.resources.limits.force_time_order(usize::MAX);
        let _ = run_plan(&plan, &context);
        let Plan::Project { input, .. } = &plan else { unreachable!() };
        let Plan::Join(join) = &**input else { unreachable!() };
        let probes = if matches!(join.left, Plan::Sort { .. }) { &join.left } else { &join.right };
        // The reduction replaces the probes by a relation with this id.
        let reference = OperatorKey::new(&Plan::Reference {
            id: RelationId(1 << 30),
            fields: probes.get_fields(),
        });
        reduced_count +=
            usize::from(profiler.take_profiles().iter().any(|(key, _)| *key == reference));
    }
    assert!(reduced_count > 60, "only {reduced_count} joins read the nearest rows");
}

#[test]
fn an_as_of_join_keeps_every_row_that_its_consumer_reads() {
    for seed in 0..300 {
        let (mut generator, mut context) = (Generator::new(seed), create_context());
        for table in 0..2 {
            context.tables.insert(TableId(table), generator.generate_snapshot(60, 25));
        }
        let [left, right] = [0, 1].map(|table| generator.generate_scan(table));
        let [plan, barrier_plan] = generator.add_as_of_join(left, right);
        let expected = run_plan(&barrier_plan, &context);
        if seed % 3 == 0 {
            context.resources.limits = context.resources.limits.force_spilling(5);
            context.resources.spill_storage = MemoryStorage::create(usize::MAX);
        }
        assert!(run_plan(&plan, &context) == expected, "seed {seed}: differs:\n{plan}");
    }
}

/// Returns a context in which table 1 has a few rows like those of table 0.
fn create_probed_history(generator: &mut Generator, seed: u64) -> LocalContext {
    let (row_count, part_length) =
        if seed.is_multiple_of(25) { (14_000, 9000) } else { (240, 5 + seed as usize % 40) };
    let mut context = create_context();
    context.tables.insert(TableId(0), generator.generate_snapshot(row_count, part_length));
    let mut rows = generator.generate_rows(row_count);
    rows.shuffle(&mut generator.rng);
    let rows =
        PartRows::Memory(Batch::from_rows(COLUMN_TYPES.len(), &rows[..1 + seed as usize % 9]));
    let parts = vec![Part { first_row_id: 0, rows, deleted: None }];
    context.tables.insert(TableId(1), Arc::new(TableSnapshot { parts }));
    context
}

#[test]
fn searches_by_key_and_time_match_a_join_of_all_rows() {
    use Function::{Coalesce, Greater, GreaterOrEqual, IsNull, Less, LessOrEqual};
    for seed in 0..400 {
        let mut generator = Generator::new(seed);
        let mut context = create_probed_history(&mut generator, seed);
        let [history, probes] = [0, 1].map(|table| generator.generate_scan(table));
        let (columns, probe_columns) = (list_columns(&history), list_columns(&probes));
        let (key_index, bound) = (generator.rng.random_range(1..3), probe_columns[0].clone());
        let default = Expr::literal(
            Value::Integer(generator.choose_item(&[i64::MIN, 0, i64::MAX])),
            DataType::Timestamp,
        );
        let time = match generator.rng.random() {
            true => Expr::call(Coalesce, vec![columns[0].clone(), default], DataType::Timestamp),
            false if seed % 2 == 0 => generator.generate_bucket(columns[0].clone()),
            false => columns[0].clone(),
        };
        let [upper, lower] = [([Less, LessOrEqual], 2), ([Greater, GreaterOrEqual], -3)].map(
            |(comparisons, shift)| {
                Expr::predicate(
                    generator.choose_item(&comparisons),
                    vec![time.clone(), shift_time(bound.clone(), shift)],
                )
            },
        );
        let residual = match seed % 8 {
            0 => Expr::join_disjuncts([
                Expr::predicate(IsNull, vec![time.clone()]),
                Expr::join_conjuncts([upper, lower]),
            ]),
            1 | 5 => upper,
            3 | 7 => lower,
            _ => Expr::join_conjuncts([upper, lower]),
        };
        let key = JoinKey {
            left: columns[key_index].clone(),
            right: probe_columns[key_index].clone(),
            nulls_equal: generator.rng.random(),
        };
        let kind = if seed % 2 == 0 {
            generator.choose_item(&[JoinKind::Inner, JoinKind::Semi, JoinKind::Anti])
        } else {
            JoinKind::Inner
        };
        let mut plan = history.join(kind, probes, vec![key], Some(residual));
        if seed % 2 == 1 {
            let partition_by = generator
                .choose_item(&[&probe_columns[..2], &probe_columns[..0], &columns[1..2]])
                .to_vec();
            let is_descending = (seed % 4 == 1) == generator.rng.random_bool(0.9);
            let order_by = vec![SortKey { is_descending, ..SortKey::ascending(time) }];
            let (id, function) = (
                generator.allocator.allocate_id(),
                generator.choose_item(&[WindowFunction::Rank, WindowFunction::DenseRank]),
            );
            let window = Window {
                input: plan,
                partition_by,
                order_by,
                tie_breakers: Vec::new(),
                calls: vec![(id, WindowCall::rank_rows(function))],
            };
            let operands = vec![
                Expr::column(id, DataType::BigInt),
                Expr::bigint(generator.rng.random_range(1..6)),
            ];
            plan = Plan::Window(Box::new(window)).filter(Expr::predicate(LessOrEqual, operands));
        }
        let (expected, limits) = (run_plan(&plan, &context), context.resources.limits);
        let forced_limits = limits.force_fusion(1 << 16);
        for limits in [
            forced_limits,
            forced_limits.force_time_order(usize::MAX),
            forced_limits.force_spilling(20).force_time_order(30),
        ] {
            (context.resources.limits, context.resources.spill_storage) =
                (limits, MemoryStorage::create(usize::MAX));
            assert!(
                run_plan(&plan, &context) == expected,
                "seed {seed}: differs with {limits:?}:\n{plan}"
            );
        }
    }
}

#[test]
fn a_percentile_of_durations_is_the_duration_of_the_percentile() {
    let mut result_count = 0;
    for seed in 0..40 {
        let (mut generator, mut context) = (Generator::new(seed), create_context());
        context.tables.insert(TableId(0), generator.generate_snapshot(240, 50));
        if seed % 4 == 0 {
            context.resources.limits = context.resources.limits.force_spilling(4);
            context.resources.spill_storage = MemoryStorage::create(usize::MAX);
        }
        let (scan, ids) =
            (generator.generate_scan(0), [(); 2].map(|()| generator.allocator.allocate_id()));
        let columns = list_columns(&scan);
        let start = Expr::literal(Value::Integer(-1430 * MINUTE), DataType::Timestamp);
        let subtract_start =
            |time| Expr::call(Function::Subtract, vec![time, start.clone()], DataType::Interval);
        let select_percentile = |value: Expr| {
            let fraction = Expr::literal(Value::Float(seed as f64 / 40.0), DataType::Double);
            let call = AggregateCall::new(
                AggregateFunction::PercentileDisc,
                vec![fraction],
                value.get_type().clone(),
            );
            let call = AggregateCall { order_by: vec![SortKey::ascending(value)], ..call };
            scan.clone().aggregate(vec![(ids[0], columns[1].clone())], vec![(ids[1], call)])
        };
        let (key, time) =
            (Expr::column(ids[0], DataType::BigInt), Expr::column(ids[1], DataType::Timestamp));
        let durations = select_percentile(columns[0].clone())
            .project(vec![(ids[0], key), (ids[1], subtract_start(time))]);
        // An infinite time has no duration.
        if let Ok(actual) =
            run_plan(&select_percentile(subtract_start(columns[0].clone())), &context)
        {
            assert!(Ok(actual) == run_plan(&durations, &context), "seed {seed}");
            result_count += 1;
        }
    }
    assert!(result_count > 25, "only {result_count} plans had no error");
}
