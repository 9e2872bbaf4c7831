//! Returns to the voters what this node knew before a recovery discarded it: the definitions of tables,
//! and the outcomes of writes to several homes.
//!
//! Both are stored before the snapshot that lacks them, and stay until the voters have them.

use std::sync::Arc;
use std::time::Duration;

use cutwise_types::TableSchema;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::history::History;
use crate::{Catalog, LostCommitChange, OutcomeReport, RecoveryChange};

pub(crate) const DISCARDED_STATE_FILE: &str = "catalog-lost-tables";
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DiscardedState {
    pub tables: Vec<Arc<TableSchema>>,
    #[serde(deserialize_with = "crate::file::decode_since_version_7")]
    pub reports: Vec<OutcomeReport>,
}

pub(crate) async fn restore_discarded_state(catalog: &Catalog, history: &History) {
    let mut states = history.discarded_state.subscribe();
    let is_pending = |state: &DiscardedState| *state != DiscardedState::default();
    while let Ok(state) = states.wait_for(is_pending).await.map(|state| state.clone()) {
        let is_restored = match state.reports.first() {
            Some(report) => report_outcomes(catalog, history, report).await,
            None => restore_table(catalog, history, &state.tables[0]).await,
        };
        if !is_restored {
            sleep(RETRY_DELAY).await;
        }
    }
}

async fn report_outcomes(catalog: &Catalog, history: &History, report: &OutcomeReport) -> bool {
    let change = LostCommitChange::ReportOutcomes(report.clone());
    let is_reported = catalog.propose(change.into()).await.is_ok();
    if is_reported {
        tracing::warn!(?report, "reported outcomes of writes that a recovery had discarded");
        history.discarded_state.send_modify(|state| state.reports.retain(|other| other != report));
    }
    is_reported
}

async fn restore_table(catalog: &Catalog, history: &History, table: &Arc<TableSchema>) -> bool {
    let change = RecoveryChange::RestoreTable(table.clone()).apply_to(history.mesh.get_node());
    let Ok(snapshot) = catalog.propose(change).await else { return false };
    if let Some(restored) = snapshot.get_table_by_id(table.id) {
        tracing::warn!(
            table = table.name,
            new_name = restored.name,
            "restored a table that a recovery had discarded"
        );
    }
    history.discarded_state.send_modify(|state| state.tables.retain(|other| other.id != table.id));
    true
}
