//! Exact marginals of a factor model whose factors are spread over the ranks of a job.
//!
//! The ranks together hold one junction tree of the model. Each rank compiles two parts of it, both
//! without evidence, and keeps them between queries: the *local stage* eliminates private
//! variables, and the *merge stage* eliminates the variables whose holders are all in the rank's
//! subtree. The factors that a stage leaves are its *residual*, which is the next stage's input.
//!
//! A query recomputes only the messages on the paths from its evidence up to the root, and from
//! the root down to its query variables (Shafer-Shenoy propagation, which never divides).
//! Marginals use the weights of `sum_weight`, and the most probable joint state those of `max_weight`.

mod allocation;
mod cache;
mod contract;
mod forest;
mod index_lists;
mod link_residuals;
mod load;
mod local_stage;
mod max_weight;
mod merge;
mod model;
mod ordering;
mod packed;
mod plan;
mod propagate;
mod protocol;
mod pruning;
mod query;
mod reduction;
mod residue;
mod runs;
mod sections;
mod stage;
mod sum_weight;
mod table;
mod weight;
mod wire;

pub use cache::InferenceCache;
pub use query::{InferenceQuery, RankInput, StoredModel, compute_marginals};
pub use residue::initialize_modulus;
pub use runs::ModelFragment;
pub use sections::SectionStore;
pub use wire::Version;
