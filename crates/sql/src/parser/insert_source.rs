//! Lets sqlparser read `INSERT INTO a TABLE b` and `INSERT INTO a (VALUES ...)`. It takes the start of
//! such a source for an alias or a column list, so a column list that names no column is inserted.

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::tokens::get_keyword;

/// The only name in an inserted column list. No identifier contains this character.
pub const OMITTED_COLUMNS: &str = "\0";

/// `tokens` has no whitespace.
pub fn mark_omitted_columns(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let find_source = |start| Some(start + find_ambiguous_source(&tokens[start..])?);
    let indexes: Vec<usize> = (0..tokens.len()).filter_map(find_source).collect();
    let list = [Token::LParen, Token::make_word(OMITTED_COLUMNS, Some('"')), Token::RParen];
    super::tokens::insert_tokens(tokens, indexes, &list)
}

/// Returns the index of the source, if `tokens` start with such an `INSERT`.
fn find_ambiguous_source(tokens: &[TokenWithSpan]) -> Option<usize> {
    use Keyword::{AS, INSERT, INTO, TABLE, VALUES, WITH};
    if !tokens.iter().take(2).map(get_keyword).eq([INSERT, INTO]) {
        return None;
    }
    let mut index = 3;
    while *tokens.get(index)? == Token::Period || get_keyword(&tokens[index]) == AS {
        index += 2;
    }
    let is_ambiguous = match &tokens[index..] {
        [first, second, third, ..] if *first == Token::LParen => match get_keyword(second) {
            TABLE | WITH => true,
            VALUES => *third == Token::LParen,
            _ => *second == Token::LParen,
        },
        _ => get_keyword(&tokens[index]) == TABLE,
    };
    is_ambiguous.then_some(index)
}
