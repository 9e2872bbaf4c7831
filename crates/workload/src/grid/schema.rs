//! The schema, and the homes of its tables.

use cutwise_types::{NodeId, NodeSet};

use super::Layout;

/// `{table}` stands for the home of a pinned table.
const SCHEMA_TEMPLATE: &str = include_str!("schema.sql");

fn list_table_names() -> impl Iterator<Item = &'static str> {
    SCHEMA_TEMPLATE
        .lines()
        .filter_map(|line| line.strip_prefix("CREATE TABLE ")?.strip_suffix(" ("))
}

impl Layout {
    /// Returns `None` for a table with a fragment on every node.
    fn find_home(&self, table_name: &str) -> Option<NodeId> {
        match table_name {
            "regions" | "substations" => Some(self.head_office),
            "tariffs" | "invoices" => Some(self.billing_home),
            "meter_registry" => Some(self.registry_home),
            "work_orders" => Some(self.maintenance_home),
            _ => None,
        }
    }

    pub fn format_schema(&self) -> String {
        let homes = list_table_names().filter_map(|name| Some((name, self.find_home(name)?)));
        homes.fold(SCHEMA_TEMPLATE.into(), |schema: String, (name, home)| {
            schema.replace(&format!("{{{name}}}"), self.topology.get_name(home))
        })
    }

    /// Returns the homes of the tables that `sql` names.
    pub fn list_required_nodes(&self, sql: &str) -> NodeSet {
        let words: Vec<_> = sql.split([' ', '\'', ')']).collect();
        let names = list_table_names().filter(|name| words.contains(name));
        let homes: Option<NodeSet> = names.map(|name| self.find_home(name)).collect();
        homes.unwrap_or_else(|| self.topology.list_nodes())
    }
}
