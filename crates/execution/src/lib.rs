//! Jobs, snapshots and the interpreter of distributed plans.
