//! Hashes the entries of text dictionaries for tables and sets.

use cutwise_types::{Text, hash_key_texts};

/// Once a dictionary has had one row for this many entries, all entries are looked up in their
/// order. That is several times faster for each than in the order of the rows.
pub(super) const EAGER_ENTRIES_PER_ROW: usize = 8;

pub(super) struct KeyHashes {
    pub hashes: Vec<i64>,
    /// The stem that all keys share. Keys with one stem are equal if their hashes are.
    pub stem: Option<u128>,
}

pub(super) fn hash_texts(texts: &[&Text]) -> KeyHashes {
    let (hashes, stem) = hash_key_texts(texts);
    KeyHashes { hashes: hashes.into_iter().map(|hash| hash as i64).collect(), stem }
}

pub(super) fn list_texts<'a>(dictionary: &'a [Text], codes: &[u32]) -> Vec<&'a Text> {
    codes.iter().map(|&code| &dictionary[code as usize]).collect()
}
