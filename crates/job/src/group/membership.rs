//! What the ranks of a group's members get from the carrier's rank on their node.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_catalog::CatalogSnapshot;
use cutwise_collective::Communicator;
use cutwise_runtime::{PlantedFault, is_fault_planted};
use cutwise_topology::Tree;
use cutwise_types::NodeId;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::Bundle;
use crate::rank::{Origin, RootInput, start_rank};
use crate::retained::RetainedPin;
use crate::wire::Header;
use crate::{JobId, JobNode, Rank};

/// Is above the channels of a program, so that a member's trace confuses none of their messages.
const FIRST_WORK_CHANNEL: usize = 64;

/// The carrier's rank, once it has pinned.
pub(crate) struct GroupSnapshot {
    rank: Arc<Rank>,
    /// `None` on a relay.
    pub pin: Option<RetainedPin>,
    /// Is in the carrier's flow, which the abort of a member does not cancel.
    channel: Communicator,
    work: Mutex<BTreeMap<u16, Box<dyn Any + Send>>>,
}

impl GroupSnapshot {
    pub fn new(rank: Arc<Rank>, mut pin: Option<RetainedPin>, channel: Communicator) -> Self {
        if let Some(pin) = pin.as_mut().filter(|_| is_fault_planted(PlantedFault::LateMember)) {
            let previous = rank.node.groups.previous_pins.lock().insert(rank.id(), pin.clone());
            pin.tables.extend(previous.into_iter().flat_map(|previous| previous.tables));
        }
        Self { rank, pin, channel, work: Mutex::default() }
    }

    pub fn get_logical_time(&self) -> u32 {
        self.channel.get_logical_time()
    }
}

pub(crate) struct Membership {
    pub carrier: JobId,
    pub catalog: Arc<CatalogSnapshot>,
    pub control_tree: Tree,
    work_labels: Vec<u16>,
    program_index: Option<u8>,
    bundle: watch::Receiver<Option<Arc<Bundle>>>,
    /// The carrier's rank runs until all receivers are dropped.
    snapshot: watch::Receiver<Option<Arc<GroupSnapshot>>>,
}

/// Never returns if the carrier fails, because its coordinator then aborts the member.
async fn wait_for_value<T: Clone>(mut receiver: watch::Receiver<Option<T>>) -> T {
    let value = receiver.wait_for(Option::is_some).await.ok().and_then(|value| value.clone());
    let Some(value) = value else { return std::future::pending().await };
    value
}

impl Membership {
    pub async fn wait_for_pins(&self) -> SharedWork {
        let snapshot = wait_for_value(self.snapshot.clone()).await;
        let bundle = wait_for_value(self.bundle.clone()).await;
        SharedWork { snapshot, bundle, labels: self.work_labels.clone() }
    }

    /// Returns `None` if the member sends its program itself.
    pub async fn wait_for_program(&self) -> Option<Bytes> {
        let index = usize::from(self.program_index?);
        wait_for_value(self.bundle.clone()).await.payloads.get(index).cloned()
    }
}

#[derive(Clone)]
pub(crate) struct SharedWork {
    pub snapshot: Arc<GroupSnapshot>,
    bundle: Arc<Bundle>,
    labels: Vec<u16>,
}

impl SharedWork {
    pub fn open_work<T: Any + Clone + Send>(
        &self,
        index: usize,
        start_work: impl FnOnce(Arc<Rank>, Communicator, &[u8]) -> T,
    ) -> Option<T> {
        let (GroupSnapshot { rank, channel, work, .. }, label) =
            (&*self.snapshot, *self.labels.get(index)?);
        let argument = self.bundle.work_arguments.get(usize::from(label))?;
        let start_work = || -> Box<dyn Any + Send> {
            Box::new(start_work(
                rank.clone(),
                channel.detach_clock().open_channel(FIRST_WORK_CHANNEL + usize::from(label)),
                argument,
            ))
        };
        work.lock().entry(label).or_insert_with(start_work).downcast_ref().cloned()
    }
}

/// The carrier's end of the memberships on one node.
pub(crate) struct Members {
    bundle: watch::Sender<Option<Arc<Bundle>>>,
    snapshot: watch::Sender<Option<Arc<GroupSnapshot>>>,
}

impl Members {
    pub fn share_bundle(&self, bundle: Bundle) {
        self.bundle.send_replace(Some(bundle.into()));
    }

    /// Returns when the ranks of all members have ended.
    pub async fn share_snapshot(&self, snapshot: GroupSnapshot) {
        self.snapshot.send_replace(Some(Arc::new(snapshot)));
        self.snapshot.closed().await;
    }
}

/// Starts `rank` of each member of the carrier's `header`. Removes the members whose abort has
/// overtaken the header, because it has not gone on to the children.
pub(crate) fn start_members(
    node: &Arc<JobNode>,
    header: &mut Header,
    (carrier, rank, logical_time): (JobId, NodeId, u32),
    (catalog, control_tree): (&Arc<CatalogSnapshot>, &Tree),
    roots: Vec<RootInput>,
    parent_host: Option<NodeId>,
) -> Members {
    let (snapshot, bundle) = (watch::Sender::new(None), watch::Sender::new(None));
    let (mut members, mut roots) = (header.members.take().unwrap_or_default(), roots.into_iter());
    members.retain(|member| {
        let membership = Membership {
            carrier,
            catalog: catalog.clone(),
            control_tree: control_tree.clone(),
            work_labels: member.work_labels.clone(),
            program_index: member.program_index,
            bundle: bundle.subscribe(),
            snapshot: snapshot.subscribe(),
        };
        let origin = Origin { root: roots.next(), parent_host, membership: Some(membership) };
        start_rank(
            node,
            member.job,
            rank,
            header.create_member_header(member),
            logical_time,
            origin,
        )
    });
    header.members = Some(members);
    Members { bundle, snapshot }
}
