//! External row formats: CSV and Parquet files, `COPY` data and PostgreSQL binary values.

mod arrow_column;
mod binary_value;
mod copy_decoder;
mod copy_encoder;
mod csv_file;
mod csv_header;
mod csv_value;
mod file;
mod parquet_file;
mod record;

pub use binary_value::{decode_binary_value, encode_binary_value};
pub use copy_decoder::{CopyDecoder, CopyEncoding};
pub use copy_encoder::{CopyEncoder, ValueFormat, encode_csv_field, encode_tuple};
pub use csv_value::{CsvOptions, DateOrder};
pub use file::FileReader;
pub use record::{CsvDialect, decode_text_value};
