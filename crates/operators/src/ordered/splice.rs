//! Builds a batch from ranges of the rows of others, with one copy of each value.

use std::ops::Range;
use std::sync::Arc;

use cutwise_types::simd::map_slice;
use cutwise_types::{Batch, Column, ColumnData, find_set_indexes};

/// Some rows of the source with this index.
pub(super) type Piece = (usize, Range<usize>);

/// Returns the `rows` for which `is_removed` is false.
pub(crate) fn remove_rows(rows: &Batch, is_removed: &[bool]) -> Batch {
    const MIN_MEAN_PIECE_LENGTH: usize = 24;
    let removed_rows = find_set_indexes(is_removed);
    if MIN_MEAN_PIECE_LENGTH * removed_rows.len() > rows.row_count {
        return rows.filter(&map_slice(is_removed, |is_removed| !is_removed));
    }
    let mut start = 0;
    let ends = removed_rows.into_iter().map(|row| row as usize).chain([rows.row_count]);
    splice_rows(
        &[rows],
        &Vec::from_iter(ends.map(|end| (0, std::mem::replace(&mut start, end + 1)..end))),
    )
}

pub(super) fn splice_rows(sources: &[&Batch], pieces: &[Piece]) -> Batch {
    if let [(source, rows)] = pieces {
        return sources[*source].slice(rows.clone());
    }
    let row_count = pieces.iter().map(|piece| piece.1.len()).sum();
    let columns = (0..sources[0].columns.len()).map(|index| {
        let columns = Vec::from_iter(sources.iter().map(|source| &*source.columns[index]));
        Arc::new(splice_column(&columns, pieces, row_count).unwrap_or_else(|| {
            if let [column] = columns[..] {
                return column.take(&Vec::from_iter(
                    pieces.iter().flat_map(|(_, rows)| rows.start as u32..rows.end as u32),
                ));
            }
            Column::concatenate(&Vec::from_iter(
                pieces.iter().map(|(source, rows)| columns[*source].slice(rows.clone())),
            ))
        }))
    });
    Batch::new(columns.collect(), row_count)
}

/// Returns `None` unless all `columns` have one representation of a fixed width.
fn splice_column(columns: &[&Column], pieces: &[Piece], row_count: usize) -> Option<Column> {
    macro_rules! splice {
        ($pattern:pat $(if $guard:expr)? => $values:ident) => {{
            let sources = columns.iter().map(|column| match &column.data {
                $pattern $(if $guard)? => Some(&$values[..]),
                _ => None,
            });
            splice_values(&sources.collect::<Option<Vec<_>>>()?, pieces, row_count)
        }};
    }
    let data = match &columns[0].data {
        ColumnData::Boolean(_) => {
            ColumnData::Boolean(splice!(ColumnData::Boolean(values) => values))
        }
        ColumnData::Integer(_) => {
            ColumnData::Integer(splice!(ColumnData::Integer(values) => values))
        }
        ColumnData::Float(_) => ColumnData::Float(splice!(ColumnData::Float(values) => values)),
        ColumnData::Decimal { scale: first_scale, .. } => ColumnData::Decimal {
            scale: *first_scale,
            mantissas: splice!(ColumnData::Decimal { scale, mantissas } if scale == first_scale => mantissas),
        },
        ColumnData::Text { dictionary: first, .. } => ColumnData::Text {
            dictionary: first.clone(),
            codes: splice!(ColumnData::Text { dictionary, codes } if Arc::ptr_eq(dictionary, first) => codes),
        },
        _ => return None,
    };
    let nulls = columns.iter().any(|column| column.nulls.is_some()).then(|| {
        let mut nulls = Vec::with_capacity(row_count);
        for (source, rows) in pieces {
            match &columns[*source].nulls {
                Some(flags) => nulls.extend_from_slice(&flags[rows.clone()]),
                None => nulls.resize(nulls.len() + rows.len(), false),
            }
        }
        nulls
    });
    Some(Column::new(data, nulls))
}

fn splice_values<T: Copy>(sources: &[&[T]], pieces: &[Piece], row_count: usize) -> Vec<T> {
    let mut values = Vec::with_capacity(row_count);
    pieces
        .iter()
        .for_each(|(source, rows)| values.extend_from_slice(&sources[*source][rows.clone()]));
    values
}
