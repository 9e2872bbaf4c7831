//! Which keys a holder index covers, and how a rank reads them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cutwise_algebra::{ExchangeKind, KeySource, Marginals, Plan, Scan, ScanColumn};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_holders::{KeyCode, KeySet, Side, compute_codes};
use cutwise_operators::{LocalContext, execute_local};
use cutwise_runtime::encode_message;
use cutwise_types::{DataType, NodeSet, Result, TableId};
use serde::{Deserialize, Serialize};

/// Above the index of every stored column.
const FIRST_DERIVED_COLUMN: u32 = 1 << 20;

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
        let (ScanColumn::Stored(index), field) = factors.columns.get(1)? else { return None };
        let keys = vec![Expr::column(ColumnId(*index as u32), field.data_type.clone())];
        (factors.homes.len() > 1).then(|| Self {
            sources: vec![KeySource { table: factors.table, keys }],
            has_element_keys: true,
        })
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
        [0, 1].map(|side| {
            let snapshot =
                self.sources.get(side).and_then(|source| context.tables.get(&source.table));
            snapshot.map_or(0, |snapshot| snapshot.next_row_id())
        })
    }

    pub fn read_all_keys(&self, context: &LocalContext) -> Result<KeySet> {
        self.read_keys(context, [0, 0]..[u64::MAX; 2])
    }

    /// Returns the keys of the live pinned rows whose ids are in `rows`.
    pub(crate) fn read_keys(
        &self,
        context: &LocalContext,
        rows: Range<Watermarks>,
    ) -> Result<KeySet> {
        let sides = self.sources.iter().zip(0..2).map(|(source, side)| {
            self.read_codes(context, source, rows.start[side]..rows.end[side])
        });
        Ok(KeySet::from_sides(sides.collect::<Result<_>>()?))
    }

    fn read_codes(
        &self,
        context: &LocalContext,
        source: &KeySource,
        rows: Range<u64>,
    ) -> Result<Vec<KeyCode>> {
        let Some(snapshot) = context.tables.get(&source.table).filter(|_| !rows.is_empty()) else {
            return Ok(Vec::new());
        };
        let mut context = context.clone();
        context.tables.insert(source.table, Arc::new(snapshot.select_row_range(rows)));

        let mut fields = BTreeMap::new();
        for key in &source.keys {
            key.visit(&mut |expr| {
                if let Expr::Column(field) = expr {
                    fields.insert(field.id, field.clone());
                }
            });
        }
        let columns =
            fields.into_values().map(|field| (ScanColumn::Stored(field.id.0 as usize), field));
        let homes = NodeSet::single(context.rank);
        let mut plan = Plan::Scan(Scan { table: source.table, columns: columns.collect(), homes });
        let mut keys = source.keys.clone();
        if let ([array], true) = (keys.as_mut_slice(), self.has_element_keys)
            && let DataType::Array(element_type) = array.get_type().clone()
        {
            let id = ColumnId(FIRST_DERIVED_COLUMN);
            let array =
                std::mem::replace(array, Expr::Column(Field { id, data_type: *element_type }));
            plan =
                Plan::Unnest { input: Box::new(plan), arrays: vec![(id, array)], ordinality: None };
        }
        let plan = plan
            .aggregate((FIRST_DERIVED_COLUMN + 1..).map(ColumnId).zip(keys).collect(), Vec::new());
        Ok(compute_codes(&execute_local(&plan, &context)?.batch))
    }
}
