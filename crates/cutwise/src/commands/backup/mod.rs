//! `cutwise backup` and `cutwise restore`: of the whole grid with a directory, or of one fragment with a file.

mod connection;
mod directory;
mod fragment_file;
mod restore;
mod save;
mod source;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};

use self::connection::RetryingClient;
use crate::client::ConnectionArguments;
use crate::process::run_async;

#[derive(clap::Args)]
pub struct BackupArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Save the rows of this restore point [default: a new one, which is dropped afterwards].
    #[arg(long, value_name = "NAME", conflicts_with = "table")]
    restore_point: Option<String>,
    /// Save only these tables, beside the roles.
    #[arg(long, value_name = "NAMES", value_delimiter = ',', conflicts_with = "table")]
    only_tables: Vec<String>,
    #[command(flatten)]
    transfer: TransferArguments,
    /// Save only one fragment of this table, to a file.
    #[arg(long, value_name = "NAME")]
    table: Option<String>,
    /// That fragment's home. While it is down, its replica is read [default: the connected node].
    #[arg(long, value_name = "ID", requires = "table")]
    node: Option<String>,
    /// The directory, whose earlier backups supply the unchanged rows. With --table, the file to create.
    path: PathBuf,
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Restore only this table. For a file, the table to restore into [default: the one that was saved].
    #[arg(long, value_name = "NAME")]
    table: Option<String>,
    /// Restore only this home. For a file, the home to restore into [default: the connected node].
    #[arg(long, value_name = "ID")]
    node: Option<String>,
    /// The backup in the directory, as `cutwise backup` has named it [default: the latest].
    #[arg(long, value_name = "NAME")]
    backup: Option<String>,
    /// Delete the present rows of the fragments that are restored from a directory.
    #[arg(long, conflicts_with = "append")]
    replace: bool,
    /// Keep the rows of the fragment that is restored from a file. Required for the file of another node.
    #[arg(long)]
    append: bool,
    #[command(flatten)]
    transfer: TransferArguments,
    /// The directory or the file of `cutwise backup`.
    path: PathBuf,
}

#[derive(clap::Args)]
struct TransferArguments {
    /// How many transfers of a directory run at once [default: 8 for a backup, 32 for a restore].
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..=64))]
    jobs: Option<u8>,
    /// For how long a transfer of a directory is repeated after faults.
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    retry_seconds: u32,
}

impl TransferArguments {
    /// Each client runs `setup_sql` whenever it connects.
    fn create_clients<'a>(
        &self,
        connection: &'a ConnectionArguments,
        setup_sql: &str,
        default_count: u8,
    ) -> Vec<RetryingClient<'a>> {
        let timeout = Duration::from_secs(self.retry_seconds.into());
        (0..self.jobs.unwrap_or(default_count))
            .map(|_| RetryingClient::new(connection, setup_sql, timeout))
            .collect()
    }
}

pub fn run_backup(arguments: BackupArguments) -> Result<()> {
    run_async(async {
        match &arguments.table {
            Some(table) => fragment_file::save_fragment(&arguments, table).await,
            None => save::save_grid(&arguments).await,
        }
    })
}

pub fn run_restore(arguments: RestoreArguments) -> Result<()> {
    run_async(async {
        if arguments.path.is_dir() {
            ensure!(!arguments.append, "--append needs the file of one fragment, not a directory");
            return restore::restore_grid(&arguments).await;
        }
        ensure!(
            arguments.backup.is_none(),
            "--backup needs a directory, not the file of one fragment"
        );
        fragment_file::restore_fragment(&arguments).await
    })
}
