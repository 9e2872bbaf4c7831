//! Values that compare equal although an expression can distinguish them: `'1 month'` and
//! `'30 days'`, `1.0` and `1.00`, `0` and `-0`.
//!
//! Group and join keys use SQL equality. A rewrite that introduces a grouping, or substitutes one
//! side of an equality for the other, must therefore account for these values.

use cutwise_expression::{Expr, Function, MathFunction};
use cutwise_types::{DataType, Value};

/// Whether `data_type` has values that compare equal but are not interchangeable.
pub fn has_distinguishable_equal_values(data_type: &DataType) -> bool {
    match data_type {
        DataType::Numeric(None) | DataType::Real | DataType::Double | DataType::Interval => true,
        DataType::Array(element_type) => has_distinguishable_equal_values(element_type),
        _ => false,
    }
}

/// Returns an expression that differs between any two equal but distinguishable values of `value`,
/// or `None` if its type has none. Grouping by both `value` and this key merges only identical
/// values. The key cannot fail, and may be NULL for a non-NULL `value`.
pub fn build_representation_key(value: &Expr) -> Option<Expr> {
    let data_type = value.get_type();
    let text = value.clone().cast_to(DataType::Text);
    has_distinguishable_equal_values(data_type).then(|| match data_type {
        DataType::Numeric(_) => {
            Expr::call(Function::Math(MathFunction::Scale), vec![value.clone()], DataType::Integer)
        }
        DataType::Real | DataType::Double => {
            let zero = Expr::literal(Value::Float(0.0), data_type.clone());
            let is_zero = Expr::predicate(Function::Equal, vec![value.clone(), zero]);
            let arguments = vec![is_zero, text, Expr::null(DataType::Text)];
            Expr::call(Function::Case, arguments, DataType::Text)
        }
        _ => text,
    })
}
