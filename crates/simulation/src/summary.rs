//! What the clients of one or more passing seeds observed.

use cutwise_types::hash_text;
use serde::{Deserialize, Serialize};

use crate::clients::History;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    fault_count: usize,
    write_count: usize,
    acknowledged_write_count: usize,
    query_count: usize,
    answered_query_count: usize,
    /// A hash of every statement, result and time.
    fingerprint: u64,
}

impl Summary {
    pub fn from_history(history: &History, fault_count: usize) -> Self {
        let History { writes, queries, .. } = history;
        Self {
            fault_count,
            write_count: writes.len(),
            acknowledged_write_count: writes
                .iter()
                .filter_map(|write| write.get_acknowledgement_time())
                .count(),
            query_count: queries.len(),
            answered_query_count: queries.iter().filter(|query| query.result.is_ok()).count(),
            fingerprint: hash_text(&format!("{history:?}")),
        }
    }

    pub fn add_summary(&mut self, other: &Self) {
        self.fault_count += other.fault_count;
        self.write_count += other.write_count;
        self.acknowledged_write_count += other.acknowledged_write_count;
        self.query_count += other.query_count;
        self.answered_query_count += other.answered_query_count;
        self.fingerprint ^= other.fingerprint;
    }
}
