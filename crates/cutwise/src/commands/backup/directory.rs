//! The files of a backup directory. Each is one Zstandard frame with a checksum.
//!
//! A manifest, `NAME.backup`, is JSON that lists everything of one backup, so no backup depends on
//! another. A piece, `pieces/HASH`, is binary `COPY` data of row ids and rows. Backups share pieces.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::ops::Add;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cutwise_disk::{create_file_beside, persist_file};
use cutwise_formats::{CopyDecoder, CopyEncoder, CopyEncoding};
use cutwise_types::{Batch, ColumnSchema, DataType, TimeZone, hash_exact_rows};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::Xxh3;

/// Version 1 is the file of one fragment.
const FORMAT_VERSION: u32 = 2;
pub const MANIFEST_SUFFIX: &str = ".backup";
/// A manifest of the pieces that an unfinished backup has fetched. It cannot be restored.
const PROGRESS_FILE: &str = "unfinished";
/// Lists the restore points that backups have created for themselves, and may not have dropped.
const RESTORE_POINT_FILE: &str = "restore-points";
const LOCK_FILE: &str = "lock";
const PIECE_DIRECTORY: &str = "pieces";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub definitions: Vec<Definition>,
    pub tables: BTreeMap<String, StoredTable>,
}

/// A row of `cutwise.definitions`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Definition {
    pub kind: DefinitionKind,
    pub name: String,
    pub role_name: Option<String>,
    pub dependencies: Vec<String>,
    pub statement: String,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DefinitionKind {
    Role,
    Table,
    ForeignKey,
    View,
    Grant,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StoredTable {
    pub columns: Vec<StoredColumn>,
    /// The chunks of each home that has rows, by their number.
    pub fragments: BTreeMap<String, BTreeMap<i64, Chunk>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct StoredColumn {
    pub name: String,
    pub data_type: String,
    pub type_oid: u32,
    pub type_modifier: i32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Chunk {
    /// `None` until it has rows.
    pub last_row_id: Option<i64>,
    pub pieces: Vec<Piece>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    /// The hash of the file's content, and its name.
    hash: String,
    pub summary: RowSummary,
}

/// Equal for equal bags of rows.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct RowSummary {
    pub row_count: u64,
    /// The wrapping sum of `cutwise_row_hash`.
    pub digest: u64,
}

impl Add for RowSummary {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let digest = self.digest.wrapping_add(other.digest);
        Self { row_count: self.row_count + other.row_count, digest }
    }
}

pub fn summarize_pieces<'a>(pieces: impl IntoIterator<Item = &'a Piece>) -> RowSummary {
    pieces.into_iter().fold(RowSummary::default(), |total, piece| total + piece.summary)
}

impl StoredTable {
    pub fn list_pieces(&self) -> impl Iterator<Item = &Piece> {
        self.fragments.values().flat_map(BTreeMap::values).flat_map(|chunk| &chunk.pieces)
    }

    /// Returns the types of the fields of a piece.
    pub fn list_piece_types(&self) -> Result<Vec<DataType>> {
        let parse_type = |column: &StoredColumn| {
            let data_type = DataType::from_oid(column.type_oid);
            let data_type =
                data_type.with_context(|| format!("unknown type {}", column.data_type))?;
            Ok(data_type.apply_modifier(column.type_modifier))
        };
        [Ok(DataType::BigInt)].into_iter().chain(self.columns.iter().map(parse_type)).collect()
    }
}

pub fn create_decoder(types: &[DataType]) -> CopyDecoder {
    let columns = types.iter().enumerate().map(|(index, data_type)| ColumnSchema {
        name: index.to_string(),
        data_type: data_type.clone(),
        is_nullable: true,
        default_sql: None,
    });
    CopyDecoder::new(CopyEncoding::Binary, false, columns.collect(), TimeZone::UTC)
}

pub fn create_encoder(types: &[DataType]) -> CopyEncoder {
    CopyEncoder::new(CopyEncoding::Binary, types.iter().cloned(), TimeZone::UTC)
}

/// Returns the columns of `rows` after the first.
pub fn remove_first_column(rows: &Batch) -> Batch {
    Batch::new(rows.columns[1..].to_vec(), rows.row_count)
}

fn create_compressor(path: &Path) -> io::Result<zstd::Encoder<'static, NamedTempFile>> {
    let mut encoder =
        zstd::Encoder::new(create_file_beside(path)?, zstd::DEFAULT_COMPRESSION_LEVEL)?;
    encoder.include_checksum(true)?;
    Ok(encoder)
}

fn hash_file(path: &Path) -> io::Result<String> {
    let (mut hasher, mut reader) =
        (Xxh3::new(), BufReader::with_capacity(1 << 16, File::open(path)?));
    while let content @ [_, ..] = reader.fill_buf()? {
        let byte_count = content.len();
        hasher.update(content);
        reader.consume(byte_count);
    }
    Ok(format!("{:032x}", hasher.digest128()))
}

pub struct BackupDirectory {
    path: PathBuf,
    _lock: Option<File>,
}

impl BackupDirectory {
    /// Creates the directory if necessary, and fails while another backup writes to it.
    pub fn open_for_writing(path: &Path) -> Result<Self> {
        let pieces = path.join(PIECE_DIRECTORY);
        ensure!(
            !path.is_file(),
            "it is a file; name a directory, or save one fragment to it with --table"
        );
        ensure!(
            !pieces.exists() || path.join(LOCK_FILE).exists(),
            "it has a directory \"{PIECE_DIRECTORY}\" that no backup has made"
        );
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let lock = File::options().create(true).append(true).open(path.join(LOCK_FILE))?;
        lock.try_lock().context("another backup is writing to it")?;
        DirBuilder::new().recursive(true).mode(0o700).create(pieces)?;
        Ok(Self { path: path.to_owned(), _lock: Some(lock) })
    }

    pub fn open_for_reading(path: &Path) -> Self {
        Self { path: path.to_owned(), _lock: None }
    }

    /// Returns the names of [`Self::write_restore_points`]. A killed backup has left them.
    pub fn read_restore_points(&self) -> Result<Vec<String>> {
        match fs::read_to_string(self.path.join(RESTORE_POINT_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            content => Ok(content?.lines().map(str::to_owned).collect()),
        }
    }

    /// Durably records the restore points that the next backup must drop.
    pub fn write_restore_points(&self, names: &[String]) -> Result<()> {
        let path = self.path.join(RESTORE_POINT_FILE);
        if names.is_empty() {
            return Ok(if path.exists() { fs::remove_file(path) } else { Ok(()) }?);
        }
        let mut file = create_file_beside(&path)?;
        file.write_all(names.join("\n").as_bytes())?;
        Ok(persist_file(file, &path)?)
    }

    /// Returns the names of the finished backups, oldest first. The files of single fragments are not among them.
    pub fn list_backups(&self) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            let name = name.strip_suffix(MANIFEST_SUFFIX).filter(|name| {
                name.ends_with('Z') && name.starts_with(|first: char| first.is_ascii_digit())
            });
            names.extend(name.map(str::to_owned));
        }
        names.sort();
        Ok(names)
    }

    pub fn read_backup(&self, name: &str) -> Result<Manifest> {
        self.read_manifest(&format!("{name}{MANIFEST_SUFFIX}"))
    }

    /// Returns the tables whose pieces a new backup may reuse: the latest version of each.
    pub fn read_reusable_tables(&self) -> Result<BTreeMap<String, StoredTable>> {
        let mut tables = BTreeMap::new();
        let backups = self.list_backups()?.into_iter().map(|name| self.read_backup(&name));
        for manifest in backups.chain([self.read_manifest(PROGRESS_FILE)]).flatten() {
            tables.extend(manifest.tables);
        }
        Ok(tables)
    }

    fn read_manifest(&self, file_name: &str) -> Result<Manifest> {
        let read_file = || {
            let content = zstd::decode_all(File::open(self.path.join(file_name))?)?;
            let (version, _): (u32, IgnoredAny) = serde_json::from_slice(&content)?;
            ensure!(version == FORMAT_VERSION, "backup format {version} is not supported");
            Ok(serde_json::from_slice::<(u32, Manifest)>(&content)?.1)
        };
        read_file().with_context(|| format!("cannot read {file_name}"))
    }

    fn write_manifest(&self, file_name: &str, manifest: &Manifest) -> Result<()> {
        let path = self.path.join(file_name);
        let mut writer = BufWriter::new(create_compressor(&path)?);
        serde_json::to_writer(&mut writer, &(FORMAT_VERSION, manifest))?;
        let compressor = writer.into_inner().map_err(io::IntoInnerError::into_error)?;
        Ok(persist_file(compressor.finish()?, &path)?)
    }

    pub fn write_progress(&self, manifest: &Manifest) -> Result<()> {
        self.write_manifest(PROGRESS_FILE, manifest)
    }

    /// Also removes the pieces that no backup has, unless a manifest is unreadable.
    pub fn finish_backup(&self, name: &str, manifest: &Manifest) -> Result<()> {
        self.write_manifest(&format!("{name}{MANIFEST_SUFFIX}"), manifest)?;
        fs::remove_file(self.path.join(PROGRESS_FILE)).ok();
        let mut used_hashes = BTreeSet::new();
        for name in self.list_backups()? {
            let Ok(manifest) = self.read_backup(&name) else {
                eprintln!(
                    "warning: the backup {name} is unreadable, so no unused piece was removed"
                );
                return Ok(());
            };
            let pieces = manifest.tables.values().flat_map(StoredTable::list_pieces);
            used_hashes.extend(pieces.map(|piece| piece.hash.clone()));
        }
        for entry in fs::read_dir(self.path.join(PIECE_DIRECTORY))? {
            let entry = entry?;
            if !used_hashes.contains(&*entry.file_name().to_string_lossy()) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    fn get_piece_path(&self, hash: &str) -> PathBuf {
        self.path.join(PIECE_DIRECTORY).join(hash)
    }

    pub fn verify_piece(&self, piece: &Piece) -> Result<()> {
        let path = self.get_piece_path(&piece.hash);
        let hash = hash_file(&path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(hash == piece.hash, "{} is damaged", path.display());
        Ok(())
    }

    /// Yields batches with the fields `types`. The checksum is verified with the last.
    pub fn read_piece(
        &self,
        piece: &Piece,
        types: &[DataType],
    ) -> Result<impl Iterator<Item = Result<Batch>> + use<>> {
        let path = self.get_piece_path(&piece.hash);
        let mut reader = BufReader::with_capacity(1 << 18, zstd::Decoder::new(File::open(&path)?)?);
        let (mut decoder, mut is_end) = (create_decoder(types), false);
        Ok(std::iter::from_fn(move || {
            let read_batch = |is_end: &mut bool| {
                *is_end = true;
                let content = reader.fill_buf()?;
                let (byte_count, rows) =
                    (content.len(), decoder.decode_chunk(content, content.is_empty())?);
                reader.consume(byte_count);
                *is_end = byte_count == 0;
                anyhow::Ok(rows)
            };
            let result =
                (!is_end).then_some(read_batch).map(|mut read_batch| read_batch(&mut is_end));
            result.map(|result| result.with_context(|| format!("{} is damaged", path.display())))
        }))
    }

    pub fn create_piece(&self, types: &[DataType]) -> Result<PieceWriter> {
        let (encoder, mut header) = (create_encoder(types), Vec::new());
        encoder.encode_header(None, &mut header);
        let mut compressor = create_compressor(&self.get_piece_path("new"))?;
        compressor.write_all(&header)?;
        Ok(PieceWriter { encoder, compressor, summary: RowSummary::default() })
    }

    /// Returns the piece and the size of its file.
    pub fn finish_piece(&self, mut writer: PieceWriter) -> Result<(Piece, u64)> {
        let mut trailer = Vec::new();
        writer.encoder.encode_trailer(&mut trailer);
        writer.compressor.write_all(&trailer)?;
        let file = writer.compressor.finish()?;
        let (hash, byte_count) = (hash_file(file.path())?, file.as_file().metadata()?.len());
        persist_file(file, &self.get_piece_path(&hash))?;
        Ok((Piece { hash, summary: writer.summary }, byte_count))
    }
}

pub struct PieceWriter {
    encoder: CopyEncoder,
    compressor: zstd::Encoder<'static, NamedTempFile>,
    summary: RowSummary,
}

impl PieceWriter {
    /// The first column of `rows` has their ids.
    pub fn write_rows(&mut self, rows: &Batch) -> Result<()> {
        let hashes = hash_exact_rows(&remove_first_column(rows));
        let digest = hashes.into_iter().fold(0, u64::wrapping_add);
        self.summary = self.summary + RowSummary { row_count: rows.row_count as u64, digest };
        let mut content = Vec::new();
        (0..rows.row_count).for_each(|row| self.encoder.encode_row(rows, row, &mut content));
        Ok(self.compressor.write_all(&content)?)
    }
}
