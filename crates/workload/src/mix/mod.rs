//! The reference mix: query shapes, their shares, their literals and their clients.
//!
//! A shape is a function that draws literals and returns the SQL text together with the oracle's
//! evaluation of it. `crates/workload/README.md` lists the shapes.

/// Builds a result row from values of different types.
macro_rules! row {
    ($($value:expr),* $(,)?) => { vec![$(serde_json::json!($value)),*] };
}

mod literals;
mod load;
mod marginal;
mod monitoring;
mod path;
mod pinned;
mod unaffordable;

use cutwise_types::NodeId;
use foldhash::HashSet;
use rand::seq::SliceRandom;

use crate::bundle::Query;
use crate::grid::{Layout, Tables};
use crate::oracle::{Answer, Dataset, Evaluation, evaluate_all};
use literals::Literals;

/// The shapes of the first three queries of every bundle, with the question that each answers.
pub const EXAMPLE_SHAPES: [(&str, &str); 3] = [
    (path::SHAPES[0].name, "Does any feeder path have three linked faults?"),
    (load::SHAPES[0].name, "What is the total load of each region?"),
    (marginal::SHAPES[0].name, "How likely are a transformer and a feeder to fail in a storm?"),
];

/// Literals that repeat an earlier query are drawn again, at most this often.
const MAX_REDRAW_COUNT: usize = 20;

/// The SQL text of a query, and its evaluation.
type Instance<'a> = (String, Evaluation<'a>);
type Instantiate = for<'a> fn(&'a Dataset<'a>, &mut Literals) -> Instance<'a>;

struct Shape {
    name: &'static str,
    /// The encoded size of one result row, or of one item of [`Answer::transfer`].
    item_bytes: f64,
    instantiate: Instantiate,
}

impl Shape {
    const fn new(name: &'static str, item_bytes: f64, instantiate: Instantiate) -> Self {
        Self { name, item_bytes, instantiate }
    }
}

struct Class {
    name: &'static str,
    /// The class has this many of every 20 queries. Its shapes take turns.
    slot_count: usize,
    shapes: &'static [Shape],
}

const CLASSES: [Class; 5] = [
    Class { name: "path", slot_count: 3, shapes: path::SHAPES },
    Class { name: "load", slot_count: 6, shapes: load::SHAPES },
    Class { name: "marginal", slot_count: 3, shapes: marginal::SHAPES },
    Class { name: "monitoring", slot_count: 4, shapes: monitoring::SHAPES },
    Class { name: "pinned", slot_count: 4, shapes: pinned::SHAPES },
];
const UNAFFORDABLE_CLASS_NAME: &str = "unaffordable";

/// Returns `query_count` queries of the mix and one that may be refused, with their answers.
pub fn generate_queries(layout: &Layout, query_count: usize) -> Vec<Query> {
    if query_count == 0 {
        return Vec::new();
    }
    let tables = Tables::generate(layout, &layout.list_nodes());
    let dataset = Dataset::new(layout, &tables);
    let mut literals = Literals::new(layout);
    let mut schedule = schedule_shapes(query_count, &mut literals);
    schedule.push((UNAFFORDABLE_CLASS_NAME, &unaffordable::SHAPE, layout.control_centres[0]));

    let mut seen_texts = HashSet::default();
    let mut instantiate = |shape: &Shape| {
        let mut draws = (0..MAX_REDRAW_COUNT).map(|_| (shape.instantiate)(&dataset, &mut literals));
        let unseen = draws.find(|(sql, _)| seen_texts.insert(sql.clone()));
        unseen.unwrap_or_else(|| (shape.instantiate)(&dataset, &mut literals))
    };
    let (texts, evaluations): (Vec<_>, Vec<_>) =
        schedule.iter().map(|(_, shape, _)| instantiate(shape)).unzip();
    let answers = evaluate_all(&dataset, &evaluations);

    let create_query =
        |(index, (class, shape, node), sql, answer): (usize, Slot, String, Answer)| {
            let (cut_bytes, bound_rounds) = compute_bound(layout, shape, node, &sql, &answer);
            Query {
                limit_seconds: None,
                update: None,
                id: format!("q{index:04}").into(),
                class: class.into(),
                node: layout.topology.get_name(node).into(),
                ordered: sql.contains("ORDER BY"),
                sql,
                refusal_ok: class == UNAFFORDABLE_CLASS_NAME,
                shape: Some(shape.name.into()),
                cut_bytes: Some(cut_bytes as u64),
                bound_rounds: Some(bound_rounds),
                expected: Some(answer.rows),
            }
        };
    itertools::izip!(0.., schedule, texts, answers).map(create_query).collect()
}

/// The class name, the shape and the client's node of one query.
type Slot = (&'static str, &'static Shape, NodeId);

fn schedule_shapes(query_count: usize, literals: &mut Literals) -> Vec<Slot> {
    let mut class_indexes = Vec::from_iter(0..EXAMPLE_SHAPES.len());
    let mut block: Vec<_> = (CLASSES.iter().enumerate())
        .flat_map(|(index, class)| std::iter::repeat_n(index, class.slot_count))
        .collect();
    while class_indexes.len() < query_count {
        block.shuffle(&mut literals.rng);
        class_indexes.extend(&block);
    }
    let mut turn_counts = [0; CLASSES.len()];
    let create_slot = |class_index: usize| {
        let Class { name, shapes, .. } = CLASSES[class_index];
        let shape = &shapes[turn_counts[class_index] % shapes.len()];
        turn_counts[class_index] += 1;
        (name, shape, literals.draw_client())
    };
    class_indexes.into_iter().take(query_count).map(create_slot).collect()
}

/// Returns the bytes over the tightest cut, and the lower bound in rounds.
fn compute_bound(
    layout: &Layout,
    shape: &Shape,
    client: NodeId,
    sql: &str,
    answer: &Answer,
) -> (f64, f64) {
    let required_nodes = layout.list_required_nodes(sql);
    let (receiver, item_count) = answer.transfer.unwrap_or((client, answer.rows.len()));
    let cut_bytes = (item_count.max(1) as f64 * shape.item_bytes).ceil();
    let mut bound = layout.graph.compute_lower_bound(client, &required_nodes, 0.0);
    bound.cut_rounds =
        layout.graph.compute_lower_bound(receiver, &required_nodes, cut_bytes).cut_rounds;
    (cut_bytes, bound.get_rounds())
}
