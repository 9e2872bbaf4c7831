//! The messages that one rank exchanges along the model tree in one attempt.
//!
//! Every rank sends one [`Upward`] message. Only the ranks between the root and a query variable
//! receive outside messages, and those that eliminate a query variable report to the coordinator.

use std::convert::Infallible;
use std::sync::Arc;

use cutwise_collective::Communicator;
use cutwise_encoding::encode_batch;
use cutwise_runtime::run_compute;
use cutwise_types::{Batch, Error, NodeId, NodeSet, Result, SqlState};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::model::ReservedModel;
use crate::propagate::Propagation;
use crate::stage::{Merged, RankContext, Role, StageInput};
use crate::weight::Weight;
use crate::wire::{
    ResidualUpdate, Version, WireTables, check_factor_indexes, decode_tables, encode_tables,
};

#[derive(Serialize, Deserialize)]
struct Upward {
    version: Version,
    update: ResidualUpdate,
    changed_factors: WireTables,
    requested_factors: Vec<u32>,
    findings: Findings,
}

/// Where a subtree found the variables that the query names.
#[derive(Default, Serialize, Deserialize)]
struct Findings {
    /// Indexes into the query variables followed by the observed variables.
    name_indexes: Vec<usize>,
    /// The ranks that eliminate a query variable.
    reporters: NodeSet,
}

/// What the root tells the coordinator: the ranks that will report, or why the model is refused.
pub type Announcement = Result<NodeSet>;

#[derive(Serialize, Deserialize)]
enum Downward {
    /// The parent lacks the version that the child's update requires.
    ResendResidual,
    OutsideMessages(WireTables),
}

/// A rank's stages after their upward passes.
struct Stages<W> {
    local: Propagation<W>,
    merged: Merged<W>,
    /// For each input of the merge stage but the first, the child that waits for outside messages.
    waiting_children: Vec<Option<NodeId>>,
}

pub struct Participant<'a> {
    pub context: Arc<RankContext>,
    pub tree_channel: &'a Communicator,
    pub result_channel: &'a Communicator,
    pub coordinator: NodeId,
}

impl Participant<'_> {
    /// Serves the attempt until the caller drops the future.
    pub async fn serve_attempt<W: Weight>(&self) -> Result<Infallible> {
        let tree = &self.context.input.model_tree;
        if let Some(parent) = tree.get_parent(self.context.rank) {
            return self.serve_parent::<W>(parent).await;
        }
        if tree.root == self.context.rank {
            self.serve_as_root::<W>().await?;
        }
        std::future::pending().await
    }

    async fn serve_as_root<W: Weight>(&self) -> Result<()> {
        let (stages, findings) = match self.run_upward::<W>().await {
            Err(error) if error.state == SqlState::LIMIT_EXCEEDED => {
                self.result_channel.send(self.coordinator, &Announcement::Err(error));
                return Ok(());
            }
            outcome => outcome?,
        };
        let found: foldhash::HashSet<usize> = findings.name_indexes.into_iter().collect();
        if let Some((_, name)) =
            self.iterate_names().enumerate().find(|(index, _)| !found.contains(index))
        {
            return Err(Error::invalid_parameter(format!(
                "unknown variable \"{name}\": no factor of the model has it"
            )));
        }
        self.result_channel.send(self.coordinator, &Announcement::Ok(findings.reporters));
        self.run_downward(&stages, Vec::new()).await
    }

    async fn serve_parent<W: Weight>(&self, parent: NodeId) -> Result<Infallible> {
        let (stages, findings) = self.run_upward::<W>().await?;
        let Merged { propagation, residual_version: version, .. } = &stages.merged;
        let (cache, residual) = (&self.context.input.cache, &propagation.forest.residual);
        let slot = self.context.get_slot(Role::SentResidual { parent });
        let previous = cache.get_latest::<ReservedModel<W>>(slot);
        cache
            .get_or_build(slot, *version, || ReservedModel::new(residual.clone(), &cache.memory))?;
        let upward = Upward {
            version: *version,
            update: ResidualUpdate::encode(
                *version,
                residual,
                previous.as_ref().map(|(version, sent)| (*version, &*sent.model)),
            ),
            changed_factors: encode_tables(&propagation.list_changed_factors()?),
            requested_factors: propagation.list_requested_factors(),
            findings,
        };
        self.tree_channel.send(parent, &upward);
        if upward.requested_factors.is_empty() {
            self.run_downward(&stages, Vec::new()).await?;
        }
        loop {
            match self.tree_channel.receive(parent).await? {
                Downward::ResendResidual => {
                    self.tree_channel.send(parent, &ResidualUpdate::encode_complete(residual))
                }
                Downward::OutsideMessages(messages) => self.run_downward(&stages, messages).await?,
            }
        }
    }

    fn iterate_names(&self) -> impl Iterator<Item = &String> {
        let query = &self.context.input.query;
        query.variables.iter().flatten().chain(query.evidence.iter().map(|(name, _)| name))
    }

    async fn run_upward<W: Weight>(&self) -> Result<(Arc<Stages<W>>, Findings)> {
        let context = self.context.clone();
        let (local, mut inputs) = run_compute(move || context.run_local_stage::<W>()).await?;
        let (mut children, mut findings) = (vec![None; inputs.len() - 1], Findings::default());
        for child in self.context.input.model_tree.list_children(self.context.rank) {
            let input = self.receive_input(child, &mut findings).await?;
            children.push(Some(child).filter(|_| !input.requested_factors.is_empty()));
            inputs.push(input);
        }
        let context = self.context.clone();
        let merged = match context.is_merge_trivial(&inputs) {
            true => context.run_merge_stage(inputs)?,
            false => run_compute(move || context.run_merge_stage(inputs)).await?,
        };
        for propagation in [&local, &merged.propagation] {
            findings.name_indexes.extend(
                self.iterate_names()
                    .positions(|name| propagation.forest.find_eliminated(name).is_some()),
            );
            findings.reporters.extend(propagation.has_targets().then_some(self.context.rank));
        }
        Ok((Arc::new(Stages { local, merged, waiting_children: children }), findings))
    }

    async fn receive_input<W: Weight>(
        &self,
        child: NodeId,
        findings: &mut Findings,
    ) -> Result<StageInput<W>> {
        let Upward {
            version,
            mut update,
            changed_factors,
            requested_factors,
            findings: child_findings,
        } = self.tree_channel.receive(child).await?;
        findings.name_indexes.extend(child_findings.name_indexes);
        findings.reporters.extend(child_findings.reporters.iter());

        let (cache, precision) = (&self.context.input.cache, self.context.attempt.precision);
        let slot = self.context.get_slot(Role::ReceivedResidual { child });
        let required_version = update.get_required_version(version);
        let base = required_version
            .and_then(|required| cache.get_version::<ReservedModel<W>>(slot, required))
            .map(|received| received.model.clone());
        if required_version.is_some() && base.is_none() {
            self.tree_channel.send(child, &Downward::ResendResidual);
            update = self.tree_channel.receive(child).await?;
        }
        let residual = match update {
            ResidualUpdate::Unchanged => update.apply(base, precision)?,
            _ => run_compute(move || update.apply(base, precision)).await?,
        };
        let residual = cache
            .get_or_build(slot, version, || ReservedModel::new(residual, &cache.memory))?
            .model
            .clone();
        check_factor_indexes(&requested_factors, &residual)?;
        Ok(StageInput {
            version,
            changed_factors: decode_tables(changed_factors, &residual, precision)?,
            residual,
            requested_factors,
        })
    }

    async fn run_downward<W: Weight>(
        &self,
        stages: &Arc<Stages<W>>,
        messages: WireTables,
    ) -> Result<()> {
        if !stages.local.has_requests() && !stages.merged.propagation.has_requests() {
            return Ok(());
        }
        let (shared_stages, precision) = (stages.clone(), self.context.attempt.precision);
        let (child_messages, report) = run_compute(move || {
            let Stages { local, merged, .. } = &*shared_stages;
            let mut rows = Vec::new();
            let messages = decode_tables(messages, &merged.propagation.forest.residual, precision)?;
            let input_messages = merged.run_downward(&messages, &mut rows)?;
            local.run_downward(&input_messages[0], &mut rows)?;
            let report = (!rows.is_empty()).then(|| encode_batch(&Batch::from_rows(3, &rows)));
            Ok((input_messages[1..].iter().map(encode_tables).collect_vec(), report))
        })
        .await?;
        for (child, messages) in stages.waiting_children.iter().zip(child_messages) {
            if let Some(child) = child {
                self.tree_channel.send(*child, &Downward::OutsideMessages(messages));
            }
        }
        if let Some(report) = report {
            self.result_channel.send_bytes(self.coordinator, report.into());
        }
        Ok(())
    }
}
