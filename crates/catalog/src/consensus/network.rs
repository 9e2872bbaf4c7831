//! Requests to voters, over the mesh.

use std::time::Duration;

use cutwise_runtime::{decode_message, encode_message};
use cutwise_topology::{Graph, Link};
use cutwise_transport::{Mesh, Service};
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendError, VoteRequest,
    VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::Instant;

use super::min_terms::TermsByVoter;
use super::state_machine::{AppliedState, RaftSnapshot};
use super::store::{LogId, Vote, VoterStore};
use super::{Proposal, RaftTypes};
use crate::CatalogSnapshot;
use crate::transfer::TransferClient;

/// Excludes the transfer of a large message. A call fails sooner if its destination becomes unreachable.
pub(super) const VOTER_CALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Like the two requests for votes, it has the genesis fingerprint of the sender's log.
    AppendEntries(AppendEntriesRequest<RaftTypes>, u64),
    Vote(VoteRequest<RaftTypes>, u64),
    PreVote(VoteRequest<RaftTypes>, u64),
    InstallSnapshot {
        vote: Vote,
        state: AppliedState,
    },
    /// Raises `min_terms`, and then asks for the stored vote, and for the stored log or only its end.
    ReadState {
        includes_log: bool,
        min_terms: TermsByVoter,
    },
    Propose(Proposal),
    /// Gives the receiver a proposal that must precede any other, in case that it leads.
    AddRepair(Proposal),
    ReadVersion,
    /// Applies to the receiver's current recovery only. Returns whether the receiver accepts it, which
    /// one without a stored state does only if `is_forced`.
    DeclareLost {
        nodes: NodeSet,
        is_forced: bool,
    },
    /// Asks a recovered voter whether its last entries concern the replicas on `node`.
    InspectLog {
        node: NodeId,
    },
}

pub(super) type AppendReply = Result<Option<LogId>, StreamAppendError<RaftTypes>>;

/// Returns `None` if `voter` declined the request because it is not a running voter.
pub(super) async fn call_voter<T: DeserializeOwned>(
    mesh: &Mesh,
    voter: NodeId,
    request: &Request,
    timeout: Duration,
) -> Result<Option<T>> {
    let client = TransferClient { mesh, destination: voter, service: Service::CONSENSUS };
    let reply = client.send_request(encode_message(request), timeout).await?;
    (!reply.is_empty()).then(|| decode_message(&reply)).transpose()
}

/// Returns the round trip from `node` to the farthest voter when every link is up.
pub(super) fn compute_voter_round_trip(snapshot: &CatalogSnapshot, node: NodeId) -> Duration {
    let graph = Graph::new(&snapshot.topology);
    if !graph.get_nodes().contains(node) {
        return Duration::ZERO;
    }
    let latencies = graph.get_latencies(node);
    let max_latency =
        snapshot.voters.iter().map(|voter| latencies[voter.index()]).fold(0.0, f32::max);
    Duration::try_from_secs_f32(2.0 * max_latency).unwrap_or_default()
}

/// Returns how long the slowest link takes for `byte_count` bytes.
pub(super) fn compute_transfer_time(snapshot: &CatalogSnapshot, byte_count: usize) -> Duration {
    let rates = snapshot.topology.get_links().iter().map(Link::get_bytes_per_second);
    let min_rate = rates.fold(f64::INFINITY, f64::min);
    Duration::try_from_secs_f64(byte_count as f64 / min_rate).unwrap_or_default()
}

pub(super) struct VoterNetwork(pub Mesh, pub VoterStore);

pub(super) struct VoterConnection {
    mesh: Mesh,
    store: VoterStore,
    voter: NodeId,
    /// Twice the duration of the last heartbeat. A route can be slower than the topology says.
    min_heartbeat_timeout: Duration,
}

impl RaftNetworkFactory<RaftTypes> for VoterNetwork {
    type Network = VoterConnection;

    async fn new_client(&mut self, target: u16, _: &EmptyNode) -> VoterConnection {
        VoterConnection {
            mesh: self.0.clone(),
            store: self.1.clone(),
            voter: NodeId(target),
            min_heartbeat_timeout: Duration::ZERO,
        }
    }
}

impl VoterConnection {
    async fn send_request<T: DeserializeOwned>(
        &self,
        request: Request,
        timeout: Duration,
    ) -> Result<T, Unreachable<RaftTypes>> {
        let reply = call_voter(&self.mesh, self.voter, &request, timeout).await;
        let declined = || Error::new(SqlState::UNAVAILABLE, "the voter is not running");
        reply.and_then(|reply| reply.ok_or_else(declined)).map_err(|error| Unreachable::new(&error))
    }
}

type RpcResult<T> = Result<T, RPCError<RaftTypes>>;

impl RaftNetworkV2<RaftTypes> for VoterConnection {
    type SnapshotData = AppliedState;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<RaftTypes>,
        option: RPCOption,
    ) -> RpcResult<AppendResult<RaftTypes>> {
        // The TTL is a heartbeat interval, in which entries may not cross a slow link and reach a disk.
        let (is_heartbeat, start_time) = (request.entries.is_empty(), Instant::now());
        let timeout = match is_heartbeat {
            true => option.soft_ttl().max(self.min_heartbeat_timeout),
            false => VOTER_CALL_TIMEOUT,
        };
        let request = Request::AppendEntries(request, self.store.get_fingerprint());
        let reply = self.send_request::<AppendReply>(request, timeout).await;
        if is_heartbeat {
            self.min_heartbeat_timeout = VOTER_CALL_TIMEOUT.min(2 * start_time.elapsed());
        }
        Ok(reply?.map_err(Into::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        option: RPCOption,
    ) -> RpcResult<VoteResponse<RaftTypes>> {
        Ok(self
            .send_request(Request::Vote(request, self.store.get_fingerprint()), option.soft_ttl())
            .await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        option: RPCOption,
    ) -> RpcResult<VoteResponse<RaftTypes>> {
        Ok(self
            .send_request(
                Request::PreVote(request, self.store.get_fingerprint()),
                option.soft_ttl(),
            )
            .await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: RaftSnapshot,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<RaftTypes>, StreamingError<RaftTypes>> {
        Ok(self
            .send_request(
                Request::InstallSnapshot { vote, state: snapshot.snapshot },
                VOTER_CALL_TIMEOUT,
            )
            .await?)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cutwise_disk::MemoryDisk;
    use cutwise_topology::Topology;
    use cutwise_transport::{MemoryNetwork, MeshConfig};
    use tokio_util::sync::CancellationToken;

    use super::super::store::{RaftLog, VoterState};
    use super::*;
    use crate::file::CatalogFile;

    #[tokio::test(start_paused = true)]
    async fn unanswered_vote_ends_at_its_ttl_and_heartbeats_back_off_from_theirs() {
        cutwise_runtime::run_inline_on_this_thread();
        let (network, shutdown) = (MemoryNetwork::new(), CancellationToken::new());
        let topology = Arc::new(Topology::from_pairs(2, &[(0, 1)]).unwrap());
        let [mesh, _silent_peer] = [NodeId(0), NodeId(1)].map(|node| {
            let config = MeshConfig {
                identity: Default::default(),
                memory: cutwise_runtime::MemoryBudget::unlimited(),
                node,
                topology: topology.clone(),
                connector: network.create_connector(node),
                emulates_latency: true,
                is_unreadable: false,
                seed: node.0.into(),
            };
            Mesh::start(config, shutdown.clone())
        });
        tokio::time::sleep(Duration::from_secs(1)).await;
        let catalog = CatalogSnapshot::genesis(topology, Vec::new(), Vec::new()).unwrap();
        let state = VoterState { vote: None, log: RaftLog::new(Arc::new(catalog)) };
        let file = CatalogFile::new(Arc::new(MemoryDisk::default()), "catalog-consensus", shutdown);
        let mut connection =
            VoterNetwork(mesh, VoterStore::new(state, file)).new_client(1, &EmptyNode {}).await;
        let (vote, option) = (Vote::new(1, 0), RPCOption::new(Duration::from_millis(400)));

        let start_time = Instant::now();
        connection.vote(VoteRequest::new(vote, None), option.clone()).await.unwrap_err();
        assert_eq!(start_time.elapsed(), option.soft_ttl());
        for factor in [1, 2, 4] {
            let start_time = Instant::now();
            let heartbeat = AppendEntriesRequest {
                vote,
                prev_log_id: None,
                entries: Vec::new(),
                leader_commit: None,
            };
            connection.append_entries(heartbeat, option.clone()).await.unwrap_err();
            assert_eq!(start_time.elapsed(), factor * option.soft_ttl());
        }
    }
}
