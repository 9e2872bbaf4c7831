//! The files of key indexes and summaries. They are derived data, so no failure here fails a write or a start.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_disk::{Disk, FileReader};
use cutwise_segment::{KeyIndex, Segment, SegmentId, Summary};
use cutwise_types::{NodeId, Result};

/// A file that is derived from one segment.
#[derive(Clone, Debug)]
pub(crate) enum DerivedFile {
    /// Has the indexed columns.
    KeyIndex(Vec<usize>),
    Summary,
}

impl DerivedFile {
    fn get_name(&self, home: NodeId, id: SegmentId) -> String {
        match self {
            Self::KeyIndex(columns) => {
                let columns: Vec<String> = columns.iter().map(usize::to_string).collect();
                format!("fragment-{}-{id}-{}.index", home.0, columns.join("_"))
            }
            Self::Summary => format!("fragment-{}-{id}.summary", home.0),
        }
    }

    /// Returns `None` unless `name` is a derived file of a segment of `home`.
    pub fn parse_name(home: NodeId, name: &str) -> Option<(SegmentId, Self)> {
        let mut fields = name.split(['-', '.']).skip(2);
        let id = SegmentId(u128::from_str_radix(fields.next()?, 16).ok()?);
        let columns = fields.next()?.split('_').map(|column| column.parse().ok());
        let file = columns.collect::<Option<_>>().map_or(Self::Summary, Self::KeyIndex);
        (name == file.get_name(home, id)).then_some((id, file))
    }

    /// Writes the file, and attaches its mapping to `segment`. Blocking.
    pub fn write_file(
        &self,
        disk: &dyn Disk,
        home: NodeId,
        segment: &Segment,
        bytes: &Bytes,
    ) -> Result<()> {
        let name = self.get_name(home, segment.id());
        disk.stage_derived_file(&name, bytes)?;
        self.attach_file(disk, &name, segment)
    }

    /// Verifies the file `name` and attaches it to `segment`. Blocking.
    pub fn load_file(&self, disk: &dyn Disk, name: &str, segment: &Segment) -> Result<()> {
        let content: Arc<dyn FileReader> = Arc::new(disk.read_file(name)?.unwrap_or_default());
        match self {
            Self::KeyIndex(columns) => KeyIndex::open_file(content, segment, columns)?.verify()?,
            Self::Summary => Summary::open_file(content, segment)?.verify()?,
        }
        self.attach_file(disk, name, segment)
    }

    fn attach_file(&self, disk: &dyn Disk, name: &str, segment: &Segment) -> Result<()> {
        let file = disk.map_file(name)?.unwrap_or_else(|| Arc::new(Bytes::new()));
        match self {
            Self::KeyIndex(columns) => {
                segment.attach_index(columns, KeyIndex::open_file(file, segment, columns)?)
            }
            Self::Summary => segment.attach_summary(Summary::open_file(file, segment)?),
        }
        Ok(())
    }
}
