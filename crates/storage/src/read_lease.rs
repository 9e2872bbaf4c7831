//! The lease under which a candidate answers queries.
//!
//! A home may continue without candidates that it cannot reach, although they may be running behind
//! a partition. It first commits a catalog change that forbids their reads, and then waits for
//! [`compute_revocation_delay`]. A lease proves that a candidate's catalog was current recently: it
//! starts with a quorum read, or with a request to a home that knew of no later version.

use std::time::Duration;

use cutwise_runtime::Stopwatch;
use cutwise_transport::Class;
use cutwise_types::Result;
use tokio::time::sleep;

use crate::StoreConfiguration;
use crate::context::{Context, create_refusal};
use crate::home::state::HomePhase;
use crate::local::LocalCopy;
use crate::local::state::{CopyState, Role};
use crate::protocol::Request;

/// After a crash of the home, the remainder must outlast an election and a quorum read.
const LEASE_DURATION: Duration = Duration::from_secs(15);
const RENEWAL_AGE: Duration = Duration::from_secs(5);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the time after which every earlier read lease, and every fence under it, has expired.
pub(crate) fn compute_revocation_delay(context: &Context) -> Duration {
    // The margin covers different clock rates.
    LEASE_DURATION * 10 / 9 + context.get_max_lease()
}

pub(crate) fn has_read_lease(configuration: &StoreConfiguration, state: &CopyState) -> bool {
    configuration.is_in_every_quorum || get_lease_age(configuration, state) < LEASE_DURATION
}

fn get_lease_age(configuration: &StoreConfiguration, state: &CopyState) -> Duration {
    let granted_lease = match &state.role {
        Role::Replica(replica) => replica.read_lease,
        Role::Home(_) => None,
    };
    let leases =
        granted_lease.iter().chain(configuration.quorum_read.as_ref().map(|read| &read.stopwatch));
    leases.map(Stopwatch::get_max_elapsed_time).min().unwrap_or(Duration::MAX)
}

pub(crate) async fn renew_read_leases(context: &Context, copy: &LocalCopy) {
    let find_lease_age = |state: &CopyState| {
        let configuration = context.get_configuration();
        let is_sealed = configuration.seals.contains_key(&copy.home);
        let may_serve = configuration.get_candidates(copy.home).contains(&context.node)
            && (is_sealed || state.is_reconciled());
        may_serve.then(|| match is_sealed && configuration.quorum_read.is_none() {
            true => (Duration::MAX, is_sealed),
            false => (get_lease_age(&configuration, state), is_sealed),
        })
    };
    loop {
        let (age, is_sealed) = copy.wait_until(|state| find_lease_age(state).into()).await;
        if age < RENEWAL_AGE {
            let is_due = |state: &CopyState| {
                find_lease_age(state).is_some_and(|(age, _)| age >= RENEWAL_AGE).into()
            };
            let _ = tokio::time::timeout(RENEWAL_AGE - age, copy.wait_until::<()>(is_due)).await;
        } else if is_sealed || request_read_lease(context, copy).await.is_err() {
            context.quorum_read_request.notify_one();
            sleep(RETRY_INTERVAL).await;
        }
    }
}

async fn request_read_lease(context: &Context, copy: &LocalCopy) -> Result<()> {
    let stopwatch = Stopwatch::start();
    let request = Request::RenewReadLease { catalog_version: context.get_configuration().version };
    context.call_peer::<()>(copy.home, copy.home, request, Class::Control, RENEWAL_TIMEOUT).await?;
    copy.update_state(|state| state.handle_read_lease(stopwatch));
    Ok(())
}

/// Runs on the home, for a candidate that has `catalog_version`.
pub(crate) fn grant_read_lease(
    context: &Context,
    copy: &LocalCopy,
    catalog_version: u64,
) -> Result<()> {
    let neighbours = context.list_neighbours(context.node);
    let own_version = context.get_configuration().version;
    if copy.read_state().get_home().get_phase() == HomePhase::Recovering {
        return Err(create_refusal("the home has not reconciled"));
    }
    if catalog_version < own_version {
        let message = format!("the catalog version is {catalog_version}, expected {own_version}");
        return Err(create_refusal(message));
    }
    if copy.read_state().log.vicinity.announced_neighbours != neighbours {
        copy.update_state(|state| state.handle_topology_announcement(neighbours));
    }
    Ok(())
}
