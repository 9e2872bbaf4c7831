//! Prints a plan.

use crate::Plan;

impl std::fmt::Display for Plan {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.describe_operator())
    }
}

impl Plan {
    /// Describes this operator in one line.
    pub fn describe_operator(&self) -> String {
        format!("{self:?}")
    }
}
