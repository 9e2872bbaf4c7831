//! The objective of the search, and the models that price CPU time and transfers from given sizes.

mod bisection;
pub mod cpu;
mod gather;
pub mod network;
pub mod setup;
pub mod shuffle;
pub mod summaries;
pub mod time_order;

/// The time that one more operator adds to sending the plan, at about 50 bytes each.
const OPERATOR_SECONDS: f64 = 0.0002;
/// Busy links also delay other queries, whereas latency does not.
pub const TRANSFER_WEIGHT: f64 = 1.5;

#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    /// The propagation delay on the critical path, from submission.
    pub latency_seconds: f64,
    /// The sum over the exchanges of the busy time of their busiest link. Concurrent exchanges are
    /// added too, because they tend to end at the same node.
    pub transfer_seconds: f64,
    /// The sum over the operators of the CPU time on their busiest node.
    pub compute_seconds: f64,
    /// The greatest such sum over the operators on one path to a leaf.
    pub path_compute_seconds: f64,
    /// Costs that are not this query's waiting time, such as its share of building an index.
    pub overhead_seconds: f64,
}

impl Cost {
    /// Returns the cost of an operator whose inputs have `costs` and run concurrently.
    pub fn join_branches(costs: impl Iterator<Item = Self>) -> Self {
        costs.fold(Self { overhead_seconds: OPERATOR_SECONDS, ..Self::default() }, |total, cost| {
            Self {
                latency_seconds: total.latency_seconds.max(cost.latency_seconds),
                path_compute_seconds: total.path_compute_seconds.max(cost.path_compute_seconds),
                ..total.add_repeated(cost, 1.0)
            }
        })
    }

    /// Returns the cost of running `step` `count` times after `self`.
    pub fn add_repeated(self, step: Self, count: f64) -> Self {
        Self {
            latency_seconds: self.latency_seconds + step.latency_seconds * count,
            transfer_seconds: self.transfer_seconds + step.transfer_seconds * count,
            compute_seconds: self.compute_seconds + step.compute_seconds * count,
            path_compute_seconds: self.path_compute_seconds + step.path_compute_seconds * count,
            overhead_seconds: self.overhead_seconds + step.overhead_seconds * count,
        }
    }

    pub fn add_compute(&mut self, seconds: f64) {
        self.compute_seconds += seconds;
        self.path_compute_seconds += seconds;
    }

    /// Removes the work of a sub-plan that was counted twice.
    pub fn subtract_work(&mut self, other: &Self) {
        self.transfer_seconds -= other.transfer_seconds;
        self.compute_seconds -= other.compute_seconds;
        self.overhead_seconds -= other.overhead_seconds;
    }

    /// Concurrent branches may or may not share a node.
    pub fn get_elapsed_compute_seconds(&self) -> f64 {
        self.compute_seconds.midpoint(self.path_compute_seconds)
    }

    pub fn get_elapsed_seconds(&self) -> f64 {
        self.latency_seconds + self.transfer_seconds + self.get_elapsed_compute_seconds()
    }

    /// Returns the cost of doing the same work again.
    pub fn get_work_score(&self) -> f64 {
        TRANSFER_WEIGHT * self.transfer_seconds + self.compute_seconds
    }

    pub fn get_score(&self) -> f64 {
        self.latency_seconds + self.get_additive_score()
    }

    /// Whether `self` is at least as cheap as `other` beside any concurrent branch.
    pub fn dominates(&self, other: &Self) -> bool {
        self.get_score() <= other.get_score()
            && self.get_additive_score() <= other.get_additive_score()
    }

    fn get_additive_score(&self) -> f64 {
        TRANSFER_WEIGHT * self.transfer_seconds
            + self.get_elapsed_compute_seconds()
            + self.overhead_seconds
    }
}
