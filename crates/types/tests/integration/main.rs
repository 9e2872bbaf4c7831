//! Properties of values and columns. The expression crate compares text formats with PostgreSQL.

mod columns;
mod numbers;
