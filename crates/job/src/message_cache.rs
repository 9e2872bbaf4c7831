//! Replaces a payload that the receiver already has with its digest.
//!
//! Both ends of a path keep the payloads of large transfers. The sender's record of what the
//! receiver has may be wrong; the receiver then asks for the payload.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::{ContentCache, Digest, compute_digest};
use cutwise_types::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

const RETENTION: Duration = Duration::from_secs(300);

struct CachedPayload {
    bytes: Bytes,
    /// When the payload or its digest was last sent to each node.
    send_times: Mutex<BTreeMap<NodeId, Instant>>,
}

pub(crate) struct MessageCache(pub Arc<ContentCache>);

impl MessageCache {
    /// Records that `payload` goes to `host`. Returns its digest, and whether `host` probably has it.
    pub(crate) fn record_sent_payload(&self, payload: &Bytes, host: NodeId) -> (Digest, bool) {
        let (digest, cached) = self.open_payload(payload);
        let send_time = cached.send_times.lock().insert(host, Instant::now());
        (digest, send_time.is_some_and(|time| time.elapsed() < RETENTION))
    }

    pub(crate) fn record_received_payload(&self, payload: &Bytes) {
        self.open_payload(payload);
    }

    pub(crate) fn find_payload(&self, digest: &[u8]) -> Option<Bytes> {
        Some(self.0.find_value::<CachedPayload>(digest.try_into().ok()?)?.bytes.clone())
    }

    fn open_payload(&self, payload: &Bytes) -> (Digest, Arc<CachedPayload>) {
        let digest = compute_digest(payload);
        let insert_payload = || {
            let cached =
                Arc::new(CachedPayload { bytes: payload.clone(), send_times: Mutex::default() });
            self.0.insert_value(digest, cached.clone(), payload.len(), RETENTION);
            cached
        };
        (digest, self.0.find_value(digest).unwrap_or_else(insert_payload))
    }
}
