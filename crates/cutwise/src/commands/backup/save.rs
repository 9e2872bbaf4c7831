//! Saves the grid at one restore point, and fetches only the rows that the directory lacks.
//!
//! The homes summarize each chunk of their rows. A chunk is saved once its pieces have that summary, so
//! row ids and earlier backups are only hints. Each step repairs the chunks that the previous one has not.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cutwise_types::{Batch, DataType, quote_literal};
use futures::TryStreamExt;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::BackupArguments;
use super::connection::{BACKGROUND_SETTINGS, RetryingClient, run_concurrently};
use super::directory::{
    BackupDirectory, Chunk, DefinitionKind, Manifest, RowSummary, StoredTable, create_decoder,
    remove_first_column, summarize_pieces,
};
use super::source::{CHUNK_ID_COUNT, ChunkKey, Schema, SourceTable, fetch_schema};
use crate::client::format_error;
use crate::process::watch_termination_signals;

/// Outlasts the first backup of a large grid. The restore point is dropped as soon as the backup ends.
const RESTORE_POINT_LIFETIME: &str = "30 days";
const DEFAULT_JOB_COUNT: u8 = 8;
const MAX_ATTEMPT_COUNT: usize = 5;
const MAX_QUERY_ROW_COUNT: u64 = CHUNK_ID_COUNT as u64;
const MAX_QUERY_CHUNK_COUNT: usize = 16;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(30);
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, PartialEq)]
enum Step {
    FetchTail,
    ApplyDeletions,
    FetchWhole,
}

/// The rows of one chunk from `first_row_id` on.
struct RowRange {
    key: ChunkKey,
    first_row_id: i64,
    last_row_id: i64,
    estimated_row_count: u64,
}

struct Backup<'a> {
    directory: &'a BackupDirectory,
    /// Begins as the tables of the earlier backups.
    progress: RefCell<Manifest>,
    progress_time: Cell<Instant>,
    fetched_row_count: Cell<u64>,
    written_bytes: Cell<u64>,
}

struct TableBackup<'a> {
    backup: &'a Backup<'a>,
    name: &'a str,
    source: &'a SourceTable,
    piece_types: Vec<DataType>,
    /// The summary and the last row id of each chunk of the restore point.
    expected_chunks: BTreeMap<ChunkKey, (RowSummary, i64)>,
}

/// Whether DDL has removed a table or a column, or changed the meaning of rows, since the restore point.
fn is_outdated_schema(error: &anyhow::Error) -> bool {
    let mut states =
        error.chain().filter_map(|cause| cause.downcast_ref::<tokio_postgres::Error>()?.code());
    states.any(|state| {
        [SqlState::UNDEFINED_TABLE, SqlState::UNDEFINED_COLUMN, SqlState::SNAPSHOT_TOO_OLD]
            .contains(state)
    })
}

pub async fn save_grid(arguments: &BackupArguments) -> Result<()> {
    // A wrong address or password is reported at once.
    drop(arguments.connection.connect().await?);
    for _ in 1..MAX_ATTEMPT_COUNT {
        match attempt_backup(arguments).await {
            Err(error) if arguments.restore_point.is_none() && is_outdated_schema(&error) => {
                eprintln!("continuing at a new restore point after: {}", format_error(&error))
            }
            result => return result,
        }
    }
    attempt_backup(arguments).await
}

async fn attempt_backup(arguments: &BackupArguments) -> Result<()> {
    let path = arguments.path.display();
    let directory =
        BackupDirectory::open_for_writing(&arguments.path).with_context(|| path.to_string())?;
    let tables = directory.read_reusable_tables()?;
    let backup = Backup {
        directory: &directory,
        progress: RefCell::new(Manifest { tables, ..Manifest::default() }),
        progress_time: Cell::new(Instant::now()),
        fetched_row_count: Cell::new(0),
        written_bytes: Cell::new(0),
    };
    let own_name = format!("backup_{:016x}", rand::random::<u64>());
    let restore_point = arguments.restore_point.as_ref().unwrap_or(&own_name);
    let client = &mut arguments.transfer.create_clients(&arguments.connection, "", 1)[0];
    let mut earlier_names = directory.read_restore_points()?;
    // The user may have asked for the restore point of a killed backup.
    earlier_names.retain(|name| name != restore_point);
    let saving = async {
        client.run_work(async |client| drop_restore_points(client, &earlier_names).await).await?;
        let own_names = Vec::from_iter(arguments.restore_point.is_none().then(|| own_name.clone()));
        directory.write_restore_points(&own_names)?;
        if arguments.restore_point.is_none() {
            client
                .run_work(async |client| create_restore_point(client, restore_point).await)
                .await?;
        }
        backup.save_restore_point(arguments, restore_point).await
    };
    let result = watch_termination_signals()?.run_until_cancelled_owned(saving).await;
    let result = result.context("interrupted").flatten();
    if result.is_err() && backup.fetched_row_count.get() > 0 {
        directory.write_progress(&backup.progress.borrow())?;
        eprintln!("the next backup to {path} reuses the rows that were fetched");
    }
    if arguments.restore_point.is_none() {
        let client = &mut arguments.transfer.create_clients(&arguments.connection, "", 1)[0];
        let names = [own_name.clone()];
        let removal = client.run_work(async |client| drop_restore_points(client, &names).await);
        let outcome = tokio::time::timeout(CLEANUP_TIMEOUT, removal).await.context("timed out");
        match outcome.flatten() {
            Ok(()) if directory.read_restore_points()? == names => {
                directory.write_restore_points(&[])?
            }
            Ok(()) => {}
            Err(error) => eprintln!(
                "warning: the restore point {restore_point} stays until the next backup to {path}: {}",
                format_error(&error)
            ),
        }
    }
    result.with_context(|| path.to_string())
}

async fn drop_restore_points(client: &Client, names: &[String]) -> Result<()> {
    let query = "SELECT pg_drop_restore_point(name) FROM cutwise.restore_points WHERE name = $1";
    for name in names {
        client.execute(query, &[name]).await?;
    }
    Ok(())
}

async fn create_restore_point(client: &Client, name: &str) -> Result<()> {
    let query = format!("SELECT pg_create_restore_point($1, '{RESTORE_POINT_LIFETIME}')");
    match client.execute(&query, &[&name]).await {
        // An earlier attempt had an unknown outcome.
        Err(error) if error.code() == Some(&SqlState::DUPLICATE_OBJECT) => Ok(()),
        result => Ok(result.map(drop)?),
    }
}

/// Keeps the roles, the tables `names`, and their constraints and privileges.
fn select_tables(schema: &mut Schema, names: &[String]) -> Result<()> {
    if let Some(name) = names.iter().find(|name| !schema.tables.contains_key(*name)) {
        bail!("the restore point has no table \"{name}\"");
    }
    schema.tables.retain(|name, _| names.contains(name));
    (schema.definitions).retain(|definition| {
        definition.kind == DefinitionKind::Role || names.contains(&definition.name)
    });
    Ok(())
}

impl Backup<'_> {
    async fn save_restore_point(
        &self,
        arguments: &BackupArguments,
        restore_point: &str,
    ) -> Result<()> {
        let snapshot = quote_literal(restore_point);
        let setup_sql =
            format!("{BACKGROUND_SETTINGS}; BEGIN READ ONLY; SET TRANSACTION SNAPSHOT {snapshot}");
        let mut clients =
            arguments.transfer.create_clients(&arguments.connection, &setup_sql, DEFAULT_JOB_COUNT);
        let describe_restore_point = async |client: &Client| {
            let query = "SELECT to_char(created_at, 'YYYY-MM-DD\"T\"HH24MISS.MS\"Z\"'), \
                ARRAY(SELECT table_name FROM cutwise.tables EXCEPT SELECT name FROM cutwise.definitions \
                WHERE kind IN ('table', 'view')) FROM cutwise.restore_points WHERE name = $1";
            let (schema, row) =
                (fetch_schema(client).await?, client.query_one(query, &[&restore_point]).await?);
            Ok((schema, row.try_get::<_, String>(0)?, row.try_get::<_, Vec<String>>(1)?))
        };
        let (mut schema, name, omitted_names) = clients[0].run_work(describe_restore_point).await?;
        if !arguments.only_tables.is_empty() {
            select_tables(&mut schema, &arguments.only_tables)?;
        } else if !omitted_names.is_empty() {
            eprintln!(
                "notice: left out {}, which the restore point lacks",
                omitted_names.join(", ")
            );
        }
        let earlier_tables = self.directory.read_backup(&name).unwrap_or_default().tables;
        if let Some(table) = earlier_tables.keys().find(|table| !schema.tables.contains_key(*table))
        {
            bail!(
                "it has the backup {name} of this restore point, which would lose table \"{table}\""
            );
        }
        let mut manifest = Manifest { definitions: schema.definitions, tables: BTreeMap::new() };
        for (table_name, source) in &schema.tables {
            let saving = self.save_table(&mut clients, table_name, source);
            let table = saving.await.with_context(|| format!("table \"{table_name}\""))?;
            manifest.tables.insert(table_name.clone(), table);
        }
        self.directory.finish_backup(&name, &manifest)?;
        let pieces = manifest.tables.values().flat_map(StoredTable::list_pieces);
        println!(
            "saved {} rows of {} tables as {name}; fetched {} rows, and wrote {} bytes",
            summarize_pieces(pieces).row_count,
            manifest.tables.len(),
            self.fetched_row_count.get(),
            self.written_bytes.get()
        );
        Ok(())
    }

    async fn save_table(
        &self,
        clients: &mut [RetryingClient<'_>],
        name: &str,
        source: &SourceTable,
    ) -> Result<StoredTable> {
        let expected_chunks =
            clients[0].run_work(async |client| source.summarize_chunks(client, None).await);
        let expected_chunks = expected_chunks.await?;
        let columns = source.columns.iter().map(|(_, column)| column.clone()).collect();
        let mut table = StoredTable { columns, ..StoredTable::default() };
        let piece_types = table.list_piece_types()?;
        let previous = self.progress.borrow_mut().tables.remove(name);
        let previous = previous
            .filter(|table| table.list_piece_types().is_ok_and(|types| types == piece_types));
        for (home, number) in expected_chunks.keys() {
            let chunk = previous.as_ref().and_then(|table| table.fragments.get(home)?.get(number));
            let chunk = chunk.filter(|chunk| {
                chunk.pieces.iter().all(|piece| self.directory.verify_piece(piece).is_ok())
            });
            table
                .fragments
                .entry(home.clone())
                .or_default()
                .insert(*number, chunk.cloned().unwrap_or_default());
        }
        self.progress.borrow_mut().tables.insert(name.to_owned(), table);
        let (earlier_row_count, backup) = (
            self.fetched_row_count.get(),
            TableBackup { backup: self, name, source, piece_types, expected_chunks },
        );
        for step in [Step::FetchTail, Step::ApplyDeletions, Step::FetchWhole] {
            run_concurrently(clients, backup.plan_queries(step), async |client, ranges| {
                match step {
                    Step::ApplyDeletions => backup.remove_deleted_rows(client, ranges).await?,
                    _ => backup.fetch_rows(client, ranges).await?,
                }
                self.report_progress(name)
            })
            .await?;
        }
        if let Some(RowRange { key: (home, _), .. }) =
            backup.plan_queries(Step::FetchWhole).iter().flatten().next()
        {
            bail!(
                "the rows from node {home} do not match its digest; this command and the nodes may be of different releases"
            );
        }
        let table = self.progress.borrow().tables[name].clone();
        let (row_count, fetched_count) = (
            summarize_pieces(table.list_pieces()).row_count,
            self.fetched_row_count.get() - earlier_row_count,
        );
        println!("{name}: {row_count} rows, {fetched_count} fetched");
        Ok(table)
    }

    fn report_progress(&self, table_name: &str) -> Result<()> {
        if self.progress_time.get().elapsed() >= PROGRESS_INTERVAL {
            self.directory.write_progress(&self.progress.borrow())?;
            eprintln!("{table_name}: {} rows fetched in all so far", self.fetched_row_count.get());
            self.progress_time.set(Instant::now());
        }
        Ok(())
    }
}

impl TableBackup<'_> {
    fn update_chunk<T>(
        &self,
        (home, number): &ChunkKey,
        update: impl FnOnce(&mut Chunk) -> T,
    ) -> T {
        let mut progress = self.backup.progress.borrow_mut();
        let fragments = &mut progress.tables.entry(self.name.to_owned()).or_default().fragments;
        update(fragments.entry(home.clone()).or_default().entry(*number).or_default())
    }

    /// Returns the ranges of each query of `step`. Queries that run together read different homes.
    fn plan_queries(&self, step: Step) -> Vec<Vec<RowRange>> {
        let (mut ranges, mut range_counts) = (Vec::new(), BTreeMap::<&str, usize>::new());
        for (key, &(summary, last_row_id)) in &self.expected_chunks {
            let plan_range = |chunk: &mut Chunk| {
                if summarize_pieces(&chunk.pieces) == summary {
                    return None;
                }
                if step == Step::FetchWhole {
                    *chunk = Chunk::default();
                }
                let stored_row_id = chunk.last_row_id.filter(|_| step == Step::FetchTail);
                let first_row_id = stored_row_id.map_or(key.1 * CHUNK_ID_COUNT, |id| id + 1);
                let id_count = u64::try_from(last_row_id - first_row_id).ok()? + 1;
                let estimated_row_count = id_count.min(summary.row_count);
                Some(RowRange { key: key.clone(), first_row_id, last_row_id, estimated_row_count })
            };
            if let Some(range) = self.update_chunk(key, plan_range) {
                let count = range_counts.entry(&key.0).or_default();
                *count += 1;
                ranges.push((*count, range));
            }
        }
        ranges.sort_by_key(|(ordinal, _)| *ordinal);
        let mut queries: Vec<Vec<RowRange>> = Vec::new();
        for (_, range) in ranges {
            let has_room = |query: &&mut Vec<RowRange>| {
                let row_count: u64 = query.iter().map(|range| range.estimated_row_count).sum();
                query.len() < MAX_QUERY_CHUNK_COUNT
                    && row_count + range.estimated_row_count <= MAX_QUERY_ROW_COUNT
            };
            match queries.last_mut().filter(has_room) {
                Some(query) => query.push(range),
                None => queries.push(vec![range]),
            }
        }
        queries
    }

    /// Calls `receive_rows` with the index of one of `ranges`, and with ids and, if `has_values`, values of its rows.
    async fn read_ranges(
        &self,
        client: &Client,
        ranges: &[RowRange],
        has_values: bool,
        mut receive_rows: impl FnMut(usize, Batch) -> Result<()>,
    ) -> Result<()> {
        let conditions = Vec::from_iter(ranges.iter().map(|range| {
            let RowRange { key: (home, _), first_row_id, last_row_id, .. } = range;
            format!(
                "home = {} AND row_id BETWEEN {first_row_id} AND {last_row_id}",
                quote_literal(home)
            )
        }));
        let cases = conditions
            .iter()
            .enumerate()
            .map(|(index, condition)| format!(" WHEN {condition} THEN {index}"));
        let homes = Vec::from_iter(ranges.iter().map(|range| range.key.0.as_str()));
        let statement = format!(
            "COPY (SELECT (CASE{} END)::bigint, row_id{} {} WHERE {}) TO STDOUT (FORMAT binary)",
            String::from_iter(cases),
            if has_values {
                format!(", {}", self.source.format_column_list())
            } else {
                String::new()
            },
            self.source.format_source(Some(&homes)),
            conditions.join(" OR ")
        );
        let types = if has_values { &self.piece_types[..] } else { &self.piece_types[..1] };
        let mut decoder = create_decoder(&[&[DataType::BigInt], types].concat());
        let mut split_rows = |content: &[u8], is_end| {
            let rows = decoder.decode_chunk(content, is_end)?;
            let mut selections = BTreeMap::<_, Vec<u32>>::new();
            for (row, index) in (0..).zip(rows.columns[0].iter()) {
                selections
                    .entry(index.as_integer().unwrap_or(i64::MAX) as usize)
                    .or_default()
                    .push(row);
            }
            selections.into_iter().try_for_each(|(index, selection)| {
                ensure!(index < ranges.len(), "the node sent a row that was not requested");
                receive_rows(index, remove_first_column(&rows).take(&selection))
            })
        };
        // Each message has one row, which is too little for a batch.
        let (mut messages, mut content) = (pin!(client.copy_out(&statement).await?), Vec::new());
        while let Some(message) = messages.try_next().await? {
            content.extend_from_slice(&message);
            if content.len() >= 1 << 18 {
                split_rows(&std::mem::take(&mut content), false)?;
            }
        }
        split_rows(&content, true)
    }

    async fn fetch_rows(&self, client: &Client, ranges: &[RowRange]) -> Result<()> {
        let Backup { directory, fetched_row_count, written_bytes, .. } = self.backup;
        let writers = ranges.iter().map(|_| directory.create_piece(&self.piece_types));
        let mut writers = writers.collect::<Result<Vec<_>>>()?;
        self.read_ranges(client, ranges, true, |index, rows| writers[index].write_rows(&rows))
            .await?;
        for (range, writer) in ranges.iter().zip(writers) {
            let (piece, byte_count) = directory.finish_piece(writer)?;
            fetched_row_count.update(|count| count + piece.summary.row_count);
            written_bytes.update(|count| count + byte_count);
            self.update_chunk(&range.key, |chunk| {
                chunk.pieces.push(piece);
                chunk.last_row_id = Some(range.last_row_id);
            });
        }
        Ok(())
    }

    /// Fetches the ids of the rows of whole chunks, and writes their pieces again without any other row.
    async fn remove_deleted_rows(&self, client: &Client, ranges: &[RowRange]) -> Result<()> {
        let Backup { directory, written_bytes, .. } = self.backup;
        let mut live_ids = vec![BTreeSet::new(); ranges.len()];
        let receive_ids = |index: usize, rows: Batch| {
            live_ids[index].extend(rows.columns[0].iter().map(|id| id.as_integer()));
            Ok(())
        };
        self.read_ranges(client, ranges, false, receive_ids).await?;
        for (range, live_ids) in ranges.iter().zip(live_ids) {
            let mut writer = directory.create_piece(&self.piece_types)?;
            for piece in self.update_chunk(&range.key, |chunk| chunk.pieces.clone()) {
                for rows in directory.read_piece(&piece, &self.piece_types)? {
                    let rows = rows?;
                    let ids = (0..).zip(rows.columns[0].iter());
                    let live_rows = ids.filter(|(_, id)| live_ids.contains(&id.as_integer()));
                    writer
                        .write_rows(&rows.take(&Vec::from_iter(live_rows.map(|(row, _)| row))))?;
                }
            }
            let (piece, byte_count) = directory.finish_piece(writer)?;
            written_bytes.update(|count| count + byte_count);
            let chunk = Chunk { last_row_id: Some(range.last_row_id), pieces: vec![piece] };
            self.update_chunk(&range.key, |stored| *stored = chunk);
        }
        Ok(())
    }
}
