//! Evaluates a block as a functional aggregate query, by dynamic programming over sets of atoms and
//! their placements.
//!
//! After each join, the columns that no later join needs are summed out. The result is a *partial*
//! aggregate: several nodes may have a row for one key, which joins treat as separate terms.

mod elimination;
mod leaves;
mod set_joins;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use cutwise_algebra::{AggregateCall, JoinKind, Plan, pass_fields};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::{DataType, NodeId, Result};
use itertools::Itertools;

use crate::alternative::{PlanAlternative, PlanAlternatives};
use crate::hypergraph::AtomSet;
use crate::joins::block::Block;
use crate::joins::equal_values::append_representation_keys;
use crate::joins::filter_passes::FilterPasses;
use crate::joins::join_order::{AtomSummary, JoinSpace, enumerate_joins};
use crate::joins::measure::{CallList, Factor, Measure, Product};
use crate::output::explain::{BlockDescription, BlockTrace, JoinTrace};
use crate::planner::Planner;
use crate::strategies::prefix_join::plan_prefix_join;

/// A partial aggregate, and the projection that finishes it once its groups are merged.
pub struct PartialAggregate {
    pub alternative: Rc<PlanAlternative>,
    pub results: Vec<(ColumnId, Expr)>,
}

#[derive(Clone)]
struct SubPlan {
    alternative: Rc<PlanAlternative>,
    /// One for each measure.
    products: Rc<Vec<Product>>,
    trace: Rc<JoinTrace>,
}

type SubPlans = BTreeMap<AtomSet, Vec<SubPlan>>;

struct BlockSearch<'a> {
    planner: &'a Planner<'a>,
    block: Block<'a>,
    /// The group keys, or the output columns of a block without an aggregate.
    outputs: Vec<(ColumnId, Expr)>,
    measures: Vec<Measure>,
    /// Whether the consumer aggregates, so that sub-plans may too.
    is_aggregated: bool,
    description: Rc<BlockDescription>,
}

/// Plans a tree of joins whose rows are all output.
pub fn plan_join_rows(planner: &Planner, plan: &Plan) -> Result<PlanAlternatives> {
    let block = Block::new(planner, plan, false)?;
    let outputs =
        plan.get_fields().iter().map(|field| (field.id, block.resolve(&field.to_expr()))).collect();
    let search = BlockSearch::new(block, outputs, Vec::new(), false);
    let project = |root: &SubPlan| {
        search.attach_trace(planner.apply_project(&root.alternative, search.outputs.clone()), root)
    };
    Ok(planner.prune_alternatives(search.run()?.iter().map(project).collect()))
}

/// Plans `input` for a consumer that ignores identical rows. The result may have more columns.
pub fn plan_row_set(planner: &Planner, input: &Plan) -> Result<PlanAlternatives> {
    let keys = append_representation_keys(planner, pass_fields(input.get_fields()), |_| true);
    plan_key_set(planner, input, &keys)
}

/// Plans `input` for a consumer that tests only whether it has a row.
fn plan_witness(planner: &Planner, input: &Plan) -> Result<PlanAlternatives> {
    let rows = plan_key_set(planner, input, &[])?;
    let input = input.clone().select_fields(Vec::new());
    let prefix_join = plan_prefix_join(planner, &input, &[], 1, &*planner.gather_cheapest(&rows)?)?;
    Ok(prefix_join.map_or(rows, |prefix_join| vec![prefix_join]))
}

/// Plans the projection of `input` on `columns` for a consumer that ignores equal rows.
fn plan_key_set(
    planner: &Planner,
    input: &Plan,
    columns: &[(ColumnId, Expr)],
) -> Result<PlanAlternatives> {
    if !columns.is_empty() {
        let partials = plan_partial_aggregate(planner, input, columns, &[])?;
        return Ok(partials.into_iter().map(|partial| partial.alternative).collect());
    }
    // A constant key gives no row for no input, unlike an aggregate without keys.
    plan_key_set(
        planner,
        input,
        &[(planner.allocate_field(DataType::Boolean).id, Expr::boolean(true))],
    )
}

/// `calls` must be mergeable.
pub fn plan_partial_aggregate(
    planner: &Planner,
    input: &Plan,
    group_by: &[(ColumnId, Expr)],
    calls: &[(ColumnId, AggregateCall)],
) -> Result<Vec<PartialAggregate>> {
    let ignores_duplicates = calls.iter().all(|(_, call)| call.function.is_idempotent());
    let mut block = Block::new(planner, input, ignores_duplicates)?;
    let keys =
        group_by.iter().map(|(id, key)| (*id, block.localize_expr(block.resolve(key)))).collect();
    let mut measures = Vec::new();
    let calls =
        calls.iter().map(|(id, call)| (*id, block.factor_call(call, &mut measures))).collect_vec();
    let search = BlockSearch::new(block, keys, measures, true);
    let aggregate = |root: &SubPlan| {
        let mut call_list = CallList::new(planner);
        let sums = search.sum_products(root, search.block.get_all_atoms(), &mut call_list);
        let totals = sums.into_iter().flat_map(|sum| sum.values).collect_vec();
        let keys =
            group_by.iter().map(|(id, key)| (*id, Expr::column(*id, key.get_type().clone())));
        let results =
            keys.chain(calls.iter().map(|(id, call)| (*id, call.build_result(&totals)))).collect();
        let mut rows = root.alternative.clone();
        if calls.is_empty() && group_by.iter().all(|(_, key)| key.is_constant()) {
            rows = planner.apply_operator(Plan::default().sort(Vec::new(), 0, Some(1)), &rows);
        }
        let alternative =
            planner.aggregate_partially(&rows, search.outputs.clone(), call_list.calls);
        PartialAggregate { alternative: search.attach_trace(alternative, root), results }
    };
    Ok(planner
        .prune_items(search.run()?.iter().map(aggregate).collect(), |partial| &partial.alternative))
}

impl<'a> BlockSearch<'a> {
    fn new(
        mut block: Block<'a>,
        outputs: Vec<(ColumnId, Expr)>,
        measures: Vec<Measure>,
        is_aggregated: bool,
    ) -> Self {
        // A variable travels as its first column, so an output column need not travel beside it.
        let output_columns: BTreeSet<_> =
            outputs.iter().flat_map(|(_, expr)| expr.get_columns()).collect();
        for fields in &mut block.variables {
            fields.sort_by_key(|field| !output_columns.contains(&field.id));
        }
        let description = Rc::new(BlockDescription::new(&block));
        Self { planner: block.planner, block, outputs, measures, is_aggregated, description }
    }

    /// Returns the joins of all atoms.
    fn run(&self) -> Result<Vec<SubPlan>> {
        let (planner, block) = (self.planner, &self.block);
        let atom_rows: Vec<_> = (block.atoms.iter().enumerate())
            .map(|(index, atom)| self.plan_atom_rows(index, atom.plan))
            .try_collect()?;
        let plan_atom = |index, plan: &Plan| self.plan_atom_rows(index, plan);
        let mut passes = FilterPasses::new(block, &atom_rows, &plan_atom);
        let mut sub_plans = SubPlans::new();
        let mut summaries = Vec::new();
        for (atom, rows) in atom_rows.iter().enumerate() {
            let mut variants = rows.clone();
            if self.tries_filter_passes() {
                let filtered = passes.list_variants(atom)?.into_iter();
                variants.extend(filtered.filter(|variant| !Rc::ptr_eq(variant, &rows[0])));
            }
            variants.extend(self.relocate_atom(atom, &variants, &atom_rows));
            let leaves = self.create_leaves(atom, variants);
            summaries.push(AtomSummary {
                row_count: leaves[0].alternative.profile.row_count,
                is_fragmented: leaves[0].alternative.nodes.len() > 1,
                has_output_key: (self.outputs.iter())
                    .any(|(_, expr)| block.find_atoms(expr).contains(atom)),
            });
            sub_plans.insert(AtomSet::single(atom), leaves);
        }
        let enumerator = enumerate_joins(
            block,
            &summaries,
            &block.weigh_variables(&block.variables, &atom_rows),
        );
        planner.search.has_untried_joins.update(|has_any| has_any || !enumerator.is_complete);
        let cycle_home = self.find_cycle_home(&atom_rows);
        let mut frontier = sub_plans.keys().copied().collect_vec();
        for atom_count in 2..=block.atoms.len() {
            let mut level: JoinSpace = (enumerator.space.iter())
                .filter(|(atoms, _)| atoms.len() == atom_count)
                .map(|(atoms, right_inputs)| (*atoms, right_inputs.clone()))
                .collect();
            let is_widened = !enumerator.is_complete
                && planner.search.frontier_width > 0
                && planner.has_search_budget();
            if is_widened {
                enumerator.extend_frontier(&frontier, atom_count, &mut level);
            }
            for (&atoms, right_inputs) in &level {
                let is_required = enumerator.space.contains_key(&atoms);
                let joins =
                    self.plan_set(atoms, right_inputs, is_required, cycle_home, &sub_plans)?;
                sub_plans.insert(atoms, joins);
            }
            if is_widened {
                frontier.extend(self.select_best_sets(level.into_keys(), &sub_plans));
            }
        }
        Ok(sub_plans.remove(&block.get_all_atoms()).unwrap_or_default())
    }

    /// Returns the node that has all atoms, if their keys form a cycle. Its operators join those at once,
    /// without the intermediate rows that the estimates describe, provided that no exchange divides them.
    fn find_cycle_home(&self, atom_rows: &[PlanAlternatives]) -> Option<NodeId> {
        let homes = atom_rows.iter().map(|rows| rows[0].get_only_node());
        let home = homes.into_iter().all_equal_value().ok()??;
        let block = &self.block;
        let edges = block.variables.iter().map(|fields| block.list_atoms(fields)).unique();
        let edge_count: usize = edges.map(|atoms| atoms.len().saturating_sub(1)).sum();
        let is_inner = block.atoms.iter().all(|atom| atom.dependency.is_none());
        let is_cycle = is_inner && block.atoms.len() > 2 && edge_count >= block.atoms.len();
        (is_cycle && self.planner.options.placement_search).then_some(home)
    }

    /// Unless the set `is_required`, it gets no sub-plan that cannot improve the best plan.
    fn plan_set(
        &self,
        atoms: AtomSet,
        right_inputs: &BTreeSet<AtomSet>,
        is_required: bool,
        cycle_home: Option<NodeId>,
        sub_plans: &SubPlans,
    ) -> Result<Vec<SubPlan>> {
        let mut joins = Vec::new();
        for &right in right_inputs {
            self.planner.check_limits()?;
            let needs_join = is_required && joins.is_empty();
            joins.extend(self.join_sets(atoms.difference(right), right, needs_join, sub_plans));
            self.planner.search.exchanges.clear();
            let is_at_home = |join: &SubPlan| join.alternative.get_only_node() == cycle_home;
            if cycle_home.is_some() && joins.iter().any(is_at_home) {
                joins.retain(is_at_home);
            }
            joins = self.prune_sub_plans(joins);
        }
        joins.retain(|join| {
            is_required || self.planner.may_improve(&join.alternative.cost, &[&join.alternative])
        });
        if atoms != self.block.get_all_atoms() {
            joins = self.eliminate_columns(joins, atoms);
        }
        Ok(joins)
    }

    /// Returns the sets that add the least cost to that of their atoms.
    fn select_best_sets(
        &self,
        sets: impl Iterator<Item = AtomSet>,
        sub_plans: &SubPlans,
    ) -> Vec<AtomSet> {
        let get_score = |atoms: AtomSet| {
            let scores = sub_plans[&atoms]
                .iter()
                .map(|sub_plan| self.planner.estimate_final_score(&sub_plan.alternative));
            scores.reduce(f64::min)
        };
        let score_set = |atoms: AtomSet| {
            let atom_score: f64 = atoms.iter().map(AtomSet::single).filter_map(get_score).sum();
            Some((get_score(atoms)? - atom_score, atoms))
        };
        (sets.filter_map(score_set))
            .k_smallest_by(self.planner.search.frontier_width, |left, right| {
                left.0.total_cmp(&right.0)
            })
            .map(|(_, atoms)| atoms)
            .collect()
    }

    fn tries_filter_passes(&self) -> bool {
        let options = self.planner.options;
        options.semijoin_reduction
            && options.filter_passes
            && options.placement_search
            && self.block.atoms.len() > 1
            && self.planner.has_search_budget()
    }

    fn prune_sub_plans(&self, sub_plans: Vec<SubPlan>) -> Vec<SubPlan> {
        self.planner.prune_items(sub_plans, |sub_plan| &sub_plan.alternative)
    }

    fn find_first_column<'b>(&self, variable: &'b [Field], atoms: AtomSet) -> Option<&'b Field> {
        variable.iter().find(|field| atoms.contains(self.block.get_atom(field.id)))
    }

    /// Whether an expression over `required_atoms` can be evaluated on the join of `atoms`.
    fn covers(&self, atoms: AtomSet, required_atoms: AtomSet) -> bool {
        required_atoms.is_subset(atoms) && self.block.get_dependency(atoms).is_none()
    }

    /// A factor may run below an outer join if an unmatched row would make it zero anyway.
    fn covers_factor(&self, atoms: AtomSet, factor: &Factor) -> bool {
        let dependency = self.block.get_dependency(atoms);
        factor.atoms.is_subset(atoms)
            && dependency.is_none_or(|dependency| {
                dependency.join.kind == JoinKind::Left && factor.rejects_nulls
            })
    }

    /// Lists the conditions that `atoms` covers and none of `inputs` does.
    fn list_new_conditions(&self, atoms: AtomSet, inputs: &[AtomSet]) -> Vec<Expr> {
        (self.block.conditions.iter())
            .filter(|condition| self.covers(atoms, condition.atoms))
            .filter(|condition| !inputs.iter().any(|&input| self.covers(input, condition.atoms)))
            .map(|condition| condition.predicate.clone())
            .collect()
    }

    fn multiply_new_factors(&self, products: &mut [Product], atoms: AtomSet, inputs: &[AtomSet]) {
        for (measure, product) in self.measures.iter().zip(products) {
            for factor in &measure.factors {
                if self.covers_factor(atoms, factor)
                    && !inputs.iter().any(|&input| self.covers_factor(input, factor))
                {
                    measure.multiply_factor(product, factor);
                }
            }
        }
    }

    fn attach_trace(
        &self,
        alternative: Rc<PlanAlternative>,
        root: &SubPlan,
    ) -> Rc<PlanAlternative> {
        if self.block.atoms.len() == 1 {
            return alternative;
        }
        let trace = BlockTrace { description: self.description.clone(), joins: root.trace.clone() };
        Rc::new(PlanAlternative { trace: Some(Rc::new(trace)), ..Rc::unwrap_or_clone(alternative) })
    }
}

fn list_product_columns(products: &[Product]) -> impl Iterator<Item = ColumnId> {
    let exprs = products.iter().flat_map(|product| product.filters.iter().chain(&product.values));
    exprs.flat_map(Expr::get_columns)
}
