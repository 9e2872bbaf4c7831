//! The time at which certificates are verified.

use std::time::{Duration, SystemTime};

use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;

/// 1975-01-01, the start of the validity of the certificates that version 0.1.0 issued.
const EARLIEST_TIME: Duration = Duration::from_secs(157_766_400);

/// The wall clock, raised so that a machine whose clock was reset to 1970 accepts certificates.
#[derive(Debug)]
pub struct CertificateClock;

impl TimeProvider for CertificateClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(clamp_time(SystemTime::now()))
    }
}

fn clamp_time(time: SystemTime) -> UnixTime {
    let elapsed = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    UnixTime::since_unix_epoch(elapsed.max(EARLIEST_TIME))
}

#[cfg(test)]
mod tests {
    use rustls::client::danger::ServerCertVerifier;

    use super::*;
    use crate::credentials::TrustStore;

    #[test]
    fn certificate_that_starts_in_1975_is_valid_with_a_clock_at_1970() {
        let certificate = rcgen::generate_simple_self_signed(["node".to_owned()]).unwrap().cert;
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("ca.pem");
        std::fs::write(&path, certificate.pem()).unwrap();
        let verifier = TrustStore::load(&path).unwrap().build_server_verifier().unwrap();
        let name = "node".try_into().unwrap();
        let verify_at =
            |time| verifier.verify_server_cert(certificate.der(), &[], &name, &[], time);
        verify_at(UnixTime::since_unix_epoch(Duration::ZERO)).unwrap_err();
        verify_at(clamp_time(SystemTime::UNIX_EPOCH)).unwrap();
    }
}
