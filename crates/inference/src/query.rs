//! The entry point, which repeats attempts until the coordinator has a decided answer.

use std::sync::Arc;

use cutwise_collective::Communicator;
use cutwise_encoding::decode_batch;
use cutwise_holders::HolderMap;
use cutwise_runtime::run_compute;
use cutwise_segment::TableSnapshot;
use cutwise_topology::Tree;
use cutwise_types::{Batch, Error, Result, SqlState, TableId};
use serde::{Deserialize, Serialize};

use crate::InferenceCache;
use crate::max_weight::MaxWeight;
use crate::model::create_zero_model_error;
use crate::propagate::create_evidence_error;
use crate::protocol::{Announcement, Participant};
use crate::stage::RankContext;
use crate::sum_weight::SumWeight;
use crate::weight::{FastWeight, WideWeight};

const PRECISION_GROWTH: usize = 8;
const MAX_PRECISION: usize = 65_536;

/// The weights of [`Attempt::FIRST`].
pub(crate) type FirstWeight = SumWeight<FastWeight>;

pub struct InferenceQuery {
    /// `None` if the rows were computed for this query. They then have only the model's columns.
    pub stored_model: Option<StoredModel>,
    /// Whether the result has only the joint state of greatest weight, with a probability of 1.
    pub is_max_product: bool,
    /// `None` for all variables.
    pub variables: Option<Vec<String>>,
    pub evidence: Vec<(String, i32)>,
}

#[derive(Serialize)]
pub struct StoredModel {
    pub table: TableId,
    /// The indexes of `factor_id`, `variables`, `states` and `weight` in the table.
    pub column_indexes: [usize; 4],
    /// A view that changes rows has its own cached stages.
    pub view_name: Option<String>,
}

#[derive(Clone)]
pub struct RankInput {
    pub query: Arc<InferenceQuery>,
    /// Spans the homes of the model, and is the same on every rank. The compiled model is reused
    /// for as long as this tree stays the same, so it should not depend on the coordinator.
    pub model_tree: Arc<Tree>,
    /// The rank's fragment of the model, which is empty if the rank is not a scanned home.
    pub snapshot: TableSnapshot,
    /// The holders of each variable of `snapshot` that another rank has too.
    pub holders: Arc<HolderMap>,
    pub cache: Arc<InferenceCache>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Attempt {
    /// The mantissa bits of a weight.
    pub precision: usize,
    /// Set after a refusal, in case eliminations below the root made the model wider.
    pub is_conservative: bool,
    /// Set after further refusals. The evidence then narrows the model before it is compiled, so
    /// other evidence cannot reuse the stages.
    pub is_conditioned: bool,
    pub is_max_product: bool,
}

impl Attempt {
    pub const FIRST: Self = Self {
        precision: FastWeight::PRECISION,
        is_conservative: false,
        is_conditioned: false,
        is_max_product: false,
    };

    fn choose_after_refusal(self, has_evidence: bool) -> Option<Self> {
        if !self.is_conservative {
            return Some(Self { is_conservative: true, ..self });
        }
        (has_evidence && !self.is_conditioned).then_some(Self {
            is_conservative: false,
            is_conditioned: true,
            ..self
        })
    }
}

enum Outcome {
    Answer(Batch),
    Retry(Attempt),
}

/// Every member of `control_tree`, which includes those of the model tree, calls this. Its root gets
/// the rows, ordered by variable and state, and the others get none.
///
/// An error is returned only on the rank that finds it. The caller then cancels the other ranks.
pub async fn compute_marginals(
    communicator: &Communicator,
    control_tree: &Tree,
    input: RankInput,
) -> Result<Batch> {
    let mut attempt = Attempt { is_max_product: input.query.is_max_product, ..Attempt::FIRST };
    let mut attempt_index = 0;
    // A query of all variables is likely to meet a rounding tie, which abridged messages cannot decide.
    let mut may_abridge = !attempt.is_max_product
        && input.query.variables.is_some()
        && input.model_tree.list_members().len() > 1;
    loop {
        match run_attempt(
            &communicator.open_channel(attempt_index),
            control_tree,
            &input,
            attempt,
            may_abridge,
        )
        .await?
        {
            Outcome::Answer(batch) => return Ok(batch),
            Outcome::Retry(next_attempt) => attempt = next_attempt,
        }
        (attempt_index, may_abridge) = (attempt_index + 1, false);
    }
}

async fn run_attempt(
    communicator: &Communicator,
    control_tree: &Tree,
    input: &RankInput,
    attempt: Attempt,
    may_abridge: bool,
) -> Result<Outcome> {
    let (tree_channel, result_channel) =
        (&communicator.open_channel(0), &communicator.open_channel(1));
    let context = Arc::new(RankContext::new(input.clone(), communicator.rank(), attempt));
    let participant = Participant {
        context,
        tree_channel,
        result_channel,
        coordinator: control_tree.root,
        may_abridge,
    };
    let wait_for_outcome = async {
        if communicator.rank() != control_tree.root {
            let next_attempt: Option<Attempt> = communicator.broadcast(control_tree, None).await?;
            return Ok(next_attempt.map_or(Outcome::Answer(Batch::empty(3)), Outcome::Retry));
        }
        let outcome = collect_reports(result_channel, input, attempt, may_abridge).await?;
        let next_attempt =
            if let Outcome::Retry(next_attempt) = outcome { Some(next_attempt) } else { None };
        communicator.broadcast(control_tree, Some(next_attempt)).await?;
        Ok(outcome)
    };
    let outcome = match (attempt.is_max_product, attempt.precision) {
        (false, FastWeight::PRECISION) => {
            participant.serve_attempt::<FirstWeight, _>(wait_for_outcome).await
        }
        (false, _) => participant.serve_attempt::<SumWeight<WideWeight>, _>(wait_for_outcome).await,
        (true, FastWeight::PRECISION) => {
            participant.serve_attempt::<MaxWeight<FastWeight>, _>(wait_for_outcome).await
        }
        (true, _) => participant.serve_attempt::<MaxWeight<WideWeight>, _>(wait_for_outcome).await,
    };
    outcome.map_err(|error| match attempt.is_conditioned && error == create_zero_model_error() {
        true => create_evidence_error(&input.query.evidence),
        false => error,
    })
}

async fn collect_reports(
    result_channel: &Communicator,
    input: &RankInput,
    attempt: Attempt,
    may_abridge: bool,
) -> Result<Outcome> {
    let reporters = match result_channel.receive::<Announcement>(input.model_tree.root).await? {
        Ok(reporters) => reporters,
        Err(refusal) => {
            let next_attempt = attempt.choose_after_refusal(!input.query.evidence.is_empty());
            return next_attempt.map(Outcome::Retry).ok_or(refusal);
        }
    };
    let mut reports = Vec::new();
    for reporter in reporters.iter() {
        reports.push(result_channel.receive_bytes(reporter).await);
    }
    let batch = run_compute(move || sort_reports(&reports)).await?;
    if batch.columns[2].count_nulls() == 0 {
        return Ok(Outcome::Answer(batch));
    }
    if may_abridge {
        return Ok(Outcome::Retry(attempt));
    }
    if attempt.precision >= MAX_PRECISION {
        let message = format!(
            "rounding a marginal correctly requires more than the limit of {MAX_PRECISION} mantissa bits"
        );
        return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
    }
    Ok(Outcome::Retry(Attempt { precision: attempt.precision * PRECISION_GROWTH, ..attempt }))
}

fn sort_reports(reports: &[bytes::Bytes]) -> Result<Batch> {
    let batches: Vec<Batch> =
        reports.iter().map(|report| decode_batch(report)).collect::<Result<_>>()?;
    if batches.iter().any(|batch| batch.columns.len() != 3) {
        return Err(Error::corrupted("a report of marginals does not have three columns"));
    }
    let batch = Batch::concatenate(3, &batches);
    let mut order: Vec<u32> = (0..batch.row_count as u32).collect();
    order.sort_unstable_by(|&left, &right| {
        let compare_column = |index: usize| {
            batch.columns[index].compare_at(left as usize, &batch.columns[index], right as usize)
        };
        compare_column(0).then_with(|| compare_column(1))
    });
    Ok(batch.take(&order))
}
