//! External row formats: CSV, Parquet and model files, `COPY` data and PostgreSQL binary values.

mod arrow_column;
mod binary_value;
mod column_match;
mod copy_decoder;
mod copy_encoder;
mod csv_file;
mod csv_header;
mod csv_input;
mod dataset;
mod file;
mod model_file;
mod options;
mod parquet_file;
mod parquet_schema;
mod record;
mod text_value;
mod zoned_text;

pub use binary_value::{decode_binary_value, encode_binary_value};
pub use copy_decoder::{CopyDecoder, CopyEncoding};
pub use copy_encoder::{CopyEncoder, ValueFormat, encode_tuple};
pub use csv_file::encode_file_field;
pub use file::FileReader;
pub use options::{DateOrder, DecimalSeparator, FileOptions};
pub use record::{CsvDialect, decode_text_value};
