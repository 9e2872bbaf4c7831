//! Immutable column segments and table snapshots.
