//! Cuts a distributed plan into stages.

use std::collections::{BTreeMap, BTreeSet};

use cutwise_algebra::{Combine, ExchangeKind, Plan, RelationId, RouteIndex};
use cutwise_types::NodeId;

/// The index of the stage's root operator in the plan's preorder, and so equal on all ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct StageId(pub usize);

impl StageId {
    /// Names the stage's output in pipelines. Plans number their own relations from zero.
    pub fn to_output_id(self) -> RelationId {
        RelationId(u32::MAX - 4 * self.0 as u32)
    }

    /// Names the keys of the rows that the stage's exchange has handled.
    pub fn to_key_set_id(self) -> RelationId {
        RelationId(self.to_output_id().0 - 1)
    }

    /// Names the rows that the stage has spilled.
    pub fn to_spill_id(self) -> RelationId {
        RelationId(self.to_output_id().0 - 2)
    }

    /// Names the rows that the stage's exchange has received and spilled.
    pub fn to_received_id(self) -> RelationId {
        RelationId(self.to_output_id().0 - 3)
    }
}

pub(crate) struct Stage<'p> {
    pub id: StageId,
    /// A collective operator, or the root of the pipeline.
    pub root: &'p Plan,
    /// Whether the output has rows on this rank.
    pub is_active: bool,
    /// Reads other stages through `Reference`s. `None` if it has no rows on this rank.
    pub pipeline: Option<(StageId, Plan)>,
    pub inputs: BTreeSet<StageId>,
    /// The step of a `Recursive`, which reads the previous iteration as the output of `id`.
    pub step: Option<StageGraph<'p>>,
    /// If `root` is a `Reduce`, the route of a streamed `Broadcast` of its rows, which has no stage of its own.
    pub broadcast_route: Option<RouteIndex>,
}

/// One rank's stages. Each follows its inputs, so the last has the result.
pub(crate) struct StageGraph<'p> {
    pub stages: Vec<Stage<'p>>,
}

/// The stage that computes each enclosing `Let` or `Recursive`.
type Scope = BTreeMap<RelationId, StageId>;

struct Builder<'p> {
    rank: NodeId,
    next_index: usize,
    stages: Vec<Stage<'p>>,
}

/// What an operator inherits from its parent.
#[derive(Clone, Copy)]
struct Position<'s> {
    is_active: bool,
    scope: &'s Scope,
    /// Whether the parent waits for a collective operator.
    is_parent_distributed: bool,
}

/// Whether the root operator of `plan` sends messages.
fn is_collective(plan: &Plan) -> bool {
    match plan {
        Plan::Exchange(_) | Plan::Lookup(_) | Plan::Marginals(_) => true,
        Plan::Recursive(recursive) => recursive.step.contains_operator(&is_collective),
        _ => false,
    }
}

/// Returns the input and the route of `plan`, if that is a streamed `Broadcast` of a merging `Reduce`.
fn find_streamed_reduce(plan: &Plan) -> Option<(&Plan, RouteIndex)> {
    let Plan::Exchange(exchange) = plan else { return None };
    let ExchangeKind::Broadcast { route, is_streamed: true } = exchange.kind else { return None };
    let Plan::Exchange(input) = &exchange.input else { return None };
    matches!(
        input.kind,
        ExchangeKind::Reduce {
            combine: Combine::Merge { key_count: 1.., .. },
            is_streamed: false,
            ..
        }
    )
    .then_some((&exchange.input, route))
}

impl<'p> StageGraph<'p> {
    pub fn new(root: &'p Plan, rank: NodeId, is_active: bool) -> Self {
        let mut builder = Builder { rank, next_index: 0, stages: Vec::new() };
        builder.add_stage(root, is_active, &Scope::new());
        Self { stages: builder.stages }
    }

    /// Lists the stages of enclosing graphs that this one reads.
    fn list_outer_inputs(&self) -> impl Iterator<Item = StageId> {
        let inputs = self.stages.iter().flat_map(|stage| &stage.inputs).copied();
        inputs.filter(|&input| self.stages.iter().all(|stage| stage.id != input))
    }
}

impl<'p> Builder<'p> {
    /// Returns the first operator below any `At`s, and whether it is active.
    fn skip_placements(&mut self, mut plan: &'p Plan, mut is_active: bool) -> (&'p Plan, bool) {
        while let Plan::At { nodes, input } = plan {
            (plan, is_active) = (input, nodes.contains(self.rank));
            self.next_index += 1;
        }
        (plan, is_active)
    }

    fn add_stage(&mut self, plan: &'p Plan, is_active: bool, scope: &Scope) -> StageId {
        let (root, is_active) = self.skip_placements(plan, is_active);
        let (reduce, broadcast_route) = find_streamed_reduce(root).unzip();
        self.next_index += usize::from(reduce.is_some());
        let (root, id) = (reduce.unwrap_or(root), StageId(self.next_index));
        self.next_index += usize::from(is_collective(root));
        let mut stage = Stage {
            id,
            root,
            is_active,
            pipeline: None,
            inputs: BTreeSet::new(),
            step: None,
            broadcast_route,
        };
        match root {
            Plan::Exchange(exchange) => {
                let is_sender = exchange.senders.contains(self.rank);
                self.add_pipeline(&mut stage, &exchange.input, is_sender, scope);
            }
            Plan::Lookup(lookup) => {
                let is_requester = lookup.requesters.contains(self.rank);
                self.add_pipeline(&mut stage, &lookup.input, is_requester, scope);
            }
            Plan::Marginals(_) => {
                let children = root.list_children().into_iter();
                stage.inputs.extend(children.map(|child| self.add_stage(child, is_active, scope)));
            }
            Plan::Recursive(recursive) if is_collective(root) => {
                self.add_pipeline(&mut stage, &recursive.base, is_active, scope);
                let mut scope = scope.clone();
                scope.insert(recursive.id, id);
                let outer_count = self.stages.len();
                self.add_stage(&recursive.step, is_active, &scope);
                let step = StageGraph { stages: self.stages.split_off(outer_count) };
                stage.inputs.extend(step.list_outer_inputs().filter(|&input| input != id));
                stage.step = Some(step);
            }
            _ => self.add_pipeline(&mut stage, root, is_active, scope),
        }
        self.stages.push(stage);
        id
    }

    fn add_pipeline(&mut self, stage: &mut Stage, plan: &'p Plan, is_active: bool, scope: &Scope) {
        let (plan, is_active) = self.skip_placements(plan, is_active);
        let (id, mut pipeline, mut inputs) =
            (StageId(self.next_index), plan.clone(), BTreeSet::new());
        let position = Position { is_active, scope, is_parent_distributed: false };
        self.detach_inputs(plan, &mut pipeline, position, &mut inputs);
        if is_active {
            (stage.pipeline, stage.inputs) = (Some((id, pipeline)), inputs);
        }
    }

    /// Replaces each part of `copy`, a clone of `plan`, that another stage computes with a
    /// `Reference`, and adds that stage to `inputs`.
    fn detach_inputs(
        &mut self,
        plan: &'p Plan,
        copy: &mut Plan,
        position: Position,
        inputs: &mut BTreeSet<StageId>,
    ) {
        let Position { mut is_active, scope, is_parent_distributed } = position;
        let mut read_stage = |stage: StageId| {
            inputs.insert(stage);
            Plan::Reference { id: stage.to_output_id(), fields: plan.get_fields() }
        };
        let is_distributed = plan.contains_operator(&is_collective);
        // As a stage of its own, an aggregate overlaps the exchanges that its parent waits for.
        let starts_early = is_parent_distributed
            && !is_distributed
            && plan.contains_operator(&|operator| matches!(operator, Plan::Aggregate(_)));
        if is_collective(plan) || starts_early {
            *copy = read_stage(self.add_stage(plan, is_active, scope));
            return;
        }
        self.next_index += 1;
        let mut local_id = None;
        match plan {
            Plan::Reference { id, .. } if scope.contains_key(id) => *copy = read_stage(scope[id]),
            Plan::Let { id, value, body } if is_distributed => {
                let mut body_scope = scope.clone();
                body_scope.insert(*id, self.add_stage(value, is_active, scope));
                *copy = std::mem::take(copy.list_children_mut().remove(1));
                let position = Position { scope: &body_scope, ..position };
                return self.detach_inputs(body, copy, position, inputs);
            }
            Plan::Let { id, .. } => local_id = Some(*id),
            Plan::Recursive(recursive) => local_id = Some(recursive.id),
            Plan::At { nodes, .. } => is_active = nodes.contains(self.rank),
            _ => {}
        }
        let children = plan.list_children().into_iter().zip(copy.list_children_mut());
        for (index, (child, child_copy)) in children.enumerate() {
            let mut position = Position { is_active, scope, is_parent_distributed: is_distributed };
            // The second child reads a relation that exists only inside this pipeline.
            let mut inner_scope;
            if let Some(id) = local_id.filter(|_| index == 1) {
                inner_scope = scope.clone();
                inner_scope.remove(&id);
                (position.scope, position.is_parent_distributed) = (&inner_scope, false);
            }
            self.detach_inputs(child, child_copy, position, inputs);
        }
    }
}
