//! Saves the rows of a copy that its home's current history never had.
//!
//! They may have been acknowledged before the home lost them. A copy saves them in files of their
//! own before it is overwritten or freed, and the engine moves them from there into tables.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_disk::Disk;
use cutwise_runtime::{encode_message, run_blocking};
use cutwise_segment::{Segment, SegmentId, TableSnapshot};
use cutwise_transport::Class;
use cutwise_types::{Error, NodeId, Position, Result, TableId};
use xxhash_rust::xxh3::xxh3_64;

use crate::Store;
use crate::context::{CALL_TIMEOUT, Context, create_refusal};
use crate::fragment::Fragment;
use crate::fragment::lineage::Lineage;
use crate::local::LocalCopy;
use crate::local::log_format::{Record, decode_records, encode_checkpoint};
use crate::local::scrubber::discard_all_corrupted_segments;
use crate::local::state::Role;
use crate::protocol::Request;

/// Names the files with the diverged rows of one copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DivergedCopy {
    pub home: NodeId,
    /// A hash of the node that had the copy, its position and its diverged row counts.
    pub id: u64,
}

impl DivergedCopy {
    fn parse_name(name: &str) -> Option<Self> {
        let (home, id) = name.strip_prefix("diverged-")?.strip_suffix(".log")?.split_once('-')?;
        let copy = Self { home: NodeId(home.parse().ok()?), id: u64::from_str_radix(id, 16).ok()? };
        (copy.get_log_name() == name).then_some(copy)
    }

    fn get_name_prefix(self) -> String {
        format!("diverged-{}-{:016x}", self.home.0, self.id)
    }

    fn get_log_name(self) -> String {
        self.get_name_prefix() + ".log"
    }

    fn get_segment_name(self, id: SegmentId) -> String {
        format!("{}-{id}.segment", self.get_name_prefix())
    }

    /// The log comes last, so the rows are saved whole or not at all. Blocking.
    fn write_files(self, disk: &dyn Disk, rows: &Fragment) -> Result<()> {
        for segment in rows.tables.values().flat_map(|table| table.list_segments()) {
            disk.replace_essential_file(
                &self.get_segment_name(segment.id()),
                &segment.read_bytes()?,
            )?;
        }
        disk.replace_essential_file(&self.get_log_name(), &encode_checkpoint(rows))
    }

    /// Blocking.
    fn read_files(self, disk: &dyn Disk) -> Result<Fragment> {
        let name = self.get_log_name();
        let (mut records, _) = decode_records(&name, &disk.read_file(&name)?.unwrap_or_default())?;
        let Some(Record::Checkpoint(image)) = records.pop() else {
            return Err(Error::corrupted(format!("{name} has no checkpoint")));
        };
        let find_segment =
            |id| Segment::open_file(disk.map_file(&self.get_segment_name(id)).ok()??).ok();
        let rows = image.restore_fragment(&find_segment)?;
        match rows.count_missing_rows() {
            0 => Ok(rows),
            count => Err(Error::corrupted(format!("the segments of {name} lack {count} rows"))),
        }
    }
}

impl Store {
    pub async fn list_diverged_copies(&self) -> Result<Vec<DivergedCopy>> {
        let disk = self.get_disk();
        let names = run_blocking(move || disk.list_files()).await?;
        Ok(names.iter().filter_map(|name| DivergedCopy::parse_name(name)).collect())
    }

    /// Waits until a copy has been saved since the last call.
    pub async fn wait_for_diverged_copy(&self) {
        self.get_context().diverged_copy_notification.notified().await
    }

    pub async fn read_diverged_copy(
        &self,
        copy: DivergedCopy,
    ) -> Result<BTreeMap<TableId, TableSnapshot>> {
        let disk = self.get_disk();
        let rows = run_blocking(move || copy.read_files(&*disk)).await?;
        Ok(rows.tables.iter().map(|(&id, table)| (id, table.create_snapshot())).collect())
    }

    pub async fn remove_diverged_copy(&self, copy: DivergedCopy) -> Result<()> {
        let (disk, prefix) = (self.get_disk(), copy.get_name_prefix());
        run_blocking(move || {
            disk.remove_file(&copy.get_log_name())?;
            let mut names = disk.list_files()?;
            names.retain(|name| name.starts_with(&prefix) && name.ends_with(".segment"));
            names.iter().try_for_each(|name| disk.remove_file(name))
        })
        .await
    }
}

/// Saves the rows of `copy` that `successor` never had. Fails unless the copy is at `position`.
pub(crate) async fn save_diverged_rows(
    context: &Context,
    copy: &LocalCopy,
    position: Position,
    successor: &Lineage,
) -> Result<()> {
    discard_all_corrupted_segments(copy);
    let fragment = copy.read_state().get_latest_fragment()?;
    if fragment.position != position {
        return Err(create_refusal(format!("the copy has left entry {}", position.sequence)));
    }
    let (mut rows, configuration) =
        (fragment.select_diverged_rows(successor), context.get_configuration());
    rows.tables.retain(|&id, _| !configuration.is_table_dropped(copy.home, id));
    let row_counts: Vec<_> =
        rows.tables.iter().map(|(&id, table)| (id, table.count_live_rows())).collect();
    let id = xxh3_64(&encode_message(&(context.node, position, &row_counts)));
    if row_counts.is_empty() || copy.read_state().log.condition.saved_rows_id == Some(id) {
        return Ok(());
    }
    let (disk, diverged_copy) = (Arc::clone(&context.disk), DivergedCopy { home: copy.home, id });
    run_blocking(move || diverged_copy.write_files(&*disk, &rows)).await?;
    copy.update_state(|state| {
        state.log.condition.saved_rows_id = Some(id);
        state.log.request_checkpoint();
    });
    context.diverged_copy_notification.notify_one();
    Ok(())
}

/// Saves the diverged rows of a former candidate. Fails unless a current copy replies.
pub(crate) async fn compare_with_successor(context: &Context, copy: &LocalCopy) -> Result<()> {
    let (configuration, position) =
        (context.get_configuration(), copy.read_state().fragment.position);
    for &node in [copy.home].iter().chain(configuration.get_candidates(copy.home)) {
        if let Ok(lineage) = request_lineage(context, node, copy.home, position).await {
            return save_diverged_rows(context, copy, position, &lineage).await;
        }
    }
    let home = context.format_names([copy.home]);
    Err(create_refusal(format!("no current copy of the fragment of {home} replied")))
}

pub(crate) async fn request_lineage(
    context: &Context,
    node: NodeId,
    home: NodeId,
    minimum: Position,
) -> Result<Lineage> {
    let request = Request::DescribeLineage { minimum };
    context.call_peer(node, home, request, Class::Write, CALL_TIMEOUT).await
}

/// A lagging copy does not answer, because the requester's later rows would appear diverged.
pub(crate) fn describe_lineage(copy: &LocalCopy, minimum: Position) -> Result<Lineage> {
    let state = copy.read_state();
    let is_current = matches!(state.role, Role::Home(_)) && state.is_reconciled();
    if !is_current && state.get_last_position() < minimum {
        return Err(create_refusal(format!("the copy is behind entry {}", minimum.sequence)));
    }
    Ok(state.get_latest_fragment()?.describe_lineage())
}
