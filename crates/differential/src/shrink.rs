//! Reduces a scenario while its last step still differs in the same way.

use crate::{Difference, Postgres, Scenario, run_scenario};

const MAX_TRIAL_COUNT: usize = 1500;

struct Shrinker<'a> {
    scenario: Scenario,
    difference: Difference,
    oracle: &'a mut Postgres,
    trial_count: usize,
}

pub fn shrink_difference(
    scenario: &Scenario,
    difference: Difference,
    oracle: &mut Postgres,
) -> (Scenario, Difference) {
    let mut scenario = scenario.clone();
    scenario.steps.truncate(difference.step_index + 1);
    let mut shrinker = Shrinker { scenario, difference, oracle, trial_count: 0 };
    shrinker.try_edit(|scenario| {
        let last_step = scenario.steps.pop();
        scenario.steps.retain(|step| step.query.is_none());
        scenario.steps.extend(last_step);
    });
    shrinker.remove_steps();
    while shrinker.simplify_query() {}
    shrinker.try_edit(|scenario| {
        scenario.steps = scenario.steps.iter().flat_map(|step| step.split_rows()).collect()
    });
    shrinker.remove_steps();
    (shrinker.scenario, shrinker.difference)
}

impl Shrinker<'_> {
    /// Keeps the edit, and returns `true`, if the difference remains.
    fn try_edit(&mut self, edit: impl FnOnce(&mut Scenario)) -> bool {
        self.trial_count += 1;
        if self.trial_count > MAX_TRIAL_COUNT {
            return false;
        }
        let mut candidate = self.scenario.clone();
        edit(&mut candidate);
        let difference = run_scenario(&candidate, self.oracle).1.pop().filter(|difference| {
            difference.step_index + 1 == candidate.steps.len()
                && difference.get_error_state() == self.difference.get_error_state()
        });
        let Some(difference) = difference else { return false };
        (self.scenario, self.difference) = (candidate, difference);
        true
    }

    /// Removes ranges of steps, halving their length down to one.
    fn remove_steps(&mut self) {
        let mut length = self.scenario.steps.len().div_ceil(2);
        while length > 0 {
            let mut end = self.scenario.steps.len() - 1;
            while let Some(start) = end.checked_sub(length) {
                self.try_edit(|scenario| drop(scenario.steps.drain(start..end)));
                end = start;
            }
            length /= 2;
        }
    }

    /// Makes each part of the last query the simplest of its kind. Returns whether any edit held.
    fn simplify_query(&mut self) -> bool {
        let mut has_changed = false;
        for part_index in 0.. {
            let Some(step) = self.scenario.simplify_last_query(part_index) else { break };
            let last_index = self.scenario.steps.len() - 1;
            if step.sql.len() < self.scenario.steps[last_index].sql.len() {
                has_changed |= self.try_edit(|scenario| scenario.steps[last_index] = step);
            }
        }
        has_changed
    }
}
