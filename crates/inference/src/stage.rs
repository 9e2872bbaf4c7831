//! The computation of one rank in one attempt: its local stage and its merge stage, without I/O.

use std::collections::BTreeMap;
use std::iter::successors;
use std::sync::Arc;

use cutwise_holders::{Holders, KeyCode, compute_text_code};
use cutwise_topology::Tree;
use cutwise_types::{NodeId, Result, TableId};
use itertools::Itertools;
use serde::Serialize;

use crate::forest::Forest;
use crate::merge::{Merged, StageInput};
use crate::model::{Model, Variable};
use crate::plan::{PlanOptions, StageKind, create_width_error};
use crate::query::{Attempt, RankInput};
use crate::runs::ModelFragment;
use crate::weight::Weight;
use crate::wire::{ResidualUpdate, Version};

/// About a minute of a 2 Mbit/s link.
const MAX_RESIDUAL_ENTRIES: f64 = (1 << 20) as f64;

/// What a cache slot holds.
#[derive(Serialize)]
pub enum Role {
    Section { slot_index: u32 },
    LocalStage,
    MergeStage { root: NodeId },
    SentResidual { parent: NodeId },
    ReceivedResiduals { child: NodeId },
}

pub struct RankContext {
    pub input: RankInput,
    pub rank: NodeId,
    pub attempt: Attempt,
    /// For the code of each shared variable, the lowest common ancestor of its holders.
    meeting_ranks: BTreeMap<KeyCode, NodeId>,
}

struct MergeStage<W> {
    forest: Arc<Forest<W>>,
    residual_version: Version,
}

impl RankContext {
    pub fn new(input: RankInput, rank: NodeId, attempt: Attempt) -> Self {
        let shared_keys = input.holders.iter();
        let meeting_ranks = shared_keys
            .map(|(code, holders)| (code, find_meeting_rank(&input.model_tree, rank, holders)))
            .collect();
        Self { input, rank, attempt, meeting_ranks }
    }

    /// Returns the context of this attempt at the first precision, if a higher one prunes its factors.
    pub fn create_pruning_context(&self) -> Option<Self> {
        let attempt = Attempt { precision: Attempt::FIRST.precision, ..self.attempt };
        (attempt != self.attempt && !attempt.is_max_product && self.input.query.variables.is_some())
            .then(|| Self::new(self.input.clone(), self.rank, attempt))
    }

    pub fn get_slot(&self, role: Role) -> Version {
        Version::from_content(&(&self.input.query.stored_model, self.rank, self.attempt, role))
    }

    pub fn get_fragment(&self) -> ModelFragment<'_> {
        let RankInput { query, snapshot, .. } = &self.input;
        let (table, column_indexes) = match &query.stored_model {
            Some(model) => (model.table, model.column_indexes),
            None => (TableId(0), [0, 1, 2, 3]),
        };
        ModelFragment { home: self.rank, table, column_indexes, snapshot }
    }

    /// Returns the codes of the variables that other ranks hold too, in ascending order.
    pub fn list_shared_codes(&self) -> Vec<KeyCode> {
        self.meeting_ranks.keys().copied().collect()
    }

    pub fn is_shared(&self, code: KeyCode) -> bool {
        self.meeting_ranks.contains_key(&code)
    }

    /// Returns the evidence that is applied to the rows, before any stage is compiled.
    pub fn get_compiled_evidence(&self) -> &[(String, i32)] {
        if self.attempt.is_conditioned { &self.input.query.evidence } else { &[] }
    }

    /// Returns the query variables, followed by the observed variables.
    pub fn iterate_names(&self) -> impl Iterator<Item = &String> {
        let query = &self.input.query;
        query.variables.iter().flatten().chain(query.evidence.iter().map(|(name, _)| name))
    }

    /// Whether [`Self::run_merge_stage`] would compute no message.
    pub fn is_merge_trivial<W: Weight>(
        &self,
        inputs: &[StageInput<W>],
        input_versions: &[Version],
    ) -> bool {
        let (slot, version) = self.identify_merge_stage(input_versions);
        let Some(stage) = self.input.cache.get_version::<MergeStage<W>>(slot, version) else {
            return false;
        };
        self.input.query.variables.is_some()
            && inputs.iter().all(|input| input.changed_factors.is_empty())
            && self
                .input
                .query
                .evidence
                .iter()
                .all(|(name, _)| stage.forest.find_eliminated(name).is_none())
    }

    /// `input_versions` identify the residuals of `inputs`. Also returns that of the output.
    pub fn run_merge_stage<W: Weight>(
        &self,
        inputs: Vec<StageInput<W>>,
        input_versions: &[Version],
    ) -> Result<(Merged<W>, Version)> {
        let (slot, version) = self.identify_merge_stage(input_versions);
        let stage = self
            .input
            .cache
            .get_or_build(slot, version, || self.compile_merge_stage(&inputs).map(Arc::new))?;
        Ok((Merged::run_upward(stage.forest.clone(), inputs, self)?, stage.residual_version))
    }

    fn identify_merge_stage(&self, input_versions: &[Version]) -> (Version, Version) {
        let slot = self.get_slot(Role::MergeStage { root: self.input.model_tree.root });
        (slot, Version::from_content(&(input_versions, &self.meeting_ranks)))
    }

    fn compile_merge_stage<W: Weight>(&self, inputs: &[StageInput<W>]) -> Result<MergeStage<W>> {
        let assign_meeting_rank = |variable: &Variable| {
            let meeting_rank = variable
                .meeting_rank
                .or_else(|| self.find_shared_variable(variable))
                .or(Some(self.rank));
            Variable { meeting_rank, ..variable.clone() }
        };
        let model = Model::concatenate(
            inputs.iter().map(|input| &input.residual),
            assign_meeting_rank,
            &self.input.cache.memory,
        )?;
        let tree = &self.input.model_tree;
        let have_holders_met = |variable: &Variable| {
            successors(variable.meeting_rank, |&rank| tree.get_parent(rank)).contains(&self.rank)
        };
        let queried_names = inputs
            .iter()
            .flat_map(StageInput::iterate_affected_names)
            .chain(self.iterate_names().map(String::as_str));
        let options = PlanOptions {
            is_eliminable: model.variables.list.iter().map(have_holders_met).collect(),
            kind: if tree.root == self.rank { StageKind::Final } else { StageKind::Intermediate },
            is_conservative: self.attempt.is_conservative,
            queried_variables: queried_names
                .filter_map(|name| model.variables.find_index(name))
                .collect(),
        };
        let forest = Arc::new(Forest::compile(model, &options, &self.input.cache.memory)?);
        let entry_count =
            forest.residual.factors.iter().map(|factor| factor.weights.len() as f64).sum();
        if entry_count > MAX_RESIDUAL_ENTRIES {
            return Err(create_width_error(
                entry_count,
                "entries to cross one link",
                MAX_RESIDUAL_ENTRIES,
            ));
        }
        let encoding_bytes = ResidualUpdate::estimate_encoding_bytes(&forest.residual);
        let _reservation = self.input.cache.memory.reserve(encoding_bytes)?;
        let residual_version =
            Version::from_content(&ResidualUpdate::encode_complete(&forest.residual));
        Ok(MergeStage { forest, residual_version })
    }

    /// Returns the meeting rank of a local variable, or `None` if it is private.
    fn find_shared_variable(&self, variable: &Variable) -> Option<NodeId> {
        self.meeting_ranks.get(&compute_text_code(&variable.name)).copied()
    }
}

/// A listed holder outside `tree` is not scanned, and is ignored.
fn find_meeting_rank(tree: &Tree, rank: NodeId, holders: &Holders) -> NodeId {
    let Holders::Listed(holders) = holders else { return tree.root };
    let iterate_ancestors = |rank| successors(Some(rank), |&rank| tree.get_parent(rank));
    let is_common = |ancestor: &NodeId| {
        holders.iter().all(|&(holder, _)| {
            !tree.contains(holder) || iterate_ancestors(holder).contains(ancestor)
        })
    };
    iterate_ancestors(rank).find(is_common).unwrap_or(tree.root)
}
