//! The resident memory of a node under a low `--memory-limit-mib`.

use crate::harness::Workspace;

/// Returns the `field` of a node's `/proc/PID/status` after `queries`, in MiB.
fn measure_memory_mib(field: &str, limit_mib: u64, queries: &[&str]) -> u64 {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster();
    let node = &cluster.nodes[0];
    node.kill_process();
    let process = node.restart_process(&["--memory-limit-mib", &limit_mib.to_string()]);
    for query in queries {
        node.run_sql(query).unwrap();
    }
    let status = std::fs::read_to_string(format!("/proc/{}/status", process.get_id())).unwrap();
    let mut words = status.split_whitespace().skip_while(|word| *word != field);
    words.nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

#[test]
fn large_freed_blocks_return_to_the_system_at_once() {
    let query = "SELECT length(repeat('x', 24000000 + n)) FROM generate_series(1, 1) n";
    let resident_mib = measure_memory_mib("RssAnon:", 256, &[query; 3]);
    assert!(resident_mib < 20, "{resident_mib} MiB stay resident");
}

#[test]
#[should_panic(expected = "the peak exceeds the limit")]
fn known_bug_process_exceeds_the_memory_limit() {
    let query = "SELECT count(DISTINCT a * 1000003::bigint + b)
        FROM generate_series(1, 1000) a, generate_series(1, 500) b";
    let peak_mib = measure_memory_mib("VmHWM:", 16, &[query]);
    assert!(peak_mib <= 16, "the peak exceeds the limit: {peak_mib} MiB");
}
