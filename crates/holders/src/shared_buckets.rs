//! Finds the integers that two or more ranks hold, in one round trip over a tree for each level.
//!
//! The first level compares the high bits of all integers. Each further one compares the next bits, but a
//! link carries them only for the buckets that are *open* on it: those held on both of its sides. So a
//! private integer costs about as many bits as distinguish it from the others.

use bytes::Bytes;
use cutwise_collective::Communicator;
use cutwise_encoding::{decode_integer_set, encode_integer_set};
use cutwise_topology::Tree;
use cutwise_types::{Error, NodeId, Result};
use itertools::Itertools;

use crate::IndexMemory;
use crate::wire::{EncodedKeys, compute_keys, decode_columns, encode_columns};

/// A bucket is in its child's list, in the merged list, and mostly in the two lists of open ones.
const BUCKET_BYTES: usize = 3 * size_of::<i64>();

/// One link of the tree, as both of its ends know it.
struct Link {
    peer: NodeId,
    /// The open buckets of the previous level in ascending order, or `None` at the first level.
    open_buckets: Option<Vec<i64>>,
    /// Those that the subtree below the link reports at this level.
    buckets: Vec<i64>,
}

struct Filter {
    /// The rank's own integers whose buckets were shared at every level so far.
    values: Vec<i64>,
    parent: Option<Link>,
    children: Vec<Link>,
    /// The bits that this level has added to a bucket, and those that it leaves to later levels.
    added_bits: u32,
    shift: u32,
    /// The buckets of this level in which two of the rank and its children meet.
    duplicates: Vec<i64>,
}

/// Returns those of the strictly ascending `values` that another rank holds too. `refinement_bits`
/// has the bits that each level after the first adds.
pub(crate) async fn find_shared_values(
    channel: &Communicator,
    tree: &Tree,
    values: Vec<i64>,
    refinement_bits: &[u32],
    memory: &IndexMemory,
) -> Result<Vec<i64>> {
    let create_link = |peer| Link { peer, open_buckets: None, buckets: Vec::new() };
    let mut filter = Filter {
        values,
        parent: tree.get_parent(channel.rank()).map(create_link),
        children: tree.list_children(channel.rank()).into_iter().map(create_link).collect(),
        added_bits: 0,
        shift: refinement_bits.iter().sum(),
        duplicates: Vec::new(),
    };
    let mut _reservation;
    for &added_bits in [0].iter().chain(refinement_bits) {
        (filter.added_bits, filter.shift) = (added_bits, filter.shift - added_bits);
        let mut messages: Vec<EncodedKeys> = Vec::new();
        for child in &filter.children {
            messages.push(channel.receive(child.peer).await?);
        }
        let child_count: usize = messages.iter().map(|message| message.key_count).sum();
        let bucket_count = filter.values.len() + child_count;
        _reservation = memory.reserve(child_count * BUCKET_BYTES)?;
        let message;
        (message, filter) =
            compute_keys(bucket_count, move || Ok((filter.merge_buckets(messages)?, filter)))
                .await?;
        let mut reply = None;
        if let Some((peer, message)) = filter.parent.as_ref().map(|link| link.peer).zip(message) {
            channel.send(peer, &message);
            reply = Some(channel.receive_bytes(peer).await);
        }
        let replies;
        (replies, filter) =
            compute_keys(bucket_count, move || Ok((filter.select_shared(reply)?, filter))).await?;
        replies.into_iter().for_each(|(child, bytes)| channel.send_bytes(child, bytes));
    }
    Ok(filter.values)
}

/// Returns a test of membership in the ascending `set`, which takes its arguments in ascending order.
fn create_ascending_test(mut set: &[i64]) -> impl FnMut(i64) -> bool {
    move |value| {
        set = &set[set.iter().take_while(|&&member| member < value).count()..];
        set.first() == Some(&value)
    }
}

impl Filter {
    /// Takes the message of each child, and returns that for the parent. A collision is noticed where
    /// the two holders meet, so it need not be reported upward.
    fn merge_buckets(&mut self, messages: Vec<EncodedKeys>) -> Result<Option<EncodedKeys>> {
        let mut buckets = self.values.iter().map(|value| value >> self.shift).dedup().collect_vec();
        for (child, message) in self.children.iter_mut().zip(messages) {
            child.decode_buckets(&message, self.added_bits)?;
            buckets.extend_from_slice(&child.buckets);
        }
        // The stable sort merges the sorted runs in linear time.
        buckets.sort();
        let duplicates = buckets.windows(2).filter(|pair| pair[0] == pair[1]);
        self.duplicates = duplicates.map(|pair| pair[0]).dedup().collect();
        buckets.dedup();
        Ok(self.parent.as_mut().map(|parent| parent.encode_buckets(buckets, self.added_bits)))
    }

    /// Takes the parent's reply and returns those for the children. A reply has the positions of the
    /// open buckets among the reported ones.
    fn select_shared(&mut self, reply: Option<Bytes>) -> Result<Vec<(NodeId, Bytes)>> {
        let mut shared = std::mem::take(&mut self.duplicates);
        if let Some((parent, reply)) = self.parent.as_mut().zip(reply) {
            shared.extend_from_slice(parent.open_positions(&decode_integer_set(&reply)?)?);
            shared.sort();
        }
        let mut is_shared = create_ascending_test(&shared);
        self.values.retain(|value| is_shared(value >> self.shift));
        let mut replies = Vec::new();
        for child in &mut self.children {
            let mut is_shared = create_ascending_test(&shared);
            let positions = child.buckets.iter().positions(|&bucket| is_shared(bucket));
            let positions = Vec::from_iter(positions.map(|position| position as i64));
            child.open_positions(&positions)?;
            replies.push((child.peer, encode_integer_set(&positions).into()));
        }
        self.children.retain(Link::has_open_buckets);
        self.parent.take_if(|parent| !parent.has_open_buckets());
        Ok(replies)
    }
}

impl Link {
    /// A link without any takes no part in the later levels.
    fn has_open_buckets(&self) -> bool {
        self.open_buckets.as_ref().is_some_and(|buckets| !buckets.is_empty())
    }

    /// Each open bucket has at least one part below the link, and mostly no other. So a later level sends
    /// the added bits of each bucket's first part, and the set of the further parts.
    fn encode_buckets(&mut self, mut buckets: Vec<i64>, added_bits: u32) -> EncodedKeys {
        let (mut first_parts, mut further_parts) = (Vec::new(), Vec::new());
        if let Some(open_buckets) = &self.open_buckets {
            let mut is_open = create_ascending_test(open_buckets);
            buckets.retain(|bucket| is_open(bucket >> added_bits));
            let groups = buckets.chunk_by(|left, right| left >> added_bits == right >> added_bits);
            let mask = (1 << added_bits) - 1;
            for (index, parts) in (0i64..).zip(groups) {
                first_parts.push([parts[0] & mask]);
                further_parts
                    .extend(parts[1..].iter().map(|part| index << added_bits | part & mask));
            }
        }
        let set = if self.open_buckets.is_some() { &further_parts } else { &buckets };
        let encoded = [encode_columns(first_parts.into_iter()), encode_integer_set(set).into()];
        self.buckets = buckets;
        EncodedKeys::new(self.buckets.len(), &encoded)
    }

    fn decode_buckets(&mut self, message: &EncodedKeys, added_bits: u32) -> Result<()> {
        let [first_parts, set]: [Bytes; 2] = message.decode_value()?;
        self.buckets = decode_integer_set(&set)?;
        let Some(open_buckets) = &self.open_buckets else { return Ok(()) };
        let first_parts = decode_columns(&first_parts)?;
        if first_parts.len() != open_buckets.len() {
            let (count, expected_count) = (first_parts.len(), open_buckets.len());
            return Err(Error::corrupted(format!(
                "got {count} buckets, expected {expected_count}"
            )));
        }
        let mask = (1 << added_bits) - 1;
        for part in &mut self.buckets {
            *part = get_bucket(open_buckets, *part >> added_bits)? << added_bits | *part & mask;
        }
        let first_parts = open_buckets.iter().zip(first_parts);
        self.buckets.extend(first_parts.map(|(bucket, [part])| bucket << added_bits | part & mask));
        self.buckets.sort();
        Ok(())
    }

    /// Ends the level, and returns the buckets at `positions`.
    fn open_positions(&mut self, positions: &[i64]) -> Result<&[i64]> {
        let buckets = std::mem::take(&mut self.buckets);
        let open_buckets = positions.iter().map(|&position| get_bucket(&buckets, position));
        Ok(self.open_buckets.insert(open_buckets.collect::<Result<_>>()?))
    }
}

fn get_bucket(buckets: &[i64], position: i64) -> Result<i64> {
    buckets.get(position as usize).copied().ok_or_else(|| {
        Error::corrupted(format!("position {position} exceeds {} buckets", buckets.len()))
    })
}
