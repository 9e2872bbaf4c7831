//! Flattens a tree of joins, filters and projections into a block: atoms, variables and conditions.
//!
//! The right input of an outer, semi, anti, mark or single join becomes a *dependent* atom. Such a
//! join commutes with the inner joins on its left, so it may follow any set of atoms that has the
//! columns of its condition.

use std::collections::BTreeMap;

use cutwise_algebra::{
    Join, JoinKey, JoinKind, Plan, convert_to_float, has_distinguishable_equal_values,
};
use cutwise_expression::{
    ColumnId, DatetimeFunction, Expr, Field, Function, MathFunction, TextFunction, ZonedFunction,
    fold_constants,
};
use cutwise_types::{DataType, Error, Result, SqlState};

use crate::alternative::PlanAlternatives;
use crate::hypergraph::{AtomSet, Hypergraph};
use crate::output::simplify::find_definition;
use crate::planner::Planner;
use crate::strategies::join_placement::create_join;

pub struct Block<'a> {
    pub planner: &'a Planner<'a>,
    pub atoms: Vec<Atom<'a>>,
    /// Classes of columns that are equal and not NULL. No two of a class are in one atom.
    pub variables: Vec<Vec<Field>>,
    pub conditions: Vec<Condition>,
    /// The output columns of the flattened plan, as expressions over the atoms' columns.
    scope: Scope,
    /// Whether the consumer ignores duplicate rows.
    pub ignores_duplicates: bool,
    column_atoms: BTreeMap<ColumnId, usize>,
}

pub struct Atom<'a> {
    pub plan: &'a Plan,
    /// The atom's columns, as expressions over the output of `plan`.
    pub columns: Vec<(ColumnId, Expr)>,
    pub dependency: Option<Dependency>,
}

pub struct Dependency {
    pub join: Join,
    pub required_atoms: AtomSet,
}

pub struct Condition {
    pub predicate: Expr,
    /// The predicate applies as soon as these atoms are joined.
    pub atoms: AtomSet,
}

type Scope = BTreeMap<ColumnId, Expr>;

/// The predicates of a flattened plan, before they are assigned to atoms.
#[derive(Default)]
struct Predicates {
    keys: Vec<JoinKey>,
    filters: Vec<Expr>,
}

/// Whether flattening `plan` gives more than one atom.
pub fn is_join_tree(plan: &Plan, ignores_duplicates: bool) -> bool {
    match plan {
        Plan::Join(join) => join.kind != JoinKind::Full,
        Plan::Filter { input, .. } | Plan::Project { input, .. } => {
            is_join_tree(input, ignores_duplicates)
        }
        Plan::Aggregate(aggregate)
            if aggregate.calls.is_empty() && !aggregate.group_by.is_empty() =>
        {
            // Of several equal values, only one is visible above the aggregate.
            let hides_values = (aggregate.group_by.iter())
                .any(|(_, key)| has_distinguishable_equal_values(key.get_type()));
            ignores_duplicates && !hides_values && is_join_tree(&aggregate.input, true)
        }
        _ => false,
    }
}

/// Whether `expr` raises no error but overflow, which includes a field of an infinite time.
fn can_only_overflow(expr: &Expr) -> bool {
    use MathFunction::{Abs, Ceil, Floor, Round, Sign, Trunc};
    let Some((function, arguments)) = expr.as_call() else { return true };
    let get_number = |index: usize| convert_to_float(arguments.get(index)?.as_literal()?);
    let is_safe_call = match function {
        Function::Add | Function::Subtract | Function::Multiply | Function::Negate => true,
        Function::Math(Abs | Ceil | Floor | Round | Sign | Trunc) => true,
        Function::Datetime(DatetimeFunction::DateBin | DatetimeFunction::Extract)
        | Function::Zoned(ZonedFunction::Extract) => arguments[0].is_constant(),
        Function::Text(TextFunction::Substring) => {
            get_number(2).is_some_and(|length| length >= 0.0)
        }
        Function::Divide | Function::Modulo => get_number(1).is_some_and(|divisor| divisor != 0.0),
        Function::Zoned(ZonedFunction::Add) => true,
        Function::Cast | Function::Zoned(ZonedFunction::Cast)
            if arguments[0].get_type().is_datetime() =>
        {
            true
        }
        Function::Cast if matches!(expr.get_type(), DataType::Double | DataType::ExactFloat) => {
            arguments[0].get_type().is_number()
        }
        _ => {
            let hide_call = |argument: &Expr| match argument {
                Expr::Call { data_type, .. } => Expr::column(ColumnId(0), data_type.clone()),
                other => other.clone(),
            };
            !Expr::call(
                function,
                arguments.iter().map(hide_call).collect(),
                expr.get_type().clone(),
            )
            .can_fail()
        }
    };
    is_safe_call && arguments.iter().all(can_only_overflow)
}

fn resolve_columns(expr: &Expr, scope: &Scope) -> Expr {
    expr.clone().substitute_columns(&|id| scope.get(&id).cloned())
}

impl<'a> Block<'a> {
    pub fn new(planner: &'a Planner<'a>, plan: &'a Plan, ignores_duplicates: bool) -> Result<Self> {
        let mut block = Self {
            planner,
            atoms: Vec::new(),
            variables: Vec::new(),
            conditions: Vec::new(),
            scope: Scope::new(),
            ignores_duplicates,
            column_atoms: BTreeMap::new(),
        };
        let mut predicates = Predicates::default();
        block.scope = block.flatten_plan(plan, &mut predicates)?;
        for key in predicates.keys {
            block.add_key(key);
        }
        block.separate_repeated_atoms();
        for predicate in predicates.filters.into_iter().flat_map(Expr::split_conjuncts) {
            let atoms = block.find_required_atoms(&predicate);
            let predicate = match atoms.get_only_atom() {
                Some(atom) => block.localize_outer_filter(atom, &predicate).unwrap_or(predicate),
                None => block.localize_expr(predicate),
            };
            block.conditions.push(Condition { predicate, atoms });
        }
        Ok(block)
    }

    /// Rewrites an expression over the flattened plan's output to one over the atoms' columns.
    pub fn resolve(&self, expr: &Expr) -> Expr {
        resolve_columns(expr, &self.scope)
    }

    pub fn get_all_atoms(&self) -> AtomSet {
        (0..self.atoms.len()).collect()
    }

    pub fn get_atom(&self, column: ColumnId) -> usize {
        self.column_atoms[&column]
    }

    pub fn find_atoms(&self, expr: &Expr) -> AtomSet {
        expr.get_columns().into_iter().map(|column| self.get_atom(column)).collect()
    }

    /// Whether `expr` may run on rows that a later join removes.
    pub fn is_speculation_safe(&self, expr: &Expr) -> bool {
        if self.planner.options.speculative_arithmetic {
            can_only_overflow(expr)
        } else {
            !expr.can_fail()
        }
    }

    /// Returns the atoms that must be joined before `expr` is evaluated.
    pub fn find_required_atoms(&self, expr: &Expr) -> AtomSet {
        let atoms = self.find_atoms(expr);
        if atoms.is_empty() || !self.is_speculation_safe(expr) {
            self.get_all_atoms()
        } else {
            atoms
        }
    }

    /// Returns the dependency of a set that is exactly one dependent atom.
    pub fn get_dependency(&self, atoms: AtomSet) -> Option<&Dependency> {
        self.atoms[atoms.get_only_atom()?].dependency.as_ref()
    }

    /// Replaces each largest subexpression over one atom by a column that the atom computes, so
    /// that its rows are grouped by the result instead of the arguments.
    pub fn localize_expr(&mut self, expr: Expr) -> Expr {
        let atoms = self.find_atoms(&expr);
        if let Some(atom) = atoms.get_only_atom()
            && self.get_dependency(atoms).is_none()
            && self.is_speculation_safe(&expr)
        {
            return self.compute_in_atom(atom, expr).to_expr();
        }
        let Expr::Call { function, arguments, data_type } = expr else { return expr };
        // A join can search `end IS NULL OR time < end` only while both terms name the same column.
        let is_compared = |value: &Expr| {
            arguments.iter().any(|other| matches!(other.as_call(), Some((test, operands)) if test.is_comparison() && operands.contains(value)))
        };
        let localized = arguments.iter().map(|argument| match argument.as_call() {
            Some((Function::IsNull, [value])) if is_compared(value) => {
                Expr::predicate(Function::IsNull, vec![self.localize_expr(value.clone())])
            }
            _ => self.localize_expr(argument.clone()),
        });
        Expr::call(function, localized.collect(), data_type)
    }

    /// If `atom` is the right input of a left join, evaluates `predicate` below that join, so that
    /// a Boolean travels instead of its arguments.
    fn localize_outer_filter(&mut self, atom: usize, predicate: &Expr) -> Option<Expr> {
        self.atoms[atom]
            .dependency
            .as_ref()
            .filter(|dependency| dependency.join.kind == JoinKind::Left)?;
        let unmatched_value = predicate.clone().transform(&mut |expr| match expr {
            Expr::Column(field) => Expr::null(field.data_type),
            _ => expr,
        });
        let coalesce = |value, default| Expr::predicate(Function::Coalesce, vec![value, default]);
        let unmatched_value = fold_constants(unmatched_value).ok()?;
        let is_true = self.compute_in_atom(atom, coalesce(predicate.clone(), Expr::boolean(false)));
        Some(coalesce(is_true.to_expr(), unmatched_value))
    }

    pub fn list_atoms(&self, fields: &[Field]) -> AtomSet {
        fields.iter().map(|field| self.get_atom(field.id)).collect()
    }

    /// Returns the bits of the domain of each of `variables`, given the rows of each atom.
    pub fn weigh_variables(
        &self,
        variables: &[Vec<Field>],
        atom_rows: &[PlanAlternatives],
    ) -> Vec<usize> {
        let count_bits = |field: &Field| {
            let profile = &atom_rows[self.get_atom(field.id)][0].profile;
            1 + profile.estimate_expr(&field.to_expr()).domain_size.log2() as usize
        };
        variables.iter().map(|fields| fields.iter().map(count_bits).fold(1, usize::max)).collect()
    }

    /// Returns the hypergraph of the atoms. Each key of a dependent atom counts as a variable.
    pub fn build_hypergraph(&self) -> Hypergraph {
        let variables = (self.variables.iter()).map(|fields| self.list_atoms(fields));
        let keys = self
            .iterate_dependent_keys()
            .map(|key| self.find_atoms(&key.left).union(self.find_atoms(&key.right)));
        let variables: Vec<_> = variables.chain(keys).collect();
        Hypergraph {
            atoms: self.get_all_atoms(),
            weights: vec![1; variables.len()],
            variables,
            conditions: self
                .conditions
                .iter()
                .map(|condition| self.find_atoms(&condition.predicate))
                .collect(),
        }
    }

    pub fn iterate_dependent_keys(&self) -> impl Iterator<Item = &JoinKey> {
        self.atoms
            .iter()
            .flat_map(|atom| &atom.dependency)
            .flat_map(|dependency| &dependency.join.keys)
    }

    fn flatten_plan(&mut self, plan: &'a Plan, predicates: &mut Predicates) -> Result<Scope> {
        if !is_join_tree(plan, self.ignores_duplicates) {
            return self.add_atom(plan);
        }
        let (input, columns) = match plan {
            Plan::Join(join) => return self.flatten_join(join, predicates),
            Plan::Filter { input, predicate } => {
                let scope = self.flatten_plan(input, predicates)?;
                predicates.filters.push(resolve_columns(predicate, &scope));
                return Ok(scope);
            }
            Plan::Project { input, columns } => (&**input, columns),
            Plan::Aggregate(aggregate) => (&aggregate.input, &aggregate.group_by),
            _ => return self.add_atom(plan),
        };
        let scope = self.flatten_plan(input, predicates)?;
        Ok(columns.iter().map(|(id, expr)| (*id, resolve_columns(expr, &scope))).collect())
    }

    fn flatten_join(&mut self, join: &'a Join, predicates: &mut Predicates) -> Result<Scope> {
        let is_inner =
            join.kind == JoinKind::Inner || join.kind == JoinKind::Semi && self.ignores_duplicates;
        let first_atom = self.atoms.len();
        let mut scope = self.flatten_plan(&join.left, predicates)?;
        let right_atom = self.atoms.len();
        let right_scope = if is_inner {
            self.flatten_plan(&join.right, predicates)?
        } else {
            self.add_atom(&join.right)?
        };
        let resolve_key = |key: &JoinKey| JoinKey {
            left: resolve_columns(&key.left, &scope),
            right: resolve_columns(&key.right, &right_scope),
            nulls_equal: key.nulls_equal,
        };
        let keys: Vec<_> = join.keys.iter().map(resolve_key).collect();
        let residual = (join.residual.clone()).map(|residual| {
            residual.substitute_columns(&|id| scope.get(&id).or(right_scope.get(&id)).cloned())
        });
        if is_inner {
            predicates.keys.extend(keys);
            predicates.filters.extend(residual);
        } else {
            self.add_dependency(right_atom, create_join(join.kind, keys, residual), first_atom);
        }
        if let JoinKind::Mark(id) = join.kind {
            self.column_atoms.insert(id, right_atom);
            scope.insert(id, Expr::column(id, DataType::Boolean));
        } else if join.kind.outputs_right_columns() {
            scope.extend(right_scope);
        }
        Ok(scope)
    }

    /// The left input of `join` consists of the atoms `first_left_atom..atom`.
    fn add_dependency(&mut self, atom: usize, mut join: Join, first_left_atom: usize) {
        for key in &mut join.keys {
            key.left = self.localize_expr(key.left.clone());
            key.right = self.compute_in_atom(atom, key.right.clone()).to_expr();
        }
        join.residual = join.residual.map(|residual| self.localize_expr(residual));
        let mut exprs = join.keys.iter().map(|key| &key.left).chain(&join.residual);
        let mut required_atoms = exprs
            .clone()
            .map(|expr| self.find_atoms(expr))
            .fold(AtomSet::default(), AtomSet::union);
        if join.kind == JoinKind::Single || !exprs.all(|expr| self.is_speculation_safe(expr)) {
            // An error, such as a second match, counts only for the rows that survive the joins on the left.
            required_atoms = (first_left_atom..atom).collect();
        }
        let required_atoms = required_atoms.difference(AtomSet::single(atom));
        self.atoms[atom].dependency = Some(Dependency { join, required_atoms });
    }

    fn add_atom(&mut self, plan: &'a Plan) -> Result<Scope> {
        if self.atoms.len() == AtomSet::CAPACITY {
            let message = format!("a join has more than the limit of {} inputs", AtomSet::CAPACITY);
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
        }
        let mut atom = Atom { plan, columns: Vec::new(), dependency: None };
        let mut scope = Scope::new();
        for field in plan.get_fields() {
            // Flattening removes the projections that kept repeated ids apart.
            let is_repeated = self.column_atoms.contains_key(&field.id);
            let column = if is_repeated {
                self.planner.allocate_field(field.data_type.clone())
            } else {
                field.clone()
            };
            self.column_atoms.insert(column.id, self.atoms.len());
            atom.columns.push((column.id, field.to_expr()));
            scope.insert(field.id, column.to_expr());
        }
        self.atoms.push(atom);
        Ok(scope)
    }

    fn compute_in_atom(&mut self, atom: usize, expr: Expr) -> Field {
        if let Expr::Column(field) = expr {
            return field;
        }
        let columns = &mut self.atoms[atom].columns;
        let expr = expr.substitute_columns(&|id| find_definition(columns, id));
        if let Some((id, _)) = columns.iter().find(|(_, existing)| *existing == expr) {
            return Field::new(*id, expr.get_type().clone());
        }
        let field = self.planner.allocate_field(expr.get_type().clone());
        columns.push((field.id, expr));
        self.column_atoms.insert(field.id, atom);
        field
    }

    fn add_key(&mut self, key: JoinKey) {
        let sides = [&key.left, &key.right].map(|side| self.find_atoms(side));
        let find_independent_atom =
            |atoms: AtomSet| atoms.get_only_atom().filter(|_| self.get_dependency(atoms).is_none());
        if let ([Some(left_atom), Some(right_atom)], false) =
            (sides.map(find_independent_atom), key.nulls_equal)
        {
            let mut fields = vec![
                self.compute_in_atom(left_atom, key.left),
                self.compute_in_atom(right_atom, key.right),
            ];
            let merged: Vec<_> = (self.variables)
                .extract_if(.., |variable| fields.iter().any(|field| variable.contains(field)))
                .flatten()
                .collect();
            fields.retain(|field| !merged.contains(field));
            self.variables.push([merged, fields].concat());
            return;
        }
        let function = if key.nulls_equal { Function::IsNotDistinctFrom } else { Function::Equal };
        let predicate = Expr::predicate(
            function,
            vec![self.localize_expr(key.left), self.localize_expr(key.right)],
        );
        let atoms = sides[0].union(sides[1]);
        let atoms = if atoms.is_empty() { self.get_all_atoms() } else { atoms };
        self.conditions.push(Condition { predicate, atoms });
    }

    /// Turns each second column of an atom in one variable into a condition on that atom.
    fn separate_repeated_atoms(&mut self) {
        for fields in std::mem::take(&mut self.variables) {
            let mut kept: Vec<Field> = Vec::new();
            for field in fields {
                let atom = self.get_atom(field.id);
                match kept.iter().find(|other| self.get_atom(other.id) == atom) {
                    Some(other) => self.conditions.push(Condition {
                        predicate: Expr::predicate(
                            Function::Equal,
                            vec![other.to_expr(), field.to_expr()],
                        ),
                        atoms: AtomSet::single(atom),
                    }),
                    None => kept.push(field),
                }
            }
            self.variables.push(kept);
        }
    }
}
