//! Bounds the memory of one evaluation. A function such as `repeat` or `generate_series` can give
//! each row a value of many megabytes, and such a batch is evaluated in slices.

use std::ops::Range;

use cutwise_types::{Error, Result, SqlState};

const MAX_RESULT_BYTES: usize = 64 << 20;
/// Exempts a long batch of ordinary values, whose owner has reserved memory for it.
const EXEMPT_BYTES_PER_ROW: usize = 1 << 10;
const SLICE_COUNT: usize = 16;

/// Fails if the results for `row_count` rows may not have `byte_count` bytes. One row always may.
#[inline]
pub(crate) fn check_result_size(byte_count: usize, row_count: usize) -> Result<()> {
    let max_bytes = MAX_RESULT_BYTES + EXEMPT_BYTES_PER_ROW * row_count;
    if byte_count > max_bytes && row_count > 1 {
        return Err(create_size_error(row_count, max_bytes));
    }
    Ok(())
}

#[cold]
fn create_size_error(row_count: usize, max_bytes: usize) -> Error {
    let message = format!(
        "out of query memory: an expression's values for {row_count} rows exceed {max_bytes} bytes"
    );
    Error::new(SqlState::OUT_OF_MEMORY, message)
}

/// Returns the slices in which to evaluate a batch of `row_count` rows again, or `error` if smaller
/// batches would not avoid it.
pub fn split_failed_batch(
    error: Error,
    row_count: usize,
) -> Result<impl Iterator<Item = Range<usize>>> {
    if error.state != SqlState::OUT_OF_MEMORY || row_count <= 1 {
        return Err(error);
    }
    let length = row_count.div_ceil(SLICE_COUNT);
    Ok((0..row_count).step_by(length).map(move |start| start..row_count.min(start + length)))
}
