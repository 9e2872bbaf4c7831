//! Runs a scenario on both databases and classifies each pair of results.

use std::collections::BTreeMap;

use cutwise_types::{Error, Result, SqlState};

use crate::generator::{QuerySource, Step};
use crate::repetitions::Repetitions;
use crate::{Answer, Cluster, Database, Postgres, Scenario};

const STRATEGIES: [&str; 8] =
    ["Reduce", "Broadcast", "ToHolders", "ToOwner", "ToNode", "Shuffle", "Lookup", "Recursive"];
/// A step with a forced operator fails if none of this many perturbation seeds gives it.
const MAX_FORCING_SEED_COUNT: u64 = 400;
const PLAN_SAMPLING_INTERVAL: usize = 10;

#[derive(Debug, Default)]
pub struct Tally {
    pub query_count: usize,
    /// Those among them that repeat an earlier one concurrently or on its snapshot.
    pub repeated_count: usize,
    /// Equal answers that have at least one row.
    pub nonempty_count: usize,
    pub write_count: usize,
    pub wrong_count: usize,
    /// The statements that PostgreSQL rejected, by SQLSTATE. They are not compared.
    pub rejections: BTreeMap<String, usize>,
    /// The statements that only the cluster failed, by SQLSTATE.
    pub refusals: BTreeMap<String, usize>,
    /// How many of the sampled plans have each operator in `STRATEGIES`.
    pub strategies: BTreeMap<String, usize>,
    pub sampled_plan_count: usize,
}

impl Tally {
    pub fn merge(&mut self, other: Self) {
        self.query_count += other.query_count;
        self.repeated_count += other.repeated_count;
        self.nonempty_count += other.nonempty_count;
        self.write_count += other.write_count;
        self.wrong_count += other.wrong_count;
        self.sampled_plan_count += other.sampled_plan_count;
        for (counts, added) in [
            (&mut self.rejections, other.rejections),
            (&mut self.refusals, other.refusals),
            (&mut self.strategies, other.strategies),
        ] {
            added.into_iter().for_each(|(state, count)| *counts.entry(state).or_default() += count);
        }
    }

    fn record_plan(&mut self, explanation: &Answer) {
        self.sampled_plan_count += 1;
        for strategy in STRATEGIES {
            let mut lines = explanation.rows.iter().flatten().flatten();
            let is_used = lines.any(|line| line.trim_start().starts_with(strategy));
            *self.strategies.entry(strategy.into()).or_default() += usize::from(is_used);
        }
    }

    /// Whether no answer is wrong, no error is internal, and under 1% of queries are refused.
    pub fn is_acceptable(&self) -> bool {
        self.wrong_count == 0
            && !self.refusals.keys().any(|state| state.starts_with("XX"))
            && 100 * self.refusals.values().sum::<usize>() < self.query_count
    }
}

#[derive(Clone, Debug)]
pub struct Difference {
    pub step_index: usize,
    pub expected: Answer,
    pub actual: Result<Answer>,
}

impl Difference {
    /// Returns `None` for a wrong answer.
    pub fn get_error_state(&self) -> Option<SqlState> {
        self.actual.as_ref().err().map(|error| error.state)
    }
}

/// Stops at the first write that differs, because the databases have diverged.
pub fn run_scenario(scenario: &Scenario, oracle: &mut Postgres) -> (Tally, Vec<Difference>) {
    let (mut tally, mut differences) = (Tally::default(), Vec::new());
    let mut cluster = Cluster::start(scenario.shape);
    let mut repetitions = Repetitions::default();
    oracle.drop_tables();
    for (step_index, step) in scenario.steps.iter().enumerate() {
        if step.query.is_none()
            && let Err(error) = repetitions.repeat_queries(&mut cluster)
        {
            tally.wrong_count += 1;
            differences.push(Difference {
                step_index,
                expected: Answer::default(),
                actual: Err(error),
            });
            break;
        }
        let expected = match run_step(oracle, step) {
            Ok(answer) => answer,
            Err(error) => {
                *tally.rejections.entry(error.state.as_str().into()).or_default() += 1;
                continue;
            }
        };
        let actual =
            force_operator(&mut cluster, step).and_then(|step| run_step(&mut cluster, &step));
        if step.query.is_some()
            && step_index.is_multiple_of(PLAN_SAMPLING_INTERVAL)
            && let Ok(explanation) =
                cluster.run_statement(step.node, &format!("EXPLAIN {}", step.sql))
        {
            tally.record_plan(&explanation);
        }
        *(if step.query.is_some() { &mut tally.query_count } else { &mut tally.write_count }) += 1;
        match &actual {
            Ok(answer)
                if *answer == expected
                    || sort_separately(oracle, step).as_ref() == Some(answer) =>
            {
                tally.nonempty_count += usize::from(!answer.rows.is_empty());
                if scenario.repeats_queries && step.query.is_some() {
                    repetitions.record_query(step, answer.clone());
                }
                continue;
            }
            Ok(_) => tally.wrong_count += 1,
            Err(error) => *tally.refusals.entry(error.state.as_str().into()).or_default() += 1,
        }
        differences.push(Difference { step_index, expected, actual });
        if step.query.is_none() {
            break;
        }
    }
    tally.repeated_count = repetitions.query_count;
    tally.query_count += repetitions.query_count;
    (tally, differences)
}

/// Returns `step` with settings under which its plan has its forced operator, if it has one.
fn force_operator(cluster: &mut Cluster, step: &Step) -> Result<Step> {
    let Some(query @ QuerySource { forced_operator: Some(operator), .. }) = &step.query else {
        return Ok(step.clone());
    };
    for seed in query.seed..query.seed + MAX_FORCING_SEED_COUNT {
        let mut query = query.clone();
        query.settings += &format!("; SET cutwise.perturbation_seed = {seed}");
        cluster.run_statement(step.node, &query.settings)?;
        let plan = cluster.run_statement(step.node, &format!("EXPLAIN {}", step.sql))?;
        if plan
            .rows
            .iter()
            .flatten()
            .flatten()
            .any(|line| operator.split('*').all(|part| line.contains(part)))
        {
            return Ok(Step { query: Some(query), ..step.clone() });
        }
    }
    Err(Error::internal(format!("no plan of {} has \"{operator}\"", step.sql)))
}

/// Returns the oracle's answer to a query with grouping sets, with its `ORDER BY` in an outer query.
/// PostgreSQL omits a sort key that a join equates with an earlier one, although a set can make it NULL.
fn sort_separately(oracle: &mut Postgres, step: &Step) -> Option<Answer> {
    let has_sets = ["GROUPING SETS", "ROLLUP", "CUBE"].iter().any(|word| step.sql.contains(word));
    // The last `ORDER BY` of an unordered query is a subquery's, and moving it would change the query.
    let is_ordered = step.query.as_ref().is_some_and(|query| query.is_ordered);
    let is_outermost = |(_, order): &(&str, &str)| !order.contains(')');
    let (query, order) = step
        .sql
        .rsplit_once(" ORDER BY ")
        .filter(is_outermost)
        .filter(|_| has_sets && is_ordered)?;
    let sql = format!("SELECT * FROM ({query} OFFSET 0) AS unordered ORDER BY {order}");
    run_step(oracle, &Step { sql, ..step.clone() }).ok()
}

fn run_step(database: &mut impl Database, step: &Step) -> Result<Answer> {
    if let Some(query) = &step.query {
        database.run_statement(step.node, &query.settings)?;
    }
    let answer = database.run_statement(step.node, &step.sql);
    // The oracle has one session for all nodes, so no zone may outlast the step.
    database.run_statement(step.node, "RESET TIME ZONE")?;
    Ok(normalize_answer(answer?, step))
}

/// Removes what SQL leaves undefined: the order of unordered rows, and which of the equal values
/// `0` and `-0` represents a group.
pub(crate) fn normalize_answer(mut answer: Answer, step: &Step) -> Answer {
    for value in answer.rows.iter_mut().flatten().flatten().filter(|value| *value == "-0") {
        value.remove(0);
    }
    if step.query.as_ref().is_some_and(|query| query.is_ordered) {
        let ties = answer.rows.chunk_by_mut(|left, right| trim_scales(left).eq(trim_scales(right)));
        ties.for_each(<[_]>::sort);
    } else {
        answer.rows.sort();
    }
    answer
}

/// `1.50` and `1.5000` tie in an `ORDER BY`.
fn trim_scales(row: &[Option<String>]) -> impl Iterator<Item = Option<&str>> {
    row.iter().map(|value| {
        value
            .as_deref()
            .map(|text| if text.contains('.') { text.trim_end_matches('0') } else { text })
    })
}
