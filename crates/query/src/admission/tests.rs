use cutwise_job::JobIdGenerator;
use cutwise_runtime::SharePriority;
use futures::future::join_all;

use super::*;

const CHEAP: Prediction = Prediction { shape: 1, seconds: 0.009, group_key: None };
const HEAVY: Prediction = Prediction { shape: 2, seconds: 0.999, group_key: None };

struct Coordinator {
    admission: Arc<Admission>,
    ids: JobIdGenerator,
}

impl Coordinator {
    /// Has measured both shapes at their predictions.
    fn new() -> Self {
        let admission = Admission::new(NodeId(0), AdmissionLimits::DEFAULT, 0);
        for prediction in [CHEAP, HEAVY] {
            admission.load.lock().shape_costs.record_cost(prediction, prediction.seconds + 0.001);
        }
        Self { admission, ids: JobIdGenerator::new(NodeId(0), 0) }
    }

    /// Returns the permit of a query whose ranks have all pinned.
    async fn start_query(&self, role_index: usize, prediction: Prediction) -> Result<QueryPermit> {
        let share = Share::new(SharePriority::Normal, role_index);
        let (priority, mut permit) =
            (self.ids.assign_priority(1000, share), self.admission.reserve_slot(share, false)?);
        let cost = permit.admit_job(priority, prediction, false, || false).await?;
        self.admission
            .clone()
            .record_rank(self.ids.generate_id(priority), cost, true)
            .record_release();
        Ok(permit)
    }

    async fn start_queries(&self, count: usize, prediction: Prediction) -> Vec<QueryPermit> {
        let results = join_all((0..count).map(|_| self.start_query(0, prediction))).await;
        results.into_iter().flatten().collect()
    }
}

#[tokio::test(start_paused = true)]
async fn overload_lowers_the_limit_of_heavy_queries_only_and_of_their_role_only() {
    let coordinator = Coordinator::new();
    let mut heavy_queries = coordinator.start_queries(50, HEAVY).await;
    assert_eq!(heavy_queries.len(), 32);
    let start_time = Instant::now();
    assert_eq!(coordinator.start_queries(200, CHEAP).await.len(), 200);
    coordinator.start_query(1, HEAVY).await.unwrap();
    assert_eq!(start_time.elapsed(), Duration::ZERO);
    heavy_queries.truncate(1);
    assert_eq!(coordinator.start_queries(50, HEAVY).await.len(), 2);
    heavy_queries.clear();
    sleep(OVERLOAD_DURATION).await;
    assert_eq!(coordinator.start_queries(50, HEAVY).await.len(), 32);
}

#[tokio::test(start_paused = true)]
async fn the_work_of_other_coordinators_counts_until_it_has_evidently_stalled() {
    let (coordinator, ids) = (Coordinator::new(), JobIdGenerator::new(NodeId(1), 0));
    let record_rank = |_| {
        let job = ids.generate_id(ids.assign_priority(1000, Share::new(SharePriority::Normal, 0)));
        coordinator.admission.clone().record_rank(job, CostClass::from_seconds(0.02), false)
    };
    let _ranks = Vec::from_iter((0..2000).map(record_rank));
    let error = coordinator.start_query(0, CHEAP).await.err().unwrap();
    assert_eq!(error.state, SqlState::OVERLOADED);
    sleep(Duration::from_secs(90)).await;
    coordinator.start_query(0, CHEAP).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_role_that_fills_the_slots_leaves_another_role_its_part() {
    let coordinator = Coordinator::new();
    let permits = coordinator.start_queries(300, CHEAP).await;
    assert_eq!(permits.len(), AdmissionLimits::DEFAULT.max_query_count);
    coordinator.start_query(1, CHEAP).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_measurement_replaces_a_prediction_that_is_too_high() {
    let (coordinator, prediction) =
        (Coordinator::new(), Prediction { shape: 3, seconds: 1.0, ..CHEAP });
    let _heavy_queries = coordinator.start_queries(18, HEAVY).await;
    let priority = coordinator.ids.assign_priority(1000, Share::new(SharePriority::Normal, 0));
    for expected_seconds in [1.0, 0.002] {
        let mut permit = coordinator.admission.reserve_slot(priority.get_share(), false).unwrap();
        let cost = permit.admit_job(priority, prediction, false, || false).await.unwrap();
        assert_eq!(cost, CostClass::from_seconds(expected_seconds));
        let rank = coordinator.admission.clone().record_rank(
            coordinator.ids.generate_id(priority),
            cost,
            false,
        );
        rank.record_cost(CostClass::from_seconds(0.002));
    }
    let load = coordinator.admission.load.lock();
    assert_eq!((load.pin_window.count_jobs(), load.jobs.len()), (0, 18));
}

#[tokio::test(start_paused = true)]
async fn a_query_outwaits_the_jobs_that_an_outage_has_slowed() {
    let coordinator = Coordinator::new();
    let slow_queries = coordinator.start_queries(32, HEAVY).await;
    let priority = coordinator.ids.assign_priority(1000, Share::new(SharePriority::Normal, 0));
    let mut permit = coordinator.admission.reserve_slot(priority.get_share(), false).unwrap();
    let finish_queries = async {
        sleep(Duration::from_secs(2)).await;
        drop(slow_queries);
    };
    let (result, ()) =
        tokio::join!(permit.admit_job(priority, HEAVY, false, || true), finish_queries);
    result.unwrap();
}

#[tokio::test(start_paused = true)]
async fn one_slot_of_the_pin_window_admits_all_waiters_of_a_group() {
    for (group_key, expected_count) in [(None, 1), (Some(7), 30)] {
        let (coordinator, share) = (Coordinator::new(), Share::new(SharePriority::Normal, 0));
        let assign_priority = || coordinator.ids.assign_priority(1000, share);
        let start_pins = |_| {
            let job = coordinator.ids.generate_id(assign_priority());
            coordinator.admission.clone().record_rank(job, CostClass::NONE, true)
        };
        let mut ranks = Vec::from_iter((0..128).map(start_pins));
        let admit_query = async |_| {
            let mut permit = coordinator.admission.reserve_slot(share, false)?;
            let prediction = Prediction { group_key, ..CHEAP };
            permit.admit_job(assign_priority(), prediction, false, || false).await.map(|_| permit)
        };
        let end_pins = async {
            sleep(Duration::from_millis(50)).await;
            ranks.pop();
        };
        let (results, ()) = tokio::join!(join_all((0..30).map(admit_query)), end_pins);
        assert_eq!(results.iter().flatten().count(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_query_waits_for_a_slot_only_during_an_outage() {
    let admission = Admission::new(NodeId(0), AdmissionLimits { max_query_count: 1 }, 0);
    let (share, start_time) = (Share::new(SharePriority::Normal, 0), Instant::now());
    let permit = admission.reserve_slot(share, false).unwrap();
    assert!(admission.wait_for_slot(share, false, || false).await.is_err());
    assert_eq!(start_time.elapsed(), Duration::ZERO);
    assert!(admission.wait_for_slot(share, false, || true).await.is_err());
    assert_eq!(start_time.elapsed(), OUTAGE_QUEUE_TIMEOUT);
    let release_slot = async {
        sleep(Duration::from_secs(5)).await;
        drop(permit);
    };
    assert!(tokio::join!(admission.wait_for_slot(share, false, || true), release_slot).0.is_ok());
}
