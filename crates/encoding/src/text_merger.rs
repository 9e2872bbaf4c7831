//! Decodes successive text columns into one dictionary that only grows.
//!
//! The entries of an encoded dictionary are sorted, so they are merged with the known ones without
//! hashing. Only a new text is built, and a numbered one is compared by its number.

use std::cmp::Ordering;
use std::sync::Arc;

use cutwise_types::{Result, Text, compare_texts};
use hashbrown::HashMap;

use crate::bits::{BitReader, create_malformed_error};
use crate::column::TEXT_TAG;
use crate::front_coded::FrontCodedTexts;
use crate::numbered_texts::NumberedTexts;
use crate::text::{read_indexes, split_number};
use crate::{VALUES_PER_COLUMN, start_reading};

/// A text has two entries if one column numbers it and another does not.
#[derive(Default)]
pub struct TextMerger {
    texts: Arc<Vec<Text>>,
    /// By stem: the number, the padded width and the code of each text, in ascending order.
    numbered: HashMap<Text, Vec<(i64, u32, u32)>>,
    /// The codes of the other texts, in the order of [`split_number`].
    unnumbered: Vec<u32>,
}

impl TextMerger {
    /// Every earlier result is a prefix of this one.
    pub fn get_dictionary(&self) -> &Arc<Vec<Text>> {
        &self.texts
    }

    /// Decodes a nonempty batch of one text column without NULL, and returns the code of each row.
    pub fn merge_column(&mut self, bytes: &[u8]) -> Result<Vec<u32>> {
        let (mut reader, row_count) = start_reading(bytes)?;
        reader.charge_values(row_count.saturating_add(VALUES_PER_COLUMN))?;
        if reader.read_gamma() != 1 || reader.read_flag() || reader.read_gamma() != TEXT_TAG {
            return Err(create_malformed_error("expected one text column without NULL"));
        }
        let entry_count = row_count.saturating_sub(reader.read_length());
        let entry_codes = match reader.read_flag() {
            true => self.merge_numbered(&NumberedTexts::read(&mut reader, entry_count)?),
            false => self.merge_unnumbered(&mut reader, entry_count)?,
        };
        let mut codes = read_indexes(&mut reader, row_count, entry_codes.len())?;
        codes.iter_mut().for_each(|code| *code = entry_codes[*code as usize]);
        reader.finish().map(|()| codes)
    }

    fn merge_numbered(&mut self, entries: &NumberedTexts) -> Vec<u32> {
        let mut codes = Vec::with_capacity(entries.count_entries());
        for (stem, numbers) in entries.iterate_stems() {
            let mut merge = Merge::new(self.numbered.entry(stem.text.clone()).or_default());
            codes.extend(numbers.map(|(number, width)| {
                let compare = |entry: (i64, u32, u32)| (entry.0, entry.1).cmp(&(number, width));
                let entry = merge.find_next(compare).unwrap_or_else(|| {
                    let text = stem.build_text(number, width);
                    merge.insert_entry((number, width, append_text(&mut self.texts, text)))
                });
                entry.2
            }));
            merge.apply_insertions();
        }
        codes
    }

    fn merge_unnumbered(&mut self, reader: &mut BitReader<'_>, count: usize) -> Result<Vec<u32>> {
        let entries = FrontCodedTexts::read(reader, count)?;
        let (mut codes, mut merge) = (Vec::with_capacity(count), Merge::new(&mut self.unnumbered));
        let mut merge_text =
            |text: &str| {
                let code = merge.find_next(|code| match &*self.texts[code as usize] {
                    known if compare_texts(known, text).is_eq() => Ordering::Equal,
                    known => split_number(known).cmp(&split_number(text)),
                });
                codes.push(code.unwrap_or_else(|| {
                    merge.insert_entry(append_text(&mut self.texts, text.into()))
                }));
            };
        match entries.build_inline_texts() {
            Some(texts) => texts.iter().for_each(|text| merge_text(text)),
            None => entries.visit_texts(merge_text)?,
        }
        merge.apply_insertions();
        Ok(codes)
    }
}

fn append_text(texts: &mut Arc<Vec<Text>>, text: Text) -> u32 {
    Arc::make_mut(texts).push(text);
    texts.len() as u32 - 1
}

/// One pass over a sorted list, which finds or inserts ascending keys.
struct Merge<'a, T> {
    entries: &'a mut Vec<T>,
    next_index: usize,
    /// Each new entry, with the index of the old one that it precedes.
    insertions: Vec<(usize, T)>,
}

impl<'a, T: Copy> Merge<'a, T> {
    fn new(entries: &'a mut Vec<T>) -> Self {
        Self { entries, next_index: 0, insertions: Vec::new() }
    }

    /// `compare` orders an entry relative to the key.
    #[inline(always)]
    fn find_next(&mut self, compare: impl Fn(T) -> Ordering) -> Option<T> {
        loop {
            let entry = *self.entries.get(self.next_index)?;
            let ordering = Some(compare(entry)).filter(|ordering| ordering.is_le())?;
            self.next_index += 1;
            if ordering.is_eq() {
                return Some(entry);
            }
        }
    }

    fn insert_entry(&mut self, entry: T) -> T {
        self.insertions.push((self.next_index, entry));
        entry
    }

    fn apply_insertions(self) {
        let mut end = self.entries.len();
        self.entries.extend(self.insertions.iter().map(|insertion| insertion.1));
        for (shift, &(index, entry)) in self.insertions.iter().enumerate().rev() {
            self.entries.copy_within(index..end, index + shift + 1);
            self.entries[index + shift] = entry;
            end = index;
        }
    }
}

#[cfg(test)]
mod tests {
    use cutwise_types::{Batch, Value, mix_bits};

    use super::*;
    use crate::encode_batch;

    #[test]
    fn merged_columns_keep_their_texts_and_share_their_entries() {
        let formats: [fn(u64) -> String; 4] = [
            |key| format!("meter_{key}"),
            |key| format!("{}{:03}", ["é", "a"][key as usize % 2], key / 2),
            |key| format!("m{:01$}", key / 4, key as usize % 4 * 3),
            |key| format!("{:x}", mix_bits(key)),
        ];
        for format_key in formats {
            let mut merger = TextMerger::default();
            for seed in 0..20 {
                let texts = (0..90).map(|row| format_key(mix_bits(seed << 8 | row) % 200));
                let rows = Vec::from_iter(texts.clone().map(|text| [Value::Text(text.into())]));
                let earlier = merger.get_dictionary().clone();
                let codes = merger.merge_column(&encode_batch(&Batch::from_rows(1, &rows)));
                let dictionary = merger.get_dictionary();
                assert!(texts.eq(codes.unwrap().iter().map(|&code| &*dictionary[code as usize])));
                assert!(dictionary.starts_with(&earlier) && dictionary.len() <= 200);
            }
        }
    }
}
