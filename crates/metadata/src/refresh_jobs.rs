//! Coordinates, on the leader, the jobs that make a new version of a table's statistics or of an index.

use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::CatalogSnapshot;
use cutwise_holders::{HashRange, choose_build_trees};
use cutwise_job::{
    Failure, Job, JobResult, Program, ProgramKind, Resumption, Retrier, RetryLimits, Stale,
};
use cutwise_runtime::encode_message;
use cutwise_types::{Error, NodeSet, Result, SqlState};
use tokio::time::{Instant, sleep};

use crate::build_progress::{BuildProgress, Checkpoint, MAX_AWAITED_BUILD_TIME};
use crate::build_route::BuildRoute;
use crate::refresh::Method;
use crate::{
    Content, Metadata, MetadataKey, Publication, RefreshPriority, RefreshProgram, RefreshRequest,
    Version,
};

const JOB_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_LIMITS: RetryLimits =
    RetryLimits { unavailable_timeout: Duration::ZERO, max_attempt_count: 20 };
/// A fold sends each changed key over every link of its tree. It is abandoned for a build if that
/// sends fewer bytes over its busiest link, and the fold more than `MIN_FOLD_LIMIT_BYTES`.
const BUILT_KEYS_PER_BYTE: u64 = 4;
const MIN_FOLD_LIMIT_BYTES: usize = 120_000;
/// An index with this share of a slice's keys can be updated. That is faster than a longer fold.
const UPDATED_SLICE_DIVISOR: u64 = 16;
const UPDATED_FOLD_LIMIT_BYTES: usize = 32_000;
/// A slice that exceeds its time or memory is tried with this share of its width, down to the least share.
const NARROWING_DIVISOR: u64 = 4;
const MAX_WIDTH_DIVISOR: u64 = 64;
const RESUME_INTERVAL: Duration = Duration::from_secs(2);

/// What a refresh job does.
#[derive(Clone, Debug)]
enum Task {
    GatherStatistics,
    Build { max_width: u64, checkpoints: Vec<Checkpoint> },
    Fold { base: Version },
    Update { base: Version },
    FillDirectory { chunk_count: usize },
}

/// The jobs for one request.
pub(crate) struct RefreshJobs<'a> {
    pub metadata: &'a Arc<Metadata>,
    pub request: &'a RefreshRequest,
}

impl RefreshJobs<'_> {
    /// Returns the new publication, which is no partial index.
    pub async fn run_until_complete(&self) -> Result<Publication> {
        let (metadata, metadata_key) = (self.metadata, &self.request.metadata_key);
        let (mut progress_time, mut width_divisor) = (Instant::now(), 1);
        loop {
            let current = metadata.get_publication(metadata_key);
            let progress = (current.as_ref())
                .filter(|current| Some(current.version) >= self.request.stale)
                .and_then(|current| current.content.get_progress());
            let tasks = self.list_tasks(progress, progress_time, width_divisor);
            match self.run_tasks(&tasks, self.is_background(progress)).await {
                Ok(Some(publication)) if publication.content.get_progress().is_none() => {
                    return Ok(publication);
                }
                Ok(Some(_)) => (progress_time, width_divisor) = (Instant::now(), 1),
                Ok(None) => sleep(RESUME_INTERVAL).await,
                Err(error)
                    if self.may_narrow(&error, progress) && width_divisor < MAX_WIDTH_DIVISOR =>
                {
                    width_divisor *= NARROWING_DIVISOR;
                }
                Err(error) => return self.publish_refusal(error, progress),
            }
            if metadata.find_leader() != metadata.node.id {
                return Err(Error::new(SqlState::UNAVAILABLE, "the leader changed during a build"));
            }
        }
    }

    /// Fills this node's empty directory of the epoch `version`, in one attempt.
    pub async fn fill_directory(&self, version: Version, chunk_count: usize) -> JobResult<()> {
        let task = Task::FillDirectory { chunk_count };
        self.run_job(version, &task, &mut self.create_retrier(true)).await
    }

    /// Lists the alternatives for the next job, cheapest first.
    fn list_tasks(
        &self,
        progress: Option<&BuildProgress>,
        progress_time: Instant,
        width_divisor: u64,
    ) -> Vec<Task> {
        let RefreshRequest { metadata_key, stale, .. } = self.request;
        if let MetadataKey::Table(_) = metadata_key {
            return vec![Task::GatherStatistics];
        }
        let max_width = progress.map_or(HashRange::FULL.end, |build| build.max_slice_width);
        let create_build =
            |checkpoints| Task::Build { max_width: max_width / width_divisor, checkpoints };
        if let Some(progress) = progress {
            // The nodes that have the checkpoints may return. Waiting for them at most doubles the loss.
            let restart =
                (progress_time.elapsed() >= progress.estimate_spent_time()).then(Vec::new);
            return [progress.checkpoints.clone()]
                .into_iter()
                .chain(restart)
                .map(create_build)
                .collect();
        }
        // The requester's epoch can come from the small side of a partition.
        let own = self.metadata.get_publication(metadata_key).filter(|own| {
            stale.is_some_and(|stale| stale != own.version) && own.content.get_progress().is_none()
        });
        let bases = stale.iter().copied().chain(own.map(|own| own.version));
        let updates = bases.clone().filter(|_| self.can_update()).map(|base| Task::Update { base });
        let folds = bases.map(|base| Task::Fold { base });
        folds.chain(updates).chain([create_build(Vec::new())]).collect()
    }

    /// A build of few or clustered keys is as fast as an update.
    fn can_update(&self) -> bool {
        let min_key_count = self.metadata.get_max_bucket_count() / UPDATED_SLICE_DIVISOR;
        self.metadata.find_summary(&self.request.metadata_key).is_some_and(|summary| {
            summary.entry_count > min_key_count && summary.encoded_bytes > summary.entry_count
        })
    }

    /// Queries depend on an index that exists. Their plans without it could starve its new build. But a
    /// long build must not starve them.
    fn is_background(&self, progress: Option<&BuildProgress>) -> bool {
        let RefreshRequest { metadata_key, stale, priority } = self.request;
        let is_first_build = matches!(metadata_key, MetadataKey::Index(_)) && stale.is_none();
        (is_first_build && *priority == RefreshPriority::Background)
            || progress
                .is_some_and(|build| build.estimate_remaining_time() > MAX_AWAITED_BUILD_TIME)
    }

    /// The first slice reads all keys, so a narrower one would lack memory too.
    fn may_narrow(&self, error: &Error, progress: Option<&BuildProgress>) -> bool {
        matches!(self.request.metadata_key, MetadataKey::Index(_))
            && (error.state == SqlState::LIMIT_EXCEEDED
                || (error.state == SqlState::OUT_OF_MEMORY && progress.is_some()))
    }

    /// Keeps a first build that has failed for good from being requested again at once. A timeout may be due
    /// to load, so it rules out only a domain: queries can still build pairs.
    fn publish_refusal(
        &self,
        error: Error,
        progress: Option<&BuildProgress>,
    ) -> Result<Publication> {
        let metadata_key = &self.request.metadata_key;
        let MetadataKey::Index(definition) = metadata_key else { return Err(error) };
        let is_final = error.state == SqlState::OUT_OF_MEMORY
            || (error.state == SqlState::LIMIT_EXCEEDED && definition.is_domain());
        if !is_final || (self.request.stale.is_some() && progress.is_none()) {
            return Err(error);
        }
        let message = format!("cannot build the holder index: {}", error.message);
        let content = Content::RefusedIndex(Error::new(SqlState::LIMIT_EXCEEDED, message));
        let publication = Publication { version: self.create_version(), content };
        self.metadata.store_publication(metadata_key, publication.clone(), None);
        Ok(publication)
    }

    fn create_version(&self) -> Version {
        let latest = self.request.stale.max(self.metadata.get_version(&self.request.metadata_key));
        let generation = latest.map_or(0, |latest| latest.generation + 1);
        Version { generation, tag: self.metadata.node.draw_random().to_le_bytes() }
    }

    fn create_retrier(&self, is_background: bool) -> Retrier {
        let node = &self.metadata.node;
        let priority = match is_background {
            true => node.job_ids.get_background_priority(),
            false => node.job_ids.get_refresh_priority(),
        };
        Retrier::new(node.clone(), priority, RETRY_LIMITS, ())
    }

    /// Returns the publication of the first of `tasks` that the ranks do not reject.
    async fn run_tasks(
        &self,
        mut tasks: &[Task],
        is_background: bool,
    ) -> Result<Option<Publication>> {
        let mut retrier = self.create_retrier(is_background);
        while let Some((task, later_tasks)) = tasks.split_first() {
            let result = self.run_job(self.create_version(), task, &mut retrier).await;
            let failure =
                match result.map(|()| self.metadata.get_publication(&self.request.metadata_key)) {
                    Ok(Some(publication)) => return Ok(Some(publication)),
                    Ok(None) => Failure::DISCONNECTED,
                    Err(failure) => failure,
                };
            match retrier.prepare_retry(failure).await {
                Ok(Some(Stale::PendingKeys { .. })) => tasks = later_tasks,
                Ok(_) => {}
                // Unlike a build, these cannot be divided to fit the timeout.
                Err(error)
                    if error.state == SqlState::LIMIT_EXCEEDED
                        && matches!(task, Task::Fold { .. } | Task::Update { .. }) =>
                {
                    tasks = later_tasks
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    fn describe_fold(&self, base: Version) -> Method {
        let (metadata, metadata_key) = (self.metadata, &self.request.metadata_key);
        let summary = metadata.find_summary(metadata_key).unwrap_or_default();
        let directory = metadata.directories.find_directory(metadata_key.compute_id(), base);
        // After a build or an update, the directory would have to be filled again.
        let fill_bytes = directory.as_ref().map_or(0, |_| summary.encoded_bytes);
        let build_bytes = (summary.count_keys() / BUILT_KEYS_PER_BYTE + fill_bytes) as usize;
        let max_bytes = match directory.is_none() && self.can_update() {
            true => UPDATED_FOLD_LIMIT_BYTES,
            false => MIN_FOLD_LIMIT_BYTES.max(build_bytes),
        };
        let directory_state = directory.map(|directory| directory.get_state()).unwrap_or_default();
        Method::Fold { base, max_bytes, directory_state }
    }

    /// Runs on every reachable node. A home that cannot be read is left out, and so lacks the version.
    async fn run_job(&self, version: Version, task: &Task, retrier: &mut Retrier) -> JobResult<()> {
        let (metadata, node) = (self.metadata, &self.metadata.node);
        let (metadata_key, catalog) = (&self.request.metadata_key, node.catalog.get_snapshot());
        let tables = metadata_key.list_tables();
        let homes = list_homes(&catalog, metadata_key)?;
        let (hosts, unavailable_homes) = retrier.choose_hosts(&catalog, &homes, &tables).await;
        if self.request.priority == RefreshPriority::Background && !unavailable_homes.is_empty() {
            let message =
                format!("{} homes are unavailable for a refresh", unavailable_homes.len());
            return Err(Error::new(SqlState::UNAVAILABLE, message).into());
        }
        let link_state = node.choose_link_state(&catalog);
        let graph =
            node.mesh_views.get_view(&catalog, &link_state, &hosts).build_loaded_graph(&link_state);
        let trees = match task {
            Task::Build { .. } | Task::Update { .. } => {
                choose_build_trees(&graph, node.id, node.draw_random())
            }
            _ => (graph.build_shallow_tree(node.id, graph.get_nodes(), node.draw_random()))
                .map(|tree| vec![tree]),
        };
        let trees = trees.ok_or(Failure::DISCONNECTED)?;
        let encode_route = || BuildRoute::new(&trees, &catalog.topology);
        let method = match task.clone() {
            Task::GatherStatistics => Method::GatherStatistics,
            Task::Build { max_width, checkpoints } => {
                Method::Build { route: encode_route()?, max_width, checkpoints }
            }
            Task::Fold { base } => self.describe_fold(base),
            Task::Update { base } => Method::Update { route: encode_route()?, base },
            Task::FillDirectory { chunk_count } => Method::FillDirectory { chunk_count },
        };
        let id = metadata_key.compute_id().0;
        let program = RefreshProgram { metadata_key: metadata_key.clone(), version, method };
        let job = Job {
            catalog: &catalog,
            control_tree: &trees[0],
            hosts,
            homes: homes.difference(&unavailable_homes),
            tables: tables.iter().map(|&table| (table, u64::MAX)).collect(),
            replicated_read: None,
            view_names: &[],
            is_fenced: false,
            read_filter: Default::default(),
            resumption: Resumption::Never,
            caches_messages: true,
            summarizes_rows: false,
            cost: Default::default(),
            program: Program { kind: ProgramKind::Refresh, bytes: encode_message(&program) },
            shape: u32::from_le_bytes([id[0], id[1], id[2], id[3]]),
            overlay: None,
            timeout: JOB_TIMEOUT,
            waits_for_completion: false,
            group: None,
        };
        let start_time = Instant::now();
        let result = retrier.run_job(job).await.map(drop);
        let size = metadata
            .find_summary(metadata_key)
            .map(|index| (index.entry_count, index.encoded_bytes));
        tracing::debug!(?tables, ?task, ?size, duration = ?start_time.elapsed(), ?result, "a refresh ended");
        result
    }
}

fn list_homes(catalog: &CatalogSnapshot, metadata_key: &MetadataKey) -> Result<NodeSet> {
    metadata_key.list_tables().into_iter().try_fold(NodeSet::new(), |homes, table| {
        let schema = catalog.get_table_by_id(table).ok_or_else(|| {
            Error::new(
                SqlState::UNAVAILABLE,
                format!("table {} is not in the leader's catalog", table.0),
            )
        })?;
        Ok(homes.union(&catalog.list_homes(schema)))
    })
}
