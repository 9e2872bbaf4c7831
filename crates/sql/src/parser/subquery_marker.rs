//! Lets sqlparser read a subquery that starts with a parenthesis, as in
//! `x IN ((SELECT 1) UNION (SELECT 2))`. In an expression it recognizes a subquery only by its first
//! keyword, so an unused CTE is inserted before such a subquery.

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::tokens::{get_keyword, insert_tokens};

/// `tokens` has no whitespace.
pub fn mark_subqueries(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let indexes = find_parenthesized_operands(&tokens);
    let marker = [
        Token::make_keyword("WITH"),
        Token::make_word("unused subquery marker", Some('"')),
        Token::make_keyword("AS"),
        Token::LParen,
        Token::make_keyword("SELECT"),
        Token::make_keyword("NULL"),
        Token::RParen,
    ];
    insert_tokens(tokens, indexes, &marker)
}

/// Returns the index of each parenthesized query that is the first operand of a subquery, and of
/// each `VALUES` that may be an operand.
fn find_parenthesized_operands(tokens: &[TokenWithSpan]) -> Vec<usize> {
    use Keyword::{EXCEPT, FETCH, INTERSECT, LIMIT, OFFSET, ORDER, SELECT, UNION, VALUES, WITH};
    let (mut open_indexes, mut operands) = (Vec::new(), Vec::new());
    for (index, pair) in tokens.windows(2).enumerate() {
        if pair[0] == Token::LParen {
            open_indexes.push(index);
            let starts_operand = tokens[..index].last().is_some_and(|previous| {
                matches!(get_keyword(previous), Keyword::ANY | Keyword::SOME | SELECT)
                    || !matches!(previous.token, Token::Word(_) | Token::LParen | Token::RParen)
            });
            if starts_operand
                && get_keyword(&pair[1]) == VALUES
                && tokens.get(index + 2).is_some_and(|next| *next == Token::LParen)
            {
                operands.push(index + 1);
            }
        } else if pair[0] == Token::RParen
            && let Some(start @ 2..) = open_indexes.pop()
            && let UNION | EXCEPT | INTERSECT | ORDER | LIMIT | OFFSET | FETCH = get_keyword(&pair[1])
            && tokens[start - 1] == Token::LParen
            && let Some(first) = tokens[start..].iter().find(|token| **token != Token::LParen)
            && let SELECT | VALUES | WITH = get_keyword(first)
            // An aggregate's argument may be followed by `ORDER BY` too.
            && !tokens[start - 2].to_string().to_ascii_lowercase().ends_with("_agg")
        {
            operands.push(start);
        }
    }
    operands
}
