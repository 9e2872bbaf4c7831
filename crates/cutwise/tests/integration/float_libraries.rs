//! Nodes whose C libraries differ compute the same floating-point values.

use crate::harness::{Node, Process, Workspace};

/// On x86-64, glibc has other variants of its functions for processors without these features.
const WITHOUT_FMA: &str = "GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2,-FMA,-FMA4";

fn restart_without_fma(node: &mut Node) -> Process {
    node.kill_process();
    node.command.splice(..0, ["env".into(), WITHOUT_FMA.into()]);
    node.restart_process(&[])
}

#[test]
fn fragments_with_equal_values_have_equal_function_results() {
    let workspace = Workspace::new();
    let mut cluster = workspace.start_cluster();
    cluster.nodes[0].run_sql("CREATE TABLE samples (x FLOAT8)").unwrap();
    let _process = restart_without_fma(&mut cluster.nodes[1]);
    for node in &cluster.nodes[..2] {
        node.run_sql("INSERT INTO samples SELECT n / 20000.0 FROM generate_series(1, 20000) n")
            .unwrap();
    }
    let sums = ["exp(x)", "ln(x)", "x ^ 1.7", "sin(x)", "atan2(x, 0.3)", "tanh(x)"]
        .map(|call| format!("sum(({call})::text::numeric)"))
        .join(", ");
    let query = format!(
        "SELECT count(*), count(DISTINCT sums) FROM (SELECT ARRAY[{sums}] AS sums FROM samples GROUP BY cutwise_node) q"
    );
    assert_eq!(cluster.nodes[0].run_sql(&query).as_deref(), Ok("2,1"));
    let output = cluster.nodes[1].run_sql(&format!("BEGIN; {query}; COMMIT")).unwrap();
    assert!(output.lines().any(|line| line == "2,1"), "{output}");
}

#[test]
fn statements_on_two_libraries_have_equal_function_results() {
    let workspace = Workspace::new();
    let mut cluster = workspace.start_cluster();
    let _process = restart_without_fma(&mut cluster.nodes[1]);
    let query =
        "SELECT sum(exp(n / 20000.0::float8)::text::numeric) FROM generate_series(1, 20000) n";
    let [first, second] = [0, 1].map(|index| cluster.nodes[index].run_sql(query).unwrap());
    assert_eq!(first, second);
}
