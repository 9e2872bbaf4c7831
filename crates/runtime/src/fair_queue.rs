//! The order in which a link or a core serves jobs.
//!
//! Shares get service in proportion to their weights, by start-time fair queueing. Within a share, a
//! job sinks by levels as it is served, and the oldest job of the top level goes first, so short jobs
//! overtake long ones without a size estimate. That alone would starve a long job, and under overload
//! finish none. So the share's oldest job is also owed a part of the service that overtakes it.
//! See journal/design/admission-control.md.

use std::collections::{BTreeMap, BTreeSet};

/// The oldest job gets one part for this many parts of short jobs.
const SHORT_PARTS_PER_OLDEST_PART: i64 = 4;
/// It gets this many parts for each part of long jobs.
const OLDEST_PARTS_PER_LONG_PART: i64 = 2;
const ROLE_BITS: u32 = 6;

/// Each has 16 times the weight of the next lower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SharePriority {
    Normal,
    High,
    Low,
}

/// The account that work is charged to: a priority and a role.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Share(pub u8);

impl Share {
    /// Work of no role's query, such as writes, binding and the builds that queries wait for.
    pub const SYSTEM: Self = Self(0);
    /// Work that no client waits for.
    pub const BACKGROUND: Self = Self((SharePriority::Low as u8) << ROLE_BITS);
    const MAX_WEIGHT: u64 = 256;

    /// Roles whose indexes differ by a multiple of 63 have one share.
    pub fn new(priority: SharePriority, role_index: usize) -> Self {
        Self((priority as u8) << ROLE_BITS | (1 + role_index % ((1 << ROLE_BITS) - 1)) as u8)
    }

    pub fn with_priority(self, priority: SharePriority) -> Self {
        Self((priority as u8) << ROLE_BITS | self.0 & ((1 << ROLE_BITS) - 1))
    }

    pub fn get_weight(self) -> u64 {
        match self.0 >> ROLE_BITS {
            bits if bits == SharePriority::High as u8 => Self::MAX_WEIGHT,
            bits if bits == SharePriority::Low as u8 => 1,
            _ => 16,
        }
    }
}

/// Amounts of service, in the resource's unit.
pub struct ServiceScale {
    /// A job enters its second level after this amount, and each later one after `level_growth` times
    /// as much.
    pub first_level_amount: u64,
    pub level_growth: u64,
    /// A job is long once it has had this amount, and half as much as the oldest job.
    pub long_amount: u64,
    /// Bounds the past service of the oldest job that counts against what it is owed.
    pub max_surplus: u64,
    /// A longer turn had no competitor for the rest of it.
    pub max_turn: u64,
}

/// What a job has received.
#[derive(Clone, Copy, Debug, Default)]
pub struct JobService {
    amount: u64,
    /// Negative while the job is owed service.
    surplus: i64,
}

impl JobService {
    /// Takes over what a copy came to be owed while it was in a queue.
    pub fn merge_debt(&mut self, copy: Self) {
        self.surplus = self.surplus.min(copy.surplus);
    }

    pub fn add_amount(&mut self, amount: u64, scale: &ServiceScale) {
        self.amount += amount;
        self.surplus = (self.surplus + amount as i64).min(scale.max_surplus as i64);
    }

    fn get_level(&self, scale: &ServiceScale) -> u32 {
        let exponent = (self.amount / scale.first_level_amount).checked_ilog(scale.level_growth);
        exponent.map_or(0, |exponent| exponent + 1)
    }
}

/// The waiting jobs. A lower key is an older job.
pub struct FairQueue<K> {
    scale: &'static ServiceScale,
    /// Has each share that has a job, or that is ahead of `virtual_time`.
    shares: BTreeMap<Share, ShareQueue<K>>,
    /// That of the share which was served last, at the start of its turn.
    virtual_time: u64,
}

struct ShareQueue<K> {
    /// The share's service, divided by its weight.
    virtual_time: u64,
    by_age: BTreeMap<K, JobService>,
    by_level: BTreeSet<(u32, K)>,
}

impl<K: Copy + Ord> FairQueue<K> {
    pub fn new(scale: &'static ServiceScale) -> Self {
        Self { scale, shares: BTreeMap::new(), virtual_time: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.shares.values().all(|queue| queue.by_age.is_empty())
    }

    /// Does nothing if the job is waiting already.
    pub fn insert_job(&mut self, share: Share, key: K, service: JobService) {
        let (level, queue) = (service.get_level(self.scale), self.open_share(share));
        if queue.by_level.insert((level, key)) {
            queue.by_age.insert(key, service);
        }
    }

    pub fn remove_job(&mut self, share: Share, key: K) -> Option<JobService> {
        let queue = self.shares.get_mut(&share)?;
        let service = queue.by_age.remove(&key)?;
        queue.by_level.remove(&(service.get_level(self.scale), key));
        Some(service)
    }

    pub fn find_next_job(&self) -> Option<(Share, K)> {
        let busy_shares = self.shares.iter().filter(|(_, queue)| !queue.by_age.is_empty());
        let (&share, queue) = busy_shares.min_by_key(|(_, queue)| queue.virtual_time)?;
        let (&oldest, service) = queue.by_age.first_key_value()?;
        Some((share, if service.surplus < 0 { oldest } else { queue.by_level.first()?.1 }))
    }

    /// Records a turn of a job that is not in the queue.
    pub fn charge_job(&mut self, share: Share, key: K, service: &mut JobService, amount: u64) {
        let (scale, queue) = (self.scale, self.open_share(share));
        let (turn, start_time) = (amount.min(scale.max_turn), queue.virtual_time);
        queue.virtual_time += turn * (Share::MAX_WEIGHT / share.get_weight());
        if let Some(mut oldest) = queue.by_age.first_entry().filter(|oldest| *oldest.key() < key) {
            let long_amount = scale.long_amount.max(oldest.get().amount / 2);
            oldest.get_mut().surplus -= match service.amount < long_amount {
                true => turn as i64 / SHORT_PARTS_PER_OLDEST_PART,
                false => turn as i64 * OLDEST_PARTS_PER_LONG_PART,
            };
        }
        service.add_amount(amount, scale);
        self.virtual_time = self.virtual_time.max(start_time);
        self.shares.retain(|_, queue| !queue.by_age.is_empty() || queue.virtual_time > start_time);
    }

    /// An idle share saves no service for later.
    fn open_share(&mut self, share: Share) -> &mut ShareQueue<K> {
        let queue = self.shares.entry(share).or_insert_with(|| ShareQueue {
            virtual_time: 0,
            by_age: BTreeMap::new(),
            by_level: BTreeSet::new(),
        });
        if queue.by_age.is_empty() {
            queue.virtual_time = queue.virtual_time.max(self.virtual_time);
        }
        queue
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In milliseconds.
    const SCALE: ServiceScale = ServiceScale {
        first_level_amount: 4,
        level_growth: 4,
        long_amount: 320,
        max_surplus: 2000,
        max_turn: 8,
    };
    const TURN: u64 = 4;

    /// Each job has a share, an arrival time and a size, and they are in the order of arrival.
    /// Returns their latencies.
    fn serve_jobs(jobs: &[(Share, u64, u64)]) -> Vec<u64> {
        let (mut queue, mut latencies) = (FairQueue::new(&SCALE), vec![0; jobs.len()]);
        let (mut time, mut arrived_count) = (0, 0);
        while arrived_count < jobs.len() || !queue.is_empty() {
            while let Some(job) = jobs.get(arrived_count).filter(|job| job.1 <= time) {
                queue.insert_job(job.0, arrived_count, JobService::default());
                arrived_count += 1;
            }
            time += TURN;
            let Some((share, index)) = queue.find_next_job() else { continue };
            let mut service = queue.remove_job(share, index).unwrap();
            queue.charge_job(share, index, &mut service, TURN);
            match service.amount < jobs[index].2 {
                true => queue.insert_job(share, index, service),
                false => latencies[index] = time - jobs[index].1,
            }
        }
        latencies
    }

    /// Returns the latency of a job of 200 ms that arrives at the start of a saturating stream.
    fn measure_latency_beside_stream(share: Share) -> u64 {
        let stream = (0..1000).map(|index| (Share::new(SharePriority::Normal, 0), 8 * index, 16));
        serve_jobs(&Vec::from_iter([(share, 0, 200)].into_iter().chain(stream)))[0]
    }

    #[test]
    fn a_stream_of_short_jobs_leaves_each_share_its_weight_and_the_oldest_job_a_fifth() {
        use SharePriority::{High, Low, Normal};
        let shares = [(High, 1), (Normal, 1), (Normal, 0), (Low, 1)];
        for ((priority, role_index), expected) in shares.into_iter().zip([212, 400, 1000, 3400]) {
            let latency = measure_latency_beside_stream(Share::new(priority, role_index));
            assert!(latency.abs_diff(expected) <= expected / 20, "{priority:?}: {latency}");
        }
    }

    #[test]
    fn under_overload_long_jobs_finish_one_after_another_and_short_ones_pass_them() {
        let jobs =
            Vec::from_iter((0..300).map(|index| {
                (Share::SYSTEM, 200 * index, if index % 10 == 0 { 6000 } else { 20 })
            }));
        let latencies = serve_jobs(&jobs);
        let end_times =
            Vec::from_iter((0..4).map(|index| 2000 * index as u64 + latencies[10 * index]));
        assert!(end_times[0] < 20_000, "{end_times:?}");
        assert!(
            end_times.is_sorted_by(|earlier, later| *later < earlier + 20_000),
            "{end_times:?}"
        );
        assert!(jobs.iter().zip(latencies).all(|(job, latency)| job.2 > 20 || latency <= 60));
    }

    #[test]
    fn a_lone_medium_job_overtakes_a_long_one_entirely() {
        let latencies = serve_jobs(&[(Share::SYSTEM, 0, 20_000), (Share::SYSTEM, 6000, 1000)]);
        assert_eq!(latencies[1], 1000);
    }
}
