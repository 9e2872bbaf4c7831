//! `DECLARE`, `FETCH`, `MOVE` and `CLOSE`. sqlparser covers only part of their grammar.

use cutwise_types::{DataType, Error, parse_value};
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::{
    ParseResult, Syntax, consume_any_words, consume_words, parse_name, parse_option_value,
};
use crate::FetchDirection::{self, Absolute, Forward, Relative};
use crate::Statement;

/// Returns `None`, and consumes nothing, if the next statement is not about a cursor.
pub(super) fn parse_cursor_statement(parser: &mut Parser) -> ParseResult<Option<Syntax>> {
    Ok(Some(if consume_words(parser, "declare") {
        parse_declaration(parser)?
    } else if consume_words(parser, "fetch") {
        let (direction, name) = parse_fetch_clauses(parser)?;
        Syntax::Fetch(name, direction)
    } else if consume_words(parser, "move") {
        let (direction, name) = parse_fetch_clauses(parser)?;
        Syntax::Command(Box::new(Statement::Fetch { name, direction, columns: None }))
    } else if consume_words(parser, "close") {
        let name = (!consume_words(parser, "all")).then(|| parse_name(parser)).transpose()?;
        Syntax::Command(Box::new(Statement::CloseCursor(name)))
    } else {
        return Ok(None);
    }))
}

/// Every cursor is insensitive and can scroll.
fn parse_declaration(parser: &mut Parser) -> ParseResult<Syntax> {
    let name = parse_name(parser)?;
    while consume_any_words(parser, &["asensitive", "insensitive", "scroll", "no scroll"]) {}
    if consume_words(parser, "binary") {
        return Err(Error::unsupported("a BINARY cursor").into());
    }
    let is_holdable = consume_words(parser, "cursor with hold for");
    if !is_holdable && !consume_any_words(parser, &["cursor without hold for", "cursor for"]) {
        parser.expected("CURSOR FOR", parser.peek_token())?
    }
    Ok(Syntax::DeclareCursor { name, query: parser.parse_query()?, is_holdable })
}

fn parse_fetch_clauses(parser: &mut Parser) -> ParseResult<(FetchDirection, String)> {
    const KEYWORDS: [(&str, FetchDirection); 4] = [
        ("next", Forward(1)),
        ("prior", Forward(-1)),
        ("first", Absolute(1)),
        ("last", Absolute(-1)),
    ];
    let direction = if let Some((_, direction)) =
        KEYWORDS.iter().find(|(word, _)| consume_words(parser, word))
    {
        *direction
    } else if consume_words(parser, "absolute") {
        Absolute(parse_integer(parser)?)
    } else if consume_words(parser, "relative") {
        Relative(parse_integer(parser)?)
    } else if consume_words(parser, "backward") {
        Forward(-parse_row_count(parser)?)
    } else {
        consume_words(parser, "forward");
        Forward(parse_row_count(parser)?)
    };
    consume_any_words(parser, &["from", "in"]);
    Ok((direction, parse_name(parser)?))
}

fn parse_row_count(parser: &mut Parser) -> ParseResult<i64> {
    if consume_words(parser, "all") {
        Ok(i64::MAX)
    } else if matches!(parser.peek_token_ref().token, Token::Word(_)) {
        Ok(1)
    } else {
        parse_integer(parser)
    }
}

fn parse_integer(parser: &mut Parser) -> ParseResult<i64> {
    let value = parse_value(&parse_option_value(parser)?, &DataType::Integer)?;
    Ok(value.as_integer().expect("the value is an integer"))
}
