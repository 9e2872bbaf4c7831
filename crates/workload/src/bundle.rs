//! The `queries.jsonl` and `writes.jsonl` files of a bundle.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, ErrorKind, Write as _};
use std::path::Path;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

pub const QUERIES_FILE: &str = "queries.jsonl";
pub const WRITES_FILE: &str = "writes.jsonl";
pub const TOPOLOGY_FILE: &str = "topology.json";

pub type Row = Vec<Value>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Query {
    /// A string or a number.
    pub id: Value,
    #[serde(default)]
    pub class: String,
    /// The node at which the query is submitted.
    pub node: String,
    pub sql: String,
    #[serde(default)]
    pub ordered: bool,
    #[serde(default)]
    pub refusal_ok: bool,
    /// The name of the query's template.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shape: Option<String>,
    /// The bytes that a good plan moves over its tightest cut.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cut_bytes: Option<u64>,
    /// The larger of twice the hops to the farthest required node, and the rounds of `cut_bytes`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bound_rounds: Option<f64>,
    /// What the generated workloads have in place of `bound_rounds`.
    #[serde(default, alias = "reference_seconds", skip_serializing_if = "Option::is_none")]
    pub limit_seconds: Option<f64>,
    /// A write on which `expected` depends. Only the full-size driver runs it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub update: Option<String>,
    /// May be absent only if `refusal_ok` is set.
    pub expected: Option<Vec<Row>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub node: String,
    pub sql: String,
    /// The node's write rate at peak, relative to a typical node. The default is 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peak_factor: Option<u32>,
}

/// Reads one record from each nonblank line. A missing file has no records.
pub fn read_records<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        file => file.with_context(|| format!("cannot open {}", path.display()))?,
    };
    let mut records = Vec::new();
    for (index, line) in BufReader::new(file).lines().enumerate() {
        let format_location = || format!("{}, line {}", path.display(), index + 1);
        let line = line.with_context(format_location)?;
        let text = line.trim_start_matches('\u{feff}').trim();
        if !text.is_empty() {
            records.push(serde_json::from_str(text).with_context(format_location)?);
        }
    }
    Ok(records)
}

pub fn write_records<T: Serialize>(
    path: &Path,
    records: impl IntoIterator<Item = T>,
) -> Result<()> {
    let write_all = || -> Result<()> {
        let mut writer = BufWriter::new(File::create(path)?);
        for record in records {
            serde_json::to_writer(&mut writer, &record)?;
            writer.write_all(b"\n")?;
        }
        Ok(writer.flush()?)
    };
    write_all().with_context(|| format!("cannot write {}", path.display()))
}
