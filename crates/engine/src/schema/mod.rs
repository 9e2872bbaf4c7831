//! DDL: how it changes the catalog, excludes other statements, and commits.

pub(crate) mod added_keys;
pub(crate) mod ddl;
pub(crate) mod foreign_keys;
pub(crate) mod genesis;
pub(crate) mod implicit_relations;
pub(crate) mod redefinitions;
pub(crate) mod renames;
pub(crate) mod schema_commit;
pub(crate) mod uninformed_nodes;
