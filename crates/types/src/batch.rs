//! Columns of equal length.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Column;

/// A batch may have rows and no columns, as the input of `count(*)` does.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    pub columns: Vec<Arc<Column>>,
    pub row_count: usize,
}
