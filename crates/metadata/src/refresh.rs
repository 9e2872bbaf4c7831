//! The program that computes and publishes a new version of a subject.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_collective::Communicator;
use cutwise_holders::{RankKeys, Synchronization, build_index, summarize_index, synchronize_keys};
use cutwise_job::{JobResult, Rank, Stale};
use cutwise_operators::{FragmentSummary, summarize_fragment};
use cutwise_runtime::{run_compute, run_compute_unless};
use cutwise_topology::Tree;
use cutwise_types::{Result, TableId};
use serde::{Deserialize, Serialize};

use crate::epochs::install_epoch;
use crate::sample::{SampleDesign, SampledRows};
use crate::{
    Content, IndexDefinition, Metadata, Publication, Subject, Version, load_rank_keys,
    reset_rank_keys,
};

/// Every pending key is broadcast, so above this many a new build moves fewer bytes.
const MAX_FOLDED_KEY_COUNT: usize = 20_000;
/// Merging this many bytes of keys takes under a millisecond.
const MAX_INLINE_MERGE_BYTES: usize = 512 << 10;

#[derive(Serialize, Deserialize)]
pub struct RefreshProgram {
    pub subject: Subject,
    pub version: Version,
    pub method: Method,
}

/// How an index is refreshed.
#[derive(Serialize, Deserialize)]
pub enum Method {
    /// Adds the pending keys to the epoch `base`.
    Fold { base: Version },
    /// Starts from no epoch, over the control tree and the encoded `extra_trees`.
    Build { extra_trees: Vec<Bytes>, direct_key_count: u64 },
}

impl RefreshProgram {
    pub async fn run(
        &self,
        metadata: &Metadata,
        rank: &Rank,
        communicator: &Communicator,
    ) -> JobResult<()> {
        let content = match &self.subject {
            Subject::Table(table) => gather_statistics(rank, communicator, *table).await?,
            Subject::Index(definition) => {
                self.refresh_index(metadata, rank, communicator, definition).await?
            }
        };
        let own_row_count =
            rank.local.tables.values().map(|snapshot| snapshot.count_live_rows()).sum();
        if rank.id() == rank.node.id {
            let publication = Publication { version: self.version, content };
            metadata.store_publication(
                &self.subject,
                publication,
                rank.is_pinned().then_some(own_row_count),
            );
        }
        rank.deliver_answer(Default::default(), communicator.get_logical_time());
        Ok(())
    }

    async fn refresh_index(
        &self,
        metadata: &Metadata,
        rank: &Rank,
        communicator: &Communicator,
        definition: &IndexDefinition,
    ) -> JobResult<Content> {
        let tree = &rank.control_tree;
        let base = if let Method::Fold { base } = self.method { Some(base) } else { None };
        let max_count = if base.is_some() { MAX_FOLDED_KEY_COUNT } else { usize::MAX };
        let memory = metadata.epochs.memory.clone();
        let mut keys = match load_rank_keys(metadata, rank, definition, base).await? {
            Some(keys) => keys,
            None => reset_rank_keys(metadata, rank, definition, max_count).await?,
        };
        match &self.method {
            Method::Fold { .. } => {
                match synchronize_keys(communicator, tree, &keys, MAX_FOLDED_KEY_COUNT).await? {
                    Synchronization::Unchanged { .. } => {}
                    Synchronization::Patched(patch) => keys.apply_patch(&patch),
                    Synchronization::TooManyPendingKeys => {
                        return rank
                            .fail_on_coordinator(Stale::PendingKeys { index_position: 0 }.into())
                            .await;
                    }
                }
            }
            Method::Build { extra_trees, direct_key_count } => {
                let extra_trees =
                    extra_trees.iter().map(|bytes| Tree::decode(bytes, &rank.catalog.topology));
                let trees: Vec<Tree> =
                    [Ok(tree.clone())].into_iter().chain(extra_trees).collect::<Result<_>>()?;
                match build_index(communicator, &trees, &keys.pending, *direct_key_count, &memory)
                    .await?
                {
                    Some(holders) => keys.holders = Arc::new(holders),
                    None => return Ok(Content::OversizeIndex),
                }
            }
        }
        let RankKeys { holders, known, pending, .. } = keys;
        let is_short = known.count_bytes() + pending.as_bytes().len() <= MAX_INLINE_MERGE_BYTES;
        let known = run_compute_unless(is_short, move || known.with_keys(pending, &memory)).await?;
        let keys = RankKeys { holders, known, ..RankKeys::default() };
        install_epoch(metadata, rank, definition, &keys, self.version, base)?;
        // The summary arrives only after every rank has installed the epoch, so a query that names
        // the epoch pins after all the pins that the epoch was computed from.
        let link_state = rank.node.mesh.get_link_state();
        let count_hops = |partner| link_state.get_hop_count(partner).map_or(1, u32::from);
        Ok(Content::Index(
            summarize_index(communicator, tree, &keys.known, &keys.holders, count_hops).await?,
        ))
    }
}

async fn gather_statistics(
    rank: &Rank,
    communicator: &Communicator,
    table: TableId,
) -> Result<Content> {
    let schema = rank.catalog.get_table_by_id(table);
    let columns = schema.iter().flat_map(|schema| &schema.columns);
    let types: Vec<_> = columns.map(|column| column.data_type.clone()).collect();
    let (home, tree) = (rank.id(), &rank.control_tree);
    let snapshot = rank.local.tables.get(&table).cloned().unwrap_or_default();
    let summary = run_compute({
        let (snapshot, column_count) = (snapshot.clone(), types.len());
        move || Ok(summarize_fragment(home, column_count, &snapshot))
    });
    let total =
        communicator.reduce(tree, summary.await?, |total, other| total.merge(&other)).await?;
    let mut statistics =
        communicator.broadcast(tree, total.as_ref().map(FragmentSummary::finish)).await?;
    if let Some(design) = SampleDesign::new(&statistics, &types, home) {
        let own_design = design.clone();
        let own_rows = run_compute(move || Ok(own_design.sample_fragment(&snapshot))).await?;
        let rows = communicator.all_reduce(tree, own_rows, SampledRows::merge).await?;
        design.attach_sample(rows, &mut statistics);
    }
    Ok(Content::Table(Arc::new(statistics)))
}
