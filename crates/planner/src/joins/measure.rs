//! Semiring values of the rows of a join block.
//!
//! A measure is a sum (`Count`, `Sum`, `Min` or `Max`) over the joined rows of a product (`*` or `+`)
//! of factors. Because the product distributes over the sum, the factors of any set of atoms can be
//! multiplied and summed before the other atoms join. NULL is the zero of every semiring.

use cutwise_algebra::{AggregateCall, AggregateFunction};
use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_types::DataType;
use itertools::Itertools;

use crate::hypergraph::AtomSet;
use crate::planner::Planner;

#[derive(Clone, Debug, PartialEq)]
pub struct Measure {
    /// The semiring's sum.
    pub function: AggregateFunction,
    /// The semiring's product.
    pub operator: Function,
    pub factors: Vec<Factor>,
    /// For `Min` and `Max`: the type of the whole product.
    pub data_type: DataType,
    /// Whether an operand that is not finite raises an error, on which the executor runs the query
    /// without eager aggregation: `inf * (2 - 1)` is `inf`, but `inf * 2 - inf * 1` is NaN.
    pub checks_operands: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Factor {
    pub expr: Expr,
    /// Whether `expr` is a predicate, which stands for one if it is true and for zero otherwise.
    pub is_filter: bool,
    /// The factor is multiplied in as soon as these atoms are joined.
    pub atoms: AtomSet,
    /// Whether the factor is zero on the NULLs of an unmatched row of an outer join.
    pub rejects_nulls: bool,
}

/// The product of the factors that a sub-plan covers, as expressions over its output.
#[derive(Clone, Debug, Default)]
pub struct Product {
    pub filters: Vec<Expr>,
    /// Empty for one. For `Min` and `Max` there may be several values, of which the final product
    /// takes the best: a negative factor turns the least value into the greatest.
    pub values: Vec<Expr>,
}

/// The distinct calls of one `Aggregate` operator.
pub struct CallList<'a> {
    planner: &'a Planner<'a>,
    pub calls: Vec<(ColumnId, AggregateCall)>,
}

/// Applies `operator` without rounding or overflow.
pub fn combine_exactly(operator: Function, left: Expr, right: Expr) -> Expr {
    let arguments = [left, right];
    if arguments.iter().any(|argument| get_sum_type(argument.get_type()) == DataType::ExactFloat) {
        return Expr::call(operator, arguments.into(), DataType::ExactFloat);
    }
    let widen = |argument: Expr| {
        if argument.get_type().is_integer() {
            argument.cast_to(DataType::Numeric(None))
        } else {
            argument
        }
    };
    Expr::call(operator, arguments.map(widen).into(), DataType::Numeric(None))
}

/// Returns a type in which no partial sum of `argument_type` overflows.
pub fn get_sum_type(argument_type: &DataType) -> DataType {
    match argument_type {
        DataType::SmallInt | DataType::Integer => DataType::BigInt,
        DataType::Real | DataType::Double | DataType::ExactFloat => DataType::ExactFloat,
        DataType::Interval => DataType::Interval,
        _ => DataType::Numeric(None),
    }
}

/// Returns the literal `value` in the type of `count`.
pub fn create_count_literal(value: i64, count: &Expr) -> Expr {
    let literal = Expr::bigint(value).cast_to(count.get_type().clone());
    cutwise_expression::fold_constants(literal.clone()).unwrap_or(literal)
}

pub fn create_positive_test(count: Expr) -> Expr {
    let zero = create_count_literal(0, &count);
    Expr::predicate(Function::Greater, vec![count, zero])
}

pub fn coalesce_count(count: Expr, default: i64) -> Expr {
    let (default, data_type) = (create_count_literal(default, &count), count.get_type().clone());
    Expr::call(Function::Coalesce, vec![count, default], data_type)
}

impl<'a> CallList<'a> {
    pub fn new(planner: &'a Planner<'a>) -> Self {
        Self { planner, calls: Vec::new() }
    }

    /// Returns the column that has the result of `call`.
    pub fn add_call(&mut self, call: AggregateCall) -> Expr {
        if let Some((id, _)) = self.calls.iter().find(|(_, existing)| *existing == call) {
            return Expr::column(*id, call.data_type);
        }
        let field = self.planner.allocate_field(call.data_type.clone());
        self.calls.push((field.id, call));
        field.to_expr()
    }

    fn add_filtered_call(
        &mut self,
        function: AggregateFunction,
        argument: Option<Expr>,
        filters: &[Expr],
    ) -> Expr {
        let data_type = match (function, &argument) {
            (AggregateFunction::Sum, Some(argument)) => get_sum_type(argument.get_type()),
            (_, Some(argument)) => argument.get_type().clone(),
            (_, None) => DataType::BigInt,
        };
        let filter = (!filters.is_empty()).then(|| Expr::join_conjuncts(filters.to_vec()));
        self.add_call(AggregateCall {
            filter,
            ..AggregateCall::new(function, argument.into_iter().collect(), data_type)
        })
    }
}

impl Measure {
    pub fn is_idempotent(&self) -> bool {
        self.function.is_idempotent()
    }

    pub fn multiply(&self, product: &mut Product, other: &Product) {
        product.filters.extend_from_slice(&other.filters);
        self.multiply_values(product, &other.values);
    }

    pub fn multiply_factor(&self, product: &mut Product, factor: &Factor) {
        if factor.is_filter {
            product.filters.push(factor.expr.clone());
        } else {
            self.multiply_values(product, std::slice::from_ref(&factor.expr));
        }
    }

    fn multiply_values(&self, product: &mut Product, values: &[Expr]) {
        if product.values.is_empty() || values.is_empty() {
            product.values.extend_from_slice(values);
            return;
        }
        let check_operand = |operand: &Expr| {
            let data_type = operand.get_type().clone();
            let can_be_infinite = get_sum_type(&data_type) == DataType::ExactFloat
                || operand.can_be_infinite_numeric()
                    && self.factors.iter().any(|factor| factor.expr.can_be_infinite_numeric());
            let needs_check = self.checks_operands && can_be_infinite;
            if needs_check {
                Expr::call(Function::CheckFinite, vec![operand.clone()], data_type)
            } else {
                operand.clone()
            }
        };
        let combine = |(left, right): (&Expr, &Expr)| {
            let [left, right] = [left, right].map(check_operand);
            if self.is_idempotent() && self.data_type.is_float() {
                // Rounding is monotonic, so the rounded operator distributes over `Min` and `Max`.
                Expr::call(self.operator, vec![left, right], self.data_type.clone())
            } else {
                combine_exactly(self.operator, left, right)
            }
        };
        product.values = product.values.iter().cartesian_product(values).map(combine).collect();
    }

    /// Adds the calls that sum `product` over a group, and returns the sum. `is_complete` tells
    /// that only filters remain to be multiplied in.
    pub fn sum_product(
        &self,
        product: &Product,
        is_complete: bool,
        calls: &mut CallList,
    ) -> Product {
        let Product { filters, values } = product;
        if values.is_empty() {
            if self.is_idempotent() && filters.is_empty() {
                return Product::default();
            }
            let count = calls.add_filtered_call(AggregateFunction::Count, None, filters);
            // Outside a count, a group without rows must give NULL instead of 0.
            let may_be_empty = !filters.is_empty() && self.function != AggregateFunction::Count;
            return Product {
                filters: may_be_empty
                    .then(|| create_positive_test(count.clone()))
                    .into_iter()
                    .collect(),
                values: (!self.is_idempotent()).then_some(count).into_iter().collect(),
            };
        }
        if !self.is_idempotent() {
            let sum =
                calls.add_filtered_call(AggregateFunction::Sum, values.first().cloned(), filters);
            return Product { filters: Vec::new(), values: vec![sum] };
        }
        // The opposite bound of an integer finds the overflow that evaluating every row would raise.
        let needs_both_bounds =
            !is_complete && (self.operator == Function::Multiply || self.data_type.is_integer());
        let bounds = [
            (AggregateFunction::Min, Function::Least),
            (AggregateFunction::Max, Function::Greatest),
        ];
        let add_bound = |(function, selector)| {
            let narrow = |value: &Expr| {
                if is_complete {
                    value.clone().cast_to(self.data_type.clone())
                } else {
                    value.clone()
                }
            };
            let mut values = values.iter().map(narrow).collect_vec();
            let data_type = values[0].get_type().clone();
            let argument = if values.len() > 1 {
                Expr::call(selector, values, data_type)
            } else {
                values.remove(0)
            };
            calls.add_filtered_call(function, Some(argument), filters)
        };
        let bounds =
            bounds.into_iter().filter(|bound| needs_both_bounds || bound.0 == self.function);
        Product { filters: Vec::new(), values: bounds.map(add_bound).collect() }
    }
}
