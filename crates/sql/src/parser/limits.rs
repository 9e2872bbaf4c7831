//! Limits on the size and nesting of a statement.

use cutwise_types::{Error, Result, SqlState};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

pub const MAX_STATEMENT_BYTES: usize = 8 << 20;
pub const MAX_NESTING_DEPTH: usize = 200;
const MAX_CHAIN_TOKENS: usize = 16_000;

pub fn create_limit_error(unit: &str, limit: usize) -> Error {
    Error::new(SqlState::LIMIT_EXCEEDED, format!("statement exceeds the limit of {limit} {unit}"))
}

/// The tokens between a pair of parentheses or brackets.
#[derive(Default)]
struct Group {
    set_operator_count: usize,
    tokens_since_comma: usize,
    longest_item_tokens: usize,
    deepest_child: usize,
}

impl Group {
    fn get_depth_bound(&self) -> usize {
        self.set_operator_count + self.longest_item_tokens + self.deepest_child
    }
}

/// Bounds the depth of the syntax tree before it is built. The parser's own limit does not count
/// chains such as `a OR b OR c`, which it builds in a loop but which are dropped recursively.
pub fn check_tree_depth(tokens: &[TokenWithSpan]) -> Result<()> {
    let mut parents: Vec<Group> = Vec::new();
    let mut group = Group::default();
    for token in tokens {
        match &token.token {
            Token::SemiColon if parents.is_empty() => group = Group::default(),
            Token::Comma => group.tokens_since_comma = 0,
            Token::LParen | Token::LBracket => parents.push(std::mem::take(&mut group)),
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
            }
        }
        if parents.len() > MAX_NESTING_DEPTH {
            return Err(create_limit_error("nesting levels", MAX_NESTING_DEPTH));
        }
        if group.get_depth_bound() > MAX_CHAIN_TOKENS {
            return Err(create_limit_error("tokens in one chain of operators", MAX_CHAIN_TOKENS));
        }
    }
    Ok(())
}
