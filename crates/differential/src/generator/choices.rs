//! The random decisions of the generator.
//!
//! Each part of a query draws from its own generator, whose seed identifies the part. Shrinking
//! marks a part as simplified, which makes all its decisions the first, simplest alternative and
//! leaves the decisions of other parts unchanged.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub struct Choices {
    /// One entry for each enclosing part; `None` if it is simplified.
    generators: Vec<Option<ChaCha8Rng>>,
    simplified_parts: BTreeSet<u64>,
    /// The random parts entered so far.
    pub parts: Vec<u64>,
}

impl Choices {
    pub fn new(seed: u64, simplified_parts: BTreeSet<u64>) -> Self {
        Self {
            generators: vec![Some(ChaCha8Rng::seed_from_u64(seed))],
            simplified_parts,
            parts: Vec::new(),
        }
    }

    fn get_generator(&mut self) -> Option<&mut ChaCha8Rng> {
        self.generators.last_mut()?.as_mut()
    }

    pub fn enter_part(&mut self) {
        let seed = self.get_generator().map(|generator| generator.random());
        let seed = seed.filter(|seed| !self.simplified_parts.contains(seed));
        self.parts.extend(seed);
        self.generators.push(seed.map(ChaCha8Rng::seed_from_u64));
    }

    pub fn leave_part(&mut self) {
        self.generators.pop();
    }

    pub fn draw_index(&mut self, count: usize) -> usize {
        self.get_generator().map_or(0, |generator| generator.random_range(0..count))
    }

    /// Small indexes are much more frequent than large ones.
    pub fn draw_skewed_index(&mut self, count: usize) -> usize {
        let bound = self.draw_index(count) + 1;
        self.draw_index(bound)
    }

    pub fn draw_boolean(&mut self, percent: usize) -> bool {
        self.draw_index(100) >= 100 - percent
    }

    pub fn draw_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.draw_index(items.len())].clone()
    }
}
