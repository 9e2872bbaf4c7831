//! The catalog's files: a format version, a checksum and one serialized value.

use std::sync::Arc;

use cutwise_disk::Disk;
use cutwise_runtime::{decode_message, encode_message, run_blocking};
use cutwise_types::{Error, Result, SqlState};
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

const FORMAT_VERSION: u8 = 1;

#[derive(Clone)]
pub(crate) struct CatalogFile {
    disk: Arc<dyn Disk>,
    name: &'static str,
    shutdown: CancellationToken,
    /// Held until a write ends, even if its caller is cancelled, so that writes stay in order.
    write_lock: Arc<Mutex<()>>,
}

impl CatalogFile {
    pub fn new(disk: Arc<dyn Disk>, name: &'static str, shutdown: CancellationToken) -> Self {
        Self { disk, name, shutdown, write_lock: Arc::default() }
    }

    /// Returns `None` if the file is missing or corrupt, since other nodes have its content.
    pub async fn read_value<T: DeserializeOwned>(&self) -> Result<Option<T>> {
        // A value that is being written may already have been sent to another node.
        let _guard = self.write_lock.lock().await;
        let (disk, name) = (self.disk.clone(), self.name);
        let Some(content) = run_blocking(move || disk.read_file(name)).await? else {
            return Ok(None);
        };
        let parts = content.split_first_chunk();
        match parts.filter(|(checksum, body)| u64::from_le_bytes(**checksum) == xxh3_64(body)) {
            Some((_, [FORMAT_VERSION, value @ ..])) => decode_message(value).map(Some),
            Some((_, [version, ..])) => Err(Error::corrupted(format!(
                "file {name} has format version {version}, expected {FORMAT_VERSION}"
            ))),
            _ => {
                tracing::warn!(file = name, "ignoring a file with an invalid checksum");
                Ok(None)
            }
        }
    }

    /// Durably stores the value that `get_value` returns once earlier writes have ended.
    pub async fn write_value<T: Serialize>(&self, get_value: impl FnOnce() -> T) -> Result<()> {
        let guard = self.write_lock.clone().lock_owned().await;
        if self.shutdown.is_cancelled() {
            return Err(Error::new(SqlState::UNAVAILABLE, "the node is shutting down"));
        }
        let body = encode_message(&(FORMAT_VERSION, get_value()));
        let (disk, name) = (self.disk.clone(), self.name);
        run_blocking(move || {
            let _guard = guard;
            disk.replace_file(name, &[&xxh3_64(&body).to_le_bytes()[..], &body].concat())
        })
        .await
    }
}
