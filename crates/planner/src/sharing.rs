//! Lets several operators read the rows of one alternative.
//!
//! During the search, a *shared value* is a `Reference` that has the value as its input, so that
//! alternatives form a directed acyclic graph. A plan pays for each shared value once. In the chosen
//! plan, a value with one reader is inlined, and any other is bound by a `Let`.

use std::collections::BTreeMap;
use std::rc::Rc;

use cutwise_algebra::{Plan, RelationId};

use crate::alternative::PlanAlternative;
use crate::cost::Cost;
use crate::cost::cpu::estimate_output_seconds;
use crate::planner::Planner;

/// A pipeline whose rows take more than this share of a node's memory runs again for each reader.
const MAX_MEMORY_SHARE: f64 = 0.02;
/// Holding rows in memory takes this many times as long as streaming them.
const MATERIALIZATION_RATIO: f64 = 8.0;

/// The shared values below an alternative, each with its cost apart from the shared values below it.
pub type SharedCosts = Rc<[(RelationId, Cost)]>;

/// Returns the cost of running all `inputs` concurrently, and their shared values.
pub fn join_input_costs(inputs: &[Rc<PlanAlternative>]) -> (Cost, SharedCosts) {
    let mut cost = Cost::join_branches(inputs.iter().map(|input| input.cost));
    let mut shared_costs = SharedCosts::default();
    for input in inputs.iter().filter(|input| !input.shared_costs.is_empty()) {
        if shared_costs.is_empty() {
            shared_costs = input.shared_costs.clone();
            continue;
        }
        let mut merged = shared_costs.to_vec();
        for &(id, value_cost) in input.shared_costs.iter() {
            if shared_costs.iter().any(|entry| entry.0 == id) {
                cost.subtract_work(&value_cost);
            } else {
                merged.push((id, value_cost));
            }
        }
        shared_costs = merged.into();
    }
    (cost, shared_costs)
}

impl PlanAlternative {
    pub fn as_shared_value(&self) -> Option<(RelationId, &Rc<Self>)> {
        match (&self.operator, &self.inputs[..]) {
            (Plan::Reference { id, .. }, [value]) => Some((*id, value)),
            _ => None,
        }
    }

    pub fn get_unshared_cost(&self) -> Cost {
        let mut cost = self.cost;
        self.shared_costs.iter().for_each(|(_, value_cost)| cost.subtract_work(value_cost));
        cost
    }
}

impl Planner<'_> {
    /// Returns an alternative that gives the same rows to each of its readers, and moves them once.
    pub fn share_rows(&self, value: &Rc<PlanAlternative>) -> Rc<PlanAlternative> {
        use Plan::{Filter, Join, Project, UnionAll};
        if value.inputs.is_empty() || value.as_shared_value().is_some() {
            return value.clone();
        }
        let profile = &value.profile;
        let byte_count = profile.get_largest_row_count() * (8 * profile.columns.len()) as f64;
        let should_hold = byte_count <= MAX_MEMORY_SHARE * self.context.memory_bytes as f64
            && value.get_unshared_cost().get_work_score()
                > MATERIALIZATION_RATIO * estimate_output_seconds(profile);
        let is_streamed =
            matches!(value.operator, Filter { .. } | Project { .. } | Join(_) | UnionAll { .. });
        if !is_streamed || self.policy.make_choice(should_hold, value.lineage) {
            return self.create_shared_value(value);
        }
        let inputs: Vec<_> = value.inputs.iter().map(|input| self.share_rows(input)).collect();
        let (_, shared_costs) = join_input_costs(&inputs);
        Rc::new(PlanAlternative { inputs, shared_costs, ..PlanAlternative::clone(value) })
    }

    pub fn create_shared_value(&self, value: &Rc<PlanAlternative>) -> Rc<PlanAlternative> {
        let id = RelationId(self.names.allocate_index());
        let own_cost = (id, value.get_unshared_cost());
        Rc::new(PlanAlternative {
            operator: Plan::Reference { id, fields: value.profile.list_fields() },
            inputs: vec![value.clone()],
            shared_costs: value.shared_costs.iter().copied().chain([own_cost]).collect(),
            transfer: None,
            trace: None,
            setup: None,
            ..PlanAlternative::clone(value)
        })
    }
}

/// Turns the graph below `root` into a tree. A `Let` interrupts a pipeline, so each is placed as
/// high as possible: at the root, or directly below an operator that binds a relation.
pub fn bind_shared_values(root: &Rc<PlanAlternative>) -> Rc<PlanAlternative> {
    let mut scope = Scope::default();
    scope.count_readers(root);
    let body = scope.rewrite_alternative(root);
    scope.values.into_iter().rfold(body, |body, (id, value)| {
        Rc::new(PlanAlternative {
            operator: Plan::Let { id, value: Box::default(), body: Box::default() },
            inputs: vec![value, body.clone()],
            transfer: None,
            trace: None,
            setup: None,
            ..PlanAlternative::clone(&body)
        })
    })
}

#[derive(Default)]
struct Scope {
    reader_counts: BTreeMap<RelationId, usize>,
    /// Each follows the values that it reads.
    values: Vec<(RelationId, Rc<PlanAlternative>)>,
}

fn binds_relation(alternative: &PlanAlternative) -> bool {
    matches!(alternative.operator, Plan::Let { .. } | Plan::Recursive(_))
}

impl Scope {
    fn count_readers(&mut self, alternative: &PlanAlternative) {
        if let Some((id, _)) = alternative.as_shared_value() {
            let count = self.reader_counts.entry(id).or_default();
            *count += 1;
            if *count > 1 {
                return;
            }
        }
        if !binds_relation(alternative) {
            alternative.inputs.iter().for_each(|input| self.count_readers(input));
        }
    }

    fn rewrite_alternative(&mut self, alternative: &PlanAlternative) -> Rc<PlanAlternative> {
        let inputs = match alternative.as_shared_value() {
            Some((id, value)) if self.reader_counts[&id] == 1 => {
                return self.rewrite_alternative(value);
            }
            Some((id, value)) => {
                if !self.values.iter().any(|entry| entry.0 == id) {
                    let value = self.rewrite_alternative(value);
                    self.values.push((id, value));
                }
                Vec::new()
            }
            None if binds_relation(alternative) => {
                alternative.inputs.iter().map(bind_shared_values).collect()
            }
            None => {
                alternative.inputs.iter().map(|input| self.rewrite_alternative(input)).collect()
            }
        };
        Rc::new(PlanAlternative { inputs, ..alternative.clone() })
    }
}
