//! The task that performs the I/O of all of a node's links.
//!
//! One task and one timer serve every link, so a frame that is copied to several neighbours costs
//! one wake-up, and a forwarded frame never crosses a channel.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use cutwise_types::NodeId;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, Sleep, sleep};

use crate::failure_detector::TICK_INTERVAL;
use crate::frame::FrameDecoder;
use crate::handshake::{EstablishedConnection, dial_peer, greet_peer};
use crate::link::Link;
use crate::mesh::Shared;
use crate::readiness::Readiness;
use crate::router::Router;
use crate::timer::Timer;
use crate::{Connection, Stream};

const READ_BUFFER_BYTES: usize = 16 << 10;
/// The reads, and the writes, on one link before other tasks get to run.
const MAX_OPERATIONS_PER_POLL: usize = 16;

struct Session {
    stream: Box<dyn Stream>,
    decoder: FrameDecoder,
    /// The part of a packet that the stream has not accepted yet.
    unwritten: Vec<u8>,
    needs_flush: bool,
}

impl Session {
    /// Hands the available input to `router`. It completes only with an error.
    fn poll_input(
        &mut self,
        context: &mut Context<'_>,
        neighbour: NodeId,
        router: &mut Router,
        buffer: &mut [u8],
    ) -> Poll<io::Result<()>> {
        for _ in 0..MAX_OPERATIONS_PER_POLL {
            let mut input = ReadBuf::new(buffer);
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut input))?;
            let link = router.links.get_mut(&neighbour).filter(|_| !input.filled().is_empty());
            let (link, now) = (link.ok_or(io::ErrorKind::UnexpectedEof)?, Instant::now());
            link.record_input(input.filled().len(), now);
            let frames = self.decoder.decode_chunk(input.filled()).map_err(io::Error::other)?;
            if let count @ 1.. = self.decoder.take_acknowledged_count() {
                link.handle_acknowledgement(count);
            }
            for frame in frames {
                router.handle_frame(neighbour, frame, now).map_err(io::Error::other)?;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    /// Writes the packets that are due. `Pending` means that the task will be woken for the rest.
    fn poll_output(
        &mut self,
        context: &mut Context<'_>,
        link: &mut Link,
        now: Instant,
    ) -> Poll<io::Result<()>> {
        for _ in 0..MAX_OPERATIONS_PER_POLL {
            while !self.unwritten.is_empty() {
                match ready!(Pin::new(&mut self.stream).poll_write(context, &self.unwritten))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    byte_count => drop(self.unwritten.drain(..byte_count)),
                }
            }
            if self.needs_flush {
                ready!(Pin::new(&mut self.stream).poll_flush(context))?;
                self.needs_flush = false;
            }
            let Some(packet) = link.poll_packet(&*self.stream, now) else {
                return Poll::Ready(Ok(()));
            };
            (self.unwritten, self.needs_flush) = (packet, true);
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }
}

pub(crate) struct Driver {
    shared: Arc<Shared>,
    /// Each with the readiness of its input.
    sessions: BTreeMap<NodeId, (Session, Readiness)>,
    accept: Pin<Box<dyn Future<Output = Connection> + Send>>,
    handshakes: JoinSet<Option<EstablishedConnection>>,
    handshake_readiness: Readiness,
    dialers: BTreeMap<NodeId, AbortHandle>,
    tick: Pin<Box<Sleep>>,
    tick_readiness: Readiness,
    timer: Timer,
    read_buffer: Vec<u8>,
}

fn start_accept(shared: &Shared) -> Pin<Box<dyn Future<Output = Connection> + Send>> {
    let connector = shared.connector.clone();
    Box::pin(async move { connector.accept().await })
}

impl Driver {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            sessions: BTreeMap::new(),
            accept: start_accept(&shared),
            handshakes: JoinSet::new(),
            handshake_readiness: Readiness::new(&shared.driver_waker),
            dialers: BTreeMap::new(),
            tick: Box::pin(sleep(TICK_INTERVAL)),
            tick_readiness: Readiness::new(&shared.driver_waker),
            timer: Timer::new(shared.connector.uses_system_clock()),
            read_buffer: vec![0; READ_BUFFER_BYTES],
            shared,
        }
    }

    pub async fn run(mut self) {
        // Tokio's cooperative budget would let one busy link starve the links after it.
        tokio::task::unconstrained(poll_fn(|context| self.poll_links(context))).await;
    }

    /// Never completes.
    fn poll_links(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let shared = self.shared.clone();
        shared.driver_waker.register(context.waker());
        let router = &mut *shared.router.lock();
        self.poll_handshakes(router);
        self.drop_closed_sessions(router);
        for (&neighbour, (session, readiness)) in &mut self.sessions {
            let Some(context) = &mut readiness.take_context() else { continue };
            let input = session.poll_input(context, neighbour, router, &mut self.read_buffer);
            if let Poll::Ready(Err(error)) = input {
                close_session(router, neighbour, &error);
            }
        }
        self.poll_timeouts(router);
        self.drop_closed_sessions(router);
        let deadline = self.poll_outputs(context, router);
        let is_due =
            deadline.is_some_and(|time| self.timer.poll_deadline(context, time).is_ready());
        self.update_dialers(router);
        if router.bypass_blocked_links(Instant::now()) || is_due {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn poll_handshakes(&mut self, router: &mut Router) {
        let Some(context) = &mut self.handshake_readiness.take_context() else { return };
        while let Poll::Ready(connection) = self.accept.as_mut().poll(context) {
            self.accept = start_accept(&self.shared);
            self.handshakes.spawn(greet_peer(self.shared.clone(), connection));
        }
        while let Poll::Ready(Some(result)) = self.handshakes.poll_join_next(context) {
            let Ok(Some(established)) = result else { continue };
            let EstablishedConnection { connection, observed_sequence, is_proxied } = established;
            let Connection { peer, stream } = connection;
            if let Some(dialer) = self.dialers.remove(&peer) {
                dialer.abort();
            }
            if router.open_session(peer, observed_sequence, is_proxied, Instant::now()) {
                let decoder = FrameDecoder::default();
                let session =
                    Session { stream, decoder, unwritten: Vec::new(), needs_flush: false };
                self.sessions.insert(peer, (session, Readiness::new(&self.shared.driver_waker)));
            }
        }
    }

    fn poll_timeouts(&mut self, router: &mut Router) {
        let now = Instant::now();
        if let Some(context) = &mut self.tick_readiness.take_context() {
            while self.tick.as_mut().poll(context).is_ready() {
                router.detector.record_lateness(now - self.tick.deadline());
                router.handle_tick(now);
                self.tick.as_mut().reset(now + TICK_INTERVAL);
            }
        }
        router.report_silent_neighbours(now);
        router.flood_advertisements(false, now);
    }

    /// Returns the earliest deadline of the router and of the links that can be written.
    fn poll_outputs(&mut self, context: &mut Context<'_>, router: &mut Router) -> Option<Instant> {
        let now = Instant::now();
        let mut deadline = router.get_flood_deadline();
        for (&neighbour, (session, _)) in &mut self.sessions {
            let Some(link) = router.links.get_mut(&neighbour) else { continue };
            let output = session.poll_output(context, link, now);
            let reading_time = link.poll_stall_detector(&*session.stream, now);
            deadline = deadline.into_iter().chain(reading_time).min();
            match output {
                Poll::Ready(Ok(())) => {
                    deadline = deadline.into_iter().chain(link.get_deadline(now)).min()
                }
                Poll::Ready(Err(error)) => {
                    close_session(router, neighbour, &error);
                    // The advertisement may be queued on a link that this loop has passed.
                    context.waker().wake_by_ref();
                }
                Poll::Pending => {}
            }
        }
        deadline
    }

    fn drop_closed_sessions(&mut self, router: &Router) {
        self.sessions.retain(|neighbour, _| router.links.get(neighbour).is_some_and(Link::is_up));
    }

    /// Dials each neighbour with a higher index whose link is down.
    fn update_dialers(&mut self, router: &Router) {
        if !self.dialers.is_empty() {
            let removed =
                self.dialers.extract_if(.., |neighbour, _| !router.links.contains_key(neighbour));
            removed.for_each(|(_, dialer)| dialer.abort());
        }
        for (&neighbour, link) in
            router.links.range(self.shared.node..).filter(|(_, link)| !link.is_up())
        {
            self.dialers.entry(neighbour).or_insert_with(|| {
                let dial =
                    dial_peer(self.shared.clone(), neighbour, link.parameters.get_hop_time());
                self.handshake_readiness.wake();
                self.handshakes.spawn(async { Some(dial.await) })
            });
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.shared.router.lock().close();
        self.shared.connector.close();
    }
}

fn close_session(router: &mut Router, neighbour: NodeId, error: &io::Error) {
    let cause = match error.kind() {
        io::ErrorKind::UnexpectedEof => "the neighbour closed the connection".to_owned(),
        _ => error.to_string(),
    };
    router.close_session(neighbour, &cause, Instant::now());
}
