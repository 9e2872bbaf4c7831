//! Reads a factor model in the BIF or the UAI format as the rows of a model table.

mod bif;
mod tokens;
mod uai;

use std::path::Path;

use cutwise_types::{Batch, ColumnSchema, DataType, Error, Result, SqlState, Value};

use self::tokens::Tokens;
use crate::file::{BATCH_ROW_COUNT, FormatReader, create_read_error};

/// The last variable varies fastest in `weights`.
struct DenseFactor {
    /// The name and the number of states of each variable.
    variables: Vec<(String, usize)>,
    weights: Vec<f64>,
}

pub struct ModelReader {
    column_indexes: Vec<usize>,
    factors: Vec<DenseFactor>,
    next_index: usize,
}

impl ModelReader {
    /// Returns `None` unless the extension of `path` is that of a model.
    pub fn open(path: &Path, columns: &[ColumnSchema]) -> Result<Option<Self>> {
        let parse_factors = match path.extension().unwrap_or_default().to_ascii_lowercase().to_str()
        {
            Some("bif") => bif::parse_factors,
            Some("uai") => uai::parse_factors,
            _ => return Ok(None),
        };
        let find_column = |(name, data_type): (&str, DataType)| {
            let index = columns
                .iter()
                .position(|column| column.name == name && column.data_type == data_type);
            index.ok_or_else(|| {
                let message = format!(
                    "a table for a factor model needs the column \"{name}\" of type {data_type}"
                );
                Error::new(SqlState::UNDEFINED_COLUMN, message)
            })
        };
        let model_columns = [
            ("factor_id", DataType::BigInt),
            ("variables", DataType::Text.to_array()),
            ("states", DataType::Integer.to_array()),
            ("weight", DataType::Double),
        ];
        let column_indexes = model_columns.into_iter().map(find_column).collect::<Result<_>>()?;
        let text = std::fs::read_to_string(path).map_err(create_read_error)?;
        Ok(Some(Self {
            column_indexes,
            factors: parse_factors(&mut Tokens::new(&text))?,
            next_index: 0,
        }))
    }
}

impl FormatReader for ModelReader {
    fn get_column_indexes(&self) -> &[usize] {
        &self.column_indexes
    }

    fn read_batch(&mut self) -> Result<Option<Batch>> {
        let mut rows = Vec::new();
        while rows.len() < BATCH_ROW_COUNT
            && let Some(factor) = self.factors.get(self.next_index)
        {
            self.next_index += 1;
            rows.extend(factor.list_rows(self.next_index as i64));
        }
        Ok((!rows.is_empty()).then(|| Batch::from_rows(4, &rows)))
    }

    fn get_progress(&self) -> f64 {
        self.next_index as f64 / self.factors.len().max(1) as f64
    }
}

impl DenseFactor {
    /// Zero weights get no row, except that every factor has at least one.
    fn list_rows(&self, factor_id: i64) -> impl Iterator<Item = [Value; 4]> {
        let names =
            Value::Array(self.variables.iter().map(|(name, _)| name.as_str().into()).collect());
        let is_zero = self.weights.iter().all(|&weight| weight == 0.0);
        let entries = self.weights.iter().enumerate();
        let entries =
            entries.filter(move |&(index, &weight)| weight > 0.0 || (is_zero && index == 0));
        entries.map(move |(index, &weight)| {
            let mut stride = self.weights.len();
            let states = self.variables.iter().map(|(_, state_count)| {
                stride /= state_count;
                Value::Integer((index / stride % state_count) as i64)
            });
            [
                Value::Integer(factor_id),
                names.clone(),
                Value::Array(states.collect()),
                Value::Float(weight),
            ]
        })
    }
}

/// Returns the number of joint states, or `usize::MAX` on overflow.
fn count_joint_states(variables: &[(String, usize)]) -> usize {
    variables.iter().fold(1, |count, (_, state_count)| count.saturating_mul(*state_count))
}
