//! The files of key indexes. They are derived data, so no failure here fails a write or a start.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_disk::Disk;
use cutwise_segment::{KeyIndex, Segment, SegmentId};
use cutwise_types::{NodeId, Result};

fn get_index_name(home: NodeId, id: SegmentId, columns: &[usize]) -> String {
    let columns: Vec<String> = columns.iter().map(usize::to_string).collect();
    format!("fragment-{}-{id}-{}.index", home.0, columns.join("_"))
}

/// Returns the segment and the columns, if `name` is an index file of `home`.
pub(crate) fn parse_index_name(home: NodeId, name: &str) -> Option<(SegmentId, Vec<usize>)> {
    let mut fields = name.strip_suffix(".index")?.split('-').skip(2);
    let id = SegmentId(u128::from_str_radix(fields.next()?, 16).ok()?);
    let columns = fields.next()?.split('_').map(|column| column.parse().ok());
    let columns: Vec<usize> = columns.collect::<Option<_>>()?;
    (name == get_index_name(home, id, &columns)).then_some((id, columns))
}

/// Writes an encoded index, and attaches the mapped file to `segment`. Blocking.
pub(crate) fn write_index(
    disk: &dyn Disk,
    home: NodeId,
    segment: &Segment,
    columns: &[usize],
    bytes: &Bytes,
) -> Result<()> {
    let name = get_index_name(home, segment.id(), columns);
    disk.stage_derived_file(&name, bytes)?;
    attach_file(disk, &name, segment, columns)
}

/// Verifies the file `name` and attaches it to `segment`. Blocking.
pub(crate) fn load_index(
    disk: &dyn Disk,
    name: &str,
    segment: &Segment,
    columns: &[usize],
) -> Result<()> {
    KeyIndex::open(disk.read_file(name)?.unwrap_or_default(), segment, columns)?.verify()?;
    attach_file(disk, name, segment, columns)
}

fn attach_file(disk: &dyn Disk, name: &str, segment: &Segment, columns: &[usize]) -> Result<()> {
    let file = disk.map_file(name)?.unwrap_or_else(|| Arc::new(Bytes::new()));
    let index = KeyIndex::open_file(file, segment, columns)?;
    segment.attach_index(columns, index);
    Ok(())
}
