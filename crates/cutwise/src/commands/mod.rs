//! One module for each subcommand.

pub mod backup;
pub mod bench;
pub mod cluster;
pub mod credentials;
pub mod demo;
pub mod generate;
pub mod load;
pub mod node;
pub mod recover;
pub mod seed;
pub mod sql;
pub mod status;
pub mod topology;
