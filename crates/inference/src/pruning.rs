//! Selects the factors of a fragment that one query depends on, for an attempt of higher precision.
//!
//! It descends from the messages of the first attempt. A message that is exact stands for all factors
//! below it. One that sums to a constant over its own variables is dropped, and so is one that
//! evidence separates from the query. Each other message is replaced by its inputs.

use std::sync::Arc;

use cutwise_holders::compute_text_code;
use cutwise_runtime::{MemoryBudget, check_cancellation};
use cutwise_types::Result;
use foldhash::HashMap;
use itertools::Itertools;
use smallvec::smallvec;

use crate::contract::{Workspace, contract_tables};
use crate::forest::{Overlay, build_residual};
use crate::local_stage::{LocalStage, SectionNames};
use crate::model::{Model, Variables};
use crate::query::FirstWeight;
use crate::sections::Expansion;
use crate::stage::RankContext;
use crate::table::{Table, count_cells};
use crate::weight::{Weight, WideWeight};

/// A query that depends on more entries compiles its sections one by one.
const MAX_ENTRY_COUNT: usize = 1 << 19;

#[derive(Clone, Copy, PartialEq)]
enum Role {
    /// A query variable, or one that another node has.
    Kept,
    /// It has only its observed state.
    Observed,
    Hidden,
}

struct Factor {
    table: Arc<Table<FirstWeight>>,
    /// The cluster whose message this is, or `None` if `table` is exact.
    source: Option<(Arc<Expansion<FirstWeight>>, u32)>,
}

struct Pruner<'a> {
    context: &'a RankContext,
    stage: &'a LocalStage<FirstWeight>,
    memory: &'a MemoryBudget,
    /// The variables of the query, each with its observed state if it has one.
    named_states: HashMap<&'a str, Option<i32>>,
    variables: Variables,
    roles: Vec<Role>,
    factors: Vec<Factor>,
    entry_count: usize,
}

/// `context` is that of the first attempt, whose query names its variables. Returns exact factors with
/// the same marginals as the fragment's, or `None` if they are too many.
pub fn select_relevant_factors<W: Weight>(
    context: &RankContext,
    precision: usize,
) -> Result<Option<Model<W>>> {
    let (stage, memory) = (&*LocalStage::open(context)?, &context.input.cache.query_memory);
    let (variables, roles, factors, entry_count) = Default::default();
    let query = &context.input.query;
    let targets = query.variables.iter().flatten().map(|name| (name.as_str(), None));
    let observations = query.evidence.iter().map(|(name, state)| (name.as_str(), Some(*state)));
    let named_states = targets.chain(observations).collect();
    let mut pruner =
        Pruner { context, stage, memory, named_states, variables, roles, factors, entry_count };
    pruner.add_named_clusters(&stage.root, &stage.locate_names(context)?)?;
    let mut reservation = memory.create_reservation();
    while pruner.entry_count <= MAX_ENTRY_COUNT {
        reservation.resize(
            pruner.factors.iter().map(|factor| factor.table.estimate_unreserved_bytes()).sum(),
        )?;
        pruner.drop_irrelevant_factors()?;
        let inexact = pruner.factors.extract_if(.., |factor| factor.source.is_some());
        let sources = inexact.filter_map(|factor| factor.source).collect_vec();
        if sources.is_empty() {
            return pruner.build_model(precision).map(Some);
        }
        for (expansion, cluster) in sources {
            pruner.add_inputs(&expansion, cluster)?;
        }
    }
    Ok(None)
}

impl Pruner<'_> {
    /// Adds factors whose product is the residual of `expansion`, before it eliminates any of `names`.
    fn add_named_clusters(
        &mut self,
        expansion: &Arc<Expansion<FirstWeight>>,
        names: &SectionNames<'_>,
    ) -> Result<()> {
        let forest = &expansion.forest;
        let is_named = |cluster: &u32| {
            expansion.find_source(*cluster).is_some_and(|(section, _)| names.contains_key(&section))
        };
        let input_count =
            expansion.summaries.iter().map(|summary| summary.factors.len() as u32).sum();
        let named_inputs = (0..input_count).filter(is_named);
        let eliminations = self
            .context
            .iterate_names()
            .filter_map(|name| forest.find_eliminated(name))
            .collect_vec();
        let replaced =
            forest.collect_ancestors(named_inputs.chain(eliminations.iter().map(|pair| pair.1)));
        let mut clusters = forest.residual_clusters.clone();
        for &cluster in replaced.iter().sorted_unstable() {
            let cluster = forest.get_cluster(cluster);
            self.add_variables(expansion, &cluster.scope);
            clusters.extend(&cluster.inputs);
        }
        for cluster in clusters.into_iter().filter(|cluster| !replaced.contains(cluster)) {
            let factor = self.import_message(expansion, cluster)?;
            self.factors.push(factor);
        }
        for &section in expansion.children.iter().filter(|section| names.contains_key(section)) {
            self.add_named_clusters(&self.stage.expand_section(self.context, section)?, names)?;
        }
        Ok(())
    }

    /// A variable has the fewest states in its highest forest, which is the first to add it.
    fn add_variables(&mut self, expansion: &Expansion<FirstWeight>, scope: &[u32]) {
        for &variable in scope {
            let mut variable = expansion.forest.variables.get_variable(variable).clone();
            let name = &*variable.name;
            if self.variables.find_index(name).is_some() {
                continue;
            }
            let role = match self.named_states.get(name) {
                Some(&Some(state)) => {
                    variable.states = smallvec![state];
                    Role::Observed
                }
                None if !self.context.is_shared(compute_text_code(name)) => Role::Hidden,
                _ => Role::Kept,
            };
            self.roles.push(role);
            self.variables.add_variable(variable);
        }
    }

    fn import_message(
        &mut self,
        expansion: &Arc<Expansion<FirstWeight>>,
        cluster: u32,
    ) -> Result<Factor> {
        let forest = &expansion.forest;
        self.add_variables(expansion, &forest.get_cluster(cluster).scope);
        let message = forest.get_message(cluster, &Overlay::new(self.memory))?;
        let mut table =
            self.variables.import_table(&message, &forest.variables.list, self.memory)?;
        table.cancel_common_weight();
        self.entry_count += table.weights.len();
        let is_exact = table.weights.iter().all(|weight| weight.to_wide().truncation_count == 0);
        Ok(Factor {
            table: Arc::new(table),
            source: (!is_exact).then(|| (expansion.clone(), cluster)),
        })
    }

    /// Adds factors whose product, summed, is the message of `cluster`. Within the rows of one section,
    /// they are all exact.
    fn add_inputs(&mut self, expansion: &Arc<Expansion<FirstWeight>>, cluster: u32) -> Result<()> {
        check_cancellation()?;
        if let Some((section, factor)) = expansion.find_source(cluster) {
            let child = self.stage.expand_section(self.context, section)?;
            let factor = self.import_message(&child, child.forest.residual_clusters[factor])?;
            self.factors.push(factor);
            return Ok(());
        }
        let mut clusters = expansion.forest.get_cluster(cluster).inputs.to_vec();
        while let Some(cluster) = clusters.pop().filter(|_| self.entry_count <= MAX_ENTRY_COUNT) {
            match self.import_message(expansion, cluster)? {
                Factor { source: Some(_), .. } if expansion.children.is_empty() => {
                    clusters.extend(&expansion.forest.get_cluster(cluster).inputs);
                }
                factor => self.factors.push(factor),
            }
        }
        Ok(())
    }

    fn drop_irrelevant_factors(&mut self) -> Result<()> {
        let (factors, roles) = (&self.factors, &self.roles);
        let list_variables = |factor: usize| {
            let variables = factors[factor].table.axes.iter().map(|axis| axis.variable as usize);
            variables.filter(|&variable| roles[variable] != Role::Observed)
        };
        let mut buckets = vec![Vec::new(); roles.len()];
        for factor in 0..factors.len() {
            list_variables(factor).for_each(|variable| buckets[variable].push(factor));
        }
        let (mut is_relevant, mut is_reached) =
            (vec![false; factors.len()], vec![false; roles.len()]);
        let mut variables = roles.iter().positions(|&role| role == Role::Kept).collect_vec();
        while let Some(variable) = variables.pop() {
            if !std::mem::replace(&mut is_reached[variable], true) {
                for &factor in &buckets[variable] {
                    is_relevant[factor] = true;
                    variables.extend(list_variables(factor));
                }
            }
        }
        let mut factor_counts = buckets.iter().map(Vec::len).collect_vec();
        let mut candidates = (0..factors.len()).collect_vec();
        while let Some(factor) = candidates.pop() {
            let is_shared = |variable: u32| match roles[variable as usize] {
                Role::Hidden => factor_counts[variable as usize] > 1,
                role => role == Role::Kept,
            };
            if is_relevant[factor]
                && sums_to_constant(&factors[factor].table, is_shared, self.memory)?
            {
                is_relevant[factor] = false;
                for variable in list_variables(factor) {
                    factor_counts[variable] -= 1;
                    if factor_counts[variable] == 1 {
                        candidates.extend(&buckets[variable]);
                    }
                }
            }
        }
        let mut is_relevant = is_relevant.into_iter();
        self.factors.retain(|_| is_relevant.next() == Some(true));
        self.entry_count = self.factors.iter().map(|factor| factor.table.weights.len()).sum();
        Ok(())
    }

    /// Each variable that the query or another node names keeps a factor of ones.
    fn build_model<W: Weight>(self, precision: usize) -> Result<Model<W>> {
        let named_variables = self.roles.iter().positions(|&role| role != Role::Hidden);
        let create_ones = |variable: usize| {
            let axis = self.variables.get_axis(variable as u32);
            let ones = vec![W::from_double(1.0, precision); axis.state_count as usize];
            Table::from_cells(smallvec![axis], ones)
        };
        let widen_table = |Factor { table, .. }: &Factor| {
            let widen =
                |weight: &FirstWeight| W::from_wide(WideWeight { precision, ..weight.to_wide() });
            let cells =
                Table::from_cells(table.axes.clone(), table.weights.iter().map(widen).collect());
            Table { sparse_states: table.sparse_states.clone(), ..cells }
        };
        let tables = self.factors.iter().map(widen_table).chain(named_variables.map(create_ones));
        build_residual(&tables.map(Arc::new).collect_vec(), &self.variables.list, self.memory)
    }
}

/// Whether `table`, summed onto the variables that satisfy `is_kept`, is the same for all their states.
fn sums_to_constant(
    table: &Arc<Table<FirstWeight>>,
    is_kept: impl Fn(u32) -> bool,
    memory: &MemoryBudget,
) -> Result<bool> {
    // A packed result has no weights, and fails the test.
    let sums = contract_tables(std::slice::from_ref(table), is_kept, &Workspace::new(memory))?;
    let is_equal = |weight: &FirstWeight| !weight.is_zero() && weight.is_equal(&sums.weights[0]);
    Ok(sums.weights.len() == count_cells(&sums.axes) && sums.weights.iter().all(is_equal))
}
