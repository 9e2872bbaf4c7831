//! What the sessions of all nodes are doing, and how one session stops another.

mod gathering;
mod health;
mod registry;
mod report;
mod signals;
mod timeline;
mod tracking;

use cutwise_runtime::{decode_message, encode_message};
use cutwise_transport::{Class, Service};
use serde::{Deserialize, Serialize};

use self::gathering::GatherRequest;
pub use self::health::NodeHealth;
pub use self::registry::{SessionEntry, SessionRegistry, SharedReservation};
pub(crate) use self::report::shorten_text;
pub use self::report::{ActivityFilter, ActivityReport, QueryReport, REDACTED_TEXT};
use self::signals::SignalRequest;
use crate::Node;

#[derive(Serialize, Deserialize)]
enum Request {
    Gather(GatherRequest),
    Signal(SignalRequest),
    /// Returns the wall clock.
    ReadClock,
}

pub async fn serve_activity_requests(node: Node) {
    let mut messages = node.mesh.subscribe(Service::ACTIVITY);
    while let Some(message) = messages.recv().await {
        let (Ok(request), Some(address)) =
            (decode_message(&message.payload), message.reply_address)
        else {
            continue;
        };
        let receiver = node.clone();
        node.spawn_task(async move {
            let reply = match request {
                Request::Gather(request) => {
                    encode_message(&request.gather_report(&receiver, address.class).await)
                }
                Request::Signal(request) => encode_message(&request.apply_signal(&receiver)),
                Request::ReadClock => encode_message(&(receiver.config.wall_clock)()),
            };
            receiver.mesh.reply(address, reply);
        });
    }
}

impl Node {
    /// Gathers the trace of the query `id` into its record, if the role `viewer` may see it.
    pub(crate) async fn gather_trace(&self, id: u64, viewer: &str) {
        let records = self.list_visible_queries(viewer);
        if let Some(record) = records.into_iter().find(|record| record.id == id) {
            self.executor.gather_trace(&record, (self.config.wall_clock)()).await;
        }
    }

    /// Returns a class whose messages share the links like those of a new query.
    pub(crate) fn create_query_class(&self) -> Class {
        Class::Query { flow: self.executor.create_flow((self.config.wall_clock)()) }
    }
}
