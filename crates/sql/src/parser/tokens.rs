//! Tokenization, corrected where sqlparser's differs from PostgreSQL's.

use cutwise_types::{Error, SqlState};
use itertools::Itertools;
use sqlparser::keywords::Keyword;
use sqlparser::parser::ParserError;
use sqlparser::tokenizer::{Token, TokenWithSpan, Word};

use super::ParseResult;
use super::comments::tokenize_around_comments;

pub fn get_keyword(token: &TokenWithSpan) -> Keyword {
    if let Token::Word(word) = &token.token { word.keyword } else { Keyword::NoKeyword }
}

/// Writes `SELECT * FROM` for a `TABLE` that starts the query of `EXPLAIN` or `PREPARE`, where
/// sqlparser does not accept it.
pub(super) fn expand_table_queries(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let (mut indexes, mut start_index) = (Vec::new(), 0);
    for statement in tokens.split(|token| *token == Token::SemiColon) {
        let mut rest = statement.iter();
        let query_index = match rest.next().map(get_keyword) {
            Some(Keyword::EXPLAIN)
                if statement.get(1).is_some_and(|token| *token == Token::LParen) =>
            {
                rest.position(|token| *token == Token::RParen).map(|index| index + 2)
            }
            Some(Keyword::EXPLAIN) => rest
                .position(|token| {
                    !matches!(get_keyword(token), Keyword::ANALYZE | Keyword::VERBOSE)
                })
                .map(|index| index + 1),
            Some(Keyword::PREPARE) => {
                rest.position(|token| get_keyword(token) == Keyword::AS).map(|index| index + 2)
            }
            _ => None,
        };
        let is_table =
            |&index: &usize| statement.get(index).map(get_keyword) == Some(Keyword::TABLE);
        indexes.extend(query_index.filter(is_table).map(|index| start_index + index));
        start_index += statement.len() + 1;
    }
    indexes.iter().for_each(|&index| tokens[index].token = Token::make_keyword("FROM"));
    insert_tokens(tokens, indexes, &[Token::make_keyword("SELECT"), Token::Mul])
}

/// Inserts `added` before the token at each of `indexes`.
pub(super) fn insert_tokens(
    tokens: Vec<TokenWithSpan>,
    mut indexes: Vec<usize>,
    added: &[Token],
) -> Vec<TokenWithSpan> {
    if indexes.is_empty() {
        return tokens;
    }
    indexes.sort_unstable();
    let mut output = Vec::new();
    for (index, token) in tokens.into_iter().enumerate() {
        if indexes.binary_search(&index).is_ok() {
            output.extend(added.iter().map(|added| TokenWithSpan::new(added.clone(), token.span)));
        }
        output.push(token);
    }
    output
}

/// Leaves out whitespace and comments.
pub(super) fn tokenize_text(text: &str) -> ParseResult<Vec<TokenWithSpan>> {
    let tokens = tokenize_around_comments(text)?;
    if tokens.is_err() && text.to_ascii_uppercase().contains("UESCAPE") {
        return Err(Error::unsupported("UESCAPE").into());
    }
    let mut tokens = tokens.map_err(ParserError::from)?;
    reject_trailing_letters(&tokens)?;
    reject_escaped_nul(&tokens)?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    reject_continued_strings(&tokens)?;
    demote_interval_keywords(&mut tokens);
    let tokens = parenthesize_negated_exists(correct_string_literals(tokens)?);
    if tokens.iter().all(|token| find_replacement(&token.token).is_none()) {
        return Ok(tokens);
    }
    let mut corrected = Vec::new();
    for token in tokens {
        let is_name = corrected.last().is_some_and(|previous| {
            get_keyword(previous) == Keyword::AS || *previous == Token::Period
        });
        match find_replacement(&token.token).filter(|_| !is_name) {
            Some(text) => corrected.extend(
                tokenize_text(&text)?
                    .into_iter()
                    .map(|part| TokenWithSpan::new(part.token, token.span)),
            ),
            None => corrected.push(token),
        }
    }
    Ok(corrected)
}

/// sqlparser reads any expression after `INTERVAL` as the value of a literal. Without a value, a
/// precision or a field, the word becomes the plain name of a column or a type.
fn demote_interval_keywords(tokens: &mut [TokenWithSpan]) {
    use Keyword::{DAY, HOUR, INTERVAL, MINUTE, MONTH, SECOND, YEAR};
    let mut is_continued = false;
    for token in tokens.iter_mut().rev() {
        if let Token::Word(Word { keyword: keyword @ INTERVAL, .. }) = &mut token.token
            && !is_continued
        {
            *keyword = Keyword::NoKeyword;
        }
        is_continued = is_string(token)
            || matches!(token.token, Token::LParen | Token::Number(..) | Token::Placeholder(_))
            || matches!(get_keyword(token), YEAR | MONTH | DAY | HOUR | MINUTE | SECOND);
    }
}

/// sqlparser reads the postfix `ISNULL` as an alias, and `<>-` in `x<>-1` as one operator.
fn find_replacement(token: &Token) -> Option<String> {
    match token {
        Token::Word(Word { value, quote_style: None, .. })
            if value.eq_ignore_ascii_case("isnull") =>
        {
            Some("IS NULL".into())
        }
        Token::CustomBinaryOperator(operator)
            if operator.len() <= 4
                && operator.ends_with(['+', '-'])
                && operator.chars().all(|symbol| "+-*/<>=".contains(symbol)) =>
        {
            let (prefix, sign) = operator.split_at(operator.len() - 1);
            Some(format!("{prefix} {sign}"))
        }
        _ => None,
    }
}

/// sqlparser reads `NOT EXISTS (...)` as one operand of a following `IS`, `IN` or comparison. It
/// becomes `NOT (EXISTS (...))`, in which `NOT` has its usual precedence.
fn parenthesize_negated_exists(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    if tokens.iter().all(|token| get_keyword(token) != Keyword::EXISTS) {
        return tokens;
    }
    let (mut corrected, mut are_doubled) = (Vec::<TokenWithSpan>::new(), Vec::new());
    for token in tokens {
        if token == Token::LParen {
            let keywords = corrected.iter().rev().take(2).map(get_keyword);
            let is_doubled = keywords.eq([Keyword::EXISTS, Keyword::NOT]);
            if is_doubled {
                let index = corrected.len() - 1;
                corrected.insert(index, TokenWithSpan::new(Token::LParen, corrected[index].span));
            }
            are_doubled.push(is_doubled);
        } else if token == Token::RParen && are_doubled.pop() == Some(true) {
            corrected.push(token.clone());
        }
        corrected.push(token);
    }
    corrected
}

/// sqlparser reads `123abc` as a number and an alias.
fn reject_trailing_letters(tokens: &[TokenWithSpan]) -> Result<(), Error> {
    for (index, token) in tokens.iter().enumerate() {
        let has_letters = match &token.token {
            Token::Number(digits, has_suffix) => *has_suffix || digits.contains('_'),
            Token::Placeholder(_) => false,
            _ => continue,
        };
        let next = tokens.get(index + 1).map(|next| &next.token);
        if has_letters || matches!(next, Some(Token::Word(Word { quote_style: None, .. }))) {
            let message =
                format!("trailing junk after numeric literal {token}{}", token.span.start);
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        }
    }
    Ok(())
}

/// sqlparser accepts `U&'\0000'`, but no text may contain NUL.
fn reject_escaped_nul(tokens: &[TokenWithSpan]) -> Result<(), Error> {
    let has_nul = |token: &&TokenWithSpan| matches!(&token.token, Token::UnicodeStringLiteral(text) if text.contains('\0'));
    tokens.iter().find(has_nul).map_or(Ok(()), |token| {
        let message = format!("invalid Unicode escape value in the string{}", token.span.start);
        Err(Error::new(SqlState::SYNTAX_ERROR, message))
    })
}

/// sqlparser discards the precision in `INTERVAL (0) '1.6'`, and reads a frame offset that starts
/// with a string as an interval literal. They become `INTERVAL '1.6' SECOND (0)` and `('1')`.
fn correct_string_literals(tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>, Error> {
    use Keyword::{
        AND, BETWEEN, DAY, FOLLOWING, GROUPS, HOUR, INTERVAL, MINUTE, MONTH, PRECEDING, RANGE, ROW,
        ROWS, SECOND, TO, YEAR,
    };
    if !tokens.iter().any(|token| matches!(get_keyword(token), INTERVAL | PRECEDING | FOLLOWING)) {
        return Ok(tokens);
    }
    let mut corrected: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    for token in tokens {
        let (length, span) = (corrected.len(), token.span);
        let add_span = |token| TokenWithSpan::new(token, span);
        let preceding = [4, 3, 2, 1].map(|distance| {
            length
                .checked_sub(distance)
                .map_or(Keyword::NoKeyword, |index| get_keyword(&corrected[index]))
        });
        match preceding {
            _ if !is_string(&token) => corrected.push(token),
            [INTERVAL, ..] if corrected[length - 3] == Token::LParen => {
                corrected.splice(
                    length - 3..length - 3,
                    [token, add_span(Token::make_keyword("SECOND"))],
                );
            }
            [.., INTERVAL, YEAR | MONTH | DAY | HOUR | MINUTE | SECOND]
            | [INTERVAL, _, TO, _]
            | [SECOND, ..]
                if preceding[0] != SECOND || corrected[length - 3] == Token::LParen =>
            {
                let message =
                    format!("syntax error: the fields of an interval must follow {token}");
                return Err(Error::new(SqlState::SYNTAX_ERROR, message));
            }
            [.., RANGE | ROWS | GROUPS]
            | [.., RANGE | ROWS | GROUPS, BETWEEN]
            | [.., PRECEDING | FOLLOWING | ROW, AND] => {
                corrected.extend([add_span(Token::LParen), token, add_span(Token::RParen)]);
            }
            _ => corrected.push(token),
        }
    }
    Ok(corrected)
}

fn is_string(token: &TokenWithSpan) -> bool {
    use Token::{
        DollarQuotedString, EscapedStringLiteral, SingleQuotedString, UnicodeStringLiteral,
    };
    matches!(
        token.token,
        SingleQuotedString(_)
            | EscapedStringLiteral(_)
            | UnicodeStringLiteral(_)
            | DollarQuotedString(_)
    )
}

/// sqlparser would read the second string as an alias.
fn reject_continued_strings(tokens: &[TokenWithSpan]) -> Result<(), Error> {
    if tokens.windows(2).any(|pair| pair.iter().all(is_string)) {
        return Err(Error::unsupported("a string literal that continues another"));
    }
    Ok(())
}

/// Returns a feature of PostgreSQL in `tokens` that sqlparser reports as a syntax error.
pub(super) fn find_unparsed_feature(tokens: &[TokenWithSpan]) -> Option<&'static str> {
    let get_text = |token: &TokenWithSpan| {
        if is_string(token) { String::new() } else { token.to_string().to_ascii_uppercase() }
    };
    if tokens.split(|token| *token == Token::SemiColon).any(names_columns_of_new_table) {
        return Some("a column list in CREATE TABLE AS");
    }
    tokens.iter().map(get_text).tuple_windows().find_map(|(first, second, third)| {
        Some(match (&*first, &*second, &*third) {
            ("BETWEEN", "SYMMETRIC" | "ASYMMETRIC", _) => "BETWEEN SYMMETRIC or ASYMMETRIC",
            ("ROW" | "PRECEDING" | "FOLLOWING", "EXCLUDE", _) => "EXCLUDE in a window frame",
            ("(" | ",", "VARIADIC", _) => "VARIADIC",
            ("(" | ",", "GROUPING", "SETS") => "nesting GROUPING SETS",
            ("GROUP", "BY", "ALL" | "DISTINCT") => "GROUP BY ALL or DISTINCT",
            (_, "SIMILAR", next) if next != "TO" => "SUBSTRING with SIMILAR",
            ("COLLATION", "FOR", "(") => "COLLATION FOR",
            ("SEARCH", "DEPTH" | "BREADTH", "FIRST") | (")", "CYCLE", _) => "SEARCH or CYCLE",
            ("ROWS", "FROM", "(") => "ROWS FROM",
            (")", ".", "*") => "a field selection",
            (_, name, "(") if name.starts_with("XML") => "XML",
            (_, name, "(") if name.starts_with("JSON") && name.contains("_RECORD") => {
                "a function that returns records"
            }
            (_, "IS" | "NOT", "DOCUMENT") => "XML",
            (_, "TABLESAMPLE", _) => "TABLESAMPLE",
            (_, "UESCAPE", _) => "UESCAPE",
            ("U", "&", name) if name.starts_with('"') => "an identifier with Unicode escapes",
            _ => return None,
        })
    })
}

/// Matches `CREATE TABLE t (a, b) AS`.
fn names_columns_of_new_table(statement: &[TokenWithSpan]) -> bool {
    let mut parts = statement.split(|token| matches!(token.token, Token::LParen | Token::RParen));
    let Some((head, _, [next, ..])) = parts.next_tuple() else { return false };
    let has_keyword = |keyword| head.iter().any(|token| get_keyword(token) == keyword);
    [Keyword::CREATE, Keyword::TABLE, Keyword::AS].map(has_keyword) == [true, true, false]
        && get_keyword(next) == Keyword::AS
}

/// Returns text that tokenizes to `token` again. sqlparser's own output loses some escapes.
pub fn format_token(token: &Token) -> String {
    match token {
        Token::SingleQuotedString(text)
        | Token::EscapedStringLiteral(text)
        | Token::UnicodeStringLiteral(text) => {
            format!("'{}'", text.replace('\'', "''"))
        }
        Token::Word(Word { value, quote_style: Some(_), .. }) => {
            format!("\"{}\"", value.replace('"', "\"\""))
        }
        _ => token.to_string(),
    }
}

/// Separates the tokens that were separated in the source.
pub fn format_tokens<'a>(tokens: impl Iterator<Item = &'a TokenWithSpan>) -> String {
    let (mut text, mut previous_end) = (String::new(), None);
    for token in tokens {
        if previous_end.replace(token.span.end).is_some_and(|end| end != token.span.start) {
            text.push(' ');
        }
        text += &format_token(&token.token);
    }
    text
}
