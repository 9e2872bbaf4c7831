//! The sum-product kernel: multiplies tables and sums out variables.

use std::sync::Arc;

use cutwise_types::Result;
use foldhash::HashMap;
use itertools::Itertools;
use smallvec::{SmallVec, smallvec};

use crate::plan::{MAX_TABLE_ENTRIES, create_width_error};
use crate::table::{Axes, Axis, Table, advance_states, count_cells};
use crate::weight::Weight;

/// Returns the product of `tables`, of which there is at least one, summed onto the variables that
/// satisfy `is_kept`.
pub fn contract_tables<W: Weight>(
    tables: &[Arc<Table<W>>],
    is_kept: impl Fn(u32) -> bool,
) -> Result<Table<W>> {
    if tables.iter().any(|table| table.is_sparse()) {
        return Ok(sum_sparse(&multiply_sparse(tables)?, is_kept));
    }
    let mut axes: SmallVec<[Axis; 16]> =
        tables.iter().flat_map(|table| &table.axes).copied().collect();
    axes.sort_unstable_by_key(|axis| (!is_kept(axis.variable), axis.variable));
    axes.dedup();
    let kept_count = axes.partition_point(|axis| is_kept(axis.variable));
    check_entry_count(count_cells(&axes[..kept_count]))?;
    let weights = contract_dense(tables, &axes, kept_count);
    Ok(Table { axes: Axes::from_slice(&axes[..kept_count]), sparse_states: None, weights })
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

/// Enumerates the joint states of `axes` without storing their products.
fn contract_dense<W: Weight>(tables: &[Arc<Table<W>>], axes: &[Axis], kept_count: usize) -> Vec<W> {
    let steps = &compute_steps(tables, axes)[..];
    let term_count = count_cells(&axes[kept_count..]);
    let states = &mut SmallVec::<[u32; 16]>::from_elem(0, axes.len())[..];
    let offsets = &mut SmallVec::<[usize; 8]>::from_elem(0, tables.len())[..];
    let compute_cell = |_| {
        let mut sum = W::default();
        for _ in 0..term_count {
            let mut product = tables[0].weights[offsets[0]].clone();
            for (table, &offset) in tables[1..].iter().zip(&offsets[1..]) {
                product = product.multiply(&table.weights[offset]);
            }
            sum = sum.add(&product);
            if let Some(axis_index) = advance_states(states, axes) {
                for (offset, &step) in offsets.iter_mut().zip(&steps[axis_index * tables.len()..]) {
                    *offset = offset.wrapping_add_signed(step);
                }
            }
        }
        sum
    };
    (0..count_cells(&axes[..kept_count])).map(compute_cell).collect()
}

/// For each axis and table, the change of the table's offset when that axis is incremented and all
/// later axes wrap to zero.
fn compute_steps<W>(tables: &[Arc<Table<W>>], axes: &[Axis]) -> SmallVec<[isize; 32]> {
    let mut steps = smallvec![0; axes.len() * tables.len()];
    for (table_index, table) in tables.iter().enumerate() {
        let mut wrapped_offset = 0;
        for (axis_index, axis) in axes.iter().enumerate().rev() {
            let position = table.axes.iter().position(|own_axis| own_axis == axis);
            let stride =
                position.map_or(0, |position| count_cells(&table.axes[position + 1..]) as isize);
            steps[axis_index * tables.len() + table_index] = stride - wrapped_offset;
            wrapped_offset += stride * (axis.state_count as isize - 1);
        }
    }
    steps
}

/// Starts from the sparsest table, and always joins the table with the least expected fan-out.
fn multiply_sparse<W: Weight>(tables: &[Arc<Table<W>>]) -> Result<Table<W>> {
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
    let mut product = take_next(&|_| true).expect("there is at least one table").clone();
    while let Some(table) = take_next(&|axis| product.axes.contains(axis)) {
        product = join_tables(&product, table)?;
    }
    Ok(product)
}

/// A hash join that counts its output before it allocates it.
fn join_tables<W: Weight>(left: &Table<W>, right: &Table<W>) -> Result<Table<W>> {
    let find_in_left = |axis: &Axis| left.axes.iter().position(|left_axis| left_axis == axis);
    let left_key_positions: Vec<usize> = right.axes.iter().filter_map(find_in_left).collect();
    let (key_positions, new_positions): (Vec<usize>, Vec<usize>) =
        (0..right.axes.len()).partition(|&position| left.axes.contains(&right.axes[position]));
    let mut groups: HashMap<Vec<u32>, (Vec<u32>, Vec<&W>)> = HashMap::default();
    right.visit_entries(|states, weight| {
        let (new_states, weights) =
            groups.entry(select_items(states, &key_positions).collect()).or_default();
        new_states.extend(select_items(states, &new_positions));
        weights.push(weight);
    });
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
    let mut joint_states = Vec::with_capacity(entry_count * axes.len());
    let mut products = Vec::with_capacity(entry_count);
    left.visit_entries(|states, left_weight| {
        let Some((new_states, weights)) = find_group(states) else { return };
        for (index, weight) in weights.iter().enumerate() {
            joint_states.extend_from_slice(states);
            joint_states.extend_from_slice(
                &new_states[index * new_positions.len()..][..new_positions.len()],
            );
            products.push(left_weight.multiply(weight));
        }
    });
    Ok(Table { axes, sparse_states: Some(joint_states), weights: products })
}

fn sum_sparse<W: Weight>(table: &Table<W>, is_kept: impl Fn(u32) -> bool) -> Table<W> {
    let kept_positions: Vec<usize> =
        table.axes.iter().positions(|axis| is_kept(axis.variable)).collect();
    let mut entry_indexes: HashMap<Vec<u32>, usize> = HashMap::default();
    let (mut kept_states, mut sums) = (Vec::new(), Vec::new());
    table.visit_entries(|states, weight| {
        let key = select_items(states, &kept_positions).collect();
        let index = *entry_indexes.entry(key).or_insert_with_key(|key| {
            kept_states.extend_from_slice(key);
            sums.push(W::default());
            sums.len() - 1
        });
        sums[index] = sums[index].add(weight);
    });
    Table::from_entries(select_items(&table.axes, &kept_positions).collect(), &kept_states, sums)
}

fn select_items<T: Copy>(items: &[T], positions: &[usize]) -> impl Iterator<Item = T> {
    positions.iter().map(|&position| items[position])
}
