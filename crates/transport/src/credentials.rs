//! The cluster's certificate authority and the nodes' certificates.
//!
//! One certificate identifies a node on its links and to its clients. Keys are ECDSA P-256.
//! Certificates do not expire, because an expiry would disconnect the whole grid; they are revoked.

use std::fmt::Display;
use std::fs::{DirBuilder, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cutwise_topology::Topology;
use cutwise_types::{Error, Result, SqlState};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DnType,
    ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose,
    RevokedCertParams, SerialNumber,
};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{
    CertificateDer, CertificateRevocationListDer, PrivateKeyDer, ServerName, pem::PemObject,
};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier, danger::ClientCertVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedProtocolVersion, version::TLS13};

const AUTHORITY_CERTIFICATE_FILE: &str = "ca.pem";
const AUTHORITY_KEY_FILE: &str = "ca.key";
const NODE_CERTIFICATE_FILE: &str = "node.pem";
const NODE_KEY_FILE: &str = "node.key";
const REVOCATION_LIST_FILE: &str = "crl.pem";
/// Every certificate that was revoked, from which the next revocation list is built.
const REVOKED_CERTIFICATES_FILE: &str = "revoked.pem";

fn describe_file_error<E: Display>(path: &Path) -> impl Fn(E) -> Error {
    move |error| {
        let message = format!("credentials at {}: {error}", path.display());
        Error::new(SqlState::CONFIGURATION_ERROR, message)
    }
}

/// Returns the TLS algorithms of every connection.
#[allow(
    deprecated,
    reason = "ring lacks post-quantum key exchange, but builds with only a C compiler"
)]
pub fn create_crypto_provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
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
    directory.join("nodes").join(node_name)
}

/// Creates `ca.pem`, `ca.key` and `nodes/<name>/{ca.pem,node.pem,node.key}` in `directory`.
/// Existing credentials are kept, so a second call only adds new nodes.
pub fn create_cluster_credentials(directory: &Path, topology: &Topology) -> Result<()> {
    let authority = Authority::load_or_create(directory)?;
    let revocation_list = read_optional_file(&directory.join(REVOCATION_LIST_FILE))?;
    for node in topology.list_nodes().iter() {
        let name = topology.get_name(node);
        let node_directory = get_node_directory(directory, name);
        if !node_directory.join(NODE_CERTIFICATE_FILE).exists() {
            authority.issue_certificate(&node_directory, name, topology.get_address(node))?;
        }
        if let Some(list) = &revocation_list {
            write_private_file(&node_directory, REVOCATION_LIST_FILE, list)?;
        }
    }
    Ok(())
}

/// Adds the certificate of `node_name` to `crl.pem` in `directory`, and deletes it.
/// [`create_cluster_credentials`] then issues a new one, and copies the list for each node.
pub fn revoke_certificate(directory: &Path, node_name: &str) -> Result<()> {
    let path = get_node_directory(directory, node_name).join(NODE_CERTIFICATE_FILE);
    let certificate = read_text_file(&path)?;
    let revoked = read_optional_file(&directory.join(REVOKED_CERTIFICATES_FILE))?
        .unwrap_or_default()
        + &certificate;
    let list = Authority::load_or_create(directory)?.sign_revocation_list(directory, &revoked)?;
    write_private_file(directory, REVOKED_CERTIFICATES_FILE, &revoked)?;
    write_private_file(directory, REVOCATION_LIST_FILE, &list)?;
    std::fs::remove_file(&path).map_err(describe_file_error(&path))
}

fn read_text_file(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).map_err(describe_file_error(path))
}

fn read_optional_file(path: &Path) -> Result<Option<String>> {
    path.try_exists().map_err(describe_file_error(path))?.then(|| read_text_file(path)).transpose()
}

fn write_private_file(directory: &Path, name: &str, content: &str) -> Result<()> {
    let path = directory.join(name);
    let created = DirBuilder::new().recursive(true).mode(0o700).create(directory);
    created
        .and_then(|()| {
            OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&path)
        })
        .and_then(|mut file| file.write_all(content.as_bytes()).and_then(|()| file.sync_all()))
        .map_err(describe_file_error(&path))
}

struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
}

impl Authority {
    fn load_or_create(directory: &Path) -> Result<Self> {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, "cutwise cluster authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];

        let certificate_path = directory.join(AUTHORITY_CERTIFICATE_FILE);
        if !certificate_path.exists() {
            let key = KeyPair::generate().map_err(describe_file_error(directory))?;
            let certificate =
                parameters.self_signed(&key).map_err(describe_file_error(directory))?;
            write_private_file(directory, AUTHORITY_KEY_FILE, &key.serialize_pem())?;
            write_private_file(directory, AUTHORITY_CERTIFICATE_FILE, &certificate.pem())?;
        }
        let key_path = directory.join(AUTHORITY_KEY_FILE);
        let key = KeyPair::from_pem(&read_text_file(&key_path)?)
            .map_err(describe_file_error(&key_path))?;
        Ok(Self {
            issuer: Issuer::new(parameters, key),
            certificate_pem: read_text_file(&certificate_path)?,
        })
    }

    fn sign_revocation_list(&self, directory: &Path, certificates_pem: &str) -> Result<String> {
        // The list is valid for as long as the certificates are.
        let CertificateParams { not_before, not_after, .. } = CertificateParams::default();
        let mut revoked_certs = Vec::new();
        for certificate in CertificateDer::pem_slice_iter(certificates_pem.as_bytes()) {
            let certificate = certificate.map_err(describe_file_error(directory))?;
            let certificate = webpki::EndEntityCert::try_from(&certificate)
                .map_err(describe_file_error(directory))?;
            revoked_certs.push(RevokedCertParams {
                serial_number: SerialNumber::from_slice(certificate.serial()),
                revocation_time: not_before,
                reason_code: None,
                invalidity_date: None,
            });
        }
        let parameters = CertificateRevocationListParams {
            this_update: not_before,
            next_update: not_after,
            crl_number: (revoked_certs.len() as u64).into(),
            issuing_distribution_point: None,
            revoked_certs,
            key_identifier_method: KeyIdMethod::Sha256,
        };
        parameters
            .signed_by(&self.issuer)
            .and_then(|list| list.pem())
            .map_err(describe_file_error(directory))
    }

    fn issue_certificate(
        &self,
        directory: &Path,
        node_name: &str,
        address: Option<&str>,
    ) -> Result<()> {
        let identity = derive_link_identity(node_name).to_str().into_owned();
        let mut names = vec![identity, "localhost".into(), "127.0.0.1".into(), "::1".into()];
        if let Some((host, _port)) = address.and_then(|address| address.rsplit_once(':')) {
            let host = host.trim_matches(['[', ']']).to_owned();
            if !names.contains(&host) {
                names.push(host);
            }
        }
        let describe_error = describe_file_error(directory);
        let mut parameters = CertificateParams::new(names).map_err(&describe_error)?;
        parameters.distinguished_name.push(DnType::CommonName, node_name);
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate().map_err(&describe_error)?;
        let certificate = parameters.signed_by(&key, &self.issuer).map_err(&describe_error)?;
        write_private_file(directory, AUTHORITY_CERTIFICATE_FILE, &self.certificate_pem)?;
        write_private_file(directory, NODE_KEY_FILE, &key.serialize_pem())?;
        // This file comes last because its presence marks the directory as complete.
        write_private_file(directory, NODE_CERTIFICATE_FILE, &certificate.pem())
    }
}

/// The authority's certificate, and the certificates that it revoked.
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
pub struct NodeCredentials {
    directory: PathBuf,
    trust_store: TrustStore,
    certificate_pem: String,
    certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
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
            key: read_pem_file(&node_directory.join(NODE_KEY_FILE))?,
        })
    }

    /// Returns the node's certificate, which SCRAM channel binding hashes.
    pub fn get_certificate_pem(&self) -> &str {
        &self.certificate_pem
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
        Ok(Arc::new(config))
    }
}
