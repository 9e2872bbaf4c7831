//! Generic access to the output columns, children and expressions of an operator.

use std::convert::Infallible;

use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::DataType;

use crate::{
    Combine, ExchangeKind, FactorSource, FrameBound, JoinKind, Plan, Scan, ScanColumn,
    WindowFunction,
};

/// The body of `list_children`, or with `mut` of `list_children_mut`.
macro_rules! list_children {
    ($plan:expr $(, $mutable:tt)?) => {
        match $plan {
            Plan::Scan(_)
            | Plan::Values { .. }
            | Plan::Reference { .. }
            | Plan::NodeIndex(_) => Vec::new(),
            Plan::Marginals(marginals) => {
                let factors = match &$($mutable)? marginals.factors {
                    FactorSource::Computed(plan) => Some(plan),
                    FactorSource::Stored { .. } => None,
                };
                (&$($mutable)? marginals.argument_plan).into_iter().chain(factors).collect()
            }
            Plan::Filter { input, .. }
            | Plan::Project { input, .. }
            | Plan::Sort { input, .. }
            | Plan::Unnest { input, .. }
            | Plan::At { input, .. } => vec![&$($mutable)? **input],
            Plan::Join(join) => vec![&$($mutable)? join.left, &$($mutable)? join.right],
            Plan::Aggregate(aggregate) => vec![&$($mutable)? aggregate.input],
            Plan::Window(window) => vec![&$($mutable)? window.input],
            Plan::UnionAll { inputs, .. } => inputs.into_iter().collect(),
            Plan::Let { value, body, .. } => vec![&$($mutable)? **value, &$($mutable)? **body],
            Plan::Recursive(recursive) => {
                vec![&$($mutable)? recursive.base, &$($mutable)? recursive.step]
            }
            Plan::Exchange(exchange) => vec![&$($mutable)? exchange.input],
            Plan::Lookup(lookup) => vec![&$($mutable)? lookup.input],
        }
    };
}

macro_rules! list_call_expressions {
    ($call:expr $(, $mutable:tt)?) => {
        (&$($mutable)? $call.arguments)
            .into_iter()
            .chain(&$($mutable)? $call.filter)
            .chain((&$($mutable)? $call.order_by).into_iter().map(|key| &$($mutable)? key.expr))
            .chain(&$($mutable)? $call.multiplicity)
    };
}

/// The body of `list_expressions`, or with `mut` of `list_expressions_mut`.
macro_rules! list_expressions {
    ($plan:expr, $iter:ident $(, $mutable:tt)?) => {{
        let mut exprs = Vec::new();
        match $plan {
            Plan::Filter { predicate, .. } => exprs.push(predicate),
            Plan::Project { columns, .. } | Plan::Unnest { arrays: columns, .. } => {
                exprs.extend(columns.$iter().map(|(_, expr)| expr));
            }
            Plan::Join(join) => {
                for key in join.keys.$iter() {
                    exprs.extend([&$($mutable)? key.left, &$($mutable)? key.right]);
                }
                exprs.extend(join.residual.$iter());
            }
            Plan::Aggregate(aggregate) => {
                exprs.extend(aggregate.group_by.$iter().map(|(_, expr)| expr));
                for (_, call) in aggregate.calls.$iter() {
                    exprs.extend(list_call_expressions!(call $(, $mutable)?));
                }
            }
            Plan::Window(window) => {
                exprs.extend(window.partition_by.$iter());
                exprs.extend(window.order_by.$iter().map(|key| &$($mutable)? key.expr));
                exprs.extend(window.tie_breakers.$iter().map(|key| &$($mutable)? key.expr));
                for (_, call) in window.calls.$iter() {
                    exprs.extend(call.arguments.$iter());
                    if let WindowFunction::Aggregate(call) = &$($mutable)? call.function {
                        exprs.extend(list_call_expressions!(call $(, $mutable)?));
                    }
                    for bound in [&$($mutable)? call.frame.start, &$($mutable)? call.frame.end] {
                        if let FrameBound::KeyValue(expr) = bound {
                            exprs.push(expr);
                        }
                    }
                }
            }
            Plan::Sort { keys, .. } => exprs.extend(keys.$iter().map(|key| &$($mutable)? key.expr)),
            Plan::Exchange(exchange) => match &$($mutable)? exchange.kind {
                ExchangeKind::Reduce { combine, .. } => {
                    if let Combine::Top { keys, .. } = combine {
                        exprs.extend(keys.$iter().map(|key| &$($mutable)? key.expr));
                    }
                }
                ExchangeKind::Broadcast { .. } => {}
                ExchangeKind::ToNode { receiver } => exprs.push(receiver),
                ExchangeKind::ToOwner { keys, combine, .. } => {
                    exprs.extend(keys);
                    if let Combine::Top { keys, .. } = combine {
                        exprs.extend(keys.$iter().map(|key| &$($mutable)? key.expr));
                    }
                }
                ExchangeKind::ToHolders { keys, .. } | ExchangeKind::Shuffle(crate::Shuffle { keys, .. }) => {
                    exprs.extend(keys);
                }
            },
            Plan::Lookup(lookup) => exprs.extend(lookup.keys.$iter().chain(lookup.scan_keys.$iter())),
            Plan::Scan(_)
            | Plan::Values { .. }
            | Plan::UnionAll { .. }
            | Plan::Let { .. }
            | Plan::Reference { .. }
            | Plan::Recursive(_)
            | Plan::Marginals(_)
            | Plan::NodeIndex(_)
            | Plan::At { .. } => {}
        }
        exprs
    }};
}

impl crate::AggregateCall {
    pub fn list_expressions(&self) -> impl Iterator<Item = &Expr> {
        list_call_expressions!(self)
    }

    pub fn list_expressions_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        list_call_expressions!(self, mut)
    }
}

impl Scan {
    pub fn get_fields(&self) -> Vec<Field> {
        self.columns.iter().map(|(_, field)| field.clone()).collect()
    }

    /// Returns the indexes of the table's columns that the scan reads.
    pub fn list_stored_columns(&self) -> Vec<usize> {
        let get_index = |(column, _): &(ScanColumn, Field)| match *column {
            ScanColumn::Stored(index) => Some(index),
            ScanColumn::HomeName | ScanColumn::RowId => None,
        };
        self.columns.iter().filter_map(get_index).collect()
    }
}

fn create_field(id: ColumnId, data_type: &DataType) -> Field {
    Field { id, data_type: data_type.clone() }
}

fn list_computed_fields(columns: &[(ColumnId, Expr)]) -> Vec<Field> {
    columns.iter().map(|(id, expr)| create_field(*id, expr.get_type())).collect()
}

impl Plan {
    /// Returns the output columns.
    pub fn get_fields(&self) -> Vec<Field> {
        match self {
            Self::Scan(scan) => scan.get_fields(),
            Self::Values { fields, .. }
            | Self::UnionAll { fields, .. }
            | Self::Reference { fields, .. } => fields.clone(),
            Self::Filter { input, .. }
            | Self::Sort { input, .. }
            | Self::At { input, .. }
            | Self::Let { body: input, .. } => input.get_fields(),
            Self::Project { columns, .. } => list_computed_fields(columns),
            Self::Join(join) => {
                let mut fields = join.left.get_fields();
                match join.kind {
                    JoinKind::Semi | JoinKind::Anti => {}
                    JoinKind::Mark(id) => fields.push(create_field(id, &DataType::Boolean)),
                    _ => fields.extend(join.right.get_fields()),
                }
                fields
            }
            Self::Aggregate(aggregate) => {
                let mut fields = list_computed_fields(&aggregate.group_by);
                let calls = aggregate.calls.iter();
                fields.extend(calls.map(|(id, call)| create_field(*id, &call.data_type)));
                fields
            }
            Self::Window(window) => {
                let mut fields = window.input.get_fields();
                let calls = window.calls.iter();
                fields.extend(calls.map(|(id, call)| create_field(*id, &call.data_type)));
                fields
            }
            Self::Unnest { input, arrays, ordinality } => {
                let mut fields = input.get_fields();
                for (id, array) in arrays {
                    let element_type = array.get_type().get_element_type();
                    fields.push(create_field(*id, element_type.expect("Unnest takes arrays")));
                }
                fields.extend(ordinality.map(|id| create_field(id, &DataType::BigInt)));
                fields
            }
            Self::Recursive(recursive) => recursive.fields.clone(),
            Self::Marginals(marginals) => marginals.fields.clone(),
            Self::Exchange(exchange) => {
                let mut fields = exchange.input.get_fields();
                let offset = exchange.kind.get_sender_offset();
                fields.extend(offset.map(|id| create_field(id, &DataType::BigInt)));
                fields
            }
            Self::Lookup(lookup) => lookup.scan.get_fields(),
            Self::NodeIndex(id) => vec![create_field(*id, &DataType::BigInt)],
        }
    }

    pub fn get_column_ids(&self) -> Vec<ColumnId> {
        self.get_fields().iter().map(|field| field.id).collect()
    }

    pub fn list_children(&self) -> Vec<&Self> {
        list_children!(self)
    }

    pub fn list_children_mut(&mut self) -> Vec<&mut Self> {
        list_children!(self, mut)
    }

    pub fn map_children(self, mut map: impl FnMut(Self) -> Self) -> Self {
        let Ok(plan) = self.try_map_children(|child| Ok::<_, Infallible>(map(child)));
        plan
    }

    pub fn try_map_children<E>(
        mut self,
        mut map: impl FnMut(Self) -> Result<Self, E>,
    ) -> Result<Self, E> {
        for child in self.list_children_mut() {
            *child = map(std::mem::take(child))?;
        }
        Ok(self)
    }

    /// Lists this operator's own expressions. Those of a `KeySource` are left out, because their
    /// column ids are not the plan's.
    pub fn list_expressions(&self) -> Vec<&Expr> {
        list_expressions!(self, iter)
    }

    pub fn list_expressions_mut(&mut self) -> Vec<&mut Expr> {
        list_expressions!(self, iter_mut, mut)
    }

    /// Replaces each of this operator's own expressions.
    pub fn map_expressions(mut self, mut map: impl FnMut(Expr) -> Expr) -> Self {
        for expr in self.list_expressions_mut() {
            let placeholder = Expr::Column(create_field(ColumnId(0), &DataType::Boolean));
            *expr = map(std::mem::replace(expr, placeholder));
        }
        self
    }

    /// Calls `visit` on every operator, parents first.
    pub fn visit_operators<'a>(&'a self, visit: &mut impl FnMut(&'a Self)) {
        visit(self);
        for child in self.list_children() {
            child.visit_operators(visit);
        }
    }

    pub fn contains_operator(&self, predicate: &impl Fn(&Self) -> bool) -> bool {
        predicate(self)
            || self.list_children().iter().any(|child| child.contains_operator(predicate))
    }

    /// Replaces every operator, children first.
    pub fn rewrite_bottom_up(self, rewrite: &mut impl FnMut(Self) -> Self) -> Self {
        let plan = self.map_children(|child| child.rewrite_bottom_up(rewrite));
        rewrite(plan)
    }

    /// As [`Self::list_scans`], with the predicates that each row of the scan must satisfy before any
    /// other operator reads it.
    pub fn list_filtered_scans(&self) -> Vec<(&Scan, Vec<&Expr>)> {
        let mut scans =
            Vec::from_iter(self.list_scans().into_iter().map(|scan| (scan, Vec::new())));
        self.visit_operators(&mut |operator| {
            let Self::Filter { input, predicate } = operator else { return };
            let mut input = &**input;
            while let Self::Filter { input: next, .. } = input {
                input = next;
            }
            if let Self::Scan(filtered) = input {
                let entries = scans.iter_mut().filter(|(scan, _)| std::ptr::eq(*scan, filtered));
                entries.for_each(|(_, predicates)| predicates.push(predicate));
            }
        });
        scans
    }

    /// Lists every scan, including those of `Marginals` and `Lookup`.
    pub fn list_scans(&self) -> Vec<&Scan> {
        let mut scans = Vec::new();
        self.visit_operators(&mut |plan| match plan {
            Self::Scan(scan) => scans.push(scan),
            Self::Marginals(marginals) => scans.extend(marginals.get_scan()),
            Self::Lookup(lookup) => scans.push(&lookup.scan),
            _ => {}
        });
        scans
    }
}
