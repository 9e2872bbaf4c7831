//! Evaluates a block as a functional aggregate query, by dynamic programming over sets of atoms and
//! their placements.
//!
//! After each join, the columns that no later join needs are summed out. The result is a *partial*
//! aggregate: several nodes may have a row for one key, which joins treat as separate terms.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use cutwise_algebra::{AggregateCall, Join, JoinKey, JoinKind, Plan, pass_fields};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_types::{DataType, Result};
use itertools::{Itertools, izip};

use crate::block::Block;
use crate::candidate::{Candidate, Candidates, Planner};
use crate::equal_values::find_distinguished_columns;
use crate::explain::{BlockDescription, BlockTrace, JoinTrace};
use crate::hypergraph::AtomSet;
use crate::join_order::{AtomSummary, JoinSpace, enumerate_joins};
use crate::join_placement::{create_join, swap_sides};
use crate::measure::{CallList, Factor, Measure, Product, coalesce_count, create_positive_test};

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

impl Planner<'_> {
    /// Plans a tree of joins whose rows are all output.
    pub fn plan_join_rows(&self, plan: &Plan) -> Result<Candidates> {
        let block = Block::new(self, plan, false)?;
        let outputs = plan
            .get_fields()
            .iter()
            .map(|field| (field.id, block.resolve(&field.to_expr())))
            .collect();
        let search = BlockSearch::new(block, outputs, Vec::new(), false);
        let project = |root: &SubPlan| {
            search.attach_trace(self.apply_project(&root.candidate, search.outputs.clone()), root)
        };
        Ok(self.prune_candidates(search.run()?.iter().map(project).collect()))
    }

    /// Plans `input` for a consumer that ignores identical rows. The result may have more columns.
    pub fn plan_row_set(&self, input: &Plan) -> Result<Candidates> {
        let keys = self.append_representation_keys(pass_fields(input.get_fields()), |_| true);
        self.plan_key_set(input, &keys)
    }

    /// Plans the projection of `input` on `columns` for a consumer that ignores equal rows.
    fn plan_key_set(&self, input: &Plan, columns: &[(ColumnId, Expr)]) -> Result<Candidates> {
        if !columns.is_empty() {
            let partials = self.plan_partial_aggregate(input, columns, &[])?;
            return Ok(partials.into_iter().map(|partial| partial.candidate).collect());
        }
        // A constant key gives no row for no input, unlike an aggregate without keys.
        self.plan_key_set(
            input,
            &[(self.allocate_field(DataType::Boolean).id, Expr::boolean(true))],
        )
    }

    /// `calls` must be mergeable.
    pub fn plan_partial_aggregate(
        &self,
        input: &Plan,
        group_by: &[(ColumnId, Expr)],
        calls: &[(ColumnId, AggregateCall)],
    ) -> Result<Vec<PartialAggregate>> {
        let ignores_duplicates = calls.iter().all(|(_, call)| call.function.is_idempotent());
        let mut block = Block::new(self, input, ignores_duplicates)?;
        let keys =
            group_by.iter().map(|(id, key)| (*id, block.localize(block.resolve(key)))).collect();
        let mut measures = Vec::new();
        let calls = calls
            .iter()
            .map(|(id, call)| (*id, block.factor_call(call, &mut measures)))
            .collect_vec();
        let search = BlockSearch::new(block, keys, measures, true);
        let aggregate = |root: &SubPlan| {
            let mut call_list = CallList::new(self);
            let sums = search.sum_products(root, search.block.get_all_atoms(), &mut call_list);
            let totals = sums.into_iter().flat_map(|sum| sum.values).collect_vec();
            let keys =
                group_by.iter().map(|(id, key)| (*id, Expr::column(*id, key.get_type().clone())));
            let results = keys
                .chain(calls.iter().map(|(id, call)| (*id, call.build_result(&totals))))
                .collect();
            let candidate =
                self.aggregate_partially(&root.candidate, search.outputs.clone(), call_list.calls);
            PartialAggregate { candidate: search.attach_trace(candidate, root), results }
        };
        Ok(self.prune(search.run()?.iter().map(aggregate).collect(), |partial| &partial.candidate))
    }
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
        let mut sub_plans = BTreeMap::new();
        let mut summaries = Vec::new();
        for atom in 0..self.block.atoms.len() {
            let leaves = self.plan_atom(atom)?;
            summaries.push(AtomSummary {
                row_count: leaves[0].candidate.profile.row_count,
                is_fragmented: leaves[0].candidate.nodes.len() > 1,
                has_output_key: self
                    .outputs
                    .iter()
                    .any(|(_, expr)| self.block.find_atoms(expr).contains(atom)),
            });
            sub_plans.insert(AtomSet::single(atom), leaves);
        }
        let space: JoinSpace = enumerate_joins(&self.block, &summaries);
        // A subset precedes its supersets in the order of `AtomSet`.
        for (&atoms, right_inputs) in &space {
            let mut joins = Vec::new();
            for &right in right_inputs {
                self.planner.check_limits()?;
                joins.extend(self.join_sets(atoms.difference(right), right, &sub_plans));
                joins = self.prune(joins);
            }
            if atoms != self.block.get_all_atoms() {
                joins = self.eliminate_columns(joins, atoms);
            }
            sub_plans.insert(atoms, self.prune(joins));
        }
        Ok(sub_plans.remove(&self.block.get_all_atoms()).unwrap_or_default())
    }

    fn prune(&self, sub_plans: Vec<SubPlan>) -> Vec<SubPlan> {
        self.planner.prune(sub_plans, |sub_plan| &sub_plan.candidate)
    }

    fn plan_atom(&self, index: usize) -> Result<Vec<SubPlan>> {
        let (atom, atoms) = (&self.block.atoms[index], AtomSet::single(index));
        let trace = Rc::new(JoinTrace::Atom(index));
        let mut products = vec![Product::default(); self.measures.len()];
        if atom
            .dependency
            .as_ref()
            .is_some_and(|dependency| !dependency.join.kind.outputs_right_columns())
        {
            let needed = self.list_needed_columns(atoms);
            let columns =
                atom.columns.iter().filter(|(id, _)| needed.contains(id)).cloned().collect_vec();
            let columns = self.build_group_keys(columns, atoms);
            let products = Rc::new(products);
            let create_leaf =
                |candidate| SubPlan { candidate, products: products.clone(), trace: trace.clone() };
            return Ok(self
                .planner
                .plan_key_set(atom.plan, &columns)?
                .into_iter()
                .map(create_leaf)
                .collect());
        }
        let predicate = Expr::join_conjuncts(self.list_new_conditions(atoms, &[]));
        self.multiply_new_factors(&mut products, atoms, &[]);
        let products = Rc::new(products);
        let create_leaf = |input: &Rc<Candidate>| {
            let projected = self.planner.apply_project(input, atom.columns.clone());
            let candidate = self.planner.apply_filter(&projected, predicate.clone());
            SubPlan { candidate, products: products.clone(), trace: trace.clone() }
        };
        let leaves = self.planner.distribute(atom.plan)?.iter().map(create_leaf).collect();
        Ok(if self.block.atoms.len() == 1 { leaves } else { self.eliminate_columns(leaves, atoms) })
    }

    fn join_sets(
        &self,
        left_atoms: AtomSet,
        right_atoms: AtomSet,
        sub_plans: &BTreeMap<AtomSet, Vec<SubPlan>>,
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
            add_joins(planner.join_at_left(&join, &left.candidate, &right.candidate), left, right);
            if let Some(swapped_join) = &swapped_join {
                add_joins(
                    planner.join_at_left(swapped_join, &right.candidate, &left.candidate),
                    right,
                    left,
                );
            }
            add_joins(
                planner.join_elsewhere(&join, &left.candidate, &right.candidate),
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
        self.planner.append_representation_keys(columns, |id| distinguished.contains(&id))
    }

    fn eliminate_columns(&self, sub_plans: Vec<SubPlan>, atoms: AtomSet) -> Vec<SubPlan> {
        let needed = self.list_needed_columns(atoms);
        let eliminate = |sub_plan: SubPlan| {
            let mut fields = sub_plan.candidate.profile.list_fields();
            if self.should_aggregate(&sub_plan, atoms, &needed) {
                fields.retain(|field| needed.contains(&field.id));
                return self.aggregate_sub_plan(sub_plan, atoms, fields);
            }
            let exprs = sub_plan
                .products
                .iter()
                .flat_map(|product| product.filters.iter().chain(&product.values));
            let product_columns: BTreeSet<_> = exprs.flat_map(Expr::get_columns).collect();
            fields
                .retain(|field| needed.contains(&field.id) || product_columns.contains(&field.id));
            SubPlan {
                candidate: self.planner.select_fields(&sub_plan.candidate, fields),
                ..sub_plan
            }
        };
        sub_plans.into_iter().map(eliminate).collect()
    }

    fn should_aggregate(
        &self,
        sub_plan: &SubPlan,
        atoms: AtomSet,
        keys: &BTreeSet<ColumnId>,
    ) -> bool {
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

        let reduces_rows = match self.planner.options.perturbation_seed {
            Some(seed) => !crate::candidate::compute_hash((seed, atoms)).is_multiple_of(4),
            None => !sub_plan.candidate.profile.is_nearly_unique(keys, atoms.len() == 1),
        };
        self.is_aggregated
            && self.planner.options.eager_aggregation
            && self
                .block
                .get_dependency(atoms)
                .is_none_or(|dependency| dependency.join.kind == JoinKind::Left)
            && !would_scale_interval
            && reduces_rows
    }

    fn aggregate_sub_plan(&self, sub_plan: SubPlan, atoms: AtomSet, keys: Vec<Field>) -> SubPlan {
        let mut call_list = CallList::new(self.planner);
        let products = Rc::new(self.sum_products(&sub_plan, atoms, &mut call_list));
        // Without keys, a node with no input rows would still output one.
        let row_count = keys.is_empty().then(|| call_list.add_call(AggregateCall::count_rows()));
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
