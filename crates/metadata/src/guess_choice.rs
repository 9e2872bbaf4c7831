//! Chooses how the ranks of a query guess the holders of keys that are newer than the epoch.
//!
//! Every guess is checked, so the choice affects only time. See journal/design/storm-load.md.

use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_holders::{IndexSummary, Sides};
use cutwise_job::MeshView;
use cutwise_topology::Tree;
use cutwise_types::NodeSet;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::directories::MAX_SENT_BYTES;
use crate::time_windows::TimeWindows;
use crate::{Entry, Metadata, NamedIndex};

/// For this long after a pending key proved shared, ranks search one hop for holders, and after that
/// missed too often, two hops. A side counts as growing for as long.
const SEARCH_PERIOD: Duration = Duration::from_secs(30);
/// The weight of the latest search in the share of misses.
const MISS_WEIGHT: f32 = 1.0 / 16.0;
/// New rows are expected to be at most this much older than the clock. It covers local times.
const MAX_ROW_AGE_MICROSECONDS: i64 = 15 * 3_600_000_000;
/// After an older row has brought a shared key, such rows are expected for this long.
const LATE_ROW_PERIOD: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GuessMethod {
    /// No new key is expected in the rows that the plan reads. Ranks report only the keys of those rows.
    Epoch,
    /// The registered holders, and those of pending keys within this many hops. Each takes two rounds.
    Nearby { hop_count: usize },
    /// The registered holders, and those that the directory has for the pending keys.
    Directory,
}

/// What earlier queries and epochs have shown about the new keys of one index.
#[derive(Clone, Default)]
pub(crate) struct KeyHistory {
    /// When a query or a refresh last found a pending key with several holders.
    pub last_sharing_time: Option<Instant>,
    /// A moving average of whether a search of one hop missed a holder.
    miss_share: f32,
    /// When those misses last cost more rounds than a second hop.
    last_widening_time: Option<Instant>,
    /// The sides that recent epochs have added keys to, and when the last one did.
    growth_times: Vec<(Sides, Instant)>,
    /// The least end of a time window that had a new shared key, and when a query found that.
    late_row: Option<(i64, Instant)>,
}

impl KeyHistory {
    /// A miss costs about a round trip over `tree`, and a second hop one over a link.
    pub fn record_search(&mut self, has_missed: bool, tree: &Tree) {
        self.miss_share += MISS_WEIGHT * (f32::from(has_missed) - self.miss_share);
        if has_missed && self.miss_share * tree.compute_height() as f32 > 1.0 {
            self.last_widening_time = Some(Instant::now());
        }
    }

    pub fn record_epoch(&mut self, previous: &IndexSummary, next: &IndexSummary) {
        let sides = next.find_changed_sides(previous);
        self.growth_times.retain(|(_, time)| time.elapsed() < SEARCH_PERIOD);
        self.growth_times.extend((!sides.is_empty()).then(|| (sides, Instant::now())));
    }

    pub fn record_late_row(&mut self, end_time: i64) {
        self.late_row = Some((self.get_late_row_time().min(end_time), Instant::now()));
    }

    fn get_late_row_time(&self) -> i64 {
        let late_row = self.late_row.filter(|(_, time)| time.elapsed() < LATE_ROW_PERIOD);
        late_row.map_or(i64::MAX, |(end_time, _)| end_time)
    }

    pub fn choose_hop_count(&self) -> usize {
        let times = [self.last_sharing_time, self.last_widening_time].into_iter();
        times.take_while(|time| time.is_some_and(|time| time.elapsed() < SEARCH_PERIOD)).count()
    }

    /// Whether `plan` reads only past times of each side that gains keys. `now` is in microseconds.
    fn excludes_new_rows(&self, index: &NamedIndex, plan: &Plan, now: i64) -> bool {
        let min_time = self.get_late_row_time().min(now - MAX_ROW_AGE_MICROSECONDS);
        let mut past_sides = Sides::default();
        for (side, source) in index.definition.iterate_sources(index.sides) {
            let windows = TimeWindows::new(plan, source.table);
            if windows.is_some_and(|windows| windows.get_end_time() < min_time) {
                past_sides = past_sides | side.into();
            }
        }
        let is_growing = |(sides, time): &(Sides, Instant)| {
            time.elapsed() < SEARCH_PERIOD && !(*sides & (index.sides - past_sides)).is_empty()
        };
        !past_sides.is_empty() && !self.growth_times.iter().any(is_growing)
    }
}

impl Metadata {
    /// Adapts `indexes` to the times that `plan` reads, and to the mesh. `now` is in microseconds.
    /// Without it, the plan counts as reading the new rows.
    pub fn choose_guess_methods(
        &self,
        indexes: &mut [NamedIndex],
        plan: &Plan,
        view: &MeshView,
        now: Option<i64>,
    ) {
        let topology = self.node.mesh.get_topology();
        let prefers_directory = || {
            let scans = plan.list_scans();
            let homes = scans.iter().fold(NodeSet::new(), |homes, scan| homes.union(&scan.homes));
            // Only a query of all nodes has a tree whose root is the leader.
            view.graph.get_nodes().is_subset(&homes)
                && view.graph.has_distant_neighbours(&topology, self.find_leader())
        };
        for index in indexes {
            let entry = self.entries.lock().get(&index.definition.compute_id()).cloned();
            let Some(entry) = entry else { continue };
            if now.is_some_and(|now| entry.history.excludes_new_rows(index, plan, now)) {
                (index.guess_method, index.is_speculative) = (GuessMethod::Epoch, true);
            } else if entry.history.choose_hop_count() > 0
                && may_have_directory(&entry)
                && prefers_directory()
            {
                index.guess_method = GuessMethod::Directory;
            }
        }
    }
}

fn may_have_directory(entry: &Entry) -> bool {
    entry.get_index().is_some_and(|(_, summary)| summary.encoded_bytes <= MAX_SENT_BYTES)
}
