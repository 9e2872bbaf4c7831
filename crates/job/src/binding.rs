//! The catalog entries that give a job's program its meaning.

use cutwise_catalog::CatalogSnapshot;
use cutwise_types::TableId;

/// Whether a plan over `tables` and `view_names` that was bound against `bound` has the same meaning
/// in `current`.
pub fn is_binding_valid(
    bound: &CatalogSnapshot,
    current: &CatalogSnapshot,
    tables: &[TableId],
    view_names: &[String],
) -> bool {
    bound.version == current.version
        || (tables
            .iter()
            .all(|&table| bound.get_table_by_id(table) == current.get_table_by_id(table))
            && view_names.iter().all(|name| bound.views.get(name) == current.views.get(name))
            && bound.list_started_nodes() == current.list_started_nodes())
}
