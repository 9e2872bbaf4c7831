//! Seeded random tables and plans.

use std::sync::Arc;

use cutwise_algebra::{
    AggregateCall, AggregateFunction, ColumnAllocator, FrameBound, FrameUnit, JoinKey, JoinKind,
    Plan, Scan, ScanColumn, SortKey, Window, WindowCall, WindowFrame, WindowFunction,
};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_segment::{Part, PartRows, Segment, TableSnapshot};
use cutwise_types::{
    Batch, DataType, MICROSECONDS_PER_DAY, NodeId, NodeSet, Numeric, TableId, Value,
};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::reference::Row;

pub const COLUMN_TYPES: [DataType; 7] = {
    use DataType::*;
    [Timestamp, BigInt, Text, Double, Numeric(None), Numeric(Some((12, 2))), Boolean]
};

pub struct Generator {
    pub rng: ChaCha8Rng,
    allocator: ColumnAllocator,
    /// The share of NULLs, and of values that leave the fast paths.
    unusual_share: f64,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let unusual_share = [0.0, 0.0002, 0.05, 0.3][seed as usize % 4];
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            allocator: ColumnAllocator::start_at(ColumnId(0)),
            unusual_share,
        }
    }

    fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.rng).unwrap().clone()
    }

    fn generate_value(&mut self, data_type: &DataType) -> Value {
        let small: i64 = self.rng.random_range(-3..6);
        let is_unusual = self.rng.random_bool(self.unusual_share);
        match data_type {
            _ if self.rng.random_bool(self.unusual_share) => Value::Null,
            DataType::Timestamp => {
                Value::Integer(self.rng.random_range(-12..24) * MICROSECONDS_PER_DAY / 4)
            }
            DataType::BigInt if is_unusual => {
                Value::Integer(self.choose_item(&[i64::MIN, i64::MAX, 1 << 40, 999]))
            }
            DataType::BigInt | DataType::Date => Value::Integer(small),
            DataType::Text => format!("key{small}").into(),
            DataType::Double if is_unusual => Value::Float(self.choose_item(&[
                -0.0,
                -0.0,
                1e300,
                -1e300,
                5e-324,
                3e7,
                1e-17,
                f64::INFINITY,
                f64::NAN,
            ])),
            DataType::Double => Value::Float(small as f64 / 10.0),
            DataType::Numeric(None) if is_unusual => Value::Numeric(self.choose_item(&[
                Numeric::new(small, 0),
                Numeric::new(small * 1000, 3),
                Numeric::new(i128::MAX, 1),
                Numeric::new(i64::MAX, 1),
            ])),
            DataType::Numeric(None) => Value::Numeric(Numeric::new(small * 5, 1)),
            DataType::Numeric(_) => Value::Numeric(Numeric::new(small * 25, 2)),
            DataType::Boolean => Value::Boolean(small > 0),
            _ => Value::Null,
        }
    }

    pub fn generate_rows(&mut self, row_count: usize) -> Vec<Row> {
        (0..row_count)
            .map(|_| COLUMN_TYPES.iter().map(|data_type| self.generate_value(data_type)).collect())
            .collect()
    }

    /// Stores `rows` in segments and memory parts, among rows that are marked as deleted.
    pub fn generate_snapshot(&mut self, rows: &[Row]) -> Arc<TableSnapshot> {
        let mut snapshot = TableSnapshot::default();
        for part_rows in rows.chunks(rows.len() / self.rng.random_range(1..4) + 1) {
            let deleted_count = self.choose_item(&[0, 0, 5]);
            let start = self.rng.random_range(0..=part_rows.len());
            let mut stored_rows = part_rows.to_vec();
            stored_rows.splice(start..start, self.generate_rows(deleted_count));
            let batch = Batch::from_rows(COLUMN_TYPES.len(), &stored_rows);
            let rows = match self.rng.random_bool(0.8) {
                true => PartRows::Segment(Segment::open(Segment::encode(&batch)).unwrap()),
                false => PartRows::Memory(batch),
            };
            let deleted = (deleted_count > 0)
                .then(|| Arc::new((start as u32..).take(deleted_count).collect()));
            snapshot.parts.push(Part { first_row_id: snapshot.next_row_id(), rows, deleted });
        }
        Arc::new(snapshot)
    }

    pub fn generate_scan(&mut self, table: TableId) -> Plan {
        let fields = COLUMN_TYPES.map(|data_type| self.allocator.allocate_field(data_type));
        let columns = (0..).map(ScanColumn::Stored).zip(fields).collect();
        Plan::Scan(Scan { table, columns, homes: NodeSet::single(NodeId(0)) })
    }

    fn generate_operand(&mut self, fields: &[Field]) -> Expr {
        let column = self.choose_item(fields).to_expr();
        match column.get_type() {
            DataType::Timestamp if self.rng.random() => column.cast_to(DataType::Date),
            DataType::BigInt if self.rng.random_bool(0.2) => {
                column.cast_to(DataType::Numeric(None))
            }
            _ => column,
        }
    }

    fn generate_comparison(&mut self) -> Function {
        use Function::*;
        self.choose_item(&[Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual])
    }

    pub fn generate_predicate(&mut self, fields: &[Field]) -> Expr {
        let operand = self.generate_operand(fields);
        let literals = [(); 2].map(|()| {
            Expr::literal(self.generate_value(operand.get_type()), operand.get_type().clone())
        });
        let [first, second] = literals;
        let (function, arguments) = match self.rng.random_range(0..12) {
            0 | 1 => (
                self.choose_item(&[Function::And, Function::Or]),
                vec![self.generate_predicate(fields), self.generate_predicate(fields)],
            ),
            2 => (Function::Not, vec![self.generate_predicate(fields)]),
            3 => (self.choose_item(&[Function::IsNull, Function::IsNotNull]), vec![operand]),
            4 => (Function::InList, vec![operand, first, second]),
            5 => (self.generate_comparison(), vec![first, operand]),
            _ => (self.generate_comparison(), vec![operand, first]),
        };
        Expr::predicate(function, arguments)
    }

    pub fn add_filters(&mut self, mut plan: Plan) -> Plan {
        for _ in 0..self.rng.random_range(0..3) {
            let predicate = self.generate_predicate(&plan.get_fields());
            plan = plan.filter(predicate);
        }
        plan
    }

    fn generate_sort_keys(&mut self, fields: &[Field], count: usize) -> Vec<SortKey> {
        let generate_key = |_| SortKey {
            expr: self.generate_operand(fields),
            is_descending: self.rng.random(),
            nulls_first: self.rng.random(),
        };
        (0..count).map(generate_key).collect()
    }

    pub fn add_sort(&mut self, plan: Plan) -> Plan {
        let key_count = self.rng.random_range(1..3);
        let keys = self.generate_sort_keys(&plan.get_fields(), key_count);
        plan.sort(
            keys,
            self.choose_item(&[0, 0, 3]),
            self.choose_item(&[None, Some(0), Some(1), Some(20), Some(20)]),
        )
    }

    fn generate_mergeable_call(&mut self, fields: &[Field]) -> AggregateCall {
        use AggregateFunction::{Count, Max, Min, Sum};
        let argument = self.generate_operand(fields);
        let (function, data_type) =
            match (self.choose_item(&[Count, Sum, Sum, Sum, Min, Max]), argument.get_type()) {
                (Sum, DataType::Double) => (Sum, DataType::ExactFloat),
                (Sum, DataType::BigInt | DataType::Numeric(_)) => (Sum, DataType::Numeric(None)),
                (Sum, _) => return AggregateCall::count_rows(),
                (Count, _) => (Count, DataType::BigInt),
                (function, data_type) => (function, data_type.clone()),
            };
        let filter = self.rng.random_bool(0.2).then(|| self.generate_predicate(fields));
        AggregateCall { filter, ..AggregateCall::new(function, vec![argument], data_type) }
    }

    fn generate_call(&mut self, fields: &[Field]) -> AggregateCall {
        let order_by = self.generate_sort_keys(fields, 1);
        let (value, data_type) = (order_by[0].expr.clone(), order_by[0].expr.get_type().clone());
        let fraction =
            Expr::literal(Value::Float(self.choose_item(&[0.0, 0.5, 0.9, 1.0])), DataType::Double);
        let call = match self.rng.random_range(0..30) {
            0 => AggregateCall::new(AggregateFunction::ArrayAgg, vec![value], data_type.to_array()),
            1 => AggregateCall::new(AggregateFunction::PercentileDisc, vec![fraction], data_type),
            2 => AggregateCall::new(AggregateFunction::Mode, Vec::new(), data_type),
            choice => {
                let call = self.generate_mergeable_call(fields);
                return AggregateCall {
                    is_distinct: choice < 6 && !call.arguments.is_empty(),
                    ..call
                };
            }
        };
        AggregateCall { order_by, ..call }
    }

    pub fn add_aggregate(&mut self, plan: Plan) -> Plan {
        let fields = plan.get_fields();
        let key_count = self.rng.random_range(0..4);
        let keys = (0..key_count)
            .map(|_| (self.allocator.allocate_id(), self.generate_operand(&fields)))
            .collect();
        plan.aggregate(
            keys,
            (0..2).map(|_| (self.allocator.allocate_id(), self.generate_call(&fields))).collect(),
        )
    }

    /// Returns operands of one type from both sides, if it finds any.
    fn generate_operand_pair(&mut self, left: &Plan, right: &Plan) -> Option<(Expr, Expr)> {
        let (left_fields, right_fields) = (left.get_fields(), right.get_fields());
        (0..40)
            .map(|_| (self.generate_operand(&left_fields), self.generate_operand(&right_fields)))
            .find(|(left, right)| {
                left.get_type().strip_modifiers() == right.get_type().strip_modifiers()
            })
    }

    /// A `Single` join is generated only at the root, where its error cannot be skipped.
    pub fn add_join(&mut self, left: Plan, right: Plan, is_root: bool) -> Plan {
        use JoinKind::*;
        let kinds = [
            Inner,
            Inner,
            Left,
            Full,
            Semi,
            Anti,
            Mark(self.allocator.allocate_id()),
            if is_root { Single } else { Semi },
        ];
        let mut keys = Vec::new();
        for _ in 0..self.choose_item(&[0, 1, 1, 1, 2, 3]) {
            let pair = self.generate_operand_pair(&left, &right);
            keys.extend(pair.map(|(left, right)| JoinKey {
                left,
                right,
                nulls_equal: self.rng.random_bool(0.2),
            }));
        }
        let pair = self.generate_operand_pair(&left, &right).filter(|_| self.rng.random_bool(0.4));
        let residual = pair
            .map(|(left, right)| Expr::predicate(self.generate_comparison(), vec![left, right]));
        Plan::Join(Box::new(cutwise_algebra::Join {
            kind: self.choose_item(&kinds),
            left,
            right,
            keys,
            residual,
        }))
    }

    fn generate_frame_bound(&mut self, unit: FrameUnit, order_by: &[SortKey]) -> FrameBound {
        let offset = self.rng.random_range(-3..4);
        match (self.rng.random_range(0..4), unit, order_by) {
            (0, ..) => FrameBound::Unbounded,
            (2.., FrameUnit::Rows | FrameUnit::Groups, _) => FrameBound::Offset(offset),
            (_, FrameUnit::Range, [key]) if matches!(key.expr.get_type(), DataType::Numeric(_)) => {
                let offset = Expr::literal(
                    Value::Numeric(Numeric::new(offset * 25, 2)),
                    DataType::Numeric(None),
                );
                FrameBound::KeyValue(Expr::call(
                    Function::Add,
                    vec![key.expr.clone(), offset],
                    DataType::Numeric(None),
                ))
            }
            _ => FrameBound::CurrentRow,
        }
    }

    pub fn add_window(&mut self, input: Plan) -> Plan {
        use WindowFunction::*;
        let fields = input.get_fields();
        let key_count = self.choose_item(&[0, 1, 1, 1, 2]);
        let order_by = self.generate_sort_keys(&fields, key_count);
        let unit = self.choose_item(&[FrameUnit::Rows, FrameUnit::Range, FrameUnit::Groups]);
        let [start, end] = [(); 2].map(|()| self.generate_frame_bound(unit, &order_by));
        let (argument, aggregate) =
            (self.generate_operand(&fields), self.generate_mergeable_call(&fields));
        let (data_type, function, arguments) = match self.rng.random_range(0..4) {
            0 => (DataType::BigInt, self.choose_item(&[RowNumber, Rank, DenseRank]), Vec::new()),
            1 => (
                argument.get_type().clone(),
                self.choose_item(&[Lag, FirstValue, LastValue]),
                vec![argument],
            ),
            _ => (aggregate.data_type.clone(), Aggregate(Box::new(aggregate)), Vec::new()),
        };
        let call =
            WindowCall { function, arguments, frame: WindowFrame { unit, start, end }, data_type };
        let partition_by =
            (0..self.rng.random_range(0..2)).map(|_| self.generate_operand(&fields)).collect();
        Plan::Window(Box::new(Window {
            input,
            partition_by,
            order_by,
            tie_breakers: Vec::new(),
            calls: vec![(self.allocator.allocate_id(), call)],
        }))
    }

    pub fn generate_plan(&mut self, depth: u32, is_root: bool) -> Plan {
        if depth == 0 {
            let table = TableId(self.rng.random_range(0..2));
            return self.generate_scan(table);
        }
        let input = self.generate_plan(depth - 1, false);
        match self.rng.random_range(0..6) {
            0 => self.add_filters(input),
            1 => self.add_sort(input),
            2 => self.add_aggregate(input),
            3 if depth == 1 => self.add_window(input),
            _ => {
                let other = self.generate_plan(0, false);
                let other = self.add_filters(other);
                if self.rng.random() {
                    self.add_join(input, other, is_root)
                } else {
                    self.add_join(other, input, is_root)
                }
            }
        }
    }
}
