//! Decomposition, placement and routing of queries.
