//! Finds the rows of a section file by `factor_id` or by variable.

use std::collections::BTreeSet;

use cutwise_algebra::FactorFilter;
use cutwise_holders::compute_text_code;
use cutwise_runtime::check_cancellation;
use cutwise_types::Result;
use roaring::RoaringTreemap;

use super::layout::SectionFile;
use crate::runs::decode_runs;

/// Whether `filter` is false for every row without one of its ids or variables.
pub fn is_selective(filter: &FactorFilter) -> bool {
    match filter {
        FactorFilter::HasId(_) | FactorFilter::HasVariable(_) => true,
        FactorFilter::All(filters) => filters.iter().any(is_selective),
        FactorFilter::Any(filters) => filters.iter().all(is_selective),
    }
}

impl SectionFile {
    /// Returns the ids of the rows that satisfy the [selective](is_selective) `filter`.
    pub fn find_rows(&self, filter: &FactorFilter) -> Result<RoaringTreemap> {
        let mut row_ids = RoaringTreemap::new();
        for section in self.find_sections(filter)? {
            check_cancellation()?;
            decode_runs(&self.get_section(section).read_runs(&self.content)?.concat(), |run| {
                if filter.matches_factor(run.factor_id, &run.names) {
                    row_ids.insert_range(run.list_row_ids());
                }
                Ok(())
            })?;
        }
        Ok(row_ids)
    }

    fn find_sections(&self, filter: &FactorFilter) -> Result<BTreeSet<u32>> {
        match filter {
            FactorFilter::HasId(id) => {
                Ok([self.footer.factor_sections.open_reader(&self.content).find_range(*id)?].into())
            }
            FactorFilter::HasVariable(name) => self.find_variable_sections(name),
            FactorFilter::All(filters) | FactorFilter::Any(filters) => {
                let sets = filters
                    .iter()
                    .filter(|part| is_selective(part))
                    .map(|part| self.find_sections(part));
                let combine = |mut left: BTreeSet<u32>, right: BTreeSet<u32>| {
                    match filter {
                        FactorFilter::All(_) => left.retain(|section| right.contains(section)),
                        _ => left.extend(right),
                    }
                    left
                };
                itertools::process_results(sets, |sets| sets.reduce(combine).unwrap_or_default())
            }
        }
    }

    /// Below the section that may eliminate a variable, each one that has it lists it in its boundary.
    fn find_variable_sections(&self, name: &str) -> Result<BTreeSet<u32>> {
        let code = compute_text_code(name);
        let highest = self.open_variable_locator().find_section(code)?;
        let mut pending =
            highest.map_or_else(|| self.footer.roots.clone(), |section| vec![section]);
        let mut sections = BTreeSet::new();
        while let Some(section) = pending.pop() {
            let layout = self.get_section(section);
            if Some(section) == highest
                || layout.read_boundary(&self.content)?.binary_search(&code).is_ok()
            {
                pending.extend(&layout.children);
                sections.extend(layout.children.is_empty().then_some(section));
            }
        }
        Ok(sections)
    }
}
