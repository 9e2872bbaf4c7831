//! Role commands, `GRANT` and `REVOKE`.

use cutwise_types::Error;
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::command::{parse_name_or_all, parse_set};
use super::{
    ParseResult, consume_any_words, consume_words, is_at_statement_end, parse_name,
    parse_option_value,
};
use crate::{AccessStatement, GrantSubject, Privilege, RoleChange, RoleOptions, Statement};

/// Returns `None`, and consumes nothing, if the next statement is of another kind.
pub(super) fn parse_access_statement(parser: &mut Parser) -> ParseResult<Option<AccessStatement>> {
    Ok(Some(if consume_any_words(parser, &["create role", "create user"]) {
        AccessStatement::CreateRole {
            name: parse_name(parser)?,
            options: parse_role_options(parser)?,
        }
    } else if consume_any_words(parser, &["alter role", "alter user"]) {
        let is_own_role =
            consume_any_words(parser, &["current_user", "current_role", "session_user"]);
        let name = (!is_own_role).then(|| parse_name(parser)).transpose()?;
        AccessStatement::AlterRole { name, change: parse_role_change(parser)? }
    } else if consume_any_words(parser, &["drop role", "drop user"]) {
        let if_exists = consume_words(parser, "if exists");
        AccessStatement::DropRole { names: parser.parse_comma_separated(parse_name)?, if_exists }
    } else if consume_words(parser, "grant") {
        parse_grant(parser, true)?
    } else if consume_words(parser, "revoke") {
        parse_grant(parser, false)?
    } else {
        reject_words(parser, &["ALTER DEFAULT PRIVILEGES"])?;
        return Ok(None);
    }))
}

fn reject_words(parser: &mut Parser, features: &[&str]) -> ParseResult<()> {
    match features.iter().find(|words| consume_words(parser, words)) {
        Some(feature) => Err(Error::unsupported(feature).into()),
        None => Ok(()),
    }
}

fn parse_role_change(parser: &mut Parser) -> ParseResult<RoleChange> {
    consume_words(parser, "in database cutwise");
    if consume_words(parser, "reset") {
        return Ok(RoleChange::Reset(parse_name_or_all(parser)?));
    }
    if !consume_words(parser, "set") {
        return Ok(RoleChange::Options(parse_role_options(parser)?));
    }
    let first_token = parser.peek_token();
    Ok(match parse_set(parser)? {
        Statement::Set { name, value: Some(value), is_local: false } => {
            RoleChange::Set { name, value }
        }
        Statement::Set { name, value: None, is_local: false } => RoleChange::Reset(Some(name)),
        _ => parser.expected("the name of a setting", first_token)?,
    })
}

fn parse_role_options(parser: &mut Parser) -> ParseResult<RoleOptions> {
    let mut options = RoleOptions::default();
    consume_words(parser, "with");
    while !is_at_statement_end(parser) {
        if consume_words(parser, "password null") {
            options.password = Some(None);
        } else if consume_any_words(parser, &["password", "encrypted password"]) {
            options.password = Some(Some(parser.parse_literal_string()?));
        } else if consume_any_words(parser, &["in role", "in group"]) {
            options.parent_roles.extend(parser.parse_comma_separated(parse_name)?);
        } else if consume_words(parser, "connection limit") {
            let text = parse_option_value(parser)?;
            let Ok(limit @ -1..) = text.parse::<i32>() else {
                return Err(
                    Error::invalid_parameter(format!("invalid connection limit: {text}")).into()
                );
            };
            options.connection_limit = Some(limit.try_into().ok());
        } else {
            options.attributes.push(parse_option_value(parser)?);
        }
    }
    Ok(options)
}

const MAX_GRANT_PAIRS: usize = 100_000;

fn parse_grant(parser: &mut Parser, is_granted: bool) -> ParseResult<AccessStatement> {
    reject_words(parser, &["GRANT OPTION", "ADMIN OPTION"])?;
    let names = (!consume_any_words(parser, &["all privileges", "all"]))
        .then(|| parser.parse_comma_separated(parse_name))
        .transpose()?;
    if parser.consume_token(&Token::LParen) {
        return Err(Error::unsupported("a privilege on columns").into());
    }
    let subject = match (consume_words(parser, "on"), names) {
        (true, names) => parse_privilege_target(parser, names, is_granted)?,
        (false, Some(names)) => GrantSubject::Roles(names),
        (false, None) => parser.expected("ON", parser.peek_token())?,
    };
    parser.expect_keyword(if is_granted { Keyword::TO } else { Keyword::FROM })?;
    let grantees = parser.parse_comma_separated(|parser| {
        (!consume_words(parser, "public")).then(|| parse_name(parser)).transpose()
    })?;
    let subject_count = match &subject {
        GrantSubject::Roles(names) => names.len(),
        GrantSubject::Privileges { privileges, relations } => {
            privileges.len().max(relations.as_ref().map_or(0, |names| names.len()))
        }
    };
    if subject_count * grantees.len() > MAX_GRANT_PAIRS {
        return Err(
            super::create_limit_error("pairs of a grantee and an object", MAX_GRANT_PAIRS).into()
        );
    }
    reject_words(parser, &["WITH GRANT OPTION", "WITH ADMIN OPTION", "GRANTED BY"])?;
    if !is_granted {
        consume_any_words(parser, &["cascade", "restrict"]);
    }
    Ok(AccessStatement::Grant { subject, grantees, is_granted })
}

/// `names` are those of the privileges, or `None` for `ALL`.
fn parse_privilege_target(
    parser: &mut Parser,
    names: Option<Vec<String>>,
    is_granted: bool,
) -> ParseResult<GrantSubject> {
    // Every role has these privileges, which the setup scripts of many tools grant.
    for (target, privilege) in [("schema public", "usage"), ("database cutwise", "connect")] {
        if is_granted && names == Some(vec![privilege.into()]) && consume_words(parser, target) {
            return Ok(GrantSubject::Privileges { privileges: Vec::new(), relations: None });
        }
    }
    if consume_any_words(parser, &["schema", "database", "all sequences", "all functions"]) {
        return Err(Error::unsupported("a privilege on anything but tables and views").into());
    }
    let find_privilege = |name: &String| {
        let mut privileges = Privilege::ALL.into_iter();
        let privilege =
            privileges.find(|privilege| privilege.get_name().eq_ignore_ascii_case(name));
        privilege.ok_or_else(|| Error::unsupported(format_args!("the privilege \"{name}\"")))
    };
    let privileges = match names {
        Some(names) => names.iter().map(find_privilege).collect::<Result<_, _>>()?,
        None => Privilege::ALL.into(),
    };
    if consume_words(parser, "all tables in schema public") {
        return Ok(GrantSubject::Privileges { privileges, relations: None });
    }
    consume_words(parser, "table");
    let names = parser.parse_comma_separated(|parser| parser.parse_object_name(false))?;
    let relations = names.iter().map(crate::binder::get_public_name).collect::<Result<_, _>>()?;
    Ok(GrantSubject::Privileges { privileges, relations: Some(relations) })
}
