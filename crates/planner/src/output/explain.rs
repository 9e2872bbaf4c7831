//! The text of `EXPLAIN`: decompositions, their mapping to nodes, operators, trees and predictions.

use std::collections::BTreeMap;
use std::rc::Rc;

use cutwise_algebra::{ExchangeKind, Plan, Scan};
use cutwise_expression::{ColumnId, Expr};
use cutwise_topology::{Route, Tree};
use cutwise_types::{NodeSet, TableId};
use itertools::Itertools;

use crate::alternative::{PlanAlternative, compute_hash};
use crate::hypergraph::{AtomSet, Decomposition, Hypergraph, JoinTree};
use crate::joins::block::Block;
use crate::output::column_names::ColumnNames;
use crate::output::routing::{OperatorEstimate, RoutedExchange, RoutedPlan, find_bottleneck};
use crate::output::simplify::find_definition;
use crate::planner::Planner;
use crate::{ExplainedBag, Explanation, PlanningContext, Prediction};

/// The joins that the search chose for a block.
pub struct BlockTrace {
    pub description: Rc<BlockDescription>,
    pub joins: Rc<JoinTrace>,
}

pub enum JoinTrace {
    Atom(usize),
    /// The input that receives, the input that sends, and the nodes of the join.
    Join(Rc<JoinTrace>, Rc<JoinTrace>, Rc<NodeSet>),
}

pub struct BlockDescription {
    hypergraph: Hypergraph,
    /// The tables that each atom scans.
    atom_tables: Vec<Vec<TableId>>,
    /// An expression for each variable of `hypergraph`.
    variables: Vec<Expr>,
}

/// The decomposition that a block's joins evaluate.
pub struct MappedDecomposition {
    description: Rc<BlockDescription>,
    pub decomposition: Decomposition,
    /// For each atom, the nodes on which it first meets another.
    bag_nodes: BTreeMap<usize, Rc<NodeSet>>,
}

impl BlockDescription {
    pub fn new(block: &Block) -> Self {
        let list_tables =
            |plan: &Plan| plan.list_scans().iter().map(|scan| scan.table).unique().collect();
        let find_definition = |id| find_definition(&block.atoms[block.get_atom(id)].columns, id);
        let variables = block.variables.iter().map(|fields| fields[0].to_expr());
        let variables =
            variables.chain(block.iterate_dependent_keys().map(|key| key.right.clone()));
        Self {
            hypergraph: block.build_hypergraph(),
            atom_tables: block.atoms.iter().map(|atom| list_tables(atom.plan)).collect(),
            variables: variables
                .map(|variable| variable.substitute_columns(&find_definition))
                .collect(),
        }
    }
}

/// Collects one spanning tree edge for each join.
struct EdgeCollector<'a> {
    hypergraph: &'a Hypergraph,
    edges: Vec<(usize, usize)>,
    bag_nodes: BTreeMap<usize, Rc<NodeSet>>,
}

impl EdgeCollector<'_> {
    /// Returns the atoms of `trace`, its root first.
    fn collect_edges(&mut self, trace: &JoinTrace) -> Vec<usize> {
        let (parent, child, nodes) = match trace {
            JoinTrace::Atom(atom) => return vec![*atom],
            JoinTrace::Join(parent, child, nodes) => {
                (self.collect_edges(parent), self.collect_edges(child), nodes)
            }
        };
        let child_atoms: AtomSet = child.iter().copied().collect();
        self.edges.extend(self.hypergraph.find_heaviest_edge(parent.iter().copied(), child_atoms));
        let atoms = [parent, child].concat();
        for &atom in &atoms {
            self.bag_nodes.entry(atom).or_insert_with(|| nodes.clone());
        }
        atoms
    }
}

pub fn list_decompositions(alternative: &PlanAlternative) -> Vec<MappedDecomposition> {
    // A scalar or `EXISTS` subquery in the select list is a block without variables.
    let own = alternative.trace.iter().filter(|trace| !trace.description.variables.is_empty());
    let own = own.map(|trace| {
        let hypergraph = &trace.description.hypergraph;
        let mut collector =
            EdgeCollector { hypergraph, edges: Vec::new(), bag_nodes: BTreeMap::new() };
        let atoms = collector.collect_edges(&trace.joins);
        // A leaf that joins last is not an internal bag: the tree is rooted at its neighbour.
        let count_edges = |atom: usize| {
            collector.edges.iter().filter(|edge| edge.0 == atom || edge.1 == atom).count()
        };
        let last_edge =
            collector.edges.last().into_iter().flat_map(|&(parent, child)| [parent, child]);
        let root = last_edge.into_iter().find(|&atom| count_edges(atom) > 1).unwrap_or(atoms[0]);
        MappedDecomposition {
            description: trace.description.clone(),
            decomposition: hypergraph.decompose_along(JoinTree::from_edges(root, &collector.edges)),
            bag_nodes: collector.bag_nodes,
        }
    });
    // A recursive step occurs several times in one plan.
    let nested = alternative.inputs.iter().flat_map(|input| list_decompositions(input));
    own.chain(nested).unique_by(|mapped| mapped.description.variables.clone()).collect()
}

struct ExplainWriter<'a> {
    context: &'a PlanningContext<'a>,
    estimates: &'a BTreeMap<u64, OperatorEstimate>,
    column_names: &'a ColumnNames,
    lines: Vec<String>,
    bags: Vec<ExplainedBag>,
}

pub fn explain_plan(
    planner: &Planner,
    routed: &RoutedPlan,
    decompositions: &[MappedDecomposition],
    prediction: &Prediction,
    homes: &NodeSet,
) -> Explanation {
    let context = planner.context;
    let slowest = routed
        .exchanges
        .iter()
        .max_by(|left, right| left.busy_seconds.total_cmp(&right.busy_seconds));
    let bottleneck = slowest.map(|exchange| find_bottleneck(planner, exchange));
    // Every plan must pin every scanned fragment. Bytes depend on the plan, so they bound nothing.
    let latencies = context.graph.get_latencies(context.coordinator);
    let max_latency = homes.iter().map(|home| latencies[home.index()]).fold(0.0, f32::max);
    let bound_rounds = 2.0 * f64::from(max_latency) / planner.network.round_seconds;
    let mut writer = ExplainWriter {
        context,
        estimates: &routed.estimates,
        column_names: &routed.column_names,
        lines: Vec::new(),
        bags: Vec::new(),
    };
    writer.lines.push(format!(
        "Predicted rounds: {:.0} ({:.1} ms with CPU time), busiest link: {:.0} bytes",
        prediction.rounds,
        prediction.seconds * 1000.0,
        prediction.busiest_link_bytes
    ));
    if let Some((cut, bytes)) = &bottleneck {
        writer.lines.push(format!(
            "Bottleneck: {bytes:.0} bytes across the {}",
            cut.format_description(context.topology)
        ));
    }
    writer.lines.push(format!(
        "Lower bound: {bound_rounds:.1} rounds, the round trip to the farthest scanned node"
    ));
    if decompositions.is_empty() {
        writer.lines.push("Decomposition: width 1, internal bags: 0".to_owned());
        for scan in routed.plan.root.list_scans() {
            writer.write_bag(0, "", &writer.get_table_name(scan.table), &scan.homes);
        }
    }
    decompositions.iter().for_each(|mapped| writer.write_decomposition(mapped));
    writer.lines.push("Operators:".to_owned());
    writer.write_operator(&routed.plan.root, 1, &mut routed.exchanges.iter());
    writer.lines.push("Trees:".to_owned());
    routed
        .plan
        .routes
        .iter()
        .enumerate()
        .for_each(|(index, route)| writer.write_route(index, route));
    Explanation { lines: writer.lines, bottleneck, bound_rounds, bags: writer.bags }
}

impl ExplainWriter<'_> {
    fn get_table_name(&self, table: TableId) -> String {
        (self.context.get_schema)(table)
            .map_or_else(|| format!("t{}", table.0), |schema| schema.name.clone())
    }

    fn get_column_name(&self, id: ColumnId) -> String {
        self.column_names.insert_names(&id.to_string())
    }

    fn format_nodes(&self, nodes: &NodeSet) -> String {
        const MAX_LISTED_NODE_COUNT: usize = 4;
        match nodes.len() {
            count if count > MAX_LISTED_NODE_COUNT => format!("{count} nodes"),
            _ => nodes.iter().map(|node| self.context.topology.get_name(node)).join(", "),
        }
    }

    fn format_scan(&self, scan: &Scan) -> String {
        let mut columns = scan.columns.iter().map(|(_, field)| self.get_column_name(field.id));
        format!(
            "{} [{}] on {}",
            self.get_table_name(scan.table),
            columns.join(", "),
            self.format_nodes(&scan.homes)
        )
    }

    fn write_decomposition(&mut self, mapped: &MappedDecomposition) {
        let MappedDecomposition { description, decomposition, bag_nodes } = mapped;
        let (width, internal_bag_count) =
            (decomposition.get_width(), decomposition.tree.count_internal_bags());
        self.lines
            .push(format!("Decomposition: width {width}, internal bags: {internal_bag_count}"));
        for bag in &decomposition.bags {
            let format_variable = |&index: &usize| {
                description.variables[index].format_with_names(&|id| self.get_column_name(id))
            };
            let format_atom = |atom: usize| match &description.atom_tables[atom][..] {
                [] => "(derived)".to_owned(),
                [table] => self.get_table_name(*table),
                tables => format!(
                    "({})",
                    tables.iter().map(|&table| self.get_table_name(table)).join(", ")
                ),
            };
            let variables = bag.variables.iter().map(format_variable).join(", ");
            let atoms = bag.cover.iter().sorted_by_key(|&atom| atom != bag.atom);
            let tables = atoms.map(format_atom).join(", ");
            self.write_bag(bag.depth, &variables, &tables, &bag_nodes[&bag.atom]);
        }
    }

    fn write_bag(&mut self, depth: usize, variables: &str, tables: &str, nodes: &NodeSet) {
        let description =
            format!("Bag {{{variables}}} over {tables} on {}", self.format_nodes(nodes));
        self.lines.push(format!("{}{description}", "  ".repeat(depth + 1)));
        self.bags.push(ExplainedBag { description, depth, nodes: nodes.clone() });
    }

    fn write_operator<'a>(
        &mut self,
        plan: &Plan,
        depth: usize,
        exchanges: &mut impl Iterator<Item = &'a RoutedExchange>,
    ) {
        let mut text = match plan {
            Plan::Scan(scan) => format!("Scan {}", self.format_scan(scan)),
            Plan::At { nodes, .. } => format!("At {}", self.format_nodes(nodes)),
            Plan::Exchange(exchange) => {
                let kind = match &exchange.kind {
                    ExchangeKind::ToHolders { keys, target, sender_offset, .. } => format!(
                        "ToHolders{} [{}] of {}",
                        if sender_offset.is_some() { " others" } else { "" },
                        keys.iter().format(", "),
                        self.get_table_name(target.table)
                    ),
                    kind => kind.to_string(),
                };
                format!(
                    "{} from {}",
                    self.column_names.insert_names(&kind),
                    self.format_nodes(&exchange.senders)
                )
            }
            Plan::Lookup(lookup) => {
                format!(
                    "Lookup [{}] in {}",
                    self.column_names.insert_names(&lookup.keys.iter().join(", ")),
                    self.format_scan(&lookup.scan)
                )
            }
            other => self.column_names.insert_names(&other.describe_operator()),
        };
        let exchange =
            matches!(plan, Plan::Exchange(_) | Plan::Lookup(_)).then(|| exchanges.next()).flatten();
        if let Some(estimate) = self.estimates.get(&compute_hash(plan)) {
            let row_count = exchange.map_or(estimate.row_count, |exchange| exchange.row_count);
            text += &format!(" (estimated rows={row_count:.0}");
            text.extend(
                exchange.map(|exchange| format!(" bytes={:.0}", exchange.transfer.total_bytes)),
            );
            if estimate.cpu_seconds >= 0.001 {
                text += &format!(" cpu={:.0} ms", estimate.cpu_seconds * 1e3);
            }
            text += ")";
        }
        self.lines.push(format!("{}{text}", "  ".repeat(depth)));
        for child in plan.list_children() {
            self.write_operator(child, depth + 1, exchanges);
        }
    }

    fn write_route(&mut self, index: usize, route: &Route) {
        let total_weight: f64 = route.trees.iter().map(|(_, weight)| f64::from(*weight)).sum();
        for (tree, weight) in &route.trees {
            self.lines.push(format!(
                "  Route {index}: tree rooted at {}, {} nodes, depth {}, {:.0}% of the data",
                self.context.topology.get_name(tree.root),
                tree.list_members().len(),
                compute_depth(tree),
                100.0 * f64::from(*weight) / total_weight
            ));
        }
    }
}

fn compute_depth(tree: &Tree) -> usize {
    let count_ancestors =
        |node| std::iter::successors(tree.get_parent(node), |&node| tree.get_parent(node)).count();
    tree.list_members().iter().map(count_ancestors).max().unwrap_or(0)
}
