//! The key sources of an index, by position.

use std::ops::{BitAnd, BitOr, Sub};

use serde::{Deserialize, Serialize};

pub const MAX_SIDE_COUNT: usize = u32::BITS as usize;

/// The position of a key source in its index, below [`MAX_SIDE_COUNT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Side(pub usize);

/// A set of sides, such as those on which a rank holds a key.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Sides(pub(crate) u32);

impl Sides {
    pub const ALL: Self = Self(u32::MAX);

    pub fn contains(self, side: Side) -> bool {
        self.0 >> side.0 & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = Side> {
        std::iter::successors(Some(self.0), |bits| Some(bits & bits.wrapping_sub(1)))
            .take_while(|&bits| bits != 0)
            .map(|bits| Side(bits.trailing_zeros() as usize))
    }
}

impl From<Side> for Sides {
    fn from(side: Side) -> Self {
        Self(1 << side.0)
    }
}

impl BitOr for Sides {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for Sides {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for Sides {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}
