//! The messages between a rank and the copy that runs its pipeline.

use std::time::Duration;

use bytes::Bytes;
use cutwise_algebra::{Plan, RelationId};
use cutwise_encoding::{decode_batch, encode_batch};
use cutwise_expression::Field;
use cutwise_job::{FragmentVersion, JobId};
use cutwise_operators::{LocalContext, Relation};
use cutwise_runtime::{decode_message, encode_message, run_compute};
use cutwise_transport::{Class, Request, Service};
use cutwise_types::Result;
use serde::{Deserialize, Serialize};

use crate::stage::computation::Computation;
use crate::stage::{Pipeline, Work};

#[derive(Serialize, Deserialize)]
pub(crate) enum DelegationRequest {
    /// The reply is an [`Offer`], or `None` if the receiver lacks `version`. `work` takes `cpu_seconds`
    /// on the sender.
    Probe { version: FragmentVersion, work: Work, cpu_seconds: f64 },
    /// The reply is an [`Outcome`].
    Run(JobId, DelegatedPipeline),
    /// Has no reply.
    Cancel(JobId),
}

impl Request for DelegationRequest {
    const SERVICE: Service = Service::DELEGATION;

    fn get_class(&self) -> Class {
        match self {
            Self::Run(id, _) => Class::Query { flow: id.to_flow() },
            Self::Probe { .. } | Self::Cancel(_) => Class::Control,
        }
    }
}

/// What a pipeline would take on a copy.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Offer {
    /// The copy has usually just run the same operators on its own fragment.
    pub cpu_seconds: f64,
    pub wait_seconds: f64,
}

impl Offer {
    pub fn get_total_seconds(self) -> f64 {
        self.cpu_seconds + self.wait_seconds
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DelegatedPipeline {
    pub version: FragmentVersion,
    /// An encoded [`Operators`].
    operators: Bytes,
    /// See `LocalContext::max_join_time`.
    pub max_join_time: Option<Duration>,
    pub max_output_bytes: usize,
    pub timeout: Duration,
}

/// A plan, and the encoded rows of its inputs.
type Operators = (Plan, Vec<(RelationId, Vec<Field>, Bytes)>);

#[derive(Serialize, Deserialize)]
pub(crate) enum Outcome {
    Rows { bytes: Bytes, cpu_time: Duration },
    TooLarge,
    Failed,
}

impl DelegatedPipeline {
    /// Returns `None` if the operators and their inputs take over `max_bytes`, which also bounds the output.
    pub async fn encode(
        computation: &Computation,
        version: FragmentVersion,
        max_bytes: usize,
        timeout: Duration,
    ) -> Result<Option<Self>> {
        let pipeline = computation.pipeline.clone();
        let operators = run_compute(move || {
            let inputs = pipeline.relations.iter().map(|(&id, rows)| {
                (id, rows.fields.clone(), Bytes::from(encode_batch(&rows.batch)))
            });
            Ok(encode_message::<Operators>(&(pipeline.plan.clone(), inputs.collect())))
        })
        .await?;
        Ok((operators.len() <= max_bytes).then_some(Self {
            version,
            operators,
            max_join_time: computation.context.max_join_time,
            max_output_bytes: max_bytes,
            timeout,
        }))
    }

    /// Charges the inputs to the memory of `context`.
    pub fn decode_pipeline(&self, context: &LocalContext) -> Result<Pipeline> {
        let (plan, inputs): Operators = decode_message(&self.operators)?;
        let relations = inputs.into_iter().map(|(id, fields, bytes)| {
            Ok((id, Relation::reserve(fields, decode_batch(&bytes)?, &context.resources.memory)?))
        });
        Ok(Pipeline { plan, relations: relations.collect::<Result<_>>()? })
    }
}

/// Returns the rows that a copy has computed in `cpu_time`, and caches them as if this node had.
pub(super) async fn decode_output(
    computation: &Computation,
    bytes: Bytes,
    cpu_time: Duration,
) -> Result<Relation> {
    let computation = computation.clone();
    run_compute(move || {
        let (rows, Computation { pipeline, context, .. }) = (decode_batch(&bytes)?, &computation);
        if let Some(entry) = computation.open_cache_entry() {
            entry.store_output(&rows, cpu_time)?;
        }
        Relation::reserve(pipeline.plan.get_fields(), rows, &context.resources.memory)
    })
    .await
}
