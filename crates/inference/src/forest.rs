//! One stage's part of the junction tree, with its messages when there is no evidence.

use std::sync::Arc;

use cutwise_runtime::{MemoryBudget, Reservation, check_cancellation};
use cutwise_types::Result;
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use smallvec::SmallVec;

use crate::contract::{Workspace, contract_tables};
use crate::model::{Model, Variable, Variables, create_zero_model_error};
use crate::plan::{Cluster, MAX_STORED_ENTRIES, PlanOptions, create_width_error, plan_clusters};
use crate::table::Table;
use crate::weight::Weight;

/// A cluster's record, its scope and inputs, and the headers of its message's allocations.
const CLUSTER_BYTES: usize = 224;
const RESERVATION_STEP_BYTES: usize = 256 << 10;

pub struct Forest<W> {
    pub variables: Variables,
    /// For each factor of `residual`, its cluster, in ascending order.
    pub residual_clusters: Vec<u32>,
    pub residual: Arc<Model<W>>,
    clusters: Vec<Cluster>,
    /// For each variable, the cluster that eliminates it, if one does.
    eliminating_clusters: Vec<Option<u32>>,
    /// `None` for a transient cluster.
    messages: Vec<Option<Arc<Table<W>>>>,
    reservation: Reservation,
}

/// What one query's evidence changes in a forest, by cluster.
#[derive(Clone)]
pub struct Overlay<W> {
    pub messages: HashMap<u32, Arc<Table<W>>>,
    /// For an observed variable, a table that is one at its state and zero elsewhere.
    pub indicators: HashMap<u32, Arc<Table<W>>>,
    /// Of the messages that are computed under this overlay.
    pub workspace: Workspace,
}

impl<W> Overlay<W> {
    pub fn new(memory: &MemoryBudget) -> Self {
        let (messages, indicators) = Default::default();
        Self { messages, indicators, workspace: Workspace::new(memory) }
    }
}

impl<W: Weight> Forest<W> {
    pub fn compile(model: Model<W>, options: &PlanOptions, memory: &MemoryBudget) -> Result<Self> {
        Self::from_plan(model, |model| plan_clusters(model, options), memory)
    }

    /// The factors of `model` are the messages of the first clusters. Computes the others.
    pub fn from_plan(
        model: Model<W>,
        plan: impl FnOnce(&Model<W>) -> Result<Vec<Cluster>>,
        memory: &MemoryBudget,
    ) -> Result<Self> {
        if model.factors.iter().any(|factor| factor.is_zero()) {
            return Err(create_zero_model_error());
        }
        let min_cluster_count = model.factors.len() + model.variables.list.len();
        let reservation =
            memory.reserve(model.estimate_bytes() + CLUSTER_BYTES * min_cluster_count)?;
        let clusters = plan(&model)?;
        let mut eliminating_clusters = vec![None; model.variables.list.len()];
        for (index, cluster) in (0..).zip(&clusters) {
            if let Some(variable) = cluster.eliminated {
                eliminating_clusters[variable as usize] = Some(index);
            }
        }
        let mut forest = Self {
            variables: model.variables,
            residual_clusters: clusters
                .iter()
                .positions(Cluster::is_open_root)
                .map(|index| index as u32)
                .collect(),
            residual: Arc::default(),
            clusters,
            eliminating_clusters,
            messages: model.factors.into_iter().map(Some).collect(),
            reservation,
        };
        forest.store_messages(memory)?;
        let get_message = |&index: &u32| forest.get_message(index, &Overlay::new(memory));
        let roots: Vec<_> = forest.residual_clusters.iter().map(get_message).try_collect()?;
        forest.residual = Arc::new(build_residual(&roots, &forest.variables.list, memory)?);
        forest.reservation.grow(forest.residual.estimate_bytes())?;
        Ok(forest)
    }

    /// Counts the entries again, because the plan only estimates those of sparse messages.
    fn store_messages(&mut self, memory: &MemoryBudget) -> Result<()> {
        let (overlay, mut entry_count, mut unreserved_bytes) = (Overlay::new(memory), 0.0, 0);
        for index in self.messages.len()..self.clusters.len() {
            if self.clusters[index].is_transient {
                self.messages.push(None);
                continue;
            }
            let message = self.compute_message(index as u32, &overlay)?;
            if message.is_zero() {
                return Err(create_zero_model_error());
            }
            entry_count += message.count_entries() as f64;
            if entry_count > MAX_STORED_ENTRIES {
                return Err(create_width_error(
                    entry_count,
                    "or more stored entries",
                    MAX_STORED_ENTRIES,
                ));
            }
            unreserved_bytes += message.estimate_unreserved_bytes();
            if unreserved_bytes >= RESERVATION_STEP_BYTES {
                self.reservation.grow(std::mem::take(&mut unreserved_bytes))?;
                check_cancellation()?;
            }
            self.messages.push(Some(message));
        }
        self.reservation.grow(unreserved_bytes)
    }

    pub fn get_cluster(&self, index: u32) -> &Cluster {
        &self.clusters[index as usize]
    }

    /// Returns the index and the cluster of the variable `name`, if this stage eliminates it.
    pub fn find_eliminated(&self, name: &str) -> Option<(u32, u32)> {
        let variable = self.variables.find_index(name)?;
        Some((variable, self.find_eliminating_cluster(variable)?))
    }

    pub fn find_eliminating_cluster(&self, variable: u32) -> Option<u32> {
        self.eliminating_clusters[variable as usize]
    }

    pub fn get_parent(&self, index: u32) -> Option<u32> {
        self.get_cluster(index).parent
    }

    /// Includes `clusters` themselves.
    pub fn collect_ancestors(&self, clusters: impl Iterator<Item = u32>) -> HashSet<u32> {
        let mut ancestors = HashSet::default();
        for cluster in clusters {
            let mut next = Some(cluster);
            while let Some(index) = next.filter(|&index| ancestors.insert(index)) {
                next = self.get_parent(index);
            }
        }
        ancestors
    }

    pub fn get_message(&self, index: u32, overlay: &Overlay<W>) -> Result<Arc<Table<W>>> {
        match overlay.messages.get(&index).or(self.messages[index as usize].as_ref()) {
            Some(message) => Ok(message.clone()),
            None => self.compute_message(index, overlay),
        }
    }

    pub fn compute_message(&self, index: u32, overlay: &Overlay<W>) -> Result<Arc<Table<W>>> {
        let mut computed = HashMap::default();
        self.compute_transients(
            &self.list_missing_descendants(index, overlay),
            overlay,
            &mut computed,
            |_| false,
        )?;
        self.contract_inputs(index, overlay, |input| computed.remove(&input))
    }

    /// Returns the transient clusters whose messages `index` needs and `overlay` lacks, in ascending order.
    pub fn list_missing_descendants(&self, index: u32, overlay: &Overlay<W>) -> Vec<u32> {
        let list_missing_inputs = |index: u32| {
            let inputs = self.get_cluster(index).inputs.iter().copied();
            inputs.filter(|input| {
                self.get_cluster(*input).is_transient && !overlay.messages.contains_key(input)
            })
        };
        let (mut clusters, mut visited_count) = (list_missing_inputs(index).collect_vec(), 0);
        while let Some(&cluster) = clusters.get(visited_count) {
            clusters.extend(list_missing_inputs(cluster));
            visited_count += 1;
        }
        clusters.sort_unstable();
        clusters
    }

    /// Adds the messages of `clusters` to `computed`. One that another has used stays only if `is_kept`.
    pub fn compute_transients(
        &self,
        clusters: &[u32],
        overlay: &Overlay<W>,
        computed: &mut HashMap<u32, Arc<Table<W>>>,
        is_kept: impl Fn(u32) -> bool,
    ) -> Result<()> {
        for &cluster in clusters {
            let message = self.contract_inputs(cluster, overlay, |input| match is_kept(input) {
                true => computed.get(&input).cloned(),
                false => computed.remove(&input),
            })?;
            computed.insert(cluster, message);
        }
        Ok(())
    }

    fn contract_inputs(
        &self,
        index: u32,
        overlay: &Overlay<W>,
        mut find_computed: impl FnMut(u32) -> Option<Arc<Table<W>>>,
    ) -> Result<Arc<Table<W>>> {
        let Cluster { inputs, eliminated, .. } = self.get_cluster(index);
        let mut operands = SmallVec::<[_; 8]>::from_iter(overlay.indicators.get(&index).cloned());
        for &input in inputs {
            operands
                .push(find_computed(input).map_or_else(|| self.get_message(input, overlay), Ok)?);
        }
        contract_tables(&operands, |variable| Some(variable) != *eliminated, &overlay.workspace)
            .map(Arc::new)
    }

    /// Returns the tables that cluster `index` multiplies, without that of `excluded_input`.
    pub fn list_operands(
        &self,
        index: u32,
        excluded_input: Option<u32>,
        overlay: &Overlay<W>,
    ) -> Result<SmallVec<[Arc<Table<W>>; 8]>> {
        let inputs =
            self.get_cluster(index).inputs.iter().filter(|&&input| Some(input) != excluded_input);
        let indicator = overlay.indicators.get(&index).cloned().map(Ok);
        indicator.into_iter().chain(inputs.map(|&input| self.get_message(input, overlay))).collect()
    }
}

/// Returns the model of `tables`, whose axes refer to `source`. Its variables are in the order of their names.
pub fn build_residual<W: Weight>(
    tables: &[Arc<Table<W>>],
    source: &[Variable],
    memory: &MemoryBudget,
) -> Result<Model<W>> {
    let axes = tables.iter().flat_map(|table| &table.axes);
    let variables: Variables = (axes.map(|axis| axis.variable).unique())
        .map(|variable| source[variable as usize].clone())
        .sorted_by(|left, right| left.name.cmp(&right.name))
        .collect();
    let export_table = |table: &Arc<Table<W>>| {
        let mut table = variables.import_table(table, source, memory)?;
        table.cancel_common_weight();
        Ok(Arc::new(table))
    };
    Ok(Model { factors: tables.iter().map(export_table).collect::<Result<_>>()?, variables })
}
