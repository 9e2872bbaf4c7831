//! A vector of values of one type.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Value;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Column {
    pub data: ColumnData,
    /// `true` marks a NULL row, whose slot in `data` is arbitrary but in bounds. `None` means that
    /// no row is NULL.
    pub nulls: Option<Vec<bool>>,
}

/// A column of any type may use `Generic`; the other variants are fast representations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ColumnData {
    Boolean(Vec<bool>),
    /// See [`Value::Integer`].
    Integer(Vec<i64>),
    Float(Vec<f64>),
    /// Numerics that share one scale and fit 64 bits.
    Decimal {
        scale: u16,
        mantissas: Vec<i64>,
    },
    /// `dictionary` may be unsorted, and may have duplicate or unused entries.
    Text {
        dictionary: Arc<Vec<Arc<str>>>,
        codes: Vec<u32>,
    },
    Generic(Vec<Value>),
}
