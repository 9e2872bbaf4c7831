//! Joins two inputs that are partitioned by one function of their keys.

use std::rc::Rc;

use cutwise_algebra::{Join, JoinKey, JoinKind, KeySource};
use cutwise_expression::ColumnId;
use cutwise_topology::Partitions;
use itertools::Itertools;

use crate::alternative::{PlanAlternative, PlanAlternatives};
use crate::estimation::profile::Origin;
use crate::planner::Planner;
use crate::strategies::directory::{Directory, move_remote_rows, partition_by_directory};
use crate::strategies::holder_exchange::{list_key_subsets, send_to_holders};
use crate::strategies::join_placement::{has_large_message, swap_sides};

/// A function from keys to nodes.
#[derive(Clone)]
pub enum Partitioner {
    Hash(Rc<Partitions>),
    Directory(Rc<Directory>),
    /// A composite key is on a node that holds its index code in this source. Its parts need not be.
    Owners(Rc<KeySource>),
    /// Each key that `column` of another input has is on a node where `origin` holds for it.
    Matches {
        column: ColumnId,
        origin: Origin,
    },
}

impl Partitioner {
    /// Whether it holds outside the sub-plan that established it, whose shared values it may read.
    pub fn is_self_contained(&self) -> bool {
        matches!(self, Self::Hash(_) | Self::Owners(_))
    }
}

/// Returns the positions of the columns by which a shuffle to all homes of the query has divided `rows`.
pub fn find_shuffled_columns(planner: &Planner, rows: &PlanAlternative) -> Option<Vec<usize>> {
    let Some(Partitioner::Hash(partitions)) = &rows.profile.partitioner else { return None };
    let find_position = |id| rows.profile.columns.iter().position(|column| column.field.id == id);
    let ids = rows.profile.partition_keys.as_ref();
    let ids =
        ids.filter(|_| *partitions == planner.network.choose_partitions(&planner.search.homes))?;
    ids.iter().copied().map(find_position).collect()
}

impl std::fmt::Debug for Partitioner {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Hash(_) => "Hash",
            Self::Directory(_) => "Directory",
            Self::Owners(_) => "Owners",
            Self::Matches { .. } => "Matches",
        })
    }
}

/// Lists the joins that bring one input to the partitions of the other. `join` is not `Full`.
pub fn join_in_partitions(
    planner: &Planner,
    join: &Join,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> PlanAlternatives {
    let removes_nulls = matches!(join.kind, JoinKind::Inner | JoinKind::Semi);
    let mut pairs = align_inputs(planner, &join.keys, left, right, removes_nulls);
    // The caller also tries an inner join with its sides swapped.
    if join.kind != JoinKind::Inner {
        let swapped_pairs = align_inputs(planner, &swap_sides(join).keys, right, left, true);
        pairs.extend(swapped_pairs.into_iter().map(|[right, left]| [left, right]));
    }
    pairs.iter().map(|[left, right]| planner.apply_join(join, left, right)).collect()
}

/// Lists placements in which all matching rows of `first` and `second` meet: by the partitioner of
/// `first`, or else by a directory of its keys. `removes_nulls` tells that the join outputs no
/// row of `first` without a match.
fn align_inputs(
    planner: &Planner,
    keys: &[JoinKey],
    first: &Rc<PlanAlternative>,
    second: &Rc<PlanAlternative>,
    removes_nulls: bool,
) -> Vec<[Rc<PlanAlternative>; 2]> {
    let follow = |keys: &[JoinKey], partitioner: &Partitioner| {
        let exprs = keys.iter().map(|key| key.right.clone()).collect_vec();
        match partitioner {
            Partitioner::Hash(partitions) => Some(planner.shuffle_rows(second, &exprs, partitions)),
            Partitioner::Directory(directory) => {
                let moves_nulls = keys.iter().any(|key| key.nulls_equal);
                Some(move_remote_rows(planner, second, &exprs, directory, moves_nulls))
            }
            Partitioner::Matches { column, origin }
                if keys[0].right.as_column() == Some(*column) =>
            {
                let mut matches = PlanAlternative::clone(first);
                matches.profile.find_column_mut(&keys[0].left)?.origin = origin.clone();
                send_to_holders(planner, &matches, second, keys).pop()
            }
            Partitioner::Matches { .. } | Partitioner::Owners(_) => None,
        }
    };
    if !has_large_message(planner, second) {
        return Vec::new();
    }
    let find_key = |id| keys.iter().find(|key| key.left.as_column() == Some(id)).cloned();
    if let (Some(ids), Some(partitioner)) =
        (&first.profile.partition_keys, &first.profile.partitioner)
        && let Some(keys) = ids.iter().copied().map(find_key).collect::<Option<Vec<_>>>()
        && let Some(second) = follow(&keys, partitioner)
    {
        return vec![[first.clone(), second]];
    }
    let align_by_directory = |keys: &[JoinKey]| {
        let exprs = keys.iter().map(|key| key.left.clone()).collect_vec();
        let moves_nulls = !removes_nulls || keys.iter().any(|key| key.nulls_equal);
        let first = partition_by_directory(planner, first, &exprs, moves_nulls)?;
        let second = follow(keys, first.profile.partitioner.as_ref()?)?;
        Some([first, second])
    };
    list_key_subsets(keys)
        .filter(|_| second.nodes.len() > 1)
        .filter_map(align_by_directory)
        .collect()
}
