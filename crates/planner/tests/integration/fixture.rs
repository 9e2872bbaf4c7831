//! A catalog, statistics and a mesh against which tests bind and plan SQL.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::{HolderStatistics, KeySource, Plan, ScanSize, Statistics, TableStatistics};
use cutwise_planner::{
    FilteredScan, MatchFactors, ObservedSize, PlannedQuery, PlannerOptions, PlanningContext,
    plan_query,
};
use cutwise_sql::{BindContext, CatalogRelation, Statement, bind, parse};
use cutwise_topology::{Graph, Topology, TopologyKind};
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState, TableId, TableSchema};

pub struct Fixture {
    pub topology: Topology,
    pub graph: Graph,
    pub coordinator: NodeId,
    /// Indexed by table id, as is `statistics`.
    pub schemas: Vec<Arc<TableSchema>>,
    pub statistics: Vec<Option<Arc<TableStatistics>>>,
    pub observed_sizes: BTreeMap<u32, ObservedSize>,
    pub measured_scans: Vec<(FilteredScan, ScanSize)>,
    pub match_factors: MatchFactors,
    /// If set, all holder indexes are built, and a neighbour has this share of the keys of each node.
    pub shared_key_share: Option<f64>,
    pub time_budget: Duration,
    pub needs_explanation: bool,
    /// The planner is cancelled once it has checked this many times.
    pub remaining_check_count: Cell<usize>,
}

impl Fixture {
    pub fn new(kind: TopologyKind, node_count: usize, seed: u64) -> Self {
        let topology = Topology::generate(kind, node_count, seed).unwrap();
        Self {
            graph: Graph::new(&topology),
            topology,
            coordinator: NodeId(0),
            schemas: Vec::new(),
            statistics: Vec::new(),
            observed_sizes: BTreeMap::new(),
            measured_scans: Vec::new(),
            match_factors: MatchFactors::default(),
            shared_key_share: None,
            time_budget: Duration::from_secs(60),
            needs_explanation: true,
            remaining_check_count: Cell::new(usize::MAX),
        }
    }

    /// `definition` is the text after `CREATE TABLE`.
    pub fn create_table(
        &mut self,
        definition: &str,
        pinned_nodes: Option<NodeSet>,
        statistics: Option<TableStatistics>,
    ) {
        let Statement::CreateTable { schema, .. } =
            self.bind_statement(&format!("CREATE TABLE {definition}"))
        else {
            panic!("{definition} defines no table");
        };
        self.schemas.push(Arc::new(TableSchema {
            id: TableId(self.schemas.len() as u32),
            pinned_nodes,
            ..schema
        }));
        self.statistics.push(statistics.map(Arc::new));
    }

    pub fn bind_query(&self, sql: &str) -> Plan {
        let Statement::Query(query) = self.bind_statement(sql) else { panic!("{sql} is no query") };
        query.plan
    }

    pub fn plan_query(&self, plan: &Plan, options: PlannerOptions) -> Result<PlannedQuery> {
        let context = PlanningContext {
            coordinator: self.coordinator,
            graph: &self.graph,
            topology: &self.topology,
            statistics: self,
            get_schema: &|table| self.schemas.get(table.0 as usize).cloned(),
            time_budget: self.time_budget,
            memory_bytes: 1536 << 20,
            seed: 1,
            match_factors: &self.match_factors,
            measured_scans: &self.measured_scans,
            observed_sizes: &self.observed_sizes,
            options,
            needs_explanation: self.needs_explanation,
            check_cancellation: &|| {
                let count = self.remaining_check_count.get().checked_sub(1);
                self.remaining_check_count
                    .set(count.ok_or_else(|| Error::new(SqlState::CANCELLED, "cancelled"))?);
                Ok(())
            },
        };
        let planned = plan_query(plan, &context)?;
        planned.refusal.clone().map_or(Ok(planned), Err)
    }

    fn bind_statement(&self, sql: &str) -> Statement {
        parse(sql)
            .and_then(|statements| bind(&statements[0], self, &[]))
            .unwrap_or_else(|error| panic!("{sql}: {error}"))
    }
}

impl Statistics for Fixture {
    fn get_table(&self, table: TableId) -> Option<Arc<TableStatistics>> {
        self.statistics[table.0 as usize].clone()
    }

    fn get_setup_share(&self) -> f64 {
        1.0 / 30.0
    }

    fn get_filled_share(&self, _: u64) -> f64 {
        0.0
    }

    fn get_holders(&self, source: &KeySource, _: &KeySource) -> Option<HolderStatistics> {
        let (share, [key]) = (self.shared_key_share?, &source.keys[..]) else { return None };
        let table = self.get_table(source.table)?;
        let column = &table.columns[key.as_column()?.0 as usize];
        (column.fragment_distinct_sum == column.distinct_count).then(|| HolderStatistics {
            key_count: column.distinct_count,
            transfer_count: (share * column.distinct_count as f64) as u64,
            pair_count: self.graph.get_edges().len() as u64,
            max_hop_count: 1,
            widespread_key_count: 0,
        })
    }
}

impl BindContext for Fixture {
    fn get_relation(&self, _: Option<&str>, name: &str) -> Result<Option<CatalogRelation>> {
        Ok(self
            .schemas
            .iter()
            .find(|schema| schema.name == name)
            .cloned()
            .map(CatalogRelation::Table))
    }

    fn get_nodes(&self) -> NodeSet {
        self.topology.list_nodes()
    }

    fn get_node_name(&self, node: NodeId) -> &str {
        self.topology.get_name(node)
    }

    fn get_current_node(&self) -> NodeId {
        self.coordinator
    }

    fn get_current_user(&self) -> &str {
        "operator"
    }

    fn is_local_scope(&self) -> bool {
        false
    }

    fn get_transaction_time(&self) -> i64 {
        0
    }
}
