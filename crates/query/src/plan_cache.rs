//! Reuses the result of a plan search for a query with other parameters, on another mesh.
//!
//! The key and the schemas cover everything that an answer depends on. Sizes and metadata affect cost
//! only, so they need only be similar. See journal/design/plan-cache.md.

use std::cell::RefCell;
use std::num::NonZeroUsize;
use std::sync::Arc;

use cutwise_algebra::{
    DistributedPlan, ExchangeKind, HolderStatistics, KeySource, Plan, Statistics, TableStatistics,
};
use cutwise_expression::Expr;
use cutwise_metadata::SetupPolicy;
use cutwise_planner::PlannedQuery;
use cutwise_runtime::{Digest, compute_digest, encode_message};
use cutwise_topology::Route;
use cutwise_types::{NodeId, NodeSet, TableId, TableSchema};
use lru::LruCache;
use parking_lot::Mutex;

use crate::feedback::KnownSizes;
use crate::parameters::{DistributedTemplate, LogicalTemplate};
use crate::search::SearchInput;
use crate::{QueryOptions, QueryRun};

/// The entries are outside the memory limit, so their number and size are bounded.
const KEY_CAPACITY: NonZeroUsize = NonZeroUsize::new(256).unwrap();
const MAX_PLANS_PER_KEY: usize = 4;
const MAX_KEY_BYTES: usize = 16 << 10;
const MAX_CONSTANT_ROW_COUNT: usize = 256;
/// A longer transfer repays a search on the current link loads.
const MAX_LINK_BYTES: f64 = 256e3;
/// A plan has limits for its predicted sizes, and its ranks report any excess.
const MAX_SIZE_RATIO: f64 = 1.3;
const SIZE_SLACK: f64 = 16.0;
const MAX_FILLED_SHARE_DIFFERENCE: f64 = 0.1;
/// Of the latency to the farthest home.
const MAX_LATENCY_RATIO: f64 = 3.0;

/// The newest plan of each key is first.
pub(crate) struct PlanCache(Mutex<LruCache<Digest, Vec<Arc<CachedPlan>>>>);

impl Default for PlanCache {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(KEY_CAPACITY)))
    }
}

struct CachedPlan {
    template: DistributedTemplate,
    /// Its root is empty.
    planned: PlannedQuery,
    parameters: Vec<Expr>,
    schemas: Vec<Option<Arc<TableSchema>>>,
    row_counts: Vec<f64>,
    metadata_reads: MetadataReads,
    view_id: u64,
    round_trip_seconds: f64,
}

/// What the planner is about to be called with.
pub(crate) struct SearchKey {
    digest: Digest,
    template: LogicalTemplate,
    schemas: Vec<Option<Arc<TableSchema>>>,
    /// Of each table, and the estimate and the measurement of each filtered scan.
    row_counts: Vec<f64>,
}

/// What a search has learned of holder indexes and lookup slices.
#[derive(Default)]
pub(crate) struct MetadataReads {
    holders: Vec<(KeySource, KeySource, Option<HolderStatistics>)>,
    filled_shares: Vec<(u64, f64)>,
}

/// Reads each value of `statistics` once, and records it.
pub(crate) struct RecordedStatistics<'a> {
    pub statistics: &'a dyn Statistics,
    pub reads: RefCell<MetadataReads>,
}

#[deny(clippy::missing_trait_methods)]
impl Statistics for RecordedStatistics<'_> {
    fn get_table(&self, table: TableId) -> Option<Arc<TableStatistics>> {
        self.statistics.get_table(table)
    }

    fn get_holders(&self, source: &KeySource, target: &KeySource) -> Option<HolderStatistics> {
        let reads = &mut self.reads.borrow_mut().holders;
        if let Some(read) = reads.iter().find(|read| read.0 == *source && read.1 == *target) {
            return read.2;
        }
        let holders = self.statistics.get_holders(source, target);
        reads.push((source.clone(), target.clone(), holders));
        holders
    }

    fn get_setup_share(&self) -> f64 {
        self.statistics.get_setup_share()
    }

    fn get_filled_share(&self, name: u64) -> f64 {
        let reads = &mut self.reads.borrow_mut().filled_shares;
        if let Some(read) = reads.iter().find(|read| read.0 == name) {
            return read.1;
        }
        let share = self.statistics.get_filled_share(name);
        reads.push((name, share));
        share
    }

    fn get_key_bytes(&self, source: &KeySource) -> Option<f64> {
        self.statistics.get_key_bytes(source)
    }
}

fn are_similar(left: f64, right: f64) -> bool {
    left.max(right) <= MAX_SIZE_RATIO * left.min(right) + SIZE_SLACK
}

impl MetadataReads {
    fn are_current(&self, statistics: &dyn Statistics) -> bool {
        let list_counts = |holders: HolderStatistics| {
            [holders.transfer_count, holders.widespread_key_count].map(|count| count as f64)
        };
        self.holders.iter().all(|(source, target, holders)| {
            match (
                holders.map(list_counts),
                statistics.get_holders(source, target).map(list_counts),
            ) {
                (Some(old), Some(new)) => {
                    old.into_iter().zip(new).all(|(old, new)| are_similar(old, new))
                }
                (old, new) => old == new,
            }
        }) && self.filled_shares.iter().all(|&(name, share)| {
            (statistics.get_filled_share(name) - share).abs() <= MAX_FILLED_SHARE_DIFFERENCE
        })
    }
}

impl QueryRun<'_> {
    /// Returns `None` if the search on these inputs is not cached.
    pub(crate) fn create_search_key(
        &self,
        input: &SearchInput<'_>,
        options: &QueryOptions,
        sizes: &KnownSizes,
    ) -> Option<SearchKey> {
        let plan = &self.request.plan;
        let has_many_rows = |plan: &Plan| matches!(plan, Plan::Values { rows, .. } if rows.len() > MAX_CONSTANT_ROW_COUNT);
        let SetupPolicy::Shared { query_count } = input.statistics.setup_policy else {
            return None;
        };
        if !options.caches_plans || plan.contains_operator(&has_many_rows) {
            return None;
        }
        let template = LogicalTemplate::new(plan);
        // The explanation of a cached plan shows the parameters of its first query, so roles share none.
        let bytes = encode_message(&(
            &template.plan,
            &*self.request.origin.role_name,
            (options.planner, options.max_query_time, query_count),
            (input.catalog.topology_version, &sizes.corrections.exchange_sizes),
        ));
        let parameter_bytes = encode_message(&template.parameters).len();
        let count_rows =
            |&table| self.metadata.get_table(table).map_or(0.0, |table| table.row_count as f64);
        let versions = self.replicated_read.as_ref().map(|read| read.list_versions(input.catalog));
        let versions = versions.unwrap_or_default();
        let row_counts = (self.tables.iter().map(count_rows))
            .chain(versions.values().map(|version| version.count_stored_rows() as f64))
            .chain(input.scans.iter().map(|scan| scan.assumed_row_count))
            .chain(sizes.scan_sizes.iter().flatten().map(|size| size.row_count));
        let schemas = self
            .tables
            .iter()
            .chain(versions.keys())
            .map(|&table| input.catalog.get_table_by_id(table).cloned());
        (bytes.len() + parameter_bytes <= MAX_KEY_BYTES).then(|| SearchKey {
            digest: compute_digest(&bytes),
            template,
            schemas: schemas.collect(),
            row_counts: row_counts.collect(),
        })
    }

    pub(crate) fn find_cached_plan(
        &self,
        key: &SearchKey,
        input: &SearchInput<'_>,
    ) -> Option<PlannedQuery> {
        let (plans, parameters) =
            (self.plan_cache.0.lock().get(&key.digest)?.clone(), &key.template.parameters);
        let round_trip_seconds = self.estimate_sizing_seconds(&input.graph);
        let cached = plans.iter().find(|cached| {
            let ratio = round_trip_seconds / cached.round_trip_seconds;
            cached.template.accepts_parameters(parameters)
                && cached.schemas == key.schemas
                && ratio.max(ratio.recip()) <= MAX_LATENCY_RATIO
                && cached.row_counts.len() == key.row_counts.len()
                && cached
                    .row_counts
                    .iter()
                    .zip(&key.row_counts)
                    .all(|(old, new)| are_similar(*old, *new))
                && cached.metadata_reads.are_current(&*input.statistics)
        })?;
        let mut planned = cached.planned.clone();
        planned.plan.root = cached.template.bind_parameters(parameters);
        if cached.view_id != input.view_id {
            planned.plan.routes = self.repair_routes(&planned.plan, input)?;
        }
        if let Some(explanation) = &mut planned.explanation {
            let changes = cached.parameters.iter().zip(parameters).filter(|(old, new)| old != new);
            let changes = String::from_iter(changes.map(|(old, new)| format!(", {new} for {old}")));
            explanation.lines.push(format!("Reused the plan of an earlier query{changes}"));
        }
        Some(planned)
    }

    pub(crate) fn cache_plan(
        &self,
        key: SearchKey,
        input: &SearchInput<'_>,
        planned: &PlannedQuery,
        metadata_reads: MetadataReads,
    ) {
        if planned.refusal.is_some() || planned.prediction.busiest_link_bytes > MAX_LINK_BYTES {
            return;
        }
        let mut planned = planned.clone();
        let cached = CachedPlan {
            template: key.template.generalize_plan(&std::mem::take(&mut planned.plan.root)),
            planned,
            parameters: key.template.parameters,
            schemas: key.schemas,
            row_counts: key.row_counts,
            metadata_reads,
            view_id: input.view_id,
            round_trip_seconds: self.estimate_sizing_seconds(&input.graph),
        };
        let mut entries = self.plan_cache.0.lock();
        let plans = entries.get_or_insert_mut(key.digest, Vec::new);
        plans.truncate(MAX_PLANS_PER_KEY - 1);
        plans.insert(0, Arc::new(cached));
    }

    /// Returns routes for `plan` on the graph of `input`, or `None` if the plan does not fit that graph.
    fn repair_routes(&self, plan: &DistributedPlan, input: &SearchInput<'_>) -> Option<Vec<Route>> {
        let participants = list_participants(&plan.root, self.node.id)?.union(&self.homes);
        participants.is_subset(input.graph.get_nodes()).then_some(())?;
        let (mut routes, mut members) = (plan.routes.clone(), participants.clone());
        // Equal trees of different plans compress each other, so they depend on no load or random seed.
        let (graph, seed) = (input.graph.without_loads(), self.node.id.0.into());
        for route in &mut routes[1..] {
            let is_packed = route.trees.len() > 1;
            for (tree, _) in &mut route.trees {
                let terminals = tree.list_members().intersection(&participants);
                *tree = match is_packed {
                    true => graph.repair_tree(tree, &terminals)?,
                    false => graph.build_shallow_tree(tree.root, &terminals, seed)?,
                };
                members = members.union(&tree.list_members());
            }
        }
        let tree = input.graph.build_shallow_tree(self.node.id, &members, self.route_seed)?;
        routes[0].trees = vec![(tree, 1)];
        Some(routes)
    }
}

/// Returns the nodes that run an operator of `root`, or `None` if an operator depends on the links.
fn list_participants(root: &Plan, coordinator: NodeId) -> Option<NodeSet> {
    let (mut participants, mut is_portable) = (NodeSet::single(coordinator), true);
    root.visit_operators(&mut |operator| {
        let nodes = match operator {
            Plan::At { nodes, .. } => nodes,
            Plan::Lookup(lookup) => &lookup.requesters,
            Plan::Exchange(exchange) => {
                is_portable &= matches!(
                    exchange.kind,
                    ExchangeKind::Reduce { .. }
                        | ExchangeKind::Broadcast { .. }
                        | ExchangeKind::ToHolders { .. }
                        | ExchangeKind::ToOwner { .. }
                );
                &exchange.senders
            }
            _ => return,
        };
        participants = participants.union(nodes);
    });
    is_portable.then_some(participants)
}
