//! The in-memory state of a copy, and the transfers that bring one copy up to another.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;

use cutwise_runtime::Stopwatch;
use cutwise_segment::SegmentId;
use cutwise_types::{Error, Position, Result, TableId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::id_sets::LiveRows;
use super::log_writer::LogState;
use super::segment_files::SegmentFiles;
use super::snapshots::RetainedVersions;
use super::versions::Versions;
use crate::fragment::Fragment;
use crate::fragment::entry::Entry;
use crate::fragment::image::FragmentImage;
use crate::fragment::intents::Intent;
use crate::fragment::lineage::Lineage;
use crate::fragment::table::Table;
use crate::home::state::HomeState;
use crate::replica::state::ReplicaState;

/// No copy has had this position, so a transfer from it has a manifest.
pub(crate) const UNKNOWN_POSITION: Position =
    Position { incarnation: 0, sequence: u64::MAX, checksum: 0 };
/// A copy that lags by more catches up from a manifest.
const MAX_HISTORY_BYTES: usize = 128 << 10;
const MAX_HISTORY_LENGTH: usize = 1024;
/// The history keeps about this many bytes of the row id sets that its entries name.
const MAX_HISTORY_SET_BYTES: usize = 16 << 20;

pub(crate) struct CopyState {
    /// On the home, the confirmed entries. On a candidate, every entry that it has.
    pub fragment: Fragment,
    /// The entries after `fragment` that no candidate has confirmed. Empty on a candidate.
    pub pending: VecDeque<PendingEntry>,
    /// Caches the result of applying `pending` to `fragment`.
    latest: Cell<Option<Fragment>>,
    /// The last entries of `fragment`, each with the position before it.
    history: VecDeque<(Position, Arc<Entry>)>,
    history_bytes: usize,
    /// Empty on the home.
    pub versions: Versions,
    pub retained_versions: RetainedVersions,
    /// When this process last received entries from another node.
    pub transfer_time: Option<Instant>,
    pub log: LogState,
    pub segments: SegmentFiles,
    pub role: Role,
}

/// Never changes. The transitions are in [`crate::home::state`] and [`crate::replica::state`].
pub(crate) enum Role {
    Home(HomeState),
    Replica(ReplicaState),
}

pub(crate) struct PendingEntry {
    pub entry: Arc<Entry>,
    pub position: Position,
    /// Whether the entry is durable on the home. Only then can it be confirmed.
    pub is_synced: bool,
    /// Since when the entry may be sent.
    pub release_time: Option<Instant>,
    /// Runs since the entry was first sent to a candidate.
    pub send_stopwatch: Option<Stopwatch>,
}

/// Takes a copy from a position that the sender knows to the sender's last sendable entry.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Transfer {
    /// The live row ids without their values, if the sender no longer has the entries that follow
    /// the receiver's position, or never had that position.
    pub(super) manifest: Option<Box<Manifest>>,
    /// The large sets of `manifest`, while the transfer is packed.
    pub(super) live_rows: Vec<LiveRows>,
    pub(super) entries: Vec<Arc<Entry>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Manifest {
    pub image: FragmentImage,
    lineage: Arc<Lineage>,
    pub intents: Vec<Arc<Intent>>,
}

impl Transfer {
    /// Returns the manifest of `fragment`, which has no values.
    pub fn from_live_rows(fragment: &Fragment) -> Self {
        let manifest = Manifest {
            image: FragmentImage::from_fragment(&fragment.strip_rows()),
            lineage: Arc::new(fragment.describe_lineage()),
            intents: fragment.intents.clone(),
        };
        Self { manifest: Some(Box::new(manifest)), live_rows: Vec::new(), entries: Vec::new() }
    }

    /// Returns the history that replaces the receiver's, if the transfer does not extend that.
    /// It has no row of a table that the sender has freed, because a recovery may have discarded the `DROP`.
    pub fn get_lineage(&self) -> Option<Lineage> {
        let Manifest { image, lineage, .. } = self.manifest.as_deref()?;
        Some(lineage.omit_tables(&image.list_dropped_tables()))
    }

    /// Returns the fragment of the manifest, with every row missing.
    pub fn into_manifest(self) -> Result<Fragment> {
        decode_manifest(
            *self.manifest.ok_or_else(|| Error::internal("a transfer has no manifest"))?,
        )
    }

    /// Returns the size of the entries, if the transfer has nothing but one or more inline writes.
    pub fn count_inline_bytes(&self) -> Option<usize> {
        let is_inline = self.manifest.is_none()
            && !self.entries.is_empty()
            && self.entries.iter().all(|entry| entry.is_inline_write());
        is_inline.then(|| self.entries.iter().map(|entry| entry.encoded_bytes).sum())
    }

    pub fn list_segment_ids(&self) -> Vec<SegmentId> {
        self.entries.iter().flat_map(|entry| entry.list_segment_ids()).collect()
    }
}

impl CopyState {
    pub fn new(segments: SegmentFiles, role: Role) -> Self {
        Self {
            fragment: Fragment::default(),
            pending: VecDeque::new(),
            latest: Cell::new(None),
            history: VecDeque::new(),
            history_bytes: 0,
            versions: Versions::default(),
            retained_versions: RetainedVersions::new(),
            transfer_time: None,
            log: LogState::default(),
            segments,
            role,
        }
    }

    /// Whether this process has compared the copy with the other side: a home with all its
    /// candidates, or a candidate with its home. Until then the copy may be arbitrarily old.
    pub fn is_reconciled(&self) -> bool {
        match &self.role {
            Role::Home(home) => home.get_phase().is_reconciled(),
            Role::Replica(replica) => replica.get_contact_time().is_some(),
        }
    }

    pub fn get_last_position(&self) -> Position {
        self.pending.back().map_or(self.fragment.position, |pending| pending.position)
    }

    /// Returns the fragment with the pending entries applied.
    pub fn get_latest_fragment(&self) -> Result<Fragment> {
        let mut latest = self.latest.take().unwrap_or_else(|| self.fragment.clone());
        let cached_position = latest.position;
        for pending in self.pending.iter().filter(|pending| pending.position > cached_position) {
            latest = self.apply_entry(&latest, &pending.entry)?;
        }
        self.latest.set((!self.pending.is_empty()).then(|| latest.clone()));
        Ok(latest)
    }

    /// Counts the rows that this copy would lack after a restart.
    pub fn count_undurable_rows(&self) -> u64 {
        self.fragment.count_missing_rows() + self.log.unsynced_row_count
    }

    pub fn count_pending_bytes(&self) -> usize {
        self.pending.iter().map(|pending| pending.entry.encoded_bytes).sum()
    }

    pub fn has_pending_configuration(&self) -> bool {
        self.pending.back().is_some_and(|pending| pending.entry.is_configuration())
    }

    /// Appends an entry on the home.
    ///
    /// A configuration is logged only once confirmed. Otherwise a restored copy of this disk could
    /// hold an incarnation or a candidate list that no other node knows.
    pub fn append_pending(&mut self, entry: Arc<Entry>) -> Position {
        let position = entry.compute_position(self.get_last_position());
        if !entry.is_configuration() {
            self.log.push_entry(entry.clone());
        }
        self.pending.push_back(PendingEntry {
            entry,
            position,
            is_synced: false,
            release_time: None,
            send_stopwatch: None,
        });
        position
    }

    /// A configuration counts as synced when the entries before it are.
    pub fn mark_synced_entries(&mut self) {
        for pending in &mut self.pending {
            if pending.position.sequence > self.log.synced_sequence
                && !pending.entry.is_configuration()
            {
                break;
            }
            pending.is_synced = true;
            pending.release_time.get_or_insert_with(Instant::now);
        }
    }

    pub fn list_sendable_entries(&self) -> impl Iterator<Item = &PendingEntry> {
        self.pending.iter().take_while(|pending| pending.release_time.is_some())
    }

    pub fn mark_sent_entries(&mut self) {
        for pending in self.pending.iter_mut().take_while(|pending| pending.release_time.is_some())
        {
            pending.send_stopwatch.get_or_insert_with(Stopwatch::start);
        }
    }

    /// Returns the position at which a transfer ends.
    pub fn get_sendable_position(&self) -> Position {
        self.list_sendable_entries().last().map_or(self.fragment.position, |last| last.position)
    }

    /// Moves the pending entries up to `sequence` into the fragment.
    pub fn confirm_entries(&mut self, sequence: u64) -> Result<()> {
        while let Some(first) =
            self.pending.front().filter(|first| first.position.sequence <= sequence)
        {
            let entry = first.entry.clone();
            let previous_position = self.fragment.position;
            self.fragment = self.apply_entry(&self.fragment, &entry)?;
            self.pending.pop_front();
            self.latest.set(None);
            if entry.is_configuration() {
                self.log.push_entry(entry.clone());
            }
            self.push_history(previous_position, entry);
        }
        Ok(())
    }

    /// Confirms the pending writes and discards a pending configuration.
    pub fn settle_pending_entries(&mut self) -> Result<()> {
        self.discard_pending_configuration();
        self.confirm_entries(u64::MAX)
    }

    pub fn discard_pending_configuration(&mut self) {
        if self.has_pending_configuration() {
            self.pending.pop_back();
            self.latest.set(None);
        }
    }

    /// Discards the pending entries after `position`, and removes them from the log.
    pub fn discard_pending_entries(&mut self, position: Position) {
        self.pending.retain(|pending| pending.position <= position);
        self.latest.set(None);
        self.log.request_checkpoint();
    }

    pub fn has_discarded_entries_in_log(&self) -> bool {
        self.log.synced_sequence > self.get_last_position().sequence
    }

    pub fn discard_segment(&mut self, table: TableId, id: SegmentId) {
        self.fragment.get_table_mut(table).discard_segment(id);
        self.segments.unregister_corrupted_segment(id);
        self.latest.set(None);
    }

    /// Changes this copy alone, outside the log.
    pub fn replace_table(&mut self, id: TableId, table: Table) {
        self.fragment.tables.insert(id, Arc::new(table));
        self.latest.set(None);
        self.log.request_checkpoint();
    }

    pub fn create_transfer(&self, receiver_position: Position) -> Transfer {
        match self.list_entries_after(receiver_position) {
            Some(entries) => Transfer {
                manifest: None,
                live_rows: Vec::new(),
                entries: entries.cloned().collect(),
            },
            // Pending entries travel with their values, because the reply confirms them.
            None => Transfer {
                entries: self
                    .list_sendable_entries()
                    .map(|pending| pending.entry.clone())
                    .collect(),
                ..self.create_manifest()
            },
        }
    }

    /// Returns a transfer that ends at the last confirmed entry and has no values.
    pub fn create_manifest(&self) -> Transfer {
        Transfer::from_live_rows(&self.fragment)
    }

    /// Applies all of `transfer` or nothing. It was created for this copy's position.
    pub fn apply_transfer(&mut self, transfer: Transfer) -> Result<()> {
        if !self.pending.is_empty() {
            return Err(Error::internal("a copy with pending entries received a transfer"));
        }
        let Transfer { manifest, entries, .. } = transfer;
        let has_manifest = manifest.is_some();
        let mut fragment = match manifest {
            Some(manifest) => self.restore_manifest(*manifest, &entries)?,
            None if entries.is_empty() => return Ok(()),
            None => self.fragment.clone(),
        };
        let mut previous_positions = Vec::new();
        for entry in &entries {
            previous_positions.push(fragment.position);
            let next = self.apply_entry(&fragment, entry)?;
            if matches!(self.role, Role::Replica(_)) {
                self.versions.record_entry(&fragment, entry);
            }
            fragment = next;
        }

        self.fragment = fragment;
        self.transfer_time = Some(Instant::now());
        if has_manifest {
            self.history.clear();
            self.history_bytes = 0;
            self.log.request_checkpoint();
        }
        for (previous_position, entry) in previous_positions.into_iter().zip(entries) {
            self.log.push_entry(entry.clone());
            self.push_history(previous_position, entry);
        }
        Ok(())
    }

    fn restore_manifest(&self, manifest: Manifest, entries: &[Arc<Entry>]) -> Result<Fragment> {
        let mut fragment = decode_manifest(manifest)?;
        let final_position = entries
            .iter()
            .fold(fragment.position, |position, entry| entry.compute_position(position));
        // A copy that is ahead of its home belongs to an abandoned history, whose incarnations
        // and row ids may have been used again.
        if self.fragment.position <= final_position {
            fragment.reuse_rows(&self.fragment);
        }
        Ok(fragment)
    }

    pub fn list_entries_after(
        &self,
        position: Position,
    ) -> Option<impl Iterator<Item = &Arc<Entry>>> {
        let first_position = self.history.front().map_or(self.fragment.position, |first| first.0);
        let index =
            usize::try_from(position.sequence.checked_sub(first_position.sequence)?).ok()?;
        let known_position = match index.checked_sub(self.history.len()) {
            None => self.history[index].0,
            Some(0) => self.fragment.position,
            Some(pending_count) => self.pending.get(pending_count - 1)?.position,
        };
        let confirmed = self.history.range(index.min(self.history.len())..);
        let pending = self.list_sendable_entries().skip(index.saturating_sub(self.history.len()));
        let entries =
            confirmed.map(|(_, entry)| entry).chain(pending.map(|pending| &pending.entry));
        (known_position == position).then_some(entries)
    }

    fn apply_entry(&self, fragment: &Fragment, entry: &Entry) -> Result<Fragment> {
        fragment.apply_entry(entry, &|id| self.segments.find_segment(id))
    }

    fn push_history(&mut self, previous_position: Position, entry: Arc<Entry>) {
        while (self.history_bytes > MAX_HISTORY_BYTES || self.history.len() >= MAX_HISTORY_LENGTH)
            && let Some((_, oldest)) = self.history.pop_front()
        {
            self.history_bytes -= count_history_bytes(&oldest);
        }
        self.history_bytes += count_history_bytes(&entry);
        self.history.push_back((previous_position, entry));
    }
}

fn decode_manifest(Manifest { image, lineage, intents }: Manifest) -> Result<Fragment> {
    Ok(Fragment { lineage, intents, ..image.restore_fragment(&|_| None)?.strip_rows() })
}

fn count_history_bytes(entry: &Entry) -> usize {
    let set_bytes: usize = entry.list_set_references().map(|set| set.count_bytes()).sum();
    entry.encoded_bytes + set_bytes / (MAX_HISTORY_SET_BYTES / MAX_HISTORY_BYTES)
}
