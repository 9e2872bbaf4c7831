//! Buffers a CSV file as UTF-8, without its byte order mark.

use std::fs::File;
use std::io::Read;

use cutwise_types::Result;
use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8};

use crate::file::create_read_error;

const READ_BYTES: usize = 1 << 20;
/// Replaces malformed UTF-16. It is invalid in UTF-8, so the field that has it gets the error.
const INVALID_BYTE: u8 = 0xff;

pub struct Input {
    file: File,
    /// `None` if the file is UTF-8.
    decoder: Option<Decoder>,
    pub buffer: Vec<u8>,
    pub position: usize,
    pub is_end: bool,
    pub discarded_bytes: usize,
}

impl Input {
    pub fn open(file: File) -> Result<Self> {
        let mut input = Self {
            file,
            decoder: None,
            buffer: Vec::new(),
            position: 0,
            is_end: false,
            discarded_bytes: 0,
        };
        let chunk = input.read_chunk()?;
        let (encoding, mark_length) = Encoding::for_bom(&chunk).unwrap_or((UTF_8, 0));
        input.decoder = (encoding != UTF_8).then(|| encoding.new_decoder_without_bom_handling());
        input.append_chunk(&chunk[mark_length..]);
        Ok(input)
    }

    pub fn is_utf16(&self) -> bool {
        self.decoder.is_some()
    }

    pub fn refill_buffer(&mut self) -> Result<()> {
        self.buffer.drain(..self.position);
        self.discarded_bytes += std::mem::take(&mut self.position);
        self.read_chunk().map(|chunk| self.append_chunk(&chunk))
    }

    fn read_chunk(&mut self) -> Result<Vec<u8>> {
        let (mut chunk, mut reader) = (Vec::new(), (&self.file).take(READ_BYTES as u64));
        self.is_end = reader.read_to_end(&mut chunk).map_err(create_read_error)? < READ_BYTES;
        Ok(chunk)
    }

    fn append_chunk(&mut self, mut chunk: &[u8]) {
        let Some(decoder) = &mut self.decoder else { return self.buffer.extend_from_slice(chunk) };
        let mut output = [0; 1 << 14];
        loop {
            let (result, read_length, output_length) =
                decoder.decode_to_utf8_without_replacement(chunk, &mut output, self.is_end);
            self.buffer.extend_from_slice(&output[..output_length]);
            chunk = &chunk[read_length..];
            match result {
                DecoderResult::InputEmpty => return,
                DecoderResult::OutputFull => {}
                DecoderResult::Malformed(..) => self.buffer.push(INVALID_BYTE),
            }
        }
    }
}
