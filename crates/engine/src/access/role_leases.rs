//! Limits what a role can do on a node that may have missed its revocation.
//!
//! | Action | The voters have confirmed the node's catalog within |
//! | --- | --- |
//! | Inserting rows | No limit |
//! | Reading rows | The role's `cutwise.max_catalog_age` |
//! | Changing or deleting rows | [`MODIFICATION_LEASE`], which a revocation outlasts before it returns |

use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_sql::{OnConflict, Statement};
use cutwise_types::{Error, Result, SqlState, TableSchema};
use tokio::time::{Instant, sleep};

use crate::access::authorization::build_role_settings;
use crate::session::settings::{MAX_CATALOG_AGE, OFFLINE_MODIFICATION, UNAVAILABLE_TIMEOUT};
use crate::session::temporary_tables::FIRST_TEMPORARY_TABLE_ID;
use crate::{Node, Session};

const MODIFICATION_LEASE: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq)]
enum RowAccess {
    Read,
    Modify,
}

/// Returns `None` if `statement` neither reads nor changes a stored row.
fn classify_access(statement: &Statement) -> Option<RowAccess> {
    use Statement::*;
    let is_stored = |table: &TableSchema| table.id < FIRST_TEMPORARY_TABLE_ID;
    let plans: Vec<&Plan> = match statement {
        Update(change) | Delete(change) if is_stored(&change.table) => {
            return Some(RowAccess::Modify);
        }
        Truncate(deletes) if deletes.iter().any(|delete| is_stored(&delete.table)) => {
            return Some(RowAccess::Modify);
        }
        Insert(cutwise_sql::Insert {
            table,
            on_conflict: Some(OnConflict::DoUpdate { .. }),
            ..
        }) if is_stored(table) => {
            return Some(RowAccess::Modify);
        }
        Fetch { .. } => return Some(RowAccess::Read),
        Update(change) | Delete(change) => vec![&change.plan],
        Insert(insert) => vec![&insert.source],
        CreateFilledTable { source, .. } => source.iter().collect(),
        Query(query)
        | SignalSessions { query, .. }
        | ChangeRestorePoints { arguments: query, .. }
        | Explain { query, .. }
        | CopyOut { query, .. }
        | DeclareCursor { query, .. } => vec![&query.plan],
        _ => Vec::new(),
    };
    let mut scans = plans.into_iter().flat_map(Plan::list_scans);
    scans.any(|scan| scan.table < FIRST_TEMPORARY_TABLE_ID).then_some(RowAccess::Read)
}

/// Returns when no node can still hold a lease that it took before the call.
pub async fn wait_for_lease_expiry() {
    // The margin covers clocks that run at different rates.
    sleep(MODIFICATION_LEASE + MODIFICATION_LEASE / 10).await;
}

impl Node {
    /// Starts to renew the lease that `role` needs for reading, if it needs one.
    pub(crate) fn prepare_read_lease(&self, role: &str) {
        let settings = build_role_settings(&self.catalog.get_snapshot(), role);
        if let Some(max_age) = settings.get_time_limit(MAX_CATALOG_AGE) {
            self.catalog.keep_snapshot_confirmed(max_age);
        }
    }

    /// Fails with 57P03 if `role` may have been revoked too long ago to read on this node.
    pub async fn confirm_read_access(&self, role: &str) -> Result<()> {
        self.confirm_access(role, RowAccess::Read, Duration::ZERO).await
    }

    async fn confirm_access(&self, role: &str, access: RowAccess, timeout: Duration) -> Result<()> {
        let settings = build_role_settings(&self.catalog.get_snapshot(), role);
        let read_age = settings.get_time_limit(MAX_CATALOG_AGE);
        let is_leased =
            access == RowAccess::Modify && !settings.has_value(OFFLINE_MODIFICATION, "on");
        let max_age = if is_leased { Some(MODIFICATION_LEASE) } else { read_age };
        let Some(max_age) = max_age.filter(|_| is_leased || access == RowAccess::Read) else {
            return Ok(());
        };
        read_age.inspect(|&age| self.catalog.keep_snapshot_confirmed(age));
        let deadline = Instant::now() + timeout;
        let cause = loop {
            match self.catalog.confirm_snapshot(max_age).await {
                Ok(()) => return Ok(()),
                Err(error) if Instant::now() >= deadline => break error,
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        };
        let (action, setting) = match access {
            RowAccess::Read => ("read", format!("a longer {MAX_CATALOG_AGE}")),
            RowAccess::Modify => ("change or delete", format!("{OFFLINE_MODIFICATION} = on")),
        };
        let message = format!(
            "role \"{role}\" cannot {action} rows on node {}, which has not confirmed its roles for \
             {max_age:?}: {cause}. Inserts continue. While a majority of the voters is reachable, \
             an administrator can give the role {setting}",
            self.get_name()
        );
        Err(Error::new(SqlState::UNAVAILABLE, message))
    }
}

impl Session {
    /// Restarts the statement if the confirmed catalog has other privileges.
    pub(crate) async fn confirm_statement_access(&mut self, statement: &Statement) -> Result<()> {
        // The client's node has confirmed a routed statement.
        let access = classify_access(statement).filter(|_| self.routed_binding.is_none());
        let Some(access) = access else { return Ok(()) };
        self.confirm_role(access).await?;
        self.check_bound_privileges()
    }

    /// A transaction may have stayed open since before the revocation of its role.
    pub(crate) async fn confirm_commit_access(&mut self) -> Result<()> {
        let mut tables = self.transaction.writes.tables.values();
        if self.statement.is_whole_transaction
            || tables.all(|writes| writes.get_deleted_rows().is_empty())
        {
            return Ok(());
        }
        self.confirm_role(RowAccess::Modify).await
    }

    async fn confirm_role(&mut self, access: RowAccess) -> Result<()> {
        let Some(login) = &self.login else { return Ok(()) };
        let timeout = self.get_settings().get_duration(UNAVAILABLE_TIMEOUT);
        self.node.confirm_access(&login.user, access, timeout).await?;
        self.check_login()
    }
}
