//! Plans one attempt of a query on the current mesh, fetching the metadata that it needs.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use cutwise_catalog::CatalogSnapshot;
use cutwise_job::{Failure, JobResult, MeshView, ReplicaHosts};
use cutwise_metadata::{MetadataKey, NamedIndex, RefreshPriority, Version, obtain_publication};
use cutwise_planner::PlannedQuery;
use cutwise_types::{Error, NodeSet, SqlState};
use futures::future::join_all;
use tokio::time::Instant;

use crate::{Mode, QueryRun};

/// A new index's statistics may change the plan, and the new plan may need another index.
const MAX_PLANNING_COUNT: usize = 16;

#[derive(Clone)]
pub(crate) struct PlannedAttempt {
    pub catalog: Arc<CatalogSnapshot>,
    pub view: Arc<MeshView>,
    pub hosts: ReplicaHosts,
    pub planned: Arc<PlannedQuery>,
    pub indexes: Vec<NamedIndex>,
}

impl QueryRun<'_> {
    pub(crate) async fn plan_attempt(
        &self,
        catalog: Arc<CatalogSnapshot>,
        hosts: ReplicaHosts,
        mode: Mode,
        mut stale_index: Option<(MetadataKey, Option<Version>)>,
    ) -> JobResult<PlannedAttempt> {
        if self.needs_statistics() {
            let tables: Vec<MetadataKey> =
                self.tables.iter().copied().map(MetadataKey::Table).collect();
            let start_time = Instant::now();
            if self.request_missing_metadata(&tables, mode).await? {
                self.record_step(start_time, "Wait for statistics".to_owned());
            }
        }
        for _ in 0..MAX_PLANNING_COUNT {
            let view = self.node.mesh_views.get_view(
                &catalog,
                &self.node.choose_link_state(&catalog),
                &hosts,
            );
            let policy = self.choose_setup_policy(mode);
            let next_plan = self.next_plan.lock().take();
            let mut planned = Arc::new(match next_plan {
                Some((planned, valid_view)) if Arc::ptr_eq(&valid_view, &view) => planned,
                _ => self.call_planner(&catalog, &view, policy).await?,
            });
            if let Mode::Setup { max_seconds, .. } = mode
                && planned.prediction.get_later_seconds() > max_seconds
            {
                return Ok(PlannedAttempt { catalog, view, hosts, planned, indexes: Vec::new() });
            }
            let missing_indexes =
                self.metadata.name_indexes(&planned.plan.root).err().unwrap_or_default();
            let (stale_index, start_time) = (stale_index.take(), Instant::now());
            let stale = stale_index.as_ref().map(|(metadata_key, _)| metadata_key.compute_id());
            let obtain_indexes = async {
                match &stale_index {
                    Some((metadata_key, version)) => {
                        self.refresh_metadata(metadata_key, *version, mode).await.map(|()| true)
                    }
                    None => self.request_missing_metadata(&missing_indexes, mode).await,
                }
            };
            let builds = stale_index
                .as_ref()
                .map_or(&missing_indexes[..], |(key, _)| std::slice::from_ref(key));
            let alternative = self.find_plan_without_builds(&catalog, &view, stale, mode);
            tokio::select! {
                biased;
                has_waited = obtain_indexes => if has_waited? {
                    self.record_step(start_time, "Wait for holder indexes".to_owned());
                    continue;
                },
                other = self.abandon_builds(builds, alternative) => {
                    self.record_step(start_time, "Abandoned wait for holder indexes".to_owned());
                    planned = Arc::new(other?);
                }
            }
            if let Some(refusal) = planned.refusal.as_ref().filter(|_| mode == Mode::Run)
                && let Some(build) = self.metadata.describe_build(&self.tables)
            {
                return Err(Error::new(
                    refusal.state,
                    format!("{}; {}", refusal.message, build.message),
                )
                .into());
            }
            let indexes = self.name_indexes(&planned, &view)?;
            return Ok(PlannedAttempt { catalog, view, hosts, planned, indexes });
        }
        Err(Error::new(
            SqlState::LIMIT_EXCEEDED,
            format!("the query needs over {MAX_PLANNING_COUNT} rounds of index builds"),
        )
        .into())
    }

    /// Names the latest epochs, because nodes keep only a few, and any epoch serves any snapshot.
    pub(crate) fn rename_indexes(&self, attempt: PlannedAttempt) -> PlannedAttempt {
        let is_current = |index: &NamedIndex| {
            let publication = self.metadata.find_publication(index.definition.compute_id());
            publication.is_some_and(|publication| publication.version == index.version)
        };
        if attempt.indexes.iter().all(is_current) {
            return attempt;
        }
        let indexes = self.name_indexes(&attempt.planned, &attempt.view).unwrap_or(attempt.indexes);
        PlannedAttempt { indexes, ..attempt }
    }

    /// Returns `None` if the query will pin by itself.
    pub(crate) fn compute_group_key(&self) -> Option<u64> {
        let is_grouped = self.request.sharing_scope.is_some() && self.request.options.groups_jobs;
        is_grouped.then(|| BuildHasherDefault::<DefaultHasher>::new().hash_one(&self.homes))
    }

    /// A query that reads only this node's fragments must not wait for other nodes.
    pub(crate) fn needs_statistics(&self) -> bool {
        !self.homes.is_subset(&NodeSet::single(self.node.id))
    }

    /// Waits for a version of `metadata_key` that is newer than `stale`.
    pub(crate) async fn refresh_metadata(
        &self,
        metadata_key: &MetadataKey,
        stale: Option<Version>,
        mode: Mode,
    ) -> JobResult<()> {
        let priority = if matches!(mode, Mode::Setup { .. }) {
            RefreshPriority::Background
        } else {
            RefreshPriority::Awaited
        };
        obtain_publication(self.metadata, metadata_key, stale, priority)
            .await
            .map_err(classify_error)
    }

    /// Returns whether any of `metadata_keys` was missing.
    async fn request_missing_metadata(
        &self,
        metadata_keys: &[MetadataKey],
        mode: Mode,
    ) -> JobResult<bool> {
        let missing_keys =
            metadata_keys.iter().filter(|metadata_key| !self.metadata.is_published(metadata_key));
        let requests: Vec<_> = missing_keys
            .map(|metadata_key| self.refresh_metadata(metadata_key, None, mode))
            .collect();
        let request_count = requests.len();
        join_all(requests).await.into_iter().collect::<JobResult<()>>()?;
        Ok(request_count > 0)
    }

    fn name_indexes(&self, planned: &PlannedQuery, view: &MeshView) -> JobResult<Vec<NamedIndex>> {
        let (plan, request) = (&planned.plan.root, self.request);
        let now = request.options.skips_unread_writes.then_some(request.submission_time);
        let mut indexes = self.metadata.name_indexes(plan).map_err(|missing_indexes| {
            // Otherwise the index was evicted, or its new build has started, since the query was planned.
            let refusal = missing_indexes.iter().find_map(|key| self.metadata.find_refusal(key));
            refusal.map_or(Failure::DISCONNECTED, Failure::from)
        })?;
        self.metadata.choose_guess_methods(&mut indexes, plan, view, now);
        Ok(indexes)
    }
}

/// An unreachable leader or home means that the link state changed during the attempt.
pub(crate) fn classify_error(error: Error) -> Failure {
    if error.state == SqlState::UNAVAILABLE { Failure::DISCONNECTED } else { error.into() }
}
