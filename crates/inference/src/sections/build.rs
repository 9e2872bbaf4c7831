//! The section file of one snapshot of a fragment, and its construction.
//!
//! One scan builds the factor graph and spills the rows. The graph is partitioned. A few passes
//! over the spilled rows then collect the sections, each of which is compiled for its summary.

use std::collections::BTreeSet;

use cutwise_disk::Disk;
use cutwise_holders::KeyCode;
use cutwise_runtime::{MemoryBudget, check_cancellation, encode_message, yield_if_preempted};
use cutwise_segment::SnapshotVersion;
use cutwise_types::{Error, Result, SqlState};
use parking_lot::Mutex;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::added_rows::AddedBlocks;
use super::changes::{SectionChange, compile_section, encode_summary};
use super::file::{Extent, FileContent, FileWriter, read_footer};
use super::graph::{FactorGraph, GraphBuilder};
use super::key_map::{KeyMap, KeyMapWriter};
use super::partition::{Partition, partition_factors};
use super::summaries::ChangedSummaries;
use super::validation::{ComparedRows, RecentRows, identify_part};
use crate::query::Attempt;
use crate::runs::ModelFragment;
use crate::weight::FastWeight;
use crate::wire::Version;

const SPILL_CHUNK_BYTES: usize = 256 << 10;
/// The rows that one pass collects may take this share of the memory limit.
const MEMORY_DIVISOR: usize = 6;

#[derive(Serialize, Deserialize)]
pub struct Footer {
    pub column_indexes: [usize; 4],
    pub row_ids: RoaringTreemap,
    /// The parts that the rows were read from.
    pub source_parts: BTreeSet<SnapshotVersion>,
    pub sections: Vec<SectionLayout>,
    /// By the code of each variable that is in one section only.
    pub variable_sections: KeyMap,
    pub factor_sections: KeyMap,
    pub row_sections: KeyMap,
}

#[derive(Serialize, Deserialize)]
pub struct SectionLayout {
    pub runs: Extent,
    /// The codes of the boundary variables, in ascending order.
    pub boundary: Extent,
    /// `None` if the section is invalid. A query then compiles it, and reports the error.
    pub summary: Option<Extent>,
}

pub struct SectionFile {
    pub content: FileContent,
    pub footer: Footer,
    /// Covers the checksums of all extents.
    pub version: Version,
    pub compared_rows: Mutex<ComparedRows>,
    /// `None` if an earlier process built the file.
    pub recent_rows: Option<RecentRows>,
    pub added_blocks: Mutex<AddedBlocks>,
    /// Of [`Attempt::FIRST`].
    pub changed_summaries: ChangedSummaries,
}

impl SectionFile {
    pub fn open(content: FileContent) -> Result<Self> {
        let (footer, footer_bytes) = read_footer(&content)?;
        let version = Version::from_content(&footer_bytes);
        Ok(Self {
            content,
            footer,
            version,
            compared_rows: Mutex::default(),
            recent_rows: None,
            added_blocks: Mutex::default(),
            changed_summaries: ChangedSummaries::default(),
        })
    }

    pub fn build(
        fragment: ModelFragment<'_>,
        section_row_count: u32,
        disk: &dyn Disk,
        name: &str,
        memory: &MemoryBudget,
    ) -> Result<Self> {
        let mut reservation = memory.create_reservation();
        let mut builder = GraphBuilder::new();
        // The spill takes the file's name until it is opened, so a crash leaves no other file.
        let mut writer = FileWriter::create(disk, name)?;
        let (mut chunks, mut chunk) = (Vec::new(), Vec::new());
        let row_ids = fragment.snapshot.list_live_row_ids();
        let mut recent_rows = RecentRows::new(&row_ids, memory)?;
        fragment.visit_runs(|run| {
            recent_rows.add_run(run);
            chunk.extend(builder.add_run(run)?.to_le_bytes());
            chunk.extend([0; 4]);
            let start = chunk.len();
            run.encode_into(&mut chunk);
            let length = (chunk.len() - start) as u32;
            chunk[start - 4..start].copy_from_slice(&length.to_le_bytes());
            if chunk.len() >= SPILL_CHUNK_BYTES {
                chunks.push(writer.append_extent(&chunk)?);
                chunk.clear();
                reservation.resize(builder.estimate_bytes())?;
            }
            Ok(())
        })?;
        chunks.push(writer.append_extent(&chunk)?);
        let spill = SpilledRuns { content: writer.finish_file()?, chunks };

        let graph = builder.finish_graph()?;
        reservation.resize(graph.estimate_bytes())?;
        let partition = partition_factors(&graph, section_row_count, memory)?;
        let _partition_reservation = memory.reserve(size_of_val(&partition.factor_sections[..]))?;
        let writer = FileWriter::create(disk, name)?;
        let mut assembler = Assembler { writer, spill, partition, memory };
        let factor_sections = assembler.write_factor_map(&graph.factor_ids)?;
        let (variable_sections, boundaries) = assembler.write_variable_map(graph)?;
        drop(reservation);
        let (row_sections, section_lengths) = assembler.write_row_map()?;
        let footer = Footer {
            column_indexes: fragment.column_indexes,
            row_ids,
            source_parts: fragment.snapshot.parts.iter().map(identify_part).collect(),
            sections: assembler.write_sections(&section_lengths, &boundaries)?,
            variable_sections,
            factor_sections,
            row_sections,
        };
        assembler.writer.append_footer(&footer)?;
        Ok(Self { recent_rows: Some(recent_rows), ..Self::open(assembler.writer.finish_file()?)? })
    }
}

/// Each record of a chunk is the index of a factor, a length and an encoded run.
struct SpilledRuns {
    content: FileContent,
    chunks: Vec<Extent>,
}

impl SpilledRuns {
    /// Visits each encoded run with its section.
    fn visit_runs(
        &self,
        partition: &Partition,
        mut visit: impl FnMut(u32, &[u8]) -> Result<()>,
    ) -> Result<()> {
        for chunk in &self.chunks {
            yield_if_preempted();
            check_cancellation()?;
            let chunk = chunk.read_bytes(&self.content)?;
            let mut records = &chunk[..];
            while let Some((factor, rest)) = records.split_first_chunk()
                && let Some((length, rest)) = rest.split_first_chunk()
            {
                let run;
                (run, records) = rest.split_at(u32::from_le_bytes(*length) as usize);
                visit(partition.factor_sections[u32::from_le_bytes(*factor) as usize], run)?;
            }
        }
        Ok(())
    }
}

struct Assembler<'a> {
    writer: FileWriter<'a>,
    spill: SpilledRuns,
    partition: Partition,
    memory: &'a MemoryBudget,
}

impl Assembler<'_> {
    fn write_factor_map(&mut self, factor_ids: &[i64]) -> Result<KeyMap> {
        let _reservation = self.memory.reserve(size_of::<(i64, u32)>() * factor_ids.len())?;
        let mut map = KeyMapWriter::default();
        for (id, section) in sort_entries(factor_ids, &self.partition.factor_sections) {
            map.add_range(&mut self.writer, id, section)?;
        }
        map.finish_map(&mut self.writer)
    }

    /// Also returns the boundary of each section.
    fn write_variable_map(&mut self, graph: FactorGraph) -> Result<(KeyMap, Vec<Vec<KeyCode>>)> {
        const NO_SECTION: u32 = u32::MAX;
        const SEVERAL_SECTIONS: u32 = u32::MAX - 1;
        let codes = &graph.variable_codes;
        let _reservation = self.memory.reserve((size_of::<(i64, u32)>() + 4) * codes.len())?;
        let occurrences =
            (0..).zip(&self.partition.factor_sections).flat_map(|(factor, &section)| {
                graph
                    .scopes
                    .get_list(factor)
                    .iter()
                    .map(move |&variable| (variable as usize, section))
            });
        let mut sections = vec![NO_SECTION; codes.len()];
        for (variable, section) in occurrences.clone() {
            let is_only_section = [NO_SECTION, section].contains(&sections[variable]);
            sections[variable] = if is_only_section { section } else { SEVERAL_SECTIONS };
        }
        let mut boundaries = vec![Vec::new(); self.partition.section_count];
        for (variable, section) in
            occurrences.filter(|&(variable, _)| sections[variable] == SEVERAL_SECTIONS)
        {
            let boundary = &mut boundaries[section as usize];
            if let Err(index) = boundary.binary_search(&codes[variable]) {
                boundary.insert(index, codes[variable]);
            }
        }
        yield_if_preempted();
        check_cancellation()?;
        let mut map = KeyMapWriter::default();
        for (code, section) in sort_entries(codes, &sections) {
            if section != SEVERAL_SECTIONS {
                map.add_exact(&mut self.writer, code, section)?;
            }
        }
        Ok((map.finish_map(&mut self.writer)?, boundaries))
    }

    /// Also returns the encoded length of the runs of each section.
    fn write_row_map(&mut self) -> Result<(KeyMap, Vec<usize>)> {
        let (mut map, mut lengths) =
            (KeyMapWriter::default(), vec![0; self.partition.section_count]);
        self.spill.visit_runs(&self.partition, |section, run| {
            lengths[section as usize] += run.len();
            let first_row_id: u64 =
                postcard::from_bytes(run).map_err(|error| Error::internal(error.to_string()))?;
            map.add_range(&mut self.writer, first_row_id as i64, section)
        })?;
        Ok((map.finish_map(&mut self.writer)?, lengths))
    }

    fn write_sections(
        &mut self,
        lengths: &[usize],
        boundaries: &[Vec<KeyCode>],
    ) -> Result<Vec<SectionLayout>> {
        let mut layouts = Vec::with_capacity(lengths.len());
        while layouts.len() < lengths.len() {
            let (first_section, mut reservation) =
                (layouts.len(), self.memory.create_reservation());
            let mut buffers = Vec::new();
            while let Some(&length) = lengths.get(first_section + buffers.len())
                && reservation.get_byte_count() <= self.memory.get_limit_bytes() / MEMORY_DIVISOR
            {
                reservation.grow(length)?;
                buffers.push(Vec::with_capacity(length));
            }
            self.spill.visit_runs(&self.partition, |section, run| {
                if let Some(buffer) =
                    buffers.get_mut((section as usize).wrapping_sub(first_section))
                {
                    buffer.extend_from_slice(run);
                }
                Ok(())
            })?;
            for (runs, boundary) in buffers.into_iter().zip(&boundaries[first_section..]) {
                layouts.push(self.write_section(&runs, boundary)?);
            }
        }
        Ok(layouts)
    }

    fn write_section(&mut self, runs: &[u8], boundary: &[KeyCode]) -> Result<SectionLayout> {
        let change = SectionChange::default();
        let summary = match compile_section::<FastWeight>(
            runs,
            boundary,
            &change,
            Attempt::FIRST,
            &[],
            self.memory,
        ) {
            Ok(forest) => Some(self.writer.append_extent(&encode_summary(&forest))?),
            Err(error)
                if [SqlState::DATA_EXCEPTION, SqlState::LIMIT_EXCEEDED].contains(&error.state) =>
            {
                None
            }
            Err(error) => return Err(error),
        };
        let boundary = self.writer.append_extent(&encode_message(&boundary))?;
        Ok(SectionLayout { summary, boundary, runs: self.writer.append_extent(runs)? })
    }
}

fn sort_entries(keys: &[i64], sections: &[u32]) -> Vec<(i64, u32)> {
    let mut entries: Vec<_> = keys.iter().copied().zip(sections.iter().copied()).collect();
    entries.sort_unstable_by_key(|entry| entry.0);
    entries
}
