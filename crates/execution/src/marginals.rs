//! Runs `marginals` and `most_probable_states` on one rank.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cutwise_algebra::{
    FactorChanges, FactorSource, InferenceArguments, Marginals, Scan, ScanColumn,
};
use cutwise_collective::Communicator;
use cutwise_inference::{InferenceQuery, ModelFragment, RankInput, StoredModel, compute_marginals};
use cutwise_job::JobResult;
use cutwise_metadata::IndexDefinition;
use cutwise_operators::{LocalContext, Relation, execute_local};
use cutwise_runtime::run_compute;
use cutwise_segment::{FIRST_PROVISIONAL_ROW_ID, Part, PartRows, TableSnapshot};
use cutwise_topology::Tree;
use cutwise_types::{Batch, Column, Error, Result, Value};

use crate::interpreter::Interpreter;
use crate::stage::{Stage, StageOutputs};

impl Interpreter<'_> {
    pub async fn compute_marginals(
        &self,
        stage: &Stage<'_>,
        marginals: &Marginals,
        inputs: StageOutputs,
        communicator: &Communicator,
    ) -> JobResult<Batch> {
        let (rank, control_tree) = (self.rank, &self.rank.control_tree);
        // These keep their memory reserved until the answer.
        let mut relations = Vec::new();
        for id in &stage.inputs {
            relations.push(self.hold_output(*id, inputs[id].clone()).await?.rows);
        }
        let mut arguments = marginals.arguments.clone();
        if marginals.argument_plan.is_some() {
            let row = (rank.id() == control_tree.root).then(|| relations[0].batch.get_row(0));
            let parsed = row.map(|row| InferenceArguments::parse(&row[0], &row[1])).transpose()?;
            arguments = communicator.broadcast(control_tree, parsed).await?;
        }
        let (mut model_tree, mut stored_model) = (self.central_tree.clone(), None);
        let (mut snapshot, mut holders) = (TableSnapshot::default(), Arc::default());
        match &marginals.factors {
            FactorSource::Stored { scan, changes } => {
                let model = stored_model.insert(describe_model(scan, changes.as_ref())?);
                if scan.homes.contains(rank.id()) {
                    let pinned = rank.local.tables.get(&scan.table);
                    snapshot.clone_from(
                        pinned.ok_or_else(|| Error::internal("the factor table is not pinned"))?,
                    );
                    if let Some(changes) = changes {
                        let rows = self.find_changed_rows(model, changes, &snapshot).await?;
                        let (batch, column_indexes) = (rows.batch.clone(), model.column_indexes);
                        snapshot = run_compute(move || {
                            Ok(apply_changes(snapshot, &batch, column_indexes))
                        })
                        .await?;
                        relations.push(rows);
                    }
                    if let Some(definition) = IndexDefinition::for_marginals(marginals) {
                        holders = self.wait_for_holders(&definition, communicator).await?.1.map;
                    }
                }
            }
            FactorSource::Computed(_) => {
                model_tree = Tree {
                    root: control_tree.root,
                    parents: vec![None; control_tree.parents.len()],
                };
                if let Some(rows) =
                    relations.last().map(|rows| rows.batch.clone()).filter(|rows| !rows.is_empty())
                {
                    snapshot.parts.push(run_compute(move || Ok(number_factors(rows))).await?);
                }
            }
        }
        let InferenceArguments { variables, evidence } = arguments;
        let query = InferenceQuery {
            stored_model,
            is_max_product: marginals.is_max_product,
            variables,
            evidence,
        };
        let cache = self.executor.inference_cache.clone();
        let input = RankInput {
            query: Arc::new(query),
            model_tree: Arc::new(model_tree),
            snapshot,
            holders,
            cache,
        };
        Ok(compute_marginals(communicator, control_tree, input).await?)
    }

    /// Runs the plan of `changes` on the rows that its filter may select.
    async fn find_changed_rows(
        &self,
        &StoredModel { table, column_indexes, .. }: &StoredModel,
        changes: &FactorChanges,
        snapshot: &TableSnapshot,
    ) -> Result<Relation> {
        let (home, cache) = (self.rank.id(), self.executor.inference_cache.clone());
        let (changes, snapshot) = (changes.clone(), snapshot.clone());
        let mut context = LocalContext::clone(&self.rank.local);
        run_compute(move || {
            let fragment = ModelFragment { home, table, column_indexes, snapshot: &snapshot };
            if let Some(row_ids) = cache.sections.find_candidate_rows(fragment, &changes.filter) {
                context.tables.insert(table, Arc::new(snapshot.select_row_ids(&row_ids)));
            }
            execute_local(&changes.plan, &context)
        })
        .await
    }
}

fn describe_model(scan: &Scan, changes: Option<&FactorChanges>) -> Result<StoredModel> {
    let stored_indexes = scan.columns.iter().filter_map(|(column, _)| match column {
        ScanColumn::Stored(index) => Some(*index),
        _ => None,
    });
    let column_indexes = Vec::from_iter(stored_indexes).try_into();
    Ok(StoredModel {
        table: scan.table,
        column_indexes: column_indexes
            .map_err(|_| Error::internal("marginals must scan four stored columns"))?,
        view_name: changes.map(|changes| changes.view_name.clone()),
    })
}

/// Applies the output of [`FactorChanges::plan`] as if it were a transaction's uncommitted writes,
/// so that only the sections with a changed row are compiled again.
fn apply_changes(
    mut snapshot: TableSnapshot,
    changes: &Batch,
    column_indexes: [usize; 4],
) -> TableSnapshot {
    for row_id in changes.columns[4].iter().filter_map(|id| Some(id.as_integer()? as u64)) {
        let index = snapshot.parts.partition_point(|part| part.next_row_id() <= row_id);
        let part = &mut snapshot.parts[index];
        let row = part.find_row(row_id) as u32;
        Arc::make_mut(part.deleted.get_or_insert_default()).insert(row);
    }
    let is_kept =
        Vec::from_iter(changes.columns[5].iter().map(|flag| flag == Value::Boolean(true)));
    let rows = changes.filter(&is_kept);
    if !rows.is_empty() {
        let width = column_indexes.into_iter().fold(0, usize::max) + 1;
        let nulls = Arc::new(Column::repeat(&Value::Null, rows.row_count));
        let mut columns = vec![nulls; width];
        column_indexes
            .into_iter()
            .zip(rows.columns)
            .for_each(|(index, column)| columns[index] = column);
        let first_row_id = snapshot.next_row_id().max(FIRST_PROVISIONAL_ROW_ID);
        let rows = PartRows::Memory(Batch::new(columns, rows.row_count));
        snapshot.parts.push(Part { first_row_id, rows, deleted: None });
    }
    snapshot
}

/// Gives an unused `factor_id` to each factor whose own belongs to a factor of another home too.
fn number_factors(mut rows: Batch) -> Part {
    let homes = rows.columns.remove(4);
    let used_ids = BTreeSet::from_iter(rows.columns[0].iter().filter_map(|id| id.as_integer()));
    let mut unused_ids = (1..).map(|number: i64| -number).filter(|id| !used_ids.contains(id));
    let (mut claimed_ids, mut new_ids) = (BTreeSet::new(), BTreeMap::new());
    let renumber = |(id, home): (Value, Value)| {
        let Some(id) = id.as_integer() else { return id };
        let key = (id, home.as_text().map(String::from));
        let choose_id = || if claimed_ids.insert(id) { Some(id) } else { unused_ids.next() };
        new_ids.entry(key).or_insert_with(choose_id).map_or(Value::Null, Value::Integer)
    };
    rows.columns[0] = Arc::new(rows.columns[0].iter().zip(homes.iter()).map(renumber).collect());
    Part { first_row_id: 0, rows: PartRows::Memory(rows), deleted: None }
}
