//! The command line.

// The futures of a session nest more deeply than the default limit allows.
#![recursion_limit = "256"]

mod addresses;
mod bench_connector;
mod client;
mod cluster;
mod commands;
mod configuration;
mod connection_string;
mod credentials;
mod export_progress;
mod file_arguments;
mod files;
mod logging;
mod memory_limit;
mod output;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod pages;
mod process;
mod seeding;
mod split_load;
mod table_definition;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: cutwise_types::CachingAllocator = cutwise_types::CachingAllocator;

/// A distributed SQL engine for narrow, fixed meshes.
#[derive(Parser)]
#[command(name = "cutwise", version)]
enum Command {
    /// Answer three example queries on a small temporary grid.
    Demo(commands::demo::Arguments),
    /// Run one node.
    Node(commands::node::Arguments),
    /// Run a whole cluster on this machine.
    #[command(subcommand)]
    Cluster(commands::cluster::Arguments),
    /// Create a cluster's certificates and its first password.
    Credentials(commands::credentials::Arguments),
    /// Write a node's initial data directory from a bundle.
    Seed(commands::seed::Arguments),
    /// Run SQL statements and print their results.
    Sql(commands::sql::Arguments),
    /// Load CSV or Parquet files into the connected node's fragment.
    Load(commands::load::Arguments),
    /// Summarize the health of the cluster, as one node sees it.
    Status(commands::status::Arguments),
    /// Declare the disks of nodes that stay off lost, and read their rows from their replicas.
    Recover(commands::recover::Arguments),
    /// Show or change the topology of a running cluster.
    #[command(subcommand)]
    Topology(commands::topology::Arguments),
    /// Save the whole grid to a directory, or one fragment to a file.
    Backup(commands::backup::BackupArguments),
    /// Restore a backup, or one of its tables or homes.
    Restore(commands::backup::RestoreArguments),
    /// Generate a topology or a grid workload.
    #[command(subcommand)]
    Generate(commands::generate::Arguments),
    /// Replay a bundle against a running cluster, and check every answer.
    Bench(commands::bench::Arguments),
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Demo(arguments) => commands::demo::run(arguments),
        Command::Generate(arguments) => commands::generate::run(arguments),
        Command::Bench(arguments) => commands::bench::run(arguments),
        Command::Node(arguments) => commands::node::run(arguments),
        Command::Cluster(arguments) => commands::cluster::run(arguments),
        Command::Credentials(arguments) => commands::credentials::run(arguments),
        Command::Seed(arguments) => commands::seed::run(arguments),
        Command::Sql(arguments) => commands::sql::run(arguments),
        Command::Load(arguments) => commands::load::run(arguments),
        Command::Status(arguments) => commands::status::run(arguments),
        Command::Recover(arguments) => commands::recover::run(arguments),
        Command::Topology(arguments) => commands::topology::run(arguments),
        Command::Backup(arguments) => commands::backup::run_backup(arguments),
        Command::Restore(arguments) => commands::backup::run_restore(arguments),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {}", client::format_error(&error));
            ExitCode::FAILURE
        }
    }
}
