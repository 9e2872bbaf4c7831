//! Makes the kernel close the connection of a client that vanished without closing it.

use std::io;
use std::time::Duration;

use socket2::{SockRef, Socket, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::sync::watch;

/// Detects the loss of an idle client within 20 s.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(10)).with_interval(Duration::from_secs(1));

pub struct PeerTimeout(Socket);

impl PeerTimeout {
    pub fn start(socket: &TcpStream) -> io::Result<Self> {
        let socket = SockRef::from(socket).try_clone()?;
        socket.set_tcp_keepalive(&KEEPALIVE)?;
        Ok(Self(socket))
    }

    /// The kernel sends no keepalive while a reply is unacknowledged, and retransmits that for about
    /// 15 minutes. `TCP_USER_TIMEOUT` shortens this. It would also replace the limit of the
    /// keepalives, so it is set only while there is such a reply.
    #[cfg(target_os = "linux")]
    pub async fn limit_send_time(self, send_timeout: watch::Receiver<Duration>) -> io::Result<()> {
        use std::os::fd::AsRawFd;

        const POLL_INTERVAL: Duration = Duration::from_secs(2);
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let mut queued_bytes: libc::c_int = 0;
            // SAFETY: the socket is open, and `TIOCOUTQ` writes one `int` through the pointer.
            if unsafe { libc::ioctl(self.0.as_raw_fd(), libc::TIOCOUTQ, &raw mut queued_bytes) } < 0
            {
                return Err(io::Error::last_os_error());
            }
            let timeout = Some(*send_timeout.borrow());
            let timeout = timeout.filter(|&timeout| queued_bytes > 0 && timeout != Duration::MAX);
            self.0.set_tcp_user_timeout(timeout)?;
        }
    }

    #[cfg(not(target_os = "linux"))]
    pub async fn limit_send_time(self, _: watch::Receiver<Duration>) -> io::Result<()> {
        std::future::pending().await
    }
}
