//! The computation of one rank in one attempt: its local stage and its merge stage, without I/O.

use std::collections::BTreeMap;
use std::iter::successors;
use std::sync::Arc;

use cutwise_algebra::ScanColumn;
use cutwise_holders::{Holders, KeyCode, compute_text_code};
use cutwise_topology::Tree;
use cutwise_types::{Error, NodeId, Result};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::Serialize;

use crate::digest::FragmentReader;
use crate::forest::Forest;
use crate::local_stage::{BaseStage, LocalCompiler};
use crate::model::{IndexedTables, Model, Variable, Variables};
use crate::plan::{PlanOptions, create_width_error};
use crate::propagate::{Propagation, ResultRows};
use crate::query::{Attempt, RankInput};
use crate::weight::Weight;
use crate::wire::{ResidualUpdate, Version};

/// About a minute of a 2 Mbit/s link.
const MAX_RESIDUAL_ENTRIES: f64 = (1 << 20) as f64;

/// What a cache slot holds.
#[derive(Serialize)]
pub enum Role {
    BaseStage,
    LocalStage,
    MergeStage {
        root: NodeId,
    },
    /// A link's two ends each keep the residual that last crossed it.
    SentResidual {
        parent: NodeId,
    },
    ReceivedResidual {
        child: NodeId,
    },
}

/// An earlier stage's residual, and what one query changes in it and needs from it.
pub struct StageInput<W> {
    pub version: Version,
    pub residual: Arc<Model<W>>,
    pub changed_factors: IndexedTables<W>,
    pub requested_factors: Vec<u32>,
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

/// The merge stage after its upward pass.
pub struct Merged<W> {
    pub propagation: Propagation<W>,
    pub residual_version: Version,
    /// The input residuals, whose concatenated factors are the forest's input.
    sources: Vec<Arc<Model<W>>>,
}

impl RankContext {
    pub fn new(input: RankInput, rank: NodeId, attempt: Attempt) -> Self {
        let shared_keys = input.holders.iter();
        let meeting_ranks = shared_keys
            .map(|(code, holders)| (code, find_meeting_rank(&input.model_tree, rank, holders)))
            .collect();
        Self { input, rank, attempt, meeting_ranks }
    }

    pub fn get_slot(&self, role: Role) -> Version {
        Version::from_content(&(self.input.query.factors.table, self.rank, self.attempt, role))
    }

    pub fn run_local_stage<W: Weight>(&self) -> Result<(Propagation<W>, Vec<StageInput<W>>)> {
        let RankInput { query, snapshot, cache, .. } = &self.input;
        let stored_indexes = query.factors.columns.iter().filter_map(|(column, _)| match column {
            ScanColumn::Stored(index) => Some(*index),
            _ => None,
        });
        let column_indexes = stored_indexes
            .collect_array()
            .ok_or_else(|| Error::internal("marginals must scan four stored columns"))?;
        let compiler = LocalCompiler {
            reader: FragmentReader { snapshot, column_indexes, memory: &cache.memory },
            shared_codes: self.meeting_ranks.keys().copied().collect(),
            attempt: self.attempt,
        };
        let version = Version::from_content(&(
            snapshot.compute_version().0,
            column_indexes,
            &compiler.shared_codes,
        ));
        // Looked up for every query, so that it is not evicted long before the stage that shares its memory.
        let base = cache.get_or_build(
            self.get_slot(Role::BaseStage),
            Version::from_content(&column_indexes),
            || Ok(Arc::<Mutex<Option<BaseStage<W>>>>::default()),
        )?;
        let stage = cache.get_or_build(self.get_slot(Role::LocalStage), version, || {
            compiler.build_stage(version, &mut base.lock()).map(Arc::new)
        })?;
        let propagation = Propagation::run_upward(
            stage.forest.clone(),
            query,
            Vec::new(),
            Vec::new(),
            self.attempt.precision,
            &cache.query_memory,
        )?;
        let mut outputs = vec![StageInput {
            version: stage.version,
            residual: propagation.forest.residual.clone(),
            changed_factors: propagation.list_changed_factors()?,
            requested_factors: propagation.list_requested_factors(),
        }];
        outputs.extend(stage.added_factors.as_ref().map(|added| StageInput {
            version: stage.version,
            residual: added.model.clone(),
            changed_factors: Vec::new(),
            requested_factors: Vec::new(),
        }));
        Ok((propagation, outputs))
    }

    /// Whether [`Self::run_merge_stage`] would compute no message.
    pub fn is_merge_trivial<W: Weight>(&self, inputs: &[StageInput<W>]) -> bool {
        let (slot, version) = self.identify_merge_stage(inputs);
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

    pub fn run_merge_stage<W: Weight>(&self, inputs: Vec<StageInput<W>>) -> Result<Merged<W>> {
        let (slot, version) = self.identify_merge_stage(&inputs);
        let stage = self
            .input
            .cache
            .get_or_build(slot, version, || self.compile_merge_stage(&inputs).map(Arc::new))?;
        let (mut changed_factors, mut requested_factors, mut offset) = (Vec::new(), Vec::new(), 0);
        for input in &inputs {
            for (factor, table) in &input.changed_factors {
                changed_factors.push((
                    offset + factor,
                    stage.forest.variables.import_table(table, &input.residual.variables)?,
                ));
            }
            requested_factors.extend(input.requested_factors.iter().map(|factor| offset + factor));
            offset += input.residual.factors.len() as u32;
        }
        let propagation = Propagation::run_upward(
            stage.forest.clone(),
            &self.input.query,
            changed_factors,
            requested_factors,
            self.attempt.precision,
            &self.input.cache.query_memory,
        )?;
        let sources = inputs.into_iter().map(|input| input.residual).collect();
        Ok(Merged { propagation, residual_version: stage.residual_version, sources })
    }

    fn identify_merge_stage<W>(&self, inputs: &[StageInput<W>]) -> (Version, Version) {
        let input_versions = inputs.iter().map(|input| input.version).collect_vec();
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
        let variables: Variables = inputs
            .iter()
            .flat_map(|input| &input.residual.variables.list)
            .map(assign_meeting_rank)
            .collect();
        let mut factors = Vec::new();
        for StageInput { residual, .. } in inputs {
            for factor in &residual.factors {
                factors.push(variables.import_table(factor, &residual.variables)?);
            }
        }
        let tree = &self.input.model_tree;
        let have_holders_met = |variable: &Variable| {
            successors(variable.meeting_rank, |&rank| tree.get_parent(rank)).contains(&self.rank)
        };
        let options = PlanOptions {
            is_eliminable: variables.list.iter().map(have_holders_met).collect(),
            is_final: tree.root == self.rank,
            is_conservative: self.attempt.is_conservative,
        };
        let forest = Arc::new(Forest::compile(
            Model { variables, factors },
            &options,
            &self.input.cache.memory,
        )?);
        let entry_count =
            forest.residual.factors.iter().map(|factor| factor.weights.len() as f64).sum();
        if entry_count > MAX_RESIDUAL_ENTRIES {
            return Err(create_width_error(
                entry_count,
                "entries to cross one link",
                MAX_RESIDUAL_ENTRIES,
            ));
        }
        let residual_version =
            Version::from_content(&ResidualUpdate::encode_complete(&forest.residual));
        Ok(MergeStage { forest, residual_version })
    }

    /// Returns the meeting rank of a local variable, or `None` if it is private.
    fn find_shared_variable(&self, variable: &Variable) -> Option<NodeId> {
        self.meeting_ranks.get(&compute_text_code(&variable.name)).copied()
    }
}

impl<W: Weight> Merged<W> {
    /// Returns the outside messages for each input residual, in that residual's numbering.
    pub fn run_downward(
        &self,
        outside_messages: &IndexedTables<W>,
        rows: &mut ResultRows,
    ) -> Result<Vec<IndexedTables<W>>> {
        let messages = self.propagation.run_downward(outside_messages, rows)?;
        let mut factors = 0..0;
        let select_messages = |source: &Arc<Model<W>>| {
            factors = factors.end..factors.end + source.factors.len() as u32;
            let own_messages = messages.iter().filter(|(factor, _)| factors.contains(factor));
            own_messages
                .map(|(factor, table)| {
                    Ok((
                        factor - factors.start,
                        source.variables.import_table(table, &self.propagation.forest.variables)?,
                    ))
                })
                .collect()
        };
        self.sources.iter().map(select_messages).collect()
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
