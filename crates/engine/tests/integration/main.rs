//! Tests of SQL sessions on an in-process cluster.

mod catalog_recovery;
mod compatibility;
mod equal_values;
mod exchanges;
mod factoring;
mod forced_recovery;
mod foreign_disks;
mod full_disks;
mod harness;
mod healing;
mod join_techniques;
mod membership;
mod outages;
mod overload;
mod privileges;
mod readable_nodes;
mod replica_changes;
mod retention;
mod roles;
mod sessions;
mod stages;
mod stale_catalogs;
mod stored_metadata;
mod system_tables;
mod transactions;
mod writes;
