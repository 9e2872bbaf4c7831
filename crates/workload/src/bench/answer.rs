//! Compares rows in PostgreSQL's text format with the JSON rows of `queries.jsonl`.

use std::cmp::Ordering;

use itertools::{EitherOrBoth, Itertools};
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use serde_json::Value;
use tokio_postgres::types::Type;

use crate::bundle::Query;

const RELATIVE_TOLERANCE: f64 = 1e-9;

pub type TextRow = Vec<Option<String>>;

/// How the values of a column compare.
#[derive(Clone, Copy, PartialEq)]
enum Comparison {
    Text,
    Decimal,
    Time,
    Real,
    Double,
}

/// The exact values come first in the sort order, so that rounding cannot mispair two rows.
#[derive(Debug, Default)]
struct CanonicalRow {
    exact_values: TextRow,
    floats: Vec<f64>,
}

/// Returns a description of the first difference. `types` may be empty, and then an expected string
/// must match exactly.
pub fn compare_answer(query: &Query, rows: &[TextRow], types: &[Type]) -> Result<(), String> {
    let Some(expected_rows) = &query.expected else {
        return Err("the query was answered, but the bundle has no expected rows".into());
    };
    if expected_rows.len() != rows.len() {
        return Err(format!("expected {} rows, received {}", expected_rows.len(), rows.len()));
    }
    let choose = |index| {
        choose_comparison(expected_rows.iter().filter_map(|row| row.get(index)), types.get(index))
    };
    let comparisons = (0..expected_rows.first().map_or(0, Vec::len)).map(choose).collect_vec();
    let convert_rows = |rows: &mut dyn Iterator<Item = TextRow>| {
        let mut rows = rows.map(|row| CanonicalRow::new(row, &comparisons)).collect_vec();
        if !query.ordered {
            rows.sort_by(CanonicalRow::compare_order);
        }
        rows
    };
    let expected =
        convert_rows(&mut expected_rows.iter().map(|row| row.iter().map(format_value).collect()));
    let actual = convert_rows(&mut rows.iter().cloned());
    match expected.iter().zip(&actual).find_position(|(expected, actual)| !expected.matches(actual))
    {
        Some((index, (expected, actual))) => {
            Err(format!("row {index}: expected {expected}, received {actual}"))
        }
        None => Ok(()),
    }
}

fn choose_comparison<'a>(
    mut values: impl Iterator<Item = &'a Value> + Clone,
    data_type: Option<&Type>,
) -> Comparison {
    match data_type {
        Some(&Type::FLOAT4) => Comparison::Real,
        Some(&Type::FLOAT8) => Comparison::Double,
        _ if values.clone().any(Value::is_f64) => Comparison::Double,
        Some(&Type::DATE | &Type::TIMESTAMP | &Type::TIMESTAMPTZ) => Comparison::Time,
        _ if data_type == Some(&Type::NUMERIC) || values.any(Value::is_number) => {
            Comparison::Decimal
        }
        _ => Comparison::Text,
    }
}

/// Returns the text that PostgreSQL sends for `value`.
fn format_value(value: &Value) -> Option<String> {
    match value {
        Value::Null => None,
        Value::Bool(value) => Some(if *value { "t" } else { "f" }.into()),
        Value::String(text) => Some(text.clone()),
        Value::Array(elements) => {
            Some(format!("{{{}}}", elements.iter().map(format_element).join(",")))
        }
        Value::Number(_) | Value::Object(_) => Some(value.to_string()),
    }
}

fn format_element(element: &Value) -> String {
    let Some(text) = format_value(element) else { return "NULL".into() };
    let is_special =
        |character: char| character.is_ascii_whitespace() || "{},\"\\".contains(character);
    if text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(is_special) {
        format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
    } else {
        text
    }
}

impl CanonicalRow {
    fn new(row: TextRow, comparisons: &[Comparison]) -> Self {
        let mut canonical = Self::default();
        for (index, value) in row.into_iter().enumerate() {
            let comparison = comparisons.get(index).copied().unwrap_or(Comparison::Text);
            let exact_value = value.map(|text| match (comparison, text.parse::<f64>()) {
                (Comparison::Real | Comparison::Double, Ok(number)) => {
                    let is_real = comparison == Comparison::Real;
                    canonical.floats.push(if is_real { f64::from(number as f32) } else { number });
                    "float".into()
                }
                (Comparison::Decimal, _) => normalize_decimal(&text).unwrap_or(text),
                (Comparison::Time, _) => normalize_time(&text).unwrap_or(text),
                _ => text,
            });
            canonical.exact_values.push(exact_value);
        }
        canonical
    }

    fn compare_order(&self, other: &Self) -> Ordering {
        // Single precision first, so that a tie within the tolerance is decided by a later column.
        let pairs = self.floats.iter().zip(&other.floats);
        let coarse = pairs.clone().map(|(&left, &right)| (left as f32).total_cmp(&(right as f32)));
        let orderings = coarse.chain(pairs.map(|(left, right)| left.total_cmp(right)));
        orderings.fold(self.exact_values.cmp(&other.exact_values), Ordering::then)
    }

    fn matches(&self, other: &Self) -> bool {
        let is_close = |pair: EitherOrBoth<&f64, &f64>| match pair.both() {
            Some((left, right)) if left.is_finite() && right.is_finite() => {
                (left - right).abs() <= RELATIVE_TOLERANCE * left.abs().max(right.abs())
            }
            Some((left, right)) => left == right || (left.is_nan() && right.is_nan()),
            None => false,
        };
        self.exact_values == other.exact_values
            && self.floats.iter().zip_longest(&other.floats).all(is_close)
    }
}

impl std::fmt::Display for CanonicalRow {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let values = self.exact_values.iter().map(|value| value.as_deref().unwrap_or("NULL"));
        write!(formatter, "({})", values.format(", "))?;
        if self.floats.is_empty() {
            Ok(())
        } else {
            write!(formatter, " with floats {:?}", self.floats)
        }
    }
}

/// Returns the significant digits and the exponent, which are equal for equal numbers.
fn normalize_decimal(text: &str) -> Option<String> {
    let (sign, magnitude) = text.strip_prefix('-').map_or(("", text), |rest| ("-", rest));
    let (mantissa, exponent) = magnitude.split_once(['e', 'E']).unwrap_or((magnitude, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [whole, fraction].concat();
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let trimmed = digits.trim_end_matches('0');
    let exponent =
        i64::from(exponent.parse::<i32>().ok()?) + whole.len() as i64 - trimmed.len() as i64;
    Some(match trimmed.trim_start_matches('0') {
        "" => "0".into(),
        significant if exponent == 0 => format!("{sign}{significant}"),
        significant => format!("{sign}{significant}e{exponent}"),
    })
}

/// A time without an offset is in UTC.
fn normalize_time(text: &str) -> Option<String> {
    let with_offset = text.parse().map(|timestamp| TimeZone::UTC.to_datetime(timestamp));
    with_offset.or_else(|_| text.parse::<DateTime>()).ok().map(|time| time.to_string())
}
