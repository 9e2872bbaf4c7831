//! The tables with one home: small reference tables, and large ones behind thin cuts.

use cutwise_types::NodeId;
use rand::RngExt;

use super::calendar::{Day, HISTORY_DAY_COUNT};
use super::fragments::draw_skewed_index;
use super::layout::RandomStream;
use super::{Invoice, Layout, Region, Registration, Substation, Tables, Tariff, WorkOrder};

const POSTCODE_COUNT: i32 = 500;
/// Work orders cover this many days, up to the end of the history.
pub const WORK_ORDER_DAY_COUNT: Day = 730;

pub(super) const TARIFFS: [Tariff; 8] = [
    Tariff { tariff_code: "RES-FLAT", customer_class: "residential", price: 1425 },
    Tariff { tariff_code: "RES-TOU", customer_class: "residential", price: 1310 },
    Tariff { tariff_code: "RES-HEAT", customer_class: "residential", price: 1188 },
    Tariff { tariff_code: "FARM", customer_class: "agricultural", price: 1096 },
    Tariff { tariff_code: "COM-S", customer_class: "commercial", price: 1267 },
    Tariff { tariff_code: "COM-L", customer_class: "commercial", price: 1033 },
    Tariff { tariff_code: "IND", customer_class: "industrial", price: 812 },
    Tariff { tariff_code: "LIGHT", customer_class: "municipal", price: 954 },
];
const METER_MODELS: [&str; 10] =
    ["AX-100", "AX-200", "AX-210", "B3", "B3-R", "CM-1", "CM-3", "E350", "E360", "Q9"];
const TRADES: [&str; 6] =
    ["inspection", "vegetation", "overhead", "metering", "cable", "switchgear"];

pub(super) fn add_pinned_tables(layout: &Layout, node: NodeId, tables: &mut Tables) {
    if node == layout.head_office {
        let names = layout.get_region_names();
        tables.regions =
            (0..).zip(names).map(|(region_id, name)| Region { region_id, name }).collect();
        tables.substations = generate_substations(layout);
    }
    if node == layout.registry_home {
        tables.meter_registry = generate_registry(layout);
    }
    if node == layout.billing_home {
        tables.tariffs = TARIFFS.to_vec();
        tables.invoices = generate_invoices(layout);
    }
    if node == layout.maintenance_home {
        tables.work_orders = generate_work_orders(layout);
    }
}

fn generate_substations(layout: &Layout) -> Vec<Substation> {
    let create_row = |node: NodeId| Substation {
        substation_id: node.0.into(),
        name: layout.topology.get_name(node).into(),
        district_id: layout.get_district(node) as i32,
        region_id: layout.get_region(node) as i32,
    };
    layout.list_nodes().into_iter().map(create_row).collect()
}

/// One meter in a hundred is missing, and one in five hundred is registered twice.
fn generate_registry(layout: &Layout) -> Vec<Registration> {
    let rng = &mut layout.create_rng(RandomStream::Registry, layout.registry_home);
    let mut rows = Vec::with_capacity(layout.total_meter_count);
    for node in layout.list_nodes() {
        let first_postcode = i32::from(node.0) * POSTCODE_COUNT / layout.get_node_count() as i32;
        for index in 0..layout.get_meter_count(node) {
            for _ in 0..usize::from(rng.random_bool(0.99)) + usize::from(rng.random_bool(0.002)) {
                rows.push(Registration {
                    meter_id: layout.get_meter_id(node, index),
                    customer_id: rng.random_bool(0.98).then(|| layout.draw_customer_id(rng)),
                    model: METER_MODELS[draw_skewed_index(METER_MODELS.len(), rng)],
                    postcode: 10_000 + (first_postcode + rng.random_range(0..3)) % POSTCODE_COUNT,
                });
            }
        }
    }
    rows.sort_by_key(|row| row.meter_id);
    rows
}

fn generate_invoices(layout: &Layout) -> Vec<Invoice> {
    let rng = &mut layout.create_rng(RandomStream::Invoices, layout.billing_home);
    let count = layout.total_meter_count * 2;
    let create_row = |index: usize| Invoice {
        customer_id: layout.draw_customer_id(rng),
        billed_on: (index * HISTORY_DAY_COUNT as usize / count) as Day,
        amount_cents: 1000 + draw_skewed_index(50_000, rng) as i32,
        is_paid: rng.random_bool(0.9),
    };
    (0..count).map(create_row).collect()
}

fn generate_work_orders(layout: &Layout) -> Vec<WorkOrder> {
    let rng = &mut layout.create_rng(RandomStream::WorkOrders, layout.maintenance_home);
    let count = layout.total_meter_count * 7 / 4;
    let first_day = HISTORY_DAY_COUNT - WORK_ORDER_DAY_COUNT;
    let create_row = |index: usize| WorkOrder {
        section_id: layout.draw_section_id(layout.draw_node(rng), rng),
        customer_id: rng.random_bool(0.6).then(|| layout.draw_customer_id(rng)),
        opened_on: first_day + (index * WORK_ORDER_DAY_COUNT as usize / count) as Day,
        trade: TRADES[draw_skewed_index(TRADES.len(), rng)],
        cost_cents: 5000 + draw_skewed_index(400_000, rng) as i32,
    };
    (0..count).map(create_row).collect()
}
