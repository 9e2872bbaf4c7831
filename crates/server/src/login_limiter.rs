//! Logs failed logins, and limits their rate.
//!
//! The limits are per client address, so that no client can lock a role out elsewhere. A client that
//! retries an outdated password waits for each reply, so delaying only failures holds it to the rate. A
//! client that guesses need not wait, so beyond a larger burst every attempt is refused.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use cutwise_sql::truncate_name;
use cutwise_types::{Error, Result, SqlState};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A leaky bucket that holds recent failures.
struct RateLimit {
    /// One failure leaves the bucket in this time.
    interval: Duration,
    max_undelayed_count: u32,
    max_count: u32,
}

const ROLE_LIMIT: RateLimit =
    RateLimit { interval: Duration::from_secs(1), max_undelayed_count: 20, max_count: 150 };
const ADDRESS_LIMIT: RateLimit =
    RateLimit { interval: Duration::from_millis(100), max_undelayed_count: 200, max_count: 600 };

/// A client's address, and a role's name or `None` for all roles.
type BucketKey = (IpAddr, Option<String>);

/// Clones share their state.
#[derive(Clone, Default)]
pub struct LoginLimiter {
    /// The time at which each bucket is empty again.
    drain_times: Arc<Mutex<HashMap<BucketKey, Instant>>>,
}

#[derive(Debug)]
pub(crate) struct LoginFailure {
    pub error: Error,
    /// How long to wait before the reply.
    pub delay: Duration,
}

impl LoginLimiter {
    /// Returns the outcome of a login whose password was checked. A refusal applies to a valid
    /// password too; otherwise the reply would identify it.
    pub(crate) fn check_login(
        &self,
        address: IpAddr,
        role: &str,
        is_valid: bool,
    ) -> Result<(), LoginFailure> {
        let role = truncate_name(role);
        let Some(delay) = self.record_attempt(address, role, is_valid) else {
            let message = format!("too many failed logins from {address}; try again later");
            let error = Error::new(SqlState::TOO_MANY_CONNECTIONS, message);
            return Err(LoginFailure { error, delay: Duration::ZERO });
        };
        if is_valid {
            return Ok(());
        }
        tracing::warn!(%address, role, delay_ms = delay.as_millis() as u64, "failed login");
        let message = format!("password authentication failed for user \"{role}\"");
        Err(LoginFailure { error: Error::new(SqlState::INVALID_PASSWORD, message), delay })
    }

    /// Returns the delay of the reply, or `None` for a refusal.
    fn record_attempt(&self, address: IpAddr, role: &str, is_valid: bool) -> Option<Duration> {
        let (now, network) = (Instant::now(), mask_address(address));
        let buckets =
            [((network, Some(role.into())), ROLE_LIMIT), ((network, None), ADDRESS_LIMIT)];
        let mut drain_times = self.drain_times.lock();
        let mut delay = Duration::ZERO;
        for (key, limit) in &buckets {
            let backlog = drain_times.get(key).map_or(Duration::ZERO, |&time| time - now);
            if backlog > limit.interval * (limit.max_count - 1) {
                return None;
            }
            let undelayed_backlog = limit.interval * (limit.max_undelayed_count - 1);
            delay = delay.max(backlog.saturating_sub(undelayed_backlog));
        }
        if is_valid {
            return Some(Duration::ZERO);
        }
        for (key, limit) in buckets {
            if drain_times.len() == drain_times.capacity() {
                drain_times.retain(|_, time| *time > now);
            }
            let time = drain_times.entry(key).or_insert(now);
            *time = now.max(*time) + limit.interval;
        }
        Some(delay)
    }
}

/// An IPv6 host may use any address of its /64 prefix.
fn mask_address(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    impl LoginLimiter {
        async fn finish_login(&self, address: IpAddr, role: &str, is_valid: bool) -> Result<()> {
            let Err(failure) = self.check_login(address, role, is_valid) else { return Ok(()) };
            tokio::time::sleep(failure.delay).await;
            Err(failure.error)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn clients_with_an_outdated_password_delay_no_valid_login() {
        for (client_count, role_count) in [(4, 1), (12, 1), (120, 1), (120, 12)] {
            let (limiter, address) = (LoginLimiter::default(), "192.0.2.1".parse().unwrap());
            for index in 0..client_count {
                let (limiter, role) = (limiter.clone(), format!("role{}", index % role_count));
                tokio::spawn(async move {
                    while limiter.finish_login(address, &role, false).await.is_err() {
                        tokio::time::sleep(Duration::from_secs(1)).await;
                    }
                });
            }
            for _ in 0..200 {
                tokio::time::sleep(Duration::from_millis(300)).await;
                let start_time = Instant::now();
                limiter.finish_login(address, "role0", true).await.unwrap();
                assert_eq!(start_time.elapsed(), Duration::ZERO);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn failures_delay_only_their_own_address_and_role() {
        let (limiter, start_time) = (LoginLimiter::default(), Instant::now());
        let [address, other_address] = ["192.0.2.1", "192.0.2.2"].map(|text| text.parse().unwrap());
        for _ in 0..200 {
            let error = limiter.finish_login(address, "analyst", false).await.unwrap_err();
            assert_eq!(error.state, SqlState::INVALID_PASSWORD);
            limiter.finish_login(address, "operator", true).await.unwrap();
            limiter.finish_login(other_address, "analyst", true).await.unwrap();
        }
        assert_eq!(start_time.elapsed().as_secs(), 180);
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_waits_for_no_reply_tries_one_password_a_second() {
        for (role_count, max_guess_count) in [(1, 150 + 100), (1000, 600 + 1000)] {
            let (limiter, address) = (LoginLimiter::default(), "192.0.2.1".parse().unwrap());
            let mut guess_count = 0;
            for index in 0..10_000 {
                let role = format!("role{}", index % role_count);
                guess_count += limiter.record_attempt(address, &role, false).iter().count();
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            assert!(guess_count <= max_guess_count, "{guess_count} guesses in 100 s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_attempts_beyond_the_limit_are_refused_even_if_valid() {
        let limiter = LoginLimiter::default();
        let attempts = (0..1000).map(|index| {
            let address = Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, index);
            limiter.finish_login(address.into(), "analyst", index == 999)
        });
        let states = Vec::from_iter(
            join_all(attempts).await.into_iter().map(|result| result.unwrap_err().state),
        );
        assert_eq!(states[..150], [SqlState::INVALID_PASSWORD; 150]);
        assert_eq!(states[150..], [SqlState::TOO_MANY_CONNECTIONS; 850]);
    }
}
