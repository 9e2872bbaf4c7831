//! The index of which nodes hold each join value.
//!
//! An index covers two *sides*, the two columns of a join. Each rank keeps a [`HolderMap`] of those
//! of its keys that another rank holds too; all other keys are private and never cross a link.
//! [`build_index`] computes the maps of one *epoch*. [`synchronize_keys`] corrects them for the
//! *pending* keys that ranks have gained since then.
//!
//! Invariant: all ranks of one epoch that hold a key have the same entry for it. An entry may list
//! a rank that has since deleted the key, which costs a message and changes no answer.

mod build;
mod census;
mod holder_map;
mod key_set;
mod keys;
mod memory;
mod shared_buckets;
mod summary;
mod synchronize;

pub use build::build_index;
pub use holder_map::{HolderChanges, HolderMap, Holders};
pub use key_set::{KeyLayer, KeySet, KnownKeys};
pub use keys::{
    KeyCode, NULL_CODE, Side, Sides, compute_codes, compute_text_code, compute_value_code,
};
pub use memory::IndexMemory;
pub use summary::{IndexSummary, WidespreadKeys, summarize_index};
pub use synchronize::{Patch, RankKeys, Synchronization, synchronize_keys};
