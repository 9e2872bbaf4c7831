//! A function from the joint states of some variables to weights.

use std::convert::Infallible;

use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_types::Result;
use smallvec::SmallVec;

use crate::allocation::Allocation;
use crate::packed::PackedWeights;
use crate::weight::Weight;

/// A table is dense if it has at most this many cells for each nonzero weight.
const MAX_CELLS_PER_ENTRY: usize = 4;
/// A table with at most this many cells is dense whatever its weights.
const SMALL_CELL_COUNT: usize = 64;

/// A variable of a table. Both variables and states are indexes into a
/// [`Variables`](crate::model::Variables).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Axis {
    pub variable: u32,
    pub state_count: u32,
}

// Most tables and clusters are so small that allocations would cost more than their arithmetic.
pub type Axes = SmallVec<[Axis; 4]>;
pub type Indexes = SmallVec<[u32; 5]>;

#[derive(Debug)]
pub struct Table<W> {
    pub axes: Axes,
    /// For a sparse table, the distinct joint state of each weight, concatenated. A dense table has
    /// a weight for every joint state, with the last axis varying fastest.
    pub sparse_states: Option<Vec<u32>>,
    pub weights: Vec<W>,
    /// Replaces `weights` in a large dense message, until it leaves its forest.
    pub packed: Option<Box<PackedWeights>>,
    /// Covers most of a large table that inference has computed or copied.
    pub reservation: Option<Box<Reservation>>,
}

impl<W: PartialEq> PartialEq for Table<W> {
    fn eq(&self, other: &Self) -> bool {
        (&self.axes, &self.sparse_states, &self.weights)
            == (&other.axes, &other.sparse_states, &other.weights)
    }
}

pub fn is_sparse_shape(cell_count: usize, entry_count: usize) -> bool {
    cell_count > SMALL_CELL_COUNT.max(MAX_CELLS_PER_ENTRY * entry_count)
}

/// The number of joint states, or `usize::MAX` on overflow.
pub fn count_cells(axes: &[Axis]) -> usize {
    axes.iter().fold(1, |count, axis| count.saturating_mul(axis.state_count as usize))
}

impl<W: Weight> Table<W> {
    pub fn from_cells(axes: Axes, weights: Vec<W>) -> Self {
        Self { axes, sparse_states: None, weights, packed: None, reservation: None }
    }

    /// Builds a table from its sparse form, and makes it dense if that wastes little.
    pub fn from_entries(
        axes: Axes,
        states: &[u32],
        weights: impl IntoIterator<Item = W, IntoIter: ExactSizeIterator>,
    ) -> Self {
        let (cell_count, weights) = (count_cells(&axes), weights.into_iter());
        if is_sparse_shape(cell_count, weights.len()) {
            let sparse_states = Some(states.to_vec());
            return Self { sparse_states, ..Self::from_cells(axes, weights.collect()) };
        }
        let mut cells = vec![W::default(); cell_count];
        for (entry, weight) in weights.enumerate() {
            let digits = axes.iter().zip(&states[entry * axes.len()..]);
            cells[digits.fold(0, |cell, (axis, &state)| {
                cell * axis.state_count as usize + state as usize
            })] = weight;
        }
        Self::from_cells(axes, cells)
    }

    /// As [`Self::from_entries`]. `allocation` covers the heap bytes of `weights`.
    pub fn allocate_from_entries(
        axes: Axes,
        states: &[u32],
        mut weights: Vec<W>,
        mut allocation: Allocation,
    ) -> Result<Self> {
        weights.shrink_to_fit();
        allocation.reserve_bytes(Self::estimate_entry_bytes(&axes, weights.len()))?;
        let reservation = allocation.into_reservation();
        Ok(Self { reservation, ..Self::from_entries(axes, states, weights) })
    }

    /// The bytes that [`Self::from_entries`] allocates, without the heap bytes of the weights.
    pub fn estimate_entry_bytes(axes: &[Axis], entry_count: usize) -> usize {
        match is_sparse_shape(count_cells(axes), entry_count) {
            true => entry_count * (size_of::<u32>() * axes.len() + size_of::<W>()),
            false => count_cells(axes) * size_of::<W>(),
        }
    }

    /// The copy is not packed.
    pub fn copy_table(&self, memory: &MemoryBudget) -> Result<Self> {
        let mut allocation = Allocation::new(memory);
        let packed_count = self.packed.as_ref().map_or(0, |packed| packed.count_cells());
        allocation.reserve_bytes(self.estimate_bytes() + packed_count * size_of::<W>())?;
        Ok(Self {
            axes: self.axes.clone(),
            sparse_states: self.sparse_states.clone(),
            weights: self
                .packed
                .as_ref()
                .map_or_else(|| self.weights.clone(), |packed| packed.unpack()),
            packed: None,
            reservation: allocation.into_reservation(),
        })
    }

    pub fn is_sparse(&self) -> bool {
        self.sparse_states.is_some()
    }

    pub fn is_zero(&self) -> bool {
        self.packed.as_ref().is_none_or(|packed| packed.is_zero())
            && self.weights.iter().all(W::is_zero)
    }

    pub fn count_entries(&self) -> usize {
        self.packed.as_ref().map_or(self.weights.len(), |packed| packed.count_cells())
    }

    /// If all nonzero weights are equal, makes them exactly 1. No marginal depends on the scale of a
    /// table, so the factors that it sums then add no error, and their updates change no message.
    pub fn cancel_common_weight(&mut self) {
        let mut nonzero_weights = self.weights.iter().filter(|weight| !weight.is_zero());
        if let Some(first) = nonzero_weights.clone().next()
            && nonzero_weights.all(|weight| weight.is_equal(first))
        {
            let one = W::from_double(1.0, first.to_wide().precision);
            for weight in self.weights.iter_mut().filter(|weight| !weight.is_zero()) {
                weight.clone_from(&one);
            }
        }
    }

    /// Visits each nonzero weight with its joint state.
    pub fn visit_entries<'a>(&'a self, mut visit: impl FnMut(&[u32], &'a W)) {
        let Ok(()) = self.try_visit_entries::<Infallible>(|states, weight| {
            visit(states, weight);
            Ok(())
        });
    }

    pub fn try_visit_entries<'a, E>(
        &'a self,
        mut visit: impl FnMut(&[u32], &'a W) -> Result<(), E>,
    ) -> Result<(), E> {
        assert!(self.packed.is_none(), "a packed table has no entries to visit");
        let mut dense_states = vec![0; self.axes.len()];
        for (entry, weight) in self.weights.iter().enumerate() {
            match &self.sparse_states {
                _ if weight.is_zero() => {}
                Some(states) => {
                    visit(&states[entry * self.axes.len()..][..self.axes.len()], weight)?
                }
                None => visit(&dense_states, weight)?,
            }
            advance_states(&mut dense_states, &self.axes);
        }
        Ok(())
    }

    /// The bytes that the owner of the table must reserve.
    pub fn estimate_unreserved_bytes(&self) -> usize {
        let reserved_bytes = self.reservation.as_deref().map_or(0, Reservation::get_byte_count);
        self.estimate_bytes().saturating_sub(reserved_bytes)
    }

    fn estimate_bytes(&self) -> usize {
        let state_count = self.sparse_states.as_ref().map_or(0, Vec::len);
        size_of::<Self>()
            + size_of_val(&self.axes[..])
            + 4 * state_count
            + size_of_val(&self.weights[..])
            + self.weights.iter().map(W::estimate_heap_bytes).sum::<usize>()
    }
}

/// Steps to the next joint state in dense order. Returns the index of the axis that was
/// incremented, or `None` after wrapping around.
#[inline]
pub fn advance_states(states: &mut [u32], axes: &[Axis]) -> Option<usize> {
    for (index, (state, axis)) in states.iter_mut().zip(axes).enumerate().rev() {
        *state += 1;
        if *state < axis.state_count {
            return Some(index);
        }
        *state = 0;
    }
    None
}
