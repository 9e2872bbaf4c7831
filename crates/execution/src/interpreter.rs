//! Runs the stages of a distributed plan on one rank.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use cutwise_algebra::{Plan, RouteIndex};
use cutwise_collective::Communicator;
use cutwise_job::{JobResult, Rank};
use cutwise_metadata::{HolderView, IndexDefinition, NamedIndex};
use cutwise_operators::{LocalContext, Relation};
use cutwise_runtime::run_compute_unless;
use cutwise_topology::{Route, Tree};
use cutwise_types::{Batch, Error, Result};
use futures::channel::mpsc;
use futures::future::{BoxFuture, Shared, try_join, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::sync::oneshot;

use crate::exchange::{RankSizes, SizeReports, StartedLookup};
use crate::executor::RankExecutor;
use crate::export::EXPORT_MEMORY_BYTES;
use crate::program::QueryProgram;
use crate::stage::{
    BacklogEntry, CacheMode, Computation, Delegation, DelegationMode, Overflow, Pipeline,
    PipelineTask, Profiler, Stage, StageGraph, StageId, StageOutput, StageOutputs, Work,
    get_operator_profiler, update_stage_record,
};

/// A stage holds at most this share of the node's memory, if its output can be streamed instead.
const HELD_MEMORY_DIVISOR: usize = 32;

/// Differs from the id of every stage.
const DIRECTORY_CHANNEL: usize = 1 << 24;

type Service = BoxFuture<'static, JobResult<()>>;

/// Only the operators that consult an index wait for it.
pub(crate) type HolderViewFuture = Shared<oneshot::Receiver<HolderView>>;

/// What all runs of a program on one rank share.
pub(crate) struct ProgramContext<'a> {
    pub executor: &'a RankExecutor,
    pub rank: &'a Rank,
    pub program: &'a QueryProgram,
    pub routes: Vec<Route>,
    /// Spans all ranks. Use it when the result of a reduction is needed everywhere.
    pub central_tree: &'a Tree,
    pub profiler: &'a Profiler,
    /// What this rank has measured of each exchange.
    pub sizes: Arc<RankSizes>,
    pub is_recursive: bool,
    /// Whether overload may still refuse the query on this rank.
    pub is_refusable: AtomicBool,
}

/// One run of a plan.
pub(crate) struct Interpreter<'a> {
    context: &'a ProgramContext<'a>,
    holder_views: Vec<(&'a NamedIndex, HolderViewFuture)>,
    /// Carries the reports of the `SizeMeter`s to the coordinator.
    pub size_reports: Arc<SizeReports>,
    service_sender: mpsc::UnboundedSender<Service>,
}

impl<'a> std::ops::Deref for Interpreter<'a> {
    type Target = ProgramContext<'a>;

    fn deref(&self) -> &Self::Target {
        self.context
    }
}

fn run_services(services: mpsc::UnboundedReceiver<Service>) -> BoxFuture<'static, JobResult<()>> {
    services.buffer_unordered(usize::MAX).try_collect().boxed()
}

impl<'a> Interpreter<'a> {
    /// Runs `graph`. Its answer, or its failure, takes effect only when `validation` yields the
    /// logical time at which the holder views were known to be valid.
    pub async fn run_plan(
        context: &'a ProgramContext<'a>,
        graph: &StageGraph<'_>,
        holder_views: Vec<(&'a NamedIndex, HolderViewFuture)>,
        communicator: Communicator,
        validation: oneshot::Receiver<u32>,
    ) -> JobResult<()> {
        let (service_sender, services) = mpsc::unbounded();
        let size_reports = Arc::new(SizeReports::new(communicator.open_control_channel()));
        let interpreter = Self { context, holder_views, size_reports, service_sender };
        let validation = validation.shared();
        let answer = async {
            let (inputs, holds_rows) = (StageOutputs::new(), !context.program.retains_rows);
            let output = interpreter.run_graph(graph, &inputs, holds_rows, &communicator).await?;
            interpreter.service_sender.close_channel();
            let validation_time = validation
                .clone()
                .await
                .map_err(|_| Error::internal("an answer was not validated"))?;
            communicator.advance_clock(validation_time);
            if let Some(last) = graph.stages.last().filter(|_| !holds_rows) {
                let channel = communicator.open_channel(DIRECTORY_CHANNEL);
                return interpreter.retain_output(last.id, output, &channel).await;
            }
            context.rank.deliver_answer(output.into_answer(), communicator.get_logical_time());
            Ok(())
        };
        let result = tokio::select! {
            biased;
            result = try_join(answer, run_services(services)) => result,
            result = interpreter.size_reports.relay_reports(&context.sizes, &context.rank.catalog.topology, &context.routes) => result,
        };
        interpreter.size_reports.send_pending_reports(&context.routes);
        validation.await.ok();
        result.map(drop)
    }

    /// Returns this rank's rows of the last stage, once every stage has finished. `outer_inputs`
    /// has the stages of enclosing graphs. An output is freed when its last consumer has run. If
    /// `holds_rows`, the result has no deferred rows.
    pub fn run_graph<'b>(
        &'b self,
        graph: &'b StageGraph,
        outer_inputs: &StageOutputs,
        holds_rows: bool,
        communicator: &Communicator,
    ) -> BoxFuture<'b, JobResult<StageOutput>> {
        let mut consumers: BTreeMap<StageId, Vec<oneshot::Sender<StageOutput>>> = BTreeMap::new();
        let mut runs = Vec::new();
        for stage in graph.stages.iter().rev() {
            let is_last = runs.is_empty();
            let (mut inputs, mut receivers) = (StageOutputs::new(), Vec::new());
            for &id in &stage.inputs {
                if let Some(input) = outer_inputs.get(&id) {
                    inputs.insert(id, input.clone());
                } else {
                    let (sender, receiver) = oneshot::channel();
                    consumers.entry(id).or_default().push(sender);
                    receivers.push((id, receiver));
                }
            }
            let senders = consumers.remove(&stage.id).unwrap_or_default();
            let channel = communicator.open_channel(stage.id.0);
            runs.push(
                async move {
                    let lookup = match stage.root {
                        Plan::Lookup(lookup) => {
                            Some(self.start_lookup(stage.id, lookup, &channel)?)
                        }
                        _ => None,
                    };
                    for (id, receiver) in receivers {
                        // The failure of an input ends the whole graph.
                        let Ok(input) = receiver.await else { return std::future::pending().await };
                        channel.advance_clock(input.logical_time);
                        inputs.insert(id, input);
                    }
                    let mut output = self
                        .run_stage(stage, inputs, lookup, is_last && holds_rows, &channel)
                        .await?;
                    output.logical_time = channel.get_logical_time();
                    senders.into_iter().for_each(|sender| drop(sender.send(output.clone())));
                    JobResult::Ok(is_last.then_some(output))
                }
                .boxed(),
            );
        }
        runs.reverse();
        Box::pin(async {
            Ok(try_join_all(runs)
                .await?
                .pop()
                .flatten()
                .unwrap_or_else(|| Relation::default().into()))
        })
    }

    /// The output has no deferred rows if the stage `is_last`.
    async fn run_stage(
        &self,
        stage: &Stage<'_>,
        inputs: StageOutputs,
        started_lookup: Option<StartedLookup>,
        is_last: bool,
        channel: &Communicator,
    ) -> JobResult<StageOutput> {
        let hold_rows = |rows: Batch| self.hold_rows(stage.root, rows);
        // Each arm is boxed, so that a stage allocates only for its own operator.
        let run = match (stage.root, &stage.step, started_lookup) {
            (Plan::Exchange(exchange), ..) if self.is_pulled(stage, exchange) => {
                self.pull_rows(stage, exchange, inputs, channel).boxed()
            }
            (Plan::Exchange(exchange), ..) => {
                self.run_exchange(stage, exchange, inputs, channel).boxed()
            }
            (Plan::Lookup(lookup), _, Some(started)) => {
                async { hold_rows(self.run_lookup(stage, lookup, started, inputs, channel).await?) }
                    .boxed()
            }
            (Plan::Marginals(marginals), ..) => async {
                hold_rows(self.compute_marginals(stage, marginals, inputs, channel).await?)
            }
            .boxed(),
            (Plan::Recursive(recursive), Some(step), _) => async {
                hold_rows(self.iterate_to_fixpoint(stage, recursive, step, inputs, channel).await?)
            }
            .boxed(),
            _ => {
                let overflow =
                    if is_last { self.choose_last_overflow(stage.id) } else { Overflow::Defer };
                return self.run_pipeline(stage, inputs, overflow).await;
            }
        };
        let finish_output = async {
            let output = run.await?;
            if !stage.is_active {
                return Ok(Relation::empty(output.rows.fields).into());
            }
            match is_last {
                true => {
                    self.compute_deferred_rows(
                        stage.id,
                        output,
                        self.choose_last_overflow(stage.id),
                    )
                    .await
                }
                false => Ok(output),
            }
        };
        let output = self.profiler.profile_stage(stage.id, finish_output).await?;
        if stage.step.is_none() {
            let sent_bytes = channel.count_sent_bytes();
            update_stage_record(stage.id, |record| record.sent_bytes += sent_bytes);
        }
        Ok(output)
    }

    /// Computes the deferred rows of `output`, which is that of the stage `id`.
    pub async fn hold_output(&self, id: StageId, output: StageOutput) -> JobResult<StageOutput> {
        self.compute_deferred_rows(id, output, Overflow::Hold).await
    }

    async fn compute_deferred_rows(
        &self,
        id: StageId,
        output: StageOutput,
        overflow: Overflow,
    ) -> JobResult<StageOutput> {
        if output.deferred.is_none() {
            return Ok(output);
        }
        let plan = Plan::Reference { id: id.to_output_id(), fields: output.rows.fields.clone() };
        let pipeline = Pipeline::bind_inputs(plan, &[(id, output)].into());
        Ok(self.compute_pipeline(id, pipeline, overflow).await?)
    }

    /// Charges `rows`, the output of `plan`, to the rank's memory.
    pub fn hold_rows(&self, plan: &Plan, rows: Batch) -> JobResult<StageOutput> {
        Ok(Relation::reserve(plan.get_fields(), rows, &self.rank.local.resources.memory)?.into())
    }

    pub async fn run_pipeline(
        &self,
        stage: &Stage<'_>,
        inputs: StageOutputs,
        overflow: Overflow,
    ) -> JobResult<StageOutput> {
        let Some((id, plan)) = &stage.pipeline else {
            return Ok(Relation::empty(stage.root.get_fields()).into());
        };
        let pipeline = Pipeline::bind_inputs(plan.clone(), &inputs);
        drop(inputs);
        let run = async {
            Ok(self.compute_pipeline(*id, pipeline, overflow).await?.defer_spilled_rows(stage.id))
        };
        // A pipeline without operators has the index of the stage that it reads.
        if stage.inputs.contains(id) {
            run.await
        } else {
            self.profiler.profile_stage(*id, run).await
        }
    }

    pub fn get_max_held_bytes(&self) -> usize {
        let memory_bytes = self.rank.local.resources.memory.get_limit_bytes();
        match (self.program.forces_streaming, self.program.result_storage.is_export()) {
            (true, _) => 0,
            (false, true) => memory_bytes.min(EXPORT_MEMORY_BYTES) / HELD_MEMORY_DIVISOR,
            (false, false) => memory_bytes / HELD_MEMORY_DIVISOR,
        }
    }

    /// Computes the output of `pipeline` for the stage `id`, or takes it from the cache.
    pub async fn compute_pipeline(
        &self,
        id: StageId,
        pipeline: Pipeline,
        overflow: Overflow,
    ) -> Result<StageOutput> {
        let (rank, pipeline) = (self.rank, Arc::new(pipeline));
        let cache_mode =
            if rank.is_snapshot_committed { self.program.cache_mode } else { CacheMode::Off };
        let _scan_guard =
            self.executor.running_scans.wait_for_duplicate(rank, &pipeline, cache_mode).await;
        let computation = Computation {
            pipeline: pipeline.clone(),
            overflow,
            max_held_bytes: self.get_max_held_bytes(),
            cache: rank.node.cache.clone(),
            cache_mode,
            context: self.create_context(),
        };
        let (output, cpu_time) = if pipeline.is_short() {
            run_compute_unless(true, move || computation.compute_output(None)).await?
        } else {
            let work = Work::from_pipeline(&pipeline, &rank.local);
            let delegation = self.prepare_delegation(&computation, work.is_some());
            let entry = match work {
                Some(work) => Some(self.admit_work(work, delegation.as_ref()).await?),
                None => None,
            };
            let output = match delegation {
                Some(delegation) => delegation.compute_output(computation, entry).boxed(),
                None => computation.run(entry).boxed(),
            };
            PipelineTask { id, pipeline, overflow, cache_mode }.run(rank, output).await?
        };
        if cpu_time.is_none() {
            update_stage_record(id, |record| record.reused_count += 1);
        }
        Ok(output)
    }

    fn prepare_delegation(
        &self,
        computation: &Computation,
        is_tracked: bool,
    ) -> Option<Delegation> {
        let mode = self.program.delegation_mode;
        // A copy returns a small output, and no profile of its operators.
        if !(is_tracked || mode == DelegationMode::All)
            || matches!(computation.overflow, Overflow::Skip | Overflow::Export)
            || self.program.result_storage.is_export()
            || self.program.is_profiled
        {
            return None;
        }
        let state = (&self.executor.delegations, &self.executor.backlog);
        Delegation::prepare(self.rank, state, &computation.pipeline, mode)
    }

    /// Refuses only the first long pipeline of a query, so that no finished work is discarded.
    async fn admit_work(
        &self,
        work: Work,
        delegation: Option<&Delegation>,
    ) -> Result<BacklogEntry> {
        let backlog = &self.executor.backlog;
        let mut entry = backlog.admit_work(work, self.is_refusable.swap(false, Relaxed));
        if let (Err(_), Some(delegation)) = (&entry, delegation)
            && delegation.has_free_copy(work).boxed().await
        {
            entry = backlog.admit_work(work, false);
        }
        let name = self.rank.catalog.topology.get_name(self.rank.node.id);
        entry.map_err(|error| error.add_context(format_args!("node {name} is overloaded")))
    }

    /// Runs `work`, which handles about `row_count` rows, without stalling the links.
    pub async fn compute_rows<T: Send + 'static>(
        &self,
        row_count: usize,
        work: impl FnOnce(&LocalContext) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.compute(Pipeline::is_short_work(row_count), work).await
    }

    async fn compute<T: Send + 'static>(
        &self,
        is_short: bool,
        work: impl FnOnce(&LocalContext) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let context = self.create_context();
        run_compute_unless(is_short, move || work(&context)).await
    }

    fn create_context(&self) -> LocalContext {
        self.program.result_storage.limit_context(LocalContext {
            profiler: get_operator_profiler(),
            max_join_time: self.program.max_join_time,
            ..self.rank.local.clone()
        })
    }

    /// Runs work for other ranks that this rank's own rows do not wait for.
    pub fn start_service(
        &self,
        service: impl Future<Output = JobResult<()>> + Send + 'static,
    ) -> Result<()> {
        self.service_sender
            .unbounded_send(Box::pin(service))
            .map_err(|_| Error::internal("a service started after the answer"))
    }

    pub fn get_route(&self, index: RouteIndex) -> Result<&'a Route> {
        let route = self.context.routes.get(index).filter(|route| !route.trees.is_empty());
        route.ok_or_else(|| Error::internal(format!("the plan has no route {index}")))
    }

    /// Returns the index that serves `definition`, and its view. Advances the clock of
    /// `communicator` to the view's.
    pub async fn wait_for_holders(
        &self,
        definition: &IndexDefinition,
        communicator: &Communicator,
    ) -> JobResult<(&IndexDefinition, HolderView)> {
        let entry = self.holder_views.iter().find(|(index, _)| index.serves_index(definition));
        let (index, view) =
            entry.ok_or_else(|| Error::internal("the program names no epoch for an index"))?;
        let view = view.clone().await.map_err(|_| Error::internal("an index was not loaded"))?;
        communicator.advance_clock(view.logical_time);
        Ok((&index.definition, view))
    }
}
