//! Stores on in-memory links and disks, under a paused clock.

mod bulk;
mod cluster;
mod data_loss;
mod full_disks;
mod key_indexes;
mod lost_rows;
mod membership;
mod pins;
mod recovery;
mod rewrites;
mod writes;
