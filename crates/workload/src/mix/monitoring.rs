//! Everyday checks of the fragmented tables: filters, anti joins, outer joins and distinct counts.

use std::cmp::Reverse;

use itertools::Itertools;

use super::path::FaultFilter;
use super::{Instance, Literals, Shape};
use crate::grid::calendar::format_time;
use crate::oracle::{
    Aggregate, Dataset, Evaluation, Groups, Index, Key, MeterHistory, format_decimal,
};

pub const SHAPES: &[Shape] = &[
    Shape::new("voltage_sags_per_quality", 4.0, count_voltage_sags),
    Shape::new("faults_per_cause", 14.0, count_faults_per_cause),
    Shape::new("readings_of_meter", 4.0, list_readings_of_meter),
    Shape::new("suspect_meter_count", 3.0, count_suspect_meters),
    Shape::new("latest_faults", 8.0, list_latest_faults),
    Shape::new("silent_meters_per_tariff", 9.0, count_silent_meters),
    Shape::new("busiest_switches", 8.0, find_busiest_switches),
    Shape::new("unregistered_load", 8.0, sum_unregistered_load),
    Shape::new("fault_free_length", 7.0, sum_fault_free_length),
];

fn count_voltage_sags<'a>(_: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let (window, limit) = (literals.draw_window(6..=72), literals.draw_integer(2070..=2200) as i16);
    let sql = format!(
        "SELECT quality, COUNT(*) AS sag_count FROM readings WHERE voltage < {} AND {} \
         GROUP BY quality",
        format_decimal(limit.into(), 1),
        window.format_predicate("read_at")
    );
    let visit_meter = move |meter: &MeterHistory, groups: &mut Groups| {
        for reading in meter.get_readings(window).iter().filter(|reading| reading.decivolts < limit)
        {
            groups.add(i32::from(reading.quality), Aggregate::ROW);
        }
    };
    (sql, Evaluation::from_readings(visit_meter, |groups| groups.into_rows(|sags| sags.row_count)))
}

fn count_faults_per_cause<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let filter = FaultFilter::draw(literals, 24..=720);
    let sql = format!(
        "SELECT f.cause, COUNT(*) AS fault_count, SUM(f.repair_minutes) AS minutes FROM faults f \
         WHERE {} GROUP BY f.cause ORDER BY f.cause",
        filter.format_predicate(&["f"])
    );
    let evaluation = Evaluation::from_tables(move |mut groups| {
        for fault in filter.select_faults(data) {
            groups.add(fault.cause, Aggregate::from_value(fault.repair_minutes));
        }
        groups
            .into_sorted()
            .map(|(cause, minutes)| row![cause, minutes.row_count, minutes.get_sum()])
            .collect_vec()
    });
    (sql, evaluation)
}

fn list_readings_of_meter<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let window = literals.draw_window(24..=168);
    let meter_id = literals.draw_item(&data.tables.meters).meter_id;
    let sql = format!(
        "SELECT read_at, energy_kwh, voltage FROM readings WHERE meter_id = {meter_id} AND {} \
         ORDER BY read_at",
        window.format_predicate("read_at")
    );
    let evaluation = Evaluation::from_tables(move |_| {
        let mut meter = MeterHistory::default();
        meter.load_meter(data, meter_id);
        let rows = meter.get_readings(window).iter().map(|reading| {
            let energy_kwh = Aggregate::from_value(reading.energy_wh).format_sum(3);
            row![format_time(reading.read_at), energy_kwh, reading.get_voltage()]
        });
        rows.collect_vec()
    });
    (sql, evaluation)
}

fn count_suspect_meters<'a>(_: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let (window, min_quality) = (literals.draw_window(6..=72), literals.draw_integer(1..=3) as i16);
    let sql = format!(
        "SELECT COUNT(DISTINCT meter_id) AS meter_count FROM readings \
         WHERE quality >= {min_quality} AND {}",
        window.format_predicate("read_at")
    );
    let visit_meter = move |meter: &MeterHistory, groups: &mut Groups| {
        if meter.get_readings(window).iter().any(|reading| reading.quality >= min_quality) {
            groups.add(Key::Null, Aggregate::ROW);
        }
    };
    (
        sql,
        Evaluation::from_readings(visit_meter, |groups| {
            vec![row![groups.compute_total().row_count]]
        }),
    )
}

fn list_latest_faults<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let (filter, limit) = (FaultFilter::draw(literals, 24..=168), literals.draw_integer(20..=200));
    let sql = format!(
        "SELECT f.fault_id, f.occurred_at, f.severity, f.cause FROM faults f WHERE {} \
         ORDER BY f.occurred_at DESC, f.fault_id LIMIT {limit}",
        filter.format_predicate(&["f"])
    );
    let evaluation = Evaluation::from_tables(move |_| {
        (filter.select_faults(data))
            .k_smallest_by_key(limit as usize, |fault| (Reverse(fault.occurred_at), fault.fault_id))
            .map(|fault| {
                row![fault.fault_id, format_time(fault.occurred_at), fault.severity, fault.cause]
            })
            .collect_vec()
    });
    (sql, evaluation)
}

fn count_silent_meters<'a>(_: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let window = literals.draw_window(24..=96);
    let sql = format!(
        "SELECT m.tariff_code, COUNT(*) AS meter_count FROM meters m WHERE NOT EXISTS \
         (SELECT 1 FROM readings r WHERE r.meter_id = m.meter_id AND {}) GROUP BY m.tariff_code",
        window.format_predicate("r.read_at")
    );
    let visit_meter = move |meter: &MeterHistory, groups: &mut Groups| {
        if meter.get_readings(window).is_empty() {
            meter.meters.iter().for_each(|row| groups.add(row.tariff_code, Aggregate::ROW));
        }
    };
    (
        sql,
        Evaluation::from_readings(visit_meter, |groups| {
            groups.into_rows(|meters| meters.row_count)
        }),
    )
}

fn find_busiest_switches<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let (window, limit) = (literals.draw_window(168..=720), literals.draw_integer(10..=50));
    let sql = format!(
        "SELECT switch_name, COUNT(*) AS change_count FROM switch_states WHERE {} \
         GROUP BY switch_name ORDER BY change_count DESC, switch_name LIMIT {limit}",
        window.format_predicate("changed_at")
    );
    let evaluation = Evaluation::from_tables(move |mut groups| {
        for state in
            data.tables.switch_states.iter().filter(|state| window.contains(state.changed_at))
        {
            groups.add(state.switch_name.as_str(), Aggregate::ROW);
        }
        (groups.into_sorted())
            .k_smallest_by_key(limit as usize, |&(name, changes)| {
                (Reverse(changes.row_count), name)
            })
            .map(|(name, changes)| row![name, changes.row_count])
            .collect_vec()
    });
    (sql, evaluation)
}

fn sum_unregistered_load<'a>(_: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let window = literals.draw_window(24..=336);
    let sql = format!(
        "SELECT COUNT(*) AS reading_count, SUM(r.energy_kwh) AS total_kwh FROM readings r \
         WHERE {} AND NOT EXISTS (SELECT 1 FROM meters m WHERE m.meter_id = r.meter_id)",
        window.format_predicate("r.read_at")
    );
    let visit_meter = move |meter: &MeterHistory, groups: &mut Groups| {
        if meter.meters.is_empty() {
            groups.add(Key::Null, meter.sum_energy(window));
        }
    };
    let build_rows = |groups: Groups| {
        let energy = groups.compute_total();
        vec![row![energy.row_count, energy.format_sum(3)]]
    };
    (sql, Evaluation::from_readings(visit_meter, build_rows))
}

fn sum_fault_free_length<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let filter = FaultFilter::draw(literals, 168..=1440);
    let sql = format!(
        "SELECT COUNT(*) AS section_count, SUM(l.length_m) AS total_m FROM line_sections l \
         LEFT JOIN faults f ON f.section_id = l.section_id AND {} WHERE f.fault_id IS NULL",
        filter.format_predicate(&["f"])
    );
    let evaluation = Evaluation::from_tables(move |_| {
        let faults = Index::new(filter.select_faults(data), |fault| Some(fault.section_id));
        let mut length = Aggregate::default();
        (data.tables.line_sections.iter())
            .filter(|section| faults.find_rows(section.section_id).is_empty())
            .for_each(|section| length.merge(Aggregate::from_value(section.length_m)));
        vec![row![length.row_count, length.get_sum()]]
    });
    (sql, evaluation)
}
