//! Announces the reads whose pins are refused, so that the node can pause the writers.

use cutwise_types::TableId;
use tokio::sync::{broadcast, watch};

const QUEUE_LENGTH: usize = 64;

#[derive(Clone)]
pub struct StarvedRead {
    pub tables: Vec<TableId>,
    /// Changes at each further refusal, and closes when the read ends.
    pub refusals: watch::Receiver<()>,
}

pub struct StarvedReads(broadcast::Sender<StarvedRead>);

impl Default for StarvedReads {
    fn default() -> Self {
        Self(broadcast::Sender::new(QUEUE_LENGTH))
    }
}

impl StarvedReads {
    pub fn subscribe(&self) -> broadcast::Receiver<StarvedRead> {
        self.0.subscribe()
    }
}

/// The refused pins of one read.
#[derive(Default)]
pub(crate) struct Refusals {
    /// Those of the latest attempt.
    pub tables: Vec<TableId>,
    sender: Option<watch::Sender<()>>,
}

impl Refusals {
    pub fn record_refusal(&mut self, reads: &StarvedReads) {
        let is_announced = self.sender.as_ref().is_some_and(|sender| sender.send(()).is_ok());
        if !is_announced {
            let refusals = self.sender.insert(watch::Sender::new(())).subscribe();
            reads.0.send(StarvedRead { tables: self.tables.clone(), refusals }).ok();
        }
    }
}
