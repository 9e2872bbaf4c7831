//! The weights of max-product inference, in which a sum selects the best of its terms.
//!
//! Joint states are totally ordered by their exact weight and then by a tie key, and multiplication
//! preserves that order. Exactly one joint state is therefore the best, and the belief of each
//! variable selects it without a backtracking pass (journal/design/most-probable-states.md).

use cutwise_types::Value;
use xxhash_rust::xxh3::xxh3_64;

use crate::residue::Residue;
use crate::weight::{BoundedWeight, Weight, WideWeight};

/// The weight of one assignment of states to some variables.
#[derive(Clone, Default, PartialEq)]
pub struct MaxWeight<W> {
    value: W,
    /// Two values whose error bounds overlap are equal if their residues are; otherwise their order
    /// needs more precision, and the residue of their maximum is unknown.
    residue: Residue,
    /// The sum over the assignment's rows and their variables of the state times a positive hash of
    /// the name. Of equal weights, the one with the least key is the best.
    tie_key: i128,
}

impl<W: BoundedWeight> Weight for MaxWeight<W> {
    fn from_wide(weight: WideWeight) -> Self {
        Self { value: W::from_wide(weight), residue: Residue::UNKNOWN, tie_key: 0 }
    }

    fn from_double(value: f64, precision: usize) -> Self {
        Self {
            value: W::from_double(value, precision),
            residue: Residue::from_double(value),
            tie_key: 0,
        }
    }

    fn is_short(&self) -> bool {
        self.value.is_short()
    }

    fn estimate_heap_bytes(&self) -> usize {
        self.value.estimate_heap_bytes()
    }

    fn to_wide(&self) -> WideWeight {
        self.value.to_wide()
    }

    fn is_zero(&self) -> bool {
        self.value.is_zero()
    }

    fn multiply(&self, other: &Self) -> Self {
        Self {
            value: self.value.multiply(&other.value),
            residue: self.residue.multiply(other.residue),
            tie_key: self.tie_key.wrapping_add(other.tie_key),
        }
    }

    fn add(&self, other: &Self) -> Self {
        let best = match () {
            () if other.is_zero() => self,
            () if self.is_zero() || other.value.exceeds(&self.value) => other,
            () if self.value.exceeds(&other.value) => self,
            () if self.residue.is_equal(other.residue) => {
                std::cmp::min_by_key(self, other, |weight| weight.tie_key)
            }
            () => {
                return Self {
                    value: self.value.bound_maximum(&other.value),
                    residue: Residue::UNKNOWN,
                    tie_key: 0,
                };
            }
        };
        best.clone()
    }

    fn assign_states<'a>(self, variables: impl Iterator<Item = (&'a str, i32)>) -> Self {
        let terms = variables
            .map(|(name, state)| (i128::from(xxh3_64(name.as_bytes())) + 1) * i128::from(state));
        Self { tie_key: terms.sum(), ..self }
    }

    fn compute_share(&self, total: &Self) -> Option<Value> {
        match total.residue {
            Residue::UNKNOWN => Some(Value::Null),
            _ => (self == total).then_some(Value::Float(1.0)),
        }
    }

    fn append_suffix(&self, bytes: &mut Vec<u8>, _: bool) {
        bytes.extend(self.residue.to_bytes());
        bytes.extend(self.tie_key.to_le_bytes());
    }

    fn from_suffixed(
        bytes: &[u8],
        _: bool,
        decode: impl FnOnce(&[u8]) -> WideWeight,
    ) -> Option<Self> {
        let (bytes, tie_key) = bytes.split_last_chunk()?;
        let (bytes, residue) = bytes.split_last_chunk()?;
        Some(Self {
            value: W::from_wide(decode(bytes)),
            residue: Residue::from_bytes(*residue),
            tie_key: i128::from_le_bytes(*tie_key),
        })
    }
}
