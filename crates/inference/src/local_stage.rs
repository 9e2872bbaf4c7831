//! Compiles the local stage of a fragment, or patches an earlier one after a write.
//!
//! A patch removes the clusters that depend on a changed factor or eliminate one of its variables.
//! The messages below them still hold. They become part of the residual, so the merge stage
//! eliminates the reopened variables together with the new rows. See journal/marginals.md.

use std::sync::Arc;

use cutwise_holders::{KeyCode, compute_text_code};
use cutwise_types::Result;
use itertools::Itertools;

use crate::digest::{FragmentDigest, FragmentReader};
use crate::forest::Forest;
use crate::load::{FactorIndexes, Loader};
use crate::model::{ReservedModel, Variable};
use crate::plan::PlanOptions;
use crate::query::Attempt;
use crate::weight::Weight;
use crate::wire::Version;

/// A smaller forest compiles in a few milliseconds.
const MIN_PATCHED_CLUSTER_COUNT: usize = 1024;
/// Patches accumulate, and each write compiles all of them. Beyond one in this many clusters, a
/// full compilation costs less.
const CLUSTERS_PER_PATCHED_CLUSTER: usize = 8;
/// A patch is bound to the earlier elimination order. Around larger messages, that could get a
/// model refused that a new order solves.
const MAX_PATCHED_CELL_COUNT: usize = 4096;

pub struct LocalStage<W> {
    /// Identifies the residual. Equal rows have different residuals if they patch different bases.
    pub version: Version,
    pub forest: Arc<Forest<W>>,
    /// The factors of the fragment that `forest` lacks.
    pub added_factors: Option<Arc<ReservedModel<W>>>,
}

/// The last full compilation of a fragment.
pub struct BaseStage<W> {
    version: Version,
    forest: Arc<Forest<W>>,
    factor_indexes: FactorIndexes,
    shared_codes: Vec<KeyCode>,
    digest: FragmentDigest,
    /// That of the last patch, so that the next one does not read the same new parts again.
    latest_digest: FragmentDigest,
}

pub struct LocalCompiler<'a> {
    pub reader: FragmentReader<'a>,
    /// The codes of the variables that other ranks hold too, in ascending order.
    pub shared_codes: Vec<KeyCode>,
    pub attempt: Attempt,
}

impl LocalCompiler<'_> {
    /// Patches `base`, or replaces it with a full compilation. `version` identifies the input.
    pub fn build_stage<W: Weight>(
        self,
        version: Version,
        base: &mut Option<BaseStage<W>>,
    ) -> Result<LocalStage<W>> {
        if let Some(base) = base
            && let Some(stage) = self.patch_stage(version, base)?
        {
            return Ok(stage);
        }
        // Frees the memory of the earlier forest for the new one.
        *base = None;
        let forest = base.insert(self.compile_base(version)?).forest.clone();
        Ok(LocalStage { version, forest, added_factors: None })
    }

    fn compile_base<W: Weight>(self, version: Version) -> Result<BaseStage<W>> {
        let Self { reader, shared_codes, attempt } = self;
        let mut loader = Loader::new(reader.memory);
        let digest = reader.read_all_rows(|row| loader.add_row(row))?;
        let (model, factor_indexes) = loader.build_model(attempt.precision)?;
        let is_eliminable = model
            .variables
            .list
            .iter()
            .map(|variable| !has_code(&shared_codes, variable))
            .collect();
        let options = PlanOptions {
            is_eliminable,
            is_final: false,
            is_conservative: attempt.is_conservative,
        };
        let forest = Arc::new(Forest::compile(model, &options, reader.memory)?);
        Ok(BaseStage {
            version,
            forest,
            factor_indexes,
            shared_codes,
            latest_digest: digest.clone(),
            digest,
        })
    }

    fn patch_stage<W: Weight>(
        &self,
        version: Version,
        base: &mut BaseStage<W>,
    ) -> Result<Option<LocalStage<W>>> {
        let (forest, memory) = (&base.forest, self.reader.memory);
        if forest.count_clusters() < MIN_PATCHED_CLUSTER_COUNT {
            return Ok(None);
        }
        let max_cluster_count = forest.count_clusters() / CLUSTERS_PER_PATCHED_CLUSTER;
        base.latest_digest = self.reader.update_digest(&base.latest_digest)?;
        let changed_ids = base.latest_digest.list_changed_factors(&base.digest);
        if changed_ids.len() > max_cluster_count {
            return Ok(None);
        }
        let mut loader = Loader::new(memory);
        self.reader.read_factors(&base.latest_digest, &changed_ids, |row| loader.add_row(row))?;
        let (added, _) = loader.build_model(self.attempt.precision)?;

        let added_variables = added
            .variables
            .list
            .iter()
            .filter_map(|variable| forest.variables.find_index(&variable.name));
        let eliminations = added_variables
            .chain(self.list_newly_shared_variables(base))
            .filter_map(|variable| forest.find_eliminating_cluster(variable));
        let outdated_factors =
            changed_ids.iter().filter_map(|id| Some(*base.factor_indexes.get(id)? as u32));
        let removed = forest.collect_ancestors(outdated_factors.chain(eliminations));
        let is_wide = |&index: &u32| {
            forest.count_message_cells(index) > MAX_PATCHED_CELL_COUNT
                || forest
                    .get_cluster(index)
                    .inputs
                    .iter()
                    .any(|&input| forest.get_cluster(input).is_transient)
        };
        if removed.len() > max_cluster_count || removed.iter().any(is_wide) {
            return Ok(None);
        }
        Ok(Some(LocalStage {
            version: Version::from_content(&(base.version, version)),
            forest: Arc::new(forest.remove_clusters(&removed, memory)?),
            added_factors: Some(ReservedModel::new(Arc::new(added), memory)?),
        }))
    }

    fn list_newly_shared_variables<W>(&self, base: &BaseStage<W>) -> Vec<u32> {
        let mut new_codes = self.shared_codes.clone();
        new_codes.retain(|code| base.shared_codes.binary_search(code).is_err());
        if new_codes.is_empty() {
            return Vec::new();
        }
        let variables = base.forest.variables.list.iter();
        variables
            .positions(|variable| has_code(&new_codes, variable))
            .map(|index| index as u32)
            .collect()
    }
}

fn has_code(sorted_codes: &[KeyCode], variable: &Variable) -> bool {
    sorted_codes.binary_search(&compute_text_code(&variable.name)).is_ok()
}
