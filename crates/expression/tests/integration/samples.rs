//! Input texts for each type, separated by `;`. They favor boundaries and ties.

use cutwise_types::DataType;

const SMALL_INTEGERS: &str = "0;1;-1;2;3;-2;5;7;12;-13;28;59;100;2024";
const NUMERICS: &str = "Infinity;-Infinity;0;0.00;1;-1;2;2.5;-2.5;3.50;0.1;0.95;1.0001;10;9999;10000;0.00001;-123.456;\
    12345678.901;0.333333333333333333333;9223372036854775807;-92233720368547758.08;1e30;7e-25";
const FLOATS: &str = "0;-0;1;-1;0.5;2.5;-3.5;0.1;3;100;1234567;-0.00001234;33554450;1e15;1e23;3e38;1e-38;NaN;Infinity;-Infinity";
const TEXTS: &str = ";a;b;abc;Hello, wORLD;  pad  ;é漢ß;aXbXc;X;a,b,,c;,;it's;a\\b;12";
const DATES: &str = "2024-02-29;2023-01-31;2021-01-03;2024-12-30;2000-01-01;1969-12-31;1900-03-01;0001-01-01;0044-03-15 BC;9000-12-31;-infinity";
const TIMESTAMPS: &str = "2024-02-29 13:45:56.789012;2023-01-31 00:00;2024-03-31 02:30;2024-10-27 02:30;2024-10-27 00:30:00.5;\
    2021-01-03 23:59:59.999999;1969-12-31 12:00:01;2000-12-31 07:08:09.1;0044-03-15 10:00 BC;infinity";
/// Near changes of offset in the session time zones of `postgresql.rs`, and after year 9999.
const INSTANTS: &str = "2024-03-30 01:30+00;2024-10-27 00:45+00;2024-10-27 01:15+00;2024-11-03 04:00+00;12024-07-01 12:00+00";
const INTERVALS: &str = "0;1 day;24:00;-1 day;15 minutes;1 mon;30 days;1 year 2 mons 3 days 04:05:06.789;\
    -1 mon 40 days -30:00:00.5;1 mon -1 hour;-14 mons;1234 years";

const UNITS: &str = "microseconds;milliseconds;second;minute;HOUR;day;week;month;quarter;year;decade;century;millennium;\
    epoch;dow;isodow;doy;isoyear;julian;timezone;fortnight";
const ZONES: &str = "UTC;Europe/Oslo;america/new_york;Asia/Kolkata;CET;PDT;Nowhere/Town";
const LIKE_PATTERNS: &str =
    "%;_;;a%;%c;%b%;a_c;%X_X%;h%world;_漢_;a\\\\b;%_%_;a%b%c;(a|b)%;[a-c]+;%#%";
const REGULAR_EXPRESSIONS: &str = "a;^a.*c$;[A-Z];(a)(X)?;\\w+;\\s*;\\d{2};a|ab;[^,]*;;\\mw;[[:alpha:]]+;(;X.*?;[]a-];É;\
    (a|ab)(bc|c)?;(\\w+)+;((a)|.)*;(a?(?:ab)?)(.*)";
const NUMBER_TEMPLATES: &str =
    "999;FM999;000;990.99;FM990.00;FM999.99;9,999,999.00;FM0,000;999D9%;99.999999";
const DATETIME_TEMPLATES: &str = "YYYY-MM-DD;YYYY-MM-DD\"T\"HH24:MI:SS.US;Day, FMDDth Month YY;dy mon DD HH12 am;\
    IYYY-IW-ID;Q WW W DDD D J CC;HH24:MI:SS.MS;SSSS FF2 TZ OF;FMMonth FMHH24 BC;DD HH24;";
const TEMPLATE_INPUTS: &str = "2024-02-29;2023-02-29;20240305;05/03/2024;2024-03-05 17:04:09.25;5 Mar 24 07:15 pm;2024-03-05 10:00 -05:30;\
    2024-03-05 10:00-05:30";
const INPUT_TEMPLATES: &str = "YYYY-MM-DD;YYYYMMDD;DD/MM/YYYY;YYYY-MM-DD HH24:MI:SS.MS;DD Mon YY HH12:MI AM;YYYY-MM-DD HH24:MI TZH:TZM";

const DATETIME_SPELLINGS: &str = "2024-3-5;20240305;240305;2024/03/05;3/5/2024;3/5/24;13/5/2024;05-Mar-2024;March 5, 2024;5 march 2024;\
    Tue Mar 5 10:11:12 2024;2024-03-05T10:11:12Z;2024-03-05 10:11:12+02;2024-03-05 10:11:12.5 -0530;2024-03-05 10:11-05:30;\
    2024-03-05 10:11:12.1234565;2024-03-05 23:59:59.9999999;2024-03-05 24:00;2024-03-05 25:00;2024-03-05 10:11:60;\
    2024-03-05 12:30 AM;2024-03-05 1:30pm;2024-07-05 10:00 Europe/Oslo;2024-07-05 10:00 PST;20240305T101112;20240305 1011;\
    2023-02-29;0000-01-01;12024-01-01;epoch;2024-03;;soon; 2024-03-05 ";
const INTERVAL_SPELLINGS: &str = "1.5 years;1.75 months;1.5 weeks;-1.25 days;0.5 hours;90 min;1h 30m;1h30m;2.5;1 2:03:04;1-2;-1-2;\
    1:30.5;-1:30;@ 1 day 2 hours ago;3 ms 4 us;P1Y2M3DT4H5M6.5S;PT-90M;P2W;1 day 1 day;1 quarter;3000000000 days;;day;1 day, 2 hours;\
    1:30 0.5 days";
const NUMBER_SPELLINGS: &str = " 12 ;+7;-0;1.;.5;1e3;1.50E-2;1e400;1e-400;1e;;-;1 2;0x1;1_0;32768;2147483648;9223372036854775808;inf;nan";
const ARRAY_SPELLINGS: &str =
    "{}; { 1 , 2 } ;{\"1\",null};{\"null\"};{a b,\"c,d\",\"\"};{a\\,b,\"\\\"\"};{1,};{1;1,2;{1}2";

pub fn list_types() -> Vec<DataType> {
    use DataType::*;
    let scalars = [
        Boolean,
        SmallInt,
        Integer,
        BigInt,
        Numeric(None),
        Real,
        Double,
        Text,
        Varchar(None),
        Date,
        Time,
        Timestamp,
        TimestampTz,
        Interval,
    ];
    scalars.into_iter().chain([Integer.to_array(), Text.to_array()]).collect()
}

/// Returns valid inputs of `data_type` for argument `index` of the function `name`.
pub fn list_samples(name: &str, index: usize, types: &[DataType]) -> Vec<&'static str> {
    let has_small_arguments =
        ["lpad", "rpad", "repeat", "factorial", "generate_series", "round", "trunc", "overlay"]
            .contains(&name)
            || name.starts_with("make_");
    split_samples(&match &types[index] {
        DataType::Boolean => vec!["t;f"],
        data_type if data_type.is_integer() && has_small_arguments => vec![SMALL_INTEGERS],
        DataType::SmallInt => vec![SMALL_INTEGERS, "32767;-32768"],
        DataType::Integer => vec![SMALL_INTEGERS, "2147483647;-2147483648"],
        DataType::BigInt => {
            vec![SMALL_INTEGERS, "9007199254740993;9223372036854775807;-9223372036854775808"]
        }
        DataType::Numeric(_) if name == "generate_series" => vec!["0;1;0.25;-0.5;3.0"],
        DataType::Numeric(_) => vec![NUMERICS],
        DataType::Real => vec![FLOATS],
        DataType::Double => vec![FLOATS, "1.7e308;5e-324;1709214356.789012"],
        _ if name == "generate_series" && types[index].is_datetime() => {
            vec!["2024-01-31;2024-04-02 10:00"]
        }
        DataType::Interval if name == "generate_series" => vec!["0;1 mon;-20 days"],
        DataType::Date => vec![DATES],
        DataType::Time => vec!["00:00;24:00;02:30;13:45:56.789012;23:59:59.999999"],
        DataType::Timestamp => vec![TIMESTAMPS],
        DataType::TimestampTz => vec![TIMESTAMPS, INSTANTS],
        DataType::Interval => vec![INTERVALS],
        DataType::Array(element_type) if element_type.is_text() => {
            vec!["{};{a};{a,b,abc};{b,NULL,\"x y\"}"]
        }
        DataType::Array(element_type) if element_type.is_number() => {
            vec!["{};{1};{1,2,3};{2,NULL,2}"]
        }
        DataType::Array(_) => vec!["{};{NULL}"],
        _ => vec![select_texts(name, index, &types[0])],
    })
}

fn select_texts(name: &str, index: usize, first_type: &DataType) -> &'static str {
    let is_like = name.contains("~~") || ["like", "ilike", "similar to"].contains(&name);
    let is_regex = name.starts_with("regexp") || ["~", "~*", "substring"].contains(&name);
    match (name, index) {
        ("extract" | "date_part" | "date_trunc", 0) => UNITS,
        ("date_trunc" | "timezone" | "make_timestamptz", _) => ZONES,
        ("to_char", _) if first_type.is_number() => NUMBER_TEMPLATES,
        ("to_char", _) => DATETIME_TEMPLATES,
        ("to_date" | "to_timestamp", 0) => TEMPLATE_INPUTS,
        ("to_date" | "to_timestamp", _) => INPUT_TEMPLATES,
        ("format", 0) => "%s;%s=%L;100%%;%",
        (_, 1) if is_like => LIKE_PATTERNS,
        (_, 2) if is_like => "#;;ab",
        (_, 1) if is_regex => REGULAR_EXPRESSIONS,
        ("regexp_replace", 2) => ";-;<\\1\\&\\\\>",
        (_, 2..) if is_regex => "i;g;gi;",
        _ => TEXTS,
    }
}

/// Returns unusual and invalid input texts of `data_type`.
pub fn list_spellings(data_type: &DataType) -> Vec<&'static str> {
    split_samples(&[match data_type {
        DataType::Boolean => "TRUE; yes ;of;o;1;2;",
        DataType::Interval => INTERVAL_SPELLINGS,
        DataType::Array(_) => ARRAY_SPELLINGS,
        DataType::Time => {
            "10:11;1:2:3.5;24:00;24:00:01;12:30 am;1:30pm;10:11+02;2024-03-05 10:11;2024-03-05;10:61;"
        }
        _ if data_type.is_datetime() => DATETIME_SPELLINGS,
        _ => NUMBER_SPELLINGS,
    }])
}

fn split_samples(lists: &[&'static str]) -> Vec<&'static str> {
    lists.iter().flat_map(|list| list.split(';')).collect()
}
