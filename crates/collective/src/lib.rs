//! Messages and collective operations between the ranks of a job.
