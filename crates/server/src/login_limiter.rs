//! Logs failed logins, and limits their rate.
//!
//! The limits are per client address, so that no client can lock a role out elsewhere. A client that
//! retries an outdated password waits for each reply, so delaying only failures slows it down. A client
//! that guesses need not wait, so beyond a much higher rate every attempt is refused.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use cutwise_sql::truncate_name;
use cutwise_types::{Error, Result, SqlState};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A token bucket.
struct RateLimit {
    burst_count: u32,
    interval: Duration,
}

/// Beyond these, a failure is delayed. The first is for one role, and the second for all roles.
const DELAY_LIMITS: [RateLimit; 2] = [
    RateLimit { burst_count: 20, interval: Duration::from_secs(1) },
    RateLimit { burst_count: 200, interval: Duration::from_millis(100) },
];
const REFUSAL_LIMITS: [RateLimit; 2] = [
    RateLimit { burst_count: 150, interval: Duration::from_millis(50) },
    RateLimit { burst_count: 600, interval: Duration::from_millis(20) },
];
const MAX_DELAY: Duration = Duration::from_secs(10);

/// A client's address, and a role's name or `None` for all roles.
type BucketKey = (IpAddr, Option<String>);

/// The time at which each bucket is full again.
#[derive(Default)]
struct Buckets(HashMap<BucketKey, Instant>);

impl Buckets {
    /// Returns the time until the buckets of both `keys` have a token.
    fn compute_delay(&self, keys: &[BucketKey; 2], limits: &[RateLimit; 2]) -> Duration {
        let delays = keys.iter().zip(limits).filter_map(|(key, limit)| {
            let debt = self.0.get(key)?.saturating_duration_since(Instant::now());
            debt.checked_sub(limit.interval * (limit.burst_count - 1))
        });
        delays.max().unwrap_or_default()
    }

    fn take_tokens(&mut self, keys: &[BucketKey; 2], limits: &[RateLimit; 2]) {
        let now = Instant::now();
        for (key, limit) in keys.iter().zip(limits) {
            if self.0.len() == self.0.capacity() {
                self.0.retain(|_, time| *time > now);
            }
            let time = self.0.entry(key.clone()).or_insert(now);
            let max_time = now + limit.interval * (limit.burst_count - 1) + MAX_DELAY;
            *time = max_time.min(now.max(*time) + limit.interval);
        }
    }
}

/// Clones share their state.
#[derive(Clone, Default)]
pub struct LoginLimiter {
    /// For [`DELAY_LIMITS`] and [`REFUSAL_LIMITS`].
    buckets: Arc<Mutex<(Buckets, Buckets)>>,
}

impl LoginLimiter {
    /// Returns the outcome of a login whose password was checked. A refusal applies to a valid
    /// password too; otherwise the reply would identify it.
    pub(crate) async fn finish_login(
        &self,
        address: IpAddr,
        role: &str,
        is_valid: bool,
    ) -> Result<()> {
        let role = truncate_name(role);
        let Some(delay) = self.record_attempt(address, role, is_valid) else {
            let message = format!("too many failed logins from {address}; try again later");
            return Err(Error::new(SqlState::TOO_MANY_CONNECTIONS, message));
        };
        if !is_valid {
            tracing::warn!(%address, role, delay_ms = delay.as_millis() as u64, "failed login");
        }
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let message = format!("password authentication failed for user \"{role}\"");
        if is_valid { Ok(()) } else { Err(Error::new(SqlState::INVALID_PASSWORD, message)) }
    }

    /// Returns the delay of the reply, or `None` for a refusal.
    fn record_attempt(&self, address: IpAddr, role: &str, is_valid: bool) -> Option<Duration> {
        let keys = [Some(role.into()), None].map(|role| (mask_address(address), role));
        let (delays, refusals) = &mut *self.buckets.lock();
        if !refusals.compute_delay(&keys, &REFUSAL_LIMITS).is_zero() {
            return None;
        }
        if is_valid {
            return Some(Duration::ZERO);
        }
        let delay = delays.compute_delay(&keys, &DELAY_LIMITS);
        delays.take_tokens(&keys, &DELAY_LIMITS);
        refusals.take_tokens(&keys, &REFUSAL_LIMITS);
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
