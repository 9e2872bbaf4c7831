//! No statement overflows a stack or panics, however long or deep it is.

use cutwise_sql::MAX_STATEMENT_BYTES;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio_postgres::error::SqlState;

use crate::harness::Workspace;

const FORMS: &str = include_str!("../recursive-forms.txt");

fn expand_form(form: &str, repetition_count: usize) -> String {
    let mut text = String::new();
    for (index, part) in form.split(['«', '»']).enumerate() {
        if index % 2 == 0 {
            text += &part.replace('$', &repetition_count.to_string());
        } else if part.contains(['#', '@']) {
            text.extend((0..repetition_count).map(|previous| {
                part.replace('#', &(previous + 1).to_string()).replace('@', &previous.to_string())
            }));
        } else {
            text += &part.repeat(repetition_count);
        }
    }
    text
}

/// Returns a number of repetitions with which `form` fits a request, and nearly fills it.
fn find_max_count(form: &str) -> usize {
    let number_bytes = 6 * form.matches(['#', '@']).count();
    let step_bytes = expand_form(form, 1).len() - expand_form(form, 0).len() + number_bytes;
    (MAX_STATEMENT_BYTES - 2 * form.len()) / step_bytes
}

#[tokio::test]
async fn no_statement_ends_a_node() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let setup =
        "CREATE TABLE t (x INTEGER, b BOOLEAN, s TEXT); INSERT INTO t VALUES (1, true, 'a')";
    cluster.nodes[1].run_sql(setup).unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for form in FORMS.lines().filter(|line| !line.starts_with('#')) {
        // The ranges lie between the limits on nesting, chains and requests.
        let counts = [2..200, 200..4_000, 7_000..7_900].map(|range| rng.random_range(range));
        for count in counts.into_iter().chain([find_max_count(form) >> rng.random_range(0..8)]) {
            let client = cluster.nodes[0].connect().await.unwrap();
            client.batch_execute("SET statement_timeout = '500ms'").await.unwrap();
            if let Err(error) = client.batch_execute(&expand_form(form, count)).await {
                let is_refusal = error.code().is_some_and(|code| *code != SqlState::INTERNAL_ERROR);
                assert!(is_refusal, "{count} repetitions of {form}: {error:?}");
            }
        }
    }
    for node in &cluster.nodes {
        assert_eq!(node.run_sql("SELECT 1").as_deref(), Ok("1"));
    }
}
