//! The order in which one link sends its queued frames.
//!
//! Control frames go first, then writes, then query flows in the order of a [`FairQueue`], so short
//! queries overtake long ones without knowing their size, and roles share the link.
//! Background frames use idle capacity, and a tenth of a busy link.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cutwise_runtime::{FairQueue, JobService, MemoryBudget, Reservation, ServiceScale};
use cutwise_types::Result;
use tokio::time::Instant;

use crate::frame::Frame;
use crate::{Class, FIRST_BACKGROUND_FLOW, FLOW_SEQUENCE_BITS, get_flow_share};

/// A class accepts no message while it has this many bytes queued on the link. Queries have the
/// node's memory budget as their limit instead.
pub const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The memory charged for a queue entry besides its payload, which bounds the count of entries.
const ENTRY_BYTES: usize = 128;
/// The bytes of other classes that earn waiting background traffic one byte.
const BYTES_PER_BACKGROUND_BYTE: i64 = 9;
/// In bytes.
const SCALE: ServiceScale = ServiceScale {
    first_level_amount: 512,
    level_growth: 8,
    // A flow's bytes on one link say too little about its size to prefer the oldest further.
    long_amount: u64::MAX,
    max_surplus: 2 << 20,
    max_turn: u64::MAX,
};
/// How long the byte count of an idle flow is kept.
const FLOW_RETENTION: Duration = Duration::from_secs(150);

#[derive(Default)]
struct Queue {
    entries: VecDeque<Frame>,
    payload_bytes: usize,
}

impl Queue {
    fn push_frame(&mut self, frame: Frame) {
        self.payload_bytes += frame.payload.len();
        self.entries.push_back(frame);
    }

    fn pop_frame(&mut self, memory: &mut Reservation) -> Option<Frame> {
        let frame = match self.entries.front_mut()?.split_front() {
            Some(frame) => frame,
            None => {
                memory.shrink(ENTRY_BYTES);
                self.entries.pop_front()?
            }
        };
        self.payload_bytes -= frame.payload.len();
        memory.shrink(frame.payload.len());
        Some(frame)
    }

    fn get_memory_bytes(&self) -> usize {
        self.payload_bytes + self.entries.len() * ENTRY_BYTES
    }
}

struct Flow {
    queue: Queue,
    /// Includes the bytes of the query's cancelled attempts.
    service: JobService,
    /// Includes headers.
    sent_bytes: u64,
    last_send_time: Instant,
    /// Whether frames may still wait in the neighbour's queues after they crossed this link.
    is_routed: bool,
    is_cancelled: bool,
}

pub(crate) struct Scheduler {
    control: Queue,
    reliable_control: Queue,
    write: Queue,
    background: Queue,
    flows: BTreeMap<u64, Flow>,
    /// Invariant: holds exactly the flows that have queued frames.
    ready_flows: FairQueue<u64>,
    /// Invariant: covers the entries of all queues.
    memory: Reservation,
    /// Background frames go ahead of writes and queries while this is positive.
    background_credit: i64,
}

impl Scheduler {
    pub fn new(memory: &MemoryBudget) -> Self {
        Self {
            control: Queue::default(),
            reliable_control: Queue::default(),
            write: Queue::default(),
            background: Queue::default(),
            flows: BTreeMap::new(),
            ready_flows: FairQueue::new(&SCALE),
            memory: memory.create_reservation(),
            background_credit: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.get_queued_bytes() == 0
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.memory.get_byte_count()
    }

    /// Returns the queued bytes of all classes but `Background`.
    pub fn get_foreground_backlog(&self) -> usize {
        self.get_queued_bytes() - self.background.get_memory_bytes()
    }

    pub fn get_flow_backlog(&self, flow: u64) -> usize {
        self.flows.get(&flow).map_or(0, |state| state.queue.get_memory_bytes())
    }

    pub fn is_full(&self, class: Class) -> bool {
        let queued_bytes = match class {
            Class::Control => self.control.get_memory_bytes(),
            Class::Write => self.write.get_memory_bytes(),
            Class::Query { .. } | Class::Reliable { .. } => return false,
            Class::Background => self.background.get_memory_bytes(),
        };
        queued_bytes >= MAX_QUEUED_BYTES
    }

    pub fn push_frame(&mut self, frame: Frame, now: Instant) -> Result<()> {
        frame.class.reserve_memory(&mut self.memory, frame.payload.len() + ENTRY_BYTES)?;
        self.insert_frame(frame, now);
        Ok(())
    }

    /// Queues a frame that has left another queue of this node, whatever the memory limit.
    pub fn push_moved_frame(&mut self, frame: Frame, now: Instant) {
        self.memory.grow_unconditionally(frame.payload.len() + ENTRY_BYTES);
        self.insert_frame(frame, now);
    }

    fn insert_frame(&mut self, frame: Frame, now: Instant) {
        match frame.class {
            Class::Control => self.control.push_frame(frame),
            Class::Reliable { is_control: true, .. } => self.reliable_control.push_frame(frame),
            Class::Write => self.write.push_frame(frame),
            Class::Background => self.background.push_frame(frame),
            Class::Query { flow } | Class::Reliable { flow, .. } => {
                let state = self.open_flow(flow, now);
                state.is_routed |= frame.route.is_some();
                state.queue.push_frame(frame);
                let service = state.service;
                self.ready_flows.insert_job(get_flow_share(flow), flow, service);
            }
        }
    }

    fn open_flow(&mut self, flow: u64, now: Instant) -> &mut Flow {
        let mut service = JobService::default();
        if flow < FIRST_BACKGROUND_FLOW && !self.flows.contains_key(&flow) {
            let mask = (1 << FLOW_SEQUENCE_BITS) - 1;
            let attempts = self.flows.range(flow & !mask..=flow | mask).map(|(_, state)| state);
            let cancelled_attempts = attempts.filter(|state| state.is_cancelled);
            service.add_amount(cancelled_attempts.map(|state| state.sent_bytes).sum(), &SCALE);
        }
        self.flows.entry(flow).or_insert_with(|| Flow {
            queue: Queue::default(),
            service,
            sent_bytes: 0,
            last_send_time: now,
            is_routed: false,
            is_cancelled: false,
        })
    }

    /// Passes the next frame, if any, to `transmit`, which returns the bytes that it charged.
    pub fn send_next_frame(&mut self, now: Instant, mut transmit: impl FnMut(&Frame) -> usize) {
        let control_frame = self.control.pop_frame(&mut self.memory);
        if let Some(frame) =
            control_frame.or_else(|| self.reliable_control.pop_frame(&mut self.memory))
        {
            transmit(&frame);
            return;
        }
        let has_foreground = !self.write.entries.is_empty() || !self.ready_flows.is_empty();
        if (self.background_credit > 0 || !has_foreground)
            && let Some(frame) = self.background.pop_frame(&mut self.memory)
        {
            let debt = transmit(&frame) as i64 * BYTES_PER_BACKGROUND_BYTE;
            self.background_credit = self.background_credit.max(0) - debt;
            return;
        }
        let charged_bytes = match self.write.pop_frame(&mut self.memory) {
            Some(frame) => transmit(&frame),
            None => self.send_query_frame(now, transmit).unwrap_or(0),
        };
        if !self.background.entries.is_empty() {
            self.background_credit += charged_bytes as i64;
        }
    }

    fn send_query_frame(
        &mut self,
        now: Instant,
        mut transmit: impl FnMut(&Frame) -> usize,
    ) -> Option<usize> {
        let (share, flow) = self.ready_flows.find_next_job()?;
        let state = self.flows.get_mut(&flow)?;
        state.service = self.ready_flows.remove_job(share, flow)?;
        let charged_bytes = transmit(&state.queue.pop_frame(&mut self.memory)?);
        self.ready_flows.charge_job(share, flow, &mut state.service, charged_bytes as u64);
        state.sent_bytes += charged_bytes as u64;
        state.last_send_time = now;
        if state.queue.entries.is_empty() {
            // The record outlives the flow, so it must not keep a buffer.
            state.queue = Queue::default();
        } else {
            self.ready_flows.insert_job(share, flow, state.service);
        }
        Some(charged_bytes)
    }

    pub fn cancel_flow(&mut self, flow: u64) {
        if let Some(state) = self.flows.get_mut(&flow) {
            self.memory.shrink(std::mem::take(&mut state.queue).get_memory_bytes());
            self.ready_flows.remove_job(get_flow_share(flow), flow);
            state.is_cancelled = true;
        }
    }

    /// Whether the neighbour may hold frames of `flow` that it has to forward or reassemble.
    pub fn has_routed_flow(&self, flow: u64) -> bool {
        self.flows.get(&flow).is_some_and(|state| state.is_routed && state.sent_bytes > 0)
    }

    /// Returns the frame that is next in a scheduler which has only reliable frames.
    pub fn peek_reliable_frame(&self) -> Option<&Frame> {
        let peek_flow = || self.flows[&self.ready_flows.find_next_job()?.1].queue.entries.front();
        self.reliable_control.entries.front().or_else(peek_flow)
    }

    /// Removes the reliable frames, and returns them in the order of each flow.
    pub fn take_reliable_frames(&mut self) -> Vec<Frame> {
        let mut queues = vec![std::mem::take(&mut self.reliable_control)];
        for (&flow, Flow { queue, .. }) in &mut self.flows {
            if !queue.entries.is_empty()
                && queue.entries.iter().all(|frame| frame.class.is_reliable())
            {
                queues.push(std::mem::take(queue));
                self.ready_flows.remove_job(get_flow_share(flow), flow);
            }
        }
        self.memory.shrink(queues.iter().map(Queue::get_memory_bytes).sum());
        queues.into_iter().flat_map(|queue| queue.entries).collect()
    }

    /// Drops the queued frames. The reliable ones must have been taken.
    pub fn clear_queues(&mut self) {
        while let Some((_, flow)) = self.ready_flows.find_next_job() {
            self.cancel_flow(flow);
        }
        for queue in [&mut self.control, &mut self.write, &mut self.background] {
            self.memory.shrink(std::mem::take(queue).get_memory_bytes());
        }
        self.background_credit = 0;
    }

    /// Returns the bytes that `flow` has sent, with headers, and queued.
    pub fn get_flow_bytes(&self, flow: u64) -> Option<u64> {
        self.flows.get(&flow).map(|state| state.sent_bytes + state.queue.payload_bytes as u64)
    }

    pub fn expire_flows(&mut self, now: Instant) {
        self.flows.retain(|_, state| {
            !state.queue.entries.is_empty() || state.last_send_time + FLOW_RETENTION > now
        });
    }
}
