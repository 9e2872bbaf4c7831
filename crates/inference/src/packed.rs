//! The vectorized sum-product kernel for large dense tables.
//!
//! Their weights are *packed*: each is the sum of two doubles (about 106 bits), and the table has one
//! exponent and one error bound. The algorithms and their bounds are those of Joldes, Muller and
//! Popescu, "Tight and rigorous error bounds for basic building blocks of double-word arithmetic".
//! They round in both directions, but the scale of a table is free, so a relative error within `±e`
//! is a truncation by at most `2e` of a table that is scaled by `1 + e`.

use std::sync::{Arc, Weak};

use cutwise_runtime::{MemoryBudget, Reservation, check_cancellation};
use cutwise_types::Result;
use itertools::{Itertools, izip};
use parking_lot::Mutex;

use crate::contract::Workspace;
use crate::table::{Axes, Axis, Table, advance_states, count_cells};
use crate::weight::{FastWeight, Weight};

/// A smaller contraction keeps its 128 bits and its residues.
pub const MIN_PACKED_TERM_COUNT: usize = 1 << 13;
/// The truncations that one operation counts as. Its relative error is below 2^-102.
const OPERATION_ERROR: u64 = 1 << 26;
/// Products within this many powers of two of 1 have a normal low part.
const MAX_EXPONENT: i64 = 860;
/// A result is scaled if its greatest weight is further from 1.
const MAX_DRIFT: i64 = 48;
/// The cells that one loop handles, at least. A few blocks fit the first-level cache.
const BLOCK_CELL_COUNT: usize = 256;
/// The cells of a result that still has summed axes.
const MAX_PARTIAL_SUM_COUNT: usize = 1 << 17;
const MAX_GATHERED_BLOCK_COUNT: usize = 64;
/// An operand is small if the largest has this many times its cells.
const SMALL_OPERAND_DIVISOR: usize = 16;

/// A high and a low part.
type Pair = [f64; 2];

/// Keeps the last freed table for the next one, because page faults cost more than the arithmetic.
pub type SpareBuffer = Mutex<Option<Buffer>>;

#[derive(Default)]
pub struct Buffer {
    high: Vec<f64>,
    low: Vec<f64>,
    _reservation: Option<Reservation>,
}

impl Buffer {
    fn new(cell_count: usize, memory: &MemoryBudget) -> Result<Self> {
        let _reservation = Some(memory.reserve(size_of::<Pair>() * cell_count)?);
        Ok(Self { high: vec![0.0; cell_count], low: vec![0.0; cell_count], _reservation })
    }

    fn get_block(&self, start: usize, length: usize) -> [&[f64]; 2] {
        [&self.high[start..][..length], &self.low[start..][..length]]
    }

    fn get_block_mut(&mut self, start: usize, length: usize) -> [&mut [f64]; 2] {
        [&mut self.high[start..][..length], &mut self.low[start..][..length]]
    }
}

/// Each weight is `(high + low) * 2^exponent`.
pub struct PackedWeights {
    buffer: Buffer,
    exponent: i64,
    truncation_count: u64,
    /// Bounds on the binary logarithms of the nonzero high parts, or `None` if all are zero.
    magnitudes: Option<(i64, i64)>,
    spare: Weak<SpareBuffer>,
}

impl Drop for PackedWeights {
    fn drop(&mut self) {
        if let Some(spare) = self.spare.upgrade() {
            *spare.lock() = Some(std::mem::take(&mut self.buffer));
        }
    }
}

impl std::fmt::Debug for PackedWeights {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{} packed weights", self.count_cells())
    }
}

impl PackedWeights {
    /// Returns `None` if `weights` have another type or too wide a range.
    fn pack<W: Weight>(weights: &[W], memory: &MemoryBudget) -> Result<Option<Self>> {
        let nonzero_weights =
            weights.iter().filter_map(W::as_fast).filter(|weight| !weight.is_zero());
        let exponents = nonzero_weights.clone().map(FastWeight::get_top_exponent).minmax();
        let Some((min, max)) =
            exponents.into_option().filter(|(min, max)| max - min < MAX_EXPONENT)
        else {
            return Ok(None);
        };
        let mut buffer = Buffer::new(weights.len(), memory)?;
        for (weight, high, low) in
            izip!(weights.iter().filter_map(W::as_fast), &mut buffer.high, &mut buffer.low)
        {
            [*high, *low] = normalize_pair(weight.to_doubles(max));
        }
        let truncation_count = nonzero_weights.map(FastWeight::get_truncation_count).max();
        Ok(Some(Self {
            buffer,
            exponent: max,
            truncation_count: truncation_count.unwrap_or(0) + OPERATION_ERROR,
            magnitudes: Some((min - max - 1, 0)),
            spare: Weak::new(),
        }))
    }

    pub fn unpack<W: Weight>(&self) -> Vec<W> {
        let truncation_count = self.truncation_count + OPERATION_ERROR;
        let unpack_pair = |(&high, &low)| {
            W::from_fast(FastWeight::from_doubles([high, low], self.exponent, truncation_count))
        };
        self.buffer.high.iter().zip(&self.buffer.low).map(unpack_pair).collect()
    }

    pub fn count_cells(&self) -> usize {
        self.buffer.high.len()
    }

    pub fn is_zero(&self) -> bool {
        self.magnitudes.is_none()
    }
}

/// Returns the product of dense `tables`, summed onto at least the variables that satisfy `is_kept`.
/// A small result may keep other variables. Returns `None` if the weights or the shapes do not suit.
pub fn contract_packed<W: Weight>(
    tables: &[Arc<Table<W>>],
    is_kept: impl Fn(u32) -> bool,
    Workspace { memory, spare }: &Workspace,
) -> Result<Option<Table<W>>> {
    let pack_table = |table: &Arc<Table<W>>| PackedWeights::pack(&table.weights, memory);
    let converted: Vec<_> = tables.iter().map(pack_table).try_collect()?;
    let weights = tables.iter().zip(&converted).map(|(table, converted)| {
        table.packed.as_deref().or(converted.as_ref()).filter(|weights| !weights.is_zero())
    });
    let Some(weights) = weights.collect::<Option<Vec<_>>>() else { return Ok(None) };
    let magnitudes = weights.iter().filter_map(|weights| weights.magnitudes);
    if magnitudes.map(|(min, max)| max.max(0) - min.min(0)).sum::<i64>() > MAX_EXPONENT {
        return Ok(None);
    }
    let layout = Layout::new(&tables.iter().map(|table| &table.axes[..]).collect_vec(), &is_kept);
    let cell_count = count_cells(&layout.output);
    if cell_count > MAX_PARTIAL_SUM_COUNT && !layout.block.iter().all(|axis| is_kept(axis.variable))
    {
        return Ok(None);
    }
    let mut operands = Vec::new();
    for (table, weights) in tables.iter().zip(&weights) {
        operands.push(Operand::new(&table.axes, &weights.buffer, &layout, memory)?);
    }
    let spare_buffer = spare.lock().take().filter(|buffer| buffer.high.len() == cell_count);
    let mut buffer = spare_buffer.map_or_else(|| Buffer::new(cell_count, memory), Ok)?;
    let mut magnitudes = layout.sum_blocks(&mut operands, &mut buffer, memory)?;
    let mut exponent = weights.iter().map(|weights| weights.exponent).sum();
    if let Some((min, max)) = magnitudes.filter(|(_, max)| max.abs() > MAX_DRIFT) {
        let factor = f64::from_bits(((1023 - max) as u64) << 52);
        buffer.high.iter_mut().chain(&mut buffer.low).for_each(|part| *part *= factor);
        (exponent, magnitudes) = (exponent + max, Some((min - max, 0)));
    }
    let input_error: u64 = weights.iter().map(|weights| weights.truncation_count).sum();
    let truncation_count =
        input_error + (tables.len() + layout.term_count) as u64 * OPERATION_ERROR;
    let spare = Arc::downgrade(spare);
    let packed = PackedWeights { buffer, exponent, truncation_count, magnitudes, spare };
    Ok(Some(Table {
        packed: Some(Box::new(packed)),
        ..Table::from_cells(layout.output, Vec::new())
    }))
}

/// The loops of one contraction.
///
/// The axes of small operands go first in the output. In a sweep, the others then stay in order, and a
/// block of the largest operand has a constant stride.
struct Layout {
    /// The last axes of `output`.
    block: Axes,
    /// The other axes, with the summed ones last.
    outer: Axes,
    /// The joint states of the summed axes of `outer`.
    term_count: usize,
    output: Axes,
}

impl Layout {
    fn new(scopes: &[&[Axis]], is_kept: impl Fn(u32) -> bool) -> Self {
        let largest =
            scopes.iter().max_by_key(|scope| count_cells(scope)).expect("there is an operand");
        let is_small =
            |scope: &[Axis]| count_cells(scope) <= count_cells(largest) / SMALL_OPERAND_DIVISOR;
        let is_in_small =
            |axis: &Axis| scopes.iter().any(|scope| is_small(scope) && scope.contains(axis));
        let other_axes = scopes.iter().copied().flatten().filter(|axis| !largest.contains(axis));
        let mut axes: Axes = other_axes.sorted().dedup().chain(*largest).copied().collect();
        axes.sort_by_key(|axis| (is_kept(axis.variable), !is_in_small(axis)));
        let block_start =
            (0..axes.len()).rfind(|&start| count_cells(&axes[start..]) >= BLOCK_CELL_COUNT);
        let (outer, block) = axes.split_at(block_start.unwrap_or(0));
        let (summed, kept) = outer.split_at(outer.partition_point(|axis| !is_kept(axis.variable)));
        let kept_loops = kept.iter().sorted_by_key(|axis| is_in_small(axis));
        Self {
            block: block.into(),
            outer: kept_loops.chain(summed).copied().collect(),
            term_count: count_cells(summed),
            output: kept.iter().chain(block).copied().collect(),
        }
    }

    /// Fills `output`, and returns the bounds of its magnitudes.
    fn sum_blocks(
        &self,
        operands: &mut [Operand<'_>],
        output: &mut Buffer,
        memory: &MemoryBudget,
    ) -> Result<Option<(i64, i64)>> {
        let (length, output_strides) =
            (count_cells(&self.block), list_strides(&self.output, &self.outer));
        let (mut states, mut product) = (vec![0; self.outer.len()], Buffer::new(length, memory)?);
        let mut bit_range = (u64::MAX, 0);
        for block_index in 0..output.high.len() / length {
            if block_index % 64 == 0 {
                check_cancellation()?;
            }
            let [high, low] =
                output.get_block_mut(compute_offset(&states, &output_strides), length);
            for term in 0..self.term_count {
                let (mut factor, mut first_block, mut has_product) = ([1.0, 0.0], None, false);
                for operand in operands.iter_mut() {
                    let block = operand.load_block(&states, term);
                    if block[0].len() < length {
                        factor = multiply_constants(factor, block.map(|part| part[0]));
                    } else if let Some(first_block) = first_block {
                        let first_block = Some(first_block).filter(|_| !has_product);
                        multiply_blocks(product.get_block_mut(0, length), first_block, block);
                        has_product = true;
                    } else {
                        first_block = Some(block);
                    }
                }
                let block =
                    first_block.filter(|_| !has_product).unwrap_or(product.get_block(0, length));
                add_scaled_block([high, low], block, factor, term == 0);
                advance_states(&mut states, &self.outer);
            }
            bit_range = extend_bit_range(bit_range, high);
        }
        let get_exponent = |bits: u64| (bits >> 52) as i64 - 1023;
        Ok((bit_range.1 > 0).then(|| (get_exponent(bit_range.0), get_exponent(bit_range.1) + 1)))
    }
}

/// Returns the stride of each of `axes` in a table over `scope`, which is 0 if it lacks that axis.
fn list_strides(scope: &[Axis], axes: &[Axis]) -> Vec<usize> {
    let find_position = |axis| scope.iter().position(|own_axis| own_axis == axis);
    axes.iter()
        .map(|axis| find_position(axis).map_or(0, |position| count_cells(&scope[position + 1..])))
        .collect()
}

#[inline]
fn compute_offset(states: &[u32], strides: &[usize]) -> usize {
    states.iter().zip(strides).map(|(&state, stride)| state as usize * stride).sum()
}

struct Operand<'a> {
    source: &'a Buffer,
    outer_strides: Vec<usize>,
    /// The offset of each cell of a block.
    offsets: Vec<usize>,
    /// The difference of consecutive `offsets`, if it is constant.
    stride: Option<usize>,
    /// The last blocks, by term, and the offset of each in `source`.
    gathered: Buffer,
    gathered_starts: Vec<usize>,
}

impl<'a> Operand<'a> {
    fn new(
        scope: &[Axis],
        source: &'a Buffer,
        layout: &Layout,
        memory: &MemoryBudget,
    ) -> Result<Self> {
        let (strides, mut states) =
            (list_strides(scope, &layout.block), vec![0; layout.block.len()]);
        let take_offset = |_| {
            let offset = compute_offset(&states, &strides);
            advance_states(&mut states, &layout.block);
            offset
        };
        let offsets = (0..count_cells(&layout.block)).map(take_offset).collect_vec();
        let stride =
            offsets.windows(2).map(|pair| pair[1].wrapping_sub(pair[0])).all_equal_value().ok();
        let max_block_count = (MAX_GATHERED_BLOCK_COUNT * BLOCK_CELL_COUNT).div_ceil(offsets.len());
        let block_count =
            if let Some(0 | 1) = stride { 0 } else { layout.term_count.min(max_block_count) };
        Ok(Self {
            source,
            outer_strides: list_strides(scope, &layout.outer),
            gathered: Buffer::new(block_count * offsets.len(), memory)?,
            gathered_starts: vec![usize::MAX; block_count],
            offsets,
            stride,
        })
    }

    /// Returns one cell if the block is constant.
    #[inline]
    fn load_block(&mut self, states: &[u32], term: usize) -> [&[f64]; 2] {
        let (start, length) = (compute_offset(states, &self.outer_strides), self.offsets.len());
        if let Some(stride @ (0 | 1)) = self.stride {
            return self.source.get_block(start, if stride == 0 { 1 } else { length });
        }
        let slot = term % self.gathered_starts.len();
        if std::mem::replace(&mut self.gathered_starts[slot], start) != start {
            let sources = [&self.source.high[start..], &self.source.low[start..]];
            for (output, source) in
                self.gathered.get_block_mut(slot * length, length).into_iter().zip(sources)
            {
                gather_block(output, source, &self.offsets, self.stride);
            }
        }
        self.gathered.get_block(slot * length, length)
    }
}

/// The low part of the result may be up to three units in the last place of the high part.
#[inline(always)]
fn multiply_pairs(left: Pair, right: Pair) -> Pair {
    let high = left[0] * right[0];
    let error = left[0].mul_add(right[0], -high);
    [high, left[1].mul_add(right[0], left[0].mul_add(right[1], error))]
}

#[inline(always)]
fn normalize_pair([high, low]: Pair) -> Pair {
    let sum = high + low;
    [sum, low - (sum - high)]
}

/// Neither pair is negative, so nothing cancels.
#[inline(always)]
fn add_pairs(left: Pair, right: Pair) -> Pair {
    let high = left[0] + right[0];
    let right_part = high - left[0];
    let error = (left[0] - (high - right_part)) + (right[0] - right_part);
    normalize_pair([high, left[1] + right[1] + error])
}

#[inline(always)]
fn gather_strided<const STRIDE: usize>(output: &mut [f64], source: &[f64]) {
    let (last, others) = output.split_last_mut().expect("a block has cells");
    *last = source[STRIDE * others.len()];
    for (cell, group) in others.iter_mut().zip(source.as_chunks::<STRIDE>().0) {
        *cell = group[0];
    }
}

cutwise_types::define_vectorized! {
    fn gather_block(output: &mut [f64], source: &[f64], offsets: &[usize], stride: Option<usize>) {
        match stride {
            Some(2) => gather_strided::<2>(output, source),
            Some(3) => gather_strided::<3>(output, source),
            Some(4) => gather_strided::<4>(output, source),
            _ => output.iter_mut().zip(offsets).for_each(|(cell, &offset)| *cell = source[offset]),
        }
    }

    fn multiply_constants(left: Pair, right: Pair) -> Pair {
        normalize_pair(multiply_pairs(left, right))
    }

    /// Sets `output` to `left` times `right`. Without `left`, multiplies it by `right`.
    fn multiply_blocks(output: [&mut [f64]; 2], left: Option<[&[f64]; 2]>, right: [&[f64]; 2]) {
        let [output_high, output_low] = output;
        if let Some([high, low]) = left {
            output_high.copy_from_slice(high);
            output_low.copy_from_slice(low);
        }
        for (high, low, &right_high, &right_low) in izip!(output_high, output_low, right[0], right[1]) {
            [*high, *low] = normalize_pair(multiply_pairs([*high, *low], [right_high, right_low]));
        }
    }

    /// Adds `block` times `factor` to `sums`, whose old values are ignored if `is_first`.
    fn add_scaled_block(sums: [&mut [f64]; 2], block: [&[f64]; 2], factor: Pair, is_first: bool) {
        let [sum_high, sum_low] = sums;
        let cells = izip!(sum_high, sum_low, block[0], block[1]);
        if is_first {
            for (high, low, &block_high, &block_low) in cells {
                [*high, *low] = normalize_pair(multiply_pairs([block_high, block_low], factor));
            }
        } else {
            for (high, low, &block_high, &block_low) in cells {
                [*high, *low] = add_pairs([*high, *low], multiply_pairs([block_high, block_low], factor));
            }
        }
    }

    /// Extends the least and the greatest bit pattern by the nonzero `values`. The least is one too low.
    fn extend_bit_range(range: (u64, u64), values: &[f64]) -> (u64, u64) {
        let (mut min, mut max) = range;
        for value in values {
            (min, max) = (min.min(value.to_bits().wrapping_sub(1)), max.max(value.to_bits()));
        }
        (min, max)
    }
}
