//! The sum-product kernel: multiplies tables and sums out variables.

use std::borrow::Cow;
use std::sync::Arc;

use cutwise_runtime::{MemoryBudget, check_cancellation};
use cutwise_types::Result;
use foldhash::HashMap;
use itertools::Itertools;
use smallvec::SmallVec;

use crate::allocation::{Allocation, GROWTH_FACTOR};
use crate::packed::{MIN_PACKED_TERM_COUNT, SpareBuffer, contract_packed};
use crate::plan::{MAX_TABLE_ENTRIES, create_width_error};
use crate::table::{Axes, Axis, Table, count_cells};
use crate::weight::Weight;

const TERMS_PER_CANCELLATION_CHECK: usize = 1 << 16;
/// The allocator's header and rounding, or the least capacity of a vector.
const VECTOR_OVERHEAD_BYTES: usize = 24;
/// While a hash table grows, it has its old and its new slots, and each is partly empty.
const HASH_SLOTS_PER_ENTRY: usize = 2 * GROWTH_FACTOR;

/// The memory of a series of contractions.
#[derive(Clone)]
pub struct Workspace {
    pub memory: MemoryBudget,
    pub spare: Arc<SpareBuffer>,
}

impl Workspace {
    pub fn new(memory: &MemoryBudget) -> Self {
        Self { memory: memory.clone(), spare: Arc::default() }
    }
}

/// Returns the product of `tables`, of which there is at least one, summed onto the variables that
/// satisfy `is_kept`. The result and all intermediate tables are charged to `workspace`.
pub fn contract_tables<W: Weight>(
    tables: &[Arc<Table<W>>],
    is_kept: impl Fn(u32) -> bool,
    workspace: &Workspace,
) -> Result<Table<W>> {
    let memory = &workspace.memory;
    if tables.iter().any(|table| table.is_sparse()) {
        let tables = &unpack_tables(tables, memory)?;
        let product = multiply_sparse(tables, memory)?;
        return sum_sparse(product.as_ref().unwrap_or(&tables[0]), is_kept, memory);
    }
    let mut axes: SmallVec<[Axis; 16]> =
        tables.iter().flat_map(|table| &table.axes).copied().collect();
    axes.sort_unstable_by_key(|axis| (!is_kept(axis.variable), axis.variable));
    axes.dedup();
    let kept_count = axes.partition_point(|axis| is_kept(axis.variable));
    check_entry_count(count_cells(&axes[..kept_count]))?;
    if count_cells(&axes) >= MIN_PACKED_TERM_COUNT
        && let Some(product) = contract_packed(tables, &is_kept, workspace)?
    {
        if product.axes.len() == kept_count {
            return Ok(product);
        }
        axes.retain(|axis| product.axes.contains(axis));
        return contract_dense(&[Arc::new(product)], &axes, kept_count, memory);
    }
    contract_dense(tables, &axes, kept_count, memory)
}

fn unpack_tables<'a, W: Weight>(
    tables: &'a [Arc<Table<W>>],
    memory: &MemoryBudget,
) -> Result<Cow<'a, [Arc<Table<W>>]>> {
    if tables.iter().all(|table| table.packed.is_none()) {
        return Ok(tables.into());
    }
    let unpack_table = |table: &Arc<Table<W>>| match table.packed {
        Some(_) => table.copy_table(memory).map(Arc::new),
        None => Ok(table.clone()),
    };
    tables.iter().map(unpack_table).collect()
}

fn check_entry_count(entry_count: usize) -> Result<()> {
    if entry_count as f64 > MAX_TABLE_ENTRIES {
        return Err(create_width_error(
            entry_count as f64,
            "entries in one table",
            MAX_TABLE_ENTRIES,
        ));
    }
    Ok(())
}

fn contract_dense<W: Weight>(
    tables: &[Arc<Table<W>>],
    axes: &[Axis],
    kept_count: usize,
    memory: &MemoryBudget,
) -> Result<Table<W>> {
    let (cell_count, mut allocation) = (count_cells(&axes[..kept_count]), Allocation::new(memory));
    allocation.reserve_bytes(cell_count * size_of::<W>())?;
    let tables = unpack_tables(tables, memory)?;
    let operands: SmallVec<[_; 8]> =
        tables.iter().map(|table| (&table.axes[..], &table.weights[..])).collect();
    let mut weights = Vec::with_capacity(cell_count);
    sum_products(&operands, axes, kept_count, |sum| {
        allocation.reserve_bytes(sum.estimate_heap_bytes())?;
        weights.push(sum);
        Ok(())
    })?;
    let axes = Axes::from_slice(&axes[..kept_count]);
    Ok(Table { reservation: allocation.into_reservation(), ..Table::from_cells(axes, weights) })
}

/// Multiplies dense `operands` over all their `axes`, without storing the products. Passes `output`
/// the sum for each joint state of the first `kept_count` axes.
#[inline]
pub fn sum_products<W: Weight>(
    operands: &[(&[Axis], &[W])],
    axes: &[Axis],
    kept_count: usize,
    output: impl FnMut(W) -> Result<()>,
) -> Result<()> {
    // A constant operand count keeps the offsets in registers.
    match operands.len() {
        1 => sum_fixed_products(operands, [0; 1], axes, kept_count, output),
        2 => sum_fixed_products(operands, [0; 2], axes, kept_count, output),
        3 => sum_fixed_products(operands, [0; 3], axes, kept_count, output),
        count => {
            sum_fixed_products(operands, Offsets::from_elem(0, count), axes, kept_count, output)
        }
    }
}

type Offsets = SmallVec<[usize; 8]>;

/// `offsets` has a zero for each operand.
#[inline]
fn sum_fixed_products<W: Weight, O: AsRef<[usize]> + AsMut<[usize]> + Clone>(
    operands: &[(&[Axis], &[W])],
    mut offsets: O,
    axes: &[Axis],
    kept_count: usize,
    mut output: impl FnMut(W) -> Result<()>,
) -> Result<()> {
    let operands = &operands[..offsets.as_ref().len()];
    // The last summed axis is the inner loop.
    let (outer_axes, inner_count) = match axes.split_last() {
        Some((last, others)) if kept_count < axes.len() => (others, last.state_count),
        _ => (axes, 1),
    };
    // For each axis and the inner loop, the stride of each operand.
    let strides = &mut SmallVec::<[O; 8]>::from_elem(offsets.clone(), outer_axes.len() + 1)[..];
    for (index, (own_axes, weights)) in operands.iter().enumerate() {
        if weights.is_empty() {
            return (0..count_cells(&axes[..kept_count])).try_for_each(|_| output(W::default()));
        }
        let mut stride = 1;
        for axis in own_axes.iter().rev() {
            let position = outer_axes.iter().position(|other| other.variable == axis.variable);
            strides[position.unwrap_or(outer_axes.len())].as_mut()[index] = stride;
            stride *= axis.state_count as usize;
        }
    }
    let (inner_strides, strides) = strides.split_last().expect("the inner loop has strides");
    let states = &mut SmallVec::<[u32; 16]>::from_elem(0, outer_axes.len())[..];
    let (mut sum, mut term_count) = (None::<W>, 0usize);
    loop {
        let multiply_operands = |state: usize| {
            let get_weight = |index: usize| {
                &operands[index].1[offsets.as_ref()[index] + state * inner_strides.as_ref()[index]]
            };
            (1..operands.len())
                .fold(get_weight(0).clone(), |product, index| product.multiply(get_weight(index)))
        };
        let mut total = multiply_operands(0);
        for state in 1..inner_count as usize {
            total = total.add(&multiply_operands(state));
        }
        if let Some(sum) = sum.take() {
            total = sum.add(&total);
        }
        let mut axis_index = outer_axes.len();
        loop {
            let Some(previous_index) = axis_index.checked_sub(1) else { return output(total) };
            axis_index = previous_index;
            let (state, pairs) = (
                &mut states[axis_index],
                offsets.as_mut().iter_mut().zip(strides[axis_index].as_ref()),
            );
            if *state + 1 < outer_axes[axis_index].state_count {
                *state += 1;
                pairs.for_each(|(offset, stride)| *offset += stride);
                break;
            }
            let last_state = std::mem::take(state) as usize;
            pairs.for_each(|(offset, stride)| *offset -= stride * last_state);
        }
        if axis_index < kept_count {
            output(total)?;
        } else {
            sum = Some(total);
        }
        term_count += inner_count as usize;
        if term_count >= TERMS_PER_CANCELLATION_CHECK {
            term_count = 0;
            check_cancellation()?;
        }
    }
}

/// Starts from the sparsest table, and always joins the table with the least expected fan-out.
/// Returns `None` if there is only one table.
fn multiply_sparse<W: Weight>(
    tables: &[Arc<Table<W>>],
    memory: &MemoryBudget,
) -> Result<Option<Table<W>>> {
    let mut remaining: Vec<&Table<W>> = tables.iter().map(Arc::as_ref).collect();
    let mut take_next = |is_bound: &dyn Fn(&Axis) -> bool| {
        let estimate_fan_out = |table: &Table<W>| {
            let bound_axes = table.axes.iter().filter(|axis| is_bound(axis));
            bound_axes
                .fold(table.weights.len() as f64, |count, axis| count / f64::from(axis.state_count))
        };
        let index = remaining
            .iter()
            .map(|table| estimate_fan_out(table))
            .position_min_by(f64::total_cmp)?;
        Some(remaining.remove(index))
    };
    let first = take_next(&|_| true).expect("there is at least one table");
    let mut product = None;
    loop {
        let left = product.as_ref().unwrap_or(first);
        let Some(right) = take_next(&|axis| left.axes.contains(axis)) else { return Ok(product) };
        product = Some(join_tables(left, right, memory)?);
    }
}

/// A hash join that counts its output before it allocates it.
fn join_tables<W: Weight>(
    left: &Table<W>,
    right: &Table<W>,
    memory: &MemoryBudget,
) -> Result<Table<W>> {
    let find_in_left = |axis: &Axis| left.axes.iter().position(|left_axis| left_axis == axis);
    let left_key_positions: Vec<usize> = right.axes.iter().filter_map(find_in_left).collect();
    let (key_positions, new_positions): (Vec<usize>, Vec<usize>) =
        (0..right.axes.len()).partition(|&position| left.axes.contains(&right.axes[position]));
    let mut groups: HashMap<Vec<u32>, (Vec<u32>, Vec<&W>)> = HashMap::default();
    let mut scratch = Allocation::new(memory);
    let group_bytes =
        estimate_key_bytes::<[Vec<u32>; 2]>(key_positions.len()) + 2 * VECTOR_OVERHEAD_BYTES;
    let entry_bytes = GROWTH_FACTOR * (size_of::<u32>() * new_positions.len() + size_of::<&W>());
    right.try_visit_entries(|states, weight| {
        let (new_states, weights) =
            groups.entry(select_items(states, &key_positions).collect()).or_default();
        new_states.extend(select_items(states, &new_positions));
        weights.push(weight);
        scratch.reserve_bytes(entry_bytes + if weights.len() == 1 { group_bytes } else { 0 })
    })?;
    let mut key = Vec::new();
    let mut find_group = |states: &[u32]| {
        key.clear();
        key.extend(select_items(states, &left_key_positions));
        groups.get(&key)
    };
    let mut entry_count = 0;
    left.visit_entries(|states, _| {
        entry_count += find_group(states).map_or(0, |group| group.1.len())
    });
    check_entry_count(entry_count)?;

    let axes: Axes =
        left.axes.iter().copied().chain(select_items(&right.axes, &new_positions)).collect();
    let mut allocation = Allocation::new(memory);
    allocation.reserve_bytes(entry_count * (size_of::<u32>() * axes.len() + size_of::<W>()))?;
    let mut joint_states = Vec::with_capacity(entry_count * axes.len());
    let mut products = Vec::with_capacity(entry_count);
    left.try_visit_entries(|states, left_weight| -> Result<()> {
        let Some((new_states, weights)) = find_group(states) else { return Ok(()) };
        for (index, weight) in weights.iter().enumerate() {
            joint_states.extend_from_slice(states);
            joint_states.extend_from_slice(
                &new_states[index * new_positions.len()..][..new_positions.len()],
            );
            let product = left_weight.multiply(weight);
            allocation.reserve_bytes(product.estimate_heap_bytes())?;
            products.push(product);
        }
        check_cancellation()
    })?;
    let reservation = allocation.into_reservation();
    Ok(Table {
        axes,
        sparse_states: Some(joint_states),
        weights: products,
        packed: None,
        reservation,
    })
}

fn sum_sparse<W: Weight>(
    table: &Table<W>,
    is_kept: impl Fn(u32) -> bool,
    memory: &MemoryBudget,
) -> Result<Table<W>> {
    let kept_positions: Vec<usize> =
        table.axes.iter().positions(|axis| is_kept(axis.variable)).collect();
    let mut entry_indexes: HashMap<Vec<u32>, usize> = HashMap::default();
    let (mut kept_states, mut sums) = (Vec::new(), Vec::new());
    let (mut scratch, mut allocation) = (Allocation::new(memory), Allocation::new(memory));
    let entry_bytes = estimate_key_bytes::<usize>(kept_positions.len())
        + GROWTH_FACTOR * (size_of::<u32>() * kept_positions.len() + size_of::<W>());
    table.try_visit_entries(|states, weight| {
        let key = select_items(states, &kept_positions).collect();
        let index = *entry_indexes.entry(key).or_insert_with_key(|key| {
            kept_states.extend_from_slice(key);
            sums.push(W::default());
            sums.len() - 1
        });
        scratch.reserve_bytes(if sums[index].is_zero() { entry_bytes } else { 0 })?;
        let previous_bytes = sums[index].estimate_heap_bytes();
        sums[index] = sums[index].add(weight);
        allocation.reserve_bytes(sums[index].estimate_heap_bytes().saturating_sub(previous_bytes))
    })?;
    let axes = select_items(&table.axes, &kept_positions).collect();
    Table::allocate_from_entries(axes, &kept_states, sums, allocation)
}

/// The bytes of one entry of a hash table from `state_count` states to a `V`.
fn estimate_key_bytes<V>(state_count: usize) -> usize {
    HASH_SLOTS_PER_ENTRY * size_of::<(Vec<u32>, V)>()
        + size_of::<u32>() * state_count
        + VECTOR_OVERHEAD_BYTES
}

fn select_items<T: Copy>(items: &[T], positions: &[usize]) -> impl Iterator<Item = T> {
    positions.iter().map(|&position| items[position])
}

#[cfg(test)]
mod tests {
    use cutwise_types::SqlState;

    use super::*;
    use crate::weight::WideWeight;

    #[test]
    fn a_dense_product_reserves_its_weights_and_their_mantissas_until_it_is_dropped() {
        let third = WideWeight::from_double(1.0 / 3.0, 8192);
        let weight = (0..100).fold(third.clone(), |product, _| product.multiply(&third));
        let tables = [0, 1].map(|variable| {
            let axes = Axes::from_slice(&[Axis { variable, state_count: 32 }]);
            Arc::new(Table::from_entries(axes, &Vec::from_iter(0..32), vec![weight.clone(); 32]))
        });
        let error =
            contract_tables(&tables, |_| true, &Workspace::new(&MemoryBudget::new(512 << 10)))
                .unwrap_err();
        assert_eq!(error.state, SqlState::OUT_OF_MEMORY);
        let memory = MemoryBudget::new(2 << 20);
        let product = contract_tables(&tables, |_| true, &Workspace::new(&memory)).unwrap();
        assert!(memory.get_used_bytes() > 1 << 20);
        drop(product);
        assert_eq!(memory.get_used_bytes(), 0);
    }
}
