//! `pg_cancel_backend` and `pg_terminate_backend`, for the sessions of any node.

use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::{decode_message, encode_message};
use cutwise_sql::{Query, Signal};
use cutwise_transport::{Class, Service};
use cutwise_types::{Error, Result, SqlState, Value};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::Request;
use super::registry::find_session_node;
use crate::{Node, ResultSet, Session};

const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_SIGNAL_COUNT: usize = 32;

#[derive(Serialize, Deserialize)]
pub(super) struct SignalRequest {
    process_id: i32,
    signal: Signal,
    sender_role: String,
}

impl SignalRequest {
    /// Returns whether the session exists.
    pub fn apply_signal(&self, node: &Node) -> Result<bool> {
        let Self { process_id, signal, sender_role } = self;
        let entry = node.sessions.find_session(*process_id);
        let Some(entry) = entry.filter(|entry| !entry.role_name.is_empty()) else {
            return Ok(false);
        };
        if *entry.role_name != **sender_role
            && !node.catalog.get_snapshot().is_administrator(sender_role)
        {
            let message = format!(
                "permission denied: session {process_id} belongs to another role, and role \
                 \"{sender_role}\" is not an administrator (SUPERUSER)"
            );
            return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
        }
        tracing::info!(pid = process_id, ?signal, role = sender_role, "signalling a session");
        match signal {
            Signal::Cancel => entry.cancel_handle.cancel_statement(),
            Signal::Terminate => entry.terminate_session(Error::new(
                SqlState::ADMIN_SHUTDOWN,
                "terminating connection due to administrator command",
            )),
        }
        Ok(true)
    }

    async fn deliver_signal(self, node: &Node) -> Result<bool> {
        match find_session_node(self.process_id) {
            Some(target) if target == node.get_id() => self.apply_signal(node),
            Some(target) if node.mesh.get_topology().contains(target) => {
                let payload = encode_message(&Request::Signal(self));
                let call =
                    node.mesh.call(target, Service::ACTIVITY, Class::Write, payload, REPLY_TIMEOUT);
                decode_message(&call.await?)?
            }
            _ => Ok(false),
        }
    }
}

impl Session {
    pub(crate) async fn signal_sessions(
        &mut self,
        query: Query,
        signals: Vec<(usize, Signal)>,
    ) -> Result<ResultSet> {
        let mut rows = self.run_query(query).await?;
        let (node, role) = (&self.node, &self.get_user());
        for (index, signal) in signals {
            let send_signal = |process_id: Value| async move {
                let Some(process_id) = process_id.as_integer() else { return Ok(Value::Null) };
                let request = SignalRequest {
                    process_id: process_id as i32,
                    signal,
                    sender_role: role.to_string(),
                };
                request.deliver_signal(node).await.map(Value::Boolean)
            };
            let process_ids = Vec::from_iter(rows.batch.columns[index].iter());
            let outcomes =
                stream::iter(process_ids).map(send_signal).buffered(MAX_CONCURRENT_SIGNAL_COUNT);
            let outcomes: Vec<Value> = outcomes.try_collect().await?;
            rows.batch.columns[index] = Arc::new(outcomes.into_iter().collect());
        }
        Ok(rows)
    }
}
