//! Adds the names of columns to the text of a plan, which has only their ids.

use std::collections::BTreeMap;

use cutwise_algebra::{AggregateCall, AggregateFunction, Plan, RelationId, ScanColumn};
use cutwise_expression::{ColumnId, Expr};
use itertools::Itertools;

use crate::PlanningContext;

/// The qualifier and the name of each stored column, of each call's result, and of their copies.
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
                names.extend(
                    name.map(|name| (field.id, (format!("{}.", schema.name), name.to_owned()))),
                );
            }
        }
        let mut names = Self(names);
        names.name_outputs(plan, &mut BTreeMap::new());
        names
    }

    /// `relations` has the columns of the `Let` values so far.
    fn name_outputs(&mut self, plan: &Plan, relations: &mut BTreeMap<RelationId, Vec<ColumnId>>) {
        if let Plan::Let { id, value, .. } = plan {
            relations.insert(*id, value.get_column_ids());
        }
        plan.list_children().into_iter().for_each(|child| self.name_outputs(child, relations));
        let name_function = |name: String| Some((String::new(), name.to_lowercase()));
        let find_name = |id: ColumnId| self.0.get(&id).cloned();
        let name_expr = |expr: &Expr| find_name(expr.as_column()?);
        // A sum of partial counts is a count.
        let name_call = |call: &AggregateCall| {
            let partial = call.arguments.first().and_then(name_expr);
            (partial.filter(|(qualifier, name)| {
                qualifier.is_empty() && name == "count" && call.function == AggregateFunction::Sum
            }))
            .or_else(|| name_function(format!("{:?}", call.function)))
        };
        let names: Vec<_> = match plan {
            Plan::Project { columns, .. } => {
                columns.iter().map(|(_, expr)| name_expr(expr)).collect()
            }
            Plan::Aggregate(aggregate) => {
                (aggregate.group_by.iter().map(|(_, key)| name_expr(key)))
                    .chain(aggregate.calls.iter().map(|(_, call)| name_call(call)))
                    .collect()
            }
            Plan::UnionAll { inputs, .. } => {
                inputs.iter().take(1).flat_map(Plan::get_column_ids).map(find_name).collect()
            }
            Plan::Reference { id, .. } => {
                relations.get(id).into_iter().flatten().copied().map(find_name).collect()
            }
            _ => return,
        };
        for (id, name) in plan.get_column_ids().into_iter().zip(names) {
            if let Some(name) = name {
                self.0.entry(id).or_insert(name);
            }
        }
    }

    /// Turns each `#5` of `text` into `meter#5`.
    pub fn insert_names(&self, text: &str) -> String {
        self.insert_prefixes(text, |(_, column)| column.clone())
    }

    /// Turns each `#5` of `text` into `readings.meter#5`.
    pub fn insert_qualified_names(&self, text: &str) -> String {
        self.insert_prefixes(text, |(table, column)| format!("{table}{column}"))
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
