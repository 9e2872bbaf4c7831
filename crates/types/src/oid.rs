//! How PostgreSQL's catalog and protocol identify types.

use crate::DataType;

/// A type modifier counts the length header of a variable-length value.
const MODIFIER_OFFSET: i32 = 4;

/// A row of `pg_type`.
pub struct PostgresType {
    pub data_type: DataType,
    pub name: &'static str,
    pub oid: u32,
    pub array_oid: u32,
    /// In bytes, or -1 if it varies.
    pub length: i16,
}

const fn define(
    data_type: DataType,
    name: &'static str,
    oid: u32,
    array_oid: u32,
    length: i16,
) -> PostgresType {
    PostgresType { data_type, name, oid, array_oid, length }
}

pub static POSTGRES_TYPES: [PostgresType; 15] = [
    define(DataType::Boolean, "bool", 16, 1000, 1),
    define(DataType::SmallInt, "int2", 21, 1005, 2),
    define(DataType::Integer, "int4", 23, 1007, 4),
    define(DataType::BigInt, "int8", 20, 1016, 8),
    define(DataType::Numeric(None), "numeric", 1700, 1231, -1),
    define(DataType::Real, "float4", 700, 1021, 4),
    define(DataType::Double, "float8", 701, 1022, 8),
    define(DataType::Text, "text", 25, 1009, -1),
    define(DataType::Varchar(None), "varchar", 1043, 1015, -1),
    define(DataType::Date, "date", 1082, 1182, 4),
    define(DataType::Time, "time", 1083, 1183, 8),
    define(DataType::Timestamp, "timestamp", 1114, 1115, 8),
    define(DataType::TimestampTz, "timestamptz", 1184, 1185, 8),
    define(DataType::Interval, "interval", 1186, 1187, 16),
    define(DataType::Uuid, "uuid", 2950, 2951, 16),
];

impl DataType {
    pub fn from_oid(oid: u32) -> Option<Self> {
        let entry =
            POSTGRES_TYPES.iter().find(|entry| entry.oid == oid || entry.array_oid == oid)?;
        Some(if entry.oid == oid { entry.data_type.clone() } else { entry.data_type.to_array() })
    }

    /// Returns 0 for a type that clients never see.
    pub fn get_oid(&self) -> u32 {
        match self {
            _ if *self == Self::CATALOG_CHAR => 18,
            Self::Oid => 26,
            Self::Array(element_type) if **element_type == Self::Oid => 1028,
            Self::Array(element_type) => {
                element_type.find_entry().map_or(0, |entry| entry.array_oid)
            }
            _ => self.find_entry().map_or(0, |entry| entry.oid),
        }
    }

    /// See [`PostgresType::length`].
    pub fn get_length(&self) -> i16 {
        self.find_entry().map_or(-1, |entry| entry.length)
    }

    /// Returns the declared precision and scale, or length, in the encoding of `atttypmod`.
    pub fn get_modifier(&self) -> i32 {
        match self {
            &Self::Numeric(Some((precision, scale))) => {
                (i32::from(precision) << 16 | i32::from(scale)) + MODIFIER_OFFSET
            }
            &Self::Varchar(Some(length)) => MODIFIER_OFFSET.saturating_add_unsigned(length),
            Self::Array(element_type) => element_type.get_modifier(),
            _ => -1,
        }
    }

    /// The inverse of [`Self::get_modifier`].
    pub fn apply_modifier(self, modifier: i32) -> Self {
        let Ok(bits) = u32::try_from(modifier.saturating_sub(MODIFIER_OFFSET)) else { return self };
        match self {
            Self::Numeric(_) => Self::Numeric(Some(((bits >> 16) as u16, bits as u16))),
            Self::Varchar(_) => Self::Varchar(Some(bits)),
            Self::Array(element_type) => element_type.apply_modifier(modifier).to_array(),
            other => other,
        }
    }

    fn find_entry(&self) -> Option<&'static PostgresType> {
        POSTGRES_TYPES
            .iter()
            .find(|entry| std::mem::discriminant(&entry.data_type) == std::mem::discriminant(self))
    }
}
