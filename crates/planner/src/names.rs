//! Allocates the ids of new columns and relations, and resolves the relations in scope.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use cutwise_algebra::{ColumnAllocator, Plan, RelationId};
use cutwise_expression::Field;
use cutwise_types::DataType;

use crate::alternative::PlanAlternative;

pub struct Names {
    columns: RefCell<ColumnAllocator>,
    /// The next relation id or scan index.
    next_index: Cell<u32>,
    /// The values of the enclosing `Let` and `Recursive` operators, innermost last.
    relations: RefCell<Vec<(RelationId, Rc<PlanAlternative>)>>,
}

impl Names {
    /// Starts above every id of `plan`.
    pub fn new(plan: &Plan) -> Self {
        let mut next_index = 0;
        plan.visit_operators(&mut |operator| match operator {
            Plan::Let { id, .. } | Plan::Reference { id, .. } => {
                next_index = next_index.max(id.0 + 1)
            }
            Plan::Recursive(recursive) => next_index = next_index.max(recursive.id.0 + 1),
            _ => {}
        });
        Self {
            columns: RefCell::new(ColumnAllocator::start_above(plan)),
            next_index: Cell::new(next_index),
            relations: RefCell::default(),
        }
    }

    pub fn allocate_field(&self, data_type: DataType) -> Field {
        self.columns.borrow_mut().allocate_field(data_type)
    }

    pub fn allocate_index(&self) -> u32 {
        self.next_index.replace(self.next_index.get() + 1)
    }

    /// Calls `plan_body` with `relations` in scope.
    pub fn bind_relations<T>(
        &self,
        relations: impl IntoIterator<Item = (RelationId, Rc<PlanAlternative>)>,
        plan_body: impl FnOnce() -> T,
    ) -> T {
        let depth = self.count_relations();
        self.relations.borrow_mut().extend(relations);
        let result = plan_body();
        self.relations.borrow_mut().truncate(depth);
        result
    }

    pub fn count_relations(&self) -> usize {
        self.relations.borrow().len()
    }

    pub fn find_relation(&self, id: RelationId) -> Option<Rc<PlanAlternative>> {
        self.relations
            .borrow()
            .iter()
            .rfind(|relation| relation.0 == id)
            .map(|relation| relation.1.clone())
    }
}
