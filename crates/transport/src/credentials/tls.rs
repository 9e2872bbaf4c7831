//! Builds TLS configurations from a node's files.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use cutwise_types::Result;
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{
    CertificateDer, CertificateRevocationListDer, PrivateKeyDer, pem::PemObject,
};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier, danger::ClientCertVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedProtocolVersion, version::TLS13};

use super::{
    AUTHORITY_CERTIFICATE_FILE, CertificateClock, NODE_CERTIFICATE_FILE, NODE_KEY_FILE,
    REVOCATION_LIST_FILE, describe_file_error, read_optional_file, read_text_file,
};

/// Returns the TLS algorithms of every connection.
#[allow(
    deprecated,
    reason = "ring lacks post-quantum key exchange, but builds with only a C compiler"
)]
pub fn create_crypto_provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// The authority's certificate, and the certificates that it revoked.
#[derive(Clone)]
pub struct TrustStore {
    path: PathBuf,
    roots: Arc<RootCertStore>,
    revocation_list: Option<CertificateRevocationListDer<'static>>,
}

impl TrustStore {
    /// Reads the certificate at `path`, and `crl.pem` if it is in the same directory.
    pub fn load(path: &Path) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(read_pem_file(path)?).map_err(describe_file_error(path))?;
        let list_path = path.with_file_name(REVOCATION_LIST_FILE);
        let list =
            read_optional_file(&list_path)?.map(|pem| PemObject::from_pem_slice(pem.as_bytes()));
        let revocation_list = list.transpose().map_err(describe_file_error(&list_path))?;
        Ok(Self { path: path.to_owned(), roots: Arc::new(roots), revocation_list })
    }

    /// Uses the revocation list at `path` instead.
    pub fn replace_revocation_list(&mut self, path: &Path) -> Result<()> {
        self.revocation_list = Some(read_pem_file(path)?);
        Ok(())
    }

    pub fn build_server_verifier(&self) -> Result<Arc<WebPkiServerVerifier>> {
        WebPkiServerVerifier::builder_with_provider(self.roots.clone(), create_crypto_provider())
            .with_crls(self.revocation_list.clone())
            .build()
            .map_err(describe_file_error(&self.path))
    }

    fn build_client_verifier(&self) -> Result<Arc<dyn ClientCertVerifier>> {
        WebPkiClientVerifier::builder_with_provider(self.roots.clone(), create_crypto_provider())
            .with_crls(self.revocation_list.clone())
            .build()
            .map_err(describe_file_error(&self.path))
    }
}

/// One node's key and certificate, and the authority that it trusts.
#[derive(Clone)]
pub struct NodeCredentials {
    directory: PathBuf,
    trust_store: TrustStore,
    certificate_pem: String,
    certificate: CertificateDer<'static>,
    key: Arc<PrivateKeyDer<'static>>,
}

fn read_pem_file<T: PemObject>(path: &Path) -> Result<T> {
    T::from_pem_file(path).map_err(describe_file_error(path))
}

impl NodeCredentials {
    /// Reads `ca.pem`, `node.pem`, `node.key` and any `crl.pem` from `node_directory`.
    pub fn load(node_directory: &Path) -> Result<Self> {
        let certificate_path = node_directory.join(NODE_CERTIFICATE_FILE);
        Ok(Self {
            directory: node_directory.to_owned(),
            trust_store: TrustStore::load(&node_directory.join(AUTHORITY_CERTIFICATE_FILE))?,
            certificate_pem: read_text_file(&certificate_path)?,
            certificate: read_pem_file(&certificate_path)?,
            key: Arc::new(read_pem_file(&node_directory.join(NODE_KEY_FILE))?),
        })
    }

    /// Returns these credentials with the key and certificate that the files have now, if those
    /// are new and of the same authority. Blocking.
    pub(crate) fn load_new_key(&self) -> Option<Self> {
        let next = Self::load(&self.directory).ok()?;
        (next.certificate != self.certificate
            && next.compute_authority_fingerprint() == self.compute_authority_fingerprint())
        .then(|| Self { trust_store: self.trust_store.clone(), ..next })
    }

    /// Returns the node's certificate, which SCRAM channel binding hashes.
    pub fn get_certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// Returns a hash of the authority's public key, which is equal on all nodes of a cluster.
    pub fn compute_authority_fingerprint(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.trust_store.roots.roots[0].subject_public_key_info)
    }

    /// Returns a TLS configuration for SQL and HTTP clients, which present no certificate.
    pub fn build_client_facing_config(&self) -> Result<Arc<ServerConfig>> {
        self.build_server_config(rustls::DEFAULT_VERSIONS, WebPkiClientVerifier::no_client_auth())
    }

    pub(crate) fn build_link_server_config(&self) -> Result<Arc<ServerConfig>> {
        self.build_server_config(&[&TLS13], self.trust_store.build_client_verifier()?)
    }

    fn build_server_config(
        &self,
        versions: &[&'static SupportedProtocolVersion],
        verifier: Arc<dyn ClientCertVerifier>,
    ) -> Result<Arc<ServerConfig>> {
        let (chain, key) = (vec![self.certificate.clone()], self.key.clone_key());
        let mut config = ServerConfig::builder_with_provider(create_crypto_provider())
            .with_protocol_versions(versions)
            .and_then(|builder| {
                builder.with_client_cert_verifier(verifier).with_single_cert(chain, key)
            })
            .map_err(describe_file_error(&self.directory))?;
        // Connections are long-lived, so resumption would only cost memory and bytes.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        config.time_provider = Arc::new(CertificateClock);
        Ok(Arc::new(config))
    }

    pub(crate) fn build_link_client_config(&self) -> Result<Arc<ClientConfig>> {
        let (chain, key) = (vec![self.certificate.clone()], self.key.clone_key());
        let verifier = self.trust_store.build_server_verifier()?;
        let mut config = ClientConfig::builder_with_provider(create_crypto_provider())
            .with_protocol_versions(&[&TLS13])
            .map(|builder| builder.with_webpki_verifier(verifier))
            .and_then(|builder| builder.with_client_auth_cert(chain, key))
            .map_err(describe_file_error(&self.directory))?;
        config.resumption = Resumption::disabled();
        config.time_provider = Arc::new(CertificateClock);
        Ok(Arc::new(config))
    }
}
