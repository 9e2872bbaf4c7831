//! The forms of generated expressions.
//!
//! `$i`, `$t`, `$n`, `$f`, `$b`, `$d`, `$s` and `$a` stand for an expression of the integer, text,
//! numeric, float, Boolean, date, timestamp and array family. `$r` has the result's family. `$x`
//! has one random family throughout a template, and `$c` is a constant of that family. `$o` is a
//! comparison operator. `$v`, `$m` and `$z` have the interval, mixed-scale and signed-zero family.

use super::schema::Family;

pub const CONDITIONALS: &[&str] = &[
    "coalesce($r, $r)",
    "CASE WHEN $b THEN $r ELSE $r END",
    "CASE WHEN $b THEN $r WHEN $b THEN $r END",
    "CASE $x WHEN $c THEN $r ELSE $r END",
    "nullif($r, $r)",
    "greatest($r, $r)",
    "least($r, $r)",
];

pub fn list_scalar_templates(family: Family) -> &'static [&'static str] {
    match family {
        Family::Integer => &[
            "($i + $i)",
            "($i - $i)",
            "($i * $i)",
            "($i % 3)",
            "($i / 2)",
            "($i / nullif($i, 0))",
            "(- $i)",
            "abs($i)",
            "length($t)",
            "position($t IN $t)",
            "($n)::integer",
            "($b)::integer",
            "($d - $d)",
            "extract(month FROM $d)::integer",
            "cardinality($a)",
            "($a)[$i]",
            "scale($m * $m)",
            "extract(day FROM $v)::integer",
        ],
        Family::Text => &[
            "($t || $t)",
            "upper($t)",
            "lower($t)",
            "substring($t FROM 1 FOR 1)",
            "right($t, 1)",
            "concat($t, $i)",
            "replace($t, 'a', $t)",
            "trim(BOTH 'a' FROM $t)",
            "($i)::text",
            "($n)::text",
            "to_char($s, 'YYYY-MM')",
            "array_to_string($a, '-')",
            "($m + $i)::text",
            "concat($z, $v)",
            "ARRAY[$m, $i]::text",
        ],
        Family::Numeric => &[
            "($n + $n)",
            "($n - $i)",
            "($n * $i)",
            "round($n * $n, 2)",
            "round($n / nullif($n, 0), 2)",
            "abs($n)",
            "($i)::numeric(20,2)",
        ],
        Family::Float => &[
            "($f + $f)",
            "($f - $i)",
            "($f * $f)",
            "($f / 2)",
            "($i)::float8",
            "floor($f)",
            "abs($f)",
        ],
        Family::Boolean => &[
            "($x $o $c)",
            "($x $o $c)",
            "($x $o $x)",
            "($x $o $x)",
            "($i $o $n)",
            "($i $o $f)",
            "($d $o $s)",
            "(($s, $s) OVERLAPS ($d, $s))",
            "(($d, $v) OVERLAPS ($d, $d))",
            "($b AND $b)",
            "($b OR $b)",
            "($b OR $b)",
            "(NOT $b)",
            "($x IS NULL)",
            "($x IS NOT NULL)",
            "($x IS DISTINCT FROM $x)",
            "($x BETWEEN $c AND $x)",
            "($x NOT BETWEEN $x AND $c)",
            "($x IN ($c, $c, $x))",
            "($x NOT IN ($c, $c))",
            "(($i, $x) $o ($i, $x))",
            "($b IS NOT TRUE)",
            "($b IS FALSE)",
            "($t LIKE 'a%')",
            "($t NOT ILIKE '%b')",
            "($t ~ '^[am]')",
            "($i = ANY ($a) /* opaque */)",
            "($i $o ALL ($a) /* opaque */)",
            "($a && $a)",
            "($d + $v $o $d + $v)",
            "(scale($m) $o $i)",
            "(($z * $z)::text LIKE '-%')",
        ],
        Family::Date => &["($d + ($i)::integer)", "($s)::date"],
        Family::Timestamp => &[
            "($s + INTERVAL '13 hours')",
            "($s + INTERVAL '2 months 9 days')",
            "($d - INTERVAL '1 month')",
            "date_trunc('month', $s)",
            "($d + $v)",
        ],
        Family::Interval => &["($v + $v)", "(- $v)"],
        Family::MixedScale => &["($m + $m)", "($m * $i)"],
        Family::SignedZero => &["($z * $z)", "(- $z)"],
        Family::Array => {
            &["($a || $a)", "ARRAY[$i, $i]::integer[]", "($a)[2:]", "array_remove($a, 1)"]
        }
    }
}

/// `@` marks the position of the `FILTER` and `OVER` clauses.
pub fn list_aggregate_templates(family: Family) -> &'static [&'static str] {
    match family {
        Family::Integer => &[
            "count(*)@",
            "count(*)@",
            "count($x)@",
            "(sum($i)@)::bigint",
            "(sum($i * $i)@)::bigint",
            "min($i + $i)@",
            "max($i * $i)@",
            "max($r)@",
        ],
        Family::Numeric => {
            &["sum($n)@", "sum($n * $i)@", "round(avg($n)@, 2)", "round(avg($i)@, 2)", "min($r)@"]
        }
        Family::Float => &["sum($f)@", "sum($f * $f)@", "min($f + $f)@", "max($r)@"],
        Family::Boolean => {
            &["bool_or($b)@", "bool_and($b)@", "(count(*)@ $o 2)", "(sum($i)@ $o 5)"]
        }
        _ => &["min($r)@", "max($r)@"],
    }
}

/// The aggregates that cannot be window functions. `$1` repeats the first expression.
pub fn list_holistic_templates(family: Family) -> &'static [&'static str] {
    match family {
        Family::Integer => &[
            "count(DISTINCT $x)@",
            "count(DISTINCT $x)@",
            "(sum(DISTINCT $i)@)::bigint",
            "(array_agg($i ORDER BY $x DESC, $1)@)[1]",
            "(array_agg($i ORDER BY $1)@)[2]",
            "mode() WITHIN GROUP (ORDER BY $r)@",
        ],
        Family::Float => &[
            "percentile_cont(0.25) WITHIN GROUP (ORDER BY $f)@",
            "percentile_cont(0.5) WITHIN GROUP (ORDER BY $i DESC)@",
        ],
        Family::Text => {
            &["string_agg(DISTINCT $t, ',')@", "left(string_agg($t, '' ORDER BY $1 DESC)@, 30)"]
        }
        Family::Array => &["array_agg(DISTINCT ($i)::integer)@"],
        Family::Boolean => &["bool_or(DISTINCT $b)@"],
        _ => &["percentile_disc(0.5) WITHIN GROUP (ORDER BY $r)@", "max(DISTINCT $r)@"],
    }
}

/// Aggregates with a variable scale or a rounded value, which only the final result may have.
pub const FINAL_AGGREGATES: &[&str] = &[
    "sum($i)@",
    "/* any scale */(avg($i)@)",
    "/* any scale */(avg($n)@)",
    "avg($f)@",
    "sum($n * $n)@",
    "/* any scale */(avg(DISTINCT $i)@)",
    "/* any scale */(var_samp($i)@)",
    "/* any scale */(stddev_pop($n)@)",
    "avg($s - $s)@",
];

/// Precedes a numeric whose equal values can differ in scale. They tie in an `ORDER BY`, so under
/// a limit the marker becomes `trim_scale`.
pub const SCALE_MARKER: &str = "/* any scale */";

/// Window functions whose result does not depend on the order of peers.
pub const PEER_FRAMES: &[&str] = &[
    "",
    " RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
    " GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING",
    " RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING",
    " RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING",
];

pub const ROW_FRAMES: &[&str] =
    &["", " ROWS 2 PRECEDING", " ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING"];

pub const POSITIONAL_FUNCTIONS: &[&str] =
    &["lag($r)@", "lead($r, 2, $r)@", "first_value($r)@", "last_value($r)@", "nth_value($r, 2)@"];
