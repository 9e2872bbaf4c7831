//! The timer that paces the links.
//!
//! Tokio rounds deadlines up to whole milliseconds, and the error accumulates over the hops of a
//! query (journal/design/link-timing.md). On Linux, real links therefore use a `timerfd`.

use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::time::{Instant, Sleep};

pub(crate) enum Timer {
    Runtime(Pin<Box<Sleep>>),
    #[cfg(target_os = "linux")]
    System(system::SystemTimer),
}

impl Timer {
    pub fn new(uses_system_clock: bool) -> Self {
        if uses_system_clock {
            #[cfg(target_os = "linux")]
            match system::SystemTimer::new() {
                Ok(timer) => return Self::System(timer),
                Err(error) => tracing::warn!(%error, "no timerfd; link delays are rounded to 1 ms"),
            }
        }
        Self::Runtime(Box::pin(tokio::time::sleep_until(Instant::now())))
    }

    /// Returns `Ready` if `deadline` has passed. Otherwise the task is woken when it does.
    pub fn poll_deadline(&mut self, context: &mut Context<'_>, deadline: Instant) -> Poll<()> {
        if deadline <= Instant::now() {
            return Poll::Ready(());
        }
        match self {
            Self::Runtime(sleep) => {
                if sleep.deadline() != deadline {
                    sleep.as_mut().reset(deadline);
                }
                sleep.as_mut().poll(context)
            }
            #[cfg(target_os = "linux")]
            Self::System(timer) => timer.poll_deadline(context, deadline),
        }
    }
}

#[cfg(target_os = "linux")]
mod system {
    use std::io;
    use std::os::fd::OwnedFd;
    use std::task::{Context, Poll};
    use std::time::Duration;

    use rustix::time::{
        Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
        timerfd_settime,
    };
    use tokio::io::{Interest, unix::AsyncFd};
    use tokio::time::Instant;

    pub(crate) struct SystemTimer {
        descriptor: AsyncFd<OwnedFd>,
        deadline: Option<Instant>,
    }

    impl SystemTimer {
        pub fn new() -> io::Result<Self> {
            let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
            let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
            // SAFETY: the `AsyncFd` owns the `OwnedFd`, which is never replaced or closed early.
            let descriptor =
                unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
            Ok(Self { descriptor, deadline: None })
        }

        pub fn poll_deadline(&mut self, context: &mut Context<'_>, deadline: Instant) -> Poll<()> {
            // The descriptor is never read: each expiry is a new edge, and arming resets its count.
            while let Poll::Ready(Ok(mut guard)) = self.descriptor.poll_read_ready(context) {
                guard.clear_ready();
                self.deadline = None;
            }
            if self.deadline != Some(deadline) {
                // A zero delay would disarm the timer.
                let delay = (deadline - Instant::now()).max(Duration::from_nanos(1));
                let it_value = Timespec::try_from(delay).expect("a link delay fits a timespec");
                let setting = Itimerspec { it_interval: Timespec::default(), it_value };
                timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting)
                    .expect("arming a valid timerfd cannot fail");
                self.deadline = Some(deadline);
            }
            Poll::Pending
        }
    }
}
