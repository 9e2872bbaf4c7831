//! Records what one rank of a job sends, receives and computes.
//!
//! The recorder belongs to the rank's task, so the code that a rank calls needs no parameter for it.
//! Outside [`Recorder::record_future`], the functions of this module do nothing. No message carries a
//! timestamp: both ends log it under the same [`MessageKey`], and `cutwise-trace` joins the logs.

mod work;

use std::sync::Arc;
use std::time::Duration;

use cutwise_types::NodeId;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub(crate) use self::work::{ThreadWait, WorkTimer, measure_thread_wait};
pub use self::work::{Work, WorkKind, measure_disk_access, record_pin};

/// A time since the job's arrival at a rank, or a duration.
pub type Microseconds = i64;

const INITIAL_EVENT_CAPACITY: usize = 32;
/// At this count, the older half of the events is dropped.
const MAX_EVENT_COUNT: usize = 16 << 10;
/// The first events align the clocks, so they are never dropped.
const RETAINED_EVENT_COUNT: usize = 64;

tokio::task_local! {
    static RECORDER: Arc<Recorder>;
    static STAGE: u32;
}

pub fn convert_to_microseconds(duration: Duration) -> Microseconds {
    duration.as_micros().try_into().unwrap_or(Microseconds::MAX)
}

/// Identifies a message among those of one job from one rank to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageKey {
    /// A hash of the channel.
    pub channel: u32,
    pub sequence: u32,
}

impl MessageKey {
    /// The message that starts a rank.
    pub const START: Self = Self { channel: 0, sequence: u32::MAX };
}

#[derive(Clone, Copy, Debug)]
pub enum EventKind {
    Send {
        peer: NodeId,
        key: MessageKey,
        byte_count: u32,
    },
    /// `was_awaited` if the rank asked for the message before it arrived.
    Receive {
        peer: NodeId,
        key: MessageKey,
        was_awaited: bool,
    },
    Work(Work),
}

#[derive(Clone, Copy, Debug)]
pub struct Event {
    /// Counts the rank's events, those that were dropped included.
    pub number: u32,
    pub stage: Option<u32>,
    /// When the message left or arrived, or the work ended.
    pub time: Microseconds,
    pub kind: EventKind,
}

/// How a rank's work spent its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkTimes {
    pub cpu: Microseconds,
    pub disk: Microseconds,
    pub core_wait: Microseconds,
    pub memory_wait: Microseconds,
}

impl WorkTimes {
    pub fn compute_total(&self) -> Microseconds {
        self.cpu + self.disk + self.core_wait + self.memory_wait
    }

    fn add(&mut self, other: Self) {
        self.cpu += other.cpu;
        self.disk += other.disk;
        self.core_wait += other.core_wait;
        self.memory_wait += other.memory_wait;
    }
}

/// What one rank did for an operator of the plan, without the stages that it reads.
#[derive(Clone, Copy, Debug, Default)]
pub struct StageRecord {
    /// The index, in the plan's preorder, of the collective operator or of the pipeline's root.
    pub operator_index: u32,
    /// `None` for an operator inside a pipeline.
    pub start_time: Option<Microseconds>,
    pub end_time: Option<Microseconds>,
    /// The output rows, except those that were streamed into the next pipeline.
    pub row_count: u64,
    /// How often rows were streamed into the next pipeline.
    pub streamed_count: u32,
    /// How often an earlier output was reused.
    pub reused_count: u32,
    pub sent_bytes: u64,
    pub times: WorkTimes,
    /// The output rows and the CPU time of a local operator. Only `EXPLAIN ANALYZE` measures them.
    pub operator: Option<(u64, Microseconds)>,
}

/// A position in a rank's events.
#[derive(Clone, Copy, Debug)]
pub struct Position {
    /// The number of the next event.
    pub number: u32,
    pub time: Microseconds,
}

#[derive(Default)]
pub struct RankLog {
    pub events: Vec<Event>,
    pub stages: Vec<StageRecord>,
    /// Of all work, also that of dropped events.
    pub times: WorkTimes,
    /// The number of the first event after the dropped ones, or 0.
    pub resumption_number: u32,
    /// On the coordinator's rank, when it had both the rows and the pins.
    pub answer: Option<Position>,
    /// Whether a first run of the plan was discarded. `stages` leaves it out.
    pub is_second_run: bool,
    pub pinned_row_count: u64,
    event_count: u32,
}

impl RankLog {
    fn add_event(&mut self, time: Microseconds, stage: Option<u32>, kind: EventKind) {
        if self.events.len() >= MAX_EVENT_COUNT {
            self.events.drain(RETAINED_EVENT_COUNT..MAX_EVENT_COUNT / 2);
            self.resumption_number = self.events[RETAINED_EVENT_COUNT].number;
        }
        self.events.push(Event { number: self.event_count, stage, time, kind });
        self.event_count = self.event_count.saturating_add(1);
    }

    /// Returns the record of an operator, and creates it if there is none.
    pub fn open_stage(&mut self, operator_index: u32) -> &mut StageRecord {
        let found = self.stages.binary_search_by_key(&operator_index, |stage| stage.operator_index);
        let index = found.unwrap_or_else(|index| {
            self.stages.insert(index, StageRecord { operator_index, ..StageRecord::default() });
            index
        });
        &mut self.stages[index]
    }
}

pub struct Recorder {
    /// The job's arrival.
    pub start_time: Instant,
    log: Mutex<RankLog>,
}

impl Recorder {
    pub fn start() -> Arc<Self> {
        let events = Vec::with_capacity(INITIAL_EVENT_CAPACITY);
        let log = RankLog { events, ..RankLog::default() };
        Arc::new(Self { start_time: Instant::now(), log: Mutex::new(log) })
    }

    pub fn record_future<F: Future>(self: Arc<Self>, future: F) -> impl Future<Output = F::Output> {
        RECORDER.scope(self, future)
    }

    pub fn lock_log(&self) -> MutexGuard<'_, RankLog> {
        self.log.lock()
    }

    /// The result is negative if `time` precedes the job's arrival.
    pub fn convert_time(&self, time: Instant) -> Microseconds {
        match time.checked_duration_since(self.start_time) {
            Some(duration) => convert_to_microseconds(duration),
            None => -convert_to_microseconds(self.start_time - time),
        }
    }

    pub fn read_clock(&self) -> Microseconds {
        self.convert_time(Instant::now())
    }
}

fn get_current_stage() -> Option<u32> {
    STAGE.try_with(|stage| *stage).ok()
}

/// Calls `update` with the current rank's log and the time.
pub fn update_log(update: impl FnOnce(&mut RankLog, Microseconds)) {
    RECORDER.try_with(|recorder| update(&mut recorder.lock_log(), recorder.read_clock())).ok();
}

pub fn record_send(peer: NodeId, key: MessageKey, byte_count: usize) {
    let kind = EventKind::Send { peer, key, byte_count: byte_count as u32 };
    update_log(|log, time| log.add_event(time, get_current_stage(), kind));
}

pub fn record_receive(peer: NodeId, key: MessageKey, arrival_time: Instant, was_awaited: bool) {
    let kind = EventKind::Receive { peer, key, was_awaited };
    let add_event = |recorder: &Arc<Recorder>| {
        let time = recorder.convert_time(arrival_time);
        recorder.lock_log().add_event(time, get_current_stage(), kind);
    };
    RECORDER.try_with(add_event).ok();
}

/// Marks the end of the critical path. A later call replaces the mark.
pub fn record_answer() {
    update_log(|log, time| log.answer = Some(Position { number: log.event_count, time }));
}

/// Charges the events of `future` to the stage of `operator_index`, except those of inner calls.
pub async fn record_stage<F: Future>(operator_index: u32, future: F) -> F::Output {
    update_log(|log, time| _ = log.open_stage(operator_index).start_time.get_or_insert(time));
    let output = STAGE.scope(operator_index, future).await;
    update_log(|log, time| log.open_stage(operator_index).end_time = Some(time));
    output
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_long_stream_keeps_its_first_and_latest_events() {
        let recorder = Recorder::start();
        let message_count = 5 * MAX_EVENT_COUNT as u32;
        let send_messages = async {
            for sequence in 0..message_count {
                record_send(NodeId(0), MessageKey { channel: 1, sequence }, 100);
            }
        };
        recorder.clone().record_future(send_messages).await;
        let log = recorder.lock_log();
        let numbers = Vec::from_iter(log.events.iter().map(|event| event.number));
        let expected = (0..RETAINED_EVENT_COUNT as u32).chain(log.resumption_number..message_count);
        assert_eq!(numbers, Vec::from_iter(expected));
        assert!(numbers.len() <= MAX_EVENT_COUNT);
    }
}
