//! The table functions `marginals` and `most_probable_states`.

use cutwise_algebra::{InferenceArguments, Marginals, Plan};
use cutwise_expression::{Coercion, Expr};
use cutwise_types::{DataType, Error, Result, SqlState};
use sqlparser::ast;

use super::recursion::reject_recursion;
use super::scope::{Clause, Relation, Scope};
use super::{Binder, reject_features};
use crate::properties::is_correlated;

impl Binder<'_> {
    pub(super) fn bind_inference(
        &mut self,
        name: &str,
        arguments: &[&ast::Expr],
    ) -> Result<Relation> {
        if !(1..=3).contains(&arguments.len()) {
            let message =
                format!("{name} takes a table name, an array of variables and optional evidence");
            return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
        }
        let model_name =
            self.bind_constant(arguments[0], &DataType::Text, "the name of a factor model")?;
        let (row, working_table) =
            self.track_recursion(|binder| binder.bind_argument_row(&arguments[1..]))?;
        reject_recursion(&working_table, "within a subquery")?;
        reject_features(&[(
            is_correlated(&row),
            "a column reference in the arguments of marginals",
        )])?;
        let (arguments, argument_plan) = match &row {
            Plan::Values { rows, .. } => {
                (InferenceArguments::parse(&rows[0][0], &rows[0][1])?, None)
            }
            _ => (InferenceArguments::default(), Some(row)),
        };
        let is_max_product = name == "most_probable_states";
        let fields = [DataType::Text, DataType::Integer, DataType::Double]
            .map(|data_type| self.factory.columns.allocate_field(data_type));
        let visible_fields = fields[..if is_max_product { 2 } else { 3 }].to_vec();
        let plan = match model_name.as_text() {
            None if self.is_describing() => Plan::empty(fields.into()),
            None => {
                return Err(Error::invalid_parameter(format!("the table name of {name} is NULL")));
            }
            Some(model_name) => Plan::Marginals(Box::new(Marginals {
                factors: self.bind_factor_model(model_name)?,
                is_max_product,
                arguments,
                argument_plan,
                fields: fields.into(),
            })),
        };
        Ok(Relation::new(
            plan.select_fields(visible_fields),
            Some(name),
            ["variable", "state", "probability"],
        ))
    }

    /// Returns one row with the query variables and the evidence.
    fn bind_argument_row(&mut self, arguments: &[&ast::Expr]) -> Result<Plan> {
        self.enter_level(Scope::default(), Clause::Scalar("the arguments of marginals"), |binder| {
            let mut row = Vec::new();
            for (index, data_type) in
                [DataType::Text.to_array(), DataType::Text].into_iter().enumerate()
            {
                row.push(match arguments.get(index) {
                    Some(ast::Expr::Cast {
                        expr,
                        data_type: ast::DataType::JSON | ast::DataType::JSONB,
                        ..
                    }) => binder.bind_coerced(expr, &data_type, Coercion::Assignment)?,
                    Some(argument) => {
                        binder.bind_coerced(argument, &data_type, Coercion::Assignment)?
                    }
                    None => Expr::null(data_type),
                });
            }
            binder.build_values(vec![row])
        })
    }
}
