//! Partitioned rows in a compact form, in memory while the budget allows and else in a file.

mod codec;
mod file;
mod partitioner;
mod store;

pub use file::{SpillDirectory, SpillFile, SpillStorage, convert_io_error};
pub(crate) use partitioner::{BufferedRows, KeyHasher, PartitionBuffer, select_partitions};
pub(crate) use store::{RowStore, RowWriter};
