//! Routes cancel requests, which arrive on their own connections, to sessions.

use std::collections::HashMap;
use std::sync::Arc;

use cutwise_engine::CancelHandle;
use parking_lot::Mutex;

/// The process id and secret of `BackendKeyData`. Both are random.
pub type CancelKey = (i32, i32);

#[derive(Clone, Default)]
pub struct CancelRegistry {
    handles: Arc<Mutex<HashMap<CancelKey, CancelHandle>>>,
}

/// Unregisters its session on drop.
pub struct Registration {
    pub key: CancelKey,
    registry: CancelRegistry,
}

impl CancelRegistry {
    pub fn register_session(&self, handle: CancelHandle) -> Registration {
        let key = (rand::random_range(1..i32::MAX), rand::random());
        self.handles.lock().insert(key, handle);
        Registration { key, registry: self.clone() }
    }

    pub fn cancel_statement(&self, key: CancelKey) {
        if let Some(handle) = self.handles.lock().get(&key) {
            handle.cancel_statement();
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.registry.handles.lock().remove(&self.key);
    }
}
