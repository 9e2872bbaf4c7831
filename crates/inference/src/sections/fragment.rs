//! The sections of one snapshot in one attempt: those of the section file, with the writes since it
//! was built.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_holders::compute_text_code;
use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_types::{Error, Result};
use itertools::Itertools;

use super::changes::Changes;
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
    summaries: Arc<ChangedSummaries>,
    /// Those of the summaries of the roots.
    root_versions: Vec<Version>,
    memory: MemoryBudget,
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
        let summaries = match earlier {
            _ if attempt == Attempt::FIRST => file.changed_summaries.clone(),
            Some(earlier) if earlier.file.version == file.version => earlier.summaries.clone(),
            _ => Arc::default(),
        };
        let mut fragment = Self {
            file,
            changes,
            attempt,
            evidence: evidence.to_vec(),
            summaries,
            root_versions: Vec::new(),
            memory: memory.clone(),
            reservation: memory.create_reservation(),
        };
        let identify_summary =
            |&section: &u32| Ok(Version::from_content(&fragment.fetch_summary::<W>(section)?));
        fragment.root_versions =
            fragment.get_roots().iter().map(identify_summary).collect::<Result<_>>()?;
        if attempt != Attempt::FIRST {
            fragment.reservation.grow(fragment.summaries.count_bytes())?;
        }
        Ok(fragment)
    }

    /// Returns the sections without a parent.
    pub fn get_roots(&self) -> &[u32] {
        &self.file.footer.roots
    }

    pub fn get_parent(&self, section: u32) -> Option<u32> {
        self.file.get_section(section).parent
    }

    /// Descends only into the children whose changes no earlier call has summarized.
    fn fetch_summary<W: Weight>(&self, section: u32) -> Result<Bytes> {
        match &self.file.get_section(section).summary {
            Some(extent)
                if self.attempt == Attempt::FIRST && self.changes.get_digest(section) == 0 =>
            {
                extent.read_bytes(&self.file.content)
            }
            _ => self.summaries.get_or_compute(section, self.identify_section(section), || {
                self.compile_section::<W, _>(section, |compiler, input| {
                    compiler.compute_summary(&input)
                })
            }),
        }
    }

    pub fn load_summaries<W: Weight>(&self, sections: &[u32]) -> Result<Vec<Arc<Model<W>>>> {
        let load_summary =
            |&section| decode_summary(&self.fetch_summary::<W>(section)?, self.attempt);
        sections.iter().map(load_summary).collect()
    }

    pub fn get_root_versions(&self) -> &[Version] {
        &self.root_versions
    }

    /// Identifies the rows, the boundary and the arithmetic of `section`.
    pub fn identify_section(&self, section: u32) -> Version {
        let digest = self.changes.get_digest(section);
        Version::from_content(&(self.file.version, section, digest, self.attempt, &self.evidence))
    }

    /// Returns the lowest section that may eliminate the variable `name`. Its ancestors may too.
    pub fn find_section(&self, name: &str) -> Result<Option<u32>> {
        self.file.open_variable_locator().find_section(compute_text_code(name))
    }

    /// Returns the forest whose residual is the summary of `section`.
    pub fn expand_section<W: Weight>(&self, section: u32) -> Result<Arc<Expansion<W>>> {
        self.compile_section(section, |compiler, input| {
            let forest = compiler.build_forest(&input)?;
            // Another release may have chosen another elimination order.
            if encode_summary(&forest.residual) != self.fetch_summary::<W>(section)? {
                return Err(Error::corrupted(format!(
                    "section {section} does not match its summary"
                )));
            }
            let summaries =
                if let SectionInput::Summaries(list) = input { list } else { Vec::new() };
            Expansion::new(
                forest,
                &self.file.get_section(section).children,
                summaries,
                &self.memory,
            )
        })
    }

    fn compile_section<W: Weight, T>(
        &self,
        section: u32,
        compile: impl FnOnce(SectionCompiler<'_>, SectionInput<W>) -> Result<T>,
    ) -> Result<T> {
        let (layout, memory) = (self.file.get_section(section), &self.memory);
        let input = if layout.children.is_empty() {
            let stored_runs = layout.read_runs(&self.file.content)?;
            let runs = stored_runs.iter().map(|bytes| &bytes[..]);
            let runs = runs.chain(self.changes.iterate_added_runs(section)).collect_vec();
            SectionInput::load_rows(&runs, &self.changes.list_deleted_row_ids(section), memory)?
        } else {
            SectionInput::Summaries(self.load_summaries(&layout.children)?)
        };
        let compiler = SectionCompiler {
            boundary: &layout.read_boundary(&self.file.content)?,
            opened_codes: self.changes.get_opened_codes(section),
            attempt: self.attempt,
            evidence: &self.evidence,
            memory,
        };
        compile(compiler, input)
    }
}
