//! The PostgreSQL protocol and HTTP front ends.
