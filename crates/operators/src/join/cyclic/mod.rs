//! Runs a tree of inner joins whose keys form a cycle as one worst-case-optimal join.
//!
//! Binary joins enumerate every path of a cycle before the last one closes it, which is quadratic
//! in a frequent key. This join binds one key at a time, and iterates over the input that has the fewest
//! candidates. Each node decides from its own rows. journal/design/bounded-joins.md has the measurements.

mod search;
mod tree;

use cutwise_algebra::Plan;
use cutwise_types::{Batch, Result, find_set_indexes};
use search::{Search, Trie};
use tree::{Atom, JoinTree};

use crate::keys::{Access, KeyTable, ValueMap};
use crate::parallel::count_read_rows;
use crate::relation::find_non_null_rows;
use crate::stream::{CHUNK_ROW_COUNT, Flow, Sink, emit_batch};
use crate::{LocalContext, Relation, execute_local};

/// All inputs are held in memory, and are computed again if binary joins turn out to be faster.
const MAX_INPUT_ROW_COUNT: usize = 1 << 23;
/// Binary joins are used unless one of them outputs this many times the rows of all inputs.
const MIN_EXPANSION: u64 = 4;
/// A pair of a binary join costs as much as this many steps of the search.
const STEPS_PER_PAIR: u64 = 3;
/// The steps are estimated from one in this many prefixes.
const SAMPLING_RATIO: u64 = 64;
const STEP_NANOSECONDS: u128 = 4;
/// The memory for one key of one row, with its id, its sorted copy and its entry of a hash table.
const KEY_BYTES: usize = 48;

/// Returns `None`, and outputs nothing, if binary joins should run instead.
pub(crate) fn stream_cyclic_join(
    plan: &Plan,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Option<Flow>> {
    let Some(tree) = JoinTree::from_plan(plan) else { return Ok(None) };
    let is_forced = context.resources.limits.forces_cyclic_joins;
    let estimate_rows = |atom: &Atom<'_>| {
        count_read_rows(atom.plan, context).filter(|&count| count <= MAX_INPUT_ROW_COUNT)
    };
    let Some(estimates) = tree.atoms.iter().map(estimate_rows).collect::<Option<Vec<_>>>() else {
        return Ok(None);
    };
    let mut inputs = Inputs { tree: &tree, relations: vec![None; tree.atoms.len()], context };
    let outcome = inputs.count_largest_join(&estimates).and_then(|pair_count| {
        let is_large = pair_count > MIN_EXPANSION * estimates.iter().sum::<usize>() as u64;
        let tries = (is_large || is_forced).then(|| inputs.build_tries()).transpose()?;
        Ok(tries.map(|tries| (pair_count, tries)))
    });
    let (pair_count, (tries, _reservation)) = match outcome {
        Ok(Some(result)) => result,
        // Binary joins can spill, and their filters may remove a row that raises an error.
        Ok(None) | Err(_) => return context.check_cancellation().map(|()| None),
    };
    let max_step_count =
        context.max_join_time.map_or(u128::MAX, |time| time.as_nanos() / STEP_NANOSECONDS);
    let max_step_count =
        u128::from(pair_count.saturating_mul(STEPS_PER_PAIR)).min(max_step_count) as u64;
    let mut sample = Search::new(&tries, tree.variable_count, context);
    if !is_forced && !sample.try_sample(SAMPLING_RATIO, max_step_count / SAMPLING_RATIO)? {
        return Ok(None);
    }
    let atoms = Vec::from_iter(inputs.relations.iter().flatten().map(|relation| &relation.batch));
    let chunk_row_count = CHUNK_ROW_COUNT.min(context.resources.limits.batch_row_count);
    let mut search = Search::new(&tries, tree.variable_count, context);
    search
        .stream_tuples(chunk_row_count, &mut |rows| {
            let atoms = Vec::from_iter(atoms.iter().zip(rows).map(|(atom, rows)| atom.take(rows)));
            emit_batch(tree.evaluate_tuples(atoms, context)?, sink)
        })
        .map(Some)
}

/// The atoms that have been computed.
struct Inputs<'a> {
    tree: &'a JoinTree<'a>,
    relations: Vec<Option<Relation>>,
    context: &'a LocalContext,
}

impl Inputs<'_> {
    /// Returns the columns of `variables` in atom `index`.
    fn compute_keys(&mut self, index: usize, variables: &[usize]) -> Result<Batch> {
        let atom = &self.tree.atoms[index];
        let relation = match &mut self.relations[index] {
            Some(relation) => relation,
            empty => empty.insert(execute_local(atom.plan, self.context)?),
        };
        let keys = atom.keys.iter().filter(|(variable, _)| variables.contains(variable));
        Ok(relation.batch.select_columns(&Vec::from_iter(keys.map(|(_, column)| *column))))
    }

    /// Returns the most pairs that a join of the tree makes of two atoms. Keys that are unique in
    /// the smaller atom count as none.
    fn count_largest_join(&mut self, estimates: &[usize]) -> Result<u64> {
        let mut max_pair_count = 0;
        for (mut atoms, variables) in self.tree.list_atom_pairs() {
            atoms.sort_by_key(|&index| estimates[index]);
            let keys = self.compute_keys(atoms[0], variables)?;
            let _reservation =
                self.context.reserve_memory(KEY_BYTES * variables.len() * keys.row_count)?;
            let mut table = KeyTable::new(variables.len());
            let ids = table.insert_keys(&remove_nulls(&keys));
            if table.key_count() < ids.len() {
                let mut counts = vec![0u64; table.key_count()];
                ids.iter().for_each(|&id| counts[id as usize] += 1);
                let ids = table.find_ids(&self.compute_keys(atoms[1], variables)?);
                max_pair_count =
                    max_pair_count.max(ids.iter().filter_map(|&id| counts.get(id as usize)).sum());
            }
        }
        Ok(max_pair_count)
    }

    fn build_tries(&mut self) -> Result<(Vec<Trie>, crate::Reservation)> {
        let mut maps = Vec::from_iter((0..self.tree.variable_count).map(|_| ValueMap::default()));
        let (mut tries, mut reservation) =
            (Vec::new(), self.context.resources.memory.create_reservation());
        for (index, atom) in self.tree.atoms.iter().enumerate() {
            let variables = Vec::from_iter(atom.keys.iter().map(|(variable, _)| *variable));
            let keys = self.compute_keys(index, &variables)?;
            let byte_count =
                reservation.get_byte_count() + KEY_BYTES * variables.len() * keys.row_count;
            self.context.resize_reservation(&mut reservation, byte_count)?;
            let ids = variables.iter().zip(&keys.columns);
            let ids =
                ids.map(|(&variable, column)| maps[variable].map_values(column, Access::Insert));
            let rows = find_non_null_rows(&keys.columns)
                .unwrap_or_else(|| find_set_indexes(&vec![true; keys.row_count]));
            tries.push(Trie::new(&variables, &ids.collect::<Vec<_>>(), rows));
            self.context.check_cancellation()?;
        }
        Ok((tries, reservation))
    }
}

fn remove_nulls(keys: &Batch) -> Batch {
    find_non_null_rows(&keys.columns).map_or_else(|| keys.clone(), |rows| keys.take(&rows))
}
