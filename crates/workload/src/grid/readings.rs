//! Meter readings. Each is a hash of its meter and interval, so any order of generation gives the
//! same rows: files are written in time order, and the oracle reads meter by meter.

use std::ops::Range;

use super::Layout;
use super::calendar::{DAY, HISTORY_END, HOUR, Time};

/// The relative demand in each hour of the day, in sixteenths.
const DAILY_PROFILE: [u32; 24] =
    [9, 8, 7, 7, 8, 10, 16, 22, 20, 16, 15, 15, 16, 15, 14, 16, 20, 27, 30, 28, 24, 19, 14, 11];

#[derive(Clone, Copy)]
pub struct Reading {
    pub read_at: Time,
    pub energy_wh: Option<i32>,
    pub decivolts: i16,
    /// 0 is measured, 1 estimated, 2 suspect and 3 missing.
    pub quality: i16,
    /// The collector delivered this row twice.
    is_duplicated: bool,
}

impl Reading {
    pub fn get_voltage(&self) -> f64 {
        f64::from(self.decivolts) / 10.0
    }
}

/// The readings of one meter on one node.
#[derive(Clone)]
pub struct Series {
    pub meter_id: i64,
    pub intervals: Range<usize>,
    interval_seconds: Time,
    seed: u64,
    mean_energy_wh: u32,
}

impl Series {
    pub fn new(layout: &Layout, meter_id: i64, intervals: Range<usize>) -> Self {
        let seed = layout.hash_key(!meter_id);
        let industrial_factor = if seed.is_multiple_of(50) { 2 + (seed >> 8) % 30 } else { 1 };
        Self {
            meter_id,
            intervals,
            interval_seconds: HISTORY_END / layout.interval_count as Time,
            seed,
            mean_energy_wh: ((200 + (seed >> 32) % 1800) * industrial_factor) as u32,
        }
    }

    #[inline]
    pub fn generate_reading(&self, interval: usize) -> Reading {
        let bits = mix_bits(self.seed.wrapping_add(interval as u64));
        let get_field = |shift: u32, width: u32| (bits >> shift) as u32 & ((1 << width) - 1);
        let read_at = interval as Time * self.interval_seconds;
        let demand = self.mean_energy_wh * DAILY_PROFILE[(read_at % DAY / HOUR) as usize] / 16;
        let quality = match get_field(0, 10) {
            0..5 => 3,
            5..15 => 2,
            15..45 => 1,
            _ => 0,
        };
        let voltage_sag = if get_field(10, 10) == 0 { get_field(20, 8) } else { 0 };
        Reading {
            read_at,
            energy_wh: (quality != 3).then_some((demand * (128 + get_field(28, 8)) / 256) as i32),
            decivolts: (2237 + get_field(36, 6) + get_field(42, 6) - voltage_sag) as i16,
            quality,
            is_duplicated: get_field(48, 11) == 0,
        }
    }

    /// Calls `visit` for each row of `interval`: none, one, or two equal ones.
    #[inline]
    pub fn visit_rows(&self, interval: usize, mut visit: impl FnMut(Reading)) {
        if self.intervals.contains(&interval) {
            let reading = self.generate_reading(interval);
            visit(reading);
            if reading.is_duplicated {
                visit(reading);
            }
        }
    }
}

/// A stable hash of one word.
#[inline]
pub(super) fn mix_bits(value: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&value.to_le_bytes())
}
