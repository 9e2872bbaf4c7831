//! SQL parsing, binding and normalization.
