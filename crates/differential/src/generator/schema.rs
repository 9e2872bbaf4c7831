//! Tables and their skewed values.
//!
//! Every value of [`Family::Numeric`] has scale 2, so equal values print alike. Every float is a
//! small multiple of a power of two, so PostgreSQL's sums are exact in any order.

use cutwise_types::NodeId;
use itertools::Itertools;

use super::choices::Choices;
use crate::database::format_node_name;

/// A family of types whose members can replace each other in an expression.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    Integer,
    Text,
    Numeric,
    Float,
    Boolean,
    Date,
    Timestamp,
    Array,
    /// `'1 month'`, `'30 days'` and `'720 hours'`.
    Interval,
    /// `1`, `1.0` and `1.00`.
    MixedScale,
    /// `0` and `-0`.
    SignedZero,
}

impl Family {
    /// The families with values that compare equal but that expressions distinguish. SQL does not
    /// define which of them represents a group, so no expression reads one from a group key, an
    /// aggregate or a subquery.
    pub const DISTINGUISHABLE: [Self; 3] = [Self::Interval, Self::MixedScale, Self::SignedZero];

    pub fn draw(choices: &mut Choices) -> Self {
        use Family::*;
        choices.draw_item(&[
            Integer, Integer, Integer, Text, Text, Numeric, Numeric, Float, Boolean, Date,
            Timestamp, Array,
        ])
    }

    pub fn list_types(self) -> &'static [&'static str] {
        match self {
            Self::Integer => &["integer", "bigint", "smallint"],
            Self::Text => &["text", "varchar(20)"],
            Self::Numeric => &["numeric(12,2)"],
            Self::Float => &["double precision"],
            Self::Boolean => &["boolean"],
            Self::Date => &["date"],
            Self::Timestamp => &["timestamp", "timestamptz"],
            Self::Array => &["integer[]"],
            Self::Interval => &["interval"],
            Self::MixedScale => &["numeric"],
            Self::SignedZero => &["double precision", "real"],
        }
    }

    /// Returns the literal for value number `index`.
    pub fn format_literal(self, index: usize) -> String {
        const WORDS: [&str; 8] = ["a", "b", "", "ab", "B", "north", "a_b", "é"];
        let number = if index % 7 == 5 { -(index as f64) } else { index as f64 };
        let (month, day) = (1 + index / 5 % 12, 1 + index * 9 % 28);
        match self {
            Self::Integer if number < 0.0 => format!("({number})"),
            Self::Integer => number.to_string(),
            Self::Text => format!(
                "'{}'::text",
                WORDS.get(index).map_or(format!("m{index}"), |word| word.to_string())
            ),
            Self::Numeric => format!("({:.2})", number / 2.0),
            Self::Float => format!("({})::float8", number / 4.0),
            Self::Boolean => index.is_multiple_of(2).to_string(),
            Self::Date if index == 9 => "DATE '-infinity'".into(),
            Self::Timestamp if index == 9 => "TIMESTAMP 'infinity'".into(),
            Self::Date => format!("DATE '2024-{month}-{day}'"),
            Self::Timestamp => format!("TIMESTAMP '2024-{month}-{day} {}:00'", index % 3 * 11),
            Self::Array => format!(
                "'{{{}}}'::integer[]",
                (0..index % 4).map(|offset| (index + offset) % 5).join(",")
            ),
            Self::Interval => {
                let (factor, unit) = [(1, "months"), (30, "days"), (720, "hours")][index % 3];
                format!("INTERVAL '{} {unit}'", factor * (1 + index / 3))
            }
            Self::MixedScale => format!("{:.*}::numeric", index % 3, (1 + index / 3) as f64),
            Self::SignedZero => format!("'{}{}'::float8", ["", "-"][index % 2], index / 4),
        }
    }
}

#[derive(Clone, Debug)]
pub struct TableColumn {
    pub name: String,
    pub family: Family,
    type_name: &'static str,
    /// Zero for a `NOT NULL` column.
    null_percent: usize,
    value_count: usize,
    /// Whether most values occur on only one node.
    is_local: bool,
}

impl TableColumn {
    fn generate(choices: &mut Choices, name: String, family: Family) -> Self {
        Self {
            name,
            family,
            type_name: choices.draw_item(family.list_types()),
            null_percent: choices.draw_item(&[0, 5, 10, 40]),
            value_count: choices.draw_item(&[3, 6, 12, 12, 40]),
            is_local: choices.draw_boolean(35),
        }
    }

    pub fn draw_value(&self, choices: &mut Choices, node: NodeId) -> String {
        if choices.draw_boolean(self.null_percent) {
            return "NULL".into();
        }
        let is_private = self.is_local && choices.draw_boolean(80);
        self.family.format_literal(if is_private {
            3 * node.index() + choices.draw_index(3)
        } else {
            choices.draw_skewed_index(self.value_count)
        })
    }
}

#[derive(Clone, Debug)]
pub struct Table {
    pub name: String,
    /// The columns after `id`, which is unique in the whole table.
    pub columns: Vec<TableColumn>,
    pub homes: Vec<NodeId>,
    is_pinned: bool,
    is_replicated: bool,
    has_primary_key: bool,
}

impl Table {
    pub fn generate(choices: &mut Choices, index: usize, node_count: usize) -> Self {
        let mut families = vec![Family::Integer, Family::Integer, Family::Text];
        families.extend((0..1 + choices.draw_index(4)).map(|_| Family::draw(choices)));
        families.extend(Family::DISTINGUISHABLE.into_iter().filter(|_| choices.draw_boolean(40)));
        let columns = families
            .into_iter()
            .zip('a'..)
            .map(|(family, name)| TableColumn::generate(choices, name.into(), family));
        let columns = columns.collect();
        let mut homes = (0..node_count as u16).map(NodeId).collect_vec();
        homes.sort_by_cached_key(|_| choices.draw_index(1000));
        homes.truncate(choices.draw_item(&[node_count, node_count, node_count, 1, 1, 2, 3]));
        let is_pinned = homes.len() < node_count;
        Self {
            name: format!("t{index}"),
            columns,
            homes,
            is_pinned,
            is_replicated: false,
            has_primary_key: choices.draw_boolean(50),
        }
    }

    /// Its `homes` are the nodes that write it.
    pub fn into_replicated(self) -> Self {
        Self { is_pinned: false, is_replicated: true, ..self }
    }

    /// A replicated table has no `cutwise_node`, so its first text column stands in.
    pub fn get_home_column(&self) -> &str {
        if self.is_replicated { &self.columns[2].name } else { "cutwise_node" }
    }

    /// Returns the conjunct that confines a write to the connected node.
    pub fn format_home_filter(&self) -> &str {
        if self.is_replicated { "true" } else { "cutwise_node = current_node()" }
    }

    pub fn format_definition(&self) -> String {
        let columns = self.columns.iter().format_with(", ", |column, write| {
            let constraint = if column.null_percent == 0 { " NOT NULL" } else { "" };
            write(&format_args!("{} {}{constraint}", column.name, column.type_name))
        });
        let key = if self.has_primary_key { " PRIMARY KEY" } else { "" };
        let mut sql = format!("CREATE TABLE {} (id integer{key}, {columns})", self.name);
        if self.is_replicated {
            sql += " WITH (distribution = 'replicated')";
        } else if self.is_pinned {
            sql += &format!(
                " WITH (nodes = '{}')",
                self.homes.iter().copied().map(format_node_name).join(",")
            );
        }
        sql
    }
}
