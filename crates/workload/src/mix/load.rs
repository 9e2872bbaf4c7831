//! Join-aggregates over the readings of every node.

use super::{Instance, Literals, Shape};
use crate::grid::calendar::{DAY, HISTORY_END, HOUR, Time, format_day, format_time};
use crate::grid::{Feeder, Substation};
use crate::oracle::{
    Aggregate, Dataset, Evaluation, Groups, Key, MeterHistory, Window, format_decimal,
};

pub const SHAPES: &[Shape] = &[
    Shape::new("load_per_region", 12.0, sum_per_region),
    Shape::new("load_per_substation", 4.0, sum_per_substation),
    Shape::new("revenue_per_customer_class", 18.0, sum_revenue_per_class),
    Shape::new("load_per_feeder", 3.5, sum_per_feeder),
    Shape::new("hourly_load_of_region", 6.0, sum_per_hour),
    Shape::new("top_meters", 8.0, find_top_meters),
    Shape::new("overloaded_feeders", 4.0, find_overloaded_feeders),
    Shape::new("voltage_per_district", 12.0, average_voltage_per_district),
    Shape::new("daily_load_per_substation", 3.5, sum_per_day_and_substation),
    Shape::new("load_per_meter_of_district", 3.5, sum_per_meter),
];

const METER_JOIN: &str = "readings r JOIN meters m ON m.meter_id = r.meter_id";
const FEEDER_JOIN: &str = "JOIN feeders f ON f.feeder_id = m.feeder_id";
pub const SUBSTATION_JOIN: &str = "JOIN substations s ON s.substation_id = f.substation_id";
pub const REGION_JOIN: &str = "JOIN regions g ON g.region_id = s.region_id";

/// Evaluates `SUM(energy_kwh)` by a key of the meter's feeder or substation.
fn sum_energy_by<'a>(
    window: Window,
    get_key: impl Fn(&'a Feeder, &'a Substation) -> Key<'a> + Send + Sync + 'a,
) -> Evaluation<'a> {
    Evaluation::from_readings(
        move |meter, groups| {
            for (feeder, substation) in &meter.supplies {
                groups.add(get_key(feeder, substation), meter.sum_energy(window));
            }
        },
        |groups| groups.into_rows(|energy| energy.format_sum(3)),
    )
}

fn sum_per_region<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let window = literals.draw_window(24..=1440);
    let sql = format!(
        "SELECT g.name AS region, SUM(r.energy_kwh) AS total_kwh FROM {METER_JOIN} {FEEDER_JOIN} \
         {SUBSTATION_JOIN} {REGION_JOIN} WHERE {} GROUP BY g.name ORDER BY g.name",
        window.format_predicate("r.read_at")
    );
    (sql, sum_energy_by(window, |_, substation| data.get_region_name(substation).into()))
}

fn sum_per_substation<'a>(_: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let window = literals.draw_window(24..=720);
    let sql = format!(
        "SELECT s.name, SUM(r.energy_kwh) AS total_kwh FROM {METER_JOIN} {FEEDER_JOIN} \
         {SUBSTATION_JOIN} WHERE {} GROUP BY s.name",
        window.format_predicate("r.read_at")
    );
    (sql, sum_energy_by(window, |_, substation| substation.name.as_str().into()))
}

fn sum_per_feeder<'a>(_: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let window = literals.draw_window(24..=168);
    let sql = format!(
        "SELECT f.feeder_id, SUM(r.energy_kwh) AS total_kwh FROM {METER_JOIN} {FEEDER_JOIN} \
         WHERE {} GROUP BY f.feeder_id",
        window.format_predicate("r.read_at")
    );
    (sql, sum_energy_by(window, |feeder, _| feeder.feeder_id.into()))
}

fn sum_revenue_per_class<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let window = literals.draw_window(168..=720);
    let sql = format!(
        "SELECT t.customer_class, SUM(r.energy_kwh * t.price_per_kwh) AS revenue FROM {METER_JOIN} \
         JOIN tariffs t ON t.tariff_code = m.tariff_code WHERE {} GROUP BY t.customer_class",
        window.format_predicate("r.read_at")
    );
    let visit_meter = move |meter: &MeterHistory, groups: &mut Groups| {
        for code in meter.meters.iter().filter_map(|row| row.tariff_code) {
            for tariff in data.tables.tariffs.iter().filter(|tariff| tariff.tariff_code == code) {
                let energy = meter.sum_energy(window);
                let total = energy.total * i64::from(tariff.price);
                groups.add(tariff.customer_class, Aggregate { total, ..energy });
            }
        }
    };
    (
        sql,
        Evaluation::from_readings(visit_meter, |groups| {
            groups.into_rows(|revenue| revenue.format_sum(7))
        }),
    )
}

fn sum_per_hour<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let (window, region) = (literals.draw_window(24..=48), literals.draw_region_name());
    let sql = format!(
        "SELECT date_trunc('hour', r.read_at) AS hour_start, SUM(r.energy_kwh) AS total_kwh \
         FROM {METER_JOIN} {FEEDER_JOIN} {SUBSTATION_JOIN} {REGION_JOIN} \
         WHERE g.name = '{region}' AND {} GROUP BY 1 ORDER BY 1",
        window.format_predicate("r.read_at")
    );
    let visit_meter = move |meter: &MeterHistory, groups: &mut Groups| {
        for _ in meter
            .supplies
            .iter()
            .filter(|(_, substation)| data.get_region_name(substation) == region)
        {
            for reading in meter.get_readings(window) {
                groups.add(reading.read_at / HOUR * HOUR, Aggregate::from_value(reading.energy_wh));
            }
        }
    };
    let create_row = |(hour, energy): (Key, Aggregate)| {
        row![format_time(hour.get_integer() as Time), energy.format_sum(3)]
    };
    (
        sql,
        Evaluation::from_readings(visit_meter, move |groups| {
            Vec::from_iter(groups.into_sorted().map(create_row))
        }),
    )
}

fn find_top_meters<'a>(_: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let (window, limit) = (literals.draw_window(24..=336), literals.draw_integer(10..=50) as usize);
    let sql = format!(
        "SELECT meter_id, SUM(energy_kwh) AS total_kwh FROM readings \
         WHERE {} AND energy_kwh IS NOT NULL \
         GROUP BY meter_id ORDER BY total_kwh DESC, meter_id LIMIT {limit}",
        window.format_predicate("read_at")
    );
    let visit_meter = move |meter: &MeterHistory, groups: &mut Groups| {
        if let Some(total) = meter.sum_energy(window).get_sum() {
            groups.add(Key::Pair(-total, meter.meter_id), Aggregate::ROW);
            groups.prune_to_limit(limit);
        }
    };
    let build_rows = move |groups: Groups| {
        let pairs = groups.into_sorted().take(limit).map(|(key, _)| key.get_pair());
        Vec::from_iter(pairs.map(|(negated, meter_id)| row![meter_id, format_decimal(-negated, 3)]))
    };
    (sql, Evaluation::from_readings(visit_meter, build_rows))
}

fn find_overloaded_feeders<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let window = literals.draw_window(24..=168);
    let reading_count = i64::from(window.end - window.start) * data.layout.interval_count as i64
        / i64::from(HISTORY_END);
    let factor = reading_count * i64::from(literals.draw_integer(70..=95)) / 100;
    let sql = format!(
        "SELECT f.feeder_id, SUM(r.energy_kwh) AS total_kwh FROM {METER_JOIN} {FEEDER_JOIN} \
         WHERE {} GROUP BY f.feeder_id, f.capacity_kw \
         HAVING SUM(r.energy_kwh) > f.capacity_kw * {factor}",
        window.format_predicate("r.read_at")
    );
    let visit_meter = move |meter: &MeterHistory, groups: &mut Groups| {
        for (feeder, _) in &meter.supplies {
            groups.add(
                Key::Pair(feeder.feeder_id.into(), feeder.capacity_kw.into()),
                meter.sum_energy(window),
            );
        }
    };
    let create_row = move |(key, energy): (Key, Aggregate)| {
        let (feeder_id, capacity_kw) = key.get_pair();
        (energy.get_sum()? > capacity_kw * factor * 1000)
            .then(|| row![feeder_id, energy.format_sum(3)])
    };
    (
        sql,
        Evaluation::from_readings(visit_meter, move |groups| {
            Vec::from_iter(groups.into_sorted().filter_map(create_row))
        }),
    )
}

fn average_voltage_per_district<'a>(_: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let window = literals.draw_window(6..=48);
    let sql = format!(
        "SELECT s.district_id, AVG(r.voltage) AS mean_voltage FROM {METER_JOIN} {FEEDER_JOIN} \
         {SUBSTATION_JOIN} WHERE r.quality = 0 AND {} GROUP BY s.district_id",
        window.format_predicate("r.read_at")
    );
    let visit_meter = move |meter: &MeterHistory, groups: &mut Groups| {
        let mut decivolts = Aggregate::default();
        for reading in meter.get_readings(window).iter().filter(|reading| reading.quality == 0) {
            decivolts.merge(Aggregate::from_value(i32::from(reading.decivolts)));
        }
        for (_, substation) in &meter.supplies {
            groups.add(substation.district_id, decivolts);
        }
    };
    let compute_mean =
        |decivolts: Aggregate| decivolts.total as f64 / (10 * decivolts.value_count) as f64;
    (sql, Evaluation::from_readings(visit_meter, move |groups| groups.into_rows(compute_mean)))
}

fn sum_per_day_and_substation<'a>(_: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let window = literals.draw_window(168..=336);
    let sql = format!(
        "SELECT f.substation_id, CAST(r.read_at AS DATE) AS read_on, SUM(r.energy_kwh) AS total_kwh \
         FROM {METER_JOIN} {FEEDER_JOIN} WHERE {} GROUP BY 1, 2",
        window.format_predicate("r.read_at")
    );
    let visit_meter = move |meter: &MeterHistory, groups: &mut Groups| {
        for day in window.start / DAY..=window.end / DAY {
            let (start, end) = (window.start.max(day * DAY), window.end.min((day + 1) * DAY));
            for (feeder, _) in &meter.supplies {
                let key = Key::Pair(feeder.substation_id.into(), day.into());
                groups.add(key, meter.sum_energy(Window { start, end }));
            }
        }
    };
    let create_row = |(key, energy): (Key, Aggregate)| {
        let (substation_id, day) = key.get_pair();
        row![substation_id, format_day(day as i32), energy.format_sum(3)]
    };
    (
        sql,
        Evaluation::from_readings(visit_meter, move |groups| {
            Vec::from_iter(groups.into_sorted().map(create_row))
        }),
    )
}

fn sum_per_meter<'a>(_: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let (window, district) = (literals.draw_window(168..=720), literals.draw_district());
    let sql = format!(
        "SELECT m.meter_id, SUM(r.energy_kwh) AS total_kwh FROM {METER_JOIN} {FEEDER_JOIN} \
         {SUBSTATION_JOIN} WHERE s.district_id = {district} AND {} GROUP BY m.meter_id",
        window.format_predicate("r.read_at")
    );
    let visit_meter = move |meter: &MeterHistory, groups: &mut Groups| {
        for _ in meter.supplies.iter().filter(|(_, substation)| substation.district_id == district)
        {
            groups.add(meter.meter_id, meter.sum_energy(window));
        }
    };
    (
        sql,
        Evaluation::from_readings(visit_meter, |groups| {
            groups.into_rows(|energy| energy.format_sum(3))
        }),
    )
}
