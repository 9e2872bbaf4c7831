//! The messages that one rank exchanges along the model tree in one attempt.
//!
//! Every rank sends one [`Upward`] message, or a refusal. Only the ranks between the root and a query variable
//! receive outside messages, and those that eliminate a query variable report to the coordinator.

use std::convert::Infallible;
use std::sync::Arc;

use cutwise_collective::Communicator;
use cutwise_encoding::encode_batch;
use cutwise_runtime::{run_compute, run_compute_unless};
use cutwise_types::{Batch, Error, NodeId, NodeSet, Result, SqlState};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::link_residuals::{ReceivedResiduals, SentResidual};
use crate::local_stage::LocalPass;
use crate::merge::{Merged, StageInput};
use crate::model::ReservedModel;
use crate::propagate::ResultRows;
use crate::stage::RankContext;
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
    locations: VariableLocations,
}

/// Where a subtree found the variables that the query names.
#[derive(Default, Serialize, Deserialize)]
struct VariableLocations {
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
    local: LocalPass<W>,
    merged: Merged<W>,
    residual_version: Version,
    /// For each input of the merge stage but the first, the child that waits for outside messages.
    waiting_children: Vec<Option<NodeId>>,
}

pub struct Participant<'a> {
    pub context: Arc<RankContext>,
    pub tree_channel: &'a Communicator,
    pub result_channel: &'a Communicator,
    pub coordinator: NodeId,
    /// Applies to the messages that depend on the query. See [`encode_tables`].
    pub may_abridge: bool,
}

impl Participant<'_> {
    /// Serves the attempt until its `outcome` is known.
    pub async fn serve_attempt<W: Weight, T>(
        &self,
        outcome: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut sent = None;
        let outcome = tokio::select! {
            biased;
            Err(error) = self.serve_tree::<W>(&mut sent) => Err(error),
            outcome = outcome => outcome,
        }?;
        if let Some(sent) = sent {
            sent.confirm_receipt(&self.context);
        }
        Ok(outcome)
    }

    async fn serve_tree<W: Weight>(
        &self,
        sent: &mut Option<SentResidual<W>>,
    ) -> Result<Infallible> {
        let tree = &self.context.input.model_tree;
        if let Some(parent) = tree.get_parent(self.context.rank) {
            return self.serve_parent(parent, sent).await;
        }
        if tree.root == self.context.rank {
            self.serve_as_root::<W>().await?;
        }
        std::future::pending().await
    }

    async fn serve_as_root<W: Weight>(&self) -> Result<()> {
        let (stages, locations) = match self.run_upward::<W>().await {
            Err(error) if error.state == SqlState::LIMIT_EXCEEDED => {
                self.result_channel.send(self.coordinator, &Announcement::Err(error));
                return Ok(());
            }
            outcome => outcome?,
        };
        let found: foldhash::HashSet<usize> = locations.name_indexes.into_iter().collect();
        if let Some((_, name)) =
            self.context.iterate_names().enumerate().find(|(index, _)| !found.contains(index))
        {
            return Err(Error::invalid_parameter(format!(
                "unknown variable \"{name}\": no factor of the model has it"
            )));
        }
        self.result_channel.send(self.coordinator, &Announcement::Ok(locations.reporters));
        self.run_downward(&stages, Vec::new()).await
    }

    async fn serve_parent<W: Weight>(
        &self,
        parent: NodeId,
        sent: &mut Option<SentResidual<W>>,
    ) -> Result<Infallible> {
        let (stages, locations) = match self.run_upward::<W>().await {
            Err(error) if error.state == SqlState::LIMIT_EXCEEDED => {
                self.tree_channel.send(parent, &Result::<Upward>::Err(error));
                return std::future::pending().await;
            }
            outcome => outcome?,
        };
        let StageInput { ref residual, changed_factors, requested_factors } =
            stages.merged.propagation.export_residual()?;
        let (version, needs_outside_messages) =
            (stages.residual_version, !requested_factors.is_empty());
        let sent = sent.insert(SentResidual { parent, version, model: residual.clone() });
        let upward = Upward {
            version,
            update: sent.encode_update(&self.context),
            changed_factors: encode_tables(&changed_factors, self.may_abridge),
            requested_factors,
            locations,
        };
        self.tree_channel.send(parent, &Result::<Upward>::Ok(upward));
        if !needs_outside_messages {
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

    async fn run_upward<W: Weight>(&self) -> Result<(Arc<Stages<W>>, VariableLocations)> {
        let context = self.context.clone();
        let (local, local_input) = run_compute(move || {
            let local = LocalPass::<W>::run_upward(&context)?;
            let input = local.get_merged().propagation.export_residual()?;
            Ok((local, input))
        })
        .await?;
        let (mut inputs, mut versions) = (vec![local_input], vec![local.get_version()]);
        let (mut waiting_children, mut locations) = (Vec::new(), VariableLocations::default());
        for child in self.context.input.model_tree.list_children(self.context.rank) {
            let (input, version) = self.receive_input(child, &mut locations).await?;
            waiting_children.push(Some(child).filter(|_| !input.requested_factors.is_empty()));
            inputs.push(input);
            versions.push(version);
        }
        let context = self.context.clone();
        let is_trivial = context.is_merge_trivial(&inputs, &versions);
        let (merged, residual_version) =
            run_compute_unless(is_trivial, move || context.run_merge_stage(inputs, &versions))
                .await?;
        locations.name_indexes.extend(&local.section_name_indexes);
        for forest in [&local.get_merged().propagation.forest, &merged.propagation.forest] {
            let names = self.context.iterate_names();
            locations
                .name_indexes
                .extend(names.positions(|name| forest.find_eliminated(name).is_some()));
        }
        let has_targets = local.has_targets() || merged.propagation.has_targets();
        locations.reporters.extend(has_targets.then_some(self.context.rank));
        Ok((Arc::new(Stages { local, merged, residual_version, waiting_children }), locations))
    }

    async fn receive_input<W: Weight>(
        &self,
        child: NodeId,
        locations: &mut VariableLocations,
    ) -> Result<(StageInput<W>, Version)> {
        let Upward {
            version,
            mut update,
            changed_factors,
            requested_factors,
            locations: child_locations,
        } = self.tree_channel.receive::<Result<Upward>>(child).await??;
        locations.name_indexes.extend(child_locations.name_indexes);
        locations.reporters.extend(child_locations.reporters.iter());

        let (cache, precision) = (&self.context.input.cache, self.context.attempt.precision);
        let received = ReceivedResiduals::<W>::open(&self.context, child)?;
        let residual = match received.find_version(version) {
            Some(residual) => residual,
            None => {
                let required_version = update.get_required_version(version);
                let base = required_version.and_then(|required| received.find_version(required));
                if required_version.is_some() && base.is_none() {
                    self.tree_channel.send(child, &Downward::ResendResidual);
                    update = self.tree_channel.receive(child).await?;
                }
                let residual = run_compute(move || update.apply(base, precision)).await?;
                received.add_version(version, ReservedModel::new(residual.clone(), &cache.memory)?);
                residual
            }
        };
        check_factor_indexes(&requested_factors, &residual)?;
        let changed_factors = decode_tables(changed_factors, &residual, precision)?;
        Ok((StageInput { residual, changed_factors, requested_factors }, version))
    }

    async fn run_downward<W: Weight>(
        &self,
        stages: &Arc<Stages<W>>,
        messages: WireTables,
    ) -> Result<()> {
        if !stages.local.has_targets() && !stages.merged.propagation.has_requests() {
            return Ok(());
        }
        let (shared_stages, context, may_abridge) =
            (stages.clone(), self.context.clone(), self.may_abridge);
        let (child_messages, report) = run_compute(move || {
            let Stages { local, merged, .. } = &*shared_stages;
            let mut rows = ResultRows::new(&context.input.cache.query_memory);
            let messages = decode_tables(
                messages,
                &merged.propagation.forest.residual,
                context.attempt.precision,
            )?;
            let input_messages = merged.run_downward(&messages, &mut rows)?;
            local.run_downward(&context, &input_messages[0], &mut rows)?;
            let report =
                (!rows.list.is_empty()).then(|| encode_batch(&Batch::from_rows(3, &rows.list)));
            let child_messages =
                input_messages[1..].iter().map(|tables| encode_tables(tables, may_abridge));
            Ok((child_messages.collect_vec(), report))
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
