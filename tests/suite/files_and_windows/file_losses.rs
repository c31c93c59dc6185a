//! Ways in which a call on a file could succeed though data is lost, or stands in the wrong place.

use std::time::Duration;

use shoal_tests::{Job, Program, Run};
use tempfile::{TempDir, tempdir};

fn job(case: &str, layout: &str, folder: &TempDir) -> Job {
    Program::test("file_losses").job(case).layout(layout).env("FOLDER", folder.path().to_str().unwrap())
}

#[track_caller]
fn passes(case: &str, layout: &str) {
    job(case, layout, &tempdir().unwrap()).run().assert_passed();
}

fn under_faults(case: &str, faults: &str) -> Run {
    job(case, "3x1", &tempdir().unwrap()).options(faults).out_of_turn(Duration::from_secs(90)).run()
}

#[track_caller]
fn assert_unhandled(run: &Run) {
    assert!(!run.status.success() && run.stderr.contains("an error on a file was not handled"), "{run}");
}

#[test]
fn a_sync_covers_data_and_a_name_that_others_have_left_unsynced() {
    passes("sync_of_others_data", "2,1");
}

#[test]
fn an_error_that_only_closing_reports_fails_the_close_on_all_ranks() {
    passes("error_of_closing", "2,1");
}

#[test]
fn the_shared_pointer_follows_a_folder_that_is_moved() {
    passes("moved_folder", "2,1");
}

#[test]
fn losing_the_hidden_file_is_an_error() {
    passes("removed_sidecar", "1x2");
}

#[test]
fn closing_deletes_no_other_file_that_has_taken_the_name() {
    passes("delete_on_close_of_a_moved_file", "1x1");
}

#[test]
fn an_ordered_write_and_another_threads_shared_one_get_different_places() {
    passes("ordered_beside_shared", "1x2");
}

#[test]
fn a_relative_seek_undoes_no_write_of_another_thread() {
    passes("seek_beside_writes", "1x1");
}

#[test]
fn a_failed_collective_write_moves_no_pointer() {
    passes("pointer_after_failure", "2,1");
}

#[test]
fn deleting_needs_no_free_inode() {
    passes("delete_without_inodes", "1x1");
}

#[test]
fn deleting_works_under_any_umask() {
    passes("delete_under_strict_umask", "1x1");
}

#[test]
fn a_new_file_gets_the_least_permissions_even_if_they_forbid_writing() {
    passes("least_permissions 0", "2,1");
    passes("least_permissions 1", "2,1");
    passes("umask_forbids_writing", "2,1");
}

#[test]
fn a_file_keeps_its_given_name_and_a_representation_may_be_in_capitals() {
    passes("names_as_given 0", "1x1");
    passes("names_as_given 1", "1x1");
}

#[test]
fn external32_keeps_a_stride_that_was_given_in_bytes() {
    passes("interleaved_longs", "1x2");
}

#[test]
fn external32_scales_extents_and_pads_nothing() {
    passes("external_extents", "1x1");
}

#[test]
fn a_write_with_holes_keeps_the_programs_lock() {
    passes("programs_lock 0", "1x2");
    passes("programs_lock 1", "1x2");
}

#[test]
fn the_size_never_shows_part_of_an_atomic_write() {
    passes("size_in_atomic_mode", "1x2");
}

#[test]
fn a_collective_read_gets_the_data_of_a_file_without_a_size() {
    passes("collective_read_without_size", "1x2");
}

#[test]
fn ranks_open_one_version_of_a_file_that_is_being_replaced() {
    passes("replaced_while_opened", "2,1");
}

#[test]
fn a_users_operation_runs_while_a_call_waits_for_a_files_thread() {
    passes("operation_behind_a_file_call", "1x2");
}

#[test]
fn a_disk_that_is_too_full_to_overwrite_a_byte_strands_no_lock() {
    passes("no_room_to_unlock", "1x1");
}

#[test]
fn printing_an_error_does_not_handle_it() {
    assert_unhandled(&job("printed_error", "1x1", &tempdir().unwrap()).run());
}

#[test]
fn a_write_that_an_outage_refused_fails_the_job_unless_it_was_handled() {
    assert_unhandled(&under_faults("write_in_outage", "--fault cut:node=2@3s --fault heal@15s"));
}

#[test]
fn writes_in_a_queue_all_fail_within_ten_seconds() {
    let run = under_faults("queued_writes", "--fault cut:node=2@3s");
    assert!(run.stdout.contains("all have failed in time"), "{run}");
}

fn pass_side_by_side(cases: [&str; 2]) {
    let folder = tempdir().unwrap();
    std::thread::scope(|scope| {
        for case in cases {
            let job = job(case, "1x1", &folder).out_of_turn(Duration::from_secs(60));
            scope.spawn(move || job.run().assert_passed());
        }
    });
}

#[test]
fn a_file_is_refused_while_a_rank_of_another_job_is_stalled_in_a_write() {
    pass_side_by_side(["stalled_writer", "next_job"]);
}

#[test]
fn a_long_write_that_gets_on_bars_no_other_job() {
    pass_side_by_side(["slow_writer", "job_beside_slow_writer"]);
}

#[test]
fn two_failed_writes_both_put_the_pointer_back() {
    passes("two_failed_writes", "1x1");
}

#[test]
fn a_record_without_holes_gains_none_in_external32() {
    passes("records_with_longs", "1x1");
}

#[test]
fn closing_a_file_after_a_recovery_fails_the_job_only_if_the_disk_fails() {
    assert_unhandled(&under_faults("close_after_shrink 1", ""));
    let run = under_faults("close_after_shrink", "");
    assert!(run.status.success(), "{run}");
}

#[test]
fn survivors_get_the_size_of_a_file_in_atomic_mode() {
    let run = under_faults("size_after_a_crash", "");
    assert!(run.status.success(), "{run}");
}

#[test]
fn a_shared_write_after_the_others_close_has_failed_overwrites_nothing() {
    let folder = tempdir().unwrap();
    let job = job("append_after_a_failed_close", "2x1", &folder);
    let run = job
        .options("--fault pause:node=1@3s --fault resume:node=1@15s")
        .out_of_turn(Duration::from_secs(90))
        .run();
    assert!(run.stdout.contains("the record stands"), "{run}");
}

#[test]
fn a_file_is_refused_while_an_aggregator_of_a_failed_write_has_old_data_in_hand() {
    for case in ["stalled_aggregator", "stalled_aggregator 1"] {
        let run = under_faults(case, "");
        assert!(run.stdout.contains("refused\nwritten") && !run.stderr.contains("has succeeded"), "{run}");
    }
}

#[test]
fn a_nonblocking_collective_write_that_is_refused_waits_for_nobody() {
    passes("refused_nonblocking_write", "1x2");
}
