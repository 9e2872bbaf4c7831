//! Logs failed logins, and limits their rate.
//!
//! The limits are per client address, so that no client can lock a role out elsewhere.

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

const ROLE_LIMIT: RateLimit = RateLimit { burst_count: 20, interval: Duration::from_secs(1) };
const ADDRESS_LIMIT: RateLimit =
    RateLimit { burst_count: 200, interval: Duration::from_millis(100) };
const MAX_DELAY: Duration = Duration::from_secs(10);

/// A client's address, and a role's name or `None` for all roles.
type BucketKey = (IpAddr, Option<String>);

/// Clones share their state.
#[derive(Clone, Default)]
pub struct LoginLimiter {
    /// The time at which each bucket is full again.
    refill_times: Arc<Mutex<HashMap<BucketKey, Instant>>>,
}

impl LoginLimiter {
    /// Returns the outcome of a login whose password was checked. Beyond the limits, a valid
    /// password is delayed or refused as an invalid one is; otherwise the reply would identify it.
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

    /// Returns the delay of the reply, or `None` if it would exceed [`MAX_DELAY`].
    fn record_attempt(&self, address: IpAddr, role: &str, is_valid: bool) -> Option<Duration> {
        let (now, network) = (Instant::now(), mask_address(address));
        let buckets =
            [((network, Some(role.into())), ROLE_LIMIT), ((network, None), ADDRESS_LIMIT)];
        let mut refill_times = self.refill_times.lock();
        let delays = buckets.iter().filter_map(|(key, limit)| {
            let debt = refill_times.get(key)?.saturating_duration_since(now);
            debt.checked_sub(limit.interval * (limit.burst_count - 1))
        });
        let delay = Some(delays.max().unwrap_or_default()).filter(|&delay| delay <= MAX_DELAY)?;
        for (key, limit) in buckets.into_iter().filter(|_| !is_valid) {
            if refill_times.len() == refill_times.capacity() {
                refill_times.retain(|_, time| *time > now);
            }
            let time = refill_times.entry(key).or_insert(now);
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
        limiter.finish_login(address, "analyst", true).await.unwrap();
        assert_eq!(start_time.elapsed().as_secs(), 181);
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
        assert_eq!(states[..30], [SqlState::INVALID_PASSWORD; 30]);
        assert_eq!(states[30..], [SqlState::TOO_MANY_CONNECTIONS; 970]);
    }
}
