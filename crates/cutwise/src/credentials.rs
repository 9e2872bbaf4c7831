//! The files of a credentials directory, beyond the certificates that the transport creates.

use std::path::Path;

use anyhow::{Context, Result};
use cutwise_catalog::Role;
use cutwise_disk::write_private_file;
pub use cutwise_engine::OPERATOR_ROLE;
use cutwise_engine::create_verifier;
use cutwise_topology::Topology;
use cutwise_transport::credentials::{create_cluster_credentials, get_node_directory};
use rand::distr::{Alphanumeric, SampleString};
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

use crate::files::read_text_file;

pub const PASSWORD_FILE: &str = "operator.password";
/// The password verifiers of the initial roles. Each node has a copy.
const ROLES_FILE: &str = "roles.json";
const PASSWORD_LENGTH: usize = 24;
/// The threads mostly wait for syncs, of which each node needs eight.
const WRITER_THREAD_COUNT: usize = 64;

/// Creates the files that `directory` lacks, so a second call only adds new nodes.
pub fn create_credentials(directory: &Path, topology: &Topology) -> Result<()> {
    let thread_count = WRITER_THREAD_COUNT.min(topology.get_node_count());
    let pool = ThreadPoolBuilder::new().num_threads(thread_count).build()?;
    pool.install(|| create_cluster_credentials(directory, topology))?;
    let get_path = |node| get_node_directory(directory, topology.get_name(node)).join(ROLES_FILE);
    let mut paths = vec![directory.join(ROLES_FILE)];
    paths.extend(topology.list_nodes().iter().map(get_path));
    let (existing_paths, missing_paths): (Vec<_>, Vec<_>) =
        paths.iter().partition(|path| path.exists());
    let roles = match existing_paths.first() {
        Some(path) => read_text_file(path)?,
        None => create_roles(directory)?,
    };
    Ok(pool.install(|| {
        missing_paths.par_iter().try_for_each(|path| write_private_file(path, &roles))
    })?)
}

/// Returns the content of [`ROLES_FILE`]. Creates the password if `directory` has none.
fn create_roles(directory: &Path) -> Result<String> {
    if !directory.join(PASSWORD_FILE).exists() {
        let password = Alphanumeric.sample_string(&mut rand::rng(), PASSWORD_LENGTH);
        write_private_file(&directory.join(PASSWORD_FILE), &format!("{password}\n"))?;
    }
    let verifier = create_verifier(OPERATOR_ROLE, &read_password(directory)?, rand::random());
    Ok(serde_json::to_string(&[Role {
        name: OPERATOR_ROLE.into(),
        verifier,
        is_restricted: false,
    }])?)
}

pub fn read_password(directory: &Path) -> Result<String> {
    Ok(read_text_file(&directory.join(PASSWORD_FILE))?.trim().to_owned())
}

pub fn read_roles(node_directory: &Path) -> Result<Vec<Role>> {
    let path = node_directory.join(ROLES_FILE);
    serde_json::from_str(&read_text_file(&path)?).with_context(|| path.display().to_string())
}
