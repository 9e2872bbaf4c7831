//! The data of a power grid. A node's rows are a pure function of the seed, the topology and the
//! scale, so each machine can generate its own.

pub mod calendar;
mod extra_rows;
mod failure_model;
mod fragments;
mod layout;
mod parquet_files;
mod pinned;
mod readings;
mod rows;
mod schema;
mod writes;

pub use extra_rows::ComponentChain;
pub use layout::{FEEDERS_PER_NODE, Layout, Scale};
pub use parquet_files::write_fragments;
pub use pinned::WORK_ORDER_DAY_COUNT;
pub use readings::{Reading, Series};
pub use rows::*;
