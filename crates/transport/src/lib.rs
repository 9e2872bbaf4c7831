//! Authenticated, shaped links and hop-by-hop forwarding.
