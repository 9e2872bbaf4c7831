//! All readings of one meter, from every node, with the rows that join them.

use super::{Aggregate, Dataset};
use crate::grid::calendar::{Time, format_time};
use crate::grid::{Feeder, Meter, Reading, Registration, Substation};

/// The times from `start` up to, but not including, `end`.
#[derive(Clone, Copy)]
pub struct Window {
    pub start: Time,
    pub end: Time,
}

impl Window {
    pub fn contains(self, time: Time) -> bool {
        (self.start..self.end).contains(&time)
    }

    pub fn format_predicate(self, column: &str) -> String {
        let (start, end) = (format_time(self.start), format_time(self.end));
        format!("{column} >= TIMESTAMP '{start}' AND {column} < TIMESTAMP '{end}'")
    }
}

#[derive(Default)]
pub struct MeterHistory<'a> {
    pub meter_id: i64,
    pub meters: &'a [&'a Meter],
    pub registrations: &'a [&'a Registration],
    /// The join of `meters` with `feeders` and `substations`.
    pub supplies: Vec<(&'a Feeder, &'a Substation)>,
    /// Ascending by time.
    readings: Vec<Reading>,
    /// The times of `readings`, which are faster to search on their own.
    times: Vec<Time>,
    /// Entry `i` aggregates the energy of the first `i` readings.
    energy_prefixes: Vec<Aggregate>,
}

impl<'a> MeterHistory<'a> {
    pub fn load_meter(&mut self, dataset: &'a Dataset<'a>, meter_id: i64) {
        self.meter_id = meter_id;
        self.meters = dataset.meters_by_id.find_rows(meter_id);
        self.registrations = dataset.registry_by_meter.find_rows(meter_id);
        self.supplies =
            self.meters.iter().filter_map(|meter| dataset.find_supply(meter.feeder_id)).collect();
        self.readings.clear();
        for series in dataset.series_by_meter.find_rows(meter_id) {
            for interval in series.intervals.clone() {
                series.visit_rows(interval, |reading| self.readings.push(reading));
            }
        }
        self.readings.sort_by_key(|reading| reading.read_at);
        self.times.clear();
        self.times.extend(self.readings.iter().map(|reading| reading.read_at));
        let mut prefix = Aggregate::default();
        self.energy_prefixes.clear();
        self.energy_prefixes.push(prefix);
        self.energy_prefixes.extend(self.readings.iter().map(|reading| {
            prefix.merge(Aggregate::from_value(reading.energy_wh));
            prefix
        }));
    }

    pub fn get_readings(&self, window: Window) -> &[Reading] {
        &self.readings[self.count_before(window.start)..self.count_before(window.end)]
    }

    /// Aggregates the energy of the readings in `window`, in Wh.
    pub fn sum_energy(&self, window: Window) -> Aggregate {
        let before = self.energy_prefixes[self.count_before(window.start)];
        let through = self.energy_prefixes[self.count_before(window.end)];
        Aggregate {
            row_count: through.row_count - before.row_count,
            value_count: through.value_count - before.value_count,
            total: through.total - before.total,
        }
    }

    fn count_before(&self, end: Time) -> usize {
        self.times.partition_point(|&time| time < end)
    }
}
