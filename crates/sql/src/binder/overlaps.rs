//! `(start, end) OVERLAPS (start, end)`.

use cutwise_expression::{Expr, Function};
use cutwise_types::{DataType, Error, Result, SqlState};
use sqlparser::ast;

use super::{Binder, create_syntax_error};
use crate::predicate::count_nodes;

/// The most occurrences of an operand in the bound expression.
const OPERAND_COPY_COUNT: usize = 24;

fn compare_values(left: &Expr, comparison: Function, right: &Expr) -> Expr {
    Expr::predicate(comparison, vec![left.clone(), right.clone()])
}

/// Two endpoints in ascending order. If only one is NULL, that is the end.
struct Period {
    start: Expr,
    end: Expr,
    /// The greater of the endpoints that are not NULL.
    latest: Expr,
}

impl Period {
    fn new(endpoints: &[Expr]) -> Self {
        let data_type = endpoints[0].get_type();
        let [start, latest] = [Function::Least, Function::Greatest]
            .map(|function| Expr::call(function, endpoints.into(), data_type.clone()));
        let tests =
            endpoints.iter().map(|value| Expr::predicate(Function::IsNotNull, vec![value.clone()]));
        let arguments =
            vec![Expr::join_conjuncts(tests), latest.clone(), Expr::null(data_type.clone())];
        Self { start, end: Expr::call(Function::Case, arguments, data_type.clone()), latest }
    }

    fn test_starts_within(&self, other: &Self) -> Expr {
        let tests =
            [&self.start, &self.end].map(|value| compare_values(value, Function::Less, &other.end));
        let starts_later = compare_values(&self.start, Function::Greater, &other.start);
        Expr::join_conjuncts([starts_later, Expr::join_disjuncts(tests)])
    }

    /// Returns a test that is true if the periods overlap, and is never false. In a join condition
    /// it simplifies to a plain inequality, which restricts the pairs to compare.
    fn build_range_condition(&self, other: &Self) -> Expr {
        let test = compare_values(&self.start, Function::LessOrEqual, &other.latest);
        Expr::join_disjuncts([test, Expr::null(DataType::Boolean)])
    }
}

impl Binder<'_> {
    pub(super) fn bind_overlaps(&mut self, left: &ast::Expr, right: &ast::Expr) -> Result<Expr> {
        let mut elements = Vec::new();
        for side in [left, right] {
            let [start, mut end] = <[_; 2]>::try_from(self.bind_row(side)?).map_err(|_| {
                create_syntax_error("each side of OVERLAPS must be a row of two values")
            })?;
            if end.1.get_type() == Some(&DataType::Interval) {
                end.1 = self.resolver.resolve_call("+", vec![start.1.clone(), end.1])?.into();
            }
            elements.extend([start, end]);
        }
        let (syntaxes, operands): (Vec<_>, Vec<_>) = elements.into_iter().unzip();
        let (values, data_type) = self.resolver.coerce_to_common_type("OVERLAPS", operands)?;
        if !matches!(
            data_type,
            DataType::Date | DataType::Time | DataType::Timestamp | DataType::TimestampTz
        ) {
            let message = format!("OVERLAPS is not defined for type {data_type}");
            return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
        }
        syntaxes
            .into_iter()
            .flatten()
            .for_each(|syntax| self.infer_parameter_type(syntax, &data_type));
        self.factory
            .record_copy(OPERAND_COPY_COUNT * values.iter().map(count_nodes).sum::<usize>())?;
        let (first, second) = (Period::new(&values[..2]), Period::new(&values[2..]));
        let has_equal_starts = Expr::join_conjuncts([
            compare_values(&first.start, Function::Equal, &second.start),
            compare_values(&first.start, Function::LessOrEqual, &first.end),
            compare_values(&second.start, Function::LessOrEqual, &second.end),
        ]);
        Ok(Expr::join_conjuncts([
            first.build_range_condition(&second),
            second.build_range_condition(&first),
            Expr::join_disjuncts([
                first.test_starts_within(&second),
                second.test_starts_within(&first),
                has_equal_starts,
            ]),
        ]))
    }
}
