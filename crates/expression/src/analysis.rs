//! Conservative properties of expressions, on which the validity of plan rewrites depends.

use cutwise_types::calendar::{MAX_DATE, MIN_DATE, MIN_TIMESTAMP};
use cutwise_types::{DataType, TimeZone, Value};

use crate::coerce::is_identity_cast;
use crate::{
    ArrayFunction, ColumnId, DatetimeFunction, Expr, Function, PatternFunction, TextFunction,
    ZonedFunction, evaluate_constant,
};

impl Expr {
    /// Whether the result is certainly NULL when every column that satisfies `is_null` is NULL.
    pub fn is_strict_in(&self, is_null: &impl Fn(ColumnId) -> bool) -> bool {
        let is_strict = |argument: &Self| argument.is_strict_in(is_null);
        match self {
            Self::Column(field) => is_null(field.id),
            Self::Literal { value, .. } => value.is_null(),
            Self::Call { function, arguments, .. } => match function {
                Function::And
                | Function::Or
                | Function::Coalesce
                | Function::Greatest
                | Function::Least => arguments.iter().all(is_strict),
                Function::InList => arguments.len() > 1 && is_strict(&arguments[0]),
                Function::Case => arguments.chunks(2).filter_map(<[Self]>::last).all(is_strict),
                _ => function.is_strict() && arguments.iter().any(is_strict),
            },
        }
    }

    /// Whether this predicate is certainly not true when every column that satisfies `is_null` is
    /// NULL.
    pub fn rejects_nulls(&self, is_null: &impl Fn(ColumnId) -> bool) -> bool {
        let rejects_nulls = |argument: &Self| argument.rejects_nulls(is_null);
        match self.as_call() {
            Some((Function::And, arguments)) => arguments.iter().any(rejects_nulls),
            Some((Function::Or, arguments)) => arguments.iter().all(rejects_nulls),
            Some((Function::IsNotNull | Function::Any(_), arguments)) => {
                arguments.iter().any(|argument| argument.is_strict_in(is_null))
            }
            _ => *self == Self::boolean(false) || self.is_strict_in(is_null),
        }
    }

    /// Whether evaluation may raise an error for some row, except as in [`Self::can_hit_limit`].
    pub fn can_fail(&self) -> bool {
        self.get_arguments().iter().any(Self::can_fail) || !self.is_total_call()
    }

    /// Whether a call that [`Self::can_fail`] accepts fails for contrived arguments: its result may
    /// exceed the size limit of a value, or it computes with a time that may be at an end of the
    /// calendar.
    pub fn can_hit_limit(&self) -> bool {
        use Function::{Array, Cast, Datetime, Text, Zoned};
        let Some((function, arguments)) = self.as_call() else { return false };
        let has_limit = match function {
            Cast | Zoned(ZonedFunction::Cast)
                if arguments[0].get_type().get_element_type().is_some() =>
            {
                true
            }
            Datetime(_) | Zoned(_) => self.find_overflowing_time().is_some(),
            Text(function) => !function.has_bounded_result(),
            Array(function) => !function.has_bounded_result(),
            _ => false,
        };
        has_limit && !self.is_constant() && !self.can_fail()
            || arguments.iter().any(Self::can_hit_limit)
    }

    /// Returns the same value in a form that [`Self::can_fail`], so that no rewrite evaluates it for
    /// additional rows.
    pub fn mark_fallible(self) -> Self {
        let data_type = self.get_type().clone();
        Self::call(Function::CheckLength, vec![self], data_type)
    }

    /// Whether the expression contains a result of [`Self::mark_fallible`].
    pub fn has_fallible_mark(&self) -> bool {
        matches!(self.as_call(), Some((Function::CheckLength, [value])) if value.get_type() == self.get_type())
            || self.get_arguments().iter().any(Self::has_fallible_mark)
    }

    /// Applies [`Self::mark_fallible`] to the time in each call that fails at an end of the calendar.
    pub fn mark_calendar_overflows(self) -> Self {
        self.transform(&mut |mut part| {
            if let (Some(index), Self::Call { arguments, .. }) =
                (part.find_overflowing_time(), &mut part)
            {
                let time = arguments.remove(index);
                arguments.insert(index, time.mark_fallible());
            }
            part
        })
    }

    /// Returns the index of the date or timestamp for whose least or greatest finite value this
    /// otherwise total call fails.
    fn find_overflowing_time(&self) -> Option<usize> {
        let (function @ (Function::Datetime(_) | Function::Zoned(_)), arguments) =
            self.as_call()?
        else {
            return None;
        };
        let index = arguments.iter().position(|argument| argument.get_type().is_datetime())?;
        let data_type = arguments[index].get_type();
        let ends = match data_type {
            DataType::Date => [MIN_DATE, MAX_DATE],
            _ => [MIN_TIMESTAMP, i64::MAX - 1],
        };
        let fails_at = |end| {
            let mut arguments = arguments.to_vec();
            arguments[index] = Self::literal(Value::Integer(end), data_type.clone());
            evaluate_constant(&Self::call(function, arguments, self.get_type().clone())).is_err()
        };
        (!self.is_constant() && !self.can_fail() && ends.into_iter().any(fails_at)).then_some(index)
    }

    /// Whether the outermost call succeeds for all values of its non-literal arguments.
    fn is_total_call(&self) -> bool {
        use Function::*;
        let Some((function, arguments)) = self.as_call() else { return true };
        match (function, arguments) {
            (And | Or | Not | IsNull | IsNotNull | IsNotDistinctFrom | InList, _) => true,
            (Case | Coalesce | Greatest | Least | RowHash, _) => true,
            (Any(test) | All(test), _) => test.to_function().is_comparison(),
            (Zoned(_), [.., zone_name]) if !has_full_history(zone_name) => false,
            (Cast | Zoned(ZonedFunction::Cast), [argument, ..]) => {
                is_total_cast(argument.get_type(), self.get_type())
            }
            (Divide | Modulo, [_, Self::Literal { value: Value::Integer(divisor), .. }]) => {
                *divisor > 0
            }
            (Add | Subtract | Multiply | Negate, _) => self.is_bounded_numeric(),
            (Text(function), _) => {
                use TextFunction::*;
                !matches!(
                    function,
                    Format
                        | Substring
                        | QuoteJsonKey
                        | Overlay
                        | PadLeft
                        | PadRight
                        | Repeat
                        | Replace
                        | SplitPart
                        | Chr
                )
            }
            (Array(function), _) => {
                !matches!(function, ArrayFunction::GenerateSeries | ArrayFunction::Position)
            }
            (
                Pattern(PatternFunction::Like | PatternFunction::LikeIgnoringCase),
                [_, Self::Literal { value: Value::Text(pattern), .. }],
            ) => !pattern.ends_with('\\'),
            (
                Datetime(
                    DatetimeFunction::Extract
                    | DatetimeFunction::DatePart
                    | DatetimeFunction::DateTrunc,
                )
                | Zoned(ZonedFunction::Extract | ZonedFunction::DatePart | ZonedFunction::DateTrunc),
                [unit @ Self::Literal { .. }, source, zone @ ..],
            ) if source.get_type().is_datetime() && zone.iter().all(Self::is_constant) => {
                // An invalid unit fails for every value.
                let sample = Self::literal(Value::Integer(0), source.get_type().clone());
                let arguments = [&[unit.clone(), sample], zone].concat();
                evaluate_constant(&Self::call(function, arguments, self.get_type().clone())).is_ok()
            }
            _ => function.is_comparison(),
        }
    }

    pub fn can_be_infinite_numeric(&self) -> bool {
        matches!(self.get_type(), DataType::Numeric(_)) && self.bound_digit_count().is_none()
    }

    /// Whether this is a numeric with too few integer digits to overflow.
    fn is_bounded_numeric(&self) -> bool {
        const SAFE_DIGIT_COUNT: i64 = 100_000;
        matches!(self.get_type(), DataType::Numeric(_))
            && self.bound_digit_count().is_some_and(|count| count < SAFE_DIGIT_COUNT)
    }

    fn bound_digit_count(&self) -> Option<i64> {
        use Function::{Add, Cast, Multiply, Negate, Subtract};
        match (self, self.get_type()) {
            (_, DataType::Numeric(Some((precision, _)))) => Some((*precision).into()),
            (_, data_type) if data_type.is_integer() => Some(19),
            (Self::Literal { value: Value::Numeric(value), .. }, _) => {
                (!value.is_infinite()).then(|| value.get_magnitude().max(0).into())
            }
            (
                Self::Call {
                    function: Add | Subtract | Multiply | Negate | Cast, arguments, ..
                },
                _,
            ) => arguments.iter().map(|argument| Some(argument.bound_digit_count()? + 1)).sum(),
            _ => None,
        }
    }
}

impl TextFunction {
    /// Whether the result is short, or no larger than an argument.
    fn has_bounded_result(self) -> bool {
        use TextFunction::*;
        matches!(self, Length | OctetLength | BitLength | Strpos | StartsWith | Ascii | ToHex | Md5)
            || matches!(self, Lower | Upper | Initcap | Reverse)
            || matches!(self, Left | Right | Trim | TrimLeft | TrimRight)
    }
}

impl ArrayFunction {
    /// Whether the result is short, or no larger than an argument.
    fn has_bounded_result(self) -> bool {
        use ArrayFunction::*;
        matches!(self, Contains | ContainedBy | Overlaps | Cardinality | Length | Lower)
            || matches!(self, Subscript | Slice | Dimensions | Remove)
    }
}

fn has_full_history(zone_name: &Expr) -> bool {
    let zone = zone_name.as_literal().and_then(Value::as_text).map(TimeZone::from_specification);
    matches!(zone, Some(Ok(zone)) if zone.has_full_history())
}

fn is_total_cast(source: &DataType, target: &DataType) -> bool {
    is_identity_cast(source, target)
        || target.is_text()
        || source.is_integer() && (target.is_float() || *target == DataType::Numeric(None))
        || (source.is_integer() || source.is_float()) && *target == DataType::ExactFloat
        || source.is_datetime() && matches!(target, DataType::Date | DataType::Time)
}
