//! Type names.

use cutwise_expression::MAX_VARCHAR_LENGTH;
use cutwise_types::{DataType, Error, POSTGRES_TYPES, Result};
use sqlparser::ast::{self, ArrayElemTypeDef, CharacterLength, ExactNumberInfo, TimezoneInfo};

use super::naming::{get_catalog_object_name, get_unqualified_name};

const MAX_NUMERIC_PRECISION: u64 = 1000;

pub fn bind_data_type(syntax: &ast::DataType) -> Result<DataType> {
    use ast::DataType as Syntax;
    let create_error =
        || Error::unsupported(format_args!("type {}", syntax.to_string().to_lowercase()));
    Ok(match syntax {
        Syntax::Bool | Syntax::Boolean => DataType::Boolean,
        Syntax::SmallInt(None) | Syntax::Int2(None) => DataType::SmallInt,
        Syntax::Int(None) | Syntax::Integer(None) | Syntax::Int4(None) => DataType::Integer,
        Syntax::BigInt(None) | Syntax::Int8(None) => DataType::BigInt,
        Syntax::Numeric(digits) | Syntax::Decimal(digits) | Syntax::Dec(digits) => match *digits {
            ExactNumberInfo::None => DataType::Numeric(None),
            ExactNumberInfo::Precision(precision) => bind_numeric(precision, 0)?,
            ExactNumberInfo::PrecisionAndScale(precision, scale) => bind_numeric(precision, scale)?,
        },
        Syntax::Real | Syntax::Float4 | Syntax::Float(ExactNumberInfo::Precision(1..=24)) => {
            DataType::Real
        }
        Syntax::DoublePrecision
        | Syntax::Float8
        | Syntax::Double(ExactNumberInfo::None)
        | Syntax::Float(ExactNumberInfo::None | ExactNumberInfo::Precision(25..=53)) => {
            DataType::Double
        }
        Syntax::Text => DataType::Text,
        Syntax::Uuid => DataType::Uuid,
        Syntax::Varchar(length)
        | Syntax::CharacterVarying(length)
        | Syntax::CharVarying(length) => match length {
            None => DataType::Varchar(None),
            Some(CharacterLength::IntegerLength {
                length: length @ 1..=MAX_VARCHAR_LENGTH,
                unit: None,
            }) => DataType::Varchar(Some(*length as u32)),
            Some(_) => return Err(create_error()),
        },
        Syntax::Date => DataType::Date,
        Syntax::Time(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
            DataType::Time
        }
        Syntax::Timestamp(None | Some(6), zone) => match zone {
            TimezoneInfo::None | TimezoneInfo::WithoutTimeZone => DataType::Timestamp,
            TimezoneInfo::Tz | TimezoneInfo::WithTimeZone => DataType::TimestampTz,
        },
        Syntax::Interval { fields: None, precision: None } => DataType::Interval,
        Syntax::Array(
            ArrayElemTypeDef::SquareBracket(element, _) | ArrayElemTypeDef::Qualified(element, _),
        ) => match &**element {
            Syntax::Array(_) => return Err(Error::unsupported("a multidimensional array")),
            element => bind_data_type(element)?.to_array(),
        },
        Syntax::Custom(name, modifiers) if modifiers.is_empty() => {
            let type_name = get_unqualified_name(name)?;
            let entry = POSTGRES_TYPES.iter().find(|entry| entry.name == type_name);
            let entry = entry.ok_or_else(create_error)?;
            get_catalog_object_name(name, "type").map(|_| entry.data_type.clone())?
        }
        _ => return Err(create_error()),
    })
}

fn bind_numeric(precision: u64, scale: i64) -> Result<DataType> {
    if !(1..=MAX_NUMERIC_PRECISION).contains(&precision) {
        return Err(Error::invalid_parameter(format!(
            "NUMERIC precision {precision} must be between 1 and {MAX_NUMERIC_PRECISION}"
        )));
    }
    if !(0..=precision as i64).contains(&scale) {
        return Err(Error::invalid_parameter(format!(
            "NUMERIC scale {scale} must be between 0 and precision {precision}"
        )));
    }
    Ok(DataType::Numeric(Some((precision as u16, scale as u16))))
}

/// Returns the `pg_type` name of `data_type`, or of its elements.
pub fn get_catalog_name(data_type: &DataType) -> Option<&'static str> {
    let base_type = data_type.get_element_type().unwrap_or(data_type).strip_modifiers();
    POSTGRES_TYPES.iter().find(|entry| entry.data_type == base_type).map(|entry| entry.name)
}

/// Also accepts a timestamp with fewer than 6 fractional digits, and returns their number.
pub fn bind_cast_type(syntax: &ast::DataType) -> Result<(DataType, Option<u32>)> {
    match *syntax {
        ast::DataType::Timestamp(Some(precision @ 0..6), zone) => {
            Ok((bind_data_type(&ast::DataType::Timestamp(None, zone))?, Some(precision as u32)))
        }
        _ => Ok((bind_data_type(syntax)?, None)),
    }
}
