//! Ranks with fragments, holder maps and caches that last between queries.

use std::sync::Arc;

use cutwise_collective::{Communicator, LocalNetwork};
use cutwise_disk::MemoryDisk;
use cutwise_holders::{HolderMap, Holders, Sides, compute_text_code};
use cutwise_inference::{
    InferenceCache, InferenceQuery, RankInput, SectionStore, StoredModel, compute_marginals,
};
use cutwise_runtime::MemoryBudget;
use cutwise_segment::{Part, PartRows, SEGMENT_ROW_COUNT, Segment, TableSnapshot};
use cutwise_topology::Tree;
use cutwise_types::{Batch, NodeId, Result, TableId, Value};
use itertools::Itertools;
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::models::Factor;
use crate::oracle::Row;

const MAX_LISTED_HOLDERS: usize = 5;

pub struct Cluster {
    pub snapshots: Vec<TableSnapshot>,
    pub caches: Vec<Arc<InferenceCache>>,
    pub model_tree: Arc<Tree>,
    pub control_tree: Tree,
    pub is_max_product: bool,
    /// The most payload bytes that one rank sent to another during the last query.
    pub max_link_bytes: usize,
    holders: Vec<Arc<HolderMap>>,
    /// As in storage, a committed row id is not used again, even after a snapshot is rolled back.
    pub next_row_id: u64,
}

pub fn create_cache() -> Arc<InferenceCache> {
    create_limited_cache(MemoryBudget::unlimited())
}

pub fn create_limited_cache(memory: MemoryBudget) -> Arc<InferenceCache> {
    InferenceCache::new(
        memory,
        Arc::new(MemoryDisk::new()),
        SectionStore::DEFAULT_SECTION_ROW_COUNT,
    )
}

/// Divides even a small fragment into sections.
pub fn create_sectioned_cache(
    disk: &Arc<MemoryDisk>,
    section_row_count: u32,
) -> Arc<InferenceCache> {
    InferenceCache::new(MemoryBudget::unlimited(), disk.clone(), section_row_count)
}

pub fn draw_tree(rank_count: usize, rng: &mut ChaCha8Rng) -> Tree {
    let mut ranks = (0..rank_count as u16).map(NodeId).collect_vec();
    ranks.shuffle(rng);
    let mut parents = vec![None; rank_count];
    for position in 1..rank_count {
        parents[ranks[position].index()] = Some(ranks[rng.random_range(0..position)]);
    }
    Tree { root: ranks[0], parents }
}

pub fn place_randomly(
    factors: &[Factor],
    rank_count: usize,
    rng: &mut ChaCha8Rng,
) -> Vec<Vec<Factor>> {
    let mut fragments = vec![Vec::new(); rank_count];
    factors
        .iter()
        .for_each(|factor| fragments[rng.random_range(0..rank_count)].push(factor.clone()));
    fragments
}

pub fn build_snapshot(rows: &[[Value; 4]]) -> TableSnapshot {
    let build_part = |(index, rows)| {
        let segment = Segment::open(Segment::encode(&Batch::from_rows(4, rows))).unwrap();
        Part {
            first_row_id: (index * SEGMENT_ROW_COUNT) as u64,
            rows: PartRows::Segment(segment),
            deleted: None,
        }
    };
    TableSnapshot { parts: rows.chunks(SEGMENT_ROW_COUNT).enumerate().map(build_part).collect() }
}

impl Cluster {
    pub fn from_model(factors: &[Factor], rank_count: usize, rng: &mut ChaCha8Rng) -> Self {
        Self::from_fragments(&place_randomly(factors, rank_count, rng), rng)
    }

    pub fn from_fragments(fragments: &[Vec<Factor>], rng: &mut ChaCha8Rng) -> Self {
        let mut cluster = Self {
            snapshots: Vec::new(),
            caches: fragments.iter().map(|_| create_cache()).collect(),
            model_tree: draw_tree(fragments.len(), rng).into(),
            control_tree: draw_tree(fragments.len(), rng),
            is_max_product: false,
            max_link_bytes: 0,
            holders: Vec::new(),
            next_row_id: 0,
        };
        cluster.store_fragments(fragments);
        cluster
    }

    pub fn store_fragments(&mut self, fragments: &[Vec<Factor>]) {
        let list_rows = |factors: &[Factor]| {
            factors.iter().enumerate().flat_map(|(id, factor)| factor.to_rows(id)).collect_vec()
        };
        self.snapshots =
            fragments.iter().map(|factors| build_snapshot(&list_rows(factors))).collect();
        for part in self.snapshots.iter_mut().flat_map(|snapshot| &mut snapshot.parts) {
            part.first_row_id = self.next_row_id;
            self.next_row_id = part.next_row_id();
        }
        self.update_holders(fragments);
    }

    /// Appends `rows` to the fragment of `rank` as a part in memory.
    pub fn insert_rows(&mut self, rank: usize, rows: &[[Value; 4]]) {
        let snapshot = &mut self.snapshots[rank];
        let rows = PartRows::Memory(Batch::from_rows(4, rows));
        snapshot.parts.push(Part { first_row_id: self.next_row_id, rows, deleted: None });
        self.next_row_id = snapshot.next_row_id();
    }

    pub fn delete_factor(&mut self, rank: usize, factor_id: usize) {
        for part in &mut self.snapshots[rank].parts {
            let ids = part.read(&[0], 0..part.row_count()).unwrap();
            let is_match = |&offset: &usize| {
                ids.columns[0].get_value(offset) == Value::Integer(factor_id as i64)
            };
            for offset in (0..ids.row_count).filter(is_match) {
                Arc::make_mut(part.deleted.get_or_insert_default()).insert(offset as u32);
            }
        }
    }

    pub fn update_holders(&mut self, fragments: &[Vec<Factor>]) {
        let list_codes = |factors: &[Factor]| {
            factors
                .iter()
                .flat_map(|factor| &factor.variables)
                .map(|name| compute_text_code(name))
                .unique()
                .collect_vec()
        };
        let holders_by_code = (fragments.iter().zip(0..))
            .flat_map(|(factors, rank)| {
                list_codes(factors)
                    .into_iter()
                    .map(move |code| (code, (NodeId(rank), Sides::default())))
            })
            .into_group_map();
        let describe_holders = |code| match holders_by_code[&code].len() {
            1 => None,
            2..=MAX_LISTED_HOLDERS => Some((code, Holders::Listed(holders_by_code[&code].clone()))),
            holder_count => Some((
                code,
                Holders::Widespread {
                    holder_count: holder_count as u32,
                    sides: Default::default(),
                },
            )),
        };
        self.holders = fragments
            .iter()
            .map(|factors| {
                Arc::new(list_codes(factors).into_iter().filter_map(describe_holders).collect())
            })
            .collect();
    }

    pub fn run_query(
        &mut self,
        names: Option<&[&str]>,
        evidence: &[(&str, i32)],
    ) -> Result<Vec<Row>> {
        cutwise_runtime::run_inline_on_this_thread();
        let network = LocalNetwork::new(self.caches.len());
        let query = Arc::new(self.build_query(names, evidence));
        let ranks = self.control_tree.list_members();
        let programs = ranks
            .iter()
            .map(|rank| self.run_rank(network.create_communicator(rank), query.clone()));
        // `FuturesUnordered` returns the first error even while earlier ranks wait.
        let programs: futures::stream::FuturesUnordered<_> = programs.collect();
        let batches: Vec<Batch> =
            futures::executor::block_on(futures::TryStreamExt::try_collect(programs))?;
        self.max_link_bytes = network.get_sent_bytes().into_values().max().unwrap_or(0);
        let convert_row = |row: Vec<Value>| {
            (
                row[0].as_text().unwrap().into(),
                row[1].as_integer().unwrap() as i32,
                row[2].as_float().unwrap(),
            )
        };
        Ok(batches.iter().flat_map(Batch::to_rows).map(convert_row).collect())
    }

    /// Runs all ranks but `absent_rank` until they wait for it.
    pub fn start_and_cancel_query(&self, absent_rank: NodeId) {
        let network = LocalNetwork::new(self.caches.len());
        let query = Arc::new(self.build_query(Some(&[]), &[]));
        let ranks = self.control_tree.list_members();
        let ranks = ranks.iter().filter(|&rank| rank != absent_rank);
        let programs =
            ranks.map(|rank| self.run_rank(network.create_communicator(rank), query.clone()));
        let mut programs = std::pin::pin!(futures::future::join_all(programs));
        for _ in 0..self.caches.len() {
            assert!(futures::FutureExt::now_or_never(&mut programs).is_none());
        }
    }

    async fn run_rank(
        &self,
        communicator: Communicator,
        query: Arc<InferenceQuery>,
    ) -> Result<Batch> {
        let index = communicator.rank().index();
        let input = RankInput {
            query,
            model_tree: self.model_tree.clone(),
            snapshot: self.snapshots[index].clone(),
            holders: self.holders[index].clone(),
            cache: self.caches[index].clone(),
        };
        let batch = compute_marginals(&communicator, &self.control_tree, input).await?;
        assert!(batch.is_empty() || communicator.rank() == self.control_tree.root);
        Ok(batch)
    }

    fn build_query(&self, names: Option<&[&str]>, evidence: &[(&str, i32)]) -> InferenceQuery {
        InferenceQuery {
            stored_model: Some(StoredModel {
                table: TableId(1),
                column_indexes: [0, 1, 2, 3],
                view_name: None,
            }),
            is_max_product: self.is_max_product,
            variables: names.map(|names| names.iter().map(|&name| name.into()).collect()),
            evidence: evidence.iter().map(|&(name, state)| (name.into(), state)).collect(),
        }
    }
}
