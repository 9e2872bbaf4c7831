//! Decodes a text column without building its texts, so that a scan pays only for selected rows.

use std::ops::Range;

use cutwise_types::{Column, ColumnData, NULL_INDEX, Result, Text, hash_key_text};

use crate::bits::create_malformed_error;
use crate::column::{TEXT_TAG, read_null_flags};
use crate::front_coded::FrontCodedTexts;
use crate::numbered_texts::{NumberedTexts, Stem};
use crate::text::read_indexes;
use crate::{VALUES_PER_COLUMN, start_reading};

pub struct LazyTexts {
    entries: Entries,
    /// The entry of each row, or [`NULL_INDEX`].
    codes: Vec<u32>,
}

enum Entries {
    Numbered(NumberedTexts),
    Inline(Vec<Text>),
    Concatenated(String, Vec<Range<usize>>),
}

impl Entries {
    fn from_front_coded(entries: &FrontCodedTexts) -> Result<Self> {
        if let Some(texts) = entries.build_inline_texts() {
            return Ok(Self::Inline(texts));
        }
        let (mut texts, mut ranges) = (String::new(), Vec::new());
        entries.visit_texts(|text| {
            ranges.push(texts.len()..texts.len() + text.len());
            texts.push_str(text);
        })?;
        Ok(Self::Concatenated(texts, ranges))
    }
}

impl LazyTexts {
    /// Decodes a nonempty batch of one column. Returns `None` unless it has a text.
    pub fn decode(bytes: &[u8]) -> Result<Option<Self>> {
        let (mut reader, row_count) = start_reading(bytes)?;
        reader.charge_values(row_count.saturating_add(VALUES_PER_COLUMN))?;
        if reader.read_gamma() != 1 {
            return Err(create_malformed_error("expected one column"));
        }
        let (value_indexes, value_count) = read_null_flags(&mut reader, row_count)?;
        if value_count == 0 || reader.read_gamma() != TEXT_TAG {
            return Ok(None);
        }
        let entry_count = value_count.saturating_sub(reader.read_length());
        let (entry_count, entries) = if reader.read_flag() {
            let texts = NumberedTexts::read(&mut reader, entry_count)?;
            (texts.count_entries(), Entries::Numbered(texts))
        } else {
            (
                entry_count,
                Entries::from_front_coded(&FrontCodedTexts::read(&mut reader, entry_count)?)?,
            )
        };
        let mut codes = read_indexes(&mut reader, value_count, entry_count)?;
        if let Some(indexes) = value_indexes {
            let get_code = |index| codes.get(index as usize).copied().unwrap_or(NULL_INDEX);
            codes = indexes.into_iter().map(get_code).collect();
        }
        reader.finish().map(|()| Some(Self { entries, codes }))
    }

    pub fn row_count(&self) -> usize {
        self.codes.len()
    }

    /// Returns the [`hash_key_text`] of each of `rows`, and zero for NULL.
    pub fn hash_rows(&self, rows: &[u32]) -> Vec<u64> {
        let codes = rows.iter().map(|&row| self.codes[row as usize] as usize);
        match &self.entries {
            Entries::Numbered(texts) => {
                let hashes = texts.map_entries(Stem::hash_text);
                codes.map(|code| hashes.get(code).copied().unwrap_or(0)).collect()
            }
            Entries::Inline(texts) => {
                codes.map(|code| texts.get(code).map_or(0, |text| hash_key_text(text))).collect()
            }
            Entries::Concatenated(texts, ranges) => {
                let hash_range = |range: &Range<usize>| hash_key_text(&texts[range.clone()]);
                codes.map(|code| ranges.get(code).map_or(0, hash_range)).collect()
            }
        }
    }

    /// Returns the text of each of `rows`, or `None` if the texts are numbered or all short.
    pub fn borrow_long_texts(&self, rows: &[u32]) -> Option<Vec<Option<&str>>> {
        let Entries::Concatenated(texts, ranges) = &self.entries else { return None };
        let get_text =
            |&row: &u32| Some(&texts[ranges.get(self.codes[row as usize] as usize)?.clone()]);
        Some(rows.iter().map(get_text).collect())
    }

    pub fn take_rows(&self, rows: &[u32]) -> Column {
        let mut texts = Vec::with_capacity(rows.len());
        let mut new_codes = vec![NULL_INDEX; self.codes.len()];
        let nulls = Vec::from_iter(rows.iter().map(|&row| self.codes[row as usize] == NULL_INDEX));
        let codes = rows.iter().zip(&nulls).map(|(&row, &is_null)| {
            let code = if is_null { 0 } else { self.codes[row as usize] as usize };
            if new_codes[code] == NULL_INDEX {
                new_codes[code] = texts.len() as u32;
                texts.push(self.build_text(code));
            }
            new_codes[code]
        });
        let codes = codes.collect();
        Column::new(ColumnData::Text { dictionary: texts.into(), codes }, Some(nulls))
    }

    #[inline]
    fn build_text(&self, code: usize) -> Text {
        match &self.entries {
            Entries::Numbered(texts) => texts.build_text(code),
            Entries::Inline(texts) => texts[code].clone(),
            Entries::Concatenated(texts, ranges) => texts[ranges[code].clone()].into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use cutwise_types::{Batch, Value, mix_bits};

    use super::*;
    use crate::encode_batch;

    #[test]
    fn selected_rows_equal_those_of_the_whole_column() {
        let formats: [fn(u64) -> String; 5] = [
            |key| format!("m{:01$}", key.pow(4), key as usize % 12),
            |key| format!("the_meter_of_substation_{key}"),
            |key| format!("{}é{:03}", key % 3, key / 3),
            |key| format!("{:x}", mix_bits(key)),
            |key| format!("é{:x}", mix_bits(key)),
        ];
        for (format_key, null_limit) in formats.into_iter().flat_map(|f| [(f, 0), (f, 30)]) {
            let keys = (0..300).map(|row| mix_bits(row) % 200);
            let rows = Vec::from_iter(keys.map(|key| {
                [if key < null_limit { Value::Null } else { Value::Text(format_key(key).into()) }]
            }));
            let (batch, selection) = (Batch::from_rows(1, &rows), Vec::from_iter(100..250));
            let texts = LazyTexts::decode(&encode_batch(&batch)).unwrap().unwrap();
            let expected = batch.columns[0].take(&selection).to_values();
            assert_eq!(texts.take_rows(&selection).to_values(), expected);
            let hashes = expected.iter().map(|value| value.as_text().map_or(0, hash_key_text));
            assert!(hashes.eq(texts.hash_rows(&selection)));
        }
        for value in [Value::Null, Value::Integer(1)] {
            let bytes = encode_batch(&Batch::from_rows(1, &[[value]]));
            assert!(LazyTexts::decode(&bytes).unwrap().is_none());
        }
    }
}
