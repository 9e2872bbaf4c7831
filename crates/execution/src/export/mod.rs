//! Results that exceed memory.
//!
//! The last stage of a client's query writes a large output to a *spool* file. An *export* is a query
//! whose result is predicted to be that large. Its ranks hold little memory, and its coordinator pulls
//! their rows in blocks, which outlast an attempt. See journal/design/exports.md.

mod blocks;
mod gather;
mod paths;
mod spool;
mod store;

use cutwise_algebra::Plan;
use cutwise_operators::LocalContext;
use serde::{Deserialize, Serialize};

pub(crate) use self::blocks::write_blocks;
pub use self::gather::is_gather;
pub use self::spool::SpooledRows;
pub(crate) use self::spool::find_spilled_rows;
pub use self::store::{ExportProgress, ExportStore, ExportStores};
use crate::interpreter::Interpreter;
use crate::stage::{Overflow, StageId};

/// Replaces the node's memory budget in the sizes at which the stages and operators of an export spill.
pub(crate) const EXPORT_MEMORY_BYTES: usize = 96 << 20;

/// Where the coordinator keeps the rows of the answer.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum ResultStorage {
    Memory,
    /// In a file, if they are many.
    Spool,
    /// As `Spool`. The id names the coordinator's [`ExportStore`].
    Export {
        id: u32,
    },
}

impl ResultStorage {
    pub(crate) fn is_export(self) -> bool {
        matches!(self, Self::Export { .. })
    }

    pub(crate) fn limit_context(self, mut context: LocalContext) -> LocalContext {
        if self.is_export() {
            context.resources.limits = context.resources.limits.restrict_to(EXPORT_MEMORY_BYTES);
        }
        context
    }
}

impl Interpreter<'_> {
    /// Returns how to keep the output of `stage`, which is the last of its graph.
    pub fn choose_last_overflow(&self, stage: StageId) -> Overflow {
        let placements = std::iter::successors(Some(&self.program.root), |plan| match plan {
            Plan::At { input, .. } => Some(input),
            _ => None,
        });
        let is_answer = stage.0 == placements.count() - 1;
        match is_answer && self.program.result_storage != ResultStorage::Memory {
            true => Overflow::Spool,
            false => Overflow::Hold,
        }
    }
}
