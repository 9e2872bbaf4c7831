//! Plans each atom of a block by itself.

use std::collections::BTreeSet;
use std::rc::Rc;

use cutwise_algebra::{JoinKey, Plan};
use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_types::Result;
use itertools::Itertools;

use super::{BlockSearch, SubPlan, list_product_columns, plan_key_set, plan_witness};
use crate::alternative::{PlanAlternative, PlanAlternatives};
use crate::estimation::reduction::Reductions;
use crate::hypergraph::AtomSet;
use crate::joins::filter_passes::has_limit;
use crate::joins::measure::Product;
use crate::output::explain::JoinTrace;
use crate::planner::Planner;
use crate::strategies::key_filter::MAX_MATCHED_SHARE;
use crate::strategies::outer_join::relocate_rows;

impl BlockSearch<'_> {
    /// Moves the `variants` of `atom` to their matches in dependent atoms, before any other join
    /// multiplies their rows.
    pub(super) fn relocate_atom(
        &self,
        atom: usize,
        variants: &[Rc<PlanAlternative>],
        atom_rows: &[PlanAlternatives],
    ) -> PlanAlternatives {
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

    /// Plans the rows of atom `index` from `plan`, which is its own plan or a subset of that.
    pub(super) fn plan_atom_rows(&self, index: usize, plan: &Plan) -> Result<PlanAlternatives> {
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
                keys => {
                    let mut key_sets = plan_key_set(planner, plan, &keys)?;
                    let has_residual = atom
                        .dependency
                        .as_ref()
                        .is_some_and(|dependency| dependency.join.residual.is_some());
                    key_sets
                        .extend(skip_deduplication(planner, &key_sets[0]).filter(|_| has_residual));
                    key_sets
                }
            }
        } else {
            needed.extend(list_product_columns(&self.build_atom_products(atoms)));
            let predicate = Expr::join_conjuncts(self.list_new_conditions(atoms, &[]));
            let select_rows = |input: &Rc<PlanAlternative>| {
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
        for alternative in &mut rows {
            Rc::make_mut(alternative).profile.reductions = Reductions::for_atom(index);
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
    fn list_null_tests(&self, rows: &PlanAlternative) -> Vec<Expr> {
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

    pub(super) fn create_leaves(&self, index: usize, variants: PlanAlternatives) -> Vec<SubPlan> {
        let atoms = AtomSet::single(index);
        let (products, trace) =
            (Rc::new(self.build_atom_products(atoms)), Rc::new(JoinTrace::Atom(index)));
        let create_leaf =
            |alternative| SubPlan { alternative, products: products.clone(), trace: trace.clone() };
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

    pub(super) fn select_columns(
        &self,
        input: &Rc<PlanAlternative>,
        ids: &BTreeSet<ColumnId>,
    ) -> Rc<PlanAlternative> {
        let mut fields = input.profile.list_fields();
        fields.retain(|field| ids.contains(&field.id));
        self.planner.select_fields(input, fields)
    }
}

/// Returns the rows that `key_set` is computed from, if they are many and hardly repeat a time.
fn skip_deduplication(planner: &Planner, key_set: &PlanAlternative) -> Option<Rc<PlanAlternative>> {
    const MIN_ROW_COUNT: f64 = 250_000.0;
    let (Plan::Aggregate(aggregate), [rows]) = (&key_set.operator, &key_set.inputs[..]) else {
        return None;
    };
    let is_useless = aggregate.group_by.iter().any(|(_, key)| key.get_type().is_datetime())
        && 2.0 * key_set.profile.row_count > rows.profile.row_count
        && rows.profile.get_largest_row_count() >= MIN_ROW_COUNT;
    (is_useless || planner.policy.tries_all_strategies())
        .then(|| planner.apply_project(rows, aggregate.group_by.clone()))
}
