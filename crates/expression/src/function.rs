//! Scalar operators and functions.

use serde::{Deserialize, Serialize};

/// An operator or function. Its arguments have been coerced to one of its signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Function {
    /// Takes two or more arguments, as does `Or`.
    And,
    Or,
    Not,
    IsNull,
    IsNotNull,
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    IsNotDistinctFrom,
    /// The first argument is tested against the others.
    InList,
    /// Converts the argument to the call's type, by the rules of an explicit cast.
    Cast,
    /// Converts text to the call's `VARCHAR(n)` type, with an error where `Cast` would truncate.
    /// With its argument's own type, it returns that argument; see [`crate::Expr::mark_fallible`].
    CheckLength,
    /// Returns its float or `ExactFloat` argument, or raises SQLSTATE 22P01 if that is not finite.
    CheckFinite,
    /// Returns the only value of a column in a group, or raises SQLSTATE 21000 if it has several.
    /// The arguments are its minimum, its maximum, whether it has a NULL, and its name.
    CheckSingleValue,
    /// The arguments are pairs of a condition and a result, followed by the `ELSE` result.
    Case,
    Coalesce,
    /// With an `ExactFloat` result, this, `Subtract` and `Multiply` are exact, and each argument
    /// may be an `ExactFloat`, a float, an integer or an integral numeric.
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
    Negate,
    Greatest,
    Least,
    /// `value operator ANY (array)`.
    Any(ElementTest),
    /// `value operator ALL (array)`.
    All(ElementTest),
    Math(MathFunction),
    Text(TextFunction),
    Pattern(PatternFunction),
    Datetime(DatetimeFunction),
    Array(ArrayFunction),
    Finalize(Finalizer),
    Zoned(ZonedFunction),
    /// Hashes all arguments but the last, a `BIGINT` literal, to a nonnegative integer below that.
    HashBucket,
    /// Raises [`SqlState::PREFIX_EXHAUSTED`](cutwise_types::SqlState) if its argument is true, and
    /// otherwise returns false.
    CheckPrefix,
    /// The arguments are a number or a time, a lower and an upper bound of its type, and a `BIGINT`
    /// literal `n`. The result is a nondecreasing function of the value, from -1 to `n + 1`, which
    /// divides the range evenly.
    RangeBucket,
    /// Returns [`hash_exact_row`](cutwise_types::hash_exact_row) of its arguments, as a `BIGINT`.
    RowHash,
    /// Raises SQLSTATE 0A000 with its text argument, so that a feature is refused only for some row.
    RaiseUnsupported,
}

/// A function of `TIMESTAMPTZ` in a session time zone, whose name is an additional last argument.
/// The function of the same name without that argument works in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ZonedFunction {
    Cast,
    /// The arguments are the timestamp and then the interval.
    Add,
    Extract,
    DatePart,
    DateTrunc,
    Age,
    ToChar,
    FromText,
    GenerateSeries,
}

/// The operator of `ANY` or `ALL`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ElementTest {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    Like,
    LikeIgnoringCase,
    RegexLike,
    RegexLikeIgnoringCase,
}

/// Computes an aggregate from exact counts and sums, so that it is independent of merge order.
///
/// `count` is an integer or a numeric. The sums are all numerics, which give a `NUMERIC`, or all
/// `ExactFloat`s, which give a `DOUBLE PRECISION` rounded once. A NULL argument gives NULL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Finalizer {
    /// The arguments are `count` and `sum(x)`. The sum may also be an interval.
    Average,
    /// The arguments of this and the next three are `count`, `sum(x)` and `sum(x * x)`.
    VariancePopulation,
    VarianceSample,
    StddevPopulation,
    StddevSample,
    /// The arguments of this and the next two are `count`, `sum(x)`, `sum(y)` and `sum(x * y)`.
    CovariancePopulation,
    CovarianceSample,
    /// `regr_sxy`; with `x` for `y`, also `regr_sxx` and `regr_syy`.
    CenteredProductSum,
    /// The arguments of this and the rest are `count`, `sum(x)`, `sum(y)`, `sum(x * y)`,
    /// `sum(x * x)` and `sum(y * y)`, where `x` is the independent variable.
    Correlation,
    RegressionSlope,
    RegressionIntercept,
    RegressionRSquared,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MathFunction {
    Abs,
    Sign,
    Ceil,
    Floor,
    Round,
    Trunc,
    Sqrt,
    Cbrt,
    Exp,
    Ln,
    Log,
    Power,
    Div,
    Gcd,
    Lcm,
    Factorial,
    Scale,
    MinScale,
    TrimScale,
    WidthBucket,
    Pi,
    Degrees,
    Radians,
    Sin,
    Cos,
    Tan,
    Cot,
    Asin,
    Acos,
    Atan,
    Atan2,
    Sinh,
    Cosh,
    Tanh,
    BitAnd,
    BitOr,
    BitXor,
    BitNot,
    ShiftLeft,
    ShiftRight,
    ToChar,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TextFunction {
    /// The `||` operator.
    Append,
    Concat,
    ConcatWithSeparator,
    Format,
    Length,
    OctetLength,
    BitLength,
    Lower,
    Upper,
    Initcap,
    QuoteIdentifier,
    /// The JSON string of a key. A NUL character, which no text contains, stands for a NULL key.
    QuoteJsonKey,
    Substring,
    Left,
    Right,
    Overlay,
    Strpos,
    StartsWith,
    Replace,
    Translate,
    Trim,
    TrimLeft,
    TrimRight,
    PadLeft,
    PadRight,
    Repeat,
    Reverse,
    SplitPart,
    StringToArray,
    Ascii,
    Chr,
    ToHex,
    Md5,
    QuoteLiteral,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PatternFunction {
    /// The arguments of this and the next two are the text, the pattern and an optional escape.
    Like,
    LikeIgnoringCase,
    SimilarTo,
    RegexLike,
    RegexLikeIgnoringCase,
    RegexSubstring,
    RegexWholeMatch,
    RegexMatch,
    RegexReplace,
    RegexCount,
    RegexSplit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DatetimeFunction {
    Extract,
    DatePart,
    DateTrunc,
    DateBin,
    Age,
    AtTimeZone,
    MakeDate,
    MakeTime,
    MakeTimestamp,
    MakeInterval,
    JustifyDays,
    JustifyHours,
    JustifyInterval,
    IsFinite,
    FromEpoch,
    ToChar,
    /// `to_date` and `to_timestamp` with a template.
    FromText,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ArrayFunction {
    /// `ARRAY[...]`.
    Construct,
    /// `array[index]`.
    Subscript,
    /// `array[lower:upper]`.
    Slice,
    Concatenate,
    Append,
    Prepend,
    Contains,
    ContainedBy,
    Overlaps,
    Cardinality,
    Length,
    Lower,
    Dimensions,
    Position,
    Positions,
    Remove,
    Replace,
    ToString,
    /// Returns the rows of `generate_series` as an array.
    GenerateSeries,
}

impl ElementTest {
    pub(crate) const ALL: [Self; 10] = [
        Self::Equal,
        Self::NotEqual,
        Self::Less,
        Self::LessOrEqual,
        Self::Greater,
        Self::GreaterOrEqual,
        Self::Like,
        Self::LikeIgnoringCase,
        Self::RegexLike,
        Self::RegexLikeIgnoringCase,
    ];

    pub fn to_function(self) -> Function {
        match self {
            Self::Equal => Function::Equal,
            Self::NotEqual => Function::NotEqual,
            Self::Less => Function::Less,
            Self::LessOrEqual => Function::LessOrEqual,
            Self::Greater => Function::Greater,
            Self::GreaterOrEqual => Function::GreaterOrEqual,
            Self::Like => Function::Pattern(PatternFunction::Like),
            Self::LikeIgnoringCase => Function::Pattern(PatternFunction::LikeIgnoringCase),
            Self::RegexLike => Function::Pattern(PatternFunction::RegexLike),
            Self::RegexLikeIgnoringCase => {
                Function::Pattern(PatternFunction::RegexLikeIgnoringCase)
            }
        }
    }
}

impl Function {
    /// Whether the result is NULL whenever any argument is NULL.
    pub fn is_strict(self) -> bool {
        match self {
            Self::And
            | Self::Or
            | Self::IsNull
            | Self::IsNotNull
            | Self::IsNotDistinctFrom
            | Self::InList
            | Self::CheckSingleValue
            | Self::RowHash
            | Self::Case
            | Self::Coalesce
            | Self::Greatest
            | Self::Least
            | Self::Any(_)
            | Self::All(_) => false,
            Self::Text(function) => {
                use TextFunction::*;
                !matches!(function, Concat | ConcatWithSeparator | Format | StringToArray)
            }
            Self::Array(function) => {
                use ArrayFunction::*;
                !matches!(
                    function,
                    Construct
                        | Concatenate
                        | Append
                        | Prepend
                        | Position
                        | Positions
                        | Remove
                        | Replace
                        | ToString
                )
            }
            _ => true,
        }
    }

    /// Whether this is one of `=`, `<>`, `<`, `<=`, `>` and `>=`.
    pub fn is_comparison(self) -> bool {
        self.negate_comparison().is_some()
    }

    /// The comparison that gives the same result with its arguments swapped.
    pub fn commute_comparison(self) -> Option<Self> {
        Some(match self {
            Self::Equal | Self::NotEqual => self,
            Self::Less => Self::Greater,
            Self::LessOrEqual => Self::GreaterOrEqual,
            Self::Greater => Self::Less,
            Self::GreaterOrEqual => Self::LessOrEqual,
            _ => return None,
        })
    }

    pub fn negate_comparison(self) -> Option<Self> {
        Some(match self {
            Self::Equal => Self::NotEqual,
            Self::NotEqual => Self::Equal,
            Self::Less => Self::GreaterOrEqual,
            Self::LessOrEqual => Self::Greater,
            Self::Greater => Self::LessOrEqual,
            Self::GreaterOrEqual => Self::Less,
            _ => return None,
        })
    }

    /// Whether this comparison is true of arguments that have `ordering`.
    pub fn accepts_ordering(self, ordering: std::cmp::Ordering) -> bool {
        match self {
            Self::NotEqual => ordering.is_ne(),
            Self::Less => ordering.is_lt(),
            Self::LessOrEqual => ordering.is_le(),
            Self::Greater => ordering.is_gt(),
            Self::GreaterOrEqual => ordering.is_ge(),
            _ => ordering.is_eq(),
        }
    }
}
