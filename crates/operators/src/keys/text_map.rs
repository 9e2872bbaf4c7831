//! Assigns consecutive ids to texts. Each entry of a dictionary is looked up once.

use std::sync::Arc;

use cutwise_types::simd::{map_slice, test_any};
use cutwise_types::{ColumnData, Text, find_set_indexes};

use super::generic_map::GenericMap;
use super::text_hashes::{EAGER_ENTRIES_PER_ROW, list_texts};
use super::{ABSENT, Access};
use crate::relation::take_indexes;

/// A dictionary with more entries per row than this is not worth a translation table.
const MAX_ENTRIES_PER_ROW: usize = 256;
const UNTRANSLATED: u32 = ABSENT - 1;

#[derive(Default)]
pub(super) struct TextMap {
    pub texts: GenericMap<Text>,
    translation: Option<Translation>,
}

/// The ids of the entries of the most recent text dictionary, so that each is hashed once.
struct Translation {
    dictionary: Arc<Vec<Text>>,
    access: Access,
    /// The rows that were mapped since `dictionary` last changed.
    row_count: usize,
    ids: Vec<u32>,
}

impl TextMap {
    pub fn has_one_dictionary(&self) -> bool {
        self.translation.as_ref().is_some_and(|last| last.dictionary.len() >= self.texts.len())
    }

    pub fn map_texts(
        &mut self,
        dictionary: &Arc<Vec<Text>>,
        codes: &[u32],
        access: Access,
    ) -> Vec<u32> {
        let last = self.translation.take().filter(|last| last.access == access);
        let (mut entry_ids, mut row_count) = match last {
            Some(last) if Arc::ptr_eq(&last.dictionary, dictionary) => (last.ids, last.row_count),
            // The dictionary of a scan grows from segment to segment.
            Some(last) if dictionary.starts_with(&last.dictionary) => (last.ids, 0),
            _ if dictionary.len() > MAX_ENTRIES_PER_ROW * codes.len() => {
                return self.texts.map_keys(&list_texts(dictionary, codes), access);
            }
            _ => (Vec::new(), 0),
        };
        let is_first_use = row_count == 0 && entry_ids.is_empty();
        row_count += codes.len();
        let ids = if is_first_use && 2 * dictionary.len() > codes.len() {
            self.texts.map_keys(&list_texts(dictionary, codes), access)
        } else {
            entry_ids.resize(dictionary.len(), UNTRANSLATED);
            let mut ids = take_indexes(&entry_ids, codes);
            if test_any(&ids, |id| id == UNTRANSLATED) {
                let is_eager =
                    access == Access::Find && EAGER_ENTRIES_PER_ROW * row_count >= dictionary.len();
                let new_codes = match is_eager {
                    true => find_set_indexes(&map_slice(&entry_ids, |id| id == UNTRANSLATED)),
                    false => claim_new_codes(&mut entry_ids, codes),
                };
                let new_ids = self.texts.map_keys(&list_texts(dictionary, &new_codes), access);
                new_codes.iter().zip(new_ids).for_each(|(&code, id)| entry_ids[code as usize] = id);
                ids = take_indexes(&entry_ids, codes);
            }
            ids
        };
        self.translation =
            Some(Translation { dictionary: dictionary.clone(), access, row_count, ids: entry_ids });
        ids
    }

    pub fn take_texts(&self, ids: &[u32]) -> ColumnData {
        ColumnData::Text { dictionary: self.texts.get_values().clone(), codes: ids.to_vec() }
    }
}

/// Returns the distinct `codes` that are untranslated, and overwrites their `entry_ids`.
fn claim_new_codes(entry_ids: &mut [u32], codes: &[u32]) -> Vec<u32> {
    let (mut new_codes, mut new_count) = (vec![0; codes.len()], 0);
    for &code in codes {
        let entry_id = &mut entry_ids[code as usize];
        new_codes[new_count] = code;
        new_count += usize::from(*entry_id == UNTRANSLATED);
        *entry_id = if *entry_id == UNTRANSLATED { ABSENT } else { *entry_id };
    }
    new_codes.truncate(new_count);
    new_codes
}
