//! The typed expression tree.

use std::collections::BTreeSet;
use std::convert::Infallible;

use cutwise_types::{DataType, Value};
use serde::{Deserialize, Serialize};

use crate::Function;

/// Names a column within one plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ColumnId(pub u32);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Field {
    pub id: ColumnId,
    pub data_type: DataType,
}

/// A deterministic expression without subqueries, parameters or implicit casts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expr {
    Column(Field),
    Literal { value: Value, data_type: DataType },
    Call { function: Function, arguments: Vec<Expr>, data_type: DataType },
}

impl Field {
    pub fn new(id: ColumnId, data_type: DataType) -> Self {
        Self { id, data_type }
    }

    pub fn to_expr(&self) -> Expr {
        Expr::Column(self.clone())
    }
}

impl AsRef<ColumnId> for Field {
    fn as_ref(&self) -> &ColumnId {
        &self.id
    }
}

impl AsRef<Self> for ColumnId {
    fn as_ref(&self) -> &Self {
        self
    }
}

/// The constructors do no type checking; [`Resolver`](crate::Resolver) does.
impl Expr {
    pub fn column(id: ColumnId, data_type: DataType) -> Self {
        Self::Column(Field { id, data_type })
    }

    pub fn literal(value: Value, data_type: DataType) -> Self {
        Self::Literal { value, data_type }
    }

    pub fn null(data_type: DataType) -> Self {
        Self::literal(Value::Null, data_type)
    }

    pub fn boolean(value: bool) -> Self {
        Self::literal(Value::Boolean(value), DataType::Boolean)
    }

    pub fn bigint(value: i64) -> Self {
        Self::literal(Value::Integer(value), DataType::BigInt)
    }

    pub fn text(value: &str) -> Self {
        Self::literal(value.into(), DataType::Text)
    }

    pub fn call(function: Function, arguments: Vec<Self>, data_type: DataType) -> Self {
        Self::Call { function, arguments, data_type }
    }

    /// A call with a Boolean result.
    pub fn predicate(function: Function, arguments: Vec<Self>) -> Self {
        Self::call(function, arguments, DataType::Boolean)
    }

    /// Adds a cast unless the type is already `data_type`.
    pub fn cast_to(self, data_type: DataType) -> Self {
        if *self.get_type() == data_type {
            self
        } else {
            Self::call(Function::Cast, vec![self], data_type)
        }
    }

    pub fn get_type(&self) -> &DataType {
        match self {
            Self::Column(Field { data_type, .. })
            | Self::Literal { data_type, .. }
            | Self::Call { data_type, .. } => data_type,
        }
    }

    pub fn get_arguments(&self) -> &[Self] {
        self.as_call().map_or(&[], |(_, arguments)| arguments)
    }

    pub fn as_column(&self) -> Option<ColumnId> {
        if let Self::Column(field) = self { Some(field.id) } else { None }
    }

    pub fn as_literal(&self) -> Option<&Value> {
        if let Self::Literal { value, .. } = self { Some(value) } else { None }
    }

    pub fn as_call(&self) -> Option<(Function, &[Self])> {
        if let Self::Call { function, arguments, .. } = self {
            Some((*function, arguments))
        } else {
            None
        }
    }

    pub fn is_true(&self) -> bool {
        self.as_literal() == Some(&Value::Boolean(true))
    }

    /// Visits every subexpression, parents first.
    pub fn visit<'a>(&'a self, visitor: &mut impl FnMut(&'a Self)) {
        visitor(self);
        for argument in self.get_arguments() {
            argument.visit(visitor);
        }
    }

    /// Rewrites every subexpression, arguments first.
    pub fn transform(self, rewrite: &mut impl FnMut(Self) -> Self) -> Self {
        let Ok(expr) = self.try_transform(&mut |expr| Ok::<_, Infallible>(rewrite(expr)));
        expr
    }

    pub fn try_transform<E>(
        mut self,
        rewrite: &mut impl FnMut(Self) -> Result<Self, E>,
    ) -> Result<Self, E> {
        if let Self::Call { arguments, .. } = &mut self {
            for argument in arguments {
                *argument =
                    std::mem::replace(argument, Self::boolean(false)).try_transform(rewrite)?;
            }
        }
        rewrite(self)
    }

    pub fn get_columns(&self) -> BTreeSet<ColumnId> {
        let mut columns = BTreeSet::new();
        self.visit(&mut |expr| columns.extend(expr.as_column()));
        columns
    }

    /// Whether `is_available` holds for every referenced column.
    pub fn references_only(&self, is_available: &impl Fn(ColumnId) -> bool) -> bool {
        self.as_column().is_none_or(is_available)
            && self.get_arguments().iter().all(|argument| argument.references_only(is_available))
    }

    pub fn is_constant(&self) -> bool {
        self.references_only(&|_| false)
    }

    /// Replaces each column for which `get_replacement` returns an expression.
    pub fn substitute_columns(self, get_replacement: &impl Fn(ColumnId) -> Option<Self>) -> Self {
        self.transform(&mut |expr| expr.as_column().and_then(get_replacement).unwrap_or(expr))
    }

    /// Flattens nested `AND`s and omits `TRUE`.
    pub fn split_conjuncts(self) -> Vec<Self> {
        self.split_operands(Function::And)
    }

    /// Flattens nested `OR`s and omits `FALSE`.
    pub fn split_disjuncts(self) -> Vec<Self> {
        self.split_operands(Function::Or)
    }

    /// No conjuncts give `TRUE`.
    pub fn join_conjuncts(conjuncts: impl IntoIterator<Item = Self>) -> Self {
        Self::join_operands(Function::And, conjuncts)
    }

    /// No disjuncts give `FALSE`.
    pub fn join_disjuncts(disjuncts: impl IntoIterator<Item = Self>) -> Self {
        Self::join_operands(Function::Or, disjuncts)
    }

    fn split_operands(self, connective: Function) -> Vec<Self> {
        match self {
            Self::Call { function, arguments, .. } if function == connective => arguments
                .into_iter()
                .flat_map(|argument| argument.split_operands(connective))
                .collect(),
            _ if self == Self::boolean(connective == Function::And) => Vec::new(),
            _ => vec![self],
        }
    }

    pub(crate) fn join_operands(
        connective: Function,
        operands: impl IntoIterator<Item = Self>,
    ) -> Self {
        let mut operands: Vec<Self> =
            operands.into_iter().flat_map(|operand| operand.split_operands(connective)).collect();
        if operands.len() > 1 {
            return Self::predicate(connective, operands);
        }
        operands.pop().unwrap_or(Self::boolean(connective == Function::And))
    }
}
