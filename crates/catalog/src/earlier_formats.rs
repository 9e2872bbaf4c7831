//! Tests that the catalog of each earlier format opens whole. They spell out each format's fields.

use std::sync::Arc;

use cutwise_disk::{Disk, MemoryDisk};
use cutwise_runtime::encode_message;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::{NodeId, NodeSet, TableId, TableSchema};
use xxhash_rust::xxh3::xxh3_64;

use crate::file::SNAPSHOT_FILE;
use crate::{CatalogSnapshot, load_stored_catalog};

/// Returns a catalog in which the last fields that `format` has, and no later ones, are set.
fn create_catalog(format: u8) -> CatalogSnapshot {
    let table = TableSchema {
        id: TableId(0),
        name: "tariffs".into(),
        columns: Vec::new(),
        primary_key: Vec::new(),
        foreign_keys: Vec::new(),
        pinned_nodes: Some(NodeSet::single(NodeId(2))),
        retention: None,
    };
    let topology = Arc::new(Topology::generate(TopologyKind::Ring, 12, 1).unwrap());
    let mut catalog = CatalogSnapshot::genesis(topology, Vec::new(), vec![table]).unwrap();
    let select_node =
        |first_format, node| NodeSet::from_iter((format >= first_format).then_some(node));
    catalog.has_extended_voters = format >= 2;
    catalog.recovery.lost_nodes = select_node(2, NodeId(3));
    catalog.unstarted_nodes = select_node(3, NodeId(4));
    catalog.voter_spacing = usize::from(format >= 3) * 2;
    catalog.recovery.initialized_homes = select_node(4, NodeId(5));
    if format >= 6 {
        catalog.write_numbers.next_number = 9;
        catalog.write_numbers.committed.insert_range(2..7);
    }
    catalog
}

fn encode_catalog(catalog: &CatalogSnapshot, format: u8) -> Vec<u8> {
    let (recovery, no_entries) = (&catalog.recovery, encode_message(&0u8));
    let fields = [
        (1, encode_message(&(format, catalog.genesis_fingerprint, catalog.version))),
        (1, encode_message(&(&catalog.tables, &catalog.views, &catalog.roles))),
        (1, encode_message(&(&catalog.topology, catalog.topology_version, &catalog.candidates))),
        (1, encode_message(&(&catalog.seals, &catalog.retired_nodes, &catalog.voters))),
        (2, encode_message(&catalog.has_extended_voters)),
        (1, encode_message(&catalog.next_table_id)),
        (2, encode_message(&(&catalog.leaving_nodes, &catalog.dropped_tables))),
        (2, encode_message(&(&catalog.confirmed_retentions, &catalog.access))),
        (2, encode_message(&(&recovery.lost_nodes, &recovery.unwritable_nodes))),
        (2, encode_message(&recovery.handovers)),
        (2, no_entries),
        (3, encode_message(&(&recovery.possible_losses, &recovery.diverged_tables))),
        (3, encode_message(&recovery.skipped_table_ids)),
        (4, encode_message(&recovery.initialized_homes)),
        (3, encode_message(&(&catalog.unstarted_nodes, catalog.voter_spacing))),
        (4, encode_message(&(&catalog.prepared_transactions, &catalog.dropped_names))),
        (6, encode_message(&(&catalog.replicated, &catalog.restore_points))),
        (6, encode_message(&(9u64, vec![(2u64, 7u64)]))),
    ];
    let fields = fields.into_iter().filter(|(first_format, _)| format >= *first_format);
    let body = Vec::from_iter(fields.flat_map(|(_, bytes)| bytes));
    [&xxh3_64(&body).to_le_bytes()[..], &body].concat()
}

#[tokio::test]
async fn each_earlier_format_opens_whole() {
    for format in 1..=6 {
        let (disk, expected) = (MemoryDisk::default(), create_catalog(format));
        disk.replace_file(SNAPSHOT_FILE, &encode_catalog(&expected, format)).unwrap();
        let disk: Arc<dyn Disk> = Arc::new(disk);
        assert_eq!(load_stored_catalog(&disk).await.unwrap(), Some(expected), "format {format}");
    }
}
