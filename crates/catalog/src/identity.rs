//! Ties a data directory to one installation.
//!
//! The voters of a new cluster commit a random identifier, which spreads over the links. Each node
//! stores it with a fingerprint of its certificate authority. The fingerprint rejects a foreign
//! directory before a new cluster has an identifier, and the identifier rejects one of an
//! installation with the same credentials.

use std::sync::Arc;
use std::time::Duration;

use cutwise_disk::Disk;
use cutwise_runtime::encode_message;
use cutwise_transport::{ClusterId, ClusterIdentity};
use cutwise_types::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use crate::consensus::ConsensusClient;
use crate::file::{CatalogFile, IDENTITY_FILE, SNAPSHOT_FILE};
use crate::history::History;
use crate::{CatalogChange, CatalogSnapshot};

/// The first format version of the catalog whose directories have an identity.
const IDENTITY_FORMAT_VERSION: u8 = 3;
const PROPOSAL_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredIdentity {
    pub authority_fingerprint: u64,
    pub identity: ClusterIdentity,
    /// The node that the directory belongs to.
    #[serde(deserialize_with = "crate::file::decode_since_version_4")]
    pub node_name: Option<String>,
}

/// Returns the catalog on `disk`, and writes nothing.
pub async fn load_stored_catalog(disk: &Arc<dyn Disk>) -> Result<Option<CatalogSnapshot>> {
    CatalogFile::new(disk.clone(), SNAPSHOT_FILE, CancellationToken::new()).read_value().await
}

/// Whether `disk` has a catalog of a release that let its unstarted nodes serve their seeded rows.
pub async fn has_unverified_joins(disk: &Arc<dyn Disk>) -> Result<bool> {
    let file = CatalogFile::new(disk.clone(), SNAPSHOT_FILE, CancellationToken::new());
    let stored = file.read_versioned_value::<CatalogSnapshot>().await?;
    // A file before format version 3 has them only as joining, but the voters' log marks them.
    Ok(stored.is_some_and(|(version, catalog)| {
        version < 5 && catalog.retired_nodes.iter().any(|node| catalog.may_be_unstarted(node))
    }))
}

/// Returns the cluster identifier on `disk`, and writes nothing.
pub async fn load_stored_cluster_id(disk: &Arc<dyn Disk>) -> Result<Option<ClusterId>> {
    let file = CatalogFile::new(disk.clone(), IDENTITY_FILE, CancellationToken::new());
    let stored: Option<StoredIdentity> = file.read_value().await?;
    Ok(stored.and_then(|stored| stored.identity.get_id()))
}

/// Fails if the voters of another cluster than `adopted_id` drew the identifier that `disk` has. A
/// derived identifier proves nothing, because it changes with a password.
pub async fn check_adoption(
    disk: &Arc<dyn Disk>,
    genesis: &CatalogSnapshot,
    adopted_id: ClusterId,
) -> Result<()> {
    let catalog = load_stored_catalog(disk).await?;
    let derived_id = catalog.and_then(|catalog| derive_identity(&catalog, genesis).get_id());
    match load_stored_cluster_id(disk).await? {
        Some(id) if id != adopted_id && Some(id) != derived_id => {
            let message = format!(
                "the data directory belongs to another installation, cluster {id}, so cluster \
                 {adopted_id} cannot adopt it. Use this cluster's data directory, or an empty one"
            );
            Err(Error::new(SqlState::CONFIGURATION_ERROR, message))
        }
        _ => Ok(()),
    }
}

/// Fails if the data directory records another node than `node_name`.
pub(crate) fn check_owner(stored_name: Option<&str>, node_name: &str) -> Result<()> {
    let Some(owner) = stored_name.filter(|&name| name != node_name) else { return Ok(()) };
    let message = format!(
        "the data directory belongs to node {owner}. Use that of node {node_name}, or an empty one"
    );
    Err(Error::new(SqlState::CONFIGURATION_ERROR, message))
}

/// Returns the identity of the data directory on `disk`, and writes nothing. Fails if the directory
/// was used with another certificate authority than that of `authority_fingerprint`.
pub async fn load_identity(
    disk: &Arc<dyn Disk>,
    genesis: &CatalogSnapshot,
    authority_fingerprint: u64,
) -> Result<ClusterIdentity> {
    let open_file = |name| CatalogFile::new(disk.clone(), name, CancellationToken::new());
    let Some(stored) = open_file(IDENTITY_FILE).read_value::<StoredIdentity>().await? else {
        return Ok(match open_file(SNAPSHOT_FILE).read_versioned_value().await? {
            Some((..IDENTITY_FORMAT_VERSION, snapshot)) => derive_identity(&snapshot, genesis),
            _ => ClusterIdentity::Unknown,
        });
    };
    if stored.authority_fingerprint == authority_fingerprint {
        return Ok(stored.identity);
    }
    let remedy = match stored.identity.get_id() {
        Some(id) => format!("start the node once with --adopt-data-dir {id}"),
        None => format!("delete its file {IDENTITY_FILE}"),
    };
    let message = format!(
        "the data directory belongs to another installation: it was used with another certificate \
         authority. Use this cluster's data directory, or an empty one. If the credentials of the \
         whole cluster were replaced, {remedy}"
    );
    Err(Error::new(SqlState::CONFIGURATION_ERROR, message))
}

/// Derives the identity of an earlier format from the password verifier of the first role, whose salt
/// is random. The credentials confirm it, unless that password has been changed.
fn derive_identity(stored: &CatalogSnapshot, genesis: &CatalogSnapshot) -> ClusterIdentity {
    let initial_role = genesis.roles.values().next();
    let role = initial_role
        .and_then(|role| stored.roles.get(&role.name))
        .or_else(|| stored.roles.values().find(|role| !role.is_restricted));
    let verifier = role.map(|role| &role.verifier);
    let id = ClusterId(xxh3_64(&encode_message(&verifier)));
    match verifier == initial_role.map(|role| &role.verifier) {
        true => ClusterIdentity::Confirmed(id),
        false => ClusterIdentity::Provisional(id),
    }
}

/// While this node is a voter without a confirmed identifier, proposes its provisional or a new one.
pub(crate) async fn establish_identity(history: Arc<History>, client: Arc<ConsensusClient>) {
    let mesh = &history.mesh;
    let propose_repeatedly = async {
        loop {
            history.wait_for_snapshot(|snapshot| snapshot.voters.contains(mesh.get_node())).await;
            let id = mesh.get_identity().get_id().unwrap_or(ClusterId(client.generate_id()));
            if let Err(error) = client.commit_change(CatalogChange::AssignClusterId(id)).await {
                tracing::debug!(%error, "cannot assign the cluster identifier yet");
            }
            sleep(PROPOSAL_RETRY_DELAY).await;
        }
    };
    let mut identities = mesh.watch_identity();
    let confirmation = async {
        history.wait_until_established().await;
        identities.wait_for(ClusterIdentity::is_confirmed).await.map(drop)
    };
    tokio::select! {
        biased;
        _ = confirmation => {}
        _ = propose_repeatedly => {}
    }
    tracing::info!("this node belongs to {}", mesh.get_identity());
}
