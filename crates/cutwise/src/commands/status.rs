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
        print_recovery_command(&client).await?;
        print_losses(&client).await?;
        ensure!(
            bad_node_count + bad_link_count == 0,
            "{bad_node_count} nodes and {bad_link_count} links are not healthy"
        );
        Ok(())
    })
}

/// Prints nothing on a node that reaches only a minority, because that node may be the one cut off.
async fn print_recovery_command(client: &Client) -> Result<()> {
    // A running node that stays unreadable may need a node that is already declared lost.
    let query = "SELECT string_agg(node, ',' ORDER BY node) FILTER (WHERE NOT is_reachable) \
                 FROM cutwise.nodes \
                 HAVING bool_or(NOT is_reachable) AND bool_or(NOT is_readable AND NOT is_lost) \
                 AND count(*) FILTER (WHERE NOT is_reachable AND NOT is_lost) \
                     < count(*) FILTER (WHERE is_reachable)";
    if let Some(row) = client.query_opt(query, &[]).await? {
        let names: &str = row.try_get(0)?;
        println!(
            "\nIf queries or writes stay refused, and the unreachable nodes are switched off and \
             stay off, run:\n  cutwise recover --lost {names}"
        );
    }
    Ok(())
}

async fn print_losses(client: &Client) -> Result<()> {
    let query = "SELECT node, may_lack_writes, diverged_tables FROM cutwise.nodes \
                 WHERE may_lack_writes OR diverged_tables <> '' ORDER BY node";
    for row in client.query(query, &[]).await? {
        let (node, tables): (&str, &str) = (row.try_get(0)?, row.try_get(2)?);
        if row.try_get(1)? {
            println!(
                "\nThe rows of {node} may lack acknowledged writes since a forced recovery. Start \
                 the lost nodes with their data directories. If those are gone, end the warnings \
                 with:\n  cutwise recover --acknowledge-loss {node}"
            );
        }
        if !tables.is_empty() {
            println!(
                "\nThese tables keep rows that {node} has lost. Insert them there again, then drop \
                 the tables:\n  {tables}"
            );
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
