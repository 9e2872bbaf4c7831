//! Proves that integer arithmetic across tables does not overflow, by checking one bound for each operand.
//!
//! Otherwise a sum of such values carries a minimum and a maximum for each key.

use cutwise_algebra::{ScanColumn, convert_to_float};
use cutwise_expression::{Expr, Field, Function};
use cutwise_types::DataType;

use crate::joins::block::Block;
use crate::output::simplify::find_definition;

/// An operand may be this many times the greatest magnitude in its statistics.
const GROWTH_FACTOR: f64 = 16.0;
/// A larger table is better aggregated by its summaries or its codes, which need plain columns.
const MAX_ROW_COUNT: u64 = 20_000_000;

fn get_max_magnitude(data_type: &DataType) -> Option<f64> {
    match data_type {
        DataType::SmallInt => Some(i16::MAX.into()),
        DataType::Integer => Some(i32::MAX.into()),
        // The half allows for rounding.
        DataType::BigInt => Some(i64::MAX as f64 / 2.0),
        _ => None,
    }
}

impl Block<'_> {
    /// Returns `expr` with operands that fail with 22003 beyond their bounds, and the greatest magnitude
    /// that it then has. After that error, the query runs again without speculative arithmetic.
    pub(super) fn bound_operands(&self, expr: &Expr) -> Option<(Expr, f64)> {
        let max_magnitude = get_max_magnitude(expr.get_type())?;
        let (function, arguments) = match expr {
            Expr::Column(field) => return self.bound_column(field),
            Expr::Literal { value, .. } => {
                return Some((expr.clone(), convert_to_float(value)?.abs()));
            }
            Expr::Call { function, arguments, .. } => (*function, arguments),
        };
        let operands = arguments.iter().map(|argument| self.bound_operands(argument));
        let (arguments, magnitudes): (Vec<_>, Vec<_>) = operands.collect::<Option<_>>()?;
        let magnitude: f64 = match function {
            Function::Multiply => magnitudes.iter().product(),
            Function::Add | Function::Subtract | Function::Negate | Function::Cast => {
                magnitudes.iter().sum()
            }
            _ => return None,
        };
        (magnitude <= max_magnitude)
            .then(|| (Expr::call(function, arguments, expr.get_type().clone()), magnitude))
    }

    fn bound_column(&self, field: &Field) -> Option<(Expr, f64)> {
        let atom = &self.atoms[self.find_atoms(&field.to_expr()).get_only_atom()?];
        let id = find_definition(&atom.columns, field.id)?.as_column()?;
        let find_column = |scan: &cutwise_algebra::Scan| {
            let &(ScanColumn::Stored(index), _) =
                scan.columns.iter().find(|column| column.1.id == id)?
            else {
                return None;
            };
            let table = self.planner.context.statistics.get_table(scan.table)?;
            let (low, high) = table.columns.get(index)?.range.as_ref()?;
            (table.row_count <= MAX_ROW_COUNT).then_some(())?;
            Some(convert_to_float(low)?.abs().max(convert_to_float(high)?.abs()))
        };
        let magnitude =
            GROWTH_FACTOR * atom.plan.list_scans().into_iter().find_map(find_column)?.max(1.0);
        // The product with this factor overflows unless the magnitude is at most `2^bit_count`.
        let bit_count = Some(magnitude.log2().ceil() as u32).filter(|&count| count < 62)?;
        let factor = Expr::bigint(1 << (63 - bit_count));
        let apply_factor =
            |function, value| Expr::call(function, vec![value, factor.clone()], DataType::BigInt);
        let product = apply_factor(Function::Multiply, field.to_expr().cast_to(DataType::BigInt));
        let checked = apply_factor(Function::Divide, product).cast_to(field.data_type.clone());
        Some((checked, (1u64 << bit_count) as f64))
    }
}
