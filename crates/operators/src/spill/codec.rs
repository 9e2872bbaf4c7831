//! Encodes the rows of one column into the partitions of a run.
//!
//! A fixed-width value, or the code of a text, takes 0, 1, 2, 4 or 8 bytes in a frame of reference.
//! The bytes never leave the process, so the format has no version.

use std::sync::Arc;

use cutwise_encoding::{Frame, IntegerMapping, find_frame};
use cutwise_types::simd::{extend_mapped, map_slice};
use cutwise_types::{Column, ColumnData, Error, Result, Text, Value};

use crate::keys::{Access, ValueMap};

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Format {
    /// Every row is NULL.
    #[default]
    Null,
    Fixed(IntegerMapping),
    /// Indexes into the encoder's dictionary.
    TextCode,
    /// A length and the bytes.
    Text,
    Serialized,
}

#[derive(Clone, Copy)]
pub(super) struct RunLayout {
    pub format: Format,
    frame: Frame,
    /// Whether a byte for each row precedes the values of a partition.
    has_nulls: bool,
}

impl RunLayout {
    fn get_value_bytes(&self) -> usize {
        match self.frame.max_offset {
            0 => 0,
            max_offset => (max_offset.ilog2() as usize / 8 + 1).next_power_of_two(),
        }
    }

    /// Returns values with the same frame of reference as the run's, if those all have a fixed width.
    pub fn list_bounds(&self) -> Option<Column> {
        let (Format::Fixed(mapping), false) = (self.format, self.has_nulls) else { return None };
        let Frame { base, step, max_offset } = self.frame;
        let bounds = [0, max_offset.min(1), max_offset]
            .map(|offset| base.wrapping_add_unsigned(step * offset));
        Some(mapping.restore_values(bounds.into()).into())
    }

    /// Excludes values of variable length.
    pub fn get_row_bytes(&self) -> usize {
        self.get_value_bytes() + usize::from(self.has_nulls)
    }
}

#[derive(Default)]
pub(super) struct ColumnEncoder {
    pub format: Format,
    dictionary: ValueMap,
    integers: Vec<i64>,
    /// The values of variable length, and the length of each.
    bytes: Vec<u8>,
    pub lengths: Vec<usize>,
    /// Ends at the last chunk that had a NULL.
    nulls: Vec<bool>,
}

impl ColumnEncoder {
    pub fn estimate_dictionary_bytes(&self) -> usize {
        self.dictionary.estimate_bytes()
    }

    /// Returns the format for `column` and all later ones. It changes at most four times.
    pub fn select_format(&self, column: &Column, max_dictionary_bytes: usize) -> Format {
        let format = match &column.data {
            ColumnData::Boolean(_) => Format::Fixed(IntegerMapping::Boolean),
            ColumnData::Integer(_) => Format::Fixed(IntegerMapping::Integer),
            ColumnData::Float(_) => Format::Fixed(IntegerMapping::DoubleBits),
            &ColumnData::Decimal { scale, .. } => Format::Fixed(IntegerMapping::Decimal { scale }),
            ColumnData::Text { .. } if self.estimate_dictionary_bytes() < max_dictionary_bytes => {
                Format::TextCode
            }
            ColumnData::Text { .. } => Format::Text,
            ColumnData::Generic(_) if column.count_nulls() == column.len() => self.format,
            ColumnData::Generic(_)
            | ColumnData::Interval { .. }
            | ColumnData::Array { .. }
            | ColumnData::FloatTerms(_) => Format::Serialized,
        };
        match (self.format, format) {
            (Format::Null, _) | (Format::TextCode, Format::Text) => format,
            _ if format == self.format => format,
            _ => Format::Serialized,
        }
    }

    /// Appends `column` to `row_count` pending rows. `format` must have been selected for it.
    pub fn add_column(&mut self, column: &Column, row_count: usize) {
        if let Some(nulls) = &column.nulls {
            self.nulls.resize(row_count, false);
            self.nulls.extend_from_slice(nulls);
        }
        let integers = &mut self.integers;
        match (self.format, &column.data) {
            (Format::Text | Format::Serialized, _)
            | (
                _,
                ColumnData::Interval { .. } | ColumnData::Array { .. } | ColumnData::FloatTerms(_),
            ) => self.serialize_values(column),
            (_, ColumnData::Boolean(values)) => extend_mapped(integers, values, i64::from),
            (_, ColumnData::Integer(values) | ColumnData::Decimal { mantissas: values, .. }) => {
                integers.extend_from_slice(values);
            }
            (_, ColumnData::Float(values)) => {
                extend_mapped(integers, values, |value| value.to_bits() as i64);
            }
            (_, ColumnData::Text { .. }) => {
                extend_mapped(
                    integers,
                    &self.dictionary.map_values(column, Access::Insert),
                    i64::from,
                );
            }
            (_, ColumnData::Generic(_)) => {
                integers.resize(row_count + column.len(), integers.last().copied().unwrap_or(0));
            }
        }
    }

    fn serialize_values(&mut self, column: &Column) {
        for row in 0..column.len() {
            let (start, output) = (self.bytes.len(), &mut self.bytes);
            let result = match &column.data {
                _ if self.format == Format::Serialized => {
                    postcard::to_io(&column.get_value(row), output)
                }
                ColumnData::Text { dictionary, codes } if !column.is_null(row) => {
                    postcard::to_io(&*dictionary[codes[row] as usize], output)
                }
                _ => postcard::to_io("", output),
            };
            self.lengths.push(result.expect("writing to a vector cannot fail").len() - start);
        }
    }

    pub fn compute_layout(&self) -> RunLayout {
        let frame = find_frame(&self.integers);
        RunLayout { format: self.format, frame, has_nulls: !self.nulls.is_empty() }
    }

    /// Moves each pending row to the cursor of its partition in `output`, and advances that cursor.
    pub fn write_rows(
        &mut self,
        layout: &RunLayout,
        partitions: &[u16],
        cursors: &mut [usize],
        output: &mut [u8],
    ) {
        if layout.has_nulls {
            self.nulls.resize(partitions.len(), false);
            scatter_integers::<1>(self.nulls.drain(..).map(u64::from), partitions, cursors, output);
        }
        let offsets = self.integers.drain(..).map(layout.frame.create_offset_function());
        match layout.get_value_bytes() {
            0 => drop(offsets),
            1 => scatter_integers::<1>(offsets, partitions, cursors, output),
            2 => scatter_integers::<2>(offsets, partitions, cursors, output),
            4 => scatter_integers::<4>(offsets, partitions, cursors, output),
            _ => scatter_integers::<8>(offsets, partitions, cursors, output),
        }
        let mut start = 0;
        for (length, &partition) in self.lengths.drain(..).zip(partitions) {
            let cursor = &mut cursors[usize::from(partition)];
            output[*cursor..][..length].copy_from_slice(&self.bytes[start..][..length]);
            *cursor += length;
            start += length;
        }
        self.bytes.clear();
    }

    /// Returns the value of each text code.
    pub fn build_dictionary(&self) -> Column {
        self.dictionary.take_values(&Vec::from_iter(0..self.dictionary.len() as u32))
    }
}

/// The memory of `column` in `format`, both while it is pending and after it is decoded.
pub(super) fn estimate_column_bytes(column: &Column, format: Format) -> usize {
    match (format, &column.data) {
        (Format::Text | Format::Serialized, ColumnData::Text { dictionary, codes }) => {
            codes.iter().map(|&code| size_of::<Value>() + dictionary[code as usize].len()).sum()
        }
        (Format::Serialized, _) => column.estimate_bytes().max(size_of::<Value>() * column.len()),
        _ => size_of::<i64>() * column.len(),
    }
}

fn scatter_integers<const WIDTH: usize>(
    values: impl Iterator<Item = u64>,
    partitions: &[u16],
    cursors: &mut [usize],
    output: &mut [u8],
) {
    if let [cursor] = cursors {
        for (bytes, value) in output[*cursor..].as_chunks_mut::<WIDTH>().0.iter_mut().zip(values) {
            bytes.copy_from_slice(&value.to_le_bytes()[..WIDTH]);
        }
        *cursor += WIDTH * partitions.len();
        return;
    }
    for (value, &partition) in values.zip(partitions) {
        let cursor = &mut cursors[usize::from(partition)];
        output[*cursor..*cursor + WIDTH].copy_from_slice(&value.to_le_bytes()[..WIDTH]);
        *cursor += WIDTH;
    }
}

/// Collects the rows of consecutive runs that have one format.
#[derive(Default)]
pub(super) struct ColumnDecoder {
    pub format: Format,
    row_count: usize,
    integers: Vec<i64>,
    texts: Vec<Text>,
    values: Vec<Value>,
    nulls: Vec<bool>,
}

impl ColumnDecoder {
    /// Decodes `row_count` rows from the start of `input`, and removes their bytes.
    pub fn read_rows(
        &mut self,
        layout: &RunLayout,
        row_count: usize,
        input: &mut &[u8],
    ) -> Result<()> {
        let (fixed_bytes, remainder) = input.split_at(layout.get_row_bytes() * row_count);
        let (flags, packed) = fixed_bytes.split_at(usize::from(layout.has_nulls) * row_count);
        *input = remainder;
        if layout.has_nulls {
            self.nulls.resize(self.row_count, false);
            extend_mapped(&mut self.nulls, flags, |flag| flag != 0);
        }
        self.format = layout.format;
        self.row_count += row_count;
        match (layout.format, layout.get_value_bytes()) {
            (Format::Text, _) => {
                for _ in 0..row_count {
                    self.texts.push(take_serialized::<&str>(input)?.into());
                }
            }
            (Format::Serialized, _) => {
                for _ in 0..row_count {
                    self.values.push(take_serialized(input)?);
                }
            }
            (_, 0) => self.integers.resize(self.row_count, layout.frame.base),
            (_, 1) => widen_integers::<1>(packed, layout.frame, &mut self.integers),
            (_, 2) => widen_integers::<2>(packed, layout.frame, &mut self.integers),
            (_, 4) => widen_integers::<4>(packed, layout.frame, &mut self.integers),
            _ => widen_integers::<8>(packed, layout.frame, &mut self.integers),
        }
        Ok(())
    }

    /// `dictionary` is that of the encoder.
    pub fn finish(mut self, dictionary: &Column) -> Column {
        let data = match self.format {
            Format::Null => return Column::nulls(self.row_count),
            Format::Fixed(mapping) => mapping.restore_values(self.integers),
            Format::TextCode => {
                dictionary.take(&map_slice(&self.integers, |code| code as u32)).data
            }
            Format::Text => {
                let codes = (0..self.row_count as u32).collect();
                ColumnData::Text { dictionary: Arc::new(self.texts), codes }
            }
            Format::Serialized => return Column::from_values(self.values),
        };
        let nulls = (!self.nulls.is_empty()).then(|| {
            self.nulls.resize(self.row_count, false);
            self.nulls
        });
        Column::new(data, nulls)
    }
}

fn take_serialized<'a, T: serde::Deserialize<'a>>(input: &mut &'a [u8]) -> Result<T> {
    let (value, remainder) = postcard::take_from_bytes(input)
        .map_err(|error| Error::corrupted(format!("a spilled value is malformed: {error}")))?;
    *input = remainder;
    Ok(value)
}

fn widen_integers<const WIDTH: usize>(packed: &[u8], frame: Frame, output: &mut Vec<i64>) {
    extend_mapped(output, packed.as_chunks::<WIDTH>().0, move |bytes| {
        let mut word = [0; 8];
        word[..WIDTH].copy_from_slice(&bytes);
        frame.base.wrapping_add_unsigned(frame.step.wrapping_mul(u64::from_le_bytes(word)))
    });
}
