//! The sections of a snapshot: those of the section file, with the writes since it was built.
//!
//! The rows that both have are validated as equal, so two sets of row ids determine those writes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use cutwise_holders::{KeyCode, compute_text_code};
use cutwise_runtime::{
    MemoryBudget, Reservation, check_cancellation, decode_message, encode_message,
    yield_if_preempted,
};
use cutwise_types::{Error, Result};
use serde::Serialize;

use super::build::SectionFile;
use super::summaries::ChangedSummaries;
use crate::forest::Forest;
use crate::load::Loader;
use crate::model::Model;
use crate::plan::{PlanOptions, StageKind};
use crate::query::Attempt;
use crate::runs::{ModelFragment, decode_runs};
use crate::weight::Weight;
use crate::wire::{ResidualUpdate, Version};

#[derive(Default, Serialize)]
pub struct SectionChange {
    /// In ascending order.
    deleted_row_ids: Vec<u64>,
    added_runs: Vec<u8>,
    /// The variables that join the boundary, because another section or node may have them.
    opened_codes: BTreeSet<KeyCode>,
}

pub struct SectionedFragment<W> {
    file: Arc<SectionFile>,
    changes: BTreeMap<u32, SectionChange>,
    attempt: Attempt,
    /// Empty unless the attempt is conditioned.
    evidence: Vec<(String, i32)>,
    pub summaries: Vec<Arc<Model<W>>>,
    summary_versions: Vec<Version>,
    reservation: Reservation,
}

impl<W: Weight> SectionedFragment<W> {
    pub(super) fn new(
        file: Arc<SectionFile>,
        attempt: Attempt,
        evidence: &[(String, i32)],
        memory: &MemoryBudget,
    ) -> Self {
        let (changes, summaries, summary_versions) = Default::default();
        let (evidence, reservation) = (evidence.to_vec(), memory.create_reservation());
        Self { file, changes, attempt, evidence, summaries, summary_versions, reservation }
    }

    pub(super) fn find_changes(
        &mut self,
        fragment: ModelFragment<'_>,
        shared_codes: &[KeyCode],
        memory: &MemoryBudget,
    ) -> Result<()> {
        let (SectionFile { content, footer, .. }, changes) = (&*self.file, &mut self.changes);
        let mut row_sections = footer.row_sections.open_reader(content);
        let row_ids = fragment.snapshot.list_live_row_ids();
        let deleted_row_ids = &footer.row_ids - &row_ids;
        self.reservation.grow(size_of::<u64>() * deleted_row_ids.len() as usize)?;
        for row_id in deleted_row_ids {
            let section = row_sections.find_range(row_id as i64)?;
            changes.entry(section).or_default().deleted_row_ids.push(row_id);
        }
        let snapshot = &fragment.snapshot.select_row_ids(&(row_ids - &footer.row_ids));
        let (mut variable_map, mut variable_sections) =
            (footer.variable_sections.open_reader(content), Vec::new());
        for &code in shared_codes {
            // `None` also stands for another node.
            variable_sections.extend([(code, None), (code, variable_map.find_exact(code)?)]);
        }
        for rows in self.file.assign_added_rows(ModelFragment { snapshot, ..fragment }, memory)? {
            for (section, run) in &rows.runs {
                self.reservation.grow(2 * run.len())?;
                changes.entry(*section).or_default().added_runs.extend(run);
            }
            variable_sections.extend(&rows.variable_sections);
        }
        variable_sections.sort();
        variable_sections.dedup();
        let variables = variable_sections.chunk_by(|left, right| left.0 == right.0);
        for &(code, section) in variables.filter(|sections| sections.len() > 1).flatten() {
            if let Some(section) = section {
                changes.entry(section).or_default().opened_codes.insert(code);
            }
        }
        Ok(())
    }

    /// Returns the summaries that the file lacks, by section. Takes them from `known` where possible,
    /// and leaves only them there.
    pub(super) fn summarize_changes(
        &self,
        known: &ChangedSummaries,
        memory: &MemoryBudget,
    ) -> Result<BTreeMap<u32, Bytes>> {
        let sections = (0..).zip(&self.file.footer.sections).filter(|(section, layout)| {
            self.attempt != Attempt::FIRST
                || layout.summary.is_none()
                || self.changes.contains_key(section)
        });
        known.replace_summaries(
            sections.map(|(section, _)| (section, self.identify_section(section))),
            |section| Ok(encode_summary(&self.compile_forest(section, memory)?)),
        )
    }

    pub(super) fn load_summaries(
        &mut self,
        known: &ChangedSummaries,
        memory: &MemoryBudget,
    ) -> Result<()> {
        let mut changed = self.summarize_changes(known, memory)?;
        for (section, layout) in (0..).zip(&self.file.footer.sections) {
            let summary = match (changed.remove(&section), &layout.summary) {
                (Some(summary), _) => summary,
                (None, Some(extent)) => extent.read_bytes(&self.file.content)?,
                (None, None) => unreachable!("a section without a summary counts as changed"),
            };
            let model = decode_message::<ResidualUpdate>(&summary)?
                .apply::<W>(None, self.attempt.precision)?;
            self.reservation.grow(model.estimate_bytes())?;
            self.summaries.push(model);
            self.summary_versions.push(Version::from_content(&summary));
        }
        Ok(())
    }

    /// Identifies the summaries.
    pub fn compute_version(&self) -> Version {
        Version::from_content(&self.summary_versions)
    }

    /// Identifies the rows, the boundary and the arithmetic of `section`.
    pub fn identify_section(&self, section: u32) -> Version {
        let change = self.changes.get(&section);
        Version::from_content(&(self.file.version, section, change, self.attempt, &self.evidence))
    }

    /// Returns the only section that may eliminate the variable `name`, if there is one.
    pub fn find_section(&self, name: &str) -> Result<Option<u32>> {
        let mut reader = self.file.footer.variable_sections.open_reader(&self.file.content);
        reader.find_exact(compute_text_code(name))
    }

    /// Returns the forest whose residual is the summary of `section`.
    pub fn expand_section(&self, section: u32, memory: &MemoryBudget) -> Result<Forest<W>> {
        let forest = self.compile_forest(section, memory)?;
        // Another release may have chosen another elimination order.
        if Version::from_content(&encode_summary(&forest))
            != self.summary_versions[section as usize]
        {
            return Err(Error::corrupted(format!("section {section} does not match its summary")));
        }
        Ok(forest)
    }

    fn compile_forest(&self, section: u32, memory: &MemoryBudget) -> Result<Forest<W>> {
        let (layout, content) = (&self.file.footer.sections[section as usize], &self.file.content);
        let boundary: Vec<KeyCode> = decode_message(&layout.boundary.read_bytes(content)?)?;
        let (runs, no_change) = (layout.runs.read_bytes(content)?, SectionChange::default());
        let change = self.changes.get(&section).unwrap_or(&no_change);
        compile_section(&runs, &boundary, change, self.attempt, &self.evidence, memory)
    }
}

pub fn compile_section<W: Weight>(
    runs: &[u8],
    boundary: &[KeyCode],
    change: &SectionChange,
    attempt: Attempt,
    evidence: &[(String, i32)],
    memory: &MemoryBudget,
) -> Result<Forest<W>> {
    yield_if_preempted();
    check_cancellation()?;
    let mut loader = Loader::new(memory);
    decode_runs(runs, |run| loader.add_run(run, &change.deleted_row_ids))?;
    decode_runs(&change.added_runs, |run| loader.add_run(run, &[]))?;
    let model = loader.build_model(attempt.precision, evidence)?;
    let is_eliminable = (model.variables).test_codes(|code| {
        boundary.binary_search(&code).is_err() && !change.opened_codes.contains(&code)
    });
    let options = PlanOptions {
        is_eliminable,
        kind: StageKind::Section,
        is_conservative: attempt.is_conservative,
    };
    Forest::compile(model, &options, memory)
}

pub fn encode_summary<W: Weight>(forest: &Forest<W>) -> Bytes {
    encode_message(&ResidualUpdate::encode_complete(&forest.residual))
}
