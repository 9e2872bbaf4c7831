//! The run-time parameters of a session.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_planner::PlannerOptions;
use cutwise_sql::truncate_name;
use cutwise_types::{DataType, Error, Result, SqlState, TimeZone, Value, parse_value};

pub const SCOPE: &str = "cutwise.scope";
pub const UNAVAILABLE_TIMEOUT: &str = "cutwise.unavailable_timeout";
pub const MAX_QUERY_TIME: &str = "cutwise.max_query_time";
pub const SEND_TIMEOUT: &str = "cutwise.send_timeout";
pub const HOME: &str = "cutwise.home";
pub const MAX_CATALOG_AGE: &str = "cutwise.max_catalog_age";
/// Lets a role change and delete rows behind a partition. Off because it could then do so after its
/// revocation; turn it on for a collector whose upserts must continue there
/// (journal/design/role-leases.md).
pub const OFFLINE_MODIFICATION: &str = "cutwise.offline_modification";
/// Only `ALTER ROLE` sets these, because they restrict a session that may have been revoked.
pub const ROLE_ONLY_NAMES: [&str; 2] = [MAX_CATALOG_AGE, OFFLINE_MODIFICATION];
pub const CONTENT_CACHE: &str = "cutwise.content_cache";
pub const QUERY_SHARING: &str = "cutwise.query_sharing";
pub const PLAN_CACHE: &str = "cutwise.plan_cache";
pub const SKIP_UNREAD_WRITES: &str = "cutwise.skip_unread_writes";
pub const DELEGATION: &str = "cutwise.delegation";
pub const JOB_GROUPS: &str = "cutwise.job_groups";
pub const PRIORITY: &str = "cutwise.priority";
// Only a build with the feature `testing` defines the next five settings. `QueryOptions`,
// `ExportOptions` and `PlannerOptions` say what each is for.
pub const FORCE_REPLANNING: &str = "cutwise.force_replanning";
pub const FORCE_RESUMPTION: &str = "cutwise.force_resumption";
pub const FORCE_EXPORT: &str = "cutwise.force_export";
pub const FORCE_STREAMING: &str = "cutwise.force_streaming";
const PERTURBATION_SEED: &str = "cutwise.perturbation_seed";
pub const STATEMENT_TIMEOUT: &str = "statement_timeout";
pub const IDLE_TRANSACTION_TIMEOUT: &str = "idle_in_transaction_session_timeout";
pub const IDLE_SESSION_TIMEOUT: &str = "idle_session_timeout";
pub const APPLICATION_NAME: &str = "application_name";
pub const DEFAULT_READ_ONLY: &str = "default_transaction_read_only";
pub const READ_ONLY: &str = "transaction_read_only";
pub const ISOLATION_LEVEL: &str = "transaction_isolation";
const TIME_ZONE: &str = "TimeZone";
pub const CLIENT_MIN_MESSAGES: &str = "client_min_messages";

/// The settings whose values clients are sent without asking.
pub const REPORTED_NAMES: [&str; 10] = [
    APPLICATION_NAME,
    "client_encoding",
    "DateStyle",
    DEFAULT_READ_ONLY,
    "integer_datetimes",
    "IntervalStyle",
    "server_encoding",
    "server_version",
    "standard_conforming_strings",
    TIME_ZONE,
];

const MILLISECONDS_PER_UNIT: [(&str, u64); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

#[derive(Clone, Copy)]
enum Domain {
    /// Truncated like an identifier, as in PostgreSQL.
    Text,
    Boolean,
    Duration,
    #[cfg(feature = "testing")]
    OptionalInteger,
    TimeZone,
    Choice(&'static [&'static str]),
    /// Only the default is implemented. These are its other spellings.
    Fixed(&'static [&'static str]),
}

#[derive(Clone, Copy)]
pub struct Definition {
    pub name: &'static str,
    default: &'static str,
    domain: Domain,
    pub description: &'static str,
}

const fn define(
    name: &'static str,
    default: &'static str,
    domain: Domain,
    description: &'static str,
) -> Definition {
    Definition { name, default, domain, description }
}

#[rustfmt::skip]
const DEFINITIONS: &[Definition] = &[
    define(SCOPE, "global", Domain::Choice(&["global", "local"]), "Whether statements see all fragments or only this node's."),
    define(UNAVAILABLE_TIMEOUT, "10s", Domain::Duration, "How long a statement waits for an unreachable fragment."),
    define(MAX_QUERY_TIME, "1min", Domain::Duration, "The longest predicted time of an admitted query; 0 is no limit."),
    define(PRIORITY, "normal", Domain::Choice(&["low", "normal", "high"]), "The weight of the session's queries on links and cores."),
    define(SEND_TIMEOUT, "1min", Domain::Duration, "How long a client may read none of its result; 0 is no limit."),
    define(HOME, "", Domain::Text, "The node that stores inserted rows without a cutwise_node; empty is the connected node."),
    define(MAX_CATALOG_AGE, "20s", Domain::Duration, "How long a role may read on a node that cannot confirm its roles; 0 is no limit."),
    define(OFFLINE_MODIFICATION, "off", Domain::Boolean, "Whether a role may change and delete rows on a node that cannot confirm its roles."),
    #[cfg(feature = "testing")]
    define(PERTURBATION_SEED, "", Domain::OptionalInteger, "Makes the planner choose random strategies, for tests."),
    define(CONTENT_CACHE, "on", Domain::Choice(&["on", "off", "all"]), "Whether unchanged messages and stage outputs are reused. It never changes an answer."),
    define(PLAN_CACHE, "on", Domain::Boolean, "Whether a query reuses the plan of one with other literals. It never changes an answer."),
    define(SKIP_UNREAD_WRITES, "on", Domain::Boolean, "Whether a query ignores concurrent writes that its filters exclude. It never changes an answer."),
    define(DELEGATION, "on", Domain::Choice(&["on", "off", "all"]), "Whether a busy node lets a replica run a long scan. It never changes an answer."),
    define(JOB_GROUPS, "on", Domain::Boolean, "Whether different statements that wait on this node share one snapshot."),
    define(QUERY_SHARING, "on", Domain::Boolean, "Whether identical statements that wait on this node run once."),
    #[cfg(feature = "testing")]
    define(FORCE_REPLANNING, "off", Domain::Boolean, "Changes each query's plan between stages, for tests."),
    #[cfg(feature = "testing")]
    define(FORCE_RESUMPTION, "off", Domain::Boolean, "Discards a query's first answer, and resumes its snapshot on random replicas, for tests."),
    #[cfg(feature = "testing")]
    define(FORCE_EXPORT, "off", Domain::Boolean, "Runs each query of a client as an export, for tests."),
    #[cfg(feature = "testing")]
    define(FORCE_STREAMING, "off", Domain::Boolean, "Treats each stage's output as too large to hold, for tests."),
    define(STATEMENT_TIMEOUT, "0", Domain::Duration, "The longest time of a statement; 0 is no limit."),
    define(DEFAULT_READ_ONLY, "off", Domain::Boolean, "Whether new transactions are read-only."),
    define(READ_ONLY, "off", Domain::Boolean, "Whether the current transaction is read-only."),
    define(CLIENT_MIN_MESSAGES, "notice", Domain::Choice(&["debug", "log", "notice", "warning", "error"]), "Levels above notice suppress notices."),
    define(APPLICATION_NAME, "", Domain::Text, "The client's name."),
    define("extra_float_digits", "1", Domain::Choice(&["1", "2", "3"]), "Floats always print in their shortest exact form."),
    define(TIME_ZONE, "UTC", Domain::TimeZone, "The time zone of TIMESTAMPTZ input and output."),
    define("DateStyle", "ISO, MDY", Domain::Fixed(&["ISO", "ISO,MDY", "MDY"]), "The format of dates."),
    define("IntervalStyle", "postgres", Domain::Fixed(&[]), "The format of intervals."),
    define("client_encoding", "UTF8", Domain::Fixed(&["UTF-8", "'utf-8'", "UNICODE", "SQL_ASCII"]), "The client's character encoding."),
    define("server_encoding", "UTF8", Domain::Fixed(&[]), "The character encoding of stored text."),
    define("lc_collate", "C", Domain::Fixed(&[]), "The order of text."),
    define("server_version", concat!("15.0 (cutwise ", env!("CARGO_PKG_VERSION"), ")"), Domain::Fixed(&[]), "The PostgreSQL version whose dialect is followed."),
    define("server_version_num", "150000", Domain::Fixed(&[]), "The same version as an integer."),
    define("integer_datetimes", "on", Domain::Fixed(&[]), "Timestamps are integers."),
    define("standard_conforming_strings", "on", Domain::Fixed(&["true"]), "A backslash in a string literal is an ordinary character."),
    define("max_identifier_length", "63", Domain::Fixed(&[]), "The longest identifier that clients should generate."),
    define("max_index_keys", "32", Domain::Fixed(&[]), "The most key columns that clients should list."),
    define("lock_timeout", "0", Domain::Fixed(&[]), "No wait for a lock has a limit of its own."),
    define("transaction_timeout", "0", Domain::Fixed(&[]), "No transaction has a time limit."),
    define("synchronize_seqscans", "off", Domain::Fixed(&["false"]), "Scans do not affect each other's order."),
    define("row_security", "on", Domain::Boolean, "Has no effect, because there are no row policies."),
    define("check_function_bodies", "on", Domain::Boolean, "Has no effect, because there are no user functions."),
    define("xmloption", "content", Domain::Fixed(&[]), "There is no XML type."),
    define("default_tablespace", "", Domain::Fixed(&[]), "There are no tablespaces."),
    define("jit", "off", Domain::Fixed(&["false"]), "No query is compiled to machine code."),
    define("search_path", "public", Domain::Fixed(&["public, pg_catalog", "$user, public", "", "pg_catalog", "\"$user\", public"]), "The only schema of user tables."),
    define(ISOLATION_LEVEL, "read committed", Domain::Fixed(&["read uncommitted"]), "Each statement reads a new snapshot."),
    define("default_transaction_isolation", "read committed", Domain::Fixed(&["read uncommitted"]), "The isolation level of new transactions."),
    define("synchronous_commit", "on", Domain::Fixed(&["true"]), "A commit waits for the home and a replica."),
    define("default_table_access_method", "cutwise", Domain::Fixed(&[]), "The only storage format of tables."),
    define("password_encryption", "scram-sha-256", Domain::Fixed(&[]), "The only kind of password verifier."),
    define(IDLE_TRANSACTION_TIMEOUT, "0", Domain::Duration, "How long a session may be idle in a transaction; 0 is no limit."),
    define(IDLE_SESSION_TIMEOUT, "0", Domain::Duration, "How long a session may be idle outside a transaction; 0 is no limit."),
];

type SwitchAccessor = fn(&mut PlannerOptions) -> &mut bool;

/// The name, default and field of each switch. [`PlannerOptions`] documents them.
const PLANNER_SWITCHES: &[(&str, &str, SwitchAccessor)] = &[
    ("cutwise.decomposition_search", "on", |options| &mut options.decomposition_search),
    ("cutwise.eager_aggregation", "on", |options| &mut options.eager_aggregation),
    ("cutwise.placement_search", "on", |options| &mut options.placement_search),
    ("cutwise.holder_index", "on", |options| &mut options.holder_index),
    ("cutwise.in_network_merging", "on", |options| &mut options.in_network_merging),
    ("cutwise.semijoin_reduction", "on", |options| &mut options.semijoin_reduction),
    ("cutwise.sizing_pass", "on", |options| &mut options.sizing_pass),
    ("cutwise.shape_feedback", "on", |options| &mut options.shape_feedback),
    ("cutwise.filter_passes", "on", |options| &mut options.filter_passes),
    ("cutwise.hashed_key_filters", "on", |options| &mut options.hashed_key_filters),
    ("cutwise.early_stopping", "on", |options| &mut options.early_stopping),
    ("cutwise.key_directory", "on", |options| &mut options.key_directory),
    ("cutwise.lookup", "on", |options| &mut options.lookup),
    ("cutwise.duplex_join", "on", |options| &mut options.duplex_join),
    ("cutwise.threshold_top_k", "on", |options| &mut options.threshold_top_k),
    ("cutwise.eager_setup", "off", |options| &mut options.eager_setup),
    ("cutwise.tree_packing", "on", |options| &mut options.tree_packing),
];

pub fn list_definitions() -> impl Iterator<Item = Definition> {
    let description = "A planner switch, for measurements. It never changes an answer.";
    let switches = PLANNER_SWITCHES
        .iter()
        .map(move |&(name, default, _)| define(name, default, Domain::Boolean, description));
    DEFINITIONS.iter().copied().chain(switches)
}

pub fn find_definition(name: &str) -> Result<Definition> {
    list_definitions().find(|definition| definition.name.eq_ignore_ascii_case(name)).ok_or_else(
        || {
            Error::new(
                SqlState::UNDEFINED_OBJECT,
                format!("unrecognized configuration parameter \"{name}\""),
            )
        },
    )
}

impl Definition {
    /// Returns the canonical spelling of `value`.
    pub fn normalize_value(&self, value: &str) -> Result<String> {
        let find_spelling = |spellings: &[&'static str]| {
            spellings.iter().copied().find(|spelling| spelling.eq_ignore_ascii_case(value))
        };
        let (normalized, expected) = match self.domain {
            Domain::Text => return Ok(truncate_name(value).to_owned()),
            Domain::TimeZone => (
                TimeZone::from_setting(value).ok().map(|zone| zone.get_name().to_owned()),
                "a name such as Europe/Oslo".into(),
            ),
            Domain::Fixed(aliases)
                if find_spelling(aliases).or(find_spelling(&[self.default])).is_some() =>
            {
                return Ok(self.default.to_owned());
            }
            Domain::Fixed(_) => {
                let message = format!(
                    "{} = '{value}' is not supported; it is always '{}'",
                    self.name, self.default
                );
                return Err(Error::new(SqlState::UNSUPPORTED, message));
            }
            Domain::Choice(choices) => (
                find_spelling(choices).map(str::to_owned),
                format!("one of {}", choices.join(", ")),
            ),
            Domain::Boolean => {
                let parsed = parse_value(value, &DataType::Boolean).ok();
                (
                    parsed.map(|parsed| format_boolean(parsed == Value::Boolean(true)).to_owned()),
                    "on or off".into(),
                )
            }
            #[cfg(feature = "testing")]
            Domain::OptionalInteger => (
                (value.is_empty() || value.parse::<u64>().is_ok()).then(|| value.to_owned()),
                "an unsigned integer".into(),
            ),
            Domain::Duration => (
                parse_milliseconds(value).map(format_milliseconds),
                "a duration such as 500ms, 10s or 2min".into(),
            ),
        };
        normalized.ok_or_else(|| {
            Error::invalid_parameter(format!(
                "invalid value for parameter \"{}\": \"{value}\"; expected {expected}",
                self.name
            ))
        })
    }
}

/// Cloning is cheap.
#[derive(Clone, Default)]
pub struct Settings {
    /// Invariant: each value is the result of `normalize_value`.
    overrides: Arc<BTreeMap<&'static str, String>>,
}

impl Settings {
    pub fn get_value(&self, name: &str) -> Result<&str> {
        let definition = find_definition(name)?;
        match self.overrides.get(definition.name) {
            Some(value) => Ok(value),
            None if definition.name == READ_ONLY => self.get_value(DEFAULT_READ_ONLY),
            None => Ok(definition.default),
        }
    }

    pub fn is_overridden(&self, name: &str) -> bool {
        self.overrides.contains_key(name)
    }

    pub fn set_value(&mut self, name: &str, value: &str) -> Result<()> {
        let definition = find_definition(name)?;
        let value = definition.normalize_value(value)?;
        Arc::make_mut(&mut self.overrides).insert(definition.name, value);
        Ok(())
    }

    /// `SET` cannot assign this level, which only the start of a read-only transaction may choose.
    pub fn set_repeatable_read(&mut self, is_repeatable_read: bool) {
        let overrides = Arc::make_mut(&mut self.overrides);
        match is_repeatable_read {
            true => overrides.insert(ISOLATION_LEVEL, "repeatable read".into()),
            false => overrides.remove(ISOLATION_LEVEL),
        };
    }

    /// Returns the names and values of the settings that were set.
    pub fn list_overrides(&self) -> Vec<(String, String)> {
        self.overrides.iter().map(|(name, value)| (name.to_string(), value.clone())).collect()
    }

    pub fn has_value(&self, name: &str, expected: &str) -> bool {
        self.get_value(name) == Ok(expected)
    }

    pub fn get_duration(&self, name: &str) -> Duration {
        let milliseconds = self.get_value(name).ok().and_then(parse_milliseconds);
        Duration::from_millis(milliseconds.expect("the setting is a duration"))
    }

    pub fn get_time_zone(&self) -> TimeZone {
        let parse_zone =
            |name: &String| TimeZone::from_specification(name).expect("the setting is a time zone");
        self.overrides.get(TIME_ZONE).map_or(TimeZone::UTC, parse_zone)
    }

    pub fn build_planner_options(&self) -> PlannerOptions {
        let perturbation_seed =
            self.get_value(PERTURBATION_SEED).ok().and_then(|seed| seed.parse().ok());
        let mut options = PlannerOptions { perturbation_seed, ..PlannerOptions::default() };
        for (name, _, get_field) in PLANNER_SWITCHES {
            *get_field(&mut options) = self.has_value(name, "on");
        }
        options
    }

    /// Returns `None` for 0, which disables a limit.
    pub fn get_time_limit(&self, name: &str) -> Option<Duration> {
        Some(self.get_duration(name)).filter(|limit| !limit.is_zero())
    }
}

pub fn format_boolean(value: bool) -> &'static str {
    if value { "on" } else { "off" }
}

/// A number without a unit is in milliseconds.
fn parse_milliseconds(text: &str) -> Option<u64> {
    let text = text.trim();
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let unit = if unit.is_empty() { "ms" } else { unit };
    let (_, factor) = MILLISECONDS_PER_UNIT.into_iter().find(|&(name, _)| name == unit)?;
    let milliseconds = (number.trim().parse::<f64>().ok()? * factor as f64).round();
    (0.0..=f64::from(i32::MAX)).contains(&milliseconds).then_some(milliseconds as u64)
}

fn format_milliseconds(milliseconds: u64) -> String {
    let unit =
        MILLISECONDS_PER_UNIT.into_iter().find(|&(_, factor)| milliseconds.is_multiple_of(factor));
    match unit {
        Some((name, factor)) if milliseconds > 0 => format!("{}{name}", milliseconds / factor),
        _ => "0".to_owned(),
    }
}
