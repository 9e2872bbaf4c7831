//! Chooses the queries of a run, and tracks which shapes and texts the cluster has seen.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use regex::Regex;
use serde::Serialize;

use super::Settings;
use crate::bundle::Query;

static LITERAL_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?:'[^']*')+|\b[0-9]+(?:\.[0-9]+)?\b").expect("the pattern is valid")
});

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Novelty {
    FirstTimeShape,
    NewLiterals,
    ExactRepeat,
}

pub(super) struct SelectedQuery {
    pub query: Arc<Query>,
    pub shape: String,
    pub novelty: Novelty,
    /// The scheduled time since the start of the run. `None` means after the previous query.
    pub offset: Option<Duration>,
}

struct Entry {
    query: Arc<Query>,
    shape: String,
    use_count: usize,
}

pub(super) struct QuerySelector {
    entries: Vec<Entry>,
    seen_shapes: HashSet<String>,
    seen_texts: HashSet<String>,
}

impl QuerySelector {
    pub fn new(queries: Vec<Query>, settings: &Settings) -> Result<Self> {
        // Without a "shape" field, a shape is named after the first query with the same template.
        let mut names_by_template = HashMap::default();
        let create_entry = |query: Query| {
            let template = LITERAL_PATTERN.replace_all(&query.sql, "?").into_owned();
            let default_name =
                names_by_template.entry(template).or_insert_with(|| format_id(&query));
            let shape = query.shape.as_ref().unwrap_or(default_name).clone();
            Entry { query: Arc::new(query), shape, use_count: 0 }
        };
        let entries = queries.into_iter().map(create_entry).collect_vec();
        let mut selector =
            Self { entries, seen_shapes: HashSet::default(), seen_texts: HashSet::default() };
        selector
            .take_indexes((0..selector.entries.len().min(settings.skipped_query_count)).collect());

        let names = &settings.query_names;
        for name in names {
            let is_known = selector.entries.iter().any(|entry| entry.has_name(name));
            ensure!(is_known, "no query has the id, class or shape {name:?}");
        }
        selector
            .entries
            .retain(|entry| names.is_empty() || names.iter().any(|name| entry.has_name(name)));
        Ok(selector)
    }

    /// Takes the least used queries that must be answered, in the order of the file.
    pub fn take_next(&mut self, count: usize) -> Vec<SelectedQuery> {
        self.take_indexes(self.list_by_use().into_iter().cycle().take(count).collect())
    }

    pub fn take_each_shape(&mut self) -> Vec<SelectedQuery> {
        let indexes = self.list_by_use().into_iter().unique_by(|&index| &self.entries[index].shape);
        self.take_indexes(indexes.collect())
    }

    pub fn take_all(&mut self) -> Vec<SelectedQuery> {
        self.take_indexes((0..self.entries.len()).collect())
    }

    pub fn take_refusable(&mut self) -> Vec<SelectedQuery> {
        self.take_indexes(self.entries.iter().positions(|entry| entry.query.refusal_ok).collect())
    }

    fn list_by_use(&self) -> Vec<usize> {
        let indexes = self.entries.iter().positions(|entry| !entry.query.refusal_ok);
        indexes.sorted_by_key(|&index| self.entries[index].use_count).collect()
    }

    fn take_indexes(&mut self, indexes: Vec<usize>) -> Vec<SelectedQuery> {
        let take = |index: usize| {
            let Entry { query, shape, use_count } = &mut self.entries[index];
            *use_count += 1;
            let novelty = match (
                self.seen_shapes.insert(shape.clone()),
                self.seen_texts.insert(query.sql.clone()),
            ) {
                (_, false) => Novelty::ExactRepeat,
                (true, true) => Novelty::FirstTimeShape,
                (false, true) => Novelty::NewLiterals,
            };
            SelectedQuery { query: query.clone(), shape: shape.clone(), novelty, offset: None }
        };
        indexes.into_iter().map(take).collect()
    }
}

impl Entry {
    fn has_name(&self, name: &str) -> bool {
        self.shape == name || self.query.class == name || format_id(&self.query) == name
    }
}

fn format_id(query: &Query) -> String {
    query.id.as_str().map_or_else(|| query.id.to_string(), str::to_owned)
}

#[cfg(test)]
mod tests {
    use super::Novelty::*;
    use super::*;

    fn list_novelties(skipped_query_count: usize, count: usize) -> Vec<Novelty> {
        let texts =
            ["SELECT 1, 'a' FROM t1", "SELECT 2.5, 'it''s' FROM t1", "SELECT 1, 'a' FROM t2"];
        let queries =
            texts.map(|sql| Query { id: sql.into(), sql: sql.into(), ..Query::default() });
        let settings = Settings { skipped_query_count, ..Settings::default() };
        let mut selector = QuerySelector::new(queries.into(), &settings).unwrap();
        selector.take_next(count).iter().map(|selected| selected.novelty).collect()
    }

    #[test]
    fn queries_that_differ_only_in_literals_share_a_shape() {
        assert_eq!(
            list_novelties(0, 4),
            [FirstTimeShape, NewLiterals, FirstTimeShape, ExactRepeat]
        );
    }

    #[test]
    fn skipped_queries_count_as_seen() {
        assert_eq!(list_novelties(1, 3), [NewLiterals, FirstTimeShape, ExactRepeat]);
    }
}
