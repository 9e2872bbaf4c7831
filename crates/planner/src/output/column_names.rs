//! Adds the names of stored columns to the text of a plan, which has only their ids.

use std::collections::BTreeMap;

use cutwise_algebra::{Plan, ScanColumn};
use cutwise_expression::ColumnId;
use itertools::Itertools;

use crate::PlanningContext;

/// The table's and the column's name for each scanned column.
#[derive(Clone, Debug)]
pub struct ColumnNames(BTreeMap<ColumnId, (String, String)>);

impl ColumnNames {
    pub(crate) fn new(plan: &Plan, context: &PlanningContext) -> Self {
        let mut names = BTreeMap::new();
        for scan in plan.list_scans() {
            let Some(schema) = (context.get_schema)(scan.table) else { continue };
            for (column, field) in &scan.columns {
                let name = match *column {
                    ScanColumn::Stored(index) => {
                        schema.columns.get(index).map(|column| &*column.name)
                    }
                    ScanColumn::HomeName => Some("cutwise_node"),
                    ScanColumn::RowId => Some("row id"),
                };
                names.extend(name.map(|name| (field.id, (schema.name.clone(), name.to_owned()))));
            }
        }
        Self(names)
    }

    /// Turns each `#5` of `text` into `meter#5`.
    pub fn insert_names(&self, text: &str) -> String {
        self.insert_prefixes(text, |(_, column)| column.clone())
    }

    /// Turns each `#5` of `text` into `readings.meter#5`.
    pub fn insert_qualified_names(&self, text: &str) -> String {
        self.insert_prefixes(text, |(table, column)| format!("{table}.{column}"))
    }

    fn insert_prefixes(
        &self,
        text: &str,
        format_prefix: fn(&(String, String)) -> String,
    ) -> String {
        let prefix_id = |suffix: &str| {
            let digits = suffix.split(|character: char| !character.is_ascii_digit()).next();
            let names = digits.and_then(|digits| self.0.get(&ColumnId(digits.parse().ok()?)));
            format!("{}#{suffix}", names.map(format_prefix).unwrap_or_default())
        };
        // Every second part is the inside of a literal.
        let rewrite_part = |(index, part): (usize, &str)| match part.split_once('#') {
            Some((start, rest)) if index.is_multiple_of(2) => {
                format!("{start}{}", rest.split('#').map(prefix_id).format(""))
            }
            _ => part.to_owned(),
        };
        text.split('\'').enumerate().map(rewrite_part).join("'")
    }
}
