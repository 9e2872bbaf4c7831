//! Aggregate calls. Averages and statistics become exact counts and sums and a finalizer, so that
//! their partial states merge in any order.

use cutwise_algebra::{AggregateCall, AggregateFunction, SortKey};
use cutwise_expression::{
    ArrayFunction, Coercion, Expr, Finalizer, Function, TextFunction, fold_constants,
};
use cutwise_types::{DataType, Error, Result, SqlState};

use super::catalog_type::{reject_name_order, strip_declared_modifiers};
use super::comparison::list_row_elements;
use super::function::Call;
use super::scope::Clause;
use super::{Binder, get_json_type, reject_features};

#[derive(Clone, Copy)]
enum Definition {
    Primitive(AggregateFunction),
    Boolean(AggregateFunction),
    Univariate(Finalizer),
    /// Takes `(y, x)`, and skips the rows in which either is NULL.
    Bivariate(Finalizer, &'static [Term]),
    PairCount,
    JsonObject,
    /// TimescaleDB's `first` or `last`: the second element of the extremum of `ARRAY[time, value]`.
    Bookend(AggregateFunction),
}

/// A sum of products of the arguments with these indexes.
type Term = &'static [usize];

fn find_definition(name: &str) -> Option<Definition> {
    use Definition::*;
    const X: usize = 1;
    const Y: usize = 0;
    const COVARIANCE: &[Term] = &[&[X], &[Y], &[X, Y]];
    const REGRESSION: &[Term] = &[&[X], &[Y], &[X, Y], &[X, X], &[Y, Y]];
    Some(match name {
        "count" => Primitive(AggregateFunction::Count),
        "sum" => Primitive(AggregateFunction::Sum),
        "min" => Primitive(AggregateFunction::Min),
        "max" => Primitive(AggregateFunction::Max),
        "array_agg" => Primitive(AggregateFunction::ArrayAgg),
        "string_agg" => Primitive(AggregateFunction::StringAgg),
        "percentile_cont" => Primitive(AggregateFunction::PercentileCont),
        "percentile_disc" => Primitive(AggregateFunction::PercentileDisc),
        "mode" => Primitive(AggregateFunction::Mode),
        "bool_and" | "every" => Boolean(AggregateFunction::Min),
        "bool_or" => Boolean(AggregateFunction::Max),
        "avg" => Univariate(Finalizer::Average),
        "var_pop" => Univariate(Finalizer::VariancePopulation),
        "var_samp" | "variance" => Univariate(Finalizer::VarianceSample),
        "stddev_pop" => Univariate(Finalizer::StddevPopulation),
        "stddev_samp" | "stddev" => Univariate(Finalizer::StddevSample),
        "covar_pop" => Bivariate(Finalizer::CovariancePopulation, COVARIANCE),
        "covar_samp" => Bivariate(Finalizer::CovarianceSample, COVARIANCE),
        "corr" => Bivariate(Finalizer::Correlation, REGRESSION),
        "regr_slope" => Bivariate(Finalizer::RegressionSlope, REGRESSION),
        "regr_intercept" => Bivariate(Finalizer::RegressionIntercept, REGRESSION),
        "regr_r2" => Bivariate(Finalizer::RegressionRSquared, REGRESSION),
        "regr_sxy" => Bivariate(Finalizer::CenteredProductSum, COVARIANCE),
        "regr_sxx" => Bivariate(Finalizer::CenteredProductSum, &[&[X], &[X], &[X, X]]),
        "regr_syy" => Bivariate(Finalizer::CenteredProductSum, &[&[Y], &[Y], &[Y, Y]]),
        "regr_avgx" => Bivariate(Finalizer::Average, &[&[X]]),
        "regr_avgy" => Bivariate(Finalizer::Average, &[&[Y]]),
        "regr_count" => PairCount,
        "json_object_agg" => JsonObject,
        "first" => Bookend(AggregateFunction::Min),
        "last" => Bookend(AggregateFunction::Max),
        _ => return None,
    })
}

pub fn is_aggregate(name: &str) -> bool {
    find_definition(name).is_some()
}

pub fn get_array_type(element_type: &DataType) -> Result<DataType> {
    reject_features(&[(element_type.get_element_type().is_some(), "a multidimensional array")])?;
    Ok(element_type.strip_modifiers().to_array())
}

/// An aggregate as a function of primitive aggregates.
pub struct LoweredAggregate {
    calls: Vec<AggregateCall>,
    /// `None` if the only call is the result.
    finalizer: Option<(Function, DataType)>,
}

impl LoweredAggregate {
    /// `add_call` returns the column that holds a call's result.
    pub fn into_expr(self, add_call: impl FnMut(AggregateCall) -> Expr) -> Expr {
        let mut columns: Vec<Expr> = self.calls.into_iter().map(add_call).collect();
        match self.finalizer {
            Some((function, data_type)) if data_type == get_json_type() => {
                let append = |left, right| Expr::call(function, vec![left, right], DataType::Text);
                append(append(Expr::text("{ "), columns.remove(0)), Expr::text(" }"))
                    .cast_to(data_type)
            }
            Some((function @ Function::Array(ArrayFunction::Subscript), data_type)) => Expr::call(
                function,
                vec![columns.remove(0), super::literal::build_integer(2)],
                data_type,
            ),
            Some((function, data_type)) => Expr::call(function, columns, data_type),
            None => columns.remove(0),
        }
    }
}

impl Binder<'_> {
    pub(super) fn bind_aggregate(&mut self, call: &Call) -> Result<Expr> {
        let checkpoint = self.create_level_checkpoint();
        let clause = Clause::Scalar("the arguments of an aggregate function");
        let lowered = self.enter_clause(clause, |binder| binder.lower_aggregate(call))?;
        let arguments = lowered.calls.iter().flat_map(AggregateCall::list_expressions);
        let bind = |binder: &mut Self| binder.bind_aggregate(call);
        if let Some(result) = self.bind_in_owning_level(arguments, checkpoint, bind)? {
            return Ok(result);
        }
        if let Clause::Scalar(name) = self.get_level().clause {
            let message = format!("aggregate functions are not allowed in {name}");
            return Err(Error::new(SqlState::GROUPING_ERROR, message));
        }
        Ok(lowered.into_expr(|call| {
            let new_id = self.factory.columns.allocate_id();
            let aggregates = &mut self.get_level().aggregates;
            let index =
                aggregates.iter().position(|(_, other)| *other == call).unwrap_or_else(|| {
                    aggregates.push((new_id, call));
                    aggregates.len() - 1
                });
            Expr::column(aggregates[index].0, aggregates[index].1.data_type.clone())
        }))
    }

    pub(super) fn lower_aggregate(&mut self, call: &Call) -> Result<LoweredAggregate> {
        let definition = find_definition(&call.name).expect("the caller checked is_aggregate");
        let template = self.bind_aggregate_clauses(call, definition)?;
        let lowered = match (definition, &template.arguments[..]) {
            (Definition::Primitive(function), _) => {
                lower_primitive(AggregateCall { function, ..template.clone() }, call.has_wildcard)?
            }
            (Definition::Boolean(function), [value]) if *value.get_type() == DataType::Boolean => {
                let call =
                    AggregateCall { function, data_type: DataType::Boolean, ..template.clone() };
                Some(LoweredAggregate {
                    calls: vec![remove_redundant_clauses(call)],
                    finalizer: None,
                })
            }
            (Definition::Univariate(finalizer), [_]) => lower_univariate(finalizer, &template)?,
            (Definition::Bivariate(finalizer, terms), [_, _]) => {
                lower_bivariate(Some(finalizer), terms, template.clone())?
            }
            (Definition::PairCount, [_, _]) => lower_bivariate(None, &[], template.clone())?,
            (Definition::Bookend(function), [_, _]) => {
                Some(lower_bookend(function, template.clone())?)
            }
            (Definition::JsonObject, [key, value]) => {
                Some(self.lower_json_object(key, value, &template)?)
            }
            _ => None,
        };
        lowered.ok_or_else(|| call.create_signature_error(&template.arguments))
    }

    /// Lowers `json_object_agg` to a `string_agg` of the object's members.
    fn lower_json_object(
        &self,
        key: &Expr,
        value: &Expr,
        template: &AggregateCall,
    ) -> Result<LoweredAggregate> {
        let is_plain_key = key.get_type().is_text() || key.get_type().is_integer();
        reject_features(&[
            (template.is_distinct, "DISTINCT in json_object_agg"),
            (!is_plain_key, "a JSON key other than text or an integer"),
        ])?;
        let key =
            crate::predicate::build_coalesce(key.clone().cast_to(DataType::Text), Expr::text("\0"));
        let key = Expr::call(Function::Text(TextFunction::QuoteJsonKey), vec![key], DataType::Text);
        let value = self.context.build_internal_call("to_json", std::slice::from_ref(value))?;
        let member = self.resolver.resolve_call("concat", vec![key, Expr::text(" : "), value])?;
        let call = AggregateCall {
            function: AggregateFunction::StringAgg,
            arguments: vec![member, Expr::text(", ")],
            data_type: DataType::Text,
            ..template.clone()
        };
        let finalizer = Some((Function::Text(TextFunction::Append), get_json_type()));
        Ok(LoweredAggregate { calls: vec![call], finalizer })
    }

    /// Returns a `count` with the arguments and clauses of `call`.
    fn bind_aggregate_clauses(
        &mut self,
        call: &Call,
        definition: Definition,
    ) -> Result<AggregateCall> {
        use AggregateFunction::{Mode, PercentileCont, PercentileDisc};
        let is_ordered_set =
            matches!(definition, Definition::Primitive(PercentileCont | PercentileDisc | Mode));
        let within_group = &call.syntax.within_group;
        if is_ordered_set == within_group.is_empty() || is_ordered_set && call.is_distinct {
            let rule = if is_ordered_set { "requires" } else { "does not accept" };
            let message = format!("aggregate {} {rule} WITHIN GROUP without DISTINCT", call.name);
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        let has_window = call.syntax.over.is_some();
        reject_features(&[(is_ordered_set && has_window, "OVER for an ordered-set aggregate")])?;
        let mut template = AggregateCall::count_rows();
        if let Some(name) = &call.counted_relation {
            let marker = self.find_relation_scope(name)?.find_row_marker(name);
            reject_features(&[(
                !self.get_level().scope.has_relation(name),
                "counting the rows of an outer query",
            )])?;
            template.arguments.push(marker.unwrap_or(Expr::boolean(true)));
        }
        for argument in &call.arguments {
            let operand = match &list_row_elements(argument)[..] {
                elements @ [_, _, ..] if call.name == "count" => self.encode_row(elements)?.into(),
                _ => self.bind_operand(argument)?,
            };
            if let ("min" | "max" | "first" | "last", Some(data_type)) =
                (call.name.as_str(), operand.get_type())
            {
                reject_name_order(&call.name, data_type)?;
            }
            template.arguments.push(if is_ordered_set {
                let is_array = matches!(operand.get_type(), Some(DataType::Array(_)));
                let data_type =
                    if is_array { DataType::Double.to_array() } else { DataType::Double };
                self.infer_parameter_type(argument, &data_type);
                let fraction = fold_constants(self.resolver.coerce(
                    operand,
                    &data_type,
                    Coercion::Implicit,
                )?)?;
                reject_features(&[(!fraction.is_constant(), "a variable percentile fraction")])?;
                fraction
            } else {
                operand.into_expr()
            });
        }
        template.is_distinct = call.is_distinct;
        template.order_by =
            self.bind_sort_keys(if is_ordered_set { within_group } else { call.order_by })?;
        template.filter =
            call.syntax.filter.as_ref().map(|filter| self.bind_boolean(filter)).transpose()?;
        Ok(template)
    }
}

/// The array has the type of its second element, which is the only one that is read.
fn lower_bookend(function: AggregateFunction, mut call: AggregateCall) -> Result<LoweredAggregate> {
    let array_type = get_array_type(call.arguments[0].get_type())?;
    get_array_type(call.arguments[1].get_type())?;
    let finalizer =
        (Function::Array(ArrayFunction::Subscript), call.arguments[0].get_type().strip_modifiers());
    let has_time = Expr::predicate(Function::IsNotNull, vec![call.arguments[1].clone()]);
    call.filter =
        Some(Expr::join_conjuncts(call.filter.into_iter().chain([has_time]).collect::<Vec<_>>()));
    call.arguments.reverse();
    let pair =
        Expr::call(Function::Array(ArrayFunction::Construct), call.arguments, array_type.clone());
    let call = AggregateCall { function, arguments: vec![pair], data_type: array_type, ..call };
    Ok(LoweredAggregate { calls: vec![remove_redundant_clauses(call)], finalizer: Some(finalizer) })
}

fn remove_redundant_clauses(mut call: AggregateCall) -> AggregateCall {
    use AggregateFunction::{Count, Max, Min, Sum};
    call.is_distinct &= !matches!(call.function, Min | Max);
    if matches!(call.function, Count | Sum | Min | Max) {
        call.order_by.clear();
    }
    call
}

/// Returns `None` if the function does not accept the argument types.
fn lower_primitive(
    mut call: AggregateCall,
    has_wildcard: bool,
) -> Result<Option<LoweredAggregate>> {
    use AggregateFunction::*;
    if let (PercentileCont, [key]) = (call.function, &mut call.order_by[..])
        && key.expr.get_type().is_number()
    {
        key.expr = key.expr.clone().cast_to(DataType::Double);
    }
    let get_type = |expr: &Expr| strip_declared_modifiers(expr.get_type());
    let types: Vec<DataType> = call.arguments.iter().map(get_type).collect();
    let key_types: Vec<DataType> = call.order_by.iter().map(|key| get_type(&key.expr)).collect();
    call.data_type = match (call.function, &types[..], &key_types[..]) {
        (Count, [], _) if has_wildcard => DataType::BigInt,
        (Count, [_], _) | (Sum, [DataType::SmallInt | DataType::Integer], _) => DataType::BigInt,
        (Sum, [data_type], _) => match get_exact_sum_type(data_type) {
            Some(sum_type) => sum_type,
            None => return Ok(None),
        },
        (Min | Max, [data_type], _) if data_type.is_text() => DataType::Text,
        (Min | Max, [data_type], _) if *data_type != DataType::Boolean => data_type.clone(),
        (ArrayAgg, [data_type], _) => get_array_type(data_type)?,
        (StringAgg, [value, separator], _) if value.is_text() && separator.is_text() => {
            DataType::Text
        }
        (Mode, [], [data_type]) => data_type.clone(),
        (PercentileDisc, [fraction], [data_type])
        | (PercentileCont, [fraction], [data_type @ (DataType::Double | DataType::Interval)]) => {
            if fraction.is_float() {
                data_type.clone()
            } else {
                get_array_type(data_type)?
            }
        }
        _ => return Ok(None),
    };
    if call.is_distinct && matches!(call.function, ArrayAgg | StringAgg) {
        order_distinct_values(&mut call)?;
    }
    let finalizer =
        (call.data_type == DataType::ExactFloat).then(|| (Function::Cast, types[0].clone()));
    Ok(Some(LoweredAggregate { calls: vec![remove_redundant_clauses(call)], finalizer }))
}

/// PostgreSQL sorts to remove duplicates, so its distinct values come in ascending order.
fn order_distinct_values(call: &mut AggregateCall) -> Result<()> {
    if !call.order_by.iter().all(|key| call.arguments.contains(&key.expr)) {
        return Err(Error::new(
            SqlState::INVALID_COLUMN_REFERENCE,
            "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list",
        ));
    }
    if call.order_by.is_empty() {
        call.order_by.push(SortKey::ascending(call.arguments[0].clone()));
    }
    Ok(())
}

fn get_exact_sum_type(data_type: &DataType) -> Option<DataType> {
    match data_type {
        DataType::Interval => Some(DataType::Interval),
        _ if data_type.is_float() => Some(DataType::ExactFloat),
        _ => data_type.is_number().then_some(DataType::Numeric(None)),
    }
}

/// Returns the sum of `term` over the arguments and with the clauses of `template`.
fn build_sum(template: &AggregateCall, term: Term, sum_type: &DataType) -> AggregateCall {
    let mut factors: Vec<Expr> =
        term.iter().map(|&index| template.arguments[index].clone()).collect();
    if factors.len() > 1 {
        let widen = |factor: Expr| {
            if factor.get_type().is_integer() { factor.cast_to(sum_type.clone()) } else { factor }
        };
        let operands = factors.into_iter().map(widen).collect();
        factors = vec![Expr::call(Function::Multiply, operands, sum_type.clone())];
    }
    remove_redundant_clauses(AggregateCall {
        function: AggregateFunction::Sum,
        arguments: factors,
        data_type: sum_type.clone(),
        ..template.clone()
    })
}

fn lower_univariate(
    finalizer: Finalizer,
    count: &AggregateCall,
) -> Result<Option<LoweredAggregate>> {
    let is_average = finalizer == Finalizer::Average;
    let sum_type = get_exact_sum_type(count.arguments[0].get_type());
    let Some(sum_type) = sum_type.filter(|sum_type| is_average || *sum_type != DataType::Interval)
    else {
        return Ok(None);
    };
    let mut calls =
        vec![remove_redundant_clauses(count.clone()), build_sum(count, &[0], &sum_type)];
    if !is_average {
        reject_features(&[(count.is_distinct, "DISTINCT in a statistical aggregate")])?;
        calls.push(build_sum(count, &[0, 0], &sum_type));
    }
    let data_type = if sum_type == DataType::ExactFloat { DataType::Double } else { sum_type };
    Ok(Some(LoweredAggregate {
        calls,
        finalizer: Some((Function::Finalize(finalizer), data_type)),
    }))
}

fn lower_bivariate(
    finalizer: Option<Finalizer>,
    terms: &[Term],
    mut template: AggregateCall,
) -> Result<Option<LoweredAggregate>> {
    if !template.arguments.iter().all(|argument| argument.get_type().is_number()) {
        return Ok(None);
    }
    reject_features(&[(template.is_distinct, "DISTINCT in a statistical aggregate")])?;
    let mut conditions = Vec::from_iter(template.filter.take());
    for argument in &mut template.arguments {
        conditions.push(Expr::predicate(Function::IsNotNull, vec![argument.clone()]));
        *argument = argument.clone().cast_to(DataType::Double);
    }
    template.filter = Some(Expr::join_conjuncts(conditions));
    let mut calls =
        vec![AggregateCall { filter: template.filter.clone(), ..AggregateCall::count_rows() }];
    calls.extend(terms.iter().map(|term| build_sum(&template, term, &DataType::ExactFloat)));
    let finalizer = finalizer.map(|finalizer| (Function::Finalize(finalizer), DataType::Double));
    Ok(Some(LoweredAggregate { calls, finalizer }))
}
