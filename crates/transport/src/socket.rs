//! TCP sockets and their options.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

use crate::connector::SendQueue;

const LISTEN_BACKLOG: u32 = 1024;
/// Ethernet's. With larger segments, a whole send window could wait for one delayed acknowledgement.
const MAX_SEGMENT_BYTES: u32 = 1460;

/// Listens on `address` (`host:port`). `[::]` stands for all interfaces of both IP versions, or of
/// IPv4 on a machine without IPv6.
pub async fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let Some(address) = address
        .parse()
        .ok()
        .filter(|address: &SocketAddr| address.is_ipv6() && address.ip().is_unspecified())
    else {
        return TcpListener::bind(address).await;
    };
    let Ok(socket) = TcpSocket::new_v6() else {
        return TcpListener::bind((Ipv4Addr::UNSPECIFIED, address.port())).await;
    };
    SockRef::from(&socket).set_only_v6(false)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Tries all addresses of the host at once, so one that never answers does not hide the others.
pub(crate) async fn connect_host(address: &str) -> io::Result<TcpStream> {
    let attempts: Vec<_> =
        lookup_host(address).await?.map(|address| Box::pin(connect_socket(address))).collect();
    if attempts.is_empty() {
        return Err(io::ErrorKind::AddrNotAvailable.into());
    }
    Ok(futures::future::select_ok(attempts).await?.0)
}

/// On a shared machine, the ephemeral port may be the listening port of a node that has not started
/// yet. `SO_REUSEADDR` lets that node bind it anyway.
async fn connect_socket(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    // The connection request announces it, so it holds for both directions.
    SockRef::from(&socket).set_tcp_mss(MAX_SEGMENT_BYTES)?;
    let stream = socket.connect(address).await?;
    // If the ephemeral port is the dialled port, TCP connects the socket to itself.
    if stream.local_addr()? == address {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    shorten_retransmission_timeout(&stream);
    Ok(stream)
}

/// Most messages are one segment with none behind it, so only a timeout repairs their loss, and one
/// query sends thousands. Linux adds at least 200 ms to the round trip, and from version 6.15 lets a
/// socket lower that. An older kernel refuses the option, which costs time only.
#[cfg(target_os = "linux")]
pub(crate) fn shorten_retransmission_timeout(stream: &TcpStream) {
    use std::os::fd::AsRawFd;

    const TCP_RTO_MIN_US: libc::c_int = 45;
    /// Exceeds the 40 ms for which Linux delays an acknowledgement.
    const MIN_TIMEOUT_MICROSECONDS: libc::c_int = 50_000;
    let value = std::ptr::from_ref(&MIN_TIMEOUT_MICROSECONDS).cast();
    let length = size_of::<libc::c_int>() as libc::socklen_t;
    // SAFETY: the descriptor is open, and `value` points to a static of `length` bytes.
    unsafe {
        libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, length)
    };
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn shorten_retransmission_timeout(_: &TcpStream) {}

/// Returns an empty queue if the kernel does not report it, which leaves only pacing.
#[cfg(target_os = "linux")]
pub(crate) fn read_send_queue(stream: &TcpStream) -> SendQueue {
    use std::os::fd::AsRawFd;
    use std::time::Duration;

    let mut queued_bytes: libc::c_int = 0;
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, so zero is valid. The descriptor is open, `TIOCOUTQ`
    // writes one `c_int`, and `TCP_INFO` writes at most `length` bytes.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (descriptor, output) = (stream.as_raw_fd(), (&raw mut info).cast());
        libc::ioctl(descriptor, libc::TIOCOUTQ, &raw mut queued_bytes);
        libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, output, &raw mut length);
        info
    };
    // Segments behind a lost one have arrived, although they stay in the socket's queue.
    let received_bytes = info.tcpi_sacked as usize * info.tcpi_snd_mss as usize;
    SendQueue {
        byte_count: (queued_bytes as usize).saturating_sub(received_bytes),
        // The minimum is `u32::MAX` until the first sample.
        min_round_trip: Duration::from_micros(info.tcpi_min_rtt.min(info.tcpi_rtt).into()),
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_send_queue(_: &TcpStream) -> SendQueue {
    SendQueue::default()
}
