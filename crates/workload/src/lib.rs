//! Grid data generators, the centralized oracle and the benchmark driver.
//!
//! Invariant: this crate depends on no crate that parses, plans or evaluates SQL, so its expected
//! answers are independent of the engine.

pub mod bench;
pub mod bundle;
mod generate;
mod grid;
mod mix;
mod oracle;

pub use generate::{BundleOptions, BundleSummary, generate_bundle};
pub use grid::Scale;
pub use mix::EXAMPLE_SHAPES;
