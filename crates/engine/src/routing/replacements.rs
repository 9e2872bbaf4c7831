//! Lets a statement for several homes begin the replacement of a single fragment, as its home would.
//!
//! The home's count of replacements is read before the statement's snapshot, and returns with its rows.

use std::time::Duration;

use cutwise_runtime::{decode_message, encode_message};
use cutwise_sql::{Modification, ModifiedHomes};
use cutwise_transport::{Class, Service};
use cutwise_types::{NodeId, Result, TableId, mix_bits};
use serde::{Deserialize, Serialize};

use super::channel::Outage;
use super::protocol::Request;
use crate::schema::ddl::FIRST_PROVISIONAL_TABLE_ID;
use crate::session::settings::UNAVAILABLE_TIMEOUT;
use crate::writes::refills::find_unfiltered_scan;
use crate::{Node, Session};

/// The home waits for its pending writes first.
const CALL_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Replacement {
    pub home: NodeId,
    pub table: TableId,
    /// Has an offset that differs between processes, because a restart resets the counts.
    masked_count: u64,
}

impl Replacement {
    /// Each counted replacement is in all later snapshots.
    pub async fn read_own(node: &Node, table: TableId) -> Result<Self> {
        let count = node.table_locks.count_replacements(table).await;
        node.wait_for_pending_writes().await?;
        Ok(Self { home: node.get_id(), table, masked_count: count ^ mix_bits(node.config.seed) })
    }

    pub fn get_count(&self, home: &Node) -> u64 {
        self.masked_count ^ mix_bits(home.config.seed)
    }

    async fn read_remote(node: &Node, home: NodeId, table: TableId) -> Result<Self> {
        let request = encode_message(&Request::ReadReplacementCount(table));
        let reply =
            node.mesh.call(home, Service::ROUTED_WRITES, Class::Write, request, CALL_TIMEOUT);
        decode_message(&reply.await?)?
    }
}

impl Session {
    /// Returns a replacement for each of `deletions` that empties one fragment. Precedes their snapshot.
    pub(super) async fn read_replacements(
        &mut self,
        deletions: &[Modification],
    ) -> Result<Vec<Replacement>> {
        let mut replacements = Vec::new();
        for deletion in deletions {
            let (node, table) = (&self.node, deletion.table.id);
            let ModifiedHomes::One(home) = deletion.homes else { continue };
            if table >= FIRST_PROVISIONAL_TABLE_ID || find_unfiltered_scan(deletion).is_none() {
                continue;
            }
            let mut outage = Outage::new(self.get_settings().get_duration(UNAVAILABLE_TIMEOUT));
            let name = self.binding.catalog.topology.get_name(home);
            let context = format!("cannot write to {} on node {name}", deletion.table.name);
            replacements.push(loop {
                let result = match home == node.get_id() {
                    true => Replacement::read_own(node, table).await,
                    false => Replacement::read_remote(node, home, table).await,
                };
                match result {
                    Ok(replacement) => break replacement,
                    Err(error) => outage.wait_for_retry(error.add_context(&context)).await?,
                }
            });
        }
        Ok(replacements)
    }
}
