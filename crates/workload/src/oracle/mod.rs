//! The centralized oracle: every fragment in one process, evaluated by plain loops and hash maps.
//!
//! Each query shape supplies its own evaluation. Readings do not fit in memory, so they are
//! regenerated one meter at a time, and every query visits each meter in a single shared pass.

mod dataset;
mod groups;
mod history;
mod inference;

use cutwise_types::NodeId;
use rayon::prelude::*;

pub use dataset::{Dataset, Index};
pub use groups::{Aggregate, Groups, Key, format_decimal};
pub use history::{MeterHistory, Window};

use crate::bundle::Row;

pub struct Answer {
    pub rows: Vec<Row>,
    /// The home of a pinned table, and the number of items that a good plan moves between it and
    /// the query's other homes. `None` if the result rows are what crosses the tightest cut.
    pub transfer: Option<(NodeId, usize)>,
}

impl From<Vec<Row>> for Answer {
    fn from(rows: Vec<Row>) -> Self {
        Self { rows, transfer: None }
    }
}

type MeterVisitor<'a> = Box<dyn Fn(&MeterHistory<'a>, &mut Groups<'a>) + Send + Sync + 'a>;

/// How the oracle answers one query.
pub struct Evaluation<'a> {
    visit_meter: Option<MeterVisitor<'a>>,
    build_answer: Box<dyn Fn(Groups<'a>) -> Answer + Send + Sync + 'a>,
}

impl<'a> Evaluation<'a> {
    /// `build_answer` receives empty groups to fill.
    pub fn from_tables<A: Into<Answer>>(
        build_answer: impl Fn(Groups<'a>) -> A + Send + Sync + 'a,
    ) -> Self {
        Self {
            visit_meter: None,
            build_answer: Box::new(move |groups| build_answer(groups).into()),
        }
    }

    /// `visit_meter` is called once for each distinct `meter_id`, in any order.
    pub fn from_readings<A: Into<Answer>>(
        visit_meter: impl Fn(&MeterHistory<'a>, &mut Groups<'a>) + Send + Sync + 'a,
        build_answer: impl Fn(Groups<'a>) -> A + Send + Sync + 'a,
    ) -> Self {
        Self { visit_meter: Some(Box::new(visit_meter)), ..Self::from_tables(build_answer) }
    }
}

pub fn evaluate_all<'a>(dataset: &'a Dataset<'a>, evaluations: &[Evaluation<'a>]) -> Vec<Answer> {
    let create_groups = || Vec::from_iter(evaluations.iter().map(|_| Groups::default()));
    let visit_meters = |meter_ids: &[i64]| {
        let (mut all_groups, mut history) = (create_groups(), MeterHistory::default());
        for &meter_id in meter_ids {
            history.load_meter(dataset, meter_id);
            for (evaluation, groups) in evaluations.iter().zip(&mut all_groups) {
                if let Some(visit_meter) = &evaluation.visit_meter {
                    visit_meter(&history, groups);
                }
            }
        }
        all_groups
    };
    let merge_groups = |mut left: Vec<Groups<'a>>, right: Vec<Groups<'a>>| {
        left.iter_mut().zip(right).for_each(|(left, right)| left.merge(right));
        left
    };
    let all_groups = (dataset.list_meter_ids().par_chunks(4096))
        .map(visit_meters)
        .reduce(create_groups, merge_groups);
    let pairs = evaluations.par_iter().zip(all_groups);
    pairs.map(|(evaluation, groups)| (evaluation.build_answer)(groups)).collect()
}
