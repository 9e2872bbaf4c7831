//! The subjects that the schema shows queries will need, and their preparation ahead of a query.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cutwise_algebra::{KeySource, Marginals};
use cutwise_catalog::CatalogSnapshot;
use cutwise_expression::{ColumnId, Expr};
use cutwise_types::{Result, TableId, TableSchema};

use crate::leader::adopt_publication;
use crate::requests::MetadataRequest;
use crate::{IndexDefinition, Metadata, RefreshRequest, Subject, SubjectId, request_publication};

/// While all fragments are smaller, the first query computes what it needs within about a second.
const MIN_PREPARED_ROW_COUNT: u64 = 50_000;

/// Lists every table's statistics and, for tables with several homes, the index of each
/// `REFERENCES` clause and of each factor model's variables.
fn list_declared_subjects(catalog: &CatalogSnapshot) -> Vec<Subject> {
    let mut subjects = Vec::new();
    for schema in catalog.tables.values() {
        let references = schema.foreign_keys.iter().filter_map(|key| {
            let source = define_key_source(schema, &key.columns)?;
            let target_schema = catalog.get_table(&key.referenced_table)?;
            let target = define_key_source(target_schema, &key.referenced_columns)?;
            Some(IndexDefinition::for_pair(&source, &target))
        });
        subjects.push(Subject::Table(schema.id));
        subjects.extend(references.chain(define_model_index(schema)).map(Subject::Index));
    }
    subjects
}

fn define_model_index(schema: &TableSchema) -> Option<IndexDefinition> {
    let [_, variables, ..] = Marginals::find_model_columns(schema)?;
    define_key_source(schema, &[variables])
        .map(|source| IndexDefinition::for_variables(source.table, variables))
}

fn define_key_source(schema: &TableSchema, columns: &[usize]) -> Option<KeySource> {
    let define_key = |&index: &usize| {
        Some(Expr::column(ColumnId(index as u32), schema.columns.get(index)?.data_type.clone()))
    };
    let keys = columns.iter().map(define_key).collect::<Option<Vec<_>>>()?;
    let has_several_homes = schema.pinned_nodes.as_ref().is_none_or(|nodes| nodes.len() > 1);
    (has_several_homes && !keys.is_empty()).then_some(KeySource { table: schema.id, keys })
}

/// Refreshes every table's statistics, and builds the declared indexes that are missing.
pub async fn prepare_declared_subjects(metadata: &Arc<Metadata>) -> Result<()> {
    metadata.persistence.wait_until_restored().await;
    let subjects = list_declared_subjects(&metadata.node.catalog.get_snapshot());
    let requests = subjects.iter().map(|subject| {
        let stale = metadata.get_version(subject).filter(|_| matches!(subject, Subject::Table(_)));
        request_publication(metadata, subject, stale)
    });
    futures::future::try_join_all(requests.collect::<Vec<_>>()).await.map(drop)
}

/// Asks the leader for the missing declared subjects of this node's large fragments, and of the
/// tables that they are joined to.
#[derive(Default)]
pub(crate) struct Preparation {
    /// The sizes of this node's fragments at the previous check.
    row_counts: BTreeMap<TableId, u64>,
    /// Are not requested again if they are evicted as unused or too large.
    prepared_subjects: BTreeSet<SubjectId>,
}

impl Preparation {
    pub async fn request_missing_subjects(&mut self, metadata: &Metadata) {
        let (node, catalog) = (&metadata.node, metadata.node.catalog.get_snapshot());
        let row_counts = catalog.tables.values().filter_map(|schema| {
            let row_count = node.store.get_local_snapshot(node.id, schema.id)?.count_live_rows();
            (row_count >= MIN_PREPARED_ROW_COUNT).then_some((schema.id, row_count))
        });
        let previous_counts = std::mem::replace(&mut self.row_counts, row_counts.collect());
        if self.row_counts.is_empty() {
            return;
        }
        // During a load, the result would be stale at once.
        let is_stable = |table: &TableId| {
            let counts = previous_counts.get(table).zip(self.row_counts.get(table));
            counts.is_some_and(|(previous, current)| previous.abs_diff(*current) <= current / 100)
        };
        let subjects = list_declared_subjects(&catalog);
        let table_lists = subjects.iter().map(Subject::list_tables);
        let related_tables: BTreeSet<TableId> =
            table_lists.filter(|tables| tables.iter().any(is_stable)).flatten().collect();
        for subject in subjects {
            let id = subject.compute_id();
            if metadata.find_publication(id).is_some() {
                self.prepared_subjects.insert(id);
            } else if !self.prepared_subjects.contains(&id)
                && subject.list_tables().iter().all(|table| related_tables.contains(table))
                && adopt_publication(metadata, &subject, None).await.is_none()
            {
                let request = RefreshRequest { subject, stale: None, is_awaited: false };
                node.notify(metadata.find_leader(), &MetadataRequest::Refresh(request));
            }
        }
    }
}
