//! `cutwise recover`: continues without nodes that stay off, and keeps their rows.

use anyhow::Result;

use crate::client::ConnectionArguments;
use crate::process::run_async;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The nodes that are switched off. No other node's disk may have been restored from a copy.
    #[arg(long = "lost", value_name = "NODE,...", value_delimiter = ',', required = true)]
    lost_nodes: Vec<String>,
    /// Proceed even if no copy of a lost node's rows survives. Queries then leave those rows out.
    #[arg(long)]
    force: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    run_async(async {
        let names = arguments.lost_nodes.join(",");
        let (literal, option) =
            (names.replace('\'', "''"), if arguments.force { "FORCE" } else { "" });
        let statement = format!("ALTER CLUSTER DECLARE LOST '{literal}' {option}");
        arguments.connection.connect().await?.batch_execute(&statement).await?;
        println!("The cluster continues without {names}.");
        Ok(())
    })
}
