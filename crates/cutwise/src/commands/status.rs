//! `cutwise status`: summarizes the system tables, and fails if a node or a link is unhealthy.

use anyhow::{Result, ensure};
use tokio_postgres::Client;

use super::sql::print_results;
use crate::client::ConnectionArguments;
use crate::output::OutputFormat;
use crate::process::run_async;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    run_async(async {
        let client = arguments.connection.connect().await?;
        let node: String = client.query_one("SELECT current_node()", &[]).await?.try_get(0)?;
        let bad_node_count = print_health(
            &client,
            "nodes",
            "is_readable AND is_disk_writable",
            "node, is_reachable, is_readable, is_disk_writable, is_sealed, is_lost",
        )
        .await?;
        let bad_link_count = print_health(&client, "links", "is_up", "source, target").await?;
        println!("\nFragments stored on {node}:");
        print_results(
            &client,
            "SELECT * FROM cutwise.fragments ORDER BY home, table_name",
            OutputFormat::Table,
        )
        .await?;
        println!("\nReplicas of {node}:");
        print_results(&client, "SELECT * FROM cutwise.replicas", OutputFormat::Table).await?;
        print_advice(&client).await?;
        ensure!(
            bad_node_count + bad_link_count == 0,
            "{bad_node_count} nodes and {bad_link_count} links are not healthy"
        );
        Ok(())
    })
}

async fn print_advice(client: &Client) -> Result<()> {
    for row in client.query("SELECT advice, command FROM cutwise.advice", &[]).await? {
        println!("\n{}", row.try_get::<_, &str>(0)?);
        if let Some(command) = row.try_get::<_, Option<&str>>(1)? {
            println!("  {command}");
        }
    }
    Ok(())
}

/// Prints how many rows of a system table are healthy and lists the others. Returns their number.
async fn print_health(client: &Client, table: &str, condition: &str, columns: &str) -> Result<i64> {
    let query =
        format!("SELECT count(*) FILTER (WHERE {condition}), count(*) FROM cutwise.{table}");
    let row = client.query_one(&query, &[]).await?;
    let (healthy_count, total_count): (i64, i64) = (row.try_get(0)?, row.try_get(1)?);
    println!("{healthy_count} of {total_count} {table} are healthy");
    if healthy_count < total_count {
        let query = format!("SELECT {columns} FROM cutwise.{table} WHERE NOT ({condition})");
        print_results(client, &query, OutputFormat::Table).await?;
    }
    Ok(total_count - healthy_count)
}
