//! The first version of the catalog, which every node derives from its configuration.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cutwise_runtime::encode_message;
use cutwise_topology::Topology;
use cutwise_types::{NodeId, NodeSet, Result, TableId, TableSchema};
use xxhash_rust::xxh3::xxh3_64;

use crate::placement::assign_missing_candidates;
use crate::voters::choose_spread_voters;
use crate::{AccessControl, CatalogChange, CatalogSnapshot, Role};

pub(crate) const GENESIS_VERSION: u64 = 1;
/// These differ between the fingerprints that two format versions derive from one configuration, if
/// they choose different voters.
const EXTENDED_VOTERS_BIT: u64 = 1;
const SPREAD_VOTERS_BIT: u64 = 2;

impl CatalogSnapshot {
    /// Derives version 1. Equal arguments give equal snapshots. `tables` get identifiers from 1, in
    /// order.
    pub fn genesis(
        topology: Arc<Topology>,
        roles: Vec<Role>,
        tables: Vec<TableSchema>,
    ) -> Result<Self> {
        let no_nodes = NodeSet::new();
        let mut candidates = Vec::new();
        assign_missing_candidates(&topology, &no_nodes, &mut candidates);
        let (voters, voter_spacing) = choose_spread_voters(&topology, &no_nodes);
        let mut snapshot = Self {
            genesis_fingerprint: 0,
            version: GENESIS_VERSION,
            tables: BTreeMap::new(),
            views: BTreeMap::new(),
            roles: BTreeMap::new(),
            voters,
            voter_spacing,
            has_extended_voters: true,
            topology,
            topology_version: GENESIS_VERSION,
            candidates: Arc::new(candidates),
            seals: BTreeMap::new(),
            recovery: Default::default(),
            replicated: Default::default(),
            write_numbers: Default::default(),
            lost_commits: Default::default(),
            refill_versions: BTreeMap::new(),
            retired_nodes: no_nodes,
            next_table_id: TableId(1),
            access: AccessControl::default(),
            unstarted_nodes: NodeSet::new(),
            leaving_nodes: NodeSet::new(),
            dropped_tables: BTreeMap::new(),
            dropped_names: BTreeMap::new(),
            restore_points: BTreeMap::new(),
            prepared_transactions: BTreeMap::new(),
            confirmed_retentions: BTreeSet::new(),
        };
        for role in roles {
            snapshot.apply_in_place(&CatalogChange::CreateRole(role))?;
        }
        for schema in tables {
            snapshot
                .apply_in_place(&CatalogChange::CreateTable { schema, if_not_exists: false })?;
        }
        Ok(snapshot)
    }

    /// Leaves out passwords, addresses, rates and latencies, which may differ between starts.
    pub(crate) fn compute_fingerprint(&self) -> u64 {
        let (names, links) = list_names_and_links(&self.topology);
        let role_names: Vec<&String> = self.roles.keys().collect();
        xxh3_64(&encode_message(&(names, links, role_names, &self.tables, &self.views)))
            ^ EXTENDED_VOTERS_BIT
            ^ if self.voter_spacing > 0 { SPREAD_VOTERS_BIT } else { 0 }
    }

    /// Whether the snapshots differ at most in the SQL text of views and defaults, which two releases
    /// can print differently for one file.
    pub(crate) fn has_same_objects(&self, other: &Self) -> bool {
        let list_tables = |snapshot: &Self| {
            let mut tables =
                Vec::from_iter(snapshot.tables.values().map(|table| TableSchema::clone(table)));
            for column in tables.iter_mut().flat_map(|table| &mut table.columns) {
                column.default_sql = None;
            }
            tables
        };
        list_names_and_links(&self.topology) == list_names_and_links(&other.topology)
            && self.roles.keys().eq(other.roles.keys())
            && self.views.keys().eq(other.views.keys())
            && list_tables(self) == list_tables(other)
    }

    /// Whether this catalog began with another version 1 than `genesis`, and lacks one of its tables.
    /// The fingerprint alone also differs after an upgrade or a change of the topology file.
    pub(crate) fn contradicts_genesis(&self, genesis: &Self) -> bool {
        self.genesis_fingerprint != genesis.genesis_fingerprint
            && genesis.tables.keys().any(|name| !self.tables.contains_key(name))
    }

    /// Whether changes can have led from `earlier` to this snapshot.
    pub(crate) fn can_follow(&self, earlier: &Self) -> bool {
        let keeps_name = |node| self.topology.get_name(node) == earlier.topology.get_name(node);
        self.genesis_fingerprint == earlier.genesis_fingerprint
            && earlier.topology.list_nodes().iter().all(keeps_name)
    }

    /// Takes addresses, rates and latencies from the configuration, unless the topology has been
    /// changed on the running cluster.
    pub(crate) fn apply_configuration(&mut self, genesis: &Self) {
        if self.topology_version == GENESIS_VERSION
            && list_names_and_links(&self.topology) == list_names_and_links(&genesis.topology)
            && self.topology.get_index_count() == genesis.topology.get_index_count()
        {
            self.topology = genesis.topology.clone();
        }
    }
}

fn list_names_and_links(topology: &Topology) -> (Vec<&str>, Vec<(NodeId, NodeId)>) {
    let names = topology.list_nodes().iter().map(|node| topology.get_name(node)).collect();
    (names, topology.get_links().iter().map(|link| (link.source, link.target)).collect())
}
