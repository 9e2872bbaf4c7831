//! Session and transaction commands. sqlparser covers only part of their grammar.

use cutwise_types::Error;
use sqlparser::ast::{TransactionAccessMode, TransactionIsolationLevel, TransactionMode};
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use super::access::parse_access_statement;
use super::{
    ParseResult, ParsedStatement, Syntax, consume_any_words, consume_words, fold_identifier,
    is_at_statement_end, parse_name, parse_option_value, parse_optional_list, starts_with_words,
};
use crate::binder::get_public_name;
use crate::binder::naming::get_unqualified_name;
use crate::{DATABASE_NAME, IsolationLevel, Statement, TransactionModes};

/// The first words of PostgreSQL's other commands.
const UNSUPPORTED_COMMANDS: &str = "alter database,alter default privileges,alter system,call,\
    checkpoint,cluster,comment,do,import foreign schema,listen,load,lock,merge,notify,\
    prepare transaction,reassign owned,drop owned,refresh materialized view,reindex,security label,\
    set constraints,set role,set local role,set session role,set session authorization,\
    set local session authorization,set schema";
/// The kinds of objects that no `CREATE`, `ALTER` or `DROP` supports.
const UNSUPPORTED_OBJECTS: &str = "access method,aggregate,cast,collation,conversion,database,\
    domain,event trigger,extension,foreign data wrapper,foreign table,function,language,\
    large object,materialized view,operator,policy,procedure,publication,routine,rule,schema,\
    sequence,server,statistics,subscription,tablespace,text search,transform,trigger,type,\
    user mapping for";

impl ParsedStatement {
    /// Returns the statement if it is a session, transaction or access command.
    pub fn get_command(&self) -> Option<&Statement> {
        if let Syntax::Command(command) = &**self.syntax { Some(command) } else { None }
    }
}

/// Returns `None`, and consumes nothing, if the next statement is not a command.
pub(super) fn parse_command(parser: &mut Parser) -> ParseResult<Option<Statement>> {
    if consume_words(parser, "create schema if not exists public") {
        return Ok(Some(Statement::CreatePublicSchema));
    }
    if let Some(statement) = parser.maybe_parse(parse_relation_command)? {
        return Ok(Some(statement));
    }
    reject_unsupported_command(parser)?;
    Ok(Some(if consume_any_words(parser, &["begin", "start transaction"]) {
        consume_any_words(parser, &["work", "transaction"]);
        Statement::Begin(parse_transaction_modes(parser)?)
    } else if consume_any_words(parser, &["commit", "end"]) {
        parse_transaction_end(parser)?;
        Statement::Commit
    } else if consume_any_words(parser, &["rollback", "abort"]) {
        parse_transaction_end(parser)?;
        if consume_any_words(parser, &["to savepoint", "to"]) {
            Statement::RollbackToSavepoint(parse_name(parser)?)
        } else {
            Statement::Rollback
        }
    } else if consume_words(parser, "savepoint") {
        Statement::Savepoint(parse_name(parser)?)
    } else if consume_any_words(parser, &["release savepoint", "release"]) {
        Statement::ReleaseSavepoint(parse_name(parser)?)
    } else if consume_words(parser, "set") {
        parse_set(parser)?
    } else if consume_words(parser, "reset") {
        Statement::Reset(parse_name_or_all(parser)?)
    } else if consume_words(parser, "alter cluster set topology") {
        let json = parser.parse_literal_string()?;
        Statement::SetTopology { json, is_forced: consume_words(parser, "force") }
    } else if consume_words(parser, "alter cluster declare lost") {
        let node_names = parser.parse_literal_string()?;
        Statement::DeclareLost { node_names, is_forced: consume_words(parser, "force") }
    } else if consume_words(parser, "alter cluster acknowledge loss") {
        Statement::AcknowledgeLoss { node_names: parser.parse_literal_string()? }
    } else if consume_words(parser, "show cluster topology") {
        Statement::ShowTopology
    } else if consume_words(parser, "show") {
        Statement::Show(parse_name_or_all(parser)?)
    } else if consume_any_words(parser, &["deallocate prepare", "deallocate"]) {
        let is_all = consume_words(parser, "all");
        Statement::Deallocate(if is_all { None } else { Some(parse_name(parser)?) })
    } else if consume_words(parser, "unlisten") {
        if !parser.consume_token(&Token::Mul) {
            parse_name(parser)?;
        }
        Statement::Unlisten
    } else if consume_words(parser, "discard all") {
        Statement::DiscardAll
    } else if consume_any_words(parser, &["analyze", "analyse"]) {
        parse_maintenance_clauses(parser)?;
        Statement::Analyze
    } else if consume_words(parser, "vacuum") {
        parse_maintenance_clauses(parser)?
    } else {
        return Ok(parse_access_statement(parser)?.map(Statement::Access));
    }))
}

/// Parses `ALTER VIEW ... RENAME TO`, and the lock and the owner that `pg_dump` names.
fn parse_relation_command(parser: &mut Parser) -> Result<Statement, ParserError> {
    let parse_relation = |parser: &mut Parser| {
        get_public_name(&parser.parse_object_name(false)?)
            .map_err(|error| ParserError::ParserError(error.message))
    };
    let is_view = consume_words(parser, "alter view");
    if !is_view && consume_any_words(parser, &["lock table", "lock"]) {
        let relation_names = parser.parse_comma_separated(parse_relation)?;
        if consume_any_words(parser, &["in access share mode nowait", "in access share mode"]) {
            return Ok(Statement::NoEffect { tag: "LOCK TABLE", relation_names });
        }
    } else if is_view || consume_words(parser, "alter table") {
        let name = parse_relation(parser)?;
        if is_view && consume_words(parser, "rename to") {
            return Ok(Statement::RenameView { name, new_name: parse_relation(parser)? });
        }
        if consume_words(parser, "owner to")
            && fold_identifier(&parser.parse_identifier()?) == DATABASE_NAME
        {
            let tag = if is_view { "ALTER VIEW" } else { "ALTER TABLE" };
            return Ok(Statement::NoEffect { tag, relation_names: vec![name] });
        }
    }
    Err(ParserError::ParserError(String::new()))
}

/// Parses the options and tables of `ANALYZE` or `VACUUM`, and returns them as a `VACUUM`.
fn parse_maintenance_clauses(parser: &mut Parser) -> ParseResult<Statement> {
    let mut options = parse_optional_list(parser, parse_name)?;
    let keywords = ["full", "freeze", "verbose", "analyze"];
    while let Some(keyword) = keywords.into_iter().find(|keyword| consume_words(parser, keyword)) {
        options.push(keyword.into());
    }
    let mut names = Vec::new();
    if !is_at_statement_end(parser) {
        names = parser.parse_comma_separated(|parser| parser.parse_object_name(false))?;
    }
    let has_option = |name: &str| options.iter().any(|option| option == name);
    let erased_tables = has_option("full")
        .then(|| names.iter().map(get_unqualified_name).collect::<Result<_, Error>>());
    Ok(Statement::Vacuum {
        is_analyze: has_option("analyze"),
        erased_tables: erased_tables.transpose()?,
    })
}

fn parse_transaction_modes(parser: &mut Parser) -> ParseResult<TransactionModes> {
    let mut modes = TransactionModes::default();
    for mode in parser.parse_transaction_modes()? {
        match mode {
            TransactionMode::AccessMode(mode) => {
                modes.is_read_only = Some(mode == TransactionAccessMode::ReadOnly);
            }
            TransactionMode::IsolationLevel(level) => {
                modes.isolation_level = Some(match level {
                    TransactionIsolationLevel::ReadUncommitted
                    | TransactionIsolationLevel::ReadCommitted => IsolationLevel::ReadCommitted,
                    TransactionIsolationLevel::RepeatableRead
                    | TransactionIsolationLevel::Snapshot => IsolationLevel::RepeatableRead,
                    TransactionIsolationLevel::Serializable => IsolationLevel::Serializable,
                });
            }
        }
    }
    consume_any_words(parser, &["deferrable", "not deferrable"]);
    Ok(modes)
}

fn parse_transaction_end(parser: &mut Parser) -> ParseResult<()> {
    consume_any_words(parser, &["work", "transaction"]);
    consume_words(parser, "and no chain");
    let clauses = [("and chain", "AND CHAIN"), ("prepared", "two-phase commit")];
    match clauses.iter().find(|(words, _)| consume_words(parser, words)) {
        Some((_, feature)) => Err(Error::unsupported(feature).into()),
        None => Ok(()),
    }
}

pub(super) fn parse_set(parser: &mut Parser) -> ParseResult<Statement> {
    if consume_words(parser, "transaction snapshot") {
        return Ok(Statement::SetSnapshot(parser.parse_literal_string()?));
    }
    let is_session = consume_words(parser, "session characteristics as transaction");
    if is_session || consume_words(parser, "transaction") {
        let modes = parse_transaction_modes(parser)?;
        return Ok(Statement::SetTransaction { modes, is_session });
    }
    let is_local = !consume_words(parser, "session") && consume_words(parser, "local");
    if consume_words(parser, "names") {
        let value = Some(parse_option_value(parser)?);
        return Ok(Statement::Set { name: "client_encoding".into(), value, is_local });
    }
    let name = parse_setting_name(parser)?;
    if !consume_words(parser, "to") && !parser.consume_token(&Token::Eq) && name != "timezone" {
        parser.expected("TO or =", parser.peek_token())?
    }
    if name == "timezone" && consume_words(parser, "interval") {
        return Err(Error::unsupported(
            "SET TIME ZONE with an interval instead of a number of hours",
        )
        .into());
    }
    let value = if consume_words(parser, "default")
        || name == "timezone" && consume_words(parser, "local")
    {
        None
    } else {
        Some(parser.parse_comma_separated(parse_option_value)?.join(", "))
    };
    Ok(Statement::Set { name, value, is_local })
}

pub(super) fn parse_name_or_all(parser: &mut Parser) -> ParseResult<Option<String>> {
    if consume_words(parser, "all") { Ok(None) } else { parse_setting_name(parser).map(Some) }
}

fn parse_setting_name(parser: &mut Parser) -> ParseResult<String> {
    let aliases = [
        ("time zone", "timezone"),
        ("transaction isolation level", "transaction_isolation"),
        ("session authorization", "session_authorization"),
    ];
    if let Some((_, name)) = aliases.iter().find(|(words, _)| consume_words(parser, words)) {
        return Ok(name.to_string());
    }
    let mut parts = vec![parse_name(parser)?];
    while parser.consume_token(&Token::Period) {
        parts.push(parse_name(parser)?);
    }
    Ok(parts.join(".").to_ascii_lowercase())
}

/// sqlparser reports a syntax error for many valid forms of these commands.
fn reject_unsupported_command(parser: &mut Parser) -> ParseResult<()> {
    let mut command = UNSUPPORTED_COMMANDS
        .split(',')
        .find(|words| starts_with_words(parser, 0, words))
        .map(String::from);
    for (verb, word_count) in [("create", 1), ("create or replace", 3), ("alter", 1), ("drop", 1)] {
        if command.is_none() && starts_with_words(parser, 0, verb) {
            let mut kinds = UNSUPPORTED_OBJECTS.split(',');
            let kind = kinds.find(|words| starts_with_words(parser, word_count, words));
            command = kind.map(|kind| format!("{verb} {}", kind.trim_end_matches(" for")));
        }
    }
    command.map_or(Ok(()), |words| Err(Error::unsupported(words.to_ascii_uppercase()).into()))
}
