//! Regroups the tokens of constructs that sqlparser reads only in another spelling.

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::tokens::get_keyword;

/// The state between a pair of parentheses.
#[derive(Default)]
struct Group {
    start_index: usize,
    /// The joins that await their `ON` or `USING`, innermost last.
    open_joins: Vec<OpenJoin>,
    is_natural_join: bool,
    is_in_select_list: bool,
    /// The index of the `FOR` in a call of `substring`, and that of a `FROM` after it.
    clause_indexes: (Option<usize>, Option<usize>),
}

struct OpenJoin {
    operand_index: usize,
    needs_parentheses: bool,
}

/// `tokens` has no whitespace. The rewrites are:
///
/// - `a JOIN b CROSS JOIN c ON x` to `a JOIN (b CROSS JOIN c) ON x`, also with `NATURAL`;
/// - `SELECT x ON CONFLICT` to `SELECT x WHERE true ON CONFLICT`, in which `ON` is no alias;
/// - `LIKE ALL (query)` to `LIKE ALL ((query))`;
/// - `substring(s FOR n FROM i)` to `substring(s FROM i FOR n)`.
pub fn regroup_tokens(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    use Keyword::{
        ALL, CONFLICT, CROSS, DISTINCT, FETCH, FOR, FROM, GROUP, HAVING, ILIKE, JOIN, LIKE, LIMIT,
        NATURAL, OFFSET, ON, ORDER, SELECT, SUBSTRING, USING, VALUES, WHERE, WINDOW,
    };
    if !tokens
        .iter()
        .any(|token| matches!(get_keyword(token), CROSS | NATURAL | ALL | FOR | CONFLICT))
    {
        return tokens;
    }
    let (mut output, mut parents, mut group) = (Vec::new(), Vec::new(), Group::default());
    for token in tokens {
        let index = output.len();
        match get_keyword(&token) {
            _ if token == Token::LParen => {
                let inner = Group { start_index: index, ..Group::default() };
                parents.push(std::mem::replace(&mut group, inner));
            }
            _ if token == Token::RParen
                && let Some(parent) = parents.pop() =>
            {
                let Group { start_index, clause_indexes, .. } =
                    std::mem::replace(&mut group, parent);
                let get_preceding = |distance| get_keyword_before(&output, start_index, distance);
                let first = output[start_index..]
                    .iter()
                    .find(|token| **token != Token::LParen)
                    .map(get_keyword);
                match (get_preceding(2), get_preceding(1), first, clause_indexes) {
                    (LIKE | ILIKE, ALL, Some(SELECT | VALUES | Keyword::WITH), _) => {
                        parenthesize_tail(&mut output, start_index + 1);
                    }
                    (_, SUBSTRING, _, (Some(for_index), Some(from_index))) => {
                        output[for_index..].rotate_left(from_index - for_index);
                    }
                    _ => {}
                }
            }
            _ if token == Token::SemiColon && parents.is_empty() => group = Group::default(),
            _ if token == Token::Comma => group.open_joins.clear(),
            _ if output.last().is_some_and(|previous| *previous == Token::Period) => {}
            JOIN | NATURAL | ON | USING | FOR | FROM
                if get_keyword_before(&output, index, 1) == Keyword::AS => {}
            NATURAL => group.is_natural_join = true,
            JOIN if std::mem::take(&mut group.is_natural_join)
                || get_keyword_before(&output, index, 1) == CROSS =>
            {
                group
                    .open_joins
                    .last_mut()
                    .into_iter()
                    .for_each(|join| join.needs_parentheses = true);
            }
            JOIN => group
                .open_joins
                .push(OpenJoin { operand_index: index + 1, needs_parentheses: false }),
            ON | USING => {
                if let Some(join) = group.open_joins.pop().filter(|join| join.needs_parentheses) {
                    parenthesize_tail(&mut output, join.operand_index);
                }
            }
            FOR => group.clause_indexes = (Some(index), None),
            FROM if get_keyword_before(&output, index, 1) != DISTINCT => {
                (group.clause_indexes.1, group.is_in_select_list) = (Some(index), false);
            }
            SELECT => group.is_in_select_list = true,
            WHERE | GROUP | HAVING | WINDOW | ORDER | LIMIT | OFFSET | FETCH | VALUES => {
                group.is_in_select_list = false
            }
            CONFLICT if group.is_in_select_list && get_keyword_before(&output, index, 1) == ON => {
                let span = output[index - 1].span;
                let clause = ["WHERE", "TRUE"]
                    .map(|word| TokenWithSpan::new(Token::make_keyword(word), span));
                output.splice(index - 1..index - 1, clause);
            }
            _ => {}
        }
        output.push(token);
    }
    output
}

/// sqlparser reads a parenthesis at the start of an element of `ROLLUP`, `CUBE` or `GROUPING SETS` as
/// that of a list. An element such as `(a + 1) * 2` or `(SELECT a)` becomes a list of one key.
pub fn parenthesize_grouping_keys(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    use Keyword::{BY, CUBE, GROUPING, ROLLUP, SELECT, SETS, WITH};
    if !tokens.iter().any(|token| matches!(get_keyword(token), CUBE | ROLLUP | SETS)) {
        return tokens;
    }
    let mut output: Vec<TokenWithSpan> = Vec::new();
    // For each open parenthesis of such a construct, the index of its current element.
    let mut element_indexes: Vec<Option<usize>> = Vec::new();
    for token in tokens {
        if matches!(token.token, Token::Comma | Token::RParen)
            && let Some(Some(start_index)) = element_indexes.last_mut()
        {
            if let [first, inner @ .., _] = &output[*start_index..]
                && *first == Token::LParen
                && (matches!(inner.first().map(get_keyword), Some(SELECT | WITH))
                    || has_unmatched_closing_parenthesis(inner))
            {
                parenthesize_tail(&mut output, *start_index);
            }
            *start_index = output.len() + 1;
        }
        if token == Token::LParen {
            let starts_elements = matches!(&output[..], [.., previous, last]
            if match get_keyword(last) {
                SETS => get_keyword(previous) == GROUPING,
                CUBE | ROLLUP => get_keyword(previous) == BY || *previous == Token::Comma,
                _ => false,
            });
            element_indexes.push(starts_elements.then_some(output.len() + 1));
        } else if token == Token::RParen {
            element_indexes.pop();
        }
        output.push(token);
    }
    output
}

fn has_unmatched_closing_parenthesis(tokens: &[TokenWithSpan]) -> bool {
    let mut depth = 0;
    tokens.iter().any(|token| {
        depth += i32::from(*token == Token::LParen) - i32::from(*token == Token::RParen);
        depth < 0
    })
}

fn get_keyword_before(tokens: &[TokenWithSpan], index: usize, distance: usize) -> Keyword {
    index.checked_sub(distance).map_or(Keyword::NoKeyword, |index| get_keyword(&tokens[index]))
}

fn parenthesize_tail(tokens: &mut Vec<TokenWithSpan>, start_index: usize) {
    let spans = [tokens[start_index].span, tokens[tokens.len() - 1].span];
    tokens.insert(start_index, TokenWithSpan::new(Token::LParen, spans[0]));
    tokens.push(TokenWithSpan::new(Token::RParen, spans[1]));
}
