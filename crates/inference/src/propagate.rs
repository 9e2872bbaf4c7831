//! One query's upward and downward pass through a compiled forest.

use std::sync::Arc;

use cutwise_runtime::{MemoryBudget, Reservation, check_cancellation};
use cutwise_types::{Error, Result, SqlState, Value};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;

use crate::contract::contract_tables;
use crate::forest::{Forest, Overlay};
use crate::merge::StageInput;
use crate::model::IndexedTables;
use crate::stage::RankContext;
use crate::table::{Axes, Table};
use crate::weight::Weight;

/// The transient messages that a downward pass keeps between two checkpoints.
const MAX_RESTORED_ENTRIES: usize = 1 << 24;

/// Rows of variable, state and probability. The probability is NULL if its rounding is undecided.
pub struct ResultRows {
    pub list: Vec<[Value; 3]>,
    reservation: Reservation,
}

impl ResultRows {
    pub fn new(memory: &MemoryBudget) -> Self {
        Self { list: Vec::new(), reservation: memory.create_reservation() }
    }
}

/// A forest under one query's evidence.
///
/// The *outside message* of a cluster is the product of all factors that are not below it, summed
/// onto its scope. A cluster that has none is the root of a connected component.
pub struct Propagation<W> {
    pub forest: Arc<Forest<W>>,
    overlay: Overlay<W>,
    /// The clusters that eliminate a query variable.
    targets: HashSet<u32>,
    /// The targets, the requested input factors, and their ancestors.
    requested: HashSet<u32>,
    one: W,
    /// Covers the messages of `overlay`.
    reservation: Reservation,
}

impl<W: Weight> Propagation<W> {
    /// Runs the upward pass. Earlier stages replace `changed_factors` of the forest's input, and
    /// need the outside messages of `requested_factors`.
    pub fn run_upward(
        forest: Arc<Forest<W>>,
        changed_factors: IndexedTables<W>,
        requested_factors: Vec<u32>,
        context: &RankContext,
    ) -> Result<Self> {
        let query = &context.input.query;
        let targets: HashSet<u32> = match &query.variables {
            Some(names) => {
                names.iter().filter_map(|name| Some(forest.find_eliminated(name)?.1)).collect()
            }
            None => (0..forest.variables.list.len() as u32)
                .filter_map(|variable| forest.find_eliminating_cluster(variable))
                .collect(),
        };
        let mut propagation = Self {
            requested: forest.collect_ancestors(targets.iter().copied().chain(requested_factors)),
            overlay: Overlay {
                messages: changed_factors.into_iter().collect(),
                ..Overlay::new(&context.input.cache.query_memory)
            },
            one: W::from_double(1.0, context.attempt.precision),
            reservation: context.input.cache.query_memory.create_reservation(),
            targets,
            forest,
        };
        propagation.apply_evidence(&query.evidence)?;
        Ok(propagation)
    }

    fn apply_evidence(&mut self, evidence: &[(String, i32)]) -> Result<()> {
        let (forest, overlay) = (&*self.forest, &mut self.overlay);
        for (name, state) in evidence {
            let Some((variable, cluster)) = forest.find_eliminated(name) else { continue };
            let state_index = forest
                .variables
                .get_variable(variable)
                .states
                .binary_search(state)
                .map_err(|_| create_evidence_error(evidence))?;
            let axes = Axes::from_slice(&[forest.variables.get_axis(variable)]);
            let indicator =
                Arc::new(Table::from_entries(axes, &[state_index as u32], [self.one.clone()]));
            if *overlay.indicators.entry(cluster).or_insert(indicator.clone()) != indicator {
                return Err(create_evidence_error(evidence));
            }
        }
        let changed_parents = overlay.messages.keys().filter_map(|&index| forest.get_parent(index));
        let changed =
            forest.collect_ancestors(changed_parents.chain(overlay.indicators.keys().copied()));
        for index in changed
            .into_iter()
            .sorted_unstable()
            .filter(|&index| !forest.get_cluster(index).is_transient)
        {
            let message = forest.compute_message(index, overlay)?;
            if message.is_zero() {
                return Err(create_evidence_error(evidence));
            }
            self.reservation.grow(message.estimate_unreserved_bytes())?;
            overlay.messages.insert(index, message);
            check_cancellation()?;
        }
        Ok(())
    }

    pub fn get_memory(&self) -> &MemoryBudget {
        &self.overlay.workspace.memory
    }

    /// Whether the downward pass has any work.
    pub fn has_requests(&self) -> bool {
        !self.requested.is_empty()
    }

    pub fn has_targets(&self) -> bool {
        !self.targets.is_empty()
    }

    pub fn export_residual(&self) -> Result<StageInput<W>> {
        let export_factor = |factor: u32| {
            let message = &self.overlay.messages[&self.forest.residual_clusters[factor as usize]];
            let (source, variables) =
                (&self.forest.variables.list, &self.forest.residual.variables);
            let mut table = variables.import_table(message, source, self.get_memory())?;
            table.cancel_common_weight();
            Ok((factor, Arc::new(table)))
        };
        let changed_factors = self.find_residual_factors(self.overlay.messages.keys());
        Ok(StageInput {
            residual: self.forest.residual.clone(),
            changed_factors: changed_factors.map(export_factor).collect::<Result<_>>()?,
            requested_factors: self.find_residual_factors(self.requested.iter()).collect(),
        })
    }

    fn find_residual_factors<'a>(
        &self,
        clusters: impl Iterator<Item = &'a u32>,
    ) -> impl Iterator<Item = u32> {
        let factors = clusters
            .filter_map(|cluster| self.forest.residual_clusters.binary_search(cluster).ok());
        factors.map(|factor| factor as u32).sorted_unstable()
    }

    /// Takes the outside messages of the residual, appends the marginals of the targets to `rows`,
    /// and returns the outside messages of the requested input factors, in descending order.
    pub fn run_downward(
        &self,
        residual_messages: &IndexedTables<W>,
        rows: &mut ResultRows,
    ) -> Result<IndexedTables<W>> {
        let forest = &*self.forest;
        let mut outside_messages = HashMap::default();
        for (factor, message) in residual_messages {
            let message = forest.variables.import_table(
                message,
                &forest.residual.variables.list,
                self.get_memory(),
            )?;
            outside_messages.insert(forest.residual_clusters[*factor as usize], Arc::new(message));
        }
        let (mut input_messages, mut overlay) = (Vec::new(), self.overlay.clone());
        for &index in self.requested.iter().sorted_unstable().rev() {
            let (cluster, outside) = (forest.get_cluster(index), outside_messages.remove(&index));
            check_cancellation()?;
            if self.needs_all_inputs(index) {
                self.restore_transient_inputs(index, &mut overlay)?;
            }
            for input in self.iterate_requested_inputs(index) {
                let message =
                    self.compute_outside_message(index, input, outside.clone(), &overlay)?;
                outside_messages.extend(message.map(|message| (input, Arc::new(message))));
            }
            if cluster.inputs.is_empty() {
                input_messages.extend(outside.map(|message| (index, message)));
            } else if let Some(variable) =
                cluster.eliminated.filter(|_| self.targets.contains(&index))
            {
                let mut operands = forest.list_operands(index, None, &overlay)?;
                operands.extend(outside);
                let belief =
                    contract_tables(&operands, |other| other == variable, &overlay.workspace)?;
                self.append_marginal(&belief.copy_table(self.get_memory())?, rows)?;
            }
            for input in
                cluster.inputs.iter().filter(|&&input| forest.get_cluster(input).is_transient)
            {
                overlay.messages.remove(input);
            }
        }
        Ok(input_messages)
    }

    fn iterate_requested_inputs(&self, index: u32) -> impl Iterator<Item = u32> {
        self.forest
            .get_cluster(index)
            .inputs
            .iter()
            .copied()
            .filter(|input| self.requested.contains(input))
    }

    /// Recomputes the messages down to the next checkpoint, and keeps those that the downward pass will
    /// need. If they are too many, it keeps evenly spaced ones, which become checkpoints.
    fn restore_transient_inputs(&self, index: u32, overlay: &mut Overlay<W>) -> Result<()> {
        let (forest, mut computed) = (&*self.forest, HashMap::default());
        let clusters = forest.list_missing_descendants(index, overlay);
        let is_needed = |&cluster: &u32| {
            forest.get_parent(cluster).is_some_and(|parent| self.needs_all_inputs(parent))
        };
        let needed = clusters.iter().copied().filter(is_needed).collect_vec();
        let count_entries = |&cluster: &u32| {
            let scope = forest.get_cluster(cluster).scope.iter();
            scope
                .map(|&variable| forest.variables.get_axis(variable).state_count as usize)
                .product::<usize>()
        };
        let interval =
            needed.iter().map(count_entries).sum::<usize>().div_ceil(MAX_RESTORED_ENTRIES);
        let kept = HashSet::from_iter(needed.into_iter().rev().step_by(interval.max(1)));
        forest.compute_transients(&clusters, overlay, &mut computed, |cluster| {
            kept.contains(&cluster)
        })?;
        overlay.messages.extend(computed);
        Ok(())
    }

    fn needs_all_inputs(&self, index: u32) -> bool {
        self.targets.contains(&index) || self.iterate_requested_inputs(index).count() > 1
    }

    fn compute_outside_message(
        &self,
        parent: u32,
        input: u32,
        parent_outside: Option<Arc<Table<W>>>,
        overlay: &Overlay<W>,
    ) -> Result<Option<Table<W>>> {
        let cluster = self.forest.get_cluster(input);
        let mut operands = self.forest.list_operands(parent, Some(input), overlay)?;
        operands.extend(parent_outside);
        if operands.is_empty() {
            return Ok(None);
        }
        // Only the cells where the input is nonzero matter, and the others may be far too many.
        if !cluster.is_transient
            && let message = self.forest.get_message(input, overlay)?
            && message.is_sparse()
        {
            let mut support = message.copy_table(self.get_memory())?;
            support.weights.fill(self.one.clone());
            operands.push(Arc::new(support));
        }
        contract_tables(&operands, |variable| cluster.scope.contains(&variable), &overlay.workspace)
            .map(Some)
    }

    fn append_marginal(&self, belief: &Table<W>, rows: &mut ResultRows) -> Result<()> {
        let variable = self.forest.variables.get_variable(belief.axes[0].variable);
        // Each row is copied once, into a batch.
        let row_bytes = 2 * size_of::<[Value; 3]>() + variable.name.len();
        rows.reservation.grow(row_bytes * belief.weights.len())?;
        let total = belief.weights.iter().fold(W::default(), |total, weight| total.add(weight));
        belief.visit_entries(|states, weight| {
            let state = Value::Integer(variable.states[states[0] as usize].into());
            let share = weight.compute_share(&total);
            rows.list.extend(share.map(|share| [Value::Text(variable.name.clone()), state, share]));
        });
        Ok(())
    }
}

pub fn create_evidence_error(evidence: &[(String, i32)]) -> Error {
    const MAX_LISTED_COUNT: usize = 16;
    let observations =
        evidence.iter().take(MAX_LISTED_COUNT).map(|(name, state)| format!("\"{name}\": {state}"));
    let listed =
        observations.chain((evidence.len() > MAX_LISTED_COUNT).then(|| "...".into())).join(", ");
    Error::new(SqlState::DATA_EXCEPTION, format!("the evidence has probability zero: {{{listed}}}"))
}
