//! The sizes at which operators partition their input and spill it.
//!
//! journal/design/bounded-operators.md has the measurements.

#[derive(Clone, Copy, Debug)]
pub struct OperatorLimits {
    /// A hash table with more keys or bytes is split into partitions.
    pub(crate) table_key_count: usize,
    pub(crate) table_bytes: usize,
    /// Replaces `table_key_count` for groups that index an array, which beats partitioning for longer.
    pub(crate) dense_key_count: usize,
    /// The most rows and bytes that are sorted or partitioned at once.
    pub(crate) batch_row_count: usize,
    pub(crate) batch_bytes: usize,
    /// A power of two.
    pub(crate) partition_count: usize,
    /// The partitioned rows that all queries together keep in memory. Further rows are spilled.
    pub(crate) resident_bytes: usize,
    /// An operator with fewer input rows or groups does not use their time order.
    pub(crate) min_ordered_row_count: usize,
    /// An operator that uses the time order is abandoned when it holds more rows, keys or groups.
    pub(crate) ordered_state_row_count: usize,
    /// A scan of fewer rows is not aggregated on its codes.
    pub(crate) min_coded_row_count: usize,
    /// The most combinations of keys that such an aggregate holds at once.
    pub(crate) coded_cell_count: usize,
    /// Whether each cycle of joins runs as one operator, even if binary joins are faster.
    pub(crate) forces_cyclic_joins: bool,
    /// The fewest rows that are worth a slice of an aggregate.
    pub(crate) slice_row_count: usize,
    /// The threads for which an aggregate is sliced, or `None` for one more than the idle cores.
    pub(crate) thread_count: Option<usize>,
}

impl OperatorLimits {
    pub fn from_memory_limit(memory_bytes: usize) -> Self {
        Self {
            table_key_count: 1 << 20,
            dense_key_count: 1 << 22,
            table_bytes: memory_bytes / 6,
            batch_row_count: 1 << 18,
            batch_bytes: (memory_bytes / 32).min(24 << 20),
            partition_count: 512,
            resident_bytes: memory_bytes / 2,
            min_ordered_row_count: 1 << 16,
            ordered_state_row_count: 1 << 23,
            min_coded_row_count: 1 << 17,
            coded_cell_count: 1 << 21,
            forces_cyclic_joins: false,
            slice_row_count: 1 << 19,
            thread_count: None,
        }
    }

    /// Returns limits under which the operators of one query hold about `memory_bytes` at most. They
    /// use one thread, so that equal inputs give the same order of rows.
    pub fn restrict_to(self, memory_bytes: usize) -> Self {
        let other = Self::from_memory_limit(memory_bytes);
        Self {
            table_bytes: self.table_bytes.min(other.table_bytes),
            batch_bytes: self.batch_bytes.min(2 * other.batch_bytes),
            resident_bytes: self.resident_bytes.min(other.resident_bytes / 4),
            thread_count: Some(1),
            ..self
        }
    }

    /// Returns the limits for each of `thread_count` threads that share these.
    pub(crate) fn divide_among(self, thread_count: usize) -> Self {
        Self { table_bytes: self.table_bytes / thread_count, thread_count: Some(1), ..self }
    }

    /// Slices an aggregate of any size for `thread_count` threads. Only tests should call it.
    pub fn force_slicing(self, thread_count: usize) -> Self {
        Self { slice_row_count: 1, thread_count: Some(thread_count), ..self }
    }

    /// Makes every operator partition and spill an input of a few times `row_count` rows, which is
    /// at least two. Only tests should call it.
    pub fn force_spilling(self, row_count: usize) -> Self {
        Self {
            table_key_count: row_count,
            dense_key_count: row_count,
            batch_row_count: row_count,
            partition_count: 4,
            resident_bytes: 0,
            ..self
        }
    }

    /// Aggregates a scan of any size on its codes, in at most `cell_count` cells, and runs each cycle of
    /// joins as one operator. Only tests should call it.
    pub fn force_fusion(self, cell_count: usize) -> Self {
        Self {
            min_coded_row_count: 0,
            coded_cell_count: cell_count,
            forces_cyclic_joins: true,
            ..self
        }
    }

    /// Makes every operator use the time order of any input, and give that up beyond
    /// `state_row_count` held rows. Only tests should call it.
    pub fn force_time_order(self, state_row_count: usize) -> Self {
        Self { min_ordered_row_count: 0, ordered_state_row_count: state_row_count, ..self }
    }
}
