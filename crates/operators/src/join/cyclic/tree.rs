//! Views a tree of inner joins as *atoms*, its inputs, whose key columns belong to *variables*.
//!
//! The operators between the joins act on each row by itself: filters, projections, and optional
//! aggregates, which may make a group of each row. So they can be applied to the joined tuples.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cutwise_algebra::{JoinKind, Plan};
use cutwise_expression::{ColumnId, Expr, evaluate_predicate};
use cutwise_types::{Batch, Result};

use crate::LocalContext;
use crate::aggregate::{Aggregation, Aggregator};
use crate::relation::evaluate_all;
use crate::runtime_filter::find_source_column;

/// The index of an atom, and that of one of its columns.
type AtomColumn = (usize, usize);
type JoinedAtoms = [Range<usize>; 2];

pub(super) struct JoinTree<'a> {
    root: &'a Plan,
    /// From left to right.
    pub atoms: Vec<Atom<'a>>,
    /// The variables are numbered in the order in which the search binds them.
    pub variable_count: usize,
    /// The atoms of each join's inputs, and the variables of its keys.
    joins: Vec<(JoinedAtoms, Vec<usize>)>,
}

pub(super) struct Atom<'a> {
    pub plan: &'a Plan,
    /// The ascending variables, each with the index of its column.
    pub keys: Vec<(usize, usize)>,
}

#[derive(Default)]
struct TreeBuilder<'a> {
    atoms: Vec<&'a Plan>,
    /// The atoms of each join's inputs, and the two columns of each of its keys.
    joins: Vec<(JoinedAtoms, Vec<[AtomColumn; 2]>)>,
}

/// Whether `plan` is an inner join on columns, or operators on single rows above one.
fn is_interior(plan: &Plan) -> bool {
    match plan {
        Plan::Join(join) => {
            join.kind == JoinKind::Inner
                && !join.keys.is_empty()
                && join.keys.iter().all(|key| !key.nulls_equal)
        }
        Plan::Filter { input, .. } | Plan::Project { input, .. } => is_interior(input),
        Plan::Aggregate(aggregate) => {
            aggregate.is_optional && !aggregate.group_by.is_empty() && is_interior(&aggregate.input)
        }
        _ => false,
    }
}

impl<'a> TreeBuilder<'a> {
    /// Returns the source of each output column that is one of an atom.
    fn add_plan(&mut self, plan: &'a Plan) -> Option<BTreeMap<ColumnId, AtomColumn>> {
        let rename_columns = |sources: BTreeMap<ColumnId, AtomColumn>,
                              outputs: &[(ColumnId, Expr)]| {
            outputs
                .iter()
                .filter_map(|(id, expr)| Some((*id, *sources.get(&find_source_column(expr)?)?)))
                .collect()
        };
        Some(match plan {
            _ if !is_interior(plan) => {
                self.atoms.push(plan);
                let columns = plan.get_column_ids().into_iter().enumerate();
                columns.map(|(index, id)| (id, (self.atoms.len() - 1, index))).collect()
            }
            Plan::Project { input, columns } => rename_columns(self.add_plan(input)?, columns),
            Plan::Aggregate(aggregate) => {
                rename_columns(self.add_plan(&aggregate.input)?, &aggregate.group_by)
            }
            Plan::Join(join) => {
                let (start, mut left) = (self.atoms.len(), self.add_plan(&join.left)?);
                let (middle, right) = (self.atoms.len(), self.add_plan(&join.right)?);
                let keys = join.keys.iter().map(|key| {
                    Some([
                        *left.get(&find_source_column(&key.left)?)?,
                        *right.get(&find_source_column(&key.right)?)?,
                    ])
                });
                self.joins.push((
                    [start..middle, middle..self.atoms.len()],
                    keys.collect::<Option<_>>()?,
                ));
                left.extend(right);
                left
            }
            _ => self.add_plan(plan.list_children()[0])?,
        })
    }
}

impl<'a> JoinTree<'a> {
    /// Returns `None` unless `root` is a join that closes a cycle.
    pub fn from_plan(root: &'a Plan) -> Option<Self> {
        matches!(root, Plan::Join(join) if join.keys.len() > 1 && is_interior(root))
            .then_some(())?;
        let mut builder = TreeBuilder::default();
        builder.add_plan(root)?;
        let mut classes: Vec<BTreeSet<AtomColumn>> = Vec::new();
        for pair in builder.joins.iter().flat_map(|(_, keys)| keys) {
            let equal =
                classes.extract_if(.., |class| pair.iter().any(|column| class.contains(column)));
            let class = equal.flatten().chain(*pair).collect();
            classes.push(class);
        }
        let list_atoms =
            |class: &BTreeSet<AtomColumn>| BTreeSet::from_iter(class.iter().map(|column| column.0));
        let list_variables = |atom| {
            (0..classes.len())
                .filter(|&index| list_atoms(&classes[index]).contains(&atom))
                .collect()
        };
        if classes.iter().any(|class| list_atoms(class).len() < class.len())
            || is_acyclic((0..builder.atoms.len()).map(list_variables).collect())
        {
            return None;
        }
        // Each variable is bound when as many of its atoms as possible restrict it.
        let (mut variables, mut bound_atoms) = (Vec::new(), BTreeSet::new());
        while let Some(index) = (0..classes.len()).rev().max_by_key(|&index| {
            (list_atoms(&classes[index]).intersection(&bound_atoms).count(), classes[index].len())
        }) {
            bound_atoms.extend(list_atoms(&classes[index]));
            variables.push(classes.remove(index));
        }
        let create_atom = |(index, plan)| {
            let keys = variables.iter().enumerate().filter_map(|(variable, class)| {
                Some((variable, class.iter().find(|column| column.0 == index)?.1))
            });
            Atom { plan, keys: keys.collect() }
        };
        let joins = builder.joins.into_iter().map(|(inputs, keys)| {
            let is_key =
                |&variable: &usize| keys.iter().any(|pair| variables[variable].contains(&pair[0]));
            (inputs, (0..variables.len()).filter(is_key).collect())
        });
        Some(Self {
            root,
            atoms: builder.atoms.into_iter().enumerate().map(create_atom).collect(),
            variable_count: variables.len(),
            joins: joins.collect(),
        })
    }

    /// For each join whose inputs both have an atom with all its variables, returns those atoms.
    pub fn list_atom_pairs(&self) -> impl Iterator<Item = ([usize; 2], &[usize])> {
        self.joins.iter().filter_map(|(inputs, variables)| {
            let has_variables = |&index: &usize| {
                variables
                    .iter()
                    .all(|variable| self.atoms[index].keys.iter().any(|key| key.0 == *variable))
            };
            let [left, right] = inputs.clone().map(|mut atoms| atoms.find(has_variables));
            Some(([left?, right?], &variables[..]))
        })
    }

    /// Returns the output for some tuples with equal keys, given their rows of each atom.
    pub fn evaluate_tuples(&self, atoms: Vec<Batch>, context: &LocalContext) -> Result<Batch> {
        let mut tuples = Tuples { batches: atoms, output_count: 0, context };
        tuples.evaluate_plan(self.root)?;
        Ok(tuples.batches.remove(0))
    }
}

/// The GYO reduction. `atoms` has the variables of each.
fn is_acyclic(mut atoms: Vec<BTreeSet<usize>>) -> bool {
    loop {
        let old_atoms = atoms.clone();
        let is_shared =
            |variable: &usize| old_atoms.iter().filter(|atom| atom.contains(variable)).count() > 1;
        atoms.iter_mut().for_each(|atom| atom.retain(is_shared));
        let is_covered = |index: usize| {
            (0..atoms.len()).any(|other| other != index && atoms[index].is_subset(&atoms[other]))
        };
        match (0..atoms.len()).find(|&index| is_covered(index)) {
            Some(index) => _ = atoms.remove(index),
            None => return atoms.len() <= 1,
        }
    }
}

struct Tuples<'a> {
    /// The outputs of the subtrees that await their parent, and then the atoms that were not reached.
    /// Each has a row for each tuple.
    batches: Vec<Batch>,
    /// The number of those outputs.
    output_count: usize,
    context: &'a LocalContext,
}

impl Tuples<'_> {
    fn evaluate_plan(&mut self, plan: &Plan) -> Result<()> {
        if !is_interior(plan) {
            self.output_count += 1;
            return Ok(());
        }
        let (index, children) = (self.output_count, plan.list_children());
        children.iter().try_for_each(|child| self.evaluate_plan(child))?;
        let columns = Vec::from_iter(children.iter().flat_map(|child| child.get_column_ids()));
        let mut predicate = None;
        match plan {
            Plan::Join(join) => {
                let right = self.batches.remove(index + 1);
                self.batches[index].columns.extend(right.columns);
                (self.output_count, predicate) = (index + 1, join.residual.as_ref());
            }
            Plan::Filter { predicate: condition, .. } => predicate = Some(condition),
            Plan::Project { columns: outputs, .. } => {
                let outputs = outputs.iter().map(|(_, expr)| expr);
                self.batches[index] = evaluate_all(outputs, &columns, &self.batches[index])?;
            }
            Plan::Aggregate(aggregate) => {
                let aggregation = Aggregation::from(&**aggregate);
                let aggregator = Aggregator::new(&aggregation, self.context);
                let rows = aggregator.evaluate_rows(&columns, &self.batches[index])?;
                self.batches[index] = aggregator.aggregate_singly(&rows)?;
            }
            _ => unreachable!("no other operator is interior"),
        }
        if let Some(predicate) = predicate {
            let rows = evaluate_predicate(predicate, &columns, &self.batches[index])?;
            self.batches.iter_mut().for_each(|batch| *batch = batch.take(&rows));
        }
        Ok(())
    }
}
