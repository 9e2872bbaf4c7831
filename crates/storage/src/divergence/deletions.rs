//! Finds the rows that an abandoned history has deleted and that the current one still has.
//!
//! The abandoned copy has only their ids, so their values come from the current copies.

use cutwise_runtime::run_compute;
use cutwise_transport::Class;
use cutwise_types::{NodeId, NodeSet, Result};

use crate::context::{Context, create_refusal};
use crate::fragment::Fragment;
use crate::local::LocalCopy;
use crate::local::fetcher::{create_row_request, download_part};
use crate::local::state::UNKNOWN_POSITION;
use crate::replica::request_transfer;
use crate::survey::describe_copies;

/// `abandoned` has the live row ids and the lineage that `copy` had before it was overwritten.
pub(super) async fn fetch_deleted_rows(
    context: &Context,
    copy: &LocalCopy,
    abandoned: Fragment,
) -> Result<Fragment> {
    let mut rows = Fragment::default();
    if abandoned.tables.is_empty() || !context.mesh.get_topology().contains(copy.home) {
        return Ok(rows);
    }
    loop {
        let (current, other) = (request_live_rows(context, copy).await?, abandoned.clone());
        let unfetched_count = rows.count_missing_rows();
        rows = run_compute(move || {
            let mut selected = current.select_rows_deleted_in(&other);
            selected.reuse_rows(&rows);
            Ok(selected)
        })
        .await?;
        // A fetch also fails for a row that the current history has deleted meanwhile.
        if unfetched_count > 0 && rows.count_missing_rows() >= unfetched_count {
            let home = context.format_names([copy.home]);
            return Err(create_refusal(format!(
                "no copy supplies {unfetched_count} rows of {home}"
            )));
        }
        fetch_missing_rows(context, copy, &mut rows).await;
        if rows.count_missing_rows() == 0 {
            return Ok(rows);
        }
    }
}

/// Returns the live row ids of the current history.
async fn request_live_rows(context: &Context, copy: &LocalCopy) -> Result<Fragment> {
    let configuration = context.get_configuration();
    let minimum = match configuration.get_sealed_position(copy.home) {
        None => {
            let reports = describe_copies(context, copy.home, &NodeSet::single(copy.home)).await;
            reports.values().find(|report| report.is_current).map(|report| report.position)
        }
        sealed_position => sealed_position,
    };
    for &source in configuration.get_candidates(copy.home) {
        if let Some(minimum) = minimum
            && let Ok(transfer) =
                request_transfer(context, copy, source, UNKNOWN_POSITION, minimum).await
            && let current = transfer.into_manifest()?
            && current.position.incarnation == minimum.incarnation
        {
            return Ok(current);
        }
    }
    let home = context.format_names([copy.home]);
    Err(create_refusal(format!("no current copy of the fragment of {home} listed its rows")))
}

/// Stops at the first row of each table that no current copy supplies.
async fn fetch_missing_rows(context: &Context, copy: &LocalCopy, rows: &mut Fragment) {
    let mut sources: Vec<NodeId> = context.get_configuration().get_candidates(copy.home).to_vec();
    sources.insert(0, copy.home);
    sources.sort_by_key(|&source| source != context.node);
    for table in Vec::from_iter(rows.tables.keys().copied()) {
        'rows: while let Some(request) = create_row_request(rows, table) {
            for &source in &sources {
                let download = download_part(context, copy, source, &request, Class::Background);
                if download
                    .await
                    .is_ok_and(|(part, _)| rows.get_table_mut(table).install_part(part))
                {
                    continue 'rows;
                }
            }
            break;
        }
    }
}
