//! Creates, drops and expires restore points.
//!
//! A restore point begins as a transaction's snapshot does. The catalog then names it, which makes each
//! copy store its version, and the statement returns once two copies of each fragment have.

use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::{CatalogChange, CatalogSnapshot, RestorePointChange, SnapshotContents};
use cutwise_cluster::{ExpiryClock, MICROSECONDS_PER_MINUTE, read_wall_clock, run_catalog_barrier};
use cutwise_query::format_node_names;
use cutwise_sql::{OutputColumn, Query, RestorePointAction};
use cutwise_types::{Batch, Error, Interval, NodeSet, Result, SnapshotId, SqlState, Value};
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};

use crate::activity::ActivityFilter;
use crate::binding::CATALOG_REFRESH_TIMEOUT;
use crate::session::settings::UNAVAILABLE_TIMEOUT;
use crate::{Node, ResultSet, Session};

const MAX_NAME_BYTES: usize = 63;
const MICROSECONDS_PER_DAY: i128 = cutwise_types::MICROSECONDS_PER_DAY as i128;
const MAX_LIFETIME_DAYS: i128 = 3660;
const MIN_STORAGE_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const CLOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the microseconds of `lifetime`. A month has 31 days.
fn convert_lifetime(lifetime: Interval) -> Result<i64> {
    let day_count = i128::from(lifetime.months) * 31 + i128::from(lifetime.days);
    let microseconds = day_count * MICROSECONDS_PER_DAY + i128::from(lifetime.microseconds);
    let range = i128::from(MICROSECONDS_PER_MINUTE)..=MAX_LIFETIME_DAYS * MICROSECONDS_PER_DAY;
    if !range.contains(&microseconds) {
        return Err(Error::invalid_parameter(format!(
            "the lifetime of a restore point must be from 1 minute to {MAX_LIFETIME_DAYS} days, as in \
             INTERVAL '35 days'"
        )));
    }
    Ok(microseconds as i64)
}

/// Returns this node's time, or the median of the voters' if that is later. With a clock that is behind,
/// a restore point would expire early.
async fn read_creation_time(node: &Node) -> i64 {
    let voters = node.catalog.get_snapshot().voters.clone();
    let readings = voters.iter().map(|voter| timeout(CLOCK_TIMEOUT, read_wall_clock(node, voter)));
    let mut times = Vec::from_iter(join_all(readings).await.into_iter().flatten().flatten());
    times.sort_unstable();
    (node.config.wall_clock)().max(times.get(times.len() / 2).copied().unwrap_or(0))
}

async fn drop_restore_point(node: &Node, id: SnapshotId) -> Result<()> {
    let change = CatalogChange::RestorePoints(RestorePointChange::Drop(id));
    run_catalog_barrier(node, node.catalog.propose(change).await?.version).await;
    Ok(())
}

impl Session {
    /// Applies `action` to each row of `arguments`, at once and whatever becomes of the transaction.
    pub(crate) async fn change_restore_points(
        &mut self,
        action: RestorePointAction,
        arguments: Query,
        column: OutputColumn,
    ) -> Result<ResultSet> {
        if !self.is_administrator() {
            self.node.catalog.get_snapshot().check_administrator(&self.get_user())?;
        }
        let mut results = Vec::new();
        for row in self.run_query(arguments).await?.batch.to_rows() {
            let Some((name, lifetime)) = row[0].as_text().zip(row[1].as_interval()) else {
                return Err(Error::invalid_parameter("a restore point's name or lifetime is NULL"));
            };
            results.push([match action {
                RestorePointAction::Create => {
                    let SnapshotId(id) = self.create_restore_point(name, lifetime).await?;
                    // Clients expect the form of a PostgreSQL log position.
                    Value::from(format!("{:X}/{:X}", id >> u32::BITS, id as u32))
                }
                RestorePointAction::Drop => {
                    self.node.catalog.refresh().await?;
                    drop_restore_point(&self.node, self.find_restore_point(name).await?.id).await?;
                    Value::Boolean(true)
                }
            }]);
            tracing::info!(user = &*self.get_user(), name, ?action, "restore points changed");
        }
        self.hold_rows(vec![column], Batch::from_rows(1, &results))
    }

    pub(super) async fn find_restore_point(&self, name: &str) -> Result<Arc<SnapshotContents>> {
        let catalog = &self.node.catalog;
        if !catalog.get_snapshot().restore_points.contains_key(name) {
            let refresh = timeout(CATALOG_REFRESH_TIMEOUT, catalog.refresh()).await;
            refresh.ok().and_then(Result::ok).ok_or_else(|| {
                let message = format!(
                    "restore point \"{name}\" is unknown, and the catalog's voters are unreachable"
                );
                Error::new(SqlState::UNAVAILABLE, message)
            })?;
        }
        let contents =
            catalog.get_snapshot().restore_points.get(name).map(|it| it.contents.clone());
        contents.ok_or_else(|| {
            let message =
                format!("restore point \"{name}\" does not exist; see cutwise.restore_points");
            Error::new(SqlState::UNDEFINED_OBJECT, message)
        })
    }

    async fn create_restore_point(&mut self, name: &str, lifetime: Interval) -> Result<SnapshotId> {
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) {
            return Err(Error::invalid_parameter(format!(
                "the name of a restore point has {} bytes, expected 1 to {MAX_NAME_BYTES}",
                name.len()
            )));
        }
        let (node, lifetime) = (self.node.clone(), convert_lifetime(lifetime)?);
        // The snapshot must have each table and node of an acknowledged change.
        node.catalog.refresh().await?.check_new_restore_point(name)?;
        let (snapshot, creation_time) =
            join(self.create_snapshot(None, None, None, true), read_creation_time(&node)).await;
        let (contents, _lease) = snapshot?;
        let change = RestorePointChange::Create {
            name: name.to_owned(),
            contents: contents.clone(),
            creation_time,
            expiry_time: creation_time.saturating_add(lifetime),
        };
        let catalog = node.catalog.propose(CatalogChange::RestorePoints(change)).await?;
        run_catalog_barrier(&node, catalog.version).await;
        if let Err(error) = self.wait_for_stored_versions(&contents).await {
            return Err(match drop_restore_point(&node, contents.id).await {
                Ok(()) => error,
                Err(_) => Error::new(
                    SqlState::OUTCOME_UNKNOWN,
                    format!("restore point \"{name}\" may exist, but {}", error.message),
                ),
            });
        }
        self.add_loss_warning(&contents.homes, &contents.incomplete_homes);
        Ok(contents.id)
    }

    /// Waits until two copies of each fragment have stored `contents`, or one if no other is reachable.
    async fn wait_for_stored_versions(&mut self, contents: &SnapshotContents) -> Result<()> {
        let (node, start_time) = (&self.node, Instant::now());
        let max_wait =
            self.get_settings().get_duration(UNAVAILABLE_TIMEOUT).max(MIN_STORAGE_TIMEOUT);
        loop {
            let catalog = node.catalog.get_snapshot();
            let filter = ActivityFilter { includes_restore_points: true, ..Default::default() };
            let report = node.gather_activity(catalog.topology.list_nodes(), filter, "").await;
            let stored = report.restore_points.get_report(contents.id);
            let single_homes = contents.homes.difference(&stored.redundant_homes);
            let link_state = node.mesh.get_link_state();
            let pending_homes = NodeSet::from_iter(single_homes.iter().filter(|&home| {
                let copies = catalog.get_candidates(home).iter().copied().chain([home]);
                !stored.stored_homes.contains(home)
                    || copies.filter(|&host| link_state.is_reachable(host)).count() > 1
            }));
            if pending_homes.is_empty() {
                if !single_homes.is_empty() {
                    self.warnings.push(format!(
                        "the restore point has one copy of the rows of {}, until another is reachable",
                        format_node_names(&catalog.topology, &single_homes)
                    ));
                }
                return Ok(());
            }
            if start_time.elapsed() >= max_wait {
                let message = format!(
                    "two copies of the fragments of {} did not store the restore point within \
                     {max_wait:?}; their disks may be full",
                    format_node_names(&catalog.topology, &pending_homes)
                );
                return Err(Error::new(SqlState::UNAVAILABLE, message));
            }
            sleep(POLL_INTERVAL.max(start_time.elapsed() / 8)).await;
        }
    }
}

/// Whether `node` is a voter, and a restore point has expired by its clock.
pub(crate) fn needs_restore_point_expiry(node: &Node, catalog: &CatalogSnapshot) -> bool {
    let time = (node.config.wall_clock)();
    catalog.voters.contains(node.get_id())
        && catalog.restore_points.values().any(|restore_point| restore_point.expiry_time <= time)
}

/// Drops the restore points that have expired by `max_time` and by the other clocks, as rows do.
pub(crate) async fn expire_restore_points(
    node: &Node,
    clock: &ExpiryClock,
    max_time: Result<i64>,
    catalog: &CatalogSnapshot,
) -> Result<()> {
    let time = max_time?.min(clock.read_agreed_time(node, catalog).await?);
    for (name, restore_point) in &catalog.restore_points {
        if restore_point.expiry_time <= time {
            drop_restore_point(node, restore_point.contents.id).await?;
            tracing::info!(name, "a restore point has expired");
        }
    }
    Ok(())
}
