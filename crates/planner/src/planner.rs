//! The components that one call of `plan_query` shares between its strategies.

use std::rc::Rc;

use cutwise_algebra::Plan;
use cutwise_expression::Field;
use cutwise_types::{DataType, NodeSet};

use crate::cost::cpu::CpuModel;
use crate::cost::network::Network;
use crate::estimation::Estimator;
use crate::names::Names;
use crate::search::SearchState;
use crate::search::policy::SearchPolicy;
use crate::{PlannerOptions, PlanningContext};

pub struct Planner<'a> {
    pub context: &'a PlanningContext<'a>,
    pub options: PlannerOptions,
    pub coordinator_nodes: Rc<NodeSet>,
    pub estimator: Estimator<'a>,
    pub network: Network<'a>,
    pub cpu: CpuModel,
    pub policy: SearchPolicy,
    pub search: SearchState,
    pub names: Names,
}

impl<'a> Planner<'a> {
    pub fn new(plan: &Plan, context: &'a PlanningContext<'a>, options: PlannerOptions) -> Self {
        Self {
            context,
            options,
            coordinator_nodes: Rc::new(NodeSet::single(context.coordinator)),
            estimator: Estimator {
                statistics: context.statistics,
                observed_sizes: context.observed_sizes,
                measured_scans: context.measured_scans,
                match_factors: context.match_factors,
            },
            network: Network::new(context.graph),
            cpu: CpuModel { memory_bytes: context.memory_bytes },
            policy: SearchPolicy::new(&options),
            search: SearchState::default(),
            names: Names::new(plan),
        }
    }

    pub fn allocate_field(&self, data_type: DataType) -> Field {
        self.names.allocate_field(data_type)
    }
}
