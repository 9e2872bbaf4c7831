//! Divides a large fragment into a tree of *sections*, and keeps a summary of each on disk.
//!
//! A section of the lowest level is a few thousand rows that are close in the model's graph, and any
//! other is a few dozen sections. Its *boundary* is the variables that other sections have too, and its
//! *summary* is its residual over them. The local stage is compiled from the summaries of the roots. A
//! query compiles only the sections that have one of its variables, and a write only those that it
//! changes: one on each level. See journal/design/marginals-sections.md.

mod added_rows;
mod build;
mod candidates;
mod changes;
mod compile;
mod file;
mod fragment;
mod graph;
mod key_map;
mod layout;
mod partition;
mod store;
mod summaries;
mod validation;

pub use fragment::{Expansion, SectionedFragment};
pub use store::SectionStore;
