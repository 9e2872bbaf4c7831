//! All tables of the grid, with hash indexes on their join columns.

use std::hash::Hash;

use foldhash::HashMap;
use itertools::Itertools;
use rayon::prelude::*;

use super::inference::Model;
use crate::grid::{
    ComponentChain, Fault, Feeder, Invoice, Layout, LineSection, Meter, Registration, SectionLink,
    Series, Substation, Tables, WorkOrder,
};

/// The rows of a table by a column that need not be unique. NULL matches nothing.
pub struct Index<'a, K, R>(HashMap<K, Vec<&'a R>>);

impl<'a, K: Hash + Eq, R> Index<'a, K, R> {
    pub fn new(rows: impl IntoIterator<Item = &'a R>, get_key: impl Fn(&R) -> Option<K>) -> Self {
        let mut index = HashMap::<K, Vec<&R>>::default();
        for (key, row) in rows.into_iter().filter_map(|row| Some((get_key(row)?, row))) {
            index.entry(key).or_default().push(row);
        }
        Self(index)
    }

    pub fn find_rows(&self, key: impl Into<Option<K>>) -> &[&'a R] {
        key.into().and_then(|key| self.0.get(&key)).map_or(&[], Vec::as_slice)
    }
}

pub struct Dataset<'a> {
    pub layout: &'a Layout,
    pub tables: &'a Tables,
    pub model: Model,
    pub series_by_meter: Index<'a, i64, Series>,
    pub meters_by_id: Index<'a, i64, Meter>,
    pub sections_by_id: Index<'a, i64, LineSection>,
    pub links_by_origin: Index<'a, i64, SectionLink>,
    pub faults_by_section: Index<'a, i64, Fault>,
    pub registry_by_meter: Index<'a, i64, Registration>,
    pub registry_by_customer: Index<'a, i64, Registration>,
    pub invoices_by_customer: Index<'a, i64, Invoice>,
    pub orders_by_section: Index<'a, i64, WorkOrder>,
}

impl<'a> Dataset<'a> {
    /// `tables` must hold the fragments of all nodes, in the order of their indexes.
    pub fn new(layout: &'a Layout, tables: &'a Tables) -> Self {
        assert!(tables.feeders.iter().zip(0..).all(|(row, index)| row.feeder_id == index));
        assert!(tables.substations.iter().zip(0..).all(|(row, index)| row.substation_id == index));
        assert!(tables.regions.iter().zip(0..).all(|(row, index)| row.region_id == index));
        let nodes = layout.list_nodes().into_par_iter();
        let chains = nodes.flat_map_iter(|node| ComponentChain::list_chains(layout, node));
        let chain_factors: Vec<_> = chains.map(|chain| chain.eliminate_components()).collect();
        Self {
            layout,
            tables,
            model: Model::new(&[tables.failure_model.as_slice(), &chain_factors].concat()),
            series_by_meter: Index::new(&tables.reading_series, |row| Some(row.meter_id)),
            meters_by_id: Index::new(&tables.meters, |row| Some(row.meter_id)),
            sections_by_id: Index::new(&tables.line_sections, |row| Some(row.section_id)),
            links_by_origin: Index::new(&tables.section_links, |row| Some(row.from_section)),
            faults_by_section: Index::new(&tables.faults, |row| Some(row.section_id)),
            registry_by_meter: Index::new(&tables.meter_registry, |row| Some(row.meter_id)),
            registry_by_customer: Index::new(&tables.meter_registry, |row| row.customer_id),
            invoices_by_customer: Index::new(&tables.invoices, |row| Some(row.customer_id)),
            orders_by_section: Index::new(&tables.work_orders, |row| Some(row.section_id)),
        }
    }

    /// Returns each `meter_id` of `readings` or `meters` once.
    pub fn list_meter_ids(&self) -> Vec<i64> {
        let meter_ids = self.tables.meters.iter().map(|meter| meter.meter_id);
        let series = self.tables.reading_series.iter();
        series.map(|series| series.meter_id).chain(meter_ids).unique().collect()
    }

    /// Joins `feeders` and `substations`.
    pub fn find_supply(&self, feeder_id: Option<i32>) -> Option<(&'a Feeder, &'a Substation)> {
        let feeder = self.tables.feeders.get(feeder_id? as usize)?;
        Some((feeder, self.get_substation(feeder.substation_id)))
    }

    pub fn get_substation(&self, substation_id: i32) -> &'a Substation {
        &self.tables.substations[substation_id as usize]
    }

    pub fn get_region_name(&self, substation: &Substation) -> &'static str {
        self.tables.regions[substation.region_id as usize].name
    }
}
