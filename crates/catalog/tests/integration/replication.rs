//! Runs clusters on in-memory links and disks with a paused clock.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_catalog::{Catalog, CatalogConfig, View};
use cutwise_disk::MemoryDisk;
use cutwise_transport::{MemoryNetwork, Mesh, MeshConfig};
use cutwise_types::NodeSet;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::*;

const SECOND: Duration = Duration::from_secs(1);

pub struct Cluster {
    pub genesis: CatalogSnapshot,
    network: MemoryNetwork,
    pub disks: BTreeMap<NodeId, Arc<MemoryDisk>>,
    pub running: BTreeMap<NodeId, (Catalog, DropGuard)>,
    /// The mesh of each node's latest run.
    pub meshes: BTreeMap<NodeId, Mesh>,
    run_count: u64,
}

impl Cluster {
    pub async fn start(kind: TopologyKind, node_count: usize) -> Self {
        Self::start_from(create_genesis(kind, node_count)).await
    }

    async fn start_from(genesis: CatalogSnapshot) -> Self {
        cutwise_runtime::run_inline_on_this_thread();
        let mut cluster = Self {
            genesis,
            network: MemoryNetwork::new(),
            disks: BTreeMap::new(),
            running: BTreeMap::new(),
            meshes: BTreeMap::new(),
            run_count: 0,
        };
        for node in cluster.genesis.topology.list_nodes().iter() {
            cluster.start_node(node).await;
        }
        cluster
    }

    pub async fn start_node(&mut self, node: NodeId) {
        self.run_count += 1;
        let (shutdown, seed, genesis) =
            (CancellationToken::new(), self.run_count, self.genesis.clone());
        let (topology, connector) = (genesis.topology.clone(), self.network.create_connector(node));
        let config = MeshConfig {
            identity: Default::default(),
            memory: cutwise_runtime::MemoryBudget::unlimited(),
            node,
            topology,
            connector,
            emulates_latency: true,
            is_unreadable: false,
            seed,
        };
        let mesh = Mesh::start(config, shutdown.clone());
        self.meshes.insert(node, mesh.clone());
        let disk = self.disks.entry(node).or_default().clone();
        let catalog = Catalog::start(
            CatalogConfig {
                genesis,
                mesh,
                disk,
                seed,
                authority_fingerprint: 0,
                joins_existing_cluster: false,
            },
            shutdown.clone(),
        );
        self.running.insert(node, (catalog.await.unwrap(), shutdown.drop_guard()));
    }

    /// Replaces any earlier partition with one between `side` and the other nodes.
    fn partition_nodes(&self, side: &[NodeId]) {
        for link in self.genesis.topology.get_links() {
            let is_cut = side.contains(&link.source) != side.contains(&link.target);
            self.network.set_blocked(link.source, link.target, is_cut);
            self.network.set_blocked(link.target, link.source, is_cut);
        }
    }

    pub fn get_catalog(&self, node: NodeId) -> &Catalog {
        &self.running[&node].0
    }

    pub async fn propose(
        &self,
        change: CatalogChange,
    ) -> cutwise_types::Result<Arc<CatalogSnapshot>> {
        self.running.values().next_back().unwrap().0.propose(change).await
    }

    /// Checks that every running node reaches the same snapshot, and returns it.
    pub async fn check_agreement(&self) -> Arc<CatalogSnapshot> {
        sleep(15 * SECOND).await;
        let mut snapshots = self.running.values().map(|(catalog, _)| catalog.get_snapshot());
        let first = snapshots.next().unwrap();
        snapshots.for_each(|snapshot| assert_eq!(snapshot, first));
        first
    }
}

#[tokio::test(start_paused = true)]
async fn a_refresh_sees_a_change_acknowledged_at_the_other_end_of_a_line() {
    let cluster = Cluster::start(TopologyKind::Line, 40).await;
    cluster.propose(create_table("t")).await.unwrap();
    assert!(cluster.get_catalog(NodeId(0)).refresh().await.unwrap().get_table("t").is_some());
}

#[tokio::test(start_paused = true)]
async fn one_of_several_conflicting_changes_succeeds() {
    let cluster = Cluster::start(TopologyKind::Grid, 9).await;
    let proposals = cluster.running.values().map(|(catalog, _)| catalog.propose(create_table("t")));
    let results = futures::future::join_all(proposals).await;
    let states: Vec<_> =
        results.into_iter().filter_map(|result| Some(result.err()?.state)).collect();
    assert_eq!(states, [SqlState::DUPLICATE_TABLE; 8]);
}

#[tokio::test(start_paused = true)]
async fn a_minority_refuses_changes_and_catches_up_later() {
    let cluster = Cluster::start(TopologyKind::Grid, 9).await;
    cluster.propose(create_table("first")).await.unwrap();
    cluster.network.isolate_node(NodeId(0));
    sleep(3 * SECOND).await;
    let isolated = cluster.get_catalog(NodeId(0));
    assert_eq!(
        isolated.propose(create_table("refused")).await.unwrap_err().state,
        SqlState::UNAVAILABLE
    );
    assert_eq!(isolated.refresh().await.unwrap_err().state, SqlState::UNAVAILABLE);
    cluster.propose(create_table("second")).await.unwrap();
    cluster.network.heal_all();
    assert_eq!(Vec::from_iter(cluster.check_agreement().await.tables.keys()), ["first", "second"]);
}

#[tokio::test(start_paused = true)]
async fn a_node_with_an_empty_disk_is_current_once_it_is_synchronized() {
    for (node_count, change_count) in [(2, 1), (9, 3), (9, 100)] {
        let mut cluster = Cluster::start(TopologyKind::Grid, node_count).await;
        for index in 0..change_count {
            cluster.propose(create_table(&format!("t{index}"))).await.unwrap();
        }
        for node in cluster.genesis.topology.list_nodes().iter() {
            let expected = cluster.check_agreement().await;
            cluster.running.remove(&node);
            cluster.disks.remove(&node);
            cluster.start_node(node).await;
            cluster.get_catalog(node).wait_until_synchronized().await;
            assert_eq!(cluster.get_catalog(node).get_snapshot(), expected);
            let next = cluster.propose(create_table(&format!("n{}", node.0))).await.unwrap();
            assert_eq!(next.version, expected.version + 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_whole_cluster_restarts_with_one_node_gone() {
    for node_count in [3, 4, 5] {
        for lost_node in (0..node_count).map(NodeId) {
            let mut cluster = Cluster::start(TopologyKind::Ring, node_count.into()).await;
            cluster.propose(create_table("before")).await.unwrap();
            cluster.running.remove(&lost_node);
            if node_count == 3 {
                let change = CatalogChange::SetRetired { node: lost_node, is_retired: true };
                cluster.propose(change).await.unwrap();
                sleep(SECOND).await;
            }
            cluster.running.clear();
            for node in (0..node_count).map(NodeId).filter(|&node| node != lost_node) {
                cluster.start_node(node).await;
            }
            assert_eq!(cluster.check_agreement().await.tables.len(), 1);
            assert_eq!(cluster.propose(create_table("after")).await.unwrap().tables.len(), 2);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_whole_cluster_restarts_without_a_minority_of_its_voters() {
    for (node_count, lost_count, needs_declaration) in
        [(3, 1, true), (5, 2, true), (6, 2, false), (7, 3, true), (8, 3, false), (12, 3, false)]
    {
        let mut cluster = Cluster::start(TopologyKind::Clique, node_count).await;
        cluster.propose(create_table("before")).await.unwrap();
        cluster.running.clear();
        let lost_nodes: NodeSet = cluster.genesis.voters.iter().take(lost_count).collect();
        let survivors = cluster.genesis.topology.list_nodes().difference(&lost_nodes);
        for node in survivors.iter() {
            cluster.start_node(node).await;
        }
        if needs_declaration {
            let error = cluster.propose(create_table("refused")).await.unwrap_err();
            assert_eq!(error.state, SqlState::UNAVAILABLE);
            let catalog = cluster.get_catalog(survivors.first().unwrap());
            catalog.declare_voters_lost(&lost_nodes, false).await.unwrap();
        }
        assert_eq!(cluster.propose(create_table("after")).await.unwrap().tables.len(), 2);
        cluster.check_agreement().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_with_an_old_disk_forms_no_majority_with_stale_voters() {
    let mut cluster = Cluster::start(TopologyKind::Clique, 5).await;
    cluster.check_agreement().await;
    let old_image = cluster.disks[&NodeId(2)].take_image();
    cluster.running.retain(|node, _| node.0 >= 2);
    cluster.propose(create_table("t")).await.unwrap();

    cluster.running.clear();
    cluster.disks[&NodeId(2)].restore_image(old_image);
    for node in [0, 1, 2].map(NodeId) {
        cluster.start_node(node).await;
    }
    sleep(60 * SECOND).await;
    assert_eq!(cluster.propose(create_table("t")).await.unwrap_err().state, SqlState::UNAVAILABLE);
    cluster.start_node(NodeId(3)).await;
    assert_eq!(
        cluster.propose(create_table("t")).await.unwrap_err().state,
        SqlState::DUPLICATE_TABLE
    );
}

#[tokio::test(start_paused = true)]
async fn one_of_three_voters_with_an_old_disk_forms_no_majority_with_a_stale_voter() {
    let mut cluster = Cluster::start(TopologyKind::Clique, 3).await;
    cluster.check_agreement().await;
    let old_image = cluster.disks[&NodeId(1)].take_image();
    cluster.running.remove(&NodeId(0));
    cluster.propose(create_table("t")).await.unwrap();

    cluster.running.clear();
    cluster.disks[&NodeId(1)].restore_image(old_image);
    for node in [0, 1].map(NodeId) {
        cluster.start_node(node).await;
    }
    sleep(60 * SECOND).await;
    assert_eq!(cluster.propose(create_table("t")).await.unwrap_err().state, SqlState::UNAVAILABLE);
    cluster.start_node(NodeId(2)).await;
    assert!(cluster.check_agreement().await.get_table("t").is_some());
}

/// A voter acknowledges an entry, loses its disk and recovers without the leader. If the leader then
/// reaches one follower, it counts three acknowledgements of an entry that two voters have.
#[tokio::test(start_paused = true)]
async fn a_forgotten_acknowledgement_completes_no_majority() {
    for (leader, forgetful, follower) in
        (0..5).map(|index| [0, 4, 3].map(|offset| NodeId((index + offset) % 5)).into())
    {
        for delay_ms in (1200..3000).step_by(200) {
            let mut cluster = Cluster::start(TopologyKind::Clique, 5).await;
            sleep(5 * SECOND).await;
            let catalog = cluster.get_catalog(leader).clone();
            catalog.refresh().await.unwrap();
            cluster.partition_nodes(&[leader, forgetful]);
            let proposal =
                tokio::spawn(async move { catalog.propose(create_table("first")).await });
            sleep(SECOND / 20).await;
            cluster.running.remove(&forgetful);
            cluster.disks.remove(&forgetful);
            cluster.partition_nodes(&[leader]);
            cluster.start_node(forgetful).await;
            sleep(Duration::from_millis(delay_ms)).await;

            cluster.partition_nodes(&[leader, follower]);
            let _outcome = proposal.await.unwrap();
            let _outcome = cluster.get_catalog(forgetful).propose(create_table("second")).await;
            cluster.network.heal_all();
            cluster.check_agreement().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_cluster_survives_the_crash_of_a_voter_at_any_time_during_its_first_election() {
    cutwise_runtime::set_simulated_disk_latency(Duration::from_millis(30));
    for crash_time in (0..1500).step_by(20).map(Duration::from_millis) {
        for node in [0, 3].map(NodeId) {
            let mut cluster = Cluster::start(TopologyKind::Clique, 4).await;
            sleep(crash_time).await;
            cluster.running.remove(&node);
            assert!(cluster.propose(create_table("t")).await.is_ok(), "{node:?} at {crash_time:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_initial_voter_can_be_retired_in_turn() {
    let mut cluster = Cluster::start(TopologyKind::Clique, 10).await;
    for (index, node) in cluster.genesis.voters.clone().iter().enumerate() {
        cluster.running.remove(&node);
        // The first voter stops before the founding, which waits 15 s for it.
        if index == 0 {
            sleep(15 * SECOND).await;
        }
        cluster.propose(CatalogChange::SetRetired { node, is_retired: true }).await.unwrap();
        cluster.check_agreement().await;
    }
    let snapshot = cluster.propose(create_table("t")).await.unwrap();
    assert!(snapshot.voters.intersection(&cluster.genesis.voters).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_new_node_replaces_its_own_genesis_with_the_catalog() {
    let mut cluster = Cluster::start(TopologyKind::Line, 3).await;
    cluster.propose(create_table("t")).await.unwrap();
    cluster.genesis = create_genesis(TopologyKind::Line, 4);
    cluster.start_node(NodeId(3)).await;
    sleep(20 * SECOND).await;
    let topology = cluster.genesis.topology.clone();
    let change = CatalogChange::SetTopology { expected_topology_version: 1, topology };
    cluster.get_catalog(NodeId(0)).propose(change).await.unwrap();
    assert_eq!(cluster.check_agreement().await.get_candidates(NodeId(3)), [NodeId(2)]);
    assert_eq!(cluster.propose(create_table("u")).await.unwrap().tables.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn topology_deltas_give_one_result_on_nodes_whose_files_had_other_addresses() {
    let mut cluster = Cluster::start(TopologyKind::Ring, 40).await;
    let original = cluster.genesis.topology.clone();
    let voter = cluster.genesis.voters.first().unwrap();
    let other = original.list_nodes().difference(&cluster.genesis.voters).first().unwrap();
    for node in [voter, other] {
        Arc::make_mut(&mut cluster.genesis.topology).set_address(node, format!("host{}:1", node.0));
        cluster.running.remove(&node);
        cluster.start_node(node).await;
    }
    sleep(20 * SECOND).await;
    let mut file = original.to_file();
    for is_first_change in [true, false] {
        let catalog = cluster.get_catalog(NodeId(39)).get_snapshot();
        let mut link = file.links[0].clone();
        link.target = original.get_name(NodeId(10 + u16::from(is_first_change))).into();
        file.links.push(link);
        file.links[5].latency_ms += 1.0;
        if !is_first_change {
            file.links.remove(3);
        }
        let topology = Arc::new(file.build_topology().unwrap());
        let change = catalog.plan_topology_change(topology.clone()).unwrap();
        assert_eq!(cutwise_runtime::encode_message(&change).len() < 100, !is_first_change);
        cluster.propose(change).await.unwrap();
        assert_eq!(cluster.check_agreement().await.topology, topology);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_with_another_initial_schema_does_not_serve() {
    let mut cluster = Cluster::start(TopologyKind::Line, 9).await;
    let genesis = cluster.genesis.apply_change(&create_table("t")).unwrap();
    cluster.genesis = CatalogSnapshot { version: 1, ..genesis };
    cluster.running.remove(&NodeId(0));
    cluster.disks.remove(&NodeId(0));
    cluster.start_node(NodeId(0)).await;
    let synchronization = cluster.get_catalog(NodeId(0)).wait_until_synchronized();
    assert!(tokio::time::timeout(60 * SECOND, synchronization).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn voters_with_different_initial_schemas_serve_at_most_one_of_them() {
    for (node_count, other_count) in [(8, 4), (8, 3), (6, 3), (5, 2)] {
        let genesis = create_genesis(TopologyKind::Ring, node_count);
        let other =
            CatalogSnapshot { version: 1, ..genesis.apply_change(&create_table("t")).unwrap() };
        let mut cluster = Cluster::start_from(genesis.clone()).await;
        cluster.genesis = other;
        for node in (0..other_count).map(NodeId) {
            cluster.running.remove(&node);
            cluster.start_node(node).await;
        }
        sleep(30 * SECOND).await;
        let mut table_counts = std::collections::BTreeSet::new();
        for (catalog, _) in cluster.running.values() {
            if tokio::time::timeout(SECOND, catalog.wait_until_synchronized()).await.is_ok() {
                table_counts.insert(catalog.get_snapshot().tables.len());
            }
        }
        assert!(table_counts.len() <= 1, "{other_count} of {node_count} nodes");

        // A restart with the corrected files suffices.
        cluster.genesis = genesis;
        for node in (0..other_count).map(NodeId) {
            cluster.running.remove(&node);
            cluster.start_node(node).await;
        }
        sleep(15 * SECOND).await;
        cluster.propose(create_table("after")).await.unwrap();
        assert!(cluster.check_agreement().await.get_table("after").is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_majority_with_one_initial_schema_starts_wherever_the_other_nodes_are() {
    for other_nodes in (0..5).flat_map(|first| (0..first).map(move |second| [first, second])) {
        let genesis = create_genesis(TopologyKind::Ring, 5);
        let other = genesis.apply_change(&create_table("t")).unwrap();
        let mut cluster = Cluster::start_from(genesis).await;
        cluster.genesis = CatalogSnapshot { version: 1, ..other };
        for node in other_nodes.map(NodeId) {
            cluster.running.remove(&node);
            cluster.start_node(node).await;
        }
        sleep(60 * SECOND).await;
        for (node, (catalog, _)) in &cluster.running {
            let result = tokio::time::timeout(SECOND, catalog.wait_until_synchronized()).await;
            assert_eq!(result.is_err(), other_nodes.contains(&node.0), "{node:?}, {other_nodes:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_node_that_prints_an_initial_view_differently_serves() {
    let add_view = |query_sql: &str| {
        let (name, query_sql) = ("v".to_owned(), query_sql.to_owned());
        let view = View { name, environment: None, query_sql, dependencies: Vec::new() };
        let change = CatalogChange::CreateView { view, or_replace: false };
        let genesis = create_genesis(TopologyKind::Ring, 5).apply_change(&change).unwrap();
        CatalogSnapshot { version: 1, ..genesis }
    };
    let mut cluster = Cluster::start_from(add_view("SELECT 1")).await;
    let expected = cluster.check_agreement().await;
    cluster.genesis = add_view("SELECT (1)");
    cluster.running.remove(&NodeId(0));
    cluster.disks.remove(&NodeId(0));
    cluster.start_node(NodeId(0)).await;
    let synchronization = cluster.get_catalog(NodeId(0)).wait_until_synchronized();
    tokio::time::timeout(30 * SECOND, synchronization).await.unwrap();
    assert_eq!(cluster.check_agreement().await, expected);
}

#[tokio::test(start_paused = true)]
async fn voters_resume_after_their_disks_were_full() {
    let cluster = Cluster::start(TopologyKind::Ring, 5).await;
    cluster.check_agreement().await;
    cluster.disks.values().for_each(|disk| disk.set_full(true));
    assert_eq!(
        cluster.propose(create_table("t")).await.unwrap_err().state,
        SqlState::OUTCOME_UNKNOWN
    );
    cluster.disks.values().for_each(|disk| disk.set_full(false));
    assert!(cluster.propose(create_table("u")).await.unwrap().get_table("u").is_some());
}

/// Proposes changes while nodes crash, lose their disks and are isolated. Checks that every
/// acknowledged table keeps its identifier, and returns the simulated time of the run.
async fn run_fault_schedule(seed: u64) -> Duration {
    let (mut random, start_time) = (ChaCha8Rng::seed_from_u64(seed), Instant::now());
    let mut cluster = Cluster::start(TopologyKind::Ring, 7).await;
    let (mut proposals, mut images) = (Vec::new(), BTreeMap::new());
    for step in 0..12 {
        let catalog = cluster.get_catalog(NodeId(random.random_range(0..7))).clone();
        proposals.push(tokio::spawn(async move {
            catalog.propose(create_table(&format!("t{step}"))).await
        }));
        sleep(Duration::from_millis(random.random_range(0..60))).await;
        let node = NodeId(random.random_range(0..7));
        if random.random() {
            cluster.network.isolate_node(node);
            sleep(random.random_range(0..8) * SECOND).await;
        }
        if random.random_bool(0.7) {
            cluster.running.remove(&node);
            let disk = &cluster.disks[&node];
            let old_image = images.insert(node, disk.take_image());
            disk.restore_image(old_image.unwrap_or_else(|| MemoryDisk::new().take_image()));
            cluster.start_node(node).await;
        }
        cluster.network.heal_all();
        sleep(random.random_range(2..8) * SECOND).await;
    }
    let last = cluster.check_agreement().await;
    let results = futures::future::try_join_all(proposals).await.unwrap();
    for (name, table) in results.iter().flatten().flat_map(|snapshot| &snapshot.tables) {
        assert_eq!(last.get_table(name), Some(table), "seed {seed}");
    }
    let next = cluster.propose(create_table("last")).await;
    assert_eq!(next.map(|snapshot| snapshot.version), Ok(last.version + 1), "seed {seed}");
    start_time.elapsed()
}

#[tokio::test(start_paused = true)]
async fn acknowledged_changes_survive_random_faults() {
    let seed_count =
        std::env::var("CUTWISE_CATALOG_SEEDS").map_or(30, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        run_fault_schedule(seed).await;
    }
}

#[test]
fn a_seed_determines_the_run() {
    let run = |seed| {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(run_fault_schedule(seed))
    };
    (0..3).for_each(|seed| assert_eq!(run(seed), run(seed)));
}

#[tokio::test(start_paused = true)]
async fn upgraded_cluster_spreads_its_voters_and_keeps_its_changes() {
    for table_count in [0, 1] {
        let genesis = create_genesis(TopologyKind::Mesh, 40);
        let voters =
            genesis.topology.list_nodes().difference(&genesis.voters).iter().take(8).collect();
        let mut cluster =
            Cluster::start_from(CatalogSnapshot { voters, voter_spacing: 0, ..genesis.clone() })
                .await;
        if table_count > 0 {
            cluster.propose(create_table("first")).await.unwrap();
        }
        sleep(SECOND / 100).await;
        cluster.running.clear();
        cluster.genesis = genesis.clone();
        for node in genesis.topology.list_nodes().iter() {
            cluster.start_node(node).await;
        }
        sleep(45 * SECOND).await;
        cluster.propose(create_table("second")).await.unwrap();
        let snapshot = cluster.check_agreement().await;
        assert_eq!((&snapshot.voters, snapshot.tables.len()), (&genesis.voters, table_count + 1));
    }
}

#[tokio::test(start_paused = true)]
async fn bare_majority_with_an_empty_disk_needs_force_and_then_prevails() {
    let mut cluster = Cluster::start(TopologyKind::Clique, 3).await;
    let [stale_node, replaced_node, lost_node] = [0, 1, 2].map(NodeId);
    cluster.check_agreement().await;
    cluster.running.remove(&stale_node);
    cluster.propose(create_table("first")).await.unwrap();
    let lost_id = cluster.propose(create_table("second")).await.unwrap().tables["first"].id;
    cluster.running.clear();
    cluster.disks.remove(&replaced_node);
    let identity = cluster.meshes[&lost_node].get_identity();
    for node in [stale_node, replaced_node] {
        cluster.start_node(node).await;
    }
    // A process takes the identity from its disk.
    cluster.meshes[&stale_node].accept_identity(stale_node, identity);
    sleep(5 * SECOND).await;
    let (catalog, lost_nodes) = (cluster.get_catalog(stale_node), NodeSet::single(lost_node));
    let error = catalog.declare_voters_lost(&lost_nodes, false).await.unwrap_err();
    assert_eq!(error.state, SqlState::DEPENDENT_OBJECTS);
    cluster.propose(create_table("refused")).await.unwrap_err();

    catalog.declare_voters_lost(&lost_nodes, true).await.unwrap();
    sleep(5 * SECOND).await;
    cluster.propose(create_table("third")).await.unwrap();
    cluster.start_node(lost_node).await;
    let snapshot = cluster.check_agreement().await;
    assert_ne!(snapshot.tables["third"].id, lost_id);
    assert!(snapshot.list_stored_tables().contains_key(&lost_id));
}

#[tokio::test(start_paused = true)]
async fn change_survives_on_other_nodes_when_all_voters_that_logged_it_are_replaced() {
    let mut cluster = Cluster::start(TopologyKind::Clique, 9).await;
    let voters = Vec::from_iter(cluster.genesis.voters.iter());
    cluster.check_agreement().await;
    cluster.running.retain(|node, _| !voters[..3].contains(node));
    cluster.propose(create_table("first")).await.unwrap();
    cluster.running.retain(|node, _| !voters.contains(node));
    cluster.disks.retain(|node, _| !voters[3..].contains(node));
    for &voter in &voters[..5] {
        cluster.start_node(voter).await;
    }
    sleep(5 * SECOND).await;
    cluster.propose(create_table("refused")).await.unwrap_err();
    let absent_voters = voters[5..].iter().copied().collect();
    cluster.get_catalog(voters[0]).declare_voters_lost(&absent_voters, true).await.unwrap();
    cluster.propose(create_table("second")).await.unwrap();
    assert_eq!(Vec::from_iter(cluster.check_agreement().await.tables.keys()), ["first", "second"]);
}
