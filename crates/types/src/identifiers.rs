//! Identifiers of nodes, tables and log entries.

use serde::{Deserialize, Serialize};

/// A node's index in the topology. Indexes are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

impl NodeId {
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

/// Identifies a table for its lifetime. A dropped table's identifier is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u32);

/// Identifies a snapshot that outlasts a statement: that of a transaction or of a restore point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SnapshotId(pub u64);

/// Identifies a log entry and the history before it. Among the copies of a fragment, the one with
/// the greatest position has every confirmed entry.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// Increases each time that the home reconciles with its candidates. Zero for seeded rows.
    pub incarnation: u64,
    pub sequence: u64,
    pub checksum: u64,
}

/// A set of nodes. It is serialized as run lengths, so "every node" takes four bytes.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<(u16, u16)>", into = "Vec<(u16, u16)>")]
pub struct NodeSet {
    /// Invariant: the last word is nonzero, so equal sets have equal representations.
    words: Vec<u64>,
}

impl NodeSet {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn single(node: NodeId) -> Self {
        Self::from_iter([node])
    }

    /// Returns whether `node` was absent.
    pub fn insert(&mut self, node: NodeId) -> bool {
        let was_absent = !self.contains(node);
        let word_index = node.index() / 64;
        if self.words.len() <= word_index {
            self.words.resize(word_index + 1, 0);
        }
        self.words[word_index] |= 1 << (node.0 % 64);
        was_absent
    }

    /// Returns whether `node` was present.
    pub fn remove(&mut self, node: NodeId) -> bool {
        let was_present = self.contains(node);
        if was_present {
            self.words[node.index() / 64] &= !(1 << (node.0 % 64));
            self.trim_words();
        }
        was_present
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.get_word(node.index() / 64) >> (node.0 % 64) & 1 == 1
    }

    pub fn len(&self) -> usize {
        self.words.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn first(&self) -> Option<NodeId> {
        self.iter().next()
    }

    /// Iterates in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = NodeId> + Clone + Send + '_ {
        Members { words: &self.words, word_index: 0, remaining_bits: self.get_word(0) }
    }

    pub fn union(&self, other: &Self) -> Self {
        self.combine_words(other, |left, right| left | right)
    }

    pub fn intersection(&self, other: &Self) -> Self {
        self.combine_words(other, |left, right| left & right)
    }

    pub fn difference(&self, other: &Self) -> Self {
        self.combine_words(other, |left, right| left & !right)
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        self.words.iter().enumerate().all(|(index, word)| word & !other.get_word(index) == 0)
    }

    fn get_word(&self, index: usize) -> u64 {
        self.words.get(index).copied().unwrap_or(0)
    }

    fn combine_words(&self, other: &Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        let words = (0..self.words.len().max(other.words.len()))
            .map(|index| combine(self.get_word(index), other.get_word(index)))
            .collect();
        let mut combined = Self { words };
        combined.trim_words();
        combined
    }

    fn trim_words(&mut self) {
        while self.words.last() == Some(&0) {
            self.words.pop();
        }
    }
}

#[derive(Clone)]
struct Members<'a> {
    words: &'a [u64],
    word_index: usize,
    remaining_bits: u64,
}

impl Iterator for Members<'_> {
    type Item = NodeId;

    fn next(&mut self) -> Option<NodeId> {
        while self.remaining_bits == 0 {
            self.word_index += 1;
            self.remaining_bits = *self.words.get(self.word_index)?;
        }
        let bit_index = self.remaining_bits.trailing_zeros() as usize;
        self.remaining_bits &= self.remaining_bits - 1;
        Some(NodeId((self.word_index * 64 + bit_index) as u16))
    }
}

impl Extend<NodeId> for NodeSet {
    fn extend<I: IntoIterator<Item = NodeId>>(&mut self, nodes: I) {
        for node in nodes {
            self.insert(node);
        }
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        let mut set = Self::new();
        set.extend(nodes);
        set
    }
}

/// Each pair is a run of absent nodes followed by a run of present nodes.
impl From<NodeSet> for Vec<(u16, u16)> {
    fn from(set: NodeSet) -> Self {
        let mut runs: Self = Vec::new();
        let mut next_index = 0;
        for NodeId(index) in set.iter() {
            match runs.last_mut() {
                Some((_, present_count)) if index == next_index => *present_count += 1,
                _ => runs.push((index - next_index, 1)),
            }
            next_index = index.saturating_add(1);
        }
        runs
    }
}

impl From<Vec<(u16, u16)>> for NodeSet {
    fn from(runs: Vec<(u16, u16)>) -> Self {
        let mut set = Self::new();
        let mut end = 0u16;
        for (absent_count, present_count) in runs {
            let start = end.saturating_add(absent_count);
            end = start.saturating_add(present_count);
            set.extend((start..end).map(NodeId));
        }
        set
    }
}

impl std::fmt::Debug for NodeSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter().map(|node| node.0)).finish()
    }
}
