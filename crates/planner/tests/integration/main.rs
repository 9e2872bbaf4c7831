//! Plans SQL text, and checks the plans' answers, shapes and costs.

mod equivalence;
mod fixture;
mod query_generator;
mod simulator;
