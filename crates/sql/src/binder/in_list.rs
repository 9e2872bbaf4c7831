//! `value IN (item, ...)` for a scalar value.
//!
//! As in PostgreSQL, only two or more items that read no column of the query get a common type.
//! The operator `=` is then resolved for each item's type.

use cutwise_expression::{Coercion, Expr, Function, Operand, find_common_type, resolve_signature};
use cutwise_types::{DataType, Result};
use itertools::Itertools;
use sqlparser::ast;

use super::Binder;
use crate::predicate::ColumnSet;

impl Binder<'_> {
    pub(super) fn bind_scalar_in_list(
        &mut self,
        value_syntax: &ast::Expr,
        list: &[ast::Expr],
    ) -> Result<Expr> {
        let mut items =
            self.bind_operands(&[value_syntax].into_iter().chain(list).collect_vec())?;
        self.convert_compared_names("in", &mut items)?;
        let value = items.remove(0);
        self.unify_constant_items(&value, list, &mut items)?;
        // The items that are compared as one type form one test.
        let mut groups: Vec<(DataType, Vec<Expr>)> = Vec::new();
        let runs = list.iter().zip(items).chunk_by(|(_, item)| item.get_type().cloned());
        for (item_type, run) in &runs {
            let signature = resolve_signature("=", &[value.get_type(), item_type.as_ref()])?;
            let compared_type =
                &find_common_type("IN", signature.parameter_types.iter().map(Some))?;
            self.record_parameter_use(value_syntax, &value);
            self.infer_parameter_type(value_syntax, &signature.parameter_types[0]);
            // The typed NULL makes `compared_type` the common type of the call.
            let mut operands =
                vec![self.copy_operand(&value)?, Expr::null(compared_type.clone()).into()];
            for (syntax, item) in run {
                self.infer_parameter_type(syntax, compared_type);
                operands.push(item);
            }
            let group = groups.iter_mut().find(|(data_type, _)| data_type == compared_type);
            let test = self.resolver.resolve_call("in", operands)?;
            let [value, _, items @ ..] = test.get_arguments() else {
                unreachable!("the call has one argument for each operand")
            };
            match group {
                Some((_, arguments)) => arguments.extend_from_slice(items),
                None => groups
                    .push((compared_type.clone(), [std::slice::from_ref(value), items].concat())),
            }
        }
        Ok(Expr::join_disjuncts(groups.into_iter().map(|(_, arguments)| {
            let function = if arguments.len() == 2 { Function::Equal } else { Function::InList };
            Expr::predicate(function, arguments)
        })))
    }

    /// Returns the columns that the text of `expr` names. A pending call stands for its arguments,
    /// and as in PostgreSQL, the keys of its window are not part of a call.
    fn list_written_columns(&mut self, expr: &Expr) -> ColumnSet {
        let (mut columns, mut pending_exprs) = (ColumnSet::new(), vec![expr.clone()]);
        while !pending_exprs.is_empty() {
            for id in self.list_input_columns(&std::mem::take(&mut pending_exprs)) {
                match self.get_level().find_call_arguments(id) {
                    Some(arguments) => pending_exprs.extend(arguments.into_iter().cloned()),
                    None => drop(columns.insert(id)),
                }
            }
        }
        columns
    }

    /// Converts the `items` that read no column of this query to their common type with `value`, if
    /// there are several and that type exists.
    fn unify_constant_items(
        &mut self,
        value: &Operand,
        list: &[ast::Expr],
        items: &mut [Operand],
    ) -> Result<()> {
        let constants = list.iter().zip(items).filter(|(_, item)| match item {
            Operand::Typed(expr) if !expr.is_constant() => {
                let columns = self.list_written_columns(expr);
                !self.get_level().defines_any(&columns)
            }
            _ => true,
        });
        let constants = constants.collect_vec();
        let types = constants.iter().map(|(_, item)| item.get_type());
        let common_type = find_common_type("IN", [value.get_type()].into_iter().chain(types));
        let (2.., Ok(common_type)) = (constants.len(), common_type) else { return Ok(()) };
        for (syntax, item) in constants {
            self.infer_parameter_type(syntax, &common_type);
            let operand = std::mem::replace(item, Operand::Unknown(None));
            *item = self.resolver.coerce(operand, &common_type, Coercion::Implicit)?.into();
        }
        Ok(())
    }
}
