//! Computes the messages of one rank in one step of a shuffle. Performs no I/O.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_algebra::{Combine, Shuffle};
use cutwise_expression::{Expr, Field};
use cutwise_holders::compute_codes;
use cutwise_operators::{LocalContext, combine_batches};
use cutwise_types::calendar::Infinity;
use cutwise_types::{
    Batch, Column, ColumnData, DataType, Error, NodeId, Result, hash_rows, mix_bits,
};
use serde::{Deserialize, Serialize};

use super::schedule::{Link, Schedule, Step};
use super::slots::{KeyPosition, SlotMapping};
use crate::exchange::chunks::{decode_rows, encode_rows, split_into_pieces};
use crate::exchange::evaluate_keys;

/// A wave may exceed twice a sender's mean by this many rows. Further ones are dealt to all waves.
const WAVE_SLACK_ROW_COUNT: usize = 64;

/// Encoded rows, whose first column is exchanged with the key column.
#[derive(Serialize, Deserialize)]
pub(super) struct Piece {
    /// Whether the first column has compact keys.
    is_compact: bool,
    pub rows: Bytes,
}

pub(super) struct StepOutput {
    /// The rows of this rank's own partitions.
    pub rows: Batch,
    /// For each output of the schedule. `None` if it carries no message.
    pub pieces: Vec<Option<Vec<Piece>>>,
}

/// If the offsets of the ranges differ, rows in transit have a last column that marks the copies.
pub(super) struct Relay {
    pub schedule: Schedule,
    mapping: SlotMapping,
    keys: Vec<Expr>,
    combine: Combine,
    fields: Vec<Field>,
    /// The column that is the first key, if no other key reads it.
    key_column: Option<usize>,
    /// Selects this rank's waves if the shuffle spreads its keys.
    wave_seed: Option<u64>,
}

impl Relay {
    pub fn new(
        schedule: Schedule,
        shuffle: &Shuffle,
        fields: &[Field],
        rank: NodeId,
    ) -> Result<Self> {
        let Some((first_key, other_keys)) = shuffle.keys.split_first() else {
            return Err(Error::internal("a shuffle has no key"));
        };
        let is_key = |field: &Field| {
            first_key.as_column() == Some(field.id)
                && other_keys.iter().all(|key| key.references_only(&|id| id != field.id))
        };
        let mapping = SlotMapping {
            partition_count: schedule.partitions.len(),
            wave_count: schedule.wave_count,
            ranges: shuffle.ranges,
        };
        Ok(Self {
            schedule,
            mapping,
            keys: shuffle.keys.clone(),
            combine: shuffle.combine.clone(),
            fields: fields.to_vec(),
            key_column: fields.iter().position(is_key),
            wave_seed: shuffle.spreads_keys.then(|| mix_bits(rank.0.into())),
        })
    }

    fn has_copies(&self) -> bool {
        let [low, high] = self.mapping.ranges.offsets;
        low != high
    }

    fn count_columns(&self) -> usize {
        self.fields.len() + usize::from(self.has_copies())
    }

    fn remove_copy_column(&self, rows: &Batch) -> Batch {
        Batch::new(rows.columns[..self.fields.len()].to_vec(), rows.row_count)
    }

    /// Returns the hash of each row's other keys, and whether the row is a copy.
    fn list_salts(&self, rows: &Batch) -> Result<impl Iterator<Item = (u64, bool)> + use<>> {
        let keys = evaluate_keys(&self.keys[1..], &self.fields, &self.remove_copy_column(rows))?;
        let flags = match rows.columns.get(self.fields.len()).map(|column| &column.data) {
            Some(ColumnData::Boolean(flags)) => flags.clone(),
            _ => Vec::new(),
        };
        let salts = hash_rows(&keys.columns, rows.row_count).into_iter();
        Ok(salts.zip(flags.into_iter().chain(std::iter::repeat(false))))
    }

    /// Returns the code of each row's first key, and its position.
    fn locate_rows(&self, rows: &Batch) -> Result<Vec<(i64, KeyPosition)>> {
        let keys = evaluate_keys(&self.keys[..1], &self.fields, &self.remove_copy_column(rows))?;
        let locate = |(code, (salt, is_copy))| (code, self.mapping.locate_key(code, salt, is_copy));
        let mut codes = compute_codes(&keys);
        if self.mapping.ranges.width > 1 && *self.keys[0].get_type() == DataType::Date {
            // No offset changes an infinite date, so it needs the code of an infinite timestamp.
            for code in &mut codes {
                let infinity = Infinity::from_integer(*code, &DataType::Date);
                *code = infinity.map_or(*code, |value| value.to_integer(&DataType::Timestamp));
            }
        }
        Ok(codes.into_iter().zip(self.list_salts(rows)?).map(locate).collect())
    }

    /// Appends a copy of each row whose keys span the ranges of two receivers.
    fn add_copies(&self, rows: Batch) -> Result<Batch> {
        let mark_rows = |mut rows: Batch, is_copy| {
            rows.columns.push(Arc::new(ColumnData::Boolean(vec![is_copy; rows.row_count]).into()));
            rows
        };
        let (originals, copies) = (mark_rows(rows.clone(), false), mark_rows(rows, true));
        let get_receiver = |(_, position): (i64, KeyPosition)| {
            self.schedule.partitions[position.partition].receiver
        };
        let pairs = self.locate_rows(&originals)?.into_iter().zip(self.locate_rows(&copies)?);
        let is_needed = pairs.map(|(original, copy)| get_receiver(original) != get_receiver(copy));
        let copies = copies.filter(&Vec::from_iter(is_needed));
        Ok(Batch::concatenate(self.count_columns(), &[originals, copies]))
    }

    /// Returns a sender's `rows` with their copies, and the indexes of those that leave in each step.
    pub fn assign_steps(&self, rows: Batch) -> Result<(Batch, Vec<Vec<u32>>)> {
        let (steps, wave_count) = (self.schedule.list_steps(), self.schedule.wave_count);
        let mut indexes: Vec<Vec<u32>> = vec![Vec::new(); steps.clone().count()];
        if rows.is_empty() {
            return Ok((Batch::empty(self.count_columns()), indexes));
        }
        let rows = if self.has_copies() { self.add_copies(rows)? } else { rows };
        let max_row_count = 2 * rows.row_count / wave_count + WAVE_SLACK_ROW_COUNT;
        let (mut row_counts, mut excess_rows) = (vec![0; wave_count], Vec::new());
        let mut add_row = |row, partition: usize, wave: usize| {
            let first_step = self.schedule.partitions[partition].first_step;
            indexes[(first_step - steps.start) as usize + wave].push(row);
        };
        for (row, (_, KeyPosition { partition, wave, .. })) in (0..).zip(self.locate_rows(&rows)?) {
            let offset = self.wave_seed.map_or(0, |seed| mix_bits(seed ^ partition as u64) >> 32);
            let wave = (wave + offset as usize) % wave_count;
            row_counts[wave] += 1;
            match row_counts[wave] <= max_row_count {
                true => add_row(row, partition, wave),
                false => excess_rows.push((row, partition)),
            }
        }
        // A frequent key would stall its step, and its relays would hold all its rows at once.
        for (index, &(row, partition)) in excess_rows.iter().enumerate() {
            add_row(row, partition, index * wave_count / excess_rows.len());
        }
        Ok((rows, indexes))
    }

    /// `inputs` has the pieces of this step, with the index of their link.
    pub fn run_step(
        &self,
        step: Step,
        mut batches: Vec<Batch>,
        inputs: Vec<(usize, Piece)>,
        context: &LocalContext,
    ) -> Result<StepOutput> {
        for (link_index, piece) in inputs {
            batches.push(self.decode_piece(&self.schedule.inputs[link_index], step, &piece)?);
        }
        batches.retain(|batch| !batch.is_empty());
        let _reservation =
            context.reserve_memory(2 * batches.iter().map(Batch::estimate_bytes).sum::<usize>())?;
        let rows = match (&self.combine, batches.len()) {
            (Combine::Merge { .. }, 2..) => {
                combine_batches(&self.combine, &self.fields, &batches, context)?
            }
            _ => Batch::concatenate(self.count_columns(), &batches),
        };
        let positions = if rows.is_empty() { Vec::new() } else { self.locate_rows(&rows)? };
        let mut own_indexes = Vec::new();
        let mut link_indexes = vec![Vec::new(); self.schedule.outputs.len()];
        for (row, (_, position)) in (0..).zip(&positions) {
            let partition = &self.schedule.partitions[position.partition];
            let is_due =
                (0..self.schedule.wave_count as Step).contains(&(step - partition.first_step));
            match partition.output {
                Some((link_index, _)) if is_due => link_indexes[link_index].push(row),
                None if partition.receiver == context.rank => own_indexes.push(row),
                _ => {
                    return Err(Error::internal("a shuffled row is outside its tree or its steps"));
                }
            }
        }
        let encode_link = |(link, indexes): (&Link, Vec<u32>)| {
            let is_active = !self.schedule.find_active_partitions(link, step).is_empty();
            is_active.then(|| self.encode_message(link, step, &rows, &positions, indexes))
        };
        let pieces = self.schedule.outputs.iter().zip(link_indexes).map(encode_link).collect();
        Ok(StepOutput { rows: self.remove_copy_column(&rows).take(&own_indexes), pieces })
    }

    fn encode_message(
        &self,
        link: &Link,
        step: Step,
        rows: &Batch,
        positions: &[(i64, KeyPosition)],
        mut indexes: Vec<u32>,
    ) -> Vec<Piece> {
        let (mut rows, mut pieces) = (rows.clone(), Vec::new());
        let slots = self.schedule.find_active_partitions(link, step);
        if let Some(key_column) = self.key_column {
            rows.columns.swap(0, key_column);
            let column = &rows.columns[0];
            if let ColumnData::Integer(keys) = &column.data
                && self.wave_seed.is_none()
                && self.should_compact(indexes.iter().map(|&row| keys[row as usize]), slots.len())
            {
                let compact_key = |row: usize| {
                    let (code, position) = positions[row];
                    let partition = &self.schedule.partitions[position.partition];
                    let is_in_slot = partition.first_step + position.wave as Step == step;
                    (is_in_slot && code == keys[row] && !column.is_null(row)).then_some(())?;
                    let slot_index = partition.output?.1 - slots.start;
                    self.mapping.compact_key(code, position, (slot_index, slots.len()))
                };
                let mut compact_keys = Vec::new();
                let compact_indexes = Vec::from_iter(indexes.extract_if(.., |row| {
                    compact_key(*row as usize).map(|key| compact_keys.push(key)).is_some()
                }));
                let mut compact_rows = rows.take(&compact_indexes);
                compact_rows.columns[0] = Arc::new(ColumnData::Integer(compact_keys).into());
                append_pieces(&compact_rows, true, &mut pieces);
            }
        }
        append_pieces(&rows.take(&indexes), false, &mut pieces);
        pieces
    }

    /// The encoding gains from a common divisor of the keys' differences, which compact keys may lack.
    fn should_compact(&self, mut keys: impl Iterator<Item = i64>, slot_count: usize) -> bool {
        let Some(first_key) = keys.next() else { return false };
        let gain = (self.mapping.partition_count * self.mapping.wave_count / slot_count) as u64;
        let mut divisor = 0;
        for key in keys {
            let mut remainder = key.abs_diff(first_key);
            while remainder != 0 {
                (divisor, remainder) = (remainder, divisor % remainder);
            }
            if (1..gain).contains(&divisor) {
                return true;
            }
        }
        divisor == 0 || (self.mapping.ranges.width as u64).is_multiple_of(divisor)
    }

    fn decode_piece(&self, link: &Link, step: Step, piece: &Piece) -> Result<Batch> {
        let mut rows = decode_rows(&piece.rows, self.count_columns())?;
        let Some(key_column) = self.key_column else { return Ok(rows) };
        rows.columns.swap(0, key_column);
        if !piece.is_compact {
            return Ok(rows);
        }
        let ColumnData::Integer(keys) = &rows.columns[key_column].data else {
            return Err(Error::corrupted("the compact keys of a shuffle are not integers"));
        };
        let slots = &link.partitions[self.schedule.find_active_partitions(link, step)];
        let restore_key = |(&key, (salt, is_copy))| {
            let (period, slot_index, remainder) = self.mapping.split_compact_key(key, slots.len());
            let (first_step, partition) = slots[slot_index];
            let wave = (step - first_step) as usize;
            let position = KeyPosition { partition, wave, period, remainder };
            self.mapping.restore_key(position, salt, is_copy)
        };
        let keys = keys.iter().zip(self.list_salts(&rows)?).map(restore_key).collect();
        rows.columns[key_column] = Arc::new(Column::from(ColumnData::Integer(keys)));
        Ok(rows)
    }
}

fn append_pieces(rows: &Batch, is_compact: bool, pieces: &mut Vec<Piece>) {
    let encode_piece = |rows| Piece { is_compact, rows: encode_rows(rows) };
    pieces.extend(split_into_pieces(rows).iter().map(encode_piece));
}
