//! The local stage: a forest over the factors of a small fragment, or over the summaries of a large
//! one's root sections.

use std::collections::BTreeMap;
use std::iter::successors;
use std::sync::Arc;

use cutwise_holders::KeyCode;
use cutwise_types::{Result, SqlState};
use itertools::Itertools;

use crate::forest::Forest;
use crate::load::Loader;
use crate::merge::{Merged, StageInput};
use crate::model::{IndexedTables, Model, test_codes};
use crate::plan::{PlanOptions, StageKind};
use crate::propagate::ResultRows;
use crate::pruning::select_relevant_factors;
use crate::sections::{Expansion, SectionedFragment};
use crate::stage::{RankContext, Role};
use crate::weight::Weight;
use crate::wire::Version;

/// Expanded sections share this many cache slots, so that they displace no other stage.
const SECTION_SLOT_COUNT: u32 = 127;

pub struct LocalStage<W> {
    /// Identifies the residual. Equal rows have different residuals if their sections differ.
    version: Version,
    pub root: Arc<Expansion<W>>,
    sections: Option<SectionedFragment>,
}

/// The local stage after one query's upward pass.
pub struct LocalPass<W> {
    stage: Arc<LocalStage<W>>,
    root: SectionPass<W>,
    /// The indexes, in [`RankContext::iterate_names`], of the names that a section eliminates.
    pub section_name_indexes: Vec<usize>,
}

/// The upward pass of a section, or of the forest over the root sections.
struct SectionPass<W> {
    merged: Merged<W>,
    /// The children that have a query variable, each with its position and its section. One with rows
    /// has no pass, and is compiled again, so that a query of any number of variables fits in memory.
    targets: Vec<(usize, u32, Option<Self>)>,
}

/// By section, the names that it may eliminate, with their indexes.
pub type SectionNames<'a> = BTreeMap<u32, Vec<(usize, &'a String)>>;

impl<W: Weight> LocalPass<W> {
    pub fn run_upward(context: &RankContext) -> Result<Self> {
        let fragment = context.get_fragment();
        match Self::try_upward(context) {
            Err(error)
                if error.state == SqlState::DATA_CORRUPTED
                    && context.input.query.stored_model.is_some() =>
            {
                context.input.cache.sections.remove_files(fragment.home, fragment.table)?;
                context.input.cache.clear_slot(context.get_slot(Role::LocalStage));
                Self::try_upward(context)
            }
            outcome => outcome,
        }
    }

    fn try_upward(context: &RankContext) -> Result<Self> {
        let stage = LocalStage::open(context)?;
        let (names, mut section_name_indexes) = (stage.locate_names(context)?, Vec::new());
        let root = stage.run_upward(context, &stage.root, &names, &mut section_name_indexes)?;
        Ok(Self { stage, root, section_name_indexes })
    }

    pub fn get_version(&self) -> Version {
        self.stage.version
    }

    pub fn get_merged(&self) -> &Merged<W> {
        &self.root.merged
    }

    pub fn has_targets(&self) -> bool {
        self.root.has_targets()
    }

    pub fn run_downward(
        &self,
        context: &RankContext,
        outside_messages: &IndexedTables<W>,
        rows: &mut ResultRows,
    ) -> Result<()> {
        self.stage.run_downward(context, &self.root, outside_messages, rows)
    }
}

impl<W: Weight> SectionPass<W> {
    fn has_targets(&self) -> bool {
        !self.targets.is_empty() || self.merged.propagation.has_targets()
    }
}

impl<W: Weight> LocalStage<W> {
    pub fn open(context: &RankContext) -> Result<Arc<Self>> {
        let (fragment, shared_codes) = (context.get_fragment(), context.list_shared_codes());
        let (query, pruning_context) = (&context.input.query, context.create_pruning_context());
        let version = Version::from_content(&(
            fragment.snapshot.compute_version().0,
            fragment.column_indexes,
            &shared_codes,
            context.get_compiled_evidence(),
            pruning_context.as_ref().map(|_| (&query.variables, &query.evidence)),
        ));
        let (cache, slot) = (&context.input.cache, context.get_slot(Role::LocalStage));
        let earlier = cache.get_latest::<Self>(slot).map(|(_, stage)| stage);
        let earlier = earlier.filter(|stage| stage.sections.is_some());
        cache.get_or_build(slot, version, || {
            if let Some(first_context) = &pruning_context
                && let Some(model) =
                    select_relevant_factors(first_context, context.attempt.precision)?
            {
                return Self::from_model(context, model, version).map(Arc::new);
            }
            let earlier_sections = earlier.as_ref().and_then(|stage| stage.sections.as_ref());
            Self::compile(context, &shared_codes, version, earlier_sections).map(Arc::new)
        })
    }

    /// `input_version` identifies the rows of the fragment, `shared_codes` and the compiled evidence.
    fn compile(
        context: &RankContext,
        shared_codes: &[KeyCode],
        input_version: Version,
        earlier_sections: Option<&SectionedFragment>,
    ) -> Result<Self> {
        let (cache, fragment) = (&context.input.cache, context.get_fragment());
        let (attempt, evidence) = (context.attempt, context.get_compiled_evidence());
        let compile_all_rows = || {
            let mut loader = Loader::new(&cache.memory);
            fragment.visit_runs(|run| loader.add_run(run, &[]))?;
            let model =
                loader.finish_list()?.build_model(attempt.precision, evidence, &cache.memory)?;
            Self::from_model(context, model, input_version)
        };
        if context.input.query.stored_model.is_none()
            || !cache.sections.needs_sections(fragment.snapshot.count_live_rows())
        {
            return compile_all_rows();
        }
        let conditions = (attempt, evidence);
        match cache.sections.load_fragment::<W>(
            fragment,
            shared_codes,
            conditions,
            earlier_sections,
        ) {
            Ok(sections) => {
                let summaries = sections.load_summaries(sections.get_roots())?;
                let model = Model::concatenate(summaries.iter(), Clone::clone, &cache.memory)?;
                let forest = compile_forest(context, model)?;
                Ok(Self {
                    version: Version::from_content(&(shared_codes, sections.get_root_versions())),
                    root: Expansion::new(forest, sections.get_roots(), summaries, &cache.memory)?,
                    sections: Some(sections),
                })
            }
            Err(disk_error)
                if [SqlState::DISK_FULL, SqlState::IO_ERROR].contains(&disk_error.state) =>
            {
                compile_all_rows().map_err(|error| {
                    if error.state == SqlState::OUT_OF_MEMORY { disk_error } else { error }
                })
            }
            Err(error) => Err(error),
        }
    }

    /// `version` identifies `model` and the shared variables.
    fn from_model(context: &RankContext, model: Model<W>, version: Version) -> Result<Self> {
        let forest = compile_forest(context, model)?;
        let root = Expansion::new(forest, &[], Vec::new(), &context.input.cache.memory)?;
        Ok(Self { version, root, sections: None })
    }

    pub fn locate_names<'a>(&self, context: &'a RankContext) -> Result<SectionNames<'a>> {
        let (Some(sections), mut names) = (&self.sections, SectionNames::new()) else {
            return Ok(SectionNames::new());
        };
        for (index, name) in context.iterate_names().enumerate() {
            let lowest_section = sections.find_section(name)?;
            for section in successors(lowest_section, |&section| sections.get_parent(section)) {
                names.entry(section).or_default().push((index, name));
            }
        }
        Ok(names)
    }

    pub fn expand_section(&self, context: &RankContext, section: u32) -> Result<Arc<Expansion<W>>> {
        let sections = self.sections.as_ref().expect("a stage with children has sections");
        let slot = context.get_slot(Role::Section { slot_index: section % SECTION_SLOT_COUNT });
        context.input.cache.get_or_build(slot, sections.identify_section(section), || {
            sections.expand_section(section)
        })
    }

    /// Appends the indexes of the `names` that the descendants of `expansion` eliminate to `name_indexes`.
    fn run_upward(
        &self,
        context: &RankContext,
        expansion: &Expansion<W>,
        names: &SectionNames<'_>,
        name_indexes: &mut Vec<usize>,
    ) -> Result<SectionPass<W>> {
        let summaries = expansion.summaries.iter().cloned();
        let (mut inputs, mut targets) =
            (summaries.map(StageInput::from_unchanged).collect_vec(), Vec::new());
        for (position, &section) in expansion.children.iter().enumerate() {
            if context.input.query.variables.is_some() && !names.contains_key(&section) {
                continue;
            }
            let child = self.expand_section(context, section)?;
            let pass = self.run_upward(context, &child, names, name_indexes)?;
            inputs[position] = pass.merged.propagation.export_residual()?;
            for (index, name) in names.get(&section).into_iter().flatten() {
                name_indexes.extend(child.forest.find_eliminated(name).map(|_| index));
            }
            if pass.has_targets() {
                targets.push((position, section, (!child.children.is_empty()).then_some(pass)));
            }
        }
        let merged = Merged::run_upward(expansion.forest.clone(), inputs, context)?;
        Ok(SectionPass { merged, targets })
    }

    fn run_downward(
        &self,
        context: &RankContext,
        pass: &SectionPass<W>,
        outside_messages: &IndexedTables<W>,
        rows: &mut ResultRows,
    ) -> Result<()> {
        let messages = pass.merged.run_downward(outside_messages, rows)?;
        for (position, section, child_pass) in &pass.targets {
            let child_pass = match child_pass {
                Some(child_pass) => child_pass,
                None => {
                    let child = self.expand_section(context, *section)?;
                    &self.run_upward(context, &child, &SectionNames::new(), &mut Vec::new())?
                }
            };
            self.run_downward(context, child_pass, &messages[*position], rows)?;
        }
        Ok(())
    }
}

fn compile_forest<W: Weight>(context: &RankContext, model: Model<W>) -> Result<Forest<W>> {
    let options = PlanOptions {
        is_eliminable: test_codes(&model.variables.list, |code| !context.is_shared(code)),
        kind: StageKind::Intermediate,
        is_conservative: context.attempt.is_conservative,
        queried_variables: context
            .iterate_names()
            .filter_map(|name| model.variables.find_index(name))
            .collect(),
    };
    Forest::compile(model, &options, &context.input.cache.memory)
}
