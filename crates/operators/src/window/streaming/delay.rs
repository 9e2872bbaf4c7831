//! Delays the values of each partition by a fixed number of rows.

use std::mem::replace;

use cutwise_types::simd::{map_indexed, map_slice, swap_indexes, test_any};
use cutwise_types::{Column, ColumnData, Value};

use crate::ordered::TextInterner;
use crate::relation::replace_nulls;

/// Stands for NULL in a ring. A column that has this word is delayed as [`Format::Values`].
const NULL_WORD: i64 = i64::MIN + 0x5d3a_91c7;

/// The first results of a partition are NULL.
pub(super) struct Delay {
    length: usize,
    /// The next slot of each partition's ring, unless `length` is one.
    positions: Vec<u32>,
    format: Format,
    /// The rings, unless `format` is [`Format::Values`].
    words: Vec<i64>,
    values: Vec<Value>,
    value_bytes: usize,
    texts: TextInterner,
}

/// How a 64-bit word stands for a value.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Format {
    /// All values so far are NULL.
    Unknown,
    Boolean,
    Integer,
    FloatBits,
    Decimal {
        scale: u16,
    },
    Interval {
        has_days: bool,
    },
    TextCode,
    Values,
}

impl Format {
    /// Returns `None` unless the values have a fixed width.
    pub fn convert_column(column: &Column) -> Option<(Self, std::borrow::Cow<'_, [i64]>)> {
        Some(match &column.data {
            ColumnData::Boolean(values) => (Self::Boolean, map_slice(values, i64::from).into()),
            ColumnData::Integer(values) => (Self::Integer, values.into()),
            ColumnData::Float(values) => {
                (Self::FloatBits, map_slice(values, |value| value.to_bits() as i64).into())
            }
            &ColumnData::Decimal { scale, ref mantissas } => {
                (Self::Decimal { scale }, mantissas.into())
            }
            &ColumnData::Interval { has_days, ref lengths } => {
                (Self::Interval { has_days }, lengths.into())
            }
            _ => return None,
        })
    }

    /// The inverse of [`Self::convert_column`]. Any other format gives NULLs.
    pub fn restore_column(self, words: Vec<i64>, nulls: Option<Vec<bool>>) -> Column {
        let data = match self {
            Self::Boolean => ColumnData::Boolean(map_slice(&words, |word| word != 0)),
            Self::Integer => ColumnData::Integer(words),
            Self::FloatBits => {
                ColumnData::Float(map_slice(&words, |word| f64::from_bits(word as u64)))
            }
            Self::Decimal { scale } => ColumnData::Decimal { scale, mantissas: words },
            Self::Interval { has_days } => ColumnData::Interval { has_days, lengths: words },
            Self::Unknown | Self::TextCode | Self::Values => return Column::nulls(words.len()),
        };
        Column::new(data, nulls)
    }
}

impl Delay {
    /// `length` is positive.
    pub fn new(length: usize) -> Self {
        Self {
            length,
            positions: Vec::new(),
            format: Format::Unknown,
            words: Vec::new(),
            values: Vec::new(),
            value_bytes: 0,
            texts: TextInterner::default(),
        }
    }

    pub fn estimate_bytes(&self, key_count: usize) -> usize {
        let slot_bytes = if self.format == Format::Values { size_of::<Value>() } else { 8 };
        key_count * (4 + self.length * slot_bytes) + self.value_bytes + self.texts.estimate_bytes()
    }

    /// `keys` has the partition of each row of `column`.
    pub fn shift_values(&mut self, keys: &[u32], key_count: usize, column: &Column) -> Column {
        let slots = self.advance_positions(keys, key_count);
        let (slots, slot_count) = (slots.as_deref().unwrap_or(keys), key_count * self.length);
        let converted = match Format::convert_column(column) {
            _ if self.format == Format::Values => None,
            None if column.count_nulls() == column.len() => {
                Some((self.format, vec![0; keys.len()].into()))
            }
            None => (self.texts.intern_texts(column))
                .map(|codes| (Format::TextCode, map_slice(&codes, i64::from).into())),
            converted => converted,
        };
        let Some((format, words)) = converted.filter(|(format, words)| {
            [Format::Unknown, *format].contains(&self.format) && !has_null_word(words)
        }) else {
            return self.shift_boxed_values(slots, slot_count, column);
        };
        self.format = format;
        self.words.resize(slot_count, NULL_WORD);
        let marked_words =
            column.nulls.as_ref().map(|nulls| replace_nulls(&words, nulls, NULL_WORD));
        let words = swap_indexes(&mut self.words, slots, marked_words.as_deref().unwrap_or(&words));
        self.restore_column(words)
    }

    fn restore_column(&self, mut words: Vec<i64>) -> Column {
        let nulls = has_null_word(&words).then(|| map_slice(&words, |word| word == NULL_WORD));
        if let Some(nulls) = &nulls {
            words = replace_nulls(&words, nulls, 0);
        }
        match self.texts.get_dictionary().filter(|_| self.format == Format::TextCode) {
            Some(dictionary) => Column::new(
                ColumnData::Text { dictionary, codes: map_slice(&words, |code| code as u32) },
                nulls,
            ),
            None => self.format.restore_column(words, nulls),
        }
    }

    fn shift_boxed_values(&mut self, slots: &[u32], slot_count: usize, column: &Column) -> Column {
        let count_heap_bytes = |value: &Value| value.estimate_bytes() - size_of::<Value>();
        if self.format != Format::Values {
            let words = std::mem::take(&mut self.words);
            self.values = self.restore_column(words).to_values();
            self.value_bytes = self.values.iter().map(count_heap_bytes).sum();
            (self.format, self.texts) = (Format::Values, TextInterner::default());
        }
        self.values.resize(slot_count, Value::Null);
        Column::from_values(slots.iter().zip(column.iter()).map(|(&slot, value)| {
            self.value_bytes += count_heap_bytes(&value);
            let old_value = replace(&mut self.values[slot as usize], value);
            self.value_bytes = self.value_bytes.saturating_sub(count_heap_bytes(&old_value));
            old_value
        }))
    }

    /// Returns the slot of each row, or `None` if that is its key.
    fn advance_positions(&mut self, keys: &[u32], key_count: usize) -> Option<Vec<u32>> {
        let length = Some(self.length as u32).filter(|&length| length > 1)?;
        self.positions.resize(key_count, 0);
        let positions = self.positions.as_mut_slice();
        Some(map_indexed(keys, move |_, key| advance_position(&mut positions[key], key, length)))
    }
}

/// Returns the slot at `position` in the ring of `key`, and moves `position` to the next.
#[inline(always)]
pub(super) fn advance_position(position: &mut u32, key: usize, length: u32) -> u32 {
    let next_position = std::hint::select_unpredictable(*position + 1 == length, 0, *position + 1);
    key as u32 * length + replace(position, next_position)
}

fn has_null_word(words: &[i64]) -> bool {
    test_any(words, |word| word == NULL_WORD)
}
