//! Hashes the entries of text dictionaries for tables and sets.

use std::hint::black_box;

use cutwise_types::{Text, hash_with_stem};

use crate::stream::CHUNK_ROW_COUNT;

/// Once a dictionary has had one row for this many entries, all entries are looked up in their
/// order. That is several times faster for each than in the order of the rows.
pub(super) const EAGER_ENTRIES_PER_ROW: usize = 8;

pub(super) struct KeyHashes {
    pub hashes: Vec<i64>,
    /// The stem that all keys share. Keys with one stem are equal if their hashes are.
    pub stem: Option<u128>,
}

pub(super) fn hash_texts(texts: &[&Text]) -> KeyHashes {
    let stem = texts.first().and_then(|text| hash_with_stem(text).1);
    let (mut hashes, mut is_shared) = (Vec::with_capacity(texts.len()), true);
    for texts in texts.chunks(CHUNK_ROW_COUNT) {
        // This loop is short enough for its cache misses to overlap.
        black_box(texts.iter().fold(0, |bits, text| bits | text.len()));
        for text in texts {
            let (hash, text_stem) = hash_with_stem(text);
            is_shared &= text_stem == stem;
            hashes.push(hash as i64);
        }
    }
    KeyHashes { hashes, stem: stem.filter(|_| is_shared) }
}

pub(super) fn list_texts<'a>(dictionary: &'a [Text], codes: &[u32]) -> Vec<&'a Text> {
    codes.iter().map(|&code| &dictionary[code as usize]).collect()
}
