//! A range of a file, in which a derived file embeds a segment.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_disk::FileReader;
use cutwise_types::Result;

pub(crate) struct FileSlice {
    pub file: Arc<dyn FileReader>,
    pub range: Range<usize>,
}

impl FileReader for FileSlice {
    fn get_length(&self) -> usize {
        self.range.len()
    }

    fn read_range(&self, range: Range<usize>) -> Result<Bytes> {
        let [start, end] =
            [range.start, range.end].map(|offset| self.range.start.saturating_add(offset));
        self.file.read_range(start..end)
    }
}
