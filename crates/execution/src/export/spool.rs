//! The answer of a query, in temporary files.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use cutwise_algebra::Plan;
use cutwise_expression::ColumnId;
use cutwise_operators::Relation;
use cutwise_types::{Batch, Result};

use crate::stage::{Pipeline, SpilledBlock, SpilledRows};

/// Rows in their final order. Clones share the files, which the last one frees.
#[derive(Clone)]
pub struct SpooledRows {
    /// Each block with the index of its first row.
    blocks: Arc<[(usize, SpilledBlock)]>,
    row_count: usize,
}

impl SpooledRows {
    /// Returns `None` if the `answer` of a job is in memory.
    pub fn from_answer(answer: &Relation) -> Option<Self> {
        let mut row_count = 0;
        let blocks = downcast_source(answer)?.blocks.iter().map(|block| {
            row_count += block.header.row_count;
            (row_count - block.header.row_count, block.clone())
        });
        Some(Self { blocks: blocks.collect(), row_count })
    }

    pub fn count_rows(&self) -> usize {
        self.row_count
    }

    /// Returns the block that has the row `index`, and the indexes of all its rows. Blocking.
    pub fn read_block(&self, index: usize) -> Result<(Range<usize>, Batch)> {
        let (start, block) =
            &self.blocks[self.blocks.partition_point(|(start, _)| *start <= index) - 1];
        Ok((*start..start + block.header.row_count, block.read_rows()?))
    }
}

fn downcast_source(relation: &Relation) -> Option<&SpilledRows> {
    (&**relation.source.as_ref()? as &dyn Any).downcast_ref()
}

/// Returns the rows of a `pipeline` that only renames the columns of spilled rows.
pub(crate) fn find_spilled_rows(pipeline: &Pipeline) -> Option<SpilledRows> {
    let mut plan = &pipeline.plan;
    while let Plan::Project { input, columns } = plan {
        let sources: Option<Vec<ColumnId>> =
            columns.iter().map(|(_, expr)| expr.as_column()).collect();
        plan = Some(&**input).filter(|_| sources == Some(input.get_column_ids()))?;
    }
    let Plan::Reference { id, .. } = plan else { return None };
    downcast_source(pipeline.relations.get(id)?).cloned()
}
