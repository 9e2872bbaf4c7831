//! Runs `ALTER CLUSTER` and `SHOW TOPOLOGY` for a session.

use cutwise_sql::Statement;
use cutwise_topology::TopologyFile;
use cutwise_types::{Error, Result};

use crate::{ResultSet, Session, StatementResult, TransactionStatus};

impl Session {
    pub(crate) fn show_topology(&self) -> StatementResult {
        let cluster_id = self.node.mesh.get_identity().get_id().map(|id| id.to_string());
        let file = TopologyFile { cluster_id, ..self.get_catalog().topology.to_file() };
        let rows = ResultSet::from_text_rows(["topology"], [[file.to_json()]]);
        StatementResult { tag: "SHOW".into(), rows: Some(rows) }
    }

    pub(crate) async fn alter_cluster(&mut self, statement: Statement) -> Result<StatementResult> {
        if self.transaction.status != TransactionStatus::Idle || !self.transaction.writes.is_empty()
        {
            return Err(Error::unsupported("ALTER CLUSTER in a transaction"));
        }
        let (change, node) = (&mut self.statement.attempt.cluster_change, &self.node);
        match statement {
            Statement::DeclareLost { node_names, is_forced } => {
                change.declare_nodes_lost(node, &node_names, is_forced).await?
            }
            Statement::AcknowledgeLoss { node_names } => {
                change.acknowledge_loss(node, &node_names).await?
            }
            Statement::SetTopology { json, is_forced } => {
                change.set_topology(node, json, is_forced).await?
            }
            _ => unreachable!("the statement is an ALTER CLUSTER"),
        }
        Ok(StatementResult::from_tag("ALTER CLUSTER"))
    }

    /// Reports how far an `ALTER CLUSTER` got that ended with `result`, even if it was cancelled.
    pub(crate) fn finish_cluster_change<T>(&mut self, result: Result<T>) -> Result<T> {
        let mut change = std::mem::take(&mut self.statement.attempt.cluster_change);
        self.notices.append(&mut change.notices);
        self.warnings.append(&mut change.warnings);
        result.map_err(|error| change.classify_error(error))
    }
}
