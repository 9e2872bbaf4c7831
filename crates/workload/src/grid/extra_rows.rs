//! The rows that [`Scale::extra_row_count`](super::Scale) adds to `faults` and `failure_model`. They
//! are too many to hold, so they are generated as streams.

use cutwise_types::NodeId;

use super::calendar::{DAY, Time};
use super::fragments::{draw_cause, draw_fault};
use super::layout::RandomStream;
use super::readings::mix_bits;
use super::{FEEDERS_PER_NODE, Factor, Fault, Layout, Variable};

const ARCHIVE_LENGTH: Time = 3650 * DAY;
const WEAR_LEVEL_COUNT: usize = 16;

/// Returns the faults of the ten years before the history, in time order. No query selects them.
pub(super) fn stream_archived_faults(layout: &Layout, node: NodeId) -> impl Iterator<Item = Fault> {
    let mut rng = layout.create_rng(RandomStream::ArchivedFaults, node);
    let row_count = layout.extra_row_count as i64;
    (-row_count..0).map(move |offset| {
        let occurred_at = (offset * i64::from(ARCHIVE_LENGTH)).div_euclid(row_count) as Time;
        let event = (occurred_at, layout.draw_section_id(node, &mut rng), draw_cause(&mut rng));
        draw_fault(node, offset - i64::from(node.0) * row_count, event, &mut rng)
    })
}

/// The components along one feeder. The wear of each is coupled with that of the one before it, and
/// that of the first with the feeder's state.
pub struct ComponentChain {
    feeder_id: i32,
    length: usize,
    seed: u64,
}

impl ComponentChain {
    pub fn list_chains(layout: &Layout, node: NodeId) -> Vec<Self> {
        let length = layout.extra_row_count.div_ceil(FEEDERS_PER_NODE * WEAR_LEVEL_COUNT.pow(2));
        let create_chain = |index| {
            let feeder_id = layout.get_feeder_id(node, index);
            // The first factor has fewer rows, so it does not count.
            Self { feeder_id, length: length + 1, seed: layout.hash_key(feeder_id.into()) }
        };
        (0..FEEDERS_PER_NODE).filter(|_| length > 0).map(create_chain).collect()
    }

    /// Variable 0 is the feeder.
    fn get_variable(&self, index: usize) -> Variable {
        match index {
            0 => Variable::for_feeder(self.feeder_id),
            _ => Variable {
                name: format!("wear_{}_{index}", self.feeder_id),
                state_count: WEAR_LEVEL_COUNT,
            },
        }
    }

    pub(super) fn stream_factors(&self) -> impl DoubleEndedIterator<Item = Factor> {
        (0..self.length).map(|index| {
            let variables = vec![self.get_variable(index), self.get_variable(index + 1)];
            let first_entry = index * WEAR_LEVEL_COUNT.pow(2);
            let entries = first_entry..first_entry + variables[0].state_count * WEAR_LEVEL_COUNT;
            let draw_weight = |entry| (1 + mix_bits(self.seed ^ entry as u64) % 999) as f64 / 1e3;
            Factor { variables, weights: entries.map(draw_weight).collect() }
        })
    }

    /// Returns the factor on the feeder that remains without the components, up to a constant.
    pub fn eliminate_components(&self) -> Factor {
        let mut weights = vec![1.0; WEAR_LEVEL_COUNT];
        for factor in self.stream_factors().rev() {
            let total: f64 = weights.iter().sum();
            let multiply_row = |row: &[f64]| {
                row.iter().zip(&weights).map(|(left, right)| left * right).sum::<f64>() / total
            };
            weights = factor.weights.chunks(WEAR_LEVEL_COUNT).map(multiply_row).collect();
        }
        Factor { variables: vec![self.get_variable(0)], weights }
    }
}
