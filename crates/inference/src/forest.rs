//! One stage's part of the junction tree, with its messages when there is no evidence.

use std::sync::Arc;

use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_types::Result;
use foldhash::HashSet;
use itertools::Itertools;

use crate::contract::contract_tables;
use crate::model::{Model, Variables, create_zero_model_error};
use crate::plan::{Cluster, MAX_STORED_ENTRIES, PlanOptions, create_width_error, plan_clusters};
use crate::table::{Table, count_cells};
use crate::weight::Weight;

/// A cluster's record, its scope and inputs, and the headers of its message's allocations.
const CLUSTER_BYTES: usize = 224;

/// Clones share the clusters and their messages.
#[derive(Clone)]
pub struct Forest<W> {
    pub variables: Arc<Variables>,
    /// For each factor of `residual`, its cluster, in ascending order.
    pub residual_clusters: Vec<u32>,
    pub residual: Arc<Model<W>>,
    clusters: Arc<Vec<Cluster>>,
    /// For each variable, the cluster that eliminates it, if one does.
    eliminating_clusters: Arc<Vec<Option<u32>>>,
    /// `None` for a transient cluster.
    messages: Arc<Vec<Option<Arc<Table<W>>>>>,
    /// The clusters that are no part of this forest. Invariant: it has the parent of each.
    removed_clusters: HashSet<u32>,
    reservations: Vec<Arc<Reservation>>,
}

/// What one query's evidence changes in a forest, by cluster.
#[derive(Clone, Default)]
pub struct Overlay<W> {
    pub messages: foldhash::HashMap<u32, Arc<Table<W>>>,
    /// For an observed variable, a table that is one at its state and zero elsewhere.
    pub indicators: foldhash::HashMap<u32, Arc<Table<W>>>,
}

impl<W: Weight> Forest<W> {
    pub fn compile(model: Model<W>, options: &PlanOptions, memory: &MemoryBudget) -> Result<Self> {
        if model.factors.iter().any(|factor| factor.is_zero()) {
            return Err(create_zero_model_error());
        }
        let min_cluster_count = model.factors.len() + model.variables.list.len();
        let mut reservation =
            memory.reserve(model.estimate_bytes() + CLUSTER_BYTES * min_cluster_count)?;
        let clusters = plan_clusters(&model, options)?;
        let mut eliminating_clusters = vec![None; model.variables.list.len()];
        for (index, cluster) in (0..).zip(&clusters) {
            if let Some(variable) = cluster.eliminated {
                eliminating_clusters[variable as usize] = Some(index);
            }
        }
        let mut forest = Self {
            variables: model.variables.into(),
            residual_clusters: clusters
                .iter()
                .positions(Cluster::is_open_root)
                .map(|index| index as u32)
                .collect(),
            residual: Arc::default(),
            clusters: clusters.into(),
            eliminating_clusters: eliminating_clusters.into(),
            messages: Arc::new(model.factors.into_iter().map(Some).collect()),
            removed_clusters: HashSet::default(),
            reservations: Vec::new(),
        };
        forest.store_messages(&mut reservation)?;
        forest.attach_residual(reservation)
    }

    /// Returns this forest without `clusters`, which include their ancestors. The variables that
    /// they eliminated are left to the next stage, and their remaining inputs join the residual.
    ///
    /// # Panics
    /// If such an input is transient, because a query would not report its change.
    pub fn remove_clusters(&self, clusters: &HashSet<u32>, memory: &MemoryBudget) -> Result<Self> {
        let mut forest = self.clone();
        forest.removed_clusters.extend(clusters);
        forest
            .residual_clusters
            .extend(clusters.iter().flat_map(|&index| &self.get_cluster(index).inputs));
        forest.residual_clusters.retain(|index| !clusters.contains(index));
        forest.residual_clusters.sort_unstable();
        assert!(
            forest.residual_clusters.iter().all(|&index| !self.get_cluster(index).is_transient)
        );
        forest.attach_residual(memory.create_reservation())
    }

    fn attach_residual(mut self, mut reservation: Reservation) -> Result<Self> {
        self.residual = Arc::new(self.build_residual()?);
        reservation.grow(self.residual.estimate_bytes())?;
        self.reservations.push(Arc::new(reservation));
        Ok(self)
    }

    /// Counts the entries again, because the plan only estimates those of sparse messages.
    fn store_messages(&mut self, reservation: &mut Reservation) -> Result<()> {
        let (overlay, mut entry_count) = (Overlay::default(), 0.0);
        for index in self.messages.len()..self.clusters.len() {
            if self.clusters[index].is_transient {
                Arc::make_mut(&mut self.messages).push(None);
                continue;
            }
            let message = self.compute_message(index as u32, &overlay)?;
            if message.is_zero() {
                return Err(create_zero_model_error());
            }
            entry_count += message.weights.len() as f64;
            if entry_count > MAX_STORED_ENTRIES {
                return Err(create_width_error(
                    entry_count,
                    "or more stored entries",
                    MAX_STORED_ENTRIES,
                ));
            }
            reservation.grow(message.estimate_bytes())?;
            Arc::make_mut(&mut self.messages).push(Some(message));
        }
        Ok(())
    }

    fn build_residual(&self) -> Result<Model<W>> {
        let scopes =
            self.residual_clusters.iter().flat_map(|&index| &self.get_cluster(index).scope);
        let variables: Variables = scopes
            .unique()
            .map(|&variable| self.variables.get_variable(variable).clone())
            .sorted_by(|left, right| left.name.cmp(&right.name))
            .collect();
        let export_factor = |&index: &u32| {
            variables.import_table(&*self.get_message(index, &Overlay::default())?, &self.variables)
        };
        Ok(Model {
            factors: self.residual_clusters.iter().map(export_factor).collect::<Result<_>>()?,
            variables,
        })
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
            .filter(|index| !self.removed_clusters.contains(index))
    }

    pub fn get_parent(&self, index: u32) -> Option<u32> {
        self.get_cluster(index).parent.filter(|parent| !self.removed_clusters.contains(parent))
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

    pub fn count_clusters(&self) -> usize {
        self.clusters.len() - self.removed_clusters.len()
    }

    pub fn count_message_cells(&self, index: u32) -> usize {
        let scope = self.get_cluster(index).scope.iter();
        count_cells(&scope.map(|&variable| self.variables.get_axis(variable)).collect_vec())
    }

    pub fn get_message(&self, index: u32, overlay: &Overlay<W>) -> Result<Arc<Table<W>>> {
        match overlay.messages.get(&index).or(self.messages[index as usize].as_ref()) {
            Some(message) => Ok(message.clone()),
            None => self.compute_message(index, overlay),
        }
    }

    pub fn compute_message(&self, index: u32, overlay: &Overlay<W>) -> Result<Arc<Table<W>>> {
        let eliminated = self.get_cluster(index).eliminated;
        let operands = self.list_operands(index, None, overlay)?;
        contract_tables(&operands, |variable| Some(variable) != eliminated).map(Arc::new)
    }

    /// Returns the tables that cluster `index` multiplies, without that of `excluded_input`.
    pub fn list_operands(
        &self,
        index: u32,
        excluded_input: Option<u32>,
        overlay: &Overlay<W>,
    ) -> Result<Vec<Arc<Table<W>>>> {
        let inputs =
            self.get_cluster(index).inputs.iter().filter(|&&input| Some(input) != excluded_input);
        let indicator = overlay.indicators.get(&index).cloned().map(Ok);
        indicator.into_iter().chain(inputs.map(|&input| self.get_message(input, overlay))).collect()
    }
}
