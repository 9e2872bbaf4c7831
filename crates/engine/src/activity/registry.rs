//! The sessions of this node, and the memory that they hold between statements.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use cutwise_runtime::{EvictableCache, MemoryBudget, Reservation};
use cutwise_types::{Error, NodeId, SqlState};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::{CancelHandle, TransactionStatus};

/// A process id is this number times the node's index plus one, plus a sequence number.
const PROCESS_IDS_PER_NODE: i32 = 100_000;
/// Idle sessions keep at most one part in this many of the memory limit when other work needs it.
const IDLE_MEMORY_DIVISOR: usize = 8;
/// A session does not count as idle during a shorter pause between two requests.
const MIN_IDLE_TIME: Duration = Duration::from_secs(2);

/// The memory of a result or of uncommitted rows.
pub type SharedReservation = Arc<Mutex<Reservation>>;

pub struct SessionRegistry {
    first_process_id: i32,
    max_idle_bytes: usize,
    /// The latest sequence number, and the sessions by process id.
    sessions: Mutex<(i32, BTreeMap<i32, Weak<SessionEntry>>)>,
}

pub struct SessionEntry {
    pub process_id: i32,
    pub role_name: Arc<str>,
    pub start_timestamp: i64,
    pub cancel_handle: CancelHandle,
    pub state: Mutex<SessionState>,
    /// Is cancelled after `termination_error` is set.
    termination: CancellationToken,
    termination_error: OnceLock<Error>,
    reservations: Mutex<Vec<Weak<Mutex<Reservation>>>>,
}

/// Timestamps are microseconds on the wall clock.
#[derive(Clone, Default)]
pub struct SessionState {
    pub client_address: Option<IpAddr>,
    pub application_name: String,
    pub transaction_status: TransactionStatus,
    pub transaction_timestamp: Option<i64>,
    pub statement_text: Arc<str>,
    pub statement_timestamp: Option<i64>,
    /// `None` while the session handles a request.
    pub idle_since: Option<Instant>,
    /// `None` unless a `COPY` waits for its client.
    pub stalled_since: Option<Instant>,
}

/// Returns the node of the session with `process_id`.
pub fn find_session_node(process_id: i32) -> Option<NodeId> {
    u16::try_from(process_id / PROCESS_IDS_PER_NODE - 1).ok().map(NodeId)
}

impl SessionRegistry {
    /// `seed` makes it unlikely that a process id from before a restart names a new session.
    pub fn new(node: NodeId, seed: u64, memory: &MemoryBudget) -> Arc<Self> {
        let sequence = (cutwise_types::mix_bits(seed) % PROCESS_IDS_PER_NODE as u64) as i32;
        let registry = Arc::new(Self {
            first_process_id: (i32::from(node.0) + 1) * PROCESS_IDS_PER_NODE,
            max_idle_bytes: memory.get_limit_bytes() / IDLE_MEMORY_DIVISOR,
            sessions: Mutex::new((sequence, BTreeMap::new())),
        });
        memory.register_cache(Arc::<Self>::downgrade(&registry));
        registry
    }

    pub fn register_session(&self, role_name: &str, start_timestamp: i64) -> Arc<SessionEntry> {
        let (sequence, entries) = &mut *self.sessions.lock();
        entries.retain(|_, entry| entry.strong_count() > 0);
        let mut candidates =
            (1..PROCESS_IDS_PER_NODE).map(|step| (*sequence + step) % PROCESS_IDS_PER_NODE);
        let is_free = |candidate: &i32| !entries.contains_key(&(self.first_process_id + candidate));
        *sequence = candidates.find(is_free).unwrap_or(*sequence);
        let entry = Arc::new(SessionEntry {
            process_id: self.first_process_id + *sequence,
            role_name: role_name.into(),
            start_timestamp,
            cancel_handle: CancelHandle::default(),
            state: Mutex::new(SessionState {
                idle_since: Some(Instant::now()),
                ..SessionState::default()
            }),
            termination: CancellationToken::new(),
            termination_error: OnceLock::new(),
            reservations: Mutex::default(),
        });
        entries.insert(entry.process_id, Arc::downgrade(&entry));
        entry
    }

    pub fn find_session(&self, process_id: i32) -> Option<Arc<SessionEntry>> {
        self.sessions.lock().1.get(&process_id)?.upgrade()
    }

    pub fn list_sessions(&self) -> Vec<Arc<SessionEntry>> {
        self.sessions.lock().1.values().filter_map(Weak::upgrade).collect()
    }
}

impl EvictableCache for SessionRegistry {
    /// Terminates the idle session that holds the most memory, if all together hold too much.
    fn evict_entry(&self) -> bool {
        let idle_sessions = self.list_sessions().into_iter().filter(|entry| {
            let state = entry.state.lock();
            state
                .idle_since
                .or(state.stalled_since)
                .is_some_and(|time| time.elapsed() >= MIN_IDLE_TIME)
        });
        let sizes = Vec::from_iter(idle_sessions.map(|entry| (entry.count_held_bytes(), entry)));
        let total_bytes: usize = sizes.iter().map(|(byte_count, _)| byte_count).sum();
        let largest = sizes.into_iter().max_by_key(|(byte_count, _)| *byte_count);
        let Some((byte_count, entry)) = largest.filter(|_| total_bytes > self.max_idle_bytes)
        else {
            return false;
        };
        let message = format!(
            "terminating connection because it is idle and holds {byte_count} bytes of cursors or \
             uncommitted rows that other statements need"
        );
        entry.terminate_session(Error::new(SqlState::OUT_OF_MEMORY, message));
        // The session's task frees the rows as soon as it runs.
        entry.visit_reservations(|reservation| reservation.shrink(reservation.get_byte_count()));
        true
    }
}

impl SessionEntry {
    pub fn track_reservation(&self, reservation: Reservation) -> SharedReservation {
        let (shared, mut reservations) =
            (Arc::new(Mutex::new(reservation)), self.reservations.lock());
        reservations.retain(|reservation| reservation.strong_count() > 0);
        reservations.push(Arc::downgrade(&shared));
        shared
    }

    pub fn count_held_bytes(&self) -> usize {
        let mut byte_count = 0;
        self.visit_reservations(|reservation| byte_count += reservation.get_byte_count());
        byte_count
    }

    /// Skips a reservation that is growing, because that may be the cause of this call.
    fn visit_reservations(&self, mut visit: impl FnMut(&mut Reservation)) {
        for reservation in self.reservations.lock().iter().filter_map(Weak::upgrade) {
            if let Some(mut reservation) = reservation.try_lock() {
                visit(&mut reservation);
            }
        }
    }

    /// Makes the running statement and all later ones fail with `error`.
    pub fn terminate_session(&self, error: Error) {
        if self.termination_error.set(error.clone()).is_ok() {
            tracing::warn!(pid = self.process_id, role = &*self.role_name, %error, "ending a session");
            self.termination.cancel();
            self.cancel_handle.cancel_statement();
        }
    }

    pub fn get_termination_error(&self) -> Option<Error> {
        self.termination_error.get().cloned()
    }

    pub async fn wait_for_termination(self: Arc<Self>) -> Error {
        self.termination.cancelled().await;
        self.termination_error.wait().clone()
    }
}
