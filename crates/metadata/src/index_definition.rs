//! Which keys a holder index covers, and how a rank reads them.

use std::sync::Arc;

use cutwise_algebra::{ExchangeKind, KeySource, Marginals, Plan, ScanColumn};
use cutwise_expression::{ColumnId, Expr};
use cutwise_holders::{KeySet, Side};
use cutwise_operators::LocalContext;
use cutwise_runtime::encode_message;
use cutwise_segment::TableSnapshot;
use cutwise_types::{DataType, Result, TableId};
use serde::{Deserialize, Serialize};

use crate::coverage::Coverage;
use crate::key_reader::read_codes;

/// A row id for each side.
pub(crate) type Watermarks = [u64; 2];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexDefinition {
    /// One or two, in a canonical order.
    sources: Vec<KeySource>,
    /// Whether the keys are the elements of the source's only expression, an array.
    has_element_keys: bool,
}

impl IndexDefinition {
    pub fn for_pair(source: &KeySource, target: &KeySource) -> Self {
        let mut sources = vec![source.clone(), target.clone()];
        sources.sort_by_cached_key(encode_message);
        sources.dedup();
        Self { sources, has_element_keys: false }
    }

    /// Returns the index of the model's variable names, or `None` if the model has a single home.
    pub fn for_marginals(marginals: &Marginals) -> Option<Self> {
        let factors = &marginals.factors;
        let (ScanColumn::Stored(column), _) = factors.columns.get(1)? else { return None };
        (factors.homes.len() > 1).then(|| Self::for_variables(factors.table, *column))
    }

    pub(crate) fn for_variables(table: TableId, column: usize) -> Self {
        let keys = vec![Expr::column(ColumnId(column as u32), DataType::Text.to_array())];
        Self { sources: vec![KeySource { table, keys }], has_element_keys: true }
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

    pub fn get_side(&self, source: &KeySource) -> Side {
        if self.sources.first() == Some(source) { Side::First } else { Side::Second }
    }

    pub fn list_tables(&self) -> Vec<TableId> {
        let mut tables: Vec<TableId> = self.sources.iter().map(|source| source.table).collect();
        tables.dedup();
        tables
    }

    /// Returns row ids above those of all pinned rows.
    pub(crate) fn get_watermarks(&self, context: &LocalContext) -> Watermarks {
        self.map_sides(context, TableSnapshot::next_row_id)
    }

    /// Returns the coverage of all pinned segments.
    pub(crate) fn compute_coverage(&self, context: &LocalContext) -> Arc<[Coverage; 2]> {
        Arc::new(self.map_sides(context, Coverage::from_snapshot))
    }

    pub fn read_all_keys(&self, context: &LocalContext) -> Result<KeySet> {
        self.read_keys(context, |_, snapshot| snapshot.clone(), usize::MAX)
    }

    /// Returns the keys of the rows that `select_rows` returns for each side's pinned snapshot. The
    /// result may be incomplete if it has more than `max_count` keys.
    pub(crate) fn read_keys(
        &self,
        context: &LocalContext,
        mut select_rows: impl FnMut(usize, &TableSnapshot) -> TableSnapshot,
        max_count: usize,
    ) -> Result<KeySet> {
        let sides = self.sources.iter().zip(0..2).map(|(source, side)| {
            let Some(snapshot) = context.tables.get(&source.table) else { return Ok(Vec::new()) };
            let rows = select_rows(side, snapshot);
            read_codes(context, source, self.has_element_keys, &rows, max_count)
        });
        Ok(KeySet::from_sides(sides.collect::<Result<_>>()?))
    }

    fn map_sides<T: Default>(
        &self,
        context: &LocalContext,
        describe: impl Fn(&TableSnapshot) -> T,
    ) -> [T; 2] {
        [0, 1].map(|side| {
            let snapshot =
                self.sources.get(side).and_then(|source| context.tables.get(&source.table));
            snapshot.map(|snapshot| describe(snapshot)).unwrap_or_default()
        })
    }
}
