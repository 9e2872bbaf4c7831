//! Takes from a neighbour the publications that this node missed while it was down or cut off.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_runtime::encode_message;
use cutwise_types::{NodeId, Result};

use crate::requests::MetadataRequest;
use crate::{Content, IndexDefinition, Metadata, MetadataId, MetadataKey, Publication, Version};

/// A reply keeps its link busy even after a timeout, and one publication can take minutes as
/// background traffic. The call fails sooner if the neighbour becomes unreachable.
const TIMEOUT: Duration = Duration::from_secs(600);
/// A reply ends with the publication that takes it past this size.
const REPLY_BYTES: usize = 64 << 10;

pub(crate) async fn adopt_newer_publications(metadata: &Metadata, neighbour: NodeId) -> Result<()> {
    // A publication that is evicted at once must not be fetched again.
    let mut versions = BTreeMap::new();
    loop {
        versions.extend(
            metadata.entries.lock().iter().map(|(id, entry)| (*id, entry.publication.version)),
        );
        let request = MetadataRequest::FetchNewerPublications(versions.clone());
        let publications: Vec<(MetadataKey, Publication)> =
            metadata.node.mesh.send_request(neighbour, &request, TIMEOUT).await?;
        if publications.is_empty() {
            return Ok(());
        }
        for (metadata_key, publication) in publications {
            versions.insert(metadata_key.compute_id(), publication.version);
            if Some(publication.version) > metadata.get_version(&metadata_key) {
                metadata.store_publication(&metadata_key, publication, None);
            }
        }
    }
}

/// Returns the next part of them. Leaves out the indexes that the requester may have evicted as unused.
pub(crate) fn list_newer_publications(
    metadata: &Metadata,
    versions: &BTreeMap<MetadataId, Version>,
) -> Vec<(MetadataKey, Publication)> {
    let entries = metadata.entries.lock();
    let newer_entries = entries.iter().filter(|(id, entry)| match versions.get(id) {
        Some(&version) => entry.publication.version > version,
        None => {
            (entry.get_definition().is_none_or(IndexDefinition::is_domain) || entry.is_in_use())
                && !matches!(entry.publication.content, Content::RefusedIndex(_))
        }
    });
    let (mut publications, mut byte_count) = (Vec::new(), 0);
    for (_, entry) in newer_entries {
        publications.push(((*entry.metadata_key).clone(), entry.publication.clone()));
        byte_count += encode_message(&entry.publication).len();
        if byte_count >= REPLY_BYTES {
            break;
        }
    }
    publications
}
