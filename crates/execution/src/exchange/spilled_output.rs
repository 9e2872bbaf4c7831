//! Completes the output of an exchange whose receiver has spilled rows.

use std::sync::Arc;

use cutwise_algebra::{Combine, ExchangeKind, Plan};
use cutwise_types::Result;

use super::private_rows::merge_groups;
use crate::interpreter::Interpreter;
use crate::stage::{Overflow, Pipeline, SpilledBlock, SpilledRows, StageId, StageOutput};

impl Interpreter<'_> {
    /// Combines the rows of `blocks` with `output`, as the exchange `kind` of `stage` demands.
    pub(crate) async fn add_spilled_blocks(
        &self,
        stage: StageId,
        kind: &ExchangeKind,
        mut output: StageOutput,
        blocks: Vec<SpilledBlock>,
    ) -> Result<StageOutput> {
        if blocks.is_empty() {
            return Ok(output);
        }
        let fields = output.rows.fields.clone();
        let spilled_rows = SpilledRows { blocks, ..SpilledRows::default() };
        let mut pipeline = spilled_rows.into_pipeline(stage.to_received_id(), fields.clone());
        if let Some(own_rows) = output.deferred.map(Arc::unwrap_or_clone) {
            pipeline.relations.extend(own_rows.relations);
            let inputs = vec![own_rows.plan, pipeline.plan];
            pipeline.plan = Plan::UnionAll { inputs, fields: fields.clone() };
        }
        output.deferred = Some(Arc::new(pipeline));
        let (ExchangeKind::Reduce { combine, .. } | ExchangeKind::ToOwner { combine, .. }) = kind
        else {
            return Ok(output);
        };
        let &Combine::Merge { key_count, ref functions } = combine else { return Ok(output) };
        // Merging once gives all consumers the same one of several equal values.
        let input = Plan::Reference { id: stage.to_output_id(), fields: fields.clone() };
        let mut pipeline = Pipeline::bind_inputs(input, &[(stage, output)].into());
        pipeline.plan = merge_groups(pipeline.plan, key_count, functions.clone());
        let mut output = self.compute_pipeline(stage, pipeline, Overflow::Defer).await?;
        output.rows.fields = fields;
        Ok(output.defer_spilled_rows(stage))
    }
}
