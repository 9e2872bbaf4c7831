//! Compresses a program against an earlier one of the same shape, so that a repeated query sends
//! little more than its literals.

use std::num::NonZeroUsize;

use bytes::Bytes;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_types::{Error, NodeSet, Result};
use lru::LruCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;
use zstd::bulk::{Compressor, Decompressor};

use super::{Failure, JobResult, Program};

const CAPACITY: NonZeroUsize = NonZeroUsize::new(512).unwrap();
const MAX_DICTIONARY_BYTES: usize = 16 << 10;
const MAX_PROGRAM_BYTES: usize = 64 << 20;
const COMPRESSION_LEVEL: i32 = 9;

type Digest = [u8; 16];

#[derive(Serialize, Deserialize)]
struct CompressedProgram {
    shape: u32,
    dictionary: Option<Digest>,
    byte_count: usize,
    bytes: Bytes,
}

pub(crate) struct ProgramCache {
    dictionaries: Mutex<LruCache<Digest, Bytes>>,
    /// For each shape, its last dictionary and the ranks that it was sent to.
    shapes: Mutex<LruCache<u32, (Digest, NodeSet)>>,
}

impl Default for ProgramCache {
    fn default() -> Self {
        Self {
            dictionaries: LruCache::new(CAPACITY).into(),
            shapes: LruCache::new(CAPACITY).into(),
        }
    }
}

impl ProgramCache {
    /// Uses a dictionary only if all of `ranks` were sent it.
    pub(super) fn compress_program(
        &self,
        program: &Program,
        shape: u32,
        ranks: &NodeSet,
    ) -> Result<Bytes> {
        let is_shared = |(_, receivers): &&(Digest, NodeSet)| ranks.is_subset(receivers);
        let digest = self.shapes.lock().get(&shape).filter(is_shared).map(|entry| entry.0);
        let dictionary = digest.and_then(|digest| self.dictionaries.lock().get(&digest).cloned());
        let program = encode_message(program);
        let bytes =
            Compressor::with_dictionary(COMPRESSION_LEVEL, dictionary.as_deref().unwrap_or(&[]))
                .and_then(|mut compressor| compressor.compress(&program))
                .map_err(|error| Error::internal(format!("cannot compress a program: {error}")))?;
        Ok(encode_message(&CompressedProgram {
            shape,
            dictionary: dictionary.and(digest),
            byte_count: program.len(),
            bytes: bytes.into(),
        }))
    }

    /// Keeps a program that came without a dictionary as the dictionary of its shape.
    pub(super) fn decompress_program(
        &self,
        payload: &[u8],
        ranks: impl FnOnce() -> NodeSet,
    ) -> JobResult<Program> {
        let compressed: CompressedProgram = decode_message(payload)?;
        let dictionary = match compressed.dictionary {
            Some(digest) => {
                self.dictionaries.lock().get(&digest).ok_or(Failure::UnknownDictionary)?.clone()
            }
            None => Bytes::new(),
        };
        let bytes = Decompressor::with_dictionary(&dictionary)
            .and_then(|mut decompressor| {
                decompressor
                    .decompress(&compressed.bytes, compressed.byte_count.min(MAX_PROGRAM_BYTES))
            })
            .map_err(|error| Error::corrupted(format!("cannot decompress a program: {error}")))?;
        let program = decode_message(&bytes)?;
        if compressed.dictionary.is_none() && bytes.len() <= MAX_DICTIONARY_BYTES {
            let digest = xxh3_128(&bytes).to_le_bytes();
            self.dictionaries.lock().put(digest, bytes.into());
            self.shapes.lock().put(compressed.shape, (digest, ranks()));
        }
        Ok(program)
    }

    /// Call this when a rank lacks a dictionary: it has restarted, and lacks the others too.
    pub(super) fn forget_shapes(&self) {
        self.shapes.lock().clear();
    }
}
