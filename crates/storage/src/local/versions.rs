//! The recent versions of a copy, which a query can pin by their position.
//!
//! A position names the content of a log, so every copy has the same live rows at it. A version is
//! rebuilt from a checkpoint and the few entries after it, and shares its parts with the fragment.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::{PlantedFault, is_fault_planted};
use cutwise_types::{NodeId, Position, Result, TableId};
use tokio::time::{Instant, sleep_until, timeout};

use super::LocalCopy;
use super::snapshots::has_tables;
use super::state::CopyState;
use crate::context::{CALL_TIMEOUT, create_refusal};
use crate::fragment::Fragment;
use crate::fragment::entry::{Entry, FindSegment};
use crate::replica::reader::get_time_since_contact;
use crate::{Fence, Pin, Store};

/// A candidate can pin a version for at least this long after an entry has replaced it.
pub const VERSION_RETENTION: Duration = Duration::from_secs(5);
/// Bounds the entries that a pin applies.
const MAX_ENTRY_COUNT: usize = 32;
const MAX_CHECKPOINT_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Versions {
    /// Oldest first.
    checkpoints: VecDeque<Checkpoint>,
}

struct Checkpoint {
    creation_time: Instant,
    fragment: Fragment,
    /// The entries after `fragment`, each with its position.
    entries: Vec<(Arc<Entry>, Position)>,
}

impl Versions {
    /// Records that `entry` follows `previous`.
    pub fn record_entry(&mut self, previous: &Fragment, entry: &Arc<Entry>) {
        // The segments of an entry may be merged away before a pin applies it.
        let is_extensible = |checkpoint: &&mut Checkpoint| {
            checkpoint.entries.len() < MAX_ENTRY_COUNT
                && checkpoint.creation_time.elapsed() < MAX_CHECKPOINT_AGE
                && checkpoint.entries.last().is_some_and(|(last, position)| {
                    *position == previous.position && last.list_segment_ids().next().is_none()
                })
        };
        let item = (entry.clone(), entry.compute_position(previous.position));
        match self.checkpoints.back_mut().filter(is_extensible) {
            Some(checkpoint) => checkpoint.entries.push(item),
            None => self.checkpoints.push_back(Checkpoint {
                creation_time: Instant::now(),
                fragment: previous.clone(),
                entries: vec![item],
            }),
        }
    }

    fn find_version(&self, position: Position, find_segment: FindSegment) -> Option<Fragment> {
        self.checkpoints.iter().rev().find_map(|Checkpoint { fragment, entries, .. }| {
            let entry_count = match fragment.position == position {
                true => 0,
                false => 1 + entries.iter().position(|(_, other)| *other == position)?,
            };
            entries[..entry_count].iter().try_fold(fragment.clone(), |fragment, (entry, _)| {
                fragment.apply_entry(entry, find_segment).ok()
            })
        })
    }

    fn get_expiry_time(&self) -> Option<Instant> {
        Some(self.checkpoints.front()?.creation_time + MAX_CHECKPOINT_AGE + VERSION_RETENTION)
    }
}

pub(crate) async fn expire_versions(copy: Arc<LocalCopy>) {
    loop {
        sleep_until(copy.wait_until(|state| state.versions.get_expiry_time().into()).await).await;
        copy.update_state(|state| {
            while state.versions.get_expiry_time().is_some_and(|time| time <= Instant::now()) {
                state.versions.checkpoints.pop_front();
            }
        });
    }
}

fn find_version(state: &CopyState, position: Position, tables: &[TableId]) -> Option<Fragment> {
    if state.fragment.position == position || is_fault_planted(PlantedFault::WrongVersion) {
        return Some(state.fragment.clone());
    }
    state.versions.find_version(position, &|id| state.segments.find_segment(id)).or_else(|| {
        let mut fragments = state.retained_versions.values().map(|version| &version.fragment);
        fragments.find(|rows| rows.position == position && has_tables(rows, tables)).cloned()
    })
}

impl Store {
    /// Pins `tables` of `home` as they were at `position`, which another pin has returned. Needs
    /// neither a fence nor another copy. Waits briefly if this copy is behind.
    ///
    /// Fails with SQLSTATE 57P03 if the copy lacks that version.
    pub async fn pin_at(
        &self,
        home: NodeId,
        position: Position,
        tables: &[TableId],
    ) -> Result<Pin> {
        let (context, copy) = (self.get_context(), self.find_copy(home)?);
        let catch_up = copy.wait_until::<()>(|state| (state.fragment.position >= position).into());
        timeout(CALL_TIMEOUT, catch_up).await.ok();
        let fragment = find_version(&copy.read_state(), position, tables).ok_or_else(|| {
            let [node, home] = [context.node, home].map(|node| context.format_names([node]));
            create_refusal(format!("node {node} lacks the version {position:?} of {home}"))
        })?;
        Pin::from_fragment(&fragment, tables, Fence::new(context, &copy))
    }

    /// Returns `None` on the home, and on a candidate that has had no contact since it started.
    pub fn get_time_since_home_contact(&self, home: NodeId) -> Option<Duration> {
        let copy = self.find_copy(home).ok().filter(|_| home != self.get_context().node)?;
        get_time_since_contact(self.get_context(), &copy)
    }
}
