//! Copies what a seal proves into the log of a copy, where it outlasts the process and the seal.

use std::sync::Arc;

use crate::context::Context;
use crate::local::LocalCopy;
use crate::local::log_format::DurableLogBounds;
use crate::local::state::CopyState;

pub(crate) async fn record_seals(context: Arc<Context>, copy: Arc<LocalCopy>) {
    let find_new_bounds = |state: &CopyState| {
        let configuration = context.get_configuration();
        let seal = configuration.seals.get(&copy.home).copied().unwrap_or_default();
        let handover_position =
            configuration.handovers.get(&copy.home).map(|handover| handover.position);
        let is_candidate =
            || context.list_known_candidates(copy.home, &state.fragment).contains(&context.node);
        let bounds = state.log.get_bounds().merge_with(DurableLogBounds {
            seal_version: seal.version.filter(|_| state.is_reconciled() && is_candidate()),
            watermark: seal.position.max(handover_position).unwrap_or_default(),
        });
        (bounds != state.log.get_bounds()).then_some(bounds)
    };
    loop {
        let bounds = copy.wait_until(|state| find_new_bounds(state).into()).await;
        copy.update_state(|state| state.log.add_bounds(bounds));
    }
}
