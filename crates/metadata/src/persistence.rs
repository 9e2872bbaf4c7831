//! Restores metadata from the disk at start-up, and saves each change in the background.

use std::collections::BTreeSet;
use std::sync::Arc;

use cutwise_runtime::run_blocking;
use cutwise_types::{Result, SqlState};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::files::{Manifest, StoredEpoch};
use crate::{Content, Entry, Metadata, MetadataId};

#[derive(Default)]
pub(crate) struct Persistence {
    is_restored: watch::Sender<bool>,
    unsaved_ids: Mutex<BTreeSet<MetadataId>>,
    changes: Notify,
    /// Held while the files of an entry are changed.
    pub file_lock: tokio::sync::Mutex<()>,
}

impl Persistence {
    pub async fn wait_until_restored(&self) {
        let _ = self.is_restored.subscribe().wait_for(|is_restored| *is_restored).await;
    }

    /// Has the files of `metadata_id` brought up to date with its entry, or removed if it has none.
    pub fn schedule_save(&self, metadata_id: MetadataId) {
        self.unsaved_ids.lock().insert(metadata_id);
        self.changes.notify_one();
    }
}

pub(crate) async fn persist_metadata(metadata: Arc<Metadata>) {
    let (restored, persistence) = (metadata.clone(), &metadata.persistence);
    let restore_manifests = move || -> Result<()> {
        let manifests = restored.files.read_manifests()?;
        manifests.into_iter().for_each(|manifest| restore_manifest(&restored, manifest));
        Ok(())
    };
    if let Err(error) = run_blocking(restore_manifests).await {
        tracing::warn!(%error, "cannot restore statistics and holder indexes");
    }
    persistence.is_restored.send_replace(true);
    loop {
        persistence.changes.notified().await;
        let metadata_ids = std::mem::take(&mut *persistence.unsaved_ids.lock());
        for metadata_id in metadata_ids {
            if let Err(error) = save_metadata(&metadata, metadata_id).await
                && error.state != SqlState::DISK_FULL
            {
                tracing::warn!(%error, "cannot save statistics or a holder index");
            }
        }
    }
}

/// Blocking.
fn restore_manifest(metadata: &Metadata, manifest: Manifest) {
    let (id, store) = (manifest.metadata_key.compute_id(), &metadata.epochs);
    for (rank, epoch) in manifest.list_epochs() {
        store.insert_epoch(id, rank, epoch);
    }
    let Manifest { metadata_key, publication, own_rows, .. } = manifest;
    let entry = Entry::new(metadata_key, publication, own_rows);
    metadata.entries.lock().entry(id).or_insert(entry);
}

async fn save_metadata(metadata: &Metadata, id: MetadataId) -> Result<()> {
    let _guard = metadata.persistence.file_lock.lock().await;
    let (entry, files) = (metadata.entries.lock().get(&id).cloned(), metadata.files.clone());
    let is_refused = |entry: &Entry| matches!(entry.publication.content, Content::RefusedIndex(_));
    let Some(Entry { metadata_key, publication, own_rows, .. }) =
        entry.filter(|entry| !is_refused(entry))
    else {
        return run_blocking(move || files.remove_metadata(id)).await;
    };
    let (epochs, mut blobs) = (metadata.epochs.list_ranks(id, publication.version), Vec::new());
    let epochs =
        epochs.iter().filter_map(|(rank, epoch)| StoredEpoch::new(id, *rank, epoch, &mut blobs));
    let manifest = Manifest {
        metadata_key: (*metadata_key).clone(),
        publication,
        own_rows,
        epochs: epochs.collect(),
    };
    run_blocking(move || files.write_manifest(&manifest, &blobs)).await
}
