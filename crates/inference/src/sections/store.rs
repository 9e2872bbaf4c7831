//! The section files of a node: when they are built, used and removed.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_algebra::FactorFilter;
use cutwise_disk::Disk;
use cutwise_holders::KeyCode;
use cutwise_runtime::MemoryBudget;
use cutwise_segment::{FIRST_PROVISIONAL_ROW_ID, TableSnapshot};
use cutwise_types::{Error, NodeId, Result, SqlState, TableId};
use parking_lot::Mutex;
use roaring::RoaringTreemap;

use super::SectionedFragment;
use super::candidates::is_selective;
use super::changes::Changes;
use super::file::open_content;
use super::layout::SectionFile;
use super::summaries::ChangedSummaries;
use crate::query::{Attempt, FirstWeight};
use crate::runs::ModelFragment;
use crate::weight::Weight;
use crate::wire::Version;

const FILE_PREFIX: &str = "model-";
const FILE_SUFFIXES: [&str; 2] = [".sections", ".summaries"];
/// A fragment of fewer sections is compiled whole.
const MIN_SECTION_COUNT: u64 = 2;
/// A file is built again when one row in this many has changed: by a query, and in the background.
const ROWS_PER_CHANGE_IN_QUERY: u64 = 32;
const ROWS_PER_CHANGE_IN_BACKGROUND: u64 = 256;
/// Each write and each variable of a query compiles a section, and each section takes some memory. So a
/// fragment that would have fewer sections than this gets smaller ones, down to the second limit.
const TARGET_SECTION_COUNT: u64 = 16_000;
const MIN_SECTION_ROW_COUNT: u64 = 2048;
/// A build needs about this much disk space.
const BUILD_BYTES_PER_ROW: u64 = 24;

/// Its files are derived data. One that is missing, damaged, outdated or of another history costs
/// time only.
pub struct SectionStore {
    disk: Arc<dyn Disk>,
    memory: MemoryBudget,
    section_row_count: u32,
    slots: Mutex<BTreeMap<(NodeId, TableId), Arc<Slot>>>,
}

struct Slot {
    file: Mutex<Option<Arc<SectionFile>>>,
    /// Those of the last query. The summaries of the sections that have one depend on them.
    shared_codes: Mutex<Vec<KeyCode>>,
    /// See [`SectionStore::get_summary_version`].
    summary_version: Mutex<Option<Version>>,
    /// Queries that can use `file` do not wait for it.
    build_lock: Mutex<()>,
}

impl SectionStore {
    /// A section of this size compiles in a few milliseconds, within the CPU's cache.
    pub const DEFAULT_SECTION_ROW_COUNT: u32 = 8192;

    pub(crate) fn new(disk: Arc<dyn Disk>, memory: MemoryBudget, section_row_count: u32) -> Self {
        Self { disk, memory, section_row_count, slots: Mutex::default() }
    }

    pub fn needs_sections(&self, row_count: u64) -> bool {
        row_count >= MIN_SECTION_COUNT * u64::from(self.section_row_count)
    }

    /// Builds the file of `fragment` unless it is recent, so that no query has to.
    /// Queries keep the old file until the writes during the build are summarized too.
    pub fn refresh_file(
        &self,
        fragment: ModelFragment<'_>,
        get_latest_snapshot: impl FnOnce() -> Option<TableSnapshot>,
    ) -> Result<()> {
        let summarize_writes = |file| {
            if let Some(snapshot) = &get_latest_snapshot() {
                // A query reports an invalid row.
                self.summarize_writes(file, ModelFragment { snapshot, ..fragment }).ok();
            }
        };
        self.get_or_build_file(fragment, ROWS_PER_CHANGE_IN_BACKGROUND, summarize_writes).map(drop)
    }

    /// Returns a version that changes with the summaries of the root sections, as the background work
    /// has last computed them, or `None` while the file is built or read.
    pub fn get_summary_version(&self, home: NodeId, table: TableId) -> Option<Version> {
        *self.slots.try_lock()?.get(&(home, table))?.summary_version.lock()
    }

    /// Summarizes the changed sections, so that no query has to, even the first one of a replica.
    pub fn refresh_summaries(&self, fragment: ModelFragment<'_>) -> Result<()> {
        let file = self.find_recent_file(fragment, ROWS_PER_CHANGE_IN_QUERY)?.ok_or_else(|| {
            Error::new(SqlState::UNAVAILABLE, "the fragment has no recent section file")
        })?;
        self.summarize_writes(file.clone(), fragment)?;
        let [_, name] = list_file_names(fragment.home, fragment.table);
        file.changed_summaries.write_file(&*self.disk, &name)
    }

    fn summarize_writes(&self, file: Arc<SectionFile>, fragment: ModelFragment<'_>) -> Result<()> {
        let slot = self.open_slot(fragment.home, fragment.table);
        let (shared_codes, conditions) =
            (slot.shared_codes.lock().clone(), (Attempt::FIRST, &[][..]));
        let sections =
            self.summarize_file::<FirstWeight>(file, fragment, &shared_codes, conditions, None)?;
        *slot.summary_version.lock() = Some(Version::from_content(&sections.get_root_versions()));
        Ok(())
    }

    /// `conditions` are the attempt and its compiled evidence. `earlier` lends its summaries.
    pub(crate) fn load_fragment<W: Weight>(
        &self,
        fragment: ModelFragment<'_>,
        shared_codes: &[KeyCode],
        conditions: (Attempt, &[(String, i32)]),
        earlier: Option<&SectionedFragment>,
    ) -> Result<SectionedFragment> {
        let file = self.get_or_build_file(fragment, ROWS_PER_CHANGE_IN_QUERY, drop)?;
        *self.open_slot(fragment.home, fragment.table).shared_codes.lock() = shared_codes.to_vec();
        self.summarize_file::<W>(file, fragment, shared_codes, conditions, earlier)
    }

    fn summarize_file<W: Weight>(
        &self,
        file: Arc<SectionFile>,
        fragment: ModelFragment<'_>,
        shared_codes: &[KeyCode],
        conditions: (Attempt, &[(String, i32)]),
        earlier: Option<&SectionedFragment>,
    ) -> Result<SectionedFragment> {
        let row_ids = fragment.snapshot.list_live_row_ids();
        let changes = Changes::find(&file, fragment, &row_ids, shared_codes, &self.memory)?;
        SectionedFragment::summarize_changes::<W>(file, changes, conditions, earlier, &self.memory)
    }

    /// Returns the ids of at least the rows that satisfy `filter` or are invalid, or `None` if only a scan
    /// finds them. A query meets any error again when it loads its sections.
    pub fn find_candidate_rows(
        &self,
        fragment: ModelFragment<'_>,
        filter: &FactorFilter,
    ) -> Option<RoaringTreemap> {
        if !is_selective(filter) || !self.needs_sections(fragment.snapshot.count_live_rows()) {
            return None;
        }
        let file = self.get_or_build_file(fragment, ROWS_PER_CHANGE_IN_QUERY, drop).ok()?;
        Some(
            file.find_rows(filter).ok()?
                | (fragment.snapshot.list_live_row_ids() - &file.footer.row_ids),
        )
    }

    /// Returns the home and the table of each fragment that has a file.
    pub fn list_fragments(&self) -> Result<Vec<(NodeId, TableId)>> {
        let parse_name = |name: &String| {
            let stem = FILE_SUFFIXES.iter().find_map(|suffix| name.strip_suffix(suffix))?;
            let (home, table) = stem.strip_prefix(FILE_PREFIX)?.split_once('-')?;
            Some((NodeId(home.parse().ok()?), TableId(table.parse().ok()?)))
        };
        Ok(self.disk.list_files()?.iter().filter_map(parse_name).collect())
    }

    pub fn remove_files(&self, home: NodeId, table: TableId) -> Result<()> {
        let slot = self.open_slot(home, table);
        let _lock = slot.build_lock.lock();
        *slot.file.lock() = None;
        list_file_names(home, table).iter().try_for_each(|name| self.disk.remove_file(name))
    }

    fn open_slot(&self, home: NodeId, table: TableId) -> Arc<Slot> {
        let read_slot = || {
            let [file_name, summary_name] = list_file_names(home, table);
            let file = open_content(&*self.disk, &file_name).and_then(SectionFile::open);
            let file = file.map(|file| SectionFile {
                changed_summaries: ChangedSummaries::read_file(&*self.disk, &summary_name).into(),
                ..file
            });
            Arc::new(Slot {
                file: Mutex::new(file.ok().map(Arc::new)),
                shared_codes: Mutex::default(),
                summary_version: Mutex::default(),
                build_lock: Mutex::default(),
            })
        };
        self.slots.lock().entry((home, table)).or_insert_with(read_slot).clone()
    }

    /// Returns the file, unless more than one row in `rows_per_change` has changed since its build.
    fn find_recent_file(
        &self,
        fragment: ModelFragment<'_>,
        rows_per_change: u64,
    ) -> Result<Option<Arc<SectionFile>>> {
        let file = self.open_slot(fragment.home, fragment.table).file.lock().clone();
        let Some(file) = file else { return Ok(None) };
        let snapshot = &select_committed_rows(fragment.snapshot);
        let row_ids = snapshot.list_live_row_ids();
        let max_change_count = (row_ids.len() / rows_per_change).max(self.section_row_count.into());
        let is_usable = (&row_ids ^ &file.footer.row_ids).len() <= max_change_count
            && file.footer.column_indexes == fragment.column_indexes
            && file.matches_rows(ModelFragment { snapshot, ..fragment })?;
        Ok(is_usable.then_some(file))
    }

    fn get_or_build_file(
        &self,
        fragment: ModelFragment<'_>,
        rows_per_change: u64,
        summarize_writes: impl FnOnce(Arc<SectionFile>),
    ) -> Result<Arc<SectionFile>> {
        if let Some(file) = self.find_recent_file(fragment, rows_per_change)? {
            return Ok(file);
        }
        let slot = self.open_slot(fragment.home, fragment.table);
        let _lock = slot.build_lock.lock();
        if let Some(file) = self.find_recent_file(fragment, rows_per_change)? {
            return Ok(file);
        }
        let snapshot = &select_committed_rows(fragment.snapshot);
        let row_count = snapshot.count_live_rows();
        let ([name, _], fragment) = (
            list_file_names(fragment.home, fragment.table),
            ModelFragment { snapshot, ..fragment },
        );
        self.disk.check_derived_space(&name, 0, BUILD_BYTES_PER_ROW * row_count)?;
        let section_row_count = (row_count / TARGET_SECTION_COUNT)
            .max(MIN_SECTION_ROW_COUNT)
            .min(self.section_row_count.into()) as u32;
        match SectionFile::build(fragment, section_row_count, &*self.disk, &name, &self.memory) {
            Ok(file) => {
                let file = Arc::new(file);
                summarize_writes(file.clone());
                *slot.file.lock() = Some(file.clone());
                Ok(file)
            }
            Err(error) => self.disk.remove_file(&name).and(Err(error)),
        }
    }
}

/// The row ids of an open transaction are used again, so they stay out of the file.
fn select_committed_rows(snapshot: &TableSnapshot) -> TableSnapshot {
    snapshot.select_row_range(0..FIRST_PROVISIONAL_ROW_ID)
}

fn list_file_names(home: NodeId, table: TableId) -> [String; 2] {
    FILE_SUFFIXES.map(|suffix| format!("{FILE_PREFIX}{}-{}{suffix}", home.0, table.0))
}
