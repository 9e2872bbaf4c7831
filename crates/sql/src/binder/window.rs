//! Window functions and their frames.

use cutwise_algebra::{
    FrameBound, FrameUnit, Plan, SortKey, Window, WindowCall, WindowFrame, WindowFunction,
};
use cutwise_expression::{Coercion, Expr, Function, Operand, evaluate_constant};
use cutwise_types::{DataType, Error, Result, SqlState, Value};
use itertools::Itertools;
use sqlparser::ast::{self, WindowFrameBound};

use super::aggregate::is_aggregate;
use super::function::Call;
use super::literal::build_integer;
use super::query::build_sort_key;
use super::scope::Clause;
use super::unsupported::classify_function_error;
use super::{Binder, reject_features};
use crate::parser::{create_limit_error, fold_identifier};

/// Bounds the recursion through windows that each extend the previous one.
const MAX_NAMED_WINDOWS: usize = 400;

pub const FUNCTION_NAMES: [&str; 11] = [
    "row_number",
    "rank",
    "dense_rank",
    "percent_rank",
    "cume_dist",
    "ntile",
    "first_value",
    "last_value",
    "nth_value",
    "lag",
    "lead",
];

struct BoundWindow {
    partition_by: Vec<Expr>,
    order_by: Vec<SortKey>,
    frame: WindowFrame,
}

fn create_window_error(message: impl Into<String>) -> Error {
    Error::new(SqlState::WINDOWING_ERROR, message)
}

impl Binder<'_> {
    pub(super) fn bind_window_function(
        &mut self,
        call: &Call,
        over: &ast::WindowType,
    ) -> Result<Expr> {
        if let Clause::Grouped(name) | Clause::Scalar(name) = self.get_level().clause {
            return Err(create_window_error(format!("window functions are not allowed in {name}")));
        }
        let definitions = &self.get_level().named_windows;
        let specification = match over {
            ast::WindowType::NamedWindow(name) => find_named_window(name, definitions)?,
            ast::WindowType::WindowSpec(specification) => {
                inherit_clauses(specification, definitions)?
            }
        };
        self.enter_clause(Clause::Grouped("a window function call"), |binder| {
            let window = binder.bind_window(&specification)?;
            if !is_aggregate(&call.name) {
                let (function, arguments, data_type) = binder
                    .resolve_window_function(call)
                    .map_err(|error| match FUNCTION_NAMES.contains(&call.name.as_str()) {
                        true => error,
                        false => classify_function_error(error, &call.name, call.arguments.len()),
                    })?;
                return Ok(binder.add_window_call(&window, function, arguments, data_type));
            }
            let has_clauses = call.is_distinct || !call.order_by.is_empty();
            reject_features(&[(
                has_clauses,
                "DISTINCT or ORDER BY in a window function's arguments",
            )])?;
            Ok(binder.lower_aggregate(call)?.into_expr(|call| {
                let data_type = call.data_type.clone();
                let function = WindowFunction::Aggregate(Box::new(call));
                binder.add_window_call(&window, function, Vec::new(), data_type)
            }))
        })
    }

    /// Checks also the definitions that no call uses.
    pub(super) fn check_named_windows(
        &mut self,
        definitions: &[ast::NamedWindowDefinition],
    ) -> Result<()> {
        let names = definitions.iter().map(|definition| fold_identifier(&definition.0));
        if let Some(name) = names.duplicates().next() {
            return Err(create_window_error(format!("window \"{name}\" is already defined")));
        }
        definitions.iter().try_for_each(|definition| {
            let specification = find_named_window(&definition.0, definitions)?;
            let clause = Clause::Grouped("a window definition");
            self.enter_clause(clause, |binder| binder.bind_window(&specification)).map(drop)
        })
    }

    fn resolve_window_function(
        &mut self,
        call: &Call,
    ) -> Result<(WindowFunction, Vec<Expr>, DataType)> {
        use WindowFunction::*;
        call.reject_aggregate_clauses()?;
        let bind_integer = |binder: &mut Self, syntax| {
            binder.bind_coerced(syntax, &DataType::Integer, Coercion::Implicit)
        };
        let (function, arguments) = match (call.name.as_str(), &call.arguments[..]) {
            ("row_number", []) => (RowNumber, Vec::new()),
            ("rank", []) => (Rank, Vec::new()),
            ("dense_rank", []) => (DenseRank, Vec::new()),
            ("percent_rank", []) => (PercentRank, Vec::new()),
            ("cume_dist", []) => (CumeDist, Vec::new()),
            ("ntile", [count]) => (Ntile, vec![bind_integer(self, count)?]),
            ("first_value", [value]) => (FirstValue, vec![self.bind_expr(value)?]),
            ("last_value", [value]) => (LastValue, vec![self.bind_expr(value)?]),
            ("nth_value", [value, index]) => {
                (NthValue, vec![self.bind_expr(value)?, bind_integer(self, index)?])
            }
            (name @ ("lag" | "lead"), [value, rest @ ..]) if rest.len() <= 2 => {
                let null = ast::Expr::value(ast::Value::Null);
                let values = [*value, rest.get(1).copied().unwrap_or(&null)];
                let mut arguments = self.bind_to_common_type(name, &values)?.0;
                let offset = rest.first().map(|offset| bind_integer(self, offset)).transpose()?;
                arguments.insert(1, offset.unwrap_or(build_integer(1)));
                (if name == "lag" { Lag } else { Lead }, arguments)
            }
            _ => {
                let operands = self.bind_operands(&call.arguments)?.into_iter();
                return Err(
                    call.create_signature_error(&Vec::from_iter(operands.map(Operand::into_expr)))
                );
            }
        };
        let data_type = match function {
            RowNumber | Rank | DenseRank => DataType::BigInt,
            PercentRank | CumeDist => DataType::Double,
            _ => super::catalog_type::strip_declared_modifiers(arguments[0].get_type()),
        };
        Ok((function, arguments, data_type))
    }

    /// Adds the call to the pending `Window` operator with the same keys, or to a new one.
    fn add_window_call(
        &mut self,
        bound: &BoundWindow,
        function: WindowFunction,
        arguments: Vec<Expr>,
        data_type: DataType,
    ) -> Expr {
        let field = self.factory.columns.allocate_field(data_type.clone());
        let call = WindowCall { function, arguments, frame: bound.frame.clone(), data_type };
        let windows = &mut self.get_level().windows;
        for operator in windows.iter_mut() {
            if let Plan::Window(window) = operator
                && window.partition_by == bound.partition_by
                && window.order_by == bound.order_by
            {
                if let Some((id, _)) = window.calls.iter().find(|(_, other)| *other == call) {
                    return Expr::column(*id, call.data_type);
                }
                window.calls.push((field.id, call));
                return Expr::Column(field);
            }
        }
        windows.push(Plan::Window(Box::new(Window {
            input: Plan::default(),
            partition_by: bound.partition_by.clone(),
            order_by: bound.order_by.clone(),
            tie_breakers: Vec::new(),
            calls: vec![(field.id, call)],
        })));
        Expr::Column(field)
    }

    fn bind_window(&mut self, syntax: &ast::WindowSpec) -> Result<BoundWindow> {
        let partition_by = syntax.partition_by.iter().map(|key| self.bind_key(key));
        let partition_by = partition_by.collect::<Result<_>>()?;
        let order_by = syntax.order_by.iter();
        let order_by = order_by.map(|key| build_sort_key(self.bind_key(&key.expr)?, &key.options));
        let mut order_by = order_by.collect::<Result<Vec<_>>>()?;
        let frame = syntax.window_frame.clone().unwrap_or_default();
        let end_bound = frame.end_bound.unwrap_or(WindowFrameBound::CurrentRow);
        check_bound_order(&frame.start_bound, &end_bound)?;
        let unit = match frame.units {
            ast::WindowFrameUnits::Rows => FrameUnit::Rows,
            ast::WindowFrameUnits::Range => FrameUnit::Range,
            ast::WindowFrameUnits::Groups if order_by.is_empty() => {
                return Err(create_window_error("GROUPS mode requires an ORDER BY clause"));
            }
            ast::WindowFrameUnits::Groups => FrameUnit::Groups,
        };
        let start = self.bind_frame_bound(&frame.start_bound, true, unit, &mut order_by)?;
        let end = self.bind_frame_bound(&end_bound, false, unit, &mut order_by)?;
        Ok(BoundWindow { partition_by, order_by, frame: WindowFrame { unit, start, end } })
    }

    fn bind_frame_bound(
        &mut self,
        bound: &WindowFrameBound,
        is_start: bool,
        unit: FrameUnit,
        order_by: &mut [SortKey],
    ) -> Result<FrameBound> {
        let (offset, is_preceding) = match bound {
            WindowFrameBound::CurrentRow => return Ok(FrameBound::CurrentRow),
            WindowFrameBound::Preceding(Some(offset)) => (offset, true),
            WindowFrameBound::Following(Some(offset)) => (offset, false),
            _ => return Ok(FrameBound::Unbounded),
        };
        if unit != FrameUnit::Range {
            let count = self.bind_frame_offset(offset, DataType::BigInt)?;
            let count = count.as_literal().and_then(Value::as_integer).unwrap_or(0);
            return Ok(FrameBound::Offset(if is_preceding { -count } else { count }));
        }
        let [key] = order_by else {
            return Err(create_window_error(
                "RANGE with an offset requires exactly one ORDER BY column",
            ));
        };
        if *key.expr.get_type() == DataType::Date {
            key.expr = key.expr.clone().cast_to(DataType::Timestamp);
        }
        let offset_type = match key.expr.get_type() {
            DataType::Numeric(_) => DataType::Numeric(None),
            DataType::Timestamp | DataType::TimestampTz | DataType::Interval => DataType::Interval,
            key_type if key_type.is_integer() => DataType::BigInt,
            key_type if key_type.is_float() => DataType::Double,
            key_type => {
                return Err(Error::unsupported(format_args!("a RANGE offset for type {key_type}")));
            }
        };
        let offset = self.bind_frame_offset(offset, offset_type)?;
        let is_infinite = offset.as_literal() == Some(&Value::Float(f64::INFINITY));
        let is_added = is_preceding == key.is_descending;
        let operator = if is_added { "+" } else { "-" };
        let value = self.resolver.resolve_call(operator, vec![key.expr.clone(), offset])?;
        if !is_infinite {
            return Ok(FrameBound::KeyValue(value));
        }
        // As in PostgreSQL, the bound excludes no number where the two infinities would give NaN.
        let operands = vec![key.expr.clone(), build_infinity(is_added)];
        let is_undefined = self.resolver.resolve_call("=", operands)?;
        let branches = vec![is_undefined, build_infinity(is_start != key.is_descending), value];
        Ok(FrameBound::KeyValue(Expr::call(Function::Case, branches, DataType::Double)))
    }

    fn bind_frame_offset(&mut self, syntax: &ast::Expr, data_type: DataType) -> Result<Expr> {
        let value = self.bind_constant(syntax, &data_type, "a frame offset")?;
        let is_nan = value.as_float().is_some_and(f64::is_nan);
        let offset = Expr::literal(value, data_type);
        let zero = Operand::Unknown(Some("0".into()));
        let is_valid = evaluate_constant(
            &self.resolver.resolve_call(">=", vec![offset.clone().into(), zero])?,
        )?;
        if (is_nan || is_valid != Value::Boolean(true)) && !self.is_describing() {
            let message = format!("frame offset {syntax} must not be negative, NaN or null");
            return Err(Error::new(SqlState::INVALID_FRAME_OFFSET, message));
        }
        Ok(offset)
    }
}

fn build_infinity(is_negative: bool) -> Expr {
    let value = if is_negative { f64::NEG_INFINITY } else { f64::INFINITY };
    Expr::literal(Value::Float(value), DataType::Double)
}

fn check_bound_order(start: &WindowFrameBound, end: &WindowFrameBound) -> Result<()> {
    let get_rank = |bound: &WindowFrameBound| match bound {
        WindowFrameBound::Preceding(None) => 0,
        WindowFrameBound::Preceding(Some(_)) => 1,
        WindowFrameBound::CurrentRow => 2,
        WindowFrameBound::Following(Some(_)) => 3,
        WindowFrameBound::Following(None) => 4,
    };
    if get_rank(start).max(1) > get_rank(end).min(3) {
        return Err(create_window_error(format!(
            "a frame cannot start at {start} and end at {end}"
        )));
    }
    Ok(())
}

/// A definition can refer only to those before it.
fn find_named_window(
    name: &ast::Ident,
    definitions: &[ast::NamedWindowDefinition],
) -> Result<ast::WindowSpec> {
    if definitions.len() > MAX_NAMED_WINDOWS {
        return Err(create_limit_error("windows in one WINDOW clause", MAX_NAMED_WINDOWS));
    }
    let name = fold_identifier(name);
    let index = definitions.iter().position(|definition| fold_identifier(&definition.0) == name);
    let index = index.ok_or_else(|| {
        Error::new(SqlState::UNDEFINED_OBJECT, format!("window \"{name}\" does not exist"))
    })?;
    match &definitions[index].1 {
        ast::NamedWindowExpr::NamedWindow(name) => find_named_window(name, &definitions[..index]),
        ast::NamedWindowExpr::WindowSpec(window) => inherit_clauses(window, &definitions[..index]),
    }
}

fn inherit_clauses(
    window: &ast::WindowSpec,
    definitions: &[ast::NamedWindowDefinition],
) -> Result<ast::WindowSpec> {
    let Some(name) = &window.window_name else { return Ok(window.clone()) };
    let mut parent = find_named_window(name, definitions)?;
    if !window.partition_by.is_empty()
        || !window.order_by.is_empty() && !parent.order_by.is_empty()
        || parent.window_frame.is_some()
    {
        return Err(create_window_error(format!("cannot override the clauses of window {name}")));
    }
    parent.order_by.extend(window.order_by.clone());
    Ok(ast::WindowSpec { window_frame: window.window_frame.clone(), ..parent })
}
