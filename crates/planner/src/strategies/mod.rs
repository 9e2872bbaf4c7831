//! The ways to evaluate each operator. A strategy builds alternatives, and the search chooses among them.

pub mod aggregate;
pub mod as_of;
pub mod derived_columns;
pub mod directory;
pub mod duplicates;
pub mod first_groups;
pub mod group_join;
pub mod holder_exchange;
pub mod join_placement;
pub mod key_filter;
pub mod lookup;
pub mod outer_join;
pub mod overlaps;
pub mod partitioning;
pub mod percentile;
pub mod prefix_join;
pub mod prepared_slices;
pub mod reconciliation;
pub mod recursion;
pub mod replicated;
pub mod shuffle;
pub mod sort;
pub mod top_groups;
pub mod union;
pub mod window;
mod window_totals;
