//! Lets all joins of one input share the exchanges of that input.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use cutwise_types::{NodeId, NodeSet};

use crate::alternative::PlanAlternative;

#[derive(PartialEq)]
pub enum Receivers {
    Sink(NodeId),
    Each(Rc<NodeSet>),
}

struct Entry {
    /// Keeps the entry's key from being reused.
    _input: Rc<PlanAlternative>,
    exchanges: Vec<(Receivers, Rc<PlanAlternative>)>,
}

#[derive(Default)]
pub struct ExchangeCache(RefCell<HashMap<*const PlanAlternative, Entry>>);

impl ExchangeCache {
    pub fn get_or_create(
        &self,
        input: &Rc<PlanAlternative>,
        receivers: Receivers,
        create_exchange: impl FnOnce() -> Rc<PlanAlternative>,
    ) -> Rc<PlanAlternative> {
        if let Some(entry) = self.0.borrow().get(&Rc::as_ptr(input))
            && let Some((_, exchange)) = entry.exchanges.iter().find(|pair| pair.0 == receivers)
        {
            return exchange.clone();
        }
        let exchange = create_exchange();
        let mut entries = self.0.borrow_mut();
        let entry = (entries.entry(Rc::as_ptr(input)))
            .or_insert_with(|| Entry { _input: input.clone(), exchanges: Vec::new() });
        entry.exchanges.push((receivers, exchange.clone()));
        exchange
    }

    pub fn clear(&self) {
        self.0.borrow_mut().clear();
    }
}
