//! Estimates the encoded size of the rows that an exchange sends.

use crate::alternative::PlanAlternative;
use crate::estimation::Estimator;

/// The predicted size of an alternative's rows as messages.
pub struct MessageSize {
    /// The sum over the senders.
    pub sent_bytes: f64,
    pub combined_bytes: f64,
    /// See [`Transfer::known_share`].
    pub known_share: f64,
    /// The same for `sent_bytes`.
    pub known_sent_share: f64,
}

impl Estimator<'_> {
    pub fn estimate_message_size(&self, input: &PlanAlternative) -> MessageSize {
        let profile = &input.profile;
        let combined_row_count = input.count_combined_rows();
        // Clustered values are as dense on each node as they are together.
        let is_clustered = profile.columns.iter().any(|column| column.estimate.is_clustered);
        let message_count = if is_clustered { 1.0 } else { profile.node_count };
        let message_bytes = profile.estimate_bytes(profile.row_count / message_count);
        let mut combined_bytes = profile.estimate_bytes(combined_row_count).max(1.0);
        let mut sent_bytes = (message_bytes * message_count).max(combined_bytes);
        let mut known_share = (profile.known_row_count / combined_row_count).min(1.0);
        let mut known_sent_share = known_share;
        if let Some(observed) = self.find_observed_size(input).filter(|size| size.byte_count > 0) {
            let merged_bytes = observed.merged_byte_count as f64;
            let row_bytes = observed.byte_count.max(1) as f64 / observed.row_count.max(1) as f64;
            combined_bytes = (row_bytes * combined_row_count).max(merged_bytes);
            sent_bytes = (row_bytes * profile.row_count).max(combined_bytes);
            known_share = known_share.max(merged_bytes / combined_bytes);
            known_sent_share = (observed.byte_count as f64 / sent_bytes).min(1.0);
        }
        MessageSize { sent_bytes, combined_bytes, known_share, known_sent_share }
    }
}
