//! Lets a scan output functions of long texts instead of those texts.
//!
//! Building a text costs an allocation, which is more than most functions of it cost.

use cutwise_expression::{ColumnId, Expr, Function, TextFunction, evaluate_text_chain};
use cutwise_segment::{Segment, TextBlock};
use cutwise_types::{Column, Result};
use std::sync::Arc;

/// Chain `i` of a scan is the column with this id plus `i`.
const FIRST_CHAIN_COLUMN: u32 = 1 << 28;

/// Each chain with its stored column.
#[derive(Clone, Default)]
pub(super) struct TextChains(Vec<(Expr, ColumnId)>);

impl TextChains {
    /// Replaces the chains of `expr` whose column has long texts in one of `segments`.
    pub fn extract_chains(&mut self, expr: &mut Expr, is_conditional: bool, segments: &[&Segment]) {
        expr.replace_text_chains(is_conditional, &mut |chain, source| {
            segments.iter().any(|segment| segment.has_long_texts(source.0 as usize)).then(|| {
                let index =
                    self.0.iter().position(|(other, _)| other == chain).unwrap_or_else(|| {
                        self.0.push((chain.clone(), source));
                        self.0.len() - 1
                    });
                Expr::column(ColumnId(FIRST_CHAIN_COLUMN + index as u32), chain.get_type().clone())
            })
        });
    }

    /// Returns the chain that is the column `id`, and its stored column.
    pub fn get_chain(&self, id: ColumnId) -> Option<&(Expr, ColumnId)> {
        self.0.get(id.0.checked_sub(FIRST_CHAIN_COLUMN)? as usize)
    }
}

/// Returns `None` if `chain` must be evaluated on the values of `rows`.
pub(super) fn evaluate_on_block(
    chain: &Expr,
    block: &TextBlock,
    rows: &[u32],
) -> Result<Option<Arc<Column>>> {
    use TextFunction::{Length, OctetLength};
    if let Some((Function::Text(function @ (Length | OctetLength)), [Expr::Column(_)])) =
        chain.as_call()
        && let Some(lengths) = block.measure_rows(rows, function == Length)
    {
        return Ok(Some(Arc::new(lengths)));
    }
    let texts = block.concatenate_rows(rows)?;
    Ok(texts.and_then(|texts| evaluate_text_chain(chain, texts.text, texts.ends, texts.nulls)))
}
