//! Runs equal scans of different queries one after another, so that the later ones find the output of the
//! first in the cache. Several coordinators send the same panel to a node at the same time.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cutwise_job::Rank;
use cutwise_runtime::count_cores;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use xxhash_rust::xxh3::Xxh3DefaultBuilder;

use super::reuse::MIN_ROW_COUNT;
use super::{CacheMode, Pipeline};

/// The first output may not be kept, and then a longer wait leaves further cores idle.
const MAX_WAIT: Duration = Duration::from_millis(250);
/// Applies on a node with one core, where a second run would only slow the first.
const MAX_SINGLE_CORE_WAIT: Duration = Duration::from_secs(5);

type Lock = tokio::sync::Mutex<()>;

/// By a hash of the rank, the share and the operators. A collision costs only time.
#[derive(Default)]
pub(crate) struct RunningScans(Mutex<BTreeMap<u64, Weak<Lock>>>);

impl RunningScans {
    /// Hold the result while `pipeline` runs. No query waits for one of another share.
    pub async fn wait_for_duplicate(
        &self,
        rank: &Rank,
        pipeline: &Pipeline,
        mode: CacheMode,
    ) -> Option<OwnedMutexGuard<()>> {
        if mode == CacheMode::Off
            || pipeline.plan.list_scans().is_empty()
            || pipeline.count_input_rows(&rank.local) < MIN_ROW_COUNT
        {
            return None;
        }
        let key = Xxh3DefaultBuilder::new().hash_one((
            rank.id(),
            rank.priority.get_share().0,
            &pipeline.plan,
        ));
        let lock = {
            let mut locks = self.0.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks.get(&key).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(key, Arc::downgrade(&lock));
            lock
        };
        let max_wait = if count_cores() == 1 { MAX_SINGLE_CORE_WAIT } else { MAX_WAIT };
        tokio::time::timeout(max_wait, lock.lock_owned()).await.ok()
    }
}
