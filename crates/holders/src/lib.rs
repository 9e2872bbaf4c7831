//! The index of which nodes hold each join value.
