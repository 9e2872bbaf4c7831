//! Shows the links which processes have written the logs on this node.

use std::sync::Weak;

use cutwise_transport::{IncarnationId, IncarnationSource};
use cutwise_types::NodeId;

use crate::store::SharedStore;

/// The reference is weak, because the store owns a handle of the mesh.
pub(crate) struct StoredIncarnations(pub Weak<SharedStore>);

impl IncarnationSource for StoredIncarnations {
    fn get_own_incarnation(&self) -> Option<IncarnationId> {
        let store = self.0.upgrade()?;
        let copy = store.copies.lock().get(&store.context.node)?.clone();
        let state = copy.read_state();
        state
            .get_home()
            .is_in_last_incarnation()
            .then(|| state.fragment.lineage.get_last_incarnation())?
    }

    fn has_successor(&self, peer: NodeId, incarnation: IncarnationId) -> bool {
        let copy = self.0.upgrade().and_then(|store| store.copies.lock().get(&peer).cloned());
        copy.is_some_and(|copy| copy.read_state().fragment.lineage.has_successor(incarnation))
    }
}
