//! The texts that one function passes to the next, without an allocation for each.

use cutwise_types::{Column, ColumnData, Result};
use foldhash::{HashMap, HashMapExt};

use crate::splitting::check_result_size;

#[derive(Default)]
pub struct TextBuilder {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl TextBuilder {
    /// For each of `items`, adds the UTF-8 text that `write` appends.
    #[inline]
    pub fn add_rows<T>(
        &mut self,
        items: impl ExactSizeIterator<Item = T>,
        mut write: impl FnMut(&mut Vec<u8>, T) -> Result<()>,
    ) -> Result<()> {
        self.ends.reserve(items.len());
        self.bytes.reserve(24 * items.len());
        for item in items {
            write(&mut self.bytes, item)?;
            self.ends.push(self.bytes.len());
            check_result_size(self.bytes.len(), self.ends.len())?;
        }
        Ok(())
    }

    /// Adds the part that `select` returns of each of `texts`, and returns the added bytes.
    #[inline]
    pub fn add_parts<'a>(
        &mut self,
        texts: &[&'a str],
        select: impl Fn(&'a str) -> &'a str,
    ) -> Result<&mut [u8]> {
        let start = self.bytes.len();
        self.add_rows(texts.iter(), |output, text| {
            append_text(output, select(text));
            Ok(())
        })?;
        Ok(&mut self.bytes[start..])
    }

    pub fn finish(self, nulls: Option<Vec<bool>>) -> TextBuffer {
        let text = String::from_utf8(self.bytes).expect("text functions write UTF-8");
        TextBuffer { text, ends: self.ends, nulls }
    }
}

/// Copies a short text with two overlapping moves instead of a call of `memcpy`.
#[inline(always)]
pub fn append_text(output: &mut Vec<u8>, text: &str) {
    #[inline(always)]
    fn append_ends<const N: usize>(output: &mut Vec<u8>, bytes: &[u8]) {
        let tail_start = output.len() + bytes.len() - N;
        output.extend_from_slice(&bytes[..N]);
        output.truncate(tail_start);
        output.extend_from_slice(&bytes[bytes.len() - N..]);
    }
    let bytes = text.as_bytes();
    match bytes.len() {
        0 => {}
        1 => output.push(bytes[0]),
        2..4 => append_ends::<2>(output, bytes),
        4..8 => append_ends::<4>(output, bytes),
        8..=16 => append_ends::<8>(output, bytes),
        _ => output.extend_from_slice(bytes),
    }
}

pub struct TextBuffer {
    pub text: String,
    pub ends: Vec<usize>,
    pub nulls: Option<Vec<bool>>,
}

impl TextBuffer {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &str> {
        let mut start = 0;
        self.ends.iter().map(move |&end| &self.text[std::mem::replace(&mut start, end)..end])
    }

    /// Equal texts share a dictionary entry, unless the first rows are nearly all different.
    pub fn into_column(self) -> Column {
        const SAMPLE_ROW_COUNT: usize = 256;
        let mut known_codes = HashMap::with_capacity(SAMPLE_ROW_COUNT.min(self.ends.len()));
        known_codes.extend(self.iter().take(SAMPLE_ROW_COUNT).map(|text| (text, 0)));
        let has_duplicates = known_codes.len() < SAMPLE_ROW_COUNT * 15 / 16;
        known_codes.clear();
        let mut dictionary = Vec::with_capacity(if has_duplicates { 0 } else { self.ends.len() });
        let mut add_text = |text: &str| {
            dictionary.push(text.into());
            dictionary.len() as u32 - 1
        };
        let codes = self.iter().map(|text| match has_duplicates {
            true => *known_codes.entry(text).or_insert_with(|| add_text(text)),
            false => add_text(text),
        });
        let codes = codes.collect();
        Column::new(ColumnData::Text { dictionary: dictionary.into(), codes }, self.nulls)
    }
}
