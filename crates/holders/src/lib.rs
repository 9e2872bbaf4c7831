//! The index of which nodes hold each join value.
//!
//! An index covers several *sides*: the columns that hold one kind of identifier. Each rank keeps a
//! [`HolderMap`] of those of its keys that another rank holds too; all other keys are private and
//! never cross a link. [`IndexBuilder`] computes the maps of one *epoch*. [`synchronize_keys`]
//! corrects them for the *pending* keys that ranks have gained since then, and for deleted keys.
//! [`Registrations`] resolve most pending keys before a query meets them.
//!
//! Invariant: all ranks of one epoch that hold a key have the same entry for it. An entry may list
//! a rank that has since deleted the key, which costs a message and changes no answer.

mod build;
mod build_trees;
mod directory;
mod directory_changes;
mod directory_search;
mod guesses;
mod hash_range;
mod holder_lookup;
mod holder_map;
mod holders;
mod key_counts;
mod key_digest;
mod key_set;
mod keys;
mod known_keys;
mod memory;
mod nearby;
mod rank_keys;
mod registry;
mod report;
mod shared_buckets;
mod sides;
mod summary;
mod synchronize;
mod update;
mod wire;

pub use build::{IndexBuilder, IndexSlice};
pub use build_trees::choose_build_trees;
pub use directory::{KeyDirectory, fill_directory};
pub use directory_changes::DirectoryState;
pub use directory_search::search_directory;
pub use guesses::Registrations;
pub use hash_range::HashRange;
pub use holder_lookup::HolderLookup;
pub use holder_map::HolderMap;
pub use holders::Holders;
pub use key_digest::{EqualBuckets, KeyDigest};
pub use key_set::KeySet;
pub use keys::{KeyCode, NULL_CODE, compute_codes, compute_text_code};
pub use known_keys::{KeyLayer, KnownKeys};
pub use memory::IndexMemory;
pub use nearby::search_nearby;
pub use rank_keys::{RankKeys, RegistryLocation};
pub use sides::{MAX_SIDE_COUNT, Side, Sides};
pub use summary::{IndexSummary, WidespreadKeys};
pub use synchronize::{PendingLimit, Synchronization, synchronize_keys};
pub use wire::{EncodedKeys, compute_keys};
