//! Reads small files, with errors that name them.

use std::path::Path;

use anyhow::{Context, Result};

/// Removes a byte order mark.
pub fn read_text_file(path: &Path) -> Result<String> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}
