//! The unreadable homes of which a recent statement found no current copy.
//!
//! Later statements leave them out at once, instead of each waiting for its own pins to fail.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_catalog::{CatalogSnapshot, Seal};
use cutwise_types::{NodeId, NodeSet};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::Node;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A home is probed until this long after the last statement that left it out.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct UnavailableHomes {
    homes: Mutex<BTreeMap<NodeId, ProbedHome>>,
}

struct ProbedHome {
    use_time: Instant,
    /// `None` until a probe has failed. Then the home's seal at the start of the last one.
    probed_seal: Option<Option<Seal>>,
}

impl UnavailableHomes {
    /// Lists the homes whose last probe failed, unless their seal has changed since.
    pub fn list_homes(&self, catalog: &CatalogSnapshot) -> NodeSet {
        let mut homes = NodeSet::new();
        for (&home, probed) in self.homes.lock().iter_mut() {
            if probed.probed_seal == Some(catalog.seals.get(&home).copied()) {
                probed.use_time = Instant::now();
                homes.insert(home);
            }
        }
        homes
    }
}

/// Probes each of `homes` in the background, until a copy can be pinned.
pub(crate) fn track_unavailable_homes(node: &Node, homes: &NodeSet) {
    let mut tracked_homes = node.unavailable_homes.homes.lock();
    for home in homes.iter() {
        tracked_homes.entry(home).or_insert_with(|| {
            node.spawn_task(probe_home(node.clone(), home));
            ProbedHome { use_time: Instant::now(), probed_seal: None }
        });
    }
}

async fn probe_home(node: Node, home: NodeId) {
    loop {
        let catalog = node.catalog.get_snapshot();
        let is_unavailable = catalog.topology.contains(home)
            && !node.executor.probe_homes(&catalog, &NodeSet::single(home)).await.is_empty();
        {
            let mut homes = node.unavailable_homes.homes.lock();
            let probed = homes.get_mut(&home);
            match probed.filter(|probed| is_unavailable && probed.use_time.elapsed() < IDLE_TIMEOUT)
            {
                Some(probed) => probed.probed_seal = Some(catalog.seals.get(&home).copied()),
                None => {
                    homes.remove(&home);
                    return;
                }
            }
        }
        sleep(PROBE_INTERVAL).await;
    }
}
