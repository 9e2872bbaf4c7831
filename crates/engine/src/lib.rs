//! A node's components and its SQL sessions.
