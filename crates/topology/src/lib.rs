//! The mesh graph, its generators, cuts and tree packing.

mod tree;

pub use tree::{Route, Tree};
