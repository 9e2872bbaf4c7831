//! Decodes a client's parameters and `COPY` data within the memory limit and off the links' thread.

use std::sync::Arc;

use cutwise_runtime::{MemoryBudget, Reservation, run_compute_unless};
use cutwise_types::{DataType, Result, Value};

use crate::Session;
use crate::activity::{SessionEntry, SharedReservation};
use crate::session::run_until_interrupted;

/// Decoding that needs less memory costs less than the switch to another thread.
const MAX_INLINE_MEMORY_BYTES: usize = 16 << 10;
/// An array element, its copy while the array is built, or a field of a date.
const MEMORY_BYTES_PER_ELEMENT: usize = 3 * size_of::<Value>();
const MAX_NUMERIC_EXPONENT: usize = 1 << 18;

#[derive(Clone, Copy)]
pub enum InputFormat {
    Text,
    Binary,
}

/// Charges memory to the node's limit and to one session.
pub struct SessionMemory {
    budget: MemoryBudget,
    entry: Arc<SessionEntry>,
}

impl SessionMemory {
    /// Charges `byte_count` until the result is dropped.
    pub fn reserve(&self, byte_count: usize) -> Result<SharedReservation> {
        Ok(self.entry.track_reservation(self.budget.reserve(byte_count)?))
    }
}

impl Session {
    pub fn get_memory(&self) -> SessionMemory {
        SessionMemory { budget: self.node.resources.memory.clone(), entry: self.entry.clone() }
    }

    /// Runs `decode` until the statement is interrupted. It gets a reservation of `memory_bytes`.
    pub async fn decode_input<T: Send + 'static>(
        &mut self,
        memory_bytes: usize,
        decode: impl FnOnce(&mut Reservation) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let is_short = memory_bytes <= MAX_INLINE_MEMORY_BYTES;
        let mut reservation =
            self.node.resources.memory.reserve(if is_short { 0 } else { memory_bytes })?;
        let decoding = run_compute_unless(is_short, move || decode(&mut reservation));
        run_until_interrupted(self.wait_for_interruption(), decoding).await
    }
}

/// Returns the peak memory of decoding `input`, which has values of `data_type`.
pub fn estimate_decoding_memory(input: &[u8], format: InputFormat, data_type: &DataType) -> usize {
    use DataType::{Date, Interval, Time, Timestamp, TimestampTz};
    let element_type = data_type.get_element_type();
    let scalar_type = element_type.unwrap_or(data_type);
    let element_count = match (format, element_type) {
        (_, None) => 0,
        (InputFormat::Binary, _) => input.len() / size_of::<u64>(),
        (InputFormat::Text, _) => input.iter().filter(|&&byte| byte == b',').count(),
    };
    let expansion_bytes = match (format, scalar_type) {
        (InputFormat::Text, DataType::Numeric { .. }) => estimate_exponent_memory(input),
        (InputFormat::Binary, DataType::Numeric { .. }) => estimate_weight_memory(input),
        (InputFormat::Text, Date | Time | Timestamp | TimestampTz | Interval) => {
            MEMORY_BYTES_PER_ELEMENT
                * input.iter().filter(|byte| byte.is_ascii_whitespace()).count()
        }
        _ => 0,
    };
    3 * input.len() + MEMORY_BYTES_PER_ELEMENT * element_count + expansion_bytes
}

/// A `NUMERIC` stores the zeros that its exponent stands for, in under half a byte each.
pub(crate) fn estimate_exponent_memory(text: &[u8]) -> usize {
    let is_escape = |byte: &u8| matches!(byte, b'\\' | b'"');
    let find_exponent = |word: &[u8]| {
        let mut bytes = word.iter().filter(|byte| !is_escape(byte) && !matches!(byte, b'.' | b'+'));
        bytes
            .find(|byte| !byte.is_ascii_digit())
            .filter(|byte| byte.eq_ignore_ascii_case(&b'e'))?;
        bytes.try_fold(0, |exponent, &byte| {
            let exponent = 10 * exponent + char::from(byte).to_digit(10)? as usize;
            (exponent <= MAX_NUMERIC_EXPONENT).then_some(exponent)
        })
    };
    let words = text.split(|byte| {
        !byte.is_ascii_alphanumeric() && !is_escape(byte) && !matches!(byte, b'.' | b'+')
    });
    words.filter_map(find_exponent).sum::<usize>() / 2
}

/// As [`estimate_exponent_memory`], for each sequence of a length, the matching number of base-10000
/// digits and a weight, and for the weight of a single value without a length.
fn estimate_weight_memory(input: &[u8]) -> usize {
    let read_word = |bytes: &[u8], index: usize| {
        let word = bytes.get(2 * index..).and_then(<[u8]>::first_chunk);
        word.map_or(0, |&word| i16::from_be_bytes(word).max(0) as usize)
    };
    let headers = input.windows(8).filter(|header| {
        read_word(header, 0) == 0
            && read_word(header, 1) == 8 + 2 * read_word(header, 2)
            && read_word(header, 2) > 0
    });
    let is_single_value = input.len() == 8 + 2 * read_word(input, 0);
    let single_weight = if is_single_value { read_word(input, 1) } else { 0 };
    2 * (single_weight + headers.map(|header| read_word(header, 3)).sum::<usize>())
}
