//! Exchanges in which a row's key selects its receivers.

use std::collections::{BTreeMap, BTreeSet};

use cutwise_algebra::{Combine, Exchange, ExchangeKind, KeySource, Plan};
use cutwise_collective::Communicator;
use cutwise_expression::Expr;
use cutwise_holders::{HolderLookup, KeyCode, NULL_CODE, Side, compute_codes};
use cutwise_job::JobResult;
use cutwise_metadata::IndexDefinition;
use cutwise_topology::Route;
use cutwise_types::{Batch, Error, NodeId, NodeSet, Result};
use tokio::sync::oneshot;

use super::chunks::{decode_rows, encode_rows};
use super::peers::{PeerRows, PeerSender};
use super::received_rows::ReceivedRows;
use super::{ExchangeRun, MovedRows, evaluate_keys};
use crate::program::QueryProgram;

const DIRECT_CHANNEL: usize = 0;
const UPWARD_CHANNEL: usize = 1;
const DOWNWARD_CHANNEL: usize = 2;
const RETURN_CHANNEL: usize = 3;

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

    /// Fails unless all remaining rows are for `receivers`.
    fn into_peer_rows(self, receivers: &NodeSet) -> Result<PeerRows> {
        let check_receiver = |(destination, rows)| match destination {
            Destination::Rank(rank) if receivers.contains(rank) => Ok((rank, rows)),
            _ => Err(Error::internal("a row is on a node that does not hold its key")),
        };
        self.batches.into_iter().map(check_receiver).collect()
    }
}

/// The other ranks that a rank sends a stream to, and those that it receives one from.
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
    ) -> JobResult<MovedRows> {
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
        let (is_receiver, mut other_receivers) = (receivers.contains(rank), receivers.clone());
        other_receivers.remove(rank);
        let create_router = || {
            let (mut lookup, other_receivers) =
                (HolderLookup::new(view.map.clone()), other_receivers.clone());
            move |code, destinations: &mut Vec<_>| {
                match lookup.find_holders(code).filter(|_| routes_null || code != NULL_CODE) {
                    // The broadcast returns this rank's widespread rows to it.
                    Some(holders) if holders.is_widespread_on(target_side) => {
                        return destinations.push(Destination::Tree);
                    }
                    Some(holders) => destinations.extend(
                        holders
                            .iterate_side(target_side)
                            .filter(|&holder| other_receivers.contains(holder))
                            .map(Destination::Rank),
                    ),
                    None => {}
                }
                destinations.extend(is_receiver.then_some(Destination::Rank(rank)));
            }
        };
        let (tree_run, tree_channel) = (self.without_spilling(), communicator.fork_clock());
        let spread_rows = |rows| async {
            let has_widespread_null = routes_null && view.widespread_keys.has_null(source_side);
            if !has_widespread_null && !view.widespread_keys.has_key(source_side, target_side) {
                return Ok(rows);
            }
            let gathered =
                tree_run.reduce_to_centre(rows, &Combine::Concatenate, &tree_channel).await?;
            let channel = tree_channel.open_channel(DOWNWARD_CHANNEL);
            let (rows, _) =
                tree_run.broadcast(gathered, &self.build_central_route(), &channel).await?;
            Ok(if is_receiver { rows } else { Batch::empty(self.fields.len()) })
        };
        let parts = self
            .route_rows(rows, keys, create_router, &partners, spread_rows, communicator)
            .await?;
        Ok(self.combine_received_rows(&Combine::Concatenate, parts).await?)
    }

    pub(super) async fn send_to_owners(
        &self,
        rows: Batch,
        keys: &[Expr],
        source: &KeySource,
        combine: &Combine,
        needs_live_owner: bool,
        communicator: &Communicator,
    ) -> JobResult<MovedRows> {
        let rank = communicator.rank();
        let required = IndexDefinition::for_pair(source, source);
        let (definition, view) = self.interpreter.wait_for_holders(&required, communicator).await?;
        let side = find_side(definition, source)?;
        let mut others = NodeSet::new();
        if self.senders.contains(rank) {
            others = view.map.find_partners_with_null(rank, side).intersection(self.senders);
        }
        let create_router = || {
            let (mut lookup, senders) = (HolderLookup::new(view.map.clone()), self.senders.clone());
            move |code, destinations: &mut Vec<_>| {
                let holders = lookup.find_holders(code);
                let owner = holders.and_then(|holders| holders.choose_owner(code, side, &senders));
                destinations.push(match holders {
                    Some(holders) if holders.is_widespread_on(side) => Destination::Tree,
                    _ => Destination::Rank(owner.unwrap_or(rank)),
                });
            }
        };
        let tree_channel = communicator.open_channel(UPWARD_CHANNEL);
        let merge_widespread_rows = |rows| async {
            if view.widespread_keys.has_null(side) || view.widespread_keys.has_key(side, side) {
                self.return_to_holders(rows, keys, combine, &tree_channel).await
            } else {
                Ok(rows)
            }
        };
        let partners = Partners { receivers: others.clone(), senders: others };
        let mut parts = self
            .route_rows(rows, keys, create_router, &partners, merge_widespread_rows, communicator)
            .await?;
        if needs_live_owner {
            let channel = communicator.open_channel(RETURN_CHANNEL);
            let [own_rows, received] = &mut parts;
            parts[1] =
                self.return_foreign_keys(own_rows, received, keys, &partners, &channel).await?;
        }
        Ok(self.combine_received_rows(combine, parts).await?)
    }

    /// Sends `rows` and the spilled input to the destinations of their keys, and passes those of widespread
    /// keys to `spread_rows`. Returns the rows that stay together with its result, and the partners' rows.
    async fn route_rows<Router, Spread>(
        &self,
        rows: Batch,
        keys: &[Expr],
        create_router: impl Fn() -> Router,
        partners: &Partners,
        spread_rows: impl FnOnce(Batch) -> Spread,
        communicator: &Communicator,
    ) -> JobResult<[ReceivedRows<'_>; 2]>
    where
        Router: FnMut(KeyCode, &mut Vec<Destination>) + Send + 'static,
        Spread: Future<Output = JobResult<Batch>>,
    {
        let channel = communicator.open_channel(DIRECT_CHANNEL);
        let own_destination = Destination::Rank(channel.rank());
        let mut sender = PeerSender::new(*self, &channel, &partners.receivers);
        let (widespread_sender, widespread_batches) = oneshot::channel();
        let send_rows = async {
            let mut own_rows = ReceivedRows::new(self, 2);
            let mut widespread_rows = ReceivedRows::new(&self.without_spilling(), 1);
            for block in self.spilled_blocks.unwrap_or_default() {
                let rows = self.read_block(block).await?;
                let mut partitions = self.partition_rows(&rows, keys, create_router()).await?;
                own_rows.add_rows(partitions.take_rows(own_destination)).await?;
                widespread_rows.add_rows(partitions.take_rows(Destination::Tree)).await?;
                sender.send_rows(partitions.into_peer_rows(&partners.receivers)?, false).await?;
            }
            let mut partitions = self.partition_rows(&rows, keys, create_router()).await?;
            own_rows.add_reserved_rows(partitions.take_rows(own_destination));
            widespread_rows.add_reserved_rows(partitions.take_rows(Destination::Tree));
            widespread_sender.send(widespread_rows.finish().0).ok();
            sender.send_rows(partitions.into_peer_rows(&partners.receivers)?, true).await?;
            JobResult::Ok(own_rows)
        };
        let spread_rows = async {
            // A failure to send ends the exchange.
            let Ok(batches) = widespread_batches.await else { return std::future::pending().await };
            spread_rows(Batch::concatenate(self.fields.len(), &batches)).await
        };
        let receive_rows =
            self.receive_from_peers(&channel, async { Ok(partners.senders.clone()) });
        let (mut own_rows, widespread_rows, received) =
            tokio::try_join!(biased; send_rows, spread_rows, receive_rows)?;
        own_rows.add_reserved_rows(widespread_rows);
        Ok([own_rows, received])
    }

    /// Moves the `received` rows of each key that `own_rows` lack to a partner that had the key, and the
    /// others to `own_rows`. Neither has spilled. Returns the rows that the partners move here.
    async fn return_foreign_keys(
        &self,
        own_rows: &mut ReceivedRows<'_>,
        received: &mut ReceivedRows<'_>,
        keys: &[Expr],
        partners: &Partners,
        channel: &Communicator,
    ) -> JobResult<ReceivedRows<'_>> {
        let (mut sources, sent_rows) = (own_rows.take_sent_rows(), received.take_sent_rows());
        sources.iter().for_each(|(_, rows)| own_rows.add_reserved_rows(rows.clone()));
        let batches = Vec::from_iter(sent_rows.iter().map(|(_, rows)| rows.clone()));
        let received = Batch::concatenate(self.fields.len(), &batches);
        sources.extend(sent_rows);
        let mut origins = BTreeMap::new();
        if !received.is_empty() {
            let (keys, fields, received) = (keys.to_vec(), self.fields.to_vec(), received.clone());
            let row_count: usize = sources.iter().map(|(_, rows)| rows.row_count).sum();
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
        let mut partitions = self.partition_rows(&received, keys, route_key).await?;
        own_rows.add_rows(partitions.take_rows(Destination::Rank(channel.rank()))).await?;
        let mut sender = PeerSender::new(*self, channel, &partners.receivers);
        let send_rows = sender.send_rows(partitions.into_peer_rows(&partners.receivers)?, true);
        let receive_rows = self.receive_from_peers(channel, async { Ok(partners.senders.clone()) });
        Ok(tokio::try_join!(biased; send_rows, receive_rows)?.1)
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
                let batches = row_indexes.into_iter().map(|(destination, indexes)| {
                    let has_all_rows = indexes.len() == rows.row_count;
                    (destination, if has_all_rows { rows.clone() } else { rows.take(&indexes) })
                });
                Ok(Partitions { batches: batches.collect(), column_count: fields.len() })
            })
            .await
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
            None,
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
