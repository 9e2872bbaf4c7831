//! Exact marginals by variable elimination in the network.
