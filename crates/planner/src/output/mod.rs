//! Turns the chosen alternative into a distributed plan and its explanation.

pub mod column_names;
pub mod explain;
mod joint_routes;
pub mod limits;
pub mod routing;
pub mod simplify;
mod transfers;
