//! Routes cancel requests, which arrive on their own connections, to sessions.

use std::collections::HashMap;
use std::sync::Arc;

use cutwise_engine::{CancelHandle, Session};
use parking_lot::Mutex;

/// The process id and the random secret of `BackendKeyData`.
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
    pub fn register_session(&self, session: &Session) -> Registration {
        let key = (session.get_process_id(), rand::random());
        self.handles.lock().insert(key, session.get_cancel_handle());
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
