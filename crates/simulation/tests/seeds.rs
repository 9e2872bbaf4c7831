//! Runs the `simulate` program.

use std::process::Command;

/// Returns what the program printed, as an error if a seed failed.
fn run_simulation(arguments: &str, planted_fault: Option<&str>) -> Result<String, String> {
    let output = Command::new(env!("CARGO_BIN_EXE_simulate"))
        .args(arguments.split(' '))
        .envs(planted_fault.map(|fault| ("CUTWISE_PLANTED_FAULT", fault)))
        .output()
        .unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(text) } else { Err(text) }
}

fn check_simulation(arguments: &str) {
    if let Err(failures) = run_simulation(arguments, None) {
        panic!("{failures}");
    }
}

#[test]
fn promises_hold_under_faults() {
    check_simulation("--seed-count=750");
}

#[test]
fn query_warns_of_a_loss_that_is_recorded_and_resolved_while_it_runs() {
    check_simulation("--first-seed=880005587");
}

#[test]
fn home_notices_one_entry_that_it_has_lost_after_a_handover() {
    check_simulation("--first-seed=760002755");
}

#[test]
fn promises_hold_in_further_outages() {
    check_simulation("--schedule=outage --first-seed=750 --seed-count=48");
}

#[test]
fn old_disks_hide_only_writes_that_no_reachable_disk_knows_of() {
    check_simulation("--schedule=old-disks --seed-count=60");
}

#[test]
fn district_continues_without_an_absent_node_or_refuses() {
    check_simulation("--schedule=absent-node --seed-count=48");
}

#[test]
fn promises_hold_in_recoveries_with_a_cluster_id() {
    check_simulation("--schedule=recovery-with-cluster-id --seed-count=84");
}

#[test]
fn joins_stay_exact_while_new_keys_are_registered() {
    check_simulation("--schedule=new-keys --seed-count=32");
}

#[test]
fn replicated_tables_keep_the_promises() {
    check_simulation("--schedule=replicated-tables --seed-count=24");
}

#[test]
fn shared_runs_keep_the_promises_of_each_statement() {
    check_simulation("--schedule=shared-runs --seed-count=24");
}

#[test]
fn job_groups_keep_the_promises_of_each_statement() {
    check_simulation("--schedule=job-groups --seed-count=16");
}

#[test]
fn snapshots_keep_the_order_of_writes_that_pass_their_fences() {
    check_simulation("--schedule=narrow-fences --seed-count=24");
}

#[test]
fn snapshots_keep_their_rows_under_faults() {
    check_simulation("--schedule=snapshots --seed-count=16");
}

#[test]
fn a_paused_coordinator_learns_that_its_job_has_lost_messages() {
    check_simulation("--schedule=snapshots --first-seed=731000006");
}

#[test]
fn writes_to_several_homes_are_atomic() {
    check_simulation("--schedule=distributed-writes --seed-count=32");
}

#[test]
#[cfg(target_os = "linux")]
fn equal_seeds_give_equal_histories() {
    let run_seeds = || run_simulation("--seed-count=16", None).unwrap();
    assert_eq!(run_seeds(), run_seeds());
}

#[test]
#[cfg(feature = "planted-faults")]
fn each_planted_fault_is_caught() {
    for (fault, options, expected_violation) in [
        ("skipped-sync", "", "lacks acknowledged write"),
        ("duplicate-partial", "", "wrong answer"),
        ("dropped-partial", "", "lacks acknowledged write"),
        ("stale-replica-read", "", "lacks acknowledged write"),
        ("missing-fence", "", "not one snapshot"),
        ("narrow-fence", " --schedule=narrow-fences", "not one snapshot"),
        ("early-release", " --schedule=narrow-fences", "not one snapshot"),
        ("unchecked-registration", " --schedule=new-keys", "wrong answer"),
        ("skipped-lease-wait", " --schedule=replicated-tables", "lacks acknowledged write"),
        ("late-join", " --schedule=shared-runs", "lacks acknowledged write"),
        ("late-member", " --schedule=job-groups", "lacks acknowledged write"),
        ("trusted-log-copy", " --schedule=absent-node", "lacks acknowledged write"),
        ("wrong-version", "", "not one snapshot"),
        ("guessed-outcome", " --schedule=distributed-writes", "half of a write"),
        ("ignored-vote", " --schedule=distributed-writes", "half of a write"),
    ] {
        let catches_fault = |&seed: &u64| {
            run_simulation(&format!("--first-seed={seed}{options}"), Some(fault))
                .is_err_and(|text| text.contains(expected_violation))
        };
        let seed = (0..200).find(catches_fault).unwrap_or_else(|| panic!("{fault} was not caught"));
        println!("seed {seed} caught {fault}");
    }
}

#[test]
fn a_fault_at_any_instant_changes_no_answer_and_a_link_fault_costs_no_attempt() {
    check_simulation("--sweep-step-ms=25");
}

#[test]
fn no_query_hangs_after_pauses_and_kills() {
    check_simulation("--soak-fault-count=20");
}
