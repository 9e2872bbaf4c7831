//! Plans SQL text, and checks the plans' answers, shapes and costs.

mod decomposition;
mod equivalence;
mod estimates;
mod fixture;
mod golden;
mod grid;
mod query_generator;
mod search;
mod shared_keys;
mod simulator;
