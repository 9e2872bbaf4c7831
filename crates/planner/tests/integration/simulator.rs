//! Evaluates a distributed plan on all ranks in lock step, by the definition of each exchange, and
//! asserts each exchange's preconditions. It delivers no row that the definition does not require.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_algebra::{
    Combine, DistributedPlan, Exchange, ExchangeKind, KeySource, Lookup, Plan, Recursive,
    RelationId, ScanColumn, Shuffle,
};
use cutwise_expression::{ColumnId, Expr, Field, evaluate};
use cutwise_operators::{
    LocalContext, NodeResources, Relation, RowSet, apply_operator, combine_batches, execute_local,
};
use cutwise_topology::{Route, Topology};
use cutwise_types::{Batch, NodeId, NodeSet, Result, Value};
use itertools::Itertools;

pub struct Simulator<'a> {
    topology: &'a Topology,
    /// Indexed by table, and then by node.
    fragments: &'a [Vec<Batch>],
    routes: Vec<Route>,
    relations: BTreeMap<RelationId, Vec<Batch>>,
    context: LocalContext,
    /// Each distinct key, at the index that stands for its hash.
    known_keys: Vec<Key>,
}

type Key = Vec<Value>;

fn are_equal(left: &Key, right: &Key) -> bool {
    left.len() == right.len()
        && left.iter().zip(right).all(|(left, right)| {
            std::mem::discriminant(left) == std::mem::discriminant(right)
                && left.compare(right).is_eq()
        })
}

fn evaluate_keys(
    keys: &[Expr],
    columns: &[impl AsRef<ColumnId>],
    batch: &Batch,
) -> Result<Vec<Key>> {
    let columns: Vec<Arc<_>> =
        keys.iter().map(|key| evaluate(key, columns, batch)).try_collect()?;
    Ok(Batch::new(columns, batch.row_count).to_rows())
}

impl<'a> Simulator<'a> {
    pub fn new(topology: &'a Topology, fragments: &'a [Vec<Batch>]) -> Self {
        let context = LocalContext::new(NodeId(0), "", NodeResources::default());
        Self {
            topology,
            fragments,
            routes: Vec::new(),
            relations: BTreeMap::new(),
            context,
            known_keys: Vec::new(),
        }
    }

    /// Runs a logical plan over the union of the fragments.
    pub fn run_centrally(&self, plan: &Plan) -> Result<Batch> {
        let plan = plan.clone().rewrite_bottom_up(&mut |plan| match plan {
            Plan::Scan(scan) => Plan::Values {
                fields: scan.get_fields(),
                rows: scan
                    .homes
                    .iter()
                    .flat_map(|home| self.scan_fragment(&scan, home).to_rows())
                    .collect(),
            },
            other => other,
        });
        Ok(execute_local(&plan, &self.context)?.batch)
    }

    pub fn run_distributed(
        &mut self,
        plan: &DistributedPlan,
        coordinator: NodeId,
    ) -> Result<Batch> {
        self.routes.clone_from(&plan.routes);
        for scan in plan.root.list_scans() {
            assert_eq!(self.get_route_root(0, &scan.homes), coordinator);
        }
        Ok(self
            .evaluate_plan(&plan.root, &NodeSet::single(coordinator))?
            .swap_remove(coordinator.index()))
    }

    fn scan_fragment(&self, scan: &cutwise_algebra::Scan, home: NodeId) -> Batch {
        let rows = self.fragments[scan.table.0 as usize][home.index()].to_rows();
        let read_row = |row: &Key| -> Key {
            let read_column = |(column, _): &(ScanColumn, Field)| match column {
                ScanColumn::Stored(index) => row[*index].clone(),
                _ => self.topology.get_name(home).into(),
            };
            scan.columns.iter().map(read_column).collect()
        };
        let rows = rows.iter().filter(|_| scan.homes.contains(home)).map(read_row).collect_vec();
        Batch::from_rows(scan.columns.len(), &rows)
    }

    fn get_route_root(&self, route: usize, terminals: &NodeSet) -> NodeId {
        let control_members = self.routes[0].trees[0].0.list_members();
        for (tree, _) in &self.routes[route].trees {
            assert!(
                terminals.is_subset(&tree.list_members())
                    && tree.list_members().is_subset(&control_members)
            );
        }
        self.routes[route].trees[0].0.root
    }

    /// Returns the rows of each node.
    fn evaluate_plan(&mut self, plan: &Plan, active: &NodeSet) -> Result<Vec<Batch>> {
        let nodes = self.topology.list_nodes();
        let mut batches = match plan {
            Plan::At { nodes, input } => return self.evaluate_plan(input, nodes),
            Plan::Scan(scan) => nodes.iter().map(|home| self.scan_fragment(scan, home)).collect(),
            Plan::Exchange(exchange) => self.run_exchange(exchange, active)?,
            Plan::NodeIndex(_) => nodes
                .iter()
                .map(|node| Batch::from_rows(1, &[[Value::Integer(node.0.into())]]))
                .collect(),
            Plan::Lookup(lookup) => self.run_lookup(lookup)?,
            Plan::Recursive(recursive) => self.run_recursive(recursive, active)?,
            Plan::Reference { id, .. } => self.relations[id].clone(),
            Plan::Let { id, value, body } => {
                let value = self.evaluate_plan(value, active)?;
                self.relations.insert(*id, value);
                self.evaluate_plan(body, active)?
            }
            _ => self.run_local_operator(plan, active)?,
        };
        for node in nodes.difference(active).iter() {
            batches[node.index()] = Batch::empty(plan.get_fields().len());
        }
        Ok(batches)
    }

    fn run_local_operator(&mut self, plan: &Plan, active: &NodeSet) -> Result<Vec<Batch>> {
        assert!(plan.get_column_ids().iter().all_unique(), "repeated column id in\n{plan}");
        let children = plan.list_children();
        let inputs: Vec<_> =
            children.iter().map(|child| self.evaluate_plan(child, active)).try_collect()?;
        let mut batches = vec![Batch::default(); self.topology.get_node_count()];
        for node in active.iter().map(NodeId::index) {
            let relations = children
                .iter()
                .zip(&inputs)
                .map(|(child, input)| Relation::new(child.get_fields(), input[node].clone()));
            batches[node] = apply_operator(plan, relations.collect(), &self.context)?.batch;
        }
        Ok(batches)
    }

    fn run_recursive(&mut self, recursive: &Recursive, active: &NodeSet) -> Result<Vec<Batch>> {
        let column_count = recursive.fields.len();
        let mut new_rows = self.evaluate_plan(&recursive.base, active)?;
        let outer_relations = self.relations.clone();
        let create_state =
            |_| (RowSet::new(column_count, &self.context.resources.memory), Vec::new());
        let mut states = new_rows.iter().map(create_state).collect_vec();
        while new_rows.iter().any(|batch| !batch.is_empty()) {
            for (batch, (seen_rows, outputs)) in new_rows.iter_mut().zip(&mut states) {
                if recursive.is_distinct {
                    *batch = seen_rows.insert_rows(batch)?;
                }
                outputs.push(batch.clone());
            }
            self.relations.insert(recursive.id, new_rows);
            new_rows = self.evaluate_plan(&recursive.step, active)?;
        }
        self.relations = outer_relations;
        Ok(states.iter().map(|(_, outputs)| Batch::concatenate(column_count, outputs)).collect())
    }

    fn run_lookup(&mut self, lookup: &Lookup) -> Result<Vec<Batch>> {
        let home = self.get_route_root(lookup.route, &lookup.requesters);
        assert_eq!(lookup.scan.homes, NodeSet::single(home));
        let table = self.scan_fragment(&lookup.scan, home);
        let table_keys = evaluate_keys(&lookup.scan_keys, &lookup.scan.get_fields(), &table)?;
        let select_slice = |batch: &Batch| {
            let keys = evaluate_keys(&lookup.keys, &lookup.input.get_fields(), batch)?;
            Ok(table.filter(
                &table_keys
                    .iter()
                    .map(|stored| keys.iter().any(|key| are_equal(key, stored)))
                    .collect_vec(),
            ))
        };
        self.evaluate_plan(&lookup.input, &lookup.requesters)?.iter().map(select_slice).collect()
    }

    fn run_exchange(&mut self, exchange: &Exchange, active: &NodeSet) -> Result<Vec<Batch>> {
        use ExchangeKind::*;
        let fields = exchange.input.get_fields();
        let (keys, combine) = match &exchange.kind {
            Reduce { combine, .. } => (&[][..], combine),
            Broadcast { .. } => (&[][..], &Combine::Concatenate),
            ToOwner { keys, combine, .. } => (&keys[..], combine),
            ToNode { receiver } => (std::slice::from_ref(receiver), &Combine::Concatenate),
            ToHolders { keys, .. } => (&keys[..], &Combine::Concatenate),
            Shuffle(shuffle) => (&shuffle.keys[..], &Combine::Concatenate),
        };
        let inputs = self.evaluate_plan(&exchange.input, &exchange.senders)?;
        let mut inboxes = vec![Vec::new(); inputs.len()];
        for sender in exchange.senders.iter() {
            let batch = &inputs[sender.index()];
            for (row, key) in evaluate_keys(keys, &fields, batch)?.iter().enumerate() {
                for receiver in self.list_receivers(exchange, sender, key, active).iter() {
                    let mut rows = batch.slice(row..row + 1);
                    if exchange.kind.get_sender_offset().is_some() {
                        let offset = i64::from(sender.0) - i64::from(receiver.0);
                        rows.columns
                            .extend(Batch::from_rows(1, &[[Value::Integer(offset)]]).columns);
                    }
                    inboxes[receiver.index()].push(rows);
                }
            }
        }
        let fields = Plan::Exchange(Box::new(exchange.clone())).get_fields();
        inboxes
            .iter()
            .map(|batches| combine_batches(combine, &fields, batches, &self.context))
            .collect()
    }

    fn list_receivers(
        &mut self,
        exchange: &Exchange,
        sender: NodeId,
        key: &Key,
        active: &NodeSet,
    ) -> NodeSet {
        if let ExchangeKind::ToHolders { source, .. } | ExchangeKind::ToOwner { source, .. } =
            &exchange.kind
        {
            assert!(
                self.list_holders(source, key).contains(sender),
                "{sender:?} does not hold {key:?}"
            );
        }
        match &exchange.kind {
            ExchangeKind::Reduce { route, .. } => {
                NodeSet::single(self.get_route_root(*route, &exchange.senders))
            }
            ExchangeKind::Broadcast { route, .. } => {
                assert_eq!(exchange.senders, NodeSet::single(self.get_route_root(*route, active)));
                active.clone()
            }
            ExchangeKind::ToHolders { target, receivers, sender_offset, .. } => {
                let holders = if key.iter().any(Value::is_null) && !exchange.kind.routes_null_key()
                {
                    NodeSet::new()
                } else {
                    self.list_holders(target, key)
                };
                match sender_offset {
                    Some(_) => holders.difference(&NodeSet::single(sender)).intersection(receivers),
                    None => holders.union(&NodeSet::single(sender)).intersection(receivers),
                }
            }
            ExchangeKind::ToOwner { source, .. } => self.select_by_hash(
                &self.list_holders(source, key).intersection(&exchange.senders),
                key,
            ),
            ExchangeKind::ToNode { .. } => {
                NodeSet::single(NodeId(key[0].as_integer().unwrap() as u16))
            }
            ExchangeKind::Shuffle(Shuffle { partitions, ranges, .. }) => {
                let select_receiver = |offset: &i64| match key[0].as_integer() {
                    Some(value) if ranges.width > 1 => {
                        let range = Value::Integer((value + offset).div_euclid(ranges.width));
                        self.select_by_hash(&partitions.receivers, &vec![range])
                    }
                    _ => self.select_by_hash(&partitions.receivers, key),
                };
                let receivers = ranges.offsets.iter().map(select_receiver);
                receivers.fold(NodeSet::new(), |all, receiver| all.union(&receiver))
            }
        }
    }

    fn list_holders(&self, source: &KeySource, key: &Key) -> NodeSet {
        let holds_key = |node: &NodeId| {
            let fragment = &self.fragments[source.table.0 as usize][node.index()];
            let columns = (0..fragment.columns.len() as u32).map(ColumnId).collect_vec();
            evaluate_keys(&source.keys, &columns, fragment)
                .unwrap()
                .iter()
                .any(|stored| are_equal(stored, key))
        };
        self.topology.list_nodes().iter().filter(holds_key).collect()
    }

    fn select_by_hash(&mut self, nodes: &NodeSet, key: &Key) -> NodeSet {
        let hash =
            self.known_keys.iter().position(|known| are_equal(known, key)).unwrap_or_else(|| {
                self.known_keys.push(key.clone());
                self.known_keys.len() - 1
            });
        nodes.iter().nth(hash % nodes.len()).into_iter().collect()
    }
}
