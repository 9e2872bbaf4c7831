//! The cost of building a holder index or of filling lookup slices, which later queries do not pay.

use crate::alternative::PlanAlternative;
use crate::context::Setup;
use crate::planner::Planner;

impl Planner<'_> {
    /// Returns this query's share of `setup`.
    pub fn charge_setup(&self, setup: &Setup) -> f64 {
        if setup.seconds > 0.0 {
            self.search.has_priced_setup.set(true);
        }
        let share = self.context.statistics.get_setup_share() / setup.filled_share.unwrap_or(1.0);
        setup.seconds * share.min(1.0)
    }
}

/// Appends the setups of `alternative` and its inputs that are not yet in `setups`.
pub fn collect_setups(alternative: &PlanAlternative, setups: &mut Vec<Setup>) {
    let is_new = |setup: &Setup| setups.iter().all(|other| other.name != setup.name);
    setups.extend(alternative.setup.filter(is_new));
    alternative.inputs.iter().for_each(|input| collect_setups(input, setups));
}
