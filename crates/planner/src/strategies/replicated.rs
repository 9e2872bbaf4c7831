//! Computes rows from replicated tables on the nodes that need them, in place of an exchange.
//!
//! The logical plan scans such a table on the coordinator alone, so each row counts once wherever
//! this strategy does not apply.

use std::rc::Rc;

use cutwise_algebra::{Combine, Plan, ScanColumn, has_distinguishable_equal_values};
use cutwise_types::{NodeSet, TableId};

use crate::alternative::PlanAlternative;
use crate::planner::Planner;

impl Planner<'_> {
    pub fn is_replicated(&self, table: TableId) -> bool {
        (self.context.get_schema)(table).is_some_and(|schema| schema.is_replicated())
    }

    /// Returns all rows of `input` on each of `receivers`, if those can compute them by themselves.
    pub fn copy_replicated_rows(
        &self,
        input: &PlanAlternative,
        receivers: &Rc<NodeSet>,
    ) -> Option<Rc<PlanAlternative>> {
        let is_copyable = self.options.replicated_copies
            && input.nodes.len() == 1
            && self.count_replicated_scans(input)? > 0;
        is_copyable.then(|| {
            let get_latency =
                |nodes| self.network.get_span(self.context.coordinator, nodes).latency_seconds;
            copy_alternative(input, receivers, get_latency(receivers) - get_latency(&input.nodes))
        })
    }

    /// Returns `None` unless every node would get identical rows from `input`.
    fn count_replicated_scans(&self, input: &PlanAlternative) -> Option<usize> {
        let is_deterministic = match &input.operator {
            Plan::Scan(scan) => {
                let names_node = scan.columns.iter().any(|column| column.0 == ScanColumn::HomeName);
                return (self.is_replicated(scan.table) && !names_node).then_some(1);
            }
            Plan::Values { .. } => return Some(0),
            Plan::Filter { .. }
            | Plan::Project { .. }
            | Plan::Unnest { .. }
            | Plan::Join(_)
            | Plan::UnionAll { .. } => true,
            // A group has the key, the minimum or the maximum of any of its equal rows.
            Plan::Aggregate(aggregate) => {
                let keys = aggregate.group_by.iter().map(|(_, key)| key.get_type());
                let calls = aggregate.calls.iter().map(|(_, call)| call);
                let choices = calls.clone().filter(|call| call.function.is_idempotent());
                let mut types = keys.chain(choices.map(|call| &call.data_type));
                !aggregate.is_optional
                    && calls.clone().all(|call| call.is_mergeable())
                    && !types.any(has_distinguishable_equal_values)
            }
            _ => false,
        };
        let count_scans = |child: &Rc<PlanAlternative>| {
            (child.nodes == input.nodes).then(|| self.count_replicated_scans(child))?
        };
        is_deterministic.then(|| input.inputs.iter().map(count_scans).sum())?
    }
}

fn copy_alternative(
    input: &PlanAlternative,
    receivers: &Rc<NodeSet>,
    added_latency_seconds: f64,
) -> Rc<PlanAlternative> {
    let mut copy = input.clone();
    if let Plan::Scan(scan) = &mut copy.operator {
        scan.homes = NodeSet::clone(receivers);
    }
    for child in &mut copy.inputs {
        *child = copy_alternative(child, receivers, added_latency_seconds);
    }
    copy.nodes = receivers.clone();
    copy.cost.latency_seconds += added_latency_seconds;
    match receivers.len() {
        1 => copy.profile.redistribute(1.0),
        _ => {
            copy.profile.clear_placement();
            copy.combine = Combine::Concatenate;
        }
    }
    Rc::new(copy)
}
