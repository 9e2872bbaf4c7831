//! Plans recursive queries. The coordinator holds each iteration's new rows.

use std::rc::Rc;

use cutwise_algebra::{Plan, Recursive, RelationId};
use cutwise_types::Result;

use crate::candidate::{Candidate, Candidates, Planner};
use crate::profile::Profile;

/// The assumed number of iterations.
const ITERATION_COUNT: f64 = 12.0;

impl Planner<'_> {
    pub fn plan_recursive(&self, recursive: &Recursive) -> Result<Candidates> {
        let base = self.gather_cheapest(&self.distribute(&recursive.base)?)?;
        let mut candidates = vec![self.iterate_on_coordinator(recursive, &base)?];
        if self.options.placement_search {
            candidates.push(self.iterate_step(recursive, &recursive.step, &base)?);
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
        self.relations.borrow_mut().extend(invariants.iter().cloned());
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
        let mut profile = Profile::union(&[&base.profile], &recursive.fields, 1.0);
        profile.known_row_count = 0.0;
        let nodes = self.coordinator_nodes.clone();
        let new_rows =
            Rc::new(self.create_candidate(Plan::default(), Vec::new(), nodes.clone(), profile));
        let step =
            self.gather_cheapest(&self.distribute_with_relation(step, recursive.id, &new_rows)?)?;
        let profile = Profile::guess(&recursive.fields, base.profile.row_count * ITERATION_COUNT);
        let cost = base.cost.add_repeated(step.cost, ITERATION_COUNT);
        let operator = Recursive {
            base: Plan::default(),
            step: Plan::default(),
            fields: recursive.fields.clone(),
            ..*recursive
        };
        let candidate = self.create_candidate(
            Plan::Recursive(Box::new(operator)),
            vec![base.clone(), step],
            nodes,
            profile,
        );
        Ok(self.finish_candidate(Candidate { cost, ..candidate }))
    }
}
