//! `cutwise cluster up`: runs a cluster on this machine until SIGINT or SIGTERM.

use std::path::PathBuf;

use anyhow::Result;

use crate::cluster::{DEFAULT_BASE_PORT, LocalCluster};
use crate::file_arguments::FileArguments;
use crate::process::{run_async, watch_termination_signals};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Start one process for each node, load the bundle and write cluster.json.
    Up {
        /// A directory with topology.json, and optionally schema.sql and data/<node>/<table>.parquet or .csv.
        #[arg(long, value_name = "DIR")]
        bundle: PathBuf,
        /// Holds the nodes' data. The bundle is loaded only the first time.
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
        /// The first of the cluster's ports; each node takes four.
        #[arg(long, value_name = "PORT", default_value_t = DEFAULT_BASE_PORT)]
        base_port: u16,
        #[command(flatten)]
        file_options: FileArguments,
    },
}

pub fn run(Arguments::Up { bundle, data_dir, base_port, file_options }: Arguments) -> Result<()> {
    run_async(async {
        let termination = watch_termination_signals()?;
        let cluster = LocalCluster::start(
            &bundle,
            file_options.to_options(),
            &data_dir,
            base_port,
            &termination,
        )
        .await?;
        println!(
            "{} nodes are up; their connection strings are in {}",
            cluster.manifest.nodes.len(),
            cluster.manifest_path.display()
        );
        termination.cancelled().await;
        cluster.stop().await;
        Ok(())
    })
}
