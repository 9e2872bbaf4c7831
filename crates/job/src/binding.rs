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
        || (are_definitions_current(bound, current, tables, view_names)
            && bound.list_started_nodes() == current.list_started_nodes())
}

/// Whether `tables` and `view_names` have their definitions of `bound` in `current`. A name that
/// was locked since may already have another meaning on other nodes.
pub fn are_definitions_current(
    bound: &CatalogSnapshot,
    current: &CatalogSnapshot,
    tables: &[TableId],
    view_names: &[String],
) -> bool {
    let is_unlocked = |name: &String| {
        current.prepared_transactions.iter().all(|(id, prepared)| {
            !prepared.locks_name(name, None) || bound.prepared_transactions.contains_key(id)
        })
    };
    let is_table_valid = |&id: &TableId| {
        let table = bound.get_table_by_id(id);
        table == current.get_table_by_id(id) && table.is_none_or(|table| is_unlocked(&table.name))
    };
    let is_view_valid =
        |name: &String| bound.views.get(name) == current.views.get(name) && is_unlocked(name);
    bound.version == current.version
        || (tables.iter().all(is_table_valid) && view_names.iter().all(is_view_valid))
}
