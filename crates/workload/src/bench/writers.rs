//! Background writers: each node's statements at a fixed rate, repeated when they run out.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::connections::Pools;
use super::{Cluster, Settings};
use crate::bundle::Write;

/// Multiples of this number, modulo 1, spread the nodes evenly over the write period.
const GOLDEN_RATIO: f64 = 0.618_033_988_75;

#[derive(Clone, Copy)]
pub(super) struct WriteRate {
    /// The statements of a typical node.
    pub per_second: f64,
    /// Whether each node's `peak_factor` applies.
    pub is_peak: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct WriteRecord {
    pub node: String,
    pub scheduled_seconds: f64,
    pub latency_seconds: f64,
    pub error: Option<String>,
}

#[derive(Default)]
struct Writer {
    statements: Vec<String>,
    peak_factor: u32,
    submitted_count: usize,
}

impl Writer {
    fn get_rate(&self, rate: WriteRate) -> f64 {
        rate.per_second * if rate.is_peak { self.peak_factor.into() } else { 1.0 }
    }
}

pub(super) struct Writers(BTreeMap<String, Writer>);

impl Writers {
    pub fn new(writes: Vec<Write>, cluster: &Cluster, settings: &Settings) -> Result<Self> {
        let mut writers = BTreeMap::<_, Writer>::new();
        for Write { node, sql, peak_factor } in writes {
            if settings.write_nodes.is_empty() || settings.write_nodes.contains(&node) {
                let writer = writers.entry(node).or_default();
                writer.statements.push(sql);
                writer.peak_factor = peak_factor.unwrap_or(1);
                writer.submitted_count = settings.skipped_write_count * writer.peak_factor as usize;
            }
        }
        for node in writers.keys().chain(&settings.write_nodes) {
            cluster.find_endpoint(node)?;
        }
        Ok(Self(writers))
    }

    /// Opens enough connections for acknowledgements that take half a second. A statement that
    /// finds them all in use waits, and the wait counts toward its latency.
    pub async fn open_pools(&self, cluster: &Cluster, rate: WriteRate) -> Result<Pools> {
        let sizes = self.0.iter().filter_map(|(node, writer)| {
            let count = (writer.get_rate(rate) / 2.0).ceil().min(64.0) as usize;
            (count > 0).then_some((node.as_str(), count, count + 1))
        });
        Pools::open(cluster, sizes.collect()).await
    }

    /// Submits statements until the sender of `stop` is dropped, and waits for their outcomes.
    pub async fn submit_writes(
        &mut self,
        pools: &Pools,
        rate: WriteRate,
        start: Instant,
        timeout: Duration,
        stop: watch::Receiver<()>,
    ) -> Vec<WriteRecord> {
        let submit = async |node: &str, sql: &str, offset: Duration| {
            let deadline = start + offset + timeout;
            let result = pools
                .run_before(node, deadline, async |client| client.batch_execute(sql).await)
                .await;
            WriteRecord {
                node: node.to_owned(),
                scheduled_seconds: offset.as_secs_f64(),
                latency_seconds: (start + offset).elapsed().as_secs_f64(),
                error: result.err().map(|failure| failure.message),
            }
        };
        let run_writer = async |(index, (node, writer)): (usize, (&String, &mut Writer))| {
            let Ok(period) = Duration::try_from_secs_f64(writer.get_rate(rate).recip()) else {
                return Vec::new();
            };
            let mut offset = period.mul_f64((index as f64 * GOLDEN_RATIO).fract());
            let (mut stop, mut pending, mut records) =
                (stop.clone(), FuturesUnordered::new(), Vec::new());
            loop {
                tokio::select! {
                    biased;
                    Some(record) = pending.next() => records.push(record),
                    _ = stop.changed() => break,
                    () = sleep_until(start + offset) => {
                        let sql = &writer.statements[writer.submitted_count % writer.statements.len()];
                        pending.push(submit(node, sql, offset));
                        writer.submitted_count += 1;
                        offset += period;
                    }
                }
            }
            records.extend(pending.collect::<Vec<_>>().await);
            records
        };
        join_all(self.0.iter_mut().enumerate().map(run_writer)).await.concat()
    }
}
