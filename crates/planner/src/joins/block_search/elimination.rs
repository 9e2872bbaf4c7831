//! Drops or sums out the columns that no later operator reads.

use std::collections::BTreeSet;
use std::rc::Rc;

use cutwise_algebra::{AggregateCall, JoinKind, Plan, RangeCondition, pass_fields};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::DataType;
use itertools::Itertools;

use super::{BlockSearch, SubPlan, list_product_columns};
use crate::alternative::PlanAlternative;
use crate::hypergraph::AtomSet;
use crate::joins::equal_values::{append_representation_keys, find_distinguished_columns};
use crate::joins::measure::{CallList, Measure, Product, create_positive_test};

/// A node aggregates this many rows in a few milliseconds.
const MAX_SMALL_ROW_COUNT: f64 = 100_000.0;
/// A nearly unique key is not grouped unless a random row has more rows with its value.
const MAX_EQUAL_ROW_COUNT: f64 = 16.0;

impl BlockSearch<'_> {
    /// Lists the columns that the operators above the join of `atoms` read, besides its products.
    pub(super) fn list_needed_columns(&self, atoms: AtomSet) -> BTreeSet<ColumnId> {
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
    pub(super) fn build_group_keys(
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
    pub(super) fn eliminate_columns(
        &self,
        sub_plans: Vec<SubPlan>,
        atoms: AtomSet,
    ) -> Vec<SubPlan> {
        let needed = self.list_needed_columns(atoms);
        let mut results = Vec::new();
        for mut sub_plan in sub_plans {
            self.rename_partition_keys(&mut sub_plan.alternative, atoms);
            let mut keys = sub_plan.alternative.profile.list_fields();
            keys.retain(|field| needed.contains(&field.id));
            let extremum = self.extract_extremum(&sub_plan, atoms, &mut keys);
            let should_aggregate = self.decide_aggregation(&sub_plan, atoms, &keys);
            if should_aggregate != Some(true) {
                let columns = needed
                    .iter()
                    .copied()
                    .chain(list_product_columns(&sub_plan.products))
                    .collect();
                let alternative = self.select_columns(&sub_plan.alternative, &columns);
                results.push(SubPlan { alternative, ..sub_plan.clone() });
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
    fn rename_partition_keys(&self, alternative: &mut Rc<PlanAlternative>, atoms: AtomSet) {
        let profile = &alternative.profile;
        let rename_key = |id: &ColumnId| {
            (self.block.variables.iter())
                .find(|fields| fields.iter().any(|field| field.id == *id))
                .and_then(|fields| profile.find_column(self.find_first_column(fields, atoms)?.id))
                .map_or(*id, |column| column.field.id)
        };
        let keys = profile.partition_keys.as_ref().map(|ids| ids.iter().map(rename_key).collect());
        if keys != profile.partition_keys {
            Rc::make_mut(alternative).profile.partition_keys = keys;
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
        let profile = &sub_plan.alternative.profile;
        let keys = profile.profile_keys(&keys.iter().map(Field::to_expr).collect_vec());
        // One frequent value among unique ones would make a later join quadratic. The search would prune
        // that aggregate, because it removes few rows.
        let has_frequent_value = |skew: f64| skew * profile.row_count > MAX_EQUAL_ROW_COUNT;
        let mut unique_keys = keys.iter().filter(|key| key.estimate.is_nearly_unique).peekable();
        if unique_keys.peek().is_some() {
            return Some(
                unique_keys.all(|key| has_frequent_value(key.estimate.get_significant_skew())),
            );
        }
        // A missing aggregate can make a later join explode, whereas a small one costs little.
        let is_small = profile.get_largest_row_count() <= MAX_SMALL_ROW_COUNT;
        let reduces_rows = 2.0 * profile.count_tuples(&keys).total <= profile.row_count;
        // The rows of one large table hardly repeat a time together with their other keys.
        let is_time_series =
            atoms.len() == 1 && keys.iter().any(|key| key.field.data_type.is_datetime());
        if planner.options.is_conservative && (is_small || reduces_rows || !is_time_series) {
            return Some(true);
        }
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
        let mut alternative = self.planner.aggregate_partially(
            &sub_plan.alternative,
            self.build_group_keys(pass_fields(keys), atoms),
            call_list.calls,
        );
        if let Plan::Aggregate(aggregate) = &mut Rc::make_mut(&mut alternative).operator {
            aggregate.is_optional = true;
        }
        if let Some(row_count) = row_count {
            let filter = Plan::default().filter(create_positive_test(row_count));
            let (profile, combine) = (alternative.profile.clone(), alternative.combine.clone());
            alternative = Rc::new(PlanAlternative {
                profile,
                combine,
                ..self.planner.derive_alternative(filter, &alternative)
            });
        }
        SubPlan { alternative, products, ..sub_plan }
    }

    pub(super) fn sum_products(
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
}
