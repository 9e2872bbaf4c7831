//! Background writes. They change no answer, because every query reads earlier times.

use cutwise_types::NodeId;
use itertools::Itertools;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::calendar::{HISTORY_END, Time, format_time};
use super::layout::RandomStream;
use super::{Layout, Series};
use crate::bundle::Write;

const ROWS_PER_INSERT: usize = 30;
/// One `INSERT` in this many has meters that are new to its node.
const NEW_VALUE_PERIOD: usize = 10;
/// One district in this many is busy.
const BUSY_DISTRICT_PERIOD: usize = 16;
const BUSY_FACTOR: u32 = 10;

impl Layout {
    /// Returns `base_count` statements, or ten times as many for a node of a busy district.
    pub fn generate_writes(&self, node: NodeId, base_count: usize) -> Vec<Write> {
        let rng = &mut self.create_rng(RandomStream::Writes, node);
        let peak_factor =
            (self.get_district(node) % BUSY_DISTRICT_PERIOD == 1).then_some(BUSY_FACTOR);
        let meter_count = self.get_meter_count(node);
        let create_write = |index: usize| {
            let mut meter_ids = (index * ROWS_PER_INSERT..(index + 1) * ROWS_PER_INSERT)
                .map(|row| self.get_meter_id(node, row % meter_count))
                .collect_vec();
            if (index + node.index()).is_multiple_of(NEW_VALUE_PERIOD) {
                // Two meters were just installed, and one has moved here from a neighbour.
                let origin = *self.topology.get_neighbours(node).choose(rng).unwrap_or(&node);
                let first_new_index = meter_count * 3 / 2 + index / NEW_VALUE_PERIOD * 2;
                meter_ids[0] = self.get_meter_id(node, first_new_index);
                meter_ids[1] = self.get_meter_id(node, first_new_index + 1);
                meter_ids[2] =
                    self.get_meter_id(origin, rng.random_range(0..self.get_meter_count(origin)));
            }
            let sql = self.format_insert(&meter_ids, index);
            Write { node: self.topology.get_name(node).into(), sql, peak_factor }
        };
        (0..base_count * peak_factor.unwrap_or(1) as usize).map(create_write).collect()
    }

    fn format_insert(&self, meter_ids: &[i64], statement_index: usize) -> String {
        let read_at = format_time(HISTORY_END + statement_index as Time);
        let rows = meter_ids.iter().format_with(", ", |&meter_id, write| {
            let series = Series::new(self, meter_id, 0..self.interval_count);
            let reading = series.generate_reading(statement_index % self.interval_count);
            let energy_kwh = f64::from(reading.energy_wh.unwrap_or(0)) / 1000.0;
            let (voltage, quality) = (reading.get_voltage(), reading.quality);
            write(&format_args!("({meter_id}, '{read_at}', {energy_kwh}, {voltage}, {quality})"))
        });
        format!("INSERT INTO readings VALUES {rows}")
    }
}
