//! Tests that run the `cutwise` binary.

mod access;
mod backups;
mod bad_input;
mod commands;
mod connections;
mod copy_targets;
mod credentials;
mod deep_statements;
mod float_libraries;
mod harness;
mod lifecycle;
#[cfg(target_os = "linux")]
mod memory_limit;
mod node_files;
mod outcomes;
mod protocol;
mod wire_format;
