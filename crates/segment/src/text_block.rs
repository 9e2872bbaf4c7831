//! A block of texts that are in no dictionary of their segment. Only the rows that a scan selects
//! are decoded, and a function can read them without an allocation for each.

use cutwise_encoding::LazyTexts;
use cutwise_types::{Column, ColumnData, Result, hash_key_text};

use crate::tokens::TokenBlock;

pub enum TextBlock {
    Batch(LazyTexts),
    Tokens(TokenBlock),
}

pub struct ConcatenatedTexts {
    pub text: String,
    /// The end of each row in `text`. A NULL is empty.
    pub ends: Vec<usize>,
    pub nulls: Option<Vec<bool>>,
}

impl ConcatenatedTexts {
    fn iterate_rows(&self) -> impl Iterator<Item = &str> {
        let mut start = 0;
        self.ends.iter().map(move |&end| &self.text[std::mem::replace(&mut start, end)..end])
    }
}

/// Each function takes ascending rows.
impl TextBlock {
    pub fn take_rows(&self, rows: &[u32]) -> Result<Column> {
        match self {
            Self::Batch(texts) => Ok(texts.take_rows(rows)),
            Self::Tokens(block) => {
                let texts = block.concatenate_rows(rows)?;
                let dictionary = Vec::from_iter(texts.iterate_rows().map(Into::into)).into();
                let data = ColumnData::Text { dictionary, codes: (0..rows.len() as u32).collect() };
                Ok(Column::new(data, texts.nulls))
            }
        }
    }

    /// Returns the [`hash_key_text`] of each row. That of a NULL is arbitrary.
    pub fn hash_rows(&self, rows: &[u32]) -> Result<Vec<u64>> {
        match self {
            Self::Batch(texts) => Ok(texts.hash_rows(rows)),
            Self::Tokens(block) => {
                Ok(block.concatenate_rows(rows)?.iterate_rows().map(hash_key_text).collect())
            }
        }
    }

    /// Returns the bytes of each row, or its characters. Returns `None` if that needs the texts.
    pub fn measure_rows(&self, rows: &[u32], counts_characters: bool) -> Option<Column> {
        let Self::Tokens(block) = self else { return None };
        block.measure_rows(rows, counts_characters)
    }

    /// Returns `None` if the texts are so short or repetitive that [`Self::take_rows`] is as fast.
    pub fn concatenate_rows(&self, rows: &[u32]) -> Result<Option<ConcatenatedTexts>> {
        match self {
            Self::Tokens(block) => block.concatenate_rows(rows).map(Some),
            Self::Batch(texts) => Ok(texts.borrow_long_texts(rows).map(|texts| {
                let mut text =
                    String::with_capacity(texts.iter().flatten().map(|row| row.len()).sum());
                let ends = Vec::from_iter(texts.iter().map(|row| {
                    text.push_str(row.unwrap_or_default());
                    text.len()
                }));
                let nulls =
                    texts.contains(&None).then(|| texts.iter().map(Option::is_none).collect());
                ConcatenatedTexts { text, ends, nulls }
            })),
        }
    }
}
