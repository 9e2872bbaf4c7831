//! Chooses the published index that serves each pair of key sources.

use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::{KeySource, Plan};
use cutwise_holders::{IndexSummary, Sides, WidespreadKeys};
use cutwise_topology::Tree;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Content, Entry, IndexDefinition, Metadata, MetadataKey, Version};

/// For this long after a pending key proved shared, ranks search one hop for holders, and after that
/// missed too often, two hops.
const SEARCH_PERIOD: Duration = Duration::from_secs(30);
/// The weight of the latest search in the share of misses.
const MISS_WEIGHT: f32 = 1.0 / 16.0;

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
    /// How far ranks search for the holders of their pending keys. Each hop takes two rounds.
    pub(crate) search_hop_count: usize,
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
    /// A miss costs about a round trip over `tree`, and a second hop one over a link.
    pub(crate) fn record_search(&mut self, has_missed: bool, tree: &Tree) {
        self.miss_share += MISS_WEIGHT * (f32::from(has_missed) - self.miss_share);
        if has_missed && self.miss_share * tree.compute_height() as f32 > 1.0 {
            self.last_widening_time = Some(Instant::now());
        }
    }

    fn choose_search_hop_count(&self) -> usize {
        let times = [self.last_sharing_time, self.last_widening_time].into_iter();
        times.take_while(|time| time.is_some_and(|time| time.elapsed() < SEARCH_PERIOD)).count()
    }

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
consults_null: plan.contains_operator(&|operator| {
    let required = IndexDefinition::for_operator(operator);
    !matches!(operator, Plan::Exchange(exchange) if !exchange.kind.routes_null_key())
    && required.is_some_and(|required| definition.find_sides(&required).is_some())
}),
                widespread_keys: summary.widespread_keys.select_sides(sides),
                search_hop_count: entry.choose_search_hop_count(),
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
