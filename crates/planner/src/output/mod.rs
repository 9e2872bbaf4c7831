//! Turns the chosen candidate into a distributed plan and its explanation.

pub mod explain;
pub mod routing;
pub mod simplify;
