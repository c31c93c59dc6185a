//! The suites that are written in Python, so that one scheduler runs them beside all the rest.
//! Each can also be run by hand, with the command that is given here.

use std::process::Command;

use shoal_tests::{Turn, repository};

/// Runs a command in the repository's root. Its processes mostly sleep, so it takes only the cores that they keep busy.
#[track_caller]
fn passes(cores: usize, command: &str) {
    let _turn = Turn::wait(cores);
    // As for a `Job`: the programs' patterns must load the links.
    let status = Command::new("sh")
        .args(["-c", command])
        .env("SHOAL_COMPRESSION", "off")
        .current_dir(repository())
        .status()
        .unwrap();
    assert!(status.success(), "`{command}` ended with {status}");
}

#[test]
fn the_text_of_the_docs_agrees_with_the_code() {
    passes(1, "python3 tests/docs/test_pages.py Text");
}

#[test]
fn every_known_issue_has_a_test() {
    passes(1, "python3 tests/docs/test_known_issues.py");
}

#[test]
fn what_is_not_promised_goes_wrong_without_mpi() {
    passes(1, "python3 tests/docs/test_without_mpi.py");
}

#[test]
fn the_commands_of_the_docs_work() {
    passes(4, "python3 tests/docs/test_pages.py Commands");
}

#[test]
fn the_audit_objects_to_doctored_records() {
    passes(10, "python3 tests/audit/test_checks.py");
}

#[test]
fn the_audit_objects_to_doctored_records_of_scripts() {
    passes(5, "python3 tests/audit/test_script_checks.py");
}

#[test]
fn the_audit_objects_to_doctored_records_of_files_and_windows() {
    passes(16, "python3 tests/audit/test_storage_checks.py");
}

#[test]
fn files_and_windows_keep_their_promises_in_a_sample_of_the_audit() {
    passes(16, "python3 tests/audit/audit.py 13001 13002 13007 13008");
}

#[test]
fn the_promises_hold_in_a_sample_of_the_audit() {
    passes(16, "python3 tests/audit/audit.py 0..14 320..325 327 2002 2003 2007 9000..9003 14500..14503");
}

#[test]
fn the_promises_hold_on_libfabric() {
    passes(
        4,
        "SHOAL_TRANSPORT=ofi:tcp python3 tests/audit/audit.py 14 && SHOAL_TRANSPORT='ofi:udp;ofi_rxd' python3 tests/audit/audit.py 15",
    );
}

#[test]
fn seeded_models_leave_the_same_files_with_faults_as_with_no_loop() {
    // Seed 24 is the known issue partners_lost_before_a_checkpoint.
    passes(16, "python3 tests/set_ups/differ.py 0..23 25..39");
}

#[test]
fn the_files_outlive_the_loss_of_every_process_at_a_call_on_the_store() {
    passes(16, "python3 tests/set_ups/differ.py --store all 1..20");
}

#[test]
fn the_comparison_of_seeded_models_objects_to_doubled_records() {
    passes(4, "python3 tests/set_ups/differ.py --add doubles 0 | grep \"'WRONG': 1\"");
}

#[test]
fn faults_of_the_kernels_network_are_reported_in_time() {
    passes(2, "python3 tests/network/test_faults.py Faults Rig");
}

#[test]
fn busy_jobs_get_through_faults_of_the_kernels_network() {
    passes(16, "python3 tests/network/test_faults.py BusyJobs");
}

#[test]
fn crowded_jobs_get_through_faults_of_the_kernels_network() {
    passes(352, "python3 tests/network/test_faults.py CrowdedJobs");
}

#[test]
fn several_interfaces_share_the_traffic_and_fail_apart() {
    passes(2, "python3 tests/network/test_interfaces.py");
}

#[test]
fn lost_packets_are_repaired_quickly_and_their_link_is_named() {
    passes(4, "python3 tests/network/test_losses.py");
}

#[test]
fn a_broken_path_under_libfabric_falls_back_to_tcp() {
    passes(2, "python3 tests/network/test_libfabric.py FallingBack");
}

#[test]
fn full_queues_are_no_fault() {
    passes(2, "python3 tests/network/test_crowds.py");
}

#[test]
fn start_up_measures_a_hosts_port() {
    passes(16, "python3 tests/network/test_start_up.py");
}

#[test]
fn transposes_and_halos_fail_within_ten_seconds() {
    let trials = "transpose-cut transpose-pause halo-kill halo-cut";
    passes(4, &format!("python3 tests/scale/ten_seconds.py --nodes 4 --fault-after 4 --jobs 4 {trials}"));
}

#[test]
fn transposes_and_halos_go_round_a_bad_link_within_five_seconds() {
    let trials = "transpose-detour transpose-large halo-detour";
    passes(4, &format!("python3 tests/scale/ten_seconds.py --nodes 4 --fault-after 4 --jobs 3 {trials}"));
}

#[test]
fn the_fleets_judge_objects_to_doctored_records() {
    passes(11, "python3 tests/fleet/test_judge.py");
}

#[test]
fn the_fleets_trial_survives_a_partition() {
    passes(11, "python3 tests/fleet/rehearse.py 5x2 partition");
}

/// They hold nothing to a time, and take minutes, for which no crowded job could start if they took cores.
#[track_caller]
fn mpi4py_passes_on(layout: &str) {
    let tests = "build/python/bin/python tests/mpi4py/run.py build/python/mpi4py-*/ $MODULES";
    passes(0, &format!("build/prefix/bin/shoal run --layout {layout} -- {tests}"));
}

#[test]
fn mpi4py_passes_some_of_its_tests_on_libfabric() {
    let tests = "build/python/bin/python tests/mpi4py/run.py build/python/mpi4py-*/ p2p_obj cco_obj";
    for provider in ["tcp", "udp;ofi_rxd"] {
        passes(
            0,
            &format!("SHOAL_TRANSPORT='ofi:{provider}' build/prefix/bin/shoal run --layout 2x1 -- {tests}"),
        );
    }
}

#[test]
fn mpi4py_passes_its_own_tests_on_one_rank() {
    mpi4py_passes_on("1x1");
}

#[test]
fn mpi4py_passes_its_own_tests_on_three_ranks() {
    mpi4py_passes_on("2,1");
}

#[test]
fn mpi4py_passes_its_own_tests_on_five_ranks() {
    mpi4py_passes_on("1,3,1");
}

#[test]
#[ignore = "it times jobs that fill five cores each; run `tests/run mended-bugs`"]
fn an_error_is_in_time_after_a_broken_link_and_then_a_cut() {
    passes(usize::MAX, "tests/trials/two_faults/run build/prefix");
}

#[test]
#[ignore = "it holds 1.5 million descriptors; run `tests/run mended-bugs`"]
fn status_finds_a_job_in_time_among_very_many_descriptors() {
    passes(usize::MAX, "tests/trials/many_descriptors/run build/prefix");
}

#[test]
#[ignore = "it needs the earlier releases; run `tests/run mended-bugs`"]
fn survivors_go_on_if_only_the_launcher_or_the_library_is_an_earlier_releases() {
    passes(
        4,
        "for it in build/releases/*/prefix; do tests/trials/other_build/run build/prefix $it || exit; done",
    );
}

#[test]
#[ignore = "their pauses need a quiet machine; run `tests/run mended-bugs`"]
fn mended_bugs_of_the_launcher_stay_mended() {
    passes(4, "tests/trials/respawn_kills_the_wrapper_of_a_paused_rank/run build/prefix");
    passes(4, "tests/trials/respawn_renames_a_log_in_use/run build/prefix");
    passes(4, "tests/trials/crashed_ranks_wrapper_is_killed_with_status_0/run build/prefix");
    passes(4, "tests/trials/handled_sigterm_ends_all_later_waits_for_spares/run build/prefix");
    passes(4, "tests/trials/joined_node_deletes_a_stopped_jobs_checkpoint/run build/prefix");
    passes(4, "tests/trials/sigterm_leaves_the_wait_for_a_silent_nodes_spare/run build/prefix");
    passes(4, "tests/trials/respawn_waits_for_a_stopped_inner_wrapper/run build/prefix");
    passes(4, "tests/trials/joined_node_leaves_its_stopped_rank_unreplaced/run build/prefix");
}

/// Status 1 is the known issue, a slow round. A failed job gives 2.
#[test]
#[ignore = "its 65 ranks need a quiet machine; run `tests/run mended-bugs`"]
fn a_relay_with_few_files_fails_no_job() {
    passes(usize::MAX, "tests/known/relay_with_few_files_is_slow/run build/prefix || [ $? = 1 ]");
}

#[test]
#[ignore = "it needs root, and its 30 jobs take minutes; run `tests/run mended-bugs`"]
fn jobs_on_libfabric_end_after_loss_and_damage() {
    passes(13, "tests/trials/damage_on_libfabric_strands_a_message/run build/prefix");
}

#[test]
#[ignore = "it needs root, and a quiet machine to time links; run `tests/run mended-bugs`"]
fn status_names_a_slow_link_after_a_respawn() {
    passes(usize::MAX, "tests/trials/status_misses_a_slow_link_after_a_respawn/run build/prefix");
}

#[test]
#[ignore = "its 64 nodes need a quiet machine; run `tests/run mended-bugs`"]
fn two_racks_that_lose_each_other_go_by_way_of_a_small_third() {
    passes(usize::MAX, "CONTROL=1 tests/known/search_misses_the_way_round_two_racks/run build/prefix");
}
