//! Prints a plan with one operator a line and its children indented.

use std::fmt::{Display, Formatter, Result};

use cutwise_expression::{ColumnId, Field};
use cutwise_types::NodeSet;
use itertools::Itertools;

use crate::{
    AggregateCall, Combine, ExchangeKind, Join, JoinKey, JoinKind, Plan, Scan, ScanColumn, SortKey,
    WindowCall, WindowFunction,
};

impl Display for Plan {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        write_subtree(self, 0, formatter)
    }
}

fn write_subtree(plan: &Plan, depth: usize, formatter: &mut Formatter<'_>) -> Result {
    writeln!(formatter, "{}{}", "  ".repeat(depth), plan.describe_operator())?;
    plan.list_children().iter().try_for_each(|child| write_subtree(child, depth + 1, formatter))
}

impl Plan {
    /// Describes this operator in one line, without its children.
    pub fn describe_operator(&self) -> String {
        match self {
            Self::Scan(scan) => format!("Scan {scan}"),
            Self::Values { fields, rows } => {
                format!("Values {} rows={}", format_fields(fields), rows.len())
            }
            Self::Filter { predicate, .. } => format!("Filter {predicate}"),
            Self::Project { columns, .. } => format!("Project {}", format_columns(columns)),
            Self::Join(join) => join.to_string(),
            Self::Aggregate(aggregate) => format!(
                "Aggregate by={} {}",
                format_columns(&aggregate.group_by),
                format_columns(&aggregate.calls)
            ),
            Self::Window(window) => format!(
                "Window partition={} order={}{} {}",
                format_list(&window.partition_by),
                format_list(&window.order_by),
                format_option(
                    "ties",
                    &(!window.tie_breakers.is_empty()).then(|| format_list(&window.tie_breakers))
                ),
                format_columns(&window.calls)
            ),
            Self::Sort { keys, offset, limit, .. } => format!(
                "Sort {}{}{}",
                format_list(keys),
                format_option("offset", &Some(offset).filter(|&&offset| offset > 0)),
                format_option("limit", limit)
            ),
            Self::UnionAll { fields, .. } => format!("UnionAll {}", format_fields(fields)),
            Self::Unnest { arrays, .. } => format!("Unnest {}", format_columns(arrays)),
            Self::Let { id, .. } => format!("Let r{}", id.0),
            Self::Reference { id, fields } => {
                format!("Reference r{} {}", id.0, format_fields(fields))
            }
            Self::Recursive(recursive) => format!(
                "Recursive r{} {} distinct={}",
                recursive.id.0,
                format_fields(&recursive.fields),
                recursive.is_distinct
            ),
            Self::Marginals(marginals) => {
                let name =
                    if marginals.is_max_product { "MostProbableStates" } else { "Marginals" };
                marginals.get_scan().map_or(name.into(), |scan| format!("{name} {scan}"))
            }
            Self::NodeIndex(id) => format!("NodeIndex [#{}]", id.0),
            Self::At { nodes, .. } => format!("At {}", format_nodes(nodes)),
            Self::Exchange(exchange) => {
                format!("Exchange {} senders={}", exchange.kind, format_nodes(&exchange.senders))
            }
            Self::Lookup(lookup) => format!(
                "Lookup {} = {} in {} route={}",
                format_list(&lookup.keys),
                format_list(&lookup.scan_keys),
                lookup.scan,
                lookup.route
            ),
        }
    }
}

fn format_list(items: impl IntoIterator<Item = impl Display>) -> String {
    format!("[{}]", items.into_iter().format(", "))
}

fn format_option(label: &str, item: &Option<impl Display>) -> String {
    item.as_ref().map(|item| format!(" {label}={item}")).unwrap_or_default()
}

fn format_fields(fields: &[Field]) -> String {
    format_list(fields.iter().map(|field| format!("#{}", field.id.0)))
}

fn format_columns(columns: &[(ColumnId, impl Display)]) -> String {
    format_list(columns.iter().map(|(id, definition)| {
        let (name, definition) = (format!("#{}", id.0), definition.to_string());
        if name == definition { name } else { format!("{name}={definition}") }
    }))
}

fn format_nodes(nodes: &NodeSet) -> String {
    if nodes.len() <= 8 { format!("{nodes:?}") } else { format!("{{{} nodes}}", nodes.len()) }
}

impl Display for Scan {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let columns = format_list(self.columns.iter().map(|(column, field)| match column {
            ScanColumn::Stored(index) => format!("#{}=c{index}", field.id.0),
            _ => format!("#{}={column:?}", field.id.0),
        }));
        write!(formatter, "t{} {columns} homes={}", self.table.0, format_nodes(&self.homes))
    }
}

impl Display for Join {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let residual = format_option("residual", &self.residual);
        let kind = match self.kind {
            JoinKind::Mark(id) => format!("Mark({id})"),
            kind => format!("{kind:?}"),
        };
        write!(formatter, "Join {kind} {}{residual}", format_list(&self.keys))
    }
}

impl Display for JoinKey {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let operator = if self.nulls_equal { "IS NOT DISTINCT FROM" } else { "=" };
        write!(formatter, "{} {operator} {}", self.left, self.right)
    }
}

impl Display for SortKey {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let suffix = match (self.is_descending, self.nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, true) => " DESC",
            (true, false) => " DESC NULLS LAST",
        };
        write!(formatter, "{}{suffix}", self.expr)
    }
}

impl Display for AggregateCall {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let order = (!self.order_by.is_empty()).then(|| format_list(&self.order_by));
        write!(
            formatter,
            "{:?}({}{}{}{}{})",
            self.function,
            if self.is_distinct { "DISTINCT " } else { "" },
            self.arguments.iter().format(", "),
            format_option("order", &order),
            format_option("filter", &self.filter),
            format_option("multiplicity", &self.multiplicity)
        )
    }
}

impl Display for WindowCall {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        match &self.function {
            WindowFunction::Aggregate(call) => call.fmt(formatter),
            function => write!(formatter, "{function:?}({})", self.arguments.iter().format(", ")),
        }
    }
}

impl Display for Combine {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        match self {
            Self::Concatenate => formatter.write_str("concatenate"),
            Self::Merge { key_count, functions } => {
                write!(formatter, "merge keys={key_count} {functions:?}")
            }
            Self::Top { keys, limit } => write!(formatter, "top {limit} {}", format_list(keys)),
        }
    }
}

impl Display for ExchangeKind {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        match self {
            Self::Reduce { route, combine, is_streamed } => {
                let mode = if *is_streamed { " streamed" } else { "" };
                write!(formatter, "Reduce route={route}{mode} {combine}")
            }
            Self::Broadcast { route, is_streamed } => {
                let mode = if *is_streamed { " streamed" } else { "" };
                write!(formatter, "Broadcast route={route}{mode}")
            }
            Self::ToHolders { keys, target, sender_offset, .. } => {
                let mode = if sender_offset.is_some() { " others" } else { "" };
                write!(formatter, "ToHolders{mode} {} of t{}", format_list(keys), target.table.0)
            }
            Self::ToOwner { keys, combine, .. } => {
                write!(formatter, "ToOwner {} {combine}", format_list(keys))
            }
            Self::ToNode { receiver } => write!(formatter, "ToNode {receiver}"),
            Self::Shuffle(crate::Shuffle { keys, ranges, partitions, combine, .. }) => {
                write!(formatter, "Shuffle {}", format_list(keys))?;
                if ranges.width > 1 {
                    write!(formatter, " in ranges of {}", ranges.width)?;
                }
                write!(formatter, " {combine} to {}", format_nodes(&partitions.receivers))
            }
        }
    }
}
