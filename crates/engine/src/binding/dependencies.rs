//! What a bound statement depends on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cutwise_catalog::CatalogSnapshot;
use cutwise_runtime::Reservation;
use cutwise_types::{NodeSet, TableId};
use parking_lot::Mutex;

use crate::activity::ActivityFilter;
use crate::query::readable_nodes::NodeSelection;

/// What one run of the binder has looked up. The binder fills it on another thread.
#[derive(Default)]
pub struct Dependencies {
    /// The names of the views that it has resolved.
    pub view_names: Mutex<BTreeSet<String>>,
    /// The names of the schema `public` that it has looked up.
    pub resolved_names: Mutex<BTreeSet<String>>,
    /// The nodes that each table's scans without a home have selected.
    pub empty_scans: Mutex<BTreeMap<TableId, NodeSet>>,
    /// Whether it has read a system table that lists definitions, roles or privileges.
    pub lists_catalog: AtomicBool,
    pub has_optional_barrier: AtomicBool,
    /// The activity of other nodes that the statement reads.
    pub requested_activity: Mutex<ActivityFilter>,
}

/// One binding of a statement. Each run of the binder replaces it as a whole.
pub(crate) struct Binding {
    pub catalog: Arc<CatalogSnapshot>,
    pub dependencies: Arc<Dependencies>,
    pub node_selection: Arc<NodeSelection>,
    /// The memory of the temporary and uncommitted rows in the statement's plan.
    pub inlined_row_memory: Arc<Mutex<Vec<Reservation>>>,
}

impl Binding {
    /// Returns a binding to `catalog` that has looked nothing up.
    pub fn new(catalog: Arc<CatalogSnapshot>) -> Self {
        Self {
            catalog,
            dependencies: Arc::default(),
            node_selection: Arc::default(),
            inlined_row_memory: Arc::default(),
        }
    }

    pub fn list_view_names(&self) -> Vec<String> {
        self.dependencies.view_names.lock().iter().cloned().collect()
    }

    pub fn has_views(&self) -> bool {
        !self.dependencies.view_names.lock().is_empty()
    }

    pub fn has_optional_barrier(&self) -> bool {
        self.dependencies.has_optional_barrier.load(Ordering::Relaxed)
    }

    pub fn get_requested_activity(&self) -> ActivityFilter {
        *self.dependencies.requested_activity.lock()
    }
}
