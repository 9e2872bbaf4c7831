//! `cutwise topology`: shows and changes the topology of a running cluster.

use std::path::{Path, PathBuf};

use anyhow::Result;
use cutwise_topology::Topology;

use crate::client::ConnectionArguments;
use crate::process::run_async;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Print the current topology. An added or replaced node starts from this output.
    Show(ConnectionArguments),
    /// Add and remove nodes and links, and change addresses and rates, to match a file.
    Apply {
        #[command(flatten)]
        connection: ConnectionArguments,
        /// The whole new topology.
        file: PathBuf,
        /// Proceed even if that discards a removed node's rows or leaves a node without a replica.
        #[arg(long)]
        force: bool,
    },
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::Show(connection) => run_async(show_topology(connection)),
        Arguments::Apply { connection, file, force } => {
            run_async(apply_topology(connection, &file, force))
        }
    }
}

async fn show_topology(connection: ConnectionArguments) -> Result<()> {
    let row = connection.connect().await?.query_one("SHOW CLUSTER TOPOLOGY", &[]).await?;
    print!("{}", row.try_get::<_, &str>(0)?);
    Ok(())
}

async fn apply_topology(
    connection: ConnectionArguments,
    path: &Path,
    is_forced: bool,
) -> Result<()> {
    let topology = Topology::read_file(path)?;
    let literal = topology.to_json().replace('\'', "''");
    let option = if is_forced { "FORCE" } else { "" };
    let statement = format!("ALTER CLUSTER SET TOPOLOGY '{literal}' {option}");
    connection.connect().await?.batch_execute(&statement).await?;
    println!(
        "The cluster has {} nodes and {} links.",
        topology.get_node_count(),
        topology.get_links().len()
    );
    Ok(())
}
