//! Takes from a neighbour the publications that this node missed while it was down or cut off.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_types::{NodeId, Result};

use crate::requests::MetadataRequest;
use crate::{Content, IndexDefinition, Metadata, Publication, Subject, SubjectId, Version};

const TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) async fn adopt_newer_publications(metadata: &Metadata, neighbour: NodeId) -> Result<()> {
    let versions = metadata
        .entries
        .lock()
        .iter()
        .map(|(id, entry)| (*id, entry.publication.version))
        .collect();
    let request = MetadataRequest::FetchNewerPublications(versions);
    let publications: Vec<(Subject, Publication)> =
        metadata.node.call(neighbour, &request, TIMEOUT).await?;
    for (subject, publication) in publications {
        if Some(publication.version) > metadata.get_version(&subject) {
            metadata.store_publication(&subject, publication, None);
        }
    }
    Ok(())
}

/// Leaves out the indexes that the requester may have evicted as unused.
pub(crate) fn list_newer_publications(
    metadata: &Metadata,
    versions: &BTreeMap<SubjectId, Version>,
) -> Vec<(Subject, Publication)> {
    let entries = metadata.entries.lock();
    let newer_entries = entries.iter().filter(|(id, entry)| match versions.get(id) {
        Some(&version) => entry.publication.version > version,
        None => {
            (entry.get_definition().is_none_or(IndexDefinition::is_domain) || entry.is_in_use())
                && !matches!(entry.publication.content, Content::OversizeIndex)
        }
    });
    newer_entries.map(|(_, entry)| ((*entry.subject).clone(), entry.publication.clone())).collect()
}
