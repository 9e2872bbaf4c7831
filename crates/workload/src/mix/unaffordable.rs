//! A query that no plan can afford at full scale: a distinct count of about a billion computed keys
//! without locality. Even a shuffle over all links would take minutes.

use std::sync::atomic::{AtomicU64, Ordering};

use rayon::prelude::*;

use super::{Instance, Literals, Shape};
use crate::grid::calendar::HISTORY_END;
use crate::oracle::{Dataset, Evaluation, Window};

pub const SHAPE: Shape = Shape::new("distinct_checksums", 4.0, count_distinct_checksums);

fn count_distinct_checksums<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let multiplier = i64::from(literals.draw_integer(1_000_000_000..=2_000_000_000));
    let modulus = (data.layout.total_meter_count * data.layout.interval_count) as i64 * 4 + 1;
    let sql = format!(
        "SELECT COUNT(DISTINCT (meter_id * 7919 + CAST(energy_kwh * 1000 AS BIGINT) * {multiplier}) \
         % {modulus}) AS checksum_count FROM readings WHERE {}",
        Window { start: 0, end: HISTORY_END }.format_predicate("read_at")
    );
    let evaluation = Evaluation::from_tables(move |_| {
        let bitmap: Vec<_> = (0..=modulus / 64).map(|_| AtomicU64::new(0)).collect();
        data.tables.reading_series.par_iter().for_each(|series| {
            let readings = series.intervals.clone().map(|index| series.generate_reading(index));
            // Plain loads overlap their cache misses, which atomic updates cannot.
            let unset_bits: Vec<_> = (readings.filter_map(|reading| reading.energy_wh))
                .map(|energy| (series.meter_id * 7919 + i64::from(energy) * multiplier) % modulus)
                .map(|checksum| (&bitmap[checksum as usize / 64], 1 << (checksum % 64)))
                .filter(|(word, mask)| word.load(Ordering::Relaxed) & mask == 0)
                .collect();
            for (word, mask) in unset_bits {
                word.fetch_or(mask, Ordering::Relaxed);
            }
        });
        let counts = bitmap.into_iter().map(|word| u64::from(word.into_inner().count_ones()));
        vec![row![counts.sum::<u64>()]]
    });
    (sql, evaluation)
}
