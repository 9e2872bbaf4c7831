//! Compiles one section, from its rows or from the summaries of its children.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_holders::KeyCode;
use cutwise_runtime::{
    MemoryBudget, check_cancellation, decode_message, encode_message, yield_if_preempted,
};
use cutwise_types::Result;

use crate::forest::Forest;
use crate::load::{FactorList, Loader};
use crate::model::{Model, Variable, test_codes};
use crate::plan::{PlanOptions, StageKind};
use crate::query::Attempt;
use crate::reduction::Reduction;
use crate::runs::decode_runs;
use crate::weight::Weight;
use crate::wire::ResidualUpdate;

pub enum SectionInput<W> {
    Rows(FactorList),
    Summaries(Vec<Arc<Model<W>>>),
}

impl<W> SectionInput<W> {
    /// Leaves out the rows with the ascending `deleted_row_ids`.
    pub fn load_rows(
        runs: &[impl AsRef<[u8]>],
        deleted_row_ids: &[u64],
        memory: &MemoryBudget,
    ) -> Result<Self> {
        let mut loader = Loader::new(memory);
        loader.reserve_capacity(runs.iter().map(|bytes| bytes.as_ref().len()).sum());
        for bytes in runs {
            decode_runs(bytes.as_ref(), |run| loader.add_run(run, deleted_row_ids))?;
        }
        loader.finish_list().map(Self::Rows)
    }
}

pub struct SectionCompiler<'a> {
    /// In ascending order.
    pub boundary: &'a [KeyCode],
    pub opened_codes: &'a BTreeSet<KeyCode>,
    pub attempt: Attempt,
    pub evidence: &'a [(String, i32)],
    pub memory: &'a MemoryBudget,
}

impl SectionCompiler<'_> {
    /// Returns the encoded residual of [`Self::build_forest`].
    pub fn compute_summary<W: Weight>(&self, input: &SectionInput<W>) -> Result<Bytes> {
        Ok(match self.plan_reduction(input)? {
            Some(reduction) => encode_summary(
                &reduction.compute_residual::<W>(self.attempt.precision, self.memory)?,
            ),
            None => encode_summary(&self.compile_model(input)?.residual),
        })
    }

    pub fn build_forest<W: Weight>(&self, input: &SectionInput<W>) -> Result<Forest<W>> {
        match self.plan_reduction(input)? {
            Some(reduction) => reduction.build_forest(self.attempt.precision, self.memory),
            None => self.compile_model(input),
        }
    }

    fn find_eliminable(&self, variables: &[Variable]) -> Vec<bool> {
        test_codes(variables, |code| {
            self.boundary.binary_search(&code).is_err() && !self.opened_codes.contains(&code)
        })
    }

    fn plan_reduction<'a, W>(&self, input: &'a SectionInput<W>) -> Result<Option<Reduction<'a>>> {
        yield_if_preempted();
        check_cancellation()?;
        Ok(match input {
            SectionInput::Rows(factors)
                if !self.attempt.is_conservative && self.evidence.is_empty() =>
            {
                Reduction::plan(factors, &self.find_eliminable(&factors.variables))
            }
            _ => None,
        })
    }

    fn compile_model<W: Weight>(&self, input: &SectionInput<W>) -> Result<Forest<W>> {
        let model = match input {
            SectionInput::Rows(factors) => {
                factors.build_model(self.attempt.precision, self.evidence, self.memory)?
            }
            SectionInput::Summaries(summaries) => {
                Model::concatenate(summaries.iter(), Clone::clone, self.memory)?
            }
        };
        let options = PlanOptions {
            is_eliminable: self.find_eliminable(&model.variables.list),
            kind: StageKind::Section,
            is_conservative: self.attempt.is_conservative,
            queried_variables: Vec::new(),
        };
        Forest::compile(model, &options, self.memory)
    }
}

pub fn encode_summary<W: Weight>(residual: &Model<W>) -> Bytes {
    encode_message(&ResidualUpdate::encode_complete(residual))
}

pub fn decode_summary<W: Weight>(summary: &Bytes, attempt: Attempt) -> Result<Arc<Model<W>>> {
    decode_message::<ResidualUpdate>(summary)?.apply(None, attempt.precision)
}
