//! Evaluates a distributed plan on one rank.

use std::collections::BTreeMap;

use cutwise_algebra::{Plan, RelationId, RouteIndex};
use cutwise_collective::Communicator;
use cutwise_job::{JobResult, Rank};
use cutwise_metadata::{HolderView, IndexDefinition};
use cutwise_operators::{LocalContext, Relation, execute_local};
use cutwise_runtime::run_compute_unless;
use cutwise_topology::{Route, Tree};
use cutwise_types::{Error, Result};
use futures::channel::mpsc;
use futures::future::{BoxFuture, Shared, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::executor::ExecutorState;

/// Work on fewer rows than this takes less time than a switch to a compute thread.
const INLINE_ROW_COUNT: usize = 256;

type Service = BoxFuture<'static, Result<()>>;

/// Only the operators that consult an index wait for it.
pub(crate) type HolderViewFuture = Shared<oneshot::Receiver<HolderView>>;

pub(crate) struct Interpreter<'a> {
    pub executor: &'a ExecutorState,
    pub rank: &'a Rank,
    /// Spans all ranks. Use it when the result of a reduction is needed everywhere.
    pub central_tree: &'a Tree,
    pub checks_sizes: bool,
    pub root: &'a Plan,
    routes: &'a [Route],
    holder_views: Vec<(&'a IndexDefinition, HolderViewFuture)>,
    service_sender: mpsc::UnboundedSender<Service>,
    service_receiver: Mutex<Option<mpsc::UnboundedReceiver<Service>>>,
}

/// What an operator inherits from the operators above it.
#[derive(Clone)]
pub(crate) struct Scope {
    pub is_active: bool,
    pub relations: BTreeMap<RelationId, Relation>,
    /// The number of collective operators before this operator in the plan's preorder. It labels
    /// the channel of a collective operator.
    pub collective_index: usize,
}

/// Whether the root operator of `plan` sends messages.
fn is_collective(plan: &Plan) -> bool {
    match plan {
        Plan::Exchange(_) | Plan::Lookup(_) | Plan::Marginals(_) => true,
        Plan::Recursive(recursive) => recursive.step.contains_operator(&is_collective),
        _ => false,
    }
}

/// Lists the collective operators of `plan` in preorder.
fn list_collectives(plan: &Plan) -> Vec<&Plan> {
    let mut collectives = Vec::new();
    plan.visit_operators(&mut |operator| {
        collectives.extend(Some(operator).filter(|operator| is_collective(operator)))
    });
    collectives
}

/// Returns the local operators at the top of `plan`, with a `Reference` for each subtree that it
/// appends to `inputs`. They run as one pipeline, so a fragment that is joined with received rows
/// is never materialized. A local aggregate is an input too: it then overlaps the exchanges.
fn detach_inputs<'p>(
    plan: &'p Plan,
    child_scopes: Vec<Scope>,
    inputs: &mut Vec<(&'p Plan, Scope)>,
) -> Plan {
    let mut local_plan = plan.clone();
    let children = plan.list_children().into_iter().zip(child_scopes);
    for (local_child, (child, scope)) in local_plan.list_children_mut().into_iter().zip(children) {
        let changes_scope =
            matches!(child, Plan::At { .. } | Plan::Let { .. } | Plan::Recursive(_));
        let is_distributed = child.contains_operator(&is_collective);
        if is_distributed && !changes_scope && !is_collective(child) {
            *local_child = detach_inputs(child, scope.enter_children(child), inputs);
        } else if is_distributed
            || child.contains_operator(&|operator| matches!(operator, Plan::Aggregate(_)))
        {
            *local_child =
                Plan::Reference { id: get_input_id(inputs.len()), fields: child.get_fields() };
            inputs.push((child, scope));
        }
    }
    local_plan
}

/// Plans number their own relations from zero.
fn get_input_id(index: usize) -> RelationId {
    RelationId(u32::MAX - index as u32)
}

fn run_services(
    services: Option<mpsc::UnboundedReceiver<Service>>,
) -> BoxFuture<'static, JobResult<()>> {
    let services = futures::stream::iter(services).flatten();
    services.buffer_unordered(usize::MAX).map_err(Into::into).try_collect().boxed()
}

impl Scope {
    /// Returns the scope of each child of `plan`.
    pub fn enter_children(&self, plan: &Plan) -> Vec<Self> {
        let mut collective_index = self.collective_index + usize::from(is_collective(plan));
        let enter_child = |child| {
            let scope = Self { collective_index, ..self.clone() };
            collective_index += list_collectives(child).len();
            scope
        };
        plan.list_children().into_iter().map(enter_child).collect()
    }
}

impl<'a> Interpreter<'a> {
    pub fn new(
        executor: &'a ExecutorState,
        rank: &'a Rank,
        root: &'a Plan,
        routes: &'a [Route],
        central_tree: &'a Tree,
        holder_views: Vec<(&'a IndexDefinition, HolderViewFuture)>,
        checks_sizes: bool,
    ) -> Self {
        let (service_sender, receiver) = mpsc::unbounded();
        Self {
            executor,
            rank,
            central_tree,
            checks_sizes,
            root,
            routes,
            holder_views,
            service_sender,
            service_receiver: Some(receiver).into(),
        }
    }

    /// Evaluates `root`. Its answer, or its failure, takes effect only when `validation` yields the
    /// logical time at which the holder views were known to be valid.
    pub async fn run(
        &self,
        root: &Plan,
        communicator: &Communicator,
        validation: oneshot::Receiver<u32>,
    ) -> JobResult<()> {
        let validation = validation.shared();
        let is_active = self.rank.id() == self.rank.control_tree.root;
        let answer = async {
            let scope = Scope { is_active, relations: BTreeMap::new(), collective_index: 0 };
            let relation = self.evaluate(root, scope, communicator).await?;
            self.service_sender.close_channel();
            let validation_time = validation
                .clone()
                .await
                .map_err(|_| Error::internal("an answer was not validated"))?;
            self.rank.deliver_answer(
                relation.batch,
                communicator.get_logical_time().max(validation_time),
            );
            Ok(())
        };
        let services = run_services(self.service_receiver.lock().take());
        let result = tokio::try_join!(biased; answer, services);
        validation.await.ok();
        result.map(drop)
    }

    /// Returns this rank's rows of `plan`. Advances the clock of `communicator` to their arrival.
    pub fn evaluate<'b>(
        &'b self,
        plan: &'b Plan,
        scope: Scope,
        communicator: &Communicator,
    ) -> BoxFuture<'b, JobResult<Relation>> {
        let communicator = communicator.fork_clock();
        Box::pin(async move {
            if let Plan::At { nodes, input } = plan {
                let is_active = nodes.contains(self.rank.id());
                return self.evaluate(input, Scope { is_active, ..scope }, &communicator).await;
            }
            let relation = if plan.contains_operator(&is_collective) {
                self.evaluate_distributed(plan, &scope, &communicator).await?
            } else if scope.is_active {
                let plan = plan.clone();
                Some(
                    self.compute(usize::MAX, &scope.relations, move |context| {
                        execute_local(&plan, context)
                    })
                    .await?,
                )
            } else {
                None
            };
            Ok(relation
                .filter(|_| scope.is_active)
                .unwrap_or_else(|| Relation::empty(plan.get_fields())))
        })
    }

    /// May return `None` if the scope is inactive.
    async fn evaluate_distributed(
        &self,
        plan: &Plan,
        scope: &Scope,
        communicator: &Communicator,
    ) -> JobResult<Option<Relation>> {
        let mut scopes = scope.enter_children(plan);
        let open_channel = || communicator.open_channel(scope.collective_index);
        let batch = match plan {
            Plan::Exchange(exchange) => {
                let input_scope = Scope {
                    is_active: exchange.senders.contains(self.rank.id()),
                    ..scopes.remove(0)
                };
                let input = self.evaluate(&exchange.input, input_scope, communicator).await?;
                self.run_exchange(exchange, input, &open_channel()).await?
            }
            Plan::Lookup(lookup) => {
                let input_scope = Scope {
                    is_active: lookup.requesters.contains(self.rank.id()),
                    ..scopes.remove(0)
                };
                let channel = open_channel();
                let announcement = self.start_lookup(lookup, &channel)?;
                let input = self.evaluate(&lookup.input, input_scope, communicator).await?;
                channel.advance_clock(communicator.get_logical_time());
                self.fetch_slice(lookup, input, announcement, &channel).await?
            }
            Plan::Marginals(marginals) => {
                self.compute_marginals(marginals, &open_channel()).await?
            }
            Plan::Recursive(recursive) => {
                let base = self.evaluate(&recursive.base, scopes.remove(0), communicator).await?;
                let channel = open_channel();
                self.iterate_to_fixpoint(
                    recursive,
                    base.batch,
                    scopes.remove(0),
                    is_collective(plan),
                    &channel,
                )
                .await?
            }
            Plan::Let { id, value, body } => {
                let value = self.evaluate(value, scopes.remove(0), communicator).await?;
                scopes[0].relations.insert(*id, value);
                self.evaluate(body, scopes.remove(0), communicator).await?.batch
            }
            _ => {
                let mut inputs = Vec::new();
                let local_plan = detach_inputs(plan, scopes, &mut inputs);
                let inputs = inputs
                    .into_iter()
                    .map(|(input, scope)| self.evaluate(input, scope, communicator));
                let inputs = try_join_all(inputs.collect::<Vec<_>>()).await?;
                if !scope.is_active {
                    return Ok(None);
                }
                self.execute_with_inputs(local_plan, inputs, scope).await?.batch
            }
        };
        Ok(Some(Relation::new(plan.get_fields(), batch)))
    }

    /// Runs a result of [`detach_inputs`].
    async fn execute_with_inputs(
        &self,
        plan: Plan,
        inputs: Vec<Relation>,
        scope: &Scope,
    ) -> Result<Relation> {
        let mut relations = scope.relations.clone();
        relations.extend((0..).map(get_input_id).zip(inputs));
        let mut row_count = 0usize;
        plan.visit_operators(&mut |operator| {
            row_count = row_count.saturating_add(match operator {
                Plan::Scan(_) | Plan::Unnest { .. } | Plan::Recursive(_) => usize::MAX,
                // A chain of joins can multiply few rows into many.
                Plan::Join(_) => INLINE_ROW_COUNT / 2,
                Plan::Values { rows, .. } => rows.len(),
                Plan::Reference { id, .. } => relations.get(id).map_or(0, Relation::row_count),
                _ => 0,
            });
        });
        self.compute(row_count, &relations, move |context| execute_local(&plan, context)).await
    }

    /// Runs `work`, which handles about `row_count` rows, without stalling the links.
    pub async fn compute_rows<T: Send + 'static>(
        &self,
        row_count: usize,
        work: impl FnOnce(&LocalContext) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.compute(row_count, &BTreeMap::new(), work).await
    }

    async fn compute<T: Send + 'static>(
        &self,
        row_count: usize,
        relations: &BTreeMap<RelationId, Relation>,
        work: impl FnOnce(&LocalContext) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut context = self.rank.local.clone();
        context.relations.clone_from(relations);
        run_compute_unless(row_count < INLINE_ROW_COUNT, move || work(&context)).await
    }

    /// Runs work for other ranks that this rank's own rows do not wait for.
    pub fn start_service(
        &self,
        service: impl Future<Output = Result<()>> + Send + 'static,
    ) -> Result<()> {
        self.service_sender
            .unbounded_send(Box::pin(service))
            .map_err(|_| Error::internal("a service started after the answer"))
    }

    pub fn get_route(&self, index: RouteIndex) -> Result<&'a Route> {
        let route = self.routes.get(index).filter(|route| !route.trees.is_empty());
        route.ok_or_else(|| Error::internal(format!("the plan has no route {index}")))
    }

    /// Advances the clock of `communicator` to the view's.
    pub async fn wait_for_holders(
        &self,
        definition: &IndexDefinition,
        communicator: &Communicator,
    ) -> JobResult<HolderView> {
        let entry = self.holder_views.iter().find(|(candidate, _)| *candidate == definition);
        let (_, view) =
            entry.ok_or_else(|| Error::internal("the program names no epoch for an index"))?;
        let view = view.clone().await.map_err(|_| Error::internal("an index was not loaded"))?;
        communicator.advance_clock(view.logical_time);
        Ok(view)
    }
}
