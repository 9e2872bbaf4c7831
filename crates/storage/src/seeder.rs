//! Offline loading of a home's initial rows.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_disk::Disk;
use cutwise_segment::{KeyIndex, MIN_SUMMARIZED_ROW_COUNT, PartRows, Segment, Summary};
use cutwise_types::{Batch, Error, NodeId, Result, SqlState, TableSchema};
use xxhash_rust::xxh3::xxh3_64;

use crate::Position;
use crate::bulk::create_builder;
use crate::fragment::Fragment;
use crate::fragment::entry::ResolvedRows;
use crate::fragment::keys::check_primary_key;
use crate::local::derived_files::DerivedFile;
use crate::local::log_format::{encode_checkpoint, get_log_name};
use crate::local::segment_files::write_segment;

/// Writes the initial fragment of a home to the disks of stopped nodes. Blocking.
///
/// Equal batches in equal order give identical copies, so each machine can seed its own.
pub struct FragmentSeeder {
    home: NodeId,
    disks: Vec<Arc<dyn Disk>>,
    fragment: Fragment,
}

impl FragmentSeeder {
    /// `disks` belong to the home, to its candidates, or to any nonempty subset of them.
    pub fn new(home: NodeId, disks: Vec<Arc<dyn Disk>>) -> Self {
        Self { home, disks, fragment: Fragment::default() }
    }

    /// Returns the row count. Fails with 23505 for a duplicate primary key.
    pub fn add_table(
        &mut self,
        schema: &Arc<TableSchema>,
        batches: impl IntoIterator<Item = Result<Batch>>,
    ) -> Result<u64> {
        let mut builder = create_builder(schema);
        for batch in batches {
            self.add_segments(schema, builder.push(batch?)?)?;
        }
        self.add_segments(schema, builder.finish()?)?;
        let snapshot = self.fragment.get_table(schema.id).create_snapshot();
        check_primary_key(schema, &snapshot.parts, 0)?;
        Ok(snapshot.count_live_rows())
    }

    /// Commits the rows. Fails if a disk already has a copy of the fragment.
    pub fn finish(mut self) -> Result<()> {
        let name = get_log_name(self.home);
        for disk in &self.disks {
            if disk.map_file(&name)?.is_some() {
                let message = format!("cannot seed a data directory that already has {name}");
                return Err(Error::new(SqlState::CONFIGURATION_ERROR, message));
            }
        }
        let checksum = xxh3_64(&encode_checkpoint(&self.fragment));
        self.fragment.seed_checksum = checksum;
        self.fragment.position = Position { incarnation: 0, sequence: 1, checksum };
        let log = encode_checkpoint(&self.fragment);
        self.disks.iter().try_for_each(|disk| disk.replace_file(&name, &log))
    }

    fn write_derived_file(&self, file: DerivedFile, segment: &Segment, bytes: &Bytes) {
        for disk in &self.disks {
            if let Err(error) = file.write_file(&**disk, self.home, segment, bytes) {
                tracing::warn!(%error, ?file, "cannot write a derived file");
            }
        }
    }

    fn add_segments(&mut self, schema: &TableSchema, segments: Vec<Bytes>) -> Result<()> {
        for bytes in segments {
            let copies = self
                .disks
                .iter()
                .map(|disk| write_segment(&**disk, Disk::stage_file, self.home, bytes.clone()));
            if let Some(segment) = copies.collect::<Result<Vec<_>>>()?.pop() {
                if segment.has_unordered_keys(&schema.primary_key) {
                    let index = KeyIndex::encode(&segment, &schema.primary_key, || Ok(()))?;
                    self.write_derived_file(
                        DerivedFile::KeyIndex(schema.primary_key.clone()),
                        &segment,
                        &index,
                    );
                }
                if segment.row_count() >= MIN_SUMMARIZED_ROW_COUNT
                    && let Some(summary) = Summary::encode(&segment, schema, || Ok(()))?
                {
                    self.write_derived_file(DerivedFile::Summary, &segment, &summary);
                }
                let rows = ResolvedRows::Present(PartRows::Segment(segment));
                self.fragment.get_table_mut(schema.id).append_rows(0, rows);
            }
        }
        Ok(())
    }
}
