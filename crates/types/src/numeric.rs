//! Arbitrary-precision decimals.

use std::cmp::Ordering;
use std::ops::{Add, Div, Mul, Neg, Rem, Sub};

use dashu_base::{BitTest, DivRem, Sign, UnsignedAbs};
use dashu_int::{IBig, UBig};
use serde::{Deserialize, Serialize};

use crate::{Error, Result, RetryCause, SmallNumeric, SqlState};

/// The value `mantissa / 10^scale`. As in PostgreSQL, `scale` is the number of digits displayed.
///
/// A reserved scale marks `Infinity` and `-Infinity`. It also marks an undefined result of their
/// arithmetic, PostgreSQL's `NaN`, which [`Self::check_limits`] refuses.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Numeric {
    pub mantissa: IBig,
    pub scale: u16,
}

/// PostgreSQL's limits on the digits after and before the decimal point.
const MAX_SCALE: i32 = 16_383;
const MAX_INTEGER_DIGITS: i32 = 131_072;
const INFINITE_SCALE: u16 = u16::MAX;
/// Exceeds 128 bits, so that no kernel for decimals takes an infinite value.
const INFINITE_MANTISSA_BIT: usize = 128;

/// The largest scale that PostgreSQL selects for an inexact result.
pub const MAX_RESULT_SCALE: i32 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounding {
    HalfAwayFromZero,
    TowardZero,
    Floor,
    Ceiling,
}

pub fn compute_power_of_ten(exponent: u32) -> IBig {
    match 10u128.checked_pow(exponent) {
        Some(power) => power.into(),
        None => IBig::from(10).pow(exponent as usize),
    }
}

fn divide_integers(dividend: &IBig, divisor: &IBig, rounding: Rounding) -> IBig {
    let (quotient, remainder) = dividend.div_rem(divisor);
    let is_negative = dividend.sign() != divisor.sign();
    let rounds_away = !remainder.is_zero()
        && match rounding {
            Rounding::HalfAwayFromZero => remainder.unsigned_abs() << 1 >= divisor.unsigned_abs(),
            Rounding::TowardZero => false,
            Rounding::Floor => is_negative,
            Rounding::Ceiling => !is_negative,
        };
    quotient + i8::from(rounds_away) * if is_negative { -1 } else { 1 }
}

/// PostgreSQL gives a quotient at least 16 significant digits, estimated in base 10,000.
#[inline]
pub(crate) fn select_quotient_scale<T: Ord>(
    (weight, digit): (i32, T),
    (divisor_weight, divisor_digit): (i32, T),
    min_scale: u16,
) -> u16 {
    let quotient_weight = weight - divisor_weight - i32::from(digit <= divisor_digit);
    (16 - 4 * quotient_weight).max(min_scale.into()).min(MAX_RESULT_SCALE) as u16
}

#[inline]
fn combine_small<T>(
    left: &Numeric,
    right: &Numeric,
    combine: impl FnOnce(SmallNumeric, SmallNumeric) -> Option<T>,
) -> Option<T> {
    combine(left.to_small()?, right.to_small()?)
}

impl From<i64> for Numeric {
    fn from(value: i64) -> Self {
        Self::new(value, 0)
    }
}

impl Numeric {
    #[inline]
    pub fn new(mantissa: impl Into<IBig>, scale: u16) -> Self {
        Self { mantissa: mantissa.into(), scale }
    }

    pub fn from_infinity(is_negative: bool) -> Self {
        Self::new(
            IBig::from(if is_negative { -1 } else { 1 }) << INFINITE_MANTISSA_BIT,
            INFINITE_SCALE,
        )
    }

    #[inline]
    pub fn is_infinite(&self) -> bool {
        self.scale == INFINITE_SCALE
    }

    /// Returns -1 or 1 for an infinite value, and otherwise 0.
    fn get_infinite_sign(&self) -> i8 {
        i8::from(self.is_infinite()) * if self.is_negative() { -1 } else { 1 }
    }

    fn is_undefined(&self) -> bool {
        self.is_infinite() && self.mantissa.bit_len() > INFINITE_MANTISSA_BIT + 1
    }

    /// Returns `None` if both operands are finite. Otherwise only the sign of a finite one matters.
    fn combine_infinite(&self, other: &Self, combine: fn(f64, f64) -> f64) -> Option<Self> {
        let convert = |value: &Self| {
            let sign = value.mantissa.signum().to_f64().value();
            match value.is_infinite() {
                true if value.is_undefined() => f64::NAN,
                true => sign * f64::INFINITY,
                false => sign,
            }
        };
        (self.is_infinite() || other.is_infinite()).then(|| {
            match combine(convert(self), convert(other)) {
                0.0 => 0.into(),
                result if result.is_nan() => {
                    Self::new(IBig::from(2) << INFINITE_MANTISSA_BIT, INFINITE_SCALE)
                }
                result => Self::from_infinity(result < 0.0),
            }
        })
    }

    /// Returns `mantissa * 10^exponent`, or an error beyond PostgreSQL's limits.
    pub fn from_scientific(mantissa: IBig, exponent: i64) -> Result<Self> {
        if exponent < i64::from(-MAX_SCALE) || exponent > i64::from(MAX_INTEGER_DIGITS) {
            return Err(Self::create_overflow_error());
        }
        match u32::try_from(exponent) {
            Ok(exponent) => Self::new(mantissa * compute_power_of_ten(exponent), 0),
            Err(_) => Self::new(mantissa, -exponent as u16),
        }
        .check_limits()
    }

    pub fn create_overflow_error() -> Error {
        Error::new(SqlState::OUT_OF_RANGE, "value overflows numeric format")
            .with_retry_cause(RetryCause::NumericOverflow)
    }

    /// Rounds to PostgreSQL's maximum scale, and rejects more than its maximum of integer digits.
    pub fn check_limits(self) -> Result<Self> {
        if self.is_infinite() {
            return match self.is_undefined() {
                true => {
                    Err(Error::unsupported("the numeric NaN that arithmetic on Infinity gives"))
                }
                false => Ok(self),
            };
        }
        if self.mantissa.bit_len() > 128 && self.get_magnitude() > MAX_INTEGER_DIGITS {
            return Err(Self::create_overflow_error());
        }
        Ok(if i32::from(self.scale) > MAX_SCALE { self.round(MAX_SCALE) } else { self })
    }

    pub fn is_zero(&self) -> bool {
        self.mantissa.is_zero()
    }

    pub fn is_negative(&self) -> bool {
        self.mantissa.sign() == Sign::Negative
    }

    pub fn abs(&self) -> Self {
        Self::new((&self.mantissa).unsigned_abs(), self.scale)
    }

    /// The least `n` with `abs(self) < 10^n`, or zero for zero.
    pub fn get_magnitude(&self) -> i32 {
        if self.is_zero() {
            return 0;
        }
        let exponent = match i64::try_from(&self.mantissa) {
            Ok(mantissa) => mantissa.unsigned_abs().ilog10() as i32,
            Err(_) => self.mantissa.ilog(&UBig::from(10u8)) as i32,
        };
        exponent + 1 - i32::from(self.scale)
    }

    #[inline]
    pub fn compare(&self, other: &Self) -> Ordering {
        combine_small(self, other, SmallNumeric::compare).unwrap_or_else(|| {
            if self.is_infinite() || other.is_infinite() {
                return self.get_infinite_sign().cmp(&other.get_infinite_sign());
            }
            let (left, right, _) = self.align_mantissas(other);
            left.cmp(&right)
        })
    }

    /// Returns both mantissas at the larger scale, and that scale.
    pub fn align_mantissas(&self, other: &Self) -> (IBig, IBig, u16) {
        let scale = self.scale.max(other.scale);
        (self.round(scale.into()).mantissa, other.round(scale.into()).mantissa, scale)
    }

    /// Removes trailing fractional zeros.
    pub fn trim_scale(&self) -> Self {
        let mut trimmed = self.clone();
        while trimmed.scale > 0 && !self.is_infinite() && &trimmed.mantissa % 10i8 == 0 {
            trimmed.mantissa /= 10u8;
            trimmed.scale -= 1;
        }
        trimmed
    }

    /// Rounds half away from zero, or pads with zeros. A negative `scale` rounds integer digits.
    pub fn round(&self, scale: i32) -> Self {
        self.rescale(scale, Rounding::HalfAwayFromZero)
    }

    /// `scale` is below `u16::MAX`.
    pub fn rescale(&self, scale: i32, rounding: Rounding) -> Self {
        let shift = scale - i32::from(self.scale);
        if shift == 0 || self.is_infinite() {
            return self.clone();
        }
        let power = compute_power_of_ten(shift.unsigned_abs());
        if shift > 0 {
            return Self::new(&self.mantissa * power, scale as u16);
        }
        let mantissa = divide_integers(&self.mantissa, &power, rounding);
        match u16::try_from(scale) {
            Ok(scale) => Self::new(mantissa, scale),
            Err(_) => Self::new(mantissa * compute_power_of_ten(scale.unsigned_abs()), 0),
        }
    }

    /// Converts to `NUMERIC(precision, scale)`.
    pub fn fit_precision(&self, precision: u16, scale: u16) -> Result<Self> {
        let rounded = self.round(scale.into());
        let max_magnitude = i32::from(precision) - i32::from(scale);
        if !self.is_infinite() && rounded.abs().mantissa < compute_power_of_ten(precision.into()) {
            return Ok(rounded);
        }
        let message = format!(
            "numeric field overflow: a field with precision {precision}, scale {scale} must round \
             to an absolute value less than 10^{max_magnitude}"
        );
        Err(Error::new(SqlState::OUT_OF_RANGE, message))
    }

    /// The SQL `/` operator.
    pub fn divide(&self, divisor: &Self) -> Result<Self> {
        if let Some(quotient) = combine_small(self, divisor, SmallNumeric::checked_div) {
            return Ok(quotient.into());
        }
        if !divisor.is_zero()
            && let Some(quotient) = self.combine_infinite(divisor, f64::div)
        {
            return quotient.check_limits();
        }
        self.divide_to_scale(
            divisor,
            self.select_division_scale(divisor),
            Rounding::HalfAwayFromZero,
        )
    }

    pub fn divide_to_scale(&self, divisor: &Self, scale: u16, rounding: Rounding) -> Result<Self> {
        if divisor.is_zero() {
            return Err(Error::division_by_zero());
        }
        let shift = i32::from(scale) + i32::from(divisor.scale) - i32::from(self.scale);
        let power = compute_power_of_ten(shift.unsigned_abs());
        let mantissa = match shift {
            0.. => divide_integers(&(&self.mantissa * power), &divisor.mantissa, rounding),
            _ => divide_integers(&self.mantissa, &(&divisor.mantissa * power), rounding),
        };
        Ok(Self::new(mantissa, scale))
    }

    pub fn select_division_scale(&self, divisor: &Self) -> u16 {
        select_quotient_scale(
            self.get_leading_group(),
            divisor.get_leading_group(),
            self.scale.max(divisor.scale),
        )
    }

    /// The exponent and value of the first nonzero base-10,000 digit.
    pub fn get_leading_group(&self) -> (i32, IBig) {
        if self.is_zero() {
            return (0, IBig::ZERO);
        }
        let weight = (self.get_magnitude() - 1).div_euclid(4);
        let shift = 4 * weight + i32::from(self.scale);
        if let (Ok(mantissa), Ok(shift)) = (i64::try_from(&self.mantissa), u32::try_from(shift)) {
            return (weight, (mantissa.unsigned_abs() / 10u64.pow(shift)).into());
        }
        let (digits, power) = (self.abs().mantissa, compute_power_of_ten(shift.unsigned_abs()));
        (weight, if shift < 0 { digits * power } else { digits / power })
    }

    /// The SQL `%` operator.
    pub fn compute_remainder(&self, divisor: &Self) -> Result<Self> {
        if divisor.is_zero() {
            return Err(Error::division_by_zero());
        }
        if let Some(remainder) = self.combine_infinite(divisor, f64::rem) {
            return remainder.check_limits().map(|_| self.clone());
        }
        let (dividend, divisor, scale) = self.align_mantissas(divisor);
        Ok(Self::new(dividend % divisor, scale))
    }

    /// Rounds half away from zero. Returns `None` on overflow.
    pub fn to_i64(&self) -> Option<i64> {
        i64::try_from(self.round(0).mantissa).ok()
    }

    /// The nearest double, which is infinite on overflow.
    pub fn to_f64(&self) -> f64 {
        if let Ok(mantissa) = i64::try_from(&self.mantissa)
            && mantissa.unsigned_abs() < 1 << 53
            && self.scale <= 18
        {
            // Both operands are exact, so the hardware's division rounds once.
            return mantissa as f64 / 10i64.pow(self.scale.into()) as f64;
        }
        self.round_to_float(crate::FloatFormat::DOUBLE)
    }

    pub fn round_to_float(&self, format: crate::FloatFormat) -> f64 {
        if self.is_infinite() {
            return f64::from(self.get_infinite_sign()) * f64::INFINITY;
        }
        format.round_ratio(&self.mantissa, &compute_power_of_ten(self.scale.into()), 0)
    }
}

impl Add for &Numeric {
    type Output = Numeric;

    fn add(self, other: Self) -> Numeric {
        if let Some(result) = combine_small(self, other, SmallNumeric::checked_add) {
            return result.into();
        }
        if let Some(result) = self.combine_infinite(other, f64::add) {
            return result;
        }
        let (left, right, scale) = self.align_mantissas(other);
        Numeric::new(left + right, scale)
    }
}

impl Sub for &Numeric {
    type Output = Numeric;

    fn sub(self, other: Self) -> Numeric {
        if let Some(result) = combine_small(self, other, SmallNumeric::checked_sub) {
            return result.into();
        }
        if let Some(result) = self.combine_infinite(other, f64::sub) {
            return result;
        }
        let (left, right, scale) = self.align_mantissas(other);
        Numeric::new(left - right, scale)
    }
}

/// The product is exact. [`Numeric::check_limits`] keeps a chain of products bounded.
impl Mul for &Numeric {
    type Output = Numeric;

    fn mul(self, other: Self) -> Numeric {
        self.combine_infinite(other, f64::mul).unwrap_or_else(|| {
            Numeric::new(&self.mantissa * &other.mantissa, self.scale.strict_add(other.scale))
        })
    }
}

impl Neg for &Numeric {
    type Output = Numeric;

    fn neg(self) -> Numeric {
        Numeric::new(-&self.mantissa, self.scale)
    }
}

impl std::fmt::Display for Numeric {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&crate::text::collect_text(|output| {
            crate::text::write_numeric(output, self)
        }))
    }
}

impl std::str::FromStr for Numeric {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        if let Some(value) = parse_short_decimal(text) {
            return Ok(value);
        }
        let trimmed = text.trim_ascii();
        let unsigned = trimmed.strip_prefix(['+', '-']).unwrap_or(trimmed);
        if ["inf", "infinity"].iter().any(|name| unsigned.eq_ignore_ascii_case(name)) {
            return Ok(Self::from_infinity(trimmed.starts_with('-')));
        }
        if unsigned.eq_ignore_ascii_case("nan") {
            return Err(Error::unsupported(format_args!("the numeric value \"{trimmed}\"")));
        }
        let (number, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (integer, fraction) = number.split_once('.').unwrap_or((number, ""));
        let digits = [integer, fraction].concat();
        if digits.len() > (MAX_INTEGER_DIGITS + MAX_SCALE) as usize {
            return Err(Self::create_overflow_error());
        }
        let has_only_digits = digits.bytes().all(|byte| byte.is_ascii_digit());
        let (true, Ok(magnitude), Ok(exponent)) =
            (has_only_digits, digits.parse::<IBig>(), exponent.parse::<i32>())
        else {
            let message = format!("invalid input syntax for type numeric: \"{text}\"");
            return Err(Error::new(SqlState::INVALID_TEXT, message));
        };
        let mantissa = if trimmed.starts_with('-') { -magnitude } else { magnitude };
        Self::from_scientific(mantissa, i64::from(exponent) - fraction.len() as i64)
    }
}

/// Parses an optional minus and up to 18 digits with an optional point.
fn parse_short_decimal(text: &str) -> Option<Numeric> {
    let unsigned = text.strip_prefix('-').unwrap_or(text).as_bytes();
    if unsigned.len() > 18 || !unsigned.first()?.is_ascii_digit() {
        return None;
    }
    let (mut magnitude, mut scale) = (0, None);
    for (index, &byte) in unsigned.iter().enumerate() {
        match byte {
            b'0'..=b'9' => magnitude = 10 * magnitude + i64::from(byte - b'0'),
            b'.' if scale.is_none() => scale = Some((unsigned.len() - index - 1) as u16),
            _ => return None,
        }
    }
    Some(Numeric::new(
        if text.starts_with('-') { -magnitude } else { magnitude },
        scale.unwrap_or(0),
    ))
}
