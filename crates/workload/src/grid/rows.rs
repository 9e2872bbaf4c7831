//! The rows of each table. A decimal is an integer in the unit that its field names.

use cutwise_types::NodeId;

use super::calendar::{Day, Time};
use super::{Layout, Series, failure_model, fragments, pinned};

pub struct Region {
    pub region_id: i32,
    pub name: &'static str,
}

pub struct Substation {
    pub substation_id: i32,
    pub name: String,
    pub district_id: i32,
    pub region_id: i32,
}

#[derive(Clone, Copy)]
pub struct Tariff {
    pub tariff_code: &'static str,
    pub customer_class: &'static str,
    /// In units of 0.0001 per kWh.
    pub price: i32,
}

pub struct Feeder {
    pub feeder_id: i32,
    pub substation_id: i32,
    pub capacity_kw: i32,
}

pub struct Meter {
    pub meter_id: i64,
    pub feeder_id: Option<i32>,
    pub tariff_code: Option<&'static str>,
}

pub struct LineSection {
    pub section_id: i64,
    pub feeder_id: i32,
    pub length_m: i32,
}

/// Power flows from `from_section` to `to_section`.
pub struct SectionLink {
    pub from_section: i64,
    pub to_section: i64,
}

#[derive(Clone)]
pub struct Fault {
    pub fault_id: i64,
    pub section_id: i64,
    pub substation_id: i32,
    pub occurred_at: Time,
    pub severity: i16,
    pub cause: Option<&'static str>,
    pub repair_minutes: Option<i32>,
}

pub struct SwitchState {
    pub switch_name: String,
    pub section_id: i64,
    pub changed_at: Time,
    pub is_closed: bool,
}

/// A variable of the failure model.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Variable {
    pub name: String,
    pub state_count: usize,
}

impl Variable {
    pub(super) fn for_feeder(feeder_id: i32) -> Self {
        Self { name: format!("feeder_{feeder_id}"), state_count: 2 }
    }
}

/// A dense table in which the last variable varies fastest. Each nonzero weight is one row.
#[derive(Clone)]
pub struct Factor {
    pub variables: Vec<Variable>,
    pub weights: Vec<f64>,
}

pub struct Registration {
    pub meter_id: i64,
    pub customer_id: Option<i64>,
    pub model: &'static str,
    pub postcode: i32,
}

pub struct Invoice {
    pub customer_id: i64,
    pub billed_on: Day,
    pub amount_cents: i32,
    pub is_paid: bool,
}

pub struct WorkOrder {
    pub section_id: i64,
    pub customer_id: Option<i64>,
    pub opened_on: Day,
    pub trade: &'static str,
    pub cost_cents: i32,
}

/// The rows of some nodes' fragments.
#[derive(Default)]
pub struct Tables {
    pub regions: Vec<Region>,
    pub substations: Vec<Substation>,
    pub tariffs: Vec<Tariff>,
    pub feeders: Vec<Feeder>,
    pub meters: Vec<Meter>,
    /// `readings` is too large to hold, so this describes its rows.
    pub reading_series: Vec<Series>,
    pub line_sections: Vec<LineSection>,
    pub section_links: Vec<SectionLink>,
    pub faults: Vec<Fault>,
    pub switch_states: Vec<SwitchState>,
    pub failure_model: Vec<Factor>,
    pub meter_registry: Vec<Registration>,
    pub invoices: Vec<Invoice>,
    pub work_orders: Vec<WorkOrder>,
}

impl Tables {
    pub fn generate(layout: &Layout, nodes: &[NodeId]) -> Self {
        let mut tables = Self::default();
        for &node in nodes {
            fragments::add_fragments(layout, node, &mut tables);
            pinned::add_pinned_tables(layout, node, &mut tables);
            tables.failure_model.extend(failure_model::generate_factors(layout, node));
        }
        tables
    }
}
