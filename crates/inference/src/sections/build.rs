//! Builds the section file of one snapshot of a fragment.
//!
//! One scan builds the factor graph, which is partitioned. A second scan distributes the rows to their
//! sections, and each is compiled for its summary. The same partitioning then groups the sections,
//! level by level, until few are left.

use std::collections::BTreeSet;
use std::ops::Range;

use cutwise_disk::Disk;
use cutwise_holders::KeyCode;
use cutwise_runtime::{
    MemoryBudget, check_cancellation, encode_message, fill_huge_pages, reserve_huge_pages,
    yield_if_preempted,
};
use cutwise_types::{Result, SqlState};
use itertools::Itertools;

use super::compile::{SectionCompiler, SectionInput, decode_summary};
use super::file::{Extent, FileWriter};
use super::graph::{FactorGraph, GraphBuilder};
use super::key_map::{KeyMap, KeyMapWriter};
use super::layout::{Footer, SectionFile, SectionLayout};
use super::partition::{Partition, partition_factors};
use super::validation::{RangeDigests, identify_part};
use crate::index_lists::{IndexLists, Interner, prefetch_item, prefetch_items};
use crate::query::{Attempt, FirstWeight};
use crate::runs::ModelFragment;

/// Rows are written by section when they take the memory limit divided by the first number, or the
/// second number of bytes.
const MEMORY_DIVISOR: usize = 12;
const MAX_BUFFERED_BYTES: usize = 192 << 20;
/// A section with this many small summaries compiles about as fast as one with rows.
const MAX_CHILD_COUNT: u32 = 32;
const ROWS_PER_CHILD: u32 = 32;
/// A larger summary counts as several children.
const SMALL_SUMMARY_BYTES: usize = 4096;

impl SectionFile {
    pub fn build(
        fragment: ModelFragment<'_>,
        section_row_count: u32,
        disk: &dyn Disk,
        name: &str,
        memory: &MemoryBudget,
    ) -> Result<Self> {
        let (mut builder, mut reservation) = (GraphBuilder::default(), memory.create_reservation());
        fragment.visit_scopes(|scopes| {
            builder.add_scopes(scopes)?;
            reservation.resize(builder.estimate_bytes())
        })?;
        let (graph, factor_ids) = builder.finish_graph();
        reservation.resize(graph.estimate_bytes() + factor_ids.estimate_bytes())?;
        let partition = partition_factors(&graph, section_row_count, memory)?;
        let _partition_reservation = memory.reserve(size_of_val(&partition.factor_sections[..]))?;

        let (sections, variable_sections, boundaries) = Default::default();
        let writer = FileWriter::create(disk, name)?;
        let mut assembler = Assembler { writer, sections, variable_sections, boundaries, memory };
        let factor_sections = assembler.write_factor_map(&factor_ids.keys, &partition)?;
        let row_counts = assembler.add_level(graph, &partition)?;
        reservation.resize(factor_ids.estimate_bytes())?;
        let mut range_digests = RangeDigests::default();
        let row_sections = assembler.write_rows(
            fragment,
            &factor_ids,
            &partition,
            row_counts,
            &mut range_digests,
        )?;
        drop((factor_ids, reservation));

        let child_count = (section_row_count / ROWS_PER_CHILD).clamp(2, MAX_CHILD_COUNT);
        let mut level = 0..assembler.sections.len();
        while level.len() > child_count as usize
            && assembler.group_sections(level.clone(), child_count)?
        {
            level = level.end..assembler.sections.len();
        }
        let Assembler { mut writer, sections, variable_sections, .. } = assembler;
        writer.append_footer(&Footer {
            column_indexes: fragment.column_indexes,
            row_ids: fragment.snapshot.list_live_row_ids(),
            range_digests,
            source_parts: fragment.snapshot.parts.iter().map(identify_part).collect(),
            roots: level.map(|section| section as u32).collect(),
            sections,
            variable_sections,
            factor_sections,
            row_sections,
        })?;
        Self::open(writer.open_content()?)
    }
}

/// Encoded runs in the order of their row ids.
#[derive(Default)]
struct RunBuffer {
    bytes: Vec<u8>,
    /// For each slice of consecutive runs of one section, its start in `bytes` and that section.
    starts: Vec<u32>,
    sections: IndexLists,
}

struct Assembler<'a> {
    writer: FileWriter<'a>,
    sections: Vec<SectionLayout>,
    variable_sections: Vec<KeyMap>,
    boundaries: Vec<Vec<KeyCode>>,
    memory: &'a MemoryBudget,
}

impl Assembler<'_> {
    fn write_factor_map(&mut self, factor_ids: &[i64], partition: &Partition) -> Result<KeyMap> {
        let entries = factor_ids.iter().copied().zip(partition.factor_sections.iter().copied());
        KeyMap::write_unordered(&mut self.writer, entries, false, self.memory)
    }

    /// Appends the sections of `partition` without their content, and returns their row counts.
    fn add_level(&mut self, graph: FactorGraph, partition: &Partition) -> Result<Vec<u64>> {
        const PREFETCH_DISTANCE: u32 = 32;
        const NO_SECTION: u32 = u32::MAX;
        const SEVERAL_SECTIONS: u32 = u32::MAX - 1;
        let (codes, first_section) = (&graph.variable_codes, self.sections.len() as u32);
        let _reservation = self.memory.reserve(size_of::<u32>() * codes.len())?;
        let mut sections = fill_huge_pages(NO_SECTION, graph.variable_count);
        let mut boundaries = vec![Vec::new(); partition.section_count];
        let mut row_counts = vec![0; partition.section_count];
        for (factor, &section) in (0..).zip(&partition.factor_sections) {
            if factor + PREFETCH_DISTANCE < graph.row_counts.len() as u32 {
                prefetch_items(&sections, graph.scopes.get_list(factor + PREFETCH_DISTANCE));
            }
            row_counts[section as usize] += u64::from(graph.row_counts[factor as usize]);
            for &variable in graph.scopes.get_list(factor) {
                let first = &mut sections[variable as usize];
                if [NO_SECTION, section].contains(first) {
                    *first = section;
                    continue;
                }
                let code = codes[variable as usize];
                let holders = [section, std::mem::replace(first, SEVERAL_SECTIONS)];
                for holder in holders.into_iter().filter(|&holder| holder != SEVERAL_SECTIONS) {
                    let boundary = &mut boundaries[holder as usize];
                    if let Err(index) = boundary.binary_search(&code) {
                        boundary.insert(index, code);
                    }
                }
            }
        }
        yield_if_preempted();
        check_cancellation()?;
        let entries = codes.iter().zip(sections).filter(|entry| entry.1 != SEVERAL_SECTIONS);
        let entries = entries.map(|(&code, section)| (code, first_section + section));
        let map = KeyMap::write_unordered(&mut self.writer, entries, true, self.memory)?;
        self.variable_sections.push(map);
        for boundary in &boundaries {
            let boundary = self.writer.append_extent(&encode_message(boundary))?;
            let (runs, children, parent, summary) = Default::default();
            self.sections.push(SectionLayout { runs, children, parent, boundary, summary });
        }
        self.boundaries.extend(boundaries);
        Ok(row_counts)
    }

    /// Writes the rows and the summaries of the lowest level, and returns the map of row ids.
    fn write_rows(
        &mut self,
        fragment: ModelFragment<'_>,
        factor_ids: &Interner,
        partition: &Partition,
        mut missing_row_counts: Vec<u64>,
        range_digests: &mut RangeDigests,
    ) -> Result<KeyMap> {
        let max_buffered_bytes =
            MAX_BUFFERED_BYTES.min(self.memory.get_limit_bytes() / MEMORY_DIVISOR);
        let (mut buffer, mut reservation) =
            (RunBuffer::default(), self.memory.create_reservation());
        let (mut row_map, mut factor, mut last_section) = (KeyMapWriter::default(), 0, None);
        fragment.visit_runs(|run| {
            factor = factor_ids.find_key(run.factor_id, factor);
            let section = partition.factor_sections[factor as usize];
            row_map.add_range(&mut self.writer, run.first_row_id as i64, section)?;
            range_digests.add_run(run);
            missing_row_counts[section as usize] -= run.weights.len() as u64;
            if last_section.replace(section) != Some(section) {
                buffer.starts.push(buffer.bytes.len() as u32);
                buffer.sections.add_list([section]);
            }
            run.encode_into(&mut buffer.bytes);
            if buffer.bytes.len() > max_buffered_bytes {
                self.write_runs(&mut buffer, &missing_row_counts)?;
                last_section = None;
            } else if 2 * buffer.bytes.len() > reservation.get_byte_count() {
                let byte_count = (4 * buffer.bytes.len()).min(max_buffered_bytes);
                reservation.resize(2 * byte_count)?;
                let additional_bytes = byte_count + byte_count / 8 - buffer.bytes.len();
                reserve_huge_pages(&mut buffer.bytes, additional_bytes);
            }
            Ok(())
        })?;
        self.write_runs(&mut buffer, &missing_row_counts)?;
        drop((buffer, reservation));
        let content = self.writer.open_content()?;
        for section in 0..self.sections.len() {
            if self.sections[section].summary.is_none() {
                let runs = self.sections[section].read_runs(&content)?;
                self.write_summary(section, SectionInput::load_rows(&runs, &[], self.memory))?;
            }
        }
        row_map.finish_map(&mut self.writer)
    }

    /// Empties `buffer`. Summarizes each section that has all its rows there, while they are in the cache.
    fn write_runs(&mut self, buffer: &mut RunBuffer, missing_row_counts: &[u64]) -> Result<()> {
        const PREFETCH_DISTANCE: usize = 16;
        let RunBuffer { bytes, starts, sections } = buffer;
        let (slices, mut runs) =
            (std::mem::take(sections).transpose(self.sections.len()), Vec::new());
        starts.push(bytes.len() as u32);
        for (section, &missing_row_count) in missing_row_counts.iter().enumerate() {
            let slices = slices.get_list(section as u32).iter().map(|&slice| slice as usize);
            let ranges = slices
                .map(|slice| starts[slice] as usize..starts[slice + 1] as usize)
                .collect_vec();
            runs.clear();
            for (index, range) in ranges.iter().enumerate() {
                if let Some(later_range) = ranges.get(index + PREFETCH_DISTANCE) {
                    prefetch_item(bytes, later_range.start);
                    prefetch_item(bytes, later_range.end - 1);
                }
                runs.extend_from_slice(&bytes[range.clone()]);
            }
            if !runs.is_empty() {
                self.sections[section].runs.push(self.writer.append_extent(&runs)?);
                if missing_row_count == 0 && self.sections[section].runs.len() == 1 {
                    self.write_summary(
                        section,
                        SectionInput::load_rows(&[&runs], &[], self.memory),
                    )?;
                }
            }
        }
        bytes.clear();
        starts.clear();
        Ok(())
    }

    /// Adds a level above `level`, and returns true, unless it would have nearly as many sections.
    fn group_sections(&mut self, level: Range<usize>, child_count: u32) -> Result<bool> {
        let describe_section = |section: usize| {
            let length = self.sections[section].summary.as_ref().map_or(0, Extent::get_length);
            (&self.boundaries[section][..], 1 + (length / SMALL_SUMMARY_BYTES) as u32)
        };
        let graph = FactorGraph::from_boundaries(level.clone().map(describe_section));
        let partition = partition_factors(&graph, child_count, self.memory)?;
        if 3 * partition.section_count > 2 * level.len() {
            return Ok(false);
        }
        self.add_level(graph, &partition)?;
        for (child, &group) in level.clone().zip(&partition.factor_sections) {
            self.sections[child].parent = Some(level.end as u32 + group);
            self.sections[level.end + group as usize].children.push(child as u32);
        }
        let content = self.writer.open_content()?;
        for section in level.end..self.sections.len() {
            let children = self.sections[section].children.iter();
            let extents = children.map(|&child| self.sections[child as usize].summary.as_ref());
            let Some(extents) = extents.collect::<Option<Vec<_>>>() else { continue };
            let load_summary =
                |extent: &Extent| decode_summary(&extent.read_bytes(&content)?, Attempt::FIRST);
            let summaries = extents.into_iter().map(load_summary).try_collect();
            self.write_summary(section, summaries.map(SectionInput::Summaries))?;
        }
        Ok(true)
    }

    /// Leaves an invalid section without a summary.
    fn write_summary(
        &mut self,
        section: usize,
        input: Result<SectionInput<FirstWeight>>,
    ) -> Result<()> {
        let compiler = SectionCompiler {
            boundary: &self.boundaries[section],
            opened_codes: &BTreeSet::new(),
            attempt: Attempt::FIRST,
            evidence: &[],
            memory: self.memory,
        };
        match input.and_then(|input| compiler.compute_summary(&input)) {
            Ok(summary) => {
                self.sections[section].summary = Some(self.writer.append_extent(&summary)?)
            }
            Err(error)
                if [SqlState::DATA_EXCEPTION, SqlState::LIMIT_EXCEEDED].contains(&error.state) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
