//! Restores metadata from the disk at start-up, and saves each change in the background.

use std::collections::BTreeSet;
use std::sync::Arc;

use cutwise_holders::KeyLayer;
use cutwise_runtime::run_blocking;
use cutwise_types::{Result, SqlState};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::epoch::Epoch;
use crate::files::{Manifest, StoredKeys};
use crate::{Content, Entry, Metadata, SubjectId};

#[derive(Default)]
pub(crate) struct Persistence {
    is_restored: watch::Sender<bool>,
    unsaved_subjects: Mutex<BTreeSet<SubjectId>>,
    changes: Notify,
}

impl Persistence {
    pub async fn wait_until_restored(&self) {
        let _ = self.is_restored.subscribe().wait_for(|is_restored| *is_restored).await;
    }

    /// Has the files of `subject` brought up to date with its entry, or removed if it has none.
    pub fn schedule_save(&self, subject: SubjectId) {
        self.unsaved_subjects.lock().insert(subject);
        self.changes.notify_one();
    }
}

pub(crate) async fn persist_metadata(metadata: Arc<Metadata>) {
    let (files, persistence) = (metadata.files.clone(), &metadata.persistence);
    match run_blocking(move || files.read_manifests()).await {
        Ok(manifests) => manifests.into_iter().for_each(|item| restore_subject(&metadata, item)),
        Err(error) => tracing::warn!(%error, "cannot restore statistics and holder indexes"),
    }
    persistence.is_restored.send_replace(true);
    loop {
        persistence.changes.notified().await;
        let subjects = std::mem::take(&mut *persistence.unsaved_subjects.lock());
        for subject in subjects {
            if let Err(error) = save_subject(&metadata, subject).await
                && error.state != SqlState::DISK_FULL
            {
                tracing::warn!(%error, "cannot save statistics or a holder index");
            }
        }
    }
}

fn restore_subject(metadata: &Metadata, manifest: Manifest) {
    let Manifest { subject, publication, own_row_count, epoch } = manifest;
    let (id, home, store) = (subject.compute_id(), metadata.node.id, &metadata.epochs);
    if let Some((holders, stored)) = epoch
        && let Ok(epoch) = store.insert_epoch(id, home, publication.version, None, holders)
    {
        epoch.keys.lock().stored = Some(stored);
    }
    let entry = Entry { is_restored: true, ..Entry::new(subject, publication, own_row_count) };
    metadata.entries.lock().entry(id).or_insert(entry);
}

async fn save_subject(metadata: &Metadata, id: SubjectId) -> Result<()> {
    let (entry, files) = (metadata.entries.lock().get(&id).cloned(), metadata.files.clone());
    let is_oversize = |entry: &Entry| matches!(entry.publication.content, Content::OversizeIndex);
    let Some(Entry { subject, publication, own_row_count, .. }) =
        entry.filter(|entry| !is_oversize(entry))
    else {
        return run_blocking(move || files.remove_subject(id)).await;
    };
    let epoch = metadata.epochs.find_epoch(id, metadata.node.id, publication.version);
    let (stored, layers) = epoch.as_ref().map(|epoch| describe_keys(id, epoch)).unwrap_or_default();
    let epoch = epoch.map(|epoch| epoch.holders.map.clone()).zip(stored);
    let manifest = Manifest { subject: (*subject).clone(), publication, own_row_count, epoch };
    run_blocking(move || files.write_manifest(&manifest, &layers)).await
}

/// Returns the keys of `epoch` in their stored form, and those layers that are in memory. Records
/// them as stored at once, so that a failed write is repeated only after the next change.
fn describe_keys(id: SubjectId, epoch: &Epoch) -> (Option<Arc<StoredKeys>>, Vec<KeyLayer>) {
    let mut keys = epoch.keys.lock();
    let Some(scan) = keys.latest_scan.clone() else { return (keys.stored.clone(), Vec::new()) };
    keys.stored = Some(Arc::new(StoredKeys::new(id, &scan.published)));
    (keys.stored.clone(), scan.published.known.get_layers().to_vec())
}
