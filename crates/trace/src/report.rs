//! The text of a trace, for `EXPLAIN ANALYZE` and the log.

use cutwise_runtime::trace::Microseconds;

use crate::{Activity, Delay, JobTrace, PathStep, Phase, QueryTrace, Shares, Step, Suspect};

const MAX_NAMED_SUSPECT_COUNT: usize = 5;
/// A step of the critical path gets a line of its own if it adds this share to the latency.
const MIN_LISTED_SHARE: f64 = 0.05;
/// A line names this many nodes at each end of a longer chain.
const NAMED_END_COUNT: usize = 12;

pub fn format_time(time: Microseconds) -> String {
    format!("{:.1} ms", time as f64 / 1e3)
}

impl QueryTrace {
    pub fn describe_step(&self, step: &Step) -> String {
        let describe_suspect = |&Suspect { node, peer }: &Suspect| match peer {
            Some(peer) => {
                format!("link {} - {}", self.get_node_name(node), self.get_node_name(peer))
            }
            None => format!("node {}", self.get_node_name(node)),
        };
        let mut names = Vec::from_iter(
            step.suspects.iter().take(MAX_NAMED_SUSPECT_COUNT).map(describe_suspect),
        );
        if step.suspects.len() > names.len() {
            names.push(format!("and {} more", step.suspects.len() - names.len()));
        }
        match names.is_empty() {
            true => step.description.clone(),
            false => format!("{} ({})", step.description, names.join(", ")),
        }
    }

    /// The text starts with the name of the node.
    pub fn describe_delay(&self, delay: &Delay) -> String {
        let (name, time) = (self.get_node_name(delay.node), format_time(delay.duration));
        match (delay.peer.map(|peer| self.get_node_name(peer)), delay.cause) {
            (Some(peer), Activity::Failure) => {
                format!("{name}, {time} lost to a failure of its link to {peer}")
            }
            (None, Activity::Failure) => format!("{name}, {time} lost to its failure"),
            (Some(peer), _) => format!("{name}, {time} beyond the latency between it and {peer}"),
            (None, cause) => {
                let work = self.get_last_attempt().and_then(|job| describe_work(job, delay));
                format!("{name}, {time}, mostly {}{}", cause.get_name(), work.unwrap_or_default())
            }
        }
    }

    /// Returns the lines that describe the last attempt's phases, its shares and its critical path,
    /// and the slowest node.
    pub fn format_lines(&self) -> Vec<String> {
        let mut lines = Vec::new();
        if let Some(job) = self.get_last_attempt() {
            lines.push("Phases, until half, 90% and all of the nodes had finished:".to_owned());
            lines.extend(job.list_phases().iter().map(|phase| self.describe_phase(phase)));
            lines.push(describe_shares(&job.compute_shares()));
            lines.push("Critical path:".to_owned());
            lines.extend(self.describe_path(&job.path));
            if !job.missing_ranks.is_empty() {
                let names =
                    Vec::from_iter(job.missing_ranks.iter().map(|&rank| self.get_node_name(rank)));
                lines.push(format!("Not measured: {} and the nodes below", names.join(", ")));
            }
        }
        let delay = self.find_longest_delay();
        lines.extend(delay.map(|delay| format!("Slowest node: {}", self.describe_delay(&delay))));
        lines
    }

    fn describe_phase(&self, phase: &Phase) -> String {
        let times = phase.end_times.map(|time| time.map_or("never".to_owned(), format_time));
        let last = phase.last_rank.map(|rank| format!(", last {}", self.get_node_name(rank)));
        format!(
            "  {}: {} (nodes={}{})",
            phase.name,
            times.join(", "),
            phase.rank_count,
            last.unwrap_or_default()
        )
    }

    /// Joins the steps between the long ones into one line, which lists the nodes that they pass.
    fn describe_path(&self, path: &[PathStep]) -> Vec<String> {
        let total: Microseconds = path.iter().map(|step| step.span.duration).sum();
        let is_listed = |step: &PathStep| {
            (step.span.duration - step.latency) as f64 >= MIN_LISTED_SHARE * total as f64
        };
        let describe_steps = |steps: &[PathStep]| {
            let duration = format_time(steps.iter().map(|step| step.span.duration).sum());
            let nodes = steps.iter().flat_map(|step| [step.node].into_iter().chain(step.peer));
            let mut names = Vec::from_iter(nodes.map(|node| self.get_node_name(node)));
            names.dedup();
            let hop_count = names.len() - 1;
            if names.len() > 2 * NAMED_END_COUNT + 1 {
                names.splice(NAMED_END_COUNT..names.len() - NAMED_END_COUNT, ["..."]);
            }
            let names = names.join(" -> ");
            let [step] = steps else {
                return match hop_count {
                    0 => format!("  {duration}: short steps on {names}"),
                    _ => format!("  {duration}: hops={hop_count}, {names}"),
                };
            };
            let stage = step.stage.map(|stage| format!(", stage {stage}")).unwrap_or_default();
            let preposition = if step.peer.is_some() { "" } else { " on" };
            format!("  {duration}: {}{preposition} {names}{stage}", step.span.activity.get_name())
        };
        path.chunk_by(|first, second| !is_listed(first) && !is_listed(second))
            .map(describe_steps)
            .collect()
    }
}

/// Compares the work of the node of `delay` with the median, which tells more work from a slower machine.
fn describe_work(job: &JobTrace, delay: &Delay) -> Option<String> {
    let ranks = job.ranks.iter().filter(|rank| rank.pin_time.is_some());
    let work =
        ranks.clone().filter(|rank| rank.host == delay.node).max_by_key(|rank| rank.times.cpu);
    let work = work.filter(|_| delay.cause == Activity::Computing)?;
    let (mut row_counts, mut cpu_times): (Vec<_>, Vec<_>) =
        ranks.map(|rank| (rank.row_count, rank.times.cpu)).unzip();
    row_counts.sort_unstable();
    cpu_times.sort_unstable();
    Some(format!(
        ": {} of CPU time and {} stored rows, against medians of {} and {}",
        format_time(work.times.cpu),
        work.row_count,
        format_time(cpu_times[cpu_times.len() / 2]),
        row_counts[row_counts.len() / 2]
    ))
}

fn describe_shares(shares: &Shares) -> String {
    let percents =
        Shares::ACTIVITIES.map(|activity| (activity, 100.0 * shares.get_share(activity)));
    let is_listed = |&(activity, percent): &(Activity, f64)| {
        percent >= 0.5
            || matches!(activity, Activity::Computing | Activity::Sending | Activity::Disk)
    };
    let parts = percents.into_iter().filter(is_listed);
    let parts = parts.map(|(activity, percent)| format!("{} {percent:.0}%", activity.get_name()));
    format!("Shares until 90% had computed: {}", Vec::from_iter(parts).join(", "))
}
