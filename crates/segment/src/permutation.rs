//! The order of a segment's row ids, if sorting has made it differ from the order of its rows.
//!
//! A row's *rank* is the number of rows of its segment with a lower id. Each direction of the mapping
//! is stored as packed differences from the identity, so rows that arrived in order take no space.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use crate::BLOCK_ROW_COUNT;
use crate::packing::{Packing, pack_integers, unpack_integers};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Permutation {
    ranks: PackedIndexes,
    /// Only a deletion or a lookup by id needs the inverse.
    #[serde(skip)]
    rows: OnceLock<PackedIndexes>,
}

#[derive(Debug, Serialize, Deserialize)]
struct PackedIndexes {
    length: usize,
    blocks: Vec<(Packing, Vec<u8>)>,
}

impl Permutation {
    pub fn new(ranks: &[u32]) -> Self {
        Self { ranks: PackedIndexes::new(ranks), rows: OnceLock::new() }
    }

    /// Whether the deserialized ranks are a permutation of `0..row_count`. The other methods need that.
    pub fn is_valid(&self, row_count: usize) -> bool {
        let PackedIndexes { length, blocks } = &self.ranks;
        if *length != row_count || blocks.len() != row_count.div_ceil(BLOCK_ROW_COUNT) {
            return false;
        }
        let mut is_unused = vec![true; row_count];
        let mut use_rank =
            |&rank: &u32| is_unused.get_mut(rank as usize).is_some_and(std::mem::take);
        (0..blocks.len()).all(|index| {
            self.ranks.unpack_block(index).is_some_and(|ranks| ranks.iter().all(&mut use_rank))
        })
    }

    /// Returns the rank of each of the ascending `rows`.
    pub fn list_ranks(&self, rows: impl IntoIterator<Item = u32>) -> Vec<u32> {
        self.ranks.map_indexes(rows)
    }

    /// Returns the row with each of the ascending `ranks`.
    pub fn list_rows(&self, ranks: impl IntoIterator<Item = u32>) -> Vec<u32> {
        let invert_ranks = || {
            let ranks = self.list_ranks(0..self.ranks.length as u32);
            PackedIndexes::new(&invert_permutation(&ranks))
        };
        self.rows.get_or_init(invert_ranks).map_indexes(ranks)
    }
}

pub(crate) fn invert_permutation(indexes: &[u32]) -> Vec<u32> {
    let mut inverse = vec![0; indexes.len()];
    (0..).zip(indexes).for_each(|(position, &index)| inverse[index as usize] = position);
    inverse
}

impl PackedIndexes {
    fn new(indexes: &[u32]) -> Self {
        let pack_block = |(start, block): (i64, &[u32])| {
            let pairs = block.iter().zip(start..);
            let differences = Vec::from_iter(pairs.map(|(&to, from)| i64::from(to) - from));
            let mut bytes = Vec::new();
            (pack_integers(&differences, &mut bytes), bytes)
        };
        let blocks = (0..).step_by(BLOCK_ROW_COUNT).zip(indexes.chunks(BLOCK_ROW_COUNT));
        Self { length: indexes.len(), blocks: blocks.map(pack_block).collect() }
    }

    fn unpack_block(&self, block_index: usize) -> Option<Vec<u32>> {
        let (start, (packing, bytes)) = (block_index * BLOCK_ROW_COUNT, &self.blocks[block_index]);
        let length = BLOCK_ROW_COUNT.min(self.length - start);
        let mut indexes = unpack_integers(*packing, bytes, length, |value| value as u32).ok()?;
        for (index, position) in indexes.iter_mut().zip(start as u32..) {
            *index = index.wrapping_add(position);
        }
        Some(indexes)
    }

    fn map_indexes(&self, positions: impl IntoIterator<Item = u32>) -> Vec<u32> {
        let (mut block_index, mut block) = (usize::MAX, Vec::new());
        let get_index = |position: u32| {
            let position = position as usize;
            if position / BLOCK_ROW_COUNT != block_index {
                block_index = position / BLOCK_ROW_COUNT;
                block = self.unpack_block(block_index).expect("the permutation is valid");
            }
            block[position % BLOCK_ROW_COUNT]
        };
        positions.into_iter().map(get_index).collect()
    }
}
