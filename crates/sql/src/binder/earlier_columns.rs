//! Gives the views of earlier releases the columns that the system tables had then.

use cutwise_types::ViewEnvironment;

use super::Binder;
use super::scope::Scope;

/// The views of this catalog format have neither a mark nor the column counts of system tables.
const UNMARKED_FORMAT: usize = 3;

/// A catalog format, a relation of `cutwise` or `pg_catalog` that has changed since, and its columns.
const EARLIER_COLUMNS: &[(usize, &str, &str)] = &[
    (
        1,
        "nodes",
        "node address is_reachable is_readable hop_count replica_candidates is_voter is_retired",
    ),
    (
        1,
        "queries",
        "id started_at is_running duration_ms row_count rounds predicted_rounds attempt_count \
         sqlstate error query",
    ),
    (
        1,
        "constraints",
        "table_name constraint_name column_names definition oid table_oid referenced_oid",
    ),
    (1, "roles", "role_name is_read_only"),
    (1, "types", "data_type short_name oid array_oid"),
    (
        1,
        "pg_roles",
        "rolname rolsuper rolinherit rolcreaterole rolcreatedb rolcanlogin rolconnlimit \
         rolvaliduntil rolreplication rolbypassrls",
    ),
    (
        1,
        "pg_class",
        "oid relname relnamespace relowner relkind reloptions relhasindex relhastriggers \
         relpersistence relreplident relam relchecks reloftype reltablespace reltoastrelid \
         relhasrules relrowsecurity relforcerowsecurity relispartition",
    ),
    (
        1,
        "pg_attribute",
        "attrelid attname attnum atttypid atttypmod attlen attnotnull atthasdef attisdropped \
         attcollation attidentity attgenerated attstorage attcompression attstattarget",
    ),
    (1, "pg_constraint", "oid conname conrelid contype confrelid connamespace conparentid"),
    (
        1,
        "pg_type",
        "oid typname typelem typarray typnamespace typtype typdelim typnotnull typbasetype \
         typtypmod typcollation typrelid typdefault",
    ),
    (1, "pg_inherits", "inhrelid inhparent inhseqno"),
    (
        2,
        "nodes",
        "node address is_reachable is_readable hop_count replica_candidates is_voter is_retired \
         is_sealed is_lost is_disk_writable",
    ),
    (
        2,
        "queries",
        "id started_at is_running duration_ms row_count rounds predicted_rounds attempt_count \
         sqlstate error query role_name",
    ),
    (2, "types", "data_type short_name oid array_oid type_length"),
    (
        2,
        "pg_class",
        "oid relname relkind reloptions relnamespace relowner relhasindex relhastriggers \
         relpersistence relreplident relam relchecks reloftype reltype reltablespace \
         reltoastrelid relhasrules relrowsecurity relforcerowsecurity relispartition relpartbound \
         relacl",
    ),
    (
        2,
        "pg_attribute",
        "attrelid attname attnum atttypid atttypmod attlen attnotnull atthasdef attisdropped \
         attcollation attidentity attgenerated attstorage attcompression attstattarget attacl",
    ),
    (
        2,
        "pg_constraint",
        "oid conname conrelid contype confrelid connamespace conparentid conindid conkey confkey \
         condeferrable condeferred",
    ),
    (
        2,
        "pg_type",
        "oid typname typelem typarray typlen typnamespace typtype typdelim typnotnull typbasetype \
         typtypmod typcollation typrelid typdefault",
    ),
    (
        UNMARKED_FORMAT,
        "nodes",
        "node address is_reachable is_readable hop_count replica_candidates is_voter is_retired \
         is_sealed is_lost is_disk_writable may_lack_writes diverged_tables",
    ),
];

impl Binder<'_> {
    /// `scope` has the current columns of the system relation `name`.
    pub(super) fn restore_earlier_columns(&self, name: &str, scope: &mut Scope) {
        let counts = &self.visible_column_counts;
        if !self.is_in_view || counts.contains_key(&ViewEnvironment::format_system_key(name)) {
            return;
        }
        let format = counts.get(ViewEnvironment::FORMAT_KEY).copied().unwrap_or(UNMARKED_FORMAT);
        if let Some((.., names)) =
            EARLIER_COLUMNS.iter().find(|entry| (entry.0, entry.1) == (format, name))
        {
            let find_column =
                |name| scope.columns.iter().find(|column| &*column.name == name).cloned();
            scope.columns = names.split(' ').filter_map(find_column).collect();
        }
    }
}
