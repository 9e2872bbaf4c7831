//! A *chain* applies functions with otherwise constant arguments to one column of texts. It can read
//! the texts from one buffer, so a scan evaluates it before it builds any value.

use std::sync::Arc;

use cutwise_types::Column;

use crate::resources::MemoryScope;
use crate::scalar::Call;
use crate::text_buffer::TextBuffer;
use crate::vector::{Datum, Intermediate, evaluate_call};
use crate::{ColumnId, Expr, Function};

impl Expr {
    /// Returns the column of this chain, if it is one.
    pub fn find_text_chain_source(&self) -> Option<ColumnId> {
        let (function, arguments) =
            self.as_call().filter(|(function, _)| !is_conditional(*function))?;
        let mut variables = arguments.iter().filter(|argument| argument.as_literal().is_none());
        match (variables.next()?, variables.next()) {
            (source, None) if source.get_type().is_text() && function != Function::InList => {
                source.as_column().or_else(|| source.find_text_chain_source())
            }
            _ => None,
        }
    }

    /// Replaces each maximal chain by the result of `replace`, if that has one. A chain that can fail
    /// stays if it `is_conditional_chain`, which means that only some rows may evaluate it.
    pub fn replace_text_chains(
        &mut self,
        is_conditional_chain: bool,
        replace: &mut impl FnMut(&Self, ColumnId) -> Option<Self>,
    ) {
        let source = self.find_text_chain_source();
        let source =
            source.filter(|_| !is_conditional_chain || !self.can_fail() && !self.can_hit_limit());
        if let Some(replacement) = source.and_then(|source| replace(self, source)) {
            *self = replacement;
        } else if let Self::Call { function, arguments, .. } = self {
            for (index, argument) in arguments.iter_mut().enumerate() {
                argument.replace_text_chains(
                    is_conditional_chain || index > 0 && is_conditional(*function),
                    replace,
                );
            }
        }
    }
}

fn is_conditional(function: Function) -> bool {
    matches!(function, Function::And | Function::Or | Function::Case | Function::Coalesce)
}

/// Row `i` of the column is `text[ends[i - 1]..ends[i]]`. Returns `None` after an error, which
/// [`crate::evaluate`] may avoid by dividing the rows.
pub fn evaluate_text_chain(
    chain: &Expr,
    text: String,
    ends: Vec<usize>,
    nulls: Option<Vec<bool>>,
) -> Option<Arc<Column>> {
    let (row_count, _scope) = (ends.len(), MemoryScope::open());
    let result = apply_chain(chain, &mut Some(TextBuffer { text, ends, nulls }), row_count)?;
    Some(result.into_datum().into_column(row_count))
}

fn apply_chain(
    expr: &Expr,
    texts: &mut Option<TextBuffer>,
    row_count: usize,
) -> Option<Intermediate> {
    match expr {
        Expr::Literal { value, .. } => Some(Intermediate::Datum(Datum::Scalar(value.clone()))),
        Expr::Column(_) => texts.take().map(Intermediate::Texts),
        Expr::Call { function, arguments, data_type } => {
            let inputs = arguments.iter().map(|argument| apply_chain(argument, texts, row_count));
            evaluate_call(
                &Call::new(*function, arguments, data_type),
                inputs.collect::<Option<_>>()?,
                row_count,
            )
            .ok()
        }
    }
}
