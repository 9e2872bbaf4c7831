//! Counting queries over integer tables: their SQL text, and their centralized evaluation.

use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;

use itertools::Itertools;

use crate::dataset::{Row, Table};

/// Counts the rows of a join.
#[derive(Clone)]
pub struct Query {
    pub atoms: Vec<Atom>,
    /// With a group variable, the result has its value beside each count.
    pub group_variable: Option<char>,
    /// Keeps this many groups with the greatest counts.
    pub limit: Option<usize>,
}

#[derive(Clone)]
pub struct Atom {
    pub table_name: String,
    /// The variable of each column that is used. A digit selects the rows with that value.
    variables: Vec<char>,
    /// Whether the atom stands for `NOT EXISTS`. Earlier atoms must bind its variables.
    is_negated: bool,
}

type Binding = BTreeMap<char, i64>;
/// The number of joined rows for each value of the group variable, or under `None` without one.
type Counts = BTreeMap<Option<i64>, i64>;

impl Atom {
    /// Returns `None` if `row` contradicts `binding` or a digit.
    fn bind_row(&self, row: &Row, mut binding: Binding) -> Option<Binding> {
        let is_match = self.variables.iter().zip(row).all(|(&variable, &value)| {
            *binding.entry(variable).or_insert(variable.to_digit(10).map_or(value, i64::from))
                == value
        });
        is_match.then_some(binding)
    }
}

impl Query {
    /// `atoms` has the form `r:xy s:yz !t:z`.
    pub fn parse(atoms: &str, group_variable: Option<char>) -> Self {
        let parse_atom = |(name, variables): (&str, &str)| Atom {
            table_name: name.trim_start_matches('!').to_owned(),
            is_negated: name.starts_with('!'),
            variables: variables.chars().collect(),
        };
        Self {
            atoms: atoms
                .split(' ')
                .filter_map(|atom| atom.split_once(':'))
                .map(parse_atom)
                .collect(),
            group_variable,
            limit: None,
        }
    }

    pub fn to_sql(&self) -> String {
        let mut columns: BTreeMap<char, String> =
            ('0'..='9').map(|digit| (digit, digit.into())).collect();
        let (mut tables, mut conditions) = (Vec::new(), Vec::new());
        for (index, atom) in self.atoms.iter().enumerate() {
            let (table, mut condition) =
                (format!("{} t{index}", atom.table_name), "true".to_owned());
            for (position, &variable) in atom.variables.iter().enumerate() {
                let column = format!("t{index}.c{position}");
                let first_column = columns.entry(variable).or_insert(column.clone());
                condition.extend(
                    (*first_column != column).then(|| format!(" AND {column} = {first_column}")),
                );
            }
            if atom.is_negated {
                conditions.push(format!("NOT EXISTS (SELECT 1 FROM {table} WHERE {condition})"));
            } else {
                tables.push(table);
                conditions.push(condition);
            }
        }
        let body = format!("FROM {} WHERE {}", tables.join(", "), conditions.join(" AND "));
        let Some(variable) = self.group_variable else { return format!("SELECT count(*) {body}") };
        let limit = self.limit.map_or("ALL".to_owned(), |limit| limit.to_string());
        format!(
            "SELECT count(*), {} {body} GROUP BY 2 ORDER BY 1 DESC, 2 LIMIT {limit}",
            columns[&variable]
        )
    }

    pub fn evaluate(&self, tables: &BTreeMap<String, Table>) -> Vec<Vec<i64>> {
        let sort_rows = |atom: &Atom| {
            tables[&atom.table_name].values().flatten().copied().sorted_unstable().collect()
        };
        let mut evaluator = Evaluator {
            query: self,
            sorted_rows: self.atoms.iter().map(sort_rows).collect(),
            memo: HashMap::new(),
        };
        let counts = evaluator.count_extensions(0, Binding::new());
        if self.group_variable.is_none() {
            return vec![vec![counts.values().sum()]];
        }
        let rows =
            counts.iter().map(|(&group, &count)| [count].into_iter().chain(group).collect_vec());
        rows.sorted_by_key(|row| -row[0]).take(self.limit.unwrap_or(usize::MAX)).collect()
    }
}

/// Backtracking over the atoms in their order, with memoization.
struct Evaluator<'a> {
    query: &'a Query,
    sorted_rows: Vec<Rc<[Row]>>,
    memo: HashMap<(usize, Binding), Rc<Counts>>,
}

impl Evaluator<'_> {
    fn count_extensions(&mut self, index: usize, mut binding: Binding) -> Rc<Counts> {
        let remaining_atoms = &self.query.atoms[index..];
        let Some(atom) = remaining_atoms.first() else { return Rc::new([(None, 1)].into()) };
        binding.retain(|variable, _| {
            remaining_atoms.iter().any(|atom| atom.variables.contains(variable))
        });
        let rows = self.sorted_rows[index].clone();
        let rows = match binding.get(&atom.variables[0]) {
            Some(&key) => {
                &rows[rows.partition_point(|row| row[0] < key)
                    ..rows.partition_point(|row| row[0] <= key)]
            }
            None => &rows[..],
        };
        let state = (index, binding);
        if rows.is_empty() && !atom.is_negated || self.memo.contains_key(&state) {
            return self.memo.get(&state).cloned().unwrap_or_default();
        }
        let mut extensions =
            rows.iter().filter_map(|row| atom.bind_row(row, state.1.clone())).collect_vec();
        if atom.is_negated {
            extensions = extensions.is_empty().then(|| state.1.clone()).into_iter().collect();
        }
        let mut counts = Counts::new();
        for extended in extensions {
            let group =
                self.query.group_variable.and_then(|variable| extended.get(&variable).copied());
            for (later_group, count) in self.count_extensions(index + 1, extended).iter() {
                *counts.entry(group.or(*later_group)).or_default() += count;
            }
        }
        self.memo.entry(state).or_insert(Rc::new(counts)).clone()
    }
}
