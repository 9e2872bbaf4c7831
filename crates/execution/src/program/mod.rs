//! The programs that a coordinator sends to its ranks.

mod index_checks;
mod query;
mod retained_rows;
mod sizing;

pub use self::query::{QueryProgram, SizeCheck, compute_shape, needs_central_tree};
pub use self::sizing::{SizingProgram, SizingResult};
pub use retained_rows::{
    RetainedOutput, RetainedOutputs, RowDirectory, RowLocation, RowsByHome, decode_row_directory,
    find_named_home,
};
