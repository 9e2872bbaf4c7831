//! A session's statements on replicated tables. They run on the connected node, as those on a
//! fragment do, and differ in where the committed rows come from and how a transaction commits.

mod commit;
pub mod erasure;
mod reads;

pub use commit::{check_buffered_size, list_written_names};
