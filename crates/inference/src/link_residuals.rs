//! The residuals that the two ends of a link keep, so that only their changes cross it.
//!
//! Concurrent queries have different snapshots, and their messages overtake each other. So a child
//! patches only a residual of an attempt that has ended, and its parent keeps several.

use std::collections::VecDeque;
use std::sync::Arc;

use cutwise_types::{NodeId, Result};
use parking_lot::Mutex;

use crate::model::{Model, ReservedModel};
use crate::stage::{RankContext, Role};
use crate::weight::Weight;
use crate::wire::{ResidualUpdate, Version};

/// A parent keeps at most this many versions. Beyond two, they have at most this many bytes in all.
const MAX_VERSION_COUNT: usize = 8;
const MAX_HISTORY_BYTES: usize = 16 << 20;

/// A residual on its way to a parent.
pub struct SentResidual<W> {
    pub parent: NodeId,
    pub version: Version,
    pub model: Arc<Model<W>>,
}

impl<W: Weight> SentResidual<W> {
    pub fn encode_update(&self, context: &RankContext) -> ResidualUpdate {
        let base = context.input.cache.get_latest::<ReservedModel<W>>(self.get_slot(context));
        let base = base.as_ref().map(|(version, base)| (*version, &*base.model));
        ResidualUpdate::encode(self.version, &self.model, base)
    }

    /// Makes this residual the base of later updates, if it fits in memory.
    pub fn confirm_receipt(self, context: &RankContext) {
        let (cache, slot) = (&context.input.cache, self.get_slot(context));
        cache
            .get_or_build(slot, self.version, || ReservedModel::new(self.model, &cache.memory))
            .ok();
    }

    fn get_slot(&self, context: &RankContext) -> Version {
        context.get_slot(Role::SentResidual { parent: self.parent })
    }
}

/// The residuals of one child, with the most recently used first.
pub struct ReceivedResiduals<W>(Mutex<VecDeque<(Version, Arc<ReservedModel<W>>)>>);

impl<W: Weight> ReceivedResiduals<W> {
    pub fn open(context: &RankContext, child: NodeId) -> Result<Arc<Self>> {
        let slot = context.get_slot(Role::ReceivedResiduals { child });
        context.input.cache.get_or_build(slot, slot, || Ok(Arc::new(Self(Mutex::default()))))
    }

    pub fn find_version(&self, version: Version) -> Option<Arc<Model<W>>> {
        let mut versions = self.0.lock();
        let index = versions.iter().position(|entry| entry.0 == version)?;
        versions.make_contiguous()[..=index].rotate_right(1);
        Some(versions[0].1.model.clone())
    }

    pub fn add_version(&self, version: Version, residual: Arc<ReservedModel<W>>) {
        let kept_count =
            (MAX_HISTORY_BYTES / residual.get_byte_count().max(1)).clamp(2, MAX_VERSION_COUNT);
        let mut versions = self.0.lock();
        versions.retain(|entry| entry.0 != version);
        versions.push_front((version, residual));
        versions.truncate(kept_count);
    }
}
