//! Gives the segments of one bulk load identical dictionaries.
//!
//! A million rows with 200,000 random keys lack a few of them, so no two segments would have the
//! same dictionary, and a scan would decode and look up each. Here a segment stores the keys of
//! the earlier ones too, and stays complete by itself. journal/design/message-pass.md has the measurements.

use cutwise_encoding::IntegerMapping;
use cutwise_types::Text;
use itertools::Itertools;

use crate::scan_dictionary::MIN_COMMON_ENTRY_COUNT;

/// A dictionary has at most one unused entry for this many used ones.
const USED_ENTRIES_PER_UNUSED: usize = 4;

/// The sorted entries of the last large dictionary of one column.
#[derive(Default)]
pub(crate) struct FragmentDictionary {
    mapping: Option<IntegerMapping>,
    integers: Vec<i64>,
    texts: Vec<Text>,
}

impl FragmentDictionary {
    /// Returns a sorted superset of the sorted `entries`, and makes `indexes` refer to it.
    pub fn extend_integers(
        &mut self,
        mapping: IntegerMapping,
        entries: Vec<i64>,
        indexes: &mut [i64],
    ) -> Vec<i64> {
        if self.mapping.replace(mapping) != Some(mapping) {
            self.integers.clear();
        }
        merge_entries(&mut self.integers, entries, indexes)
    }

    /// As [`Self::extend_integers`].
    pub fn extend_texts(&mut self, entries: Vec<Text>, indexes: &mut [i64]) -> Vec<Text> {
        merge_entries(&mut self.texts, entries, indexes)
    }
}

fn merge_entries<T: Ord + Clone>(
    known: &mut Vec<T>,
    entries: Vec<T>,
    indexes: &mut [i64],
) -> Vec<T> {
    if (entries.len() as u64) < MIN_COMMON_ENTRY_COUNT {
        return entries;
    }
    let (mut union, mut new_indexes) = (Vec::new(), Vec::with_capacity(entries.len()));
    for pair in entries.iter().merge_join_by(known.iter(), |left, right| left.cmp(right)) {
        new_indexes.extend(pair.has_left().then_some(union.len() as u32));
        union.push(pair.into_left().clone());
    }
    if USED_ENTRIES_PER_UNUSED * (union.len() - entries.len()) > entries.len() {
        union = entries;
    } else if union.len() > entries.len() {
        indexes.iter_mut().for_each(|index| *index = new_indexes[*index as usize].into());
    }
    known.clone_from(&union);
    union
}
