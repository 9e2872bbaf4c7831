//! Looks up the holders of many rows' keys.

use std::sync::Arc;

use foldhash::HashMap;

use crate::{HolderMap, Holders, KeyCode};

/// A binary search of a large map takes as long as inserting this many keys into a hash table.
const INSERTIONS_PER_SEARCH: usize = 8;

/// Searches the map until that has cost as much as a hash table of it, and then builds one.
pub struct HolderLookup {
    map: Arc<HolderMap>,
    search_count: usize,
    list_indexes: Option<HashMap<KeyCode, u32>>,
}

impl HolderLookup {
    pub fn new(map: Arc<HolderMap>) -> Self {
        Self { map, search_count: 0, list_indexes: None }
    }

    /// Returns `None` for a private key.
    #[inline]
    pub fn find_holders(&mut self, code: KeyCode) -> Option<&Holders> {
        if self.search_count * INSERTIONS_PER_SEARCH < self.map.len() {
            self.search_count += 1;
            return self.map.get(code);
        }
        let indexes = self.list_indexes.get_or_insert_with(|| self.map.iterate_indexes().collect());
        Some(self.map.get_list(*indexes.get(&code)?))
    }
}
