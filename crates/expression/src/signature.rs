//! The overloads of every operator and function.

use std::collections::BTreeSet;

use cutwise_types::DataType;

use crate::{
    ArrayFunction, DatetimeFunction, Function, MathFunction, PatternFunction, TextFunction,
};

/// The declared type of a parameter or result. The concrete names are PostgreSQL's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TypePattern {
    Bool,
    Int2,
    Int4,
    Int8,
    Numeric,
    Float4,
    Float8,
    Text,
    Date,
    Time,
    Uuid,
    Timestamp,
    TimestampTz,
    Interval,
    ExactFloat,
    ArrayOf(&'static Self),
    /// Any type but an array.
    Scalar,
    /// The common type of all `Element` arguments and of the elements of all `Array` arguments.
    Element,
    Array,
}

impl TypePattern {
    /// Returns `None` for a polymorphic pattern.
    pub fn to_concrete_type(self) -> Option<DataType> {
        Some(match self {
            Self::Bool => DataType::Boolean,
            Self::Int2 => DataType::SmallInt,
            Self::Int4 => DataType::Integer,
            Self::Int8 => DataType::BigInt,
            Self::Numeric => DataType::Numeric(None),
            Self::Float4 => DataType::Real,
            Self::Float8 => DataType::Double,
            Self::Text => DataType::Text,
            Self::Date => DataType::Date,
            Self::Time => DataType::Time,
            Self::Uuid => DataType::Uuid,
            Self::Timestamp => DataType::Timestamp,
            Self::TimestampTz => DataType::TimestampTz,
            Self::Interval => DataType::Interval,
            Self::ExactFloat => DataType::ExactFloat,
            Self::ArrayOf(element) => element.to_concrete_type()?.to_array(),
            Self::Scalar | Self::Element | Self::Array => return None,
        })
    }
}

/// The parameter types and the result type.
pub type Overload = (&'static [TypePattern], TypePattern);

/// The SQL names of a function, the function, and its overloads.
type Definition = (&'static [&'static str], Function, &'static [Overload]);

pub fn find_overloads(name: &str) -> impl Iterator<Item = (Function, Overload)> {
    iterate_definitions().filter(move |(names, ..)| names.contains(&name)).flat_map(
        |(_, function, overloads)| overloads.iter().map(|overload| (*function, *overload)),
    )
}

/// Lists the names and operator symbols that have overloads.
pub fn list_function_names() -> BTreeSet<&'static str> {
    iterate_definitions().flat_map(|(names, ..)| *names).copied().collect()
}

pub fn get_function_name(function: Function) -> Option<&'static str> {
    iterate_definitions().find(|definition| definition.1 == function).map(|(names, ..)| names[0])
}

fn iterate_definitions() -> impl Iterator<Item = &'static Definition> {
    [OPERATORS, MATH, TEXT, PATTERNS, DATETIMES, ARRAYS].into_iter().flatten()
}

macro_rules! overloads {
    ($(($($parameter:expr),*) -> $result:expr),* $(,)?) => {{
        use TypePattern::*;
        &[$((&[$($parameter),*], $result)),*]
    }};
}

/// Each entry is `names => function: overloads;`, with a list in brackets or a constant's name.
macro_rules! define {
    (@overloads [$($list:tt)*]) => { overloads!($($list)*) };
    (@overloads $constant:ident) => { $constant };
    ($group:ident($enumeration:ident); $($($name:literal)|+ => $function:ident: $overloads:tt;)*) => {
        &[$((&[$($name),+], Function::$group($enumeration::$function), define!(@overloads $overloads))),*]
    };
    ($($($name:literal)|+ => $function:ident: $overloads:tt;)*) => {
        &[$((&[$($name),+], Function::$function, define!(@overloads $overloads))),*]
    };
}

// The mixed float overloads make `REAL` with any other number resolve to `DOUBLE PRECISION`.
const COMPARISON: &[Overload] = overloads! {
    (Uuid, Uuid) -> Bool,
    (Bool, Bool) -> Bool, (Int2, Int2) -> Bool, (Int4, Int4) -> Bool, (Int8, Int8) -> Bool,
    (Numeric, Numeric) -> Bool, (Float4, Float4) -> Bool, (Float8, Float8) -> Bool,
    (Float4, Float8) -> Bool, (Float8, Float4) -> Bool, (Text, Text) -> Bool, (Date, Date) -> Bool,
    (Timestamp, Timestamp) -> Bool, (TimestampTz, TimestampTz) -> Bool,
    (Time, Time) -> Bool, (Interval, Interval) -> Bool, (Array, Array) -> Bool,
};
const ARITHMETIC: &[Overload] = overloads! {
    (Int2, Int2) -> Int2, (Int4, Int4) -> Int4, (Int8, Int8) -> Int8, (Numeric, Numeric) -> Numeric,
    (Float4, Float4) -> Float4, (Float8, Float8) -> Float8,
    (Float4, Float8) -> Float8, (Float8, Float4) -> Float8, (ExactFloat, ExactFloat) -> ExactFloat,
};
const UNARY_ARITHMETIC: &[Overload] = overloads! {
    (Int2) -> Int2, (Int4) -> Int4, (Int8) -> Int8, (Numeric) -> Numeric,
    (Float4) -> Float4, (Float8) -> Float8,
};

const OPERATORS: &[Definition] = define! {
    "=" => Equal: COMPARISON;
    "<>" | "!=" => NotEqual: COMPARISON;
    "<" => Less: COMPARISON;
    "<=" => LessOrEqual: COMPARISON;
    ">" => Greater: COMPARISON;
    ">=" => GreaterOrEqual: COMPARISON;
    "is not distinct from" => IsNotDistinctFrom: COMPARISON;
    "+" => Add: ARITHMETIC;
    "+" => Add: [
        (Date, Int4) -> Date, (Int4, Date) -> Date, (Interval, Interval) -> Interval,
        (Date, Interval) -> Timestamp, (Interval, Date) -> Timestamp,
        (Timestamp, Interval) -> Timestamp, (Interval, Timestamp) -> Timestamp,
        (TimestampTz, Interval) -> TimestampTz, (Interval, TimestampTz) -> TimestampTz,
        (Date, Time) -> Timestamp, (Time, Date) -> Timestamp,
        (Time, Interval) -> Time, (Interval, Time) -> Time,
    ];
    "+" => Cast: UNARY_ARITHMETIC;
    "-" => Subtract: ARITHMETIC;
    "-" => Subtract: [
        (Date, Int4) -> Date, (Date, Date) -> Int4, (Interval, Interval) -> Interval,
        (Date, Interval) -> Timestamp, (Timestamp, Interval) -> Timestamp,
        (TimestampTz, Interval) -> TimestampTz, (Time, Interval) -> Time, (Time, Time) -> Interval,
        (Timestamp, Timestamp) -> Interval, (TimestampTz, TimestampTz) -> Interval,
    ];
    "-" => Negate: UNARY_ARITHMETIC;
    "-" => Negate: [(Interval) -> Interval];
    "*" => Multiply: ARITHMETIC;
    "*" => Multiply: [(Interval, Float8) -> Interval, (Float8, Interval) -> Interval];
    "/" => Divide: ARITHMETIC;
    "/" => Divide: [(Interval, Float8) -> Interval];
    "%" | "mod" => Modulo: BITWISE;
    "%" | "mod" => Modulo: [(Numeric, Numeric) -> Numeric];
};

const FLOAT: &[Overload] = overloads! { (Float8) -> Float8 };
const FLOAT_OR_NUMERIC: &[Overload] = overloads! { (Float8) -> Float8, (Numeric) -> Numeric };
const ROUNDING: &[Overload] = overloads! {
    (Float8) -> Float8, (Numeric) -> Numeric, (Numeric, Int4) -> Numeric,
};
const DIVISIBILITY: &[Overload] = overloads! {
    (Int4, Int4) -> Int4, (Int8, Int8) -> Int8, (Numeric, Numeric) -> Numeric,
};
const BITWISE: &[Overload] = overloads! {
    (Int2, Int2) -> Int2, (Int4, Int4) -> Int4, (Int8, Int8) -> Int8,
};
const SHIFT: &[Overload] = overloads! {
    (Int2, Int4) -> Int2, (Int4, Int4) -> Int4, (Int8, Int4) -> Int8,
};

const MATH: &[Definition] = define! {
    Math(MathFunction);
    "abs" | "@" => Abs: UNARY_ARITHMETIC;
    "sign" => Sign: FLOAT_OR_NUMERIC;
    "ceil" | "ceiling" => Ceil: FLOAT_OR_NUMERIC;
    "floor" => Floor: FLOAT_OR_NUMERIC;
    "round" => Round: ROUNDING;
    "trunc" => Trunc: ROUNDING;
    "sqrt" => Sqrt: FLOAT_OR_NUMERIC;
    "|/" => Sqrt: FLOAT;
    "cbrt" | "||/" => Cbrt: FLOAT;
    "exp" => Exp: FLOAT_OR_NUMERIC;
    "ln" => Ln: FLOAT_OR_NUMERIC;
    "log" | "log10" => Log: FLOAT_OR_NUMERIC;
    "log" => Log: [(Numeric, Numeric) -> Numeric];
    "power" | "pow" | "^" => Power: [(Float8, Float8) -> Float8, (Numeric, Numeric) -> Numeric];
    "div" => Div: [(Numeric, Numeric) -> Numeric];
    "gcd" => Gcd: DIVISIBILITY;
    "lcm" => Lcm: DIVISIBILITY;
    "factorial" => Factorial: [(Int8) -> Numeric];
    "scale" => Scale: [(Numeric) -> Int4];
    "min_scale" => MinScale: [(Numeric) -> Int4];
    "trim_scale" => TrimScale: [(Numeric) -> Numeric];
    "width_bucket" => WidthBucket: [
        (Float8, Float8, Float8, Int4) -> Int4, (Numeric, Numeric, Numeric, Int4) -> Int4,
    ];
    "pi" => Pi: [() -> Float8];
    "degrees" => Degrees: FLOAT;
    "radians" => Radians: FLOAT;
    "sin" => Sin: FLOAT;
    "cos" => Cos: FLOAT;
    "tan" => Tan: FLOAT;
    "cot" => Cot: FLOAT;
    "asin" => Asin: FLOAT;
    "acos" => Acos: FLOAT;
    "atan" => Atan: FLOAT;
    "atan2" => Atan2: [(Float8, Float8) -> Float8];
    "sinh" => Sinh: FLOAT;
    "cosh" => Cosh: FLOAT;
    "tanh" => Tanh: FLOAT;
    "&" => BitAnd: BITWISE;
    "|" => BitOr: BITWISE;
    "#" => BitXor: BITWISE;
    "~" => BitNot: [(Int2) -> Int2, (Int4) -> Int4, (Int8) -> Int8];
    "<<" => ShiftLeft: SHIFT;
    ">>" => ShiftRight: SHIFT;
    "to_char" => ToChar: [
        (Int4, Text) -> Text, (Int8, Text) -> Text, (Numeric, Text) -> Text,
        (Float4, Text) -> Text, (Float8, Text) -> Text,
    ];
};

const TRIM: &[Overload] = overloads! { (Text) -> Text, (Text, Text) -> Text };
const PAD: &[Overload] = overloads! { (Text, Int4) -> Text, (Text, Int4, Text) -> Text };

// The variadic functions have no overloads, and are listed for their names.
const VARIADIC: &[Overload] = &[];

const TEXT: &[Definition] = define! {
    Text(TextFunction);
    "||" => Append: [(Text, Text) -> Text, (Text, Scalar) -> Text, (Scalar, Text) -> Text];
    "concat" => Concat: VARIADIC;
    "concat_ws" => ConcatWithSeparator: VARIADIC;
    "format" => Format: VARIADIC;
    "length" | "char_length" | "character_length" => Length: [(Text) -> Int4];
    "octet_length" => OctetLength: [(Text) -> Int4];
    "bit_length" => BitLength: [(Text) -> Int4];
    "lower" => Lower: [(Text) -> Text];
    "upper" => Upper: [(Text) -> Text];
    "initcap" => Initcap: [(Text) -> Text];
    "quote_ident" => QuoteIdentifier: [(Text) -> Text];
    "substring" | "substr" => Substring: [(Text, Int4) -> Text, (Text, Int4, Int4) -> Text];
    "left" => Left: [(Text, Int4) -> Text];
    "right" => Right: [(Text, Int4) -> Text];
    "overlay" => Overlay: [(Text, Text, Int4) -> Text, (Text, Text, Int4, Int4) -> Text];
    "strpos" | "position" => Strpos: [(Text, Text) -> Int4];
    "starts_with" | "^@" => StartsWith: [(Text, Text) -> Bool];
    "replace" => Replace: [(Text, Text, Text) -> Text];
    "translate" => Translate: [(Text, Text, Text) -> Text];
    "btrim" | "trim" => Trim: TRIM;
    "ltrim" => TrimLeft: TRIM;
    "rtrim" => TrimRight: TRIM;
    "lpad" => PadLeft: PAD;
    "rpad" => PadRight: PAD;
    "repeat" => Repeat: [(Text, Int4) -> Text];
    "reverse" => Reverse: [(Text) -> Text];
    "split_part" => SplitPart: [(Text, Text, Int4) -> Text];
    "string_to_array" => StringToArray: SPLIT;
    "ascii" => Ascii: [(Text) -> Int4];
    "chr" => Chr: [(Int4) -> Text];
    "to_hex" => ToHex: [(Int4) -> Text, (Int8) -> Text];
    "md5" => Md5: [(Text) -> Text];
    "quote_literal" => QuoteLiteral: [(Text) -> Text, (Scalar) -> Text];
};

const MATCH: &[Overload] = overloads! { (Text, Text) -> Bool, (Text, Text, Text) -> Bool };
const SPLIT: &[Overload] = overloads! {
    (Text, Text) -> ArrayOf(&Text), (Text, Text, Text) -> ArrayOf(&Text),
};

const PATTERNS: &[Definition] = define! {
    Pattern(PatternFunction);
    "like" | "~~" => Like: MATCH;
    "ilike" | "~~*" => LikeIgnoringCase: MATCH;
    "similar to" => SimilarTo: MATCH;
    "regexp_like" | "~" => RegexLike: MATCH;
    "~*" => RegexLikeIgnoringCase: [(Text, Text) -> Bool];
    "substring" => RegexSubstring: [(Text, Text) -> Text, (Text, Text, Text) -> Text];
    "regexp_substr" => RegexWholeMatch: [(Text, Text) -> Text];
    "regexp_match" => RegexMatch: SPLIT;
    "regexp_replace" => RegexReplace: [
        (Text, Text, Text) -> Text, (Text, Text, Text, Text) -> Text,
    ];
    "regexp_count" => RegexCount: [(Text, Text) -> Int4];
    "regexp_split_to_array" => RegexSplit: SPLIT;
};

const DATETIMES: &[Definition] = define! {
    Datetime(DatetimeFunction);
    "extract" => Extract: [
        (Text, Date) -> Numeric, (Text, Timestamp) -> Numeric, (Text, TimestampTz) -> Numeric,
        (Text, Time) -> Numeric, (Text, Interval) -> Numeric,
    ];
    "date_part" => DatePart: [
        (Text, Date) -> Float8, (Text, Timestamp) -> Float8, (Text, TimestampTz) -> Float8,
        (Text, Time) -> Float8, (Text, Interval) -> Float8,
    ];
    "date_trunc" => DateTrunc: [
        (Text, Timestamp) -> Timestamp, (Text, TimestampTz) -> TimestampTz,
        (Text, TimestampTz, Text) -> TimestampTz, (Text, Interval) -> Interval,
    ];
    "date_bin" => DateBin: [
        (Interval, Timestamp, Timestamp) -> Timestamp,
        (Interval, TimestampTz, TimestampTz) -> TimestampTz,
    ];
    "age" => Age: [(Timestamp, Timestamp) -> Interval, (TimestampTz, TimestampTz) -> Interval];
    "timezone" => AtTimeZone: [
        (Text, Timestamp) -> TimestampTz, (Text, TimestampTz) -> Timestamp,
        (Interval, Timestamp) -> TimestampTz, (Interval, TimestampTz) -> Timestamp,
    ];
    "make_date" => MakeDate: [(Int4, Int4, Int4) -> Date];
    "make_time" => MakeTime: [(Int4, Int4, Float8) -> Time];
    "make_timestamp" => MakeTimestamp: [(Int4, Int4, Int4, Int4, Int4, Float8) -> Timestamp];
    "make_timestamptz" => MakeTimestamp: [
        (Int4, Int4, Int4, Int4, Int4, Float8) -> TimestampTz,
        (Int4, Int4, Int4, Int4, Int4, Float8, Text) -> TimestampTz,
    ];
    "make_interval" => MakeInterval: [
        () -> Interval, (Int4) -> Interval, (Int4, Int4) -> Interval,
        (Int4, Int4, Int4) -> Interval, (Int4, Int4, Int4, Int4) -> Interval,
        (Int4, Int4, Int4, Int4, Int4) -> Interval,
        (Int4, Int4, Int4, Int4, Int4, Int4) -> Interval,
        (Int4, Int4, Int4, Int4, Int4, Int4, Float8) -> Interval,
    ];
    "justify_days" => JustifyDays: [(Interval) -> Interval];
    "justify_hours" => JustifyHours: [(Interval) -> Interval];
    "justify_interval" => JustifyInterval: [(Interval) -> Interval];
    "isfinite" => IsFinite: [
        (Date) -> Bool, (Timestamp) -> Bool, (TimestampTz) -> Bool, (Interval) -> Bool,
    ];
    "to_timestamp" => FromEpoch: [(Float8) -> TimestampTz];
    "to_timestamp" => FromText: [(Text, Text) -> TimestampTz];
    "to_date" => FromText: [(Text, Text) -> Date];
    "to_char" => ToChar: [
        (Timestamp, Text) -> Text, (TimestampTz, Text) -> Text, (Interval, Text) -> Text,
    ];
};

const ARRAYS: &[Definition] = define! {
    Array(ArrayFunction);
    "[]" => Subscript: [(Array, Int4) -> Element];
    "[:]" => Slice: [(Array, Int4, Int4) -> Array];
    "array_cat" | "||" => Concatenate: [(Array, Array) -> Array];
    "array_append" | "||" => Append: [(Array, Element) -> Array];
    "array_prepend" | "||" => Prepend: [(Element, Array) -> Array];
    "@>" => Contains: [(Array, Array) -> Bool];
    "<@" => ContainedBy: [(Array, Array) -> Bool];
    "&&" => Overlaps: [(Array, Array) -> Bool];
    "cardinality" => Cardinality: [(Array) -> Int4];
    "array_length" | "array_upper" => Length: [(Array, Int4) -> Int4];
    "array_lower" => Lower: [(Array, Int4) -> Int4];
    "array_ndims" => Dimensions: [(Array) -> Int4];
    "array_position" => Position: [(Array, Element) -> Int4, (Array, Element, Int4) -> Int4];
    "array_positions" => Positions: [(Array, Element) -> ArrayOf(&Int4)];
    "array_remove" => Remove: [(Array, Element) -> Array];
    "array_replace" => Replace: [(Array, Element, Element) -> Array];
    "array_to_string" => ToString: [(Array, Text) -> Text, (Array, Text, Text) -> Text];
    "generate_series" => GenerateSeries: [
        (Int4, Int4) -> ArrayOf(&Int4), (Int4, Int4, Int4) -> ArrayOf(&Int4),
        (Int8, Int8) -> ArrayOf(&Int8), (Int8, Int8, Int8) -> ArrayOf(&Int8),
        (Numeric, Numeric) -> ArrayOf(&Numeric), (Numeric, Numeric, Numeric) -> ArrayOf(&Numeric),
        (Timestamp, Timestamp, Interval) -> ArrayOf(&Timestamp),
        (TimestampTz, TimestampTz, Interval) -> ArrayOf(&TimestampTz),
    ];
};
