//! An operator who does what an error or `cutwise status` says, without asking whether it applies.

use cutwise_storage::Disk;
use cutwise_types::{NodeId, Result};

use crate::clients::Clients;
use crate::model::{Change, QueryShape};

const ACCEPTANCE_FILE: &str = "accept-data-loss";

/// Where the operator looks for advice.
#[derive(Clone, Copy, Debug)]
pub enum AdviceSource {
    Query(QueryShape),
    Write(Change),
    Status,
}

/// Returns the node names that follow `option` in `text`.
fn parse_names<'a>(text: &'a str, option: &str) -> Option<&'a str> {
    let (_, arguments) = text.split_once(&format!("cutwise recover {option} "))?;
    arguments.split(|character: char| !character.is_alphanumeric() && character != ',').next()
}

impl Clients {
    /// Follows advice that accepts a loss only if `accepts_loss`.
    pub async fn follow_advice(&self, node: NodeId, source: AdviceSource, accepts_loss: bool) {
        let Some(text) = self.read_advice(node, source).await else { return };
        tracing::info!("ADVICE on {node:?}: {text}");
        if let Some(names) = parse_names(&text, "--lost") {
            self.declare_nodes_lost(node, names, accepts_loss).await;
        } else if !accepts_loss {
        } else if let Some(name) = parse_names(&text, "--acknowledge-loss") {
            self.cluster.genesis.topology.find_node(name).inspect(|&home| self.excuse_home(home));
            self.run_sql(node, &format!("ALTER CLUSTER ACKNOWLEDGE LOSS '{name}'")).await;
        } else if text.contains(ACCEPTANCE_FILE) && matches!(source, AdviceSource::Write(_)) {
            self.excuse_home(node);
            let result = self.cluster.get_disk(node).replace_file(ACCEPTANCE_FILE, &[]);
            tracing::info!("{ACCEPTANCE_FILE} on {node:?}: {result:?}");
        }
    }

    /// Repeats the statement with FORCE if its error advises that and `may_force`.
    pub async fn declare_nodes_lost(
        &self,
        node: NodeId,
        names: &str,
        may_force: bool,
    ) -> Option<Result<()>> {
        let nodes =
            names.split(',').filter_map(|name| self.cluster.genesis.topology.find_node(name));
        self.history.lock().declared_nodes.extend(nodes.clone());
        nodes.for_each(|node| self.record_disk_loss(node));
        let mut statement = format!("ALTER CLUSTER DECLARE LOST '{names}'");
        let mut result = self.run_sql(node, &statement).await?.map(drop);
        if may_force && result.as_ref().is_err_and(|error| error.message.contains("--force")) {
            tracing::info!("{statement} on {node:?}: {result:?}");
            statement += " FORCE";
            let time = self.record_time();
            self.history.lock().first_force_time.get_or_insert(time);
            result = self.run_sql(node, &statement).await?.map(drop);
        }
        tracing::info!("{statement} on {node:?}: {result:?}");
        Some(result)
    }

    /// From now on, answers may lack writes of `home` without a warning.
    pub fn excuse_home(&self, home: NodeId) {
        let time = self.record_time();
        self.history.lock().discard_times.entry(home).or_insert(time);
    }

    async fn read_advice(&self, node: NodeId, source: AdviceSource) -> Option<String> {
        Some(match source {
            AdviceSource::Query(shape) => self.run_query(node, shape, false).await?.err()?.message,
            AdviceSource::Write(change) => self.run_write(node, change).await?.err()?.message,
            AdviceSource::Status => {
                let result = self.run_sql(node, "SELECT command FROM cutwise.advice").await?;
                result.ok()?.format_rows().join("\n")
            }
        })
    }
}
