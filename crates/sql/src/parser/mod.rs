//! Turns SQL text into syntax trees, within limits that bound memory and stack depth.

mod access;
mod binding_cost;
mod catalog_function;
mod command;
mod comments;
mod copy;
mod cursor;
mod escape_strings;
mod grouping;
mod insert_source;
mod limits;
mod subquery_marker;
mod summary;
mod tokens;
mod tree;

use std::sync::Arc;

use cutwise_types::{Error, Result, SqlState, TimeZone};
use sqlparser::ast;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

pub(crate) use self::escape_strings::advance_location;
use crate::{FetchDirection, Statement};
pub use catalog_function::{CatalogFunction, parse_catalog_functions};
pub(crate) use copy::{Copy, CopySource};
pub(crate) use insert_source::OMITTED_COLUMNS;
pub use limits::MAX_STATEMENT_BYTES;
pub(crate) use limits::{MAX_NESTING_DEPTH, create_limit_error};
pub use summary::{REDACTION_MARKER, summarize_invalid_text};
use tree::SyntaxTree;

const MAX_NAME_BYTES: usize = 63;

#[derive(Clone, Debug, PartialEq)]
pub struct ParsedStatement {
    pub(crate) syntax: Arc<SyntaxTree<Syntax>>,
    /// The name of the time zone of `TIMESTAMPTZ` literals, if it is not that of the session.
    pub(crate) literal_zone: Option<Arc<str>>,
    summary: Arc<str>,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Syntax {
    General(Box<ast::Statement>),
    Copy(Copy),
    CreateView {
        create: Box<ast::CreateView>,
        query_text: String,
    },
    Prepare {
        name: String,
        types: Vec<ast::DataType>,
        statement: ParsedStatement,
    },
    Execute {
        name: String,
        arguments: Vec<ast::Expr>,
    },
    DeclareCursor {
        name: String,
        query: Box<ast::Query>,
        is_holdable: bool,
    },
    Fetch(String, FetchDirection),
    /// A statement that needs no binding.
    Command(Box<Statement>),
}

impl ParsedStatement {
    fn new(syntax: Syntax, depth: usize) -> Self {
        Self {
            syntax: Arc::new(SyntaxTree::new(syntax, depth)),
            literal_zone: None,
            summary: Arc::default(),
        }
    }

    /// Wraps a `statement` that another node has bound.
    pub fn from_bound(statement: Statement, summary: Arc<str>) -> Self {
        Self { summary, ..Self::new(Syntax::Command(Box::new(statement)), 0) }
    }

    /// Returns the start of the statement's text. It ends before any password.
    pub fn get_summary(&self) -> Arc<str> {
        self.summary.clone()
    }

    /// Keeps the statement's `TIMESTAMPTZ` literals in `zone`, the time zone in which it was
    /// prepared. As in PostgreSQL, the literals of DDL and `COPY` are read at each execution.
    pub fn fix_literal_zone(&mut self, zone: &TimeZone) {
        use ast::Statement::{Delete, Explain, Insert, Query, Update};
        let is_planned = match &**self.syntax {
            Syntax::General(statement) => {
                matches!(**statement, Query(_) | Insert(_) | Update(_) | Delete(_) | Explain { .. })
            }
            syntax => matches!(syntax, Syntax::DeclareCursor { .. }),
        };
        self.literal_zone = is_planned.then(|| zone.get_name().into());
    }

    /// Whether this is a `SELECT`, `VALUES` or `TABLE` statement.
    pub fn is_query(&self) -> bool {
        use ast::SetExpr::{Delete, Insert, Update};
        let Syntax::General(statement) = &**self.syntax else { return false };
        matches!(&**statement, ast::Statement::Query(query)
            if !matches!(*query.body, Insert(_) | Update(_) | Delete(_)))
    }

    pub fn is_copy(&self) -> bool {
        matches!(**self.syntax, Syntax::Copy(_))
    }

    /// Whether this is `COMMIT` or `ROLLBACK [TO]`, which a failed transaction still accepts.
    pub fn ends_transaction(&self) -> bool {
        matches!(&**self.syntax, Syntax::Command(command)
            if matches!(**command, Statement::Commit | Statement::Rollback | Statement::RollbackToSavepoint(_)))
    }
}

/// Matches a `VALUES` list without other clauses, whose cells take their columns' types.
pub(crate) fn match_plain_values(query: &ast::Query) -> Option<&ast::Values> {
    let ast::Query { with: None, order_by: None, limit_clause: None, fetch: None, .. } = query
    else {
        return None;
    };
    match &*query.body {
        ast::SetExpr::Values(values) => Some(values),
        ast::SetExpr::Query(inner) => match_plain_values(inner),
        _ => None,
    }
}

/// Splits `text` at semicolons and parses each statement.
pub fn parse(text: &str) -> Result<Vec<ParsedStatement>> {
    parse_text(text, |parser, depth| {
        let (mut statements, mut summarizer) = (Vec::new(), summary::Summarizer::new(text));
        loop {
            while parser.consume_token(&Token::SemiColon) {}
            if is_at_statement_end(parser) {
                return Ok(statements);
            }
            let start_index = parser.index();
            let mut syntax = parse_statement(parser, depth)?;
            let tokens = (start_index..parser.index()).map(|index| parser.token_at(index));
            let summary =
                summarizer.summarize_statement(tokens.filter(|token| **token != Token::EOF));
            if let Syntax::Prepare { statement, .. } = &mut syntax {
                statement.summary = summary.clone();
            }
            statements.push(ParsedStatement { summary, ..ParsedStatement::new(syntax, depth) });
            if !is_at_statement_end(parser) {
                parser.expected("end of statement", parser.peek_token())?
            }
        }
    })
}

pub(crate) fn parse_query(text: &str) -> Result<SyntaxTree<Box<ast::Query>>> {
    parse_text(text, |parser, depth| Ok(SyntaxTree::new(parser.parse_query()?, depth)))
}

pub(crate) fn parse_expression(text: &str) -> Result<SyntaxTree<ast::Expr>> {
    parse_text(text, |parser, depth| Ok(SyntaxTree::new(parser.parse_expr()?, depth)))
}

/// Returns text that parses to `expr` again.
pub(crate) fn format_expression(expr: &ast::Expr) -> Result<String> {
    if let ast::Expr::Value(literal) = expr
        && let ast::Value::SingleQuotedString(text) = &literal.value
    {
        return Ok(tokens::format_token(&Token::SingleQuotedString(text.clone())));
    }
    let text = Some(expr.to_string()).filter(|text| parse_expression(text).as_deref() == Ok(expr));
    text.ok_or_else(|| Error::unsupported(format_args!("storing the expression {expr}")))
}

pub(crate) fn parse_object_name(text: &str) -> Result<ast::ObjectName> {
    parse_text(text, |parser, _| {
        let name = parser.parse_object_name(false)?;
        parser.expect_token(&Token::EOF)?;
        Ok(name)
    })
}

pub(crate) fn parse_data_type(text: &str) -> Result<SyntaxTree<ast::DataType>> {
    parse_text(text, |parser, depth| {
        let data_type = parser.parse_data_type()?;
        parser.expect_token(&Token::EOF)?;
        Ok(SyntaxTree::new(data_type, depth))
    })
}

/// Folds an unquoted identifier to lower case.
pub(crate) fn fold_identifier(identifier: &ast::Ident) -> String {
    let name = truncate_name(&identifier.value);
    match identifier.quote_style {
        None => name.to_ascii_lowercase(),
        Some(_) => name.to_owned(),
    }
}

/// Returns text that parses to `identifier` again. sqlparser's own output loses some quotes.
pub(crate) fn quote_identifier(identifier: &ast::Ident) -> String {
    tokens::format_token(&Token::make_word(&fold_identifier(identifier), Some('"')))
}

/// Returns the part of `name` that PostgreSQL keeps.
pub fn truncate_name(name: &str) -> &str {
    &name[..name.floor_char_boundary(MAX_NAME_BYTES)]
}

/// Lets `?` convert both sqlparser's errors and ours.
struct ParseError(Error);

type ParseResult<T> = Result<T, ParseError>;

impl From<Error> for ParseError {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl From<ParserError> for ParseError {
    fn from(error: ParserError) -> Self {
        Self(match error {
            ParserError::RecursionLimitExceeded => {
                create_limit_error("nesting levels", MAX_NESTING_DEPTH)
            }
            ParserError::TokenizerError(message) | ParserError::ParserError(message) => {
                Error::new(SqlState::SYNTAX_ERROR, format!("syntax error: {message}"))
            }
        })
    }
}

/// `parse` also gets an upper bound on the depth of the tree.
fn parse_text<T>(
    text: &str,
    parse: impl FnOnce(&mut Parser, usize) -> ParseResult<T>,
) -> Result<T> {
    if text.len() > MAX_STATEMENT_BYTES {
        return Err(create_limit_error("bytes", MAX_STATEMENT_BYTES));
    }
    let dialect = PostgreSqlDialect {};
    let tokens =
        tokens::tokenize_text(text.trim_start_matches('\u{feff}')).map_err(|error| error.0)?;
    let depth = limits::check_tree_depth(&tokens)?;
    let tokens = insert_source::mark_omitted_columns(tokens::expand_table_queries(tokens));
    let tokens = subquery_marker::mark_subqueries(grouping::regroup_tokens(tokens));
    let tokens = grouping::parenthesize_grouping_keys(tokens);
    let parser = Parser::new(&dialect).with_recursion_limit(MAX_NESTING_DEPTH);
    let mut parser = parser.with_tokens_with_locations(tokens);
    let result = tree::run_with_stack(depth, || parse(&mut parser, depth));
    result.map_err(|ParseError(error)| match error.state {
        SqlState::SYNTAX_ERROR => {
            tokens::find_unparsed_feature(&parser.into_tokens()).map_or(error, Error::unsupported)
        }
        _ => error,
    })
}

fn parse_statement(parser: &mut Parser, depth: usize) -> ParseResult<Syntax> {
    if parser.parse_keyword(Keyword::COPY) {
        return Ok(Syntax::Copy(copy::parse_copy(parser)?));
    }
    if let Some(command) = command::parse_command(parser)? {
        return Ok(Syntax::Command(Box::new(command)));
    }
    if let Some(syntax) = cursor::parse_cursor_statement(parser)? {
        return Ok(syntax);
    }
    if consume_words(parser, "prepare") {
        return parse_prepare(parser, depth);
    }
    if consume_words(parser, "execute") {
        let name = parse_name(parser)?;
        return Ok(Syntax::Execute {
            name,
            arguments: parse_optional_list(parser, Parser::parse_expr)?,
        });
    }
    if parser.peek_keyword(Keyword::TABLE) {
        return Ok(Syntax::General(Box::new(ast::Statement::Query(parser.parse_query()?))));
    }
    let start_index = parser.index();
    Ok(match parser.parse_statement()? {
        ast::Statement::CreateView(create) => {
            let statement = (start_index..parser.index()).map(|index| parser.token_at(index));
            let query =
                statement.skip_while(|token| tokens::get_keyword(token) != Keyword::AS).skip(1);
            Syntax::CreateView {
                create: Box::new(create),
                query_text: tokens::format_tokens(query),
            }
        }
        statement => Syntax::General(Box::new(statement)),
    })
}

fn parse_prepare(parser: &mut Parser, depth: usize) -> ParseResult<Syntax> {
    use ast::Statement::{Delete, Insert, Query, Update};
    if consume_words(parser, "transaction") {
        return Err(Error::unsupported("two-phase commit").into());
    }
    let name = parse_name(parser)?;
    let types = parse_optional_list(parser, Parser::parse_data_type)?;
    parser.expect_keyword(Keyword::AS)?;
    let first_token = parser.peek_token();
    let statement = parser.parse_statement()?;
    if !matches!(statement, Query(_) | Insert(_) | Update(_) | Delete(_)) {
        parser.expected("a query, INSERT, UPDATE or DELETE", first_token)?
    }
    let statement = ParsedStatement::new(Syntax::General(Box::new(statement)), depth);
    Ok(Syntax::Prepare { name, types, statement })
}

/// Parses a list in parentheses, if one comes next.
fn parse_optional_list<'a, T>(
    parser: &mut Parser<'a>,
    parse_item: impl FnMut(&mut Parser<'a>) -> Result<T, ParserError>,
) -> Result<Vec<T>, ParserError> {
    if !parser.consume_token(&Token::LParen) {
        return Ok(Vec::new());
    }
    let items = parser.parse_comma_separated(parse_item)?;
    parser.expect_token(&Token::RParen)?;
    Ok(items)
}

fn is_at_statement_end(parser: &Parser) -> bool {
    matches!(parser.peek_token_ref().token, Token::EOF | Token::SemiColon)
}

/// Consumes the space-separated unquoted `words` if they all come next.
fn consume_words(parser: &mut Parser, words: &str) -> bool {
    let is_match = starts_with_words(parser, 0, words);
    if is_match {
        words.split(' ').for_each(|_| parser.advance_token());
    }
    is_match
}

/// Whether the tokens after the next `offset` are the unquoted `words`.
fn starts_with_words(parser: &Parser, offset: usize, words: &str) -> bool {
    words.split(' ').enumerate().all(|(index, expected)| {
        matches!(&parser.peek_nth_token_ref(offset + index).token, Token::Word(word)
            if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(expected))
    })
}

fn consume_any_words(parser: &mut Parser, alternatives: &[&str]) -> bool {
    alternatives.iter().any(|words| consume_words(parser, words))
}

fn parse_name(parser: &mut Parser) -> Result<String, ParserError> {
    Ok(fold_identifier(&parser.parse_identifier()?))
}

/// Parses a word, a string or a signed number as text.
fn parse_option_value(parser: &mut Parser) -> Result<String, ParserError> {
    let is_negative = !parser.consume_token(&Token::Plus) && parser.consume_token(&Token::Minus);
    let sign = if is_negative { "-" } else { "" };
    let token = parser.next_token();
    let value = match token.token {
        Token::Word(word) if word.quote_style.is_none() => word.value.to_ascii_lowercase(),
        Token::Word(word) => word.value,
        Token::Number(text, _)
        | Token::SingleQuotedString(text)
        | Token::EscapedStringLiteral(text) => text,
        _ => return parser.expected("a value", token),
    };
    Ok(format!("{sign}{value}"))
}
