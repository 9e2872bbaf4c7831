//! The replicated log and the fragments of a node.
