//! `cutwise recover`: continues without nodes that stay off, and keeps their rows.

use anyhow::Result;
use cutwise_types::quote_literal;

use crate::client::ConnectionArguments;
use crate::process::run_async;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The nodes that are switched off. No other node's disk may have been restored from a copy.
    #[arg(long = "lost", value_name = "NODE,...", value_delimiter = ',')]
    #[arg(required_unless_present = "acknowledged_nodes")]
    lost_nodes: Vec<String>,
    /// Proceed even if acknowledged writes may be missing afterwards. Answers then warn of that.
    #[arg(long)]
    force: bool,
    /// End the warnings about the rows of these nodes or replicated tables that follow a recovery with --force.
    #[arg(long = "acknowledge-loss", value_name = "NODE,...", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["lost_nodes", "force"])]
    acknowledged_nodes: Vec<String>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    run_async(async {
        let client = arguments.connection.connect().await?;
        if arguments.lost_nodes.is_empty() {
            let names = arguments.acknowledged_nodes.join(",");
            let statement = format!("ALTER CLUSTER ACKNOWLEDGE LOSS {}", quote_literal(&names));
            client.batch_execute(&statement).await?;
            println!("Answers no longer warn about the rows of {names}.");
        } else {
            let names = arguments.lost_nodes.join(",");
            let option = if arguments.force { "FORCE" } else { "" };
            let statement =
                format!("ALTER CLUSTER DECLARE LOST {} {option}", quote_literal(&names));
            client.batch_execute(&statement).await?;
            println!("The cluster continues without {names}.");
        }
        Ok(())
    })
}
