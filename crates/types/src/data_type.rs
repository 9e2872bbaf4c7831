//! SQL data types.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum DataType {
    Boolean,
    SmallInt,
    Integer,
    BigInt,
    /// The precision and scale, if declared. Results of arithmetic declare none.
    Numeric(Option<(u16, u16)>),
    Real,
    Double,
    Text,
    /// The maximum number of characters, if declared.
    Varchar(Option<u32>),
    Date,
    Timestamp,
    TimestampTz,
    Interval,
    /// A one-dimensional array.
    Array(Box<DataType>),
    /// An unrounded sum of products of floating-point numbers. Only the planner creates it.
    ExactFloat,
    /// A time of day. Stored catalogs number the variants, so new ones come last.
    Time,
    /// Its values are their canonical text, which sorts as the 16 bytes do.
    Uuid,
    /// An unsigned 32-bit integer. Only catalog queries have it, where a client needs this very type.
    Oid,
}

impl DataType {
    /// PostgreSQL's one-byte `"char"`, which only catalog queries use. No declaration has this length.
    pub const CATALOG_CHAR: Self = Self::Varchar(Some(u32::MAX));

    pub fn is_integer(&self) -> bool {
        matches!(self, Self::SmallInt | Self::Integer | Self::BigInt | Self::Oid)
    }

    pub fn is_float(&self) -> bool {
        matches!(self, Self::Real | Self::Double)
    }

    pub fn is_number(&self) -> bool {
        self.is_integer() || self.is_float() || matches!(self, Self::Numeric(_))
    }

    pub fn is_text(&self) -> bool {
        matches!(self, Self::Text | Self::Varchar(_))
    }

    pub fn is_datetime(&self) -> bool {
        matches!(self, Self::Date | Self::Timestamp | Self::TimestampTz)
    }

    pub fn get_element_type(&self) -> Option<&Self> {
        if let Self::Array(element_type) = self { Some(element_type) } else { None }
    }

    pub fn to_array(&self) -> Self {
        Self::Array(Box::new(self.clone()))
    }

    /// Removes a declared precision, scale or length.
    pub fn strip_modifiers(&self) -> Self {
        match self {
            Self::Numeric(_) => Self::Numeric(None),
            Self::Varchar(_) => Self::Varchar(None),
            Self::Array(element_type) => element_type.strip_modifiers().to_array(),
            _ => self.clone(),
        }
    }

    /// The values of an integer type. Any other type gets the range of `BIGINT`.
    pub fn get_integer_range(&self) -> std::ops::RangeInclusive<i64> {
        match self {
            Self::SmallInt => i16::MIN.into()..=i16::MAX.into(),
            Self::Integer => i32::MIN.into()..=i32::MAX.into(),
            Self::Oid => 0..=u32::MAX.into(),
            _ => i64::MIN..=i64::MAX,
        }
    }
}

/// The name that PostgreSQL's `format_type` returns.
impl std::fmt::Display for DataType {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Numeric(Some((precision, scale))) => {
                return write!(formatter, "numeric({precision},{scale})");
            }
            Self::Varchar(Some(length)) => return write!(formatter, "character varying({length})"),
            Self::Array(element_type) => return write!(formatter, "{element_type}[]"),
            Self::Boolean => "boolean",
            Self::SmallInt => "smallint",
            Self::Integer => "integer",
            Self::BigInt => "bigint",
            Self::Numeric(None) => "numeric",
            Self::Real => "real",
            Self::Double => "double precision",
            Self::Text => "text",
            Self::Varchar(None) => "character varying",
            Self::Date => "date",
            Self::Timestamp => "timestamp without time zone",
            Self::TimestampTz => "timestamp with time zone",
            Self::Time => "time without time zone",
            Self::Interval => "interval",
            Self::Uuid => "uuid",
            Self::Oid => "oid",
            Self::ExactFloat => "exact_float",
        })
    }
}
