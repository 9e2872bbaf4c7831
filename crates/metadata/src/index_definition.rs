//! Which keys a holder index covers, and how a rank reads them.

use std::sync::Arc;

use cutwise_algebra::{ExchangeKind, KeySource, Marginals, Plan, ScanColumn};
use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_holders::{KeySet, Side, Sides};
use cutwise_operators::LocalContext;
use cutwise_runtime::encode_message;
use cutwise_segment::TableSnapshot;
use cutwise_types::{DataType, Result, TableId};
use serde::{Deserialize, Serialize};

use crate::key_reader::read_codes;
use crate::{MetadataId, MetadataKey};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexDefinition {
    /// In a canonical order.
    sources: Vec<KeySource>,
    /// Whether the keys are the elements of the source's only expression, an array.
    has_element_keys: bool,
    /// Zero unless the index is a domain. A domain replaces those of lower generations that share a
    /// source with it.
    generation: u32,
}

impl IndexDefinition {
    pub fn for_pair(source: &KeySource, target: &KeySource) -> Self {
        Self::for_domain(vec![source.clone(), target.clone()], 0)
    }

    pub(crate) fn for_domain(mut sources: Vec<KeySource>, generation: u32) -> Self {
        for key in sources.iter_mut().flat_map(|source| &mut source.keys) {
            *key = remove_casts(key).clone();
        }
        sources.sort_by_cached_key(encode_message);
        sources.dedup();
        Self { sources, has_element_keys: false, generation }
    }

    /// Returns the index of the model's variable names, or `None` if the model has a single home.
    pub fn for_marginals(marginals: &Marginals) -> Option<Self> {
        let factors = marginals.get_scan()?;
        let (ScanColumn::Stored(column), _) = factors.columns.get(1)? else { return None };
        (factors.homes.len() > 1).then(|| Self::for_variables(factors.table, *column))
    }

    pub(crate) fn for_variables(table: TableId, column: usize) -> Self {
        let keys = vec![Expr::column(ColumnId(column as u32), DataType::Text.to_array())];
        Self { sources: vec![KeySource { table, keys }], has_element_keys: true, generation: 0 }
    }

    /// Returns the index that the root operator of `plan` consults.
    pub fn for_operator(plan: &Plan) -> Option<Self> {
        match plan {
            Plan::Marginals(marginals) => Self::for_marginals(marginals),
            Plan::Exchange(exchange) => match &exchange.kind {
                ExchangeKind::ToHolders { source, target, .. } => {
                    Some(Self::for_pair(source, target))
                }
                ExchangeKind::ToOwner { source, .. } => Some(Self::for_pair(source, source)),
                _ => None,
            },
            _ => None,
        }
    }

    /// Returns the distinct indexes that `plan` consults, in the same order on every node.
    pub fn list_for_plan(plan: &Plan) -> Vec<Self> {
        let mut definitions = Vec::new();
        plan.visit_operators(&mut |operator| {
            let definition =
                Self::for_operator(operator).filter(|definition| !definitions.contains(definition));
            definitions.extend(definition);
        });
        definitions
    }

    pub fn compute_id(&self) -> MetadataId {
        MetadataKey::Index(self.clone()).compute_id()
    }

    pub fn find_side(&self, source: &KeySource) -> Option<Side> {
        let is_equal = |other: &KeySource| {
            other.table == source.table
                && other.keys.iter().eq(source.keys.iter().map(remove_casts))
        };
        self.sources.iter().position(is_equal).map(Side)
    }

    /// Returns `None` unless this index has every source of `other`.
    pub(crate) fn find_sides(&self, other: &Self) -> Option<Sides> {
        let add_side = |sides: Sides, source| Some(sides | self.find_side(source)?.into());
        let sides = other.sources.iter().try_fold(Sides::default(), add_side);
        sides.filter(|_| self.has_element_keys == other.has_element_keys)
    }

    pub(crate) fn shares_source(&self, other: &Self) -> bool {
        other.sources.iter().any(|source| self.find_side(source).is_some())
    }

    pub(crate) fn is_domain(&self) -> bool {
        self.generation > 0
    }

    pub(crate) fn get_generation(&self) -> u32 {
        self.generation
    }

    /// Whether `other` is no longer needed once this index is built.
    pub(crate) fn replaces_index(&self, other: &Self) -> bool {
        self.generation > other.generation
            && if other.is_domain() {
                self.shares_source(other)
            } else {
                self.find_sides(other).is_some()
            }
    }

    pub(crate) fn iterate_sources(&self, sides: Sides) -> impl Iterator<Item = (Side, &KeySource)> {
        (0..).map(Side).zip(&self.sources).filter(move |(side, _)| sides.contains(*side))
    }

    pub fn list_tables(&self) -> Vec<TableId> {
        let mut tables: Vec<TableId> = self.sources.iter().map(|source| source.table).collect();
        tables.dedup();
        tables
    }

    /// Returns the snapshot of each of `sides` whose table is in `context`.
    pub(crate) fn list_snapshots(
        &self,
        context: &LocalContext,
        sides: Sides,
    ) -> Vec<(Side, Arc<TableSnapshot>)> {
        self.iterate_sources(sides)
            .filter_map(|(side, source)| Some((side, context.tables.get(&source.table)?.clone())))
            .collect()
    }

    /// Returns the keys of `sides` in `context`. A side may be incomplete if it has more than `max_count`.
    pub(crate) fn read_sides(
        &self,
        context: &LocalContext,
        sides: Sides,
        max_count: usize,
    ) -> Result<KeySet> {
        let mut snapshots = self.list_snapshots(context, sides).into_iter();
        snapshots.try_fold(KeySet::default(), |keys, (side, snapshot)| {
            Ok(keys.union(&self.read_keys(context, side, &snapshot, max_count)?))
        })
    }

    /// The result may be incomplete if it has more than `max_count` keys.
    pub(crate) fn read_keys(
        &self,
        context: &LocalContext,
        side: Side,
        rows: &TableSnapshot,
        max_count: usize,
    ) -> Result<KeySet> {
        let source = &self.sources[side.0];
        let codes = read_codes(context, source, self.has_element_keys, rows, max_count)?;
        Ok(KeySet::from_codes(side, codes))
    }
}

/// Removes the outer casts that change no value, and so no key code.
fn remove_casts(key: &Expr) -> &Expr {
    let Expr::Call { function: Function::Cast, arguments, data_type } = key else { return key };
    let argument_type = arguments[0].get_type();
    let keeps_values = (data_type.is_integer() && argument_type.is_integer())
        || (*data_type == DataType::Text && argument_type.is_text());
    if keeps_values { remove_casts(&arguments[0]) } else { key }
}
