//! PlanAlternatives: sub-plans that are placed on nodes, with their estimates and cost.
//!
//! PlanAlternatives share their inputs, so the search builds one without copying a subtree.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use cutwise_algebra::{
    Aggregate, AggregateCall, Combine, Join, Plan, Ranking, RelationId, Scan, pass_fields,
};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::{NodeId, NodeSet};

use crate::context::Setup;
use crate::cost::cpu::{ENTRY_SECONDS, estimate_read_share, estimate_scan_seconds};
use crate::cost::network::Transfer;
use crate::cost::summaries::estimate_summary_share;
use crate::cost::{Cost, time_order};
use crate::estimation::profile::{ColumnProfile, Origin, Profile};
use crate::estimation::scan_profile::profile_scan;
use crate::estimation::unary_operators::derive_profile;
use crate::output::explain::BlockTrace;
use crate::planner::Planner;
use crate::sharing::{SharedCosts, join_input_costs};
use crate::strategies::as_of::limit_matches;

#[derive(Clone)]
pub struct PlanAlternative {
    /// Its children are placeholders for `inputs`.
    pub operator: Plan,
    pub inputs: Vec<Rc<PlanAlternative>>,
    /// The nodes on which the operator is active. Never empty.
    pub nodes: Rc<NodeSet>,
    pub profile: Profile,
    pub cost: Cost,
    pub shared_costs: SharedCosts,
    /// A hash of the scans and row-removing operators below, independent of join order.
    pub lineage: u64,
    /// How an exchange may combine these rows.
    pub combine: Combine,
    /// `Some` for an exchange or a lookup.
    pub transfer: Option<Transfer>,
    /// `Some` for a lookup, and for an exchange whose holder index is missing.
    pub setup: Option<Setup>,
    /// `Some` for the result of a join block.
    pub trace: Option<Rc<BlockTrace>>,
}

pub type PlanAlternatives = Vec<Rc<PlanAlternative>>;

pub fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl PlanAlternative {
    pub fn get_only_node(&self) -> Option<NodeId> {
        self.nodes.first().filter(|_| self.nodes.len() == 1)
    }

    /// Whether rows with equal `keys` are on one node.
    pub fn is_partitioned_by(&self, keys: &[Expr]) -> bool {
        self.nodes.len() == 1 || self.profile.is_partitioned_by(keys)
    }

    pub fn list_merge_keys(&self) -> Vec<Expr> {
        let Combine::Merge { key_count, .. } = self.combine else { return Vec::new() };
        self.profile.columns[..key_count].iter().map(|column| column.field.to_expr()).collect()
    }

    /// Estimates the rows that remain when all of them meet on one node.
    pub fn count_combined_rows(&self) -> f64 {
        match &self.combine {
            Combine::Concatenate => self.profile.row_count,
            Combine::Merge { key_count, .. } => self.profile.count_groups(*key_count),
            Combine::Top { limit, .. } => self.profile.row_count.min(*limit as f64).max(1.0),
        }
    }

    /// Whether every placement fact of `other` also holds for `self`, column by column.
    pub fn has_placement_of(&self, other: &Self) -> bool {
        let has_origin = |column: &ColumnProfile| {
            column.origin == Origin::Unknown
                || self
                    .profile
                    .find_column(column.field.id)
                    .is_none_or(|own| own.origin == column.origin)
        };
        let (own_keys, other_keys) = (&self.profile.partition_keys, &other.profile.partition_keys);
        self.nodes == other.nodes
            && (self.nodes.len() == 1
                || (other_keys.is_none()
                    || own_keys == other_keys
                        && self.profile.partitioner.is_some()
                            >= other.profile.partitioner.is_some())
                    && other.profile.columns.iter().all(has_origin))
    }
}

impl Planner<'_> {
    /// Returns an operator that starts when all `inputs` have finished, and costs nothing itself.
    pub fn create_alternative(
        &self,
        operator: Plan,
        inputs: PlanAlternatives,
        nodes: Rc<NodeSet>,
        profile: Profile,
    ) -> PlanAlternative {
        self.search.count_alternative();
        let (mut cost, shared_costs) = join_input_costs(&inputs);
        if inputs.is_empty() {
            cost.latency_seconds =
                self.network.get_span(self.context.coordinator, &nodes).latency_seconds;
        }
        let lineage = inputs.iter().map(|input| input.lineage).fold(0, u64::wrapping_add);
        let combine = Combine::Concatenate;
        PlanAlternative {
            operator,
            inputs,
            nodes,
            profile,
            cost,
            shared_costs,
            lineage,
            combine,
            transfer: None,
            trace: None,
            setup: None,
        }
    }

    pub fn create_scan(&self, scan: &Scan) -> Rc<PlanAlternative> {
        if scan.homes.is_empty() {
            return self.create_leaf(Plan::empty(scan.get_fields()), 0.0);
        }
        let statistics = self.context.statistics.get_table(scan.table);
        let mut profile = profile_scan(scan, statistics.as_ref(), self.names.allocate_index());
        if self.is_replicated(scan.table) {
            // Neither a holder index nor a lookup covers such a table.
            profile.columns.iter_mut().for_each(|column| column.origin = Origin::Unknown);
        }
        self.estimator.match_factors.apply_to_scan(&mut profile);
        self.estimator.apply_holder_counts(&mut profile);
        let nodes = Rc::new(scan.homes.clone());
        let mut alternative =
            self.create_alternative(Plan::Scan(scan.clone()), Vec::new(), nodes, profile);
        alternative.cost.add_compute(estimate_scan_seconds(&alternative.profile));
        alternative.lineage = compute_hash((scan.table, &scan.columns));
        self.estimator.apply_feedback(alternative)
    }

    pub fn create_filtered_scan(&self, scan: &Scan, predicate: &Expr) -> Rc<PlanAlternative> {
        let mut input = self.create_scan(scan);
        let skipped_share = 1.0 - estimate_read_share(&input.profile, predicate);
        let scan_seconds = input.cost.compute_seconds;
        Rc::make_mut(&mut input).cost.add_compute(-skipped_share * scan_seconds);
        let mut alternative =
            self.derive_alternative(Plan::default().filter(predicate.clone()), &input);
        let filter_seconds = alternative.cost.compute_seconds - input.cost.compute_seconds;
        alternative.cost.add_compute(-skipped_share * filter_seconds);
        self.estimator.apply_scan_size(scan, predicate, &input.profile, &mut alternative.profile);
        self.estimator.apply_feedback(alternative)
    }

    /// Places an operator without inputs on the coordinator.
    pub fn create_leaf(&self, operator: Plan, row_count: f64) -> Rc<PlanAlternative> {
        let fields = operator.get_fields();
        let profile = Profile::guess(&fields, row_count);
        let alternative =
            self.create_alternative(operator, Vec::new(), self.coordinator_nodes.clone(), profile);
        self.estimator
            .apply_feedback(PlanAlternative { lineage: compute_hash(fields), ..alternative })
    }

    /// Runs the unary `operator` on each node of `input`.
    pub fn apply_operator(
        &self,
        operator: Plan,
        input: &Rc<PlanAlternative>,
    ) -> Rc<PlanAlternative> {
        self.estimator.apply_feedback(self.derive_alternative(operator, input))
    }

    pub fn derive_alternative(
        &self,
        operator: Plan,
        input: &Rc<PlanAlternative>,
    ) -> PlanAlternative {
        let profile = derive_profile(&operator, &input.profile);
        let mut seconds = self.cpu.estimate_operator_seconds(&operator, input, &profile);
        let group_count = profile.get_largest_row_count();
        if let Plan::Aggregate(aggregate) = &operator
            && let Some(share) = estimate_summary_share(aggregate, input, self.context.get_schema)
        {
            let row_seconds = input.cost.compute_seconds + seconds - group_count * ENTRY_SECONDS;
            seconds -= (1.0 - share) * row_seconds.max(0.0);
        }
        let seconds = time_order::estimate_operator_seconds(&operator, input, &profile)
            .map_or(seconds, |ordered| ordered.min(seconds));
        let lineage = match &operator {
            Plan::Project { .. } | Plan::Aggregate(_) => 0,
            Plan::Sort { limit, .. } => compute_hash(limit),
            other => compute_hash(std::mem::discriminant(other)),
        };
        let mut alternative =
            self.create_alternative(operator, vec![input.clone()], input.nodes.clone(), profile);
        alternative.cost.add_compute(seconds);
        alternative.lineage = alternative.lineage.wrapping_add(lineage);
        alternative
    }

    pub fn apply_filter(
        &self,
        input: &Rc<PlanAlternative>,
        predicate: Expr,
    ) -> Rc<PlanAlternative> {
        if predicate.is_true() {
            return input.clone();
        }
        self.apply_operator(Plan::default().filter(predicate), input)
    }

    pub fn apply_project(
        &self,
        input: &Rc<PlanAlternative>,
        columns: Vec<(ColumnId, Expr)>,
    ) -> Rc<PlanAlternative> {
        let input_ids = input.profile.columns.iter().map(|column| Some(column.field.id));
        let passed_ids =
            columns.iter().map(|(id, expr)| expr.as_column().filter(|source| source == id));
        if input_ids.eq(passed_ids) {
            return input.clone();
        }
        self.apply_operator(Plan::default().project(columns), input)
    }

    pub fn select_fields(
        &self,
        input: &Rc<PlanAlternative>,
        fields: Vec<Field>,
    ) -> Rc<PlanAlternative> {
        self.apply_project(input, pass_fields(fields))
    }

    /// Aggregates on each node with mergeable `calls`.
    pub fn aggregate_partially(
        &self,
        input: &Rc<PlanAlternative>,
        group_by: Vec<(ColumnId, Expr)>,
        calls: Vec<(ColumnId, AggregateCall)>,
    ) -> Rc<PlanAlternative> {
        let functions = calls.iter().map(|(_, call)| call.function.get_merge_function());
        let combine = Combine::Merge { key_count: group_by.len(), functions: functions.collect() };
        let aggregate = Aggregate { input: Plan::default(), group_by, calls, is_optional: false };
        let input = &limit_matches(self, input, Ranking::from_aggregate(&aggregate).as_ref());
        let alternative = self.derive_alternative(Plan::Aggregate(Box::new(aggregate)), input);
        self.estimator.apply_feedback(PlanAlternative { combine, ..alternative })
    }

    /// Lets an exchange combine `subset`, which has some rows of `source`, as it would `source`.
    pub fn inherit_combine(
        &self,
        subset: Rc<PlanAlternative>,
        source: &PlanAlternative,
    ) -> Rc<PlanAlternative> {
        self.estimator.apply_feedback(PlanAlternative {
            combine: source.combine.clone(),
            ..Rc::unwrap_or_clone(subset)
        })
    }

    /// Joins on each node of `left`. The caller has brought the matching rows of `right` there.
    pub fn apply_join(
        &self,
        join: &Join,
        left: &Rc<PlanAlternative>,
        right: &Rc<PlanAlternative>,
    ) -> Rc<PlanAlternative> {
        let profile = left.profile.join(&right.profile, join);
        self.estimator.apply_feedback(self.create_join_alternative(join, left, right, profile))
    }

    pub fn create_join_alternative(
        &self,
        join: &Join,
        left: &Rc<PlanAlternative>,
        right: &Rc<PlanAlternative>,
        profile: Profile,
    ) -> PlanAlternative {
        let seconds =
            self.cpu.estimate_join_seconds(join, [&left.profile, &right.profile], &profile);
        let seconds = time_order::estimate_join_seconds(join, [left, right], &profile)
            .map_or(seconds, |ordered| ordered.min(seconds));
        let (operator, inputs) =
            (Plan::Join(Box::new(join.clone())), vec![left.clone(), right.clone()]);
        let mut alternative =
            self.create_alternative(operator, inputs, left.nodes.clone(), profile);
        alternative.cost.add_compute(seconds);
        alternative
    }

    /// Reads `value` under the names `fields`. Only its latency is charged; `create_let` adds the rest.
    pub fn create_reference(
        &self,
        id: RelationId,
        value: &PlanAlternative,
        fields: Vec<Field>,
    ) -> Rc<PlanAlternative> {
        let renames = fields.iter().zip(&value.profile.columns);
        let renames: Vec<_> =
            renames.map(|(field, column)| (field.id, column.field.to_expr())).collect();
        Rc::new(PlanAlternative {
            operator: Plan::Reference { id, fields },
            inputs: Vec::new(),
            nodes: value.nodes.clone(),
            profile: value.profile.project(&renames).leave_scope(),
            cost: Cost { latency_seconds: value.cost.latency_seconds, ..Cost::default() },
            shared_costs: SharedCosts::default(),
            lineage: value.lineage,
            combine: value.combine.clone(),
            transfer: None,
            trace: None,
            setup: None,
        })
    }

    pub fn create_let(
        &self,
        id: RelationId,
        value: &Rc<PlanAlternative>,
        body: &Rc<PlanAlternative>,
    ) -> Rc<PlanAlternative> {
        let operator = Plan::Let { id, value: Box::default(), body: Box::default() };
        let inputs = vec![value.clone(), body.clone()];
        let profile = body.profile.clone().leave_scope();
        let alternative = self.create_alternative(operator, inputs, body.nodes.clone(), profile);
        Rc::new(PlanAlternative {
            lineage: body.lineage,
            combine: body.combine.clone(),
            ..alternative
        })
    }
}
