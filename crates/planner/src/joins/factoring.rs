//! Expresses an aggregate call over a join as measures whose factors each need few atoms.

use cutwise_algebra::{AggregateCall, AggregateFunction};
use cutwise_expression::{Expr, Function};
use cutwise_types::DataType;
use itertools::Itertools;

use crate::hypergraph::AtomSet;
use crate::joins::block::Block;
use crate::joins::measure::{Factor, Measure, coalesce_count, combine_exactly};

/// An argument that expands to more terms or factors than this stays one factor.
const MAX_OPERAND_COUNT: usize = 8;

/// A product of `values` over the rows that satisfy `filters`.
#[derive(Clone, Default)]
struct Term {
    filters: Vec<Expr>,
    values: Vec<Expr>,
}

/// An aggregate call as the sum of some measures.
pub struct FactoredCall {
    measure_indexes: Vec<usize>,
    function: AggregateFunction,
    data_type: DataType,
}

impl FactoredCall {
    /// Computes the call from the total of each measure.
    pub fn build_result(&self, totals: &[Expr]) -> Expr {
        let add_ignoring_nulls = |left: Expr, right: Expr| {
            let sum = combine_exactly(Function::Add, left.clone(), right.clone());
            let data_type = sum.get_type().clone();
            let arguments = [sum, left, right].map(|argument| argument.cast_to(data_type.clone()));
            Expr::call(Function::Coalesce, arguments.into(), data_type)
        };
        let terms = self.measure_indexes.iter().map(|&index| totals[index].clone());
        let total =
            terms.tree_reduce(add_ignoring_nulls).unwrap_or(Expr::null(self.data_type.clone()));
        let may_be_null_count =
            self.function == AggregateFunction::Count && *total.get_type() != DataType::BigInt;
        if may_be_null_count { coalesce_count(total, 0) } else { total }
            .cast_to(self.data_type.clone())
    }
}

impl Term {
    fn from_filters(filters: Vec<Expr>) -> Self {
        Self { filters, values: Vec::new() }
    }

    fn from_value(value: Expr) -> Self {
        Self { filters: Vec::new(), values: vec![value] }
    }
}

fn multiply_terms(left: &[Term], right: &[Term]) -> Vec<Term> {
    let multiply = |(left, right): (&Term, &Term)| Term {
        filters: left.filters.iter().chain(&right.filters).cloned().collect(),
        values: left.values.iter().chain(&right.values).cloned().collect(),
    };
    left.iter().cartesian_product(right).map(multiply).collect()
}

fn is_exact_number(data_type: &DataType) -> bool {
    data_type.is_number() && !data_type.is_float()
}

/// Whether `expr` is `+`, `-` or `*` on numbers.
fn is_arithmetic(expr: &Expr) -> bool {
    use Function::{Add, Multiply, Negate, Subtract};
    let is_number =
        |expr: &Expr| expr.get_type().is_number() || *expr.get_type() == DataType::ExactFloat;
    matches!(expr.as_call(), Some((Add | Subtract | Multiply | Negate, arguments)) if arguments.iter().all(is_number))
}

/// Removes the outer casts that keep the numeric value.
fn strip_widening_casts(expr: &Expr) -> &Expr {
    let Some((Function::Cast, [argument])) = expr.as_call() else { return expr };
    let is_widening = match expr.get_type() {
        DataType::BigInt => argument.get_type().is_integer(),
        DataType::Numeric(None) => is_exact_number(argument.get_type()),
        DataType::Double | DataType::ExactFloat => argument.get_type().is_float(),
        _ => false,
    };
    if is_widening { strip_widening_casts(argument) } else { expr }
}

impl Block<'_> {
    /// Appends the measures of a mergeable `call` that `measures` lacks.
    pub fn factor_call(
        &mut self,
        call: &AggregateCall,
        measures: &mut Vec<Measure>,
    ) -> FactoredCall {
        let filters = call
            .filter
            .as_ref()
            .map_or(Vec::new(), |filter| self.resolve(filter).split_conjuncts());
        let argument = call.arguments.first().map(|argument| self.resolve(argument));
        let is_safe = filters.iter().chain(&argument).all(|expr| self.is_speculation_safe(expr));
        let mut add_measure = |measure: Measure| {
            measures.iter().position(|existing| *existing == measure).unwrap_or_else(|| {
                measures.push(measure);
                measures.len() - 1
            })
        };
        let mut range_checks = Vec::new();
        let call_measures = match (call.function, &argument) {
            (AggregateFunction::Min | AggregateFunction::Max, Some(argument)) => {
                vec![self.build_extreme_measure(call.function, argument, filters, is_safe)]
            }
            (AggregateFunction::Sum, Some(argument)) => {
                let mut terms = self.expand_sum(argument, &filters, &mut range_checks);
                let may_speculate = is_safe && self.planner.options.speculative_arithmetic;
                if may_speculate
                    && !range_checks.is_empty()
                    && let Some((argument, _)) = self.bound_operands(strip_widening_casts(argument))
                {
                    terms = self.expand_sum(&argument, &filters, &mut range_checks);
                    range_checks.clear();
                }
                terms
                    .into_iter()
                    .map(|term| self.build_measure(call.function, term, is_safe))
                    .collect()
            }
            _ => {
                let null_tests =
                    argument.iter().flat_map(|argument| self.list_null_tests(argument));
                let term = Term::from_filters(filters.into_iter().chain(null_tests).collect());
                vec![self.build_measure(call.function, term, is_safe)]
            }
        };
        for Term { filters, values } in range_checks {
            add_measure(self.build_extreme_measure(
                AggregateFunction::Max,
                &values[0],
                filters,
                is_safe,
            ));
        }
        FactoredCall {
            measure_indexes: call_measures.into_iter().map(add_measure).collect(),
            function: call.function,
            data_type: call.data_type.clone(),
        }
    }

    /// Unless `is_safe`, no factor is evaluated before all atoms are joined.
    fn build_measure(&mut self, function: AggregateFunction, term: Term, is_safe: bool) -> Measure {
        let checks_operands = self.planner.options.eager_aggregation && term.values.len() > 1;
        let filters = term.filters.into_iter().unique().map(|filter| (filter, true));
        let build_factor = |(expr, is_filter): (Expr, bool)| {
            let atoms =
                if is_safe { self.find_required_atoms(&expr) } else { self.get_all_atoms() };
            let rejects_nulls = if is_filter {
                expr.rejects_nulls(&|_| true)
            } else {
                expr.is_strict_in(&|_| true)
            };
            let expr = if is_safe && atoms.len() > 1 { self.localize_expr(expr) } else { expr };
            Factor { expr, is_filter, atoms, rejects_nulls }
        };
        let factors = filters
            .chain(term.values.into_iter().map(|value| (value, false)))
            .map(build_factor)
            .collect();
        Measure {
            function,
            operator: Function::Multiply,
            factors,
            data_type: DataType::Numeric(None),
            checks_operands,
        }
    }

    fn build_extreme_measure(
        &mut self,
        function: AggregateFunction,
        argument: &Expr,
        filters: Vec<Expr>,
        is_safe: bool,
    ) -> Measure {
        let data_type = argument.get_type().clone();
        let is_product = matches!(argument.as_call(), Some((Function::Multiply, _)));
        let operator = if is_product { Function::Multiply } else { Function::Add };
        let mut values = self.split_operands(argument, operator);
        // NaN is the greatest float, so it hides the greatest number, which a least product needs.
        let is_hidden_by_nan =
            is_product && data_type.is_float() && function == AggregateFunction::Min;
        if values.len() > MAX_OPERAND_COUNT || is_hidden_by_nan {
            values = vec![argument.clone()];
        }
        let mut measure = self.build_measure(function, Term { filters, values }, is_safe);
        if data_type.is_float() {
            // Rounded arithmetic is not associative: each operand waits for those before it.
            let mut prefix = AtomSet::default();
            for (index, factor) in
                measure.factors.iter_mut().filter(|factor| !factor.is_filter).enumerate()
            {
                prefix = prefix.union(factor.atoms);
                if index >= 2 {
                    factor.atoms = prefix;
                }
            }
        }
        Measure { operator, data_type, ..measure }
    }

    fn spans_atoms(&self, expr: &Expr) -> bool {
        self.find_atoms(expr).len() > 1
    }

    /// Lists the operands of a chain of `operator`. A chain of floats splits on the left only.
    fn split_operands(&self, expr: &Expr, operator: Function) -> Vec<Expr> {
        let Some((function, [left, right])) =
            expr.as_call().filter(|_| is_arithmetic(expr) && self.spans_atoms(expr))
        else {
            return vec![expr.clone()];
        };
        let is_exact = is_exact_number(expr.get_type());
        let right_operands = match function {
            _ if !is_exact
                && (left.get_type() != expr.get_type() || right.get_type() != expr.get_type()) =>
            {
                return vec![expr.clone()];
            }
            _ if function == operator && is_exact => self.split_operands(right, operator),
            _ if function == operator => vec![right.clone()],
            Function::Subtract if operator == Function::Add => {
                let data_type =
                    if is_exact { DataType::Numeric(None) } else { expr.get_type().clone() };
                vec![Expr::call(
                    Function::Negate,
                    vec![right.clone().cast_to(data_type.clone())],
                    data_type,
                )]
            }
            _ => return vec![expr.clone()],
        };
        [self.split_operands(left, operator), right_operands].concat()
    }

    /// Lists predicates that are all true exactly if `expr` is not NULL.
    fn list_null_tests(&self, expr: &Expr) -> Vec<Expr> {
        let expr = strip_widening_casts(expr);
        if is_arithmetic(expr) && self.spans_atoms(expr) {
            return expr
                .get_arguments()
                .iter()
                .flat_map(|argument| self.list_null_tests(argument))
                .collect();
        }
        if expr.as_literal().is_some_and(|value| !value.is_null()) {
            return Vec::new();
        }
        vec![Expr::predicate(Function::IsNotNull, vec![expr.clone()])]
    }

    /// Expands `expr`, on the rows that satisfy `filters`, to a sum of terms. The terms use wide
    /// arithmetic, so each integer operation that they replace is appended to `range_checks`.
    fn expand_sum(&self, expr: &Expr, filters: &[Expr], range_checks: &mut Vec<Term>) -> Vec<Term> {
        let create_term =
            |value: &Expr| Term { filters: filters.to_vec(), values: vec![value.clone()] };
        if expr.as_literal().is_some_and(|value| value.is_null()) {
            return Vec::new();
        }
        let operation = strip_widening_casts(expr);
        let terms =
            self.spans_atoms(expr).then(|| self.expand_operation(operation, filters, range_checks));
        let Some(terms) = terms.flatten().filter(|terms| terms.len() <= MAX_OPERAND_COUNT) else {
            return vec![create_term(expr)];
        };
        if is_arithmetic(operation) && operation.get_type().is_integer() {
            range_checks.push(create_term(operation));
        }
        terms
    }

    fn expand_operation(
        &self,
        expr: &Expr,
        filters: &[Expr],
        range_checks: &mut Vec<Term>,
    ) -> Option<Vec<Term>> {
        let mut expand = |operand: &Expr, more_filters: Vec<Expr>| {
            self.expand_sum(operand, &[filters, &more_filters].concat(), range_checks)
        };
        match expr.as_call()? {
            (Function::Multiply, [left, right]) if is_arithmetic(expr) => {
                Some(multiply_terms(&expand(left, Vec::new()), &expand(right, Vec::new())))
            }
            (function @ (Function::Add | Function::Subtract), [left, right])
                if is_arithmetic(expr) && is_exact_number(expr.get_type()) =>
            {
                let mut right_terms = expand(right, self.list_null_tests(left));
                if function == Function::Subtract {
                    right_terms =
                        multiply_terms(&right_terms, &[Term::from_value(Expr::bigint(-1))]);
                }
                Some([expand(left, self.list_null_tests(right)), right_terms].concat())
            }
            (Function::Case, arguments) if *expr.get_type() != DataType::Interval => {
                let (mut terms, mut earlier_failed) = (Vec::new(), Vec::new());
                for branch in arguments.chunks(2) {
                    let (result, condition) = branch.split_last()?;
                    let conjuncts = condition.iter().cloned().flat_map(Expr::split_conjuncts);
                    terms.extend(expand(
                        result,
                        earlier_failed.iter().cloned().chain(conjuncts).collect(),
                    ));
                    earlier_failed.extend(condition.iter().map(|condition| {
                        let is_true = Expr::predicate(
                            Function::Coalesce,
                            vec![condition.clone(), Expr::boolean(false)],
                        );
                        Expr::predicate(Function::Not, vec![is_true])
                    }));
                }
                Some(terms)
            }
            _ => None,
        }
    }
}
