//! An in-memory network with fault injection, for tests and simulation.
//!
//! It behaves like TCP: a blocked direction holds its bytes and its end of stream, and delivers
//! them in order once it is unblocked.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, Read};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use async_trait::async_trait;
use cutwise_types::{NodeId, NodeSet};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use crate::connector::AcceptQueue;
use crate::shaper::TCP_SEGMENT_BYTES;
use crate::{Connection, Connector, SendQueue, Stream};

/// Stands for the socket buffers of both ends.
const PIPE_CAPACITY_BYTES: usize = 256 << 10;

/// A crash is the cancellation of a node's token; call `isolate_node` first to make it silent.
#[derive(Clone, Default)]
pub struct MemoryNetwork {
    state: Arc<Mutex<NetworkState>>,
}

#[derive(Default)]
struct NetworkState {
    listeners: BTreeMap<NodeId, mpsc::UnboundedSender<Connection>>,
    /// A connection has the pipes `2n` and `2n + 1`. A pipe is removed when its reader closes.
    pipes: BTreeMap<u64, Pipe>,
    connection_count: u64,
    faults: Faults,
    proxied_nodes: NodeSet,
    keeps_proxied_ports: bool,
}

#[derive(Default)]
struct Faults {
    blocked_directions: BTreeSet<(NodeId, NodeId)>,
    isolated_nodes: NodeSet,
    /// In bytes of the stream a second.
    rate_limits: BTreeMap<(NodeId, NodeId), f64>,
    /// Each call returns the delay of one write.
    delays: BTreeMap<(NodeId, NodeId), Box<dyn FnMut() -> Duration + Send>>,
}

impl Faults {
    fn is_blocked(&self, (source, destination): (NodeId, NodeId)) -> bool {
        self.blocked_directions.contains(&(source, destination))
            || self.isolated_nodes.contains(source)
            || self.isolated_nodes.contains(destination)
    }
}

/// One direction of a connection.
struct Pipe {
    direction: (NodeId, NodeId),
    bytes: VecDeque<u8>,
    /// The arrival time and length of each delayed write at the end of `bytes`.
    delayed_writes: VecDeque<(Instant, usize)>,
    is_closed: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl Pipe {
    fn new(direction: (NodeId, NodeId)) -> Self {
        Self {
            direction,
            bytes: VecDeque::new(),
            delayed_writes: VecDeque::new(),
            is_closed: false,
            reader: None,
            writer: None,
        }
    }

    fn count_arrived_bytes(&mut self) -> usize {
        while self.delayed_writes.pop_front_if(|(time, _)| *time <= Instant::now()).is_some() {}
        self.bytes.len() - self.delayed_writes.iter().map(|(_, length)| length).sum::<usize>()
    }

    fn wake_ends(&mut self) {
        self.reader.take().into_iter().chain(self.writer.take()).for_each(Waker::wake);
    }
}

impl Drop for Pipe {
    fn drop(&mut self) {
        self.wake_ends();
    }
}

impl MemoryNetwork {
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns the connector for a new run of `node`.
    pub fn create_connector(&self, node: NodeId) -> Arc<dyn Connector> {
        let (sender, receiver) = mpsc::unbounded_channel();
        // The previous listener may hold streams, which take the lock when they are dropped.
        let _previous_listener = self.state.lock().listeners.insert(node, sender);
        Arc::new(MemoryConnector {
            network: self.clone(),
            node,
            accepted: AcceptQueue::new(receiver),
        })
    }

    /// Stops or resumes delivery from `source` to `destination`, in that direction only.
    pub fn set_blocked(&self, source: NodeId, destination: NodeId, is_blocked: bool) {
        self.update_faults(|faults| match is_blocked {
            true => faults.blocked_directions.insert((source, destination)),
            false => faults.blocked_directions.remove(&(source, destination)),
        });
    }

    /// Makes delivery from `source` to `destination` slower than the nodes expect.
    pub fn limit_rate(&self, source: NodeId, destination: NodeId, bytes_per_second: f64) {
        self.update_faults(|faults| {
            faults.rate_limits.insert((source, destination), bytes_per_second)
        });
    }

    /// Makes the path from `source` to `destination` longer than the nodes expect.
    pub fn add_delay(&self, source: NodeId, destination: NodeId, delay: Duration) {
        self.add_varying_delay(source, destination, move || delay);
    }

    /// As [`Self::add_delay`], with a delay for each write. A write never overtakes an earlier one.
    pub fn add_varying_delay(
        &self,
        source: NodeId,
        destination: NodeId,
        draw_delay: impl FnMut() -> Duration + Send + 'static,
    ) {
        let draw_delay = Box::new(draw_delay);
        self.update_faults(|faults| faults.delays.insert((source, destination), draw_delay));
    }

    /// Makes later connections to `node` pass a proxy, which acknowledges all bytes at once.
    pub fn add_proxy(&self, node: NodeId) {
        self.state.lock().proxied_nodes.insert(node);
    }

    /// Makes all proxies keep both ports of their connections.
    pub fn make_proxies_transparent(&self) {
        self.state.lock().keeps_proxied_ports = true;
    }

    /// Stops delivery to and from `node` without closing its connections, as a pause or a power
    /// loss does.
    pub fn isolate_node(&self, node: NodeId) {
        self.update_faults(|faults| faults.isolated_nodes.insert(node));
    }

    pub fn reconnect_node(&self, node: NodeId) {
        self.update_faults(|faults| faults.isolated_nodes.remove(node));
    }

    /// Ends every block, isolation, rate limit and delay.
    pub fn heal_all(&self) {
        self.update_faults(std::mem::take);
    }

    /// Closes the connections between two nodes and discards the bytes in flight.
    pub fn reset_link(&self, first: NodeId, second: NodeId) {
        let directions = [(first, second), (second, first)];
        self.state.lock().pipes.retain(|_, pipe| !directions.contains(&pipe.direction));
    }

    fn update_faults<T>(&self, update: impl FnOnce(&mut Faults) -> T) {
        let mut state = self.state.lock();
        update(&mut state.faults);
        let has_input = |pipe: &&mut Pipe| pipe.is_closed || !pipe.bytes.is_empty();
        state.pipes.values_mut().filter(has_input).for_each(Pipe::wake_ends);
    }
}

struct MemoryConnector {
    network: MemoryNetwork,
    node: NodeId,
    accepted: AcceptQueue,
}

#[async_trait]
impl Connector for MemoryConnector {
    async fn connect(&self, peer: NodeId) -> io::Result<Connection> {
        let mut state = self.network.state.lock();
        let listener = state.listeners.get(&peer).cloned();
        let listener = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
        let pipe_id = 2 * state.connection_count;
        state.connection_count += 1;
        state.pipes.insert(pipe_id, Pipe::new((peer, self.node)));
        state.pipes.insert(pipe_id + 1, Pipe::new((self.node, peer)));
        let is_proxied = state.proxied_nodes.contains(peer);
        drop(state);

        let create_end = |peer, input_id| {
            let stream = MemoryStream {
                network: self.network.clone(),
                input_id,
                next_read: None,
                is_proxied,
            };
            Connection { peer, stream: Box::new(stream) }
        };
        let local_end = create_end(peer, pipe_id);
        let remote_end = create_end(self.node, pipe_id + 1);
        listener.send(remote_end).map_err(|_| io::ErrorKind::ConnectionRefused)?;
        Ok(local_end)
    }

    async fn accept(&self) -> Connection {
        self.accepted.pop_connection().await
    }

    fn close(&self) {
        self.accepted.close();
    }

    fn uses_system_clock(&self) -> bool {
        false
    }
}

struct MemoryStream {
    network: MemoryNetwork,
    /// The pipe that this end reads. It writes the pipe `input_id ^ 1`.
    input_id: u64,
    /// Set under a rate limit or a delay.
    next_read: Option<Pin<Box<Sleep>>>,
    is_proxied: bool,
}

impl Stream for MemoryStream {
    fn read_send_queue(&self) -> SendQueue {
        if self.is_proxied {
            return SendQueue::default();
        }
        let state = self.network.state.lock();
        // Without a fault, the bytes count as received even if the other end has not read them.
        let output = state.pipes.get(&(self.input_id ^ 1)).filter(|pipe| {
            state.faults.is_blocked(pipe.direction)
                || state.faults.rate_limits.contains_key(&pipe.direction)
                || state.faults.delays.contains_key(&pipe.direction)
        });
        SendQueue { byte_count: output.map_or(0, |pipe| pipe.bytes.len()), ..SendQueue::default() }
    }

    fn get_ports(&self) -> [u16; 2] {
        [0, (self.is_proxied && !self.network.state.lock().keeps_proxied_ports).into()]
    }
}

impl AsyncRead for MemoryStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { network, input_id, next_read, .. } = self.get_mut();
        if let Some(next_read) = next_read {
            ready!(next_read.as_mut().poll(context));
        }
        let state = &mut *network.state.lock();
        let pipe = state.pipes.get_mut(input_id).ok_or(io::ErrorKind::ConnectionReset)?;
        if (pipe.bytes.is_empty() && !pipe.is_closed) || state.faults.is_blocked(pipe.direction) {
            pipe.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        let arrived_bytes = pipe.count_arrived_bytes();
        if let (0, Some(&(arrival_time, _))) = (arrived_bytes, pipe.delayed_writes.front()) {
            *next_read = Some(Box::pin(sleep_until(arrival_time)));
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let rate = state.faults.rate_limits.get(&pipe.direction);
        let max_bytes = rate.map_or(usize::MAX, |_| TCP_SEGMENT_BYTES);
        let max_bytes = max_bytes.min(arrived_bytes).min(buffer.remaining());
        let byte_count = pipe.bytes.read(buffer.initialize_unfilled_to(max_bytes))?;
        *next_read =
            rate.map(|rate| Box::pin(sleep(Duration::from_secs_f64(byte_count as f64 / rate))));
        buffer.advance(byte_count);
        pipe.wake_ends();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MemoryStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let state = &mut *self.network.state.lock();
        let Some(pipe) = state.pipes.get_mut(&(self.input_id ^ 1)) else {
            // The writer learns of the closure when it reads, unless that direction is blocked.
            return Poll::Ready(Ok(bytes.len()));
        };
        if pipe.bytes.len() >= PIPE_CAPACITY_BYTES {
            pipe.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        pipe.bytes.extend(bytes);
        let delay = state.faults.delays.get_mut(&pipe.direction).map(|draw_delay| draw_delay());
        pipe.delayed_writes.extend(delay.map(|delay| (Instant::now() + delay, bytes.len())));
        pipe.wake_ends();
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for MemoryStream {
    fn drop(&mut self) {
        let mut state = self.network.state.lock();
        state.pipes.remove(&self.input_id);
        if let Some(output) = state.pipes.get_mut(&(self.input_id ^ 1)) {
            output.is_closed = true;
            output.wake_ends();
        }
    }
}
