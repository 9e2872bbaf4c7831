//! A query that no plan can afford at full scale: a distinct count of some 50 million computed
//! keys without locality.

use rayon::prelude::*;

use super::{Instance, Literals, Shape};
use crate::grid::Series;
use crate::grid::calendar::DAY;
use crate::oracle::{Answer, Dataset, Evaluation, Window};

pub const SHAPE: Shape = Shape::new("distinct_checksums", 1.0, count_distinct_checksums);

const MODULUS: i64 = 4_000_000_007;

fn count_distinct_checksums<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let window = Window { start: 0, end: 2 * DAY };
    let multiplier = i64::from(literals.draw_integer(1_000_000_000..=2_000_000_000));
    let sql = format!(
        "SELECT COUNT(DISTINCT (meter_id * 7919 + CAST(energy_kwh * 1000 AS BIGINT) * {multiplier}) \
         % {MODULUS}) AS checksum_count FROM readings WHERE {}",
        window.format_predicate("read_at")
    );
    let list_checksums = move |series: &'a Series| {
        (series.intervals.clone().map(|interval| series.generate_reading(interval)))
            .take_while(move |reading| window.contains(reading.read_at))
            .filter_map(|reading| reading.energy_wh)
            .map(move |energy| {
                ((series.meter_id * 7919 + i64::from(energy) * multiplier) % MODULUS) as u32
            })
    };
    let evaluation = Evaluation::from_tables(move |_| {
        let mut checksums: Vec<_> =
            data.tables.reading_series.par_iter().flat_map_iter(list_checksums).collect();
        checksums.par_sort_unstable();
        checksums.dedup();
        let transfer = Some((data.layout.control_centres[0], checksums.len()));
        Answer { rows: vec![row![checksums.len()]], transfer }
    });
    (sql, evaluation)
}
