//! Copies what a seal proves into the log of a copy, where it outlasts the process and the seal.

use std::sync::Arc;

use crate::context::Context;
use crate::local::LocalCopy;
use crate::local::log_format::Evidence;
use crate::local::state::CopyState;

pub(crate) async fn record_seals(context: Arc<Context>, copy: Arc<LocalCopy>) {
    let find_new_evidence = |state: &CopyState| {
        let configuration = context.get_configuration();
        let seal = configuration.seals.get(&copy.home).copied().unwrap_or_default();
        let handover_position =
            configuration.handovers.get(&copy.home).map(|handover| handover.position);
        let is_candidate =
            || context.list_known_candidates(copy.home, &state.fragment).contains(&context.node);
        let evidence = state.log.get_evidence().merge_with(Evidence {
            seal_version: seal.version.filter(|_| state.is_reconciled() && is_candidate()),
            watermark: seal.position.max(handover_position).unwrap_or_default(),
        });
        (evidence != state.log.get_evidence()).then_some(evidence)
    };
    loop {
        let evidence = copy.wait_until(|state| find_new_evidence(state).into()).await;
        copy.update_state(|state| state.log.add_evidence(evidence));
    }
}
