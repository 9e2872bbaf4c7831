//! Comparisons of values and of rows, and the other predicates with their own syntax.

use cutwise_expression::{Expr, Function, Operand, resolve_quantified_signature};
use cutwise_types::{DataType, Error, Result};
use sqlparser::ast::{self, BinaryOperator};

use super::expression::{get_operator_name, strip_parentheses};
use super::precedence::check_precedence;
use super::unsupported::classify_function_error;
use super::{Binder, create_syntax_error};
use crate::parser::{MAX_NESTING_DEPTH, create_limit_error};
use crate::predicate::{build_is_null, build_is_true, build_not, negate_if};

/// The elements of a row constructor, or one scalar. An element has the syntax that it came from,
/// if it may be a parameter.
pub type Row<'a> = Vec<(Option<&'a ast::Expr>, Operand)>;

pub fn list_row_elements(syntax: &ast::Expr) -> Vec<&ast::Expr> {
    match strip_parentheses(syntax) {
        ast::Expr::Tuple(elements) if !elements.is_empty() => elements.iter().collect(),
        _ => match match_keyword_call(syntax, &["row"]) {
            Some(elements) if !elements.is_empty() => elements,
            _ => vec![syntax],
        },
    }
}

/// Returns the arguments of a construct that sqlparser reads as a call of one of `keywords`.
pub fn match_keyword_call<'a>(
    syntax: &'a ast::Expr,
    keywords: &[&str],
) -> Option<Vec<&'a ast::Expr>> {
    let ast::Expr::Function(function) = strip_parentheses(syntax) else { return None };
    let call = super::function::Call::parse(function).ok()?;
    keywords.contains(&call.name.as_str()).then_some(call.arguments)
}

impl Binder<'_> {
    pub(super) fn bind_row<'a>(&mut self, syntax: &'a ast::Expr) -> Result<Row<'a>> {
        let elements = list_row_elements(syntax).into_iter();
        elements.map(|element| Ok((Some(element), self.bind_operand(element)?))).collect()
    }

    /// Returns a text array that is equal for two rows exactly if they are not distinct.
    pub(super) fn encode_row(&mut self, elements: &[&ast::Expr]) -> Result<Expr> {
        let mut texts = Vec::new();
        for element in elements {
            let value = self.bind_expr(element)?;
            let canonical = match value.get_type() {
                DataType::Numeric(_) => self.resolver.resolve_call("trim_scale", vec![value])?,
                // Adding zero turns negative zero into zero.
                DataType::Real | DataType::Double => {
                    self.resolver.resolve_call("+", vec![value, Expr::bigint(0)])?
                }
                data_type @ (DataType::Interval | DataType::Array(_)) => {
                    return Err(Error::unsupported(format_args!("a row with type {data_type}")));
                }
                _ => value,
            };
            texts.push(canonical.cast_to(DataType::Text));
        }
        self.resolver.resolve_call("array", texts)
    }

    pub(super) fn bind_binary(
        &mut self,
        left: &ast::Expr,
        operator: &BinaryOperator,
        right: &ast::Expr,
    ) -> Result<Expr> {
        if *operator == BinaryOperator::Overlaps {
            return self.bind_overlaps(left, right);
        }
        check_precedence(left, operator, right)?;
        self.bind_operator(left, &get_operator_name(operator), right)
    }

    fn bind_operator(&mut self, left: &ast::Expr, name: &str, right: &ast::Expr) -> Result<Expr> {
        let classify = |error| classify_function_error(error, name, 2);
        if list_row_elements(left).len() == 1 {
            return self.bind_call(name, &[left, right]).map_err(classify);
        }
        let left = self.bind_row(left)?;
        self.compare_with_syntax(&left, name, right).map_err(classify)
    }

    pub(super) fn compare_with_syntax(
        &mut self,
        left: &Row,
        operator: &str,
        right: &ast::Expr,
    ) -> Result<Expr> {
        let right = match strip_parentheses(right) {
            ast::Expr::Subquery(query) => {
                self.bind_row_subquery(query)?.into_iter().map(|expr| (None, expr.into())).collect()
            }
            _ => self.bind_row(right)?,
        };
        self.compare_rows(left, operator, &right)
    }

    pub(super) fn compare_rows(&mut self, left: &Row, operator: &str, right: &Row) -> Result<Expr> {
        if left.len() != right.len() {
            let message = format!("cannot compare {} columns with {}", left.len(), right.len());
            return Err(create_syntax_error(message));
        }
        if left.len() > MAX_NESTING_DEPTH / 2 {
            return Err(create_limit_error("columns in a row comparison", MAX_NESTING_DEPTH / 2));
        }
        let null = ast::Expr::value(ast::Value::Null);
        let mut compare = |name: &str, index: usize| {
            let elements = [&left[index], &right[index]];
            let operands = elements.iter().map(|(_, operand)| self.copy_operand(operand));
            let operands = operands.collect::<Result<_>>()?;
            self.resolve_bound_call(
                name,
                &elements.map(|(syntax, _)| syntax.unwrap_or(&null)),
                operands,
            )
        };
        let last_index = left.len() - 1;
        let mut result = compare(operator, last_index)?;
        for index in (0..last_index).rev() {
            result = match operator {
                "=" | "is not distinct from" => {
                    Expr::join_conjuncts([compare(operator, index)?, result])
                }
                "<>" => Expr::join_disjuncts([compare(operator, index)?, result]),
                "<" | "<=" | ">" | ">=" => {
                    let tie = Expr::join_conjuncts([compare("=", index)?, result]);
                    Expr::join_disjuncts([compare(&operator[..1], index)?, tie])
                }
                _ => return Err(Error::unsupported(format_args!("operator {operator} on rows"))),
            };
        }
        // The implied bound on the first column lets zone maps and range joins skip rows.
        if last_index > 0 && matches!(operator, "<" | "<=" | ">" | ">=") {
            result = Expr::join_conjuncts([compare(&format!("{}=", &operator[..1]), 0)?, result]);
        }
        Ok(result)
    }

    pub(super) fn bind_predicate(&mut self, syntax: &ast::Expr) -> Result<Expr> {
        use ast::Expr::*;
        let expr = match syntax {
            IsNull(operand) => self.bind_null_test(operand, self::Function::IsNull)?,
            IsNotNull(operand) => self.bind_null_test(operand, self::Function::IsNotNull)?,
            IsTrue(operand) | IsNotTrue(operand) => build_is_true(self.bind_boolean(operand)?),
            IsFalse(operand) | IsNotFalse(operand) => {
                build_is_true(build_not(self.bind_boolean(operand)?))
            }
            IsUnknown(operand) | IsNotUnknown(operand) => {
                build_is_null(self.bind_boolean(operand)?)
            }
            IsDistinctFrom(left, right) | IsNotDistinctFrom(left, right) => {
                self.bind_operator(left, "is not distinct from", right)?
            }
            Between { expr, low, high, .. } => {
                let value = self.bind_row(expr)?;
                let lower_test = self.compare_with_syntax(&value, ">=", low)?;
                Expr::join_conjuncts([lower_test, self.compare_with_syntax(&value, "<=", high)?])
            }
            In { expr, target: ast::InTarget::List(list), .. } => self.bind_in_list(expr, list)?,
            In { expr, target: ast::InTarget::Subquery(query), .. } => {
                self.bind_quantified_subquery(expr, "=", false, query)?
            }
            AnyOp { left, compare_op, right, .. } => {
                self.bind_quantified(left, &get_operator_name(compare_op), false, right)?
            }
            AllOp { left, compare_op, right } => {
                self.bind_quantified(left, &get_operator_name(compare_op), true, right)?
            }
            Like { negated, any, expr, pattern, escape_char }
            | ILike { negated, any, expr, pattern, escape_char } => {
                let ignores_case = matches!(syntax, ILike { .. });
                let all = match_keyword_call(pattern, &["all"]).filter(|list| list.len() == 1);
                if (*any || all.is_some()) && escape_char.is_none() {
                    let operator = [["~~", "~~*"], ["!~~", "!~~*"]][usize::from(*negated)];
                    let array = all.map_or(&**pattern, |list| list[0]);
                    return self.bind_quantified(
                        expr,
                        operator[usize::from(ignores_case)],
                        !any,
                        array,
                    );
                }
                let name = if ignores_case { "ilike" } else { "like" };
                self.bind_pattern_match(name, expr, pattern, escape_char.as_deref())?
            }
            SimilarTo { expr, pattern, escape_char, .. } => {
                self.bind_pattern_match("similar to", expr, pattern, escape_char.as_deref())?
            }
            Exists { subquery, .. } => self.bind_exists(subquery)?,
            _ => return Err(Error::unsupported(format_args!("the expression {syntax}"))),
        };
        Ok(negate_if(is_negated(syntax), expr))
    }

    fn bind_pattern_match(
        &mut self,
        name: &str,
        text: &ast::Expr,
        pattern: &ast::Expr,
        escape: Option<&ast::Expr>,
    ) -> Result<Expr> {
        self.bind_call(name, &Vec::from_iter([text, pattern].into_iter().chain(escape)))
    }

    fn bind_null_test(&mut self, operand: &ast::Expr, test: Function) -> Result<Expr> {
        let elements = self.bind_row(operand)?.into_iter();
        let tests = elements.map(|(_, element)| Expr::predicate(test, vec![element.into_expr()]));
        Ok(Expr::join_conjuncts(tests))
    }

    fn bind_in_list(&mut self, value: &ast::Expr, list: &[ast::Expr]) -> Result<Expr> {
        if list_row_elements(value).len() == 1 {
            return self.bind_scalar_in_list(value, list);
        }
        let row = self.bind_row(value)?;
        let tests = list.iter().map(|element| self.compare_with_syntax(&row, "=", element));
        Ok(Expr::join_disjuncts(tests.collect::<Result<Vec<_>>>()?))
    }

    fn bind_quantified(
        &mut self,
        left: &ast::Expr,
        operator: &str,
        is_all: bool,
        right: &ast::Expr,
    ) -> Result<Expr> {
        if let Some(query) = match_element_query(right) {
            return self.bind_quantified_subquery(left, operator, is_all, query);
        }
        let (value, array) = (self.bind_operand(left)?, self.bind_operand(right)?);
        let signature =
            resolve_quantified_signature(operator, is_all, value.get_type(), array.get_type())?;
        self.infer_parameter_type(left, &signature.parameter_types[0]);
        self.infer_parameter_type(right, &signature.parameter_types[1]);
        self.resolver.resolve_quantified(operator, is_all, value, array)
    }
}

/// Matches `(query)` and `ARRAY(query)`, over which `ANY` and `ALL` have the same result.
fn match_element_query(syntax: &ast::Expr) -> Option<&ast::Query> {
    match strip_parentheses(syntax) {
        ast::Expr::Subquery(query) => Some(query),
        ast::Expr::Function(function)
            if let ast::FunctionArguments::Subquery(query) = &function.args =>
        {
            match_keyword_call(syntax, &["array"]).map(|_| &**query)
        }
        _ => None,
    }
}

fn is_negated(predicate: &ast::Expr) -> bool {
    use ast::Expr::*;
    match predicate {
        IsNotTrue(_) | IsNotFalse(_) | IsNotUnknown(_) | IsDistinctFrom(..) => true,
        Between { negated, .. }
        | In { negated, .. }
        | Like { negated, .. }
        | ILike { negated, .. }
        | SimilarTo { negated, .. }
        | Exists { negated, .. } => *negated,
        _ => false,
    }
}
