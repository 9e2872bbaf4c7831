//! Models of the UAI 2014 inference competition against their published marginals.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use itertools::Itertools;

use crate::cluster::Cluster;
use crate::models::{Factor, create_rng, format_name};

const MODEL_NAMES: [&str; 5] =
    ["Promedus_24", "Promedus_26", "Promedus_30", "Promedus_33", "Grids_12"];

/// The numbers of a file, without the word that names its kind.
struct NumberReader(std::vec::IntoIter<f64>);

impl NumberReader {
    fn open_file(path: &Path) -> Self {
        let text = std::fs::read_to_string(path)
            .unwrap_or_else(|error| panic!("{}: {error}", path.display()));
        Self(text.split_whitespace().filter_map(|word| word.parse().ok()).collect_vec().into_iter())
    }

    fn read_count(&mut self) -> usize {
        self.0.next().unwrap() as usize
    }

    fn read_list(&mut self) -> Vec<f64> {
        let count = self.read_count();
        self.0.by_ref().take(count).collect()
    }
}

fn read_model(path: &Path) -> Vec<Factor> {
    let mut reader = NumberReader::open_file(path);
    let state_counts = reader.read_list();
    let scopes = (0..reader.read_count()).map(|_| reader.read_list()).collect_vec();
    let read_factor = |scope: Vec<f64>| {
        let scope =
            scope.iter().map(|&index| (index as usize, state_counts[index as usize] as i32));
        Factor::from_dense(&scope.collect_vec(), reader.read_list())
    };
    scopes.into_iter().map(read_factor).collect()
}

#[test]
#[ignore = "needs the competition's files in the directory that CUTWISE_UAI_DIRECTORY names"]
fn uai_models_on_16_ranks_match_their_published_marginals() {
    let directory = PathBuf::from(
        std::env::var_os("CUTWISE_UAI_DIRECTORY").expect("CUTWISE_UAI_DIRECTORY is not set"),
    );
    for name in MODEL_NAMES {
        let get_path = |extension| directory.join(name).with_extension(extension);
        let observations = NumberReader::open_file(&get_path("uai.evid")).0.skip(1).tuples();
        let observations = observations
            .map(|(index, state)| (format_name(index as usize), state as i32))
            .collect_vec();
        let evidence =
            observations.iter().map(|(name, state)| (name.as_str(), *state)).collect_vec();
        let mut cluster =
            Cluster::from_model(&read_model(&get_path("uai")), 16, &mut create_rng(1));
        let rows = cluster.run_query(None, &evidence).unwrap();
        let actual: BTreeMap<_, _> = rows
            .into_iter()
            .map(|(name, state, probability)| ((name, state), probability))
            .collect();

        let mut solution = NumberReader::open_file(&get_path("uai.MAR"));
        let mut max_difference = 0f64;
        for index in 0..solution.read_count() {
            for (state, expected) in (0..).zip(solution.read_list()) {
                let probability = actual.get(&(format_name(index), state)).unwrap_or(&0.0);
                max_difference = max_difference.max((probability - expected).abs());
            }
        }
        println!("{name}: {} rows, largest difference {max_difference:.2e}", actual.len());
        assert!(max_difference < 1e-6, "{name}");
    }
}
