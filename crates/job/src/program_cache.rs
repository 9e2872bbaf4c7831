//! Compresses a program against an earlier one of the same shape, so that a repeated query sends
//! little more than its literals.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::{ContentCache, Digest, compute_digest};
use cutwise_runtime::{decode_message, encode_message, run_compute_unless};
use cutwise_types::{Error, NodeSet, Result, SqlState};
use lru::LruCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use zstd::bulk::Compressor;
use zstd::zstd_safe::{DCtx, get_error_name};

use crate::{JobResult, Program, ProgramKind, Stale};

const CAPACITY: NonZeroUsize = NonZeroUsize::new(512).unwrap();
const MAX_DICTIONARY_BYTES: usize = 16 << 10;
const MAX_PROGRAM_BYTES: usize = 64 << 20;
/// Compressing a larger program would stall the links.
const MAX_INLINE_PROGRAM_BYTES: usize = 32 << 10;
const COMPRESSION_LEVEL: i32 = 9;
/// A program could overtake a younger dictionary on its way to the other ranks.
const MIN_DICTIONARY_AGE: Duration = Duration::from_secs(2);
/// A program that compresses to more bytes replaces its dictionary, because it probably has another plan
/// or other trees, which the next programs share. That happens at most once in the interval.
const MAX_DELTA_BYTES: usize = 80;
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(3);

const DICTIONARY_RETENTION: Duration = Duration::from_secs(3600);
/// A renewed dictionary may soon be replaced in turn.
const RENEWAL_RETENTION: Duration = Duration::from_secs(120);

/// A program that came without a good dictionary, and can be the dictionary of its shape.
pub(crate) struct NewDictionary {
    shape: u32,
    digest: Digest,
    is_renewal: bool,
}

struct SharedDictionary {
    digest: Digest,
    receivers: NodeSet,
    receive_time: Instant,
    /// Whether this node has coordinated the job that brought it, and so knows that all ranks have it.
    is_confirmed: bool,
}

#[derive(Serialize, Deserialize)]
struct CompressedProgram {
    kind: ProgramKind,
    shape: u32,
    dictionary: Option<Digest>,
    is_new_dictionary: bool,
    byte_count: usize,
    bytes: Bytes,
}

pub(crate) struct ProgramCache {
    dictionaries: Arc<ContentCache>,
    shapes: Mutex<LruCache<u32, SharedDictionary>>,
    /// Creating one takes longer than decompressing a program.
    decompressor: Arc<Mutex<DCtx<'static>>>,
}

impl ProgramCache {
    pub fn new(dictionaries: Arc<ContentCache>) -> Self {
        Self {
            dictionaries,
            shapes: LruCache::new(CAPACITY).into(),
            decompressor: Arc::new(Mutex::new(DCtx::create())),
        }
    }

    /// Uses a dictionary only if all of `ranks` were sent it.
    pub(crate) async fn compress_program(
        &self,
        program: &Program,
        shape: u32,
        ranks: &NodeSet,
    ) -> Result<Bytes> {
        let (kind, program) = (program.kind, program.bytes.clone());
        if program.len() > MAX_PROGRAM_BYTES {
            let message = format!(
                "the plan has {} bytes with its constants and temporary tables, and the limit is \
                 {MAX_PROGRAM_BYTES}; store the rows in a permanent table",
                program.len()
            );
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
        }
        let is_shared = |shared: &&SharedDictionary| {
            ranks.is_subset(&shared.receivers)
                && (shared.is_confirmed || shared.receive_time.elapsed() >= MIN_DICTIONARY_AGE)
        };
        let describe_shared = |shared: &SharedDictionary| {
            (
                shared.digest,
                !shared.is_confirmed || shared.receive_time.elapsed() >= MIN_RENEWAL_INTERVAL,
            )
        };
        let (digest, may_renew) =
            self.shapes.lock().get(&shape).filter(is_shared).map(describe_shared).unzip();
        let dictionary = digest.and_then(|digest| self.find_dictionary(digest));
        run_compute_unless(program.len() <= MAX_INLINE_PROGRAM_BYTES, move || {
            let bytes = Compressor::with_dictionary(
                COMPRESSION_LEVEL,
                dictionary.as_deref().unwrap_or(&[]),
            )
            .and_then(|mut compressor| compressor.compress(&program))
            .map_err(|error| Error::internal(format!("cannot compress a program: {error}")))?;
            Ok(encode_message(&CompressedProgram {
                kind,
                shape,
                is_new_dictionary: program.len() <= MAX_DICTIONARY_BYTES
                    && (dictionary.is_none()
                        || may_renew == Some(true) && bytes.len() > MAX_DELTA_BYTES),
                dictionary: dictionary.and(digest),
                byte_count: program.len(),
                bytes: bytes.into(),
            }))
        })
        .await
    }

    pub fn find_dictionary(&self, digest: Digest) -> Option<Bytes> {
        self.dictionaries.find_value(digest).map(Arc::unwrap_or_clone)
    }

    fn store_dictionary(&self, digest: Digest, dictionary: &Bytes, retention: Duration) {
        let value = Arc::new(dictionary.clone());
        self.dictionaries.insert_value(digest, value, dictionary.len(), retention);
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
                self.store_dictionary(digest, &dictionary, DICTIONARY_RETENTION);
                dictionary
            }
        };
        let byte_count = compressed.byte_count.min(MAX_PROGRAM_BYTES);
        let is_short = byte_count <= MAX_INLINE_PROGRAM_BYTES;
        // The thread of the links must not wait for the lock.
        let decompressor = match is_short {
            true => self.decompressor.clone(),
            false => Arc::new(Mutex::new(DCtx::create())),
        };
        let decompress_bytes = move || {
            let mut bytes: Vec<u8> = Vec::with_capacity(byte_count);
            let result = decompressor.lock().decompress_using_dict(
                &mut bytes,
                &compressed.bytes,
                &dictionary,
            );
            result.map_err(|code| {
                Error::corrupted(format!("cannot decompress a program: {}", get_error_name(code)))
            })?;
            Ok(Bytes::from(bytes))
        };
        let bytes = run_compute_unless(is_short, decompress_bytes).await?;
        let program = Program { kind: compressed.kind, bytes: bytes.clone() };
        if !compressed.is_new_dictionary {
            return Ok((program, None));
        }
        let digest = compute_digest(&bytes);
        let is_renewal = compressed.dictionary.is_some();
        self.store_dictionary(
            digest,
            &bytes,
            if is_renewal { RENEWAL_RETENTION } else { DICTIONARY_RETENTION },
        );
        Ok((program, Some(NewDictionary { shape: compressed.shape, digest, is_renewal })))
    }

    /// Call this when the job that brought `dictionary` has succeeded on this rank's subtree.
    pub(crate) fn record_receivers(
        &self,
        dictionary: NewDictionary,
        receivers: NodeSet,
        is_root: bool,
    ) {
        let NewDictionary { shape, digest, is_renewal } = dictionary;
        let mut shapes = self.shapes.lock();
        let (is_covered, is_superset) = shapes.get(&shape).map_or((false, true), |shared| {
            let is_stored = self.find_dictionary(shared.digest).is_some();
            (
                is_stored && receivers.is_subset(&shared.receivers),
                shared.receivers.is_subset(&receivers),
            )
        });
        // The trees of another coordinator's program compress this node's less than its own.
        let is_better =
            if is_root { !is_covered || is_superset } else { !is_covered && !is_renewal };
        if is_better {
            let receive_time = Instant::now();
            shapes.put(
                shape,
                SharedDictionary { digest, receivers, receive_time, is_confirmed: is_root },
            );
        }
    }

    /// Call this when a rank and its neighbours lack a dictionary, and so probably the others too.
    pub(crate) fn clear_shapes(&self) {
        self.shapes.lock().clear();
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use cutwise_runtime::MemoryBudget;
    use futures::FutureExt;

    use super::*;

    fn create_cache() -> ProgramCache {
        ProgramCache::new(ContentCache::new(&MemoryBudget::unlimited()))
    }

    fn create_program(byte_count: usize) -> Program {
        Program { kind: ProgramKind::Query, bytes: vec![7; byte_count].into() }
    }

    #[tokio::test]
    async fn only_a_short_program_is_compressed_and_decompressed_on_the_calling_thread() {
        let (cache, ranks) = (create_cache(), NodeSet::new());
        for (byte_count, is_inline) in [(1000, true), (1 << 20, false)] {
            let program = create_program(byte_count);
            let compress_program = || cache.compress_program(&program, 0, &ranks);
            assert_eq!(compress_program().now_or_never().is_some(), is_inline);
            let payload = compress_program().await.unwrap();
            let decompress_program = || cache.decompress_program(&payload, |_| ready(None));
            assert_eq!(decompress_program().now_or_never().is_some(), is_inline);
            assert_eq!(decompress_program().await.unwrap().0.bytes, program.bytes);
        }
    }

    #[tokio::test]
    async fn the_sender_refuses_a_program_that_no_rank_would_decompress() {
        let program = create_program(MAX_PROGRAM_BYTES + 1);
        let error =
            create_cache().compress_program(&program, 0, &NodeSet::new()).await.unwrap_err();
        assert_eq!(error.state, SqlState::LIMIT_EXCEEDED);
    }
}
