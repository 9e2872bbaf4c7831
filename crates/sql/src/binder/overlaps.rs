//! `(start, end) OVERLAPS (start, end)`.

use cutwise_expression::{Coercion, Expr, Function, find_common_type};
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
            elements.extend(<[_; 2]>::try_from(self.bind_row(side)?).map_err(|_| {
                create_syntax_error("each side of OVERLAPS must be a row of two values")
            })?);
        }
        let is_length: [bool; 4] = std::array::from_fn(|index| {
            index % 2 == 1 && elements[index].1.get_type() == Some(&DataType::Interval)
        });
        let endpoints = elements.iter().zip(is_length).filter(|(_, is_length)| !is_length);
        let types = Vec::from_iter(endpoints.map(|((_, operand), _)| operand.get_type()));
        let mut data_type = find_common_type("OVERLAPS", types.iter().copied())?;
        // PostgreSQL converts dates to the preferred type, which lengths and untyped operands reveal.
        if data_type == DataType::Date && (is_length.contains(&true) || types.contains(&None))
            || types.iter().all(Option::is_none)
        {
            data_type = DataType::TimestampTz;
        }
        if !matches!(
            data_type,
            DataType::Date | DataType::Time | DataType::Timestamp | DataType::TimestampTz
        ) {
            let message = format!("OVERLAPS is not defined for type {data_type}");
            return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
        }
        let mut values: Vec<Expr> = Vec::new();
        for (index, (syntax, operand)) in elements.into_iter().enumerate() {
            values.push(if is_length[index] {
                self.resolver.resolve_call("+", vec![values[index - 1].clone().into(), operand])?
            } else {
                syntax.into_iter().for_each(|syntax| self.infer_parameter_type(syntax, &data_type));
                self.resolver.coerce(operand, &data_type, Coercion::Implicit)?
            });
        }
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
