//! Deletes the expired rows of this node's fragments, as ordinary replicated writes.

use std::time::Duration;

use cutwise_types::{
    DataType, Result, Retention, TableSchema, Value, format_value, quote_identifier,
};

use crate::{Node, Session};

const EXPIRY_INTERVAL: Duration = Duration::from_secs(60);

pub async fn expire_rows_periodically(node: Node) {
    // The offset keeps the nodes from all scanning at the same instant.
    tokio::time::sleep(EXPIRY_INTERVAL * (node.config.seed % 1000) as u32 / 1000).await;
    loop {
        for table in node.catalog.get_snapshot().tables.values() {
            if let Some(retention) = &table.retention
                && table.pinned_nodes.as_ref().is_none_or(|nodes| nodes.contains(node.get_id()))
                && let Err(error) = expire_rows(&node, table, retention).await
            {
                tracing::warn!(table = table.name, %error, "cannot delete expired rows");
            }
        }
        tokio::time::sleep(EXPIRY_INTERVAL).await;
    }
}

async fn expire_rows(node: &Node, table: &TableSchema, retention: &Retention) -> Result<()> {
    let statement = format!(
        "DELETE FROM {} WHERE cutwise_node = current_node() AND {} < now() - INTERVAL '{}'",
        quote_identifier(&table.name),
        quote_identifier(&table.columns[retention.column].name),
        format_value(&Value::Interval(retention.period), &DataType::Interval)
    );
    Session::new(node.clone(), None).run_sql(&statement).await.map(drop)
}
