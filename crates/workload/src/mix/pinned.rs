//! Queries over the large tables whose homes are behind thin cuts.

use itertools::Itertools;

use super::load::{REGION_JOIN, SUBSTATION_JOIN};
use super::path::FaultFilter;
use super::{Instance, Literals, Shape};
use crate::grid::calendar::{HISTORY_DAY_COUNT, format_day};
use crate::grid::{Invoice, Registration, WORK_ORDER_DAY_COUNT};
use crate::oracle::{
    Aggregate, Answer, Dataset, Evaluation, Groups, MeterHistory, Window, format_decimal,
};

pub const SHAPES: &[Shape] = &[
    Shape::new("load_per_meter_model", 11.0, sum_load_per_model),
    Shape::new("debt_per_meter_model", 3.2, sum_debt_per_model),
    Shape::new("load_of_customer", 11.0, sum_load_of_customer),
    Shape::new("repair_cost_per_region", 3.5, sum_cost_per_region),
    Shape::new("billing_per_day", 6.0, sum_billing_per_day),
    Shape::new("orders_on_faulted_sections", 1.4, count_orders_on_faulted_sections),
    Shape::new("load_of_postcode", 11.0, sum_load_of_postcode),
    Shape::new("orders_of_debtors", 1.0, count_orders_of_debtors),
    Shape::new("debtor_with_costly_order", 2.0, detect_debtor_with_costly_order),
];

/// Sums energy by meter model over the registrations that `condition` and `accepts` both describe.
/// Only the result crosses a cut once the nodes hold their slices of the registry.
fn sum_registered_load<'a>(
    window: Window,
    condition: &str,
    accepts: impl Fn(&Registration) -> bool + Send + Sync + 'a,
) -> Instance<'a> {
    let sql = format!(
        "SELECT y.model, SUM(r.energy_kwh) AS total_kwh FROM readings r \
         JOIN meter_registry y ON y.meter_id = r.meter_id WHERE {}{condition} GROUP BY y.model",
        window.format_predicate("r.read_at")
    );
    let visit_meter = move |meter: &MeterHistory, groups: &mut Groups| {
        for registration in meter.registrations.iter().filter(|row| accepts(row)) {
            groups.add(registration.model, meter.sum_energy(window));
        }
    };
    (
        sql,
        Evaluation::from_readings(visit_meter, |groups| {
            groups.into_rows(|energy| energy.format_sum(3))
        }),
    )
}

fn sum_load_per_model<'a>(_: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    sum_registered_load(literals.draw_window(24..=720), "", |_| true)
}

fn sum_load_of_customer<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let customer_id = data.layout.draw_customer_id(&mut literals.rng);
    let condition = format!(" AND y.customer_id = {customer_id}");
    sum_registered_load(literals.draw_window(168..=720), &condition, move |row| {
        row.customer_id == Some(customer_id)
    })
}

fn sum_load_of_postcode<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let postcode = literals.draw_item(&data.tables.meter_registry).postcode;
    let condition = format!(" AND y.postcode = {postcode}");
    sum_registered_load(literals.draw_window(24..=336), &condition, move |row| {
        row.postcode == postcode
    })
}

fn sum_debt_per_model<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let (days, predicate) = literals.draw_days("i.billed_on", 14..=18, HISTORY_DAY_COUNT);
    let sql = format!(
        "SELECT y.model, SUM(i.amount) AS debt FROM invoices i \
         JOIN meter_registry y ON y.customer_id = i.customer_id \
         WHERE NOT i.is_paid AND {predicate} GROUP BY y.model"
    );
    let evaluation = Evaluation::from_tables(move |mut groups| {
        let invoices =
            data.tables.invoices.iter().filter(|row| !row.is_paid && days.contains(&row.billed_on));
        for invoice in invoices.clone() {
            for registration in data.registry_by_customer.find_rows(invoice.customer_id) {
                groups.add(registration.model, Aggregate::from_value(invoice.amount_cents));
            }
        }
        let key_count = invoices.unique_by(|row| row.customer_id).count();
        let rows = groups.into_rows(|debt| debt.format_sum(2));
        Answer { rows, transfer: Some((data.layout.billing_home, key_count)) }
    });
    (sql, evaluation)
}

fn sum_cost_per_region<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let (days, predicate) = literals.draw_days("w.opened_on", 7..=14, WORK_ORDER_DAY_COUNT);
    let sql = format!(
        "SELECT g.name AS region, SUM(w.cost) AS total_cost FROM work_orders w \
         JOIN line_sections l ON l.section_id = w.section_id \
         JOIN feeders f ON f.feeder_id = l.feeder_id {SUBSTATION_JOIN} {REGION_JOIN} \
         WHERE {predicate} GROUP BY g.name"
    );
    let evaluation = Evaluation::from_tables(move |mut groups| {
        let orders = data.tables.work_orders.iter().filter(|row| days.contains(&row.opened_on));
        for order in orders.clone() {
            let sections = data.sections_by_id.find_rows(order.section_id).iter();
            for (_, substation) in sections.filter_map(|row| data.find_supply(Some(row.feeder_id)))
            {
                groups
                    .add(data.get_region_name(substation), Aggregate::from_value(order.cost_cents));
            }
        }
        let key_count = orders.unique_by(|row| row.section_id).count();
        let rows = groups.into_rows(|cost| cost.format_sum(2));
        Answer { rows, transfer: Some((data.layout.maintenance_home, key_count)) }
    });
    (sql, evaluation)
}

fn sum_billing_per_day<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let (days, predicate) = literals.draw_days("billed_on", 7..=45, HISTORY_DAY_COUNT);
    let sql = format!(
        "SELECT billed_on, SUM(amount) AS billed FROM invoices WHERE {predicate} \
         GROUP BY billed_on ORDER BY billed_on"
    );
    let evaluation = Evaluation::from_tables(move |mut groups| {
        for invoice in data.tables.invoices.iter().filter(|row| days.contains(&row.billed_on)) {
            groups.add(invoice.billed_on, Aggregate::from_value(invoice.amount_cents));
        }
        groups
            .into_sorted()
            .map(|(day, amount)| row![format_day(day.get_integer() as i32), amount.format_sum(2)])
            .collect_vec()
    });
    (sql, evaluation)
}

fn count_orders_on_faulted_sections<'a>(
    data: &'a Dataset,
    literals: &mut Literals,
) -> Instance<'a> {
    let filter = FaultFilter::draw(literals, 72..=336);
    let (days, predicate) = literals.draw_days("w.opened_on", 90..=365, WORK_ORDER_DAY_COUNT);
    let sql = format!(
        "SELECT w.trade, COUNT(*) AS order_count FROM work_orders w \
         JOIN faults f ON f.section_id = w.section_id WHERE {predicate} AND {} GROUP BY w.trade",
        filter.format_predicate(&["f"])
    );
    let evaluation = Evaluation::from_tables(move |mut groups| {
        (filter.select_faults(data))
            .flat_map(|fault| data.orders_by_section.find_rows(fault.section_id))
            .filter(|order| days.contains(&order.opened_on))
            .for_each(|order| groups.add(order.trade, Aggregate::ROW));
        let key_count = filter.select_faults(data).unique_by(|fault| fault.section_id).count();
        let rows = groups.into_rows(|orders| orders.row_count);
        Answer { rows, transfer: Some((data.layout.maintenance_home, key_count)) }
    });
    (sql, evaluation)
}

/// A set intersection between two homes.
fn count_orders_of_debtors<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let (order_days, order_predicate) =
        literals.draw_days("w.opened_on", 90..=365, WORK_ORDER_DAY_COUNT);
    let (days, predicate) = literals.draw_days("i.billed_on", 14..=30, HISTORY_DAY_COUNT);
    let sql = format!(
        "SELECT COUNT(*) AS order_count FROM work_orders w WHERE {order_predicate} \
         AND w.customer_id IN (SELECT i.customer_id FROM invoices i \
         WHERE NOT i.is_paid AND {predicate})"
    );
    let evaluation = Evaluation::from_tables(move |_| {
        let debtors: foldhash::HashSet<_> = (data.tables.invoices.iter())
            .filter(|row| !row.is_paid && days.contains(&row.billed_on))
            .map(|row| Some(row.customer_id))
            .collect();
        let orders = (data.tables.work_orders.iter()).filter(|row| {
            order_days.contains(&row.opened_on) && debtors.contains(&row.customer_id)
        });
        Answer {
            rows: vec![row![orders.count()]],
            transfer: Some((data.layout.billing_home, debtors.len())),
        }
    });
    (sql, evaluation)
}

/// A Boolean star over three homes.
fn detect_debtor_with_costly_order<'a>(data: &'a Dataset, literals: &mut Literals) -> Instance<'a> {
    let postcode = literals.draw_item(&data.tables.meter_registry).postcode;
    let min_amount_cents = literals.draw_integer(35_000..=45_000);
    let min_cost_cents = literals.draw_integer(300_000..=380_000);
    let sql = format!(
        "SELECT EXISTS (SELECT 1 FROM meter_registry y \
         JOIN invoices i ON i.customer_id = y.customer_id \
         JOIN work_orders w ON w.customer_id = y.customer_id \
         WHERE y.postcode = {postcode} AND NOT i.is_paid AND i.amount > {} AND w.cost > {}) AS found",
        format_decimal(min_amount_cents.into(), 2),
        format_decimal(min_cost_cents.into(), 2)
    );
    let evaluation = Evaluation::from_tables(move |_| {
        let residents: foldhash::HashSet<_> = (data.tables.meter_registry.iter())
            .filter(|row| row.postcode == postcode)
            .filter_map(|row| row.customer_id)
            .collect();
        let is_large_debt = |row: &&Invoice| !row.is_paid && row.amount_cents > min_amount_cents;
        let is_found = (data.tables.work_orders.iter())
            .filter(|order| order.cost_cents > min_cost_cents)
            .filter_map(|order| order.customer_id.filter(|id| residents.contains(id)))
            .any(|id| data.invoices_by_customer.find_rows(id).iter().any(is_large_debt));
        Answer {
            rows: vec![row![is_found]],
            transfer: Some((data.layout.registry_home, residents.len())),
        }
    });
    (sql, evaluation)
}
