//! Limits on the size and nesting of a statement.

use cutwise_types::{Error, Result, SqlState};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::tokens::get_keyword;

pub const MAX_STATEMENT_BYTES: usize = 8 << 20;
pub const MAX_NESTING_DEPTH: usize = 200;
const MAX_CHAIN_TOKENS: usize = 16_000;
/// The parser needs kilobytes of stack for each join, and no plan has room for this many.
const MAX_CHAIN_JOINS: usize = 1_000;

pub fn create_limit_error(unit: &str, limit: usize) -> Error {
    Error::new(SqlState::LIMIT_EXCEEDED, format!("statement exceeds the limit of {limit} {unit}"))
}

/// The tokens between a pair of parentheses or brackets.
#[derive(Default)]
struct Group {
    set_operator_count: usize,
    tokens_since_comma: usize,
    joins_since_comma: usize,
    longest_item_tokens: usize,
    deepest_child: usize,
}

impl Group {
    fn get_depth_bound(&self) -> usize {
        self.set_operator_count + self.longest_item_tokens + self.deepest_child
    }
}

/// Returns an upper bound on the depth of the syntax tree, before it is built. The parser's own
/// limit does not count chains such as `a OR b OR c`, `int[][]` or `a JOIN b JOIN c`.
pub fn check_tree_depth(tokens: &[TokenWithSpan]) -> Result<usize> {
    let mut parents: Vec<Group> = Vec::new();
    let mut group = Group::default();
    let (mut longest_chain, mut deepest_nesting) = (0, 0);
    for token in tokens {
        match &token.token {
            Token::SemiColon if parents.is_empty() => group = Group::default(),
            Token::Comma => (group.tokens_since_comma, group.joins_since_comma) = (0, 0),
            Token::LParen => parents.push(std::mem::take(&mut group)),
            Token::RParen | Token::RBracket => {
                let depth = group.get_depth_bound();
                group = parents.pop().unwrap_or_default();
                group.deepest_child = group.deepest_child.max(depth);
            }
            Token::Word(word)
                if matches!(
                    word.keyword,
                    Keyword::UNION | Keyword::EXCEPT | Keyword::INTERSECT | Keyword::MINUS
                ) =>
            {
                group.set_operator_count += 1;
            }
            _ => {
                group.tokens_since_comma += 1;
                group.longest_item_tokens = group.longest_item_tokens.max(group.tokens_since_comma);
                group.joins_since_comma += usize::from(get_keyword(token) == Keyword::JOIN);
                if *token == Token::LBracket {
                    parents.push(std::mem::take(&mut group));
                }
            }
        }
        if parents.len() > MAX_NESTING_DEPTH {
            return Err(create_limit_error("nesting levels", MAX_NESTING_DEPTH));
        }
        if group.joins_since_comma > MAX_CHAIN_JOINS {
            return Err(create_limit_error("joins in one FROM item", MAX_CHAIN_JOINS));
        }
        longest_chain = longest_chain.max(group.get_depth_bound());
        deepest_nesting = deepest_nesting.max(parents.len());
    }
    // The parser enters the groups that are never closed, too.
    let open_depth: usize = parents.iter().chain([&group]).map(Group::get_depth_bound).sum();
    longest_chain = longest_chain.max(open_depth);
    if longest_chain > MAX_CHAIN_TOKENS {
        return Err(create_limit_error("tokens in one chain of operators", MAX_CHAIN_TOKENS));
    }
    Ok(longest_chain + deepest_nesting)
}
