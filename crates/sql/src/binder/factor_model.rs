//! Tables and views as factor models.

use cutwise_algebra::{FactorChanges, FactorSource, Marginals, Plan, Scan, ScanColumn};
use cutwise_expression::{ColumnId, Expr, Function, is_identity_cast};
use cutwise_types::{DataType, Error, Result, SqlState};
use itertools::Itertools;

use super::factor_filter::ModelColumns;
use super::scope::Relation;
use super::source_home::expose_factor_home;
use super::{Binder, HOME_COLUMN_NAME};
use crate::normalize::normalize_plan;
use crate::parser::parse_object_name;
use crate::predicate::{build_is_true, build_not};

impl Binder<'_> {
    pub(super) fn bind_factor_model(&mut self, model_name: &str) -> Result<FactorSource> {
        let (name, ctes) = (parse_object_name(model_name)?, std::mem::take(&mut self.ctes));
        let was_in_factor_model = std::mem::replace(&mut self.is_in_factor_model, true);
        let relation = self.bind_named_relation(&name);
        self.is_in_factor_model = was_in_factor_model;
        self.ctes = ctes;
        let Relation { mut plan, scope } = relation?;
        let find_column = |name: &str| {
            scope
                .columns
                .iter()
                .find(|column| *column.name == *name)
                .map(|column| column.expr.clone())
        };
        let mut exprs = Vec::new();
        for (name, expected_type) in Marginals::list_model_columns() {
            let column = find_column(name).ok_or_else(|| {
                let message =
                    format!("column \"{name}\" of relation \"{model_name}\" does not exist");
                Error::new(SqlState::UNDEFINED_COLUMN, message)
            })?;
            let data_type = column.get_type();
            if !is_identity_cast(data_type, &expected_type) {
                let message = format!(
                    "column \"{name}\" of factor model \"{model_name}\" has type {data_type}, not {expected_type}"
                );
                return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
            }
            exprs.push(column);
        }
        exprs.push(match find_column(HOME_COLUMN_NAME) {
            Some(home) if home.get_type().is_text() => home.cast_to(DataType::Text),
            _ => expose_factor_home(
                &mut self.factory,
                &self.replicated_tables,
                &mut plan,
                &exprs[0],
                &exprs[2],
            )?,
        });
        if self.barrier.is_restricted {
            plan = self.guard_restricted_view(&name, plan)?;
        }
        let plan = plan.project(self.assign_new_ids(exprs));
        let normalized =
            normalize_plan(plan.clone(), &mut self.factory, &self.not_null, self.context)?;
        let stored = self.match_stored_model(&normalized, model_name);
        self.barrier.is_restricted &= self.is_in_view;
        Ok(stored.unwrap_or(FactorSource::Computed(plan)))
    }

    fn assign_new_ids(&mut self, exprs: Vec<Expr>) -> Vec<(ColumnId, Expr)> {
        exprs.into_iter().map(|expr| (self.factory.columns.allocate_id(), expr)).collect()
    }

    /// Matches a `plan` that only selects rows of one table and changes their weights.
    fn match_stored_model(&mut self, plan: &Plan, view_name: &str) -> Option<FactorSource> {
        let Plan::Project { input, columns } = plan else { return None };
        let (input, predicate) = match &**input {
            Plan::Filter { input, predicate } => (&**input, build_is_true(predicate.clone())),
            input => (input, Expr::boolean(true)),
        };
        let Plan::Scan(source) = input else { return None };
        let find_source = |id| source.columns.iter().find(|(_, field)| field.id == id).cloned();
        let [factor_id, variables, states, weight, home] =
            columns.iter().map(|(_, expr)| expr).collect_array()?;
        let mut weight_sources = weight.get_columns().into_iter().filter_map(find_source);
        let stored_weight = weight_sources
            .find(|(_, field)| is_identity_cast(&field.data_type, &DataType::Double))?;
        let stored_keys = [factor_id, variables, states].map(|expr| find_source(expr.as_column()?));
        let columns =
            stored_keys.into_iter().chain([Some(stored_weight.clone())]).collect::<Option<_>>()?;
        if !(self.replicated_tables.contains(&source.table) && home.is_constant()) {
            find_source(home.as_column()?).filter(|column| column.0 == ScanColumn::HomeName)?;
        }
        let (scan, stored_weight) = (Scan { columns, ..source.clone() }, stored_weight.1.to_expr());
        if predicate.is_true() && *weight == stored_weight {
            return Some(FactorSource::Stored { scan, changes: None });
        }
        // Sections are built from all stored rows, so their errors could quote a row that the view hides.
        if self.barrier.is_restricted {
            return None;
        }

        let filter = ModelColumns { factor_id, variables, weight: &stored_weight }
            .select_changed_rows(&predicate, weight);
        let (mut source, row_id) =
            (source.clone(), self.factory.columns.allocate_field(DataType::BigInt));
        source.columns.push((ScanColumn::RowId, row_id.clone()));
        let branches =
            vec![predicate.clone(), weight.clone(), Expr::null(weight.get_type().clone())];
        let weight = Expr::call(Function::Case, branches, weight.get_type().clone());
        let is_unchanged = Expr::predicate(Function::Equal, vec![weight.clone(), stored_weight]);
        let outputs = vec![
            factor_id.clone(),
            variables.clone(),
            states.clone(),
            weight,
            row_id.to_expr(),
            predicate,
        ];
        let plan = Plan::Scan(source)
            .filter(build_not(build_is_true(is_unchanged)))
            .project(self.assign_new_ids(outputs));
        Some(FactorSource::Stored {
            scan,
            changes: Some(FactorChanges { view_name: view_name.into(), plan, filter }),
        })
    }
}
