//! Applies the catalog's outcomes of writes to several homes to their [intents](crate::fragment::intents).
//!
//! A read applies the outcomes to its own clone of the fragment, so it needs no entry from the home.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::{PlantedFault, is_fault_planted, run_compute};
use cutwise_segment::TableSnapshot;
use cutwise_types::{Batch, Error, NodeId, NodeSet, Result, TableId};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::Store;
use crate::context::{Context, create_refusal};
use crate::fragment::Fragment;
use crate::fragment::entry::Change;
use crate::fragment::keys::find_rows_by_key;
use crate::home::check_writable;
use crate::local::LocalCopy;
use crate::local::state::CopyState;
use crate::pin::create_snapshot;
use crate::write::lock_when_writable;

/// How long one attempt to read or write waits for an outcome. It is below every fence lease.
const DECISION_TIMEOUT: Duration = Duration::from_millis(1500);

pub(crate) const LOST_OUTCOME_HINT: &str = "was lost in a recovery, see `cutwise status`";

/// What one catalog version knows of the writes to several homes, which have consecutive numbers.
#[derive(Clone, Debug, Default)]
pub struct WriteOutcomes {
    pub next_number: u64,
    pub undecided_numbers: BTreeSet<u64>,
    /// Ascending. The catalog's voters may have lost the outcomes of these writes.
    pub unknown_ranges: Arc<Vec<Range<u64>>>,
    /// Ascending. The other numbers below `next_number` are those of aborted writes.
    pub committed_ranges: Arc<Vec<Range<u64>>>,
    /// The homes that are known to wait for one of `unknown_ranges`.
    pub waiting_homes: NodeSet,
    /// Whether this node has stored the version. It can then report each outcome that it logs.
    pub is_stored: bool,
}

fn contains_number(ranges: &[Range<u64>], number: u64) -> bool {
    let index = ranges.partition_point(|range| range.end <= number);
    ranges.get(index).is_some_and(|range| range.start <= number)
}

impl WriteOutcomes {
    /// Returns whether the write is committed, or `None` if this version does not know that yet.
    pub(crate) fn find_outcome(&self, number: u64) -> Option<bool> {
        let is_open = number >= self.next_number
            || self.undecided_numbers.contains(&number)
            || contains_number(&self.unknown_ranges, number);
        (!is_open).then(|| contains_number(&self.committed_ranges, number))
    }

    /// Resolves the decided intents on `tables` in a clone of `fragment`.
    pub(crate) fn apply_to(&self, fragment: &Fragment, tables: &[TableId]) -> Result<Fragment> {
        let mut fragment = fragment.clone();
        fragment.resolve_intents(|intent| {
            self.find_outcome(intent.number).filter(|_| intent.changes_any_table(tables))
        })?;
        Ok(fragment)
    }

    /// As [`Self::apply_to`], and takes the undecided intents for aborted.
    pub(crate) fn apply_or_abort(&self, fragment: &Fragment, table: TableId) -> Result<Fragment> {
        let mut fragment = fragment.clone();
        fragment.resolve_intents(|intent| {
            let is_committed = self.find_outcome(intent.number) == Some(true);
            intent.changes_any_table(&[table]).then_some(is_committed)
        })?;
        Ok(fragment)
    }
}

/// The primary keys that an insertion looks up in a table.
#[derive(Clone)]
pub struct KeyLookup {
    pub table: TableId,
    pub key_columns: Vec<usize>,
    pub keys: Batch,
}

/// Returns `fragment` with the committed rows of `tables`. Fails with 57P03 if a write to them is undecided.
pub(crate) fn settle_fragment(
    context: &Context,
    home: NodeId,
    fragment: &Fragment,
    tables: &[TableId],
) -> Result<Fragment> {
    let mut fragment = context.get_configuration().write_outcomes.apply_to(fragment, tables)?;
    if is_fault_planted(PlantedFault::GuessedOutcome) {
        fragment.resolve_intents(|_| Some(false))?;
    }
    match fragment.has_intent(tables) {
        true => Err(create_undecided_error(context, home)),
        false => Ok(fragment),
    }
}

/// Returns rows in which each key of `lookup` is as present as in the committed ones, or `None` if that
/// depends on an undecided write. Other keys may be in both the old and the new rows of such a write.
pub(crate) async fn create_key_snapshot(
    context: &Context,
    fragment: &Fragment,
    lookup: &KeyLookup,
) -> Result<Option<TableSnapshot>> {
    let tables = [lookup.table];
    let fragment = context.get_configuration().write_outcomes.apply_to(fragment, &tables)?;
    let snapshot = create_snapshot(context, context.node, &fragment, lookup.table)?;
    if !fragment.has_intent(&tables) {
        return Ok(Some(snapshot));
    }
    let KeyLookup { table, key_columns, keys } = lookup.clone();
    run_compute(move || {
        let certain_rows = fragment.omit_undecided_rows(&tables)?.get_table(table);
        let row_ids = find_rows_by_key(&snapshot, &key_columns, &keys)?;
        let certain_ids = find_rows_by_key(&certain_rows.create_snapshot(), &key_columns, &keys)?;
        Ok((row_ids == certain_ids).then_some(snapshot))
    })
    .await
}

pub(crate) fn create_undecided_error(context: &Context, home: NodeId) -> Error {
    let is_lost = context.get_configuration().write_outcomes.waiting_homes.contains(home);
    create_refusal(format!(
        "node {} has prepared a write to several homes, and its outcome {}",
        context.format_names([home]),
        if is_lost { LOST_OUTCOME_HINT } else { "is not known yet" }
    ))
}

impl Store {
    /// Lists the home and the write number of each intent in this node's copies.
    pub fn list_intents(&self) -> Vec<(NodeId, u64)> {
        let mut intents = Vec::new();
        for (&home, copy) in self.shared.copies.lock().clone().iter() {
            intents.extend(copy.read_state().fragment.intents.iter().map(|it| (home, it.number)));
        }
        intents
    }
}

/// Waits briefly until the outcome of each intent on `tables` is known, and returns whether it is.
/// The caller must hold no fence, for which such a write may be waiting.
pub(crate) async fn wait_for_outcomes(
    context: &Context,
    copy: &LocalCopy,
    tables: &[TableId],
) -> bool {
    let is_decided = |state: &CopyState| {
        let mut intents = state.fragment.intents.iter();
        intents.all(|intent| {
            !intent.changes_any_table(tables)
                || context.get_configuration().write_outcomes.find_outcome(intent.number).is_some()
        })
    };
    is_decided(&copy.read_state())
        || is_fault_planted(PlantedFault::GuessedOutcome)
        || timeout(DECISION_TIMEOUT, copy.wait_until::<()>(|state| is_decided(state).into()))
            .await
            .is_ok()
}

/// Logs the outcome of each intent of the own fragment, which frees the rows that lose.
pub(crate) async fn log_outcomes(
    context: Arc<Context>,
    copy: Arc<LocalCopy>,
    write_lock: Arc<Mutex<()>>,
) {
    let find_resolution = |state: &CopyState| {
        state.fragment.intents.iter().find_map(|intent| {
            let number = intent.number;
            let outcomes = &context.get_configuration().write_outcomes;
            let is_committed = outcomes.find_outcome(number).filter(|_| outcomes.is_stored)?;
            let is_logged = state.pending.iter().any(|pending| pending.entry.resolves(number));
            (!is_logged && check_writable(&context, state).is_ok())
                .then_some(Change::Resolve { number, is_committed })
        })
    };
    loop {
        copy.wait_until(|state| find_resolution(state).into()).await;
        let Ok(_lock) = lock_when_writable(&context, &copy, write_lock.clone()).await else {
            continue;
        };
        copy.update_state(|state| {
            find_resolution(state).map(|change| state.handle_write(change.into()))
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_aborted_only_if_it_was_assigned_and_has_ended() {
        let outcomes = WriteOutcomes {
            next_number: 9,
            unknown_ranges: Arc::new(Vec::from_iter(std::iter::once(7..8))),
            undecided_numbers: [3].into(),
            committed_ranges: Arc::new(vec![0..2, 4..6]),
            ..WriteOutcomes::default()
        };
        let (commit, abort) = (Some(true), Some(false));
        assert_eq!(
            [0, 1, 2, 3, 4, 5, 6, 7, 8, 9].map(|number| outcomes.find_outcome(number)),
            [commit, commit, abort, None, commit, commit, abort, None, abort, None]
        );
    }
}
