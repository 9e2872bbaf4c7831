//! Gives each recursion over a syntax tree a stack that fits the depth of that tree.

use std::ops::Deref;

use super::MAX_NESTING_DEPTH;

/// Upper bounds on the stack that sqlparser, its derived `Clone`, `PartialEq` and `Display`, or the
/// binder need. A nested construct needs more than a link of a chain such as `a OR b OR c`.
const BASE_STACK_BYTES: usize = 1 << 20;
const NESTING_LEVEL_STACK_BYTES: usize = 48 << 10;
const CHAIN_LINK_STACK_BYTES: usize = 16 << 10;

/// Runs `work`, on a new stack segment if the current one is too small for a tree of `depth`.
/// Only the pages that `work` touches take memory.
pub(super) fn run_with_stack<R>(depth: usize, work: impl FnOnce() -> R) -> R {
    let byte_count = BASE_STACK_BYTES
        + depth.min(MAX_NESTING_DEPTH) * NESTING_LEVEL_STACK_BYTES
        + depth * CHAIN_LINK_STACK_BYTES;
    stacker::maybe_grow(byte_count, byte_count, work)
}

/// Dereferences to the root, for matching its top levels. A recursion must use [`Self::walk_root`].
#[derive(Debug, PartialEq)]
pub(crate) struct SyntaxTree<T> {
    /// `None` only while the tree is dropped.
    root: Option<T>,
    depth: usize,
}

impl<T> SyntaxTree<T> {
    /// `depth` is an upper bound on the depth of `root`.
    pub(super) fn new(root: T, depth: usize) -> Self {
        Self { root: Some(root), depth }
    }

    pub fn walk_root<R>(&self, walk: impl FnOnce(&T) -> R) -> R {
        run_with_stack(self.depth, || walk(self))
    }
}

impl<T> Deref for SyntaxTree<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.root.as_ref().expect("a tree has a root until it is dropped")
    }
}

impl<T> Drop for SyntaxTree<T> {
    fn drop(&mut self) {
        if self.depth > MAX_NESTING_DEPTH {
            run_with_stack(self.depth, || self.root = None);
        }
    }
}
