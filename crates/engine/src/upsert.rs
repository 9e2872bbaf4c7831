//! Inserts rows under a primary key, with or without `ON CONFLICT`.

use cutwise_expression::Expr;
use cutwise_segment::TableSnapshot;
use cutwise_sql::OnConflict;
use cutwise_storage::create_duplicate_key_error;
use cutwise_types::{Batch, Error, Result, SqlState, Value, compare_rows};

use crate::dml::{check_not_null, project_rows};
use crate::write_set::TableWrites;

/// Adds `rows` to `writes`, and returns the rows that were inserted or updated, in input order.
pub fn upsert_rows(
    writes: &mut TableWrites,
    committed: &TableSnapshot,
    rows: Batch,
    on_conflict: Option<&OnConflict>,
) -> Result<Batch> {
    let existing_ids = writes.find_conflicts(committed, &rows)?;
    let keys = rows.select_columns(&writes.schema.primary_key);
    let is_repeated = find_repeated_keys(&keys);
    let is_new: Vec<bool> =
        (0..rows.row_count).map(|row| existing_ids[row].is_none() && !is_repeated[row]).collect();
    let written = match (is_new.iter().position(|is_new| !is_new), on_conflict) {
        (None, _) => rows,
        (Some(row), None) => {
            return Err(create_duplicate_key_error(&writes.schema, &keys, row));
        }
        (Some(_), Some(OnConflict::DoNothing)) => rows.filter(&is_new),
        (Some(_), Some(OnConflict::DoUpdate { .. })) if is_repeated.contains(&true) => {
            let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
            return Err(Error::new(SqlState::CARDINALITY_VIOLATION, message));
        }
        (Some(_), Some(OnConflict::DoUpdate { new_row, predicate })) => update_existing_rows(
            writes,
            committed,
            &rows,
            &existing_ids,
            new_row,
            predicate.as_slice(),
        )?,
    };
    writes.insert_rows(written.clone());
    Ok(written)
}

/// Marks each row whose key equals that of an earlier row.
fn find_repeated_keys(keys: &Batch) -> Vec<bool> {
    let keys = keys.to_rows();
    let mut order: Vec<usize> = (0..keys.len()).collect();
    order.sort_by(|&left, &right| compare_rows(&keys[left], &keys[right]));
    let mut is_repeated = vec![false; keys.len()];
    for pair in order.windows(2) {
        is_repeated[pair[1]] = compare_rows(&keys[pair[0]], &keys[pair[1]]).is_eq();
    }
    is_repeated
}

/// Deletes the existing rows that satisfy `predicates`. Returns their new versions and the
/// proposed rows that have no conflict.
fn update_existing_rows(
    writes: &mut TableWrites,
    committed: &TableSnapshot,
    proposed: &Batch,
    existing_ids: &[Option<u64>],
    new_row: &[Expr],
    predicates: &[Expr],
) -> Result<Batch> {
    let mut written_rows = Vec::new();
    for (row, &existing_id) in existing_ids.iter().enumerate() {
        let Some(existing_id) = existing_id else {
            written_rows.push(proposed.get_row(row));
            continue;
        };
        let values = [writes.read_row(committed, existing_id)?, proposed.get_row(row)].concat();
        let input = Batch::from_rows(values.len(), &[values]);
        if project_rows(predicates, &input)?
            .get_row(0)
            .iter()
            .all(|value| *value == Value::Boolean(true))
        {
            written_rows.push(project_rows(new_row, &input)?.get_row(0));
            writes.delete_rows([existing_id]);
        }
    }
    let written = Batch::from_rows(new_row.len(), &written_rows);
    check_not_null(&writes.schema, &written)?;
    Ok(written)
}
