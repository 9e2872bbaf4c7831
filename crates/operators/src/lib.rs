//! Relational operators that run on one node.
