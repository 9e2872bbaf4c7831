//! Allocation and renaming of column ids.

use std::collections::BTreeMap;

use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::DataType;

use crate::{JoinKind, Plan, Scan};

#[derive(Clone, Debug, Default)]
pub struct ColumnAllocator {
    next_id: u32,
}

impl ColumnAllocator {
    pub fn start_at(first_id: ColumnId) -> Self {
        Self { next_id: first_id.0 }
    }

    /// Returns an allocator of ids that occur nowhere in `plan`.
    pub fn start_above(plan: &Plan) -> Self {
        let mut next_id = 0;
        plan.visit_operators(&mut |operator| {
            next_id =
                operator.get_fields().iter().map(|field| field.id.0 + 1).fold(next_id, u32::max);
        });
        Self { next_id }
    }

    pub fn allocate_id(&mut self) -> ColumnId {
        self.next_id += 1;
        ColumnId(self.next_id - 1)
    }

    pub fn allocate_field(&mut self, data_type: DataType) -> Field {
        Field { id: self.allocate_id(), data_type }
    }

    /// Copies `plan` with a new id for every column that it defines, and maps old ids to new ids.
    pub fn copy_plan(&mut self, plan: &Plan) -> (Plan, BTreeMap<ColumnId, ColumnId>) {
        let mut new_ids = BTreeMap::new();
        let copy = plan.clone().rewrite_bottom_up(&mut |mut operator| {
            for id in list_defined_ids(&mut operator) {
                *id = *new_ids.entry(*id).or_insert_with(|| self.allocate_id());
            }
            for expr in operator.list_expressions_mut() {
                rename_columns(expr, &new_ids);
            }
            operator
        });
        (copy, new_ids)
    }
}

/// Replaces each column id of `expr` that is a key of `new_ids`.
pub fn rename_columns(expr: &mut Expr, new_ids: &BTreeMap<ColumnId, ColumnId>) {
    match expr {
        Expr::Column(field) => field.id = new_ids.get(&field.id).copied().unwrap_or(field.id),
        Expr::Literal { .. } => {}
        Expr::Call { arguments, .. } => {
            arguments.iter_mut().for_each(|argument| rename_columns(argument, new_ids));
        }
    }
}

fn list_defined_ids(plan: &mut Plan) -> Vec<&mut ColumnId> {
    fn list_field_ids(fields: &mut [Field]) -> Vec<&mut ColumnId> {
        fields.iter_mut().map(|field| &mut field.id).collect()
    }
    fn list_scan_ids(scan: &mut Scan) -> Vec<&mut ColumnId> {
        scan.columns.iter_mut().map(|(_, field)| &mut field.id).collect()
    }
    fn list_ids<T>(columns: &mut [(ColumnId, T)]) -> impl Iterator<Item = &mut ColumnId> {
        columns.iter_mut().map(|(id, _)| id)
    }
    match plan {
        Plan::Scan(scan) => list_scan_ids(scan),
        Plan::NodeIndex(id) => vec![id],
        Plan::Lookup(lookup) => list_scan_ids(&mut lookup.scan),
        Plan::Values { fields, .. }
        | Plan::UnionAll { fields, .. }
        | Plan::Reference { fields, .. } => list_field_ids(fields),
        Plan::Recursive(recursive) => list_field_ids(&mut recursive.fields),
        Plan::Marginals(marginals) => list_field_ids(&mut marginals.fields),
        Plan::Project { columns, .. } => list_ids(columns).collect(),
        Plan::Unnest { arrays, ordinality, .. } => list_ids(arrays).chain(ordinality).collect(),
        Plan::Aggregate(aggregate) => {
            list_ids(&mut aggregate.group_by).chain(list_ids(&mut aggregate.calls)).collect()
        }
        Plan::Window(window) => list_ids(&mut window.calls).collect(),
        Plan::Join(join) => match &mut join.kind {
            JoinKind::Mark(id) => vec![id],
            _ => Vec::new(),
        },
        Plan::Filter { .. }
        | Plan::Sort { .. }
        | Plan::Let { .. }
        | Plan::At { .. }
        | Plan::Exchange(_) => Vec::new(),
    }
}
