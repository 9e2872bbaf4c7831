//! DML, a transaction's write set, and its commit.

pub(crate) mod commit;
pub(crate) mod distributed_commit;
pub(crate) mod dml;
pub mod pauses;
pub mod refills;
pub(crate) mod repeated_inserts;
pub(crate) mod table_locks;
pub(crate) mod upsert;
pub(crate) mod write_set;
