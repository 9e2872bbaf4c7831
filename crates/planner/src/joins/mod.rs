//! Plans a tree of joins and its aggregate as one functional aggregate query.

pub mod block;
pub mod block_search;
pub mod equal_values;
mod factoring;
pub mod filter_passes;
pub mod join_order;
pub mod measure;
mod operand_bounds;
