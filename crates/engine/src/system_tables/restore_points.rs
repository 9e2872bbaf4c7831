//! `cutwise.restore_points`, which asks every reachable node what it stores.

use cutwise_sql::CatalogRelation;
use cutwise_types::NodeSet;

use super::{TableBuilder, Timestamp};
use crate::binding::bind_context::SessionContext;

pub fn list_restore_points(context: &SessionContext) -> CatalogRelation {
    let catalog = &context.catalog;
    context.dependencies.requested_activity.lock().includes_restore_points |=
        !context.is_describing_view && !catalog.restore_points.is_empty();
    let list_names = |nodes: NodeSet| {
        Vec::from_iter(nodes.iter().map(|node| catalog.topology.get_name(node).to_owned()))
    };
    let mut items = Vec::from_iter(catalog.restore_points.iter().map(|(name, restore_point)| {
        let activity = context.activity.as_ref();
        let report =
            activity.map(|report| report.restore_points.get_report(restore_point.contents.id));
        (name, restore_point, report.unwrap_or_default())
    }));
    items.sort_by_key(|(_, restore_point, _)| restore_point.creation_version);
    TableBuilder::new(items)
        .add_column("name", |(name, ..)| String::clone(name))
        .add_column("created_at", |(_, restore_point, _)| Timestamp(restore_point.creation_time))
        .add_column("expires_at", |(_, restore_point, _)| Timestamp(restore_point.expiry_time))
        .add_column("disk_bytes", |(.., report)| report.byte_count as i64)
        .add_column("largest_node", |(.., report)| {
            report.largest_share.map(|(_, node)| catalog.topology.get_name(node).to_owned())
        })
        .add_column("largest_node_bytes", |(.., report)| {
            report.largest_share.map(|(byte_count, _)| byte_count as i64)
        })
        .add_column("incomplete_nodes", |(_, restore_point, report)| {
            list_names(restore_point.contents.homes.difference(&report.stored_homes))
        })
        .add_column("single_copy_nodes", |(.., report)| {
            list_names(report.stored_homes.difference(&report.redundant_homes))
        })
        .build()
}
