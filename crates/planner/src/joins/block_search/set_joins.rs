//! Joins the sub-plans of two sets of atoms.

use std::rc::Rc;

use cutwise_algebra::{Join, JoinKey, JoinKind};
use cutwise_expression::{Expr, Field, Function};
use itertools::{Itertools, izip};

use super::{BlockSearch, SubPlan, SubPlans};
use crate::alternative::PlanAlternatives;
use crate::hypergraph::AtomSet;
use crate::joins::measure::{Product, coalesce_count};
use crate::output::explain::JoinTrace;
use crate::sharing::join_input_costs;
use crate::strategies::join_placement::{create_join, join_at_left, join_elsewhere, swap_sides};
use crate::strategies::nearest_rows::{is_repeatable_history, keep_nearest_rows};

impl BlockSearch<'_> {
    /// With `needs_join`, returns a join even if it cannot improve the best plan.
    pub(super) fn join_sets(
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
        let pairs = sub_plans[&left_atoms].iter().cartesian_product(&sub_plans[&right_atoms]);
        let reduced_pairs =
            self.reduce_histories(&join, &predicate, [left_atoms, right_atoms], sub_plans);
        for (left, right) in pairs.chain(reduced_pairs.iter().map(|[left, right]| (left, right))) {
            let (cost, _) =
                join_input_costs(&[left.alternative.clone(), right.alternative.clone()]);
            if !(planner.may_improve(&cost, &[&left.alternative, &right.alternative])
                || needs_join && joins.is_empty())
            {
                continue;
            }
            let products =
                Rc::new(self.multiply_products((left, left_atoms), (right, right_atoms)));
            let mut add_joins =
                |alternatives: PlanAlternatives, parent: &SubPlan, child: &SubPlan| {
                    joins.extend(alternatives.iter().map(|alternative| SubPlan {
                        alternative: planner.apply_filter(alternative, predicate.clone()),
                        products: products.clone(),
                        trace: Rc::new(JoinTrace::Join(
                            parent.trace.clone(),
                            child.trace.clone(),
                            alternative.nodes.clone(),
                        )),
                    }));
                };
            add_joins(
                join_at_left(planner, &join, &left.alternative, &right.alternative),
                left,
                right,
            );
            if let Some(swapped_join) = &swapped_join {
                add_joins(
                    join_at_left(planner, swapped_join, &right.alternative, &left.alternative),
                    right,
                    left,
                );
            }
            add_joins(
                join_elsewhere(planner, &join, &left.alternative, &right.alternative),
                left,
                right,
            );
        }
        joins
    }

    /// Lists further inputs for `join` if it is an as-of join, which `predicate` filters.
    fn reduce_histories(
        &self,
        join: &Join,
        predicate: &Expr,
        atoms: [AtomSet; 2],
        sub_plans: &SubPlans,
    ) -> Vec<[SubPlan; 2]> {
        let (planner, mut pairs) = (self.planner, Vec::new());
        if join.residual.is_none()
            || !planner.options.semijoin_reduction
            || !planner.has_search_budget()
        {
            return pairs;
        }
        let all_atoms = atoms[0].union(atoms[1]);
        let is_needed = |id| {
            let factors = self.measures.iter().flat_map(|measure| &measure.factors);
            let mut exprs = factors.map(|factor| &factor.expr).chain([predicate]);
            exprs.any(|expr| expr.get_columns().contains(&id))
                || self.list_needed_columns(all_atoms).contains(&id)
        };
        for side in (0..2).filter(|&side| side == 1 || join.kind == JoinKind::Inner) {
            let plan = atoms[side].get_only_atom().map(|atom| self.block.atoms[atom].plan);
            let probes = sub_plans[&atoms[1 - side]].first();
            let Some(probes) = probes.filter(|_| plan.is_some_and(is_repeatable_history)) else {
                continue;
            };
            let join = &if side == 1 { join.clone() } else { swap_sides(join) };
            for history in &sub_plans[&atoms[side]] {
                let Some((shared_probes, replacements)) = keep_nearest_rows(
                    planner,
                    join,
                    &probes.alternative,
                    &history.alternative,
                    &is_needed,
                ) else {
                    continue;
                };
                pairs.extend(replacements.into_iter().map(|alternative| {
                    let probes = SubPlan { alternative: shared_probes.clone(), ..probes.clone() };
                    let mut pair = [probes, SubPlan { alternative, ..history.clone() }];
                    pair.rotate_left(1 - side);
                    pair
                }));
            }
        }
        pairs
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
}
