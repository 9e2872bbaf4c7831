//! Marks the views of earlier releases, whose system tables had other columns.

use cutwise_types::ViewEnvironment;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::View;
use crate::file::get_decoded_version;

/// The system tables of format 3 have today's columns, and later views record their counts.
const LAST_MARKED_FORMAT: u8 = 2;

impl View {
    /// A node that skipped a release gives a view another mark, so no fingerprint may include that.
    pub(crate) fn without_format_mark(&self) -> Self {
        let mut view = self.clone();
        if let Some(environment) = &mut view.environment {
            environment.column_counts.remove(ViewEnvironment::FORMAT_KEY);
        }
        view
    }

    fn may_read_system_table(&self) -> bool {
        let text = self.query_sql.to_ascii_lowercase().replace("cutwise_node", "");
        text.contains("cutwise") || text.contains("pg_")
    }
}

impl Serialize for View {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for View {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (mut view, format) = (Self::deserialize(deserializer)?, get_decoded_version());
        if format <= LAST_MARKED_FORMAT
            && view.may_read_system_table()
            && let Some(environment) = &mut view.environment
        {
            environment.column_counts.insert(ViewEnvironment::FORMAT_KEY.into(), format.into());
        }
        Ok(view)
    }
}
