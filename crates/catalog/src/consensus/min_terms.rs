//! The least term at which this voter supports each other voter's election or entries.
//!
//! A recovering voter raises them for the voters that it cannot reach; see `recovery`.

use std::collections::BTreeMap;

use cutwise_types::{NodeId, Result};
use tokio::sync::Mutex;

use crate::file::CatalogFile;

pub(super) type TermsByVoter = BTreeMap<NodeId, u64>;

pub(super) fn merge_terms(terms: &mut TermsByVoter, others: &TermsByVoter) {
    for (&voter, &term) in others {
        let merged = terms.entry(voter).or_default();
        *merged = term.max(*merged);
    }
}

pub(crate) struct MinTerms {
    file: CatalogFile,
    /// Equal to the content of `file`.
    terms: Mutex<TermsByVoter>,
}

impl MinTerms {
    pub async fn load(file: CatalogFile) -> Result<Self> {
        let terms = Mutex::new(file.read_value().await?.unwrap_or_default());
        Ok(Self { file, terms })
    }

    pub(super) async fn get_term(&self, voter: NodeId) -> u64 {
        self.terms.lock().await.get(&voter).copied().unwrap_or_default()
    }

    /// Durably raises the terms to at least `requested`, and returns all of them.
    pub(super) async fn raise_terms(&self, requested: &TermsByVoter) -> Result<TermsByVoter> {
        let mut terms = self.terms.lock().await;
        let mut merged = terms.clone();
        merge_terms(&mut merged, requested);
        if merged != *terms {
            self.file.write_value(|| &merged).await?;
            terms.clone_from(&merged);
        }
        Ok(merged)
    }
}
