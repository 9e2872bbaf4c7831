//! Chooses the published index that serves each pair of key sources.

use std::sync::Arc;

use cutwise_algebra::{KeySource, Plan};
use cutwise_holders::{IndexSummary, Sides, WidespreadKeys};
use serde::{Deserialize, Serialize};

use crate::{Content, Entry, GuessMethod, IndexDefinition, Metadata, MetadataKey, Version};

/// One index of a query, and the epoch that the query names.
#[derive(Clone, Serialize, Deserialize)]
pub struct NamedIndex {
    pub definition: IndexDefinition,
    pub version: Version,
    /// Those that the query consults.
    pub(crate) sides: Sides,
    /// Whether the holders of NULL matter. They do not to a join.
    pub(crate) consults_null: bool,
    pub(crate) widespread_keys: WidespreadKeys,
    pub guess_method: GuessMethod,
    /// Whether exchanges use the guess before it is checked.
    pub is_speculative: bool,
}

impl NamedIndex {
    /// Whether the query may use this index for the sources of `required`.
    pub fn serves_index(&self, required: &IndexDefinition) -> bool {
        self.definition.find_sides(required).is_some_and(|sides| (sides - self.sides).is_empty())
    }
}

impl Entry {
    pub(crate) fn get_definition(&self) -> Option<&IndexDefinition> {
        if let MetadataKey::Index(definition) = &*self.metadata_key {
            Some(definition)
        } else {
            None
        }
    }

    pub(crate) fn get_index(&self) -> Option<(&IndexDefinition, &Arc<IndexSummary>)> {
        let Content::Index(summary) = &self.publication.content else { return None };
        Some((self.get_definition()?, summary))
    }
}

impl Metadata {
    /// Returns an index with all sources of `required`: the latest domain, or else `required` itself.
    pub(crate) fn find_index(&self, required: &IndexDefinition) -> Option<Entry> {
        let entries = self.entries.lock();
        let indexes = entries.values().filter_map(|entry| Some((entry.get_index()?.0, entry)));
        let indexes = indexes.filter(|(definition, _)| definition.find_sides(required).is_some());
        indexes
            .max_by_key(|(definition, _)| definition.get_generation())
            .map(|index| index.1.clone())
    }

    /// Whether an index serves the join of `source` and `target`, or that on one of their keys.
    pub(crate) fn has_index_of_any_key(&self, source: &KeySource, target: &KeySource) -> bool {
        let select_key = |source: &KeySource, index: usize| KeySource {
            table: source.table,
            keys: source.keys[index..=index].to_vec(),
        };
        (0..source.keys.len().min(target.keys.len()))
            .map(|index| {
                IndexDefinition::for_pair(&select_key(source, index), &select_key(target, index))
            })
            .chain([IndexDefinition::for_pair(source, target)])
            .any(|required| self.find_index(&required).is_some())
    }

    /// Returns the indexes that serve `plan`, or else the missing ones.
    pub fn name_indexes(&self, plan: &Plan) -> Result<Vec<NamedIndex>, Vec<MetadataKey>> {
        let (mut indexes, mut missing_indexes): (Vec<NamedIndex>, _) = (Vec::new(), Vec::new());
        for required in IndexDefinition::list_for_plan(plan) {
            let entry = self.find_index(&required);
            let Some((entry, (definition, summary))) =
                entry.as_ref().and_then(|entry| Some((entry, entry.get_index()?)))
            else {
                missing_indexes.push(MetadataKey::Index(required));
                continue;
            };
            let mut sides = definition.find_sides(&required).unwrap_or_default();
            for index in indexes.extract_if(.., |index| index.definition == *definition) {
                sides = sides | index.sides;
            }
            indexes.push(NamedIndex {
                definition: definition.clone(),
                version: entry.publication.version,
                sides,
                consults_null: consults_null_key(plan, definition),
                widespread_keys: summary.widespread_keys.select_sides(sides),
                guess_method: GuessMethod::Nearby { hop_count: entry.history.choose_hop_count() },
                is_speculative: entry.patch_counts.get(&sides).is_none_or(|&count| count < 2),
            });
        }
        if missing_indexes.is_empty() { Ok(indexes) } else { Err(missing_indexes) }
    }

    /// Returns the index that replaces the domains which overlap `sources`, or `None` if one of them
    /// has all `sources`, no further column that makes its keys widespread, and no successor.
    pub(crate) fn define_domain(&self, sources: Vec<KeySource>) -> Option<IndexDefinition> {
        let required = IndexDefinition::for_domain(sources.clone(), 0);
        let entries = self.entries.lock();
        let latest = (entries.values().filter_map(|entry| Some((entry.get_definition()?, entry))))
            .filter(|(definition, _)| definition.is_domain() && definition.shares_source(&required))
            .max_by_key(|(definition, _)| definition.get_generation());
        let generation = latest.map_or(0, |(definition, _)| definition.get_generation()) + 1;
        let is_missing = latest.is_none_or(|(definition, entry)| {
            let Some(sides) = definition.find_sides(&required) else { return true };
            let Some((_, summary)) = entry.get_index() else { return false };
            definition.iterate_sources(Sides::ALL - sides).any(|(side, _)| {
                let statistics = summary.get_statistics(side, side);
                2 * statistics.widespread_key_count > statistics.key_count
            })
        });
        is_missing.then(|| IndexDefinition::for_domain(sources, generation))
    }
}

fn consults_null_key(plan: &Plan, definition: &IndexDefinition) -> bool {
    plan.contains_operator(&|operator| {
        let required = IndexDefinition::for_operator(operator);
        !matches!(operator, Plan::Exchange(exchange) if !exchange.kind.routes_null_key())
            && required.is_some_and(|required| definition.find_sides(&required).is_some())
    })
}
