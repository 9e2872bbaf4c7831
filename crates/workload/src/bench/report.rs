//! The results of a scenario: per-query records, their percentiles and their text form.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::time::{Duration, SystemTime};

use itertools::Itertools;
use serde::Serialize;

use super::links::LinkLoad;
use super::selection::Novelty;
use super::writers::WriteRecord;
use super::{Analysis, Scenario};

const MAX_LISTED_MISS_COUNT: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Exact,
    /// A `refusal_ok` query was refused for its cost.
    AllowedRefusal,
    Wrong,
    Refused,
    TimedOut,
    /// A lost connection, or an error that is not a refusal.
    Failed,
}

#[derive(Clone, Debug, Serialize)]
pub struct QueryRecord {
    pub id: serde_json::Value,
    pub class: String,
    pub shape: String,
    pub node: String,
    pub novelty: Novelty,
    pub refusal_ok: bool,
    /// Since the start of the scenario.
    pub scheduled_seconds: f64,
    /// From the scheduled instant to the last row or the error.
    pub latency_seconds: f64,
    pub outcome: Outcome,
    /// The error, or the first difference from the expected rows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub detail: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub analysis: Option<Analysis>,
}

impl QueryRecord {
    pub fn is_miss(&self) -> bool {
        !matches!(self.outcome, Outcome::Exact | Outcome::AllowedRefusal)
    }

    fn get_sample(&self) -> Option<f64> {
        (!self.is_miss()).then_some(self.latency_seconds)
    }
}

/// Nearest-rank percentiles. A miss ranks above every sample, and a percentile that falls on one
/// is `None`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Summary {
    pub count: usize,
    pub miss_count: usize,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

impl Summary {
    fn new(samples: impl IntoIterator<Item = Option<f64>>) -> Self {
        let samples = samples.into_iter().collect_vec();
        let sorted = samples.iter().flatten().copied().sorted_by(f64::total_cmp).collect_vec();
        let count = samples.len();
        let [p50, p99, max] = [50, 99, 100]
            .map(|percent| sorted.get((count * percent).div_ceil(100).saturating_sub(1)).copied());
        Self { count, miss_count: count - sorted.len(), p50, p99, max }
    }
}

/// Latencies are in seconds. `overall`, `by_class` and `by_shape` leave out exact repeats, and
/// `overall` and `by_novelty` leave out `refusal_ok` queries.
#[derive(Clone, Debug, Serialize)]
pub struct ScenarioReport {
    pub scenario: &'static str,
    pub start_unix_seconds: f64,
    pub elapsed_seconds: f64,
    pub outcomes: BTreeMap<Outcome, usize>,
    pub overall: Summary,
    pub by_novelty: BTreeMap<Novelty, Summary>,
    pub by_class: BTreeMap<String, Summary>,
    pub by_shape: BTreeMap<String, Summary>,
    /// Measured rounds over the bound.
    pub bound_ratio: Summary,
    pub writes: Summary,
    pub links: Option<LinkLoad>,
    /// The first failed write of each node.
    pub failed_writes: Vec<WriteRecord>,
    pub queries: Vec<QueryRecord>,
}

impl ScenarioReport {
    pub(super) fn new(
        scenario: Scenario,
        start_time: SystemTime,
        elapsed: Duration,
        queries: Vec<QueryRecord>,
        writes: Vec<WriteRecord>,
        links: Option<LinkLoad>,
    ) -> Self {
        let fresh = queries.iter().filter(|record| record.novelty != Novelty::ExactRepeat);
        let is_required = |record: &&QueryRecord| !record.refusal_ok;
        let ratios = queries.iter().filter_map(|record| match record.analysis {
            Some(analysis) => analysis.get_bound_ratio().map(Some),
            None => (scenario == Scenario::Rounds).then_some(None),
        });
        Self {
            scenario: scenario.get_name(),
            start_unix_seconds: start_time
                .duration_since(SystemTime::UNIX_EPOCH)
                .unwrap_or_default()
                .as_secs_f64(),
            elapsed_seconds: elapsed.as_secs_f64(),
            outcomes: queries.iter().counts_by(|record| record.outcome).into_iter().collect(),
            overall: Summary::new(fresh.clone().filter(is_required).map(QueryRecord::get_sample)),
            by_novelty: summarize_by(queries.iter().filter(is_required), |record| record.novelty),
            by_class: summarize_by(fresh.clone(), |record| record.class.clone()),
            by_shape: summarize_by(fresh, |record| record.shape.clone()),
            bound_ratio: Summary::new(ratios),
            writes: Summary::new(
                writes.iter().map(|write| write.error.is_none().then_some(write.latency_seconds)),
            ),
            links,
            failed_writes: (writes.into_iter().filter(|write| write.error.is_some()))
                .unique_by(|write| write.node.clone())
                .collect(),
            queries,
        }
    }

    /// Counts the queries and writes that had a wrong answer or none.
    pub fn count_misses(&self) -> usize {
        self.queries.iter().filter(|record| record.is_miss()).count() + self.writes.miss_count
    }

    fn write_latencies(&self, formatter: &mut Formatter) -> fmt::Result {
        writeln!(
            formatter,
            "{:<44} count  misses      p50      p99      max",
            "latency in seconds"
        )?;
        write_summary(formatter, "all but exact repeats", &self.overall)?;
        for (novelty, summary) in &self.by_novelty {
            let label = match novelty {
                Novelty::FirstTimeShape => "first-time shapes",
                Novelty::NewLiterals => "new literals",
                Novelty::ExactRepeat => "exact repeats",
            };
            write_summary(formatter, label, summary)?;
        }
        for (kind, summaries) in [("class", &self.by_class), ("  shape", &self.by_shape)] {
            for (name, summary) in summaries {
                write_summary(formatter, &format!("{kind} {name}"), summary)?;
            }
        }
        write_summary(formatter, "write acknowledgements", &self.writes)
    }

    fn write_rounds(&self, formatter: &mut Formatter) -> fmt::Result {
        if self.bound_ratio.count > 0 {
            writeln!(
                formatter,
                "{:<36}  measured predicted     bound  busiest link bytes",
                "rounds"
            )?;
        }
        for record in &self.queries {
            let Some(analysis) = record.analysis else { continue };
            let values = [
                Some(analysis.measured_rounds),
                analysis.predicted_rounds,
                analysis.bound_rounds,
                analysis.busiest_link_bytes,
            ];
            let cells = values.map(|value| value.map_or("-".into(), |value| format!("{value:.0}")));
            writeln!(formatter, "  {:<35}{:>9}", record.shape, cells.iter().format(" "))?;
        }
        write_summary(formatter, "measured rounds / bound", &self.bound_ratio)
    }

    fn write_misses(&self, formatter: &mut Formatter) -> fmt::Result {
        let records =
            self.queries.iter().filter_map(|record| Some((record, record.detail.as_ref()?)));
        let by_severity = records.sorted_by_key(|(record, _)| record.outcome);
        for (record, detail) in
            by_severity.unique_by(|(record, _)| &record.shape).take(MAX_LISTED_MISS_COUNT)
        {
            let QueryRecord { outcome, id, shape, node, .. } = record;
            writeln!(formatter, "{outcome:?}: query {id} ({shape}) at {node}: {detail}")?;
        }
        for write in self.failed_writes.iter().take(MAX_LISTED_MISS_COUNT) {
            writeln!(
                formatter,
                "Failed: write at {}: {}",
                write.node,
                write.error.as_deref().unwrap_or_default()
            )?;
        }
        Ok(())
    }
}

impl Display for ScenarioReport {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        let get_count = |outcome| self.outcomes.get(&outcome).copied().unwrap_or(0);
        writeln!(
            formatter,
            "== {}: {} queries in {:.1} s: {} exact, {} wrong, {} refused, {} allowed refusals, {} timed out, {} failed",
            self.scenario,
            self.queries.len(),
            self.elapsed_seconds,
            get_count(Outcome::Exact),
            get_count(Outcome::Wrong),
            get_count(Outcome::Refused),
            get_count(Outcome::AllowedRefusal),
            get_count(Outcome::TimedOut),
            get_count(Outcome::Failed),
        )?;
        self.write_latencies(formatter)?;
        self.write_rounds(formatter)?;
        if let Some(links) = &self.links {
            writeln!(
                formatter,
                "link load: mean {:.1}% over {} directions; busiest {} with {:.0} bytes ({:.1}%)",
                links.mean_utilization * 100.0,
                links.direction_count,
                links.busiest_link,
                links.busiest_bytes,
                links.busiest_utilization * 100.0,
            )?;
        }
        self.write_misses(formatter)
    }
}

fn summarize_by<'a, K: Ord>(
    records: impl Iterator<Item = &'a QueryRecord>,
    get_key: impl Fn(&QueryRecord) -> K,
) -> BTreeMap<K, Summary> {
    let mut groups = BTreeMap::<K, Vec<_>>::new();
    records.for_each(|record| groups.entry(get_key(record)).or_default().push(record.get_sample()));
    groups.into_iter().map(|(key, samples)| (key, Summary::new(samples))).collect()
}

/// Writes nothing for an empty summary.
fn write_summary(formatter: &mut Formatter, label: &str, summary: &Summary) -> fmt::Result {
    let Summary { count, miss_count, p50, p99, max } = *summary;
    let cells =
        [p50, p99, max].map(|value| value.map_or("miss".into(), |value| format!("{value:.3}")));
    match count {
        0 => Ok(()),
        _ => writeln!(
            formatter,
            "{label:<43}{count:>7}{miss_count:>8} {:>8}",
            cells.iter().format(" ")
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn misses_rank_above_every_latency() {
        let samples = (1..=99).rev().map(|seconds| Some(f64::from(seconds)));
        let summary = Summary::new([None].into_iter().chain(samples));
        let expected =
            Summary { count: 100, miss_count: 1, p50: Some(50.0), p99: Some(99.0), max: None };
        assert_eq!(summary, expected);
    }
}
