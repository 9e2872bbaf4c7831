//! Reads and writes small files, with errors that name them.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use tempfile::NamedTempFile;

/// Removes a byte order mark.
pub fn read_text_file(path: &Path) -> Result<String> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Creates or replaces a file atomically, with mode 0600.
pub fn write_private_file(path: &Path, content: &str) -> Result<()> {
    let write = || -> Result<()> {
        let mut file = create_file_beside(path)?;
        file.write_all(content.as_bytes())?;
        persist_file(file, path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Renames `file` to `path`, and makes its content and its name durable.
pub fn persist_file(file: NamedTempFile, path: &Path) -> Result<()> {
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(std::fs::File::open(path.with_file_name("."))?.sync_all()?)
}

/// Creates a temporary file with mode 0600 that can be renamed to `path`.
pub fn create_file_beside(path: &Path) -> std::io::Result<NamedTempFile> {
    NamedTempFile::new_in(path.with_file_name("."))
}
