//! Registers the new keys of a write with the leader, and tells their other holders.
//!
//! A query then resolves only the keys of the last round trip to the leader. It verifies all others by a
//! checksum, so no write waits for its registration, and a lost one costs time only.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cutwise_holders::{
    EncodedKeys, HolderMap, KeySet, Registrations, RegistryLocation, Sides, compute_keys,
};
use cutwise_segment::{Part, PartRows, TableSnapshot};
use cutwise_types::{Batch, Error, NodeId, NodeSet, Result, SqlState, TableId};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::epoch::Epoch;
use crate::requests::{MAX_SMALL_UPDATE_BYTES, MetadataRequest};
use crate::{Metadata, MetadataId, MetadataKey, Version};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A query may reach another holder before it was told, and this rank up to about this much later.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(60);
/// Further keys stay pending, so that a load sends the leader at most this many in each round trip.
const MAX_UNCONFIRMED_KEY_COUNT: usize = 16_384;

/// One rank's registrations for one epoch.
#[derive(Default)]
pub(crate) struct RegistrationState {
    /// `None` if the epoch has no registry.
    session: Mutex<Option<Session>>,
    /// Held during a call to the registry, so that the keys of later writes share the next one.
    call_lock: tokio::sync::Mutex<()>,
}

struct Session {
    registry_node: NodeId,
    registrations: Registrations,
    unsent_keys: KeySet,
    /// The keys of each call that the registry has answered, in order.
    calls: Vec<KeySet>,
    /// Calls of the previous epoch that the next call repeats, and their keys.
    inherited_calls: Option<(EarlierCalls, KeySet)>,
    /// A failed call may have reached the registry, so no further one may follow it.
    has_failed: bool,
}

/// Has a `KeySet` of `rank` on its way to the registry, and a `HolderMap` on that to another holder.
#[derive(Serialize, Deserialize)]
pub(crate) struct RegistrationMessage {
    metadata_id: MetadataId,
    version: Version,
    rank: NodeId,
    keys: EncodedKeys,
}

impl RegistrationMessage {
    pub fn is_small(&self) -> bool {
        self.keys.bytes.len() <= MAX_SMALL_UPDATE_BYTES
    }
}

/// Names keys that the sender has registered for another epoch.
#[derive(Serialize, Deserialize)]
pub(crate) struct EarlierCalls {
    version: Version,
    calls: Range<usize>,
}

impl RegistrationState {
    pub fn get_registrations(&self, root: NodeId) -> Option<(Registrations, RegistryLocation)> {
        self.update_session(|session| {
            let location = match session.registry_node == root {
                true => RegistryLocation::Root,
                false => RegistryLocation::Elsewhere,
            };
            (session.registrations.clone(), location)
        })
    }

    /// Returns the registrations once the calls that are under way have ended.
    pub async fn wait_for_calls(&self) -> Option<Registrations> {
        drop(self.call_lock.lock().await);
        self.update_session(|session| session.registrations.clone())
    }

    /// Returns the keys of each call that a registry on `root` has answered.
    pub fn list_calls(&self, root: NodeId) -> Vec<KeySet> {
        let list_calls =
            |session: &mut Session| (session.registry_node == root).then(|| session.calls.clone());
        self.update_session(list_calls).flatten().unwrap_or_default()
    }

    pub fn discard_registrations(&self) {
        self.session.lock().take();
    }

    fn update_session<T>(&self, update: impl FnOnce(&mut Session) -> T) -> Option<T> {
        self.session.lock().as_mut().map(update)
    }
}

/// Starts to register this node's keys for `epoch`, first those that were written during its refresh.
/// `base` has the previous epoch, and the number of its calls that the refresh has folded.
pub(crate) fn start_registration(
    metadata: &Arc<Metadata>,
    metadata_id: MetadataId,
    epoch: Arc<Epoch>,
    base: Option<(&Epoch, usize)>,
    registry_node: NodeId,
) {
    let Some(loaded) = epoch.keys.lock().loaded.clone() else { return };
    let mut session = Session {
        registry_node,
        registrations: Registrations::default(),
        unsent_keys: KeySet::default(),
        calls: Vec::new(),
        inherited_calls: None,
        has_failed: false,
    };
    if let Some((base, folded_count)) = base
        && let Some(earlier) = &*base.registration.session.lock()
        && earlier.registry_node == registry_node
        && !earlier.has_failed
    {
        let calls = folded_count..earlier.calls.len();
        let keys = KeySet::union_all(earlier.calls[calls.clone()].to_vec());
        session.unsent_keys =
            loaded.known.find_unknown(&earlier.registrations.unconfirmed.difference(&keys));
        session.registrations.unconfirmed =
            loaded.known.find_unknown(&keys).union(&session.unsent_keys);
        let calls = EarlierCalls { version: base.version, calls };
        session.inherited_calls = (!keys.is_empty()).then_some((calls, keys));
    }
    *epoch.registration.session.lock() = Some(session);
    let registrant = Registrant { metadata: metadata.clone(), metadata_id, epoch };
    metadata.node.spawn_task(registrant.send_keys());
}

impl Metadata {
    /// Registers in the background the keys of `rows`, which this node is about to insert into `table`.
    pub fn register_rows(self: &Arc<Self>, table: TableId, rows: &Batch) {
        if rows.is_empty() {
            return;
        }
        for (&id, entry) in self.entries.lock().iter() {
            let Some((definition, _)) = entry.get_index() else { continue };
            if definition.iterate_sources(Sides::ALL).all(|(_, source)| source.table != table) {
                continue;
            }
            // Queries will soon name an epoch that is installed, but not yet published.
            let published = entry.publication.version;
            let mut epochs = self.epochs.list_epochs(id, self.node.id);
            epochs.retain(|epoch| {
                (epoch.version == published || epoch.version.generation > published.generation)
                    && epoch.registration.update_session(|session| session.has_failed)
                        == Some(false)
            });
            for epoch in epochs {
                let registrant = Registrant { metadata: self.clone(), metadata_id: id, epoch };
                let metadata_key = entry.metadata_key.clone();
                self.node.spawn_task(registrant.register_rows(metadata_key, table, rows.clone()));
            }
        }
    }
}

/// This node's part of one epoch.
struct Registrant {
    metadata: Arc<Metadata>,
    metadata_id: MetadataId,
    epoch: Arc<Epoch>,
}

impl Registrant {
    async fn register_rows(self, metadata_key: Arc<MetadataKey>, table: TableId, rows: Batch) {
        let (mut context, row_count) =
            (self.metadata.open_local_copy(self.metadata.node.id, &[]), rows.row_count);
        let parts = vec![Part { first_row_id: 0, rows: PartRows::Memory(rows), deleted: None }];
        context.tables.insert(table, Arc::new(TableSnapshot { parts }));
        let read_keys = move || match &*metadata_key {
            MetadataKey::Index(definition) => {
                definition.read_sides(&context, Sides::ALL, usize::MAX)
            }
            MetadataKey::Table(_) => unreachable!("a table has no epochs"),
        };
        if let Ok(keys) = compute_keys(row_count, read_keys).await {
            self.register_keys(keys.without_null()).await;
        }
    }

    async fn register_keys(self, keys: KeySet) {
        let state = &self.epoch.registration;
        let Some(loaded) = self.epoch.keys.lock().loaded.clone() else { return };
        let add_keys = |session: &mut Session| {
            let Registrations { confirmed, unconfirmed, .. } = &mut session.registrations;
            let keys = confirmed.find_unknown(&loaded.known.find_unknown(&keys));
            let keys = keys.difference(unconfirmed);
            let is_added =
                !keys.is_empty() && unconfirmed.len() + keys.len() <= MAX_UNCONFIRMED_KEY_COUNT;
            if is_added {
                *unconfirmed = unconfirmed.union(&keys);
                session.unsent_keys = session.unsent_keys.union(&keys);
            }
            is_added
        };
        if state.update_session(add_keys) == Some(true) {
            self.send_keys().await;
        }
    }

    async fn send_keys(self) {
        let Some((keys, entries)) = self.call_registry().await else { return };
        let memory = &self.metadata.epochs.memory;
        // Without the memory to confirm them, the keys stay pending.
        let confirm_keys = |uninformed_ranks: NodeSet| {
            self.epoch.registration.update_session(|session| {
                session.registrations.confirm_keys(&keys, &entries, &uninformed_ranks, memory).ok()
            })
        };
        confirm_keys(entries.list_ranks());
        if !entries.is_empty() {
            let uninformed_ranks = self.inform_holders(&entries).await;
            tokio::time::sleep(CONFIRMATION_DELAY).await;
            confirm_keys(uninformed_ranks);
        }
    }

    /// Registers the unsent keys. Returns them, and the holders of those that are shared.
    async fn call_registry(&self) -> Option<(KeySet, HolderMap)> {
        let state = &self.epoch.registration;
        let _guard = state.call_lock.lock().await;
        let take_keys = |session: &mut Session| {
            let (keys, inherited) =
                (std::mem::take(&mut session.unsent_keys), session.inherited_calls.take());
            (!session.has_failed && (!keys.is_empty() || inherited.is_some())).then_some((
                session.registry_node,
                keys,
                inherited.unzip(),
            ))
        };
        let (registry_node, keys, (earlier_calls, earlier_keys)) =
            state.update_session(take_keys)??;
        let request =
            MetadataRequest::RegisterKeys(self.create_message(keys.len(), &keys), earlier_calls);
        let reply: Result<Result<HolderMap>> =
            self.metadata.node.mesh.send_request(registry_node, &request, CALL_TIMEOUT).await;
        let keys = keys.union(&earlier_keys.unwrap_or_default());
        state.update_session(|session| match reply.flatten() {
            Ok(entries) => {
                session.calls.push(keys.clone());
                session.registrations.add_entries(&entries);
                Some((keys, entries))
            }
            Err(error) => {
                tracing::debug!(%error, "cannot register new keys");
                session.has_failed = true;
                None
            }
        })?
    }

    /// Sends each other holder its `entries`, and returns those that did not record them.
    async fn inform_holders(&self, entries: &HolderMap) -> NodeSet {
        let node = &self.metadata.node;
        let inform_holder = |holder| async move {
            let entries = entries.select_rank(holder);
            let request = MetadataRequest::AddHolders(self.create_message(entries.len(), &entries));
            let reply: Result<Result<()>> =
                node.mesh.send_request(holder, &request, CALL_TIMEOUT).await;
            reply.flatten().is_err().then_some(holder)
        };
        let holders = entries.list_ranks();
        let calls = holders.iter().filter(|&holder| holder != node.id).map(inform_holder);
        join_all(Vec::from_iter(calls)).await.into_iter().flatten().collect()
    }

    fn create_message(&self, key_count: usize, keys: &impl Serialize) -> RegistrationMessage {
        RegistrationMessage {
            metadata_id: self.metadata_id,
            version: self.epoch.version,
            rank: self.metadata.node.id,
            keys: EncodedKeys::new(key_count, keys),
        }
    }
}

/// Runs on the registry's node. Returns the holders of those of the keys that are shared.
pub(crate) async fn record_keys(
    metadata: &Metadata,
    message: RegistrationMessage,
    earlier_calls: Option<EarlierCalls>,
) -> Result<HolderMap> {
    let RegistrationMessage { metadata_id, version, rank, keys } = message;
    let find_directory = || metadata.directories.find_directory(metadata_id, version);
    if find_directory().is_none() {
        // A rank may install an epoch before the root has extended the directory.
        metadata.refreshes.wait_until_idle(metadata_id).await;
    }
    let directory = find_directory().ok_or_else(create_missing_error)?;
    let memory = metadata.epochs.memory.clone();
    let find_keys = |EarlierCalls { version, calls }| {
        metadata.directories.find_directory(metadata_id, version)?.find_call_keys(rank, calls)
    };
    let earlier_keys = earlier_calls
        .map_or(Some(KeySet::default()), find_keys)
        .ok_or_else(create_missing_error)?;
    compute_keys(keys.key_count + earlier_keys.len(), move || {
        let keys = earlier_keys.union(&keys.decode_value()?);
        directory.register_keys(rank, &keys, &memory).ok_or_else(create_missing_error)
    })
    .await
}

/// Runs on another holder of registered keys.
pub(crate) fn record_holders(metadata: &Metadata, message: RegistrationMessage) -> Result<()> {
    let entries: HolderMap = message.keys.decode_value()?;
    let add_entries = |session: &mut Session| session.registrations.add_entries(&entries);
    let epoch = metadata.epochs.find_epoch(message.metadata_id, metadata.node.id, message.version);
    epoch
        .and_then(|epoch| epoch.registration.update_session(add_entries))
        .ok_or_else(create_missing_error)
}

fn create_missing_error() -> Error {
    Error::new(SqlState::UNAVAILABLE, "the epoch accepts no registration")
}
