//! Which casts exist in which context, and the common type of several expressions.
//!
//! The rules are those of the chapter "Type Conversion" of the PostgreSQL manual.

use cutwise_types::{
    DataType, Error, Result, SqlState, Text, TimeZone, Value, parse_value_in_zone,
};

use crate::scalar::cast_value;
use crate::zoned::build_cast;
use crate::{Expr, Function};

/// An expression whose type may still depend on its context.
///
/// To infer the type of a parameter, pass it as `Unknown(None)` and read the type of the NULL that
/// replaces it. [`resolve_signature`](crate::resolve_signature) returns the same types.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operand {
    Typed(Expr),
    /// A string literal, or NULL.
    Unknown(Option<Text>),
}

impl From<Expr> for Operand {
    fn from(expr: Expr) -> Self {
        Self::Typed(expr)
    }
}

impl Operand {
    pub fn get_type(&self) -> Option<&DataType> {
        if let Self::Typed(expr) = self { Some(expr.get_type()) } else { None }
    }

    /// Resolves an unknown type to `TEXT`.
    pub fn into_expr(self) -> Expr {
        match self {
            Self::Typed(expr) => expr,
            Self::Unknown(text) => {
                Expr::literal(text.map_or(Value::Null, Value::Text), DataType::Text)
            }
        }
    }
}

/// Each context allows the casts of those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    /// Storing into a column. Text that exceeds a declared length is an error, not truncated.
    Assignment,
    Explicit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Category {
    Boolean,
    Number,
    String,
    Datetime,
    Interval,
    Array,
    Uuid,
    Internal,
}

pub(crate) fn get_category(data_type: &DataType) -> Category {
    match data_type {
        DataType::Boolean => Category::Boolean,
        DataType::Interval => Category::Interval,
        DataType::Time => Category::Datetime,
        DataType::Uuid => Category::Uuid,
        DataType::Array(_) => Category::Array,
        DataType::ExactFloat => Category::Internal,
        _ if data_type.is_text() => Category::String,
        _ if data_type.is_datetime() => Category::Datetime,
        _ => Category::Number,
    }
}

pub(crate) fn is_preferred_type(data_type: &DataType) -> bool {
    use DataType::*;
    matches!(data_type, Boolean | Double | Text | TimestampTz | Interval)
}

/// Within a category, a cast is implicit unless it lowers this rank.
fn get_rank(data_type: &DataType) -> u8 {
    match data_type {
        DataType::Integer | DataType::Timestamp => 1,
        DataType::BigInt | DataType::Oid | DataType::TimestampTz => 2,
        DataType::Numeric(_) => 3,
        DataType::Real => 4,
        DataType::Double => 5,
        _ => 0,
    }
}

pub fn can_coerce(source: &DataType, target: &DataType, context: Coercion) -> bool {
    use DataType::*;
    let required_context = match (source, target) {
        (Array(source), Array(target)) => return can_coerce(source, target, context),
        (Time, Time | Interval) => Coercion::Implicit,
        (Timestamp | TimestampTz | Interval, Time) => Coercion::Assignment,
        (Date, Time) | (Time, Date | Timestamp | TimestampTz) => return false,
        _ if get_category(source) == get_category(target) => {
            if get_rank(source) <= get_rank(target) {
                Coercion::Implicit
            } else {
                Coercion::Assignment
            }
        }
        (_, Text | Varchar(_)) => Coercion::Assignment,
        (Text | Varchar(_), _)
        | (Integer, Boolean)
        | (Boolean, Integer)
        | (ExactFloat, Real | Double) => Coercion::Explicit,
        (_, ExactFloat) if source.is_number() => Coercion::Explicit,
        _ => return false,
    };
    context >= required_context
}

/// Whether [`Function::Cast`] returns every [`Value`] of type `source` unchanged.
pub fn is_identity_cast(source: &DataType, target: &DataType) -> bool {
    use DataType::*;
    match (source, target) {
        (Array(source), Array(target)) => is_identity_cast(source, target),
        (SmallInt, Integer | BigInt) | (Integer | Oid, BigInt) | (Real, Double) => true,
        (Numeric(_), Numeric(None)) | (Text | Varchar(_), Text | Varchar(None)) => true,
        (Timestamp, TimestampTz) | (TimestampTz, Timestamp) => true,
        _ => source == target,
    }
}

/// Whether [`Function::Cast`] reinterprets the sign bit, and so preserves neither value nor order.
pub fn is_wrapping_cast(source: &DataType, target: &DataType) -> bool {
    use DataType::{Integer, Oid, SmallInt};
    matches!((source, target), (SmallInt | Integer, Oid) | (Oid, Integer))
}

/// The limit of a declaration. A greater length identifies a catalog type, such as `regclass`.
pub const MAX_VARCHAR_LENGTH: u64 = 10 << 20;

/// The result type of `construct`, such as `UNION` or `CASE`. `None` is an unknown type.
pub fn find_common_type<'a>(
    construct: &str,
    types: impl IntoIterator<Item = Option<&'a DataType>>,
) -> Result<DataType> {
    let types: Vec<Option<&DataType>> = types.into_iter().collect();
    let Some(mut common) = types.iter().copied().flatten().next() else {
        return Ok(DataType::Text);
    };
    let is_catalog_type = *common != DataType::CATALOG_CHAR
        && matches!(common, DataType::Varchar(Some(length)) if u64::from(*length) > MAX_VARCHAR_LENGTH);
    if types.iter().all(|data_type| data_type.map_or(is_catalog_type, |known| known == common)) {
        return Ok(common.clone());
    }
    if types.contains(&Some(&DataType::Oid))
        && types.iter().flatten().all(|known| known.is_integer())
    {
        return Ok(DataType::Oid);
    }
    for data_type in types.into_iter().flatten() {
        let is_same_category = get_category(data_type) == get_category(common);
        if is_same_category && can_coerce(data_type, common, Coercion::Implicit) {
            continue;
        }
        if !is_same_category || !can_coerce(common, data_type, Coercion::Implicit) {
            let message = format!("{construct} types {common} and {data_type} cannot be matched");
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
        }
        common = data_type;
    }
    Ok(common.strip_modifiers())
}

/// Builds type-checked expressions for one session.
#[derive(Clone, Debug, Default)]
pub struct Resolver {
    pub session_zone: TimeZone,
    /// The zone of a `TIMESTAMPTZ` literal without an offset. In a stored definition, it is not the
    /// zone of the session that reads the definition.
    pub literal_zone: TimeZone,
}

impl Resolver {
    pub fn new(zone: TimeZone) -> Self {
        Self { session_zone: zone.clone(), literal_zone: zone }
    }

    /// Parses `text`, which evaluates to string literals, as `target`.
    pub fn cast_literal_text(&self, text: Expr, target: DataType) -> Expr {
        build_cast(text, target, &self.literal_zone)
    }

    /// Converts `operand` to exactly the type `target`.
    pub fn coerce(
        &self,
        operand: impl Into<Operand>,
        target: &DataType,
        context: Coercion,
    ) -> Result<Expr> {
        let base_type = target.strip_modifiers();
        let expr = match operand.into() {
            Operand::Typed(expr) => expr,
            Operand::Unknown(None) => return Ok(Expr::null(target.clone())),
            Operand::Unknown(Some(text)) => Expr::literal(
                parse_value_in_zone(&text, &base_type, &self.literal_zone)?,
                base_type.clone(),
            ),
        };
        let (source, zone) = (expr.get_type(), &self.session_zone);
        if source == target {
            return Ok(expr);
        }
        if !can_coerce(source, target, context) {
            return Err(match context {
                Coercion::Explicit => Error::new(
                    SqlState::CANNOT_COERCE,
                    format!("cannot cast type {source} to {target}"),
                ),
                _ => Error::new(
                    SqlState::DATATYPE_MISMATCH,
                    format!("expected type {target}, but the expression is of type {source}"),
                ),
            });
        }
        let has_length =
            matches!(target.get_element_type().unwrap_or(target), DataType::Varchar(Some(_)));
        if has_length && context != Coercion::Explicit {
            return Ok(Expr::call(
                Function::CheckLength,
                vec![build_cast(expr, base_type, zone)],
                target.clone(),
            ));
        }
        // A cast that fails stays in the tree, because no row may reach it.
        Ok(match expr.as_literal().map(|value| cast_value(value, source, target, zone)) {
            Some(Ok(value)) => Expr::literal(value, target.clone()),
            _ => build_cast(expr, target.clone(), zone),
        })
    }

    /// Converts `operands` to their common type, and returns that type too.
    pub fn coerce_to_common_type(
        &self,
        construct: &str,
        operands: Vec<Operand>,
    ) -> Result<(Vec<Expr>, DataType)> {
        let common = find_common_type(construct, operands.iter().map(Operand::get_type))?;
        let exprs =
            operands.into_iter().map(|operand| self.coerce(operand, &common, Coercion::Implicit));
        Ok((exprs.collect::<Result<_>>()?, common))
    }
}
