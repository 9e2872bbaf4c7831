//! Tests of scalar expressions through the crate's public interface.

mod cases;
mod conditionals;
mod enclosures;
mod finalizers;
mod kernels;
mod postgresql;
mod resources;
mod samples;
mod totality;
