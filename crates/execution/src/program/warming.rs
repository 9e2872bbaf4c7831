//! Computes a query's per-segment partials on large replicas, so that a failover finds them cached.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_job::{JobNode, Rank};
use cutwise_operators::{LocalContext, compute_partials};
use cutwise_runtime::run_compute;
use cutwise_types::NodeId;
use lru::LruCache;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::compute_shape;

/// A smaller fragment is scanned within a tenth of a second.
const MIN_ROW_COUNT: u64 = 8_000_000;
const REPEAT_INTERVAL: Duration = Duration::from_secs(600);
const SHAPE_CAPACITY: NonZeroUsize = NonZeroUsize::new(256).unwrap();

/// When each query shape was last warmed. The lock is held while one is, so work never queues.
pub(crate) struct WarmedShapes(Arc<Mutex<LruCache<u32, Instant>>>);

impl Default for WarmedShapes {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(LruCache::new(SHAPE_CAPACITY))))
    }
}

/// Starts evaluating the scans of `root` on each large replica whose first candidate is this node.
pub(super) fn warm_replicas(shapes: &WarmedShapes, rank: &Rank, root: &Plan) {
    let node = &rank.node;
    let homes = rank.catalog.iterate_failover_homes(node.id);
    let contexts: Vec<LocalContext> =
        homes.filter_map(|home| open_large_replica(node, home, root)).collect();
    if contexts.is_empty() {
        return;
    }
    let Ok(mut shapes) = shapes.0.clone().try_lock_owned() else { return };
    let shape = compute_shape(root);
    if shapes.get(&shape).is_some_and(|time| time.elapsed() < REPEAT_INTERVAL) {
        return;
    }
    shapes.put(shape, Instant::now());
    let mut aggregates = Vec::new();
    root.visit_operators(&mut |operator| {
        if let Plan::Aggregate(aggregate) = operator
            && is_scan_pipeline(&aggregate.input)
        {
            aggregates.push(aggregate.clone());
        }
    });
    let fill_cache = move || {
        let _lock = shapes;
        contexts.iter().try_for_each(|context| {
            aggregates.iter().try_for_each(|aggregate| compute_partials(aggregate, context))
        })
    };
    node.spawn_task(async move {
        if let Err(error) = run_compute(fill_cache).await {
            tracing::debug!(%error, "cannot warm a replica");
        }
    });
}

fn open_large_replica(node: &JobNode, home: NodeId, root: &Plan) -> Option<LocalContext> {
    let topology = node.mesh.get_topology();
    let mut context = LocalContext::new(home, topology.get_name(home), node.resources.clone());
    for scan in root.list_scans().into_iter().filter(|scan| scan.homes.contains(home)) {
        context
            .tables
            .insert(scan.table, Arc::new(node.store.get_local_snapshot(home, scan.table)?));
    }
    let is_large =
        context.tables.values().any(|snapshot| snapshot.count_live_rows() >= MIN_ROW_COUNT);
    is_large.then_some(context)
}

fn is_scan_pipeline(plan: &Plan) -> bool {
    match plan {
        Plan::Filter { input, .. } | Plan::Project { input, .. } => is_scan_pipeline(input),
        _ => matches!(plan, Plan::Scan(_)),
    }
}
