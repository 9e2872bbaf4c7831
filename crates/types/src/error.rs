//! The error type that crosses crates, links and the client protocol.

use serde::{Deserialize, Serialize};

use crate::TableId;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A PostgreSQL error code.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SqlState(pub [u8; 5]);

macro_rules! define_states {
    ($($name:ident = $code:literal,)*) => {
        impl SqlState {
            $(pub const $name: Self = Self(*$code);)*
        }
    };
}

define_states! {
    PROTOCOL_VIOLATION = b"08P01",
    UNSUPPORTED = b"0A000",
    CARDINALITY_VIOLATION = b"21000",
    DATA_EXCEPTION = b"22000",
    STRING_TOO_LONG = b"22001",
    OUT_OF_RANGE = b"22003",
    INVALID_DATETIME_FORMAT = b"22007",
    DATETIME_OVERFLOW = b"22008",
    SUBSTRING_ERROR = b"22011",
    DIVISION_BY_ZERO = b"22012",
    INVALID_FRAME_OFFSET = b"22013",
    INTERVAL_FIELD_OVERFLOW = b"22015",
    INVALID_REGULAR_EXPRESSION = b"2201B",
    INVALID_LOGARITHM_ARGUMENT = b"2201E",
    INVALID_POWER_ARGUMENT = b"2201F",
    INVALID_WIDTH_BUCKET_ARGUMENT = b"2201G",
    INVALID_LIMIT = b"2201W",
    INVALID_OFFSET = b"2201X",
    CHARACTER_NOT_IN_REPERTOIRE = b"22021",
    INVALID_PARAMETER = b"22023",
    INVALID_ESCAPE_SEQUENCE = b"22025",
    FLOATING_POINT_EXCEPTION = b"22P01",
    INVALID_TEXT = b"22P02",
    INVALID_BINARY = b"22P03",
    BAD_COPY_FORMAT = b"22P04",
    NOT_NULL_VIOLATION = b"23502",
    UNIQUE_VIOLATION = b"23505",
    ACTIVE_TRANSACTION = b"25001",
    READ_ONLY_TRANSACTION = b"25006",
    NO_ACTIVE_TRANSACTION = b"25P01",
    IN_FAILED_TRANSACTION = b"25P02",
    IDLE_TRANSACTION_TIMEOUT = b"25P03",
    UNDEFINED_PREPARED_STATEMENT = b"26000",
    INVALID_AUTHORIZATION = b"28000",
    INVALID_PASSWORD = b"28P01",
    DEPENDENT_OBJECTS = b"2BP01",
    UNDEFINED_PORTAL = b"34000",
    INVALID_SAVEPOINT = b"3B001",
    UNDEFINED_DATABASE = b"3D000",
    INVALID_SCHEMA_NAME = b"3F000",
    SERIALIZATION_FAILURE = b"40001",
    OUTCOME_UNKNOWN = b"40003",
    INSUFFICIENT_PRIVILEGE = b"42501",
    SYNTAX_ERROR = b"42601",
    DUPLICATE_COLUMN = b"42701",
    AMBIGUOUS_COLUMN = b"42702",
    UNDEFINED_COLUMN = b"42703",
    UNDEFINED_OBJECT = b"42704",
    DUPLICATE_OBJECT = b"42710",
    DUPLICATE_ALIAS = b"42712",
    AMBIGUOUS_FUNCTION = b"42725",
    GROUPING_ERROR = b"42803",
    DATATYPE_MISMATCH = b"42804",
    WRONG_OBJECT_TYPE = b"42809",
    INVALID_FOREIGN_KEY = b"42830",
    CANNOT_COERCE = b"42846",
    UNDEFINED_FUNCTION = b"42883",
    UNDEFINED_TABLE = b"42P01",
    UNDEFINED_PARAMETER = b"42P02",
    DUPLICATE_PORTAL = b"42P03",
    DUPLICATE_PREPARED_STATEMENT = b"42P05",
    DUPLICATE_TABLE = b"42P07",
    INVALID_COLUMN_REFERENCE = b"42P10",
    INVALID_TABLE_DEFINITION = b"42P16",
    AMBIGUOUS_PARAMETER = b"42P08",
    INDETERMINATE_DATATYPE = b"42P18",
    INVALID_RECURSION = b"42P19",
    WINDOWING_ERROR = b"42P20",
    OVERLOADED = b"53000",
    DISK_FULL = b"53100",
    OUT_OF_MEMORY = b"53200",
    TOO_MANY_CONNECTIONS = b"53300",
    LIMIT_EXCEEDED = b"54000",
    INVALID_OBJECT_STATE = b"55000",
    CANCELLED = b"57014",
    ADMIN_SHUTDOWN = b"57P01",
    UNAVAILABLE = b"57P03",
    IDLE_SESSION_TIMEOUT = b"57P05",
    IO_ERROR = b"58030",
    SNAPSHOT_TOO_OLD = b"72000",
    CONFIGURATION_ERROR = b"F0000",
    INTERNAL = b"XX000",
    DATA_CORRUPTED = b"XX001",
    PREFIX_EXHAUSTED = b"XXP01",
    // A local join has too many pairs. The query is planned again, or fails with `LIMIT_EXCEEDED`.
    TOO_MANY_PAIRS = b"XXP02",
}

impl SqlState {
    pub fn as_str(&self) -> &str {
        std::str::from_utf8(&self.0).unwrap_or("XX000")
    }
}

impl std::fmt::Debug for SqlState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.as_str())
    }
}

/// Invalid input, a refusal or a bug. `state` tells which, and `message` names the cause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub state: SqlState,
    pub message: String,
    pub restricted_detail: Option<Box<RestrictedDetail>>,
    pub retry_cause: Option<RetryCause>,
}

/// Why another binding or another plan may avoid an error, where its [`SqlState`] does not tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetryCause {
    /// The catalog has changed since the binding. The session binds the statement again.
    OutdatedBinding,
    /// A prepared statement now has other result types. The client must prepare it again.
    ChangedResultType,
    /// The value may be a partial sum that a plan without eager aggregation does not compute.
    NumericOverflow,
    /// The rows whose keys are on several nodes exceed memory. Other exchanges can spill.
    SharedRowsExceedMemory,
}

/// Stored values that only a reader of `table` may see. Displaying the error leaves them out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestrictedDetail {
    table: TableId,
    text: String,
}

impl Error {
    pub fn new(state: SqlState, message: impl Into<String>) -> Self {
        Self { state, message: message.into(), restricted_detail: None, retry_cause: None }
    }

    pub fn with_retry_cause(self, cause: RetryCause) -> Self {
        Self { retry_cause: Some(cause), ..self }
    }

    pub fn with_restricted_detail(self, table: TableId, text: String) -> Self {
        Self { restricted_detail: Some(Box::new(RestrictedDetail { table, text })), ..self }
    }

    /// Appends the restricted detail to the message if its table `is_readable`, or else drops it.
    pub fn resolve_detail(mut self, is_readable: impl FnOnce(TableId) -> bool) -> Self {
        if let Some(detail) = self.restricted_detail.take()
            && is_readable(detail.table)
        {
            self.message = format!("{}: {}", self.message, detail.text);
        }
        self
    }

    /// Prefixes the message with where the error occurred, such as a file or a line.
    pub fn add_context(self, context: impl std::fmt::Display) -> Self {
        Self { message: format!("{context}: {}", self.message), ..self }
    }

    /// A violated invariant.
    pub fn internal(message: impl Into<String>) -> Self {
        Self::new(SqlState::INTERNAL, message)
    }

    pub fn unsupported(feature: impl std::fmt::Display) -> Self {
        Self::new(SqlState::UNSUPPORTED, format!("{feature} is not supported"))
    }

    pub fn division_by_zero() -> Self {
        Self::new(SqlState::DIVISION_BY_ZERO, "division by zero")
    }

    /// A result that `type_name` cannot represent.
    pub fn out_of_range(type_name: impl std::fmt::Display) -> Self {
        Self::new(SqlState::OUT_OF_RANGE, format!("{type_name} out of range"))
    }

    pub fn invalid_parameter(message: impl Into<String>) -> Self {
        Self::new(SqlState::INVALID_PARAMETER, message)
    }

    /// Malformed bytes from a disk or a link.
    pub fn corrupted(message: impl Into<String>) -> Self {
        Self::new(SqlState::DATA_CORRUPTED, message)
    }
}
