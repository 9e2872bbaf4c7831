//! The form of a refused proposal's error in a voter's file, which must not change with [`Error`].

use cutwise_types::{Error, SqlState};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StoredError {
    state: SqlState,
    message: String,
    /// Always `None`. Since format version 3, its byte follows the message.
    #[serde(deserialize_with = "crate::file::decode_since_version_3")]
    reserved: Option<()>,
}

impl StoredError {
    pub fn from_error(Error { state, message, .. }: Error) -> Self {
        Self { state, message, reserved: None }
    }

    pub fn into_error(self) -> Error {
        Error::new(self.state, self.message)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cutwise_disk::{Disk, MemoryDisk};
    use cutwise_runtime::encode_message;
    use tokio_util::sync::CancellationToken;
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::file::CatalogFile;

    const SHORT_FORM: &[u8] = b"42P07\x06exists";
    const LONG_FORM: &[u8] = b"42P07\x06exists\x00";

    #[tokio::test]
    async fn an_error_of_each_format_ends_before_the_next_value() {
        let expected = Error::new(SqlState::DUPLICATE_TABLE, "exists");
        assert_eq!(encode_message(&StoredError::from_error(expected.clone())), LONG_FORM);
        for format in 1..=6 {
            let body =
                [&[format][..], if format < 3 { SHORT_FORM } else { LONG_FORM }, &[7]].concat();
            let disk = Arc::new(MemoryDisk::default());
            disk.replace_file("voter", &[&xxh3_64(&body).to_le_bytes()[..], &body].concat())
                .unwrap();
            let file = CatalogFile::new(disk, "voter", CancellationToken::new());
            let (error, next): (StoredError, u8) = file.read_value().await.unwrap().unwrap();
            assert_eq!((error.into_error(), next), (expected.clone(), 7), "format {format}");
        }
    }
}
