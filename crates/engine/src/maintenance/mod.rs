//! Background tasks of a node that need SQL or the executor, and `VACUUM FULL`.

pub(crate) mod diverged_tables;
pub(crate) mod erasure;
pub(crate) mod model_exchange;
pub(crate) mod model_sections;
pub(crate) mod retention;
pub(crate) mod spill_space;
