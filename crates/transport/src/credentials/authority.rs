//! Issues and revokes the nodes' certificates.

use std::path::Path;

use cutwise_disk::write_private_file;
use cutwise_topology::Topology;
use cutwise_types::Result;
use rayon::prelude::*;
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DnType,
    ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose,
    RevokedCertParams, SerialNumber,
};

use super::revocations::{
    REVOKED_CERTIFICATES_FILE, SerialNumbers, collect_revocations, read_revocation_list,
};
use super::{
    AUTHORITY_CERTIFICATE_FILE, NODE_CERTIFICATE_FILE, NODE_KEY_FILE, REVOCATION_LIST_FILE,
    derive_link_identity, describe_file_error, get_node_directory, list_node_directories,
    read_optional_file, read_text_file,
};

const AUTHORITY_KEY_FILE: &str = "ca.key";

/// Creates `ca.pem`, `ca.key` and `nodes/<name>/{ca.pem,node.pem,node.key}` in `directory`.
/// Existing credentials are kept, so a second call only adds new nodes.
pub fn create_cluster_credentials(directory: &Path, topology: &Topology) -> Result<()> {
    let authority = Authority::load_or_create(directory)?;
    authority.update_revocation_list(directory)?;
    let revocation_list = read_optional_file(&directory.join(REVOCATION_LIST_FILE))?;
    // Concurrent syncs share a commit of the file system's journal.
    topology.list_nodes().iter().collect::<Vec<_>>().into_par_iter().try_for_each(|node| {
        let name = topology.get_name(node);
        let node_directory = get_node_directory(directory, name);
        if !node_directory.join(NODE_CERTIFICATE_FILE).exists() {
            authority.issue_certificate(&node_directory, name, topology.get_address(node))?;
        }
        if let Some(list) = &revocation_list {
            write_private_file(&node_directory.join(REVOCATION_LIST_FILE), list)?;
        }
        Ok(())
    })
}

/// Adds the certificate of `node_name` to `crl.pem` in `directory`, and deletes it.
/// [`create_cluster_credentials`] then issues a new one, and copies the list for each node.
pub fn revoke_certificate(directory: &Path, node_name: &str) -> Result<()> {
    let path = get_node_directory(directory, node_name).join(NODE_CERTIFICATE_FILE);
    let certificate = read_text_file(&path)?;
    let revoked = read_optional_file(&directory.join(REVOKED_CERTIFICATES_FILE))?
        .unwrap_or_default()
        + &certificate;
    let authority = Authority::load_or_create(directory)?;
    write_private_file(&directory.join(REVOKED_CERTIFICATES_FILE), &revoked)?;
    authority.update_revocation_list(directory)?;
    std::fs::remove_file(&path).map_err(describe_file_error(&path))
}

/// Returns parameters that are valid from the time to which a failed clock resets.
fn create_parameters(names: Vec<String>) -> Result<CertificateParams, rcgen::Error> {
    let mut parameters = CertificateParams::new(names)?;
    parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
    Ok(parameters)
}

/// Fails if `directory` has files of another authority than that of its `ca.pem`, or lacks that file.
fn check_single_authority(directory: &Path) -> Result<()> {
    let path = directory.join(AUTHORITY_CERTIFICATE_FILE);
    let certificate = read_optional_file(&path)?;
    let key_path = directory.join(AUTHORITY_KEY_FILE);
    let mut foreign_path = (certificate.is_none() && key_path.exists()).then_some(key_path);
    for node_directory in list_node_directories(directory)? {
        let copy = read_optional_file(&node_directory.join(AUTHORITY_CERTIFICATE_FILE))?;
        if copy.is_some() && copy != certificate {
            foreign_path = Some(node_directory);
        }
    }
    let Some(foreign_path) = foreign_path else { return Ok(()) };
    Err(describe_file_error(&foreign_path)(format!(
        "the certificate of their authority is not at {}; use the directory that has the cluster's \
         {AUTHORITY_CERTIFICATE_FILE} and {AUTHORITY_KEY_FILE}",
        path.display()
    )))
}

struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
}

impl Authority {
    fn load_or_create(directory: &Path) -> Result<Self> {
        check_single_authority(directory)?;
        let mut parameters =
            create_parameters(Vec::new()).map_err(describe_file_error(directory))?;
        parameters.distinguished_name.push(DnType::CommonName, "cutwise cluster authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];

        let certificate_path = directory.join(AUTHORITY_CERTIFICATE_FILE);
        if !certificate_path.exists() {
            let key = KeyPair::generate().map_err(describe_file_error(directory))?;
            let certificate =
                parameters.self_signed(&key).map_err(describe_file_error(directory))?;
            write_private_file(&directory.join(AUTHORITY_KEY_FILE), &key.serialize_pem())?;
            write_private_file(&directory.join(AUTHORITY_CERTIFICATE_FILE), &certificate.pem())?;
        }
        let key_path = directory.join(AUTHORITY_KEY_FILE);
        let key = KeyPair::from_pem(&read_text_file(&key_path)?)
            .map_err(describe_file_error(&key_path))?;
        Ok(Self {
            issuer: Issuer::new(parameters, key),
            certificate_pem: read_text_file(&certificate_path)?,
        })
    }

    /// Adds every revocation that a file in `directory` records to `crl.pem`.
    fn update_revocation_list(&self, directory: &Path) -> Result<()> {
        let serial_numbers = collect_revocations(directory)?;
        if serial_numbers == read_revocation_list(directory)? {
            return Ok(());
        }
        let path = directory.join(REVOCATION_LIST_FILE);
        let list =
            self.sign_revocation_list(&serial_numbers).map_err(describe_file_error(&path))?;
        write_private_file(&path, &list)
    }

    fn sign_revocation_list(&self, serial_numbers: &SerialNumbers) -> Result<String, rcgen::Error> {
        // The list is valid for as long as the certificates are.
        let CertificateParams { not_before, not_after, .. } = create_parameters(Vec::new())?;
        let revoked_certs = Vec::from_iter(serial_numbers.iter().map(|bytes| RevokedCertParams {
            serial_number: SerialNumber::from_slice(bytes),
            revocation_time: not_before,
            reason_code: None,
            invalidity_date: None,
        }));
        let parameters = CertificateRevocationListParams {
            this_update: not_before,
            next_update: not_after,
            crl_number: (revoked_certs.len() as u64).into(),
            issuing_distribution_point: None,
            revoked_certs,
            key_identifier_method: KeyIdMethod::Sha256,
        };
        parameters.signed_by(&self.issuer)?.pem()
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
        let mut parameters = create_parameters(names).map_err(&describe_error)?;
        parameters.distinguished_name.push(DnType::CommonName, node_name);
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate().map_err(&describe_error)?;
        let certificate = parameters.signed_by(&key, &self.issuer).map_err(&describe_error)?;
        write_private_file(&directory.join(AUTHORITY_CERTIFICATE_FILE), &self.certificate_pem)?;
        write_private_file(&directory.join(NODE_KEY_FILE), &key.serialize_pem())?;
        // This file comes last because its presence marks the directory as complete.
        write_private_file(&directory.join(NODE_CERTIFICATE_FILE), &certificate.pem())
    }
}
