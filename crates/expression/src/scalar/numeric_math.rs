//! Roots, logarithms and powers of numerics.
//!
//! Each result is correctly rounded to the scale that PostgreSQL 15 selects: enough for 16
//! significant digits by an estimate of the result, and at least the scale of each argument.

use std::f64::consts::{LN_10, LOG10_E};

use cutwise_types::{
    Error, MAX_RESULT_SCALE, Numeric, Result, Rounding, SqlState, compute_power_of_ten,
};
use dashu_base::{BitTest, SquareRoot, UnsignedAbs};
use dashu_float::DBig;

use crate::resources::record_work;

/// The largest natural logarithm of a result, as in PostgreSQL's `exp`.
const MAX_EXPONENT: f64 = 6000.0;
const GUARD_DIGIT_COUNT: usize = 24;

pub fn create_negative_root_error() -> Error {
    Error::new(SqlState::INVALID_POWER_ARGUMENT, "cannot take square root of a negative number")
}

pub fn check_logarithm_argument(is_zero: bool, is_negative: bool) -> Result<()> {
    if !is_zero && !is_negative {
        return Ok(());
    }
    let argument = if is_zero { "zero" } else { "a negative number" };
    Err(Error::new(
        SqlState::INVALID_LOGARITHM_ARGUMENT,
        format!("cannot take logarithm of {argument}"),
    ))
}

pub fn check_power_arguments(is_pole: bool, is_complex: bool) -> Result<()> {
    let message = match (is_pole, is_complex) {
        (true, _) => "zero raised to a negative power is undefined",
        (_, true) => "a negative number raised to a non-integer power yields a complex result",
        _ => return Ok(()),
    };
    Err(Error::new(SqlState::INVALID_POWER_ARGUMENT, message))
}

pub fn select_root_scale(value: &Numeric) -> u16 {
    select_scale(2 * value.get_leading_group().0 + 1, value.scale)
}

pub fn compute_square_root(value: &Numeric, scale: u16) -> Result<Numeric> {
    if value.is_negative() {
        return Err(create_negative_root_error());
    }
    let square = &value.mantissa * 4u8 * compute_power_of_ten(2 * u32::from(scale))
        / compute_power_of_ten(value.scale.into());
    Ok(Numeric::new((square.unsigned_abs().sqrt() + 1u8) >> 1, scale))
}

pub fn compute_exponential(exponent: &Numeric) -> Result<Numeric> {
    let estimate = exponent.to_f64();
    let scale = select_scale((estimate * LOG10_E) as i32, exponent.scale);
    compute_bounded(estimate, scale, |precision| convert_to_float(exponent, precision).exp())
}

/// The natural logarithm if `base` is `None`.
pub fn compute_logarithm(base: Option<&Numeric>, value: &Numeric) -> Result<Numeric> {
    for argument in base.into_iter().chain([value]) {
        check_logarithm_argument(argument.is_zero(), argument.is_negative())?;
    }
    if base.is_some_and(|base| base.compare(&1.into()).is_eq()) {
        return Err(Error::division_by_zero());
    }
    let weight = estimate_logarithm_weight(value) - base.map_or(0, estimate_logarithm_weight);
    let input_scale = value.scale.max(base.map_or(0, |base| base.scale));
    compute_bounded(
        f64::from(weight.max(0)) * LN_10,
        select_scale(weight, input_scale),
        |precision| {
            let logarithm = |argument| compute_natural_logarithm(argument, precision);
            base.map_or_else(|| logarithm(value), |base| logarithm(value) / logarithm(base))
        },
    )
}

/// Needs only `precision` digits of `value`, however long it is or near to one.
fn compute_natural_logarithm(value: &Numeric, precision: usize) -> DBig {
    match value.get_magnitude() {
        0 | 1 => convert_to_float(&(value - &1.into()), precision).ln_1p(),
        -30..30 => convert_to_float(value, precision).ln(),
        magnitude => {
            let fraction = convert_to_float(value, precision) >> magnitude as isize;
            fraction.ln() + convert_to_float(&10.into(), precision).ln() * magnitude
        }
    }
}

pub fn compute_power(base: &Numeric, exponent: &Numeric) -> Result<Numeric> {
    /// Up to this size, an integer power is computed exactly.
    const MAX_EXACT_BITS: u64 = 500_000;
    let integer_exponent = Some(exponent.trim_scale())
        .filter(|exponent| exponent.scale == 0)
        .map(|exponent| exponent.mantissa);
    check_power_arguments(
        base.is_zero() && exponent.is_negative(),
        base.is_negative() && integer_exponent.is_none(),
    )?;
    let small_exponent =
        integer_exponent.as_ref().and_then(|exponent| i32::try_from(exponent).ok());
    let estimate =
        if base.is_zero() { 0.0 } else { estimate_logarithm(&base.abs()) * exponent.to_f64() };
    let scale = match small_exponent {
        Some(_) => select_scale(0, base.scale),
        None if base.is_zero() => select_scale(0, 0),
        None => select_scale(
            estimate_power_weight(&base.abs(), exponent)?,
            base.scale.max(exponent.scale),
        ),
    };
    if base.is_zero() {
        return Ok(Numeric::from(i64::from(exponent.is_zero())).round(scale.into()));
    }
    let base_bits = (base.mantissa.bit_len() as u64).max(4 * u64::from(base.scale));
    if let Some(exponent) = small_exponent
        && base_bits * u64::from(exponent.unsigned_abs()) <= MAX_EXACT_BITS
    {
        return compute_exact_power(base, exponent, scale);
    }
    let magnitude = compute_bounded(estimate, scale, |precision| {
        // The product has up to four integer digits, which add nothing to the result's precision.
        let logarithm = compute_natural_logarithm(&base.abs(), precision + 8);
        (logarithm * convert_to_float(exponent, precision + 8))
            .exp()
            .with_precision(precision)
            .value()
    })?;
    let is_negative =
        base.is_negative() && integer_exponent.is_some_and(|exponent| exponent.bit(0));
    Ok(if is_negative { -&magnitude } else { magnitude })
}

/// Rounds to about 8 digits as PostgreSQL does, which decides the weight near a power of ten.
fn estimate_power_weight(base: &Numeric, exponent: &Numeric) -> Result<i32> {
    let scale = (8 - estimate_logarithm_weight(base)).max(0);
    let logarithm = &compute_logarithm(None, base)?.round(scale) * exponent;
    Ok((logarithm.round(scale).to_f64() * LOG10_E) as i32)
}

fn compute_exact_power(base: &Numeric, exponent: i32, scale: u16) -> Result<Numeric> {
    let mut terms = [base.mantissa.clone(), compute_power_of_ten(base.scale.into())]
        .map(|term| Numeric::new(term.pow(exponent.unsigned_abs() as usize), 0));
    if exponent < 0 {
        terms.reverse();
    }
    terms[0].divide_to_scale(&terms[1], scale, Rounding::HalfAwayFromZero)?.check_limits()
}

/// `weight` estimates the decimal exponent of the result.
fn select_scale(weight: i32, min_scale: u16) -> u16 {
    16i32.saturating_sub(weight).max(min_scale.into()).min(MAX_RESULT_SCALE) as u16
}

/// Calls `compute` with enough significant digits for a result near `exp(logarithm_estimate)`.
fn compute_bounded(
    logarithm_estimate: f64,
    scale: u16,
    compute: impl FnOnce(usize) -> DBig,
) -> Result<Numeric> {
    if logarithm_estimate >= MAX_EXPONENT {
        return Err(Numeric::create_overflow_error());
    }
    if logarithm_estimate <= -MAX_EXPONENT {
        return Ok(Numeric::new(0, scale));
    }
    let precision =
        (logarithm_estimate * LOG10_E) as usize + usize::from(scale) + GUARD_DIGIT_COUNT;
    record_work(1000 * precision.pow(2))?;
    let (mantissa, exponent) = compute(precision).into_repr().into_parts();
    Ok(Numeric::from_scientific(mantissa, exponent as i64)?.round(scale.into()))
}

fn convert_to_float(value: &Numeric, precision: usize) -> DBig {
    DBig::from_parts(value.mantissa.clone(), -(value.scale as isize))
        .with_precision(precision)
        .value()
}

/// The natural logarithm of a positive value, which may be beyond the range of a double.
fn estimate_logarithm(value: &Numeric) -> f64 {
    match value.get_magnitude() {
        0 | 1 => pxfm::f_log1p((value - &1.into()).to_f64()),
        -300..300 => pxfm::f_log(value.to_f64()),
        magnitude => f64::from(magnitude) * LN_10,
    }
}

fn estimate_logarithm_weight(value: &Numeric) -> i32 {
    let distance = (value - &1.into()).abs();
    if distance.compare(&Numeric::new(1, 1)).is_gt() {
        // PostgreSQL reads only the first two groups of four digits.
        let prefix = value.rescale(4 * (1 - value.get_leading_group().0), Rounding::TowardZero);
        return pxfm::f_log10(estimate_logarithm(&prefix).abs()) as i32;
    }
    if distance.is_zero() { 0 } else { distance.get_magnitude() - 1 }
}
