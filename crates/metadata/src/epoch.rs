//! One rank's part of one epoch of a holder index, and the keys that a snapshot has gained since.

use std::sync::Arc;

use cutwise_holders::{HolderMap, KeySet, KnownKeys, RankKeys};
use cutwise_operators::LocalContext;
use cutwise_runtime::{Reservation, run_compute};
use cutwise_segment::TableSnapshot;
use cutwise_types::Result;
use parking_lot::Mutex;

use crate::coverage::Coverage;
use crate::files::StoredKeys;
use crate::index_definition::Watermarks;
use crate::{IndexDefinition, Metadata, Version};

/// Successive epochs share it while the map is unchanged.
pub(crate) struct ChargedHolders {
    pub map: Arc<HolderMap>,
    pub _reservation: Reservation,
}

pub(crate) struct Epoch {
    pub version: Version,
    /// The keys of all live rows below these row ids were published. `None` if the epoch was read
    /// from the disk, which may have another history than the fragment.
    pub watermarks: Option<Watermarks>,
    pub holders: Arc<ChargedHolders>,
    pub keys: Mutex<EpochKeys>,
    /// Held while the known keys are read or recomputed, so that concurrent queries share the work.
    loading_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
pub(crate) struct EpochKeys {
    pub latest_scan: Option<Arc<KeyScan>>,
    pub stored: Option<Arc<StoredKeys>>,
    /// Whether `latest_scan` gave way to other memory. Then only a query loads the keys again.
    pub is_evicted: bool,
}

/// A subset of the keys that the rank has published, with every key of the rows in `coverage`.
#[derive(Clone)]
pub(crate) struct PublishedKeys {
    pub known: KnownKeys,
    pub coverage: Arc<[Coverage; 2]>,
}

/// The keys of one snapshot. A later snapshot has no other keys below `watermarks`, but an earlier
/// one may: its rows can have been deleted since.
pub(crate) struct KeyScan {
    snapshot_sequence: u64,
    watermarks: Watermarks,
    pub published: PublishedKeys,
    pub pending: KeySet,
}

impl Epoch {
    pub fn new(
        version: Version,
        watermarks: Option<Watermarks>,
        holders: Arc<ChargedHolders>,
    ) -> Self {
        let (keys, loading_lock) = Default::default();
        Self { version, watermarks, holders, keys, loading_lock }
    }

    /// Returns the keys of the snapshot in `context`, reading only rows that no earlier call has.
    /// Returns `None` if the epoch is from the disk and its keys are unreadable.
    pub async fn scan_keys(
        &self,
        metadata: &Metadata,
        definition: &IndexDefinition,
        context: &LocalContext,
        snapshot_sequence: Option<u64>,
    ) -> Result<Option<RankKeys>> {
        let loading_guard = self.loading_lock.lock().await;
        let latest_scan = self.keys.lock().latest_scan.clone();
        let _loading_guard = latest_scan.is_none().then_some(loading_guard);
        let published = match &latest_scan {
            Some(scan) => Some(scan.published.clone()),
            None => self.load_published_keys(metadata, definition, context).await?,
        };
        let Some(mut published) = published else { return Ok(None) };

        let watermarks = definition.get_watermarks(context);
        let is_earlier = |scan: &Arc<KeyScan>| Some(scan.snapshot_sequence) <= snapshot_sequence;
        let pending = match latest_scan.filter(is_earlier) {
            Some(scan) if scan.watermarks == watermarks => scan.pending.clone(),
            earlier_scan => {
                let (definition, context) = (definition.clone(), context.clone());
                let PublishedKeys { known, coverage } = published.clone();
                let find_pending = move || {
                    let select_rows = |side: usize, snapshot: &TableSnapshot| match &earlier_scan {
                        Some(scan) => snapshot.select_rows_from(scan.watermarks[side]),
                        None => coverage[side].select_uncovered(snapshot),
                    };
                    let keys = definition.read_keys(&context, select_rows, usize::MAX)?;
                    let pending = earlier_scan.map(|scan| scan.pending.clone());
                    Ok(known.find_unknown(&keys).union(&pending.unwrap_or_default()))
                };
                run_compute(find_pending).await?.charge_memory(&metadata.epochs.memory)?
            }
        };
        if let Some(sequence) = snapshot_sequence {
            if pending.is_empty() {
                published.coverage = definition.compute_coverage(context);
            }
            self.record_scan(sequence, watermarks, published.clone(), pending.clone());
        }
        let holders = self.holders.map.clone();
        Ok(Some(RankKeys { holders, known: published.known, pending, is_reset: false }))
    }

    pub fn record_scan(
        &self,
        snapshot_sequence: u64,
        watermarks: Watermarks,
        published: PublishedKeys,
        pending: KeySet,
    ) {
        let mut keys = self.keys.lock();
        if keys.latest_scan.as_ref().is_none_or(|scan| scan.snapshot_sequence <= snapshot_sequence)
        {
            let scan = KeyScan { snapshot_sequence, watermarks, published, pending };
            (keys.latest_scan, keys.is_evicted) = (Some(Arc::new(scan)), false);
        }
    }

    /// Whether a restart would have to read segments that the keys in memory already cover.
    pub fn has_unsaved_coverage(&self) -> bool {
        let keys = self.keys.lock();
        keys.latest_scan.as_ref().is_some_and(|scan| {
            keys.stored.as_ref().is_none_or(|stored| {
                let mut sides = stored.coverage.iter().zip(scan.published.coverage.iter());
                !sides.all(|(stored, current)| stored.has_segments_of(current))
            })
        })
    }

    /// Reads the keys from their files, or else from the rows below the watermarks.
    async fn load_published_keys(
        &self,
        metadata: &Metadata,
        definition: &IndexDefinition,
        context: &LocalContext,
    ) -> Result<Option<PublishedKeys>> {
        let (stored, memory) = (self.keys.lock().stored.clone(), metadata.epochs.memory.clone());
        if let Some(stored) = stored {
            match metadata.files.read_keys(stored, memory.clone()).await? {
                Some(published) => return Ok(Some(published)),
                None => self.keys.lock().stored = None,
            }
        }
        let Some(watermarks) = self.watermarks else { return Ok(None) };
        let (definition, context) = (definition.clone(), context.clone());
        run_compute(move || {
            let mut coverage = <[Coverage; 2]>::default();
            let select_rows = |side: usize, snapshot: &TableSnapshot| {
                let rows = snapshot.select_row_range(0..watermarks[side]);
                coverage[side] = Coverage::from_snapshot(&rows);
                rows
            };
            let keys = definition.read_keys(&context, select_rows, usize::MAX)?;
            let known = KnownKeys::default().with_keys(keys.charge_memory(&memory)?, &memory)?;
            Ok(Some(PublishedKeys { known, coverage: Arc::new(coverage) }))
        })
        .await
    }
}
