//! The cellular and satellite links of the full-size workload, in the simulation.

use std::time::Duration;

use anyhow::Result;
use cutwise_topology::{REFERENCE_BANDWIDTH_BPS, Topology};
use cutwise_transport::MemoryNetwork;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

const CELLULAR_LATENCY: Duration = Duration::from_millis(40);
const SATELLITE_LATENCY: Duration = Duration::from_millis(25);
/// TCP detects a loss after about this many one-way latencies, and then resends the packet.
const RECOVERY_LATENCY_COUNT: u32 = 3;

/// Makes 27% of the links cellular, at 0.5 to 2 Mbit/s, and 3% satellite links.
pub fn draw_real_links(topology: &Topology, seed: u64) -> Result<Topology> {
    let (mut file, mut random) = (topology.to_file(), ChaCha8Rng::seed_from_u64(seed));
    for link in &mut file.links {
        let (latency, bandwidth_bps) = match random.random_range(0..100) {
            0..3 => (SATELLITE_LATENCY, REFERENCE_BANDWIDTH_BPS),
            3..30 => (CELLULAR_LATENCY, random.random_range(500_000..=2_000_000)),
            _ => continue,
        };
        (link.latency_ms, link.bandwidth_bps) = (1e3 * latency.as_secs_f64(), bandwidth_bps.into());
    }
    Ok(file.build_topology()?)
}

/// Impairs the links that [`draw_real_links`] has drawn. A lost packet holds up those behind it, but
/// reduces no congestion window.
pub fn add_jitter_and_loss(network: &MemoryNetwork, topology: &Topology, seed: u64) {
    let mut seeds = ChaCha8Rng::seed_from_u64(!seed);
    for link in topology.get_links() {
        let (max_jitter, loss_probability) = match link.latency {
            CELLULAR_LATENCY => (Duration::from_millis(20), 0.005),
            SATELLITE_LATENCY => (Duration::ZERO, 0.01),
            _ => continue,
        };
        for (source, target) in [(link.source, link.target), (link.target, link.source)] {
            let mut random = ChaCha8Rng::from_rng(&mut seeds);
            let recovery_time = RECOVERY_LATENCY_COUNT * link.latency;
            network.add_varying_delay(source, target, move || {
                max_jitter.mul_f64(random.random())
                    + recovery_time * u32::from(random.random_bool(loss_probability))
            });
        }
    }
}
