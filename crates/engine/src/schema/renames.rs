//! Makes views follow a table or view that is renamed. They are stored as text, which names it.

use std::sync::Arc;

use cutwise_catalog::{CatalogChange, CatalogSnapshot, View};
use cutwise_runtime::run_compute;
use cutwise_sql::{BindContext, OutputColumn, rename_read_relation};
use cutwise_types::{Error, Result, SqlState, quote_identifier};

use crate::Session;
use crate::binding::bind_context::SessionContext;

impl Session {
    /// Returns `change` and, if it renames a relation of `catalog`, the replacements of its readers.
    pub(crate) async fn expand_rename(
        &mut self,
        catalog: &CatalogSnapshot,
        change: CatalogChange,
    ) -> Result<Vec<CatalogChange>> {
        let names = match &change {
            CatalogChange::ReplaceTable { old, new } if old.columns == new.columns => {
                [old.name.clone(), new.name.clone()]
            }
            CatalogChange::RenameView { name, new_name } => [name.clone(), new_name.clone()],
            _ => return Ok(vec![change]),
        };
        if names[0] == names[1] || catalog.list_dependent_views(&names[0]).is_empty() {
            return Ok(vec![change]);
        }
        let context = SessionContext {
            catalog: Arc::new(catalog.clone()),
            is_describing_view: true,
            ..self.create_context()
        };
        run_compute(move || list_rename_changes(context, change, names)).await
    }
}

fn list_rename_changes(
    context: SessionContext,
    rename: CatalogChange,
    [name, new_name]: [String; 2],
) -> Result<Vec<CatalogChange>> {
    let replace_view = |view| CatalogChange::CreateView { view, or_replace: true };
    let views = context.catalog.views.values().filter(|view| view.dependencies.contains(&name));
    let (mut changes, mut replacements) = (Vec::new(), Vec::new());
    for view in views.clone() {
        // The catalog renames no relation that a view depends on.
        let mut view = View::clone(view);
        view.dependencies.retain(|dependency| *dependency != name);
        changes.push(replace_view(view.clone()));
        let definition = (&*view.query_sql, view.environment.clone());
        view.query_sql = rename_read_relation(&context, definition, &name, &new_name)?;
        view.dependencies.push(new_name.clone());
        if let Some(environment) = &mut view.environment
            && let Some(count) = environment.column_counts.remove(&name)
        {
            environment.column_counts.insert(new_name.clone(), count);
        }
        replacements.push(replace_view(view));
    }
    changes.extend([rename].into_iter().chain(replacements));
    let catalog = context.catalog.preview_change(&CatalogChange::Batch(changes.clone()))?;
    let changed = SessionContext { catalog: Arc::new(catalog), ..context.clone() };
    for view in views {
        if describe_view(&changed, &view.name).ok() != Some(describe_view(&context, &view.name)?) {
            let message = format!(
                "cannot rename \"{name}\" because view \"{}\" names it other than in FROM; drop the \
                 view and create it again in the same transaction",
                view.name
            );
            return Err(Error::new(SqlState::DEPENDENT_OBJECTS, message));
        }
    }
    Ok(changes)
}

/// Returns the columns of the view `name`.
pub(crate) fn describe_view(context: &dyn BindContext, name: &str) -> Result<Vec<OutputColumn>> {
    let statement =
        cutwise_sql::parse(&format!("SELECT * FROM public.{}", quote_identifier(name)))?;
    Ok(cutwise_sql::describe(&statement[0], context, &[])?.columns.unwrap_or_default())
}
