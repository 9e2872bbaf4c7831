//! SQL-like text for expressions, in plans and error messages.

use std::fmt;

use cutwise_types::{Value, format_value};

use crate::signature::get_function_name;
use crate::{ArrayFunction, ColumnId, Expr, Function};

impl fmt::Display for ColumnId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "#{}", self.0)
    }
}

impl fmt::Display for Function {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self, get_function_name(*self)) {
            (_, Some(name)) => formatter.write_str(name),
            (Self::Zoned(function), _) => write!(formatter, "Zoned{function:?}"),
            (Self::Finalize(finalizer), _) => write!(formatter, "{finalizer:?}"),
            _ => formatter.write_str(&format!("{self:?}").to_lowercase()),
        }
    }
}

impl fmt::Display for Expr {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.format_with_names(&|column| column.to_string()))
    }
}

impl Expr {
    pub fn format_with_names(&self, get_name: &dyn Fn(ColumnId) -> String) -> String {
        match self {
            Self::Column(field) => get_name(field.id),
            Self::Literal { value: Value::Boolean(value), .. } => value.to_string(),
            Self::Literal { value, data_type } if value.is_null() || data_type.is_number() => {
                format_value(value, data_type)
            }
            Self::Literal { value, data_type } => {
                format!("'{}'", format_value(value, data_type).replace('\'', "''"))
            }
            Self::Call { function, arguments, data_type } => {
                let arguments: Vec<String> =
                    arguments.iter().map(|argument| argument.format_with_names(get_name)).collect();
                match function {
                    Function::Cast => format!("{}::{data_type}", arguments.concat()),
                    _ => format_call(*function, &arguments),
                }
            }
        }
    }
}

fn format_call(function: Function, arguments: &[String]) -> String {
    let name = function.to_string();
    let is_operator = !name.starts_with(char::is_alphabetic);
    match (function, arguments) {
        (Function::And, _) => format!("({})", arguments.join(" AND ")),
        (Function::Or, _) => format!("({})", arguments.join(" OR ")),
        (Function::Not, [argument]) => format!("(NOT {argument})"),
        (Function::IsNull, [argument]) => format!("({argument} IS NULL)"),
        (Function::IsNotNull, [argument]) => format!("({argument} IS NOT NULL)"),
        (Function::IsNotDistinctFrom, [left, right]) => {
            format!("({left} IS NOT DISTINCT FROM {right})")
        }
        (Function::InList, [value, list @ ..]) => format!("({value} IN ({}))", list.join(", ")),
        (Function::Any(test), [value, array]) => {
            format!("({value} {} ANY ({array}))", test.to_function())
        }
        (Function::All(test), [value, array]) => {
            format!("({value} {} ALL ({array}))", test.to_function())
        }
        (Function::Case, [branches @ .., default]) => {
            let format_branch = |branch: &[String]| format!("WHEN {} ", branch.join(" THEN "));
            format!(
                "CASE {}ELSE {default} END",
                branches.chunks(2).map(format_branch).collect::<String>()
            )
        }
        (Function::Array(ArrayFunction::Construct), _) => {
            format!("ARRAY[{}]", arguments.join(", "))
        }
        (
            Function::Array(ArrayFunction::Subscript | ArrayFunction::Slice),
            [array, bounds @ ..],
        ) => format!("{array}[{}]", bounds.join(":")),
        (_, [argument]) if is_operator => format!("({name} {argument})"),
        (_, [left, right]) if is_operator => format!("({left} {name} {right})"),
        _ => format!("{name}({})", arguments.join(", ")),
    }
}
