//! Generates scenarios: a topology, tables with their placements, and interleaved writes and
//! queries. Every generated query has exactly one correct answer.

mod choices;
mod exchanges;
mod expression;
mod from;
mod idioms;
mod literals;
mod query;
mod row_order;
mod schema;
mod templates;

use std::collections::BTreeSet;
use std::ops::Range;

use cutwise_topology::TopologyKind;
use cutwise_types::NodeId;
use itertools::Itertools;

use crate::ClusterShape;
use choices::Choices;
use literals::shift_compared_literals;
use query::QueryGenerator;
use schema::Table;

const QUERIES_PER_SCENARIO: usize = 200;
const BULK_ROW_COUNT: usize = 5000;
const ROW_SEPARATOR: &str = ",\n  ";

#[derive(Clone, Debug)]
pub struct Scenario {
    pub shape: ClusterShape,
    pub steps: Vec<Step>,
    /// Whether each query also runs beside others, and on its snapshot after later writes.
    pub repeats_queries: bool,
    tables: Vec<Table>,
}

#[derive(Clone, Debug)]
pub struct Step {
    pub node: NodeId,
    pub sql: String,
    /// `None` for a statement that changes the database.
    pub query: Option<QuerySource>,
}

#[derive(Clone, Debug, Default)]
pub struct QuerySource {
    pub is_ordered: bool,
    /// The `SET` statements that precede the query.
    pub settings: String,
    /// If set, the step tries further perturbation seeds until a line of its plan has each `*`-separated part.
    pub forced_operator: Option<&'static str>,
    pub seed: u64,
    /// The argument of [`shift_compared_literals`].
    literal_shift: u64,
    simplified_parts: BTreeSet<u64>,
    parts: Vec<u64>,
}

impl Step {
    /// Splits an `INSERT` into one for each row.
    pub fn split_rows(&self) -> Vec<Self> {
        let Some((prefix, rows)) = self.sql.split_once("VALUES\n  ") else {
            return vec![self.clone()];
        };
        rows.split(ROW_SEPARATOR)
            .map(|row| Self { sql: format!("{prefix}VALUES {row}"), ..self.clone() })
            .collect()
    }
}

impl Scenario {
    pub fn generate(seed: u64) -> Self {
        use TopologyKind::*;
        let choices = &mut Choices::new(seed, BTreeSet::new());
        let kind = choices.draw_item(&[Line, Ring, Grid, Tree, Clique, Mesh, TwoMeshes]);
        // The holder index treats a key with many holders differently.
        let is_wide = kind != Clique && choices.draw_boolean(5);
        let min_node_count = if is_wide {
            20
        } else if kind == TwoMeshes {
            6
        } else {
            3
        };
        let node_count = min_node_count + choices.draw_skewed_index(10);
        let mut tables = (0..3 + choices.draw_index(3))
            .map(|index| Table::generate(choices, index, node_count))
            .collect_vec();
        for _ in (0..2).filter(|_| seed.is_multiple_of(3)) {
            tables.push(Table::generate(choices, tables.len(), node_count).into_replicated());
        }
        let forces_spilling = seed.is_multiple_of(4);
        let shape = ClusterShape { kind, node_count: node_count as u16, seed, forces_spilling };
        let repeats_queries = seed % 4 == 1;
        let mut scenario =
            Self { shape, steps: Vec::new(), repeats_queries, tables: tables.clone() };
        let mut next_ids = vec![0; tables.len()];
        for (table, next_id) in tables.iter().zip(&mut next_ids) {
            scenario.add_statement(table.homes[0], table.format_definition());
            for _ in 0..choices.draw_item(&[1, 3, 5, 8, 10]) {
                scenario.add_insert(choices, table, next_id);
            }
            for &node in table.homes.iter().filter(|_| is_wide) {
                scenario.add_rows(choices, table, node, *next_id..*next_id + 1);
                *next_id += 1;
            }
            if choices.draw_boolean(40) {
                scenario.add_bulk_insert(choices, table, next_id);
            }
        }
        for _ in 0..QUERIES_PER_SCENARIO {
            let node = NodeId(choices.draw_index(node_count) as u16);
            let index = choices.draw_index(tables.len());
            match choices.draw_index(100) {
                0..8 => scenario.add_insert(choices, &tables[index], &mut next_ids[index]),
                8..14 => scenario.add_modification(choices, &tables[index]),
                14 => scenario.add_statement(node, "ANALYZE".into()),
                _ => {}
            }
            // A repeated query meets the caches and indexes of its earlier run, and newer rows.
            let is_variant =
                |step: &&Step| step.query.as_ref().is_some_and(|query| query.literal_shift > 0);
            let steps = scenario.steps.iter().filter(|step| !is_variant(step)).collect_vec();
            let earlier =
                choices.draw_item(&steps).query.as_ref().filter(|_| choices.draw_boolean(10));
            let seed = earlier.map_or(choices.draw_index(usize::MAX) as u64, |query| query.seed);
            let source =
                QuerySource { seed, settings: draw_settings(choices), ..QuerySource::default() };
            let literal_shift = 1 + seed % 3;
            let variant =
                scenario.build_query(node, QuerySource { literal_shift, ..source.clone() });
            let step = scenario.build_query(node, source);
            let variant = Some(variant).filter(|variant| variant.sql != step.sql);
            scenario.steps.extend([step].into_iter().chain(variant));
        }
        scenario
    }

    /// Returns the last step with one more part simplified, or `None` if it has no such part.
    pub fn simplify_last_query(&self, part_index: usize) -> Option<Step> {
        let step = self.steps.last()?;
        let mut source = step.query.clone()?;
        source.simplified_parts.insert(*source.parts.get(part_index)?);
        Some(self.build_query(step.node, source))
    }

    fn build_query(&self, node: NodeId, source: QuerySource) -> Step {
        let mut choices = Choices::new(source.seed, source.simplified_parts.clone());
        let (sql, is_ordered) =
            QueryGenerator::new(&self.tables, &mut choices).generate_statement();
        let mut sql = shift_compared_literals(&sql, source.literal_shift);
        let ordering = sql.rsplit("ORDER BY").next().unwrap_or_default();
        if is_ordered && (ordering.contains("LIMIT") || ordering.contains("OFFSET")) {
            sql = sql.replace(templates::SCALE_MARKER, "trim_scale");
        }
        Step { node, sql, query: Some(QuerySource { is_ordered, parts: choices.parts, ..source }) }
    }

    fn add_statement(&mut self, node: NodeId, sql: String) {
        self.steps.push(Step { node, sql, query: None });
    }

    fn add_insert(&mut self, choices: &mut Choices, table: &Table, next_id: &mut usize) {
        let node = table.homes[choices.draw_skewed_index(table.homes.len())];
        let ids = *next_id..*next_id + 1 + choices.draw_index(6);
        *next_id = ids.end;
        self.add_rows(choices, table, node, ids);
    }

    fn add_rows(&mut self, choices: &mut Choices, table: &Table, node: NodeId, ids: Range<usize>) {
        let mut rows = ids.map(|id| {
            format!(
                "({id}, {})",
                table.columns.iter().map(|column| column.draw_value(choices, node)).join(", ")
            )
        });
        self.add_statement(
            node,
            format!("INSERT INTO {} VALUES\n  {}", table.name, rows.join(ROW_SEPARATOR)),
        );
    }

    /// Inserts enough rows to make a segment, and deletes all but a few, so that joins stay small.
    fn add_bulk_insert(&mut self, choices: &mut Choices, table: &Table, next_id: &mut usize) {
        let node = table.homes[choices.draw_skewed_index(table.homes.len())];
        let mut values = table.columns.iter().zip(3..).map(|(column, count)| {
            let mut elements = (1..count)
                .map(|_| column.draw_value(choices, node))
                .enumerate()
                .map(|(index, value)| format!("WHEN {index} THEN {value}"));
            format!(
                "CASE id % {count} {} ELSE {} END",
                elements.join(" "),
                column.family.format_literal(0)
            )
        });
        let (name, first_id) = (&table.name, *next_id);
        *next_id += BULK_ROW_COUNT;
        let rows = format!(
            "SELECT id, {} FROM generate_series({first_id}, {next_id} - 1) id",
            values.join(", ")
        );
        self.add_statement(node, format!("INSERT INTO {name} {rows}"));
        let surplus =
            format!("{} AND id >= {first_id} AND id % 601 > 0", table.format_home_filter());
        self.add_statement(node, format!("DELETE FROM {name} WHERE {surplus}"));
    }

    fn add_modification(&mut self, choices: &mut Choices, table: &Table) {
        let node = table.homes[choices.draw_skewed_index(table.homes.len())];
        let command = if choices.draw_boolean(35) {
            format!("DELETE FROM {}", table.name)
        } else {
            let column = choices.draw_item(&table.columns);
            format!(
                "UPDATE {} SET {} = {}",
                table.name,
                column.name,
                column.draw_value(choices, node)
            )
        };
        let predicate = QueryGenerator::new(&self.tables, choices).generate_row_filter(table);
        // This takes no draw, so that the statements of a seed stay the same.
        let sql = match predicate.len() % 3 {
            0 => format!("{command} WHERE id % 2 = 0 AND {predicate} RETURNING id"),
            _ => format!("{command} WHERE {} AND {predicate}", table.format_home_filter()),
        };
        self.add_statement(node, sql);
    }
}

/// With tables this small, gathering is always cheapest, so most queries get random exchange costs.
fn draw_settings(choices: &mut Choices) -> String {
    const SWITCHES: [&str; 7] = [
        "decomposition_search",
        "duplex_join",
        "eager_aggregation",
        "holder_index",
        "in_network_merging",
        "lookup",
        "semijoin_reduction",
    ];
    let mut sql = "RESET ALL".to_string();
    if choices.draw_boolean(85) {
        sql += &format!("; SET cutwise.perturbation_seed = {}", choices.draw_index(1000));
    }
    if choices.draw_boolean(15) {
        sql += &format!("; SET cutwise.{} = off", choices.draw_item(&SWITCHES));
    }
    for setting in [
        "force_replanning = on",
        "force_resumption = on",
        "force_streaming = on",
        "content_cache = 'all'",
    ] {
        if choices.draw_boolean(30) {
            sql += &format!("; SET cutwise.{setting}");
        }
    }
    // This takes no draw, so that the statements of a seed stay the same.
    if sql.len().is_multiple_of(4) {
        sql += "; SET cutwise.force_export = on";
    } else if sql.len().is_multiple_of(3) {
        sql += "; SET cutwise.delegation = 'all'";
    }
    if choices.draw_boolean(30) {
        sql += &format!(
            "; SET TIME ZONE '{}'",
            choices.draw_item(&["Europe/Oslo", "America/Havana", "Asia/Kolkata"])
        );
    }
    sql
}
