//! SQL values, columns, identifiers and errors.

mod array_dictionary;
mod batch;
mod block_cache;
pub mod calendar;
mod column;
mod column_builder;
mod compare;
mod data_type;
mod error;
mod exact_float;
mod exact_hash;
mod hash;
mod identifiers;
mod inline_text;
mod key_hash;
mod numeric;
mod oid;
mod possible_loss;
mod quote;
mod quotients;
mod schema;
pub mod simd;
mod small_numeric;
mod sql_identifier;
mod text;
mod time_zone;
mod uuid;
mod value;

pub use array_dictionary::ArrayDictionary;
pub use batch::Batch;
pub use block_cache::{BlockCacheScope, CachingAllocator, free_cached_blocks};
pub use column::{Column, ColumnData, NULL_INDEX};
pub use compare::{canonicalize_float, compare_floats, compare_rows, compare_texts};
pub use data_type::DataType;
pub use error::{Error, Result, RetryCause, SqlState};
pub use exact_float::{
    ExactFloat, FloatFormat, create_float_overflow_error, decompose_float, is_negative_zero,
};
pub use exact_hash::{hash_exact_row, hash_exact_rows, update_exact_hashes};
pub use hash::{combine_hashes, hash_column, hash_row, hash_rows, hash_text, hash_value, mix_bits};
pub use identifiers::{NodeId, NodeSet, Position, SnapshotId, TableId};
pub use inline_text::{MAX_INLINE_LENGTH, NumberedTextBuilder, Text};
pub use key_hash::{MAX_KEY_DIGIT_COUNT, StemHash, hash_key_text, hash_key_texts};
pub use numeric::{MAX_RESULT_SCALE, Numeric, Rounding, compute_power_of_ten};
pub use oid::{POSTGRES_TYPES, PostgresType};
pub use possible_loss::PossibleLoss;
pub use quote::{quote_identifier, quote_literal};
pub use quotients::{LIMB_BIT_COUNT, Quotients, divide_decimals};
pub use schema::{ColumnSchema, ForeignKey, Retention, TableSchema, ViewEnvironment};
pub use simd::find_set_indexes;
pub use small_numeric::SmallNumeric;
pub use sql_identifier::format_identifier;
pub use text::{
    format_value, format_value_in_zone, parse_value, parse_value_in_zone, truncate_text,
    write_cell, write_digits, write_value,
};
pub use time_zone::{TimeZone, format_offset};
pub use uuid::{format_uuid, parse_uuid};
pub use value::{Interval, MICROSECONDS_PER_DAY, Value};
