//! Reads the serial numbers of revoked certificates.

use std::collections::BTreeSet;
use std::path::Path;

use cutwise_types::Result;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, pem::PemObject};
use webpki::{BorrowedCertRevocationList, EndEntityCert};

use super::{REVOCATION_LIST_FILE, describe_file_error, list_node_directories, read_optional_file};

/// Every certificate that was revoked while this file was present.
pub const REVOKED_CERTIFICATES_FILE: &str = "revoked.pem";

pub type SerialNumbers = BTreeSet<Vec<u8>>;

/// Returns the revocations that any file in `directory` records, so that a missing or outdated
/// file undoes none.
pub fn collect_revocations(directory: &Path) -> Result<SerialNumbers> {
    let mut serial_numbers = read_revocation_list(directory)?;
    for node_directory in list_node_directories(directory)? {
        serial_numbers.extend(read_revocation_list(&node_directory)?);
    }
    let path = directory.join(REVOKED_CERTIFICATES_FILE);
    let certificates = read_optional_file(&path)?.unwrap_or_default();
    for certificate in CertificateDer::pem_slice_iter(certificates.as_bytes()) {
        let certificate = certificate.map_err(describe_file_error(&path))?;
        let certificate =
            EndEntityCert::try_from(&certificate).map_err(describe_file_error(&path))?;
        serial_numbers.insert(certificate.serial().to_vec());
    }
    Ok(serial_numbers)
}

/// Returns no entries if `directory` has no list.
pub fn read_revocation_list(directory: &Path) -> Result<SerialNumbers> {
    let path = directory.join(REVOCATION_LIST_FILE);
    let Some(pem) = read_optional_file(&path)? else { return Ok(SerialNumbers::new()) };
    let list = CertificateRevocationListDer::from_pem_slice(pem.as_bytes())
        .map_err(describe_file_error(&path))?;
    let list = BorrowedCertRevocationList::from_der(&list).map_err(describe_file_error(&path))?;
    let entries = (&list).into_iter().map(|entry| entry.map(|entry| entry.serial_number.to_vec()));
    entries.collect::<Result<_, _>>().map_err(describe_file_error(&path))
}
