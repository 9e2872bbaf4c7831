//! The catalog's files: a format version, a checksum and one serialized value.

use std::cell::Cell;
use std::sync::Arc;

use cutwise_disk::Disk;
use cutwise_runtime::{decode_message, encode_message, run_blocking};
use cutwise_types::{Error, Result, SqlState};
use serde::{Deserialize, Deserializer, Serialize, de::DeserializeOwned};
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

const FORMAT_VERSION: u8 = 7;

pub(crate) const SNAPSHOT_FILE: &str = "catalog";
pub(crate) const IDENTITY_FILE: &str = "catalog-identity";

thread_local! {
    /// The format of the value that this thread is decoding. Serde passes no context to a field.
    static DECODED_VERSION: Cell<u8> = const { Cell::new(FORMAT_VERSION) };
}

/// Decodes a field that format version 1 lacks, and gives it its default value in such a file.
pub(crate) fn decode_since_version_2<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    if DECODED_VERSION.get() < 2 { Ok(T::default()) } else { T::deserialize(deserializer) }
}

/// Decodes a field that format version 2 lacks, and gives it its default value in an older file.
pub(crate) fn decode_since_version_3<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    if DECODED_VERSION.get() < 3 { Ok(T::default()) } else { T::deserialize(deserializer) }
}

/// Decodes a field that format version 3 lacks, and gives it its default value in an older file.
pub(crate) fn decode_since_version_4<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    if DECODED_VERSION.get() < 4 { Ok(T::default()) } else { T::deserialize(deserializer) }
}

/// Decodes a field that format version 5 lacks, and gives it its default value in an older file.
pub(crate) fn decode_since_version_6<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    if DECODED_VERSION.get() < 6 { Ok(T::default()) } else { T::deserialize(deserializer) }
}

/// Decodes a field that format version 6 lacks, and gives it its default value in an older file.
pub(crate) fn decode_since_version_7<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    if DECODED_VERSION.get() < 7 { Ok(T::default()) } else { T::deserialize(deserializer) }
}

/// Returns the format of the value that this thread is decoding.
pub(crate) fn get_decoded_version() -> u8 {
    DECODED_VERSION.get()
}

fn decode_value<T: DeserializeOwned>(version: u8, bytes: &[u8]) -> Result<T> {
    DECODED_VERSION.set(version);
    let value = decode_message(bytes);
    DECODED_VERSION.set(FORMAT_VERSION);
    value
}

pub(crate) fn encode_file(value: &impl Serialize) -> Vec<u8> {
    let body = encode_message(&(FORMAT_VERSION, value));
    [&xxh3_64(&body).to_le_bytes()[..], &body].concat()
}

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
        Ok(self.read_versioned_value().await?.map(|(_, value)| value))
    }

    /// As [`Self::read_value`], and also returns the file's format version.
    pub async fn read_versioned_value<T: DeserializeOwned>(&self) -> Result<Option<(u8, T)>> {
        // A value that is being written may already have been sent to another node.
        let _guard = self.write_lock.lock().await;
        let (disk, name) = (self.disk.clone(), self.name);
        let Some(content) = run_blocking(move || disk.read_recoverable_file(name)).await? else {
            return Ok(None);
        };
        let parts = content.split_first_chunk();
        match parts.filter(|(checksum, body)| u64::from_le_bytes(**checksum) == xxh3_64(body)) {
            Some((_, [version @ 1..=FORMAT_VERSION, value @ ..])) => {
                decode_value(*version, value).map(|value| Some((*version, value)))
            }
            Some((_, [version, ..])) => Err(Error::corrupted(format!(
                "file {name} has format version {version}, expected 1 to {FORMAT_VERSION}"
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
        let content = encode_file(&get_value());
        let (disk, name) = (self.disk.clone(), self.name);
        run_blocking(move || {
            let _guard = guard;
            disk.replace_essential_file(name, &content)
        })
        .await
    }
}
