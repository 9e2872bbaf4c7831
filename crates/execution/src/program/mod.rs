//! The programs that a coordinator sends to its ranks.

mod index_checks;
mod query;
mod sizing;

pub use self::query::{QueryProgram, SizeCheck, compute_shape, needs_central_tree};
pub use self::sizing::{SizingProgram, SizingResult};
