//! Exact arithmetic against the hardware and the standard library, and the calendar against `jiff`.

use cutwise_types::calendar::CivilDate;
use cutwise_types::{
    DataType, ExactFloat, FloatFormat, Numeric, SqlState, Value, compare_floats, format_value,
    parse_value,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[test]
fn one_exact_operation_rounds_as_the_hardware_does() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..20_000 {
        // Clearing low bits makes ties common.
        let left = f64::from_bits(rng.random::<u64>() & u64::MAX << rng.random_range(0..53));
        let right = f64::from_bits(left.to_bits() ^ rng.random::<u64>() >> rng.random_range(0..12));
        let (exact_left, exact_right) = (&ExactFloat::from(left), &ExactFloat::from(right));
        let pairs = [
            ((exact_left + exact_right).round(FloatFormat::DOUBLE), left + right),
            ((exact_left - exact_right).round(FloatFormat::DOUBLE), left - right),
            ((exact_left * exact_right).round(FloatFormat::DOUBLE), left * right),
            (exact_left.divide(exact_right, FloatFormat::DOUBLE), left / right),
            (exact_left.round(FloatFormat::REAL), f64::from(left as f32)),
        ];
        for (actual, expected) in pairs {
            match actual {
                Ok(actual) => {
                    assert!(compare_floats(actual, expected).is_eq(), "{left:e}, {right:e}")
                }
                Err(error) => {
                    assert!(expected.is_infinite() && error.state == SqlState::OUT_OF_RANGE)
                }
            }
        }
    }
}

#[test]
fn sum_is_rounded_once() {
    let cases = [
        (vec![1e16, 1.0, -1e16], 1.0),
        (vec![0.1; 10], 1.0),
        (vec![1.0, 2f64.powi(-53), 2f64.powi(-105)], 1.0 + f64::EPSILON),
    ];
    for (terms, expected) in cases {
        let sum = terms.iter().fold(ExactFloat::ZERO, |sum, &term| &sum + &term.into());
        assert_eq!(sum.round_to_double(), expected);
    }
}

#[test]
fn numerics_and_floats_convert_as_their_texts_parse() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..20_000 {
        let numeric =
            Numeric::new(rng.random::<i128>() >> rng.random_range(0..127), rng.random_range(0..30));
        assert_eq!(numeric.to_string().parse(), Ok(numeric.clone()));
        assert_eq!(numeric.to_string().parse(), Ok(numeric.to_f64()));
        let float = Value::Float(numeric.to_f64());
        assert_eq!(
            parse_value(&format_value(&float, &DataType::Double), &DataType::Double),
            Ok(float)
        );
    }
}

#[test]
fn day_numbers_match_the_gregorian_calendar() {
    for days in (-2_000_000..2_000_000).step_by(97) {
        let expected = jiff::civil::date(1970, 1, 1) + jiff::Span::new().days(days);
        let expected = CivilDate {
            year: expected.year().into(),
            month: expected.month().into(),
            day: expected.day().into(),
        };
        assert_eq!((CivilDate::from_days(days), expected.to_valid_days()), (expected, Some(days)));
    }
}

#[test]
fn division_in_words_rounds_as_arbitrary_precision_does() {
    let (mut rng, mut result_count) = (ChaCha8Rng::seed_from_u64(7), 0);
    for _ in 0..50_000 {
        let divisor = (rng.random::<u64>() >> rng.random_range(0..64)).max(1);
        let exact_divisor = ExactFloat::new(divisor.into(), 0);
        let mut draw_term = |bit_count: u32, exponent| {
            ExactFloat::from_small(rng.random::<i128>() >> (128 - bit_count), exponent)
        };
        // A quotient of 54 bits is a tie, unless the second term is not zero.
        let dividend = &(&draw_term(55, 0) * &exact_divisor)
            + &draw_term(1 + divisor as u32 % 3 * 40, divisor as i32 % 200);
        let dividend = &dividend * &ExactFloat::from_small(1, rng.random_range(-1200..1100));
        if let Some(quotient) = dividend.divide_in_words(divisor) {
            assert_eq!(
                Ok(quotient),
                dividend.divide(&exact_divisor, FloatFormat::DOUBLE),
                "{dividend:?} / {divisor}"
            );
            result_count += 1;
        }
    }
    assert!(result_count > 35_000, "{result_count}");
    assert_eq!(ExactFloat::NEGATIVE_ZERO.divide_in_words(1), None);
}
