//! Exchanges in which a row's key selects its receivers.

use std::collections::{BTreeMap, BTreeSet};

use cutwise_algebra::{Combine, Exchange, ExchangeKind, KeySource, Plan};
use cutwise_collective::Communicator;
use cutwise_expression::Expr;
use cutwise_holders::{HolderLookup, KeyCode, NULL_CODE, Side, compute_codes};
use cutwise_job::JobResult;
use cutwise_metadata::IndexDefinition;
use cutwise_runtime::run_compute_unless;
use cutwise_topology::Route;
use cutwise_types::{Batch, Error, NodeId, NodeSet, Result};

use super::chunks::{decode_rows, encode_rows};
use super::received_rows::ReceivedRows;
use super::{ExchangeRun, evaluate_keys};
use crate::program::QueryProgram;

const DIRECT_CHANNEL: usize = 0;
const UPWARD_CHANNEL: usize = 1;
const DOWNWARD_CHANNEL: usize = 2;
const RETURN_CHANNEL: usize = 3;
/// Decoding a larger message would stall the links.
const MAX_INLINE_DECODED_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Destination {
    Rank(NodeId),
    /// The row's key is widespread.
    Tree,
}

/// Each receiver's rows.
struct Partitions {
    batches: BTreeMap<Destination, Batch>,
    column_count: usize,
}

impl Partitions {
    fn take_rows(&mut self, destination: Destination) -> Batch {
        self.batches.remove(&destination).unwrap_or_else(|| Batch::empty(self.column_count))
    }
}

/// The other ranks that a rank sends one message to, and those that it receives one from.
#[derive(Clone, Default)]
struct Partners {
    receivers: NodeSet,
    senders: NodeSet,
}

/// Whether the output of the `ToOwner` `exchange` may reach a `ToHolders` over another index. An
/// index still lists a holder whose rows were deleted, and the other index may not list that rank.
pub(super) fn precedes_other_index(
    exchange: &Exchange,
    owned: &KeySource,
    program: &QueryProgram,
) -> bool {
    let find_index = |source: &KeySource, target: &KeySource| {
        let required = IndexDefinition::for_pair(source, target);
        program.indexes.iter().position(|index| index.serves_index(&required))
    };
    let count_uses = |plan: &Plan| {
        let mut count = 0;
        plan.visit_operators(&mut |operator| {
            if let Plan::Exchange(other) = operator
                && let ExchangeKind::ToHolders { source, target, .. } = &other.kind
                && [source, target].contains(&owned)
            {
                count += usize::from(find_index(source, target) != find_index(owned, owned));
            }
        });
        count
    };
    // In a recursive step, the input reads the previous iteration's output.
    let may_loop = exchange.input.contains_operator(&|plan| matches!(plan, Plan::Reference { .. }));
    count_uses(&program.root) > if may_loop { 0 } else { count_uses(&exchange.input) }
}

fn find_side(definition: &IndexDefinition, source: &KeySource) -> Result<Side> {
    definition.find_side(source).ok_or_else(|| Error::internal("an index lacks a key source"))
}

impl ExchangeRun<'_> {
    pub(super) async fn send_to_holders(
        &self,
        rows: Batch,
        keys: &[Expr],
        [source, target]: [&KeySource; 2],
        receivers: &NodeSet,
        routes_null: bool,
        communicator: &Communicator,
    ) -> JobResult<Batch> {
        let rank = communicator.rank();
        let required = IndexDefinition::for_pair(source, target);
        let (definition, view) = self.interpreter.wait_for_holders(&required, communicator).await?;
        let (source_side, target_side) =
            (find_side(definition, source)?, find_side(definition, target)?);
        let mut partners = Partners::default();
        let find_partners = |own_side, other_side| match routes_null {
            true => view.map.find_partners_with_null(rank, own_side),
            false => view.map.find_partners(rank, own_side, other_side),
        };
        if self.senders.contains(rank) {
            partners.receivers = find_partners(source_side, target_side).intersection(receivers);
        }
        if receivers.contains(rank) {
            partners.senders = find_partners(target_side, source_side).intersection(self.senders);
        }
        let is_routed = move |code| routes_null || code != NULL_CODE;
        let (mut lookup, mut other_receivers) =
            (HolderLookup::new(view.map.clone()), receivers.clone());
        other_receivers.remove(rank);
        let mut partitions = self
            .partition_rows(&rows, keys, move |code, destinations| {
                match lookup.find_holders(code).filter(|_| is_routed(code)) {
                    Some(holders) if holders.is_widespread_on(target_side) => {
                        destinations.push(Destination::Tree)
                    }
                    Some(holders) => destinations.extend(
                        holders
                            .iterate_side(target_side)
                            .filter(|&holder| other_receivers.contains(holder))
                            .map(Destination::Rank),
                    ),
                    None => {}
                }
            })
            .await?;

        let widespread_rows = partitions.take_rows(Destination::Tree);
        let mut own_rows = rows;
        if !widespread_rows.is_empty() {
            // The broadcast returns this rank's widespread rows to it.
            let codes = compute_codes(&evaluate_keys(keys, self.fields, &own_rows)?);
            let mut lookup = HolderLookup::new(view.map.clone());
            let is_kept = |code| {
                !is_routed(code)
                    || lookup
                        .find_holders(code)
                        .is_none_or(|holders| !holders.is_widespread_on(target_side))
            };
            own_rows = own_rows.filter(&Vec::from_iter(codes.into_iter().map(is_kept)));
        }
        let tree_channel = communicator.fork_clock();
        let spread_rows = async {
            let has_widespread_null = routes_null && view.widespread_keys.has_null(source_side);
            if !has_widespread_null && !view.widespread_keys.has_key(source_side, target_side) {
                return Ok(widespread_rows);
            }
            let gathered = self
                .reduce_to_centre(widespread_rows, &Combine::Concatenate, &tree_channel)
                .await?;
            self.broadcast(
                gathered,
                &self.build_central_route(),
                &tree_channel.open_channel(DOWNWARD_CHANNEL),
            )
            .await
            .map(|(rows, _)| rows)
        };
        let (mut batches, spread_rows) = tokio::try_join!(biased; self.swap_partitions(partitions, partners, communicator), spread_rows)?;
        if receivers.contains(rank) {
            batches.extend([own_rows, spread_rows]);
        }
        Ok(self.combine_batches(&Combine::Concatenate, batches).await?)
    }

    pub(super) async fn send_to_owners(
        &self,
        rows: Batch,
        keys: &[Expr],
        source: &KeySource,
        combine: &Combine,
        needs_live_owner: bool,
        communicator: &Communicator,
    ) -> JobResult<Batch> {
        let rank = communicator.rank();
        let required = IndexDefinition::for_pair(source, source);
        let (definition, view) = self.interpreter.wait_for_holders(&required, communicator).await?;
        let side = find_side(definition, source)?;
        let mut others = NodeSet::new();
        if self.senders.contains(rank) {
            others = view.map.find_partners_with_null(rank, side).intersection(self.senders);
        }
        let (mut lookup, senders) = (HolderLookup::new(view.map.clone()), self.senders.clone());
        let mut partitions = self
            .partition_rows(&rows, keys, move |code, destinations| {
                let holders = lookup.find_holders(code);
                let owner = holders.and_then(|holders| holders.choose_owner(code, side, &senders));
                destinations.push(match holders {
                    Some(holders) if holders.is_widespread_on(side) => Destination::Tree,
                    _ => Destination::Rank(owner.unwrap_or(rank)),
                });
            })
            .await?;

        let widespread_rows = partitions.take_rows(Destination::Tree);
        let tree_channel = communicator.fork_clock();
        let owned_rows = async {
            if view.widespread_keys.has_null(side) || view.widespread_keys.has_key(side, side) {
                self.return_to_holders(
                    widespread_rows,
                    keys,
                    combine,
                    &tree_channel.open_channel(UPWARD_CHANNEL),
                )
                .await
            } else {
                Ok(widespread_rows)
            }
        };
        let partners = Partners { receivers: others.clone(), senders: others };
        let (mut batches, owned_rows) = tokio::try_join!(biased; self.swap_partitions(partitions, partners.clone(), communicator), owned_rows)?;
        if needs_live_owner {
            batches = self.return_foreign_keys(batches, keys, partners, communicator).await?;
        }
        batches.push(owned_rows);
        Ok(self.combine_batches(combine, batches).await?)
    }

    /// Takes the result of `swap_partitions`, and moves the rows of each key that this rank had no
    /// row of to a partner that had one.
    async fn return_foreign_keys(
        &self,
        mut batches: Vec<Batch>,
        keys: &[Expr],
        partners: Partners,
        communicator: &Communicator,
    ) -> JobResult<Vec<Batch>> {
        let ranks = [communicator.rank()].into_iter().chain(partners.senders.iter());
        let sources: Vec<(NodeId, Batch)> = ranks.zip(batches.clone()).collect();
        let received = Batch::concatenate(self.fields.len(), &batches.split_off(1));
        let mut origins = BTreeMap::new();
        if !received.is_empty() {
            let (keys, fields, received) = (keys.to_vec(), self.fields.to_vec(), received.clone());
            let row_count = batches[0].row_count + received.row_count;
            let find_origins = self.interpreter.compute_rows(row_count / 8, move |_| {
                let list_codes =
                    |rows| evaluate_keys(&keys, &fields, rows).map(|keys| compute_codes(&keys));
                let mut remaining = BTreeSet::from_iter(list_codes(&received)?);
                for (rank, rows) in &sources {
                    let codes = list_codes(rows)?.into_iter().filter(|code| remaining.remove(code));
                    origins.extend(codes.map(|code| (code, Destination::Rank(*rank))));
                }
                Ok(origins)
            });
            origins = find_origins.await?;
        }
        let route_key =
            move |code, destinations: &mut Vec<_>| destinations.extend(origins.get(&code));
        let partitions = self.partition_rows(&received, keys, route_key).await?;
        let channel = communicator.open_channel(RETURN_CHANNEL);
        batches.extend(self.swap_partitions(partitions, partners, &channel).await?);
        Ok(batches)
    }

    /// `route_key` appends the destinations of a row with the given key.
    async fn partition_rows(
        &self,
        rows: &Batch,
        keys: &[Expr],
        mut route_key: impl FnMut(KeyCode, &mut Vec<Destination>) + Send + 'static,
    ) -> Result<Partitions> {
        let (rows, keys, fields) = (rows.clone(), keys.to_vec(), self.fields.to_vec());
        self.interpreter
            .compute_rows(rows.row_count / 8, move |_| {
                let mut row_indexes: BTreeMap<Destination, Vec<u32>> = BTreeMap::new();
                let mut destinations = Vec::new();
                for (row, code) in (0..).zip(compute_codes(&evaluate_keys(&keys, &fields, &rows)?))
                {
                    route_key(code, &mut destinations);
                    destinations.drain(..).for_each(|destination| {
                        row_indexes.entry(destination).or_default().push(row)
                    });
                }
                let batches = row_indexes
                    .into_iter()
                    .map(|(destination, indexes)| (destination, rows.take(&indexes)));
                Ok(Partitions { batches: batches.collect(), column_count: fields.len() })
            })
            .await
    }

    /// Returns this rank's own partition and one from each sending partner.
    async fn swap_partitions(
        &self,
        mut partitions: Partitions,
        partners: Partners,
        communicator: &Communicator,
    ) -> JobResult<Vec<Batch>> {
        let channel = communicator.open_channel(DIRECT_CHANNEL).with_multipath(true);
        let mut received = ReceivedRows::new(self, 1);
        received.add_reserved_rows(partitions.take_rows(Destination::Rank(channel.rank())));
        let outgoing: Vec<Batch> = partners
            .receivers
            .iter()
            .map(|receiver| partitions.take_rows(Destination::Rank(receiver)))
            .collect();
        if !partitions.batches.is_empty() {
            return Err(Error::internal("a row is on a node that does not hold its key").into());
        }
        let row_count: usize = outgoing.iter().map(|rows| rows.row_count).sum();
        let payloads: Vec<_> = self
            .interpreter
            .compute_rows(row_count, move |_| Ok(outgoing.iter().map(encode_rows).collect()))
            .await?;
        self.meter.add_routed_bytes(payloads.iter().map(|payload| payload.len()).sum())?;
        partners
            .receivers
            .iter()
            .zip(payloads)
            .for_each(|(receiver, payload)| channel.send_bytes(receiver, payload));
        for sender in partners.senders.iter() {
            let (bytes, column_count) = (channel.receive_bytes(sender).await, self.fields.len());
            let is_short = bytes.len() < MAX_INLINE_DECODED_BYTES;
            let rows = run_compute_unless(is_short, move || decode_rows(&bytes, column_count));
            received.add_rows(rows.await?).await?;
        }
        Ok(received.finish().0)
    }

    fn build_central_route(&self) -> Route {
        Route { trees: vec![(self.interpreter.central_tree.clone(), 1)] }
    }

    async fn reduce_to_centre(
        &self,
        rows: Batch,
        combine: &Combine,
        communicator: &Communicator,
    ) -> JobResult<Batch> {
        self.reduce(
            rows,
            &self.build_central_route(),
            combine,
            &communicator.open_channel(UPWARD_CHANNEL),
        )
        .await
        .map(|(rows, _)| rows)
    }

    /// Combines `rows` up the central tree, and sends each key's rows down again toward one rank
    /// that had the key.
    async fn return_to_holders(
        &self,
        rows: Batch,
        keys: &[Expr],
        combine: &Combine,
        channel: &Communicator,
    ) -> JobResult<Batch> {
        let (rank, tree, column_count) =
            (channel.rank(), self.interpreter.central_tree, self.fields.len());
        let children = tree.list_children(rank);
        let mut batches = Vec::new();
        for &child in &children {
            batches.push(decode_rows(&channel.receive_bytes(child).await, column_count)?);
        }
        batches.push(rows);
        let mut origins = BTreeMap::new();
        for (&origin, rows) in children.iter().chain([&rank]).zip(&batches) {
            origins.extend(
                compute_codes(&evaluate_keys(keys, self.fields, rows)?)
                    .into_iter()
                    .map(|code| (code, origin)),
            );
        }
        let mut rows = self.combine_batches(combine, batches).await?;
        if let Some(parent) = tree.get_parent(rank) {
            let payload = encode_rows(&rows);
            self.meter.check_sender_bytes(payload.len() as u64)?;
            channel.send_bytes(parent, payload);
            rows = decode_rows(&channel.receive_bytes(parent).await, column_count)?;
        }
        let route_key = move |code, destinations: &mut Vec<_>| {
            destinations
                .push(origins.get(&code).map_or(Destination::Tree, |&rank| Destination::Rank(rank)))
        };
        let mut partitions = self.partition_rows(&rows, keys, route_key).await?;
        if !partitions.take_rows(Destination::Tree).is_empty() {
            return Err(Error::internal("a key returned to a subtree that did not send it").into());
        }
        for child in children {
            channel.send_bytes(child, encode_rows(&partitions.take_rows(Destination::Rank(child))));
        }
        Ok(partitions.take_rows(Destination::Rank(rank)))
    }
}
