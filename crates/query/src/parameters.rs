//! Separates a plan from the literals that its distribution is valid for any value of.
//!
//! A *parameter* is a literal that is compared with a stored column. The planner moves and copies such a
//! comparison, and only its estimates read the value. If the logical or the distributed plan has the
//! literal anywhere else, or the latter lacks one of its comparisons, it is valid only for that value.

use std::collections::{BTreeMap, HashSet};

use cutwise_algebra::{Plan, ScanColumn};
use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_runtime::encode_message;
use cutwise_types::calendar::Infinity;
use cutwise_types::{TableId, Value};

/// Further literals stay in the template, so that the search for a parameter is short.
const MAX_PARAMETER_COUNT: usize = 64;

/// The column, the function and the index of the parameter.
type Comparison = ((TableId, ScanColumn), Function, usize);

/// A logical plan with a placeholder for each parameter.
pub(crate) struct LogicalTemplate {
    pub plan: Plan,
    /// Distinct, because the planner may rely on the equality of two expressions.
    pub parameters: Vec<Expr>,
    comparisons: HashSet<Comparison>,
}

/// A distributed plan with placeholders.
pub(crate) struct DistributedTemplate {
    root: Plan,
    /// The index and the value of each parameter that must not change.
    fixed_parameters: Vec<(usize, Expr)>,
}

impl LogicalTemplate {
    pub fn new(plan: &Plan) -> Self {
        let (mut plan, mut parameters) = (plan.clone(), Vec::new());
        let comparisons = insert_placeholders(&mut plan, &mut |_, _, literal| {
            parameters.iter().position(|other| other == literal).or_else(|| {
                (parameters.len() < MAX_PARAMETER_COUNT && is_parameter(literal)).then(|| {
                    parameters.push(literal.clone());
                    parameters.len() - 1
                })
            })
        });
        Self { plan, parameters, comparisons }
    }

    /// `root` distributes the plan of this template with its parameters.
    pub fn generalize_plan(&self, root: &Plan) -> DistributedTemplate {
        let mut root = root.clone();
        let comparisons = insert_placeholders(&mut root, &mut |column, function, literal| {
            let index = self.parameters.iter().position(|other| other == literal)?;
            self.comparisons.contains(&(column, function, index)).then_some(index)
        });
        // The encoding also has the expressions that no traversal lists. The planner may have moved an
        // equal literal of the logical plan into a comparison that resembles the parameter's.
        let bytes = encode_message(&(&root, &self.plan));
        let is_fixed = |(index, literal): &(usize, Expr)| {
            self.comparisons.difference(&comparisons).any(|comparison| comparison.2 == *index)
                || memchr::memmem::find(&bytes, &encode_message(literal)).is_some()
        };
        let fixed_parameters = self.parameters.iter().cloned().enumerate().filter(is_fixed);
        DistributedTemplate { fixed_parameters: fixed_parameters.collect(), root }
    }
}

impl DistributedTemplate {
    /// `parameters` must be those of an equal [`LogicalTemplate::plan`].
    pub fn accepts_parameters(&self, parameters: &[Expr]) -> bool {
        self.fixed_parameters.iter().all(|(index, literal)| parameters[*index] == *literal)
    }

    pub fn bind_parameters(&self, parameters: &[Expr]) -> Plan {
        let mut root = self.root.clone();
        visit_expressions_mut(&mut root, &mut |expr| {
            if let Some(literal) = expr.as_column().and_then(|id| parameters.get(!id.0 as usize)) {
                expr.clone_from(literal);
            }
        });
        root
    }
}

/// The planner itself compares columns with infinite times, and simplifies NULLs and Booleans.
fn is_parameter(literal: &Expr) -> bool {
    match literal.as_literal() {
        None | Some(Value::Null | Value::Boolean(_) | Value::Array(_)) => false,
        Some(&Value::Integer(value)) => Infinity::from_integer(value, literal.get_type()).is_none(),
        Some(_) => true,
    }
}

/// Visits every subexpression of every operator, parents first.
fn visit_expressions_mut(plan: &mut Plan, visitor: &mut impl FnMut(&mut Expr)) {
    fn visit_expression(expr: &mut Expr, visitor: &mut impl FnMut(&mut Expr)) {
        visitor(expr);
        if let Expr::Call { arguments, .. } = expr {
            arguments.iter_mut().for_each(|argument| visit_expression(argument, visitor));
        }
    }
    plan.list_expressions_mut().into_iter().for_each(|expr| visit_expression(expr, visitor));
    plan.list_children_mut().into_iter().for_each(|child| visit_expressions_mut(child, visitor));
}

/// Returns the column that `expr` is or casts.
fn find_column(expr: &Expr) -> Option<ColumnId> {
    match expr.as_call() {
        Some((Function::Cast, [operand])) => find_column(operand),
        _ => expr.as_column(),
    }
}

/// Replaces each literal that is compared with a stored column, and for which `find_index` returns an
/// index, by the column whose id is the complement of that index.
fn insert_placeholders(
    plan: &mut Plan,
    find_index: &mut impl FnMut((TableId, ScanColumn), Function, &Expr) -> Option<usize>,
) -> HashSet<Comparison> {
    let mut columns = BTreeMap::new();
    for scan in plan.list_scans() {
        let stored = scan.columns.iter().filter(|pair| matches!(pair.0, ScanColumn::Stored(_)));
        columns.extend(stored.map(|(column, field)| (field.id, (scan.table, *column))));
    }
    let mut comparisons = HashSet::new();
    visit_expressions_mut(plan, &mut |expr| {
        let Expr::Call { function, arguments, .. } = expr else { return };
        let operand_count = match *function {
            Function::InList => 1,
            function if function.is_comparison() => 2,
            _ => return,
        };
        let find_stored_column = |operand| columns.get(&find_column(operand)?).copied();
        let Some(column) = arguments.iter().take(operand_count).find_map(find_stored_column) else {
            return;
        };
        for argument in arguments.iter_mut().filter(|argument| argument.as_literal().is_some()) {
            if let Some(index) = find_index(column, *function, argument) {
                comparisons.insert((column, *function, index));
                *argument = Expr::column(ColumnId(!(index as u32)), argument.get_type().clone());
            }
        }
    });
    comparisons
}

#[cfg(test)]
mod tests {
    use cutwise_algebra::Scan;
    use cutwise_expression::Field;
    use cutwise_types::{DataType, NodeSet};

    use super::*;

    fn create_comparison(column: u32, value: i64) -> Expr {
        let operands = vec![Expr::column(ColumnId(column), DataType::BigInt), Expr::bigint(value)];
        Expr::predicate(Function::Less, operands)
    }

    /// Filters a scan of the columns 0 and 1.
    fn create_plan(comparisons: &[(u32, i64)]) -> Plan {
        let columns = [0, 1].map(|id| {
            (ScanColumn::Stored(id as usize), Field::new(ColumnId(id), DataType::BigInt))
        });
        let scan = Scan { table: TableId(1), columns: columns.into(), homes: NodeSet::new() };
        let conjuncts = comparisons.iter().map(|&(column, value)| create_comparison(column, value));
        Plan::Scan(scan).filter(Expr::join_conjuncts(conjuncts))
    }

    #[test]
    fn templates_are_equal_only_if_the_same_parameters_are_equal() {
        let [first, second, third] = [[7, 8], [9, 3], [7, 7]]
            .map(|[left, right]| LogicalTemplate::new(&create_plan(&[(0, left), (1, right)])));
        assert_eq!(first.plan, second.plan);
        assert_ne!(first.plan, third.plan);
        let template = first.generalize_plan(&create_plan(&[(1, 8), (0, 7), (0, 7)]));
        assert!(template.accepts_parameters(&second.parameters));
        let expected = create_plan(&[(1, 3), (0, 9), (0, 9)]);
        assert_eq!(template.bind_parameters(&second.parameters), expected);
    }

    #[test]
    fn a_parameter_is_fixed_if_the_logical_plan_has_an_equal_literal() {
        let create_template = |value| LogicalTemplate::new(&create_plan(&[(0, value), (5, 700)]));
        let template = create_template(700).generalize_plan(&create_plan(&[(0, 700), (0, 700)]));
        assert!(!template.accepts_parameters(&create_template(600).parameters));
    }

    #[test]
    fn a_parameter_is_fixed_if_the_planner_drops_it_or_uses_it_elsewhere() {
        let create_template =
            |left, right| LogicalTemplate::new(&create_plan(&[(0, left), (1, right)]));
        for output in
            [&[(1, 800)][..], &[(0, 700), (1, 800), (1, 700)], &[(0, 700), (1, 800), (5, 700)]]
        {
            let template = create_template(700, 800).generalize_plan(&create_plan(output));
            assert!(
                template.accepts_parameters(&create_template(700, 900).parameters),
                "{output:?}"
            );
            assert!(
                !template.accepts_parameters(&create_template(600, 800).parameters),
                "{output:?}"
            );
        }
    }
}
