//! Plans one attempt of a query on the current mesh, fetching the metadata that it needs.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::CatalogSnapshot;
use cutwise_job::{Failure, JobResult, MeshView, ReplicaHosts};
use cutwise_metadata::{IndexPolicy, NamedIndex, Subject, Urgency, Version, obtain_publication};
use cutwise_planner::PlannedQuery;
use cutwise_types::{Error, NodeSet, Result, SqlState};
use futures::future::join_all;
use tokio::time::sleep;

use super::{Mode, QueryRun};

/// A new index's statistics may change the plan, and the new plan may need another index.
const MAX_PLANNING_COUNT: usize = 16;
/// A query waits at least this long for index builds before it runs without them.
const MIN_BUILD_WAIT: Duration = Duration::from_millis(1500);

pub(super) struct PlannedAttempt {
    pub catalog: Arc<CatalogSnapshot>,
    pub view: Arc<MeshView>,
    pub hosts: ReplicaHosts,
    pub planned: Arc<PlannedQuery>,
    pub indexes: Vec<NamedIndex>,
}

impl QueryRun<'_> {
    pub(super) async fn plan_attempt(
        &self,
        catalog: Arc<CatalogSnapshot>,
        hosts: ReplicaHosts,
        mode: Mode,
    ) -> JobResult<PlannedAttempt> {
        if self.needs_statistics() {
            let tables: Vec<Subject> = self.tables.iter().copied().map(Subject::Table).collect();
            self.request_missing_subjects(&tables).await?;
        }
        for _ in 0..MAX_PLANNING_COUNT {
            let view = self.node.mesh_views.get_view(
                &catalog,
                &self.node.choose_link_state(&catalog),
                &hosts,
            );
            let planned = self.call_planner(&catalog, &view, IndexPolicy::Any).await?;
            let indexes = self.metadata.name_indexes(&planned.plan.root).err().unwrap_or_default();
            let planned = Arc::new(tokio::select! {
                biased;
                was_missing = self.request_missing_subjects(&indexes) => {
                    if was_missing? { continue } else { planned }
                }
                planned = self.plan_without_builds(&catalog, &view), if mode == Mode::Run => planned,
            });
            let indexes = self.name_indexes(&planned)?;
            return Ok(PlannedAttempt { catalog, view, hosts, planned, indexes });
        }
        Err(Error::new(
            SqlState::LIMIT_EXCEEDED,
            format!("the query needs over {MAX_PLANNING_COUNT} rounds of index builds"),
        )
        .into())
    }

    /// Returns a plan on the existing indexes once the query has waited for half of that plan's
    /// time, and never if there is none. The builds continue for later queries.
    async fn plan_without_builds(
        &self,
        catalog: &Arc<CatalogSnapshot>,
        view: &MeshView,
    ) -> PlannedQuery {
        let wait_until_age = |age: Duration| sleep(age.saturating_sub(self.start_time.elapsed()));
        wait_until_age(MIN_BUILD_WAIT).await;
        match self.call_planner(catalog, view, IndexPolicy::Built { stale: None }).await {
            Ok(planned) if self.name_indexes(&planned).is_ok() => {
                let age = Duration::try_from_secs_f64(planned.prediction.seconds / 2.0);
                wait_until_age(age.unwrap_or(Duration::MAX)).await;
                planned
            }
            _ => pending().await,
        }
    }

    /// A query that reads only this node's fragments must not wait for other nodes.
    pub(super) fn needs_statistics(&self) -> bool {
        !self.homes.is_subset(&NodeSet::single(self.node.id))
    }

    /// Waits for a version of `subject` that is newer than `stale`.
    pub(super) async fn refresh_subject(
        &self,
        subject: &Subject,
        stale: Option<Version>,
    ) -> JobResult<()> {
        obtain_publication(self.metadata, subject, stale, Urgency::Awaited)
            .await
            .map_err(classify_error)
    }

    /// Returns whether any of `subjects` was missing.
    async fn request_missing_subjects(&self, subjects: &[Subject]) -> JobResult<bool> {
        let missing_subjects =
            subjects.iter().filter(|subject| self.metadata.get_publication(subject).is_none());
        let requests: Vec<_> =
            missing_subjects.map(|subject| self.refresh_subject(subject, None)).collect();
        let request_count = requests.len();
        join_all(requests).await.into_iter().collect::<JobResult<()>>()?;
        Ok(request_count > 0)
    }

    fn name_indexes(&self, planned: &PlannedQuery) -> Result<Vec<NamedIndex>> {
        self.metadata.name_indexes(&planned.plan.root).map_err(|_| {
            Error::new(
                SqlState::LIMIT_EXCEEDED,
                "the query's keys exceed a node's memory, or the holder index's limit of 40 million distinct or 6 million shared values",
            )
        })
    }
}

/// An unreachable leader or home means that the link state changed during the attempt.
pub(super) fn classify_error(error: Error) -> Failure {
    if error.state == SqlState::UNAVAILABLE { Failure::DISCONNECTED } else { error.into() }
}
