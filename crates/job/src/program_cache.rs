//! Compresses a program against an earlier one of the same shape, so that a repeated query sends
//! little more than its literals.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_types::{Error, NodeSet, Result};
use lru::LruCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use zstd::bulk::Compressor;
use zstd::zstd_safe::{DCtx, get_error_name};

use crate::{ContentCache, Digest, JobResult, Program, ProgramKind, Stale, compute_digest};

const CAPACITY: NonZeroUsize = NonZeroUsize::new(512).unwrap();
const MAX_DICTIONARY_BYTES: usize = 16 << 10;
const MAX_PROGRAM_BYTES: usize = 64 << 20;
const COMPRESSION_LEVEL: i32 = 9;
/// A program could overtake a younger dictionary on its way to the other ranks.
const MIN_DICTIONARY_AGE: Duration = Duration::from_secs(2);

const DICTIONARY_RETENTION: Duration = Duration::from_secs(3600);

/// A program that came without a dictionary, and can be the dictionary of its shape.
pub(crate) struct NewDictionary {
    shape: u32,
    digest: Digest,
}

struct SharedDictionary {
    digest: Digest,
    receivers: NodeSet,
    receive_time: Instant,
}

#[derive(Serialize, Deserialize)]
struct CompressedProgram {
    kind: ProgramKind,
    shape: u32,
    dictionary: Option<Digest>,
    byte_count: usize,
    bytes: Bytes,
}

pub(crate) struct ProgramCache {
    dictionaries: Arc<ContentCache>,
    shapes: Mutex<LruCache<u32, SharedDictionary>>,
    /// Creating one takes longer than decompressing a program.
    decompressor: Mutex<DCtx<'static>>,
}

impl ProgramCache {
    pub fn new(dictionaries: Arc<ContentCache>) -> Self {
        Self {
            dictionaries,
            shapes: LruCache::new(CAPACITY).into(),
            decompressor: Mutex::new(DCtx::create()),
        }
    }

    /// Uses a dictionary only if all of `ranks` were sent it.
    pub(crate) fn compress_program(
        &self,
        program: &Program,
        shape: u32,
        ranks: &NodeSet,
    ) -> Result<Bytes> {
        let is_shared = |shared: &&SharedDictionary| {
            ranks.is_subset(&shared.receivers)
                && shared.receive_time.elapsed() >= MIN_DICTIONARY_AGE
        };
        let digest = self.shapes.lock().get(&shape).filter(is_shared).map(|shared| shared.digest);
        let dictionary = digest.and_then(|digest| self.find_dictionary(digest));
        let (kind, program) = (program.kind, &program.bytes);
        let bytes =
            Compressor::with_dictionary(COMPRESSION_LEVEL, dictionary.as_deref().unwrap_or(&[]))
                .and_then(|mut compressor| compressor.compress(program))
                .map_err(|error| Error::internal(format!("cannot compress a program: {error}")))?;
        Ok(encode_message(&CompressedProgram {
            kind,
            shape,
            dictionary: dictionary.and(digest),
            byte_count: program.len(),
            bytes: bytes.into(),
        }))
    }

    pub fn find_dictionary(&self, digest: Digest) -> Option<Bytes> {
        self.dictionaries.find_value(digest).map(Arc::unwrap_or_clone)
    }

    fn store_dictionary(&self, digest: Digest, dictionary: &Bytes) {
        let value = Arc::new(dictionary.clone());
        self.dictionaries.insert_value(digest, value, dictionary.len(), DICTIONARY_RETENTION);
    }

    /// Calls `fetch_dictionary` if this node lacks the program's dictionary, as after a restart.
    pub(crate) async fn decompress_program<F: Future<Output = Option<Bytes>>>(
        &self,
        payload: &[u8],
        fetch_dictionary: impl FnOnce(Digest) -> F,
    ) -> JobResult<(Program, Option<NewDictionary>)> {
        let compressed: CompressedProgram = decode_message(payload)?;
        let dictionary = match compressed.dictionary.map(|id| (id, self.find_dictionary(id))) {
            None => Bytes::new(),
            Some((_, Some(dictionary))) => dictionary,
            Some((digest, None)) => {
                let dictionary = fetch_dictionary(digest).await.ok_or(Stale::Dictionary)?;
                self.store_dictionary(digest, &dictionary);
                dictionary
            }
        };
        let mut bytes: Vec<u8> = Vec::with_capacity(compressed.byte_count.min(MAX_PROGRAM_BYTES));
        let result = self.decompressor.lock().decompress_using_dict(
            &mut bytes,
            &compressed.bytes,
            &dictionary,
        );
        result.map_err(|code| {
            Error::corrupted(format!("cannot decompress a program: {}", get_error_name(code)))
        })?;
        let bytes = Bytes::from(bytes);
        let program = Program { kind: compressed.kind, bytes: bytes.clone() };
        if compressed.dictionary.is_some() || bytes.len() > MAX_DICTIONARY_BYTES {
            return Ok((program, None));
        }
        let digest = compute_digest(&bytes);
        self.store_dictionary(digest, &bytes);
        Ok((program, Some(NewDictionary { shape: compressed.shape, digest })))
    }

    /// Call this when the job that brought `dictionary` has succeeded on this rank.
    pub(crate) fn record_receivers(&self, dictionary: NewDictionary, receivers: NodeSet) {
        let NewDictionary { shape, digest } = dictionary;
        let mut shapes = self.shapes.lock();
        let is_covered = shapes.get(&shape).is_some_and(|shared| {
            receivers.is_subset(&shared.receivers) && self.find_dictionary(shared.digest).is_some()
        });
        if !is_covered {
            shapes.put(shape, SharedDictionary { digest, receivers, receive_time: Instant::now() });
        }
    }

    /// Call this when a rank and its neighbours lack a dictionary, and so probably the others too.
    pub(crate) fn forget_shapes(&self) {
        self.shapes.lock().clear();
    }
}
