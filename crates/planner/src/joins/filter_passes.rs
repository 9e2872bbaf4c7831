//! Passes key filters between the atoms of a block before any of them is joined.
//!
//! This is Yannakakis's semijoin reduction along a join tree that is rooted at the filtered atom.
//! Every pass costs hops and bytes, so each is optional: an atom gets several variants, from the
//! cheapest to the smallest, and the search for joins chooses among them.

use std::collections::BTreeMap;
use std::rc::Rc;

use cutwise_algebra::{JoinKey, JoinKind, Plan, RelationId};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::Result;
use itertools::Itertools;

use crate::alternative::{PlanAlternative, PlanAlternatives};
use crate::hypergraph::{AtomSet, Hypergraph, JoinTree};
use crate::joins::block::{Block, is_join_tree};
use crate::output::simplify::find_definition;
use crate::strategies::key_filter::{apply_key_filter, is_selective, prepare_semijoin};

/// The variants of an atom are the best if its unfiltered rows cause these shares of the cost of
/// the best plan so far.
const BENEFIT_SHARES: [f64; 4] = [0.0, 0.03, 0.3, 3.0];

/// Plans the rows of an atom from a replacement for its plan.
pub type AtomPlanner<'a> = &'a dyn Fn(usize, &Plan) -> Result<PlanAlternatives>;

pub struct FilterPasses<'a> {
    block: &'a Block<'a>,
    /// The unfiltered rows of each atom, shared.
    atom_rows: &'a [PlanAlternatives],
    plan_atom: AtomPlanner<'a>,
    /// The block's variables, with the keys of its dependent atoms.
    classes: Vec<Vec<Field>>,
    /// The variants of an atom, by the atoms that may filter it.
    variants: BTreeMap<(usize, AtomSet), PlanAlternatives>,
}

impl<'a> FilterPasses<'a> {
    pub fn new(
        block: &'a Block<'a>,
        atom_rows: &'a [PlanAlternatives],
        plan_atom: AtomPlanner<'a>,
    ) -> Self {
        let mut classes = block.variables.clone();
        for key in block.iterate_dependent_keys().filter(|key| !key.nulls_equal) {
            if let (Expr::Column(left), Expr::Column(right)) = (&key.left, &key.right)
                && block.atoms[block.get_atom(left.id)].dependency.is_none()
            {
                match classes.iter_mut().find(|class| class.contains(left)) {
                    Some(class) => class.push(right.clone()),
                    None => classes.push(vec![left.clone(), right.clone()]),
                }
            }
        }
        Self { block, atom_rows, plan_atom, classes, variants: BTreeMap::new() }
    }

    /// Lists subsets of the rows of `atom` that have every row that affects the block's result.
    pub fn list_variants(&mut self, atom: usize) -> Result<PlanAlternatives> {
        let block = self.block;
        // Each row of the result has a match in these atoms.
        let required_atoms = block.atoms.iter().positions(|atom| {
            atom.dependency.as_ref().is_none_or(|dependency| dependency.join.kind == JoinKind::Semi)
        });
        let hypergraph = Hypergraph {
            atoms: required_atoms.chain([atom]).collect(),
            variables: self.classes.iter().map(|class| block.list_atoms(class)).collect(),
            weights: block.weigh_variables(&self.classes, self.atom_rows),
            conditions: Vec::new(),
        };
        self.filter_by_subtree(&hypergraph.build_join_tree(atom), atom)
    }

    fn filter_by_subtree(&mut self, tree: &JoinTree, atom: usize) -> Result<PlanAlternatives> {
        let planner = self.block.planner;
        let subtree = (atom, tree.collect_subtree(atom));
        if let Some(variants) = self.variants.get(&subtree) {
            return Ok(variants.clone());
        }
        let rows = self.atom_rows[atom][0].clone();
        let mut passes = Vec::new();
        for child in tree.iterate_children(atom) {
            let keys = self.list_keys(atom, child);
            if !keys.is_empty() && planner.has_search_budget() {
                let sources = self.filter_by_subtree(tree, child)?;
                let get_share = |source: &Rc<PlanAlternative>| {
                    let key_match = rows.profile.match_keys(&source.profile, &keys, JoinKind::Semi);
                    key_match.get_matched_share(0)
                };
                passes.push((sources.iter().map(get_share).fold(1.0, f64::min), keys, sources));
            }
        }
        // The most selective filter runs first.
        passes.sort_by(|left, right| left.0.total_cmp(&right.0));
        let mut variants = vec![rows.clone()];
        for (_, keys, sources) in passes {
            planner.check_limits()?;
            let pairs = variants.iter().cartesian_product(&sources);
            let filtered = pairs
                .flat_map(|(target, source)| apply_key_filter(planner, target, source, &keys))
                .collect_vec();
            variants.extend(filtered);
            for source in
                sources.iter().filter(|source| is_selective(planner, &rows, source, &keys))
            {
                variants.extend(self.filter_subquery(atom, source, &keys)?);
            }
            variants = self.select_variants(variants, &rows);
        }
        let share = |variant: Rc<PlanAlternative>| match Rc::ptr_eq(&variant, &rows) {
            true => variant,
            false => planner.share_rows(&variant),
        };
        let variants: PlanAlternatives = variants.into_iter().map(share).collect();
        self.variants.insert(subtree, variants.clone());
        Ok(variants)
    }

    fn list_keys(&self, target: usize, source: usize) -> Vec<JoinKey> {
        let create_key = |class: &Vec<Field>| {
            let [left, right] = [target, source]
                .map(|atom| class.iter().find(|field| self.block.get_atom(field.id) == atom));
            Some(JoinKey { left: left?.to_expr(), right: right?.to_expr(), nulls_equal: false })
        };
        self.classes.iter().filter_map(create_key).collect()
    }

    fn select_variants(
        &self,
        mut variants: PlanAlternatives,
        unfiltered: &Rc<PlanAlternative>,
    ) -> PlanAlternatives {
        let planner = self.block.planner;
        variants.retain(|variant| {
            Rc::ptr_eq(variant, unfiltered) || planner.may_improve(&variant.cost, &[variant])
        });
        let row_seconds = planner.get_best_score() / unfiltered.profile.row_count;
        let find_best = |share: f64| {
            let get_score = |variant: &PlanAlternative| {
                variant.cost.get_score() + share * row_seconds * variant.profile.row_count
            };
            (variants.iter())
                .position_min_by(|left, right| get_score(left).total_cmp(&get_score(right)))
        };
        let indexes = BENEFIT_SHARES.into_iter().filter_map(find_best).dedup();
        indexes.map(|index| variants[index].clone()).collect()
    }

    /// Plans `atom` again, with the keys of `source` applied below its own aggregates and joins.
    fn filter_subquery(
        &self,
        atom: usize,
        source: &Rc<PlanAlternative>,
        keys: &[JoinKey],
    ) -> Result<PlanAlternatives> {
        let (planner, plan) = (self.block.planner, self.block.atoms[atom].plan);
        if !benefits_from_pushdown(plan) || has_limit(plan) || !planner.has_search_budget() {
            return Ok(Vec::new());
        }
        let translate_key = |key: &JoinKey| {
            let left = find_definition(&self.block.atoms[atom].columns, key.left.as_column()?)?;
            Some(JoinKey { left, ..key.clone() }).filter(|key| !key.left.can_fail())
        };
        let keys = keys.iter().filter_map(translate_key).collect();
        let (semijoin, key_set) = prepare_semijoin(planner, keys, source);
        let id = RelationId(planner.names.allocate_index());
        let reference = Plan::Reference { id, fields: key_set.profile.list_fields() };
        let Some(filtered) = push_semijoin(plan, &semijoin.keys, &reference) else {
            return Ok(Vec::new());
        };
        let key_set = planner.create_shared_value(&key_set);
        let mut variants =
            planner.names.bind_relations([(id, key_set)], || (self.plan_atom)(atom, &filtered))?;
        let unfiltered = &self.atom_rows[atom][0];
        for variant in variants.iter_mut().map(Rc::make_mut) {
            let share = (variant.count_combined_rows() / unfiltered.count_combined_rows()).min(1.0);
            let reductions = &mut variant.profile.reductions;
            *reductions = reductions.add_filter(&source.profile.reductions, share);
            variant.lineage = unfiltered.lineage;
        }
        Ok(variants)
    }
}

/// Whether two evaluations of `plan` may select different rows.
pub fn has_limit(plan: &Plan) -> bool {
    plan.contains_operator(&|plan| {
        matches!(plan, Plan::Sort { limit: Some(_), .. } | Plan::Sort { offset: 1.., .. })
    })
}

fn benefits_from_pushdown(plan: &Plan) -> bool {
    match plan {
        Plan::Filter { input, .. } | Plan::Project { input, .. } => benefits_from_pushdown(input),
        Plan::Aggregate(_) | Plan::Window(_) | Plan::UnionAll { .. } => true,
        _ => is_join_tree(plan, false),
    }
}

/// Returns a subset of `plan` with all rows that match `key_set`, or `None` if no key can be tested
/// below the root. A semijoin that reaches a join tree becomes an atom of that block.
fn push_semijoin(plan: &Plan, keys: &[JoinKey], key_set: &Plan) -> Option<Plan> {
    let apply_semijoin =
        |plan: &Plan, keys| plan.clone().join(JoinKind::Semi, key_set.clone(), keys, None);
    if is_join_tree(plan, false) {
        return Some(apply_semijoin(plan, keys.to_vec()));
    }
    let translate_key = |input: &Plan, key: &JoinKey| {
        let id = key.left.as_column()?;
        let left = translate_column(plan, input, id).filter(|expr| !expr.can_fail())?;
        Some(JoinKey { left, ..key.clone() })
    };
    let push_into_input = |input: Plan| {
        let keys = keys.iter().filter_map(|key| translate_key(&input, key)).collect_vec();
        if keys.is_empty() {
            return Err(());
        }
        match (push_semijoin(&input, &keys, key_set), plan) {
            (Some(pushed), _) => Ok(pushed),
            (None, Plan::Filter { .. } | Plan::Project { .. }) => Err(()),
            (None, _) => Ok(apply_semijoin(&input, keys)),
        }
    };
    plan.list_children().first()?;
    plan.clone().try_map_children(push_into_input).ok()
}

/// Expresses the output column `id` of `plan` over `input`, if a filter on it commutes with `plan`.
fn translate_column(plan: &Plan, input: &Plan, id: ColumnId) -> Option<Expr> {
    match plan {
        Plan::Project { columns, .. } => find_definition(columns, id),
        Plan::Aggregate(aggregate) => find_definition(&aggregate.group_by, id),
        Plan::Window(window) => {
            window.partition_by.iter().find(|key| key.as_column() == Some(id)).cloned()
        }
        Plan::Filter { .. } | Plan::UnionAll { .. } => {
            let position = plan.get_column_ids().into_iter().position(|own| own == id)?;
            Some(input.get_fields()[position].to_expr())
        }
        _ => None,
    }
}
