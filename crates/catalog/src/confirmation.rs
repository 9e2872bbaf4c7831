//! Bounds how long ago the voters last confirmed this node's catalog.
//!
//! The age counts from the start of a quorum read, on this node's clock alone. Every change that was
//! acknowledged before that start is in the snapshot.

use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::Stopwatch;
use cutwise_types::Result;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep};

use crate::Catalog;

/// How long after its last use an age is kept low, so that a statement need not wait for the voters.
const RENEWAL_DURATION: Duration = Duration::from_secs(600);
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Confirmation {
    /// Started before the latest successful read.
    last_read: parking_lot::Mutex<Option<Stopwatch>>,
    /// Lets concurrent callers share a read.
    read_lock: Mutex<()>,
    /// The least age that was recently requested, and when it last was.
    renewal: watch::Sender<Option<(Duration, Instant)>>,
}

impl Confirmation {
    fn has_max_age(&self, max_age: Duration) -> bool {
        self.last_read.lock().is_some_and(|read| read.get_max_elapsed_time() < max_age)
    }

    pub async fn renew_periodically(self: Arc<Self>, catalog: Catalog) {
        let mut renewals = self.renewal.subscribe();
        let is_active = |renewal: &Option<(Duration, Instant)>| {
            renewal.is_some_and(|(_, time)| time.elapsed() < RENEWAL_DURATION)
        };
        while let Ok(Some((max_age, _))) = renewals.wait_for(is_active).await.map(|value| *value) {
            // The statement that needs the confirmation reports a failure.
            let _ = catalog.confirm_snapshot(max_age / 2).await;
            sleep(MIN_RENEWAL_INTERVAL).await;
        }
    }
}

impl Catalog {
    /// Brings the snapshot up to every change that was acknowledged over `max_age` before the call.
    /// Fails with 57P03 if that needs a majority of the voters, and there is none.
    pub async fn confirm_snapshot(&self, max_age: Duration) -> Result<()> {
        let (confirmation, start_time) = (&self.confirmation, Instant::now());
        if confirmation.has_max_age(max_age) {
            return Ok(());
        }
        let _guard = confirmation.read_lock.lock().await;
        if !confirmation.has_max_age(max_age + start_time.elapsed()) {
            let read = Stopwatch::start();
            self.refresh().await?;
            *confirmation.last_read.lock() = Some(read);
        }
        Ok(())
    }

    /// Renews the confirmation in the background, so that [`Self::confirm_snapshot`] returns at once
    /// for `max_age` in the next minutes.
    pub fn keep_snapshot_confirmed(&self, max_age: Duration) {
        self.confirmation.renewal.send_modify(|renewal| {
            if renewal.is_none_or(|(age, time)| max_age <= age || time.elapsed() > RENEWAL_DURATION)
            {
                *renewal = Some((max_age, Instant::now()));
            }
        });
    }
}
