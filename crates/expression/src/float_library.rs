//! Gives a function of the C library one meaning on all nodes of a query.
//!
//! PostgreSQL takes functions such as `exp` from the C library, and so does cutwise. Their last digit
//! depends on the library and on the processor. So such a call has a fingerprint of the binding node's
//! library as an additional last argument, and a node with another fingerprint refuses the call.

use std::sync::LazyLock;

use cutwise_types::{DataType, Error, Result, Value, mix_bits};

use crate::MathFunction::{self, *};
use crate::scalar::math::{compute_cube_root, get_float_function};
use crate::{Expr, Function};

/// IEEE 754 defines the results of the other functions.
const LIBRARY_FUNCTIONS: [MathFunction; 16] =
    [Cbrt, Power, Exp, Ln, Log, Sin, Cos, Tan, Cot, Asin, Acos, Atan, Atan2, Sinh, Cosh, Tanh];
const SAMPLE_COUNT: u64 = 1 << 15;

fn compute_fingerprint(compute: impl Fn(f64, f64) -> f64) -> u64 {
    // A magnitude from 2^-4 to 2^4, where most functions are defined and not nearly constant.
    let draw_sample = |seed| {
        let bits = mix_bits(seed);
        f64::from_bits(bits & !(0x7ff << 52) | (1019 + (bits >> 52 & 7)) << 52)
    };
    (0..SAMPLE_COUNT).fold(0, |hash, index| {
        let result = compute(draw_sample(2 * index), draw_sample(2 * index + 1));
        // The bits of a NaN depend on the processor, and no query sees them.
        if result.is_nan() { hash } else { mix_bits(hash ^ result.to_bits()) }
    })
}

/// Covers all functions, because two variants of one function may differ too rarely for its samples.
static FINGERPRINT: LazyLock<String> = LazyLock::new(|| {
    let hashes = LIBRARY_FUNCTIONS.map(|function| match function {
        Power => compute_fingerprint(f64::powf),
        Atan2 => compute_fingerprint(f64::atan2),
        Cbrt => compute_fingerprint(|value, _| compute_cube_root(value).unwrap_or(f64::NAN)),
        _ => {
            let compute = get_float_function(function).expect("the function has one argument");
            compute_fingerprint(|value, _| compute(value))
        }
    });
    format!("{:016x}", hashes.into_iter().fold(0, |total, hash| mix_bits(total ^ hash)))
});

fn is_library_function(function: Function) -> bool {
    matches!(function, Function::Math(function) if LIBRARY_FUNCTIONS.contains(&function))
}

/// Returns `None` unless `function` computes `result_type` in the C library.
pub fn build_fingerprint_argument(function: Function, result_type: &DataType) -> Option<Expr> {
    (result_type.is_float() && is_library_function(function)).then(|| Expr::text(&FINGERPRINT))
}

/// Returns the operands of a call, and its fingerprint if it has one.
pub fn split_fingerprint(function: Function, arguments: &[Expr]) -> (&[Expr], Option<&str>) {
    match (is_library_function(function), arguments) {
        (true, [operands @ .., Expr::Literal { value: Value::Text(fingerprint), .. }]) => {
            (operands, Some(fingerprint))
        }
        _ => (arguments, None),
    }
}

/// Returns the operands of a call, unless a node with another library has bound it.
pub fn check_fingerprint(function: Function, arguments: &[Expr]) -> Result<&[Expr]> {
    match split_fingerprint(function, arguments) {
        (_, Some(expected)) if expected != *FINGERPRINT => Err(Error::unsupported(format_args!(
            "the floating-point function {function} on nodes whose C libraries or processors \
                 give different results"
        ))),
        (operands, _) => Ok(operands),
    }
}

#[cfg(test)]
mod tests {
    use cutwise_types::{Batch, SqlState};

    use super::*;
    use crate::{ColumnId, Resolver, evaluate};

    #[test]
    fn fingerprint_detects_a_rare_difference_in_the_last_bit() {
        let compute_other = |value: f64, _| {
            let is_affected = value.to_bits().is_multiple_of(2000);
            if is_affected { value.exp().next_up() } else { value.exp() }
        };
        assert_ne!(compute_fingerprint(|value, _| value.exp()), compute_fingerprint(compute_other));
    }

    #[test]
    fn call_from_a_node_with_another_library_is_refused() {
        let batch = Batch::from_rows(1, &[vec![Value::Float(0.5)], vec![Value::Float(0.25)]]);
        let run_call =
            |call: &Expr| evaluate(call, &[ColumnId(0)], &batch).err().map(|error| error.state);
        for function in LIBRARY_FUNCTIONS {
            let operand_count = if matches!(function, Power | Atan2) { 2 } else { 1 };
            let operands = vec![Expr::column(ColumnId(0), DataType::Double); operand_count];
            let name = Function::Math(function).to_string();
            let call = Resolver::default().resolve_call(&name, operands).unwrap();
            assert_eq!(run_call(&call), None, "{name}");
            let foreign_call = call.transform(&mut |part| match part {
                Expr::Literal { .. } => Expr::text("another library"),
                _ => part,
            });
            assert_eq!(run_call(&foreign_call), Some(SqlState::UNSUPPORTED), "{name}");
        }
    }
}
