//! The components of a node that cluster control needs, and its background tasks.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use cutwise_catalog::{Catalog, CatalogSnapshot};
use cutwise_storage::Store;
use cutwise_transport::Mesh;
use cutwise_types::{NodeId, NodeSet};
use tokio_util::sync::CancellationToken;

use crate::abandoned_transactions::{CommittingTransactions, resolve_abandoned_transactions};
use crate::catalog_barrier::serve_catalog_barriers;
use crate::clocks::SteadyTime;
use crate::dropped_tables::{
    inspect_dropped_fragments, release_dropped_names, restore_freed_tables,
};
use crate::membership::{
    JoinState, cancel_abandoned_removals, refresh_initial_catalog, serve_membership_requests,
    verify_upgraded_joins,
};
use crate::possible_losses::record_waiting_homes;
use crate::replica_controller::run_replica_controller;

/// Returns the microseconds since 1970-01-01 UTC. No protocol depends on it: it serves `now()`, row
/// expiry and the order in which queries are served.
pub type WallClock = Arc<dyn Fn() -> i64 + Send + Sync>;

pub struct MemberConfig {
    /// The first version of the catalog.
    pub genesis: Arc<CatalogSnapshot>,
    pub mesh: Mesh,
    pub catalog: Catalog,
    pub store: Store,
    pub wall_clock: WallClock,
    /// The result of [`crate::detect_unverified_joins`].
    pub has_unverified_joins: bool,
}

/// A running node as a member of its cluster. Clones share it.
#[derive(Clone)]
pub struct Member {
    pub mesh: Mesh,
    pub catalog: Catalog,
    pub store: Store,
    /// Cancelling it stops every task of the node at once, as a crash does.
    pub shutdown: CancellationToken,
    pub(crate) genesis: Arc<CatalogSnapshot>,
    pub(crate) wall_clock: WallClock,
    pub(crate) committing_transactions: CommittingTransactions,
    pub(crate) steady_time: SteadyTime,
    pub(crate) join_state: Arc<JoinState>,
    /// Whether a majority of the voters has confirmed the catalog since this process started.
    pub(crate) has_refreshed_catalog: Arc<AtomicBool>,
}

impl Member {
    /// Starts the tasks of cluster control, which run until `shutdown`.
    pub fn start(config: MemberConfig, shutdown: CancellationToken) -> Self {
        let node = Self {
            mesh: config.mesh,
            catalog: config.catalog,
            store: config.store,
            shutdown,
            genesis: config.genesis,
            wall_clock: config.wall_clock,
            committing_transactions: Arc::default(),
            steady_time: SteadyTime::default(),
            join_state: Arc::default(),
            has_refreshed_catalog: Arc::default(),
        };
        if config.has_unverified_joins {
            *node.join_state.unverified_nodes.lock() =
                node.catalog.get_snapshot().retired_nodes.clone();
            node.spawn_task(verify_upgraded_joins(node.clone()));
        }
        node.spawn_task(run_replica_controller(node.clone()));
        node.spawn_task(serve_membership_requests(node.clone()));
        node.spawn_task(cancel_abandoned_removals(node.clone()));
        node.spawn_task(refresh_initial_catalog(node.clone()));
        node.spawn_task(release_dropped_names(node.clone()));
        node.spawn_task(inspect_dropped_fragments(node.clone()));
        node.spawn_task(restore_freed_tables(node.clone()));
        node.spawn_task(record_waiting_homes(node.clone()));
        node.spawn_task(serve_catalog_barriers(node.clone()));
        node.spawn_task(resolve_abandoned_transactions(node.clone()));
        node
    }

    pub fn get_id(&self) -> NodeId {
        self.mesh.get_node()
    }

    pub fn get_name(&self) -> String {
        self.mesh.get_topology().get_name(self.get_id()).to_owned()
    }

    /// Waits until this node reaches all of `nodes` and knows that their fragments are readable.
    pub async fn wait_until_readable(&self, nodes: &NodeSet) {
        let mut link_states = self.mesh.watch_link_state();
        let _ = link_states
            .wait_for(|state| {
                nodes.is_subset(
                    &state.get_reachable_nodes().difference(state.get_unreadable_nodes()),
                )
            })
            .await;
    }

    /// Runs `task` until the node shuts down.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        cutwise_runtime::spawn_task(&self.shutdown, task);
    }
}
