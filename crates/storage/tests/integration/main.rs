//! Stores on in-memory links and disks, under a paused clock.

mod bulk;
mod cluster;
mod membership;
mod pins;
mod recovery;
mod writes;
