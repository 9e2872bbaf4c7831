//! Places sorts and limits.

use std::rc::Rc;

use cutwise_algebra::{AggregateCall, Combine, Plan, SortKey, pass_fields};
use cutwise_expression::{ArrayFunction, Expr, Function};
use cutwise_types::{DataType, Result};

use crate::block::is_join_tree;
use crate::candidate::{Candidate, Planner};
use crate::measure::create_count_literal;

/// Each of the first `limit` distinct rows is repeated up to `limit` times, so it must be small.
const MAX_COUNTED_LIMIT: u64 = 1000;

impl Planner<'_> {
    /// An exchange does not keep row order, so the final sort runs on the coordinator.
    pub fn plan_sort(
        &self,
        input: &Plan,
        keys: &[SortKey],
        offset: u64,
        limit: Option<u64>,
    ) -> Result<Rc<Candidate>> {
        let rows = match limit {
            Some(limit) => self.plan_top_rows(input, keys, limit.saturating_add(offset))?,
            None => self.gather_cheapest(&self.distribute(input)?)?,
        };
        let sort = Plan::default().sort(keys.to_vec(), offset, limit);
        Ok(self.select_fields(&self.apply_operator(sort, &rows), input.get_fields()))
    }

    /// Returns rows of `input` on the coordinator, among them the first `limit` by `keys`. The result
    /// may have more columns.
    pub fn plan_top_rows(
        &self,
        input: &Plan,
        keys: &[SortKey],
        limit: u64,
    ) -> Result<Rc<Candidate>> {
        let mut inputs = if limit == 1 && is_join_tree(input, true) {
            self.plan_row_set(input)?
        } else {
            self.distribute(input)?
        };
        let is_slow = self.tries_all_strategies()
            || inputs[0].cost.transfer_seconds > 3.0 * inputs[0].cost.latency_seconds;
        if let Some(key) = keys.first().filter(|_| is_slow && self.options.threshold_top_k) {
            inputs.extend(self.plan_top_groups(input, key, limit)?);
        }
        if (2..=MAX_COUNTED_LIMIT).contains(&limit)
            && is_join_tree(input, false)
            && self.options.eager_aggregation
            && self.has_search_budget()
        {
            inputs.extend(self.distribute(&self.count_duplicate_rows(input, keys, limit))?);
        }
        let inputs: Vec<_> =
            inputs.iter().map(|input| self.keep_top_rows(input, keys, limit)).collect();
        let full_plan = self.gather_cheapest(&inputs)?;
        Ok(self.plan_probe(input, keys, limit, &full_plan)?.unwrap_or(full_plan))
    }

    /// Keeps the first `limit` rows on each node, and on each hop of the next exchange.
    fn keep_top_rows(&self, input: &Rc<Candidate>, keys: &[SortKey], limit: u64) -> Rc<Candidate> {
        if input.nodes == self.coordinator_nodes {
            return input.clone();
        }
        let top = self.derive_candidate(Plan::default().sort(keys.to_vec(), 0, Some(limit)), input);
        let combine = Combine::Top { keys: keys.to_vec(), limit };
        self.finish_candidate(Candidate { combine, ..top })
    }

    /// Counts identical rows, which needs no enumeration of the join `input`, and repeats the first.
    fn count_duplicate_rows(&self, input: &Plan, keys: &[SortKey], limit: u64) -> Plan {
        let fields = input.get_fields();
        let count = self.allocate_field(DataType::Numeric(None));
        let call =
            AggregateCall { data_type: count.data_type.clone(), ..AggregateCall::count_rows() };
        let bounds = vec![count.to_expr(), create_count_literal(limit as i64, &count.to_expr())];
        let copy_count = Expr::call(Function::Least, bounds, count.data_type);
        let copies = Expr::call(
            Function::Array(ArrayFunction::GenerateSeries),
            vec![Expr::bigint(1), copy_count.cast_to(DataType::BigInt), Expr::bigint(1)],
            DataType::Array(Box::new(DataType::BigInt)),
        );
        let group_by = self.append_representation_keys(pass_fields(fields.clone()), |_| true);
        let groups = input.clone().aggregate(group_by, vec![(count.id, call)]);
        Plan::Unnest {
            input: Box::new(groups.sort(keys.to_vec(), 0, Some(limit))),
            arrays: vec![(self.allocate_field(DataType::BigInt).id, copies)],
            ordinality: None,
        }
        .select_fields(fields)
    }
}
