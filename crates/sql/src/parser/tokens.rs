//! Tokenization, corrected where sqlparser's differs from PostgreSQL's.

use cutwise_types::Error;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::ParserError;
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Word};

use super::ParseResult;

pub fn get_keyword(token: &TokenWithSpan) -> Keyword {
    if let Token::Word(word) = &token.token { word.keyword } else { Keyword::NoKeyword }
}

/// Leaves out whitespace and comments.
pub(super) fn tokenize_text(text: &str) -> ParseResult<Vec<TokenWithSpan>> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location();
    let mut tokens = tokens.map_err(ParserError::from)?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    reject_unparsed_clauses(&tokens)?;
    if tokens.iter().all(|token| find_replacement(&token.token).is_none()) {
        return Ok(tokens);
    }
    let mut corrected = Vec::new();
    for token in tokens {
        match find_replacement(&token.token) {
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

/// Reports valid SQL that sqlparser cannot read as unsupported, not as a syntax error.
fn reject_unparsed_clauses(tokens: &[TokenWithSpan]) -> Result<(), Error> {
    use Keyword::{BETWEEN, CURRENT, EXCLUDE, GROUP, NO, SYMMETRIC, TIES};
    let is_string = |token: &TokenWithSpan| {
        matches!(token.token, Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_))
    };
    if tokens.windows(2).any(|pair| pair.iter().all(is_string)) {
        return Err(Error::unsupported("a string literal that continues another"));
    }
    tokens.windows(3).try_for_each(|window| {
        match [0, 1, 2].map(|index| get_keyword(&window[index])) {
            [BETWEEN, SYMMETRIC, _] => Err(Error::unsupported("BETWEEN SYMMETRIC")),
            [
                Keyword::ROW | Keyword::PRECEDING | Keyword::FOLLOWING,
                EXCLUDE,
                CURRENT | GROUP | TIES | NO,
            ] => Err(Error::unsupported("EXCLUDE in a window frame")),
            _ => Ok(()),
        }
    })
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
