//! Copies what a seal proves into the log of a copy, where it outlasts the process and the seal.

use std::sync::Arc;

use crate::context::Context;
use crate::local::LocalCopy;
use crate::local::log_format::Evidence;
use crate::local::state::CopyState;

pub(crate) async fn record_seals(context: Arc<Context>, copy: Arc<LocalCopy>) {
    let find_new_evidence = |state: &CopyState| {
        let seal = *context.get_configuration().seals.get(&copy.home)?;
        let candidates = context.list_known_candidates(copy.home, &state.fragment);
        let is_candidate = candidates.contains(&context.node);
        if is_candidate {
            context.quorum_read_request.notify_one();
        }
        let evidence = state.log.get_evidence().merge_with(Evidence {
            seal_version: seal.version.filter(|_| is_candidate && state.is_reconciled),
            watermark: seal.position.unwrap_or_default(),
        });
        (evidence != state.log.get_evidence()).then_some(evidence)
    };
    loop {
        let evidence = copy.wait_until(|state| find_new_evidence(state).into()).await;
        copy.update_state(|state| state.log.add_evidence(evidence));
    }
}
