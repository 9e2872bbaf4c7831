//! Scalar expressions. Overload resolution and coercion belong to `cutwise_expression`.

use cutwise_expression::{Coercion, Expr, Function, Operand, evaluate_constant, resolve_signature};
use cutwise_types::{DataType, Error, Interval, Result, SqlState, Value};
use sqlparser::ast::{self, BinaryOperator, UnaryOperator};

use super::Binder;
use super::catalog_type::CatalogType;
use super::comparison::match_keyword_call;
use super::data_type::{bind_cast_type, bind_data_type};
use super::literal::{bind_number, build_integer};
use super::naming::{get_catalog_object_name, get_trim_function};
use super::precedence::check_precedence;
use super::scope::Scope;
use crate::parser::fold_identifier;
use crate::predicate::{build_not, count_nodes};

pub fn strip_parentheses(mut syntax: &ast::Expr) -> &ast::Expr {
    while let ast::Expr::Nested(inner) = syntax {
        syntax = inner;
    }
    syntax
}

pub fn get_operator_name(operator: &BinaryOperator) -> String {
    match operator {
        BinaryOperator::PGCustomBinaryOperator(parts) => parts.last().cloned().unwrap_or_default(),
        _ => operator.to_string(),
    }
}

impl Binder<'_> {
    /// Binds an expression in a context that needs no particular type.
    pub(super) fn bind_expr(&mut self, syntax: &ast::Expr) -> Result<Expr> {
        Ok(self.bind_operand(syntax)?.into_expr())
    }

    pub(super) fn bind_coerced(
        &mut self,
        syntax: &ast::Expr,
        data_type: &DataType,
        coercion: Coercion,
    ) -> Result<Expr> {
        let operand = self.bind_operand(syntax)?;
        self.infer_parameter_type(syntax, data_type);
        self.resolver.coerce(operand, data_type, coercion)
    }

    pub(super) fn bind_boolean(&mut self, syntax: &ast::Expr) -> Result<Expr> {
        self.bind_coerced(syntax, &DataType::Boolean, Coercion::Implicit)
    }

    pub(super) fn bind_constant(
        &mut self,
        syntax: &ast::Expr,
        data_type: &DataType,
        clause_name: &'static str,
    ) -> Result<Value> {
        let expr = self.enter_row_level(Scope::default(), clause_name, |binder| {
            binder.bind_coerced(syntax, data_type, Coercion::Assignment)
        })?;
        if !expr.is_constant() {
            return Err(Error::unsupported(format_args!("a column reference in {clause_name}")));
        }
        evaluate_constant(&expr)
    }

    pub(super) fn bind_operands(&mut self, syntax: &[&ast::Expr]) -> Result<Vec<Operand>> {
        syntax.iter().map(|operand| self.bind_operand(operand)).collect()
    }

    /// Converts the expressions to the common type that `construct` gives them.
    pub(super) fn bind_to_common_type(
        &mut self,
        construct: &str,
        syntax: &[&ast::Expr],
    ) -> Result<(Vec<Expr>, DataType)> {
        let mut operands = self.bind_operands(syntax)?;
        self.convert_name_literals(&mut operands)?;
        let (exprs, data_type) = self.resolver.coerce_to_common_type(construct, operands)?;
        syntax.iter().for_each(|operand| self.infer_parameter_type(operand, &data_type));
        Ok((exprs, data_type))
    }

    pub(super) fn bind_call(&mut self, name: &str, arguments: &[&ast::Expr]) -> Result<Expr> {
        let operands = self.bind_operands(arguments)?;
        self.resolve_bound_call(name, arguments, operands)
    }

    /// `operands` are the bound `arguments`.
    pub(super) fn resolve_bound_call(
        &mut self,
        name: &str,
        arguments: &[&ast::Expr],
        mut operands: Vec<Operand>,
    ) -> Result<Expr> {
        if matches!(name, "coalesce" | "array") {
            self.convert_name_literals(&mut operands)?;
        }
        self.convert_compared_names(name, &mut operands)?;
        if self.is_describing() {
            let types: Vec<_> = operands.iter().map(Operand::get_type).collect();
            let signature = resolve_signature(name, &types)?;
            for (argument, data_type) in arguments.iter().zip(&signature.parameter_types) {
                self.infer_parameter_type(argument, data_type);
            }
        }
        self.adjust_vector_call(name, self.resolver.resolve_call(name, operands)?)
    }

    /// Copies an operand that a construct evaluates more than once.
    pub(super) fn copy_operand(&mut self, operand: &Operand) -> Result<Operand> {
        if let Operand::Typed(expr) = operand {
            self.factory.record_copy(count_nodes(expr))?;
        }
        Ok(operand.clone())
    }

    pub(super) fn bind_operand(&mut self, syntax: &ast::Expr) -> Result<Operand> {
        match strip_parentheses(syntax) {
            ast::Expr::Value(literal) => {
                let operand = self.bind_literal(&literal.value)?;
                self.record_parameter_use(syntax, &operand);
                Ok(operand)
            }
            syntax => {
                let bind = |binder: &mut Self| binder.bind_typed(syntax);
                Ok(self.descend(|binder| binder.record_spelling(syntax, bind))?.into())
            }
        }
    }

    fn bind_typed(&mut self, syntax: &ast::Expr) -> Result<Expr> {
        use ast::Expr as Syntax;
        match syntax {
            Syntax::Identifier(identifier) => self
                .resolve_column(std::slice::from_ref(identifier))
                .or_else(|error| self.bind_keyword_function(identifier).ok_or(error)),
            Syntax::CompoundIdentifier(identifiers) => self.resolve_column(identifiers),
            Syntax::CompoundFieldAccess { root, access_chain } => {
                self.bind_subscripts(root, access_chain)
            }
            Syntax::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
                self.bind_connective(syntax, op)
            }
            Syntax::BinaryOp { left, op, right } => self.bind_binary(left, op, right),
            Syntax::UnaryOp { op, expr } => self.bind_unary(op, expr),
            Syntax::Cast {
                kind: ast::CastKind::Cast | ast::CastKind::DoubleColon,
                expr,
                data_type,
                format: None,
            } => {
                if let Some(target) = CatalogType::from_syntax(data_type) {
                    return self.bind_catalog_cast(expr, target);
                }
                if let Some(cast) = self.bind_other_catalog_cast(expr, data_type)? {
                    return Ok(cast);
                }
                let (data_type, precision) = bind_cast_type(data_type)?;
                let cast = self.bind_cast(expr, &data_type)?;
                match precision {
                    Some(precision) => self.round_timestamp(cast, precision),
                    None => Ok(cast),
                }
            }
            Syntax::TypedString(literal) => {
                let data_type = bind_data_type(&literal.data_type)?;
                let literal = self.bind_literal(&literal.value.value)?;
                self.resolver.coerce(literal, &data_type, Coercion::Explicit)
            }
            Syntax::Interval(interval) => self.bind_interval(interval),
            Syntax::Collate { expr, collation } => {
                match get_catalog_object_name(collation, "collation")?.as_str() {
                    "default" => self.bind_expr(expr),
                    name @ ("C" | "POSIX" | "ucs_basic") => {
                        // They order alike, but PostgreSQL rejects an operator whose operands name two.
                        if self.collation.get_or_insert_with(|| name.into()) != name {
                            return Err(Error::unsupported("a statement with several collations"));
                        }
                        self.bind_expr(expr)
                    }
                    name => Err(Error::unsupported(format_args!("collation \"{name}\""))),
                }
            }
            Syntax::Case { operand, conditions, else_result, .. } => {
                self.bind_case(operand.as_deref(), conditions, else_result.as_deref())
            }
            Syntax::Array(array) if array.elem.is_empty() => Err(Error::new(
                SqlState::INDETERMINATE_DATATYPE,
                "cannot determine type of empty array",
            )),
            Syntax::Array(array) => self.bind_call("array", &Vec::from_iter(&array.elem)),
            Syntax::Extract { field, expr, .. } => {
                let unit = field.to_string().trim_matches('\'').to_lowercase();
                let operands = vec![Expr::text(&unit).into(), self.bind_operand(expr)?];
                self.resolver.resolve_call("extract", operands)
            }
            Syntax::Function(function) => self.bind_function(function),
            Syntax::Subquery(query) => self.bind_scalar_subquery(query),
            _ => match match_special_call(syntax) {
                Some((name, arguments)) => self.bind_call(name, &arguments),
                None => self.bind_predicate(syntax),
            },
        }
    }

    /// Flattens a chain of one connective without recursion, because generated SQL has long ones.
    fn bind_connective(&mut self, mut syntax: &ast::Expr, op: &BinaryOperator) -> Result<Expr> {
        let mut operands = Vec::new();
        while let ast::Expr::BinaryOp { left, op: next_op, right } = syntax
            && next_op == op
        {
            operands.push(&**right);
            syntax = left;
        }
        operands.push(syntax);
        let operands = operands.iter().rev().map(|operand| self.bind_boolean(operand));
        let function = if *op == BinaryOperator::And { Function::And } else { Function::Or };
        Ok(Expr::predicate(function, operands.collect::<Result<_>>()?))
    }

    fn bind_unary(&mut self, operator: &UnaryOperator, operand: &ast::Expr) -> Result<Expr> {
        if *operator == UnaryOperator::Not {
            return Ok(build_not(self.bind_boolean(operand)?));
        }
        // In PostgreSQL a sign binds more tightly than `^`; in sqlparser it does not.
        let (mut signs, mut power) = (vec![operator], operand);
        while let ast::Expr::UnaryOp {
            op: sign @ (UnaryOperator::Minus | UnaryOperator::Plus),
            expr,
        } = power
        {
            signs.push(sign);
            power = expr;
        }
        if let (
            UnaryOperator::Minus,
            ast::Expr::BinaryOp { left, op: BinaryOperator::PGExp, right },
            [outer_signs @ .., inner_sign],
        ) = (operator, power, &signs[..])
        {
            check_precedence(left, &BinaryOperator::PGExp, right)?;
            let mut base = self.descend(|binder| binder.bind_unary(inner_sign, left))?;
            for sign in outer_signs.iter().rev() {
                base = self.resolver.resolve_call(&sign.to_string(), vec![base])?;
            }
            let operands = vec![base.into(), self.bind_operand(right)?];
            return self.resolve_bound_call("^", &[left, right], operands);
        }
        if let (UnaryOperator::Minus, ast::Expr::Value(literal)) =
            (operator, strip_parentheses(operand))
            && let ast::Value::Number(digits, _) = &literal.value
        {
            return bind_number(&format!("-{digits}"));
        }
        self.bind_call(&operator.to_string(), &[operand])
    }

    fn bind_cast(&mut self, operand: &ast::Expr, data_type: &DataType) -> Result<Expr> {
        if let (ast::Expr::Array(array), Some(element_type)) =
            (strip_parentheses(operand), data_type.get_element_type())
        {
            let elements = (array.elem.iter())
                .map(|element| {
                    let operand = self.bind_operand(element)?;
                    if let Some(DataType::Array(_)) = operand.get_type() {
                        return Err(Error::unsupported("a multidimensional array"));
                    }
                    self.infer_parameter_type(element, element_type);
                    self.resolver.coerce(operand, element_type, Coercion::Explicit)
                })
                .collect::<Result<_>>()?;
            let constructor = Function::Array(cutwise_expression::ArrayFunction::Construct);
            return Ok(Expr::call(constructor, elements, data_type.clone()));
        }
        self.bind_coerced(operand, data_type, Coercion::Explicit)
    }

    /// As in PostgreSQL, a tie is rounded away from the year 2000.
    fn round_timestamp(&mut self, timestamp: Expr, precision: u32) -> Result<Expr> {
        self.factory.record_copy(2 * count_nodes(&timestamp))?;
        let (resolver, data_type) = (&self.resolver, timestamp.get_type().clone());
        let origin =
            resolver.coerce(Expr::text("2000-01-01 00:00+00"), &data_type, Coercion::Explicit)?;
        let width = 10i64.pow(6 - precision);
        let build_interval = |microseconds| {
            Expr::literal(
                Value::Interval(Interval { microseconds, ..Interval::default() }),
                DataType::Interval,
            )
        };
        let round = |bias| {
            let biased =
                resolver.resolve_call("+", vec![timestamp.clone(), build_interval(bias)])?;
            resolver.resolve_call("date_bin", vec![build_interval(width), biased, origin.clone()])
        };
        let is_early = resolver.resolve_call("<", vec![timestamp.clone(), origin.clone()])?;
        Ok(Expr::call(
            Function::Case,
            vec![is_early, round(width / 2 - 1)?, round(width / 2)?],
            data_type,
        ))
    }

    fn bind_case(
        &mut self,
        subject: Option<&ast::Expr>,
        branches: &[ast::CaseWhen],
        default: Option<&ast::Expr>,
    ) -> Result<Expr> {
        let set_call_count = self.get_level().set_call_count;
        let is_row_call =
            subject.is_some_and(|subject| match_keyword_call(subject, &["row"]).is_some());
        let subject = subject.map(|subject| self.bind_row(subject)).transpose()?;
        let mut conditions = Vec::new();
        for branch in branches {
            conditions.push(match &subject {
                // PostgreSQL compares two records, in which NULL equals NULL.
                Some(row) if row.len() > 1 || is_row_call => {
                    self.compare_with_syntax(row, "is not distinct from", &branch.condition)?
                }
                Some(subject) => self.compare_with_syntax(subject, "=", &branch.condition)?,
                None => self.bind_boolean(&branch.condition)?,
            });
        }
        // PostgreSQL considers the `ELSE` result first when it selects the type.
        let null = ast::Expr::value(ast::Value::Null);
        let mut results = vec![default.unwrap_or(&null)];
        results.extend(branches.iter().map(|branch| &branch.result));
        let (mut results, data_type) = self.bind_to_common_type("CASE", &results)?;
        results.rotate_left(1);
        let arguments: Vec<Expr> = itertools::interleave(conditions, results).collect();
        self.reject_conditional_sets(set_call_count, "CASE")?;
        Ok(Expr::call(Function::Case, arguments, data_type))
    }

    /// The result keeps the type modifier of the array.
    fn bind_subscripts(&mut self, root: &ast::Expr, mut chain: &[ast::AccessExpr]) -> Result<Expr> {
        let array = if let ast::Expr::Identifier(first) = root {
            let mut identifiers = vec![first.clone()];
            while let [ast::AccessExpr::Dot(ast::Expr::Identifier(next)), rest @ ..] = chain {
                identifiers.push(next.clone());
                chain = rest;
            }
            let column = self.resolve_column(&identifiers)?;
            // PostgreSQL's type `name` has subscripts, of which `pg_dump` reads this one.
            if column.get_type().is_text()
                && identifiers.last().is_some_and(|name| fold_identifier(name) == "typname")
                && let [ast::AccessExpr::Subscript(ast::Subscript::Index { index })] = chain
                && self.bind_expr(index)? == build_integer(0)
            {
                return self.resolver.resolve_call("left", vec![column, build_integer(1)]);
            }
            column
        } else {
            self.bind_expr(root)?
        };
        if let [ast::AccessExpr::Dot(ast::Expr::Identifier(field))] = chain {
            return self.select_field(array, &fold_identifier(field));
        }
        let mut bind_index = |index: Option<&ast::Expr>, default: i32| match index {
            Some(index) => {
                let subscript =
                    self.bind_coerced(index, &DataType::Integer, Coercion::Assignment)?;
                self.convert_to_position(&array, subscript)
            }
            None => Ok(build_integer(default.into())),
        };
        match chain {
            [ast::AccessExpr::Subscript(ast::Subscript::Index { index })] => {
                let index = bind_index(Some(index), 0)?;
                let element_type = array.get_type().get_element_type().cloned();
                let element = self.resolver.resolve_call("[]", vec![array, index])?;
                Ok(element_type.into_iter().fold(element, Expr::cast_to))
            }
            [
                ast::AccessExpr::Subscript(ast::Subscript::Slice {
                    lower_bound,
                    upper_bound,
                    stride: None,
                }),
            ] => {
                let lower = bind_index(lower_bound.as_ref(), 1)?;
                let upper = bind_index(upper_bound.as_ref(), i32::MAX)?;
                let data_type = array.get_type().clone();
                Ok(self.resolver.resolve_call("[:]", vec![array, lower, upper])?.cast_to(data_type))
            }
            _ => Err(Error::unsupported("a field selection or a multidimensional subscript")),
        }
    }
}

/// Matches the calls that have their own syntax, and returns the function and its arguments.
fn match_special_call(syntax: &ast::Expr) -> Option<(&'static str, Vec<&ast::Expr>)> {
    use ast::CeilFloorKind::DateTimeField as Unit;
    use ast::DateTimeField::NoDateTime;
    use ast::Expr::*;
    let (name, required, optional): (_, Vec<&ast::Expr>, Vec<&Option<Box<ast::Expr>>>) =
        match syntax {
            Ceil { expr, field: Unit(NoDateTime) } => ("ceil", vec![expr], vec![]),
            Floor { expr, field: Unit(NoDateTime) } => ("floor", vec![expr], vec![]),
            Position { expr, r#in } => ("strpos", vec![r#in, expr], vec![]),
            AtTimeZone { timestamp, time_zone } => ("timezone", vec![time_zone, timestamp], vec![]),
            Substring { expr, substring_from: None, substring_for: Some(length), .. } => {
                ("substring", vec![expr, &FIRST_POSITION, length], vec![])
            }
            Substring { expr, substring_from, substring_for, shorthand, .. } => {
                let name = if *shorthand { "substr" } else { "substring" };
                (name, vec![expr], vec![substring_from, substring_for])
            }
            Overlay { expr, overlay_what, overlay_from, overlay_for } => {
                ("overlay", vec![expr, overlay_what, overlay_from], vec![overlay_for])
            }
            Trim { trim_where, trim_what, expr, trim_characters } => {
                let arguments = std::iter::once(&**expr).chain(trim_characters.iter().flatten());
                (get_trim_function(trim_where.as_ref()), arguments.collect(), vec![trim_what])
            }
            _ => return None,
        };
    let optional = optional.into_iter().filter_map(Option::as_deref);
    Some((name, required.into_iter().chain(optional).collect()))
}

static FIRST_POSITION: std::sync::LazyLock<ast::Expr> =
    std::sync::LazyLock::new(|| ast::Expr::value(ast::Value::Number("1".into(), false)));
