//! `cutwise credentials`: creates a cluster's certificates and its first password.

use std::path::PathBuf;

use anyhow::Result;
use cutwise_topology::Topology;
use cutwise_transport::credentials::revoke_certificate;

use crate::configuration::CREDENTIALS_DIRECTORY;
use crate::credentials::{OPERATOR_ROLE, PASSWORD_FILE, create_credentials};

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster's topology.json.
    #[arg(long, value_name = "FILE")]
    topology: PathBuf,
    /// Existing files are kept, so a second run adds new nodes [default: credentials, beside the topology].
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
    /// Revoke this node's certificate. It gets a new key if it is still in the topology.
    #[arg(long, value_name = "ID")]
    revoke: Vec<String>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let topology = Topology::read_file(&arguments.topology)?;
    let directory = arguments
        .output
        .unwrap_or_else(|| arguments.topology.with_file_name(CREDENTIALS_DIRECTORY));
    for node_name in &arguments.revoke {
        revoke_certificate(&directory, node_name)?;
    }
    create_credentials(&directory, &topology)?;
    let directory = directory.display();
    println!("The credentials of {} nodes are in {directory}.", topology.get_node_count());
    println!("Each node needs only its own {directory}/nodes/<id>.");
    println!("The password of the role {OPERATOR_ROLE} is in {directory}/{PASSWORD_FILE}.");
    for node_name in &arguments.revoke {
        println!(
            "To lock out the old key of {node_name}, copy {directory}/nodes/<id> to every node, and restart the nodes one at a time."
        );
    }
    Ok(())
}
