//! Changes the literals that a query compares with columns, so that it meets its cached plan.

use std::sync::LazyLock;

use regex::{Captures, Regex};

/// Captures the text before a compared literal, and the part of that literal which changes.
static COMPARED_LITERAL: LazyLock<Regex> = LazyLock::new(|| {
    let comparison = r"\br\d+\.\w+ (?:NOT )?(?:[<>=]+ |BETWEEN |IN \()\(*";
    Regex::new(&format!(r"({comparison}(?:-|DATE '2024-|TIMESTAMP '2024-|')?)(\d+|[ab])\b"))
        .expect("the pattern is valid")
});

/// Adds `shift` to every `shift`-th literal, so that equal literals may stay equal or become different.
pub fn shift_compared_literals(sql: &str, shift: u64) -> String {
    let mut literal_count = 0_u64;
    let shift_literal = |captures: &Captures<'_>| {
        let (prefix, literal) = (&captures[1], &captures[2]);
        let is_shifted = shift > 0 && literal_count.is_multiple_of(shift);
        literal_count += 1;
        match literal.parse::<u64>() {
            _ if !is_shifted => captures[0].to_owned(),
            // The result is also a valid month.
            Ok(number @ 1..=12) => format!("{prefix}{}", (number - 1 + shift) % 12 + 1),
            Ok(number) => format!("{prefix}{}", number + shift),
            Err(_) => format!("{prefix}{}", if literal == "a" { "b" } else { "a" }),
        }
    };
    COMPARED_LITERAL.replace_all(sql, shift_literal).into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_compared_literals_change() {
        let sql = "r1.a = 3 AND r1.b + 1 < 4 AND r2.c >= DATE '2024-12-9' AND r2.d <> 'a'::text";
        let expected =
            "r1.a = 4 AND r1.b + 1 < 4 AND r2.c >= DATE '2024-1-9' AND r2.d <> 'b'::text";
        assert_eq!(shift_compared_literals(sql, 1), expected);
        assert_eq!(shift_compared_literals(sql, 0), sql);
        assert_eq!(shift_compared_literals(sql, 3), sql.replace("= 3", "= 6"));
    }
}
