//! The dispatch of the requests of other nodes.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_transport::{Class, Message, Service};
use cutwise_types::{NodeId, Result};
use serde::Serialize;
use tokio::sync::Semaphore;

use crate::Store;
use crate::context::create_refusal;
use crate::divergence::describe_lineage;
use crate::home::lost_rows::list_stored_ids;
use crate::local::fetcher::{read_segment_chunk, serve_rows};
use crate::local::id_sets::poll_set_download;
use crate::local::snapshots::repair::{describe_version, list_stored_versions};
use crate::protocol::Request;
use crate::read_lease::grant_read_lease;
use crate::replica::handlers;
use crate::survey::CopyReport;

/// Further requests wait in the mesh's bounded queue.
const MAX_CONCURRENT_REQUESTS: usize = 1024;

impl Store {
    pub(crate) async fn serve_requests(self) {
        let context = self.get_context();
        let mut subscription = context.mesh.subscribe(Service::STORAGE);
        let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS));
        while let Some(Message { source, payload, reply_address, .. }) = subscription.recv().await {
            let (store, permit) = (self.clone(), permits.clone().acquire_owned().await);
            context.spawn_task(async move {
                let request = decode_message::<(NodeId, Request)>(&payload);
                let is_download = request.as_ref().is_ok_and(|(_, request)| request.is_download());
                let result = match request {
                    Ok((home, request)) => store.handle_request(source, home, request).await,
                    Err(error) => Err(error),
                };
                let reply =
                    result.unwrap_or_else(|error| encode_message(&Result::<()>::Err(error)));
                if let Some(mut address) = reply_address {
                    if is_download {
                        address.class = Class::Background;
                    }
                    store.get_context().mesh.reply(address, reply);
                }
                drop(permit);
            });
        }
    }

    async fn handle_request(
        &self,
        source: NodeId,
        home: NodeId,
        request: Request,
    ) -> Result<Bytes> {
        let context = self.get_context();
        if let Request::Describe = request {
            return encode_reply(CopyReport::new(
                context,
                home,
                self.find_copy(home).ok().as_deref(),
            ));
        }
        if let Request::ListStoredIds(table) = request {
            let row_ids = self.find_copy(home).ok().map(|copy| list_stored_ids(&copy, table));
            return encode_reply(row_ids.transpose()?.unwrap_or_default());
        }
        let (is_from_home, is_to_home) =
            (source == home && source != context.node, context.node == home);
        let may_create = is_from_home && !matches!(request, Request::Inspect { .. });
        let copy = &if may_create { self.open_copy(home) } else { self.find_copy(home)? };
        match request {
            Request::CloseSession if is_from_home => {
                encode_reply(handlers::close_session(context, copy).await)
            }
            Request::OpenSession { session, is_first, needs_quorum_read } if is_from_home => {
                if needs_quorum_read {
                    handlers::wait_for_quorum_read(context, copy).await?;
                }
                encode_reply(handlers::open_session(context, copy, session, is_first).await?)
            }
            Request::Append(mut request) if is_from_home => {
                request.transfer = request.transfer.unpack_sets(&copy.id_sets).await?;
                encode_reply(handlers::append_entries(context, copy, request).await?)
            }
            Request::DescribeLineage { minimum } => encode_reply(describe_lineage(copy, minimum)?),
            Request::Ping => encode_reply(()),
            Request::Stage { id } if is_from_home => {
                encode_reply(handlers::stage_segment(context, copy, id).await?)
            }
            Request::StageIdSet(key) if is_from_home => {
                encode_reply(poll_set_download(context, copy, source, key).await?)
            }
            Request::ListIdChunks(hash) => encode_reply(copy.id_sets.list_chunk_hashes(hash)?),
            Request::ReadIdChunks { hash, indexes } => {
                encode_reply(copy.id_sets.read_chunks(hash, &indexes)?)
            }
            Request::Inspect { fence } if !is_to_home => {
                encode_reply(handlers::inspect_copy(context, copy, source, fence))
            }
            Request::ReleaseFence(id) => {
                copy.fences.update_value(|fences| fences.remove_fence(id));
                encode_reply(())
            }
            Request::Pull { position, minimum } if !is_to_home => {
                let transfer = handlers::create_transfer(copy, position, minimum)?;
                encode_reply(transfer.pack_sets(&copy.id_sets).await?)
            }
            Request::CatchUp(position) if !is_to_home => {
                encode_reply(handlers::catch_up(context, copy, source, position).await?)
            }
            Request::ReadRows(request) => {
                encode_reply(serve_rows(context, copy, source, request).await?)
            }
            Request::ReadSegment { id, offset } => {
                encode_reply(read_segment_chunk(copy, id, offset)?)
            }
            Request::ReadVersion(id) => encode_reply(describe_version(copy, id).await?),
            Request::ListVersions => encode_reply(list_stored_versions(copy)),
            Request::SolicitSession if is_to_home => {
                copy.update_state(|state| state.handle_probe_request(source));
                encode_reply(())
            }
            Request::RecordWatermark(report) if is_from_home => {
                copy.update_state(|state| state.handle_watermark_report(report));
                encode_reply(copy.wait_for_sync().await?)
            }
            Request::RenewReadLease { catalog_version } if is_to_home => {
                encode_reply(grant_read_lease(context, copy, catalog_version)?)
            }
            _ => Err(create_refusal("the request does not fit the roles of the two nodes")),
        }
    }
}

fn encode_reply<T: Serialize>(reply: T) -> Result<Bytes> {
    Ok(encode_message(&Result::<T>::Ok(reply)))
}
