//! Kernels that read or write texts.

use cutwise_types::{
    Column, ColumnData, DataType, TimeZone, Value, format_value, parse_value, write_cell,
};

use super::datum::{Datum, merge_nulls};
use super::quotient::QuotientColumn;
use crate::resources::{record_work, reserve_bytes};
use crate::scalar::Call;
use crate::scalar::datetime_format::DatetimeFormatter;
use crate::scalar::pattern::{match_texts, replace_in_texts};
use crate::scalar::text::{inspect_texts, transform_texts};
use crate::text_buffer::{TextBuffer, TextBuilder, append_text};
use crate::{DatetimeFunction, Function, PatternFunction, TextFunction, ZonedFunction};

/// Longer inputs are left to the evaluation by rows, which can be cancelled after each.
const MAX_INPUT_BYTES: usize = 16 << 20;

/// The result of a function that is the argument of another.
pub enum Intermediate {
    Datum(Datum),
    Texts(TextBuffer),
    Quotients(QuotientColumn),
}

impl Intermediate {
    pub fn into_datum(self) -> Datum {
        match self {
            Self::Datum(datum) => datum,
            Self::Texts(texts) => texts.into_column().into(),
            Self::Quotients(quotients) => quotients.into_column().into(),
        }
    }

    /// Includes the size of the result of `into_datum`.
    pub fn estimate_bytes(&self) -> usize {
        match self {
            Self::Datum(datum) => datum.estimate_bytes(),
            Self::Texts(texts) => 2 * texts.text.len() + 48 * texts.iter().len(),
            Self::Quotients(quotients) => 2 * size_of::<Value>() * quotients.values.scales.len(),
        }
    }

    pub fn as_datum(&self) -> Option<&Datum> {
        if let Self::Datum(datum) = self { Some(datum) } else { None }
    }

    pub(super) fn as_scalar(&self) -> Option<&Value> {
        self.as_datum()?.as_scalar()
    }

    pub(super) fn get_nulls(&self) -> Option<&[bool]> {
        match self {
            Self::Datum(datum) => datum.as_column()?.nulls.as_deref(),
            Self::Texts(texts) => texts.nulls.as_deref(),
            Self::Quotients(quotients) => quotients.nulls.as_deref(),
        }
    }

    /// Returns the text of each row, which is arbitrary for a NULL, and reserves a copy of all.
    fn list_texts(&self, row_count: usize) -> Option<Vec<&str>> {
        let texts: Vec<&str> = match self {
            Self::Texts(texts) => texts.iter().collect(),
            Self::Quotients(_) => return None,
            Self::Datum(Datum::Scalar(value)) => vec![value.as_text()?; row_count],
            Self::Datum(Datum::Column(column)) => {
                let ColumnData::Text { dictionary, codes } = &column.data else { return None };
                codes.iter().map(|&code| &*dictionary[code as usize]).collect()
            }
        };
        let byte_count = Some(texts.iter().map(|text| text.len()).sum())
            .filter(|&count| count <= MAX_INPUT_BYTES)?;
        reserve_bytes(byte_count).and_then(|()| record_work(byte_count)).ok().map(|()| texts)
    }
}

/// At least one of `inputs` is not a constant.
pub fn run_text_kernel(
    call: &Call<'_>,
    inputs: &[Intermediate],
    row_count: usize,
) -> Option<Intermediate> {
    use TextFunction::{Append, Concat, ConcatWithSeparator};
    if inputs.iter().any(|input| input.as_scalar() == Some(&Value::Null)) {
        return None;
    }
    let get_nulls = || merge_nulls(inputs.iter().filter_map(Intermediate::get_nulls));
    let finish_data = |data| Some(Intermediate::Datum(Column { data, nulls: get_nulls() }.into()));
    let list_constants =
        || inputs[1..].iter().map(|input| input.as_scalar().cloned()).collect::<Option<Vec<_>>>();
    let mut output = TextBuilder::default();
    match (call.function, inputs) {
        (Function::Text(function @ (Append | Concat | ConcatWithSeparator)), _) => {
            concatenate_texts(function, call, inputs, row_count, &mut output)?;
            if function != Append {
                return Some(Intermediate::Texts(output.finish(None)));
            }
        }
        (Function::Text(function), [first, others @ ..]) => {
            let texts = first.list_texts(row_count)?;
            if let Some(constants) = list_constants() {
                if let Some(data) = inspect_texts(function, &texts, &constants) {
                    return finish_data(data);
                }
                transform_texts(function, &texts, &constants, &mut output).ok()?.then_some(())?;
            } else {
                let others: Vec<&Datum> =
                    others.iter().map(Intermediate::as_datum).collect::<Option<_>>()?;
                let mut values = Vec::new();
                for (row, text) in texts.into_iter().enumerate() {
                    values.clear();
                    values.extend(others.iter().map(|other| other.get_value(row)));
                    let byte_count = values.iter().map(Value::estimate_bytes).sum();
                    reserve_bytes(byte_count).and_then(|()| record_work(byte_count)).ok()?;
                    transform_texts(function, &[text], &values, &mut output).ok()?.then_some(())?;
                }
            }
        }
        (Function::Pattern(PatternFunction::RegexReplace), [first, ..]) => {
            replace_in_texts(call, &first.list_texts(row_count)?, &list_constants()?, &mut output)
                .ok()?;
        }
        (Function::Pattern(function), [first, ..]) if *call.result_type == DataType::Boolean => {
            let results =
                match_texts(function, call, &first.list_texts(row_count)?, &list_constants()?);
            return finish_data(ColumnData::Boolean(results.ok()?));
        }
        (comparison, [left, right])
            if comparison.is_comparison() && call.get_argument_type(0).is_text() =>
        {
            return finish_data(ColumnData::Boolean(compare_texts(
                comparison,
                &left.list_texts(row_count)?,
                &right.list_texts(row_count)?,
            )));
        }
        (Function::Cast, [input]) if call.get_argument_type(0).is_text() => {
            if !call.result_type.is_number() && !call.result_type.is_datetime()
                || input.get_nulls().is_some()
            {
                return None;
            }
            let mut values = Vec::with_capacity(row_count);
            for text in input.list_texts(row_count)? {
                let value = parse_value(text, call.result_type).ok()?;
                // A short text with an exponent can be a long numeric.
                values.push(Some(value).filter(|value| {
                    value.as_numeric().is_none_or(|numeric| numeric.to_small().is_some())
                })?);
            }
            return Some(Intermediate::Datum(Column::from_values(values).into()));
        }
        (Function::Cast, [input])
            if matches!(call.result_type, DataType::Text | DataType::Varchar(None)) =>
        {
            return format_column(input.as_datum()?.as_column()?, call.get_argument_type(0))
                .map(Intermediate::Texts);
        }
        (
            Function::Datetime(DatetimeFunction::ToChar) | Function::Zoned(ZonedFunction::ToChar),
            [first, ..],
        ) => {
            let ColumnData::Integer(timestamps) = &first.as_datum()?.as_column()?.data else {
                return None;
            };
            format_timestamps(timestamps, &list_constants()?, &mut output)?;
        }
        _ => return None,
    }
    Some(Intermediate::Texts(output.finish(get_nulls())))
}

fn compare_texts(comparison: Function, left: &[&str], right: &[&str]) -> Vec<bool> {
    use std::cmp::Ordering::{Equal, Greater, Less};
    let outcomes = [Less, Equal, Greater].map(|ordering| comparison.accepts_ordering(ordering));
    let pairs = left.iter().zip(right);
    if matches!(comparison, Function::Equal | Function::NotEqual) {
        return pairs.map(|(left, right)| (left == right) == outcomes[1]).collect();
    }
    pairs
        .map(|(left, right)| {
            outcomes[(cutwise_types::compare_texts(left, right) as isize + 1) as usize]
        })
        .collect()
}

/// Handles the representations whose texts are short. A cast spells out Booleans, so not those.
fn format_column(column: &Column, data_type: &DataType) -> Option<TextBuffer> {
    let (ColumnData::Integer(_) | ColumnData::Float(_) | ColumnData::Decimal { scale: ..40, .. }) =
        column.data
    else {
        return None;
    };
    let mut output = TextBuilder::default();
    let outcome = output.add_rows(0..column.len(), |output, row| {
        if !column.is_null(row) {
            write_cell(output, column, row, data_type, &TimeZone::UTC);
        }
        Ok(())
    });
    outcome.ok().map(|()| output.finish(column.nulls.clone()))
}

fn concatenate_texts(
    function: TextFunction,
    call: &Call<'_>,
    inputs: &[Intermediate],
    row_count: usize,
    output: &mut TextBuilder,
) -> Option<()> {
    let convert_to_text = |(index, input): (usize, &Intermediate)| match (
        call.get_argument_type(index),
        input.as_datum()?,
    ) {
        (DataType::Text | DataType::Varchar(_) | DataType::Boolean, _) => None,
        (data_type, Datum::Scalar(value)) => {
            Some(Intermediate::Datum(Datum::Scalar(format_value(value, data_type).into())))
        }
        (data_type, Datum::Column(column)) => {
            format_column(column, data_type).map(Intermediate::Texts)
        }
    };
    reserve_bytes(64 * inputs.len() * row_count).ok()?;
    let converted: Vec<_> = inputs.iter().enumerate().map(convert_to_text).collect();
    let mut inputs =
        converted.iter().zip(inputs).map(|(text, input)| text.as_ref().unwrap_or(input));
    let separator = match function {
        TextFunction::ConcatWithSeparator => inputs.next()?.as_scalar()?.as_text()?,
        _ => "",
    };
    reserve_bytes(separator.len().saturating_mul(inputs.len() * row_count)).ok()?;
    let parts: Vec<_> = inputs
        .map(|input| Some((input.list_texts(row_count)?, input.get_nulls())))
        .collect::<Option<_>>()?;
    let outcome = output.add_rows(0..row_count, |output, row| {
        let mut prefix = "";
        for (texts, nulls) in &parts {
            if nulls.is_none_or(|nulls| !nulls[row]) {
                append_text(output, std::mem::replace(&mut prefix, separator));
                append_text(output, texts[row]);
            }
        }
        Ok(())
    });
    outcome.ok()
}

/// `arguments` are the template and an optional zone.
fn format_timestamps(
    timestamps: &[i64],
    arguments: &[Value],
    output: &mut TextBuilder,
) -> Option<()> {
    let template = arguments[0].as_text().filter(|template| (1..256).contains(&template.len()))?;
    let zone = arguments
        .get(1)
        .and_then(Value::as_text)
        .map(TimeZone::from_specification)
        .transpose()
        .ok()?;
    let local_timestamps = zone.as_ref().unwrap_or(&TimeZone::UTC).convert_all(timestamps, true)?;
    let formatter =
        DatetimeFormatter::compile(template, &DataType::Timestamp, zone.as_ref()).ok()?;
    let outcome =
        output.add_rows(timestamps.iter().zip(local_timestamps), |output, (&timestamp, local)| {
            formatter.write_timestamp(output, timestamp, local);
            Ok(())
        });
    outcome.ok()
}
