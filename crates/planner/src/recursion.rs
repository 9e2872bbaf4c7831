//! Plans recursive queries in three ways: on the coordinator over gathered tables, with one round
//! trip from the coordinator in each iteration, or between the holders of the step's join keys.

use std::collections::BTreeMap;
use std::rc::Rc;

use cutwise_algebra::{Plan, Recursive, RelationId, pass_fields};
use cutwise_types::Result;

use crate::block_search::PartialAggregate;
use crate::candidate::{Candidate, Candidates, Planner, compute_hash};
use crate::cost::Cost;
use crate::profile::{Origin, Profile};

/// The assumed number of iterations.
const ITERATION_COUNT: f64 = 12.0;

impl Planner<'_> {
    pub fn plan_recursive(&self, recursive: &Recursive) -> Result<Candidates> {
        let base = self.gather_cheapest(&self.distribute(&recursive.base)?)?;
        let mut candidates = vec![self.iterate_on_coordinator(recursive, &base)?];
        if self.options.placement_search {
            candidates.push(self.iterate_step(recursive, &recursive.step, &base)?);
            candidates.extend(self.iterate_between_holders(recursive, &base)?);
        }
        Ok(candidates)
    }

    /// Gathers the inputs that do not depend on the recursion once.
    fn iterate_on_coordinator(
        &self,
        recursive: &Recursive,
        base: &Rc<Candidate>,
    ) -> Result<Rc<Candidate>> {
        let mut invariants = Vec::new();
        let step = self.hoist_invariants(
            recursive.step.clone(),
            &mut vec![recursive.id],
            &mut invariants,
        )?;
        let depth = self.relations.borrow().len();
        // Only the first iteration waits for the invariants.
        let remove_cost = |(id, value): &(RelationId, Rc<Candidate>)| {
            (*id, Rc::new(Candidate { cost: Cost::default(), ..Candidate::clone(value) }))
        };
        self.relations.borrow_mut().extend(invariants.iter().map(remove_cost));
        let result = self.iterate_step(recursive, &step, base);
        self.relations.borrow_mut().truncate(depth);
        Ok(invariants.iter().fold(result?, |body, (id, value)| self.create_let(*id, value, &body)))
    }

    /// Replaces each largest subtree that references none of `varying_ids` by a reference.
    fn hoist_invariants(
        &self,
        plan: Plan,
        varying_ids: &mut Vec<RelationId>,
        invariants: &mut Vec<(RelationId, Rc<Candidate>)>,
    ) -> Result<Plan> {
        if plan.contains_operator(
            &|plan| matches!(plan, Plan::Reference { id, .. } if varying_ids.contains(id)),
        ) {
            match &plan {
                Plan::Let { id, .. } => varying_ids.push(*id),
                Plan::Recursive(nested) => varying_ids.push(nested.id),
                _ => {}
            }
            return plan
                .try_map_children(|child| self.hoist_invariants(child, varying_ids, invariants));
        }
        let id = RelationId(self.allocate_index());
        invariants.push((id, self.gather_cheapest(&self.distribute(&plan)?)?));
        Ok(Plan::Reference { id, fields: plan.get_fields() })
    }

    /// Runs the cheapest plan of `step`, with its exchanges, in every iteration.
    fn iterate_step(
        &self,
        recursive: &Recursive,
        step: &Plan,
        base: &Rc<Candidate>,
    ) -> Result<Rc<Candidate>> {
        let step = self.gather_cheapest(&self.plan_step(recursive, step, base)?)?;
        Ok(self.create_recursive(recursive, base, step))
    }

    /// Plans one iteration over new rows that are placed as `base` is.
    fn plan_step(
        &self,
        recursive: &Recursive,
        step: &Plan,
        base: &Candidate,
    ) -> Result<Candidates> {
        let mut new_rows = base.clone();
        new_rows.profile.known_row_count = 0.0;
        new_rows.lineage = compute_hash(base.lineage);
        self.distribute_with_relation(step, recursive.id, &Rc::new(new_rows))
    }

    /// Unrolls the first iteration, which leaves each row on the node of the stored row that it came
    /// from. A step that preserves this can send the rows straight to the next holders.
    fn iterate_between_holders(
        &self,
        recursive: &Recursive,
        base: &Rc<Candidate>,
    ) -> Result<Candidates> {
        let base_rows = self.create_reference(recursive.id, base, base.profile.list_fields());
        let mut candidates = Vec::new();
        for mut first_rows in self.distribute_with_relation(&recursive.step, recursive.id, base)? {
            if first_rows.nodes.len() == 1 {
                continue;
            }
            Rc::make_mut(&mut first_rows).profile.partition_keys = None;
            let steps = self.plan_step(recursive, &recursive.step, &first_rows)?;
            let Some(step) = steps.into_iter().find(|step| preserves_origins(&first_rows, step))
            else {
                continue;
            };
            let later_rows = self.create_recursive(recursive, &first_rows, step);
            let all_rows =
                self.create_union(vec![base_rows.clone(), later_rows], &recursive.fields);
            let all_rows = self.create_let(recursive.id, base, &all_rows);
            if recursive.is_distinct {
                let results = pass_fields(recursive.fields.clone());
                let candidate = self.aggregate_partially(&all_rows, results.clone(), Vec::new());
                candidates.extend(self.merge_groups(&PartialAggregate { candidate, results }));
            } else {
                candidates.push(all_rows);
            }
        }
        Ok(candidates)
    }

    fn create_recursive(
        &self,
        recursive: &Recursive,
        base: &Rc<Candidate>,
        step: Rc<Candidate>,
    ) -> Rc<Candidate> {
        let mut profile =
            Profile::guess(&recursive.fields, base.profile.row_count * ITERATION_COUNT);
        profile.redistribute(base.profile.node_count);
        let latency_seconds = (step.cost.latency_seconds - base.cost.latency_seconds).max(0.0);
        let cost = base.cost.add_repeated(Cost { latency_seconds, ..step.cost }, ITERATION_COUNT);
        let operator = Recursive {
            base: Plan::default(),
            step: Plan::default(),
            fields: recursive.fields.clone(),
            ..*recursive
        };
        let candidate = self.create_candidate(
            Plan::Recursive(Box::new(operator)),
            vec![base.clone(), step],
            base.nodes.clone(),
            profile,
        );
        self.finish_candidate(Candidate { cost, ..candidate })
    }
}

/// Whether every origin that the step assumed of its `input` also holds for its `output`.
fn preserves_origins(input: &Candidate, output: &Candidate) -> bool {
    let mut scan_indexes = BTreeMap::new();
    let mut columns = input.profile.columns.iter().zip(&output.profile.columns);
    input.nodes == output.nodes
        && columns.all(|(assumed, actual)| match (&assumed.origin, &actual.origin) {
            (
                Origin::Stored { scan_index, table, key },
                Origin::Stored { scan_index: actual_index, table: actual_table, key: actual_key },
            ) => {
                (table, key) == (actual_table, actual_key)
                    && *scan_indexes.entry(scan_index).or_insert(actual_index) == actual_index
            }
            (assumed, actual) => *assumed == Origin::Unknown || assumed == actual,
        })
}
