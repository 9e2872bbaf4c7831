//! `COPY`, in its current and its legacy syntax. sqlparser would read the text after
//! `FROM STDIN;` as data.

use cutwise_types::{Error, Result, SqlState};
use itertools::Itertools;
use sqlparser::ast;
use sqlparser::parser::{IsOptional, Parser, ParserError};
use sqlparser::tokenizer::Token;

use super::{
    ParseResult, consume_words, is_at_statement_end, parse_name, parse_option_value,
    parse_optional_list,
};
use crate::{CopyFormat, CopyOptions};

#[derive(Debug, PartialEq)]
pub struct Copy {
    pub source: CopySource,
    pub is_import: bool,
    pub options: CopyOptions,
}

#[derive(Debug, PartialEq)]
pub enum CopySource {
    Table { name: ast::ObjectName, columns: Vec<ast::Ident> },
    Query(Box<ast::Query>),
}

/// A name and a value. An option without a value has the value `true`.
type CopyOption = (String, String);

/// Parses the text after the keyword `COPY`.
pub(super) fn parse_copy(parser: &mut Parser) -> ParseResult<Copy> {
    let source = if parser.consume_token(&Token::LParen) {
        let query = parser.parse_query()?;
        parser.expect_token(&Token::RParen)?;
        CopySource::Query(query)
    } else {
        CopySource::Table {
            name: parser.parse_object_name(false)?,
            columns: parser.parse_parenthesized_column_list(IsOptional::Optional, false)?,
        }
    };
    let is_import = consume_words(parser, "from stdin");
    if !is_import && !consume_words(parser, "to stdout") {
        let feature = "COPY other than FROM STDIN or TO STDOUT (as psql's \\copy sends)";
        return Err(Error::unsupported(feature).into());
    }
    consume_words(parser, "with");
    let mut options = parse_optional_list(parser, parse_option)?;
    if options.is_empty() {
        while !is_at_statement_end(parser) {
            options.push(parse_legacy_option(parser)?);
        }
    }
    Ok(Copy { source, is_import, options: resolve_options(&options)? })
}

fn parse_option(parser: &mut Parser) -> Result<CopyOption, ParserError> {
    let name = parse_name(parser)?;
    if matches!(parser.peek_token_ref().token, Token::Comma | Token::RParen) {
        return Ok((name, "true".into()));
    }
    Ok((name, parse_option_value(parser)?))
}

fn parse_legacy_option(parser: &mut Parser) -> Result<CopyOption, ParserError> {
    let name = parse_name(parser)?;
    Ok(match name.as_str() {
        "csv" | "binary" => ("format".into(), name),
        "header" | "freeze" => (name, "true".into()),
        _ => {
            consume_words(parser, "as");
            (name, parse_option_value(parser)?)
        }
    })
}

fn resolve_options(options: &[CopyOption]) -> Result<CopyOptions> {
    const NAMES: [&str; 8] =
        ["format", "delimiter", "quote", "escape", "null", "header", "encoding", "freeze"];
    if let Some((name, _)) = options.iter().find(|(name, _)| !NAMES.contains(&name.as_str())) {
        return Err(Error::unsupported(format_args!("COPY option \"{name}\"")));
    }
    if let Some(name) = options.iter().map(|(name, _)| name).duplicates().next() {
        return Err(Error::new(
            SqlState::SYNTAX_ERROR,
            format!("COPY option \"{name}\" is repeated"),
        ));
    }
    let get_value =
        |name: &str| options.iter().find(|option| option.0 == name).map(|option| option.1.as_str());
    let get_keyword = |name, default| get_value(name).unwrap_or(default).to_ascii_lowercase();
    let get_byte = |name: &str, default: u8| match get_value(name).map(str::as_bytes) {
        None => Ok(default),
        Some(&[byte]) if byte != b'\n' && byte != b'\r' => Ok(byte),
        Some(_) => Err(Error::invalid_parameter(format!(
            "COPY {name} must be a single one-byte character other than a line break"
        ))),
    };
    let reject = |name, value| Err(Error::unsupported(format_args!("COPY {name} \"{value}\"")));
    let (format, delimiter, null_text) = match get_keyword("format", "text").as_str() {
        "text" => (CopyFormat::Text, b'\t', "\\N"),
        "csv" => (CopyFormat::Csv, b',', ""),
        "binary" => (CopyFormat::Binary, b'\t', ""),
        other => return reject("format", other.to_string()),
    };
    let has_header = match get_keyword("header", "false").as_str() {
        "true" | "on" | "1" => true,
        "false" | "off" | "0" => false,
        other => return reject("header", other.to_string()),
    };
    let encoding = get_keyword("encoding", "utf8");
    if encoding != "utf8" && encoding != "utf-8" {
        return reject("encoding", encoding);
    }
    let inapplicable_names: &[&str] = match format {
        CopyFormat::Csv => &[],
        CopyFormat::Text => &["quote", "escape"],
        CopyFormat::Binary if has_header => &["header"],
        CopyFormat::Binary => &["quote", "escape", "delimiter", "null"],
    };
    if let Some(name) = inapplicable_names.iter().find(|name| get_value(name).is_some()) {
        let format = get_keyword("format", "text");
        return Err(Error::unsupported(format_args!("COPY option \"{name}\" in {format} format")));
    }
    let quote = get_byte("quote", b'"')?;
    check_special_bytes(CopyOptions {
        format,
        delimiter: get_byte("delimiter", delimiter)?,
        quote,
        escape: get_byte("escape", quote)?,
        null_text: get_value("null").unwrap_or(null_text).to_string(),
        has_header,
    })
}

/// Rejects the `options` under which data would be ambiguous.
fn check_special_bytes(options: CopyOptions) -> Result<CopyOptions> {
    let CopyOptions { format, delimiter, quote, ref null_text, .. } = options;
    let is_csv = format == CopyFormat::Csv;
    let problem = if !is_csv && matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9') {
        "the delimiter must not be a backslash, a period, a lower-case letter or a digit"
    } else if is_csv && delimiter == quote {
        "the delimiter and the quote must differ"
    } else if null_text
        .bytes()
        .any(|byte| [delimiter, b'\r', b'\n'].contains(&byte) || is_csv && byte == quote)
    {
        "the NULL text must not contain the delimiter, the quote or a line break"
    } else {
        return Ok(options);
    };
    Err(Error::invalid_parameter(format!("invalid COPY options: {problem}")))
}
