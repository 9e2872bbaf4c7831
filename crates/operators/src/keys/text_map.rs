//! Assigns consecutive ids to texts. Each entry of a dictionary is looked up once.

use std::sync::Arc;

use cutwise_types::simd::map_slice;
use cutwise_types::{ColumnData, Text};

use super::generic_map::GenericMap;
use super::{ABSENT, Access, contains_absent};
use crate::relation::take_indexes;

/// A dictionary with more entries per row than this is not worth a translation table.
const MAX_ENTRIES_PER_ROW: usize = 256;
const NOT_FOUND: u32 = ABSENT - 1;

#[derive(Default)]
pub(super) struct TextMap {
    pub texts: GenericMap<Text>,
    translation: Option<Translation>,
}

/// The ids of the entries of the most recent text dictionary, so that each is hashed once.
struct Translation {
    dictionary: Arc<Vec<Text>>,
    access: Access,
    /// `ABSENT` for an entry that is not translated yet, and `NOT_FOUND` for one without an id.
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
        let mut entry_ids = match last {
            Some(last) if is_prefix(&last.dictionary, dictionary) => last.ids,
            _ if dictionary.len() > MAX_ENTRIES_PER_ROW * codes.len() => {
                return self.map_entries(dictionary, codes, access);
            }
            _ => Vec::new(),
        };
        entry_ids.resize(dictionary.len(), ABSENT);
        let mut ids = take_indexes(&entry_ids, codes);
        if contains_absent(&ids) {
            let (mut new_codes, mut new_count) = (vec![0; codes.len()], 0);
            for &code in codes {
                let entry_id = &mut entry_ids[code as usize];
                new_codes[new_count] = code;
                new_count += usize::from(*entry_id == ABSENT);
                *entry_id = NOT_FOUND.min(*entry_id);
            }
            new_codes.truncate(new_count);
            for (&code, id) in
                new_codes.iter().zip(self.map_entries(dictionary, &new_codes, access))
            {
                entry_ids[code as usize] = id.min(NOT_FOUND);
            }
            ids = take_indexes(&entry_ids, codes);
        }
        self.translation =
            Some(Translation { dictionary: dictionary.clone(), access, ids: entry_ids });
        match access {
            Access::Find => map_slice(&ids, |id| if id == NOT_FOUND { ABSENT } else { id }),
            Access::Insert => ids,
        }
    }

    fn map_entries(&mut self, dictionary: &[Text], codes: &[u32], access: Access) -> Vec<u32> {
        let texts = Vec::from_iter(codes.iter().map(|&code| &dictionary[code as usize]));
        self.texts.map_keys(&texts, access)
    }

    pub fn take_texts(&self, ids: &[u32]) -> ColumnData {
        ColumnData::Text { dictionary: self.texts.get_values().clone(), codes: ids.to_vec() }
    }
}

/// The dictionary of a scan grows from segment to segment.
fn is_prefix(prefix: &Arc<Vec<Text>>, texts: &Arc<Vec<Text>>) -> bool {
    Arc::ptr_eq(prefix, texts) || texts.starts_with(prefix)
}
