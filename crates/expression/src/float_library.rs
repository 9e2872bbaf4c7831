//! Gives a function of the C library one meaning on all nodes of a query.
//!
//! PostgreSQL takes functions such as `exp` from the C library, and so does cutwise. Their last digit
//! depends on the library and on the processor. So such a call has a fingerprint of the binding node's
//! library as an additional last argument, and a node with another fingerprint refuses the call.
//! The binding node then binds this and all later statements to the portable functions of the `libm`
//! crate, whose results are the same everywhere but often differ from PostgreSQL's in the last digit.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};

use cutwise_types::{DataType, Error, Result, SqlState, Value, mix_bits};

use crate::MathFunction::{self, *};
use crate::scalar::math::{compute_cube_root, get_float_function};
use crate::{Expr, Function};

/// IEEE 754 defines the results of the other functions.
const LIBRARY_FUNCTIONS: [MathFunction; 16] =
    [Cbrt, Power, Exp, Ln, Log, Sin, Cos, Tan, Cot, Asin, Acos, Atan, Atan2, Sinh, Cosh, Tanh];
const SAMPLE_COUNT: u64 = 1 << 15;
/// Takes the place of the fingerprint in a call of a portable function.
const PORTABLE_FINGERPRINT: &str = "portable";
const MISMATCH_MESSAGE: &str =
    "the nodes' C libraries give different floating-point results; a retry uses portable functions";

static BINDS_PORTABLE_FUNCTIONS: AtomicBool = AtomicBool::new(false);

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
    (result_type.is_float() && is_library_function(function)).then(|| {
        let is_portable = BINDS_PORTABLE_FUNCTIONS.load(Ordering::Relaxed);
        Expr::text(if is_portable { PORTABLE_FINGERPRINT } else { &FINGERPRINT })
    })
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

/// Returns the operands of a call and whether it is portable, unless it needs another library.
pub fn check_fingerprint(function: Function, arguments: &[Expr]) -> Result<(&[Expr], bool)> {
    match split_fingerprint(function, arguments) {
        (operands, Some(PORTABLE_FINGERPRINT)) => Ok((operands, true)),
        (_, Some(expected)) if expected != *FINGERPRINT => {
            Err(Error::new(SqlState::SERIALIZATION_FAILURE, MISMATCH_MESSAGE))
        }
        (operands, _) => Ok((operands, false)),
    }
}

/// If `error` is the refusal of a node with another library, makes this process bind the portable
/// functions from now on, and returns true.
pub fn select_portable_functions(error: &Error) -> bool {
    let is_mismatch =
        error.state == SqlState::SERIALIZATION_FAILURE && error.message.contains(MISMATCH_MESSAGE);
    BINDS_PORTABLE_FUNCTIONS.fetch_or(is_mismatch, Ordering::Relaxed);
    is_mismatch
}

/// Returns the portable form of a library function with one argument.
pub fn get_portable_function(function: MathFunction) -> Option<fn(f64) -> f64> {
    Some(match function {
        Cbrt => libm::cbrt,
        Exp => libm::exp,
        Ln => libm::log,
        Log => libm::log10,
        Sin => libm::sin,
        Cos => libm::cos,
        Tan => libm::tan,
        Cot => |value| 1.0 / libm::tan(value),
        Asin => libm::asin,
        Acos => libm::acos,
        Atan => libm::atan,
        Sinh => libm::sinh,
        Cosh => libm::cosh,
        Tanh => libm::tanh,
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use cutwise_types::Batch;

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
            let replace_fingerprint = |fingerprint| {
                call.clone().transform(&mut |part| match part {
                    Expr::Literal { .. } => Expr::text(fingerprint),
                    _ => part,
                })
            };
            let state = run_call(&replace_fingerprint("another library"));
            assert_eq!(state, Some(SqlState::SERIALIZATION_FAILURE), "{name}");
            let [native, portable] =
                [&call, &replace_fingerprint(PORTABLE_FINGERPRINT)].map(|call| {
                    evaluate(call, &[ColumnId(0)], &batch).unwrap().get_value(0).as_float().unwrap()
                });
            assert!((native - portable).abs() < 1e-15, "{name}");
        }
    }
}
