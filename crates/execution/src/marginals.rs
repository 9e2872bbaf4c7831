//! Runs the `marginals` table function on one rank.

use cutwise_algebra::{KeySource, Marginals, ScanColumn};
use cutwise_collective::Communicator;
use cutwise_expression::{ColumnId, Expr};
use cutwise_types::{Batch, Error, Result};

use crate::interpreter::Interpreter;
use crate::metadata::IndexDefinition;

/// Returns the index of the model's variable names, or `None` if the model has a single home.
pub(crate) fn define_variable_index(marginals: &Marginals) -> Option<IndexDefinition> {
    let factors = &marginals.factors;
    let (ScanColumn::Stored(index), field) = factors.columns.get(1)? else { return None };
    let keys = vec![Expr::column(ColumnId(*index as u32), field.data_type.clone())];
    (factors.homes.len() > 1)
        .then(|| IndexDefinition::for_elements(KeySource { table: factors.table, keys }))
}

impl Interpreter<'_> {
    pub async fn compute_marginals(
        &self,
        _marginals: &Marginals,
        _communicator: &Communicator,
    ) -> Result<Batch> {
        Err(Error::unsupported("marginals"))
    }
}
