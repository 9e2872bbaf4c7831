//! Places each operator of a logical plan, bottom-up.

use std::collections::BTreeMap;
use std::rc::Rc;

use cutwise_algebra::{Combine, Marginals, Plan, RelationId};
use cutwise_expression::{Expr, Field};
use cutwise_types::{Error, NodeId, Result};
use itertools::Itertools;

use crate::alternative::{PlanAlternative, PlanAlternatives, compute_hash};
use crate::estimation::profile::{ColumnEstimate, Origin};
use crate::joins::block::is_join_tree;
use crate::joins::block_search::plan_join_rows;
use crate::planner::Planner;
use crate::strategies::aggregate::plan_aggregate;
use crate::strategies::join_placement::{create_join, join_elsewhere};
use crate::strategies::partitioning::find_shuffled_columns;
use crate::strategies::prepared_slices::plan_slice_fill;
use crate::strategies::recursion::plan_recursive;
use crate::strategies::sort::plan_sort;
use crate::strategies::union::plan_union;
use crate::strategies::window::plan_window;

/// The body of a `Let` is planned once for each placement of its value, so only this many
/// enclosing ones try more than one.
const MAX_BRANCHING_LET_DEPTH: usize = 2;

impl Planner<'_> {
    /// Returns at least one alternative, cheapest first. Each has the columns of `plan`.
    pub fn distribute_plan(&self, plan: &Plan) -> Result<PlanAlternatives> {
        self.check_limits()?;
        let apply_to_input = |operator: Plan, input: &Plan| -> Result<PlanAlternatives> {
            Ok(self
                .distribute_plan(input)?
                .iter()
                .map(|input| self.apply_operator(operator.clone(), input))
                .collect())
        };
        let alternatives = match plan {
            _ if is_join_tree(plan, false) => plan_join_rows(self, plan)?,
            Plan::Scan(scan) => vec![self.create_scan(scan)],
            Plan::Values { rows, .. } => vec![self.create_leaf(plan.clone(), rows.len() as f64)],
            Plan::Filter { input, predicate } if let Plan::Window(window) = &**input => {
                plan_window(self, window, predicate)?
            }
            Plan::Filter { input, predicate } if let Plan::Scan(scan) = &**input => {
                vec![self.create_filtered_scan(scan, predicate)]
            }
            Plan::Filter { input, predicate } => {
                apply_to_input(Plan::default().filter(predicate.clone()), input)?
            }
            Plan::Project { input, columns } => {
                apply_to_input(Plan::default().project(columns.clone()), input)?
            }
            Plan::Unnest { input, arrays, ordinality } => {
                let operator = Plan::Unnest {
                    input: Box::default(),
                    arrays: arrays.clone(),
                    ordinality: *ordinality,
                };
                apply_to_input(operator, input)?
            }
            Plan::Join(full_join) => {
                let join =
                    create_join(full_join.kind, full_join.keys.clone(), full_join.residual.clone());
                let pairs = self
                    .distribute_plan(&full_join.left)?
                    .into_iter()
                    .cartesian_product(self.distribute_plan(&full_join.right)?);
                pairs.flat_map(|(left, right)| join_elsewhere(self, &join, &left, &right)).collect()
            }
            Plan::Aggregate(aggregate) => plan_aggregate(self, aggregate)?,
            Plan::Window(window) => plan_window(self, window, &Expr::boolean(true))?,
            Plan::Sort { input, keys, offset, limit } => {
                vec![plan_sort(self, input, keys, *offset, *limit)?]
            }
            Plan::UnionAll { inputs, fields } => plan_union(self, inputs, fields)?,
            Plan::Let { id, value, body } => self.plan_let(*id, value, body)?,
            Plan::Reference { id, fields } => vec![self.plan_reference(*id, fields)?],
            Plan::Recursive(recursive) => plan_recursive(self, recursive)?,
            Plan::Marginals(marginals) => vec![self.plan_marginals(plan, marginals)?],
            Plan::Lookup(lookup) => vec![plan_slice_fill(self, lookup)?],
            Plan::At { .. } | Plan::Exchange(_) | Plan::NodeIndex(_) => {
                return Err(Error::internal("the planner's input is already distributed"));
            }
        };
        Ok(self.prune_alternatives(alternatives))
    }

    /// Returns the cheapest way to have the rows of one of `alternatives` on the coordinator.
    pub fn gather_cheapest(
        &self,
        alternatives: &[Rc<PlanAlternative>],
    ) -> Result<Rc<PlanAlternative>> {
        let gathered = alternatives
            .iter()
            .map(|alternative| self.gather_rows(alternative, self.context.coordinator));
        gathered
            .min_by(|left, right| left.cost.get_score().total_cmp(&right.cost.get_score()))
            .ok_or_else(|| Error::internal("the planner found no alternative"))
    }

    /// Runs `operator` where the rows with equal `keys` have met.
    pub fn apply_to_partitions(
        &self,
        operator: &Plan,
        inputs: &[Rc<PlanAlternative>],
        keys: &[Expr],
    ) -> PlanAlternatives {
        let partitioned = inputs.iter().flat_map(|input| self.colocate_rows(input, keys));
        partitioned.map(|input| self.apply_operator(operator.clone(), &input)).collect()
    }

    fn plan_let(&self, id: RelationId, value: &Plan, body: &Plan) -> Result<PlanAlternatives> {
        let alternatives = self.distribute_plan(value)?;
        let (cheapest, gathered) = (alternatives[0].clone(), self.gather_cheapest(&alternatives)?);
        let may_branch = self.names.count_relations() < MAX_BRANCHING_LET_DEPTH;
        let mut values = if cheapest.nodes == gathered.nodes {
            vec![gathered]
        } else if may_branch {
            vec![cheapest, gathered]
        } else {
            vec![cheapest]
        };
        if let Some(home) =
            self.find_largest_home(body).filter(|_| may_branch && self.has_search_budget())
            && values.iter().all(|value| value.get_only_node() != Some(home))
        {
            values.push(self.gather_rows(&alternatives[0], home));
        }
        if let Some(shuffled) =
            alternatives[1..].iter().find(|rows| find_shuffled_columns(self, rows).is_some())
            && may_branch
            && self.has_search_budget()
        {
            values.push(shuffled.clone());
        }
        let mut results = Vec::new();
        for value in values {
            let bodies = self.distribute_with_relation(body, id, &value)?;
            results.extend(bodies.iter().map(|body| self.create_let(id, &value, body)));
        }
        Ok(results)
    }

    /// Returns the home of the largest pinned table of `plan`, where its joins probably run.
    fn find_largest_home(&self, plan: &Plan) -> Option<NodeId> {
        let statistics = self.context.statistics;
        let scans = plan.list_scans().into_iter().filter(|scan| scan.homes.len() == 1);
        scans
            .max_by_key(|scan| statistics.get_table(scan.table).map(|table| table.row_count))?
            .homes
            .first()
    }

    pub fn distribute_with_relation(
        &self,
        plan: &Plan,
        id: RelationId,
        value: &Rc<PlanAlternative>,
    ) -> Result<PlanAlternatives> {
        self.names.bind_relations([(id, value.clone())], || self.distribute_plan(plan))
    }

    /// Plans the result of `build_body`, which may read `rows` several times. They are evaluated once.
    pub fn distribute_over_rows(
        &self,
        rows: &Rc<PlanAlternative>,
        build_body: impl FnOnce(Plan) -> Plan,
    ) -> Result<PlanAlternatives> {
        let id = RelationId(self.names.allocate_index());
        let body = build_body(Plan::Reference { id, fields: rows.profile.list_fields() });
        self.distribute_with_relation(&body, id, &self.create_shared_value(rows))
    }

    fn plan_reference(&self, id: RelationId, fields: &[Field]) -> Result<Rc<PlanAlternative>> {
        let Some(value) = &self.names.find_relation(id) else {
            return Err(Error::internal(format!(
                "relation {} is referenced outside its definition",
                id.0
            )));
        };
        if value.as_shared_value().is_some() && *fields == value.profile.list_fields() {
            return Ok(value.clone());
        }
        let mut reference = Rc::unwrap_or_clone(self.create_reference(id, value, fields.to_vec()));
        reference.combine = Combine::Concatenate;
        reference.lineage = compute_hash((value.lineage, fields));
        // In a self join, two references stand for different stored rows.
        let mut new_indexes = BTreeMap::new();
        for column in &mut reference.profile.columns {
            if let Origin::Stored { scan_index, .. } = &mut column.origin {
                *scan_index =
                    *new_indexes.entry(*scan_index).or_insert_with(|| self.names.allocate_index());
            }
        }
        Ok(self.estimator.apply_feedback(reference))
    }

    /// Inference plans its own messages, in about two round trips over the control tree.
    fn plan_marginals(&self, plan: &Plan, marginals: &Marginals) -> Result<Rc<PlanAlternative>> {
        let gather_child = |child| self.gather_cheapest(&self.distribute_plan(child)?);
        let inputs: PlanAlternatives =
            plan.list_children().into_iter().map(gather_child).try_collect()?;
        let factors = match marginals.get_scan() {
            Some(scan) => self.create_scan(scan),
            None => inputs.last().expect("computed factors are the last child").clone(),
        };
        // A binary variable with one parent has four rows.
        let row_count = factors.profile.row_count as usize;
        let variable_count = marginals.arguments.variables.as_ref().map_or(row_count / 4, Vec::len);
        let leaf = self.create_leaf(plan.clone(), 2.0 * variable_count as f64);
        let mut alternative =
            self.create_alternative(plan.clone(), inputs, leaf.nodes.clone(), leaf.profile.clone());
        alternative.lineage = leaf.lineage;
        for (column, count) in alternative.profile.columns.iter_mut().zip([variable_count, 2]) {
            column.estimate = ColumnEstimate::guess(&column.field.data_type, count as f64);
        }
        let span = self.network.get_span(self.context.coordinator, &factors.nodes);
        alternative.cost.latency_seconds += 4.0 * span.latency_seconds;
        Ok(Rc::new(alternative))
    }
}
