//! Lets segments with the same text dictionary share one decoded copy.
//!
//! Consecutive segments mostly have the same meters or status names. Operators remember hashes and
//! results for each entry of the last dictionary, so they then do that work once for a whole scan.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Mutex, PoisonError, Weak};

use cutwise_types::{Result, Text};
use xxhash_rust::xxh3::xxh3_128;

type Texts = Vec<Text>;

/// By the hash of the encoded dictionary. An entry keeps no text alive.
static DICTIONARIES: LazyLock<Mutex<HashMap<u128, Weak<Texts>>>> = LazyLock::new(Mutex::default);

/// Calls `decode` unless a dictionary with the same `bytes` is in use.
pub(crate) fn share_dictionary(
    bytes: &[u8],
    decode: impl FnOnce(&[u8]) -> Result<Texts>,
) -> Result<Arc<Texts>> {
    let hash = xxh3_128(bytes);
    let lock_dictionaries = || DICTIONARIES.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(texts) = lock_dictionaries().get(&hash).and_then(Weak::upgrade) {
        return Ok(texts);
    }
    let texts = Arc::new(decode(bytes)?);
    let mut dictionaries = lock_dictionaries();
    if dictionaries.len() == dictionaries.capacity() {
        dictionaries.retain(|_, texts| texts.strong_count() > 0);
        let live_count = dictionaries.len();
        dictionaries.reserve(live_count);
    }
    dictionaries.insert(hash, Arc::downgrade(&texts));
    Ok(texts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_equal_bytes_share_a_dictionary_and_only_while_it_is_in_use() {
        let share = |bytes, text: &str| share_dictionary(bytes, |_| Ok(vec![text.into()])).unwrap();
        let first = share(b"a", "first");
        assert!(Arc::ptr_eq(&first, &share(b"a", "second")));
        assert_eq!(&*share(b"b", "third")[0], "third");
        drop(first);
        assert_eq!(&*share(b"a", "fourth")[0], "fourth");
    }
}
