//! `array_agg` and `string_agg`, whose results are as large as their inputs.

use std::ops::Range;

use cutwise_algebra::AggregateFunction;
use cutwise_types::{Batch, Result, Value};

use super::GroupFold;
use crate::{LocalContext, Reservation};

/// Reserves memory before it appends, and holds it for all its results until it is dropped.
pub(crate) struct ListFold<'a> {
    context: &'a LocalContext,
    function: AggregateFunction,
    elements: Vec<Value>,
    text: Option<String>,
    finished_bytes: usize,
    group_bytes: usize,
    reservation: Reservation,
}

impl<'a> ListFold<'a> {
    pub fn new(function: AggregateFunction, context: &'a LocalContext) -> Self {
        let reservation = context.resources.memory.create_reservation();
        Self {
            context,
            function,
            elements: Vec::new(),
            text: None,
            finished_bytes: 0,
            group_bytes: 0,
            reservation,
        }
    }

    /// The current group counts twice, because finishing it makes a copy.
    fn charge_bytes(&mut self, byte_count: usize) -> Result<()> {
        self.group_bytes += byte_count;
        let needed_bytes = self.finished_bytes + 2 * self.group_bytes;
        if needed_bytes > self.reservation.get_byte_count() {
            self.context.check_cancellation()?;
            self.context
                .resize_reservation(&mut self.reservation, needed_bytes + needed_bytes / 16)?;
        }
        Ok(())
    }
}

impl GroupFold for ListFold<'_> {
    fn add_rows(&mut self, inputs: &Batch, _: Option<&[u64]>, rows: Range<usize>) -> Result<()> {
        for row in rows {
            let value = inputs.columns[0].get_value(row);
            if self.function == AggregateFunction::ArrayAgg {
                self.charge_bytes(value.estimate_bytes())?;
                self.elements.push(value);
            } else if let Some(text) = value.as_text() {
                let separator = inputs.columns[1].get_value(row);
                let separator = self.text.as_ref().and(separator.as_text()).unwrap_or("");
                self.charge_bytes(separator.len() + text.len())?;
                self.text.get_or_insert_default().extend([separator, text]);
            }
        }
        Ok(())
    }

    fn finish_group(&mut self) -> Result<Value> {
        self.finished_bytes += std::mem::take(&mut self.group_bytes);
        Ok(match self.text.take() {
            Some(text) => text.into(),
            None if self.elements.is_empty() => Value::Null,
            None => Value::Array(std::mem::take(&mut self.elements).into()),
        })
    }
}
