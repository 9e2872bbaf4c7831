//! Literals and parameters.

use std::collections::HashSet;

use cutwise_expression::{Expr, Operand};
use cutwise_types::{DataType, Error, Interval, Result, SqlState, Value, parse_value};
use sqlparser::ast;
use sqlparser::tokenizer::Span;

use super::expression::strip_parentheses;
use super::{Binder, Parameters, reject_features};

#[derive(Default)]
pub struct ParameterUses {
    /// The uses that were bound before their parameter had a type.
    untyped_spans: HashSet<Span>,
    /// The parameter's index and the column's type for each such use that the current row stores.
    pub assignments: Vec<(usize, DataType)>,
    /// The parameters whose array values were bound.
    array_indexes: HashSet<usize>,
    pub type_conflict: Option<Error>,
}

impl Binder<'_> {
    pub(super) fn bind_literal(&mut self, literal: &ast::Value) -> Result<Operand> {
        Ok(match literal {
            ast::Value::Number(text, _) => bind_number(text)?.into(),
            ast::Value::SingleQuotedString(text)
            | ast::Value::EscapedStringLiteral(text)
            | ast::Value::UnicodeStringLiteral(text)
            | ast::Value::DollarQuotedString(ast::DollarQuotedString { value: text, .. }) => {
                Operand::Unknown(Some(text.as_str().into()))
            }
            ast::Value::Boolean(value) => Expr::boolean(*value).into(),
            ast::Value::Null => Operand::Unknown(None),
            ast::Value::Placeholder(name) => {
                let operand = self.bind_parameter(name).ok_or_else(|| {
                    Error::new(
                        SqlState::UNDEFINED_PARAMETER,
                        format!("there is no parameter {name}"),
                    )
                })?;
                // Each use of an array can become a list with a node for each element.
                if let Operand::Typed(Expr::Literal { value: Value::Array(elements), .. }) =
                    &operand
                    && let Some(index) = parse_parameter_index(name)
                    && !self.parameter_uses.array_indexes.insert(index)
                {
                    self.factory.record_copy(elements.len())?;
                }
                operand
            }
            _ => return Err(Error::unsupported(format_args!("the literal {literal}"))),
        })
    }

    fn bind_parameter(&mut self, name: &str) -> Option<Operand> {
        let index = parse_parameter_index(name).filter(|_| !self.is_in_definition)?;
        match &mut self.parameters {
            Parameters::Values(parameters) => {
                let parameter = parameters.get(index)?.clone();
                Some(Expr::literal(parameter.value, parameter.data_type).into())
            }
            Parameters::Types(types) => {
                types.resize(types.len().max(index + 1), None);
                Some(
                    types[index].clone().map(Expr::null).map_or(Operand::Unknown(None), Into::into),
                )
            }
        }
    }

    /// Records whether `syntax`, if it is a parameter, had no type when it was bound to `operand`.
    pub(super) fn record_parameter_use(&mut self, syntax: &ast::Expr, operand: &Operand) {
        if let Some(span) = get_parameter_span(syntax) {
            match operand {
                Operand::Unknown(_) => self.parameter_uses.untyped_spans.insert(span),
                Operand::Typed(_) => self.parameter_uses.untyped_spans.remove(&span),
            };
        }
    }

    /// If `syntax` is a parameter that was bound without a type, records that its context needs
    /// `data_type`. Only the first call for one use counts.
    pub(super) fn infer_parameter_type(&mut self, syntax: &ast::Expr, data_type: &DataType) {
        let span = get_parameter_span(syntax);
        if span.is_some_and(|span| self.parameter_uses.untyped_spans.remove(&span)) {
            self.infer_type_by_index(match_parameter(syntax), data_type);
        }
    }

    /// `index` is that of a parameter that was bound without a type.
    pub(super) fn infer_type_by_index(&mut self, index: Option<usize>, data_type: &DataType) {
        let (Parameters::Types(types), Some(index)) = (&mut self.parameters, index) else { return };
        let data_type = data_type.strip_modifiers();
        let known_type = types[index].get_or_insert_with(|| data_type.clone());
        if !are_consistent_types(known_type, &data_type) {
            let message = format!(
                "inconsistent types deduced for parameter ${}: {known_type} versus {data_type}",
                index + 1
            );
            let error = Error::new(SqlState::AMBIGUOUS_PARAMETER, message);
            self.parameter_uses.type_conflict.get_or_insert(error);
        }
    }

    /// As in PostgreSQL, a column gives its type to a parameter only after the whole row is bound.
    pub(super) fn infer_assigned_parameter_types(&mut self) {
        for (index, data_type) in std::mem::take(&mut self.parameter_uses.assignments) {
            self.infer_type_by_index(Some(index), &data_type);
        }
    }

    pub(super) fn bind_interval(&mut self, syntax: &ast::Interval) -> Result<Expr> {
        let is_second = syntax.leading_field == Some(ast::DateTimeField::Second);
        let has_leading_precision = syntax.fractional_seconds_precision.is_some()
            || syntax.leading_precision.is_some() && !is_second;
        reject_features(&[
            (has_leading_precision, "this interval precision"),
            (syntax.last_field.is_some(), "an interval literal with a field range"),
        ])?;
        let Operand::Unknown(Some(text)) = self.bind_operand(&syntax.value)? else {
            return Err(super::create_syntax_error("INTERVAL requires a string literal"));
        };
        let Some(field) = &syntax.leading_field else {
            return Ok(Expr::literal(parse_value(&text, &DataType::Interval)?, DataType::Interval));
        };
        // The qualifier is the unit of a last number that has none.
        let last_word = text.split_whitespace().next_back();
        let is_bare_number = last_word.is_some_and(|word| word.parse::<f64>().is_ok());
        let text = if is_bare_number { format!("{text} {field}").into() } else { text };
        let interval = parse_value(&text, &DataType::Interval)?.as_interval().unwrap_or_default();
        let interval =
            round_interval(truncate_interval(interval, field)?, syntax.leading_precision)?;
        Ok(Expr::literal(Value::Interval(interval), DataType::Interval))
    }
}

/// Returns the index of the parameter that `syntax` is.
pub fn match_parameter(syntax: &ast::Expr) -> Option<usize> {
    let ast::Expr::Value(literal) = strip_parentheses(syntax) else { return None };
    let ast::Value::Placeholder(name) = &literal.value else { return None };
    parse_parameter_index(name)
}

fn get_parameter_span(syntax: &ast::Expr) -> Option<Span> {
    let ast::Expr::Value(literal) = strip_parentheses(syntax) else { return None };
    matches!(literal.value, ast::Value::Placeholder(_)).then_some(literal.span)
}

/// Whether an input that both types accept has the same value in both.
fn are_consistent_types(left: &DataType, right: &DataType) -> bool {
    match (left.get_element_type(), right.get_element_type()) {
        (Some(left), Some(right)) => are_consistent_types(left, right),
        _ => {
            left == right
                || left.is_text() && right.is_text()
                || left.is_integer() && right.is_integer()
        }
    }
}

fn parse_parameter_index(name: &str) -> Option<usize> {
    usize::from(name.strip_prefix('$')?.parse::<u16>().ok()?).checked_sub(1)
}

/// Gives a number the narrowest of the types `INTEGER`, `BIGINT` and `NUMERIC`.
pub fn bind_number(text: &str) -> Result<Expr> {
    Ok(match text.parse::<i64>() {
        Ok(value) if i32::try_from(value).is_ok() => build_integer(value),
        Ok(value) => Expr::bigint(value),
        Err(_) => Expr::literal(Value::Numeric(text.parse()?), DataType::Numeric(None)),
    })
}

pub fn build_integer(value: i64) -> Expr {
    Expr::literal(Value::Integer(value), DataType::Integer)
}

/// Rounds half away from zero to `precision` fractional digits of a second.
fn round_interval(interval: Interval, precision: Option<u64>) -> Result<Interval> {
    let unit = 10i128.pow(6 - precision.unwrap_or(6).min(6) as u32);
    let time = i128::from(interval.microseconds);
    let rounded = (time + time.signum() * (unit / 2)) / unit * unit;
    Interval::from_wide_fields(interval.months.into(), interval.days.into(), rounded)
}

/// Discards the parts of `interval` that are less significant than `field`.
fn truncate_interval(interval: Interval, field: &ast::DateTimeField) -> Result<Interval> {
    let truncate_time =
        |unit: i64| Interval { microseconds: interval.microseconds / unit * unit, ..interval };
    let truncate_months =
        |unit: i32| Interval { months: interval.months / unit * unit, ..Interval::default() };
    Ok(match field {
        ast::DateTimeField::Year => truncate_months(12),
        ast::DateTimeField::Month => truncate_months(1),
        ast::DateTimeField::Day => Interval { microseconds: 0, ..interval },
        ast::DateTimeField::Hour => truncate_time(3_600_000_000),
        ast::DateTimeField::Minute => truncate_time(60_000_000),
        ast::DateTimeField::Second => interval,
        _ => return Err(Error::unsupported(format_args!("the interval qualifier {field}"))),
    })
}
