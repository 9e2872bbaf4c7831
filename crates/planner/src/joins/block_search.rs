//! Evaluates a block as a functional aggregate query, by dynamic programming over sets of atoms and
//! their placements.
//!
//! After each join, the columns that no later join needs are summed out. The result is a *partial*
//! aggregate: several nodes may have a row for one key, which joins treat as separate terms.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use cutwise_algebra::{AggregateCall, Join, JoinKey, JoinKind, Plan, RangeCondition, pass_fields};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_types::{DataType, Result};
use itertools::{Itertools, izip};

use crate::candidate::{Candidate, Candidates};
use crate::estimation::reduction::Reductions;
use crate::hypergraph::AtomSet;
use crate::joins::block::Block;
use crate::joins::equal_values::{append_representation_keys, find_distinguished_columns};
use crate::joins::filter_passes::{FilterPasses, has_limit};
use crate::joins::join_order::{AtomSummary, JoinSpace, enumerate_joins};
use crate::joins::measure::{
    CallList, Factor, Measure, Product, coalesce_count, create_positive_test,
};
use crate::output::explain::{BlockDescription, BlockTrace, JoinTrace};
use crate::planner::Planner;
use crate::sharing::join_input_costs;
use crate::strategies::join_placement::{create_join, join_at_left, join_elsewhere, swap_sides};
use crate::strategies::key_filter::MAX_MATCHED_SHARE;
use crate::strategies::outer_join::relocate_rows;
use crate::strategies::prefix_join::plan_prefix_join;

/// A node aggregates this many rows in a few milliseconds.
const MAX_SMALL_ROW_COUNT: f64 = 100_000.0;

/// A partial aggregate, and the projection that finishes it once its groups are merged.
pub struct PartialAggregate {
    pub candidate: Rc<Candidate>,
    pub results: Vec<(ColumnId, Expr)>,
}

#[derive(Clone)]
struct SubPlan {
    candidate: Rc<Candidate>,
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
pub fn plan_join_rows(planner: &Planner, plan: &Plan) -> Result<Candidates> {
    let block = Block::new(planner, plan, false)?;
    let outputs =
        plan.get_fields().iter().map(|field| (field.id, block.resolve(&field.to_expr()))).collect();
    let search = BlockSearch::new(block, outputs, Vec::new(), false);
    let project = |root: &SubPlan| {
        search.attach_trace(planner.apply_project(&root.candidate, search.outputs.clone()), root)
    };
    Ok(planner.prune_candidates(search.run()?.iter().map(project).collect()))
}

/// Plans `input` for a consumer that ignores identical rows. The result may have more columns.
pub fn plan_row_set(planner: &Planner, input: &Plan) -> Result<Candidates> {
    let keys = append_representation_keys(planner, pass_fields(input.get_fields()), |_| true);
    plan_key_set(planner, input, &keys)
}

/// Plans `input` for a consumer that tests only whether it has a row.
fn plan_witness(planner: &Planner, input: &Plan) -> Result<Candidates> {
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
) -> Result<Candidates> {
    if !columns.is_empty() {
        let partials = plan_partial_aggregate(planner, input, columns, &[])?;
        return Ok(partials.into_iter().map(|partial| partial.candidate).collect());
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
        let mut rows = root.candidate.clone();
        if calls.is_empty() && group_by.iter().all(|(_, key)| key.is_constant()) {
            rows = planner.apply_operator(Plan::default().sort(Vec::new(), 0, Some(1)), &rows);
        }
        let candidate = planner.aggregate_partially(&rows, search.outputs.clone(), call_list.calls);
        PartialAggregate { candidate: search.attach_trace(candidate, root), results }
    };
    Ok(planner
        .prune_items(search.run()?.iter().map(aggregate).collect(), |partial| &partial.candidate))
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
                row_count: leaves[0].candidate.profile.row_count,
                is_fragmented: leaves[0].candidate.nodes.len() > 1,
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
                let joins = self.plan_set(atoms, right_inputs, is_required, &sub_plans)?;
                sub_plans.insert(atoms, joins);
            }
            if is_widened {
                frontier.extend(self.select_best_sets(level.into_keys(), &sub_plans));
            }
        }
        Ok(sub_plans.remove(&block.get_all_atoms()).unwrap_or_default())
    }

    /// Moves the `variants` of `atom` to their matches in dependent atoms, before any other join
    /// multiplies their rows.
    fn relocate_atom(
        &self,
        atom: usize,
        variants: &[Rc<Candidate>],
        atom_rows: &[Candidates],
    ) -> Candidates {
        let (block, atoms) = (&self.block, AtomSet::single(atom));
        if block.atoms.len() == 2 || block.get_dependency(atoms).is_some() {
            return Vec::new();
        }
        let relocate = |(key, rows): (&JoinKey, _)| {
            let matches = &atom_rows[block.find_atoms(&key.right).get_only_atom()?][0];
            relocate_rows(self.planner, rows, matches, key)
        };
        let keys =
            block.iterate_dependent_keys().filter(|key| block.find_atoms(&key.left) == atoms);
        keys.cartesian_product(variants).filter_map(relocate).collect()
    }

    /// Unless the set `is_required`, it gets no sub-plan that cannot improve the best plan.
    fn plan_set(
        &self,
        atoms: AtomSet,
        right_inputs: &BTreeSet<AtomSet>,
        is_required: bool,
        sub_plans: &SubPlans,
    ) -> Result<Vec<SubPlan>> {
        let mut joins = Vec::new();
        for &right in right_inputs {
            self.planner.check_limits()?;
            let needs_join = is_required && joins.is_empty();
            joins.extend(self.join_sets(atoms.difference(right), right, needs_join, sub_plans));
            self.planner.search.exchanges.clear();
            joins = self.prune_sub_plans(joins);
        }
        joins.retain(|join| {
            is_required || self.planner.may_improve(&join.candidate.cost, &[&join.candidate])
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
                .map(|sub_plan| self.planner.estimate_final_score(&sub_plan.candidate));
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
        self.planner.prune_items(sub_plans, |sub_plan| &sub_plan.candidate)
    }

    /// Plans the rows of atom `index` from `plan`, which is its own plan or a subset of that.
    fn plan_atom_rows(&self, index: usize, plan: &Plan) -> Result<Candidates> {
        let (planner, atom, atoms) =
            (self.planner, &self.block.atoms[index], AtomSet::single(index));
        let mut needed = self.list_needed_columns(atoms);
        let is_key_set = atom
            .dependency
            .as_ref()
            .is_some_and(|dependency| !dependency.join.kind.outputs_right_columns());
        let mut rows = if is_key_set {
            let columns =
                atom.columns.iter().filter(|(id, _)| needed.contains(id)).cloned().collect_vec();
            match self.build_group_keys(columns, atoms) {
                keys if keys.is_empty() => plan_witness(planner, plan)?,
                keys => plan_key_set(planner, plan, &keys)?,
            }
        } else {
            needed.extend(list_product_columns(&self.build_atom_products(atoms)));
            let predicate = Expr::join_conjuncts(self.list_new_conditions(atoms, &[]));
            let select_rows = |input: &Rc<Candidate>| {
                let projected = planner.apply_project(input, atom.columns.clone());
                let conjuncts =
                    self.list_null_tests(&projected).into_iter().chain([predicate.clone()]);
                self.select_columns(
                    &planner.apply_filter(&projected, Expr::join_conjuncts(conjuncts)),
                    &needed,
                )
            };
            planner.distribute_plan(plan)?.iter().map(select_rows).collect()
        };
        if self.block.atoms.len() == 1 {
            return Ok(rows);
        }
        for candidate in &mut rows {
            Rc::make_mut(candidate).profile.reductions = Reductions::for_atom(index);
        }
        if has_limit(plan) && planner.has_search_budget() {
            // The keys that filter or relocate other atoms must come from the rows that are joined.
            return Ok(vec![planner.share_rows(&rows[0])]);
        }
        // Until it is shared, a key set can be filtered below its aggregate.
        if self.tries_filter_passes() && !is_key_set {
            rows[0] = planner.share_rows(&rows[0]);
        }
        Ok(rows)
    }

    /// Lists tests for the join keys that are NULL in many of an atom's `rows`.
    fn list_null_tests(&self, rows: &Candidate) -> Vec<Expr> {
        (self.block.variables.iter().flatten())
            .filter_map(|field| rows.profile.find_column(field.id))
            .filter(|column| 1.0 - column.estimate.null_fraction <= MAX_MATCHED_SHARE)
            .map(|column| Expr::predicate(Function::IsNotNull, vec![column.field.to_expr()]))
            .collect()
    }

    fn build_atom_products(&self, atom: AtomSet) -> Vec<Product> {
        let mut products = vec![Product::default(); self.measures.len()];
        self.multiply_new_factors(&mut products, atom, &[]);
        products
    }

    fn create_leaves(&self, index: usize, variants: Candidates) -> Vec<SubPlan> {
        let atoms = AtomSet::single(index);
        let (products, trace) =
            (Rc::new(self.build_atom_products(atoms)), Rc::new(JoinTrace::Atom(index)));
        let create_leaf =
            |candidate| SubPlan { candidate, products: products.clone(), trace: trace.clone() };
        let leaves = variants.into_iter().map(create_leaf).collect();
        let is_key_set = self
            .block
            .get_dependency(atoms)
            .is_some_and(|dependency| !dependency.join.kind.outputs_right_columns());
        if self.block.atoms.len() == 1 || is_key_set {
            leaves
        } else {
            self.eliminate_columns(leaves, atoms)
        }
    }

    fn select_columns(&self, input: &Rc<Candidate>, ids: &BTreeSet<ColumnId>) -> Rc<Candidate> {
        let mut fields = input.profile.list_fields();
        fields.retain(|field| ids.contains(&field.id));
        self.planner.select_fields(input, fields)
    }

    /// With `needs_join`, returns a join even if it cannot improve the best plan.
    fn join_sets(
        &self,
        left_atoms: AtomSet,
        right_atoms: AtomSet,
        needs_join: bool,
        sub_plans: &SubPlans,
    ) -> Vec<SubPlan> {
        let planner = self.planner;
        let conditions =
            self.list_new_conditions(left_atoms.union(right_atoms), &[left_atoms, right_atoms]);
        let (join, predicate) = match self.block.get_dependency(right_atoms) {
            Some(dependency) => (dependency.join.clone(), Expr::join_conjuncts(conditions)),
            None => {
                (self.build_inner_join(left_atoms, right_atoms, conditions), Expr::boolean(true))
            }
        };
        let swapped_join = (join.kind == JoinKind::Inner).then(|| swap_sides(&join));
        let mut joins = Vec::new();
        for (left, right) in
            sub_plans[&left_atoms].iter().cartesian_product(&sub_plans[&right_atoms])
        {
            let (cost, _) = join_input_costs(&[left.candidate.clone(), right.candidate.clone()]);
            if !(planner.may_improve(&cost, &[&left.candidate, &right.candidate])
                || needs_join && joins.is_empty())
            {
                continue;
            }
            let products =
                Rc::new(self.multiply_products((left, left_atoms), (right, right_atoms)));
            let mut add_joins = |candidates: Candidates, parent: &SubPlan, child: &SubPlan| {
                joins.extend(candidates.iter().map(|candidate| SubPlan {
                    candidate: planner.apply_filter(candidate, predicate.clone()),
                    products: products.clone(),
                    trace: Rc::new(JoinTrace::Join(
                        parent.trace.clone(),
                        child.trace.clone(),
                        candidate.nodes.clone(),
                    )),
                }));
            };
            add_joins(join_at_left(planner, &join, &left.candidate, &right.candidate), left, right);
            if let Some(swapped_join) = &swapped_join {
                add_joins(
                    join_at_left(planner, swapped_join, &right.candidate, &left.candidate),
                    right,
                    left,
                );
            }
            add_joins(
                join_elsewhere(planner, &join, &left.candidate, &right.candidate),
                left,
                right,
            );
        }
        joins
    }

    fn build_inner_join(
        &self,
        left_atoms: AtomSet,
        right_atoms: AtomSet,
        conditions: Vec<Expr>,
    ) -> Join {
        let build_key = |fields: &Vec<Field>| {
            let [left, right] =
                [left_atoms, right_atoms].map(|atoms| self.find_first_column(fields, atoms));
            Some(JoinKey { left: left?.to_expr(), right: right?.to_expr(), nulls_equal: false })
        };
        let convert_to_key = |condition: &Expr| {
            let (function @ (Function::Equal | Function::IsNotDistinctFrom), [first, second]) =
                condition.as_call()?
            else {
                return None;
            };
            let (left, right) =
                [(first, second), (second, first)].into_iter().find(|(left, right)| {
                    self.block.find_atoms(left).is_subset(left_atoms)
                        && self.block.find_atoms(right).is_subset(right_atoms)
                })?;
            let nulls_equal = function == Function::IsNotDistinctFrom;
            self.block.is_speculation_safe(condition).then(|| JoinKey {
                left: left.clone(),
                right: right.clone(),
                nulls_equal,
            })
        };
        let (more_keys, residual): (Vec<_>, Vec<_>) = conditions
            .into_iter()
            .map(|condition| convert_to_key(&condition).ok_or(condition))
            .partition_result();
        let keys = self.block.variables.iter().filter_map(build_key).chain(more_keys).collect();
        create_join(
            JoinKind::Inner,
            keys,
            (!residual.is_empty()).then(|| Expr::join_conjuncts(residual)),
        )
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

    fn multiply_products(
        &self,
        (left, left_atoms): (&SubPlan, AtomSet),
        (right, right_atoms): (&SubPlan, AtomSet),
    ) -> Vec<Product> {
        let is_outer = self.block.get_dependency(right_atoms).is_some();
        let mut products = left.products.to_vec();
        for (measure, product, right_product) in
            izip!(&self.measures, &mut products, right.products.iter())
        {
            let mut right_product = right_product.clone();
            if is_outer
                && !measure.factors.iter().any(|factor| self.covers_factor(right_atoms, factor))
            {
                // The value is a row count, and an unmatched row counts once.
                right_product.values = right_product
                    .values
                    .into_iter()
                    .map(|count| coalesce_count(count, 1))
                    .collect();
            }
            measure.multiply(product, &right_product);
        }
        self.multiply_new_factors(
            &mut products,
            left_atoms.union(right_atoms),
            &[left_atoms, right_atoms],
        );
        products
    }

    /// Lists the columns that the operators above the join of `atoms` read, besides its products.
    fn list_needed_columns(&self, atoms: AtomSet) -> BTreeSet<ColumnId> {
        let block = &self.block;
        let other_atoms = block.get_all_atoms().difference(atoms);
        let variables = (block.variables.iter())
            .filter(|fields| self.find_first_column(fields, other_atoms).is_some())
            .filter_map(|fields| Some(self.find_first_column(fields, atoms)?.id));
        let (keys, values) = self.list_pending_exprs(atoms);
        keys.into_iter().chain(values).flat_map(Expr::get_columns).chain(variables).collect()
    }

    /// Lists the expressions that are evaluated above the join of `atoms`: the join and group keys,
    /// and then all others.
    fn list_pending_exprs(&self, atoms: AtomSet) -> (Vec<&Expr>, Vec<&Expr>) {
        let block = &self.block;
        let joins = (block.atoms.iter().enumerate())
            .filter(|(index, _)| !self.covers(atoms, AtomSet::single(*index)))
            .filter_map(|(_, atom)| Some(&atom.dependency.as_ref()?.join));
        let keys = (joins.clone().flat_map(|join| &join.keys))
            .flat_map(|key| [&key.left, &key.right])
            .chain(self.outputs.iter().map(|(_, expr)| expr));
        let conditions = (block.conditions.iter())
            .filter(|condition| !self.covers(atoms, condition.atoms))
            .map(|condition| &condition.predicate);
        let factors = (self.measures.iter().flat_map(|measure| &measure.factors))
            .filter(|factor| !self.covers_factor(atoms, factor))
            .map(|factor| &factor.expr);
        let values = joins.flat_map(|join| &join.residual).chain(conditions).chain(factors);
        (keys.collect(), values.collect())
    }

    /// Returns the keys by which the join of `atoms` may be grouped, if later operators read only
    /// `columns`.
    fn build_group_keys(
        &self,
        columns: Vec<(ColumnId, Expr)>,
        atoms: AtomSet,
    ) -> Vec<(ColumnId, Expr)> {
        let (keys, values) = self.list_pending_exprs(atoms);
        let distinguished: BTreeSet<_> = (keys.into_iter().filter(|key| key.as_column().is_none()))
            .chain(values)
            .flat_map(find_distinguished_columns)
            .collect();
        append_representation_keys(self.planner, columns, |id| distinguished.contains(&id))
    }

    /// Drops or sums out the columns that no later operator reads.
    fn eliminate_columns(&self, sub_plans: Vec<SubPlan>, atoms: AtomSet) -> Vec<SubPlan> {
        let needed = self.list_needed_columns(atoms);
        let mut results = Vec::new();
        for mut sub_plan in sub_plans {
            self.rename_partition_keys(&mut sub_plan.candidate, atoms);
            let mut keys = sub_plan.candidate.profile.list_fields();
            keys.retain(|field| needed.contains(&field.id));
            let extremum = self.extract_extremum(&sub_plan, atoms, &mut keys);
            let should_aggregate = self.decide_aggregation(&sub_plan, atoms, &keys);
            if should_aggregate != Some(true) {
                let columns = needed
                    .iter()
                    .copied()
                    .chain(list_product_columns(&sub_plan.products))
                    .collect();
                let candidate = self.select_columns(&sub_plan.candidate, &columns);
                results.push(SubPlan { candidate, ..sub_plan.clone() });
            }
            if should_aggregate != Some(false) {
                results.push(self.aggregate_sub_plan(sub_plan, atoms, keys, extremum));
            }
        }
        self.prune_sub_plans(results)
    }

    /// If only the existence of a match in `sub_plan` matters, removes one of `keys` that a single
    /// inequality reads, and returns the minimum or maximum that replaces it.
    fn extract_extremum(
        &self,
        sub_plan: &SubPlan,
        atoms: AtomSet,
        keys: &mut Vec<Field>,
    ) -> Option<(ColumnId, AggregateCall)> {
        let block = &self.block;
        if !block.ignores_duplicates || list_product_columns(&sub_plan.products).next().is_some() {
            return None;
        }
        let mut conditions =
            block.conditions.iter().filter(|condition| !self.covers(atoms, condition.atoms));
        conditions.find_map(|condition| {
            let is_own = |id| atoms.contains(block.get_atom(id));
            let range = RangeCondition::match_conjunct(&condition.predicate, &is_own)?;
            let (id, call) = (range.value.as_column()?, range.find_extremum()?);
            let (pending_keys, values) = self.list_pending_exprs(atoms);
            let readers = pending_keys
                .into_iter()
                .chain(values)
                .filter(|expr| expr.get_columns().contains(&id));
            let is_joined = block.variables.iter().flatten().any(|field| field.id == id);
            let index = keys.iter().position(|key| key.id == id)?;
            (readers.count() == 1 && !is_joined).then(|| (keys.remove(index).id, call))
        })
    }

    /// Replaces each partition key by the column as which its variable travels.
    fn rename_partition_keys(&self, candidate: &mut Rc<Candidate>, atoms: AtomSet) {
        let profile = &candidate.profile;
        let rename_key = |id: &ColumnId| {
            (self.block.variables.iter())
                .find(|fields| fields.iter().any(|field| field.id == *id))
                .and_then(|fields| profile.find_column(self.find_first_column(fields, atoms)?.id))
                .map_or(*id, |column| column.field.id)
        };
        let keys = profile.partition_keys.as_ref().map(|ids| ids.iter().map(rename_key).collect());
        if keys != profile.partition_keys {
            Rc::make_mut(candidate).profile.partition_keys = keys;
        }
    }

    /// Returns whether to group `sub_plan` by `keys`, or `None` if only the costs can tell.
    fn decide_aggregation(
        &self,
        sub_plan: &SubPlan,
        atoms: AtomSet,
        keys: &[Field],
    ) -> Option<bool> {
        let planner = self.planner;
        // Multiplying an interval by a row count rounds.
        let would_scale_interval =
            self.measures.iter().zip(sub_plan.products.iter()).any(|(measure, product)| {
                !measure.is_idempotent()
                    && product.values.is_empty()
                    && measure
                        .factors
                        .iter()
                        .any(|factor| *factor.expr.get_type() == DataType::Interval)
            });
        let is_valid = self.is_aggregated
            && self
                .block
                .get_dependency(atoms)
                .is_none_or(|dependency| dependency.join.kind == JoinKind::Left)
            && !would_scale_interval;
        if !is_valid || !planner.options.eager_aggregation {
            return Some(false);
        }
        if let Some(choice) = planner.policy.get_forced_choice(atoms) {
            return Some(choice);
        }
        let profile = &sub_plan.candidate.profile;
        let keys = profile.profile_keys(&keys.iter().map(Field::to_expr).collect_vec());
        if keys.iter().any(|key| key.estimate.is_nearly_unique) {
            return Some(false);
        }
        if planner.options.is_conservative {
            return Some(true);
        }
        // A missing aggregate can make a later join explode, whereas a small one costs little.
        let is_small = profile.get_largest_row_count() <= MAX_SMALL_ROW_COUNT;
        let reduces_rows = 2.0 * profile.count_tuples(&keys).total <= profile.row_count;
        (is_small && (reduces_rows || !planner.has_search_budget())).then_some(true)
    }

    fn aggregate_sub_plan(
        &self,
        sub_plan: SubPlan,
        atoms: AtomSet,
        keys: Vec<Field>,
        extremum: Option<(ColumnId, AggregateCall)>,
    ) -> SubPlan {
        let mut call_list = CallList::new(self.planner);
        let products = Rc::new(self.sum_products(&sub_plan, atoms, &mut call_list));
        // Without keys, a node with no input rows would still output one.
        let row_count = keys.is_empty().then(|| call_list.add_call(AggregateCall::count_rows()));
        call_list.calls.extend(extremum);
        let mut candidate = self.planner.aggregate_partially(
            &sub_plan.candidate,
            self.build_group_keys(pass_fields(keys), atoms),
            call_list.calls,
        );
        if let Plan::Aggregate(aggregate) = &mut Rc::make_mut(&mut candidate).operator {
            aggregate.is_optional = true;
        }
        if let Some(row_count) = row_count {
            let filter = Plan::default().filter(create_positive_test(row_count));
            let (profile, combine) = (candidate.profile.clone(), candidate.combine.clone());
            candidate = Rc::new(Candidate {
                profile,
                combine,
                ..self.planner.derive_candidate(filter, &candidate)
            });
        }
        SubPlan { candidate, products, ..sub_plan }
    }

    fn sum_products(
        &self,
        sub_plan: &SubPlan,
        atoms: AtomSet,
        call_list: &mut CallList,
    ) -> Vec<Product> {
        let sum_product = |(measure, product): (&Measure, &Product)| {
            let is_complete = measure
                .factors
                .iter()
                .all(|factor| factor.is_filter || self.covers_factor(atoms, factor));
            measure.sum_product(product, is_complete, call_list)
        };
        self.measures.iter().zip(sub_plan.products.iter()).map(sum_product).collect()
    }

    fn attach_trace(&self, candidate: Rc<Candidate>, root: &SubPlan) -> Rc<Candidate> {
        if self.block.atoms.len() == 1 {
            return candidate;
        }
        let trace = BlockTrace { description: self.description.clone(), joins: root.trace.clone() };
        Rc::new(Candidate { trace: Some(Rc::new(trace)), ..Rc::unwrap_or_clone(candidate) })
    }
}

fn list_product_columns(products: &[Product]) -> impl Iterator<Item = ColumnId> {
    let exprs = products.iter().flat_map(|product| product.filters.iter().chain(&product.values));
    exprs.flat_map(Expr::get_columns)
}
