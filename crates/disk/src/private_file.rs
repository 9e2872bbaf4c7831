//! Atomic, durable writes of files that only their owner may read.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use cutwise_types::Result;
use tempfile::NamedTempFile;

use crate::file_system::convert_error;

/// Creates or replaces a file with mode 0600, and creates its missing directories with mode 0700.
pub fn write_private_file(path: &Path, content: &str) -> Result<()> {
    let write = || {
        DirBuilder::new().recursive(true).mode(0o700).create(path.parent().unwrap_or(path))?;
        let mut file = create_file_beside(path)?;
        file.write_all(content.as_bytes())?;
        persist_file(file, path)
    };
    write().map_err(convert_error("write", path))
}

/// Creates a temporary file with mode 0600 that can be renamed to `path`.
pub fn create_file_beside(path: &Path) -> io::Result<NamedTempFile> {
    NamedTempFile::new_in(path.with_file_name("."))
}

/// Renames `file` to `path`, and makes its content and its name durable.
pub fn persist_file(file: NamedTempFile, path: &Path) -> io::Result<()> {
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(path.with_file_name("."))?.sync_all()
}
