//! The local stage: a forest over the factors of a small fragment, or over the summaries of a large
//! one's sections.

use std::collections::BTreeSet;
use std::sync::Arc;

use cutwise_holders::KeyCode;
use cutwise_types::{Result, SqlState};
use itertools::Itertools;

use crate::forest::Forest;
use crate::load::Loader;
use crate::merge::{Merged, StageInput};
use crate::model::{IndexedTables, Model};
use crate::plan::{PlanOptions, StageKind};
use crate::propagate::{Propagation, ResultRows};
use crate::runs::ModelFragment;
use crate::sections::SectionedFragment;
use crate::stage::{RankContext, Role};
use crate::weight::Weight;
use crate::wire::Version;

/// Expanded sections share this many cache slots, so that they displace no other stage.
const SECTION_SLOT_COUNT: u32 = 64;

struct LocalStage<W> {
    /// Identifies the residual. Equal rows have different residuals if their sections differ.
    version: Version,
    forest: Arc<Forest<W>>,
    sections: Option<SectionedFragment<W>>,
}

/// The local stage after one query's upward pass.
pub struct LocalPass<W> {
    stage: Arc<LocalStage<W>>,
    pub merged: Merged<W>,
    /// The sections that eliminate a query variable.
    target_sections: Vec<u32>,
    /// The indexes, in [`RankContext::iterate_names`], of the names that a section eliminates.
    pub section_name_indexes: Vec<usize>,
}

impl<W: Weight> LocalPass<W> {
    pub fn run_upward(context: &RankContext) -> Result<Self> {
        let fragment = context.get_fragment();
        match Self::try_upward(context, fragment) {
            Err(error)
                if error.state == SqlState::DATA_CORRUPTED
                    && context.input.query.stored_model.is_some() =>
            {
                context.input.cache.sections.remove_files(fragment.home, fragment.table)?;
                context.input.cache.clear_slot(context.get_slot(Role::LocalStage));
                Self::try_upward(context, fragment)
            }
            outcome => outcome,
        }
    }

    fn try_upward(context: &RankContext, fragment: ModelFragment<'_>) -> Result<Self> {
        let shared_codes = context.list_shared_codes();
        let version = Version::from_content(&(
            fragment.snapshot.compute_version().0,
            fragment.column_indexes,
            &shared_codes,
            context.get_compiled_evidence(),
        ));
        let stage = context.input.cache.get_or_build(
            context.get_slot(Role::LocalStage),
            version,
            || compile_stage::<W>(context, fragment, &shared_codes, version).map(Arc::new),
        )?;
        let (mut inputs, mut target_sections, mut section_name_indexes) =
            (Vec::new(), Vec::new(), Vec::new());
        if let Some(sections) = &stage.sections {
            inputs.extend(sections.summaries.iter().cloned().map(StageInput::from_unchanged));
            let mut names = Vec::new();
            for (index, name) in context.iterate_names().enumerate() {
                names.extend(sections.find_section(name)?.map(|section| (section, (index, name))));
            }
            let names_by_section = names.into_iter().into_group_map();
            let touched_sections: BTreeSet<u32> = match context.input.query.variables {
                Some(_) => names_by_section.keys().copied().collect(),
                None => (0..inputs.len() as u32).collect(),
            };
            for section in touched_sections {
                let propagation = propagate_section(context, sections, section)?;
                inputs[section as usize] = propagation.export_residual()?;
                target_sections.extend(propagation.has_targets().then_some(section));
                for (index, name) in names_by_section.get(&section).into_iter().flatten() {
                    section_name_indexes
                        .extend(propagation.forest.find_eliminated(name).map(|_| index));
                }
            }
        }
        let merged = Merged::run_upward(stage.forest.clone(), inputs, context)?;
        Ok(Self { stage, merged, target_sections, section_name_indexes })
    }

    pub fn get_version(&self) -> Version {
        self.stage.version
    }

    pub fn has_targets(&self) -> bool {
        !self.target_sections.is_empty() || self.merged.propagation.has_targets()
    }

    pub fn run_downward(
        &self,
        context: &RankContext,
        outside_messages: &IndexedTables<W>,
        rows: &mut ResultRows,
    ) -> Result<()> {
        let messages = self.merged.run_downward(outside_messages, rows)?;
        let Some(sections) = &self.stage.sections else { return Ok(()) };
        // The upward pass keeps no section, so a query of any number of variables fits in memory.
        for &section in &self.target_sections {
            propagate_section(context, sections, section)?
                .run_downward(&messages[section as usize], rows)?;
        }
        Ok(())
    }
}

fn propagate_section<W: Weight>(
    context: &RankContext,
    sections: &SectionedFragment<W>,
    section: u32,
) -> Result<Propagation<W>> {
    let cache = &context.input.cache;
    let slot = context.get_slot(Role::Section { slot_index: section % SECTION_SLOT_COUNT });
    let forest = cache.get_or_build(slot, sections.identify_section(section), || {
        sections.expand_section(section, &cache.memory).map(Arc::new)
    })?;
    Propagation::run_upward(forest, Vec::new(), Vec::new(), context)
}

/// `input_version` identifies the rows of `fragment`, `shared_codes` and the compiled evidence.
fn compile_stage<W: Weight>(
    context: &RankContext,
    fragment: ModelFragment<'_>,
    shared_codes: &[KeyCode],
    input_version: Version,
) -> Result<LocalStage<W>> {
    let (cache, attempt, evidence) =
        (&context.input.cache, context.attempt, context.get_compiled_evidence());
    let compile_model = |model: Model<W>, sections: Option<SectionedFragment<W>>| {
        let options = PlanOptions {
            is_eliminable: model
                .variables
                .test_codes(|code| shared_codes.binary_search(&code).is_err()),
            kind: StageKind::Intermediate,
            is_conservative: attempt.is_conservative,
        };
        let forest = Arc::new(Forest::compile(model, &options, &cache.memory)?);
        let section_version = sections.as_ref().map(SectionedFragment::compute_version);
        Ok(LocalStage {
            version: Version::from_content(&(input_version, section_version)),
            forest,
            sections,
        })
    };
    let compile_all_rows = || {
        let mut loader = Loader::new(&cache.memory);
        fragment.visit_runs(|run| loader.add_run(run, &[]))?;
        compile_model(loader.build_model(attempt.precision, evidence)?, None)
    };
    if context.input.query.stored_model.is_none()
        || !cache.sections.needs_sections(fragment.snapshot.count_live_rows())
    {
        return compile_all_rows();
    }
    match cache.sections.load_fragment(fragment, shared_codes, attempt, evidence) {
        Ok(sections) => compile_model(
            Model::concatenate(sections.summaries.iter(), Clone::clone, &cache.memory)?,
            Some(sections),
        ),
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
