//! Brings a write's files and its catalog version to every reachable node, before it commits.
//!
//! This is the echo algorithm. Each node downloads the files from the neighbour whose request it
//! received first, so each link of the resulting tree carries them once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_catalog::RunFile;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_transport::{Class, Request, Service};
use cutwise_types::{NodeId, NodeSet, TableId};
use futures::future::{join, join_all, join3};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::ReplicatedStore;
use crate::files::{FileEntry, Source};

/// The request itself carries files of at most this total size.
const MAX_INLINE_BYTES: usize = 2 << 10;
/// A node waits for this share of its sender's time, so that its report arrives before that ends.
const CHILD_TIME_SHARE: f64 = 63.0 / 64.0;
const REMEMBERED_DISTRIBUTION_COUNT: usize = 1024;

#[derive(Serialize, Deserialize)]
pub(crate) enum ReplicatedRequest {
    Distribute(Distribution),
    /// The reply is an `Option<Bytes>`.
    ReadPiece {
        file: RunFile,
        offset: usize,
        may_wait: bool,
    },
}

impl Request for ReplicatedRequest {
    const SERVICE: Service = Service::REPLICATED_TABLES;

    fn get_class(&self) -> Class {
        match self {
            Self::Distribute(_) => Class::Control,
            Self::ReadPiece { .. } => Class::Background,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Distribution {
    origin: NodeId,
    id: u64,
    catalog_version: u64,
    tables: Vec<TableId>,
    /// The content of a large file is empty.
    files: Vec<(RunFile, Vec<u8>)>,
    time_limit: Duration,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DistributionReport {
    /// The nodes that use the catalog version.
    pub informed_nodes: NodeSet,
    /// The nodes that have all files in memory.
    pub complete_nodes: NodeSet,
    pub durable_nodes: NodeSet,
}

impl DistributionReport {
    pub fn merge(&mut self, other: &Self) {
        self.informed_nodes.extend(other.informed_nodes.iter());
        self.complete_nodes.extend(other.complete_nodes.iter());
        self.durable_nodes.extend(other.durable_nodes.iter());
    }
}

pub(crate) fn are_files_inline(entries: &[Arc<FileEntry>]) -> bool {
    entries.iter().map(|entry| entry.file.byte_count).sum::<usize>() <= MAX_INLINE_BYTES
}

impl ReplicatedStore {
    pub(crate) async fn distribute_files(
        self: &Arc<Self>,
        catalog_version: u64,
        tables: Vec<TableId>,
        entries: &[Arc<FileEntry>],
        time_limit: Duration,
    ) -> DistributionReport {
        let is_inline = are_files_inline(entries);
        let describe_file = |entry: &Arc<FileEntry>| {
            (entry.file, if is_inline { entry.copy_bytes() } else { Vec::new() })
        };
        let (origin, id) = (self.mesh.get_node(), self.catalog.generate_id());
        let files = entries.iter().map(describe_file).collect();
        let distribution = Distribution { origin, id, catalog_version, tables, files, time_limit };
        self.forward_distribution(distribution, origin).await
    }

    pub(crate) async fn serve_requests(self: Arc<Self>) {
        let mut messages = self.mesh.subscribe(Service::REPLICATED_TABLES);
        let mut seen_ids = VecDeque::new();
        while let Some(message) = messages.recv().await {
            let (Ok(request), Some(address)) =
                (decode_message(&message.payload), message.reply_address)
            else {
                continue;
            };
            let mut is_repeated = false;
            if let ReplicatedRequest::Distribute(Distribution { origin, id, .. }) = &request {
                is_repeated = *origin == self.mesh.get_node() || seen_ids.contains(id);
                if !is_repeated {
                    seen_ids.push_front(*id);
                    seen_ids.truncate(REMEMBERED_DISTRIBUTION_COUNT);
                }
            }
            let store = self.clone();
            self.spawn_task(async move {
                let reply: Bytes = match request {
                    _ if is_repeated => encode_message(&DistributionReport::default()),
                    ReplicatedRequest::Distribute(distribution) => encode_message(
                        &store.forward_distribution(distribution, message.source).await,
                    ),
                    ReplicatedRequest::ReadPiece { file, offset, may_wait } => {
                        encode_message(&store.serve_piece(file, offset, may_wait).await)
                    }
                };
                store.mesh.reply(address, reply);
            });
        }
    }

    async fn forward_distribution(
        self: &Arc<Self>,
        distribution: Distribution,
        sender: NodeId,
    ) -> DistributionReport {
        let (node, topology) = (self.mesh.get_node(), self.mesh.get_topology());
        let Distribution { catalog_version, ref tables, ref files, time_limit, .. } = distribution;
        let deadline = Instant::now() + time_limit;
        let versions = self.catalog.get_snapshot().replicated.list_versions(tables.iter().copied());
        let deadlines =
            versions.into_iter().map(|(id, version)| (id, (version.revision, deadline)));
        self.distribution_deadlines.lock().extend(deadlines);
        let entries = Vec::from_iter(files.iter().map(|(file, bytes)| {
            let entry = self.open_entry(*file);
            entry.accept_bytes(bytes);
            entry
        }));
        let request = ReplicatedRequest::Distribute(Distribution {
            time_limit: time_limit.mul_f64(CHILD_TIME_SHARE),
            ..distribution.clone()
        });
        let neighbours = topology.get_neighbours(node).iter().copied();
        let calls = neighbours
            .filter(|&neighbour| neighbour != sender && self.mesh.is_neighbour_up(neighbour))
            .map(|target| {
                self.mesh.send_request::<DistributionReport, _>(target, &request, time_limit)
            });
        let own_work = join3(
            self.catalog.wait_for_version(catalog_version),
            join_all(entries.iter().map(|entry| self.store_file(entry, Source::Sender(sender)))),
            self.wait_for_readers(tables),
        );
        let (replies, _) = join(join_all(calls), timeout(time_limit, own_work)).await;
        let select_node = |condition: bool| NodeSet::from_iter(condition.then_some(node));
        let mut report = DistributionReport {
            informed_nodes: select_node(self.catalog.get_snapshot().version >= catalog_version),
            complete_nodes: select_node(entries.iter().all(|entry| entry.is_complete())),
            durable_nodes: select_node(entries.iter().all(|entry| entry.is_durable())),
        };
        replies.iter().flatten().for_each(|other| report.merge(other));
        report
    }
}
