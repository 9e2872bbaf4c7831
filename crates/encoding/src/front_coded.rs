//! Codes each string as the length of the prefix that it shares with the last, and the rest.

use std::cell::RefCell;

use cutwise_types::{MAX_INLINE_LENGTH, Result, Text};

use crate::bits::{BitReader, BitWriter, create_malformed_error, narrow_integer};
use crate::integers::{read_integers, write_collected, write_integers};

/// Fewer bytes do not repay the header and the start-up time of zstd.
const MIN_ZSTD_BYTES: usize = 160;
const ZSTD_LEVEL: i32 = 1;

thread_local! {
    /// Creating one queries the processor, which is slow in a virtual machine.
    static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

pub(crate) fn write_front_coded<'a>(writer: &mut BitWriter, texts: impl Iterator<Item = &'a str>) {
    let (mut prefix_lengths, mut lengths, mut suffixes) = (Vec::new(), Vec::new(), Vec::new());
    let mut previous: &[u8] = &[];
    for text in texts.map(str::as_bytes) {
        let prefix_length =
            previous.iter().zip(text).take_while(|(left, right)| left == right).count();
        prefix_lengths.push(prefix_length as i64);
        lengths.push(text.len() as i64);
        suffixes.extend_from_slice(&text[prefix_length..]);
        writer.charge_values(text.len());
        previous = text;
    }
    write_integers(writer, &prefix_lengths);
    write_integers(writer, &lengths);
    if suffixes.len() < MIN_ZSTD_BYTES {
        return write_collected(writer, suffixes.into_iter().map(i64::from));
    }
    let compressed =
        zstd::bulk::compress(&suffixes, ZSTD_LEVEL).expect("zstd compresses any bytes");
    writer.write_length(compressed.len());
    writer.write_bytes(&compressed);
}

pub(crate) struct FrontCodedTexts {
    /// The lengths of each text's prefix and suffix.
    part_lengths: Vec<(usize, usize)>,
    suffixes: Vec<u8>,
}

impl FrontCodedTexts {
    pub fn read(reader: &mut BitReader<'_>, count: usize) -> Result<Self> {
        let prefix_lengths = read_integers(reader, count)?;
        let lengths = read_integers(reader, count)?;
        reader.charge_values(
            lengths.iter().fold(0, |sum, &length| (length as usize).saturating_add(sum)),
        )?;
        let pairs = prefix_lengths
            .iter()
            .zip(&lengths)
            .map(|(&prefix, &length)| (prefix as usize, length as usize));
        if pairs.clone().any(|(prefix_length, length)| prefix_length > length) {
            return Err(create_text_error());
        }
        let part_lengths = Vec::from_iter(pairs.map(|(prefix, length)| (prefix, length - prefix)));
        let byte_count = part_lengths.iter().map(|lengths| lengths.1).sum();
        let suffixes = read_suffixes(reader, byte_count)?;
        if suffixes.len() != byte_count {
            return Err(create_text_error());
        }
        Ok(Self { part_lengths, suffixes })
    }

    pub fn visit_texts(&self, mut visit: impl FnMut(&str)) -> Result<()> {
        let (is_ascii, mut suffixes) = (self.suffixes.is_ascii(), self.suffixes.as_slice());
        let mut text = Vec::new();
        for &(prefix_length, suffix_length) in &self.part_lengths {
            text.truncate(prefix_length);
            text.extend_from_slice(
                suffixes.split_off(..suffix_length).ok_or_else(create_text_error)?,
            );
            visit(match is_ascii {
                // SAFETY: every byte of `text` is from `suffixes`, and ASCII is UTF-8.
                true => unsafe { std::str::from_utf8_unchecked(&text) },
                false => std::str::from_utf8(&text).map_err(|_| create_text_error())?,
            });
        }
        Ok(())
    }

    pub fn build_texts(&self) -> Result<Vec<Text>> {
        if let Some(texts) = self.build_inline_texts() {
            return Ok(texts);
        }
        let mut texts = Vec::with_capacity(self.part_lengths.len());
        self.visit_texts(|text| texts.push(text.into())).map(|()| texts)
    }

    /// Returns `None` unless all texts are short and ASCII.
    pub fn build_inline_texts(&self) -> Option<Vec<Text>> {
        let is_inline = |lengths: &(usize, usize)| lengths.0 + lengths.1 <= MAX_INLINE_LENGTH;
        if !self.part_lengths.iter().all(is_inline) {
            return None;
        }
        let padding = [0; MAX_INLINE_LENGTH + 1];
        let bytes = [&padding, self.suffixes.as_slice(), &padding].concat();
        let (mut text, mut start) = (Text::default(), padding.len());
        let mut texts = Vec::with_capacity(self.part_lengths.len());
        for &(prefix_length, suffix_length) in &self.part_lengths {
            let source = bytes[start - prefix_length..].first_chunk()?;
            text = text.splice_ascii(source, prefix_length..prefix_length + suffix_length)?;
            texts.push(text.clone());
            start += suffix_length;
        }
        Some(texts)
    }
}

fn create_text_error() -> cutwise_types::Error {
    create_malformed_error("a string is malformed")
}

fn read_suffixes(reader: &mut BitReader<'_>, byte_count: usize) -> Result<Vec<u8>> {
    if byte_count < MIN_ZSTD_BYTES {
        return read_integers(reader, byte_count)?.into_iter().map(narrow_integer).collect();
    }
    let compressed_length = reader.read_length();
    let compressed = reader.read_bytes(compressed_length)?;
    DECOMPRESSOR
        .with_borrow_mut(|decompressor| decompressor.decompress(&compressed, byte_count))
        .map_err(|error| create_malformed_error(&error.to_string()))
}
