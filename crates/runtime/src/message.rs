//! Serialization of protocol messages.

use bytes::Bytes;
use cutwise_types::{Error, Result};
use serde::{Serialize, de::DeserializeOwned};

pub fn encode_message<T: Serialize + ?Sized>(message: &T) -> Bytes {
    // Most messages are short, and then take one allocation of their exact size.
    if let Ok(bytes) = postcard::to_slice(message, &mut [0; 256]) {
        return Bytes::copy_from_slice(bytes);
    }
    postcard::to_stdvec(message).expect("protocol messages have known lengths").into()
}

pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| {
        let type_name = std::any::type_name::<T>();
        Error::corrupted(format!("cannot decode {} bytes as {type_name}: {error}", bytes.len()))
    })
}
