//! The encoded forms of tables and residuals.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_encoding::{decode_batch, encode_batch};
use cutwise_runtime::encode_message;
use cutwise_types::{Batch, Error, NodeId, Result, Value};
use dashu_base::BitTest;
use dashu_int::UBig;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::model::{IndexedTables, Model, Variable, Variables};
use crate::table::{Axes, Axis, Table, count_cells};
use crate::weight::{Weight, WideWeight};

/// The mantissa bits that an abridged weight loses. After a hundred such messages, one probability in
/// 2^33 is too close to a midpoint to be rounded.
const ABRIDGED_BIT_COUNT: u32 = 32;

/// A 128-bit hash of the content that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version([u8; 16]);

impl Version {
    pub fn from_content(content: &impl Serialize) -> Self {
        Self(xxh3_128(&encode_message(content)).to_le_bytes())
    }
}

#[derive(Serialize, Deserialize)]
pub struct WireTable {
    variables: Vec<u32>,
    sparse_states: Option<Vec<u32>>,
    max_truncation_count: u64,
    /// Whether the weights lack their suffixes. See [`encode_tables`].
    is_abridged: bool,
    /// That of the least power of two above all weights.
    max_exponent: i64,
    /// Each mantissa, and how many bits below that of the largest weight its top bit is.
    weights: Vec<(Box<[u8]>, u64)>,
}

pub type WireTables = Vec<(u32, WireTable)>;

impl WireTable {
    fn encode<W: Weight>(table: &Table<W>, may_abridge: bool) -> Self {
        let is_inexact =
            |weight: &W| weight.as_fast().is_some_and(|weight| weight.get_truncation_count() > 0);
        let is_abridged = may_abridge && table.weights.iter().any(is_inexact);
        let convert_weight = |weight: &W| match weight.as_fast().filter(|_| is_abridged) {
            Some(weight) => weight.drop_low_bits(ABRIDGED_BIT_COUNT).to_wide(),
            None => weight.to_wide(),
        };
        let weights: Vec<WideWeight> = table.weights.iter().map(convert_weight).collect();
        let nonzero_weights = weights.iter().filter(|weight| !weight.is_zero());
        let max_exponent = nonzero_weights.map(WideWeight::get_top_exponent).max().unwrap_or(0);
        let max_truncation_count =
            weights.iter().map(|weight| weight.truncation_count).max().unwrap_or(0);
        let encode_weight = |(weight, original): (&WideWeight, &W)| {
            let depth =
                if weight.is_zero() { 0 } else { max_exponent.abs_diff(weight.get_top_exponent()) };
            let mut bytes = weight.mantissa.to_le_bytes().into_vec();
            if !is_abridged {
                original.append_suffix(&mut bytes, max_truncation_count == 0);
            }
            (bytes.into(), depth)
        };
        Self {
            variables: table.axes.iter().map(|axis| axis.variable).collect(),
            sparse_states: table.sparse_states.clone(),
            max_truncation_count,
            is_abridged,
            max_exponent,
            weights: weights.iter().zip(&table.weights).map(encode_weight).collect(),
        }
    }

    fn decode<W: Weight>(self, variables: &Variables, precision: usize) -> Result<Arc<Table<W>>> {
        let decode_axis = |&index: &u32| {
            ((index as usize) < variables.list.len()).then(|| variables.get_axis(index))
        };
        let axes = self.variables.iter().map(decode_axis).collect::<Option<Axes>>();
        let axes = axes
            .filter(|axes| self.has_shape(axes))
            .ok_or_else(|| create_decoding_error("table"))?;
        let decode_weight = |(bytes, depth): &(Box<[u8]>, u64)| {
            let decode_mantissa = |bytes: &[u8]| {
                let mantissa = UBig::from_le_bytes(bytes);
                let exponent = self.max_exponent - (depth + mantissa.bit_len() as u64) as i64;
                WideWeight {
                    mantissa,
                    exponent,
                    truncation_count: self.max_truncation_count,
                    precision,
                }
            };
            match self.is_abridged {
                true => Some(W::from_wide(decode_mantissa(bytes))),
                false => W::from_suffixed(bytes, self.max_truncation_count == 0, decode_mantissa),
            }
        };
        let weights = self.weights.iter().map(decode_weight).collect::<Option<_>>();
        let weights = weights.ok_or_else(|| create_decoding_error("weight"))?;
        Ok(Arc::new(Table {
            sparse_states: self.sparse_states,
            ..Table::from_cells(axes, weights)
        }))
    }

    fn has_shape(&self, axes: &[Axis]) -> bool {
        /// Far above any exponent or count that a model can reach, and far below overflow.
        const MAX_MAGNITUDE: u64 = 1 << 56;
        const MAX_TRUNCATION_COUNT: u64 = 1 << 61;
        let has_valid_states = match &self.sparse_states {
            None => self.weights.len() == count_cells(axes),
            Some(states) => {
                states.len() == self.weights.len() * axes.len()
                    && states
                        .iter()
                        .zip(axes.iter().cycle())
                        .all(|(&state, axis)| state < axis.state_count)
            }
        };
        has_valid_states
            && self.max_truncation_count < MAX_TRUNCATION_COUNT
            && self.max_exponent.unsigned_abs() < MAX_MAGNITUDE
            && self.weights.iter().all(|&(_, depth)| depth < MAX_MAGNITUDE)
    }
}

/// If `may_abridge`, an inexact sum-product weight loses its residue and its lowest bits, which halves
/// its size. The receiver then cannot decide a rounding tie.
pub fn encode_tables<W: Weight>(tables: &IndexedTables<W>, may_abridge: bool) -> WireTables {
    tables.iter().map(|(factor, table)| (*factor, WireTable::encode(table, may_abridge))).collect()
}

/// Decodes tables that refer to the factors and variables of `model`.
pub fn decode_tables<W: Weight>(
    tables: WireTables,
    model: &Model<W>,
    precision: usize,
) -> Result<IndexedTables<W>> {
    check_factor_indexes(tables.iter().map(|(factor, _)| factor), model)?;
    tables
        .into_iter()
        .map(|(factor, table)| Ok((factor, table.decode(&model.variables, precision)?)))
        .collect()
}

pub fn check_factor_indexes<'a, W>(
    factors: impl IntoIterator<Item = &'a u32>,
    model: &Model<W>,
) -> Result<()> {
    if factors.into_iter().any(|&factor| factor as usize >= model.factors.len()) {
        return Err(create_decoding_error("factor index"));
    }
    Ok(())
}

/// Brings the parent's copy of a child's residual up to date.
#[derive(Serialize, Deserialize)]
pub enum ResidualUpdate {
    Unchanged,
    Patched {
        base: Version,
        /// `None` if they are those of `base`.
        variables: Option<Bytes>,
        factors: Vec<FactorUpdate>,
    },
    Complete {
        variables: Bytes,
        factors: Vec<WireTable>,
    },
}

#[derive(Serialize, Deserialize)]
pub enum FactorUpdate {
    /// Factors of the base.
    Kept(Range<u32>),
    New(WireTable),
}

fn list_factor_updates<W: Weight>(residual: &Model<W>, base: &Model<W>) -> Vec<FactorUpdate> {
    let renumber_factor = |(factor, index): (&Arc<Table<W>>, u32)| {
        Some((residual.variables.find_equal_axes(&factor.axes, &base.variables)?, index))
    };
    let base_indexes =
        BTreeMap::from_iter(base.factors.iter().zip(0..).filter_map(renumber_factor));
    let mut updates = Vec::new();
    for factor in &residual.factors {
        let is_equal = |&index: &u32| {
            let other = &base.factors[index as usize];
            (&other.sparse_states, &other.weights) == (&factor.sparse_states, &factor.weights)
        };
        match (base_indexes.get(&factor.axes).copied().filter(is_equal), updates.last_mut()) {
            (Some(index), Some(FactorUpdate::Kept(range))) if range.end == index => range.end += 1,
            (Some(index), _) => updates.push(FactorUpdate::Kept(index..index + 1)),
            (None, _) => updates.push(FactorUpdate::New(WireTable::encode(factor, false))),
        }
    }
    updates
}

impl ResidualUpdate {
    /// `previous` is a residual that the parent has.
    pub fn encode<W: Weight>(
        version: Version,
        residual: &Model<W>,
        previous: Option<(Version, &Model<W>)>,
    ) -> Self {
        match previous {
            Some((base, _)) if base == version => Self::Unchanged,
            Some((base, previous)) => Self::Patched {
                base,
                variables: (previous.variables.list != residual.variables.list)
                    .then(|| encode_variables(&residual.variables)),
                factors: list_factor_updates(residual, previous),
            },
            None => Self::encode_complete(residual),
        }
    }

    /// The memory that [`Self::encode_complete`] and the serialization of its result take.
    pub fn estimate_encoding_bytes<W: Weight>(residual: &Model<W>) -> usize {
        /// A boxed mantissa with its depth, and their serialized bytes.
        const ENCODED_WEIGHT_BYTES: usize = 96;
        let entry_counts = residual.factors.iter().map(|factor| factor.weights.len());
        let wide_bytes = entry_counts.clone().max().unwrap_or(0) * size_of::<WideWeight>();
        let table_bytes =
            entry_counts.map(|count| size_of::<WireTable>() + count * ENCODED_WEIGHT_BYTES);
        wide_bytes + table_bytes.sum::<usize>()
    }

    pub fn encode_complete<W: Weight>(residual: &Model<W>) -> Self {
        Self::Complete {
            variables: encode_variables(&residual.variables),
            factors: residual
                .factors
                .iter()
                .map(|factor| WireTable::encode(factor, false))
                .collect(),
        }
    }

    /// The version that the parent must have to apply this update of `version`.
    pub fn get_required_version(&self, version: Version) -> Option<Version> {
        match self {
            Self::Unchanged => Some(version),
            Self::Patched { base, .. } => Some(*base),
            Self::Complete { .. } => None,
        }
    }

    /// `base` has the required version.
    pub fn apply<W: Weight>(
        self,
        base: Option<Arc<Model<W>>>,
        precision: usize,
    ) -> Result<Arc<Model<W>>> {
        match (self, base) {
            (Self::Patched { variables, factors: updates, .. }, Some(base)) => {
                let variables = match variables {
                    Some(bytes) => decode_variables(&bytes)?,
                    None => base.variables.list.iter().cloned().collect(),
                };
                let renumber_factor = |index: u32| {
                    let factor = base.factors.get(index as usize)?;
                    let axes = variables.find_equal_axes(&factor.axes, &base.variables)?;
                    if axes == factor.axes {
                        return Some(factor.clone());
                    }
                    let sparse_states = factor.sparse_states.clone();
                    Some(Arc::new(Table {
                        sparse_states,
                        ..Table::from_cells(axes, factor.weights.clone())
                    }))
                };
                let mut factors = Vec::new();
                for update in updates {
                    match update {
                        FactorUpdate::New(factor) => {
                            factors.push(factor.decode(&variables, precision)?)
                        }
                        FactorUpdate::Kept(indexes) => {
                            for index in indexes {
                                factors.push(
                                    renumber_factor(index)
                                        .ok_or_else(|| create_decoding_error("factor index"))?,
                                );
                            }
                        }
                    }
                }
                Ok(Arc::new(Model { variables, factors }))
            }
            (Self::Complete { variables, factors }, _) => {
                let variables = decode_variables(&variables)?;
                let factors =
                    factors.into_iter().map(|factor| factor.decode(&variables, precision));
                Ok(Arc::new(Model { factors: factors.collect::<Result<_>>()?, variables }))
            }
            _ => Err(create_decoding_error("residual update")),
        }
    }
}

fn encode_variables(variables: &Variables) -> Bytes {
    let rows: Vec<[Value; 3]> = variables.list.iter().map(encode_variable).collect();
    encode_batch(&Batch::from_rows(3, &rows)).into()
}

fn decode_variables(bytes: &Bytes) -> Result<Variables> {
    let rows = decode_batch(bytes)?.to_rows();
    let variables = rows.iter().map(|row| decode_variable(row)).collect::<Option<Variables>>();
    variables.ok_or_else(|| create_decoding_error("variable"))
}

fn encode_variable(variable: &Variable) -> [Value; 3] {
    [
        Value::Text(variable.name.clone()),
        Value::Array(variable.states.iter().map(|&state| Value::Integer(state.into())).collect()),
        variable.meeting_rank.map_or(Value::Null, |rank| Value::Integer(rank.0.into())),
    ]
}

fn decode_variable(row: &[Value]) -> Option<Variable> {
    let [Value::Text(name), Value::Array(states), rank] = row else { return None };
    let states =
        states.iter().map(|state| state.as_integer()?.try_into().ok()).collect::<Option<_>>()?;
    Some(Variable {
        name: name.clone(),
        states,
        meeting_rank: rank.as_integer().map(u16::try_from).transpose().ok()?.map(NodeId),
    })
}

fn create_decoding_error(part: &str) -> Error {
    Error::corrupted(format!("a marginals message has a malformed {part}"))
}
