//! Tables with a copy on every node.

mod state;

pub use state::{
    ReplicatedChange, ReplicatedTable, ReplicatedTables, Run, RunFile, TableVersion, TableVersions,
    WindowPosition, WindowState,
};
