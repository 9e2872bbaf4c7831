//! The sections of one snapshot in one attempt: those of the section file, with the writes since it
//! was built.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_holders::compute_text_code;
use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_types::{Error, Result};
use itertools::Itertools;

use super::changes::{Changes, SectionChange};
use super::compile::{SectionCompiler, SectionInput, decode_summary, encode_summary};
use super::layout::SectionFile;
use super::summaries::ChangedSummaries;
use crate::forest::Forest;
use crate::model::Model;
use crate::query::Attempt;
use crate::weight::Weight;
use crate::wire::Version;

pub struct SectionedFragment {
    file: Arc<SectionFile>,
    changes: Changes,
    attempt: Attempt,
    /// Empty unless the attempt is conditioned.
    evidence: Vec<(String, i32)>,
    /// Those that the file lacks.
    summaries: BTreeMap<u32, Bytes>,
    reservation: Reservation,
}

/// A compiled section, or the local stage.
pub struct Expansion<W> {
    pub forest: Arc<Forest<W>>,
    /// The sections whose concatenated summaries are the input of `forest`.
    pub children: Vec<u32>,
    pub summaries: Vec<Arc<Model<W>>>,
    _reservation: Reservation,
}

impl<W: Weight> Expansion<W> {
    pub fn new(
        forest: Forest<W>,
        children: &[u32],
        summaries: Vec<Arc<Model<W>>>,
        memory: &MemoryBudget,
    ) -> Result<Arc<Self>> {
        let reservation =
            memory.reserve(summaries.iter().map(|model| model.estimate_bytes()).sum())?;
        let (forest, children) = (Arc::new(forest), children.to_vec());
        Ok(Arc::new(Self { forest, children, summaries, _reservation: reservation }))
    }

    /// If `cluster` is a factor of a child's summary, returns that child and the factor's index.
    pub fn find_source(&self, cluster: u32) -> Option<(u32, usize)> {
        let mut factor = cluster as usize;
        for (&section, summary) in self.children.iter().zip(&self.summaries) {
            match factor.checked_sub(summary.factors.len()) {
                Some(later_factor) => factor = later_factor,
                None => return Some((section, factor)),
            }
        }
        None
    }
}

impl SectionedFragment {
    /// Compiles the summaries that neither `file` nor `earlier` has.
    pub(super) fn summarize_changes<W: Weight>(
        file: Arc<SectionFile>,
        changes: Changes,
        (attempt, evidence): (Attempt, &[(String, i32)]),
        earlier: Option<&Self>,
        memory: &MemoryBudget,
    ) -> Result<Self> {
        let (evidence, summaries, reservation) =
            (evidence.to_vec(), BTreeMap::new(), memory.create_reservation());
        let mut fragment =
            Self { file: file.clone(), changes, attempt, evidence, summaries, reservation };
        let (known, sections) = if attempt == Attempt::FIRST {
            let sections = fragment.changes.sections.keys().chain(&file.footer.invalid_sections);
            (&file.changed_summaries, sections.copied().sorted_unstable().dedup().collect_vec())
        } else {
            let summaries = earlier.into_iter().flat_map(|earlier| {
                (earlier.summaries.iter())
                    .map(|(&section, summary)| (earlier.identify_section(section), summary.clone()))
            });
            (
                &ChangedSummaries::new(summaries.collect()),
                (0..file.footer.sections.len() as u32).collect(),
            )
        };
        let mut unused_versions = known.list_versions();
        for section in sections {
            let version = fragment.identify_section(section);
            unused_versions.remove(&version);
            let summary = known.get_or_compute(version, || {
                fragment.compile_section::<W, _>(section, memory, |compiler, input| {
                    compiler.compute_summary(&input)
                })
            })?;
            if attempt != Attempt::FIRST {
                fragment.reservation.grow(summary.len())?;
            }
            fragment.summaries.insert(section, summary);
        }
        known.remove_versions(&unused_versions);
        Ok(fragment)
    }

    /// Returns the sections without a parent.
    pub fn get_roots(&self) -> &[u32] {
        &self.file.footer.roots
    }

    pub fn get_parent(&self, section: u32) -> Option<u32> {
        self.file.get_section(section).parent
    }

    fn read_summary(&self, section: u32) -> Result<Bytes> {
        match (self.summaries.get(&section), &self.file.get_section(section).summary) {
            (Some(summary), _) => Ok(summary.clone()),
            (None, Some(extent)) => extent.read_bytes(&self.file.content),
            (None, None) => Err(Error::corrupted(format!("section {section} has no summary"))),
        }
    }

    pub fn load_summaries<W: Weight>(&self, sections: &[u32]) -> Result<Vec<Arc<Model<W>>>> {
        let load_summary = |&section| decode_summary(&self.read_summary(section)?, self.attempt);
        sections.iter().map(load_summary).collect()
    }

    /// Identifies the summaries of the roots.
    pub fn compute_version(&self) -> Result<Version> {
        let summaries = self.get_roots().iter().map(|&section| self.read_summary(section));
        let versions = summaries.map_ok(|summary| Version::from_content(&summary));
        Ok(Version::from_content(&versions.collect::<Result<Vec<_>>>()?))
    }

    /// Identifies the rows, the boundary and the arithmetic of `section`.
    pub fn identify_section(&self, section: u32) -> Version {
        let change = self.changes.sections.get(&section);
        Version::from_content(&(self.file.version, section, change, self.attempt, &self.evidence))
    }

    /// Returns the lowest section that may eliminate the variable `name`. Its ancestors may too.
    pub fn find_section(&self, name: &str) -> Result<Option<u32>> {
        self.file.open_variable_locator().find_section(compute_text_code(name))
    }

    /// Returns the forest whose residual is the summary of `section`.
    pub fn expand_section<W: Weight>(
        &self,
        section: u32,
        memory: &MemoryBudget,
    ) -> Result<Arc<Expansion<W>>> {
        self.compile_section(section, memory, |compiler, input| {
            let forest = compiler.build_forest(&input)?;
            // Another release may have chosen another elimination order.
            if encode_summary(&forest.residual) != self.read_summary(section)? {
                return Err(Error::corrupted(format!(
                    "section {section} does not match its summary"
                )));
            }
            let summaries =
                if let SectionInput::Summaries(list) = input { list } else { Vec::new() };
            Expansion::new(forest, &self.file.get_section(section).children, summaries, memory)
        })
    }

    fn compile_section<W: Weight, T>(
        &self,
        section: u32,
        memory: &MemoryBudget,
        compile: impl FnOnce(SectionCompiler<'_>, SectionInput<W>) -> Result<T>,
    ) -> Result<T> {
        let (layout, no_change) = (self.file.get_section(section), SectionChange::default());
        let change = self.changes.sections.get(&section).unwrap_or(&no_change);
        let input = if layout.children.is_empty() {
            let stored_runs = layout.read_runs(&self.file.content)?;
            let runs = stored_runs.iter().map(|bytes| &bytes[..]);
            let runs = runs.chain(self.changes.iterate_added_runs(section)).collect_vec();
            SectionInput::load_rows(&runs, &change.deleted_row_ids, memory)?
        } else {
            SectionInput::Summaries(self.load_summaries(&layout.children)?)
        };
        let compiler = SectionCompiler {
            boundary: &layout.read_boundary(&self.file.content)?,
            opened_codes: &change.opened_codes,
            attempt: self.attempt,
            evidence: &self.evidence,
            memory,
        };
        compile(compiler, input)
    }
}
