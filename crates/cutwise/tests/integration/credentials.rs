//! `cutwise credentials` on directories that lack some of their files.

use std::fs;
use std::time::Duration;

use cutwise_transport::credentials::TrustStore;
use rustls::CertificateError;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::{CertificateDer, UnixTime, pem::PemObject};

use crate::harness::{Workspace, assert_failure};

fn run_credentials(workspace: &Workspace, options: &[&str]) -> Result<String, String> {
    let arguments = ["credentials", "--topology=bundle/topology.json", "--output=keys"];
    workspace.run_cutwise(&[&arguments, options].concat())
}

#[test]
fn revocation_survives_the_loss_of_files_that_record_it() {
    for lost_names in [&["revoked.pem"][..], &["crl.pem"], &["revoked.pem", "crl.pem"]] {
        let workspace = Workspace::new();
        run_credentials(&workspace, &[]).unwrap();
        let certificates = ["a", "b", "c"].map(|name| {
            CertificateDer::from_pem_file(
                workspace.get_path(&format!("keys/nodes/{name}/node.pem")),
            )
            .unwrap()
        });
        run_credentials(&workspace, &["--revoke=a"]).unwrap();
        for name in lost_names {
            fs::remove_file(workspace.get_path("keys").join(name)).unwrap();
        }
        run_credentials(&workspace, &["--revoke=b"]).unwrap();
        let trust_store = TrustStore::load(&workspace.get_path("keys/nodes/c/ca.pem")).unwrap();
        let verifier = trust_store.build_server_verifier().unwrap();
        let (name, time) =
            ("localhost".try_into().unwrap(), UnixTime::since_unix_epoch(Duration::ZERO));
        let errors = certificates.map(|certificate| {
            verifier.verify_server_cert(&certificate, &[], &name, &[], time).err()
        });
        let revoked = Some(CertificateError::Revoked.into());
        assert_eq!(errors, [revoked.clone(), revoked, None], "{lost_names:?}");
    }
}

#[test]
fn files_of_a_node_are_kept_and_no_second_authority_is_created() {
    let workspace = Workspace::new();
    run_credentials(&workspace, &[]).unwrap();
    let directory = workspace.get_path("keys");
    let read_node_files = || {
        ["roles.json", "node.pem", "node.key", "ca.pem"]
            .map(|name| fs::read(directory.join("nodes/a").join(name)).unwrap())
    };
    let expected = read_node_files();
    for name in ["roles.json", "operator.password"] {
        fs::remove_file(directory.join(name)).unwrap();
    }
    run_credentials(&workspace, &[]).unwrap();
    for name in ["ca.pem", "ca.key"] {
        fs::remove_file(directory.join(name)).unwrap();
        for options in [&[][..], &["--revoke=a"]] {
            assert_failure(run_credentials(&workspace, options), "the cluster's ca.pem and ca.key");
        }
    }
    assert!(read_node_files() == expected && !directory.join("ca.key").exists());
}
