//! Divides a large fragment into *sections*, and keeps a summary of each on disk.
//!
//! A section is a few thousand factors that are close in the model's graph. Its *boundary* is the
//! variables that other sections have too, and its *summary* is its residual over them. The local
//! stage is compiled from the summaries. A query compiles only the sections that have one of its
//! variables, and a write only those that it changes. See journal/marginals-sections.md.

mod added_rows;
mod build;
mod changes;
mod file;
mod graph;
mod key_map;
mod partition;
mod store;
mod summaries;
mod validation;

pub use changes::SectionedFragment;
pub use store::SectionStore;
