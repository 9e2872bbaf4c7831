//! Resolves names and types by PostgreSQL's rules, and builds plans.

mod aggregate;
mod alteration;
mod catalog_function;
mod catalog_type;
mod comparison;
mod cte;
mod data_type;
mod definition;
mod earlier_columns;
mod expression;
mod factor_filter;
mod factor_model;
mod from;
mod function;
mod grouping;
mod in_list;
mod index_vector;
mod inference;
mod insert;
mod key_rewrites;
mod literal;
mod local_scope;
mod modification;
pub(crate) mod naming;
mod node_list;
mod optimization_barrier;
mod overlaps;
mod precedence;
mod prepared;
mod query;
mod query_clauses;
mod recursion;
mod restore_point;
mod scope;
mod select;
mod set_operation;
mod signal;
mod source_home;
mod spelling;
mod statement;
mod stored_rows;
mod subquery;
mod subquery_keys;
mod table;
mod table_function;
mod time_bucket;
mod unsupported;
mod view;
mod view_barrier;
mod view_renaming;
mod window;

use std::collections::{BTreeMap, BTreeSet};

use cutwise_algebra::Plan;
use cutwise_expression::Resolver;
use cutwise_runtime::{Reservation, check_cancellation, create_scratch_reservation};
use cutwise_types::{DataType, Error, Result, SqlState, TableId, TimeZone};

use crate::normalize::normalize_plan;
use crate::parser::{MAX_NESTING_DEPTH, create_limit_error};
use crate::plan_factory::PlanFactory;
use crate::properties::{NotNullColumns, check_depth};
use crate::{BindContext, Description, Parameter, ParsedStatement, Statement};
pub use catalog_type::{build_lookup, get_json_type};
use cte::Cte;
pub(crate) use definition::get_public_name;
use grouping::KeyDependency;
pub(crate) use index_vector::LowerBounds;
use scope::Level;
pub use stored_rows::STORED_ROWS_FUNCTION;
pub use table::{HOME_COLUMN_NAME, create_home_column};
use view_barrier::{ViewBarrier, bind_with_barriers};
pub use view_renaming::rename_read_relation;

/// The stack that a pass over a plan and an expression of the maximum depths may need.
const STACK_RESERVE_BYTES: usize = 4 << 20;
const STACK_SEGMENT_BYTES: usize = 8 << 20;

/// Resolves names and types, substitutes `parameters` and normalizes the statement's plans.
pub fn bind(
    statement: &ParsedStatement,
    context: &dyn BindContext,
    parameters: &[Parameter],
) -> Result<Statement> {
    bind_with_barriers(statement, context, parameters)
}

/// Infers the result columns, and the types of the parameters that have no `declared_types`.
pub fn describe(
    statement: &ParsedStatement,
    context: &dyn BindContext,
    declared_types: &[Option<DataType>],
) -> Result<Description> {
    let mut binder = Binder::new(context, Parameters::Types(declared_types.to_vec()));
    let mut description = Description::default();
    match &**statement.syntax {
        crate::parser::Syntax::Fetch(name, _) if context.get_cursor_columns(name).is_err() => {
            description.undeclared_cursor_name = Some(name.clone());
        }
        _ => {
            let bound = binder.bind_parsed_statement(statement)?;
            description.is_pure_query =
                statement.is_query() && matches!(bound, Statement::Query(_));
            description.columns = bound.get_columns();
        }
    }
    binder.parameter_uses.type_conflict.map_or(Ok(()), Err)?;
    let Parameters::Types(types) = binder.parameters else { unreachable!() };
    let parameter_types = types.into_iter().map(|data_type| data_type.unwrap_or(DataType::Text));
    Ok(Description { parameter_types: parameter_types.collect(), ..description })
}

enum Parameters<'a> {
    Values(&'a [Parameter]),
    /// The types declared or inferred so far. Every parameter binds to NULL.
    Types(Vec<Option<DataType>>),
}

struct Binder<'a> {
    context: &'a dyn BindContext,
    parameters: Parameters<'a>,
    parameter_uses: literal::ParameterUses,
    resolver: Resolver,
    factory: PlanFactory,
    /// The enclosing queries, innermost last.
    levels: Vec<Level>,
    /// The visible CTEs, innermost last.
    ctes: Vec<Cte>,
    /// The index in `ctes` of the unbound CTE whose reference caused the current error.
    forward_reference: Option<usize>,
    /// The first collation other than the default that the statement names.
    collation: Option<String>,
    not_null: NotNullColumns,
    key_dependencies: Vec<KeyDependency>,
    /// The tables and views that the statement reads.
    relation_names: BTreeSet<String>,
    /// The current number of columns of each user relation and system table that the statement reads.
    column_counts: BTreeMap<String, usize>,
    /// The same at the creation of the view that is being bound.
    visible_column_counts: BTreeMap<String, usize>,
    /// A view reads its relations with the privileges of the administrator who created it.
    is_in_view: bool,
    /// Whether the text that is being bound is stored, and so has no parameters.
    is_in_definition: bool,
    reads_temporary_table: bool,
    /// Whether the rows that are being bound are the entries of a factor model.
    is_in_factor_model: bool,
    /// Those that the statement scans.
    replicated_tables: BTreeSet<TableId>,
    barrier: ViewBarrier,
    /// Present while the text of a view is searched for a relation.
    references: Option<view_renaming::RelationReferences>,
    nesting_depth: usize,
    /// Covers the cells of `VALUES` lists that are not literals.
    computed_values: Reservation,
}

impl<'a> Binder<'a> {
    fn new(context: &'a dyn BindContext, parameters: Parameters<'a>) -> Self {
        Self {
            context,
            parameters,
            parameter_uses: Default::default(),
            resolver: Resolver::new(context.get_time_zone()),
            factory: PlanFactory::default(),
            levels: Vec::new(),
            ctes: Vec::new(),
            forward_reference: None,
            collation: None,
            not_null: NotNullColumns::new(),
            key_dependencies: Vec::new(),
            relation_names: BTreeSet::new(),
            column_counts: BTreeMap::new(),
            visible_column_counts: BTreeMap::new(),
            is_in_view: false,
            is_in_definition: false,
            reads_temporary_table: false,
            is_in_factor_model: false,
            replicated_tables: BTreeSet::new(),
            barrier: ViewBarrier::default(),
            references: None,
            nesting_depth: 0,
            computed_values: create_scratch_reservation(),
        }
    }

    fn is_describing(&self) -> bool {
        matches!(self.parameters, Parameters::Types(_))
    }

    /// Runs a recursive step within the nesting limit, on a new stack segment if necessary.
    fn descend<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.nesting_depth >= MAX_NESTING_DEPTH {
            return Err(create_limit_error("nesting levels", MAX_NESTING_DEPTH));
        }
        check_cancellation()?;
        self.nesting_depth += 1;
        let result = stacker::maybe_grow(STACK_RESERVE_BYTES, STACK_SEGMENT_BYTES, || bind(self));
        self.nesting_depth -= 1;
        result
    }

    /// Runs `bind` on a view's query or a column's default, without the statement's parameters.
    fn enter_definition<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        let previous = std::mem::replace(&mut self.is_in_definition, true);
        let result = bind(self);
        self.is_in_definition = previous;
        result
    }

    /// Runs `bind` on a stored definition whose literals are in `zone`.
    fn enter_literal_zone<T>(&mut self, zone: TimeZone, bind: impl FnOnce(&mut Self) -> T) -> T {
        let previous = std::mem::replace(&mut self.resolver.literal_zone, zone);
        let result = bind(self);
        self.resolver.literal_zone = previous;
        result
    }

    fn finish_plan(&mut self, plan: Plan) -> Result<Plan> {
        let plan = self.close_ctes(0, plan)?;
        if self.is_describing()
            || self.barrier.inspect_plan(&plan)
            || matches!(plan, Plan::Values { .. })
        {
            return Ok(plan);
        }
        let mut plan = self.barrier.mark_calendar_overflows(check_depth(plan)?);
        self.sort_names_by_oid(&mut plan)?;
        normalize_plan(plan, &mut self.factory, &self.not_null, self.context)
    }
}

fn create_syntax_error(message: impl Into<String>) -> Error {
    Error::new(SqlState::SYNTAX_ERROR, message)
}

/// Fails with the name of the first feature that is present. sqlparser accepts the clauses of many
/// dialects, and ignoring one would change a result.
fn reject_features(features: &[(bool, &str)]) -> Result<()> {
    match features.iter().find(|(is_present, _)| *is_present) {
        Some((_, name)) => Err(Error::unsupported(name)),
        None => Ok(()),
    }
}
