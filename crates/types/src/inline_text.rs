//! An immutable string that needs no allocation while it is short.
//!
//! Keys and codes are mostly short. They are copied, compared and hashed as three words, without
//! following a pointer. journal/design/text-keys.md has the measurements.

use std::borrow::{Borrow, Cow};
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::num::NonZeroU64;
use std::ops::{Deref, Range};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub const MAX_INLINE_LENGTH: usize = 23;
/// The reference counts of an `Arc`.
const SHARED_HEADER_BYTES: usize = 16;

/// Cloning copies at most 24 bytes. It compares, hashes and serializes as a `str` does.
#[derive(Clone, PartialEq, Eq)]
pub struct Text(Representation);

/// A text of up to [`MAX_INLINE_LENGTH`] bytes is always inline.
#[derive(Clone, PartialEq, Eq)]
enum Representation {
    Inline(InlineText),
    Shared(Arc<str>),
}

/// In memory order: the text, zeros, and a last byte that is the length plus one.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(C)]
struct InlineText(u64, u64, NonZeroU64);

impl InlineText {
    /// Reads `text` with overlapping loads, which is faster than a call of `memcpy`.
    #[inline(always)]
    fn new(text: &str) -> Option<Self> {
        let (bytes, length) = (text.as_bytes(), text.len());
        let read_end =
            |end: usize| read_word::<8>(bytes, length - 8).unbounded_shr(8 * (end - length) as u32);
        let words = match length {
            0..4 => [bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)), 0, 0],
            4..8 => {
                let end = read_word::<4>(bytes, length - 4) << (8 * (length - 4));
                [read_word::<4>(bytes, 0) | end, 0, 0]
            }
            8..16 => [read_word::<8>(bytes, 0), read_end(16), 0],
            16..=MAX_INLINE_LENGTH => {
                [read_word::<8>(bytes, 0), read_word::<8>(bytes, 8), read_end(24)]
            }
            _ => return None,
        };
        Some(Self::from_words(words, length))
    }

    /// `words` are little-endian, and hold `length` bytes of UTF-8 followed by zeros.
    #[inline(always)]
    fn from_words(words: [u64; 3], length: usize) -> Self {
        let last_word = NonZeroU64::new((words[2] | (length as u64 + 1) << 56).to_le());
        Self(words[0].to_le(), words[1].to_le(), last_word.expect("the last byte is positive"))
    }

    #[inline(always)]
    fn as_str(&self) -> &str {
        let length = (u64::from_le(self.2.get()) >> 56) as usize - 1;
        // SAFETY: `self` has 24 initialized bytes, of which the first `length` are UTF-8.
        unsafe {
            let bytes = std::slice::from_raw_parts(std::ptr::from_ref(self).cast(), length);
            std::str::from_utf8_unchecked(bytes)
        }
    }

    /// Returns integers in the order of the texts. The length orders texts that end in zeros.
    #[inline(always)]
    fn get_sort_key(self) -> (u64, u64, u64) {
        (u64::from_be(self.0), u64::from_be(self.1), u64::from_be(self.2.get()))
    }
}

/// Returns a different integer for each text of up to 15 bytes.
#[inline(always)]
pub(crate) fn pack_short_text(text: &str) -> Option<u128> {
    let words = InlineText::new(text).filter(|_| text.len() < 16)?;
    let high_word = u64::from_le(words.1) | (text.len() as u64) << 56;
    Some(u128::from(u64::from_le(words.0)) | u128::from(high_word) << 64)
}

/// Returns the `WIDTH` bytes from `start` on as a little-endian integer.
#[inline(always)]
fn read_word<const WIDTH: usize>(bytes: &[u8], start: usize) -> u64 {
    let mut word = [0; 8];
    word[..WIDTH].copy_from_slice(&bytes[start..start + WIDTH]);
    u64::from_le_bytes(word)
}

impl Text {
    /// Returns the first `range.start` bytes of this inline text, followed by `source[range]`, without
    /// a copy of variable length. Returns `None` unless the result is inline and ASCII.
    #[inline(always)]
    pub fn splice_ascii(
        &self,
        source: &[u8; MAX_INLINE_LENGTH + 1],
        range: Range<usize>,
    ) -> Option<Self> {
        /// The 24 bytes from index `24 - n` on start with `n` bytes of ones.
        static MASKS: [[u8; 24]; 2] = [[0xff; 24], [0; 24]];
        let (Representation::Inline(text), true) =
            (&self.0, range.start <= range.end && range.end <= MAX_INLINE_LENGTH)
        else {
            return None;
        };
        let splice_word = |word: u64, start: usize| {
            let read_mask =
                |length: usize| read_word::<8>(MASKS.as_flattened(), 24 - length + start);
            let (prefix_mask, mask) = (read_mask(range.start), read_mask(range.end));
            u64::from_le(word) & prefix_mask | read_word::<8>(source, start) & mask & !prefix_mask
        };
        let words = [splice_word(text.0, 0), splice_word(text.1, 8), splice_word(text.2.get(), 16)];
        let is_ascii = (words[0] | words[1] | words[2]) & u64::from_le_bytes([0x80; 8]) == 0;
        is_ascii.then(|| Self(Representation::Inline(InlineText::from_words(words, range.end))))
    }

    /// The approximate size in memory.
    #[inline]
    pub fn estimate_bytes(&self) -> usize {
        size_of::<Self>() + self.estimate_heap_bytes()
    }

    #[inline]
    pub(crate) fn estimate_heap_bytes(&self) -> usize {
        match &self.0 {
            Representation::Inline(_) => 0,
            Representation::Shared(text) => SHARED_HEADER_BYTES + text.len(),
        }
    }
}

/// Appends numbers to one stem in registers, which is several times faster than formatting them.
pub struct NumberedTextBuilder {
    stem_words: [u64; 2],
    stem_masks: [u64; 2],
    stem_length: usize,
}

impl NumberedTextBuilder {
    /// Returns `None` unless `stem` and eight digits fit an inline text.
    pub fn new(stem: &str) -> Option<Self> {
        let text = InlineText::new(stem).filter(|_| stem.len() + 8 <= MAX_INLINE_LENGTH)?;
        let mask = (1u128 << (8 * stem.len())) - 1;
        Some(Self {
            stem_masks: [mask as u64, (mask >> 64) as u64],
            stem_words: [text.0, text.1].map(u64::from_le),
            stem_length: stem.len(),
        })
    }

    /// If `text` is the stem and up to eight more bytes, returns those as the top bytes of a
    /// little-endian word, and their number.
    #[inline(always)]
    pub(crate) fn strip_stem(&self, text: &Text) -> Option<(u64, usize)> {
        let Representation::Inline(InlineText(first, second, third)) = text.0 else { return None };
        let words = [first, second, third.get()].map(u64::from_le);
        let length = ((words[2] >> 56) as usize - 1).wrapping_sub(self.stem_length);
        let has_stem = (words[0] & self.stem_masks[0] == self.stem_words[0])
            & (words[1] & self.stem_masks[1] == self.stem_words[1]);
        let (low, high) =
            if self.stem_length < 8 { (words[0], words[1]) } else { (words[1], words[2]) };
        let suffix =
            ((u128::from(high) << 64 | u128::from(low)) >> (8 * (self.stem_length % 8))) as u64;
        (has_stem && length <= 8).then(|| (suffix.unbounded_shl(64 - 8 * length as u32), length))
    }

    /// `digit_count` includes leading zeros, and is at most eight. `number` has no more digits.
    #[inline]
    pub fn build_text(&self, number: u64, digit_count: usize) -> Text {
        assert!(number < 100_000_000 && digit_count <= 8, "number has over eight digits");
        let quadruples = (number / 10_000) | (number % 10_000) << 32;
        let hundreds = ((quadruples * 10_486) >> 20) & 0x0000_007f_0000_007f;
        let pairs = hundreds | (quadruples - 100 * hundreds) << 16;
        let tens = ((pairs * 103) >> 10) & 0x000f_000f_000f_000f;
        let digits = tens | (pairs - 10 * tens) << 8 | u64::from_le_bytes([b'0'; 8]);
        let digits = digits.unbounded_shr(64 - 8 * digit_count as u32);
        let shifted = u128::from(digits) << (8 * (self.stem_length % 8));
        let ([first, second], low, high) =
            (self.stem_words, shifted as u64, (shifted >> 64) as u64);
        let words =
            if self.stem_length < 8 { [first | low, high, 0] } else { [first, second | low, high] };
        Text(Representation::Inline(InlineText::from_words(words, self.stem_length + digit_count)))
    }
}

impl Deref for Text {
    type Target = str;

    #[inline(always)]
    fn deref(&self) -> &str {
        match &self.0 {
            Representation::Inline(text) => text.as_str(),
            Representation::Shared(text) => text,
        }
    }
}

impl AsRef<str> for Text {
    #[inline]
    fn as_ref(&self) -> &str {
        self
    }
}

impl Borrow<str> for Text {
    #[inline]
    fn borrow(&self) -> &str {
        self
    }
}

impl Default for Text {
    fn default() -> Self {
        "".into()
    }
}

impl From<&str> for Text {
    #[inline]
    fn from(text: &str) -> Self {
        Self(match InlineText::new(text) {
            Some(text) => Representation::Inline(text),
            None => Representation::Shared(text.into()),
        })
    }
}

impl From<String> for Text {
    fn from(text: String) -> Self {
        text.as_str().into()
    }
}

impl From<Cow<'_, str>> for Text {
    fn from(text: Cow<'_, str>) -> Self {
        text.as_ref().into()
    }
}

impl Ord for Text {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (&self.0, &other.0) {
            (Representation::Inline(left), Representation::Inline(right)) => {
                left.get_sort_key().cmp(&right.get_sort_key())
            }
            _ => str::cmp(self, other),
        }
    }
}

impl PartialOrd for Text {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Text {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        str::hash(self, hasher);
    }
}

impl fmt::Debug for Text {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&**self, formatter)
    }
}

impl fmt::Display for Text {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&**self, formatter)
    }
}

impl Serialize for Text {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self)
    }
}

impl<'de> Deserialize<'de> for Text {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn texts_of_every_length_keep_their_bytes_and_their_order() {
        let alphabet = "abcdefghijklmnopqrstuvwxyz";
        let prefixes = (0..=alphabet.len()).map(|length| &alphabet[..length]);
        let strings = Vec::from_iter(prefixes.flat_map(|prefix| {
            ["", "\0", "\0\0", "é", "A", "Az"].map(|suffix| format!("{prefix}{suffix}"))
        }));
        for left in &strings {
            let text = Text::from(left.as_str());
            assert_eq!(&*text, left);
            for right in &strings {
                let other = Text::from(right.as_str());
                assert_eq!((text.cmp(&other), text == other), (left.cmp(right), left == right));
            }
        }
        assert_eq!(size_of::<Text>(), 24);
    }
}
