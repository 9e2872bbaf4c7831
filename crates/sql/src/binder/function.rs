//! Function calls, and the functions that read the session.

use cutwise_expression::{Coercion, Expr};
use cutwise_types::{DataType, Error, Result, SqlState, Value};
use sqlparser::ast;

use super::catalog_type::format_type_name;
use super::naming::{get_function_name, get_unqualified_name};
use super::scope::Clause;
use super::unsupported::classify_function_error;
use super::{Binder, reject_features};
use crate::parser::fold_identifier;

/// A call, without the clauses of other dialects.
pub struct Call<'a> {
    pub name: String,
    pub arguments: Vec<&'a ast::Expr>,
    /// Whether the argument list is `(*)`.
    pub has_wildcard: bool,
    /// The relation of `count(relation.*)`.
    pub counted_relation: Option<String>,
    pub is_distinct: bool,
    pub order_by: &'a [ast::OrderByExpr],
    pub syntax: &'a ast::Function,
}

impl<'a> Call<'a> {
    pub fn parse(syntax: &'a ast::Function) -> Result<Self> {
        reject_features(&[
            (syntax.null_treatment.is_some(), "IGNORE NULLS or RESPECT NULLS"),
            (syntax.parameters != ast::FunctionArguments::None, "a parametric function"),
        ])?;
        let mut call = Self {
            name: get_function_name(&syntax.name)?,
            arguments: Vec::new(),
            has_wildcard: false,
            counted_relation: None,
            is_distinct: false,
            order_by: &[],
            syntax,
        };
        let ast::FunctionArguments::List(list) = &syntax.args else { return Ok(call) };
        call.is_distinct = list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
        match &list.args[..] {
            [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Wildcard)] => call.has_wildcard = true,
            [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::QualifiedWildcard(name))]
                if call.name == "count" && !call.is_distinct =>
            {
                call.counted_relation = Some(get_unqualified_name(name)?);
            }
            arguments if call.name == "make_interval" => {
                call.arguments = order_interval_arguments(arguments)?;
            }
            arguments if call.name == "time_bucket" => {
                let arguments = arguments.iter().map(super::time_bucket::split_argument);
                call.arguments =
                    arguments.map(|argument| Ok(argument?.1)).collect::<Result<_>>()?;
            }
            arguments => call.arguments = list_arguments(arguments)?,
        }
        for clause in &list.clauses {
            let ast::FunctionArgumentClause::OrderBy(keys) = clause else {
                return Err(Error::unsupported(format_args!("the argument clause {clause}")));
            };
            call.order_by = keys;
        }
        Ok(call)
    }

    pub fn reject_aggregate_clauses(&self) -> Result<()> {
        let is_ordered = !self.order_by.is_empty() || !self.syntax.within_group.is_empty();
        if self.has_wildcard || self.is_distinct || is_ordered || self.syntax.filter.is_some() {
            let message = format!("aggregate function {} does not exist", self.name);
            return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
        }
        Ok(())
    }

    pub fn create_signature_error(&self, arguments: &[Expr]) -> Error {
        let types: Vec<String> =
            arguments.iter().map(|expr| expr.get_type().strip_modifiers().to_string()).collect();
        let message = format!("function {}({}) does not exist", self.name, types.join(", "));
        Error::new(SqlState::UNDEFINED_FUNCTION, message)
    }
}

pub fn list_arguments(arguments: &[ast::FunctionArg]) -> Result<Vec<&ast::Expr>> {
    (arguments.iter())
        .map(|argument| match argument {
            ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(expr)) => Ok(expr),
            _ => Err(Error::unsupported(format_args!("the function argument {argument}"))),
        })
        .collect()
}

/// Resolves the named and omitted arguments of `make_interval`.
fn order_interval_arguments(arguments: &[ast::FunctionArg]) -> Result<Vec<&ast::Expr>> {
    use ast::FunctionArg::{ExprNamed, Named, Unnamed};
    const NAMES: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
    static ZERO: std::sync::LazyLock<ast::Expr> =
        std::sync::LazyLock::new(|| ast::Expr::value(ast::Value::Number("0".into(), false)));
    let mut ordered = vec![&*ZERO; NAMES.len()];
    for (position, argument) in arguments.iter().enumerate() {
        let (index, value) = match argument {
            Named { name, arg, .. } | ExprNamed { name: ast::Expr::Identifier(name), arg, .. } => {
                (NAMES.iter().position(|known| *known == fold_identifier(name)), arg)
            }
            Unnamed(arg) => (Some(position).filter(|&index| index < NAMES.len()), arg),
            ExprNamed { arg, .. } => (None, arg),
        };
        let (Some(index), ast::FunctionArgExpr::Expr(value)) = (index, value) else {
            let message = format!("function make_interval has no parameter for {argument}");
            return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
        };
        ordered[index] = value;
    }
    Ok(ordered)
}

impl Binder<'_> {
    pub(super) fn bind_function(&mut self, syntax: &ast::Function) -> Result<Expr> {
        let call = Call::parse(syntax)?;
        if let ast::FunctionArguments::Subquery(query) = &syntax.args {
            reject_features(&[(call.name != "array", "a subquery as an argument list")])?;
            return self.bind_array_subquery(query);
        }
        if let Some(window) = &syntax.over {
            return self.bind_window_function(&call, window);
        }
        if super::aggregate::is_aggregate(&call.name) {
            return self.bind_aggregate(&call);
        }
        if super::window::FUNCTION_NAMES.contains(&call.name.as_str())
            && syntax.within_group.is_empty()
        {
            let message = format!("window function {} requires an OVER clause", call.name);
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        self.bind_plain_call(&call)
            .map_err(|error| classify_function_error(error, &call.name, call.arguments.len()))
    }

    fn bind_plain_call(&mut self, call: &Call) -> Result<Expr> {
        call.reject_aggregate_clauses()?;
        if let Some(array) = self.bind_set_function(&call.name, &call.arguments)? {
            return self.add_set_function(array);
        }
        if let Some(result) = self.bind_catalog_call(&call.name, &call.arguments, false)? {
            return Ok(result);
        }
        match (call.name.as_str(), &call.arguments[..]) {
            ("time_bucket", _) => self.bind_time_bucket(call),
            ("grouping", [_, ..]) => self.bind_grouping_call(&call.arguments),
            ("random" | "clock_timestamp" | "gen_random_uuid" | "nextval" | "pg_sleep", _) => {
                Err(Error::unsupported(format_args!("the volatile function {}", call.name)))
            }
            (name, [_]) if super::signal::find_signal(name).is_some() => Err(Error::unsupported(
                format_args!("{name} other than as an item of the outermost select list"),
            )),
            (name, _) if super::restore_point::find_restore_point_action(name).is_some() => {
                Err(Error::unsupported(format_args!(
                    "{name} other than as the only item of the outermost select list"
                )))
            }
            ("current_setting", [name, rest @ ..]) if rest.len() < 2 => {
                self.bind_current_setting(name, rest.first().copied())
            }
            ("parse_ident", [text]) => {
                let (text, data_type) = (
                    self.bind_constant(text, &DataType::Text, "parse_ident")?,
                    DataType::Text.to_array(),
                );
                let Some(text) = text.as_text() else { return Ok(Expr::null(data_type)) };
                let name = crate::parser::parse_object_name(text).map_err(|_| {
                    Error::invalid_parameter(format!(
                        "string is not a valid identifier: \"{text}\""
                    ))
                })?;
                let parts =
                    name.0.iter().filter_map(|part| Some(fold_identifier(part.as_ident()?).into()));
                Ok(Expr::literal(Value::Array(parts.collect()), data_type))
            }
            // Its second argument is a keyword.
            ("normalize", _) => Err(Error::unsupported("function normalize")),
            ("pg_typeof", [operand]) => {
                let name = self.bind_operand(operand)?.get_type().map(format_type_name);
                Ok(Expr::text(name.as_deref().unwrap_or("unknown")))
            }
            ("age", [operand]) => {
                let midnight = self.get_current_time(DataType::Date).cast_to(DataType::Timestamp);
                let operands = vec![midnight.into(), self.bind_operand(operand)?];
                self.resolver.resolve_call("age", operands)
            }
            (name, arguments) => match self.bind_session_function(name) {
                Some(value) if arguments.is_empty() => Ok(value),
                _ => self.bind_scalar_function(name, arguments),
            },
        }
    }

    fn bind_scalar_function(&mut self, name: &str, arguments: &[&ast::Expr]) -> Result<Expr> {
        let set_call_count = self.get_level().set_call_count;
        let operands = self.bind_operands(arguments)?;
        if let ("nullif", [value, _]) = (name, &operands[..]) {
            self.copy_operand(value)?;
        }
        if name == "coalesce" {
            self.reject_conditional_sets(set_call_count, "COALESCE")?;
        }
        self.resolve_bound_call(name, arguments, operands)
    }

    /// Binds the functions without parentheses that sqlparser reads as identifiers.
    pub(super) fn bind_keyword_function(&self, identifier: &ast::Ident) -> Option<Expr> {
        let name = fold_identifier(identifier);
        let is_keyword = ["current_schema", "current_role"].contains(&name.as_str());
        self.bind_session_function(&name).filter(|_| is_keyword)
    }

    /// Returns the start of the transaction as a value of `data_type`.
    fn get_current_time(&self, data_type: DataType) -> Expr {
        let now = Expr::literal(
            Value::Integer(self.context.get_transaction_time()),
            DataType::TimestampTz,
        );
        self.resolver.coerce(now, &data_type, Coercion::Explicit).expect("the cast exists")
    }

    fn bind_session_function(&self, name: &str) -> Option<Expr> {
        let context = self.context;
        Some(match name {
            "now" | "current_timestamp" | "transaction_timestamp" => {
                self.get_current_time(DataType::TimestampTz)
            }
            "localtime" => self.get_current_time(DataType::Time),
            "localtimestamp" => self.get_current_time(DataType::Timestamp),
            "current_date" => self.get_current_time(DataType::Date),
            "current_node" => Expr::text(context.get_node_name(context.get_current_node())),
            "current_user" | "session_user" | "current_role" | "user" => {
                Expr::text(context.get_current_user())
            }
            "current_database" | "current_catalog" => Expr::text(crate::DATABASE_NAME),
            "current_schema" => Expr::text("public"),
            _ => return None,
        })
    }

    fn bind_current_setting(
        &mut self,
        name: &ast::Expr,
        is_optional: Option<&ast::Expr>,
    ) -> Result<Expr> {
        let name = self.bind_constant(name, &DataType::Text, "current_setting")?;
        let is_optional = is_optional
            .map(|flag| self.bind_constant(flag, &DataType::Boolean, "current_setting"))
            .transpose()?;
        match name.as_text().map(|name| (name, self.context.get_setting(&name.to_lowercase()))) {
            Some((_, Some(value))) => Ok(Expr::text(&value)),
            Some((name, None)) if is_optional != Some(Value::Boolean(true)) => Err(Error::new(
                SqlState::UNDEFINED_OBJECT,
                format!("unrecognized configuration parameter \"{name}\""),
            )),
            _ => Ok(Expr::null(DataType::Text)),
        }
    }

    /// The rows of a set-returning function cannot depend on a branch of `construct`.
    pub(super) fn reject_conditional_sets(
        &mut self,
        previous_call_count: usize,
        construct: &str,
    ) -> Result<()> {
        if self.get_level().set_call_count > previous_call_count {
            return Err(Error::unsupported(format_args!(
                "a set-returning function in {construct}"
            )));
        }
        Ok(())
    }

    /// Returns the column that holds each element of `array` in turn.
    fn add_set_function(&mut self, array: Expr) -> Result<Expr> {
        let new_id = self.factory.columns.allocate_id();
        let level = self.get_level();
        if let Clause::Grouped(name) | Clause::Scalar(name) = level.clause {
            return Err(Error::unsupported(format_args!("a set-returning function in {name}")));
        }
        level.set_call_count += 1;
        let is_nested = level.arrays.iter().any(|(id, _)| array.get_columns().contains(id));
        reject_features(&[(is_nested, "a nested set-returning function")])?;
        let data_type = array.get_type().get_element_type().expect("the rows are an array").clone();
        if let Some((id, _)) = level.arrays.iter().find(|(_, other)| *other == array) {
            return Ok(Expr::column(*id, data_type));
        }
        level.arrays.push((new_id, array));
        Ok(Expr::column(new_id, data_type))
    }
}
