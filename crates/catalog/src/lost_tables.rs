//! Restores the tables that this node knew before a recovery discarded their definitions.
//!
//! The definitions are stored before the snapshot that lacks them, and stay until the voters have them.

use std::time::Duration;

use tokio::time::sleep;

use crate::history::History;
use crate::{Catalog, RecoveryChange};

pub(crate) const LOST_TABLES_FILE: &str = "catalog-lost-tables";
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) async fn restore_lost_tables(catalog: &Catalog, history: &History) {
    let mut lost_tables = history.lost_tables.subscribe();
    while let Ok(table) =
        lost_tables.wait_for(|tables| !tables.is_empty()).await.map(|tables| tables[0].clone())
    {
        let change = RecoveryChange::RestoreTable(table.clone()).apply_to(history.mesh.get_node());
        let Ok(snapshot) = catalog.propose(change).await else {
            sleep(RETRY_DELAY).await;
            continue;
        };
        if let Some(restored) = snapshot.get_table_by_id(table.id) {
            tracing::warn!(
                table = table.name,
                new_name = restored.name,
                "restored a table that a recovery had discarded"
            );
        }
        history.lost_tables.send_modify(|tables| tables.retain(|other| other.id != table.id));
    }
}
