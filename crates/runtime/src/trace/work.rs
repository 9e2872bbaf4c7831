//! Divides the time of a computation into CPU time, disk time and waits.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{
    EventKind, Microseconds, Position, RECORDER, Recorder, WorkTimes, convert_to_microseconds,
    get_current_stage,
};
use crate::read_thread_cpu_time;

/// A read that takes less was served from memory, and is CPU time.
const MIN_DISK_READ_TIME: Duration = Duration::from_micros(50);

thread_local! {
    /// The totals of this thread, by [`ThreadWait`].
    static WAIT_TIMES: Cell<[Duration; 2]> = const { Cell::new([Duration::ZERO; 2]) };
}

#[derive(Clone, Copy)]
pub(crate) enum ThreadWait {
    Disk,
    Memory,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkKind {
    /// On the thread that serves the links.
    ShortComputation,
    Computation,
    FileOperation,
    /// The wait for a snapshot of the rank's fragments. It has no [`WorkTimes`].
    Pin,
}

#[derive(Clone, Copy, Debug)]
pub struct Work {
    pub kind: WorkKind,
    /// The number of the first event after the work was submitted.
    pub start_number: u32,
    pub start_time: Microseconds,
    /// The fields of [`WorkTimes`] but `core_wait`, which is the rest. They saturate at 71 minutes.
    times: [u32; 3],
}

impl Work {
    pub fn get_times(&self, end_time: Microseconds) -> WorkTimes {
        let [cpu, disk, memory_wait] = self.times.map(Microseconds::from);
        let core_wait = match self.kind {
            WorkKind::Pin => 0,
            _ => (end_time - self.start_time - cpu - disk - memory_wait).max(0),
        };
        WorkTimes { cpu, disk, core_wait, memory_wait }
    }
}

pub(crate) fn measure_thread_wait<T>(cause: ThreadWait, wait: impl FnOnce() -> T) -> T {
    let start_time = std::time::Instant::now();
    let output = wait();
    let duration = start_time.elapsed();
    if duration >= MIN_DISK_READ_TIME {
        let mut totals = WAIT_TIMES.get();
        totals[cause as usize] += duration;
        WAIT_TIMES.set(totals);
    }
    output
}

/// Runs `access`, which reads or writes a file inside a computation. Its time off the core is disk time if
/// the thread has blocked during the computation.
pub fn measure_disk_access<T>(access: impl FnOnce() -> T) -> T {
    measure_thread_wait(ThreadWait::Disk, access)
}

/// Returns how often this thread has blocked, and how many blocks it has read from a device.
#[cfg(target_os = "linux")]
fn read_blocking_counts() -> (i64, i64) {
    // SAFETY: `rusage` has only integers, and the call writes nothing but `usage`.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage
    };
    (usage.ru_nvcsw as _, (usage.ru_inblock + usage.ru_majflt) as _)
}

#[cfg(not(target_os = "linux"))]
fn read_blocking_counts() -> (i64, i64) {
    (0, 0)
}

/// Returns the output of `work`, and its CPU time, disk time and wait for memory.
fn measure_computation<T>(work: impl FnOnce() -> T) -> (T, [Duration; 3]) {
    let (start_time, start_cpu_time) = (Instant::now(), read_thread_cpu_time());
    let (start_waits, start_counts) = (WAIT_TIMES.get(), read_blocking_counts());
    let output = work();
    let cpu_time = read_thread_cpu_time().saturating_sub(start_cpu_time);
    let [read_time, memory_time] = [0, 1].map(|index| WAIT_TIMES.get()[index] - start_waits[index]);
    let off_core_time = start_time.elapsed().saturating_sub(cpu_time);
    let memory_time = memory_time.min(off_core_time);
    let disk_time = match off_core_time - memory_time {
        time if time < MIN_DISK_READ_TIME => Duration::ZERO,
        time => match read_blocking_counts() {
            // The kernel preempted the reads.
            (block_count, _) if block_count == start_counts.0 => Duration::ZERO,
            // Page faults outside the measured reads.
            (_, input_count) if input_count != start_counts.1 && read_time.is_zero() => time,
            _ => time.min(read_time),
        },
    };
    (output, [cpu_time, disk_time, memory_time])
}

/// Adds its work to the rank's log when it is dropped, so an aborted rank shows what it was doing.
pub(crate) struct WorkTimer {
    recorder: Arc<Recorder>,
    kind: WorkKind,
    stage: Option<u32>,
    start: Position,
    /// Set by the thread of a computation when that ends.
    measured_times: Option<Arc<Mutex<Option<[Duration; 3]>>>>,
}

impl WorkTimer {
    /// Returns `None` outside a rank.
    pub fn start(kind: WorkKind) -> Option<Self> {
        let recorder = RECORDER.try_with(Arc::clone).ok()?;
        let start =
            Position { number: recorder.lock_log().event_count, time: recorder.read_clock() };
        let measured_times = (kind == WorkKind::Computation).then(Arc::default);
        Some(Self { recorder, kind, stage: get_current_stage(), start, measured_times })
    }

    /// Returns a function that runs `work` and, for a [`WorkKind::Computation`], measures it.
    pub fn enclose_work<T, F: FnOnce() -> T>(
        timer: Option<&Self>,
        work: F,
    ) -> impl FnOnce() -> T + use<T, F> {
        let measured_times = timer.and_then(|timer| timer.measured_times.clone());
        move || {
            let Some(measured_times) = measured_times else { return work() };
            let (output, times) = measure_computation(work);
            *measured_times.lock() = Some(times);
            output
        }
    }
}

impl Drop for WorkTimer {
    fn drop(&mut self) {
        let end_time = self.recorder.read_clock();
        let duration = end_time - self.start.time;
        let measured_times = self.measured_times.as_ref().and_then(|times| *times.lock());
        let times = match (self.kind, measured_times) {
            (_, Some(times)) => times.map(convert_to_microseconds),
            (WorkKind::ShortComputation | WorkKind::Computation, None) => [duration, 0, 0],
            (WorkKind::FileOperation, None) => [0, duration, 0],
            (WorkKind::Pin, None) => [0; 3],
        };
        let work = Work {
            kind: self.kind,
            start_number: self.start.number,
            start_time: self.start.time,
            times: times.map(|time| time.try_into().unwrap_or(u32::MAX)),
        };
        let (times, mut log) = (work.get_times(end_time), self.recorder.lock_log());
        log.times.add(times);
        if let Some(stage) = self.stage {
            log.open_stage(stage).times.add(times);
        }
        log.add_event(end_time, self.stage, EventKind::Work(work));
    }
}

/// Records `pin` as the wait for the rank's snapshot.
pub async fn record_pin<F: Future>(pin: F) -> F::Output {
    let _timer = WorkTimer::start(WorkKind::Pin);
    pin.await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::run_compute;

    const WAIT_TIME: Duration = Duration::from_millis(20);

    async fn measure_work(work: impl FnOnce() + Send + 'static) -> WorkTimes {
        let recorder = Recorder::start();
        let computation = run_compute(|| {
            work();
            Ok(())
        });
        recorder.clone().record_future(computation).await.unwrap();
        recorder.lock_log().times
    }

    #[tokio::test]
    async fn computing_is_cpu_time_and_a_wait_is_not() {
        let expected = convert_to_microseconds(WAIT_TIME);
        let spin = || {
            let end_time = read_thread_cpu_time() + WAIT_TIME;
            while read_thread_cpu_time() < end_time {}
        };
        let times = measure_work(spin).await;
        assert!(times.cpu >= expected && times.disk == 0, "{times:?}");
        let sleep = || std::thread::sleep(WAIT_TIME);
        let times = measure_work(move || measure_thread_wait(ThreadWait::Memory, sleep)).await;
        assert!(times.memory_wait >= expected / 2 && times.cpu < expected / 2, "{times:?}");
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_read_that_blocks_is_disk_time() {
        let times = measure_work(|| measure_disk_access(|| std::thread::sleep(WAIT_TIME))).await;
        assert!(times.disk >= convert_to_microseconds(WAIT_TIME) / 2, "{times:?}");
    }
}
