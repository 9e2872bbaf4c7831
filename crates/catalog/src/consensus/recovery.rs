//! Brings a starting voter up to date before it votes.
//!
//! Raft assumes that a voter remembers its vote and log, but a node cannot tell whether its disk
//! was replaced by an older copy. So every starting voter reads the stored state of enough other
//! voters to meet each majority that it was part of, and adopts the highest vote and the most
//! recent log. Voters answer from their disks while they recover themselves, which lets a whole
//! cluster restart. This is safe while one voter at a time loses state.

use std::time::Duration;

use cutwise_types::Result;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::network::{Request, VOTER_CALL_TIMEOUT, call_voter};
use super::state_machine::AppliedState;
use super::store::{LogId, RaftLog, Vote, VoterState};
use crate::file::CatalogFile;
use crate::history::History;

const FIRST_CALL_TIMEOUT: Duration = Duration::from_millis(500);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// With three voters, recovery needs both others, so the permanent loss of one would block it
/// forever. After this time, a voter that has a stored state proceeds with one other.
const THREE_VOTER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct StateReply {
    vote: Option<Vote>,
    newer_log: Option<RaftLog>,
}

pub(super) async fn read_stored_state(
    file: &CatalogFile,
    last_log_id: Option<LogId>,
) -> Result<StateReply> {
    let Some(VoterState { vote, log }) = file.read_value().await? else {
        return Ok(StateReply::default());
    };
    Ok(StateReply { vote, newer_log: (log.get_last_id() > last_log_id).then_some(log) })
}

/// Returns a state that includes everything that this voter has acknowledged in earlier runs.
pub(super) async fn recover_state(history: &History, file: &CatalogFile) -> Result<VoterState> {
    let (mesh, start_time) = (&history.mesh, Instant::now());
    let stored: Option<VoterState> = file.read_value().await?;
    let has_stored_state = stored.is_some();
    let (mut vote, mut log) = stored.map_or((None, None), |state| (state.vote, Some(state.log)));
    loop {
        let voters = &history.get_snapshot().voters;
        let required_count = match voters.len() {
            1 => 0,
            3 if has_stored_state && start_time.elapsed() >= THREE_VOTER_TIMEOUT => 1,
            voter_count => voter_count.div_ceil(2),
        };
        let mut others = voters.intersection(mesh.get_link_state().get_reachable_nodes());
        others.remove(mesh.get_node());
        let get_last_id = |log: &Option<RaftLog>| log.as_ref().and_then(RaftLog::get_last_id);
        let request = Request::ReadState { last_log_id: get_last_id(&log) };
        // While nodes start, a reply is lost if its sender has no route to this node yet.
        let timeout = VOTER_CALL_TIMEOUT.min(FIRST_CALL_TIMEOUT + start_time.elapsed());
        let calls = others.iter().map(|voter| call_voter(mesh, voter, &request, timeout));
        let results = join_all(calls).await;
        let replies: Vec<StateReply> = results.into_iter().flatten().flatten().collect();
        let reply_count = replies.len();
        for reply in replies {
            if reply.vote > vote {
                vote = reply.vote;
            }
            if get_last_id(&reply.newer_log) > get_last_id(&log) {
                log = reply.newer_log;
            }
        }
        if reply_count >= required_count {
            let log =
                log.unwrap_or_else(|| RaftLog::new(AppliedState::new(history.get_snapshot())));
            return Ok(VoterState { vote, log });
        }
        sleep((start_time.elapsed() / 4).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await;
    }
}
