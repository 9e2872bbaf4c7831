//! The inputs and the output of planning.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::{DistributedPlan, ScanSize, Statistics};
use cutwise_topology::{Cut, Graph, Topology};
use cutwise_types::{Error, NodeId, NodeSet, Result, TableId, TableSchema};
use serde::{Deserialize, Serialize};

use crate::{ColumnNames, ExchangeEstimate, FilteredScan, MatchFactors};

pub struct PlanningContext<'a> {
    pub coordinator: NodeId,
    /// The live mesh with its link loads. It must connect every scanned home to `coordinator`.
    pub graph: &'a Graph,
    /// Supplies node names.
    pub topology: &'a Topology,
    pub statistics: &'a dyn Statistics,
    /// Supplies table and column names.
    pub get_schema: &'a dyn Fn(TableId) -> Option<Arc<TableSchema>>,
    /// A plan whose known sizes need more time than this is refused with SQLSTATE 54000.
    pub time_budget: Duration,
    /// The query memory of a node.
    pub memory_bytes: usize,
    /// Breaks ties between routes, so that concurrent coordinators choose different links.
    pub seed: u64,
    /// What the aborted attempts of this query measured, by `SizeLimit::fingerprint`.
    pub observed_sizes: &'a BTreeMap<u32, ObservedSize>,
    pub match_factors: &'a MatchFactors,
    /// What the sizing pass measured.
    pub measured_scans: &'a [(FilteredScan, ScanSize)],
    pub options: PlannerOptions,
    /// Whether to compute [`PlannedQuery::explanation`].
    pub needs_explanation: bool,
    /// Called every few hundred alternatives. Its error ends the search.
    pub check_cancellation: &'a dyn Fn() -> Result<()>,
}

/// What some ranks measured of an exchange or a lookup. Each size is a lower bound for all ranks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObservedSize {
    /// The sum over the senders' inputs, before merging.
    pub row_count: u64,
    /// The encoded size of those rows, or zero for an exchange by a holder index.
    pub byte_count: u64,
    /// The largest encoded size on one node, after merging.
    pub merged_byte_count: u64,
    /// The distinct keys of a `Merge` on the senders that had more rows than expected.
    pub key_count: u64,
    /// The senders that measured their whole input.
    pub sender_count: u32,
    /// Those of them that had no row.
    pub empty_sender_count: u32,
    /// The size of the individually routed messages of all ranks, and the most from one rank.
    pub routed_byte_count: u64,
    pub max_routed_byte_count: u64,
}

impl ObservedSize {
    /// Adds the ranks of `other`.
    pub fn merge(&mut self, other: Self) {
        self.row_count += other.row_count;
        self.byte_count += other.byte_count;
        self.merged_byte_count = self.merged_byte_count.max(other.merged_byte_count);
        self.sender_count += other.sender_count;
        self.empty_sender_count += other.empty_sender_count;
        self.routed_byte_count += other.routed_byte_count;
        self.max_routed_byte_count = self.max_routed_byte_count.max(other.max_routed_byte_count);
    }

    /// Returns the rows of all `sender_count` senders. Those that were not measured may be the largest.
    pub(crate) fn correct_estimate(&self, estimated_row_count: f64, sender_count: usize) -> f64 {
        let row_count = self.row_count as f64;
        match self.sender_count as usize {
            0 => row_count.max(estimated_row_count),
            count if count >= sender_count => row_count,
            count => (row_count * sender_count as f64 / count as f64).max(estimated_row_count),
        }
    }
}

/// Switches for measurements and tests. No option changes an answer. journal/design/planner-search.md has
/// the gain of each technique.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PlannerOptions {
    /// Searches decompositions and roots. Otherwise tables join in the written order.
    pub decomposition_search: bool,
    /// Aggregates below joins. Otherwise a join is enumerated before it is aggregated.
    pub eager_aggregation: bool,
    /// Evaluates arithmetic before a join that may discard the row. After an overflow, the query
    /// runs again without it.
    pub speculative_arithmetic: bool,
    /// Chooses the nodes of each operator. Otherwise every join runs at the coordinator.
    pub placement_search: bool,
    /// Allows `ToHolders` and `ToOwner`.
    pub holder_index: bool,
    /// Allows `ToNode`, by a directory that the query computes.
    pub key_directory: bool,
    /// Merges partials at every hop. Otherwise only the sink merges them.
    pub in_network_merging: bool,
    /// Reads a replicated table on the nodes that need its rows. Otherwise only the coordinator does.
    pub replicated_copies: bool,
    /// Allows key filters.
    pub semijoin_reduction: bool,
    /// Passes key filters between tables before they are joined.
    pub filter_passes: bool,
    /// Lets a key filter hold short hashes instead of the keys.
    pub hashed_key_filters: bool,
    /// Answers `LIMIT` and `EXISTS` over a join from the first rows of one input.
    pub early_stopping: bool,
    /// The attempts of this query in which those rows did not suffice.
    pub failed_prefix_count: u32,
    /// Aggregates below every join that may repeat rows, and sets wider limits. Set after a plan has
    /// failed by a wrong estimate of a join.
    pub is_conservative: bool,
    /// Assumes that key filters remove most rows. Set for the last plan that is tried before a refusal.
    pub assumes_dangling_keys: bool,
    /// Allows `Lookup`, whose slices are cached between queries.
    pub lookup: bool,
    /// Divides a join of two inputs with one home each between both homes.
    pub duplex_join: bool,
    /// Finds the top groups by threshold rounds.
    pub threshold_top_k: bool,
    /// Stripes large messages over packed trees. Otherwise each takes one shallow tree.
    pub tree_packing: bool,
    /// Measures the filtered scans of a slow plan, and plans again.
    pub sizing_pass: bool,
    /// Starts from what the last query of the same shape measured.
    pub shape_feedback: bool,
    /// Plans as a shape's later queries do, and waits for the missing holder indexes. Off because the
    /// first run becomes slower; turn it on to prepare or explain a recurring query
    /// (journal/design/first-runs.md).
    pub eager_setup: bool,
    /// Tries every join order and keeps every alternative. Off because its time is exponential and
    /// its gain small; tests turn it on to measure the default search (journal/design/planner-search.md).
    pub exhaustive_search: bool,
    /// Adds a large seeded random cost to each exchange. Off because plans become slow; tests turn
    /// it on to reach every strategy on tiny tables (journal/design/differential-testing.md).
    pub perturbation_seed: Option<u64>,
    /// Leaves the rows on any nodes, preferably on those that their last column names. Set for a write.
    pub keeps_rows_in_place: bool,
}

impl Default for PlannerOptions {
    fn default() -> Self {
        Self {
            decomposition_search: true,
            eager_aggregation: true,
            speculative_arithmetic: true,
            placement_search: true,
            holder_index: true,
            key_directory: true,
            in_network_merging: true,
            replicated_copies: true,
            semijoin_reduction: true,
            filter_passes: true,
            hashed_key_filters: true,
            early_stopping: true,
            failed_prefix_count: 0,
            is_conservative: false,
            assumes_dangling_keys: false,
            lookup: true,
            duplex_join: true,
            threshold_top_k: true,
            tree_packing: true,
            sizing_pass: true,
            shape_feedback: true,
            eager_setup: false,
            exhaustive_search: false,
            perturbation_seed: None,
            keeps_rows_in_place: false,
        }
    }
}

#[derive(Clone, Debug)]
pub struct PlannedQuery {
    pub plan: DistributedPlan,
    pub prediction: Prediction,
    pub setups: Vec<Setup>,
    /// Whether the search considered a missing holder index or unfilled slices.
    pub has_priced_setup: bool,
    /// Whether [`PlanningContext::measured_scans`] was empty.
    pub has_guessed_scans: bool,
    /// Whether `max_join_time` is the greatest that any plan gets.
    pub is_conservative: bool,
    /// The limit of each local join. `None` if a join may stop early.
    pub max_join_time: Option<Duration>,
    /// The delay that each `SizeLimit::tolerated_bytes` stands for.
    pub tolerated_seconds: f64,
    /// `Some` if the plan's known sizes exceed the time budget. It must then not run.
    pub refusal: Option<Error>,
    pub column_names: ColumnNames,
    pub exchange_estimates: Vec<ExchangeEstimate>,
    /// `Some` if [`PlanningContext::needs_explanation`] is set.
    pub explanation: Option<Explanation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Prediction {
    /// Network and CPU time, including `setup_seconds`.
    pub seconds: f64,
    /// The time to build holder indexes and to fill lookup slices.
    pub setup_seconds: f64,
    /// The CPU time in `seconds`.
    pub compute_seconds: f64,
    /// The busy time of the busiest links and nodes, without latency.
    pub work_seconds: f64,
    /// Network time, in rounds.
    pub rounds: f64,
    pub busiest_link_bytes: f64,
    /// The rows of the result.
    pub row_count: f64,
    /// The objective that the search minimized, in seconds.
    pub search_cost: f64,
    /// The largest width of a join block's decomposition.
    pub width: usize,
    /// The sum over the join blocks.
    pub internal_bag_count: usize,
}

impl Prediction {
    /// Returns the time of a later run, which needs no setup.
    pub fn get_later_seconds(&self) -> f64 {
        self.seconds - self.setup_seconds
    }
}

/// The build of a holder index, or the fill of a lookup's slices.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    /// Equal in all queries that need the same index or slices.
    pub name: u64,
    pub seconds: f64,
    /// For slices, the share of the requesters' keys that this query requests.
    pub filled_share: Option<f64>,
}

#[derive(Clone, Debug)]
pub struct Explanation {
    /// The rows of `EXPLAIN`.
    pub lines: Vec<String>,
    /// The cut that is busy for longest, and the predicted bytes that cross it.
    pub bottleneck: Option<(Cut, f64)>,
    /// No plan for the query takes fewer rounds.
    pub bound_rounds: f64,
    /// The bags of all decompositions, each before its children.
    pub bags: Vec<ExplainedBag>,
}

#[derive(Clone, Debug)]
pub struct ExplainedBag {
    pub description: String,
    pub depth: usize,
    pub nodes: NodeSet,
}
