//! The declarations of catalog functions.

use cutwise_types::Result;
use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use super::{consume_words, parse_name, parse_text};

/// A function that the binder inlines.
#[derive(Debug)]
pub struct CatalogFunction {
    pub(crate) name: String,
    /// `None` for `(VARIADIC)`, which accepts any arguments.
    pub(crate) parameters: Option<Vec<FunctionParameter>>,
    /// The type after `RETURNS SETOF`. If it is set, the body is the array of the result's rows.
    pub(crate) row_type: Option<ast::DataType>,
    /// `None` if [`BindContext::build_internal_call`](crate::BindContext) supplies it.
    pub(crate) body: Option<ast::Expr>,
}

#[derive(Debug)]
pub(crate) struct FunctionParameter {
    pub name: String,
    pub data_type: ast::DataType,
    pub default: Option<ast::Expr>,
}

impl CatalogFunction {
    pub(crate) fn accepts_argument_count(&self, count: usize) -> bool {
        self.parameters.as_ref().is_none_or(|parameters| {
            let omitted = parameters.get(count..);
            omitted.is_some_and(|omitted| omitted.iter().all(|other| other.default.is_some()))
        })
    }
}

/// Parses declarations of this form, whose expressions have no subqueries:
///
/// ```text
/// CREATE FUNCTION name({VARIADIC | parameter type [DEFAULT expression], ...})
/// [RETURNS SETOF type] {RETURN expression | LANGUAGE internal};
/// ```
pub fn parse_catalog_functions(text: &str) -> Result<Vec<CatalogFunction>> {
    parse_text(text, |parser, _| {
        let mut functions = Vec::new();
        while consume_words(parser, "create function") {
            functions.push(parse_declaration(parser)?);
            parser.expect_token(&Token::SemiColon)?;
        }
        parser.expect_token(&Token::EOF)?;
        Ok(functions)
    })
}

fn parse_declaration(parser: &mut Parser) -> Result<CatalogFunction, ParserError> {
    let name = parse_name(parser)?;
    parser.expect_token(&Token::LParen)?;
    let parameters = (!consume_words(parser, "variadic"))
        .then(|| parser.parse_comma_separated0(parse_parameter, Token::RParen))
        .transpose()?;
    parser.expect_token(&Token::RParen)?;
    let row_type =
        consume_words(parser, "returns setof").then(|| parser.parse_data_type()).transpose()?;
    if consume_words(parser, "language internal") {
        return Ok(CatalogFunction { name, parameters, row_type, body: None });
    }
    parser.expect_keyword(Keyword::RETURN)?;
    Ok(CatalogFunction { name, parameters, row_type, body: Some(parser.parse_expr()?) })
}

fn parse_parameter(parser: &mut Parser) -> Result<FunctionParameter, ParserError> {
    Ok(FunctionParameter {
        name: parse_name(parser)?,
        data_type: parser.parse_data_type()?,
        default: consume_words(parser, "default").then(|| parser.parse_expr()).transpose()?,
    })
}
