//! The identifier of a cluster, which keeps nodes of different installations from forming a link.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use cutwise_types::{Error, NodeId, Result, SqlState};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::watch;

use crate::Mesh;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for ClusterId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// What a node knows of the identifier of its cluster. A known identifier never changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClusterIdentity {
    /// The data directory is new. The node adopts a confirmed identifier that half of the voters have.
    #[default]
    Unknown,
    /// Derived from a data directory that has no identifier, and may be of another installation.
    /// No other node adopts it.
    Provisional(ClusterId),
    Confirmed(ClusterId),
}

impl ClusterIdentity {
    pub(crate) const ENCODED_BYTES: usize = 1 + size_of::<u64>();

    pub fn get_id(self) -> Option<ClusterId> {
        match self {
            Self::Unknown => None,
            Self::Provisional(id) | Self::Confirmed(id) => Some(id),
        }
    }

    pub fn is_confirmed(&self) -> bool {
        matches!(self, Self::Confirmed(_))
    }

    /// Returns the identity of both ends of a link, or `None` if they must not have one.
    fn merge_with(self, other: Self) -> Option<Self> {
        let accepts = |own: Self, other: Self| {
            other.is_confirmed() && (own == Self::Unknown || own.get_id() == other.get_id())
        };
        if self == other || accepts(other, self) {
            return Some(self);
        }
        accepts(self, other).then_some(other)
    }

    /// The tag is a letter, because protocol version 11 reads this byte of a greeting as the reply
    /// to a probe.
    pub(crate) fn to_bytes(self) -> Vec<u8> {
        let tag = match self {
            Self::Unknown => b'U',
            Self::Provisional(_) => b'P',
            Self::Confirmed(_) => b'C',
        };
        [&[tag][..], &self.get_id().map_or(0, |id| id.0).to_le_bytes()].concat()
    }

    pub(crate) async fn read_from(stream: &mut (impl AsyncRead + Unpin)) -> std::io::Result<Self> {
        match (stream.read_u8().await?, ClusterId(stream.read_u64_le().await?)) {
            (b'U', _) => Ok(Self::Unknown),
            (b'P', id) => Ok(Self::Provisional(id)),
            (b'C', id) => Ok(Self::Confirmed(id)),
            _ => Err(std::io::ErrorKind::InvalidData.into()),
        }
    }
}

impl fmt::Display for ClusterIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unknown => formatter.write_str("no cluster yet"),
            Self::Provisional(id) => write!(formatter, "the unconfirmed cluster {id}"),
            Self::Confirmed(id) => write!(formatter, "cluster {id}"),
        }
    }
}

impl Mesh {
    pub(crate) fn merge_identity(&self, other: ClusterIdentity) -> Result<()> {
        let mut result = Ok(());
        let is_adopted = self.shared.identity.send_if_modified(|own| match own.merge_with(other) {
            Some(merged) => std::mem::replace(own, merged) != merged,
            None => {
                let message = format!(
                    "the peer's data directory belongs to {other}, and this node's to {own}; \
                     replace the data directory that is from another installation"
                );
                result = Err(Error::new(SqlState::CONFIGURATION_ERROR, message));
                false
            }
        });
        self.shared.cluster_evidence.lock().is_id_proven |= is_adopted;
        result
    }

    pub fn get_identity(&self) -> ClusterIdentity {
        *self.shared.identity.borrow()
    }

    pub fn watch_identity(&self) -> watch::Receiver<ClusterIdentity> {
        self.shared.identity.subscribe()
    }

    /// Adopts `identity` from `source`. If it is of another cluster, closes the session with
    /// `source` and returns false. The next handshake then reports the cause.
    pub fn accept_identity(&self, source: NodeId, identity: ClusterIdentity) -> bool {
        let is_accepted = self.merge_identity(identity).is_ok();
        if !is_accepted && self.is_neighbour_up(source) {
            self.update_router(|router, now| {
                router.close_session(source, "the peer belongs to another cluster", now)
            });
        }
        is_accepted
    }
}
