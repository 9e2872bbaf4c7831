//! Runs one step on many homes. Those whose remote sessions are in the same state share a multicast.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::encode_message;
use cutwise_types::{NodeId, NodeSet, Result};
use futures::future::{try_join, try_join_all};
use tokio::time::timeout;

use super::channel::{Channel, StepTiming};
use super::forwarding::create_rollback_error;
use super::home_change::RowBlocks;
use super::multicast::{Multicast, MulticastContent};
use super::protocol::{Operation, Step, StepOutput, StepReply};
use crate::session::settings::UNAVAILABLE_TIMEOUT;
use crate::{Node, Session};

/// Each hop stores a whole multicast before it forwards it, so larger rows arrive sooner by themselves.
const MAX_MULTICAST_ROW_BYTES: usize = 32 << 10;
/// A prepared write blocks queries, so it waits only this long for an unreachable home.
const PREPARE_OUTAGE_TIMEOUT: Duration = Duration::from_millis(500);
/// Leaves the time to call each home within the limit of a `Prepare`.
const PREPARE_MULTICAST_TIMEOUT: Duration = Duration::from_millis(1500);

/// One home's part of a step.
struct HomeStep {
    channel: Arc<Channel>,
    rows: Vec<RowBlocks>,
    /// Precedes the message of an error.
    context: String,
}

/// The homes whose channels have one session id, sequence number and savepoint to restore.
struct StepGroup {
    node: Node,
    session_id: u64,
    step: Step,
    /// Set if the step opens the sessions.
    opening_role: Option<String>,
    homes: BTreeMap<NodeId, HomeStep>,
    timing: StepTiming,
}

impl StepGroup {
    async fn run_step(self) -> Result<Vec<StepOutput>> {
        let rows = self.homes.iter().filter(|(_, home)| !home.rows.is_empty());
        let rows = BTreeMap::from_iter(rows.map(|(&id, home)| (id, home.rows.clone())));
        let returns_rows =
            matches!(&self.step.operation, Operation::Apply(change) if change.returning.is_some());
        let is_small = !returns_rows && encode_message(&rows).len() <= MAX_MULTICAST_ROW_BYTES;
        let (homes, link_state) =
            (NodeSet::from_iter(self.homes.keys().copied()), self.node.mesh.get_link_state());
        let shared_homes = match is_small {
            true => homes.intersection(link_state.get_reachable_nodes()),
            false => NodeSet::new(),
        };
        let other_homes = homes.difference(&shared_homes);
        let (mut outputs, other_outputs) =
            try_join(self.multicast_step(shared_homes, rows), self.call_each_home(&other_homes))
                .await?;
        outputs.extend(other_outputs);
        Ok(outputs)
    }

    async fn multicast_step(
        &self,
        homes: NodeSet,
        rows: BTreeMap<NodeId, Vec<RowBlocks>>,
    ) -> Result<Vec<StepOutput>> {
        let (step, opening_role) = (Box::new(self.step.clone()), self.opening_role.clone());
        let content = MulticastContent::Step { step, opening_role };
        let mut multicast = Multicast::new(self.session_id, homes.clone(), content);
        multicast.rows = rows;
        let time_limit = match self.step.operation {
            Operation::Prepare { .. } => PREPARE_MULTICAST_TIMEOUT,
            _ => Duration::MAX,
        };
        let reply =
            timeout(time_limit, multicast.call_homes(&self.node, None)).await.unwrap_or_default();
        reply.finished_homes.iter().for_each(|home| self.homes[&home].channel.confirm_step());
        if let Some((home, failure)) = reply.failure {
            convert_reply(Ok(failure), &self.homes[&home].context)?;
        }
        let mut outputs = self.call_each_home(&homes.difference(&reply.finished_homes)).await?;
        outputs.push(reply.output);
        Ok(outputs)
    }

    async fn call_each_home(&self, homes: &NodeSet) -> Result<Vec<StepOutput>> {
        let call_home = |home| async move {
            let HomeStep { channel, rows, context } = &self.homes[&home];
            let call = async {
                if let Some(role_name) = &self.opening_role {
                    channel.bind_session(role_name, self.timing.timeout).await?;
                }
                channel.deliver_step(self.step.with_rows(rows.clone()), self.timing).await
            };
            convert_reply(call.await, context)
        };
        try_join_all(Vec::from_iter(homes.iter().map(call_home))).await
    }
}

fn convert_reply(reply: Result<StepReply>, context: &str) -> Result<StepOutput> {
    match reply {
        Ok(StepReply::Finished(output)) => output,
        Ok(_) => Err(create_rollback_error().add_context(context)),
        Err(error) => Err(error.add_context(context)),
    }
}

impl Session {
    pub(crate) fn forward_to_written_homes(
        &mut self,
        operation: Operation,
    ) -> Result<impl Future<Output = Result<Vec<StepOutput>>> + use<>> {
        let homes = self.transaction.writes.routed_tables.keys();
        self.forward_to_homes(operation, homes.map(|&home| (home, Vec::new())).collect())
    }

    /// Returns a future that runs `operation` on each home of `rows`, and ends at the first error. One
    /// output may stand for several homes. The operation
    /// [allows a newer catalog](Operation::allows_newer_catalog).
    pub(super) fn forward_to_homes(
        &mut self,
        operation: Operation,
        rows: BTreeMap<NodeId, Vec<RowBlocks>>,
    ) -> Result<impl Future<Output = Result<Vec<StepOutput>>> + use<>> {
        let outage_timeout = match operation {
            Operation::Prepare { .. } => PREPARE_OUTAGE_TIMEOUT,
            _ => self.get_settings().get_duration(UNAVAILABLE_TIMEOUT),
        };
        let timing = StepTiming::new(outage_timeout, rows.len());
        let written_tables = &self.transaction.writes.routed_tables;
        let new_homes = NodeSet::from_iter(
            rows.keys().copied().filter(|home| !written_tables.contains_key(home)),
        );
        self.transaction.routed.add_channels(Channel::create_group(&self.node, &new_homes));
        let mut groups = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (home, rows) in rows {
            let context = self.describe_routed_write(home, &operation);
            let channel = self.transaction.routed.get_channel(home);
            let channel = channel.map_err(|error| error.add_context(&context))?;
            self.record_routed_tables(home, &operation);
            let key = (channel.get_session_id(), channel.begin_step(), new_homes.contains(home));
            groups.entry(key).or_default().insert(home, HomeStep { channel, rows, context });
        }
        let mut steps = Vec::new();
        for ((session_id, (sequence_number, rollback_id), is_new), homes) in groups {
            let step =
                Step { sequence_number, rollback_id, ..self.build_step(operation.clone(), false)? };
            let (node, opening_role) =
                (self.node.clone(), is_new.then(|| self.get_user().to_string()));
            steps
                .push(StepGroup { node, session_id, step, opening_role, homes, timing }.run_step());
        }
        Ok(async { Ok(try_join_all(steps).await?.into_iter().flatten().collect()) })
    }
}
