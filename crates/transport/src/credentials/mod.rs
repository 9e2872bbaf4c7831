//! The cluster's certificate authority and the nodes' certificates.
//!
//! One certificate identifies a node on its links and to its clients. Keys are ECDSA P-256.
//! Certificates do not expire, because an expiry would disconnect the whole grid; they are revoked.

mod authority;
mod clock;
mod revocations;
mod tls;

use std::fmt::Display;
use std::path::{Path, PathBuf};

use cutwise_types::{Error, Result, SqlState};
use rustls::pki_types::ServerName;

pub use self::authority::{create_cluster_credentials, revoke_certificate};
pub use self::clock::CertificateClock;
pub use self::tls::{NodeCredentials, TrustStore, create_crypto_provider};

const AUTHORITY_CERTIFICATE_FILE: &str = "ca.pem";
const NODES_DIRECTORY: &str = "nodes";
const NODE_CERTIFICATE_FILE: &str = "node.pem";
const NODE_KEY_FILE: &str = "node.key";
const REVOCATION_LIST_FILE: &str = "crl.pem";

fn describe_file_error<E: Display>(path: &Path) -> impl Fn(E) -> Error {
    move |error| {
        let message = format!("credentials at {}: {error}", path.display());
        Error::new(SqlState::CONFIGURATION_ERROR, message)
    }
}

/// Returns the DNS name that identifies a node on links. It is a hash because node names are case
/// sensitive and need not be valid DNS labels.
pub(crate) fn derive_link_identity(node_name: &str) -> ServerName<'static> {
    let digest = ring::digest::digest(&ring::digest::SHA256, node_name.as_bytes());
    let prefix = digest.as_ref().first_chunk().expect("a SHA-256 digest has 32 bytes");
    let name = format!("n{:032x}.cutwise.invalid", u128::from_be_bytes(*prefix));
    name.try_into().expect("the name has only letters, digits and dots")
}

/// Returns the directory with the files that the node `node_name` needs.
pub fn get_node_directory(directory: &Path, node_name: &str) -> PathBuf {
    directory.join(NODES_DIRECTORY).join(node_name)
}

fn list_node_directories(directory: &Path) -> Result<Vec<PathBuf>> {
    let parent = directory.join(NODES_DIRECTORY);
    if !parent.try_exists().map_err(describe_file_error(&parent))? {
        return Ok(Vec::new());
    }
    let paths: std::io::Result<Vec<_>> = std::fs::read_dir(&parent)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    Ok(paths
        .map_err(describe_file_error(&parent))?
        .into_iter()
        .filter(|path| path.is_dir())
        .collect())
}

fn read_text_file(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).map_err(describe_file_error(path))
}

fn read_optional_file(path: &Path) -> Result<Option<String>> {
    path.try_exists().map_err(describe_file_error(path))?.then(|| read_text_file(path)).transpose()
}
