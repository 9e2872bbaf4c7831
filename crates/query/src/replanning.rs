//! Looks for a faster plan while an attempt runs.

use std::future::pending;

use cutwise_execution::compute_shape;
use cutwise_metadata::SetupPolicy;
use cutwise_planner::PlannedQuery;
use tokio::time::Instant;

use crate::QueryRun;
use crate::feedback::SizeSource;
use crate::planning::PlannedAttempt;
use crate::search::{MAX_UNCHECKED_COST_RATIO, SearchInput};
use crate::sizing::StartedAttempt;

/// A plan on measured sizes is replaced only by one that is this many times faster.
const MIN_REPEATED_GAIN: f64 = 3.0;
/// A plan for other sizes is slower than the best by at least this share of the change of the prediction.
const REGRET_SHARE: f64 = 0.25;

impl QueryRun<'_> {
    /// Returns only if a plan on measured sizes is faster than the rest of the job of `attempt`, or
    /// if neither is affordable.
    pub(crate) async fn find_faster_plan(
        &self,
        attempt: &PlannedAttempt,
        started: &StartedAttempt,
        setup_policy: SetupPolicy,
    ) -> PlannedQuery {
        let PlannedAttempt { catalog, view, planned, .. } = attempt;
        let create_input = || self.create_search_input(catalog, view, setup_policy);
        let (start_time, rank_sizes) =
            (Instant::now(), self.size_log.open_sizes(started.id, self.node.id));
        let source = self.known_sizes.lock().as_ref().map(|sizes| sizes.source);
        // A prefix join is fast only if its filters keep enough rows.
        let needs_sizing = self.scan_sizing.lock().is_some()
            || planned.has_prefix_join()
            || self.compute_cost_ratio(planned, &view.graph) > MAX_UNCHECKED_COST_RATIO;
        let is_first_plan = matches!(source, Some(SizeSource::Statistics | SizeSource::ThisQuery))
            && !self.retrier.get_feedback().has_misestimate();
        if is_first_plan
            && planned.has_guessed_scans
            && needs_sizing
            && let Some(other) = self.plan_on_scans(planned, &create_input(), start_time).await
        {
            return other;
        }
        let min_gain = if is_first_plan { 1.0 } else { MIN_REPEATED_GAIN };
        let (mut delay_ratios, mut max_ratio) = (rank_sizes.delay_ratio.subscribe(), 1.0);
        while delay_ratios.wait_for(|&ratio| ratio > max_ratio).await.is_ok()
            && let input = create_input()
            && let Ok(sizes) = self.measure_attempt(started, &input).await
            && let scans = sizes.list_measured_scans(&input.scans)
            && let seconds = planned.predict_seconds(&sizes.corrections.exchange_sizes, &scans)
            && let Ok(other) = self.search_plan(&input, sizes).await
        {
            let ratio = *delay_ratios.borrow();
            let seconds =
                seconds.max(planned.prediction.seconds + ratio * planned.tolerated_seconds);
            if self.is_replacement(&other, seconds, start_time, min_gain) {
                return other;
            }
            // Sizes that describe only some plans can mislead the search for a later query.
            if other.prediction.seconds >= seconds
                && let Some(sizes) = &mut *self.known_sizes.lock()
            {
                sizes.corrections.clone_from(&started.corrections);
            }
            max_ratio = 2.0 * ratio;
        }
        pending().await
    }

    /// Runs the sizing pass beside the job of `planned`, which began at `start_time`.
    async fn plan_on_scans(
        &self,
        planned: &PlannedQuery,
        input: &SearchInput<'_>,
        start_time: Instant,
    ) -> Option<PlannedQuery> {
        if !self.is_filtered_join(&input.scans) {
            return None;
        }
        let sizes = self.measure_scans(input).await.ok()?;
        let seconds = planned.predict_seconds(
            &sizes.corrections.exchange_sizes,
            &sizes.list_measured_scans(&input.scans),
        );
        let other = self.search_plan(input, sizes).await.ok()?;
        // Smaller scans save CPU time in any plan.
        let saved_seconds =
            (planned.prediction.compute_seconds - other.prediction.compute_seconds).max(0.0);
        let change = (planned.prediction.seconds - saved_seconds - other.prediction.seconds).abs();
        let seconds = match other.refusal {
            Some(_) => seconds,
            None => seconds.max(other.prediction.seconds + REGRET_SHARE * change),
        };
        // The same plan is faster only by the error of `seconds`.
        let is_same = compute_shape(&other.plan.root) == compute_shape(&planned.plan.root);
        let min_gain = if is_same { f64::INFINITY } else { 1.0 };
        self.is_replacement(&other, seconds, start_time, min_gain).then_some(other)
    }

    /// Whether `other` should replace a job that began at `start_time` and takes `seconds` in all.
    fn is_replacement(
        &self,
        other: &PlannedQuery,
        seconds: f64,
        start_time: Instant,
        min_gain: f64,
    ) -> bool {
        if other.refusal.is_some() {
            return seconds > self.request.options.max_query_time.as_secs_f64();
        }
        // A prefix join may fail, and then costs a further attempt.
        let min_gain =
            if other.has_prefix_join() { min_gain.max(MIN_REPEATED_GAIN) } else { min_gain };
        min_gain * other.prediction.seconds < seconds - start_time.elapsed().as_secs_f64()
    }
}
