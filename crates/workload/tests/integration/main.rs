//! Tests of the generator and the answer check. `.ci/steps/40-workload-oracle` also compares the
//! oracle with PostgreSQL, and runs the driver against a cluster.

mod answer;
mod bundle;
