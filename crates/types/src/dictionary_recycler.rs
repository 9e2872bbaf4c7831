//! Builds the dictionaries of a scan's chunks in the allocations of earlier ones.
//!
//! A chunk of distinct texts needs thousands of small allocations, which overflow the allocator's
//! thread cache and cost more than decoding the texts (journal/vectorized-expressions.md).

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// These three limits keep what a thread retains under 4 MiB.
const RECYCLED_ENTRY_COUNTS: RangeInclusive<usize> = 1024..=4096;
const MAX_RECYCLED_LENGTH: usize = 48;
const MAX_TRACKED_COUNT: usize = 6;

thread_local! {
    static POOL: Cell<Pool> = Cell::default();
}

#[derive(Default)]
struct Pool {
    /// The latest dictionaries, which may still be in use.
    tracked: VecDeque<Arc<Vec<Arc<str>>>>,
    /// The entries of dropped dictionaries, by length. Some may still be in use too.
    spare_texts: Vec<Vec<Arc<str>>>,
}

pub struct DictionaryRecycler {
    entries: Vec<Arc<str>>,
    /// `None` for a dictionary of a size that is not recycled.
    pool: Option<Pool>,
}

impl DictionaryRecycler {
    pub fn new(entry_count: usize) -> Self {
        let pool = RECYCLED_ENTRY_COUNTS.contains(&entry_count).then(|| {
            let mut pool = POOL.take();
            pool.reclaim_dictionary();
            pool
        });
        Self { entries: Vec::with_capacity(entry_count), pool }
    }

    /// Returns the code of the new entry.
    #[inline]
    pub fn add_text(&mut self, text: &str) -> u32 {
        let spare = self.pool.as_mut().and_then(|pool| pool.spare_texts.get_mut(text.len())?.pop());
        let entry = spare.and_then(|mut entry| {
            // SAFETY: all bytes are replaced with those of another string.
            unsafe { Arc::get_mut(&mut entry)?.as_bytes_mut() }.copy_from_slice(text.as_bytes());
            Some(entry)
        });
        self.entries.push(entry.unwrap_or_else(|| text.into()));
        self.entries.len() as u32 - 1
    }

    pub fn finish(self) -> Arc<Vec<Arc<str>>> {
        let dictionary = Arc::new(self.entries);
        if let Some(mut pool) = self.pool {
            if dictionary.iter().all(|text| text.len() <= MAX_RECYCLED_LENGTH) {
                pool.tracked.push_front(dictionary.clone());
                pool.tracked.truncate(MAX_TRACKED_COUNT);
            }
            POOL.set(pool);
        }
        dictionary
    }
}

impl Pool {
    fn reclaim_dictionary(&mut self) {
        if self.spare_texts.iter().map(Vec::len).sum::<usize>() > 2 * RECYCLED_ENTRY_COUNTS.end() {
            self.spare_texts.clear();
        }
        self.spare_texts.resize_with(MAX_RECYCLED_LENGTH + 1, Vec::new);
        let index = self.tracked.iter().rposition(|dictionary| Arc::strong_count(dictionary) == 1);
        let texts = index.and_then(|index| Arc::into_inner(self.tracked.remove(index)?));
        texts.into_iter().flatten().for_each(|text| self.spare_texts[text.len()].push(text));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_dictionary(prefix: &str) -> Arc<Vec<Arc<str>>> {
        let mut recycler = DictionaryRecycler::new(2000);
        (0..2000)
            .for_each(|index| assert_eq!(recycler.add_text(&format!("{prefix}{index}")), index));
        recycler.finish()
    }

    #[test]
    fn only_texts_without_references_are_overwritten() {
        let (kept_dictionary, dropped_dictionary) =
            (build_dictionary("aa"), build_dictionary("bb"));
        let (kept_text, address) = (dropped_dictionary[7].clone(), dropped_dictionary[8].as_ptr());
        drop(dropped_dictionary);
        let dictionary = build_dictionary("é");
        assert!(dictionary.iter().zip(0..).all(|(text, index)| **text == format!("é{index}")));
        assert!(dictionary.iter().any(|text| text.as_ptr() == address));
        assert_eq!((&*kept_text, &*kept_dictionary[7]), ("bb7", "aa7"));
    }
}
