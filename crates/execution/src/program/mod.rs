//! The programs that a coordinator sends to its ranks.

mod query;
mod sizing;
mod warming;

pub use self::query::{QueryProgram, SizeCheck, compute_shape, needs_central_tree};
pub use self::sizing::{SizingProgram, SizingResult};
pub(crate) use self::warming::WarmedShapes;
