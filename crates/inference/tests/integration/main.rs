//! Runs `marginals` on ranks that are joined by an in-memory network.

mod cluster;
mod errors;
mod exactness;
mod mesh;
mod models;
mod most_probable;
mod oracle;
mod reuse;
mod scale;
mod sections;
mod ties;
mod uai;
mod width;
