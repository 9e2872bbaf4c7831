//! The replicated catalog of tables, roles and membership.
