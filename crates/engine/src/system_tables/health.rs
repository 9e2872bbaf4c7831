//! The system table of every node's health.

use cutwise_sql::CatalogRelation;

use super::TableBuilder;
use crate::NodeHealth;
use crate::binding::bind_context::SessionContext;

pub fn list_cluster_metrics(context: &SessionContext) -> CatalogRelation {
    context.dependencies.requested_activity.lock().includes_health |= !context.is_describing_view;
    let topology = &context.catalog.topology;
    let reports = context.activity.as_ref().map_or(&[][..], |report| &report.health);
    let find_report = |node| {
        let index = reports.binary_search_by_key(&node, |report| report.node);
        (node, index.ok().map(|index| &reports[index]))
    };
    let mut table = TableBuilder::new(topology.list_nodes().iter().map(find_report))
        .add_column("node", |&(node, _)| topology.get_name(node).to_owned())
        .add_column("is_reachable", |(_, report)| report.is_some())
        .add_column("release", |&(_, report)| Some(report?.release.clone()));
    for (name, _, get_value) in NodeHealth::COUNTS {
        table = table
            .add_column(name, |&(_, report)| Some(get_value(report?)?.min(i64::MAX as u64) as i64));
    }
    table
        .add_column("clock_offset_ms", |&(_, report)| {
            Some(report?.clock_offset?.microseconds as f64 / 1e3)
        })
        .add_column("clock_error_ms", |&(_, report)| {
            Some(report?.clock_offset?.max_error_microseconds as f64 / 1e3)
        })
        .build()
}
