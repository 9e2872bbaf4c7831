//! One rank's part of one epoch of a holder index, and the keys that a snapshot has gained since.

use std::sync::Arc;

use cutwise_holders::{
    HashRange, HolderMap, IndexMemory, KeySet, KnownKeys, MAX_SIDE_COUNT, RankKeys, Side, Sides,
    compute_keys,
};
use cutwise_operators::LocalContext;
use cutwise_runtime::Reservation;
use cutwise_types::Result;
use parking_lot::Mutex;

use crate::coverage::Coverage;
use crate::files::{EncodedHolders, StoredEpoch};
use crate::registration::RegistrationState;
use crate::time_windows::TimeWindows;
use crate::{IndexDefinition, Metadata, Version};

/// A side is searched for deleted keys once its keys have grown, or its rows have shrunk, by this
/// share and `MIN_PRUNED_COUNT`. So the search costs a constant time for each changed row.
const PRUNING_DIVISOR: u64 = 4;
const MIN_PRUNED_COUNT: u64 = 64;

/// Successive epochs share it while the map is unchanged.
pub(crate) struct ChargedHolders {
    pub map: Arc<HolderMap>,
    pub encoded: EncodedHolders,
    _reservation: Reservation,
}

impl ChargedHolders {
    pub fn new(map: Arc<HolderMap>, encoded: EncodedHolders, memory: &IndexMemory) -> Result<Self> {
        let _reservation = memory.reserve(map.estimate_bytes() + encoded.estimate_bytes())?;
        Ok(Self { map, encoded, _reservation })
    }

    /// Takes time linear in the size of `map`, unless it is that of `base`.
    pub fn from_base(
        base: Option<&Arc<Self>>,
        map: Arc<HolderMap>,
        memory: &IndexMemory,
    ) -> Result<Arc<Self>> {
        let encoded = match base {
            Some(base) if Arc::ptr_eq(&base.map, &map) => return Ok(base.clone()),
            Some(base) => base.encoded.update_map(&base.map, &map),
            None => EncodedHolders::new(&map),
        };
        Self::new(map, encoded, memory).map(Arc::new)
    }
}

pub(crate) struct Epoch {
    pub version: Version,
    pub keys: Mutex<EpochKeys>,
    pub registration: RegistrationState,
    /// Held while keys are read, so that concurrent queries share the work.
    scan_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
pub(crate) struct EpochKeys {
    pub loaded: Option<Arc<LoadedKeys>>,
    pub stored: Option<Arc<StoredEpoch>>,
    /// Whether `loaded` was evicted to free memory. Then only a job loads the keys again.
    pub is_evicted: bool,
}

#[derive(Clone, Default)]
pub(crate) struct LoadedKeys {
    /// `None` only for the empty base of a first epoch.
    pub holders: Option<Arc<ChargedHolders>>,
    pub known: KnownKeys,
    pub scans: [SideScan; MAX_SIDE_COUNT],
}

/// What is known about the rows of one side. It names them by content, so it holds for any snapshot.
#[derive(Clone, Default)]
pub(crate) struct SideScan {
    /// All keys of these rows are known.
    pub published_rows: Coverage,
    /// All keys of these rows are known or in `pending`.
    scanned_rows: Coverage,
    /// In a partial epoch it also has known keys, so that all those epochs share its memory.
    pending: KeySet,
    /// The numbers of known keys and of live rows when the side last had no deleted key.
    pruned_counts: Option<(u64, u64)>,
}

impl SideScan {
    pub fn new(rows: Coverage) -> Self {
        Self { published_rows: rows.clone(), scanned_rows: rows, ..Self::default() }
    }
}

impl Epoch {
    pub fn new(version: Version, keys: EpochKeys) -> Arc<Self> {
        let (registration, scan_lock) = Default::default();
        Arc::new(Self { version, keys: keys.into(), registration, scan_lock })
    }

    /// Returns `None` if the keys are not in memory, and their files are unreadable.
    pub async fn load_keys(&self, metadata: &Metadata) -> Result<Option<Arc<LoadedKeys>>> {
        let loaded = self.keys.lock().loaded.clone();
        if loaded.is_some() {
            return Ok(loaded);
        }
        let _guard = self.scan_lock.lock().await;
        let stored = match &*self.keys.lock() {
            EpochKeys { loaded: None, stored: Some(stored), .. } => stored.clone(),
            keys => return Ok(keys.loaded.clone()),
        };
        let loaded = metadata.files.read_keys(stored, metadata.epochs.memory.clone()).await?;
        let mut keys = self.keys.lock();
        keys.stored.take_if(|_| loaded.is_none());
        (keys.loaded, keys.is_evicted) = (loaded.map(Arc::new), false);
        Ok(keys.loaded.clone())
    }

    /// As [`Self::load_keys`], and brings `sides` up to the snapshot in `context`. Reads only the
    /// parts that the latest call which `keeps_scan` did not.
    pub async fn scan_keys(
        &self,
        metadata: &Metadata,
        definition: &IndexDefinition,
        sides: Sides,
        context: &LocalContext,
        keeps_scan: bool,
    ) -> Result<Option<Arc<LoadedKeys>>> {
        let Some(loaded) = self.load_keys(metadata).await? else { return Ok(None) };
        let _guard = self.scan_lock.lock().await;
        let mut loaded = self.keys.lock().loaded.clone().unwrap_or(loaded);
        for (side, snapshot) in definition.list_snapshots(context, sides) {
            let rows = loaded.scans[side.0].scanned_rows.select_uncovered(&snapshot);
            if rows.parts.is_empty() {
                continue;
            }
            let (definition, context) = (definition.clone(), context.clone());
            let memory = metadata.epochs.memory.clone();
            // Reading a segment decodes whole dictionaries, however few of its rows are selected.
            let row_count = rows.parts.iter().map(|part| part.row_count()).sum::<usize>();
            loaded = compute_keys(row_count + loaded.scans[side.0].pending.len() / 4, move || {
                let LoadedKeys { known, scans, .. } = Arc::make_mut(&mut loaded);
                let keys = definition.read_keys(&context, side, &rows, usize::MAX)?;
                let scan = &mut scans[side.0];
                let new_keys = known.find_unknown(&keys);
                if !new_keys.is_empty() {
                    scan.pending = scan.pending.union(&new_keys).charge_memory(&memory)?;
                }
                scan.scanned_rows = Coverage::from_snapshot(&snapshot);
                if scan.pending.is_empty() {
                    scan.published_rows = scan.scanned_rows.clone();
                }
                Ok(loaded)
            })
            .await?;
        }
        if keeps_scan {
            self.keys.lock().loaded = Some(loaded.clone());
        }
        Ok(Some(loaded))
    }

    /// Whether a restart would have to read segments that the keys in memory already cover.
    pub fn has_unsaved_coverage(&self) -> bool {
        let keys = self.keys.lock();
        keys.loaded.as_ref().is_some_and(|loaded| {
            keys.stored.as_ref().is_none_or(|stored| {
                let mut sides = stored.keys.coverage.iter().zip(&loaded.scans);
                !sides.all(|(stored, scan)| stored.has_segments_of(&scan.published_rows))
            })
        })
    }
}

impl From<LoadedKeys> for EpochKeys {
    fn from(loaded: LoadedKeys) -> Self {
        Self { loaded: Some(Arc::new(loaded)), ..Self::default() }
    }
}

impl LoadedKeys {
    pub fn count_pending_keys(&self, sides: Sides) -> usize {
        sides.iter().map(|side| self.scans[side.0].pending.len()).sum()
    }

    pub fn get_holder_map(&self) -> Arc<HolderMap> {
        self.holders.as_ref().map(|holders| holders.map.clone()).unwrap_or_default()
    }

    pub fn to_rank_keys(&self, sides: Sides) -> RankKeys {
        let holders = self.get_holder_map();
        let pending = sides
            .iter()
            .fold(KeySet::default(), |keys, side| keys.union(&self.scans[side.0].pending));
        RankKeys { holders, known: self.known.clone(), pending, ..RankKeys::default() }
    }

    /// As [`Self::to_rank_keys`], for a plan that reads only the `windows` of some sides. Keys that only
    /// other rows have are not pending.
    pub fn to_windowed_rank_keys(
        &self,
        definition: &IndexDefinition,
        context: &LocalContext,
        windows: &[(Side, Option<TimeWindows>)],
    ) -> Result<RankKeys> {
        let mut keys = self.to_rank_keys(Sides::default());
        for (side, windows) in windows {
            let scan = &self.scans[side.0];
            let mut pending = scan.pending.clone();
            if let Some(windows) = windows.as_ref().filter(|_| !pending.is_empty())
                && let Some((_, snapshot)) =
                    definition.list_snapshots(context, (*side).into()).pop()
            {
                let rows = windows.select_rows(&scan.published_rows.select_uncovered(&snapshot))?;
                pending = pending.intersection(&definition.read_keys(
                    context,
                    *side,
                    &rows,
                    usize::MAX,
                )?);
            }
            keys.pending = keys.pending.union(&pending);
        }
        Ok(keys)
    }

    /// Returns the stored rows of the parts in which [`Self::to_windowed_rank_keys`] searches.
    pub fn count_unpublished_rows(
        &self,
        definition: &IndexDefinition,
        context: &LocalContext,
        sides: Sides,
    ) -> usize {
        let snapshots = definition.list_snapshots(context, sides).into_iter();
        let scans = snapshots.map(|(side, snapshot)| (&self.scans[side.0], snapshot));
        let parts = (scans.filter(|(scan, _)| !scan.pending.is_empty()))
            .flat_map(|(scan, snapshot)| scan.published_rows.select_uncovered(&snapshot).parts);
        parts.map(|part| part.row_count()).sum()
    }

    /// Whether enough of the known keys of `side` may be deleted to justify reading all its rows.
    pub fn needs_pruning(&self, side: Side, row_count: u64) -> bool {
        let key_count = self.known.count_keys(side);
        let (pruned_key_count, pruned_row_count) = self.get_pruned_counts(side, row_count);
        let has_grown = |from: u64, to: u64| to > from + from / PRUNING_DIVISOR + MIN_PRUNED_COUNT;
        has_grown(pruned_key_count, key_count)
            || has_grown(row_count, pruned_row_count)
            || (row_count == 0 && key_count > 0)
    }

    /// Returns the state in which `known` has all keys of `context`, and on `pruned_sides` no others.
    pub fn publish_snapshot(
        &self,
        holders: Arc<ChargedHolders>,
        known: KnownKeys,
        definition: &IndexDefinition,
        context: &LocalContext,
        pruned_sides: Sides,
    ) -> Self {
        let mut published = Self { holders: Some(holders), known, ..Self::default() };
        for (side, snapshot) in definition.list_snapshots(context, Sides::ALL) {
            let row_count = snapshot.count_live_rows();
            let pruned_counts = Some(match pruned_sides.contains(side) {
                true => (published.known.count_keys(side), row_count),
                false => self.get_pruned_counts(side, row_count),
            });
            published.scans[side.0] =
                SideScan { pruned_counts, ..SideScan::new(Coverage::from_snapshot(&snapshot)) };
        }
        published
    }

    /// Returns the pending keys of all sides in `range`.
    pub fn select_pending(&self, range: HashRange, memory: &IndexMemory) -> Result<KeySet> {
        let sets = self.scans.iter().map(|scan| &scan.pending).filter(|keys| !keys.is_empty());
        match Vec::from_iter(sets.map(|keys| range.select_keys(keys))) {
            // The only set is charged already.
            mut sets if sets.len() == 1 && range == HashRange::FULL => Ok(sets.remove(0)),
            sets => KeySet::union_all(sets).charge_memory(memory),
        }
    }

    /// Returns the partial epoch that also knows `keys`, whose entries are `holders`.
    pub fn add_slice(
        &self,
        keys: KeySet,
        holders: &HolderMap,
        memory: &IndexMemory,
    ) -> Result<Self> {
        let map = Arc::new(self.get_holder_map().merge(holders));
        Ok(Self {
            holders: Some(ChargedHolders::from_base(self.holders.as_ref(), map, memory)?),
            known: self.known.clone().with_keys(keys, memory)?,
            scans: self.scans.clone(),
        })
    }

    /// Returns the earlier partial epoch that ends with `range`. No row is scanned for it.
    pub fn select_range(&self, range: HashRange, memory: &IndexMemory) -> Result<Self> {
        let map = Arc::new(self.get_holder_map().filter_codes(|code| range.contains_code(code)));
        Ok(Self {
            holders: Some(ChargedHolders::from_base(None, map, memory)?),
            known: self.known.filter_layers(|keys| range.select_keys(keys), memory)?,
            ..Self::default()
        })
    }

    /// Ends the last slice, which has scanned `context`. Keys that were written after their slice stay pending.
    pub fn finish_build(
        mut self,
        definition: &IndexDefinition,
        context: &LocalContext,
        memory: &IndexMemory,
    ) -> Result<Self> {
        for (side, snapshot) in definition.list_snapshots(context, Sides::ALL) {
            let scan = &mut self.scans[side.0];
            scan.pending = self.known.find_unknown(&scan.pending).charge_memory(memory)?;
            if scan.pending.is_empty() {
                *scan = SideScan::new(Coverage::from_snapshot(&snapshot));
            }
            scan.pruned_counts = Some((self.known.count_keys(side), snapshot.count_live_rows()));
        }
        Ok(self)
    }

    /// Applies changes that another host of the rank has published from its own snapshot.
    pub fn apply_changes(
        &self,
        holder_changes: &HolderMap,
        added: KeySet,
        deleted: &KeySet,
        memory: &IndexMemory,
    ) -> Result<Self> {
        let mut scans = self.scans.clone();
        let pruned_sides = deleted.iter().fold(Sides::default(), |sides, key| sides | key.1);
        pruned_sides.iter().for_each(|side| scans[side.0] = SideScan::default());
        for scan in scans.iter_mut().filter(|scan| !scan.pending.is_empty()) {
            scan.pending = scan.pending.difference(&added).charge_memory(memory)?;
            if scan.pending.is_empty() {
                scan.published_rows = scan.scanned_rows.clone();
            }
        }
        let known = self.known.clone().without_keys(deleted, memory)?;
        let known = known.with_keys(added.charge_memory(memory)?, memory)?;
        let mut map = self.get_holder_map();
        if !holder_changes.is_empty() {
            map = Arc::new(map.apply_changes(holder_changes));
        }
        let holders = ChargedHolders::from_base(self.holders.as_ref(), map, memory)?;
        Ok(Self { holders: Some(holders), known, scans })
    }

    fn get_pruned_counts(&self, side: Side, row_count: u64) -> (u64, u64) {
        let restored_counts = (self.known.count_keys(side).min(row_count), row_count);
        self.scans[side.0].pruned_counts.unwrap_or(restored_counts)
    }
}
