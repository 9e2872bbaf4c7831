//! Moves each row to the node that has most rows with its key, so that only stray rows cross links.
//!
//! A *directory* lists that node for each key. The query computes it from its own rows. So unlike the
//! holder index, it covers keys that come from another table, and it knows where the rows are.

use std::rc::Rc;

use cutwise_algebra::{
    AggregateCall, AggregateFunction, ExchangeKind, JoinKey, JoinKind, Plan, pass_fields,
};
use cutwise_expression::{Expr, Field, Function};
use cutwise_types::{DataType, NodeSet};

use crate::candidate::{Candidate, Planner, compute_hash};
use crate::join_placement::create_join;
use crate::partitioning::Partitioner;
use crate::profile::Profile;

/// A directory is tried only if its keys have this many rows each.
const MIN_ROWS_PER_KEY: f64 = 8.0;
/// The assumed share of stray rows, if no statistic describes the keys. The executor stops an
/// exchange that proves much larger, and the next plan knows its size.
const ASSUMED_STRAY_SHARE: f64 = 0.03;

pub struct Directory {
    /// The keys, and the index of each key's node. These rows are on one node.
    entries: Rc<Candidate>,
    /// The entries on every node that they may name.
    copies: Rc<Candidate>,
}

fn combine_integers(function: Function, left: Expr, right: Expr) -> Expr {
    Expr::call(function, vec![left, right], DataType::BigInt)
}

impl Planner<'_> {
    /// Brings the rows with equal `keys` together, and combines them. Unless `moves_nulls`, the caller
    /// discards rows with a NULL key. Returns `None` if the keys have no locality, or are too many.
    pub fn partition_by_directory(
        &self,
        input: &Rc<Candidate>,
        keys: &[Expr],
        moves_nulls: bool,
    ) -> Option<Rc<Candidate>> {
        if !self.options.key_directory || !self.has_search_budget() || input.nodes.len() == 1 {
            return None;
        }
        let key_count = input.profile.count_keys(keys).total;
        let is_promising = key_count * MIN_ROWS_PER_KEY <= input.count_combined_rows()
            && 2.0 * key_count >= input.profile.node_count
            && self.estimate_stray_share(input, keys).is_none_or(|share| share < 0.5)
            && self.is_worth_reducing(input);
        if !is_promising && !self.tries_all_strategies() {
            return None;
        }
        let input = self.share_rows(input);
        let entries = self.create_shared_value(&self.elect_nodes(&input, keys));
        let copies = self.create_shared_value(&self.broadcast(&entries, &input.nodes)[0]);
        let directory = Rc::new(Directory { entries, copies });
        let mut rows = self.move_stray_rows(&input, keys, &directory, moves_nulls);
        let profile = &mut Rc::make_mut(&mut rows).profile;
        profile.partition_keys = keys.iter().map(Expr::as_column).collect();
        profile.partitioner = Some(Partitioner::Directory(directory));
        profile.row_count = input.count_combined_rows();
        profile.limit_distinct_counts();
        Some(self.merge_locally(&rows, &input.combine))
    }

    /// Each node votes with its row count followed by its index, and the greatest vote wins.
    fn elect_nodes(&self, input: &Rc<Candidate>, keys: &[Expr]) -> Rc<Candidate> {
        let fields: Vec<Field> =
            keys.iter().map(|key| self.allocate_field(key.get_type().clone())).collect();
        let [count, vote, winner] = [(); 3].map(|()| self.allocate_field(DataType::BigInt));
        let counts = self.aggregate_partially(
            input,
            fields.iter().map(|field| field.id).zip(keys.iter().cloned()).collect(),
            vec![(count.id, AggregateCall::count_rows())],
        );
        let (own_row, own_index) = self.create_node_index(&input.nodes);
        let counts =
            self.apply_join(&create_join(JoinKind::Inner, Vec::new(), None), &counts, &own_row);
        let index_count = Expr::bigint(self.context.graph.get_index_count() as i64);
        let weight = combine_integers(Function::Multiply, count.to_expr(), index_count.clone());
        let call = AggregateCall::new(
            AggregateFunction::Max,
            vec![combine_integers(Function::Add, weight, own_index)],
            DataType::BigInt,
        );
        let votes =
            self.aggregate_partially(&counts, pass_fields(fields.clone()), vec![(vote.id, call)]);
        let centre = self.network.find_centre(&input.nodes).unwrap_or(self.context.coordinator);
        let mut columns = pass_fields(fields);
        columns.push((winner.id, combine_integers(Function::Modulo, vote.to_expr(), index_count)));
        self.apply_project(&self.gather(&votes, centre), columns)
    }

    fn create_node_index(&self, nodes: &Rc<NodeSet>) -> (Rc<Candidate>, Expr) {
        let field = self.allocate_field(DataType::BigInt);
        let profile = Profile::guess(std::slice::from_ref(&field), 1.0);
        let candidate =
            self.create_candidate(Plan::NodeIndex(field.id), Vec::new(), nodes.clone(), profile);
        (Rc::new(candidate), field.to_expr())
    }

    /// Moves each row whose key is in `directory` to that key's node. The other rows stay in their
    /// pipeline, as do rows with a NULL key unless `moves_nulls`.
    pub fn move_stray_rows(
        &self,
        input: &Rc<Candidate>,
        keys: &[Expr],
        directory: &Directory,
        moves_nulls: bool,
    ) -> Rc<Candidate> {
        let (input, fields) = (&self.share_rows(input), input.profile.list_fields());
        let mut entry_fields = directory.entries.profile.list_fields();
        let receiver = entry_fields.remove(keys.len());
        let foreign_entries = self.select_foreign_entries(directory, &receiver, &input.nodes);
        let create_key = |(key, field): (&Expr, &Field)| JoinKey {
            left: key.clone(),
            right: field.to_expr(),
            nulls_equal: moves_nulls,
        };
        let join_keys: Vec<_> = keys.iter().zip(&entry_fields).map(create_key).collect();
        let select_rows = |kind, profile| {
            self.create_join_candidate(
                &create_join(kind, join_keys.clone(), None),
                input,
                &foreign_entries,
                profile,
            )
        };
        let resident_rows = Rc::new(select_rows(JoinKind::Anti, input.profile.clone()));

        let receivers = &directory.copies.nodes;
        let signatures: Vec<_> =
            input.profile.profile_keys(keys).iter().map(|key| key.signature).collect();
        let lineage = compute_hash(signatures);
        let known_share = self.estimate_stray_share(input, keys);
        let resident_share = input.nodes.intersection(receivers).len() as f64
            / input.nodes.len().max(receivers.len()) as f64
            * (1.0 - known_share.unwrap_or(ASSUMED_STRAY_SHARE));
        let mut profile = input.profile.clone();
        profile.reductions = Default::default();
        let stray_count = ((1.0 - resident_share) * input.count_combined_rows())
            .max(self.find_observed_row_count(lineage, &profile));
        profile.sample_rows((stray_count / profile.row_count).min(1.0));
        profile.columns.extend(foreign_entries.profile.columns.iter().cloned());
        let stray_rows = Rc::new(Candidate { lineage, ..select_rows(JoinKind::Inner, profile) });
        let stray_rows =
            self.select_fields(&stray_rows, [fields.clone(), vec![receiver.clone()]].concat());
        let received_rows = self.send_to_nodes(&stray_rows, receiver.to_expr(), receivers);

        let inputs = vec![resident_rows, self.select_fields(&received_rows, fields.clone())];
        let mut union = Rc::unwrap_or_clone(self.create_union(inputs, &fields));
        union.profile = input.profile.clone();
        union.profile.clear_placement();
        union.lineage = input.lineage;
        // If the rows prove to have no locality, this attempt was in vain.
        union.cost.overhead_seconds += union.cost.latency_seconds;
        Rc::new(union)
    }

    /// Returns, on each of `nodes`, the entries that name another node.
    fn select_foreign_entries(
        &self,
        directory: &Directory,
        receiver: &Field,
        nodes: &Rc<NodeSet>,
    ) -> Rc<Candidate> {
        let entries = match nodes.is_subset(&directory.copies.nodes) {
            true => directory.copies.clone(),
            false => self.broadcast(&directory.entries, nodes).swap_remove(0),
        };
        let (own_row, own_index) = self.create_node_index(&entries.nodes);
        let key = JoinKey { left: receiver.to_expr(), right: own_index, nulls_equal: false };
        let join = create_join(JoinKind::Anti, vec![key], None);
        self.create_shared_value(&self.apply_join(&join, &entries, &own_row))
    }

    fn send_to_nodes(
        &self,
        input: &Rc<Candidate>,
        receiver: Expr,
        receivers: &Rc<NodeSet>,
    ) -> Rc<Candidate> {
        let message_count =
            input.profile.row_count.min((input.nodes.len() * receivers.len()) as f64);
        let mut transfer = self.price_routed_rows(input, receivers, message_count);
        // The receivers learn their senders by a pass up and down the central tree.
        let centre = self.network.find_centre(receivers).unwrap_or(self.context.coordinator);
        transfer.latency_seconds = 2.0 * self.network.get_span(centre, receivers).latency_seconds;
        let mut profile = input.profile.clone();
        profile.redistribute(receivers.len() as f64);
        Rc::new(self.create_exchange(
            input,
            ExchangeKind::ToNode { receiver },
            receivers.clone(),
            profile,
            transfer,
        ))
    }

    /// Returns the share of the rows of `input` that are not on the node with most rows of their key,
    /// if statistics describe a column of `keys`. Stray rows are assumed to go to random nodes.
    fn estimate_stray_share(&self, input: &Candidate, keys: &[Expr]) -> Option<f64> {
        let estimate_share = |key: &Expr| {
            let source = input.profile.find_key_source(std::iter::once(key))?;
            let table = self.context.statistics.get_table(source.table)?;
            let (key_count, holder_count) = self.count_stored_keys(&source);
            let other_count = (input.profile.node_count - 1.0).max(1.0);
            let hits_per_node = -(-((holder_count - 1.0) / other_count).min(1.0)).ln_1p();
            let stray_count = hits_per_node * other_count * key_count / holder_count;
            Some(
                (stray_count / table.row_count.max(1) as f64)
                    .min(1.0 - input.profile.largest_share),
            )
        };
        keys.iter().filter_map(estimate_share).reduce(f64::min)
    }
}
