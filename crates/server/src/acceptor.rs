//! Accepts a bounded number of sockets, without letting idle ones block the others.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A younger connection is not evicted, so a burst of fast clients waits in the listen backlog.
const MIN_EVICTION_AGE: Duration = Duration::from_millis(200);

pub struct Acceptor {
    listener: TcpListener,
    permits: Arc<Semaphore>,
    evictable: Vec<EvictableConnection>,
}

struct EvictableConnection {
    address: IpAddr,
    start_time: Instant,
    /// Cancelled by an eviction, and when the connection is no longer evictable.
    token: CancellationToken,
}

/// Counts a socket against the limit until it is dropped.
pub struct SocketPermit {
    token: CancellationToken,
    _permit: OwnedSemaphorePermit,
}

impl SocketPermit {
    /// Runs the first phase of a connection. Returns `None` if a newer one needs its permit.
    pub async fn run_until_evicted<T>(&self, phase: impl Future<Output = T>) -> Option<T> {
        let _guard = self.token.drop_guard_ref();
        self.token.run_until_cancelled(phase).await
    }
}

impl Acceptor {
    pub fn new(listener: TcpListener, max_socket_count: usize) -> Self {
        Self {
            listener,
            permits: Arc::new(Semaphore::new(max_socket_count)),
            evictable: Vec::new(),
        }
    }

    pub async fn accept_socket(&mut self) -> (TcpStream, SocketAddr, SocketPermit) {
        let (socket, address) = loop {
            match self.listener.accept().await {
                Ok(accepted) => break accepted,
                Err(error) => tracing::warn!(%error, "cannot accept a client connection"),
            }
            sleep(ACCEPT_RETRY_DELAY).await;
        };
        let (permit, token) = (self.acquire_permit().await, CancellationToken::new());
        self.evictable.push(EvictableConnection {
            address: address.ip(),
            start_time: Instant::now(),
            token: token.clone(),
        });
        (socket, address, SocketPermit { token, _permit: permit })
    }

    async fn acquire_permit(&mut self) -> OwnedSemaphorePermit {
        loop {
            self.evictable.retain(|connection| !connection.token.is_cancelled());
            if self.permits.available_permits() == 0 {
                self.evict_connection();
            }
            let acquisition = self.permits.clone().acquire_owned();
            if let Ok(Ok(permit)) = timeout(MIN_EVICTION_AGE, acquisition).await {
                return permit;
            }
        }
    }

    /// Evicts the oldest connection of the address that has the most.
    fn evict_connection(&self) {
        let mut counts = HashMap::<IpAddr, usize>::new();
        for connection in &self.evictable {
            *counts.entry(connection.address).or_default() += 1;
        }
        let connections = self.evictable.iter();
        if let Some(oldest) = connections.min_by_key(|other| Reverse(counts[&other.address]))
            && oldest.start_time.elapsed() >= MIN_EVICTION_AGE
        {
            oldest.token.cancel();
        }
    }
}
