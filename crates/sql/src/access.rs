//! The statements that manage roles and their privileges.

/// A privilege on a table or view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Privilege {
    Insert,
    Select,
    Update,
    Delete,
    Truncate,
}

impl Privilege {
    pub const ALL: [Self; 5] =
        [Self::Insert, Self::Select, Self::Update, Self::Delete, Self::Truncate];
    pub const WRITES: [Self; 4] = [Self::Insert, Self::Update, Self::Delete, Self::Truncate];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Insert => "INSERT",
            Self::Select => "SELECT",
            Self::Update => "UPDATE",
            Self::Delete => "DELETE",
            Self::Truncate => "TRUNCATE",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AccessStatement {
    CreateRole {
        name: String,
        options: RoleOptions,
    },
    /// `name` is `None` for `CURRENT_USER`.
    AlterRole {
        name: Option<String>,
        change: RoleChange,
    },
    DropRole {
        names: Vec<String>,
        if_exists: bool,
    },
    /// `GRANT`, or `REVOKE` unless `is_granted`. A grantee is `None` for `PUBLIC`.
    Grant {
        subject: GrantSubject,
        grantees: Vec<Option<String>>,
        is_granted: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RoleChange {
    Options(RoleOptions),
    Set {
        name: String,
        value: String,
    },
    /// The setting's name is `None` for `ALL`.
    Reset(Option<String>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RoleOptions {
    /// `Some(None)` for `PASSWORD NULL`.
    pub password: Option<Option<String>>,
    /// The other keywords in lower case, such as `login` or `superuser`. The executor checks them.
    pub attributes: Vec<String>,
    /// The names after `IN ROLE`.
    pub parent_roles: Vec<String>,
    /// `Some(None)` for `CONNECTION LIMIT -1`.
    pub connection_limit: Option<Option<u32>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GrantSubject {
    /// `relations` is `None` for `ALL TABLES IN SCHEMA public`.
    Privileges {
        privileges: Vec<Privilege>,
        relations: Option<Vec<String>>,
    },
    Roles(Vec<String>),
}

impl AccessStatement {
    pub fn get_tag(&self) -> &'static str {
        match self {
            Self::CreateRole { .. } => "CREATE ROLE",
            Self::AlterRole { .. } => "ALTER ROLE",
            Self::DropRole { .. } => "DROP ROLE",
            Self::Grant { subject, is_granted, .. } => match (subject, is_granted) {
                (GrantSubject::Roles(_), true) => "GRANT ROLE",
                (GrantSubject::Roles(_), false) => "REVOKE ROLE",
                (_, true) => "GRANT",
                (_, false) => "REVOKE",
            },
        }
    }
}
