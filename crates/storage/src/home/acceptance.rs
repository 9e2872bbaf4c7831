//! The file with which an operator accepts a loss of writes. It must not accept a later loss.

use std::time::Duration;

use cutwise_disk::Disk;
use cutwise_runtime::run_blocking;
use cutwise_types::Result;

use crate::context::Context;
use crate::local::log_format::Integrity;
use crate::local::state::CopyState;

/// An operator creates this file in the home's data directory.
pub(super) const ACCEPTANCE_FILE: &str = "accept-data-loss";
pub(super) const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Removes the file and returns whether it existed.
pub(super) async fn take_acceptance_file(context: &Context) -> Result<bool> {
    let disk = context.disk.clone();
    run_blocking(move || remove_acceptance_file(&*disk)).await
}

/// Removes the file at a start, unless the loaded log of the home already shows a loss. Blocking.
pub(crate) fn discard_stale_acceptance(disk: &dyn Disk, state: &CopyState) {
    if state.log.condition.integrity != Integrity::Damaged
        && state.log.get_bounds().watermark <= state.get_last_position()
    {
        log_unused_file(remove_acceptance_file(disk));
    }
}

/// A file that cannot be removed accepts nothing, so an error in `removal` needs no report.
pub(super) fn log_unused_file(removal: Result<bool>) {
    if removal == Ok(true) {
        tracing::warn!(
            "removed the file {ACCEPTANCE_FILE}, because this node has reported no loss"
        );
    }
}

fn remove_acceptance_file(disk: &dyn Disk) -> Result<bool> {
    match disk.read_file(ACCEPTANCE_FILE)? {
        Some(_) => disk.remove_file(ACCEPTANCE_FILE).map(|()| true),
        None => Ok(false),
    }
}
